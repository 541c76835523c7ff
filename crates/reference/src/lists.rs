//! The built-in rules that read lists, by walking the lists. The engine evaluates the files that say the same with helper
//! relations, so a mistake in those files shows as a difference.

use std::hash::Hash;

use hashbrown::{HashMap, HashSet};
use tessera_rules::RuleFile;

use crate::triple_set::TripleSet;
use crate::{Term, Triple};

/// A built-in file that this module stands in for.
#[derive(Clone, Copy)]
pub(crate) enum ListRules {
    OwlRl,
    Consistency,
}

/// The terms that the rules name, with `rdf:`, `rdfs:`, `owl:` or `tessera:` for their namespace.
#[rustfmt::skip]
const VOCABULARY: [&str; 21] = [
    "rdf:first", "rdf:rest", "rdf:nil", "rdf:type", "rdfs:subClassOf", "owl:sameAs", "owl:Thing",
    "owl:intersectionOf", "owl:unionOf", "owl:oneOf", "owl:propertyChainAxiom", "owl:hasKey",
    "owl:members", "owl:distinctMembers", "owl:AllDifferent", "owl:AllDisjointClasses", "owl:AllDisjointProperties",
    "tessera:violates", "tessera:eq-diff2", "tessera:cax-adc", "tessera:prp-adp",
];

impl ListRules {
    pub fn of(file: &RuleFile) -> Option<Self> {
        let sets =
            [(RuleFile::owl_rl_lists(), Self::OwlRl), (RuleFile::consistency_lists(), Self::Consistency)];
        sets.into_iter().find(|(built_in, _)| built_in == file).map(|(_, rules)| rules)
    }

    /// Each term that the rules name, with its canonical text.
    pub fn vocabulary() -> impl Iterator<Item = (&'static str, String)> {
        VOCABULARY.into_iter().map(|name| {
            let (prefix, local) = name.split_once(':').expect("a prefixed name");
            let namespace = match prefix {
                "rdf" => "http://www.w3.org/1999/02/22-rdf-syntax-ns#",
                "rdfs" => "http://www.w3.org/2000/01/rdf-schema#",
                "owl" => "http://www.w3.org/2002/07/owl#",
                _ => "urn:tessera:",
            };
            (name, format!("<{namespace}{local}>"))
        })
    }

    /// All that the rules conclude from `facts`, given the representative of each term of the vocabulary.
    pub fn apply(self, facts: &TripleSet, vocabulary: &HashMap<&str, Term>) -> Vec<Triple> {
        let graph = ListReader { facts, vocabulary };
        match self {
            Self::OwlRl => graph.owl_rl(),
            Self::Consistency => graph.consistency(),
        }
    }
}

struct ListReader<'a> {
    facts: &'a TripleSet,
    vocabulary: &'a HashMap<&'a str, Term>,
}

