//! Aggregates groups, and keeps their results up to date.
//!
//! A group's [`Members`] are never stored. Each worker aggregates the members that it has, and sends only its partial
//! result to the owner of the group's key. So the work on a giant group is spread out.
//!
//! A large group stores its [`GroupState`], as the label of a hidden term, and updates it as members come and go. If
//! there are only a few groups, all of them do. Any other group is aggregated from scratch when it changes, and so is one
//! that loses its least or greatest value.

use std::{fmt::Write, mem, sync::Arc};

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tessera_expression::{Accumulator, Aggregate, Value};
use tessera_rdf::{Interner, Kind};
use tessera_store::{Entry, Flags, Id, Order, Segment, SortedRun, Span};

use super::State;
use crate::{
    algorithms::for_each_key,
    dataflow::{Any, Item},
    execution::Error,
    load::number_made_terms,
    maintain::{Context, Triples},
    operators::{Candidates, MemberCount, Members, fetch_texts},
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

impl Item for GroupState {}

impl Item for Departure {}

impl State {
    pub(super) fn aggregate(&mut self, groups: &Groups, worker: &mut Context) -> Result<(), Error> {
        if self.complete_in.is_none() {
            let members = self.join_all(&groups.clauses, worker);
            let mut states = self.reduce(members, groups, worker);
            let is_own = |key: &Id| worker.store.partition(key.partition()).is_some() && states.is_empty();
            states.extend(groups.only_key.filter(is_own).map(|key| (key, GroupState::new(groups))));
            self.store(&[], states, groups, worker);
            return Ok(());
        }
        let Some(changes) = self.changes(&groups.clauses, worker) else { return Ok(()) };
        let mut departures = Vec::new();
        if let Some(lost) = self.lost(groups.clauses.iter(), &changes, worker)? {
            for_each_value(lost.members, groups, worker, |key, value, times| {
                departures
                    .push((key, Departure { value: value.map(|it| it.borrowed().into_owned()), times }));
            });
            departures = to_owners(departures, worker);
        }
        let gained = self.gained(&groups.clauses, &changes, worker);
        let arrivals = self.reduce(gained, groups, worker);

        let mut keys = Vec::from_iter(arrivals.iter().map(|it| it.0).chain(departures.iter().map(|it| it.0)));
        keys.sort_unstable_by_key(|&key| (key.partition(), key));
        keys.dedup();
        if !worker.exchange.complete(Any(!keys.is_empty())) {
            return Ok(());
        }
        let mut states = read_states(&keys, groups, worker);
        for (key, more) in arrivals {
            states.entry(key).and_modify(|state| state.merge(more));
        }
        for (key, Departure { value, times }) in departures {
            let Some(state) = states.get_mut(&key) else { continue };
            state.members -= times;
            if !state.accumulator.remove(value.as_ref(), times) {
                states.remove(&key);
            }
        }

        let unknown = Vec::from_iter(keys.iter().copied().filter(|key| !states.contains_key(key)));
        let joins = Joins::of_keys(groups, &worker.replicated.cardinalities);
        let given = as_triples(&unknown, groups, worker.store).counted(worker.exchange);
        let members = self.join_again(&joins, &given, worker)?;
        states.extend(unknown.into_iter().map(|key| (key, GroupState::new(groups))));
        states.extend(self.reduce(members, groups, worker));
        self.store(&keys, Vec::from_iter(states), groups, worker);
        Ok(())
    }

    /// The states of the members that a join has `found`, at the owners of their keys.
    fn reduce(
        &mut self,
        found: Option<Candidates>,
        groups: &Groups,
        worker: &mut Context,
    ) -> Vec<(Id, GroupState)> {
        let Some(mut found) = found else { return Vec::new() };
        let (members, mut states) = (mem::take(&mut found.members), Vec::<(Id, GroupState)>::new());
        // The remaining candidates are the columns of keys that are tuples.
        self.file(found, worker);
        for_each_value(members, groups, worker, |key, value, times| {
            if states.last().is_none_or(|last| last.0 != key) {
                states.push((key, GroupState::new(groups)));
            }
            let (_, state) = states.last_mut().expect("one was just added");
            state.members += times;
            state.accumulator.add(value, times);
        });
        let mut states = to_owners(states, worker);
        states.sort_by_key(|&(key, _)| key);
        states.dedup_by(|later, kept| {
            let is_same = later.0 == kept.0;
            if is_same {
                kept.1.merge(mem::replace(&mut later.1, GroupState::new(groups)));
            }
            is_same
        });
        states
    }

    /// Stores the results of the `states`, in place of all that is stored for the `keys`.
    fn store(&mut self, keys: &[Id], states: Vec<(Id, GroupState)>, groups: &Groups, worker: &mut Context) {
        let (mut texts, mut triples, mut text) = (Interner::default(), Vec::new(), Vec::new());
        let tuning = &worker.store.execution.tuning;
        let are_few = states.len() <= tuning.few_groups_max;
        for (key, state) in states {
            let exists = state.members > 0 || groups.only_key.is_some();
            if let Some(result) = state.accumulator.result().filter(|_| exists) {
                text.clear();
                result.write(&mut text);
                triples.push((groups.results, key, texts.intern(&text)));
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
        self.file_each(worker, |_, propose| {
            let gone = old.into_iter().flatten().filter(|entry| new.binary_search(entry).is_err());
            gone.map(|entry| entry.with(Flags::RETIRED)).chain(new.iter().copied()).for_each(propose);
        });
    }
}

/// Calls `take` with each key and value among the `members` at this worker, and with how many distinct members have them.
fn for_each_value(
    members: Members,
    groups: &Groups,
    worker: &mut Context,
    mut take: impl FnMut(Id, Option<&Value>, u64),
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
        let values = || counts.iter().map(|count| count.value).collect();
        let texts = (!is_count).then(|| fetch_texts(values(), worker.store, worker.exchange));
        for MemberCount { key, value, times } in counts {
            let value = match &texts {
                None => Some(Value::Boolean(true)),
                Some(_) if value.kind() == Kind::Blank && !groups.are_cliques => None,
                Some(texts) => Some(Value::parse(&texts[&value])),
            };
            take(key, value.as_ref(), times);
        }
    }
}

/// Sends each of `items` to the owner of its key, and returns those that have come here.
fn to_owners<T: Item>(items: Vec<(Id, T)>, worker: &mut Context) -> Vec<(Id, T)> {
    worker.exchange.shuffle(items.into_iter().map(|item| (item.0.partition(), item)))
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

fn read_states(keys: &[Id], groups: &Groups, worker: &mut Context) -> HashMap<Id, GroupState> {
    let entries = stored(groups.states, keys, worker.store);
    let labels =
        fetch_texts(entries.iter().map(|entry| entry.value()).collect(), worker.store, worker.exchange);
    entries.iter().map(|entry| (entry.key(), GroupState::from_label(&labels[&entry.value()]))).collect()
}

/// The `keys` as [`Joins::of_keys`] wants them.
fn as_triples(keys: &[Id], groups: &Groups, store: &Store) -> Triples {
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
