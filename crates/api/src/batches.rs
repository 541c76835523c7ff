//! Batches, and the graphs that they change.

use serde::{Deserialize, Serialize};

use crate::Source;

/// The acknowledgement of `PUT /batches/{id}`, and the answer to `GET /batches/{id}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The id that the client picked.
    pub batch: String,
    /// The number of triples read, repeats and deletions included.
    pub triples: u64,
    /// The first version that holds the batch, or 0 while it is in a draft.
    pub version: u64,
    /// Rises in the order in which batches take effect. A draft counts its own from 1.
    pub sequence: u64,
    /// Only in the answer to an upload: what the document has that its syntax makes no triples of, and how many triples the filter has
    /// taken out of a release, in words.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_out: Option<String>,
}

/// The answer to an update, or to a write to `/store`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Written {
    /// The acknowledgement of its batch.
    #[serde(flatten)]
    pub batch: Batch,
    /// Unless no version holds the batch yet, or that version could not be read.
    #[serde(flatten)]
    pub effect: Option<Effect>,
}

/// What a batch did at its place in the order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effect {
    /// The triples that came into a graph, once for each graph.
    pub added: u64,
    /// The triples that left a graph, once for each graph.
    pub deleted: u64,
    /// The triples that it was to delete and did not add again, and that its version has all the same.
    pub still_holding: u64,
}

/// What sort of change a batch is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BatchKind {
    /// It only adds triples.
    #[default]
    Add,
    /// It empties one graph, and adds its triples there.
    Replace,
    /// It adds, deletes and clears, in order.
    Patch,
}

/// What purges have made of a batch that was saved before them. It can no longer be withdrawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purged {
    /// The number of triples that its acknowledgement gives.
    pub triples_sent: u64,
    /// The number of triples in its files.
    pub triples_left: u64,
    /// The version of the last purge. Until one has published, its files are as they were sent. It is 0 if the batch was in a draft then.
    pub version: Option<u64>,
}

/// What folds have made of a release that later ones have followed. It can no longer be withdrawn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folded {
    /// The number of triples that its acknowledgement gives.
    pub triples_sent: u64,
    /// The number of triples that they have left in its files. A later purge may leave fewer.
    pub triples_left: u64,
    /// Whether it was stored as a difference, and has been given all its rows.
    pub is_rewritten: bool,
    /// The first version in which a later release takes its place, once that can no longer be withdrawn either.
    pub covered_in: Option<u64>,
}

impl Folded {
    /// Rises with each change.
    pub fn stage(self) -> impl Ord {
        (self.is_rewritten, self.covered_in.is_some(), std::cmp::Reverse(self.triples_left))
    }
}

/// One of the batches that `GET /batches` lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedBatch {
    /// What its acknowledgement said.
    #[serde(flatten)]
    pub batch: Batch,
    /// How it was sent.
    #[serde(flatten, serialize_with = "crate::source::InList::serialize")]
    pub source: Source,
    /// The size of one copy of its files.
    pub bytes: u64,
    /// The first version that leaves it out, if it has been withdrawn.
    pub withdrawn: Option<u64>,
    /// What is left of it, if it is from before a purge.
    pub purged: Option<Purged>,
    /// The same, if it is a release that has been folded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub folded: Option<Folded>,
    /// Whether it is among the [`LostBatches`](crate::LostBatches).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lost: bool,
}

/// The answer to `DELETE /batches/{id}`, and from then on to `GET /batches/{id}/withdrawal`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    /// The first version that leaves the batch out.
    pub version: u64,
}

/// The answer to `GET /uploads`, about one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadLoad {
    /// The uploads that it is working on.
    pub uploads: u32,
    /// The cores that parse them.
    pub workers: u32,
    /// Since an upload last ended, if one has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seconds_since_last: Option<u64>,
}

/// The answer to `GET /graphs`: a page of the graphs that hold any triple.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Graphs {
    /// The version that they are of.
    pub version: u64,
    /// In no order that means anything.
    pub graphs: Vec<ListedGraph>,
    /// If there are more: what to send as `from`, with this `version`.
    pub next: Option<u64>,
}

/// One of the [`Graphs`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedGraph {
    /// Its IRI, unless it is the unnamed graph.
    pub graph: Option<String>,
    /// How many triples it holds.
    pub triples: u64,
    /// The version's last batch whose request named the graph. Quads that name it themselves do not count.
    pub last_batch: Option<ListedBatch>,
}

/// The answer to `POST /admin/mentions`: all that a version asserts about some terms. Terms are as in N-Triples.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mentions {
    /// The latest version.
    pub version: u64,
    /// Those of the terms that its files have, even if no triple does any more, and their aliases.
    pub terms: Vec<String>,
    /// The triples that name any of those, or have a term as a datatype, and those of the terms' records. Each is three terms,
    /// and a fourth for its graph unless that is the unnamed one.
    pub quads: Vec<Vec<String>>,
    /// What the filter needs to keep the records out, each after the term that owns it.
    #[serde(default)]
    pub owned: Vec<[String; 2]>,
    /// What to look for in other versions and drafts.
    #[serde(default)]
    pub leads: Vec<crate::Lead>,
    /// Those of the leads that somebody else has too.
    #[serde(default)]
    pub shared: Vec<crate::Lead>,
    /// The unclear nodes, and the further ones that those lead to.
    #[serde(default)]
    pub doubted: Vec<String>,
    /// The earlier versions that are kept or have a tag.
    #[serde(default)]
    pub earlier: Vec<u64>,
    /// Those of them whose next version has brought only edits.
    #[serde(default)]
    pub corrected: Vec<u64>,
    /// Whether no purge can keep this tagged version until it has been redacted, if only by an empty patch.
    #[serde(default)]
    pub needs_rebuild: bool,
    /// The further triples that would go if the unclear nodes were the terms' records.
    pub unclear: Vec<Vec<String>>,
    /// Up to 20 triples by which yet other nodes link to the records, or to the unclear nodes, or that are in graphs which those name.
    #[serde(default)]
    pub further_links: Vec<Vec<String>>,
    /// If a term is blocked already, the latest releases in which unclear nodes have lost their links to a blocked term.
    #[serde(default)]
    pub undecided: Vec<String>,
    /// The blank nodes among the terms, records and their aliases that the filter could not tell in a later release.
    #[serde(default)]
    pub without_key: Vec<String>,
    /// The graphs to which a draft's own batches may add any of the triples.
    pub drafted_graphs: crate::GraphPatterns,
    /// The version's batches that added any of these triples, in order.
    pub batches: Vec<ListedBatch>,
    /// Those of the terms that only batches have, such as withdrawn ones, and not the version, unless as a datatype.
    pub only_in_batches: Vec<String>,
    /// Those that neither the version nor any batch has, and that no erasure has found.
    pub unknown: Vec<String>,
    /// The records that have any of the terms or aliases, and that no purge erases, as in `the record of batch consent`.
    pub records: Vec<String>,
    /// Up to 20 longer terms in any batch that have the whole IRI of a term which the version lacks.
    #[serde(default)]
    pub within: Vec<String>,
    /// Up to 20 such terms, and as many records, that have only the last part of an IRI or the text of a literal.
    #[serde(default)]
    pub similar: Vec<String>,
    /// The cluster that answers.
    pub cluster: u32,
}
