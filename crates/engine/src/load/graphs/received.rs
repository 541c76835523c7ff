//! Sorts the changes that a worker was sent, in portions that fit its memory.

use std::{mem, path::Path, sync::Arc};

use tessera_store::{
    Change, Entry, Partition, Quad, QuadReader, QuadRun, QuadWriter, Segment, SortedRun, Span, Stamp,
    segments_to_merge,
};

use super::{
    messages::Changes,
    net::{Clearings, Netted, net},
    pending::{Pending, put_aside},
    short::{Abbreviations, ShortQuad},
    sorted::{STRETCH_QUADS, SortedChanges},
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

fn run_of(mut changes: SortedChanges, scratch: Option<&Path>) -> QuadRun {
    let mut writer = QuadWriter::new(scratch);
    while let count @ 1.. = changes.ahead().len() {
        writer.extend(changes.take(count));
    }
    writer.finish()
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
        let mut quads = self.sort(messages, Vec::new(), |sorted| run_of(sorted, scratch));
        store.fit(quads.memory_bytes(), |scratch| quads.spill(scratch));
        store.push_loaded(place, Segment { quads, ..Segment::default() });
    }

    /// Keeps all that a portion has brought to the partition at `place`, in segments.
    pub fn put_aside(&mut self, place: usize, store: &mut Store) {
        store.file_loaded(place);
        let index = store.partitions[place].stored.index;
        let messages = self.changes.take(Address::Partition(index));
        let scratch = self.scratch_for(packed_bytes(&messages));
        let changes = self.sort(messages, Vec::new(), |sorted| run_of(sorted, scratch));
        put_aside(
            (changes, &take_aliases(&mut self.aliases, index, self.execution), &self.clearings),
            place,
            store,
        );
    }

    /// What the changes to one of the worker's partitions come to. Tells `gain` each triple that gains its first graph.
    pub fn net(
        &mut self,
        (changeset, earlier): (&Changeset, Pending),
        stored: &Partition,
        gain: &mut dyn FnMut(&[Quad]),
    ) -> Netted {
        let messages = self.changes.take(Address::Partition(stored.index));
        let cleared = Vec::from_iter(self.clearings.keys().copied());
        let forgotten = Stamp::times_of(&changeset.forgotten);
        let touched = [
            (!cleared.is_empty()).then(|| stored.quads_of(&cleared)),
            (!forgotten.is_empty()).then(|| stored.quads().only_at(&forgotten)),
        ];
        let marks = touched.into_iter().flatten().map(|it| self.mark(it, stored));
        let changes = Vec::from_iter(marks.chain(earlier.changes));
        let scratch =
            self.scratch_for(changes.iter().map(QuadRun::bytes).sum::<u64>() + packed_bytes(&messages));
        self.sort(messages, changes, |sorted| {
            net(sorted, (changeset, &self.clearings), stored.quads(), scratch, gain)
        })
    }

    /// Hands over the changes of the `messages` and the `runs` in order. Usually they are sorted at once, and need not be packed again.
    fn sort<T>(
        &self,
        messages: Vec<Delivery<Changes>>,
        mut runs: Vec<QuadRun>,
        take: impl FnOnce(SortedChanges) -> T,
    ) -> T {
        let scratch = self.scratch_for(packed_bytes(&messages));
        let room = self.execution.budget().sorted_entries.min(PORTION_QUADS_MAX);
        let mut left = messages.iter().map(|message| message.items).sum::<usize>();
        let (mut messages, marks) = (messages.into_iter().peekable(), runs.len());
        while left > 0 {
            let (mut portion, mut abbreviations) =
                (Vec::with_capacity(left.min(room)), Abbreviations::default());
            while let Some(next) = messages.next_if(|next| {
                let free = room.checked_sub(portion.len() + next.items).map(|it| it * size_of::<ShortQuad>());
                portion.is_empty() || free.is_some_and(|free| abbreviations.have_room(next.items, free))
            }) {
                let take = |quads: &[Quad]| abbreviations.shorten_all(quads, &mut portion);
                Quad::unpack(&next.open().packed, take).expect("changes as they were packed");
            }
            left -= portion.len();
            let mut refill = abbreviations.sort(&mut portion);
            if left == 0 && runs.is_empty() {
                return take(SortedChanges::new(&mut refill));
            }
            runs.push(run_of(SortedChanges::new(&mut refill), scratch));
            let bytes = Vec::from_iter(runs[marks..].iter().map(QuadRun::bytes));
            if let Some(range) = segments_to_merge(&bytes, MERGE_FAN_IN) {
                let mut merged = QuadWriter::new(scratch);
                merged.copy(&mut QuadReader::new(&runs.split_off(marks + range.start)));
                runs.push(merged.finish());
            }
        }
        let mut reader = QuadReader::new(&runs);
        take(SortedChanges::new(&mut |all| {
            while all.len() < STRETCH_QUADS
                && let stretch @ [_, ..] = reader.stretch_before(Entry::END)
            {
                all.extend_from_slice(stretch);
            }
        }))
    }

    /// A change that does nothing for each triple and graph of some `stored` quads, so that netting looks at them.
    fn mark(&self, mut quads: QuadReader, stored: &Partition) -> QuadRun {
        let scratch = self
            .scratch_for(stored.segments.iter().map(|segment| segment.quads.len_at_most()).sum::<u64>() * 4);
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
