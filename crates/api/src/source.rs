//! How a batch was sent. Nodes store this too.

use serde::{Deserialize, Serialize};

use crate::{BatchKind, Prefixes};

/// How a batch was sent. A backup made by 0.1 says nothing of this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Source {
    /// What sort of change it is.
    pub kind: BatchKind,
    /// The IRI of the graph that the request named, if it named one.
    pub graph: Option<String>,
    /// The address that the request came from, as in `alice at 10.0.0.7` if its token has a name.
    pub sender: String,
    /// When it was saved, in Unix time.
    pub saved_ms: u64,
    /// The prefixes that it was the first to declare.
    pub prefixes: Prefixes,
    /// What it imports, if it is a replacement: the graphs that were replaced along with it, and any other `owl:imports`.
    pub imports: Vec<String>,
    /// Backups have these, and lists of batches do not.
    pub traces: Traces,
}

/// What later requests need to know of a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Traces {
    /// If it is an update that reads, the SHA-256 of its text and parameters. Its content cannot tell a retry from another request.
    pub request: Option<String>,
    /// Tells a retry from other content that was made to have its hash. Release 0.2 recorded none, and a purge makes up for that.
    pub keyed_hash: Option<KeyedHash>,
}

/// A hash of the rows that a batch was sent with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyedHash {
    /// Drawn for this batch, and never shown to its sender.
    pub key: [u8; 16],
    /// Of the rows' hashes under that key.
    pub sum: [u8; 8],
}

/// What lists of batches show of a [`Source`].
#[derive(Serialize)]
#[serde(remote = "Source")]
pub(crate) struct ListedSource {
    kind: BatchKind,
    graph: Option<String>,
    sender: String,
    saved_ms: u64,
    prefixes: Prefixes,
    imports: Vec<String>,
    #[serde(skip)]
    traces: Traces,
}
