//! How many triples each predicate has in the whole closure, and in the delta. Every worker has the same counts, so all
//! make the same plans.
//!
//! Retired and amended triples are counted too, so a count may be too high. But it is zero only if there is no triple,
//! and a rule with such an atom is not run at all. The counts travel in the exchange that ends each pass of `insert`.

use std::{collections::BTreeMap, mem};

use hashbrown::HashSet;
use serde::{Deserialize, Serialize};
use tessera_store::{Id, Partition, Span};

use crate::dataflow::{Address, Any, Arrivals, Channel, Exchange, Item, Outbox, Port};

/// With more counts than this for each worker to take in, the predicates' owners first add them up.
const DIRECT_COUNTS_MAX: usize = 1 << 16;

/// Counts go straight to everyone. If they are many, they go to the predicates' owners, who add them up and pass them on.
const COUNTS: Channel<Vec<(Id, Count)>> = Channel::new("counts");

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Count {
    pub old: u64,
    pub delta: u64,
}

impl Item for Count {}

impl Count {
    pub fn add(&mut self, other: Self) {
        self.old += other.old;
        self.delta += other.delta;
    }

    pub fn all(self) -> u64 {
        self.old + self.delta
    }
}

#[derive(Debug, Default)]
pub(crate) struct Cardinalities {
    by_predicate: BTreeMap<Id, Count>,
    /// The predicates that have a delta.
    in_delta: Vec<Id>,
    /// The terms that are predicates, or the arguments of helper relations.
    terms: HashSet<Id>,
    /// Of all predicates together.
    pub total: Count,
    /// What this worker has counted, and what it has added up for others, since the last exchange.
    counted: BTreeMap<Id, Count>,
    added_up: BTreeMap<Id, Count>,
}

impl Cardinalities {
    /// Counts the entries of these `partitions` and those of all other workers. The delta begins with `generation`.
    pub fn of<'p>(
        partitions: impl IntoIterator<Item = &'p Partition>,
        generation: u64,
        exchange: &mut Exchange,
    ) -> Self {
        let mut cardinalities = Self::default();
        for segment in partitions.into_iter().flat_map(|partition| &partition.segments) {
            for (predicate, entries) in segment.by_subject.predicate_sizes() {
                let count = cardinalities.counted.entry(predicate).or_default();
                *(if segment.generation < generation { &mut count.old } else { &mut count.delta }) += entries;
            }
        }
        loop {
            let counts = cardinalities.send(exchange);
            if !exchange.complete(counts) {
                return cardinalities;
            }
        }
    }

    /// The counts of the delta alone.
    pub fn of_delta(&self) -> Self {
        let delta = |count: Count| Count { old: 0, ..count };
        let by_predicate = self.in_delta.iter().map(|&it| (it, delta(self.get(it)))).collect();
        Self { by_predicate, total: delta(self.total), ..Self::default() }
    }

    pub fn get(&self, predicate: Id) -> Count {
        self.by_predicate.get(&predicate).copied().unwrap_or_default()
    }

    /// The predicates in `span` that have triples.
    pub fn within(&self, span: Span) -> impl Iterator<Item = (Id, Count)> {
        let range = self.by_predicate.range(span.start.predicate()..span.end.predicate());
        range.map(|(&predicate, &count)| (predicate, count))
    }

    /// Whether `term` is a predicate, or the argument of a helper relation.
    pub fn is_in_a_predicate(&self, term: Id) -> bool {
        self.terms.contains(&term)
    }

    pub fn in_delta(&self) -> &[Id] {
        &self.in_delta
    }

    /// The delta becomes old.
    pub fn begin_round(&mut self) {
        let deltas = self.in_delta.drain(..);
        let age = |count: &mut Count| count.old += mem::take(&mut count.delta);
        deltas.for_each(|predicate| age(self.by_predicate.get_mut(&predicate).expect("it was counted")));
        age(&mut self.total);
    }

    /// This worker has added so many `entries` to the delta.
    pub fn count(&mut self, predicate: Id, entries: usize) {
        self.counted.entry(predicate).or_default().delta += entries as u64;
    }

    /// Sends what this worker has counted. The port takes in the counts of all workers, and brings whether they need a further
    /// exchange to reach everyone.
    pub fn send(&mut self, exchange: &mut Exchange) -> impl Port<Output = bool> + use<'_> {
        let (counted, partitions) = (mem::take(&mut self.counted), exchange.execution.owners.len());
        let are_many = counted.len() * exchange.execution.owning_workers() > DIRECT_COUNTS_MAX;
        let mut outbox = Outbox::new(COUNTS, exchange);
        mem::take(&mut self.added_up).into_iter().for_each(|count| outbox.push_to_everyone(exchange, count));
        for count @ (predicate, _) in counted {
            match are_many {
                true => outbox.push(exchange, predicate.partition() % partitions, count),
                false => outbox.push_to_everyone(exchange, count),
            }
        }
        (outbox.map(|counts| self.receive(counts)), Any(are_many)).map(|((), is_pending)| is_pending)
    }

    fn receive(&mut self, mut counts: Arrivals<Vec<(Id, Count)>>) {
        for (predicate, more) in counts.take_items(Address::Everyone) {
            let count = self.by_predicate.entry(predicate).or_default();
            if count.all() == 0 {
                self.terms.insert(predicate.helper_argument().map_or(predicate, |(_, argument)| argument));
            }
            if count.delta == 0 && more.delta > 0 {
                self.in_delta.push(predicate);
            }
            count.add(more);
            self.total.add(more);
        }
        for (predicate, more) in counts.into_items() {
            self.added_up.entry(predicate).or_default().add(more);
        }
    }
}
