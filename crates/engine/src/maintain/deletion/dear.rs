//! Keeps a deletion from making the same dear search in round after round.
//!
//! A fact about a hub may have millions of reasons. It is a suspect in each round that takes one of them, and each search may list them all.
//! So the suspects that a *dear* search has spared are remembered. When one of them is a suspect again, it is *put off* until nothing
//! else is left to retire, and is then judged once for all that it has lost meanwhile.
//!
//! That cannot change what stays. Until it is judged, such a triple may be the older reason of others, as any triple may that a later
//! round retires. If it goes, those are suspects again. The retiring does not end while a suspect is put off, and an execution that resumes
//! finds all suspects anew. Which searches count as dear only decides on the order.

use super::search::take_out;
use crate::{
    dataflow::{Rider, Sum},
    maintain::{Context, Triples},
    operators::Candidates,
};

/// A search may take the work of so many suspects more than it has, since it also plans and fetches tables.
const SPARE_SUSPECTS: u64 = 32;

/// Each of its parts is `None` on all workers, or on none.
#[derive(Default)]
pub(super) struct DearSearches {
    spared: Option<Triples>,
    put_off: Option<Triples>,
    last: Option<LastSearch>,
}

/// A search whose work on all workers is still being summed.
struct LastSearch {
    spared: Triples,
    suspects: u64,
    work: Rider<u64>,
}

impl DearSearches {
    /// Takes in a search that had so many `suspects` on all workers, and took so much `work` on this one.
    pub fn note(&mut self, spared: &Triples, suspects: u64, work: u64, worker: &mut Context) {
        let work = worker.exchange.send_ahead(|_| Sum(work));
        self.last = Some(LastSearch { spared: spared.share(), suspects, work });
    }

    /// Takes out the `suspects` that a dear search has spared before.
    pub fn put_off(&mut self, suspects: &mut Triples, worker: &mut Context) {
        let store = &*worker.store;
        if let Some(LastSearch { spared, suspects, work }) = self.last.take() {
            let work_max =
                store.execution.tuning.work_per_suspect_max.saturating_mul(suspects + SPARE_SUSPECTS);
            if worker.exchange.collect(work) > work_max {
                self.spared.get_or_insert_with(|| Triples::none(store)).extend([spared]);
            }
        }
        if let Some(spared) = &self.spared {
            self.put_off
                .get_or_insert_with(|| Triples::none(store))
                .extend([take_out(suspects, spared, store)]);
        }
    }

    /// The suspects that were put off, if there may be any. All searches so far are forgotten, so the next one puts off nothing.
    pub fn take_put_off(&mut self, worker: &mut Context) -> Option<Candidates> {
        let put_off = self.put_off.take()?;
        *self = Self::default();
        Some(put_off.to_candidates(worker))
    }
}
