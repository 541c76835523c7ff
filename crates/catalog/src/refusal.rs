//! Why the catalog said no. A refused command changes nothing.

use serde::{Deserialize, Serialize};

use crate::{FileId, JobId, NodeId};

/// Why a command was refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("the cluster has not been created yet; run `tessera init`")]
    NotCreated,
    #[error("the cluster exists already")]
    AlreadyCreated,
    #[error("there is no node {0}")]
    UnknownNode(NodeId),
    #[error("this disk was removed from the cluster; empty it to join as a new node")]
    Removed,
    #[error("node {0} is running on this data directory, or on a copy of it; stop it, or use an empty one")]
    DiskInUse(NodeId),
    #[error("node {0} is down or has restarted")]
    NodeLost(NodeId),
    #[error("node {0} still holds data, and can go only once it is drained")]
    NotDrained(NodeId),
    #[error("only {machines} machines would be left for {copies} copies")]
    TooFewMachines { machines: usize, copies: usize },
    #[error(
        "nothing was saved, as another sender of this release differs from this one in its {0}. Send all parts alike, under a new id"
    )]
    OtherParts(String),
    #[error("{0} releases are waiting for parts already. `tessera sources` lists them")]
    TooManyParted(usize),
    #[error("job {0} is closed")]
    Closed(JobId),
    #[error("the attempt or its coordinator has been superseded")]
    Superseded,
    #[error("a run is finishing its version; wait for it, or stop it with `tessera run --cancel`")]
    Sealed,
    #[error("the run has been set back already, and is to publish first")]
    Guarded,
    #[error("changes that may take facts away wait until the purge has published")]
    Purging,
    #[error(
        "batch {0} is from before a purge, and can no longer be withdrawn; delete its triples with a patch"
    )]
    Purged(String),
    #[error(
        "release {0} can no longer be withdrawn, since later ones have followed it; send the release that you want as a new one"
    )]
    Folded(String),
    #[error(
        "a purge waits for the lost batch {0}; to withdraw that, first stop the purge with `tessera run --cancel`"
    )]
    PurgeNeeds(String),
    #[error(
        "only the latest release of a source can be withdrawn, and {batch} is not that: withdraw {later} first"
    )]
    RestedOn { batch: String, later: String },
    #[error("node {0} has yet to erase what was purged")]
    NotErased(NodeId),
    #[error("batch {0} was saved before with other content")]
    Conflict(String),
    #[error(
        "batch {batch} is in draft {draft}, and an id lives in one place. Publish or discard that draft, or send this under another id"
    )]
    InDraft { batch: String, draft: String },
    #[error("version {0} is not the latest with every saved batch and withdrawal")]
    Changed(u64),
    #[error("nothing was saved, as an import is no longer held for this release. Send them again")]
    NotHeld,
    #[error("there is no batch {0}")]
    UnknownBatch(String),
    #[error("version {0} is not kept")]
    VersionDropped(u64),
    #[error("part of version {0} is lost, and a later version takes its place")]
    VersionLost(u64),
    #[error("a restore has not finished; if it was interrupted, run `tessera restore` again")]
    Restoring,
    #[error("only an empty cluster can be restored into")]
    NotEmpty,
    #[error("this cluster's restore is of backup {backup}, with version {last_seen} as the last seen")]
    OtherRestore { backup: String, last_seen: u64 },
    #[error(
        "the cluster has lost {lost}, which is on the disk of {nodes}; take it back with `tessera salvage` and `tessera restore`"
    )]
    LostHistory { lost: String, nodes: String },
    #[error(
        "the cluster has lost {lost}, which is in its archive; take it back with `tessera restore {place}`"
    )]
    ArchiveAhead { lost: String, place: String },
    #[error("the cluster has restarted, and is being compared with its archive in {0}")]
    ComparingArchive(String),
    #[error(
        "each change must reach two zones; start a node in zone {0}, or drain all its nodes to go on without it"
    )]
    ZoneAway(String),
    #[error("the cluster would still lack {0}; salvage from more disks, or say --accept-data-loss")]
    StillLost(String),
    #[error(
        "the disk of {0} has a cluster's batches; get them out with `tessera salvage`, and then empty it"
    )]
    HasBatches(String),
    #[error("no run is in progress")]
    NoRun,
    #[error("no report of run {0}")]
    UnknownRun(u64),
    #[error("run {run} has published version {version} already")]
    Published { run: u64, version: u64 },
    #[error("an attempt is using these partitions")]
    Busy,
    #[error("file {0} is short of copies")]
    ShortOfCopies(FileId),
    #[error("partition {0} is short of whole copies")]
    PartitionShortOfCopies(u32),
    #[error("the closure omits the saved batch {0}")]
    OmitsBatch(String),
    #[error("the closure ignores a withdrawal or a change of rules")]
    Outdated,
    #[error("the attempt has not reached its last fixpoint")]
    Unfinished,
    #[error("the command makes no sense: {0}")]
    Invalid(String),
    #[error(
        "{0} is its cluster's only voter, and a node that joins it must be one of its seeds; start one, or restart it with more --seeds"
    )]
    ClusterOfOne(String),
    #[error(
        "without node {0}, only half of the voters or fewer would be up; start or remove those that are down first"
    )]
    NeededForQuorum(NodeId),
    #[error(
        "the restore has published version {0} under other rules; change them with `tessera admin rules`"
    )]
    RestoredUnderOtherRules(u64),
    #[error(
        "the lost batch {lost} would undo or join {by}, which has since replaced its graph and been purged; say --accept-data-loss to restore such batches as withdrawn"
    )]
    ReplacedSince { lost: String, by: String },
    #[error(
        "release {by} has only what changed in a head without the lost {lost}; say --accept-data-loss to leave such changes out, and then send that source's latest release if it was among them"
    )]
    ComparedWithout { lost: String, by: String },
    #[error(
        "the lost release {lost} has only what changed since {base}, which the cluster has withdrawn; say --accept-data-loss to restore such releases as withdrawn, and then send that source's latest release"
    )]
    BaseWithdrawn { lost: String, base: String },
    #[error(
        "release {by} was saved as the first of its source, and so ends lost corrections such as {lost}; say --accept-data-loss to go on, and then repeat those under new ids"
    )]
    EndsCorrection { lost: String, by: String },
    #[error(
        "release {by} was saved since the fork, and may have rows that the lost correction {lost} had deleted and purged; say --keep-lost-batches to go on, and then repeat such corrections under new ids"
    )]
    MaskedBefore { lost: String, by: String },
    #[error(
        "to repeat a lost purge would destroy the tagged versions {0}, which no backup has; keep a copy of the disks if you need those, and say --accept-data-loss to go on"
    )]
    DropsTags(String),
    #[error(
        "the backup has both sides of a forked history, and the other side has withdrawn, folded or purged what release {0} has to follow; salvage from the disks of one side"
    )]
    TwoHeads(String),
    #[error("a later request of an operator, or a new leader, has ended this request's turn")]
    TurnIsOver,
    #[error(
        "the lost batch {lost} may hold triples that {by} has since removed, and a purge has erased which those were; say --accept-data-loss to restore such batches as withdrawn, or --keep-lost-batches to take them as they are"
    )]
    RemovedSince { lost: String, by: String },
    #[error(
        "the backup has both sides of a forked history, one of which may hold triples that {0} has removed on the other, and a purge has erased which those were; salvage from the disks of one side, or say --keep-lost-batches to take both as they are"
    )]
    TwoHistories(String),
    #[error(
        "the backup has both sides of a forked history, and what {0} removes depends on which was the earlier; restore it into the cluster that has lost one, or say --keep-lost-batches to go by the nodes' clocks"
    )]
    TwoOrders(String),
    #[error(
        "both sides of the fork have changed {0}, and only the clocks say that the backup's change was the later; say --accept-data-loss to keep the cluster's, or --keep-lost-batches to take the backup's"
    )]
    ChangedOnBothSides(String),
    #[error(
        "the backup has both sides of a forked history, and each has changed {0}; salvage one side only, or say --keep-lost-batches to go by the nodes' clocks"
    )]
    TwoValues(String),
    #[error(
        "one side of the fork has withdrawn {0}, and the other has purged what that had removed; say --accept-data-loss to go without the lost one of those changes, or --keep-lost-batches to have neither the batch nor what it removed"
    )]
    WithdrawnAndPurged(String),
    #[error(
        "the lost batch {0} may name a term that has since been erased or blocked; say --accept-data-loss to restore such batches as withdrawn, or --keep-lost-batches to take them as they are, and then erase again"
    )]
    ErasedSince(String),
    #[error(
        "the batch {0} was saved since the fork, and may name a term that the lost history has erased or blocked; say --keep-lost-batches to go on, and then erase again"
    )]
    ErasedBefore(String),
    #[error(
        "the lost batch {0} has removed triples from a draft that has since ended, and a purge has erased which those were; say --keep-lost-batches to take it as it is, and then repeat it"
    )]
    PurgedInEndedDraft(String),
    #[error("a cluster that has lost history takes a backup only as a whole")]
    NeedsWholeHistory,
    #[error("there is no draft {0}")]
    UnknownDraft(String),
    #[error(
        "nothing was changed, as the rights, protected graphs, blocked terms or shapes have changed meanwhile"
    )]
    GuardsChanged,
    #[error("{0}")]
    Unauthorized(String),
    #[error("{0}")]
    Forbidden(String),
    #[error("there is no dataset {0}")]
    UnknownDataset(String),
    #[error("dataset {0} exists already, with other graphs or rules; drop it first")]
    OtherDataset(String),
    #[error("dataset {name} cannot be read until it is mended, as its run has failed: {reason}")]
    DatasetFailed { name: String, reason: String },
    #[error("there are {0} datasets already; drop one first")]
    TooManyDatasets(usize),
    #[error("there are {0} drafts already; publish or discard one first")]
    TooManyDrafts(usize),
    #[error("nothing was changed, as draft {0} has been discarded since this request first changed it")]
    Discarded(String),
    #[error("a run was cancelled after this request began, and the request does not start it again")]
    Cancelled,
    #[error("all drafts together have at most {0}; publish or discard one first")]
    DraftsFull(String),
    #[error("there is another draft {0}")]
    OtherDraft(String),
    #[error("there is no tag {0}")]
    UnknownTag(String),
    #[error("{tag} is the tag of version {version}; delete it first, or choose another name")]
    TagInUse { tag: String, version: u64 },
    #[error("the version {version} that had the tag {tag} was lost, or did not come through a restore")]
    TagLost { tag: String, version: u64 },
    #[error(
        "a purge cannot keep these tags, since they have `.srl` rules and no erasure has rebuilt them: {0}. Delete those tags, or say --drop-tags"
    )]
    TagsCannotBeKept(String),
    #[error(
        "a purge cannot keep these tags, since no node can read all of their versions: {0}. Bring back the disks, delete those tags, or say --drop-tags"
    )]
    TagsUnreadable(String),
    #[error(
        "nothing was purged, since these tags keep whatever has been deleted or replaced after their versions: {0}. Say --drop-tags to erase that too, or --keep-tags to erase from them only what `tessera erase` has taken"
    )]
    Tagged(String),
    #[error("a purge is about to drop all versions so far; tag one once it has published")]
    TagDuringPurge,
    #[error("version {0} may have what has since been erased; tag a later one")]
    TagBeforeErasure(u64),
    #[error("draft {0} is being published, and other changes wait for that")]
    Publishing(String),
    #[error("{0}")]
    Several(String),
    #[error(
        "no node can read a part of version {0}. It has a tag, and so is kept for when a disk has that part again"
    )]
    VersionUnreadable(u64),
    #[error(
        "the records of the unpublished batches take {} MiB, and this node has {} MiB for them: raise --memory, or first do `tessera run`, and publish or discard large drafts",
        bytes.div_ceil(1 << 20),
        room_bytes >> 20
    )]
    NoRoomForRecords { bytes: u64, room_bytes: u64 },
}

