use serde::{Deserialize, Serialize};

use crate::fourth::api::{BatchKind, GraphPatterns, Prefixes};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Source {
    pub kind: BatchKind,
    pub graph: Option<String>,
    pub sender: String,
    pub saved_ms: u64,
    pub prefixes: Prefixes,
    pub imports: Vec<String>,
    pub traces: Traces,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Traces {
    pub request: Option<String>,
    pub keyed_hash: Option<KeyedHash>,
    pub reach: Option<Box<Reach>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub graphs: GraphPatterns,
    #[serde(default)]
    pub removes_from: Option<GraphPatterns>,
    pub everywhere: Option<Found>,
    pub prefixes: Prefixes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    pub version: u64,
    pub graphs: GraphPatterns,
}

impl Reach {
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyedHash {
    pub key: [u8; 16],
    pub sum: [u8; 8],
}
