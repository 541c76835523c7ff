//! Broadcast tables: the few triples that every worker holds, so that the many can be joined where they lie.
//!
//! They hold the schema, small predicates that many rows look up, and what rules ask about hubs, such as the superclasses of a
//! giant class. A table is fetched when a plan first wants it. From then on `insert` sends every change to it, so it is always as
//! fresh as the partitions, and the same on every worker.
//!
//! A table only saves messages: without it, rows are shipped to the triples. So a worker may send only so many triples, beyond those
//! that it has removed. Then it tells all workers to drop the table, or one hub's part of it.

use std::{cell::RefCell, collections::BTreeSet, iter, mem};

use hashbrown::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use tessera_store::{Births, Entry, Flags, Id, Order, Reader, Span, Strip};

use super::{cardinalities::Cardinalities, store::Store};
use crate::{
    algorithms::{IdSet, consolidate, for_each_key},
    dataflow::{Exchange, Item},
    execution::Execution,
};

/// A table of [bare keys](Keys::Bare) is dropped if one worker has more of them.
const BARE_KEYS_MAX: usize = 1 << 12;

/// So many keys that no table had are noted at a time, and so many in all are [adopted](Broadcast::adopt).
const MISSED_KEYS_MAX: usize = 4096;
const ADOPTED_KEYS_MAX: usize = 1024;

/// Which triples a table holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Selection {
    pub predicate: Id,
    pub order: Order,
    pub keys: Keys,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Keys {
    All,
    One(Id),
    /// The hubs of both kinds.
    Hubs,
    HubSubjects,
    /// Every key that has or had an entry, without its values. No look-up is answered from that.
    Bare,
}

/// What triples are broadcast for. Each purpose has its own allowance, so that none can crowd out another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Schema,
    Lookups,
    /// Look-ups of what is said about a hub object, such as the superclasses of a giant class. These few triples all lie with
    /// the hub's owner, which without them would be sent a row for each use of the hub.
    AboutHubs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Update {
    /// Inserts the entry, or removes it if it is retired. It comes with its birth if that is wanted and it has one.
    Change { table: u32, entry: Entry, birth: Option<u32> },
    /// The table will no longer have the entries under this key, or any at all.
    Drop { table: u32, key: Option<Id> },
}

impl Item for Update {}

#[derive(Debug)]
struct BroadcastTable {
    selection: Selection,
    purpose: Purpose,
    /// The live entries under each key, sorted and without flags.
    entries: HashMap<Id, Vec<Entry>>,
    /// The keys that have been dropped, and `None` if the whole table has.
    dropped: HashSet<Option<Id>>,
}

#[derive(Debug, Default)]
pub(crate) struct Broadcast {
    tables: Vec<BroadcastTable>,
    by_predicate: HashMap<Id, Vec<usize>>,
    /// The keys of [`Keys::Hubs`] and [`Keys::HubSubjects`].
    hubs: IdSet,
    hub_subjects: IdSet,
    /// Those among `hubs` that are yet to be fetched.
    unfetched_hubs: Vec<Id>,
    /// Some subjects that the tables of hubs were asked for in vain, and how many of those have been made hubs.
    pub missed: RefCell<Vec<Id>>,
    adopted: usize,
    /// How many hubs the layout had at the last fetch.
    hubs_in_layout: usize,
    /// How many more triples this worker may send, for each [`Purpose`].
    allowances: [usize; 3],
    /// If they are wanted: the births of the fetched triples that are not asserted, under their entries by subject.
    births: Option<HashMap<Entry, u32>>,
    /// The tables that have changed since this was last taken. While births are kept, losing a derived triple does not count.
    pub changed: BTreeSet<Selection>,
}

impl Broadcast {
    pub fn new(execution: &Execution) -> Self {
        let (budget, senders) = (execution.budget(), execution.owning_workers());
        let entries = [budget.schema_entries, budget.broadcast_entries, budget.broadcast_entries];
        let allowances = entries.map(|all| all / senders);
        Self { allowances, ..Self::default() }
    }

    /// Tables that know their triples' births. All their changes must be retirements.
    pub fn with_births(execution: &Execution) -> Self {
        Self { births: Some(HashMap::new()), ..Self::new(execution) }
    }

