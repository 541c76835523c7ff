//! Semi-naive evaluation, with equal terms rewritten to one representative.
//!
//! Nothing is extra: each fact added is asserted, concluded by a rule, or a known fact in equal terms.
//!
//! Nothing is missing: take any premises of a rule among the final facts. None was ever outdated, since that is
//! for good. Each has been in a delta since the rule's constants last changed, and in the round when the last
//! of them was, the rule was applied to them all.

use std::mem::take;

use hashbrown::HashSet;
use tessera_rdf::{Chunk, Interner, Kind};
use tessera_rules::{Rule, RuleSet, Slot};

use crate::cliques::Cliques;
use crate::facts::Facts;
use crate::join::NumberedRule;
use crate::{Closure, Fact, SAME_AS, Term};

/// Takes triples, then computes their closure.
pub struct Reasoner {
    terms: Interner,
    rules: Vec<NumberedRule>,
    known: Known,
}

impl Reasoner {
    /// A reasoner for `rules`, with no triples yet.
    pub fn new(rules: &RuleSet) -> Self {
        let known = Known { equality: rules.equality, ..Known::default() };
        let mut reasoner = Self { terms: Interner::default(), rules: Vec::new(), known };
        assert_eq!(reasoner.number(tessera_rules::SAME_AS.as_bytes()), SAME_AS);
        reasoner.rules = rules.rules.iter().map(|rule| reasoner.number_rule(rule)).collect();
        reasoner
    }

    /// Asserts the triples of `chunk`.
    pub fn load(&mut self, chunk: &Chunk) {
        let numbers: Vec<Term> = chunk.terms.iter().map(|term| self.number(term)).collect();
        for triple in &chunk.triples {
            self.known.add(triple.map(|position| numbers[position as usize]));
        }
    }

    /// Applies the rules until nothing is new. Tells `on_round` how many new facts each round starts from.
    pub fn close(self, mut on_round: impl FnMut(usize)) -> Closure {
        let Self { terms, mut rules, mut known } = self;
        let mut all = Facts::default();
        loop {
            on_round(known.new.len());
            let delta = Facts::new(&take(&mut known.new));
            all.extend(&delta);
            for rule in &rules {
                rule.apply(&delta, &all, &mut known);
            }

            // Rewriting can merge again, by turning a predicate into owl:sameAs.
            while take(&mut known.merged) {
                let mut outdated = all.extract(|fact| known.cliques.is_outdated(fact));
                outdated.extend(known.new.extract_if(.., |fact| known.cliques.is_outdated(*fact)));
                outdated.into_iter().for_each(|fact| known.add(fact));
            }
            for constant in rules.iter_mut().flat_map(|rule| &mut rule.values).flatten() {
                let representative = known.cliques.representative(*constant);
                if representative != *constant {
                    // To the changed rule, every fact is new.
                    *constant = representative;
                    known.new.extend(take(&mut all).into_vec());
                }
            }

            if known.new.is_empty() {
                return Closure::new(terms.into_terms(), all.into_vec(), known.cliques);
            }
        }
    }

    fn number(&mut self, term: &[u8]) -> Term {
        let number = self.terms.intern(term);
        if number as usize == self.known.kinds.len() {
            self.known.kinds.push(Kind::of(term));
            self.known.cliques.grow(self.known.kinds.len());
        }
        number
    }

    fn number_rule(&mut self, rule: &Rule) -> NumberedRule {
        let mut values = vec![None; rule.variables.len()];
        let mut position = |slot: &Slot| match slot {
            Slot::Variable(variable) => *variable,
            Slot::Constant(text) => {
                values.push(Some(self.number(text.as_bytes())));
                values.len() - 1
            }
        };
        let body = rule.body.iter().map(|atom| atom.each_ref().map(&mut position)).collect();
        let head = rule.head.iter().map(|atom| atom.each_ref().map(&mut position)).collect();
        NumberedRule { values, body, tests: rule.tests.clone(), head }
    }
}

/// Everything that has been asserted or concluded.
#[derive(Default)]
pub(crate) struct Known {
    pub cliques: Cliques,
    equality: bool,
    kinds: Vec<Kind>,
    seen: HashSet<Fact>,
    /// The next delta.
    new: Vec<Fact>,
    /// Whether cliques have merged since outdated facts were last rewritten.
    merged: bool,
}

impl Known {
    pub fn is_resource(&self, term: Term) -> bool {
        self.kinds[term as usize] != Kind::Literal
    }

    pub fn add(&mut self, fact: Fact) {
        let [subject, predicate, object] = fact;
        if !self.is_resource(subject) || !self.is_resource(predicate) {
            return;
        }
        if self.equality && self.cliques.representative(predicate) == SAME_AS && self.is_resource(object) {
            self.merged |= self.cliques.merge(subject, object);
        }
        let fact = fact.map(|term| self.cliques.representative(term));
        if self.seen.insert(fact) {
            self.new.push(fact);
        }
    }
}
