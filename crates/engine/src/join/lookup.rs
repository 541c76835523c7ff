//! Finds the entries that match one atom, or says which partitions have them.

use std::{cell::Cell, ops::Range};

use hashbrown::HashSet;
use tessera_store::{Entry, Flags, Id, Layout, Order, Reader, Span};

use crate::{
    leapfrog::for_each_key,
    mirror::Mirror,
    plan::{Age, Probe},
    stack::Owned,
};

/// All that can be looked up without a message.
pub(super) struct Site<'a> {
    pub owned: &'a Owned,
    /// The generation of the delta.
    pub generation: u64,
    pub layout: &'a Layout,
    pub hub_objects: &'a HashSet<Id>,
    pub mirror: &'a Mirror,
    /// Entries read, look-ups made and rows taken up.
    pub work: Cell<u64>,
}

impl<'a> Site<'a> {
    pub fn count(&self, work: usize) {
        self.work.update(|sum| sum + work as u64);
    }

    pub fn reader(&self, order: Order, age: Age) -> Reader<'a> {
        let (old, delta) = self.owned.split_at(self.generation);
        let [old, delta] =
            [old, delta].map(|segments| segments.iter().map(move |segment| segment.run(order)));
        match age {
            Age::Delta => Reader::new(delta),
            Age::Old => Reader::new(old).amended_by(delta),
            Age::All => Reader::new(old.chain(delta)),
        }
    }

    pub fn route(&self, probe: &Probe, [predicate, key, value]: Wanted) -> Route {
        let Some(key) = key else { return Route::Away(None) };
        let is_mirrored =
            || predicate.is_some_and(|predicate| self.mirror.holds(probe.order, predicate, key));
        match probe.order {
            Order::ByObject if is_mirrored() => Route::Mirror,
            Order::ByObject if self.hub_objects.contains(&key) => Route::Away(None),
            Order::BySubject if self.layout.is_hub_subject(key) => match value {
                _ if is_mirrored() => Route::Mirror,
                Some(value) if value.partition() != key.partition() => {
                    Route::Ends([key, value].map(Id::partition))
                }
                Some(_) => Route::Away(Some(key.partition())),
                None => Route::Away(None),
            },
            Order::BySubject if !key.is_resource() => Route::Here,
            // Without a predicate, keys are only affordable in bulk, which is how shipped rows come.
            _ if key.partition() == self.owned.stored.index && predicate.is_some() => Route::Here,
            Order::BySubject if is_mirrored() => Route::Mirror,
            _ => Route::Away(Some(key.partition())),
        }
    }
}

/// Predicate, key and value, as far as they are known.
pub(super) type Wanted = [Option<Id>; 3];

#[inline]
pub(super) fn wanted(probe: &Probe, registers: &[Id]) -> Wanted {
    let column = |column: usize| probe.given[column].then(|| registers[probe.registers[column]]);
    // No entry has this predicate.
    let predicate = column(0).map(|first| probe.predicate.stored(first).unwrap_or(Id::MAX));
    [predicate, column(1), column(2)]
}

/// Where the entries for a look-up lie.
#[derive(Clone, Copy, Default)]
pub(super) enum Route {
    #[default]
    Here,
    Mirror,
    /// In one other partition, or in all.
    Away(Option<usize>),
    /// With the subject or with the object.
    Ends([usize; 2]),
}

/// A step's latest look-up, which the next row is likely to repeat.
#[derive(Default)]
pub(super) struct Lookup<'a> {
    pub wanted: Option<Wanted>,
    pub route: Route,
    pub matches: Vec<Entry>,
    /// In place of `matches`, if the step consults a table.
    pub rows: Range<usize>,
    stored: Option<Reader<'a>>,
    mirrored: Option<Reader<'a>>,
    /// If the atom has a key but no predicate: the entries for all shipped rows, by key and value.
    prefetched: Vec<Entry>,
    buffer: Vec<Entry>,
}

impl<'a> Lookup<'a> {
    pub fn fetch(&mut self, site: &Site<'a>, probe: &Probe, wanted: Wanted, route: Route) {
        (self.wanted, self.route) = (Some(wanted), route);
        self.matches.clear();
        let reader = match route {
            Route::Here => {
                self.stored.get_or_insert_with(|| site.reader(probe.order, probe.age).requiring(probe.flags))
            }
            Route::Mirror => self.mirrored.get_or_insert_with(|| site.mirror.reader(probe.order)),
            Route::Away(_) | Route::Ends(_) => return,
        };
        let mut span = match wanted {
            [Some(predicate), Some(key), Some(value)] => Span::triple(Entry::new(predicate, key, value)),
            [Some(predicate), Some(key), None] => Span::key(predicate, key),
            [Some(predicate), None, _] => Span::predicate(predicate),
            [None, None, _] => probe.predicate.span(),
            [None, Some(key), value] => {
                let [start, end] = [(key, value.unwrap_or(Id::MIN)), (key, value.unwrap_or(Id::MAX))];
                let from = &self.prefetched[self.prefetched.partition_point(|entry| ends(entry) < start)..];
                return self.matches.extend(from.iter().take_while(|entry| ends(entry) <= end));
            }
        };
        while reader.read(&mut span, &mut self.buffer) {
            self.matches.extend(self.buffer.iter().filter(|entry| entry.is_live()));
        }
        site.count(1 + self.matches.len());
    }

    /// From now on, finds only the stored entries that have `flags`.
    pub fn require(&mut self, flags: Flags, site: &Site<'a>, probe: &Probe) {
        self.stored = Some(site.reader(probe.order, probe.age).requiring(flags));
    }

    /// Reads what the sorted `keys` have under any predicate.
    pub fn prefetch(&mut self, site: &Site, probe: &Probe, mut keys: Vec<Id>) {
        keys.dedup();
        self.prefetched.clear();
        for_each_key(
            &mut site.reader(probe.order, probe.age),
            probe.predicate.span(),
            &keys,
            |reader, _, mut span| {
                while reader.read(&mut span, &mut self.buffer) {
                    self.prefetched.extend(self.buffer.iter().filter(|entry| entry.is_live()));
                }
            },
        );
        site.count(self.prefetched.len());
        self.prefetched.sort_unstable_by_key(ends);
    }
}

fn ends(entry: &Entry) -> (Id, Id) {
    (entry.key(), entry.value())
}