impl ListReader<'_> {
    fn owl_rl(&self) -> Vec<Triple> {
        let [is_a, subclass, same_as] =
            ["rdf:type", "rdfs:subClassOf", "owl:sameAs"].map(|name| self.vocabulary[name]);
        let mut concluded = Vec::new();
        for (class, list) in self.axioms("owl:intersectionOf") {
            concluded.extend(self.members([list]).into_iter().map(|member| [class, subclass, member]));
            let in_all = self.walk(list, None, |instance, member| {
                self.facts.matching([instance, Some(is_a), Some(member)]).map(|[y, ..]| Some(y)).collect()
            });
            concluded.extend(in_all.into_iter().flatten().map(|instance| [instance, is_a, class]));
        }
        for (class, list) in self.axioms("owl:unionOf") {
            concluded.extend(self.members([list]).into_iter().map(|member| [member, subclass, class]));
        }
        for (class, list) in self.axioms("owl:oneOf") {
            concluded.extend(self.members([list]).into_iter().map(|member| [member, is_a, class]));
        }
        for (property, list) in self.axioms("owl:propertyChainAxiom") {
            let ends = self.walk(list, None, |ends: Option<(Term, Term)>, link| {
                let edges = self.facts.matching([ends.map(|(_, last)| last), Some(link), None]);
                edges.map(|[from, _, to]| Some((ends.map_or(from, |(first, _)| first), to))).collect()
            });
            concluded.extend(ends.into_iter().flatten().map(|(first, last)| [first, property, last]));
        }
        for (class, list) in self.axioms("owl:hasKey") {
            let pairs = self.walk(list, None, |pair, key| self.sharing(class, key, pair));
            concluded.extend(pairs.into_iter().flatten().map(|(x, y)| [x, same_as, y]));
        }
        concluded
    }

    fn consistency(&self) -> Vec<Triple> {
        let is_a = self.vocabulary["rdf:type"];
        let violation = |culprit, rule| [culprit, self.vocabulary["tessera:violates"], self.vocabulary[rule]];
        let mut concluded = Vec::new();
        for members in ["owl:members", "owl:distinctMembers"] {
            let repeated = self.pairs("owl:AllDifferent", members).filter(|(x, y)| x == y);
            concluded.extend(repeated.map(|(x, _)| violation(x, "tessera:eq-diff2")));
        }
        for (one, other) in self.pairs("owl:AllDisjointClasses", "owl:members") {
            let is_in = |x, class| class == self.vocabulary["owl:Thing"] || self.holds([x, is_a, class]);
            let in_either = self.subjects(is_a, one).chain(self.subjects(is_a, other));
            let in_both = in_either.filter(|&x| is_in(x, one) && is_in(x, other));
            concluded.extend(in_both.map(|x| violation(x, "tessera:cax-adc")));
        }
        for (one, other) in self.pairs("owl:AllDisjointProperties", "owl:members") {
            let in_both =
                self.facts.matching([None, Some(one), None]).filter(|&[x, _, y]| self.holds([x, other, y]));
            concluded.extend(in_both.map(|[x, ..]| violation(x, "tessera:prp-adp")));
        }
        concluded
    }

    /// Follows every path from `head` to `rdf:nil`, as an automaton reads words: `step` gives the states that can come
    /// of a state and a member. Returns the states at the ends of the paths.
    fn walk<State: Copy + Eq + Hash>(
        &self,
        head: Term,
        start: State,
        step: impl Fn(State, Term) -> Vec<State>,
    ) -> HashSet<State> {
        let [first, rest, nil] = ["rdf:first", "rdf:rest", "rdf:nil"].map(|name| self.vocabulary[name]);
        let (mut seen, mut waiting, mut ends) = (HashSet::new(), vec![(head, start)], HashSet::new());
        while let Some((cell, state)) = waiting.pop() {
            let states = Vec::from_iter(self.objects(cell, first).flat_map(|member| step(state, member)));
            for next in self.objects(cell, rest) {
                ends.extend(states.iter().filter(|_| next == nil));
                waiting.extend(states.iter().map(|&state| (next, state)).filter(|&place| seen.insert(place)));
            }
        }
        ends
    }

    /// The cells that lie on some path from one of `heads` to `rdf:nil`.
    fn cells(&self, heads: impl IntoIterator<Item = Term>) -> HashSet<Term> {
        let [first, rest, nil] = ["rdf:first", "rdf:rest", "rdf:nil"].map(|name| self.vocabulary[name]);
        let (mut reached, mut waiting) = (HashSet::new(), Vec::from_iter(heads));
        let mut earlier = HashMap::<Term, Vec<Term>>::new();
        while let Some(cell) = waiting.pop() {
            if self.objects(cell, first).next().is_some() && reached.insert(cell) {
                for next in self.objects(cell, rest) {
                    earlier.entry(next).or_default().push(cell);
                    waiting.push(next);
                }
            }
        }
        let (mut cells, mut waiting) = (HashSet::new(), vec![nil]);
        while let Some(cell) = waiting.pop() {
            waiting
                .extend(earlier.remove(&cell).into_iter().flatten().inspect(|&cell| _ = cells.insert(cell)));
        }
        cells
    }

    fn members(&self, heads: impl IntoIterator<Item = Term>) -> Vec<Term> {
        self.cells(heads)
            .into_iter()
            .flat_map(|cell| self.objects(cell, self.vocabulary["rdf:first"]))
            .collect()
    }

    /// The members at two places of each list that `members` gives for something of type `class`.
    fn pairs(&self, class: &str, members: &str) -> impl Iterator<Item = (Term, Term)> {
        let [first, rest, is_a, class] =
            ["rdf:first", "rdf:rest", "rdf:type", class].map(|name| self.vocabulary[name]);
        let lists = self.axioms(members).filter(|&(axiom, _)| self.holds([axiom, is_a, class]));
        self.cells(lists.map(|(_, list)| list)).into_iter().flat_map(move |cell| {
            let later = self.members(self.objects(cell, rest)).into_iter();
            later.flat_map(move |other| self.objects(cell, first).map(move |one| (one, other)))
        })
    }

    /// The pairs of different instances of `class` that have a value of `key` in common: any, or just `only`.
    fn sharing(&self, class: Term, key: Term, only: Option<(Term, Term)>) -> Vec<Option<(Term, Term)>> {
        let is_instance = |x| self.holds([x, self.vocabulary["rdf:type"], class]);
        let values =
            self.facts.matching([only.map(|(x, _)| x), Some(key), None]).filter(|&[x, ..]| is_instance(x));
        let pairs = values.flat_map(|[x, _, value]| {
            self.facts.matching([only.map(|(_, y)| y), Some(key), Some(value)]).map(move |[y, ..]| (x, y))
        });
        pairs.filter(|&(x, y)| x != y && is_instance(y)).map(Some).collect()
    }

    fn axioms(&self, predicate: &str) -> impl Iterator<Item = (Term, Term)> {
        self.facts
            .matching([None, Some(self.vocabulary[predicate]), None])
            .map(|[subject, _, list]| (subject, list))
    }

    fn objects(&self, subject: Term, predicate: Term) -> impl Iterator<Item = Term> {
        self.facts.matching([Some(subject), Some(predicate), None]).map(|[.., object]| object)
    }

    fn subjects(&self, predicate: Term, object: Term) -> impl Iterator<Item = Term> {
        self.facts.matching([None, Some(predicate), Some(object)]).map(|[subject, ..]| subject)
    }

    fn holds(&self, fact: Triple) -> bool {
        self.facts.matching(fact.map(Some)).len() > 0
    }
}
