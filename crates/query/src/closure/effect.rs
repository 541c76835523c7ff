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
    /// It has cleared the `refilled` graphs and then added to them, which leaves no quad for a triple that they had already.
    pub fn effect_of(&self, sequence: u64, refilled: &[Option<Vec<u8>>]) -> Result<Effect> {
        let named =
            self.keys(View::Asserted, &Vec::from_iter(refilled.iter().flatten().map(Vec::as_slice)))?;
        let unnamed = refilled.contains(&None).then_some(Id::UNNAMED_GRAPH);
        let refilled = GraphFilter::among(named.into_iter().flatten().chain(unnamed));
        let (mut effect, deleted_max) = (Effect::default(), DELETED_AT_ONCE / self.layout().partitions);
        let mut pages = Pages::of(&self.all_partitions(), Span::ALL.start);
        while pages.remain() {
            let mut to_delete = Vec::new();
            let request = |&from: &Entry, _| {
                Request::Effect(EffectRequest { sequence, from, deleted_max, refilled: refilled.clone() })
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
