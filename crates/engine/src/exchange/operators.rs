//! The exchanges that carry one kind of item. Each sends, waits for all workers, and returns what came.

use super::{Address, Channel, Exchange, Item, Outbox};

impl Exchange<'_> {
    /// Sends each of `items` to its partition, and returns those for this worker's, partition by partition.
    #[track_caller]
    pub fn shuffle<T: Item>(&mut self, items: impl IntoIterator<Item = (usize, T)>) -> Vec<T> {
        self.shuffle_with(|send| items.into_iter().for_each(|(partition, item)| send(partition, item)))
    }

    /// The same for the items that `produce` passes to its argument.
    #[track_caller]
    pub fn shuffle_with<T: Item>(&mut self, produce: impl FnOnce(&mut dyn FnMut(usize, T))) -> Vec<T> {
        let mut outbox = Outbox::new(only_channel(), self);
        produce(&mut |partition, item| outbox.push(self, partition, item));
        outbox.flush(self);
        self.receive_all().take_all(only_channel())
    }

    /// The `items` of all workers, in the same order on each.
    #[track_caller]
    pub fn all_gather<T: Item>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        self.broadcast(only_channel(), items);
        self.receive_all().take_items(only_channel(), Address::Everyone)
    }
}

const fn only_channel<T>() -> Channel<Vec<T>> {
    Channel::new("the only channel")
}