    /// The birth of an entry that a table has in this `order`, unless it is asserted.
    #[inline]
    pub fn birth(&self, entry: Entry, order: Order) -> Option<u32> {
        self.births.as_ref().expect("births were asked for").get(&by_subject(entry, order)).copied()
    }

    /// The tables that may answer look-ups under `predicate`, for [`Broadcast::get`].
    pub fn tables_of(&self, predicate: Id) -> &[usize] {
        self.by_predicate.get(&predicate).map_or(&[], Vec::as_slice)
    }

    /// All the live entries under `key`, if one of `tables` has them.
    #[inline]
    pub fn get(&self, tables: &[usize], order: Order, key: Id) -> Option<&[Entry]> {
        let mut tables = tables.iter().map(|&table| &self.tables[table]);
        let is_of_hubs = |it: &BroadcastTable| (it.selection.order, it.selection.keys) == (order, Keys::Hubs);
        let Some(table) = tables.clone().find(|it| it.selection.order == order && self.holds(it, key)) else {
            let mut missed = self.missed.borrow_mut();
            if missed.len() < MISSED_KEYS_MAX && order == Order::BySubject && tables.any(is_of_hubs) {
                missed.push(key);
            }
            return None;
        };
        Some(table.entries.get(&key).map_or(&[], Vec::as_slice))
    }

    /// The entries of a table by key, unless it has been dropped.
    pub fn table(&self, selection: Selection) -> Option<&HashMap<Id, Vec<Entry>>> {
        let table = &self.tables[self.find(selection)?];
        table.dropped.is_empty().then_some(&table.entries)
    }

    fn find(&self, selection: Selection) -> Option<usize> {
        self.tables_of(selection.predicate)
            .iter()
            .copied()
            .find(|&table| self.tables[table].selection == selection)
    }

    #[inline]
    fn holds(&self, table: &BroadcastTable, key: Id) -> bool {
        match table.selection.keys {
            Keys::All => table.dropped.is_empty(),
            Keys::One(only) => key == only && table.dropped.is_empty(),
            Keys::Hubs => self.hubs.contains(key) && !table.dropped.contains(&Some(key)),
            Keys::HubSubjects => self.hub_subjects.contains(key) && !table.dropped.contains(&Some(key)),
            Keys::Bare => false,
        }
    }

    /// Has the next [fetch](Self::fetch) also bring the entries of these `keys` for the tables of hubs.
    pub fn treat_as_hubs(&mut self, keys: impl IntoIterator<Item = Id>) {
        self.unfetched_hubs.extend(keys.into_iter().filter(|&key| self.hubs.insert(key)));
    }

    /// The same for sorted keys that rows are sent to again and again, as far as there is room. Returns whether any is new.
    pub fn adopt(&mut self, keys: &[Id]) -> bool {
        let before = self.unfetched_hubs.len();
        self.treat_as_hubs(keys.iter().copied().take(ADOPTED_KEYS_MAX - self.adopted));
        self.adopted += self.unfetched_hubs.len() - before;
        self.unfetched_hubs.len() > before
    }

    /// Fetches the `wanted` tables that are new, and the entries of new hubs, in one exchange if there are any.
    /// Returns how many entries came.
    pub fn fetch(
        &mut self,
        wanted: BTreeSet<Selection>,
        purpose: Purpose,
        store: &Store,
        cardinalities: &Cardinalities,
        exchange: &mut Exchange,
    ) -> u64 {
        let old_tables = self.tables.len();
        for selection in wanted {
            if self.find(selection).is_none() {
                self.add_table(selection, purpose);
            }
        }
        let [new_hubs, new_subjects] = self.take_new_hubs(store);
        let first = if new_hubs.is_empty() && new_subjects.is_empty() { old_tables } else { 0 };
        let (mut updates, mut any) = (Vec::new(), false);
        for table in first..self.tables.len() {
            let (Selection { predicate, order, keys }, is_new) =
                (self.tables[table].selection, table >= old_tables);
            let hubs = match keys {
                _ if cardinalities.get(predicate).all() == 0 => continue,
                Keys::All | Keys::One(_) if is_new => {
                    self.send_table(table, store, &mut updates);
                    any = true;
                    continue;
                }
                Keys::Bare if is_new => {
                    let keys = store.stored().flat_map(|it| keys_of(it.stored_reader(order), predicate));
                    self.send_keys(table, keys, &mut updates);
                    any = true;
                    continue;
                }
                Keys::All | Keys::One(_) | Keys::Bare => continue,
                Keys::Hubs if is_new => self.hubs.iter().collect(),
                Keys::HubSubjects if is_new => self.hub_subjects.iter().collect(),
                Keys::Hubs => new_hubs.clone(),
                Keys::HubSubjects => new_subjects.clone(),
            };
            any |= !hubs.is_empty();
            self.send_hubs(table, hubs, store, &mut updates);
        }
        if any { self.receive(exchange.all_gather(updates)) } else { 0 }
    }

