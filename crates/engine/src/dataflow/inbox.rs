//! Messages that have arrived and wait to be worked on: in memory up to a budget, and in a file beyond it.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    marker::PhantomData,
    path::Path,
    rc::{Rc, Weak},
};

use tessera_store::{Blocks, Entry};

use super::message::{Address, Channel, Item, Message, MessageBody, Payload};
use crate::algorithms::{UNCONSOLIDATED_ENTRIES_MAX, consolidate};

/// Decides where a worker keeps each message.
pub(super) struct SpillBuffer<'a> {
    directory: &'a Path,
    memory_bytes_max: usize,
    memory_bytes: Rc<Cell<usize>>,
    /// A nameless file, which goes when the last message in it has been opened.
    file: Weak<RefCell<Blocks>>,
}

impl<'a> SpillBuffer<'a> {
    pub fn new(directory: &'a Path, memory_bytes_max: usize) -> Self {
        Self { directory, memory_bytes_max, memory_bytes: Rc::default(), file: Weak::new() }
    }

    pub fn keep<T>(&mut self, from: usize, items: usize, body: MessageBody) -> Delivery<T> {
        Delivery { from, items, storage: self.store(body), payload: PhantomData }
    }

    fn store(&mut self, body: MessageBody) -> Storage {
        let bytes = body.bytes();
        if self.memory_bytes.get() + bytes <= self.memory_bytes_max {
            self.memory_bytes.update(|held| held + bytes);
            return Storage::Memory {
                body,
                _share: Share { bytes, memory_bytes: self.memory_bytes.clone() },
            };
        }
        let file = self.file.upgrade().unwrap_or_else(|| Rc::new(Blocks::new(Some(self.directory)).into()));
        self.file = Rc::downgrade(&file);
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

/// What one worker was sent.
#[derive(Default)]
pub(crate) struct Inbox(BTreeMap<(u32, Address), Vec<Delivery<()>>>);

impl Inbox {
    pub(super) fn insert(&mut self, from: usize, message: Message, buffer: &mut SpillBuffer) {
        self.0.entry((message.channel, message.address)).or_default().push(buffer.keep(
            from,
            message.items,
            message.body,
        ));
    }

    /// Takes out messages by sender, and each sender's in the order in which they were sent.
    pub fn take<T>(&mut self, channel: Channel<T>, address: Address) -> Vec<Delivery<T>> {
        let mut deliveries = self.0.remove(&(channel.id, address)).unwrap_or_default();
        deliveries.sort_by_key(|delivery| delivery.from);
        let typed =
            |Delivery { from, items, storage, .. }| Delivery { from, items, storage, payload: PhantomData };
        deliveries.into_iter().map(typed).collect()
    }

    /// Takes out the items for one address, in the order of [`Inbox::take`].
    pub fn take_items<T: Item>(&mut self, channel: Channel<Vec<T>>, address: Address) -> Vec<T> {
        self.take(channel, address).into_iter().flat_map(Delivery::open).collect()
    }

    /// Takes out the items for all addresses.
    pub fn take_all<T: Item>(&mut self, channel: Channel<Vec<T>>) -> Vec<T> {
        let addresses: Vec<_> = self.0.keys().filter(|key| key.0 == channel.id).map(|key| key.1).collect();
        addresses.into_iter().flat_map(|address| self.take_items(channel, address)).collect()
    }

    /// Takes out entries: sorted, and one for each triple, with the flags of all its copies.
    pub fn take_entries(&mut self, channel: Channel<Vec<Entry>>, address: Address) -> Vec<Entry> {
        let deliveries = self.take(channel, address);
        let expected = deliveries.iter().map(|delivery| delivery.items).sum::<usize>();
        let (mut entries, mut distinct) = (Vec::with_capacity(expected.min(UNCONSOLIDATED_ENTRIES_MAX)), 0);
        for delivery in deliveries {
            entries.extend(delivery.open());
            if entries.len() > UNCONSOLIDATED_ENTRIES_MAX.max(2 * distinct) {
                consolidate(&mut entries);
                distinct = entries.len();
            }
        }
        consolidate(&mut entries);
        entries
    }

    /// Whether a message waits on `channel` for any address.
    pub fn has<T>(&self, channel: Channel<T>) -> bool {
        self.0.keys().any(|key| key.0 == channel.id)
    }
}
