//! Collects entries into parcels, one for each address.

use std::mem;

use tessera_store::Entry;

use super::{Address, Body, Channel, Mesh};

/// Entries on their way out through one channel. It must be flushed before the workers meet.
#[derive(Debug)]
pub(crate) struct Outbox {
    channel: Channel,
    by_partition: Vec<Vec<Entry>>,
    for_everyone: Vec<Entry>,
    held: usize,
    held_max: usize,
}

impl Outbox {
    pub fn new(channel: Channel, mesh: &Mesh) -> Self {
        Self {
            channel,
            by_partition: vec![Vec::new(); mesh.job.owners.len()],
            for_everyone: Vec::new(),
            held: 0,
            held_max: mesh.job.budget().wave_bytes / size_of::<Entry>(),
        }
    }

    /// Sends `entry` to the owner of its key.
    #[inline]
    pub fn push(&mut self, mesh: &mut Mesh, entry: Entry) {
        self.push_to(mesh, entry.key().partition(), entry);
    }

    #[inline]
    pub fn push_to(&mut self, mesh: &mut Mesh, partition: usize, entry: Entry) {
        self.by_partition[partition].push(entry);
        self.count_one(mesh);
    }

    pub fn push_to_everyone(&mut self, mesh: &mut Mesh, entry: Entry) {
        self.for_everyone.push(entry);
        self.count_one(mesh);
    }

    #[inline]
    fn count_one(&mut self, mesh: &mut Mesh) {
        self.held += 1;
        if self.held >= self.held_max {
            self.flush(mesh);
        }
    }

    #[cold]
    pub fn flush(&mut self, mesh: &mut Mesh) {
        let partitions = self.by_partition.len();
        let addressed = (0..).map(Address::Partition).zip(&mut self.by_partition);
        for (address, entries) in addressed.chain([(Address::Everyone, &mut self.for_everyone)]) {
            if !entries.is_empty() {
                mesh.send(
                    self.channel,
                    address,
                    0,
                    Body::Entries(hand_over(entries, self.held_max / partitions)),
                );
            }
        }
        self.held = 0;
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

impl Drop for Outbox {
    fn drop(&mut self) {
        assert!(self.held == 0 || std::thread::panicking(), "{:?} were left unsent", self.channel);
    }
}
