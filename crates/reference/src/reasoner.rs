//! Semi-naive evaluation, with equal terms rewritten to one representative.
//!
//! Nothing is extra: each fact added is asserted, concluded by a rule, or a known fact in equal terms.
//!
//! Nothing is missing. Take any premises of a rule among the final facts. None of them ever had a term that another
//! represents, since such a fact never comes back. Each has been in a delta since the rule's constants last changed.
//! In the round in which the last of them was, the rule was applied to them all.

use std::cell::Cell;
use std::mem::take;
use std::rc::Rc;

use hashbrown::HashMap;
use tessera_expression::OverLimit;
use tessera_rdf::Chunk;
use tessera_rules::{ASSERTED, Rule, RuleError, RuleFile, RuleSet, Slot, UpperLayer};

use crate::database::{Database, column_name};
use crate::join::NumberedRule;
use crate::lists::ListRules;
use crate::triple_set::TripleSet;
use crate::{CLOSURE, ReferenceClosure, Relation, SAME_AS, Term};

/// The relation `tessera:asserted`.
const INPUT: Relation = CLOSURE + 1;

/// Takes triples, then computes their closure.
pub struct Reasoner {
    rules: Vec<NumberedRule>,
    lists: Vec<ListRules>,
    /// The terms that `lists` name.
    vocabulary: HashMap<&'static str, Term>,
    reads_asserted: bool,
    upper: UpperLayer,
    known: Database,
}

impl ReferenceClosure {
    /// The closure of `chunks` under `rules`.
    ///
    /// # Panics
    /// If a value is over a limit.
    pub fn of<'a>(rules: &RuleSet, chunks: impl IntoIterator<Item = &'a Chunk>) -> Self {
        let mut reasoner = Reasoner::new(rules);
        chunks.into_iter().for_each(|chunk| reasoner.load(chunk));
        reasoner.close(|_| ()).expect("data within the limits")
    }
}

impl Reasoner {
    /// A reasoner for the rules of `files`, with no triples yet. It does not evaluate the built-in files about lists, but
    /// walks the lists directly, so that a mistake in those files shows.
    pub fn for_files(files: &[RuleFile]) -> Result<Self, RuleError> {
        let others = Vec::from_iter(files.iter().filter(|file| ListRules::of(file).is_none()).cloned());
        let mut reasoner = Self::new(&RuleSet::parse(&others)?);
        reasoner.lists = files.iter().filter_map(ListRules::of).collect();
        reasoner.vocabulary = ListRules::vocabulary()
            .map(|(name, text)| (name, reasoner.known.number(text.as_bytes())))
            .collect();
        Ok(reasoner)
    }

    /// A reasoner for `rules` just as they are written, with no triples yet.
    pub fn new(rules: &RuleSet) -> Self {
        let atoms = rules.rules.iter().flat_map(|rule| rule.body.iter().chain(&rule.head));
        let mut known = Database::new(rules.equality, atoms.map(relation).max().unwrap_or(CLOSURE) + 1);
        known.equal_iris = rules.equal_iris().map(helper);
        let mut reasoner = Self {
            rules: Vec::new(),
            lists: Vec::new(),
            vocabulary: HashMap::new(),
            reads_asserted: rules.reads_asserted(),
            upper: rules.upper.clone(),
            known,
        };
        assert_eq!(reasoner.known.number(tessera_rules::SAME_AS.as_bytes()), SAME_AS);
        reasoner.rules = rules.rules.iter().map(|rule| reasoner.number_rule(rule)).collect();
        reasoner
    }

    /// Asserts the triples of `chunk`.
    pub fn load(&mut self, chunk: &Chunk) {
        let numbers: Vec<Term> = chunk.terms.iter().map(|term| self.known.number(term)).collect();
        for triple in &chunk.triples {
            let triple = triple.map(|position| numbers[position as usize]);
            self.known.add(CLOSURE, triple);
            if self.reads_asserted {
                self.known.add(INPUT, triple);
            }
        }
    }

