//! Tells a repeated upload from a conflicting one.
//!
//! The hash is a sum over the rows, so it depends neither on how the text was compressed or cut nor on how chunks are
//! encoded. In a patch, where order matters, each row is weighted by its place. It guards against
//! mistakes, not malice, so an upload that has the hash of a saved batch is [compared](crate::comparison) with that too.
//!
//! Additions to the unnamed graph hash as they did in 0.1, whose backups record these hashes.

use tessera_api::{BatchKind, Source};
use tessera_rdf::{Action, Chunk, Scope};
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

use crate::comparison::KeyedSum;

/// Any odd number with well-mixed bits.
const PLACE_FACTOR: u128 = 0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645;

#[derive(Clone, Copy)]
pub(crate) struct ContentHash {
    sum: u128,
    /// What the next row is multiplied by.
    weight: u128,
    triples: u64,
    /// Of the same rows.
    pub keyed: KeyedSum,
}

impl ContentHash {
    /// Of a batch that has no rows yet.
    pub fn new(Source { kind, graph, .. }: &Source) -> Self {
        let sum = match (kind, graph) {
            (BatchKind::Add, None) => 0,
            _ => xxh3_128_with_seed(graph.as_deref().unwrap_or_default().as_bytes(), *kind as u64),
        };
        Self { sum, weight: 1, triples: 0, keyed: KeyedSum::EMPTY }
    }

    pub fn of(chunk: &Chunk, kind: BatchKind, keyed: KeyedSum) -> Self {
        let hash =
            |term| xxh3_128(Scope::without_stored_prefix(term).as_deref().unwrap_or(term)).to_le_bytes();
        let terms: Vec<_> = chunk.terms.iter().map(hash).collect();
        let (mut sum, mut weight) = (0_u128, 1_u128);
        let mut add_row = |row: u128| {
            if kind == BatchKind::Patch {
                (sum, weight) =
                    (sum.wrapping_add(weight.wrapping_mul(row)), weight.wrapping_mul(PLACE_FACTOR));
            } else {
                sum = sum.wrapping_add(row);
            }
        };
        for (action, graph, triples) in chunk.changes() {
            let operation =
                xxh3_128_with_seed(chunk.graph(graph).unwrap_or_default(), action.code_in_hashes().into());
            let seed = if (action, graph) == (Action::Add, None) { 0 } else { operation as u64 };
            if action.empties() {
                add_row(operation);
            }
            for triple in triples {
                add_row(xxh3_128_with_seed(triple.map(|term| terms[term as usize]).as_flattened(), seed));
            }
        }
        Self { sum, weight, triples: chunk.triples.len() as u64, keyed }
    }

    #[inline]
    pub fn followed_by(self, later: Self) -> Self {
        Self {
            sum: self.sum.wrapping_add(self.weight.wrapping_mul(later.sum)),
            weight: self.weight.wrapping_mul(later.weight),
            triples: self.triples + later.triples,
            keyed: self.keyed.followed_by(later.keyed),
        }
    }

    pub fn triples(self) -> u64 {
        self.triples
    }

    /// Whether `other` is the hash of as many triples, and so many `more`.
    pub fn has_size_of(self, other: [u8; 32], more: u64) -> bool {
        Self { triples: self.triples + more, ..self }.to_bytes()[16..] == other[16..]
    }

    pub fn to_bytes(self) -> [u8; 32] {
        let halves = [self.sum, self.triples.into()].map(u128::to_le_bytes);
        halves.as_flattened().try_into().expect("twice 16 bytes")
    }
}

#[test]
fn only_a_patch_depends_on_its_order_and_nothing_on_where_it_is_cut() {
    use tessera_rdf::{Format, parse_document};
    let hash = |kind, pieces: &[&str]| {
        let of =
            |piece| ContentHash::of(&parse_document(piece, Format::Patch).unwrap(), kind, KeyedSum::EMPTY);
        let start = ContentHash::new(&Source { kind, ..Source::default() });
        pieces.iter().map(of).fold(start, ContentHash::followed_by).to_bytes()
    };
    let (a, b) = ("A <e:s> <e:p> <e:a> .\n", "A <e:s> <e:p> <e:a> <e:g> .\n");
    for kind in [BatchKind::Add, BatchKind::Patch] {
        assert_eq!(hash(kind, &[a, b, a]), hash(kind, &[a, &[b, a].concat()]));
        assert_eq!(hash(kind, &[a, b]) == hash(kind, &[b, a]), kind == BatchKind::Add);
        assert_ne!(hash(kind, &[a]), hash(kind, &[b]));
        assert_ne!(hash(kind, &[a]), hash(kind, &[&a.replace('A', "D")]));
        assert_ne!(hash(kind, &[]), hash(BatchKind::Replace, &[]));
    }
}
