//! The JSON bodies of the HTTP API, shared by the node and its clients.
//!
//! Scripts outside the project read these names: add to them, but never rename or remove one.

mod backup;
mod batches;
mod changes;
mod corrections;
mod datasets;
mod drafts;
mod expectation;
mod forks;
mod leads;
mod names;
mod notes;
mod owning;
mod patterns;
mod prefixes;
mod quads;
mod queries;
mod releases;
mod run;
mod settings;
mod source;
mod status;

pub use backup::{History, PastBatch, PastPurge, PastShapes, PastVersion, Restore, RestorePart, RuleChange};
pub use batches::{
    Batch, BatchKind, Effect, Folded, Graphs, ListedBatch, ListedGraph, Mentions, Purged, UploadLoad,
    Withdrawal, Written,
};
pub use changes::{
    Changes, Clique, Contradictions, IgnoredConstruct, LayerNotes, PatchForm, PredicateChange, Unconcluded,
};
pub use corrections::{CorrectedRow, Correction, CorrectionState, Corrections, NewConflicts, StateCounts};
pub use datasets::{Dataset, NewDataset};
pub use drafts::{Draft, DraftChange, PastChange, PastDraft, PublishedDraft, Seen};
pub use expectation::Expectation;
pub use forks::{DraftIds, Link, Overruled, PastPlace, VersionVector, first_after_fork};
pub use leads::{Lead, LeadKind};
pub use names::check_name;
pub use notes::{Hook, Notes, Slot};
pub use owning::{OwningPath, OwningStep};
pub use patterns::GraphPatterns;
pub use prefixes::Prefixes;
pub use quads::{ReleasedGraphs, source_iri, source_of_quads};
pub use queries::{RunningQueries, RunningQuery};
pub use releases::{
    Awaited, Delivery, Difference, FILES_MEDIA_TYPE, Helper, Holdings, LateFile, ListedSource, PARTS_WAIT_MS,
    Part, Parted, SenderNumber, WORKERS_FOR_A_FILE, WaitingRelease, first_derived_id, leaves_a_tenth,
};
pub use run::{
    Attempt, Derivations, Load, Loading, Phase, PurgeStarted, Restarts, Round, Run, RunStarted, RunState,
    TagsInPurge,
};
use serde::{Deserialize, Serialize};
pub use settings::{Setting, SettingKind};
pub use source::{
    EmptiedGraphs, Filtered, Found, HashedMasks, KeyedHash, Parent, Reach, Source, Traces, Transfer,
};
pub use status::{ArchiveStatus, LostBatches, NodeStatus, ShortOfRoom, Status};

/// The header that names the one version an answer came from.
pub const VERSION_HEADER: &str = "tessera-version";
/// The header that names the draft an answer came from. The version is then its base.
pub const DRAFT_HEADER: &str = "tessera-draft";
/// It is `true` in an answer from a tagged version that has lost what was erased.
pub const REDACTED_HEADER: &str = "tessera-redacted";
/// The header that names the dataset an answer came from.
pub const DATASET_HEADER: &str = "tessera-dataset";
/// The header that names the batch which an update becomes.
pub const BATCH_HEADER: &str = "tessera-batch";
/// The header with which an operator's request says what `GET /admin/turn` answered before it was sent.
pub const TURN_HEADER: &str = "tessera-turn";
/// The header with a random number, which is the same in each try of a change to a draft, or of a purge.
pub const REQUEST_HEADER: &str = "tessera-request";
/// The header in which an edit says why it is made, as percent-encoded UTF-8. A parameter would get into logs that no purge reaches.
pub const REASON_HEADER: &str = "tessera-reason";
/// The longest reason.
pub const REASON_BYTES_MAX: usize = 1000;
/// The header with which each try of a request says what `GET /runs/last-cancellation` answered before the first.
pub const CANCELLATION_HEADER: &str = "tessera-last-cancellation";
/// How the ids of the patches of `tessera erase` begin.
pub const ERASURE_PREFIX: &str = "erase-";
/// How the ids begin of the batches in which `tessera ingest --replace` fills the graph of an import.
pub const IMPORT_PREFIX: &str = "owl-imports-";
/// What it puts before such an id, for the batch that empties that graph.
pub const DROPPED_PREFIX: &str = "dropped-";
/// An id that `ingest` derives from a file ends in a hash of so many digits.
pub const ID_DIGITS: usize = 36;
/// The same for release 0.3.
pub const ID_DIGITS_OF_0_3: usize = 32;

