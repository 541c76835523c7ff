//! One worker's part of the closure: its partitions, and the layout that says where everything else lies.
//!
//! It keeps the stacks of segments short, and within the worker's memory. Only segments that this execution made are merged,
//! and never the delta's with older ones. What does not fit in memory goes to scratch files.

mod merges;

use std::{
    cell::{Cell, RefCell},
    ops::RangeBounds,
    path::Path,
    sync::Arc,
};

use tessera_rdf::Terms;
use tessera_store::{
    Dictionary, Entry, Flags, Id, Layout, Order, Partition, Reader, Segment, SharedScratch, SortedRun, Tuples,
};

use super::{
    made_terms::{MadeTerms, SPILLED_BYTES_MIN},
    new_quads::NewQuads,
};
use crate::{
    algorithms::{BloomFilter, IdSet},
    execution::{Error, Execution, Host},
};

/// A partition gets a Bloom filter once this execution has made so many segments for it, and a filter would have saved so
/// many searches for each of their entries. That is about what it costs to make one.
const FILTERED_SEGMENTS_MIN: usize = 6;
const SPARED_SEARCHES_MIN: i64 = 2;
/// However many triples are wanted from a segment, one pass over it costs no more than a search for so many of its entries.
const ENTRIES_PER_SEARCH_MIN: u64 = 16;
/// While a filter lets at most one in so many triples pass, the segments are seldom searched.
const STOPPED_PER_PASSED_MIN: i64 = 4;

/// Which triples a reader or an atom ranges over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Age {
    /// Those that the last round added.
    Delta,
    /// Those from before.
    Old,
    All,
    /// Some that the join is [given](crate::operators::JoinInput::given). Only a trigger can read them.
    Given,
}

/// A partition that this worker owns.
pub(crate) struct OwnedPartition {
    pub stored: Partition,
    /// If `stored` is an [earlier state](Store::as_of) of the partition, this is the present one, which has all the terms.
    present: Option<Partition>,
    /// How many segments the execution started with.
    at_start: usize,
    /// How many of its segments are not merged: those, and the ones that are [kept apart](Store::keep_apart).
    inherited: usize,
    /// Terms that were just numbered, and go into the next segment.
    pub new_terms: Dictionary,
    /// The same for terms that a join has made.
    made_terms: RefCell<MadeTerms>,
    /// Changes to graphs that were just loaded, and go there too.
    pub new_quads: NewQuads,
    /// A position in the stack, and a filter of all the by-subject entries of the segments from there on.
    filter: Option<(usize, BloomFilter)>,
    /// What a filter has saved or would have, since the last was made: the searches in segments, less one for each test of
    /// the filter.
    spared_searches: Cell<i64>,
    /// Positive while the filter stops most triples: those tested, less [`STOPPED_PER_PASSED_MIN`] for each that passed.
    stopped_surplus: Cell<i64>,
}

impl OwnedPartition {
    fn new(stored: Partition) -> Self {
        let (inherited, (new_terms, made_terms, new_quads)) = (stored.segments.len(), Default::default());
        Self {
            stored,
            present: None,
            at_start: inherited,
            inherited,
            new_terms,
            made_terms,
            new_quads,
            filter: None,
            spared_searches: Cell::new(0),
            stopped_surplus: Cell::new(0),
        }
    }

    /// Takes out some segments, which must have no entries.
    pub fn remove_segments(&mut self, goes: impl Fn(&Segment) -> bool) -> Vec<Arc<Segment>> {
        let filtered = self.filter.as_mut().map(|(first, _)| first);
        for count in [&mut self.at_start, &mut self.inherited].into_iter().chain(filtered) {
            *count = self.stored.segments[..*count].iter().filter(|segment| !goes(segment)).count();
        }
        self.stored.segments.extract_if(.., |segment| goes(segment)).collect()
    }

    fn terms(&self) -> &Partition {
        self.present.as_ref().unwrap_or(&self.stored)
    }

