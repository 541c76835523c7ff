use super::*;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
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
    Overridden,
    Join {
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
        copies: Copies,
    },
    KeepVersions {
        count: u64,
    },
    KeepChanges {
        kept_ms: u64,
    },
    RecordStep {
        step: Arc<ChangeStep>,
    },
    FreeOldVersions,
    SetRules {
        rules: Rules,
    },
    Restore {
        backup: String,
        last_seen: u64,
        history: History,
        parts: Option<JobId>,
        accept_loss: bool,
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
        upload: Upload,
    },
    Withdraw {
        batch: String,
        if_match: Option<u64>,
    },
    NoteEffect {
        batch: String,
        effect: Effect,
    },
    Purge {
        at_ms: u64,
    },
    RewriteBatches {
        job: JobId,
        run: u64,
        through: u64,
        batches: BTreeMap<String, Vec<Remaining>>,
    },
    Erased {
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
        files: Vec<FileId>,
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
        attempt: JobId,
        changeset: u32,
    },
    Checkpoint {
        attempt: JobId,
        checkpoint: Checkpoint,
    },
    TurnToRebuild {
        attempt: JobId,
    },
    LiftGuard {
        guard: Guard,
    },
    EndAttempt {
        attempt: JobId,
        last_round: u32,
        reason: String,
    },
    Publish {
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
        run: u64,
        reason: String,
        at_ms: u64,
    },
    CancelRun {
        run: u64,
        at_ms: u64,
    },
    StopRunaway {
        attempt: JobId,
        reason: String,
        at_ms: u64,
    },
    NameCopies {
        batch: Option<usize>,
        segment: Option<usize>,
    },
    RaiseCopies {
        answering: Vec<Holder>,
    },
    SaveBatchAfter {
        job: JobId,
        batch: String,
        upload: Box<Upload>,
        sequence: u64,
    },
    ReleaseChecked {
        node: NodeId,
        files: Vec<(FileId, Vec<NodeId>)>,
    },
    FreeLargeSteps {
        before: u64,
    },
    RestoreWithChanges {
        backup: String,
        last_seen: u64,
        history: History,
        parts: Option<JobId>,
        accept_loss: bool,
        keep_lost: bool,
        changes: Vec<Event>,
        rules: Option<Rules>,
        at_ms: u64,
    },
    PassOver {
        jobs: Vec<JobId>,
        known: Vec<Event>,
    },
    Spared {
        holder: Holder,
        version: u64,
    },
    SetRulesAt {
        rules: Rules,
        at_ms: u64,
    },
    FreeReadVersions,
    Reclaim {
        profile: Profile,
    },
    NoteKeyedHashes {
        run: u64,
        hashes: Vec<(String, KeyedHash)>,
    },
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Done,
    Node(NodeId),
    Job(JobId),
    Saved { created: bool, triples: u64, version: u64, sequence: u64 },
    Run(u64),
    Changeset(bool),
    Version(u64),
}
