use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fourth::{
    Checkpoint, Chunk, Event, FileId, Guard, Health, History, Holder, JobId, LayoutId, NewChunk, NewFile,
    NodeId, Placement, Profile, PublishedDraft, Purpose, Remaining, Rules, ToDraft, Upload,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    Create {
        nodes: Vec<Profile>,
        rules: Rules,
    },
    Elected {
        term: u64,
    },
    Recovered {
        jobs_skipped: u64,
    },
    ReportLost {
        address: String,
        events: Vec<Event>,
        at_ms: u64,
    },
    PassOver {
        jobs: Vec<JobId>,
        known: Vec<Event>,
    },
    Overridden,
    Join {
        profile: Profile,
    },
    Reclaim {
        profile: Profile,
    },
    Ready {
        holder: Holder,
        missing: Vec<FileId>,
    },
    Silent {
        holder: Holder,
        health: Health,
    },
    Drain {
        node: NodeId,
        draining: bool,
    },
    NoteSpeeds {
        percent: Vec<(NodeId, u16)>,
    },
    Remove {
        node: NodeId,
    },
    SetCopies {
        batch: Option<usize>,
        segment: Option<usize>,
    },
    RaiseCopies {
        answering: Vec<Holder>,
    },
    KeepVersions {
        count: u64,
    },
    SetPartitions {
        count: usize,
    },
    SetTag {
        name: String,
        version: Option<u64>,
        #[serde(default)]
        at_ms: u64,
    },
    Set {
        kind: crate::fourth::api::SettingKind,
        changes: Vec<(String, Option<String>)>,
        at_ms: u64,
    },
    NoteArchive {
        place: String,
        term: u64,
        note: crate::fourth::ArchiveNote,
    },
    OpenScratchDraft {
        job: JobId,
    },
    KeepNamed {
        version: u64,
        until_ms: u64,
    },
    Protect {
        patterns: Vec<String>,
        #[serde(default)]
        at_ms: u64,
    },
    KeepChanges {
        kept_ms: u64,
    },
    SetShapes {
        shapes: crate::fourth::StandingShapes,
        is_restored: bool,
    },
    RecordStep {
        step: std::sync::Arc<crate::fourth::ChangeStep>,
    },
    FreeOldVersions,
    FreeReadVersions,
    FreeLargeSteps {
        before: u64,
    },
    SetRules {
        rules: Rules,
        at_ms: u64,
    },
    RenewRules {
        old: crate::fourth::RulesId,
        rules: Rules,
        at_ms: u64,
    },
    Restore {
        backup: String,
        last_seen: u64,
        history: History,
        parts: Option<JobId>,
        accept_loss: bool,
        keep_lost: bool,
        part: Option<crate::fourth::api::RestorePart>,
        changes: Vec<Event>,
        rules: Option<Rules>,
        at_ms: u64,
    },
    RestorePart {
        job: JobId,
        part: Arc<History>,
    },

    Open {
        owner: Holder,
        purpose: Purpose,
    },
    Close {
        job: JobId,
    },

    SaveBatch {
        job: JobId,
        batch: String,
        upload: Box<Upload>,
    },
    SaveBatches {
        job: JobId,
        pack: NewFile,
        batches: Vec<(String, Upload)>,
    },
    Seal {
        job: JobId,
        seal: crate::fourth::Seal,
    },
    Reopen {
        volume: FileId,
        records: Arc<crate::fourth::Records>,
        all: bool,
    },
    RefillBatch {
        job: JobId,
        batch: String,
        old: Vec<Chunk>,
        new: Vec<NewChunk>,
        is_relabelled: bool,
    },
    Withdraw {
        batch: String,
        if_match: Option<u64>,
    },
    NoteEffect {
        batch: String,
        effect: crate::fourth::api::Effect,
    },

    SaveInDraft {
        draft: ToDraft,
        job: JobId,
        batch: String,
        upload: Box<Upload>,
        request: Option<String>,
    },
    WithdrawInDraft {
        draft: ToDraft,
        batch: String,
    },
    SetRulesInDraft {
        draft: ToDraft,
        rules: Rules,
    },
    StartDraftRun {
        draft: String,
        rebase: bool,
        changes: Option<usize>,
        at_ms: u64,
    },
    CatchUpDraft {
        draft: String,
    },
    PublishDraft {
        job: Option<JobId>,
        draft: PublishedDraft,
        preview: u64,
        at_ms: u64,
    },
    DiscardDraft {
        draft: String,
        id: u64,
        #[serde(default)]
        changes: Option<usize>,
    },
    RestoreInDraft {
        draft: ToDraft,
        job: JobId,
        change: Option<(usize, crate::fourth::DraftChange)>,
        chunks: Vec<NewChunk>,
    },
    RewriteDrafts {
        job: JobId,
        run: u64,
        stamp: u64,
        batches: Vec<(crate::fourth::DraftBatchKey, Vec<Remaining>)>,
    },

    CreateDataset {
        definition: Arc<crate::fourth::DatasetDefinition>,
        at_ms: u64,
    },
    DropDataset {
        name: String,
        at_ms: u64,
    },

    Purge {
        at_ms: u64,
        drop_tags: bool,
        #[serde(default)]
        runs_first: bool,
    },
    NoteKeyedHashes {
        run: u64,
        hashes: Vec<(String, crate::fourth::api::KeyedHash)>,
    },
    RewriteBatches {
        job: JobId,
        run: u64,
        through: u64,
        batches: BTreeMap<String, Vec<Remaining>>,
        volumes: crate::fourth::RewrittenVolumes,
    },
    Erased {
        holder: Holder,
        version: u64,
    },
    Spared {
        holder: Holder,
        version: u64,
    },

    Fetched {
        job: JobId,
        files: Vec<FileId>,
    },
    Lost {
        holder: Holder,
        files: Vec<FileId>,
    },
    Release {
        node: NodeId,
        files: Vec<(FileId, Vec<NodeId>)>,
    },
    Place {
        layout: LayoutId,
        placement: Placement,
    },
    Merge {
        job: JobId,
        merges: Vec<(Vec<FileId>, NewFile)>,
    },

    StartRun {
        rebuild: bool,
        at_ms: u64,
    },
    StartAttempt {
        term: u64,
        run: u64,
        placement: Placement,
        afresh: bool,
        at_ms: u64,
    },
    NextChangeset {
        term: u64,
        attempt: JobId,
        changeset: u32,
    },
    Checkpoint {
        term: u64,
        attempt: JobId,
        checkpoint: Checkpoint,
    },
    TurnToRebuild {
        term: u64,
        attempt: JobId,
    },
    LiftGuard {
        guard: Guard,
    },
    EndAttempt {
        term: u64,
        attempt: JobId,
        reason: String,
    },
    NoteRound {
        attempt: JobId,
        round: u32,
    },
    Publish {
        term: u64,
        attempt: JobId,
        triples: u64,
        details: String,
        at_ms: u64,
    },
    NoteChanges {
        run: u64,
        changes: String,
        contradictions: BTreeMap<String, u64>,
    },
    FailRun {
        term: u64,
        run: u64,
        reason: String,
        at_ms: u64,
    },
    CancelRun {
        run: u64,
        at_ms: u64,
    },
    StopRunaway {
        term: u64,
        attempt: JobId,
        reason: String,
        at_ms: u64,
    },

    InTurn(Vec<Command>),
}

impl Command {
    pub fn term(&self) -> Option<u64> {
        match *self {
            Self::StartAttempt { term, .. }
            | Self::NextChangeset { term, .. }
            | Self::Checkpoint { term, .. }
            | Self::TurnToRebuild { term, .. }
            | Self::EndAttempt { term, .. }
            | Self::Publish { term, .. }
            | Self::FailRun { term, .. }
            | Self::StopRunaway { term, .. } => Some(term),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Node(NodeId),
    Job(JobId),
    Saved { created: bool, triples: u64, version: u64, sequence: u64 },
    Run(u64),
    Changeset(bool),
    Version(u64),
}