    /// The same as [`Partition::texts`], also for terms that a join has just made.
    pub fn texts(&self, ids: &[Id], take: impl FnMut(Id, &[u8])) {
        self.made_terms.borrow().texts(ids, self.terms(), take);
    }

    /// The same as [`Partition::find_stored`]. With a filter, a new triple is not searched for in each of a long execution's segments.
    pub fn find(&self, entries: &[Entry]) -> Vec<Option<Flags>> {
        self.spared_searches.update(|spared| spared - entries.len() as i64);
        let Some((first, filter)) = &self.filter else { return self.stored.find_stored(entries) };
        let (index, segments) = (self.stored.index, self.stored.segments[..*first].to_vec());
        let mut found = Partition::new(index, segments).find_stored(entries);
        // The triples of hub subjects are found by object.
        let passes = |entry: Entry| filter.may_have(entry) || entry.key().partition() != index;
        let positions = Vec::from_iter((0..entries.len()).filter(|&position| passes(entries[position])));
        self.stopped_surplus
            .update(|it| it + entries.len() as i64 - STOPPED_PER_PASSED_MIN * positions.len() as i64);
        let passed = Vec::from_iter(positions.iter().map(|&position| entries[position]));
        positions
            .into_iter()
            .zip(self.stored.find_stored(&passed))
            .for_each(|(position, it)| found[position] = it);
        found
    }

    /// The same for sorted `tuples`, in the order of their words.
    pub fn find_tuples(&self, tuples: &Tuples) -> Vec<Option<Flags>> {
        self.stored.find_tuples(tuples, |entries| self.find(entries))
    }
}

/// The segments of `partition` that were made in these `generations`.
pub(crate) fn made_in(partition: &Partition, generations: impl RangeBounds<u64>) -> Vec<Arc<Segment>> {
    partition.segments.iter().filter(|segment| generations.contains(&segment.generation)).cloned().collect()
}

/// Spills a temporary `run`, unless it is small.
pub(crate) fn keep_briefly(mut run: SortedRun, execution: &Execution) -> SortedRun {
    if run.memory_bytes() > SPILLED_BYTES_MIN.max(execution.budget().portion_bytes as u64 / 64) {
        run.spill(&execution.tuning.scratch).unwrap_or_else(|error| error.raise());
    }
    run
}

pub(crate) struct Store<'a> {
    pub execution: &'a Execution,
    pub layout: Layout,
    /// The segments of this generation are the delta.
    pub generation: u64,
    /// These are as in the [`Header`](crate::Header).
    pub deleting_from: Option<u64>,
    pub range_indexes: Vec<u64>,
    pub work_per_triple: u64,
    /// What `deleting_from` was, from the end of the retiring until the lower layer's fixpoint.
    pub deleted_from: Option<u64>,
    /// Whether the upper layer is looking for other reasons, among facts that it may yet retire.
    pub seeks_reasons: bool,
    /// The layout's hub objects, for asking quickly, and those that this worker has just declared.
    pub hub_objects: IdSet,
    /// In the order of their indexes.
    pub partitions: Vec<OwnedPartition>,
    /// As in the budget, for asking quickly.
    pub portion_bytes: usize,
    /// How much more of its segments this worker may hold in memory.
    room_bytes: u64,
}

impl<'a> Store<'a> {
    /// The partitions of `worker`, as the execution starts with them.
    pub fn open(execution: &'a Execution, worker: usize, host: &dyn Host) -> Result<Self, Error> {
        let mut partitions = Vec::new();
        for index in execution.partitions_of(worker) {
            let mut segments = host.segments(index).map_err(Error::Host)?;
            if execution.start.generation == 0 && !segments.iter().any(|segment| segment.is_pending) {
                segments =
                    segments.iter().filter_map(|segment| segment.terms_and_quads()).map(Arc::new).collect();
            }
            partitions.push(OwnedPartition::new(Partition::new(index, segments)));
        }
        let layout = execution.start.layout.clone();
        Ok(Self {
            execution,
            generation: execution.start.generation,
            deleting_from: execution.start.deleting_from,
            range_indexes: execution.start.range_indexes.clone(),
            work_per_triple: execution.start.work_per_triple,
            deleted_from: None,
            seeks_reasons: false,
            hub_objects: layout.hubs.keys().copied().collect(),
            layout,
            partitions,
            portion_bytes: execution.budget().portion_bytes,
            room_bytes: execution.budget().segment_bytes,
        })
    }

