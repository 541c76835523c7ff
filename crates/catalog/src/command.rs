//! Everything that can happen to the catalog.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Checkpoint, Chunk, Event, FileId, Guard, Health, History, Holder, JobId, LayoutId, NewChunk, NewFile,
    NodeId, Placement, Profile, PublishedDraft, Purpose, Remaining, Rules, ToDraft, Upload,
};

/// A request to change the catalog. Each yields [`Outcome::Done`] unless it says otherwise.
/// `at_ms` is Unix time, for reports, and for the [number](crate::ChangeOfRules::number) of a change of rules.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "fields are explained with their command")]
pub enum Command {
    /// Creates the cluster, at version 0. The nodes are numbered in this order, from 0.
    Create { nodes: Vec<Profile>, rules: Rules },
    /// A leader has begun its term, and goes on with the attempt of the one before. From now on only its own
    /// [term](Self::term) is accepted.
    Elected { term: u64 },
    /// A new group of voters has taken over, which ends the attempt. It skips so many job ids, drawn at random, so that no file is named like one
    /// from a part of the history that was lost.
    Recovered { jobs_skipped: u64 },
    /// The node at `address` knows of these events. If the catalog lacks any, it waits for a `Restore`.
    ReportLost { address: String, events: Vec<Event>, at_ms: u64 },
    /// A node has chunks of these jobs, from a lost history. Their ids are passed over, so that a restore closes them, and a later purge
    /// covers them. So does the last purge, unless it is among those `known` to that node's history file.
    PassOver { jobs: Vec<JobId>, known: Vec<Event> },
    /// An operator has made the cluster go on from a state that may be older than the last.
    Overridden,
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
    /// Forgets a node whose files all have their copies elsewhere.
    Remove { node: NodeId },
    /// An operator changes the numbers of copies. One that is left out stays as it is, and goes on growing with the machines.
    SetCopies { batch: Option<usize>, segment: Option<usize>, at_ms: u64 },
    /// These processes all answer the leader, so the copies grow to [what their machines allow](crate::Catalog::copies_with).
    RaiseCopies { answering: Vec<Holder> },
    /// An operator changes how many of the latest versions keep their files.
    KeepVersions { count: u64, at_ms: u64 },
    /// An operator says how many partitions a closure gets when it is next built from the batches.
    SetPartitions { count: usize, at_ms: u64 },
    /// Gives a version a tag, which keeps it. Without a version, deletes the tag.
    SetTag {
        name: String,
        version: Option<u64>,
        #[serde(default)]
        at_ms: u64,
    },
    /// Gives [standing settings](crate::Settings) of one kind these values, by their names. `None` removes one.
    Set { kind: tessera_api::SettingKind, changes: Vec<(String, Option<String>)>, at_ms: u64 },
    /// The leader of `term` says how far the archive in `place` has come.
    NoteArchive { place: String, term: u64, note: crate::ArchiveNote },
    /// Gives a job that reads a closure its [scratch draft](crate::scratch_draft), which begins as that closure.
    OpenScratchDraft { job: JobId },
    /// A request has named this version, so no publication before this time drops it.
    KeepNamed { version: u64, until_ms: u64 },
    /// An operator says which graphs are [protected](crate::Protection).
    Protect {
        patterns: Vec<String>,
        #[serde(default)]
        at_ms: u64,
    },
    /// An operator changes how long the changes between versions are kept.
    KeepChanges { kept_ms: u64, at_ms: u64 },
    /// An operator names the place of the archive, in which all nodes have found this `mark`, or none.
    SetArchive { place: Option<String>, mark: Option<String>, at_ms: u64 },
    /// An operator changes the standing shapes.
    SetShapes { shapes: crate::StandingShapes },
    /// Records what changed in the [next step](crate::Catalog::next_step).
    RecordStep { step: std::sync::Arc<crate::ChangeStep> },
    /// A disk needs the room of the versions that only readers and their changes keep.
    FreeOldVersions,
    /// A disk needs the room of the old versions that only readers keep.
    FreeReadVersions,
    /// A disk needs the room of the large steps that start before this version.
    FreeLargeSteps { before: u64 },
    /// Changes the rules from the next version on, which is the [`Outcome::Version`]. Waits for a seal or guard.
    SetRules { rules: Rules, at_ms: u64 },
    /// Makes an empty cluster go on from a backup, above version `last_seen`. Its batches are then awaited.
    /// A cluster that has lost history takes from the backup what it lacks, which must be all unless `accept_loss`.
    /// The versions and batches in the job `parts`, which it closes, belong to the history too.
    /// `changes` are the backup's [changes](crate::Catalog::changes), and any `rules` take the place of its own.
    Restore {
        backup: String,
        last_seen: u64,
        history: Box<History>,
        parts: Option<JobId>,
        accept_loss: bool,
        keep_lost: bool,
        part: Option<tessera_api::RestorePart>,
        changes: Vec<Event>,
        rules: Option<Rules>,
        at_ms: u64,
    },
    /// Adds to the job of a [`Purpose::Restore`] some of a history that is too long for one command.
    RestorePart { job: JobId, part: Arc<History> },

