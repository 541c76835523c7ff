//! Sends the changes of an operation that has many triples, as nearly all the triples of a large input are.
//!
//! They have one graph and one stamp, so they are dealt, sorted and packed as [single words](tessera_store::Tuples), while they are
//! in the core's cache. The messages are the same as those of any other changes.

use tessera_store::{Entry, Id, Quad, Stamp, TupleLists};

use super::messages::{CHANGES, Changes};
use crate::dataflow::{Address, Exchange};

/// With fewer triples than this for each partition, the blocks would be too short to pack well.
const TRIPLES_PER_PARTITION_MIN: usize = 256;
/// What is packed takes no more than this part of a wave.
const WAVE_PARTS: usize = 8;

pub(super) struct AlikeOutbox {
    /// Room for the next operation.
    unpacked: Option<TupleLists>,
    by_partition: Vec<Changes>,
}

impl AlikeOutbox {
    pub fn new(partitions: usize) -> Self {
        Self { unpacked: None, by_partition: vec![Changes::default(); partitions] }
    }

    /// Whether an operation of so many `triples` should go this way.
    pub fn suits(&self, triples: usize) -> bool {
        triples >= TRIPLES_PER_PARTITION_MIN * self.by_partition.len()
    }

    /// Takes some `triples`, each with its partition, that have one `label`.
    #[inline]
    pub fn push(
        &mut self,
        exchange: &mut Exchange,
        triples: impl Iterator<Item = (usize, Entry)>,
        label: (Id, Stamp),
    ) {
        let (partitions, wave_bytes) = (self.by_partition.len(), exchange.budget.wave_bytes);
        let mut lists = self.unpacked.take().unwrap_or_else(|| TupleLists::new(partitions));
        triples.for_each(|(partition, triple)| _ = lists.push(partition, triple));
        let mut longest = 0;
        for (partition, message) in self.by_partition.iter_mut().enumerate() {
            let mut tuples = lists.take_keeping_room(partition);
            longest = longest.max(tuples.len());
            Quad::pack_alike(&mut tuples, label, &mut message.packed);
            message.count += tuples.len();
            let wave_part = (message.packed.len() * WAVE_PARTS).max(message.count * size_of::<Entry>());
            if wave_part >= wave_bytes / partitions {
                send(message, partition, exchange);
            }
        }
        // Otherwise uneven operations could leave each list with the room for a whole one.
        let is_small = (longest * partitions + WAVE_PARTS * lists.bases()) * size_of::<Entry>() <= wave_bytes;
        self.unpacked = is_small.then_some(lists);
    }

    pub fn finish(mut self, exchange: &mut Exchange) {
        (0..).zip(&mut self.by_partition).for_each(|(partition, message)| send(message, partition, exchange));
    }
}

/// Sends a copy, which takes no more memory than it counts for, and empties the `message`.
fn send(message: &mut Changes, partition: usize, exchange: &mut Exchange) {
    if message.count > 0 {
        exchange.send(CHANGES, Address::Partition(partition), message.clone());
        message.count = 0;
        message.packed.clear();
    }
}
