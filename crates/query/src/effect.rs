//! Counts what one batch did to the graphs.
//!
//! A version's quads say which batch made each change, so they also tell what a graph held just before any batch.

use serde::{Deserialize, Serialize};
use tessera_api::Effect;
use tessera_store::{Change, Entry, Id, Partition, Quad, Span};

use crate::{Closure, Reply, Request, error::Result, shards::expect_reply};

/// An owner answers after this many triples.
const SCANNED_MAX: usize = 1 << 16;
/// Bounds the deleted triples that the pages of all partitions bring at once.
const DELETED_AT_ONCE: usize = 1 << 17;

/// Asks one partition what the batch with some sequence number did to its triples.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EffectRequest {
    sequence: u64,
    from: Entry,
    deleted_max: usize,
}

/// What a batch did to some of a partition's triples.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EffectPage {
    added: u64,
    deleted: u64,
    /// The triples that it was to delete, whether or not any graph held them, and that it did not add.
    to_delete: Vec<Entry>,
    next: Option<Entry>,
    pub(crate) work: usize,
}

impl EffectRequest {
    pub(crate) fn answer(self, partition: &Partition) -> EffectPage {
        let (mut page, times) = (EffectPage::default(), [self.sequence]);
        let (mut own, mut all) = (partition.quads().only_at(&times), partition.quads());
        let mut changes = own.history(Span { start: self.from, ..Span::ALL }).peekable();
        while let Some(&Quad { triple, .. }) = changes.peek() {
            if page.work == SCANNED_MAX || page.to_delete.len() == self.deleted_max {
                return EffectPage { next: Some(triple), ..page };
            }
            let mut earlier =
                all.history(Span::triple(triple)).filter(|it| it.stamp.time() < self.sequence).peekable();
            let mut is_added_anywhere = false;
            while let Some(change) = changes.next_if(|it| it.triple == triple) {
                let is_added =
                    |quad: Quad| quad.graph == change.graph && quad.stamp.change() == Change::Added;
                let last = std::iter::from_fn(|| earlier.next_if(|it| it.graph <= change.graph)).last();
                let (was_held, is_held) = (last.is_some_and(is_added), is_added(change));
                page.added += u64::from(is_held && !was_held);
                page.deleted += u64::from(was_held && !is_held);
                is_added_anywhere |= is_held;
            }
            page.to_delete.extend((!is_added_anywhere).then_some(triple));
            page.work += 1;
        }
        page
    }
}

impl Closure {
    /// What the batch with this `sequence` number did. No purge may have rewritten it.
    pub fn effect_of(&self, sequence: u64) -> Result<Effect> {
        let (mut effect, partitions) = (Effect::default(), self.layout().partitions);
        let first =
            EffectRequest { sequence, from: Span::ALL.start, deleted_max: DELETED_AT_ONCE / partitions };
        let mut waiting = Vec::from_iter((0..partitions).map(|index| (index, first)));
        while !waiting.is_empty() {
            let (asked, mut to_delete) = (std::mem::take(&mut waiting), Vec::new());
            let requests = asked.iter().map(|&(index, request)| (index, Request::Effect(request)));
            for (reply, (index, request)) in self.ask(requests.collect())?.into_iter().zip(asked) {
                let page = expect_reply!(reply, Reply::Effect(page) => page);
                effect.added += page.added;
                effect.deleted += page.deleted;
                to_delete.extend(page.to_delete.iter().flat_map(|it| [it.predicate(), it.key(), it.value()]));
                waiting.extend(page.next.map(|from| (index, EffectRequest { from, ..request })));
            }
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
