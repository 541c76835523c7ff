//! How a batch was sent. Nodes store this too.

use serde::{Deserialize, Serialize};

use crate::{BatchKind, GraphPatterns, Prefixes};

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
    /// What `ingest` has said of it, if it is a replacement. Release 0.4 did not record that.
    pub delivery: Option<Box<crate::Delivery>>,
    /// Backups have these, and lists of batches do not.
    pub traces: Traces,
}

impl Source {
    /// Whether the batch `id` is the patch of an erasure, as far as a list of batches tells.
    pub fn is_erasure(&self, id: &str) -> bool {
        self.kind == BatchKind::Patch && id.starts_with(crate::ERASURE_PREFIX)
    }
}

/// What later requests need to know of a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Traces {
    /// If it is an update that reads, the SHA-256 of its text and parameters. Its content cannot tell a retry from another request.
    pub request: Option<String>,
    /// Tells a retry from other content that was made to have its hash. Release 0.2 recorded none, and a purge makes up for that.
    pub keyed_hash: Option<KeyedHash>,
    /// The graphs that it changes. Release 0.3 did not record them, and a purge erases them.
    pub reach: Option<Box<Reach>>,
    /// Whether it is the patch of `tessera erase`.
    pub is_erasure: bool,
    /// Whether it is such a patch of a release that first puts the terms into the filter.
    pub follows_block: bool,
    /// Goes up with each release that reads some files to other IRIs. Release 0.5 did not record it.
    pub reading: u8,
    /// Whether it was sent as a plain file, and not as an edit. It then has no rows for a source's graph.
    pub is_plain: bool,
    /// Stands for the blocked terms that it was found not to add, or is 0.
    pub blocked_digest: u32,
    /// Stands for the blocks that had been lifted by then, and for those that releases had added, or is 0.
    pub filter_drift: u32,
    /// If it is a release that has come with rows which the filter left out.
    pub filtered: Option<Box<Filtered>>,
    /// If it is an update that copies or empties a graph. Release 0.4 did not record that.
    pub transfer: Option<Box<Transfer>>,
    /// Whether the blank nodes without a label are numbered in each graph. Release 0.4 did not do that.
    pub numbers_by_graph: bool,
    /// If it was sent to a draft, the sequence of the last live batch at that time, or 1 if there was none. Release 0.4 did not record it.
    pub drafted_after: Option<std::num::NonZeroU64>,
    /// Why it was sent, in its sender's words. A purge erases that, unless it [keeps it](Self::keeps_reason).
    pub reason: Option<String>,
    /// If it was sent to a draft, what that draft had seen. Release 0.5 did not record it.
    pub seen: Option<Box<crate::Seen>>,
    /// If it is an edit that a purge has rewritten, what it masks in the graphs of sources. Also all else that is remembered for corrections.
    pub masks: Vec<HashedMasks>,
    /// If it is the base of its source: what the states of corrections need to know of the releases beneath it, as sorted hashes.
    pub ages: std::sync::Arc<[u64]>,
    /// If it is a release of 0.6: what it and those before it had shown to belong to erased people. Those lists move into the filter.
    pub learnt: Vec<std::sync::Arc<crate::Setting>>,
    /// If it is a release of several senders: the number of each one's rows, and the sum of their keyed hashes. So a retry needs no other sender.
    pub parts: std::sync::Arc<[[u64; 2]]>,
    /// If it only keeps the id of an unchanged release, the id of the head that had the same rows.
    pub same_as: Option<Box<str>>,
    /// If it is a patch, the graphs that its rows empty. Release 0.6 did not record that.
    pub emptied: Option<Box<EmptiedGraphs>>,
    /// If it is a release, the head that it was judged by. Release 0.6 did not record that.
    pub parent: Option<Box<Parent>>,
    /// Whether the sender of a release has asked to end the edits. A source's first release ends them unasked.
    #[serde(default)]
    pub is_reset_asked: bool,
}

/// What a source had when a release was judged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parent {
    /// Nothing, so that is its first release.
    None,
    /// The release with this id.
    Head(String),
}

impl Parent {
    /// The id of that head.
    pub fn id(&self) -> Option<&str> {
        match self {
            Self::None => None,
            Self::Head(id) => Some(id),
        }
    }
}

/// The graphs that the rows of a batch empty, as its chunks have shown. Each is the hash of its IRI, so a purge need not erase it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct EmptiedGraphs {
    /// Those that lose their rows, their edits and their sources, in order. Of very many, only those that have had a release.
    pub ended: Vec<u64>,
    /// Those in which it masks whatever they hold at its place, in order. They had no source when it was made.
    pub cleared: Vec<u64>,
}

impl Traces {
    /// The graphs that a patch takes from their sources, and whether all named graphs are among them. Up to release 0.6, its text told.
    pub fn ended_graphs(&self) -> (&[u64], bool) {
        match (&self.emptied, self.transfer.as_deref()) {
            (Some(emptied), _) => (&emptied.ended, false),
            (None, Some(Transfer { dropped: Some((graphs, named)), .. })) => (graphs, *named),
            (None, Some(whole)) => (&whole.emptied, whole.empties_named),
            (None, None) => (&[], false),
        }
    }

    /// How many nodes have lost only their links to a blocked term.
    pub fn unclear_nodes(&self) -> u64 {
        self.filtered.as_ref().map_or(0, |it| it.unclear)
    }

