//! Drafts.

use serde::{Deserialize, Serialize};

use crate::BatchKind;

/// The answer to `GET /drafts/{name}`, and one of those that `GET /drafts` lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft {
    /// Its name.
    pub draft: String,
    /// Tells it from any other draft that has had that name.
    pub id: String,
    /// Who made its first change.
    pub owner: String,
    /// When that was, in Unix time.
    pub created_ms: u64,
    /// How long ago that is.
    pub age_seconds: u64,
    /// The version that its changes come after.
    pub base: u64,
    /// In the order in which they take effect.
    pub changes: Vec<DraftChange>,
    /// The run that has made its closure with all of these changes, if one has.
    pub run: Option<u64>,
    /// The number of lines of that closure's canonical form.
    pub triples: Option<u64>,
    /// Its runs that have not ended.
    pub running: Vec<u64>,
}

/// One of the changes of a [`Draft`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "change", rename_all = "lowercase")]
#[allow(missing_docs, reason = "the fields are those of a listed batch and of a version")]
pub enum DraftChange {
    /// A batch was saved.
    Batch {
        batch: String,
        kind: BatchKind,
        graph: Option<String>,
        triples: u64,
        sender: String,
        saved_ms: u64,
    },
    /// A batch was withdrawn.
    Withdrawal { batch: String },
    /// The rules were changed.
    Rules { rules: Vec<String> },
}

/// What the record of a version says of the draft that it came from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedDraft {
    /// Its name.
    pub draft: String,
    /// Who published it.
    pub published_by: String,
    /// Whether its checks were skipped.
    pub forced: bool,
}
