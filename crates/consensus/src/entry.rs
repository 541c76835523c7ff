//! What an entry of the Raft log holds, and openraft's types as this crate fills them in.

use std::fmt;
use std::sync::Arc;

use openraft::{Membership, alias};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Command, Outcome, Refusal};

use crate::recovery::{InstanceId, Location};
use crate::system::random;

/// A command that can safely be sent again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proposal {
    pub id: u64,
    /// An index that had been committed before the proposal was first sent.
    pub after: u64,
    pub command: Arc<Command>,
    /// The number of the [guards](crate::guards) that it was checked under, if it is a client's.
    #[serde(default)]
    pub access_changes: Option<u64>,
    /// The last cancellation from before its client's first try.
    #[serde(default)]
    pub last_cancellation: Option<u64>,
    /// If it saves a new batch, a run is started with this time as well.
    #[serde(default)]
    pub runs_at_ms: Option<u64>,
}

impl Proposal {
    pub fn new(after: u64, command: Command) -> Self {
        Self {
            id: random(),
            after,
            command: Arc::new(command),
            access_changes: None,
            last_cancellation: None,
            runs_at_ms: None,
        }
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "proposal {:x}", self.id)
    }
}

/// What became of a proposal. `None` if it came too late to tell whether it is a repetition.
pub type Verdict = Option<Result<Outcome, Refusal>>;

openraft::declare_raft_types!(
    pub Types:
        D = Proposal,
        R = Verdict,
        Node = Location,
        // One leader a term, so that a term can name a coordinator.
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, InstanceId>,
);

pub type Entry = alias::EntryOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type Vote = alias::VoteOf<Types>;

/// Whether a majority of each set of voters is among those that `count`.
pub fn is_quorum(voters: &Membership<InstanceId, Location>, counts: impl Fn(&InstanceId) -> bool) -> bool {
    let sets = voters.get_joint_config();
    !sets.is_empty() && sets.iter().all(|set| 2 * set.iter().filter(|id| counts(id)).count() > set.len())
}

/// Its size once encoded.
pub fn bytes_of(entry: &Entry) -> usize {
    postcard::serialize_with_flavor(entry, postcard::ser_flavors::Size::default()).unwrap_or(0)
}
