//! Drops the candidates that are known, and stores the rest in both orders as a new segment.
//!
//! One partition alone decides whether a triple is new: its subject's or, for a hub subject, its object's (see
//! [`Layout`](tessera_store::Layout)). If the subject or the object is a hub, that partition stores both entries.
//! Otherwise it stores the entry by subject, and sends the entry by object to the object's partition.
//!
//! This usually takes one pass, which ends in an exchange. It takes more, each with its own segment, if the candidates
//! are too many to be sorted at once, were withheld, or must be passed on because a subject has just become a hub.
//!
//! A pass [rides](Rider) on the next exchange, so the caller may begin a join between sending the first pass and filing it.

use std::{hint::select_unpredictable, mem};

use tessera_store::{Entry, Flags, Id, Reader, Segment, SortedRun, Span, Strip, Tuples};

use super::{
    candidates::{CANDIDATES, Candidates, Waiting},
    changes::{drop_lower_facts, keep_changes},
    components::{FoundLinks, Links, SentLinks},
};
use crate::{
    dataflow::{Any, Arrivals, Channel, Exchange, Port, Rider, TupleOutbox},
    execution::Statistics,
    state::{HUBS, Hub, Replicated, SentCounts, Store, Update, hubs},
};

const UPDATES: Channel<Vec<Update>> = Channel::new("broadcast tables");
/// New entries for the by-object order. They travel by subject, since they are sorted that way already.
const BY_OBJECT: Channel<Tuples> = Channel::new("entries by object");
/// Amendments to the by-subject order, from the partitions of a hub subject's objects.
const BY_SUBJECT: Channel<Tuples> = Channel::new("entries by subject");

pub(crate) struct Inserted {
    /// Whether any worker changed anything.
    pub changed: bool,
    /// Whether the first pass was the only one, and declared no hub.
    pub was_simple: bool,
    /// The new triples that make two terms equal.
    pub links: Links<Id>,
}

/// The parts of a worker that a pass needs.
pub(crate) struct Filing<'p, 's, 'e> {
    pub store: &'p mut Store<'s>,
    pub replicated: &'p mut Replicated,
    pub exchange: &'p mut Exchange<'e>,
    pub statistics: &'p mut Statistics,
}

/// Candidates whose first pass has been sent.
pub(crate) struct Insertion {
    candidates: Candidates,
    same_as: Option<Id>,
    links: Links<Id>,
    first: SentPass,
    /// The entries of that pass, at the partitions that decided on them, unless they are more than were wanted.
    pub copies: Option<Vec<SortedRun>>,
}

impl Filing<'_, '_, '_> {
    /// Adds to the delta what is new among the `candidates`. The triples of `same_as` come back as links.
    pub fn insert(&mut self, candidates: Candidates, same_as: Option<Id>) -> Inserted {
        let insertion = self.begin_inserting(candidates, same_as, 0);
        self.finish_inserting(insertion)
    }

    /// The first half of [`Filing::insert`]. The store has none of the new entries until the second.
    pub fn begin_inserting(
        &mut self,
        mut candidates: Candidates,
        same_as: Option<Id>,
        copies_max: usize,
    ) -> Insertion {
        let (mut links, mut copies, mut room) = (Links::default(), Some(Vec::new()), copies_max);
        let first = self.send(&mut links, same_as, |pass| {
            pass.decide_some(&mut candidates, |entries| {
                match (&mut copies, room.checked_sub(entries.len())) {
                    (Some(copies), Some(left)) => {
                        copies.push(SortedRun::of_tuples(entries));
                        room = left;
                    }
                    _ => copies = None,
                }
            })
        });
        Insertion { candidates, same_as, links, first, copies }
    }

    pub fn finish_inserting(&mut self, insertion: Insertion) -> Inserted {
        let Insertion { mut candidates, same_as, mut links, first, .. } = insertion;
        let mut outcome = self.file(first, &mut links);
        let (mut changed, was_simple) = (outcome.changed, !outcome.is_pending && !outcome.has_hubs);
        while outcome.is_pending {
            // What was withheld is released only now, when the first pass has declared its hub subjects.
            candidates.append(outcome.passed_on);
            let sent = self.send(&mut links, same_as, |pass| {
                pass.release(mem::take(&mut candidates.withheld));
                pass.decide_some(&mut candidates, |_| {})
            });
            outcome = self.file(sent, &mut links);
            changed |= outcome.changed;
        }
        Inserted { changed, was_simple, links }
    }

    /// Sends a pass that changes the flags of stored entries, by adding what `change` makes of them to the delta. `unread` has
    /// those entries for each of the worker's partitions, which must be the one that decides on them.
    pub fn amend_some(
        &mut self,
        unread: &mut [(Reader, Span)],
        mut change: impl FnMut(Entry) -> Entry,
        is_exhausted: bool,
    ) -> SentPass {
        let room = self.exchange.budget.sorted_entries;
        self.send(&mut Links::default(), None, |pass| {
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
            added
        })
    }

    /// `fill` returns the entries that stay in each of the worker's partitions.
    fn send(
        &mut self,
        links: &mut Links<Id>,
        same_as: Option<Id>,
        fill: impl FnOnce(&mut Pass) -> Vec<SortedRun>,
    ) -> SentPass {
        let (Self { store, replicated, exchange, statistics }, mut added) = (self, Vec::new());
        let rider = exchange.send_ahead(|exchange| {
            let mut pass = Pass {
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
            };
            added = fill(&mut pass);
            pass.into_port(links)
        });
        SentPass { added, rider }
    }

    /// Files the entries that a pass has added here, with those that the other workers have sent.
    pub fn file(&mut self, sent: SentPass, links: &mut Links<Id>) -> PassOutcome {
        let (entries, news, (changed, is_pending, is_exhausted)) = self.exchange.collect(sent.rider);
        let ((by_object, amended, passed_on), (hubs, updates, counts, new_links)) = (entries, news);
        let (hubs, is_pending) =
            (hubs.into_items(), self.replicated.cardinalities.receive(counts) || is_pending);
        let has_hubs = !hubs.is_empty();
        hubs::receive(hubs, self.store);
        links.receive(new_links);
        self.statistics.work += self.replicated.broadcast.receive(updates.into_items());
        make_segments(sent.added, [by_object, amended], !is_pending, self.store, self.statistics);
        PassOutcome { passed_on, changed, has_hubs, is_pending, is_exhausted }
    }
}

