//! Candidates: triples that were loaded or derived, and may be new.
//!
//! They go to the partitions that decide on them, [one by one](outbox) or many at once as [`products`], and wait
//! there, unopened, until `insert` takes them.

mod derivations;
mod outbox;
mod products;

use std::mem;

use tessera_store::{Entry, Flags};

use self::products::Products;
pub(crate) use self::{
    derivations::{Derivations, SentFilter},
    outbox::{CANDIDATES, CandidateOutbox},
    products::PRODUCTS,
};
use super::members::Members;
use crate::{
    algorithms::UNCONSOLIDATED_ENTRIES_MAX,
    dataflow::{Address, Delivery, Exchange, Port},
    state::Store,
};

/// All the candidates that wait at one worker.
pub(crate) struct Candidates {
    /// In the order of the worker's partitions.
    pub by_partition: Vec<Waiting>,
    /// Those that it has not sent yet.
    pub withheld: Waiting,
    /// What a join that reduces has found in place of candidates.
    pub members: Members,
}

#[derive(Default)]
pub(crate) struct Waiting {
    triples: Vec<Delivery<Vec<Entry>>>,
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
            let withheld = triples.take(Address::Everyone).into();
            let both = triples.by_partition().zip(products.by_partition());
            let mut by_partition =
                Vec::from_iter(both.map(|((_, triples), (_, products))| Waiting { triples, products }));
            // They are opened from the end. What was loaded comes in order, and then needs no sorting.
            by_partition.iter_mut().for_each(|waiting| waiting.triples.reverse());
            Self { by_partition, withheld, members: Members::default() }
        })
    }

    pub fn none(store: &Store) -> Self {
        let by_partition = store.stored().map(|_| Waiting::default()).collect();
        Self { by_partition, withheld: Waiting::default(), members: Members::default() }
    }

    pub fn with(mut self, other: Self) -> Self {
        self.append(other);
        self
    }

    pub fn append(&mut self, other: Self) {
        let own = self.by_partition.iter_mut().chain([&mut self.withheld]);
        for (own, other) in own.zip(other.by_partition.into_iter().chain([other.withheld])) {
            own.triples.extend(other.triples);
            own.products.extend(other.products);
        }
        self.members.append(other.members);
    }

    /// Drops the duplicates among derived candidates, and the known triples unless it `keeps_known`. Returns how many are left.
    pub fn reduce(
        &mut self,
        store: &Store,
        keeps_known: bool,
        exchange: &mut Exchange,
        work: &mut u64,
    ) -> usize {
        let lists = self.by_partition.iter_mut().zip(store.partitions.iter().map(Some));
        let mut left = 0;
        for (waiting, stored) in lists.chain([(&mut self.withheld, None)]) {
            let mut unreduced = mem::take(waiting);
            while !unreduced.is_empty() {
                let mut portion = unreduced.take_portion(exchange);
                if let Some(stored) = stored.filter(|_| !keeps_known) {
                    let mut found = stored.find(&portion.entries).into_iter();
                    portion.entries.retain(|_| !found.next().flatten().is_some_and(Flags::is_live));
                }
                portion.entries.shrink_to_fit();
                (left, *work) = (left + portion.entries.len(), *work + portion.work);
                waiting.triples.push(exchange.keep(portion.entries));
            }
        }
        left
    }
}

impl From<Vec<Delivery<Vec<Entry>>>> for Waiting {
    fn from(triples: Vec<Delivery<Vec<Entry>>>) -> Self {
        Self { triples, products: Vec::new() }
    }
}

impl Waiting {
    pub fn is_empty(&self) -> bool {
        self.triples.is_empty() && self.products.is_empty()
    }

    /// Opens as many messages as the budget allows.
    pub fn take_portion(&mut self, exchange: &Exchange) -> Portion {
        let (partitions, room) = (exchange.execution.owners.len(), exchange.budget.sorted_entries);
        let (mut opened, mut unexpanded) = (Vec::new(), 0);
        let expected = self.triples.iter().map(|it| it.items).chain(self.products.iter().map(|it| it.items));
        // Room that is never touched costs nothing, and a list that grows is copied.
        let entries =
            Vec::with_capacity(expected.sum::<usize>().min(4 * UNCONSOLIDATED_ENTRIES_MAX).min(room));
        let (mut portion, mut distinct) = (Portion { entries, work: 0 }, 0);
        while distinct <= room / 2 {
            if let Some(delivery) = self.triples.pop() {
                let entries = delivery.open();
                portion.work += entries.len() as u64;
                portion.entries.extend(entries);
            } else if let Some(delivery) = self.products.pop() {
                unexpanded += delivery.items;
                portion.work += opened.push_mut(delivery.open()).cells.len() as u64;
            } else {
                break;
            }
            if portion.entries.len() + unexpanded > UNCONSOLIDATED_ENTRIES_MAX.max(2 * distinct).min(room) {
                products::expand(&mut opened, partitions, &mut portion.entries);
                (distinct, unexpanded) = (portion.entries.len(), 0);
            }
        }
        products::expand(&mut opened, partitions, &mut portion.entries);
        portion.work += portion.entries.len() as u64;
        portion
    }
}
