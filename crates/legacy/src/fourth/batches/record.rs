use crate::fourth::api::{Purged, Source};
use serde::{Deserialize, Serialize};

use crate::fourth::{FileId, NewFile, Outcome, RulesId};

const STRING_BYTES: usize = 48;
const MAP_BYTES: usize = 512;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    #[serde(with = "serde_bytes")]
    pub content_hash: [u8; 32],
    pub chunks: Vec<Chunk>,
    pub sequence: u64,
    pub source: Source,
    pub version: u64,
    pub withdrawn: Option<u64>,
    pub purged: Option<Purged>,
    #[serde(default)]
    pub replaces: Option<FileId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    pub content_hash: [u8; 32],
    pub chunks: Vec<NewChunk>,
    pub source: Source,
    pub if_match: Option<u64>,
    pub if_after: Option<u64>,
    pub if_at: Option<Position>,
    pub new_through: u64,
    pub packed: Vec<Chunk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    pub(super) version: u64,
    pub(super) sequence: u64,
    pub(super) withdrawals: usize,
    pub(super) rules: RulesId,
    #[serde(default)]
    pub(super) labels_from: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub file: FileId,
    pub triples: u64,
    #[serde(default)]
    pub part: Option<Part>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub offset: u32,
    pub bytes: u32,
    pub seed: u64,
    pub checksum: u64,
}

pub fn texts_bytes<'a>(texts: impl IntoIterator<Item = &'a String>) -> usize {
    texts.into_iter().map(|text| STRING_BYTES + text.len()).sum()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewChunk {
    pub file: NewFile,
    pub triples: u64,
}

impl Batch {
    pub fn triples(&self) -> u64 {
        match self.purged {
            Some(purged) => purged.triples_sent,
            None if self.withdrawn.is_some() && self.chunks.is_empty() => self.triples_hashed(),
            None => self.chunks.iter().map(|chunk| chunk.triples).sum(),
        }
    }

    pub fn triples_hashed(&self) -> u64 {
        u64::from_le_bytes(*self.content_hash[16..].first_chunk().expect("16 bytes"))
    }

    pub fn changed_in(&self) -> u64 {
        self.withdrawn.unwrap_or(self.version)
    }

    pub fn record_bytes(&self, id: &String) -> usize {
        let Source { graph, sender, prefixes, imports, traces, .. } = &self.source;
        let names = prefixes.0.iter().flat_map(|(prefix, namespace)| [prefix, namespace]);
        let texts = [id, sender]
            .into_iter()
            .chain(graph)
            .chain(imports)
            .chain(&traces.request)
            .chain(names)
            .chain(traces.reach.iter().flat_map(|it| it.texts()));
        let chunks = self.chunks.len() * size_of::<(Chunk, FileId, crate::fourth::File)>();
        size_of::<Self>() + texts_bytes(texts) + chunks + if prefixes.0.is_empty() { 0 } else { MAP_BYTES }
    }

    pub fn purged_in(&self) -> Option<u64> {
        self.purged?.version.filter(|version| *version > 0)
    }

    pub fn is_in_draft(&self) -> bool {
        self.version == 0
    }

    pub fn is_held_by(&self, version: u64) -> bool {
        (self.version..self.withdrawn.unwrap_or(u64::MAX)).contains(&version)
    }

    pub fn is_carried_into(&self, version: u64) -> bool {
        self.version < version && self.withdrawn.is_none_or(|withdrawn| withdrawn > version)
    }

    pub fn saved(&self, created: bool) -> Outcome {
        Outcome::Saved { created, triples: self.triples(), version: self.version, sequence: self.sequence }
    }
}