impl Refusal {
    /// Whether the same request from a client may succeed later.
    pub fn retry_may_help(&self) -> bool {
        !matches!(
            self,
            Self::AlreadyCreated
                | Self::UnknownNode(_)
                | Self::Removed
                | Self::TooFewMachines { .. }
                | Self::Conflict(_)
                | Self::InDraft { .. }
                | Self::Purged(_)
                | Self::Folded(_)
                | Self::PurgeNeeds(_)
                | Self::RestedOn { .. }
                | Self::Changed(_)
                | Self::NotHeld
                | Self::OtherParts(_)
                | Self::TooManyParted(_)
                | Self::UnknownBatch(_)
                | Self::UnknownRun(_)
                | Self::UnknownDraft(_)
                | Self::Unauthorized(_)
                | Self::Forbidden(_)
                | Self::UnknownDataset(_)
                | Self::OtherDataset(_)
                | Self::TooManyDatasets(_)
                | Self::TooManyDrafts(_)
                | Self::Discarded(_)
                | Self::Cancelled
                | Self::DraftsFull(_)
                | Self::OtherDraft(_)
                | Self::UnknownTag(_)
                | Self::TagInUse { .. }
                | Self::TagLost { .. }
                | Self::TagsCannotBeKept(_)
                | Self::Tagged(_)
                | Self::TagDuringPurge
                | Self::TagBeforeErasure(_)
                | Self::Published { .. }
                | Self::VersionDropped(_)
                | Self::NotEmpty
                | Self::OtherRestore { .. }
                | Self::RestoredUnderOtherRules(_)
                | Self::StillLost(_)
                | Self::ReplacedSince { .. }
                | Self::ComparedWithout { .. }
                | Self::BaseWithdrawn { .. }
                | Self::EndsCorrection { .. }
                | Self::MaskedBefore { .. }
                | Self::DropsTags(_)
                | Self::TwoHeads(_)
                | Self::RemovedSince { .. }
                | Self::TwoHistories(_)
                | Self::TwoOrders(_)
                | Self::ChangedOnBothSides(_)
                | Self::TwoValues(_)
                | Self::ErasedSince(_)
                | Self::ErasedBefore(_)
                | Self::PurgedInEndedDraft(_)
                | Self::WithdrawnAndPurged(_)
                | Self::NeedsWholeHistory
                | Self::Several(_)
                | Self::NoRoomForRecords { .. }
                | Self::HasBatches(_)
                | Self::Invalid(_)
        )
    }
}

/// Refuses a command that only a bug could have sent.
pub(crate) fn require(condition: bool, expected: &str) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(Refusal::Invalid(format!("expected {expected}"))) }
}
