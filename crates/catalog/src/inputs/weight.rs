//! The memory that the open records take, and whether a node has room for them.

use serde::{Deserialize, Serialize};

use crate::{Batch, Catalog, Refusal};

/// Measured. A voter has the catalog twice, and encodes it for its disk and for other nodes. The history file is read in memory too.
const RECORD_COPIES: u64 = 6;
/// That of a small update. Long records are sealed as soon as they are published.
const RECORD_BYTES: u64 = size_of::<Batch>() as u64 + 384;

/// What a node has to know of a catalog before it takes part.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weight {
    /// Roughly the memory of the open records.
    pub bytes: u64,
    /// The least that any member has for them, or 0 if one has not said.
    pub least_room_bytes: u64,
}

impl Weight {
    /// Refuses a node that has no room for the records, unless it is about as large as a member.
    /// The records may pass their limit a little, and a machine's memory may differ a little after a reboot.
    pub fn check_room(self, room_bytes: u64) -> Result<(), Refusal> {
        let fits = room_bytes >= self.bytes || room_bytes + room_bytes / 8 >= self.least_room_bytes;
        if fits { Ok(()) } else { Err(Refusal::NoRoomForRecords { bytes: self.bytes, room_bytes }) }
    }
}

impl Catalog {
    /// Its weight now.
    pub fn weight(&self) -> Weight {
        let in_drafts: usize = self.draft_batches().map(|(id, batch)| batch.record_bytes(id)).sum();
        let live = self.pending_bytes().max(self.inputs.batches.len() as u64 * RECORD_BYTES);
        let least_room = self.members.nodes().values().map(|node| node.profile.room_bytes).min().flatten();
        Weight { bytes: RECORD_COPIES * (live + in_drafts as u64), least_room_bytes: least_room.unwrap_or(0) }
    }
}