    fn add_table(&mut self, selection: Selection, purpose: Purpose) {
        self.by_predicate.entry(selection.predicate).or_default().push(self.tables.len());
        let (entries, dropped) = Default::default();
        self.tables.push(BroadcastTable { selection, purpose, entries, dropped });
    }

    /// Returns the hubs of both kinds that are new since the last call, and the hub subjects among them.
    fn take_new_hubs(&mut self, store: &Store) -> [Vec<Id>; 2] {
        let (objects, subjects, mut new_subjects) =
            (&store.layout.hubs, &store.layout.hub_subjects, Vec::new());
        let in_layout = objects.len() + subjects.len();
        if mem::replace(&mut self.hubs_in_layout, in_layout) != in_layout {
            self.treat_as_hubs(objects.keys().chain(subjects.keys()).copied());
            new_subjects.extend(subjects.keys().filter(|&&hub| self.hub_subjects.insert(hub)));
        }
        [mem::take(&mut self.unfetched_hubs), new_subjects]
    }

    fn send_table(&mut self, table: usize, store: &Store, updates: &mut Vec<Update>) {
        let Selection { predicate, order, keys } = self.tables[table].selection;
        let span =
            if let Keys::One(key) = keys { Span::key(predicate, key) } else { Span::predicate(predicate) };
        let count: u64 = store.stored().map(|stored| stored.stored_reader(order).count(span)).sum();
        if count > 0 && self.afford(table, None, count as usize, updates) {
            for stored in store.stored() {
                let mut births = self.births.is_some().then(|| Births::new(stored, order));
                stored
                    .stored_reader(order)
                    .for_each(span, |entry| updates.extend(insertion(table, entry, &mut births)));
            }
        }
    }

    /// Sends those of the `keys` that a table of bare keys lacks.
    fn send_keys(&mut self, table: usize, keys: impl Iterator<Item = Id>, updates: &mut Vec<Update>) {
        let (BroadcastTable { selection, entries, .. }, mut new) = (&self.tables[table], BTreeSet::new());
        for key in keys.filter(|key| !entries.contains_key(key)) {
            new.insert(Entry::new(selection.predicate, key, Id::MIN));
            if entries.len() + new.len() > BARE_KEYS_MAX {
                return updates.push(Update::Drop { table: table as u32, key: None });
            }
        }
        updates.extend(new.into_iter().map(|entry| Update::Change {
            table: table as u32,
            entry,
            birth: None,
        }));
    }

    fn send_hubs(&mut self, table: usize, mut hubs: Vec<Id>, store: &Store, updates: &mut Vec<Update>) {
        let Selection { predicate, order, .. } = self.tables[table].selection;
        hubs.sort_unstable();
        let all = Vec::from_iter(hubs.into_iter().map(|hub| (hub, store.is_spread(order, hub))));
        for stored in store.stored() {
            // A large cluster has thousands of hubs, and most are hubs in the other order only.
            let here = all.iter().filter(|&&(hub, is_spread)| is_spread || hub.partition() == stored.index);
            let hubs = Vec::from_iter(here.map(|&(hub, _)| hub));
            let (mut reader, mut births) =
                (stored.stored_reader(order), self.births.is_some().then(|| Births::new(stored, order)));
            for_each_key(&mut reader, Span::predicate(predicate), &hubs, |reader, position, span| {
                if self.afford(table, Some(hubs[position]), reader.count(span) as usize, updates) {
                    reader.for_each(span, |entry| updates.extend(insertion(table, entry, &mut births)));
                }
            });
        }
    }

