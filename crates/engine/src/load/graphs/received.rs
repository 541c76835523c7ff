//! Sorts the changes that a worker was sent, in portions that fit its memory.

use std::{iter, mem, path::Path, sync::Arc};

use tessera_store::{
    Change, Entry, Partition, Quad, QuadReader, QuadRun, Segment, SortedRun, Span, Stamp, segments_to_merge,
};

use super::{
    messages::Changes,
    net::{Clearings, Netted, net},
    short::{Abbreviations, ShortQuad},
};
use crate::{
    algorithms::consolidate,
    dataflow::{Address, Arrivals, Delivery},
    execution::{Changeset, Execution},
    state::{SPILLED_BYTES_MIN, Store},
};

/// How many sorted portions of like size are merged, which keeps the number of open files low.
const MERGE_FAN_IN: usize = 12;
/// A larger portion sorts no faster, and the memory for it has to be touched first.
const PORTION_QUADS_MAX: usize = 16 << 20;

/// About the most that the changes in `messages` take in a run.
fn packed_bytes(messages: &[Delivery<Changes>]) -> u64 {
    messages.iter().map(|message| (message.items * size_of::<ShortQuad>()) as u64).sum()
}

/// What all [`ChangeOutbox`](super::ChangeOutbox)es sent to one worker.
pub(crate) struct Received<'a> {
    pub(super) execution: &'a Execution,
    pub(super) changes: Arrivals<Changes>,
    pub(super) moved: Arrivals<Changes>,
    pub(super) clearings: Clearings,
    pub aliases: Arrivals<Vec<Entry>>,
}

impl<'a> Received<'a> {
    /// Stores the quads that have [moved](super::move_quads) to the partition at `place`.
    pub fn store_moved(&mut self, place: usize, store: &mut Store) {
        let messages = self.moved.take(Address::Partition(store.partitions[place].stored.index));
        if messages.is_empty() {
            return;
        }
        let scratch = self.scratch_for(packed_bytes(&messages));
        let (runs, last_portion) = self.sort(messages);
        for mut quads in runs.into_iter().chain([QuadRun::of_sorted(last_portion, scratch)]) {
            store.fit(quads.memory_bytes(), |scratch| quads.spill(scratch));
            store.push_loaded(place, Segment { quads, ..Segment::default() });
        }
    }

    /// What the changes to one of the worker's partitions come to. Tells `gain` each triple that gains its first graph.
    pub fn net(&mut self, changeset: &Changeset, stored: &Partition, gain: &mut dyn FnMut(Entry)) -> Netted {
        let messages = self.changes.take(Address::Partition(stored.index));
        let cleared = Vec::from_iter(self.clearings.keys().copied());
        let touched = [
            (!cleared.is_empty()).then(|| stored.quads_of(&cleared)),
            (!changeset.forgotten.is_empty()).then(|| stored.quads().only_at(&changeset.forgotten)),
        ];
        let mut changes = Vec::from_iter(touched.into_iter().flatten().map(|it| self.mark(it, stored)));
        let scratch =
            self.scratch_for(changes.iter().map(QuadRun::bytes).sum::<u64>() + packed_bytes(&messages));
        let (changeset, (runs, unpacked)) = ((changeset, &self.clearings), self.sort(messages));
        changes.extend(runs);
        if changes.is_empty() {
            return net(unpacked, changeset, stored.quads(), scratch, gain);
        }
        let (mut packed, mut unpacked) = (QuadReader::new(&changes).peekable(), unpacked.peekable());
        let merged = iter::from_fn(|| {
            let next = unpacked.peek();
            packed.next_if(|quad| next.is_none_or(|next| quad < next)).or_else(|| unpacked.next())
        });
        net(merged, changeset, stored.quads(), scratch, gain)
    }

    /// The changes in sorted portions. The last, which is usually the only one, is not worth packing.
    fn sort(&self, messages: Vec<Delivery<Changes>>) -> (Vec<QuadRun>, impl Iterator<Item = Quad> + use<>) {
        let scratch = self.scratch_for(packed_bytes(&messages));
        let room = self.execution.budget().sorted_entries.min(PORTION_QUADS_MAX);
        let mut left = messages.iter().map(|message| message.items).sum::<usize>();
        let (mut messages, mut runs) = (messages.into_iter().peekable(), Vec::new());
        loop {
            let (mut portion, mut abbreviations) =
                (Vec::with_capacity(left.min(room)), Abbreviations::default());
            while let Some(next) = messages.next_if(|next| {
                let free = room.checked_sub(portion.len() + next.items).map(|it| it * size_of::<ShortQuad>());
                portion.is_empty() || free.is_some_and(|free| abbreviations.have_room(next.items, free))
            }) {
                let take = |quads: &[Quad]| portion.extend(quads.iter().map(|&it| abbreviations.shorten(it)));
                Quad::unpack(&next.open().packed, take).expect("changes as they were packed");
            }
            left -= portion.len();
            let sorted = abbreviations.sort(portion);
            if left == 0 {
                return (runs, sorted);
            }
            runs.push(QuadRun::of_sorted(sorted, scratch));
            if let Some(range) =
                segments_to_merge(&Vec::from_iter(runs.iter().map(QuadRun::bytes)), MERGE_FAN_IN)
            {
                let merged = QuadRun::of_sorted(QuadReader::new(&runs[range.clone()]), scratch);
                runs.splice(range, [merged]);
            }
        }
    }

    /// A change that does nothing for each triple and graph of some `stored` quads, so that netting looks at them.
    fn mark(&self, mut quads: QuadReader, stored: &Partition) -> QuadRun {
        let scratch = self.scratch_for(stored.segments.iter().map(|segment| segment.quads.bytes()).sum());
        let marks =
            quads.history(Span::ALL).map(|quad| Quad { stamp: Stamp::new(0, Change::Forgotten), ..quad });
        let mut last = None;
        QuadRun::of_sorted(marks.filter(|&mark| last.replace(mark) != Some(mark)), scratch)
    }

    /// Where to write runs that may take `bytes`, if not to memory. Up to four such lots exist at once.
    fn scratch_for(&self, bytes: u64) -> Option<&'a Path> {
        let room_bytes = SPILLED_BYTES_MIN.max(self.execution.budget().portion_bytes as u64 / 4);
        (bytes > room_bytes).then_some(&*self.execution.tuning.scratch)
    }
}

/// The aliases that the partition with this `index` was sent, as [`Partition::representatives`] reads them.
pub(crate) fn take_aliases(
    arrivals: &mut Arrivals<Vec<Entry>>,
    index: usize,
    execution: &Execution,
) -> Partition {
    let mut messages = arrivals.take(Address::Partition(index)).into_iter();
    let (mut segments, mut aliases) = (Vec::new(), Vec::new());
    while let Some(message) = messages.next() {
        aliases.extend(message.open());
        if messages.len() == 0 || aliases.len() >= execution.budget().sorted_entries / 2 {
            consolidate(&mut aliases);
            let mut by_subject = SortedRun::of_sorted(&mem::take(&mut aliases));
            if messages.len() > 0 && by_subject.memory_bytes() > SPILLED_BYTES_MIN {
                by_subject.spill(&execution.tuning.scratch).unwrap_or_else(|error| error.raise());
            }
            segments.push(Arc::new(Segment { by_subject, ..Segment::default() }));
        }
    }
    Partition::new(index, segments)
}
