//! Recognises one rule in two spellings. It never says "same" of rules that derive different facts.

use crate::{Atom, Rule, Slot, Test};

/// For each variable of one rule, the variable of the other that it stands for, once known.
type Renaming = Vec<Option<usize>>;

impl Rule {
    /// Whether the rules differ only in names, in the order of their parts and in tests that change nothing.
    pub fn same_shape(&self, other: &Self) -> bool {
        let sizes = |rule: &Self| (rule.variables.len(), rule.head.len(), rule.body.len());
        sizes(self) == sizes(other) && self.matches_from(0, &vec![None; self.variables.len()], other)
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

    /// The tests that can keep a fact from being derived, each as the variables it names, in order.
    fn effective_tests(&self, rename: impl Fn(usize) -> usize) -> Vec<Vec<usize>> {
        let mut tests = Vec::new();
        for &test in &self.tests {
            match test {
                Test::Resource(variable) => {
                    let rules_out_literal = |atom: &Atom| atom[..2].contains(&Slot::Variable(variable));
                    if !self.body.iter().any(rules_out_literal) && !self.head.iter().all(rules_out_literal) {
                        tests.push(vec![rename(variable)]);
                    }
                }
                Test::Different(a, b) => tests.push(vec![rename(a).min(rename(b)), rename(a).max(rename(b))]),
            }
        }
        tests.sort();
        tests.dedup();
        tests
    }
}

/// Extends a one-to-one renaming so that it turns `atom` into `target`.
fn extend(renaming: &Renaming, atom: &Atom, target: &Atom) -> Option<Renaming> {
    let mut renaming = renaming.clone();
    for pair in atom.iter().zip(target) {
        match pair {
            (Slot::Constant(a), Slot::Constant(b)) if a == b => {}
            (&Slot::Variable(a), &Slot::Variable(b)) if renaming[a] == Some(b) => {}
            (&Slot::Variable(a), &Slot::Variable(b))
                if renaming[a].is_none() && !renaming.contains(&Some(b)) =>
            {
                renaming[a] = Some(b);
            }
            _ => return None,
        }
    }
    Some(renaming)
}
