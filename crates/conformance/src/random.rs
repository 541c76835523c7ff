//! Draws cases in which things really happen.
//!
//! Rules seldom fire on uniformly random triples. So we work backwards: choose a conclusion, choose a rule that
//! could give it, and plant that rule's premises in the same way. The rules of equality take part, so schema gets
//! derived, vocabulary gets renamed and cliques merge, all several rounds in.

use fastrand::Rng;
use tessera_rules::{Atom, Rule, RuleFile, SAME_AS, Slot, Test};

use crate::{Case, Triple};

const NOT_EQUAL_TO: &str = "<http://www.w3.org/2000/10/swap/log#notEqualTo>";
const TYPE: &str = "<http://www.w3.org/1999/02/22-rdf-syntax-ns#type>";
const RESOURCE: &str = "<urn:tessera:Resource>";
const LITERALS: [&str; 3] = ["\"a\"", "\"a\"@en", "\"1\"^^<http://www.w3.org/2001/XMLSchema#integer>"];
/// Few enough that the worst cross product of a rule stays affordable.
const VARIABLES: [&str; 5] = ["?x", "?y", "?z", "?p", "?q"];

impl Case {
    /// The same case for the same seed.
    pub fn random(seed: u64) -> Self {
        let built_in = RuleFile::resolve("owl-horst").expect("a built-in set");
        let built_in = built_in.iter().flat_map(|file| file.rules().expect("valid rules")).collect();
        let mut generator = CaseGenerator::new(seed, built_in);
        let mut case = Self { seed, rules: generator.rules(), increments: Vec::new() };
        let triples = generator.triples(&case.rule_file().rules().expect("valid rules"));
        case.increments = vec![Vec::new(); generator.rng.usize(1..=4)];
        for triple in triples {
            // Some triples come again later, or are asserted after they were derived.
            for _ in 0..if generator.chance(0.05) { 2 } else { 1 } {
                let increment = generator.rng.usize(..case.increments.len());
                case.increments[increment].push(triple.clone());
            }
        }
        case
    }
}

/// A rule as patterns in Notation3, with its tests among those of the body.
struct RuleDraft {
    body: Vec<Triple>,
    head: Vec<Triple>,
}

impl RuleDraft {
    fn of(rule: &Rule) -> Self {
        let variable = |variable: usize| format!("?{}", rule.variables[variable]);
        let atom = |atom: &Atom| instantiate(atom, variable);
        let test = |test: &Test| match *test {
            Test::Resource(x) => [variable(x), TYPE.into(), RESOURCE.into()],
            Test::Different(x, y) => [variable(x), NOT_EQUAL_TO.into(), variable(y)],
            _ => unreachable!("no rule that cases start from has such a test"),
        };
        let body = rule.body.iter().map(atom).chain(rule.tests.iter().map(test)).collect();
        Self { body, head: rule.head.iter().map(atom).collect() }
    }

    fn text(&self) -> String {
        let formula =
            |atoms: &[Triple]| atoms.iter().map(|atom| atom.join(" ")).collect::<Vec<_>>().join(" . ");
        format!("{{ {} }} => {{ {} }} .", formula(&self.body), formula(&self.head))
    }

    fn slots(&mut self) -> impl Iterator<Item = &mut String> {
        self.body.iter_mut().chain(&mut self.head).flatten()
    }
}

struct CaseGenerator {
    rng: Rng,
    built_in: Vec<Rule>,
    user_rules: usize,
    nodes: Vec<String>,
    properties: Vec<String>,
    vocabulary: Vec<String>,
    /// How often a term is drawn with no regard for its place.
    wildness: f64,
}

impl CaseGenerator {
    fn new(seed: u64, built_in: Vec<Rule>) -> Self {
        let mut rng = Rng::with_seed(seed);
        let user_rules = if rng.bool() { rng.usize(1..=4) } else { 0 };
        // Names on both sides of `http:`, and one a prefix of another, to make canonical members hard to find.
        let name = |kind: char, number: usize| match number % 5 {
            4 => format!("_:{kind}{number}"),
            0 | 1 => format!("<a:{kind}{number}>"),
            _ => format!("<z:{kind}{number}>"),
        };
        let nodes = (0..rng.usize(2..if user_rules > 0 { 12 } else { 40 })).map(|n| name('n', n)).collect();
        let properties = (0..rng.usize(2..10)).map(|n| name('p', n)).collect();
        // Each as often as the rules mention it.
        let slots = built_in.iter().flat_map(|rule| rule.body.iter().chain(&rule.head)).flatten();
        let constant = |slot: &Slot| if let Slot::Constant(text) = slot { Some(text.clone()) } else { None };
        let vocabulary = slots.filter_map(constant).collect();
        let wildness = [0.0, 0.0, 0.02, 0.05, 0.1, 0.3][rng.usize(..6)];
        Self { rng, built_in, user_rules, nodes, properties, vocabulary, wildness }
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.rng.f64() < probability
    }