    /// Yields [`Outcome::Job`].
    Open { owner: Holder, purpose: Purpose },
    /// Gives up a job, if it is still open.
    Close { job: JobId },

    /// Records a batch and closes its upload. Yields [`Outcome::Saved`]. Waits for a seal and, unless the batch only
    /// adds, for a guard.
    SaveBatch { job: JobId, batch: String, upload: Box<Upload> },
    /// Records small batches whose chunks share a `pack`, and closes the job. Waits for a seal. A batch that would be refused for any
    /// other reason is passed over.
    SaveBatches { job: JobId, pack: NewFile, batches: Vec<(String, Upload)> },
    /// Takes records out of the catalog, which a new volume holds. Closes the job.
    Seal { job: JobId, seal: crate::Seal },
    /// Moves chunks of lost packs, which have been found elsewhere, to their places in new `packs`.
    Repack { job: JobId, packs: Vec<NewFile>, moves: Vec<(crate::Chunk, crate::Chunk)> },
    /// Brings back these `records` of a volume, so that they can be changed. If they are `all` that it has, its files are freed.
    Reopen { volume: FileId, records: Arc<crate::Records>, all: bool },
    /// Gives a batch `new` chunks in the place of its `old` ones, some of which cannot be read. Closes the job.
    RefillBatch {
        job: JobId,
        batch: String,
        old: Vec<Chunk>,
        new: Vec<NewChunk>,
        rows_hash: [u8; 32],
        is_relabelled: bool,
    },
    /// Leaves a batch out from the [`Outcome::Version`] on. Waits for a seal or guard.
    /// It is refused if a batch or withdrawal is on record that version `if_match` lacks, or a batch after the sequence `if_after`.
    /// The batches `along` go with it, or none does.
    Withdraw { batch: String, along: Vec<String>, if_match: Option<u64>, if_after: Option<u64> },
    /// Records what an update did, so that a retry is told the same.
    NoteEffect { batch: String, effect: tessera_api::Effect },

    /// Creates a draft without changes, unless it exists.
    CreateDraft { draft: ToDraft },
    /// As [`SaveBatch`](Self::SaveBatch), but the batch goes to a draft, and its version is 0. An update that reads brings its `request`.
    SaveInDraft { draft: ToDraft, job: JobId, batch: String, upload: Box<Upload>, request: Option<String> },
    /// Leaves a batch out of a draft's closure, and out of the version that publishes the draft.
    /// With `if_id`, it is for the draft of that id alone, and creates none.
    WithdrawInDraft { draft: ToDraft, batch: String, along: Vec<String>, if_id: Option<u64> },
    /// The same for a change of rules.
    SetRulesInDraft { draft: ToDraft, rules: Rules },
    /// Names the [`Outcome::Run`] that makes a closure of the first so many `changes` of a draft, or of all. It may have ended, or be
    /// waiting for its turn. With `rebase`, the latest version first becomes the draft's base.
    StartDraftRun { draft: String, rebase: bool, changes: Option<usize>, at_ms: u64 },
    /// Makes the latest version the base of a draft, whose next run takes in only the live changes if it can. If not, the
    /// draft loses its closure, and the next one will be able to.
    CatchUpDraft { draft: String },
    /// Cancels the runs of the draft with this name and id, and every publication of it that has begun.
    CancelDraft { draft: String, id: u64, at_ms: u64 },
    /// Opens the scratch draft of a part of a draft, or brings it to the draft's base and changes.
    OpenDraftPart { draft: String, part: crate::DraftPart },
    /// Makes the `preview` the next [`Outcome::Version`], if it has all live changes and then all of the draft's. Closes the job.
    /// If the draft changes datasets, it only starts the [`Outcome::Run`] that publishes the draft once they are ready.
    /// The version and the one before it stay for `kept_ms`, so that there is time to tag it and to see what it changed.
    PublishDraft {
        job: Option<JobId>,
        checker: Option<JobId>,
        draft: PublishedDraft,
        preview: u64,
        kept_ms: u64,
        at_ms: u64,
    },
    /// The `checker` of a publication has found nothing wrong in the [datasets](crate::Catalog::datasets_to_check).
    PassDatasets { checker: JobId, at_ms: u64 },
    /// Forgets the draft of this name and id, unless it has had more than so many `changes`.
    DiscardDraft {
        draft: String,
        id: u64,
        #[serde(default)]
        changes: Option<usize>,
    },
    /// Supplies a batch of a draft that a restore [awaits](crate::Catalog::awaited_in_draft), unless it has come. Closes the job.
    RestoreInDraft { job: JobId, key: String, chunks: Vec<NewChunk> },
    /// Records what the purge of `run` is to leave of those [batches of drafts](crate::Catalog::drafts_to_rewrite) that change. Closes the job.
    RewriteDrafts { job: JobId, run: u64, stamp: u64, batches: Vec<(crate::DraftBatchKey, Vec<Remaining>)> },

