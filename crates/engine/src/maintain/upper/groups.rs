//! Aggregates groups, and keeps their results up to date.
//!
//! A group's [`Members`] are never stored. Each worker aggregates the members that it has, and sends only its partial
//! result to the owner of the group's key. So the work on a giant group is spread out.
//!
//! A large group stores its [`GroupState`], as the label of a hidden term, and updates it as members come and go. If
//! there are only a few groups, all of them do. Any other group is aggregated from scratch when it changes, and so is one
//! that loses its least or greatest value.
//!
//! No list of all groups is held whole. They are worked on in [`Buckets`].

use std::{collections::BTreeSet, fmt::Write, iter::zip, mem, sync::Arc};

use hashbrown::{HashMap, hash_map};
use serde::{Deserialize, Serialize};
use tessera_expression::{Accumulator, Aggregate, Value};
use tessera_rdf::{Interner, Kind};
use tessera_store::{Entry, Flags, Id, Order, Segment, SortedRun, Span};

use super::{
    State,
    keyed::{Buckets, Keyed},
};
use crate::{
    algorithms::for_each_key,
    dataflow::{Exchange, Item, Pile, Sum},
    execution::Error,
    load::number_made_terms,
    maintain::{Context, Triples},
    operators::{CandidateOutbox, Candidates, MemberCount, Members, fetch_texts, within_limits},
    plan::{Groups, Joins},
    state::Store,
};

#[derive(Clone, Serialize, Deserialize)]
struct GroupState {
    members: u64,
    accumulator: Accumulator,
}

impl GroupState {
    fn new(groups: &Groups) -> Self {
        Self { members: 0, accumulator: Accumulator::new(&groups.function) }
    }

    fn merge(&mut self, other: Self) {
        self.members += other.members;
        self.accumulator.merge(other.accumulator);
    }

    /// It has a space, which no label in the input does.
    fn to_label(&self) -> String {
        let mut label = "_: ".to_owned();
        for byte in postcard::to_stdvec(self).expect("a state is plain data") {
            write!(label, "{byte:02x}").expect("a string takes anything");
        }
        label
    }

    fn from_label(label: &[u8]) -> Self {
        let byte = |digits: &[u8]| u8::from_str_radix(str::from_utf8(digits).ok()?, 16).ok();
        let bytes: Option<Vec<u8>> = label["_: ".len()..].chunks(2).map(byte).collect();
        bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).expect("a state as it was written")
    }
}

/// So many members with one value have left a group.
#[derive(Clone, Serialize, Deserialize)]
struct Departure {
    value: Option<Value<'static>>,
    times: u64,
}

impl Item for GroupState {
    fn heap_bytes(&self) -> usize {
        self.accumulator.bytes() - size_of::<Accumulator>()
    }
}

impl Item for Departure {
    fn heap_bytes(&self) -> usize {
        self.value.as_ref().map_or(0, Value::text_bytes)
    }
}

/// The state of each group that has `parts`.
fn merged(parts: Pile<(Id, GroupState)>) -> HashMap<Id, GroupState> {
    let mut states = HashMap::<Id, GroupState>::new();
    for (key, part) in parts.into_items() {
        match states.entry(key) {
            hash_map::Entry::Occupied(state) => state.into_mut().merge(part),
            hash_map::Entry::Vacant(place) => _ = place.insert(part),
        }
    }
    states
}

/// For some groups: their stored states, the states of the members that have come, and the members that have left.
type Changes = (Pile<(Id, GroupState)>, (Pile<(Id, GroupState)>, Pile<(Id, Departure)>));

impl State {
    pub(super) fn aggregate(&mut self, groups: &Groups, worker: &mut Context) -> Result<(), Error> {
        let mut results = Vec::new();
        if !self.has_met(groups) {
            let members = self.join_all(groups.clauses.iter(), worker);
            let mut parts = self.reduce(members, groups, worker);
            let own_key = groups.only_key.filter(|key| worker.store.partition(key.partition()).is_some());
            parts.items.extend(worker.exchange, own_key.map(|key| (key, GroupState::new(groups))));
            self.finish(parts, Buckets::WHOLE, groups, worker, &mut results);
        } else if let Some(changes) = self.changes(&groups.clauses, worker) {
            let mut departures = Keyed::new();
            if let Some(lost) = self.lost(groups.clauses.iter(), &changes, worker)? {
                for_each_value(lost.members, groups, worker, |key, value, times, exchange| {
                    let value = value.map(|it| it.borrowed().into_owned());
                    departures.push(exchange, (key, Departure { value, times }));
                });
                departures = departures.into_owners(worker.exchange);
            }
            let gained = self.gained(groups.clauses.iter(), &changes, worker);
            let mut arrivals = self.reduce(gained, groups, worker);
            let (bytes, mut keys) = (arrivals.bytes + departures.bytes, Pile::default());
            if bytes == 0 {
                return Ok(());
            }
            arrivals.list_keys(&mut keys, worker.exchange);
            departures.list_keys(&mut keys, worker.exchange);
            let old = read_states(keys, Buckets::WHOLE.divide(bytes, worker.exchange), groups, worker);

            let exchange = &mut *worker.exchange;
            let buckets = Buckets::WHOLE.divide(bytes + old.bytes, exchange);
            let moves =
                zip(arrivals.into_buckets(buckets, exchange), departures.into_buckets(buckets, exchange));
            for changes in zip(old.into_buckets(buckets, exchange), moves) {
                let parts = self.update(changes, groups, worker)?;
                self.finish(parts, buckets, groups, worker, &mut results);
            }
        }
        if let Some(results) = results.into_iter().reduce(Candidates::with) {
            self.file(results, worker);
        }
        Ok(())
    }