    /// Sends those of one predicate's sorted `changes`, which are by subject, that belong in a table.
    pub fn send_changes<'s>(
        &mut self,
        predicate: Id,
        changes: impl Iterator<Item = Strip<'s>> + Clone,
        updates: &mut Vec<Update>,
    ) {
        let numbers = self.tables_of(predicate).to_vec();
        // The schema has a table for each of several classes, and they share one pass over the changes.
        let object_of = |number: usize| match self.tables[number].selection {
            Selection { order: Order::ByObject, keys: Keys::One(object), .. } => Some(object),
            _ => None,
        };
        let objects = IdSet::from_iter(numbers.iter().filter_map(|&number| object_of(number)));
        let with_objects = with_keys(changes.clone(), Order::ByObject, &objects);
        for number in numbers {
            let table = &self.tables[number];
            let Selection { order, keys, .. } = table.selection;
            let is_by_key = matches!(keys, Keys::Hubs | Keys::HubSubjects);
            let hubs = if keys == Keys::Hubs { &self.hubs } else { &self.hub_subjects };
            if (is_by_key && hubs.is_empty()) || table.dropped.contains(&None) {
                continue;
            }
            let keyed = |entry: Entry| if order == Order::BySubject { entry } else { entry.flipped() };
            if keys == Keys::Bare {
                let live = changes.clone().flat_map(Strip::entries).filter(|entry| entry.is_live());
                self.send_keys(number, live.map(|entry| keyed(entry).key()), updates);
                continue;
            }
            let if_held = |entry: Entry| Some(keyed(entry)).filter(|entry| self.holds(table, entry.key()));
            let mut held = if order == Order::ByObject && matches!(keys, Keys::One(_)) {
                Vec::from_iter(with_objects.iter().copied().filter_map(if_held))
            } else if is_by_key {
                Vec::from_iter(with_keys(changes.clone(), order, hubs).into_iter().filter_map(if_held))
            } else {
                Vec::from_iter(changes.clone().flat_map(Strip::entries).filter_map(if_held))
            };
            held.sort_unstable();
            for changes in held.chunk_by(|a, b| !is_by_key || a.key() == b.key()) {
                let key = is_by_key.then(|| changes[0].key());
                let removed =
                    changes.iter().filter(|it| it.flags().has(Flags::RETIRED | Flags::AMENDS)).count();
                *self.allowance(number, key) += removed;
                if self.afford(number, key, changes.len() - removed, updates) {
                    updates.extend(changes.iter().map(|&entry| Update::Change {
                        table: number as u32,
                        entry,
                        birth: None,
                    }));
                }
            }
        }
    }

    fn allowance(&mut self, table: usize, key: Option<Id>) -> &mut usize {
        let BroadcastTable { selection, purpose, .. } = self.tables[table];
        let is_about_hub =
            selection.order == Order::BySubject && key.is_some_and(|key| !self.hub_subjects.contains(key));
        &mut self.allowances[if is_about_hub { Purpose::AboutHubs } else { purpose } as usize]
    }

    /// Whether `count` triples may be sent for a table, or for one `key` of it. If not, that is dropped.
    fn afford(&mut self, table: usize, key: Option<Id>, count: usize, updates: &mut Vec<Update>) -> bool {
        let allowance = self.allowance(table, key);
        // A large table may not use it up, since the small ones are the most worth having.
        let is_affordable = count <= *allowance / 2;
        if is_affordable {
            *allowance -= count;
        } else {
            updates.push(Update::Drop { table: table as u32, key });
        }
        is_affordable
    }

    /// Takes in the updates that an exchange brought, and returns their number.
    pub fn receive(&mut self, mut updates: Vec<Update>) -> u64 {
        updates.sort_unstable();
        let group = |update: &Update| match *update {
            Update::Change { table, entry, .. } => Some((table, entry.key())),
            Update::Drop { .. } => None,
        };
        for updates in updates.chunk_by(|a, b| group(a).is_some() && group(a) == group(b)) {
            let (Update::Change { table, .. } | Update::Drop { table, .. }) = updates[0];
            let table = &mut self.tables[table as usize];
            let is_derived = |update: &Update| match (update, &self.births) {
                (&Update::Change { entry, .. }, Some(births)) => {
                    births.contains_key(&by_subject(entry, table.selection.order))
                }
                _ => false,
            };
            self.changed.extend((!updates.iter().all(is_derived)).then_some(table.selection));
            table.apply(updates);
            for update in updates {
                if let (&Update::Change { entry, birth: Some(birth), .. }, Some(births)) =
                    (update, &mut self.births)
                {
                    births.insert(by_subject(entry, table.selection.order), birth);
                }
            }
        }
        updates.len() as u64
    }
}

