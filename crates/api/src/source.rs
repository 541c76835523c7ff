//! How a batch was sent. Nodes store this too, and still read what 0.2 stored.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{BatchKind, Prefixes};

/// How a batch was sent. A backup made by 0.1 says nothing of this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, remote = "Self")]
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
    #[serde(skip_serializing_if = "Traces::is_empty")]
    pub traces: Traces,
}

/// What later requests need to know of a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Traces {
    /// If it is an update that reads, the SHA-256 of its text and parameters. Its content cannot tell a retry from another request.
    pub request: Option<String>,
    /// A bit for each group of graphs whose replacements gave it a blank node that it adds a triple about.
    pub shared_nodes: u64,
    /// If it is a replacement whose blank nodes are labelled by their structure, the bit of its graph's group.
    pub labelled_nodes: u64,
    /// The sequence of the last batch that it knew of, when it labelled those nodes or read them.
    pub last_known: Option<u64>,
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

impl Traces {
    /// Whether one of the two may give the labels that the other carries off.
    pub fn may_share_nodes_with(&self, other: &Self) -> bool {
        (self.shared_nodes & other.labelled_nodes) | (self.labelled_nodes & other.shared_nodes) != 0
    }

    fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// A [`Source`] in a format without names, in which a struct cannot grow but an enum can.
#[derive(Serialize, Deserialize)]
struct Stored(StoredKind, Option<String>, String, u64, Prefixes, Vec<String>);

#[derive(Serialize, Deserialize)]
enum StoredKind {
    Add,
    Replace,
    Patch,
    Traced(BatchKind, Traces),
}

impl Serialize for Source {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let Self { kind, graph, sender, saved_ms, prefixes, imports, traces } = self.clone();
        let kind = match kind {
            _ if !traces.is_empty() => StoredKind::Traced(kind, traces),
            BatchKind::Add => StoredKind::Add,
            BatchKind::Replace => StoredKind::Replace,
            BatchKind::Patch => StoredKind::Patch,
        };
        Stored(kind, graph, sender, saved_ms, prefixes, imports).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Source {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let Stored(kind, graph, sender, saved_ms, prefixes, imports) = Stored::deserialize(deserializer)?;
        let (kind, traces) = match kind {
            StoredKind::Add => (BatchKind::Add, Traces::default()),
            StoredKind::Replace => (BatchKind::Replace, Traces::default()),
            StoredKind::Patch => (BatchKind::Patch, Traces::default()),
            StoredKind::Traced(kind, traces) => (kind, traces),
        };
        Ok(Self { kind, graph, sender, saved_ms, prefixes, imports, traces })
    }
}