    /// Whether the `groups` were aggregated in an earlier pass.
    fn has_met(&self, groups: &Groups) -> bool {
        self.complete_in.is_some() && !groups.clauses[0].is_fresh
    }

    /// The parts of the new states of the groups that have changed.
    fn update(
        &mut self,
        (old, (arrivals, departures)): Changes,
        groups: &Groups,
        worker: &mut Context,
    ) -> Result<Keyed<GroupState>, Error> {
        let (mut states, mut unknown) = (HashMap::<_, _>::from_iter(old.into_items()), BTreeSet::new());
        for (key, more) in arrivals.into_items() {
            match states.get_mut(&key) {
                Some(state) => state.merge(more),
                None => _ = unknown.insert(key),
            }
        }
        for (key, Departure { value, times }) in departures.into_items() {
            let is_known = states.get_mut(&key).is_some_and(|state| {
                state.members -= times;
                state.accumulator.remove(value.as_ref(), times)
            });
            if !is_known {
                states.remove(&key);
                unknown.insert(key);
            }
        }

        let joins = Joins::of_keys(groups, &worker.replicated.cardinalities);
        let given = as_triples(&unknown, groups, worker.store).counted(worker.exchange);
        let members = self.join_again(&joins, &given, worker)?;
        let mut parts = self.reduce(members, groups, worker);
        let afresh = unknown.into_iter().map(|key| (key, GroupState::new(groups)));
        parts.items.extend(worker.exchange, states.into_iter().chain(afresh));
        Ok(parts)
    }

    /// Adds to `results` the candidates for the groups with these `parts`, which are those of one of the `buckets`.
    fn finish(
        &self,
        parts: Keyed<GroupState>,
        buckets: Buckets,
        groups: &Groups,
        worker: &mut Context,
        results: &mut Vec<Candidates>,
    ) {
        let buckets = buckets.divide(parts.bytes, worker.exchange);
        for parts in parts.into_buckets(buckets, worker.exchange) {
            let mut states = Vec::from_iter(merged(parts));
            states.sort_unstable_by_key(|&(key, _)| (key.partition(), key));
            let old_keys = Vec::from_iter(states.iter().map(|it| it.0).filter(|_| self.has_met(groups)));
            results.push(replace(&old_keys, states, buckets.total, groups, worker));
        }
    }

    /// The states of the members that a join has `found`, at the owners of their keys. A group's may be in several parts.
    fn reduce(
        &mut self,
        found: Option<Candidates>,
        groups: &Groups,
        worker: &mut Context,
    ) -> Keyed<GroupState> {
        let (mut parts, mut latest) = (Keyed::new(), None::<(Id, GroupState)>);
        let Some(mut found) = found else { return parts };
        let members = mem::take(&mut found.members);
        // The remaining candidates are the columns of keys that are tuples.
        self.file(found, worker);
        for_each_value(members, groups, worker, |key, value, times, exchange| {
            if let Some(part) = latest.take_if(|latest| latest.0 != key) {
                parts.push(exchange, part);
            }
            let (_, state) = latest.get_or_insert_with(|| (key, GroupState::new(groups)));
            state.members += times;
            state.accumulator.add(value, times);
        });
        latest.into_iter().for_each(|part| parts.push(worker.exchange, part));
        parts.into_owners(worker.exchange)
    }
}

