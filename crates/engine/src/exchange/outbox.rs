//! Collects items into messages, one for each address.

use std::mem;

use super::{Address, Channel, Exchange, Item};

/// Items on their way out through one channel. It must be flushed before the next barrier.
pub(crate) struct Outbox<T> {
    channel: Channel<Vec<T>>,
    /// One list for each partition, and then one for everyone. Empty until the first item comes.
    lists: Vec<Vec<T>>,
    held: usize,
    held_max: usize,
}

impl<T: Item> Outbox<T> {
    pub fn new(channel: Channel<Vec<T>>, exchange: &Exchange) -> Self {
        Self { channel, lists: Vec::new(), held: 0, held_max: exchange.budget.wave_bytes / size_of::<T>() }
    }

    #[inline]
    pub fn push(&mut self, exchange: &mut Exchange, partition: usize, item: T) {
        if self.lists.is_empty() {
            self.lists.resize_with(exchange.job.owners.len() + 1, Vec::new);
        }
        self.lists[partition].push(item);
        self.held += 1;
        if self.held >= self.held_max {
            self.flush(exchange);
        }
    }

    pub fn push_to_everyone(&mut self, exchange: &mut Exchange, item: T) {
        self.push(exchange, exchange.job.owners.len(), item);
    }

    #[cold]
    pub fn flush(&mut self, exchange: &mut Exchange) {
        let partitions = exchange.job.owners.len();
        let addresses = (0..partitions).map(Address::Partition).chain([Address::Everyone]);
        for (address, items) in addresses.zip(&mut self.lists).filter(|(_, items)| !items.is_empty()) {
            exchange.send(self.channel, address, hand_over(items, self.held_max / partitions));
        }
        self.held = 0;
    }
}

impl Exchange<'_> {
    /// Sends each of `items` to its partition.
    pub fn send_each<T: Item>(
        &mut self,
        channel: Channel<Vec<T>>,
        items: impl IntoIterator<Item = (usize, T)>,
    ) {
        let mut outbox = Outbox::new(channel, self);
        items.into_iter().for_each(|(partition, item)| outbox.push(self, partition, item));
        outbox.flush(self);
    }

    /// Sends all of `items` to every worker.
    pub fn broadcast<T: Item>(&mut self, channel: Channel<Vec<T>>, items: impl IntoIterator<Item = T>) {
        let everyone = self.job.owners.len();
        self.send_each(channel, items.into_iter().map(|item| (everyone, item)));
    }
}

/// Empties a buffer that is usually filled to `share`. A copy takes no more memory than it needs, and the buffer
/// need not grow again. But one that has grown far beyond its share must not be kept.
pub(crate) fn hand_over<T: Copy>(buffer: &mut Vec<T>, share: usize) -> Vec<T> {
    if buffer.capacity() > 4 * share {
        buffer.shrink_to_fit();
        return mem::take(buffer);
    }
    let contents = buffer.clone();
    buffer.clear();
    contents
}

impl<T> Drop for Outbox<T> {
    fn drop(&mut self) {
        assert!(
            self.held == 0 || std::thread::panicking(),
            "{} were left unsent",
            std::any::type_name::<T>()
        );
    }
}
