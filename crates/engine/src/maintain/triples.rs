//! Sets of triples that a deletion works on: those that a round has retired, its suspects, those that it spares.

use std::sync::Arc;

use tessera_store::{Entry, Order, Partition, Reader, Segment, SortedRun, SortedRunWriter, Span};

use super::context::Context;
use crate::{
    algorithms::consolidate,
    dataflow::{Arrivals, Exchange},
    execution::Execution,
    operators::{Candidates, Waiting},
    state::{Cardinalities, SPILLED_BYTES_MIN, Store, keep_briefly, made_in},
};

/// Some of the store's entries, in sorted runs that may overlap, and that go to scratch files if they are large.
pub(crate) struct Triples {
    /// One for each of the worker's partitions.
    pub partitions: Vec<Partition>,
    /// The counts over all workers. Empty unless the triples have been [counted](Self::counted).
    pub counts: Cardinalities,
}

impl Triples {
    pub fn none(store: &Store) -> Self {
        Self::since(u64::MAX, store)
    }

    /// The entries that were made in `generation` or later, in both orders.
    pub fn since(generation: u64, store: &Store) -> Self {
        let part = |all: &Partition| Partition::new(all.index, made_in(all, generation..));
        Self { partitions: store.stored().map(part).collect(), counts: Cardinalities::default() }
    }

    /// The worker's delta, counted.
    pub fn delta(worker: &Context) -> Self {
        Self {
            counts: worker.replicated.cardinalities.of_delta(),
            ..Self::since(worker.store.generation, worker.store)
        }
    }

    /// What `keep` makes of the entries that are stored for the triples that wait at each partition.
    pub(super) fn stored(
        waiting: impl IntoIterator<Item = Waiting>,
        worker: &mut Context,
        keep: impl Fn(Entry) -> Option<Entry>,
    ) -> Self {
        let mut triples = Self::none(worker.store);
        for_each_portion(waiting, worker, |place, entries, store| {
            let kept = Vec::from_iter(find(&entries, &store.partitions[place].stored).filter_map(&keep));
            triples.push(place, SortedRun::of_sorted(&kept), store);
        });
        triples
    }

    /// The live entries that are stored for the triples that wait at each partition.
    pub(super) fn live(waiting: impl IntoIterator<Item = Waiting>, worker: &mut Context) -> Self {
        Self::stored(waiting, worker, |entry| entry.is_live().then_some(entry))
    }

    /// The same triples, to be looked up anew.
    pub(super) fn to_candidates(&self, worker: &mut Context) -> Candidates {
        let mut candidates = Candidates::none(worker.store);
        for (waiting, mut reader) in candidates.by_partition.iter_mut().zip(self.readers()) {
            let (mut span, mut entries, mut kept) = (Span::ALL, Vec::new(), Vec::new());
            while reader.read(&mut span, &mut entries) {
                kept.push(worker.exchange.keep(Vec::from_iter(entries.iter().map(|it| it.bare()))));
            }
            *waiting = kept.into();
        }
        candidates
    }

    /// The same triples, not counted. They share their runs.
    pub(super) fn share(&self) -> Self {
        Self { partitions: self.partitions.clone(), counts: Cardinalities::default() }
    }

    /// Adds entries by subject to the partition at `place`.
    pub fn push(&mut self, place: usize, run: SortedRun, store: &Store) {
        if !run.is_empty() {
            let segment = Segment { by_subject: keep_briefly(run, store.execution), ..Segment::default() };
            self.partitions[place].segments.push(Arc::new(segment));
        }
    }

    /// Adds the `others`. Of two entries for one triple, the later counts.
    pub(super) fn extend(&mut self, others: impl IntoIterator<Item = Self>) {
        for other in others {
            let both = self.partitions.iter_mut().zip(other.partitions);
            both.for_each(|(own, other)| own.segments.extend(other.segments));
        }
    }

