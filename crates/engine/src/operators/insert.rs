//! Drops the candidates that are known, and stores the rest in both orders as a new segment.
//!
//! One partition alone decides whether a triple is new: its subject's or, for a hub subject, its object's (see
//! [`Layout`](tessera_store::Layout)). If the subject or the object is a hub, that partition stores both entries.
//! Otherwise it stores the entry by subject, and sends the entry by object to the object's partition.
//!
//! This usually takes one pass, which ends in an exchange. It takes more, each with its own segment, if the candidates
//! are too many to be sorted at once, were withheld, or must be passed on because a subject has just become a hub.

use std::mem;

use tessera_store::{Entry, Flags, Id, Reader, Segment, SortedRun, Span};

use super::{
    candidates::{CANDIDATES, Candidates, Waiting},
    components::{FoundLinks, Links},
};
use crate::{
    algorithms::ObjectCounts,
    dataflow::{Address, Any, Arrivals, Channel, Delivery, Exchange, Outbox},
    execution::Statistics,
    state::{Cardinalities, DIRECT, HUBS, Hub, OwnedPartition, Replicated, Store, Update, hubs},
};

const UPDATES: Channel<Vec<Update>> = Channel::new("broadcast tables");
/// New entries for the by-object order. They travel by subject, since they are sorted that way already.
const BY_OBJECT: Channel<Vec<Entry>> = Channel::new("entries by object");
/// Amendments to the by-subject order, from the partitions of a hub subject's objects.
const BY_SUBJECT: Channel<Vec<Entry>> = Channel::new("entries by subject");

pub(crate) struct Inserted {
    /// Whether any worker changed anything.
    pub changed: bool,
    /// The new triples that make two terms equal.
    pub links: Links<Id>,
}

/// Adds to the delta what is new among the `candidates`. The triples of `same_as` come back as links.
pub(crate) fn insert(
    mut candidates: Candidates,
    same_as: Option<Id>,
    store: &mut Store,
    replicated: &mut Replicated,
    exchange: &mut Exchange,
    statistics: &mut Statistics,
) -> Inserted {
    // What was withheld is released in the second pass, when the first has declared its hub subjects.
    let mut released = Waiting::default();
    let mut inserted = Inserted { changed: false, links: Links::default() };
    loop {
        let mut pass = Pass::new(&inserted.links, same_as, store, replicated, exchange, statistics);
        pass.release(released);
        released = mem::take(&mut candidates.withheld);
        let lists = candidates.by_partition.iter_mut().enumerate();
        let added: Vec<Added> = lists.map(|(place, waiting)| pass.decide(waiting, place)).collect();
        let any_left = candidates.by_partition.iter().chain([&released]).any(|waiting| !waiting.is_empty());
        pass.is_pending |= any_left;

        let outcome = pass.finish(added, &mut inserted.links);
        candidates.append(outcome.passed_on);
        inserted.changed |= outcome.changed;
        if !outcome.is_pending {
            return inserted;
        }
    }
}

/// Changes the flags of stored entries, by adding what `change` makes of them to the delta. `readers` has those entries for
/// each of the worker's partitions, which must be the one that decides on them. Returns whether any worker `is_exhausted`,
/// and then stops early.
pub(crate) fn amend(
    (readers, mut change): (Vec<Reader>, impl FnMut(Entry) -> Entry),
    is_exhausted: bool,
    store: &mut Store,
    replicated: &mut Replicated,
    exchange: &mut Exchange,
    statistics: &mut Statistics,
) -> bool {
    let mut unread = Vec::from_iter(readers.into_iter().map(|reader| (reader, Span::ALL)));
    let (room, mut links) = (exchange.budget.sorted_entries, Links::default());
    loop {
        let mut pass = Pass::new(&links, None, store, replicated, exchange, statistics);
        pass.is_exhausted = is_exhausted;
        let (mut added, mut read) = (Vec::new(), Vec::new());
        for (place, (reader, span)) in unread.iter_mut().enumerate() {
            let mut entries = Vec::new();
            while !is_exhausted && entries.len() <= room / 2 && reader.read(span, &mut read) {
                entries.extend(read.iter().copied().map(&mut change));
            }
            pass.is_pending |= !span.is_empty();
            added.push(pass.add(entries, place));
        }
        let outcome = pass.finish(added, &mut links);
        if !outcome.is_pending || outcome.is_exhausted {
            return outcome.is_exhausted;
        }
    }
}