/// Those of the `entries` by subject that have one of the `keys` in `order`.
fn with_keys<'s>(entries: impl Iterator<Item = Strip<'s>>, order: Order, keys: &IdSet) -> Vec<Entry> {
    let mut found = Vec::new();
    for strip @ Strip { base, words } in entries.filter(|_| !keys.is_empty()) {
        if order == Order::ByObject {
            let has_key = |word: &&u64| keys.contains(Id::from_bits(**word >> Flags::BITS));
            words.iter().filter(has_key).for_each(|&word| found.push(base.with_word(word)));
            continue;
        }
        let may_be_here = |key: Id| Entry::new(base.predicate(), key, Id::MIN).base() == base;
        if words.len() < keys.iter().len() || keys.iter().any(may_be_here) {
            found.extend(strip.entries().filter(|entry| keys.contains(entry.key())));
        }
    }
    found
}

/// The keys that have entries under `predicate`, live or not.
fn keys_of(mut reader: Reader, predicate: Id) -> impl Iterator<Item = Id> {
    let mut left = Span::predicate(predicate);
    iter::from_fn(move || {
        let key = reader.first_from(left.start).filter(|&first| first < left.end)?.key();
        left.start = Span::key(predicate, key).end;
        Some(key)
    })
}

fn by_subject(entry: Entry, order: Order) -> Entry {
    if order == Order::BySubject { entry.bare() } else { entry.bare().flipped() }
}

/// The update that puts a stored `entry` into a table, if it is live.
fn insertion(table: usize, entry: Entry, births: &mut Option<Births>) -> Option<Update> {
    entry.is_live().then(|| Update::Change {
        table: table as u32,
        entry,
        birth: births.as_mut().and_then(|it| it.get(entry)),
    })
}

impl BroadcastTable {
    /// Takes one drop, or the changes under one key.
    fn apply(&mut self, updates: &[Update]) {
        match updates[0] {
            Update::Drop { key, .. } => {
                self.dropped.insert(key);
                match key {
                    Some(key) => drop(self.entries.remove(&key)),
                    None => self.entries = HashMap::new(),
                }
            }
            Update::Change { entry, .. } => {
                let entries = self.entries.entry(entry.key()).or_default();
                entries.reserve_exact(updates.len());
                entries.extend(updates.iter().filter_map(|update| match *update {
                    Update::Change { entry, .. } if entry.is_live() => Some(entry.bare()),
                    Update::Change { entry, .. } => Some(entry),
                    Update::Drop { .. } => None,
                }));
                // The stable sort merges the two sorted stretches in one pass.
                entries.sort();
                consolidate(entries);
                entries.retain(|entry| entry.is_live());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hub_subject_does_not_crowd_out_the_superclasses_of_a_giant_class() {
        let [predicate, subject, class, superclass] = [1, 2, 3, 4].map(Id::from_bits);
        let selection = Selection { predicate, order: Order::BySubject, keys: Keys::Hubs };
        let mut broadcast = Broadcast { allowances: [16; 3], ..Broadcast::default() };
        broadcast.add_table(selection, Purpose::Lookups);
        broadcast.treat_as_hubs([subject, class]);
        broadcast.hub_subjects.insert(subject);

        let of_class = Entry::new(predicate, class, superclass);
        let of_subject = (10..30).map(|object| Entry::new(predicate, subject, Id::from_bits(object)));
        for change in of_subject.chain([of_class]) {
            let mut updates = Vec::new();
            broadcast.send_changes(
                change.predicate(),
                tessera_store::Tuples::from(&[change][..]).strips(),
                &mut updates,
            );
            broadcast.receive(updates);
        }
        assert_eq!(broadcast.get(&[0], Order::BySubject, subject), None);
        assert_eq!(broadcast.get(&[0], Order::BySubject, class), Some(&[of_class][..]));
    }
}
