//! What the nodes send each other in the place of rows.
//!
//! A change is missed only if two units have the same 102 bits, or if the 72 bits of a subject's sum are 0 by chance. Among two
//! releases of 12 billion rows, even if all have changed, that is under one in 10^10.
//!
//! The first round sends only *brief* sums: 42 bits of their products with a salt. All that cancel there must also cancel in full, when
//! they are [added up](crate::Tally::check). On about one night in 10,000 they do not, and the comparison is repeated with another salt.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use tessera_spill::HashedRecord;

/// A *place* names a subject in a chunk, a structure or a suspect, for as long as one comparison lasts.
pub(crate) const PLACE_BITS: u32 = 40;
pub(crate) const IS_OLD: u64 = 1 << PLACE_BITS;
const DELETES: u64 = IS_OLD << 1;
pub(crate) const SPARE_SHIFT: u32 = PLACE_BITS + 2;
const SUM_BITS: u32 = 72;
/// Those of a key that count in a round of sums. Two subjects with the same are only summed together.
const SHORT_KEY: u64 = u64::MAX << KEY_SHIFT | 1;
const KEY_SHIFT: u32 = 26;
pub(crate) const SUM_MASK: u128 = (1 << SUM_BITS) - 1;
/// The lowest bits of a brief sum, which are 0.
const CUT_BITS: u32 = 30;
/// What such an entry's [sum](Entry::sum) may lack at most.
pub(crate) const CUT_SUM: u128 = 1 << (128 - SUM_BITS + CUT_BITS);
/// Where a brief entry has its key and its sum, as one number.
pub(crate) const BRIEF_SHIFT: u32 = 48;

/// Which release a chunk is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Age {
    /// Rises along the batches of the head, from 1. It is under 2^22.
    pub batch: u32,
    /// Whether its batch deletes a row just as often as the earlier ones have added it. Otherwise all rows of that subject are suspects.
    pub is_exact: bool,
}

impl Age {
    /// That of the release that is being delivered.
    pub const NEW: Self = Self { batch: 0, is_exact: true };

    pub(crate) fn is_old(self) -> bool {
        self.batch > 0
    }
}

/// A structure, the sum of a subject's rows in one chunk, or a suspect. Entries are sent as their bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct Entry {
    /// Of a hash. The lowest bit is set for a structure.
    pub(crate) key: u64,
    /// More of that hash, or of the sum.
    pub(crate) value: u64,
    /// From the top: a suspect's batch or the rest of the sum, whether it deletes, whether it is old, and its place.
    pub(crate) tail: u64,
}

impl HashedRecord for Entry {
    #[inline]
    fn leading_bits(&self) -> u64 {
        self.key
    }
}

/// A subject's entry as a part keeps it: the sum, and then the key.
pub(crate) type KeptSum = [u8; 14];

/// Given the hash of a `subject`, and the `sum` of its rows.
#[inline]
pub(crate) fn kept_sum(subject: u128, sum: u128) -> KeptSum {
    let all = sum & SUM_MASK | u128::from(subject as u64 >> KEY_SHIFT) << SUM_BITS;
    *all.to_le_bytes().first_chunk().expect("it has 16")
}

/// Above the bits that count it has the key.
#[inline]
pub(crate) fn sum_in(kept: KeptSum) -> u128 {
    let [low, high] =
        [0, kept.len() - 8].map(|at| u64::from_le_bytes(*kept[at..].first_chunk().expect("it has 14")));
    u128::from(high >> 16) << 64 | u128::from(low)
}

impl Entry {
    /// For the subject of a `kept` sum, with another `sum`. It is [short](Self::shortened).
    #[inline]
    pub(crate) fn of_subject(kept: KeptSum, sum: u128, place: u64) -> Self {
        let (all, sum) = (sum_in(kept), sum & SUM_MASK);
        Self {
            key: ((all >> SUM_BITS) as u64) << KEY_SHIFT,
            value: sum as u64,
            tail: ((sum >> 64) as u64) << SPARE_SHIFT | place,
        }
    }

    #[inline]
    pub(crate) fn of_structure(shape: u128, is_old: bool, place: u64) -> Self {
        Self {
            key: shape as u64 | 1,
            value: (shape >> 64) as u64,
            tail: (u64::from(is_old) * IS_OLD) | place,
        }
    }

    #[inline]
    pub(crate) fn of_suspect(row: u128, age: Age, deletes: bool, place: u64) -> Self {
        let flags = (u64::from(age.is_old()) * IS_OLD) | (u64::from(deletes) * DELETES);
        Self {
            key: row as u64 & !1,
            value: (row >> 64) as u64,
            tail: u64::from(age.batch) << SPARE_SHIFT | flags | place,
        }
    }

    /// The same with a brief sum.
    #[inline]
    pub(crate) fn brief_of_subject(kept: KeptSum, sum: u128, salt: u128, place: u64) -> Self {
        Self::of_subject(kept, sum.wrapping_mul(salt) >> CUT_BITS << CUT_BITS, place)
    }

    /// From the top its key and its sum, and at the bottom its place. That is all that a brief one has.
    #[inline]
    pub(crate) fn to_brief(self) -> u128 {
        let key = u128::from(self.key >> KEY_SHIFT) << (64 + KEY_SHIFT);
        key | (self.sum() / CUT_SUM) << BRIEF_SHIFT | u128::from(self.place())
    }

    #[inline]
    pub(crate) fn from_brief(brief: u128) -> Self {
        let sum = (brief >> BRIEF_SHIFT << CUT_BITS) & SUM_MASK;
        let tail = ((sum >> 64) as u64) << SPARE_SHIFT | brief as u64 & (IS_OLD - 1);
        Self { key: (brief >> 64) as u64 >> KEY_SHIFT << KEY_SHIFT, value: sum as u64, tail }
    }

    /// With only the bits that a round of sums needs.
    #[inline]
    pub(crate) fn shortened(self) -> Self {
        Self {
            key: self.key & SHORT_KEY,
            tail: self.tail & ((1 << (SPARE_SHIFT + SUM_BITS - 64)) - 1),
            ..self
        }
    }

    #[inline]
    pub(crate) fn moved_by(self, places: u64) -> Self {
        Self { tail: self.tail + places, ..self }
    }

    #[inline]
    pub(crate) fn is_structure(self) -> bool {
        self.key & 1 == 1
    }

    #[inline]
    pub(crate) fn is_old(self) -> bool {
        self.tail & IS_OLD != 0
    }

    #[inline]
    pub(crate) fn deletes(self) -> bool {
        self.tail & DELETES != 0
    }

    #[inline]
    pub(crate) fn place(self) -> u64 {
        self.tail & (IS_OLD - 1)
    }

    /// In the highest bits, so that such sums wrap as they should.
    #[inline]
    pub(crate) fn sum(self) -> u128 {
        (u128::from(self.tail >> SPARE_SHIFT) << 64 | u128::from(self.value)) << (128 - SUM_BITS)
    }

    /// In which of so many shares of the hashes it is.
    #[inline]
    pub(crate) fn share(self, shares: usize) -> usize {
        // A node's entries must have even leading bits.
        let mixed = (self.key >> KEY_SHIFT).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        ((mixed * shares as u64) >> 32) as usize
    }

    /// What the node that picks its rows can work out again. A structure is not hashed a second time, and a subject's sum is checked apart.
    #[inline]
    pub(crate) fn witness(self, is_suspect: bool) -> u64 {
        if self.is_structure() { self.place() + 1 } else { u64::from(is_suspect) * self.value }
    }
}
