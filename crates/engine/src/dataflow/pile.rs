//! A list that may be larger than the memory. It waits as messages do, and is read once, from the front.

use std::mem;

use super::{Address, Arrivals, Delivery, Exchange, Item};

/// A pile is kept in parts of at most this share of a wave.
const PARTS_PER_WAVE: usize = 16;

pub(crate) struct Pile<T> {
    kept: Vec<Delivery<Vec<T>>>,
    newest: Vec<T>,
    newest_bytes: usize,
}

impl<T> Default for Pile<T> {
    fn default() -> Self {
        Self { kept: Vec::new(), newest: Vec::new(), newest_bytes: 0 }
    }
}

impl<T: Item> Pile<T> {
    pub fn len(&self) -> usize {
        self.kept.iter().map(|part| part.items).sum::<usize>() + self.newest.len()
    }

    pub fn push(&mut self, exchange: &mut Exchange, item: T) {
        self.push_within(exchange.budget.wave_bytes / PARTS_PER_WAVE, exchange, item);
    }

    pub fn extend(&mut self, exchange: &mut Exchange, items: impl IntoIterator<Item = T>) {
        items.into_iter().for_each(|item| self.push(exchange, item));
    }

    fn push_within(&mut self, part_bytes: usize, exchange: &mut Exchange, item: T) {
        self.newest_bytes += size_of::<T>() + item.heap_bytes();
        self.newest.push(item);
        if self.newest_bytes >= part_bytes {
            self.newest.shrink_to_fit();
            self.kept.push(exchange.keep(mem::take(&mut self.newest)));
            self.newest_bytes = 0;
        }
    }

    pub fn into_items(self) -> impl Iterator<Item = T> {
        self.kept.into_iter().flat_map(Delivery::open).chain(self.newest)
    }

    /// Cuts it into lists of up to so many `items`.
    pub fn into_portions(self, items: usize) -> impl Iterator<Item = Vec<T>> {
        let mut all = self.into_items();
        std::iter::from_fn(move || Some(Vec::from_iter(all.by_ref().take(items))).filter(|it| !it.is_empty()))
    }

    /// Deals it out to so many `buckets`, but at least one. Items with the same `hash` stay together.
    pub fn into_buckets(
        self,
        buckets: usize,
        hash: impl Fn(&T) -> u64,
        exchange: &mut Exchange,
    ) -> Vec<Self> {
        if buckets <= 1 {
            return vec![self];
        }
        let mut piles = Vec::from_iter((0..buckets).map(|_| Self::default()));
        let part_bytes = exchange.budget.wave_bytes / buckets;
        for item in self.into_items() {
            piles[(hash(&item) % buckets as u64) as usize].push_within(part_bytes, exchange, item);
        }
        piles
    }
}

impl<T> From<Vec<Delivery<Vec<T>>>> for Pile<T> {
    fn from(kept: Vec<Delivery<Vec<T>>>) -> Self {
        Self { kept, ..Self::default() }
    }
}

impl<T: Item> Arrivals<Vec<T>> {
    /// The items for all of the worker's partitions, unopened.
    pub fn into_pile(mut self) -> Pile<T> {
        Vec::from_iter(self.by_partition().flat_map(|(_, messages)| messages)).into()
    }

    /// Takes out the items for one partition, unopened.
    pub fn take_pile(&mut self, partition: usize) -> Pile<T> {
        self.take(Address::Partition(partition)).into()
    }
}