    fn term(&mut self, is_property: bool) -> String {
        let pool = match (self.chance(self.wildness), self.rng.usize(..20), is_property) {
            (true, 0..3, _) | (false, 0, false) => return LITERALS[self.rng.usize(..3)].into(),
            (true, 3..12, _) => &self.vocabulary,
            (true, 12..16, _) | (false, _, true) => &self.properties,
            _ => &self.nodes,
        };
        pool[self.rng.usize(..pool.len())].clone()
    }

    fn rules(&mut self) -> Vec<String> {
        // The shares of the rules of rdfs, of equality and of the rest that are kept.
        let mixes =
            [[1., 1., 1.], [1., 1., 1.], [1., 0., 0.], [0., 1., 0.], [0.3, 1., 0.3], [0.7; 3], [0.; 3]];
        let shares = mixes[self.rng.usize(..mixes.len() - usize::from(self.user_rules == 0))];
        let mut rules = Vec::new();
        for rule in &self.built_in {
            let set = ["rdfs", "eq-", "rdfp"].iter().position(|set| rule.name.starts_with(set));
            if self.rng.f64() < shares[set.expect("a built-in rule")] {
                rules.push(RuleDraft::of(rule).text());
            }
        }
        let wanted = rules.len() + self.user_rules;
        while rules.len() < wanted {
            let text = if self.chance(0.6) { self.any_rule() } else { self.altered_rule() }.text();
            if (RuleFile { name: String::new(), text: text.clone() }).rules().is_ok() {
                rules.push(text);
            }
        }
        self.rng.shuffle(&mut rules);
        rules
    }

    fn any_rule(&mut self) -> RuleDraft {
        let atoms = [0, 1, 1, 2, 2, 2, 2, 3, 3, 4][self.rng.usize(..10)];
        let mut body: Vec<Triple> = (0..atoms).map(|_| self.atom(&VARIABLES)).collect();
        let is_bound = |variable: &&str| body.iter().flatten().any(|slot| slot == variable);
        let bound: Vec<&str> = VARIABLES.into_iter().filter(is_bound).collect();
        let mut head = (0..[1, 1, 1, 2, 3][self.rng.usize(..5)]).map(|_| self.atom(&bound)).collect();
        if let [Some(&x), Some(&y)] = [(); 2].map(|()| self.rng.choice(&bound)) {
            if self.chance(0.2) {
                head = vec![[x, SAME_AS, y].map(String::from)];
                body.extend(self.chance(0.7).then(|| [x, NOT_EQUAL_TO, y].map(String::from)));
            }
            body.extend(self.chance(0.2).then(|| [y, TYPE, RESOURCE].map(String::from)));
        }
        RuleDraft { body, head }
    }

    fn atom(&mut self, variables: &[&str]) -> Triple {
        [0.85, 0.25, 0.8].map(|share| {
            let is_property = share < 0.5;
            let fits = |variable: &&&str| is_property == names_property(&variable[1..]);
            let fitting: Vec<&str> = variables.iter().filter(fits).copied().collect();
            let variables = if self.chance(0.15) { variables } else { &fitting };
            match self.rng.choice(variables) {
                Some(&variable) if self.chance(share) => variable.into(),
                _ if is_property && self.chance(0.3) => [TYPE, TYPE, SAME_AS][self.rng.usize(..3)].into(),
                _ => self.term(is_property),
            }
        })
    }