/// What a pass brings: entries and candidates, news for all workers, and their votes.
type Brought = (
    (Arrivals<Tuples>, Arrivals<Tuples>, Candidates),
    (Arrivals<Vec<Hub>>, Arrivals<Vec<Update>>, SentCounts, SentLinks<Id>),
    (bool, bool, bool),
);

/// A pass that is yet to be [filed](Filing::file).
pub(crate) struct SentPass {
    added: Vec<SortedRun>,
    rider: Rider<Brought>,
}

/// What all workers together made of a pass.
pub(crate) struct PassOutcome {
    /// The candidates that they have handed to this one.
    passed_on: Candidates,
    changed: bool,
    has_hubs: bool,
    pub is_pending: bool,
    pub is_exhausted: bool,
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

impl Pass<'_, '_, '_> {
    /// Adds a portion of each partition's `candidates`, and lets the caller `see` the entries that come of it.
    fn decide_some(&mut self, candidates: &mut Candidates, mut see: impl FnMut(&Tuples)) -> Vec<SortedRun> {
        self.is_pending |= !candidates.withheld.is_empty();
        let add = |(place, waiting): (usize, &mut Waiting)| {
            let entries = (!waiting.is_empty()).then(|| self.decide(waiting, place));
            self.is_pending |= !waiting.is_empty();
            see(entries.as_ref().unwrap_or(&Tuples::default()));
            entries.map(|entries| self.add(entries, place)).unwrap_or_default()
        };
        candidates.by_partition.iter_mut().enumerate().map(add).collect()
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
    fn decide(&mut self, waiting: &mut Waiting, place: usize) -> Tuples {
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
        entries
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

    fn into_port(mut self, links: &mut Links<Id>) -> impl Port<Output = Brought> + use<> {
        let exchange = self.exchange;
        self.passed_on.flush(exchange);
        let news = (
            exchange.broadcast(HUBS, self.hubs),
            exchange.broadcast(UPDATES, self.updates),
            self.replicated.cardinalities.send(exchange),
            links.post(self.links, exchange),
        );
        let votes = (Any(self.changed), Any(self.is_pending), Any(self.is_exhausted));
        ((self.by_object, self.by_subject, Candidates::port()), news, votes)
    }
}

/// The two terms that a `sameAs` triple makes equal, if it does.
pub(crate) fn link(entry: Entry) -> Option<(Id, Id)> {
    let (subject, object) = (entry.key(), entry.value());
    (entry.is_live() && object.is_resource() && subject != object).then_some((subject, object))
}

/// Makes segments of a pass's entries.
fn make_segments(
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
