//! Packs terms for their owners. An owner compares and stores them as they come, so this is done once.

use std::mem;

use tessera_rdf::packing::{Cutter, PackedTerms, Packer};
use tessera_store::Layout;

use crate::dataflow::{Address, Channel, Exchange, Payload, decode, encode};

/// Terms that need ids.
pub(super) const TERMS: Channel<PackedTerms> = Channel::new("terms");

/// Only frames and text are compressed. The records are as short as that would make them.
impl Payload for PackedTerms {
    fn bytes(&self) -> usize {
        self.bytes()
    }

    fn encode(&mut self) -> Vec<u8> {
        let mut bytes = mem::take(&mut self.records);
        let records_bytes = bytes.len() as u64;
        bytes.extend(encode(self));
        bytes.extend(records_bytes.to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> Self {
        let parts = bytes.split_last_chunk().and_then(|(rest, records_bytes)| {
            rest.split_at_checked(u64::from_le_bytes(*records_bytes) as usize)
        });
        let (records, rest) = parts.expect("terms as they were encoded");
        Self { records: records.to_vec(), ..decode(rest) }
    }
}

/// The terms that one worker has yet to send, by partition. A list leaves when it has its share of a wave.
pub(super) struct Requests {
    cutter: Option<Cutter>,
    lists: Vec<Packer>,
    list_bytes: usize,
}

impl Requests {
    pub fn new(exchange: &Exchange) -> Self {
        let partitions = exchange.execution.owners.len();
        Self {
            cutter: exchange.execution.tuning.compress_terms.then(Cutter::default),
            lists: (0..partitions).map(|_| Packer::default()).collect(),
            list_bytes: exchange.budget.wave_bytes / partitions,
        }
    }

    /// Sends `term` to its owner, and returns which partition that is.
    #[inline]
    pub fn push(&mut self, term: &[u8], layout: &Layout, exchange: &mut Exchange) -> usize {
        let partition = layout.partition_of(term);
        self.lists[partition].push(self.cutter.as_mut(), term);
        if self.lists[partition].list().bytes() >= self.list_bytes {
            self.send(partition, exchange);
        }
        partition
    }

    /// Sends the rest.
    pub fn finish(mut self, exchange: &mut Exchange) {
        (0..self.lists.len()).for_each(|partition| self.send(partition, exchange));
    }

    #[cold]
    fn send(&mut self, partition: usize, exchange: &mut Exchange) {
        let mut list = mem::take(&mut self.lists[partition]).finish();
        if !list.records.is_empty() {
            list.records.shrink_to_fit();
            list.text.shrink_to_fit();
            exchange.send(TERMS, Address::Partition(partition), list);
        }
    }
}