    /// For reading the closure as it was after `generation`.
    pub fn as_of(&self, generation: u64) -> Self {
        let then = |now: &Partition| OwnedPartition {
            present: Some(now.clone()),
            ..OwnedPartition::new(Partition::new(now.index, made_in(now, ..=generation)))
        };
        Self {
            generation,
            layout: self.layout.clone(),
            hub_objects: self.hub_objects.clone(),
            range_indexes: self.range_indexes.clone(),
            partitions: self.stored().map(then).collect(),
            ..*self
        }
    }

    /// Whether it may have triples that the present changeset takes away.
    pub fn is_outdated(&self) -> bool {
        self.deleting_from.is_some()
            || self.seeks_reasons
            || self.partitions.iter().any(|owned| owned.present.is_some())
    }

    /// Keeps the segments up to generation `from` apart from all later ones, so that [`Store::as_of`] can tell them.
    /// What an earlier call has kept apart after that generation may be merged again.
    pub fn keep_apart(&mut self, from: u64) {
        for place in 0..self.partitions.len() {
            let owned = &mut self.partitions[place];
            let kept = owned.at_start.max(made_in(&owned.stored, ..=from).len());
            if kept < std::mem::replace(&mut owned.inherited, kept) {
                if let Some((_, filter)) = owned.filter.take_if(|(first, _)| *first > kept) {
                    self.room_bytes += filter.bytes();
                }
                self.merge_older(place);
            }
        }
    }

    pub fn stored(&self) -> impl Iterator<Item = &Partition> + Clone {
        self.partitions.iter().map(|owned| &owned.stored)
    }

    /// The partition with this `index`, if this worker owns it.
    pub fn partition(&self, index: usize) -> Option<&Partition> {
        Some(&self.owned(index)?.stored)
    }

    pub fn owned(&self, index: usize) -> Option<&OwnedPartition> {
        Some(
            &self.partitions
                [self.partitions.binary_search_by_key(&index, |owned| owned.stored.index).ok()?],
        )
    }

    /// The ids of `terms` that rules have made, which the partition with this `index` owns. Those that it lacks are numbered.
    pub fn make_terms(&self, index: usize, terms: &Terms) -> Vec<Id> {
        let owned = self.owned(index).expect("it is this worker's");
        let (mut made, share) =
            (owned.made_terms.borrow_mut(), self.execution.budget().portion_bytes / self.partitions.len());
        let ids = made.number(terms, owned.terms());
        made.keep_within(share, owned.terms(), self.execution);
        ids
    }

    /// The terms for the next segment of the partition at `place`. A round either loads terms or makes them.
    pub fn take_new_terms(&mut self, place: usize) -> Dictionary {
        let owned = &mut self.partitions[place];
        let Some(mut dictionary) = owned.made_terms.take().into_dictionary(&owned.stored, self.execution)
        else {
            return std::mem::take(&mut owned.new_terms);
        };
        self.fit(dictionary.memory_bytes(), |scratch| dictionary.spill(scratch));
        dictionary
    }

    /// Whether the entries under `key` in `order` may lie in any partition.
    #[inline]
    pub fn is_spread(&self, order: Order, key: Id) -> bool {
        match order {
            Order::BySubject => self.layout.is_hub_subject(key),
            Order::ByObject => self.hub_objects.contains(key),
        }
    }

