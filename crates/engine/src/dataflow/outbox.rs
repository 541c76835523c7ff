//! Collects items into messages, one for each address.

use std::mem;

use super::{Address, Channel, Exchange, Item};

/// Items on their way out through one channel. It is a [port](super::Port) of the present exchange.
///
/// A list leaves when it has its share of a wave. So lists are all of one size however skewed the items are, and need
/// neither to grow nor to be copied.
pub(crate) struct Outbox<T> {
    pub(super) channel: Channel<Vec<T>>,
    /// One list for each partition, and then one for everyone. Empty until the first item comes.
    lists: Vec<Vec<T>>,
    share: usize,
    /// How much memory the items of each list point to. Empty until one does.
    heap_bytes: Vec<usize>,
}

impl<T: Item> Outbox<T> {
    pub fn new(channel: Channel<Vec<T>>, exchange: &Exchange) -> Self {
        let share = exchange.budget.wave_bytes / size_of::<T>() / exchange.execution.owners.len();
        Self { channel, lists: Vec::new(), share, heap_bytes: Vec::new() }
    }

    #[inline]
    pub fn push(&mut self, exchange: &mut Exchange, partition: usize, item: T) {
        let heap_bytes = item.heap_bytes();
        self.append(exchange, partition, |list| list.push(item));
        if heap_bytes > 0 {
            self.heap_bytes.resize(self.lists.len(), 0);
            self.heap_bytes[partition] += heap_bytes;
            if self.heap_bytes[partition] >= self.share * size_of::<T>() {
                self.send(exchange, partition, 0);
            }
        }
    }

    /// Has `add` append some items, which stay together in one message.
    #[inline]
    pub fn append(&mut self, exchange: &mut Exchange, partition: usize, add: impl FnOnce(&mut Vec<T>)) {
        if self.lists.is_empty() {
            self.lists.resize_with(exchange.execution.owners.len() + 1, Vec::new);
        }
        let list = &mut self.lists[partition];
        add(list);
        // It leaves a little early, so that the next append seldom makes it grow.
        if list.len() >= self.share - self.share / 32 {
            self.send(exchange, partition, self.share);
        }
    }

    pub fn push_to(&mut self, exchange: &mut Exchange, to: Address, item: T) {
        let list = if let Address::Partition(index) = to { index } else { exchange.execution.owners.len() };
        self.push(exchange, list, item);
    }

    pub fn push_to_everyone(&mut self, exchange: &mut Exchange, item: T) {
        self.push_to(exchange, Address::Everyone, item);
    }

    /// Whether anything has been pushed.
    pub fn is_used(&self) -> bool {
        !self.lists.is_empty()
    }

    pub fn flush(&mut self, exchange: &mut Exchange) {
        (0..self.lists.len()).for_each(|list| self.send(exchange, list, 0));
    }

    /// Drops what has not been sent. Only a worker that has failed does this.
    pub fn discard(&mut self) {
        self.lists.clear();
    }

    /// Sends a list, and begins the next with `room` for so many items.
    #[cold]
    fn send(&mut self, exchange: &mut Exchange, list: usize, room: usize) {
        let mut items = mem::replace(&mut self.lists[list], Vec::with_capacity(room));
        let address = if list + 1 < self.lists.len() { Address::Partition(list) } else { Address::Everyone };
        if let Some(bytes) = self.heap_bytes.get_mut(list) {
            *bytes = 0;
        }
        if !items.is_empty() {
            items.shrink_to_fit();
            exchange.send(self.channel, address, items);
        }
    }
}

impl Exchange<'_> {
    /// An outbox into which each of `items` has been pushed for its partition.
    #[must_use]
    pub fn outbox_of<T: Item>(
        &mut self,
        channel: Channel<Vec<T>>,
        items: impl IntoIterator<Item = (usize, T)>,
    ) -> Outbox<T> {
        let mut outbox = Outbox::new(channel, self);
        items.into_iter().for_each(|(partition, item)| outbox.push(self, partition, item));
        outbox
    }

    /// Sends all of `items` to every worker. Returns the channel, which is the port that brings them.
    pub fn broadcast<T: Item>(
        &mut self,
        channel: Channel<Vec<T>>,
        items: impl IntoIterator<Item = T>,
    ) -> Channel<Vec<T>> {
        let everyone = self.execution.owners.len();
        self.outbox_of(channel, items.into_iter().map(|item| (everyone, item))).flush(self);
        channel
    }
}

impl<T> Drop for Outbox<T> {
    fn drop(&mut self) {
        assert!(
            self.lists.iter().all(Vec::is_empty) || std::thread::panicking(),
            "{} were left unsent",
            std::any::type_name::<T>()
        );
    }
}
