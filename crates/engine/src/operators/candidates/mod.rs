//! Candidates: triples that were loaded or derived, and may be new.
//!
//! They go to the partitions that decide on them, [one by one](outbox) or many at once as [`products`], and wait
//! there, unopened, until `insert` takes them.

mod derivations;
mod filter;
mod outbox;
mod products;

use std::{collections::VecDeque, mem};

use tessera_store::{Entry, Flags, Tuples};

use self::products::Products;
pub(crate) use self::{
    derivations::Derivations,
    filter::SentFilter,
    outbox::{CANDIDATES, CandidateOutbox},
    products::PRODUCTS,
};
use super::members::Members;
use crate::{
    algorithms::UNCONSOLIDATED_ENTRIES_MAX,
    dataflow::{Address, Delivery, Exchange, Port},
    state::Store,
};

const WORD_BYTES: usize = size_of::<u64>();

/// All the candidates that wait at one worker.
pub(crate) struct Candidates {
    /// In the order of the worker's partitions.
    pub by_partition: Vec<Waiting>,
    /// Those that it has not sent yet.
    pub withheld: Waiting,
    /// What a join that reduces has found in place of candidates.
    pub members: Members,
    /// Whether all workers know that none of them has any.
    pub are_nowhere: bool,
}

#[derive(Default)]
pub(crate) struct Waiting {
    tuples: VecDeque<Delivery<Tuples>>,
    entries: Vec<Delivery<Vec<Entry>>>,
    products: Vec<Delivery<Products>>,
}

/// Some candidates, sorted, with one entry for each triple.
pub(crate) struct Portion {
    pub entries: Vec<Entry>,
    /// How many entries and rows were sorted for it.
    pub work: u64,
}

impl Candidates {
    /// The port for all the candidates that are sent in an exchange.
    pub fn port() -> impl Port<Output = Self> {
        (CANDIDATES, PRODUCTS).map(|(mut triples, mut products)| {
            let waiting =
                |tuples: Vec<_>, products| Waiting { tuples: tuples.into(), entries: Vec::new(), products };
            let withheld = waiting(triples.take(Address::Everyone), Vec::new());
            let both = triples.by_partition().zip(products.by_partition());
            let by_partition = both.map(|((_, triples), (_, products))| waiting(triples, products)).collect();
            Self { by_partition, withheld, members: Members::default(), are_nowhere: false }
        })
    }

    pub fn none(store: &Store) -> Self {
        let by_partition = store.stored().map(|_| Waiting::default()).collect();
        Self { by_partition, withheld: Waiting::default(), members: Members::default(), are_nowhere: false }
    }

    /// The same, where all workers know that none has any.
    pub fn nowhere(store: &Store) -> Self {
        Self { are_nowhere: true, ..Self::none(store) }
    }

    pub fn with(mut self, other: Self) -> Self {
        self.append(other);
        self
    }

    pub fn append(&mut self, other: Self) {
        let own = self.by_partition.iter_mut().chain([&mut self.withheld]);
        for (own, other) in own.zip(other.by_partition.into_iter().chain([other.withheld])) {
            own.tuples.extend(other.tuples);
            own.entries.extend(other.entries);
            own.products.extend(other.products);
        }
        self.members.append(other.members);
        self.are_nowhere &= other.are_nowhere;
    }

    /// Drops the duplicates among derived candidates, and the known triples unless it `keeps_known`. Returns how many are left.
    pub fn reduce(
        &mut self,
        store: &Store,
        keeps_known: bool,
        exchange: &mut Exchange,
        work: &mut u64,
    ) -> usize {
        self.sift(exchange, work, |place, tuples| {
            if let Some(place) = place.filter(|_| !keeps_known) {
                let mut found = store.partitions[place].find_tuples(tuples).into_iter();
                tuples.retain(|_| true, |_| !found.next().flatten().is_some_and(Flags::is_live));
            }
        })
    }

    /// Has `sift` drop some of each sorted portion, given the place of its partition unless it is withheld. Returns how many are left.
    pub fn sift(
        &mut self,
        exchange: &mut Exchange,
        work: &mut u64,
        mut sift: impl FnMut(Option<usize>, &mut Tuples),
    ) -> usize {
        let lists = self.by_partition.iter_mut().zip((0..).map(Some));
        let mut left = 0;
        for (waiting, place) in lists.chain([(&mut self.withheld, None)]) {
            let mut unsifted = mem::take(waiting);
            while !unsifted.is_empty() {
                let mut tuples = unsifted.take_tuples(exchange, work);
                sift(place, &mut tuples);
                tuples.shrink_to_fit();
                left += tuples.len();
                waiting.tuples.push_back(exchange.keep(tuples));
            }
        }
        left
    }
}

impl From<Vec<Delivery<Vec<Entry>>>> for Waiting {
    fn from(entries: Vec<Delivery<Vec<Entry>>>) -> Self {
        Self { entries, ..Self::default() }
    }
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.tuples.is_empty() && self.entries.is_empty() && self.products.is_empty()
    }

    /// What [`Waiting::take_tuples`] gives, as whole entries.
    pub fn take_portion(&mut self, exchange: &Exchange) -> Portion {
        let mut work = 0;
        Portion { entries: self.take_tuples(exchange, &mut work).to_entries(), work }
    }

    /// Opens as many messages as the budget allows, and sorts their triples. Adds to `work` how many entries and rows that took.
    pub fn take_tuples(&mut self, exchange: &Exchange, work: &mut u64) -> Tuples {
        let room_bytes = exchange.budget.sorted_entries * WORD_BYTES;
        let (mut parts, mut products, mut bytes, mut distinct_bytes) = (Vec::new(), Vec::new(), 0, 0);
        loop {
            while bytes
                <= (UNCONSOLIDATED_ENTRIES_MAX * size_of::<Entry>()).max(2 * distinct_bytes).min(room_bytes)
            {
                if let Some(tuples) = self.open_triples() {
                    *work += tuples.len() as u64;
                    bytes += parts.push_mut(tuples).memory_bytes();
                } else if let Some(delivery) = self.products.pop() {
                    bytes += delivery.items * WORD_BYTES;
                    *work += products.push_mut(delivery.open()).cells.len() as u64;
                } else {
                    break;
                }
            }
            products::expand(&mut products, exchange.execution.owners.len(), &mut parts);
            let distinct = Tuples::union(parts);
            (bytes, distinct_bytes) = (distinct.memory_bytes(), distinct.memory_bytes());
            if self.is_empty() || distinct_bytes > room_bytes / 2 {
                *work += distinct.len() as u64;
                return distinct;
            }
            parts = vec![distinct];
        }
    }

    /// From the front, since what was loaded comes in order, and then needs no sorting.
    fn open_triples(&mut self) -> Option<Tuples> {
        let of_entries = |entries: Delivery<Vec<Entry>>| Tuples::from_iter(entries.open());
        self.tuples.pop_front().map(Delivery::open).or_else(|| self.entries.pop().map(of_entries))
    }
}