    /// A special case or a near miss of a built-in rule, to try a planner that recognises shapes.
    fn altered_rule(&mut self) -> RuleDraft {
        let mut draft = RuleDraft::of(&self.built_in[self.rng.usize(..self.built_in.len())]);
        for _ in 0..self.rng.usize(1..=3) {
            let slots: Vec<String> = draft.slots().map(|slot| slot.clone()).collect();
            let [old, other] = [(); 2].map(|()| slots[self.rng.usize(..slots.len())].clone());
            let constant = self.term(!old.starts_with('?') || names_property(&old[1..]));
            let atom = self.rng.usize(..draft.body.len());
            match self.rng.usize(..7) {
                0 | 1 => {
                    draft.slots().filter(|slot| **slot == old).for_each(|slot| slot.clone_from(&constant))
                }
                2 => draft.slots().filter(|slot| **slot == old).for_each(|slot| slot.clone_from(&other)),
                3 if draft.body.len() > 1 => drop(draft.body.remove(if self.rng.bool() { 0 } else { atom })),
                4 => draft.body[atom].reverse(),
                5 => draft.head[0].reverse(),
                _ => *draft.slots().nth(self.rng.usize(..slots.len())).expect("within the slots") = other,
            }
        }
        draft
    }

    fn triples(&mut self, rules: &[Rule]) -> Vec<Triple> {
        let mut triples = Vec::new();
        for _ in 0..self.rng.usize(1..=6) {
            if let Some(rule) = self.rng.choice(rules) {
                let depth = self.rng.usize(..4);
                self.plant_premises(rule, vec![None; rule.variables.len()], depth, rules, &mut triples);
            }
        }
        // Further uses of the predicates so far: strays, chains and stars.
        for _ in 0..self.rng.usize(..6) {
            let stray = [false, true, false].map(|is_property| self.term(is_property));
            let mut triple = self.rng.choice(&triples).filter(|_| self.chance(0.8)).cloned().unwrap_or(stray);
            let (end, is_chain) = (2 * self.rng.usize(..2), self.rng.bool());
            for _ in 0..[1, 1, 3, 8][self.rng.usize(..4)] {
                if is_chain {
                    triple.reverse();
                }
                triple[end] = self.term(self.properties.contains(&triple[end]));
                triples.push(triple.clone());
            }
        }
        triples.retain(|[subject, predicate, _]| !subject.starts_with('"') && predicate.starts_with('<'));
        triples
    }

    /// Plants triples from which `rule` fires, with the variables that have `values` taking those.
    fn plant_premises(
        &mut self,
        rule: &Rule,
        values: Vec<Option<String>>,
        depth: usize,
        rules: &[Rule],
        into: &mut Vec<Triple>,
    ) {
        let value = |(value, name): (Option<String>, &String)| {
            value.unwrap_or_else(|| self.term(names_property(name)))
        };
        let values: Vec<String> = values.into_iter().zip(&rule.variables).map(value).collect();
        for atom in &rule.body {
            let premise = instantiate(atom, |variable| values[variable].clone());
            let heads = rules.iter().flat_map(|rule| rule.head.iter().map(move |head| (rule, head)));
            let mut ways: Vec<_> =
                heads.filter_map(|(rule, head)| Some((rule, unify(rule, head, &premise)?))).collect();
            // Renaming fits every premise, and too much of it would leave one clique of everything.
            if !self.chance(0.15 + self.wildness) {
                ways.retain(|(rule, _)| !RuleDraft::of(rule).body.iter().any(|atom| atom[1] == SAME_AS));
            }
            match self.rng.choice(ways) {
                Some((rule, values)) if depth > 0 && self.chance(0.55) => {
                    self.plant_premises(rule, values, depth - 1, rules, into);
                }
                _ => into.push(premise),
            }
        }
    }
}

fn names_property(variable: &str) -> bool {
    matches!(variable, "p" | "q" | "r")
}

fn instantiate(atom: &Atom, value: impl Fn(usize) -> String) -> Triple {
    atom.each_ref().map(|slot| match slot {
        Slot::Variable(variable) => value(*variable),
        Slot::Constant(text) => text.clone(),
        Slot::Helper { relation, arguments } if arguments.is_empty() => {
            format!("<urn:tessera:helper:{relation}>")
        }
        Slot::Helper { relation, arguments } => {
            let arguments = Vec::from_iter(arguments.iter().map(|&argument| value(argument)));
            format!("(<urn:tessera:helper:{relation}> {})", arguments.join(" "))
        }
    })
}

/// The values that make `head` equal to `triple`, if any do.
fn unify(rule: &Rule, head: &Atom, triple: &Triple) -> Option<Vec<Option<String>>> {
    let mut values = vec![None; rule.variables.len()];
    let fits = head.iter().zip(triple).all(|(slot, term)| match slot {
        Slot::Variable(variable) => values[*variable].get_or_insert_with(|| term.clone()) == term,
        Slot::Constant(text) => text == term,
        Slot::Helper { .. } => false,
    });
    fits.then_some(values)
}
