//! The types of other crates that the catalog embedded.

use super::*;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleFile {
    pub name: String,
    pub text: String,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effect {
    added: u64,
    deleted: u64,
    still_holding: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purged {
    pub triples_sent: u64,
    pub triples_left: u64,
    pub version: Option<u64>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum BatchKind {
    #[default]
    Add,
    Replace,
    Patch,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefixes(pub BTreeMap<String, String>);

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored")]
pub struct Source {
    pub kind: BatchKind,
    pub graph: Option<String>,
    sender: String,
    pub saved_ms: u64,
    pub prefixes: Prefixes,
    imports: Vec<String>,
    pub traces: Traces,
}

#[derive(Deserialize)]
struct Stored(StoredKind, Option<String>, String, u64, Prefixes, Vec<String>);

#[derive(Deserialize)]
enum StoredKind {
    Add,
    Replace,
    Patch,
    Traced(BatchKind, Traces),
}

impl From<Stored> for Source {
    fn from(Stored(kind, graph, sender, saved_ms, prefixes, imports): Stored) -> Self {
        let (kind, traces) = match kind {
            StoredKind::Add => (BatchKind::Add, Traces::default()),
            StoredKind::Replace => (BatchKind::Replace, Traces::default()),
            StoredKind::Patch => (BatchKind::Patch, Traces::default()),
            StoredKind::Traced(kind, traces) => (kind, traces),
        };
        Self { kind, graph, sender, saved_ms, prefixes, imports, traces }
    }
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traces {
    request: Option<String>,
    shared_nodes: u64,
    labelled_nodes: u64,
    pub last_known: Option<u64>,
    pub keyed_hash: Option<KeyedHash>,
}

impl Traces {
    pub fn may_share_nodes_with(&self, other: &Self) -> bool {
        (self.shared_nodes & other.labelled_nodes) | (self.labelled_nodes & other.shared_nodes) != 0
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyedHash {
    key: [u8; 16],
    sum: [u8; 8],
}
