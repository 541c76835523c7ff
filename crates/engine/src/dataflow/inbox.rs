//! Messages that have arrived and wait to be worked on: in memory up to a budget, and in a file beyond it.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    marker::PhantomData,
    path::Path,
    rc::{Rc, Weak},
    vec,
};

use tessera_store::{Blocks, Entry};

use super::message::{Address, CHANNEL_BITS, Channel, Item, Message, MessageBody, Payload};
use crate::algorithms::{UNCONSOLIDATED_ENTRIES_MAX, consolidate};

/// A file of messages takes no more once it has this size, and a quarter of the memory for them.
const FILE_BYTES_MIN: u64 = 16 << 20;

/// Decides where a worker keeps each message.
pub(super) struct SpillBuffer<'a> {
    directory: &'a Path,
    memory_bytes_max: usize,
    memory_bytes: Rc<Cell<usize>>,
    /// The newest file for each address, and for what the worker keeps for itself. A file has no name, and goes when the last
    /// message in it has been opened. So it is for messages that will be opened at about the same time.
    files: BTreeMap<Option<Address>, Weak<RefCell<Blocks>>>,
}

impl<'a> SpillBuffer<'a> {
    pub fn new(directory: &'a Path, memory_bytes_max: usize) -> Self {
        Self { directory, memory_bytes_max, memory_bytes: Rc::default(), files: BTreeMap::new() }
    }

    pub fn keep<T>(&mut self, from: usize, items: usize, body: MessageBody) -> Delivery<T> {
        Delivery { from, items, storage: self.store(None, body), payload: PhantomData }
    }

    fn store(&mut self, address: Option<Address>, body: MessageBody) -> Storage {
        let bytes = body.bytes();
        if self.memory_bytes.get() + bytes <= self.memory_bytes_max {
            self.memory_bytes.update(|held| held + bytes);
            return Storage::Memory {
                body,
                _share: Share { bytes, memory_bytes: self.memory_bytes.clone() },
            };
        }
        let newest = self.files.entry(address).or_default();
        let has_room = |file: &Rc<RefCell<Blocks>>| {
            let is_full = file.borrow().bytes() >= FILE_BYTES_MIN.max(self.memory_bytes_max as u64 / 4);
            is_full.then(|| file.borrow_mut().shrink_to_fit()).is_none()
        };
        let file = newest.upgrade().filter(has_room);
        let file = file.unwrap_or_else(|| Rc::new(Blocks::new(Some(self.directory)).into()));
        *newest = Rc::downgrade(&file);
        let block = file.borrow().len();
        file.borrow_mut().push(&body.into_encoded());
        Storage::File { file, block }
    }
}

/// A share of the memory budget, given back when dropped.
struct Share {
    bytes: usize,
    memory_bytes: Rc<Cell<usize>>,
}

impl Drop for Share {
    fn drop(&mut self) {
        self.memory_bytes.update(|held| held - self.bytes);
    }
}

enum Storage {
    Memory { body: MessageBody, _share: Share },
    File { file: Rc<RefCell<Blocks>>, block: usize },
}

/// A message that has not been opened yet.
pub(crate) struct Delivery<T> {
    pub from: usize,
    /// What [`Payload::items`] said before it was encoded.
    pub items: usize,
    storage: Storage,
    payload: PhantomData<T>,
}

impl<T: Payload> Delivery<T> {
    pub fn open(self) -> T {
        match self.storage {
            Storage::Memory { body, .. } => body.open(),
            Storage::File { file, block } => T::decode(&file.borrow().get(block)),
        }
    }
}

/// All that one worker was sent in one exchange. Only [ports](super::Port) read it.
#[derive(Default)]
pub(crate) struct Inbox {
    by_channel: BTreeMap<u32, BTreeMap<Address, Vec<Delivery<()>>>>,
    pub(super) sums: vec::IntoIter<u64>,
    /// The worker's own.
    pub(super) partitions: Rc<[usize]>,
}

