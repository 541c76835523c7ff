//! What can happen to the members.

use serde::{Deserialize, Serialize};

use crate::{Catalog, FileId, Health, Holder, NodeId, Outcome, Profile, Refusal};

/// A request to change the [`Members`](crate::Members). [`Command`](crate::Command) says what holds for all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "fields are explained with their command")]
pub enum MemberCommand {
    /// A process has started. Its node is down until it has checked its files. Yields [`Outcome::Node`].
    Join { profile: Profile },
    /// [`Join`](Self::Join) of a process at an address that its disk has left. It takes its place back from a copy of that disk,
    /// if the copy is at another member's address. Yields [`Outcome::Node`].
    Reclaim { profile: Profile },
    /// A node has caught up and checked its files, and has all but the `missing` ones.
    Ready { holder: Holder, missing: Vec<FileId> },
    /// The leader no longer hears from a node.
    Silent { holder: Holder, health: Health },
    /// Starts, or calls off, moving all data away from a node.
    Drain { node: NodeId, draining: bool },
    /// Records how quickly these nodes reason, by which they are given work.
    NoteSpeeds { percent: Vec<(NodeId, u16)> },
    /// Says which nodes are [relieved](crate::Members::relieved) from now on.
    Relieve { nodes: std::collections::BTreeMap<NodeId, crate::Shortage> },
    /// Records whether a node's disk may soon have no room for a night.
    NoteRoom { node: NodeId, short: Option<tessera_api::ShortOfRoom> },
    /// Forgets a node whose files all have their copies elsewhere.
    Remove { node: NodeId },
    /// An operator has made the cluster go on from a state that may be older than the last.
    Overridden,
}

impl Catalog {
    pub(crate) fn apply_to_members(&mut self, command: &MemberCommand) -> Result<Outcome, Refusal> {
        use MemberCommand as C;
        match command {
            C::Join { profile } => return self.join(profile).map(Outcome::Node),
            C::Reclaim { profile } => return self.reclaim(profile).map(Outcome::Node),
            C::Ready { holder, missing } => self.ready(*holder, missing)?,
            C::Silent { holder, health } => self.silent(*holder, *health)?,
            C::Drain { node, draining } => self.drain(*node, *draining)?,
            C::NoteSpeeds { percent } => self.note_speeds(percent)?,
            C::Relieve { nodes } => self.members.relieved.clone_from(nodes),
            C::NoteRoom { node, short } => self.node_mut(*node)?.short_of_room = *short,
            C::Remove { node } => self.remove(*node)?,
            C::Overridden => self.overridden()?,
        }
        Ok(Outcome::Done)
    }
}
