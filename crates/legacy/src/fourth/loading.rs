use serde::{Deserialize, Serialize};

use crate::fourth::Changeset;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loading {
    pub changeset: Changeset,
    pub loaded: Loaded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loaded {
    pub chunks: u32,
    pub triples: u64,
    pub all_triples: u64,
    pub chunks_hash: u64,
}
