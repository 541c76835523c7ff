//! Quads that have been loaded, and wait for the entries that they will borrow their triples from.

use std::{mem, sync::Arc};

use tessera_store::{Entry, QuadReader, QuadRun, QuadWriter, Segment, SharedScratch, SortedRun};

use super::{SPILLED_BYTES_MIN, Store};

/// Those of one partition.
#[derive(Default)]
pub(crate) struct NewQuads {
    /// Oldest first.
    pub runs: Vec<QuadRun>,
    /// The quads of the triples before this one are in segments already.
    start: Entry,
}

impl Store<'_> {
    /// The quads for the next segment of the partition at `place`, which has the entries `by_subject`. Loaded triples are inserted
    /// in order, so each pass takes the quads as far as its entries go. The one that `is_last` takes all.
    pub fn take_new_quads(&mut self, place: usize, by_subject: &SortedRun, is_last: bool) -> QuadRun {
        let NewQuads { runs, start } = mem::take(&mut self.partitions[place].new_quads);
        let bytes = runs.iter().map(QuadRun::len_at_most).sum::<u64>() * size_of::<u64>() as u64;
        if bytes == 0 {
            return QuadRun::default();
        }
        let is_large = bytes > SPILLED_BYTES_MIN.max(self.portion_bytes as u64);
        let mut reader = QuadReader::new(&runs);
        reader.go_to(start);
        let quads = SharedScratch::of(by_subject).fill(|| {
            let mut writer = QuadWriter::new(is_large.then_some(&self.execution.tuning.scratch));
            writer.copy_beside(&mut reader, by_subject);
            if is_last {
                writer.copy(&mut reader);
            }
            let mut quads = writer.finish();
            self.fit(quads.memory_bytes(), |scratch| quads.spill(scratch));
            quads
        });
        if is_last {
            self.give_back(runs.iter().map(QuadRun::memory_bytes).sum());
        } else {
            self.partitions[place].new_quads = NewQuads { start: reader.position(), runs };
        }
        quads
    }

    /// Leaves the partition at `place` with nothing that could not be saved, in the middle of loading.
    pub fn file_loaded(&mut self, place: usize) {
        let mut segment = Segment { dictionary: self.take_new_terms(place), ..Segment::default() };
        if self.generation == 0 && !self.partitions[place].stored.segments.iter().any(|it| it.is_pending) {
            self.renew_quads(place);
            segment.quads = self.take_new_quads(place, &SortedRun::default(), true);
        }
        if !segment.dictionary.sequences().is_empty() || segment.quads.bytes() > 0 {
            self.push_loaded(place, segment);
        }
    }

    /// Makes new quads of all that the partition at `place` has, since it has no entries yet.
    pub fn renew_quads(&mut self, place: usize) {
        let owned = &mut self.partitions[place];
        for segment in owned.stored.segments.iter_mut().filter(|segment| segment.quads.bytes() > 0) {
            let Segment { quads, .. } = Arc::make_mut(segment);
            owned.new_quads.runs.push(mem::take(quads));
        }
        owned.remove_segments(|segment| segment.bytes() == 0);
    }
}