impl Inbox {
    pub(super) fn insert(&mut self, from: usize, message: Message, buffer: &mut SpillBuffer) {
        let storage = buffer.store(Some(message.address), message.body);
        let delivery = Delivery { from, items: message.items, storage, payload: PhantomData };
        self.by_channel
            .entry(message.channel)
            .or_default()
            .entry(message.address)
            .or_default()
            .push(delivery);
    }

    pub(super) fn arrivals<P>(&mut self, channel: Channel<P>) -> Arrivals<P> {
        let by_address = self.by_channel.remove(&channel.id).unwrap_or_default();
        Arrivals { by_address, partitions: self.partitions.clone(), payload: PhantomData }
    }

    /// Takes out the messages of the rider with this `number`, and the next so many `sums`.
    pub(super) fn take_rider(&mut self, number: u32, sums: usize) -> Self {
        let own = self.by_channel.extract_if(.., |id, _| id >> CHANNEL_BITS == number);
        Self {
            by_channel: own.map(|(id, messages)| (id % (1 << CHANNEL_BITS), messages)).collect(),
            sums: Vec::from_iter(self.sums.by_ref().take(sums)).into_iter(),
            partitions: self.partitions.clone(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.by_channel.is_empty()
    }
}

/// The messages that one worker was sent on one channel, in one exchange.
pub(crate) struct Arrivals<P> {
    by_address: BTreeMap<Address, Vec<Delivery<()>>>,
    partitions: Rc<[usize]>,
    payload: PhantomData<P>,
}

impl<P> Arrivals<P> {
    /// Takes out the messages for one address: by sender, and each sender's in the order in which they were sent.
    pub fn take(&mut self, address: Address) -> Vec<Delivery<P>> {
        let mut deliveries = self.by_address.remove(&address).unwrap_or_default();
        deliveries.sort_by_key(|delivery| delivery.from);
        let typed =
            |Delivery { from, items, storage, .. }| Delivery { from, items, storage, payload: PhantomData };
        deliveries.into_iter().map(typed).collect()
    }

    /// Takes out the messages for each of the worker's partitions, with its index.
    pub fn by_partition(&mut self) -> impl Iterator<Item = (usize, Vec<Delivery<P>>)> {
        let partitions = self.partitions.clone();
        (0..partitions.len())
            .map(move |place| (partitions[place], self.take(Address::Partition(partitions[place]))))
    }
}

impl<T: Item> Arrivals<Vec<T>> {
    /// Takes out the items for one address, in the order of [`Arrivals::take`].
    pub fn take_items(&mut self, address: Address) -> Vec<T> {
        self.take(address).into_iter().flat_map(Delivery::open).collect()
    }

    /// The items for all addresses. Those for everyone come last.
    pub fn into_items(mut self) -> Vec<T> {
        let addresses = Vec::from_iter(self.by_address.keys().copied());
        addresses.into_iter().flat_map(|address| self.take(address)).flat_map(Delivery::open).collect()
    }
}

impl Arrivals<Vec<Entry>> {
    /// Takes out the entries for one address, as `change` makes them: sorted, and one for each triple, with the flags of all
    /// its copies.
    pub fn take_entries(&mut self, address: Address, change: impl Fn(Entry) -> Entry) -> Vec<Entry> {
        let deliveries = self.take(address);
        let expected = deliveries.iter().map(|delivery| delivery.items).sum::<usize>();
        let (mut entries, mut distinct) = (Vec::with_capacity(expected.min(UNCONSOLIDATED_ENTRIES_MAX)), 0);
        for delivery in deliveries {
            entries.extend(delivery.open().into_iter().map(&change));
            if entries.len() > UNCONSOLIDATED_ENTRIES_MAX.max(2 * distinct) {
                consolidate(&mut entries);
                distinct = entries.len();
            }
        }
        consolidate(&mut entries);
        entries
    }
}
