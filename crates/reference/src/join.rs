//! Applies one rule by backtracking. There is no plan: each step takes the atom with the fewest matches.

use std::cell::Cell;
use std::rc::Rc;

use tessera_rdf::Kind;
use tessera_rules::Test;

use crate::database::Database;
use crate::triple_set::{Pattern, TripleSet};
use crate::{Relation, Term};

/// Three positions in a rule's [`NumberedRule::values`].
pub(crate) type NumberedAtom = [usize; 3];

/// A rule in which a constant is just a variable that has its value from the start.
pub(crate) struct NumberedRule {
    /// `None` for each variable, followed by the constants.
    pub values: Vec<Option<Term>>,
    pub body: Vec<(Relation, NumberedAtom)>,
    pub tests: Vec<Test>,
    /// These may have more places than three.
    pub head: Vec<(Relation, Vec<usize>)>,
    /// How many more facts it may try. Only [`Reasoner::costly_rules`](crate::Reasoner::costly_rules) sets a limit.
    pub tries_left: Rc<Cell<u64>>,
}

impl NumberedRule {
    /// Adds to `known` what follows from premises in `all`, at least one of which is in `delta` too.
    pub fn apply(&self, delta: &[TripleSet], all: &[TripleSet], known: &mut Database) {
        let mut values = self.values.clone();
        if self.body.is_empty() {
            self.conclude(&values, known);
        }
        for recent in 0..self.body.len() {
            let mut goals: Vec<_> =
                self.body.iter().map(|&(relation, atom)| (atom, &all[relation])).collect();
            goals[recent].1 = &delta[self.body[recent].0];
            self.solve(&mut goals, &mut values, known);
        }
    }

    /// Concludes the head for each way of matching every goal's atom in its facts. Leaves `values` as they were.
    fn solve(
        &self,
        goals: &mut [(NumberedAtom, &TripleSet)],
        values: &mut [Option<Term>],
        known: &mut Database,
    ) {
        let pattern = |atom: NumberedAtom| -> Pattern { atom.map(|slot| values[slot]) };
        let choices = goals.iter().map(|&(atom, facts)| facts.matching(pattern(atom))).enumerate();
        let Some((chosen, matches)) = choices.min_by_key(|(_, matches)| matches.len()) else {
            return self.conclude(values, known);
        };
        goals.swap(0, chosen);
        let atom = goals[0].0;
        let before = pattern(atom);
        for fact in matches {
            let Some(tries_left) = self.tries_left.get().checked_sub(1) else { return };
            self.tries_left.set(tries_left);
            // Its rewritten form will have its turn. Skipping it is what makes 50,000 terms that share a key
            // cost 50,000 steps, and not their square.
            if known.cliques.is_outdated(fact) {
                continue;
            }
            // A variable that is in the atom twice gets its value once, and is then compared.
            if (0..3).all(|position| *values[atom[position]].get_or_insert(fact[position]) == fact[position])
            {
                self.solve(&mut goals[1..], values, known);
            }
            (0..3).for_each(|position| values[atom[position]] = before[position]);
        }
    }

    fn conclude(&self, values: &[Option<Term>], known: &mut Database) {
        let value = |slot: usize| values[slot].expect("the body binds every variable");
        let holds = |test: &Test| match *test {
            Test::Resource(variable) => Ok(known.is_resource(value(variable))),
            Test::Iri(variable) => Ok(Kind::of(known.text(value(variable))) == Kind::Iri),
            Test::Blank(variable) => Ok(Kind::of(known.text(value(variable))) == Kind::Blank),
            // Two members of a clique count as one term here. That loses nothing: all that such a rule
            // may conclude is that they are equal.
            Test::Different(a, b) => Ok(value(a) != value(b)),
            Test::Values(ref test) => test.holds_for(|variable| known.text(value(variable))),
        };
        let mut limit = None;
        if !self.tests.iter().all(|test| holds(test).map_err(|it| limit = Some(it)) != Ok(false)) {
            return;
        }
        if limit.is_some() {
            known.over_limit = limit;
        } else {
            for (relation, places) in &self.head {
                match places[..] {
                    [s, p, o] => known.add(*relation, [s, p, o].map(value)),
                    _ => known.add_row(*relation, &Vec::from_iter(places.iter().map(|&place| values[place]))),
                }
            }
        }
    }
}
