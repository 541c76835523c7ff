//! The exchanges that carry one kind of item. Each sends, waits for all workers, and returns what came.

use super::{Address, Channel, Exchange, Item, Outbox, Votes};

impl Exchange<'_> {
    /// Sends each of `items` to its partition. Returns those for this worker's, partition by partition.
    #[track_caller]
    pub fn shuffle<T: Item>(&mut self, items: impl IntoIterator<Item = (usize, T)>) -> Vec<T> {
        self.shuffle_if_any(items).unwrap_or_default()
    }

    /// The same, or `None` if no worker had an item. So all workers can end a loop by it.
    #[track_caller]
    pub fn shuffle_if_any<T: Item>(&mut self, items: impl IntoIterator<Item = (usize, T)>) -> Option<Vec<T>> {
        self.shuffle_with(|send| items.into_iter().for_each(|(to, item)| send(Address::Partition(to), item)))
    }

    /// The same for the items that `produce` passes to its argument. Those for everyone come last.
    #[track_caller]
    pub fn shuffle_with<T: Item>(
        &mut self,
        produce: impl FnOnce(&mut dyn FnMut(Address, T)),
    ) -> Option<Vec<T>> {
        let channel = const { Channel::new("the only channel") };
        let (mut outbox, mut votes) = (Outbox::new(channel, self), Votes::default());
        produce(&mut |to, item| {
            votes.pending += 1;
            outbox.push_to(self, to, item);
        });
        outbox.flush(self);
        let (mut inbox, votes) = self.barrier(votes);
        (votes.pending > 0).then(|| inbox.take_all(channel))
    }

    /// The `items` of all workers, in the same order on each.
    #[track_caller]
    pub fn all_gather<T: Item>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        self.shuffle_with(|send| items.into_iter().for_each(|item| send(Address::Everyone, item)))
            .unwrap_or_default()
    }
}