/// The entries that a partition adds to itself in a [`Pass`].
#[derive(Default)]
struct Added {
    by_subject: SortedRun,
    /// By object, and sorted.
    of_hubs: Option<Delivery<Vec<Entry>>>,
}

/// What all workers together made of a [`Pass`].
struct PassOutcome {
    /// The candidates that they have handed to this one.
    passed_on: Candidates,
    changed: bool,
    is_pending: bool,
    is_exhausted: bool,
}

struct Pass<'p, 's, 'e> {
    by_object: Outbox<Entry>,
    by_subject: Outbox<Entry>,
    passed_on: Outbox<Entry>,
    updates: Vec<Update>,
    hubs: Vec<Hub>,
    links: FoundLinks<Id>,
    /// Whether this worker has added an entry, has work for a further pass, and has to give up.
    changed: bool,
    is_pending: bool,
    is_exhausted: bool,
    same_as: Option<Id>,
    store: &'p mut Store<'s>,
    replicated: &'p mut Replicated,
    exchange: &'p mut Exchange<'e>,
    statistics: &'p mut Statistics,
}

impl<'p, 's, 'e> Pass<'p, 's, 'e> {
    fn new(
        links: &Links<Id>,
        same_as: Option<Id>,
        store: &'p mut Store<'s>,
        replicated: &'p mut Replicated,
        exchange: &'p mut Exchange<'e>,
        statistics: &'p mut Statistics,
    ) -> Self {
        Self {
            by_object: Outbox::new(BY_OBJECT, exchange),
            by_subject: Outbox::new(BY_SUBJECT, exchange),
            passed_on: Outbox::new(CANDIDATES, exchange),
            updates: Vec::new(),
            hubs: Vec::new(),
            links: links.find_more(exchange),
            changed: false,
            is_pending: false,
            is_exhausted: false,
            same_as,
            store,
            replicated,
            exchange,
            statistics,
        }
    }

    /// Sends the candidates that this worker withheld.
    fn release(&mut self, mut withheld: Waiting) {
        while !withheld.is_empty() {
            let portion = withheld.take_portion(self.exchange);
            self.statistics.work += portion.entries.len() as u64;
            self.is_pending = true;
            for candidate in portion.entries {
                self.passed_on.push(self.exchange, self.store.layout.decider(candidate), candidate);
            }
        }
    }

    /// Returns the entries that a portion of the `waiting` candidates adds to the partition at `place`.
    fn decide(&mut self, waiting: &mut Waiting, place: usize) -> Added {
        if waiting.is_empty() {
            return Added::default();
        }
        let index = self.store.partitions[place].stored.index;
        let portion = waiting.take_portion(self.exchange);
        self.statistics.work += portion.work;

        let mut entries = portion.entries;
        hubs::declare_subjects(&entries, self.store, &mut self.hubs);
        let layout = &self.store.layout;
        if layout.hub_subjects.keys().any(|subject| subject.partition() == index) {
            for entry in entries.extract_if(.., |entry| layout.decider(*entry) != index) {
                self.passed_on.push(self.exchange, layout.decider(entry), entry);
                self.is_pending = true;
            }
        }
        drop_lower_facts(&mut entries, &self.store.partitions[place], &self.replicated.cardinalities);
        keep_changes(&mut entries, &self.store.partitions[place], self.statistics);
        hubs::declare_objects(&entries, self.store, &mut self.hubs);
        self.add(entries, place)
    }