    /// How many rows the filter has left out.
    pub fn filtered_triples(&self) -> u64 {
        self.filtered.as_ref().map_or(0, |it| it.triples)
    }
}

/// Triples that an edit masks in one graph, as keyed hashes. A release has the structures of blank nodes that such masks are about.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct HashedMasks {
    /// That of the hashes.
    pub key: u64,
    /// The hash of the graph's IRI.
    pub graph: u64,
    /// 16 bytes for each, in Base64.
    pub triples: String,
    /// What is remembered of corrected structures, in Base64.
    pub structures: String,
    /// Whether any of those has been erased. That outlives the edits.
    pub has_erased: bool,
    /// The ids of the purged corrections that have a masked row back in a changed structure from this release on, or no longer.
    pub conflicts: Vec<(String, bool)>,
    /// Release 0.6 took none.
    pub notes: Option<std::sync::Arc<crate::Notes>>,
}

impl HashedMasks {
    /// How many triples they are.
    pub fn count(&self) -> u64 {
        (self.triples.trim_end_matches('=').len() * 3 / 4 / 16) as u64
    }
}

/// The rows of a release that were left out, because they have an erased term, belong to one, or were deleted and purged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Filtered {
    /// How many they are.
    pub triples: u64,
    /// The sum of their hashes.
    pub hash: u64,
    /// How many nodes have lost only their links to such a term, because nobody has said whether they belong to it.
    pub unclear: u64,
    /// How many of the rows a correction has deleted, before a purge.
    pub masked: u64,
    /// How many further records of such terms the release has shown.
    pub new_records: u64,
}

impl std::fmt::Display for Filtered {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let counts = [
            (self.masked, "that corrections have deleted"),
            (self.triples - self.masked, "about erased or blocked terms"),
        ];
        let counts =
            counts.iter().filter(|it| it.0 > 0).map(|(count, which)| format!("{count} triples {which}"));
        let new =
            "records of such a term are new: repeat its `tessera erase` for what other graphs have of them";
        let unclear = "nodes that may belong to such a term keep their other triples, until an admin decides about them";
        let notes = [(self.new_records, new), (self.unclear, unclear)];
        let notes = notes.iter().filter(|it| it.0 > 0).map(|(count, which)| format!("{count} {which}"));
        let counts = Some(Vec::from_iter(counts).join(", and ")).filter(|it| !it.is_empty());
        let counts = counts.unwrap_or_else(|| "0 triples about erased or blocked terms".into());
        write!(formatter, "{}", Vec::from_iter([counts].into_iter().chain(notes)).join(". "))
    }
}

/// What the text of an update says of whole graphs, which may be more or less than its rows do. Each graph is the hash of its IRI.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Transfer {
    /// Those that it reads in order to add to another graph.
    pub copied: Vec<u64>,
    /// Those that it leaves empty.
    pub emptied: Vec<u64>,
    /// Those that it empties, and then adds to.
    pub refilled: Vec<u64>,
    /// Whether it empties all named graphs.
    pub empties_named: bool,
    /// Whether it may have emptied others: it deletes all matches of a pattern, or the lists had no room.
    pub may_empty_more: bool,
    /// Those that it drops, clears or moves away without adding to them again, and so takes from their sources, and whether it does that to all named graphs.
    /// Only release 0.6 recorded that.
    pub dropped: Option<(Vec<u64>, bool)>,
}

impl Transfer {
    /// The most graphs in each of its lists, but for those that it drops.
    pub const GRAPHS_MAX: usize = 256;
}

/// The graphs that a batch changes. Many graphs are recorded by the starts of their IRIs, so this may cover others too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// Those that its rows name.
    pub graphs: GraphPatterns,
    /// Those of them from which it deletes, if that is on record.
    #[serde(default)]
    pub removes_from: Option<GraphPatterns>,
    /// How many of its rows delete. Release 0.4 did not record that.
    #[serde(default)]
    pub deleted_rows: u64,
    /// Whether it is known to clear no graph. Release 0.5 did not record that.
    #[serde(default)]
    pub clears_none: bool,
    /// If it deletes some triples from every graph.
    pub everywhere: Option<Found>,
    /// The prefixes that it declared, if all its rows are in the graph of its request.
    pub prefixes: Prefixes,
}

/// Where some triples were.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// The version in which they were looked for, or 0 if they were not.
    pub version: u64,
    /// The graphs that held any of them.
    pub graphs: GraphPatterns,
}

impl Reach {
    /// All its texts.
    pub fn texts(&self) -> impl Iterator<Item = &String> {
        let found = self.everywhere.iter().flat_map(|found| &found.graphs.0);
        self.graphs
            .0
            .iter()
            .chain(self.removes_from.iter().flat_map(|it| &it.0))
            .chain(found)
            .chain(self.prefixes.0.iter().flat_map(<[_; 2]>::from))
    }
}

/// A hash of the rows that a batch was sent with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyedHash {
    /// Drawn for this batch, and never shown to its sender.
    pub key: [u8; 16],
    /// Of the rows' hashes under that key.
    pub sum: [u8; 8],
}

/// What lists of batches show of a [`Source`].
#[derive(Serialize)]
#[serde(remote = "Source")]
pub(crate) struct InList {
    kind: BatchKind,
    graph: Option<String>,
    sender: String,
    saved_ms: u64,
    prefixes: Prefixes,
    imports: Vec<String>,
    delivery: Option<Box<crate::Delivery>>,
    #[serde(skip)]
    traces: Traces,
}
