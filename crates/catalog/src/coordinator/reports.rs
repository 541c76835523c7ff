//! What passes between the members of an attempt and its coordinator.

use serde::{Deserialize, Serialize};

use crate::{Bundle, Catalog, Change, Chunk, Loaded, NodeId, Patch, SealedChanges};

/// One member has finished a round, and all that it made is fsynced on its partitions' keepers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Saved {
    /// The member.
    pub member: NodeId,
    /// The round.
    pub round: u32,
    /// Whether the round gets no checkpoint of its own. Nothing of it has been saved, and the next checkpoint includes it.
    pub is_passed_over: bool,
    /// How many of the attempt's changesets it includes.
    pub changesets_taken: u32,
    /// How much it has of the changeset after those, if any.
    pub loaded: Option<Loaded>,
    /// Tells apart the ways to share out what it loaded last. Two leaders may each have given some members their shares, and
    /// done it differently, so that a chunk was loaded twice or never.
    pub sharing: Option<u64>,
    /// Whether nothing is left to derive from those changesets.
    pub fixpoint: bool,
    /// What the engine needs beside the segments.
    pub header: Patch,
    /// Those of the member's partitions that changed.
    pub changes: Vec<Change>,
    /// The segments of its partitions that have no files of their own.
    pub bundle: Option<Bundle>,
    /// The lines that the member's partitions add to the canonical form, at a fixpoint.
    pub lines: u64,
}

impl Saved {
    pub(super) fn agrees_with(&self, other: &Self) -> bool {
        (self.is_passed_over, self.changesets_taken, self.loaded, self.fixpoint, &self.header)
            == (other.is_passed_over, other.changesets_taken, other.loaded, other.fixpoint, &other.header)
    }
}

/// Names a changeset of an attempt, or one portion of it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Portion {
    /// Its number in the attempt.
    pub changeset: u32,
    /// What the attempt's last portion said, if that was of this changeset.
    pub after: Option<Loaded>,
}

impl Portion {
    /// The one after it, given what its [`Share`] says is `loaded` then.
    #[must_use]
    pub fn next(self, loaded: Option<Loaded>) -> Self {
        Self { changeset: self.changeset + u32::from(loaded.is_none()), after: loaded }
    }
}

/// What a member gets of a portion.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "there is one for each portion")]
pub enum Share {
    /// There is such a changeset.
    Chunks {
        /// The chunks to load, which may be none, each with its position in the changeset.
        chunks: Vec<(u32, Chunk)>,
        /// For each batch of the changeset, the position of its first chunk, its sequence number and its band.
        batches: Vec<(u32, u64, tessera_rdf::Band)>,
        /// How many chunks those batches have.
        chunk_count: u32,
        /// The sequence numbers of the batches whose changes are to be forgotten first.
        forgotten: Vec<u64>,
        /// What the member has to [add](super::SealedShare) to all that.
        sealed: SealedChanges,
        /// For [`Saved::sharing`].
        sharing: u64,
        /// If these are of a portion that is not the last: how much of the changeset is loaded after it.
        loaded: Option<Loaded>,
    },
    /// The attempt has had its last changeset.
    Finished,
}

/// Why a member cannot go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`describe` says it")]
pub enum Fault {
    Unreachable(NodeId),
    Full(NodeId),
    Disk(NodeId, String),
    Lacks(String),
    Crashed(String),
    /// Its changeset has taken a triple from its last graph.
    NeedsRebuild,
    /// Nobody is known to be at fault. Mostly this is how a member learns that another has failed.
    Stopped(String),
    /// A rule has met a literal that is too costly to compute with, as it would on any node.
    OverLimit(String),
    /// The rules cannot be read. An earlier release may have accepted them.
    BadRules(String),
    PartitionFull,
}

impl Fault {
    /// Why the run fails, if every other attempt would end in the same way.
    pub(super) fn as_end_of_run(&self) -> Option<String> {
        match self {
            Self::OverLimit(why) => {
                Some(format!("{why}. Delete the triple that is the cause, or change the rules"))
            }
            Self::BadRules(why) => {
                Some(format!("{why}\nMend the rules, and give them to `tessera admin rules`"))
            }
            Self::PartitionFull => Some("the closure has more terms than the most partitions can hold. Withdraw some batches, and purge".to_owned()),
            _ => None,
        }
    }

    /// A sentence about the `member` that has reported it.
    pub fn describe(&self, member: NodeId, catalog: &Catalog) -> String {
        let what = match self {
            Self::Unreachable(node) => format!("cannot reach {}", catalog.name(*node)),
            Self::Full(node) => format!("cannot use the disk of {}: the disk is full", catalog.name(*node)),
            Self::Disk(node, why) => format!("cannot use the disk of {}: {why}", catalog.name(*node)),
            Self::Lacks(why) => format!("lacks a file: {why}"),
            Self::Crashed(why) => format!("lost its reasoning process: {why}"),
            Self::NeedsRebuild => {
                "found that a rebuild is cheaper than the deletion, or is due after an upgrade".to_owned()
            }
            Self::PartitionFull => "has a partition with too many terms".to_owned(),
            Self::Stopped(why) | Self::OverLimit(why) | Self::BadRules(why) => format!("stopped: {why}"),
        };
        format!("{} {what}", catalog.name(member))
    }
}