    /// Tells all who need to know of new `entries` by subject, and returns those that stay in the partition at `place`.
    fn add(&mut self, mut entries: Vec<Entry>, place: usize) -> Added {
        self.changed |= !entries.is_empty();
        for entries in entries.chunk_by(|a, b| a.predicate() == b.predicate()) {
            self.replicated.cardinalities.count(entries[0].predicate(), entries.len());
            self.replicated.broadcast.send_changes(entries, &mut self.updates);
            if Some(entries[0].predicate()) == self.same_as {
                entries.iter().filter_map(|&entry| link(entry)).for_each(|link| self.links.push(link));
            }
        }
        let of_hubs = self.send_twins(&mut entries, self.store.partitions[place].stored.index);
        self.statistics.work += (entries.len() + of_hubs.len()) as u64;
        let of_hubs = (!of_hubs.is_empty()).then(|| self.exchange.keep(of_hubs));
        Added { by_subject: self.store.pack(&entries, &[]), of_hubs }
    }

    /// Sends each entry's twin in the other order to its place, and leaves the entries that belong `here`. Returns the twins
    /// that stay because their object is a hub.
    fn send_twins(&mut self, entries: &mut Vec<Entry>, here: usize) -> Vec<Entry> {
        let is_own = |entry: Entry| entry.key().partition() == here;
        let is_kept = |entry: Entry| entry.flags().has(Flags::KEPT);
        let mut of_hubs = ObjectCounts::default();
        for stored in entries.iter_mut() {
            let (mut entry, object) = (*stored, stored.value());
            if is_own(entry) && is_kept(entry) && self.store.hub_objects.contains(&object) {
                of_hubs.add(entry);
                continue;
            }
            if is_own(entry) {
                entry = entry.without(Flags::KEPT);
                *stored = entry;
            }
            self.by_object.push(self.exchange, if is_kept(entry) { here } else { object.partition() }, entry);
        }
        if !self.store.layout.hub_subjects.is_empty() {
            for entry in entries.extract_if(.., |entry| !is_own(*entry) && !is_kept(*entry)) {
                self.by_subject.push(self.exchange, entry.key().partition(), entry);
            }
        }
        of_hubs.flip(entries.iter().copied().filter(|&entry| is_own(entry) && is_kept(entry)))
    }

    /// Trades with the other workers, and files the entries that were `added` here with those that come.
    fn finish(mut self, added: Vec<Added>, links: &mut Links<Id>) -> PassOutcome {
        let (exchange, Replicated { cardinalities, broadcast }) = (self.exchange, self.replicated);
        self.passed_on.flush(exchange);
        let entries = (self.by_object, self.by_subject, Candidates::port());
        let news = (
            exchange.broadcast(HUBS, self.hubs),
            exchange.broadcast(UPDATES, self.updates),
            cardinalities.send(exchange),
            links.send(self.links, exchange),
        );
        let votes = (Any(self.changed), Any(self.is_pending), Any(self.is_exhausted));
        let (entries, news, (changed, is_pending, is_exhausted)) = exchange.complete((entries, news, votes));

        let ((by_object, amended, passed_on), (hubs, updates, counts_are_pending, ())) = (entries, news);
        hubs::receive(hubs.into_items(), self.store);
        self.statistics.work += broadcast.receive(updates.into_items());
        let is_pending = is_pending || counts_are_pending;
        file(added, [by_object, amended], !is_pending, self.store, self.statistics);
        PassOutcome { passed_on, changed, is_pending, is_exhausted }
    }
}

/// The two terms that a `sameAs` triple makes equal, if it does.
pub(crate) fn link(entry: Entry) -> Option<(Id, Id)> {
    let (subject, object) = (entry.key(), entry.value());
    (entry.is_live() && object.is_resource() && subject != object).then_some((subject, object))
}