    /// The segments of `partition` before the delta, and those of it.
    pub fn split<'p>(&self, partition: &'p Partition) -> (&'p [Arc<Segment>], &'p [Arc<Segment>]) {
        let in_delta = partition.segments.iter().rev().take_while(|new| new.generation >= self.generation);
        partition.segments.split_at(partition.segments.len() - in_delta.count())
    }

    pub fn reader<'p>(&'p self, partition: &'p Partition, order: Order, age: Age) -> Reader<'p> {
        let (old, delta) = self.split(partition);
        let [old, delta] =
            [old, delta].map(|segments| segments.iter().map(move |segment| segment.run(order)));
        match age {
            Age::Delta => Reader::new(delta),
            Age::Old => Reader::new(old).amended_by(delta),
            Age::All => Reader::new(old.chain(delta)),
            Age::Given => unreachable!("they are not read from the store"),
        }
    }

    /// Keeps a new `run` in memory if there is room.
    pub fn hold(&mut self, mut run: SortedRun) -> SortedRun {
        self.fit(run.memory_bytes(), |scratch| run.spill(scratch));
        run
    }

    /// The same for a segment that has `other` entries already. If the run spills, it joins those, in what will be the segment's file.
    pub fn pack_beside(&mut self, other: &SortedRun, tuples: &Tuples) -> SortedRun {
        SharedScratch::of(other).fill(|| self.hold(SortedRun::of_tuples(tuples)))
    }

    /// Frees the room of something that was [fitted](Self::fit).
    pub fn give_back(&mut self, bytes: u64) {
        self.room_bytes = (self.room_bytes + bytes).min(self.execution.budget().segment_bytes);
    }

    /// Finds room in memory for a part of a segment, or has it spill.
    pub fn fit(&mut self, bytes: u64, spill: impl FnOnce(&Path) -> Result<(), tessera_store::Error>) {
        if bytes <= self.room_bytes.max(SPILLED_BYTES_MIN) {
            self.room_bytes = self.room_bytes.saturating_sub(bytes);
        } else {
            let spilled = SharedScratch::default().fill(|| spill(&self.execution.tuning.scratch));
            spilled.unwrap_or_else(|error| error.raise());
        }
    }

    /// Puts a segment of the delta on the partition at `place`.
    pub fn push(&mut self, place: usize, segment: Segment) {
        let owned = &mut self.partitions[place];
        let height = owned.stored.segments.len() - owned.inherited;
        let searches = |older: &Arc<Segment>| {
            segment.by_subject.len().min(older.by_subject.len() / ENTRIES_PER_SEARCH_MIN)
        };
        *owned.spared_searches.get_mut() +=
            owned.stored.segments[owned.inherited..].iter().map(searches).sum::<u64>() as i64;
        if let Some((_, full)) = owned.filter.take_if(|(_, filter)| !filter.add(&segment.by_subject)) {
            self.room_bytes += full.bytes();
        }
        owned.stored.segments.push(Arc::new(segment));
        if owned.filter.is_none() && height >= FILTERED_SEGMENTS_MIN {
            self.make_filter_if_due(place);
        }
    }

    /// Puts there a `segment` of terms or quads, which the rest of loading is to read. It counts towards the next delta.
    pub fn push_loaded(&mut self, place: usize, segment: Segment) {
        let segment = Segment { generation: self.generation + 1, ..segment };
        self.partitions[place].stored.segments.push(Arc::new(segment));
    }

    fn make_filter_if_due(&mut self, place: usize) {
        let owned = &mut self.partitions[place];
        let runs = || owned.stored.segments[owned.inherited..].iter().map(|segment| &segment.by_subject);
        let entries: u64 = runs().map(SortedRun::len).sum();
        let pays = owned.spared_searches.get() > SPARED_SEARCHES_MIN * entries as i64;
        if pays && BloomFilter::bytes_for(2 * entries) <= self.room_bytes {
            let mut filter = BloomFilter::new(2 * entries);
            assert!(runs().all(|run| filter.add(run)), "it has room for twice as many");
            self.room_bytes -= filter.bytes();
            (owned.filter, owned.spared_searches) = (Some((owned.inherited, filter)), Cell::new(0));
        }
    }
}
