//! How many triples each predicate has in the whole closure, and in the delta. Every worker has the same counts, so all
//! make the same plans.
//!
//! Retired and amended triples are counted too, so a count may be too high. But it is zero only if there is no triple,
//! and a rule with such an atom is not run at all. The counts travel in the exchange that ends each pass of `insert`.
//! Those of very many predicates wait in files.

use std::{mem, ops::Range};

use serde::{Deserialize, Serialize};
use tessera_store::{Id, Partition, Span};

use crate::{
    algorithms::Tallies,
    dataflow::{Address, Any, Arrivals, Channel, Exchange, Item, Outbox, Pile, Port, Rider},
};

/// With more counts than this for each worker to take in, the predicates' owners first add them up.
const DIRECT_COUNTS_MAX: usize = 1 << 16;

const ALL: Range<Id> = Id::MIN..Id::MAX;

/// Counts go straight to everyone. If they are many, they go to the predicates' owners, who add them up and pass them on.
const COUNTS: Channel<Vec<(Id, Count)>> = Channel::new("counts");

pub(crate) type SentCounts = (Arrivals<Vec<(Id, Count)>>, bool);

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

/// A [`Count`] for each predicate. There may be more of them than fit in memory.
#[derive(Debug, Default)]
struct Counts {
    old: Tallies,
    delta: Tallies,
}

impl Counts {
    fn add(&mut self, predicate: Id, more: Count) {
        self.old.add(predicate, more.old);
        self.delta.add(predicate, more.delta);
    }

    fn within(&self, predicates: Range<Id>) -> impl Iterator<Item = (Id, Count)> {
        let [mut old, mut delta] =
            [&self.old, &self.delta].map(|it| it.within(predicates.clone()).peekable());
        std::iter::from_fn(move || {
            let predicate = old.peek().into_iter().chain(delta.peek()).map(|it| it.0).min()?;
            let [old, delta] =
                [&mut old, &mut delta].map(|it| it.next_if(|it| it.0 == predicate).map_or(0, |it| it.1));
            Some((predicate, Count { old, delta }))
        })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Cardinalities {
    by_predicate: Counts,
    /// The terms that are the arguments of helper relations.
    arguments: Tallies,
    /// Of all predicates together.
    pub total: Count,
    /// What this worker has counted, and what it has added up for others, since the last exchange.
    counted: Counts,
    added_up: Counts,
}

impl Cardinalities {
    /// Counts the entries of these `partitions` and those of all other workers. The delta begins with `generation`.
    pub fn of<'p>(
        partitions: impl IntoIterator<Item = &'p Partition>,
        generation: u64,
        exchange: &mut Exchange,
    ) -> Self {
        Self::send_ahead(partitions, generation, exchange).collect(exchange)
    }

    /// The same, but the counts ride on the next exchange.
    pub fn send_ahead<'p>(
        partitions: impl IntoIterator<Item = &'p Partition>,
        generation: u64,
        exchange: &mut Exchange,
    ) -> Counting {
        let mut cardinalities = Self::default();
        for segment in partitions.into_iter().flat_map(|partition| &partition.segments) {
            for (predicate, entries) in segment.by_subject.predicate_sizes() {
                let Counts { old, delta } = &mut cardinalities.counted;
                (if segment.generation < generation { old } else { delta }).add(predicate, entries);
            }
        }
        Counting { rider: exchange.send_ahead(|exchange| cardinalities.send(exchange)), cardinalities }
    }

    /// The counts of the delta alone.
    pub fn of_delta(&self) -> Self {
        self.by_predicate.delta.within(ALL).collect()
    }

    pub fn get(&self, predicate: Id) -> Count {
        Count { old: self.by_predicate.old.get(predicate), delta: self.by_predicate.delta.get(predicate) }
    }

    /// The predicates in `span` that have triples.
    pub fn within(&self, span: Span) -> impl Iterator<Item = (Id, Count)> {
        self.by_predicate.within(span.start.predicate()..span.end.predicate())
    }

    /// Whether `term` is a predicate, or the argument of a helper relation.
    pub fn is_in_a_predicate(&self, term: Id) -> bool {
        (term.helper_argument().is_none() && self.get(term).all() > 0) || self.arguments.get(term) > 0
    }

    /// The predicates that have a delta.
    pub fn in_delta(&self) -> impl Iterator<Item = Id> {
        self.by_predicate.delta.within(ALL).map(|(predicate, _)| predicate)
    }

    /// The delta becomes old.
    pub fn begin_round(&mut self) {
        let Counts { old, delta } = &mut self.by_predicate;
        old.extend(mem::take(delta).within(ALL));
        self.total.old += mem::take(&mut self.total.delta);
    }

    /// This worker has added so many `entries` to the delta.
    pub fn count(&mut self, predicate: Id, entries: usize) {
        self.counted.delta.add(predicate, entries as u64);
    }

    /// Sends what this worker has counted. The port brings what all are to [receive](Self::receive).
    pub fn send(&mut self, exchange: &mut Exchange) -> impl Port<Output = SentCounts> + use<> {
        let (counted, partitions) = (mem::take(&mut self.counted), exchange.execution.owners.len());
        let are_many =
            counted.within(ALL).nth(DIRECT_COUNTS_MAX / exchange.execution.owning_workers()).is_some();
        let mut outbox = Outbox::new(COUNTS, exchange);
        mem::take(&mut self.added_up).within(ALL).for_each(|count| outbox.push_to_everyone(exchange, count));
        for count @ (predicate, _) in counted.within(ALL) {
            match are_many {
                true => outbox.push(exchange, predicate.partition() % partitions, count),
                false => outbox.push_to_everyone(exchange, count),
            }
        }
        (outbox, Any(are_many))
    }

    /// Returns whether the counts need a further exchange to reach everyone.
    pub fn receive(&mut self, (mut counts, is_pending): SentCounts) -> bool {
        for (predicate, more) in Pile::from(counts.take(Address::Everyone)).into_items() {
            self.arguments.extend(predicate.helper_argument().map(|(_, argument)| (argument, 1)));
            self.by_predicate.add(predicate, more);
            self.total.add(more);
        }
        for (predicate, more) in counts.into_pile().into_items() {
            self.added_up.add(predicate, more);
        }
        is_pending
    }
}

/// A delta with so many triples under each predicate.
impl FromIterator<(Id, u64)> for Cardinalities {
    fn from_iter<I: IntoIterator<Item = (Id, u64)>>(counts: I) -> Self {
        let mut all = Self::default();
        for (predicate, delta) in counts {
            all.by_predicate.delta.add(predicate, delta);
            all.total.delta += delta;
        }
        all
    }
}

/// Counts that are on their way.
pub(crate) struct Counting {
    cardinalities: Cardinalities,
    rider: Rider<SentCounts>,
}

impl Counting {
    pub fn collect(mut self, exchange: &mut Exchange) -> Cardinalities {
        let mut counts = exchange.collect(self.rider);
        while self.cardinalities.receive(counts) {
            let port = self.cardinalities.send(exchange);
            counts = exchange.complete(port);
        }
        self.cardinalities
    }
}