/// Makes segments of a pass's entries.
fn file(
    added: Vec<Added>,
    [mut twins, mut amendments]: [Arrivals<Vec<Entry>>; 2],
    is_last: bool,
    store: &mut Store,
    statistics: &mut Statistics,
) {
    let (generation, retracts) = (store.generation, store.deleting_from.is_some());
    for (place, Added { by_subject, of_hubs }) in added.into_iter().enumerate() {
        let address = Address::Partition(store.partitions[place].stored.index);
        let (twins, amendments) =
            (twins.take_entries(address, Entry::flipped), amendments.take_entries(address, |entry| entry));
        statistics.work += (twins.len() + amendments.len()) as u64;
        let by_object =
            store.pack_beside(&by_subject, &twins, &of_hubs.map(Delivery::open).unwrap_or_default());
        let amended = store.pack(&amendments, &[]);
        let (dictionary, quads) =
            (store.take_new_terms(place), store.take_new_quads(place, &by_subject, is_last));
        let segments = [
            Segment { by_subject, by_object, dictionary, quads, generation, retracts, ..Segment::default() },
            Segment { by_subject: amended, generation, retracts, ..Segment::default() },
        ];
        for segment in segments.into_iter().filter(|segment| segment.bytes() > 0) {
            store.push(place, segment);
        }
        store.merge_delta(place);
    }
}

/// Drops those of the sorted `candidates` for the upper layer that the lower one has.
fn drop_lower_facts(candidates: &mut Vec<Entry>, stored: &OwnedPartition, counts: &Cardinalities) {
    let upper = candidates.split_off(candidates.partition_point(|&it| it < Span::UPPER_FACTS.start));
    for upper in upper.chunk_by(|a, b| a.predicate() == b.predicate()) {
        assert!(
            upper[0].predicate() != Id::BEYOND_UPPER,
            "a partition has too many terms for a rule to conclude this predicate: rebuild with more partitions"
        );
        let predicate = upper[0].predicate().beneath().expect("they are the upper layer's");
        if counts.get(predicate).all() == 0 {
            candidates.extend_from_slice(upper);
        } else {
            let found = stored.find(&Vec::from_iter(upper.iter().map(|it| it.under(predicate))));
            let is_needed =
                |(it, found): &(&Entry, Option<Flags>)| !it.is_live() || !found.is_some_and(Flags::is_live);
            candidates.extend(upper.iter().zip(found).filter(is_needed).map(|(it, _)| it));
        }
    }
}

/// Turns sorted candidates into the entries that they add to a partition, and counts the facts that come and go. An entry is
/// [`Flags::KEPT`] if it may be: an amendment must follow the entry that it amends, even if one end is a hub by now.
///
/// Deriving a live triple again changes nothing. A candidate changes its flags only if it is asserted or retired, or if it
/// carries [`Flags::AMENDS`] to say that it must. A retired triple that is derived comes back.
fn keep_changes(candidates: &mut Vec<Entry>, stored: &OwnedPartition, statistics: &mut Statistics) {
    let mut found = stored.find(candidates).into_iter();
    candidates.retain_mut(|candidate| {
        let flags = candidate.flags().without(Flags::AMENDS);
        let known = found.next().flatten().map(|flags| candidate.bare().with(flags));
        let Some(known) = known.filter(|known| known.is_live() || !candidate.is_live()) else {
            let kept =
                known.map_or(Flags::KEPT, |known| known.flags().without(Flags::RETIRED | Flags::AMENDS));
            *candidate = candidate.bare().with(flags | kept);
            let is_fact = candidate.predicate().is_resource() || *candidate >= Span::UPPER_FACTS.start;
            statistics.new += u64::from(candidate.is_live() && is_fact);
            // A retired triple that was never stored is kept only as a record of the input, and the upper layer has none.
            return candidate.is_live() || *candidate < Span::UPPER_LAYER.start;
        };
        let insists = candidate.flags().without(DIRECT) != Flags::NONE;
        if !insists || known.flags().has(flags) {
            return false;
        }
        statistics.retired += u64::from(!candidate.is_live() && *candidate >= Span::UPPER_FACTS.start);
        let amends = if known.is_live() { Flags::AMENDS } else { Flags::NONE };
        *candidate = known.bare().with(known.flags().without(Flags::AMENDS) | flags | amends);
        true
    });
}
