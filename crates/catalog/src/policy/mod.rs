//! Decisions that follow from the catalog alone. They affect speed and balance, never safety: whatever
//! they lead to is proposed as a command, which the catalog may refuse.

mod backups;
mod copysets;
mod keepers;
mod partners;
mod patience;
mod placement;
mod primaries;
mod repair;
mod room;
mod shares;
mod speeds;
mod voters;

pub use copysets::chunk_holders;
pub(crate) use copysets::is_staying;
pub(crate) use keepers::keepers;
pub use keepers::{Crew, is_due_to_fetch};
pub use patience::{SILENCE_MAX, is_given_up};
pub use placement::{next_attempt, place, rebalance};
pub use repair::{Repair, Watch, repair_time, spare_on_leaving};
pub use room::{Room, Shortage};
pub use speeds::{Effort, median, note_present_speeds, note_speeds};
pub(crate) use speeds::{capacities, measured_speeds};
pub use voters::{keeps_quorum_without, voters};

use crate::NodeId;

/// A fixed pseudo-random rank, so that different keys prefer different nodes.
fn rank(key: u64, node: NodeId) -> u64 {
    let bytes = [key.to_le_bytes(), u64::from(node.0).to_le_bytes()];
    xxhash_rust::xxh3::xxh3_64(bytes.as_flattened())
}
