//! Drops the candidates that are known, and stores the rest in both orders as a new segment.
//!
//! One partition alone decides whether a triple is new: its subject's or, for a hub subject, its object's (see
//! [`Layout`](tessera_store::Layout)). If the subject or the object is a hub, that partition stores both entries.
//! Otherwise it stores the entry by subject, and sends the entry by object to the object's partition.
//!
//! This usually takes one pass, which ends in an exchange. It takes more, each with its own segment, if the candidates
//! are too many to be sorted at once, were withheld, or must be passed on because a subject has just become a hub.

use std::{hint::select_unpredictable, mem};

use tessera_store::{Entry, Flags, Id, Reader, Segment, SortedRun, Span, Strip, Tuples};

use super::{
    candidates::{CANDIDATES, Candidates, Waiting},
    changes::{drop_lower_facts, keep_changes},
    components::{FoundLinks, Links},
};
use crate::{
    dataflow::{Any, Arrivals, Channel, Exchange, TupleOutbox},
    execution::Statistics,
    state::{HUBS, Hub, Replicated, Store, Update, hubs},
};

const UPDATES: Channel<Vec<Update>> = Channel::new("broadcast tables");
/// New entries for the by-object order. They travel by subject, since they are sorted that way already.
const BY_OBJECT: Channel<Tuples> = Channel::new("entries by object");
/// Amendments to the by-subject order, from the partitions of a hub subject's objects.
const BY_SUBJECT: Channel<Tuples> = Channel::new("entries by subject");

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
        let added: Vec<SortedRun> = lists.map(|(place, waiting)| pass.decide(waiting, place)).collect();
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
            added.push(pass.add(Tuples::union(vec![entries[..].into()]), place));
        }
        let outcome = pass.finish(added, &mut links);
        if !outcome.is_pending || outcome.is_exhausted {
            return outcome.is_exhausted;
        }
    }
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
    by_object: TupleOutbox,
    by_subject: TupleOutbox,
    passed_on: TupleOutbox,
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
            by_object: TupleOutbox::new(BY_OBJECT, exchange),
            by_subject: TupleOutbox::new(BY_SUBJECT, exchange),
            passed_on: TupleOutbox::new(CANDIDATES, exchange),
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
            let portion = withheld.take_tuples(self.exchange, &mut 0);
            self.statistics.work += portion.len() as u64;
            self.is_pending = true;
            for candidate in portion.strips().flat_map(Strip::entries) {
                self.passed_on.push(self.exchange, self.store.layout.decider(candidate), candidate);
            }
        }
    }

    /// Returns the entries that a portion of the `waiting` candidates adds to the partition at `place`.
    fn decide(&mut self, waiting: &mut Waiting, place: usize) -> SortedRun {
        if waiting.is_empty() {
            return SortedRun::default();
        }
        let index = self.store.partitions[place].stored.index;
        let mut entries = waiting.take_tuples(self.exchange, &mut self.statistics.work);
        hubs::declare_subjects(&entries, self.store, &mut self.hubs);
        let layout = &self.store.layout;
        if layout.hub_subjects.keys().any(|subject| subject.partition() == index) {
            let is_decided_here = |entry: Entry| {
                let decider = layout.decider(entry);
                if decider != index {
                    self.passed_on.push(self.exchange, decider, entry);
                    self.is_pending = true;
                }
                decider == index
            };
            entries.retain(|_| true, is_decided_here);
        }
        drop_lower_facts(&mut entries, &self.store.partitions[place], &self.replicated.cardinalities);
        keep_changes(&mut entries, &self.store.partitions[place], self.statistics);
        hubs::declare_objects(&entries, self.store, &mut self.hubs);
        self.add(entries, place)
    }

    /// Tells all who need to know of new `entries` by subject, and returns those that stay in the partition at `place`.
    fn add(&mut self, mut entries: Tuples, place: usize) -> SortedRun {
        self.changed |= !entries.is_empty();
        for (predicate, strips) in entries.by_predicate() {
            self.replicated.cardinalities.count(predicate, strips.clone().map(|it| it.words.len()).sum());
            self.replicated.broadcast.send_changes(predicate, strips.clone(), &mut self.updates);
            if Some(predicate) == self.same_as {
                strips.flat_map(Strip::entries).filter_map(link).for_each(|link| self.links.push(link));
            }
        }
        self.send_twins(&mut entries, self.store.partitions[place].stored.index);
        self.statistics.work += entries.len() as u64;
        self.store.hold(SortedRun::of_tuples(&entries))
    }

    /// Sends each entry's twin in the other order to its place, and leaves the entries that belong `here`.
    #[inline(never)]
    fn send_twins(&mut self, entries: &mut Tuples, here: usize) {
        let (is_own, hubs) = (|base: Entry| base.key().partition() == here, &self.store.hub_objects);
        entries.rewrite(|base, words| {
            let if_apart = Flags::KEPT.bits() * u64::from(is_own(base));
            let twins = words.iter_mut().map(
                #[inline(always)]
                move |word| {
                    let object = Id::from_bits(*word >> Flags::BITS);
                    *word &= !select_unpredictable(hubs.contains(object), 0, if_apart);
                    let is_kept = Flags::of_word(*word).has(Flags::KEPT);
                    (select_unpredictable(is_kept, here, object.partition()), *word)
                },
            );
            self.by_object.extend(self.exchange, base, twins);
            words.len()
        });
        let stays = |entry: Entry| {
            let is_kept = entry.flags().has(Flags::KEPT);
            if !is_kept {
                self.by_subject.push(self.exchange, entry.key().partition(), entry);
            }
            is_kept
        };
        entries.retain(|base| !is_own(base), stays);
    }

    /// Trades with the other workers, and files the entries that were `added` here with those that come.
    fn finish(mut self, added: Vec<SortedRun>, links: &mut Links<Id>) -> PassOutcome {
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
    added: Vec<SortedRun>,
    [mut twins, mut amendments]: [Arrivals<Tuples>; 2],
    is_last: bool,
    store: &mut Store,
    statistics: &mut Statistics,
) {
    let (generation, retracts) = (store.generation, store.deleting_from.is_some());
    for (place, by_subject) in added.into_iter().enumerate() {
        let index = store.partitions[place].stored.index;
        let (twins, amendments) = (twins.take_flipped(index), amendments.take_sorted(index));
        statistics.work += (twins.len() + amendments.len()) as u64;
        let by_object = store.pack_beside(&by_subject, &twins);
        let amended = store.hold(SortedRun::of_tuples(&amendments));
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
