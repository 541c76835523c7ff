//! Which terms are equal: a union-find in which the lowest number represents its clique.

use crate::{Term, Triple};

#[derive(Default)]
pub(crate) struct Cliques {
    /// For each term an equal one with a lower number, or itself.
    parents: Vec<Term>,
}

impl Cliques {
    /// Makes room for `terms` terms, each new one equal only to itself.
    pub fn grow(&mut self, terms: usize) {
        self.parents.extend(self.parents.len() as Term..terms as Term);
    }

    pub fn representative(&mut self, mut term: Term) -> Term {
        while self.parents[term as usize] != term {
            let grandparent = self.parents[self.parents[term as usize] as usize];
            self.parents[term as usize] = grandparent;
            term = grandparent;
        }
        term
    }

    /// Makes two terms equal, and returns whether they were different before.
    pub fn merge(&mut self, a: Term, b: Term) -> bool {
        let (a, b) = (self.representative(a), self.representative(b));
        self.parents[a.max(b) as usize] = a.min(b);
        a != b
    }

    /// Whether the fact has a term that another represents. Once outdated, it stays so.
    pub fn is_outdated(&self, fact: Triple) -> bool {
        fact.iter().any(|&term| self.parents[term as usize] != term)
    }
}