    /// Creates a dataset, from the next version on. Waits for a seal.
    CreateDataset { definition: Arc<crate::DatasetDefinition>, at_ms: u64 },
    /// Takes a dataset out of all versions.
    DropDataset { name: String, at_ms: u64 },

    /// Accepts a purge of the batches saved so far, as a run after any that is in progress. Yields [`Outcome::Run`].
    /// It is refused while there are tags, unless it is to `drop_tags` when it publishes.
    /// If there are followers, waiting changes that may delete get a version of their own before it.
    Purge { at_ms: u64, drop_tags: bool },
    /// Somebody has asked for the latest changes, which count as followed until then.
    NoteFollowers { until_ms: u64 },
    /// So much of the followers' grace for this version has passed.
    NoteGrace { version: u64, waited_ms: u64 },
    /// The purge of `run` is about to take rows from these batches, whose records lack a keyed hash.
    NoteKeyedHashes { run: u64, hashes: Vec<(String, tessera_api::KeyedHash)> },
    /// Records what is to remain of those batches up to `through` that change. Closes the job.
    RewriteBatches {
        job: JobId,
        run: u64,
        through: u64,
        batches: BTreeMap<String, Vec<Remaining>>,
        volumes: crate::RewrittenVolumes,
    },
    /// A node's disk has nothing that the purge of this version took away.
    Erased { holder: Holder, version: u64 },
    /// As [`Erased`](Self::Erased), but for chunks that may be the last of a lost batch.
    Spared { holder: Holder, version: u64 },
    /// A node has failed to erase, and tries again.
    CannotErase { holder: Holder, error: String },

    /// The owner of a [`Purpose::Fetch`] has fsynced these of its files. Closes the job.
    Fetched { job: JobId, files: Vec<FileId> },
    /// A node found these of its copies missing or corrupt.
    Lost { holder: Holder, files: Vec<FileId> },
    /// Gives up copies that are not needed. Any that turn out to be needed are passed over. Each file comes with the other holders
    /// that have just read theirs, and only those count.
    Release { node: NodeId, files: Vec<(FileId, Vec<NodeId>)> },
    /// Gives the partitions of a layout new homes, between attempts. Repair then moves the files.
    Place { layout: LayoutId, placement: Placement },
    /// Replaces each list of consecutive segments by its merge, in every version that has it. Closes the job.
    Merge { job: JobId, merges: Vec<(Vec<FileId>, NewFile)> },

