//! Lists of what belongs to groups, which may be larger than the memory. The owners of the groups' keys take them in as many
//! *buckets* as it takes for each to fit, and all workers have the same number of those.

use std::mem;

use tessera_store::Id;

use crate::{
    algorithms::hash_words,
    dataflow::{Channel, Exchange, Item, Pile, Sum},
};

/// What a group takes while its result is stored, beside the memory that its state points to.
const GROUP_BYTES: usize = 256;
/// That memory is needed so many times: also as a result, as a label of twice the size, and while those are numbered.
const STATE_COPIES: usize = 4;

/// Items by the keys of their groups.
pub(super) struct Keyed<T> {
    pub items: Pile<(Id, T)>,
    /// What working on all of them at once would take. Once they are at their owners, that is for the items of all workers.
    pub bytes: u64,
}

impl<T: Item> Keyed<T> {
    pub fn new() -> Self {
        Self { items: Pile::default(), bytes: 0 }
    }

    pub fn push(&mut self, exchange: &mut Exchange, item: (Id, T)) {
        self.bytes += (GROUP_BYTES + STATE_COPIES * item.heap_bytes()) as u64;
        self.items.push(exchange, item);
    }

    /// Sends each item to the owner of its key, and returns those that have come here.
    pub fn into_owners(self, exchange: &mut Exchange) -> Self {
        let items = self.items.into_items().map(|item| (item.0.partition(), item));
        let outbox = exchange.outbox_of(const { Channel::new("parts of groups") }, items);
        let (arrivals, bytes) = exchange.complete((outbox, Sum(self.bytes)));
        Self { items: arrivals.into_pile(), bytes }
    }

    /// Adds the key of each item to `keys`.
    pub fn list_keys(&mut self, keys: &mut Pile<Id>, exchange: &mut Exchange) {
        for item in mem::take(&mut self.items).into_items() {
            keys.push(exchange, item.0);
            self.items.push(exchange, item);
        }
    }

    pub fn into_buckets(self, buckets: Buckets, exchange: &mut Exchange) -> Vec<Pile<(Id, T)>> {
        buckets.deal(self.items, |&(key, _)| key, exchange)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Buckets {
    count: usize,
    /// How many there are in all, with those that the other buckets of an earlier division are likely to have.
    pub total: usize,
}

impl Buckets {
    pub const WHOLE: Self = Self { count: 1, total: 1 };

    /// Divides one of these, whose groups take so many `bytes` on all workers together. Takes an exchange unless those are few.
    pub fn divide(self, bytes: u64, exchange: &mut Exchange) -> Self {
        let (execution, mut count) = (exchange.execution, 1);
        if bytes > execution.tuning.wave_bytes as u64 {
            let own = bytes * execution.partitions_of(exchange.index()).count() as u64
                / execution.owners.len() as u64;
            let needed = own.div_ceil(exchange.budget.portion_bytes.max(GROUP_BYTES) as u64);
            count = exchange.all_gather([needed]).into_iter().fold(1, u64::max) as usize;
        }
        Self { count, total: self.total * count }
    }

    pub fn deal<T: Item>(
        self,
        items: Pile<T>,
        key: impl Fn(&T) -> Id,
        exchange: &mut Exchange,
    ) -> Vec<Pile<T>> {
        // A further division has another seed.
        let seed = self.total as u64;
        items.into_buckets(self.count, |item| hash_words(seed, [key(item).bits(), seed]), exchange)
    }
}