    /// The same triples in one run for each partition, which is quicker to read again and again. They lose their births.
    pub(super) fn compacted(mut self, store: &Store) -> Self {
        for partition in self.partitions.iter_mut().filter(|it| it.segments.len() > 1) {
            let entries = partition.segments.iter().map(|it| it.by_subject.len()).sum::<u64>();
            let is_large = entries > SPILLED_BYTES_MIN.max(store.execution.budget().sorted_entries as u64);
            let mut writer = SortedRunWriter::new(is_large.then_some(&*store.execution.tuning.scratch));
            let (mut reader, mut span, mut some) =
                (partition.stored_reader(Order::BySubject), Span::ALL, Vec::new());
            while reader.read(&mut span, &mut some) {
                some.iter().for_each(|&entry| writer.push(entry));
            }
            let by_subject = keep_briefly(writer.finish(), store.execution);
            partition.segments = vec![Arc::new(Segment { by_subject, ..Segment::default() })];
        }
        self
    }

    /// Takes an exchange.
    pub fn counted(self, exchange: &mut Exchange) -> Self {
        Self { counts: Cardinalities::of(&self.partitions, 0, exchange), ..self }
    }

    /// How many there are on all workers.
    pub(super) fn len(&self) -> u64 {
        self.counts.total.all()
    }

    /// How many there are on this worker. A triple that is in several runs counts for each.
    pub fn own_len(&self) -> u64 {
        self.partitions.iter().flat_map(|it| &it.segments).map(|it| it.by_subject.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn for_each(&self, span: Span, mut take: impl FnMut(Entry)) {
        self.readers().for_each(|mut reader| reader.for_each(span, &mut take));
    }

    /// A reader by subject for each partition.
    pub(super) fn readers(&self) -> impl Iterator<Item = Reader<'_>> {
        self.partitions.iter().map(|partition| partition.stored_reader(Order::BySubject))
    }
}

/// Sorts triples that come in any order into runs, with no more of them in memory than the budget allows.
pub(super) struct Runs<'a> {
    execution: &'a Execution,
    room: usize,
    unsorted: Vec<Entry>,
    sorted: Vec<SortedRun>,
}

impl<'a> Runs<'a> {
    pub fn new(&Store { execution, .. }: &Store<'a>) -> Self {
        Self {
            execution,
            room: execution.budget().sorted_entries / 4,
            unsorted: Vec::new(),
            sorted: Vec::new(),
        }
    }

    pub fn extend(&mut self, triples: impl IntoIterator<Item = Entry>) {
        for triple in triples {
            self.unsorted.push(triple.bare());
            if self.unsorted.len() >= self.room {
                self.sort();
            }
        }
    }

    fn sort(&mut self) {
        consolidate(&mut self.unsorted);
        self.sorted.push(keep_briefly(SortedRun::of_sorted(&self.unsorted), self.execution));
        self.unsorted.clear();
    }

    pub fn finish(mut self) -> Vec<SortedRun> {
        self.sort();
        self.sorted
    }
}

/// The triples that an exchange has brought to each of the worker's partitions.
pub(super) fn waiting(mut arrivals: Arrivals<Vec<Entry>>) -> Vec<Waiting> {
    arrivals.by_partition().map(|(_, messages)| messages.into()).collect()
}

/// Hands over the triples that wait at each of the worker's partitions, in sorted portions that fit the memory.
pub(super) fn for_each_portion(
    waiting: impl IntoIterator<Item = Waiting>,
    worker: &mut Context,
    mut take: impl FnMut(usize, Vec<Entry>, &Store),
) {
    for (place, mut waiting) in waiting.into_iter().enumerate() {
        let index = worker.store.partitions[place].stored.index;
        while !waiting.is_empty() {
            let portion = waiting.take_portion(worker.exchange);
            let is_in_place = |entry: &Entry| worker.store.layout.decider(*entry) == index;
            assert!(portion.entries.iter().all(is_in_place), "a deletion declares no hubs");
            worker.statistics.work += portion.work;
            take(place, portion.entries, worker.store);
        }
    }
}

/// The entries that are stored for those of the sorted `triples` that have one.
fn find(triples: &[Entry], stored: &Partition) -> impl Iterator<Item = Entry> {
    triples
        .iter()
        .zip(stored.find_stored(triples))
        .filter_map(|(triple, flags)| Some(triple.bare().with(flags?)))
}