    /// Starts a run, or names the one in progress. Yields [`Outcome::Run`].
    StartRun { rebuild: bool, at_ms: u64 },
    /// The leader of `term` starts an attempt, ending any other. It goes on from the run's checkpoint,
    /// or builds from nothing if there is none or `afresh` says so. Yields [`Outcome::Job`].
    StartAttempt { term: u64, run: u64, placement: Placement, afresh: bool, at_ms: u64 },
    /// At the fixpoint of changeset `changeset - 1`: is there a changeset `changeset`? Everyone who asks gets the same
    /// [`Outcome::Changeset`]. The log of batches is sealed with the last changeset, or when there is none.
    NextChangeset { term: u64, attempt: JobId, changeset: u32 },
    /// Records the state after a round.
    Checkpoint { term: u64, attempt: JobId, checkpoint: Checkpoint },
    /// A changeset has taken a triple from its last graph. Ends the attempt, and has the next one build from nothing.
    TurnToRebuild { term: u64, attempt: JobId },
    /// Lets deletions, withdrawals and changes of rules set the run back again, if this guard is still on it.
    LiftGuard { guard: Guard },
    /// Ends an attempt, lifting its seal.
    EndAttempt { term: u64, attempt: JobId, reason: String },
    /// Adds to the report of an attempt, open or not, that it got as far as this round.
    NoteRound { attempt: JobId, round: u32 },
    /// Makes the last checkpoint the next [`Outcome::Version`], or else the closure of its draft. `triples` counts the canonical form;
    /// `details` is JSON for the run's report.
    Publish { term: u64, attempt: JobId, triples: u64, details: String, at_ms: u64 },
    /// Adds to a run's report what it changed, as JSON.
    NoteChanges { run: u64, changes: String, contradictions: BTreeMap<String, u64> },
    /// Gives up a run that retrying cannot help.
    FailRun { term: u64, run: u64, reason: String, at_ms: u64 },
    /// Ends a run at any stage, unless it has published. One that has ended otherwise stays as it is.
    CancelRun { run: u64, at_ms: u64 },
    /// Ends the run of this attempt, which is about to fill the disks.
    StopRunaway { term: u64, attempt: JobId, reason: String, at_ms: u64 },

    /// Applies commands in turn for the price of one commit, until one is refused. It yields what the last that was accepted does,
    /// and is refused only if the first is. Each must be safe to apply late.
    InTurn(Vec<Command>),

    /// A partition is full of terms. Ends the attempt, and has the next one build from the batches, in at least twice as many partitions.
    DoublePartitions { term: u64, attempt: JobId },
}

impl Command {
    /// The term of the coordinator that sends it, if it decides anything about an attempt. It is refused in any other term.
    pub fn term(&self) -> Option<u64> {
        match *self {
            Self::StartAttempt { term, .. }
            | Self::NextChangeset { term, .. }
            | Self::Checkpoint { term, .. }
            | Self::TurnToRebuild { term, .. }
            | Self::DoublePartitions { term, .. }
            | Self::EndAttempt { term, .. }
            | Self::Publish { term, .. }
            | Self::FailRun { term, .. }
            | Self::StopRunaway { term, .. } => Some(term),
            _ => None,
        }
    }

    /// The time, if it ends a run that has not finished.
    pub(crate) fn end_of_run_ms(&self) -> Option<u64> {
        match *self {
            Self::FailRun { at_ms, .. } | Self::StopRunaway { at_ms, .. } => Some(at_ms),
            _ => None,
        }
    }

    /// Whether it brings changes or text for a report, which may quote terms.
    pub fn may_quote_terms(&self) -> bool {
        if let Self::InTurn(commands) = self {
            return commands.iter().any(Self::may_quote_terms);
        }
        matches!(
            self,
            Self::RecordStep { .. }
                | Self::Reopen { .. }
                | Self::Publish { .. }
                | Self::NoteChanges { .. }
                | Self::EndAttempt { .. }
                | Self::FailRun { .. }
                | Self::StopRunaway { .. }
        )
    }
}

/// What an accepted command yields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Nothing more to say.
    Done,
    /// The node that joined.
    Node(NodeId),
    /// The job or attempt that was opened.
    Job(JobId),
    /// The batch is saved.
    Saved {
        /// False if it had been saved before, with the same content.
        created: bool,
        /// How many triples it has.
        triples: u64,
        /// The first version that holds it.
        version: u64,
        /// Its place in the order of batches.
        sequence: u64,
    },
    /// The run in progress.
    Run(u64),
    /// Whether there is the changeset that was asked for. If not, the attempt has had its last.
    Changeset(bool),
    /// The version that was published, or the first in which the command has effect.
    Version(u64),
}
