//! Tells a repeated upload from a conflicting one.
//!
//! The hash is a sum over the triples, so pieces can be hashed in any order, and depends
//! neither on how the text was compressed or cut nor on how chunks are encoded. It guards against
//! mistakes, not malice: whoever forged a collision would only fail to save their own batch.

use tessera_rdf::Chunk;
use xxhash_rust::xxh3::xxh3_128;

#[derive(Clone, Copy, Default)]
pub(super) struct ContentHash {
    sum: u128,
    pub triples: u64,
}

impl ContentHash {
    pub fn of(chunk: &Chunk) -> Self {
        let terms: Vec<_> = chunk.terms.iter().map(|term| xxh3_128(term).to_le_bytes()).collect();
        let hash = |triple: &[u32; 3]| xxh3_128(triple.map(|term| terms[term as usize]).as_flattened());
        Self {
            sum: chunk.triples.iter().map(hash).fold(0, u128::wrapping_add),
            triples: chunk.triples.len() as u64,
        }
    }

    pub fn merge(self, other: Self) -> Self {
        Self { sum: self.sum.wrapping_add(other.sum), triples: self.triples + other.triples }
    }

    pub fn to_bytes(self) -> [u8; 32] {
        let halves = [self.sum, self.triples.into()].map(u128::to_le_bytes);
        halves.as_flattened().try_into().expect("twice 16 bytes")
    }
}
