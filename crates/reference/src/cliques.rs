//! Which terms are equal: a union-find in which the IRI with the lowest number represents its clique, or else the blank node.

use tessera_rdf::Kind;

use crate::{Term, Triple};

#[derive(Default)]
pub(crate) struct Cliques {
    /// For each term an equal one that comes first, or itself.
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

    /// Makes two terms equal, and returns the representative that has ceased to be one, if any.
    pub fn merge(&mut self, a: Term, b: Term, kinds: &[Kind]) -> Option<Term> {
        let mut both = [self.representative(a), self.representative(b)];
        both.sort_by_key(|&term| (kinds[term as usize], term));
        let [winner, loser] = both;
        self.parents[loser as usize] = winner;
        (loser != winner).then_some(loser)
    }

    /// Whether the fact has a term that another represents. Once outdated, it stays so.
    pub fn is_outdated(&self, fact: Triple) -> bool {
        fact.iter().any(|&term| self.parents[term as usize] != term)
    }
}