/// Any error, sent as `application/problem+json`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Problem {
    /// The HTTP status.
    pub status: u16,
    /// The kind of problem, in a few words.
    pub title: String,
    /// What went wrong this time, and what to do about it.
    pub detail: String,
    /// For bad input, the line, counted from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub line: Option<u64>,
    /// For bad input, the column, counted from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub column: Option<u64>,
}

/// Sent with `POST /admin/init`. The answer is 503 until enough nodes have appeared, then the [`Status`];
/// it is 409 if the cluster was created before with other settings.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Init {
    /// How many nodes must have appeared.
    pub nodes: usize,
    /// The rule sets. None means the default one.
    pub rules: Vec<RuleSet>,
    /// Copies of a batch. By default 3, or as many as there are machines.
    pub batch_copies: Option<usize>,
    /// Copies of a segment. By default 2, or as many as there are machines, and a spare one from 64 machines on.
    pub segment_copies: Option<usize>,
    /// Partitions of a closure. By default they follow from the workers and from the size of the data.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partitions: Option<usize>,
}

/// Sent with `PUT /admin/copies`. What is left out stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CopyCounts {
    /// Copies of a batch.
    pub batch: Option<usize>,
    /// Copies of a segment.
    pub segment: Option<usize>,
}

/// A built-in rule set, or a user's rule file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RuleSet {
    /// The name of the built-in set or of the file.
    pub name: String,
    /// The text of a user's file: SPARQL-RL if the name ends in `.srl`, or else Notation3.
    pub text: Option<String>,
}

/// The answer to `GET /versions/{n}`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The version's number.
    pub version: u64,
    /// The batches first held by this version, in the order in which they take effect.
    pub batches: Vec<String>,
    /// The batches first left out of this version.
    pub withdrawn: Vec<String>,
    /// The names of its rule sets.
    pub rules: Vec<String>,
    /// The number of lines of its canonical form.
    pub triples: u64,
    /// When it was published, as RFC 3339 writes it. Release 0.3 did not record that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub published_at: Option<String>,
    /// The draft that it came from, if it did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from_draft: Option<PublishedDraft>,
}

/// One line of the answer to `POST /versions/{n}/verify?progress=true`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verifying {
    /// How far it has got.
    Step {
        /// What is being done, in words.
        step: String,
        /// How many parts of that are finished.
        done: usize,
        /// How many there are.
        total: usize,
    },
    /// What was found.
    Done(Verification),
    /// Why the checks could not be made. Asking again may help.
    Failed(String),
}

/// The answer to `POST /versions/{n}/verify?sample=N`. The version is the closure of its batches if there are no `problems`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verification {
    /// The version that was checked.
    pub version: u64,
    /// The first few things that are wrong with it.
    pub problems: Vec<String>,
    /// How many copies of its segments and of its batches' files passed their checksums. A token that is confined to datasets is told 0.
    pub copies: u64,
    /// How many triples of its batches were looked for in it.
    pub asserted: u64,
    /// How many facts of the random sample were proved from those.
    pub proved: u64,
    /// How many facts of the sample were neither proved nor refuted within a search's limits.
    pub undecided: u64,
    /// How many lines its canonical form has.
    pub triples: u64,
    /// The fingerprint of those lines, which treats all blank nodes alike.
    pub fingerprint: String,
    /// What its rules have found. They are in the data, and so are no `problems` of the version. All count as new.
    #[serde(default)]
    pub contradictions: Vec<Contradictions>,
}
