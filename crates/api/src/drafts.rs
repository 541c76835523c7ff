//! Drafts.

use serde::{Deserialize, Serialize};

use crate::{BatchKind, PastBatch, RuleSet};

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
    /// Whether a publication of it has been refused, since its last change.
    #[serde(default)]
    pub is_refused: bool,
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

/// A draft in a [`History`](crate::History).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `Draft`")]
pub struct PastDraft {
    pub draft: String,
    pub id: u64,
    pub owner: String,
    pub created_ms: u64,
    pub changes: Vec<PastChange>,
    /// One for each change. Release 0.4 gave none.
    #[serde(default)]
    pub links: Vec<Option<crate::Link>>,
    /// If it has rules, the hash of the live ones that those are meant to replace.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_rules: Option<[u8; 16]>,
    /// Whether a salvage has left out changes that its cluster still has. No other cluster takes such a draft.
    #[serde(default)]
    pub is_partial: bool,
}

/// One of the changes of a [`PastDraft`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "change", rename_all = "lowercase")]
pub enum PastChange {
    /// A batch was saved.
    Batch {
        /// Its id.
        batch: String,
        /// Its record. In the place of the id that has the name under which the backup has its chunks.
        record: Box<PastBatch>,
        /// If it came of an update that reads, the base on which that was evaluated.
        read: Option<u64>,
        /// That update, unless a purge has erased it.
        request: Option<String>,
    },
    /// A batch was withdrawn.
    Withdrawal {
        /// Its id.
        batch: String,
    },
    /// The rules were changed.
    Rules {
        /// With their texts.
        rules: Vec<RuleSet>,
    },
}

impl PastDraft {
    /// That of the change at this position.
    pub fn link(&self, position: usize) -> Option<crate::Link> {
        *self.links.get(position)?
    }

    /// The records of its batches.
    pub fn batches(&self) -> impl Iterator<Item = &PastBatch> + Clone {
        self.changes.iter().filter_map(PastChange::record)
    }
}

impl PastChange {
    /// That of its batch, if it is one.
    pub fn record(&self) -> Option<&PastBatch> {
        if let Self::Batch { record, .. } = self { Some(record) } else { None }
    }
}

/// The live changes that a draft has seen: those in its base, and those that waited for a run when it began.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Seen {
    /// The base.
    pub version: u64,
    /// The sequence of the last batch that waited.
    pub through: u64,
    /// The sequences of the batches whose withdrawals waited.
    pub withdrawn: Vec<u64>,
    /// A purge has compared the batch with the live ones up to this sequence, before it erased their rows.
    pub compared_through: u64,
    /// Whether a purge has found a conflict so.
    pub has_conflict: bool,
    /// The batch's deletions of what no graph held at a purge, which has therefore erased those rows.
    pub idle_deletions: Vec<crate::HashedMasks>,
}
