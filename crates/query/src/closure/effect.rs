//! Counts what one batch did to the graphs.
//!
//! A version's quads say which batch made each change, so they also tell what a graph held just before any batch.

use tessera_api::Effect;
use tessera_store::{Entry, Id, Span};

use super::pages::Pages;
use crate::error::Result;
use crate::request::expect_reply;
use crate::request::quads::{EffectRequest, GraphFilter};
use crate::{Closure, Reply, Request, View};

/// Bounds the deleted triples that the pages of all partitions bring at once.
const DELETED_AT_ONCE: usize = 1 << 17;

impl Closure {
    /// What the batch with this `sequence` number did. No purge may have rewritten it.
    ///
    /// For each graph that it has `cleared`, it is said whether it then added to it, which leaves no quad for a triple that it had already.
    pub fn effect_of(&self, sequence: u64, cleared: &[(Option<Vec<u8>>, bool)]) -> Result<Effect> {
        let filter = |only_refilled: bool| -> Result<GraphFilter> {
            let graphs = || cleared.iter().filter(|it| it.1 || !only_refilled).map(|it| it.0.as_deref());
            let named = self.keys(View::Asserted, &Vec::from_iter(graphs().flatten()))?;
            let unnamed = graphs().any(|it| it.is_none()).then_some(Id::UNNAMED_GRAPH);
            Ok(GraphFilter::among(named.into_iter().flatten().chain(unnamed)))
        };
        let (cleared, refilled) = (filter(false)?, filter(true)?);
        let (mut effect, deleted_max) = (Effect::default(), DELETED_AT_ONCE / self.layout().partitions);
        let mut pages = Pages::of(&self.all_partitions(), Span::ALL.start);
        while pages.remain() {
            let mut to_delete = Vec::new();
            let request = |&from: &Entry, _| {
                let (cleared, refilled) = (cleared.clone(), refilled.clone());
                Request::Effect(EffectRequest { sequence, from, deleted_max, cleared, refilled })
            };
            pages.fetch(self, request, |_, reply| {
                let page = expect_reply!(reply, Reply::Effect(page) => page);
                effect.added += page.added;
                effect.deleted += page.deleted;
                to_delete.extend(page.to_delete.iter().flat_map(|it| [it.predicate(), it.key(), it.value()]));
                Ok(page.next)
            })?;
            effect.still_holding += self.count_holding(&to_delete)?;
        }
        Ok(effect)
    }

    /// How many of some triples are in the closure. Each is its predicate, subject and object, as it was written.
    fn count_holding(&self, terms: &[Id]) -> Result<u64> {
        let stored = self.representatives(terms)?;
        let stored = stored.as_chunks().0.iter().map(|&[p, s, o]| Entry::new(p, s, o));
        let lacking = hashbrown::HashSet::<Entry>::from_iter(self.lacking(stored.clone())?);
        Ok(stored.filter(|triple| !lacking.contains(triple)).count() as u64)
    }
}