/// The candidates that put the results of the `states`, which are those of one of so many `buckets`, in place of all that is stored for
/// the `keys`.
fn replace(
    keys: &[Id],
    states: Vec<(Id, GroupState)>,
    buckets: usize,
    groups: &Groups,
    worker: &mut Context,
) -> Candidates {
    let (mut texts, mut triples, mut text) = (Interner::default(), Vec::new(), Vec::new());
    let tuning = &worker.store.execution.tuning;
    let are_few = states.len() * buckets <= tuning.few_groups_max;
    for (key, state) in states {
        let exists = state.members > 0 || groups.only_key.is_some();
        if let Some(result) = state.accumulator.result().filter(|_| exists) {
            text.clear();
            result.write(&mut text);
            triples.push((groups.results, key, texts.intern(&text)));
        } else if exists {
            within_limits(state.accumulator.check(), worker.store);
        }
        if state.members >= tuning.stored_state_members_min || (are_few && exists) {
            triples.push((groups.states, key, texts.intern(state.to_label().as_bytes())));
        }
    }
    let ids = number_made_terms(texts.terms(), worker.store, worker.exchange);
    let entry = |(relation, key, text): (Id, Id, u32)| Entry::new(relation, key, ids[text as usize]);
    let mut new = Vec::from_iter(triples.into_iter().map(entry));
    new.retain(|entry| !groups.are_cliques || entry.key() != entry.value());
    new.sort_unstable();

    let old = [groups.results, groups.states].map(|relation| stored(relation, keys, worker.store));
    let gone = old.into_iter().flatten().filter(|entry| new.binary_search(entry).is_err());
    let mut outbox = CandidateOutbox::new(&worker.store.layout, worker.exchange);
    for candidate in gone.map(|entry| entry.with(Flags::RETIRED)).chain(new.iter().copied()) {
        outbox.push(worker.exchange, candidate);
    }
    outbox.deliver(worker.exchange)
}

/// Calls `take` with each key and value among the `members` at this worker, and with how many distinct members have them.
fn for_each_value(
    members: Members,
    groups: &Groups,
    worker: &mut Context,
    mut take: impl FnMut(Id, Option<&Value>, u64, &mut Exchange),
) {
    let is_count = groups.function == Aggregate::Count;
    let mut portions = members.into_portions(groups.width(), worker.exchange);
    let most = if is_count {
        0
    } else {
        worker.exchange.all_gather([portions.len() as u64]).into_iter().fold(0, u64::max)
    };
    portions.resize_with(portions.len().max(most as usize), Members::default);
    for portion in portions {
        let counts = portion.into_counts(groups.width());
        worker.statistics.work += counts.len() as u64;
        if is_count {
            counts.iter().for_each(|it| take(it.key, Some(&Value::Boolean(true)), it.times, worker.exchange));
            continue;
        }
        let texts =
            fetch_texts(counts.iter().map(|count| count.value).collect(), worker.store, worker.exchange);
        texts.for_each(
            &counts,
            |count| count.value,
            worker.store,
            |&MemberCount { key, value, times }, text| {
                let value = (value.kind() != Kind::Blank || groups.are_cliques).then(|| Value::parse(text));
                take(key, value.as_ref(), times, worker.exchange);
            },
        );
    }
}

/// The live triples of `relation` under this worker's `keys`, which are sorted within each partition. They have no flags.
fn stored(relation: Id, keys: &[Id], store: &Store) -> Vec<Entry> {
    let mut found = Vec::new();
    for keys in keys.chunk_by(|a, b| a.partition() == b.partition()) {
        let mut reader = store
            .partition(keys[0].partition())
            .expect("it is this worker's")
            .stored_reader(Order::BySubject);
        for_each_key(&mut reader, Span::predicate(relation), keys, |reader, _, span| {
            reader.for_each(span, |entry| found.extend(entry.is_live().then_some(entry.bare())));
        });
    }
    found
}

/// The stored states of the groups with these `keys`, which are read in `buckets`.
fn read_states(keys: Pile<Id>, buckets: Buckets, groups: &Groups, worker: &mut Context) -> Keyed<GroupState> {
    let mut states = Keyed::new();
    for keys in buckets.deal(keys, |&key| key, worker.exchange) {
        let mut sorted = BTreeSet::new();
        sorted.extend(keys.into_items().map(|key| (key.partition(), key)));
        let entries = stored(groups.states, &Vec::from_iter(sorted.into_iter().map(|it| it.1)), worker.store);
        let label = |entry: &Entry| entry.value();
        let labels = fetch_texts(entries.iter().map(label).collect(), worker.store, worker.exchange);
        labels.for_each(&entries, label, worker.store, |entry, label| {
            states.push(worker.exchange, (entry.key(), GroupState::from_label(label)));
        });
    }
    states.bytes = worker.exchange.complete(Sum(states.bytes));
    states
}

/// The `keys` as [`Joins::of_keys`] wants them.
fn as_triples(keys: &BTreeSet<Id>, groups: &Groups, store: &Store) -> Triples {
    let mut triples = Triples::none(store);
    for partition in &mut triples.partitions {
        let own = keys.iter().filter(|key| key.partition() == partition.index);
        let run = SortedRun::from_iter(own.map(|&key| Entry::new(groups.results, key, key)));
        partition.segments.push(Arc::new(Segment {
            by_subject: run.clone(),
            by_object: run,
            ..Segment::default()
        }));
    }
    triples
}
