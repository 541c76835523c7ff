//! What the senders of changes tell the partitions that keep the graphs.

use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id};

use crate::dataflow::{Channel, Payload};

pub(super) const CHANGES: Channel<Changes> = Channel::new("changes to graphs");
/// Stored quads whose subject has just become a hub.
pub(super) const MOVED: Channel<Changes> = Channel::new("moved quads");
/// The representatives of the terms in the changes, as [`Id::ALIAS_OF`] entries.
pub(crate) const ALIASES: Channel<Vec<Entry>> = Channel::new("aliases");
/// Graphs that are cleared, and when.
pub(super) const CLEARINGS: Channel<Vec<(Id, super::net::Clearing)>> = Channel::new("cleared graphs");

/// Additions to graphs and deletions from them, as [`Quad::pack`](tessera_store::Quad::pack) writes them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    pub count: usize,
    #[serde(with = "serde_bytes")]
    pub packed: Vec<u8>,
}

impl Payload for Changes {
    fn bytes(&self) -> usize {
        self.packed.len()
    }

    fn items(&self) -> usize {
        self.count
    }

    /// To compress it too would gain little.
    fn encode(&mut self) -> Vec<u8> {
        [&self.packed[..], &(self.count as u32).to_le_bytes()].concat()
    }

    fn decode(bytes: &[u8]) -> Self {
        let (packed, count) = bytes.split_last_chunk().expect("changes as they were encoded");
        Self { count: u32::from_le_bytes(*count) as usize, packed: packed.to_vec() }
    }
}
