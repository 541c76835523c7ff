//! Merges the cliques that new `sameAs` triples link, and rewrites the store to match.
//!
//! This runs while no candidate is in flight and before the next join, so rules only ever see
//! representatives, and what they derive needs no rewriting. The map from members to representatives is
//! itself triples, with the predicate [`Id::ALIAS_OF`], which makes it partitioned, checkpointed and rewritten
//! like any others.

mod components;
mod election;
mod links;
mod rewrite;

use hashbrown::HashMap;
use tessera_store::{Id, Order, Span};

use self::links::Known;
pub(crate) use self::links::{Link, Links, Predicates, keep, link};
use crate::{mesh::Inbox, worker::Worker};

/// Each term that stops being a representative, and the one that replaces it.
type Replacements = HashMap<Id, Id>;

/// The entries whose key may be a representative, which is no one's alias.
fn mentioning(order: Order) -> Span {
    if order == Order::BySubject { Span::FACTS_AND_HELPERS } else { Span::ALL }
}

impl Worker<'_> {
    /// Returns the candidates that retire and replace the triples concerned.
    pub fn merge_cliques(&mut self, links: Links) -> Inbox {
        let (replacements, are_all) = match links.sort_out(self.job, &mut self.mesh) {
            Known::All(links) => (self.elect_alike(&links), true),
            Known::Around(around) => (self.elect_apart(around), false),
        };
        self.figures.merged += replacements.keys().filter(|&&term| self.owns(term)).count() as u64;
        for constant in &mut self.program.constants.ids {
            *constant = replacements.get(constant).copied().unwrap_or(*constant);
        }
        self.mirror.forget(replacements.keys().copied());
        self.rewrite(&replacements, are_all)
    }

    fn owns(&self, term: Id) -> bool {
        self.job.owners[term.partition()] == self.mesh.index()
    }
}