    /// Applies the rules until nothing is new. Tells `on_round` how many new facts each round starts from.
    pub fn close(self, mut on_round: impl FnMut(usize)) -> Result<ReferenceClosure, OverLimit> {
        let Self { mut rules, lists, mut vocabulary, upper, mut known, .. } = self;
        let mut all: Vec<TripleSet> = known.new.iter().map(|_| TripleSet::default()).collect();
        loop {
            on_round(known.new[CLOSURE].len());
            let delta: Vec<TripleSet> = known.new.iter_mut().map(|new| TripleSet::new(&take(new))).collect();
            all.iter_mut().zip(&delta).for_each(|(all, delta)| all.extend(delta));
            for rule in &rules {
                rule.apply(&delta, &all, &mut known);
            }
            known.over_limit.take().map_or(Ok(()), Err)?;
            // These start from all the facts each time, so they wait until the others have nothing new.
            let is_settled = known.new.iter().all(Vec::is_empty) && !known.merged;
            if is_settled {
                vocabulary.values_mut().for_each(|term| *term = known.cliques.representative(*term));
                let concluded = lists.iter().flat_map(|rules| rules.apply(&all[CLOSURE], &vocabulary));
                concluded.for_each(|fact| known.add(CLOSURE, fact));
            }

            let is_done = is_settled && known.new.iter().all(Vec::is_empty) && !known.merged;

            // Rewriting can merge again, by turning a predicate into owl:sameAs.
            while take(&mut known.merged) {
                for (relation, all) in all.iter_mut().enumerate() {
                    let mut outdated = all.extract(|fact| known.cliques.is_outdated(fact));
                    outdated
                        .extend(known.new[relation].extract_if(.., |fact| known.cliques.is_outdated(*fact)));
                    outdated.into_iter().for_each(|fact| known.add(relation, fact));
                }
            }
            for constant in rules.iter_mut().flat_map(|rule| &mut rule.values).flatten() {
                let representative = known.cliques.representative(*constant);
                if representative != *constant {
                    // To the changed rule, every fact is new.
                    *constant = representative;
                    known
                        .new
                        .iter_mut()
                        .zip(&mut all)
                        .for_each(|(new, all)| new.extend(take(all).into_vec()));
                }
            }

            if is_done {
                return ReferenceClosure::new(known, take(&mut all[CLOSURE]).into_vec(), &upper);
            }
        }
    }

    /// For each rule, whether it has to try `tries_max` facts or more. Without those rules the closure is cheap to compute.
    pub fn costly_rules(self, tries_max: u64) -> Vec<bool> {
        let tries_left = Vec::from_iter(self.rules.iter().map(|rule| rule.tries_left.clone()));
        tries_left.iter().for_each(|left| left.set(tries_max));
        drop(self.close(|_| ()));
        tries_left.iter().map(|left| left.get() == 0).collect()
    }

    fn number_rule(&mut self, rule: &Rule) -> NumberedRule {
        let mut values = vec![None; rule.variables.len()];
        let mut new = |text: Option<&str>| {
            values.push(text.map(|text| self.known.number(text.as_bytes())));
            values.len() - 1
        };
        let (mut body, mut head) = (Vec::new(), Vec::new());
        for (number, atom) in rule.body.iter().chain(&rule.head).enumerate() {
            let places = atom.iter().flat_map(|slot| match slot {
                Slot::Constant(text) => vec![new(Some(text))],
                _ if slot.variables().is_empty() => vec![new(Some(tessera_rules::SAME_AS))],
                _ => slot.variables().to_vec(),
            });
            let places = Vec::from_iter(places);
            if number >= rule.body.len() {
                head.push((relation(atom), places));
            } else if let Ok(triple) = places[..].try_into() {
                body.push((relation(atom), triple));
            } else {
                let row = new(None);
                for (column, place) in places.into_iter().enumerate() {
                    body.push((relation(atom), [row, new(Some(&column_name(column))), place]));
                }
            }
        }
        NumberedRule {
            values,
            body,
            tests: rule.tests.clone(),
            head,
            tries_left: Rc::new(Cell::new(u64::MAX)),
        }
    }
}

fn relation(atom: &[Slot; 3]) -> Relation {
    match atom[1] {
        Slot::Helper { relation: ASSERTED, .. } => INPUT,
        Slot::Helper { relation, .. } => helper(relation),
        _ => CLOSURE,
    }
}

fn helper(number: u32) -> Relation {
    INPUT + 1 + number as usize
}
