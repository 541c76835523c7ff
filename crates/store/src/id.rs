//! How terms are numbered, and where their triples lie.

use serde::{Deserialize, Serialize};
use tessera_rdf::Kind;

const PARTITION_BITS: u32 = 12;
const SEQUENCE_BITS: u32 = 27;
const KIND_SHIFT: u32 = PARTITION_BITS + SEQUENCE_BITS;

/// The most partitions that a closure can have.
pub const PARTITIONS_MAX: usize = 1 << PARTITION_BITS;

/// Names a term within one closure: its kind, its place in its partition's dictionary, and that partition.
///
/// It has 41 bits so that three ids and some flags fit one `u128`. IRIs sort before blank nodes, and
/// those before literals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id(u64);

impl Id {
    /// The width of an id.
    pub const BITS: u32 = KIND_SHIFT + 2;
    /// Below or equal to every id.
    pub const MIN: Self = Self(0);
    /// Above every id.
    pub const MAX: Self = Self((1 << Self::BITS) - 1);
    /// The predicate of `member ALIAS_OF representative`, which records a clique. It is no term, so it has
    /// no text and no kind. Each member but the representative has exactly one such live triple.
    pub const ALIAS_OF: Self = Self(3 << KIND_SHIFT);

    /// The id of the term at `sequence` in the dictionary of `partition`.
    #[inline]
    pub fn new(kind: Kind, partition: usize, sequence: u32) -> Self {
        assert!(sequence < 1 << SEQUENCE_BITS, "a partition is full of terms: rebuild with more partitions");
        debug_assert!(partition < PARTITIONS_MAX);
        Self((kind as u64) << KIND_SHIFT | u64::from(sequence) << PARTITION_BITS | partition as u64)
    }

    /// The id in the low [`Id::BITS`] of `bits`.
    #[inline]
    pub const fn from_bits(bits: u64) -> Self {
        Self(bits & Self::MAX.0)
    }

    /// The id as a number.
    #[inline]
    pub const fn bits(self) -> u64 {
        self.0
    }

    /// The partition that owns the term: its text and, unless it is a hub, the triples filed under it.
    #[inline]
    pub fn partition(self) -> usize {
        self.0 as usize % PARTITIONS_MAX
    }

    /// The term's place in its partition's dictionary. Older terms come first.
    #[inline]
    pub fn sequence(self) -> u32 {
        (self.0 >> PARTITION_BITS) as u32 % (1 << SEQUENCE_BITS)
    }

    /// What sort of term this is.
    #[inline]
    pub fn kind(self) -> Kind {
        match self.0 >> KIND_SHIFT {
            0 => Kind::Iri,
            1 => Kind::Blank,
            _ => Kind::Literal,
        }
    }

    /// Whether the term is an IRI or a blank node, and so may be a subject or a predicate.
    #[inline]
    pub fn is_resource(self) -> bool {
        self.0 >> KIND_SHIFT < 2
    }
}
