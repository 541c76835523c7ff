//! The terms that the joins of one round have made in one partition, until they go into its next segment.
//!
//! The newest are in a hash table. Whenever that outgrows its share of the memory, it becomes a dictionary in a scratch file.

use std::{mem, sync::Arc};

use tessera_rdf::{Interner, Kind, Terms};
use tessera_store::{Dictionary, Id, Partition, Segment, segments_to_merge};

use crate::execution::Execution;

/// Smaller parts of segments stay in memory whatever the budget, since each file costs a descriptor.
pub(crate) const SPILLED_BYTES_MIN: u64 = 64 << 10;
/// What a term takes beside its text, in the hash table and while it is indexed.
const TERM_BYTES: usize = 64;

#[derive(Default)]
pub(crate) struct MadeTerms {
    /// Segments that have only a dictionary.
    older: Vec<Arc<Segment>>,
    newest: Interner,
}

impl MadeTerms {
    /// The ids of `terms`. Those that are neither here nor `stored` get the next sequence numbers.
    pub fn number(&mut self, terms: &Terms, stored: &Partition) -> Vec<Id> {
        let known = self.with(stored);
        let first = known.term_count();
        let mut new = |term| Id::new(Kind::of(term), known.index, first + self.newest.intern(term));
        terms.iter().zip(known.ids(terms)).map(|(term, id)| id.unwrap_or_else(|| new(term))).collect()
    }

    /// Calls `take` with each of `ids` and its text, be it here or `stored`.
    pub fn texts(&self, ids: &[Id], stored: &Partition, mut take: impl FnMut(Id, &[u8])) {
        let known = self.with(stored);
        let first = known.term_count();
        let (old, new): (Vec<Id>, Vec<Id>) = ids.iter().partition(|id| id.sequence() < first);
        known.texts(&old, |place, text| take(old[place], text));
        new.into_iter().for_each(|id| take(id, self.newest.terms().get((id.sequence() - first) as usize)));
    }

    /// Moves the newest terms to a file if they take more than `bytes_max`.
    pub fn keep_within(&mut self, bytes_max: usize, stored: &Partition, execution: &Execution) {
        let newest = self.newest.terms();
        if newest.text_bytes() + newest.len() * TERM_BYTES <= bytes_max {
            return;
        }
        let mut dictionary = self.take_newest(stored, execution);
        if dictionary.memory_bytes() > SPILLED_BYTES_MIN {
            dictionary.spill(&execution.tuning.scratch).unwrap_or_else(|error| error.raise());
        }
        self.older.push(Arc::new(Segment { dictionary, ..Segment::default() }));
        let bytes = Vec::from_iter(self.older.iter().map(|segment| segment.bytes()));
        if let Some(range) = segments_to_merge(&bytes, execution.tuning.merge_fan_in) {
            let merged =
                Segment::merge(&self.older[range.clone()], SPILLED_BYTES_MIN, &execution.tuning.scratch);
            self.older.splice(range, [Arc::new(merged)]);
        }
    }

    /// All the terms, unless there are none.
    pub fn into_dictionary(mut self, stored: &Partition, execution: &Execution) -> Option<Dictionary> {
        let newest = (!self.newest.terms().is_empty()).then(|| self.take_newest(stored, execution));
        if self.older.is_empty() {
            return newest;
        }
        self.older.extend(newest.map(|dictionary| Arc::new(Segment { dictionary, ..Segment::default() })));
        Some(Segment::merge(&self.older, SPILLED_BYTES_MIN, &execution.tuning.scratch).dictionary)
    }

    fn take_newest(&mut self, stored: &Partition, execution: &Execution) -> Dictionary {
        let (first, terms) = (self.with(stored).term_count(), mem::take(&mut self.newest).into_terms());
        Dictionary::new(first, &Vec::from_iter(terms.iter()), execution.tuning.compress_terms)
    }

    /// The `stored` terms and the older ones of these.
    fn with(&self, stored: &Partition) -> Partition {
        Partition::new(stored.index, [&stored.segments[..], &self.older].concat())
    }
}
