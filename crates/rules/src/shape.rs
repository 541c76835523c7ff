//! Recognises two rules that differ only in the names of their variables and the order of their atoms.
//!
//! It may miss such a pair, but it never takes two rules for the same if they derive different facts.

use std::collections::HashSet;

use crate::{Atom, Rule, Slot, Test};

/// For each variable of one rule, the variable of the other that it stands for, once known.
type Renaming = Vec<Option<usize>>;

/// Trying every renaming is exponential, so longer rules are compared only as they are written.
const REORDERED_ATOMS_MAX: usize = 8;

impl Rule {
    /// Whether the rules differ only in names, in the order of their parts and in tests that change nothing.
    pub fn same_shape(&self, other: &Self) -> bool {
        let sizes = |rule: &Self| (rule.variables.len(), rule.head.len(), rule.body.len());
        if self.head.len() + self.body.len() > REORDERED_ATOMS_MAX {
            return (&self.head, &self.body, &self.tests) == (&other.head, &other.body, &other.tests);
        }
        sizes(self) == sizes(other) && self.matches_from(0, &vec![None; self.variables.len()], other)
    }

    /// At most how many renamings, or pairs of atoms, comparing it with another rule tries.
    pub(crate) fn renamings(&self) -> usize {
        let orders = |atoms: &[Atom]| (1..=atoms.len()).product::<usize>();
        match self.head.len() + self.body.len() {
            atoms if atoms > REORDERED_ATOMS_MAX => atoms,
            atoms => atoms * orders(&self.head) * orders(&self.body),
        }
    }

    /// Its constants, sorted, which rules of the same shape share.
    pub(crate) fn constants(&self) -> Vec<String> {
        let slots = self.head.iter().chain(&self.body).flatten();
        let mut constants = Vec::from_iter(slots.filter_map(Slot::constant).map(str::to_owned));
        constants.sort_unstable();
        constants
    }

    /// Whether `renaming` can be extended so that our atoms from number `next` on are atoms of `other`.
    fn matches_from(&self, next: usize, renaming: &Renaming, other: &Self) -> bool {
        let (atom, candidates) = if let Some(atom) = self.head.get(next) {
            (atom, &other.head)
        } else if let Some(atom) = self.body.get(next - self.head.len()) {
            (atom, &other.body)
        } else {
            let rename = |variable: usize| renaming[variable].expect("every variable is in the body");
            return self.effective_tests(rename) == other.effective_tests(|variable| variable);
        };
        let mut extended = candidates.iter().filter_map(|candidate| extend(renaming, atom, candidate));
        extended.any(|renaming| self.matches_from(next + 1, &renaming, other))
    }

    /// The tests that can keep a fact from being derived, with their variables renamed.
    fn effective_tests(&self, rename: impl Fn(usize) -> usize) -> HashSet<Test> {
        let effective = |test: &Test| match *test {
            Test::Resource(variable) => {
                let rules_out_literal = |atom: &Atom| atom[..2].contains(&Slot::Variable(variable));
                (!self.body.iter().any(rules_out_literal) && !self.head.iter().all(rules_out_literal))
                    .then(|| Test::Resource(rename(variable)))
            }
            Test::Iri(variable) => Some(Test::Iri(rename(variable))),
            Test::Blank(variable) => Some(Test::Blank(rename(variable))),
            Test::Different(a, b) => {
                Some(Test::Different(rename(a).min(rename(b)), rename(a).max(rename(b))))
            }
            Test::Values(ref test) => {
                let mut test = test.clone();
                for side in [&mut test.left, &mut test.right] {
                    if let Slot::Variable(variable) = side {
                        *variable = rename(*variable);
                    }
                }
                Some(Test::Values(test))
            }
        };
        self.tests.iter().filter_map(effective).collect()
    }
}

/// Extends a one-to-one renaming so that it turns `atom` into `target`.
fn extend(renaming: &Renaming, atom: &Atom, target: &Atom) -> Option<Renaming> {
    let mut renaming = renaming.clone();
    for (own, theirs) in atom.iter().zip(target) {
        let is_alike = match (own, theirs) {
            (Slot::Variable(_), Slot::Variable(_)) => true,
            (Slot::Helper { relation, .. }, Slot::Helper { relation: other, .. }) => relation == other,
            _ => own == theirs,
        };
        is_alike.then_some(())?;
        for (&a, &b) in own.variables().iter().zip(theirs.variables()) {
            if renaming[a] != Some(b) && (renaming[a].is_some() || renaming.contains(&Some(b))) {
                return None;
            }
            renaming[a] = Some(b);
        }
    }
    Some(renaming)
}
