//! What all who take part in one comparison agree on, and the entries that they exchange.

use serde::{Deserialize, Serialize};
use tessera_spill::HashedRecord;

/// A *place* names a row or a structure, for as long as one comparison lasts.
const PLACE_BITS: u32 = 39;
const OLD_BIT: u32 = PLACE_BITS;
const STRUCTURE_BIT: u32 = PLACE_BITS + 1;
/// What an entry has room for. The hash's range is chosen by other bits, so it counts too.
const HASH_BITS: u32 = 127 - STRUCTURE_BIT;
const MISS_CHANCE_MAX: f64 = 1e-9;

/// Which of the two releases something is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    /// The one that is being delivered.
    New,
    /// The head.
    Old,
}

/// The settings of one comparison.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Plan {
    /// Random, new for each comparison, and unknown to the publisher.
    pub key: [u8; 16],
    /// How many [`Reader`](crate::Reader)s there are. They share 2^39 places, of which each row and each blank node of a chunk takes one.
    pub readers: u32,
    /// How many [`Range`](crate::Range)s there are. See [`Plan::ranges_for`].
    pub ranges: u32,
}

impl Plan {
    /// The fewest ranges with which a change is missed less than once in a billion times, if both sides together have so many `rows`.
    pub fn ranges_for(rows: u64) -> u32 {
        (collisions(rows) / MISS_CHANCE_MAX) as u32 + 1
    }

    /// A bound on the chance that any two different units are taken for equal, among so many `rows`, even if all have changed.
    pub fn miss_chance(&self, rows: u64) -> f64 {
        collisions(rows) / f64::from(self.ranges)
    }

    pub(crate) fn places_for_each_reader(&self) -> u64 {
        (1 << PLACE_BITS) / u64::from(self.readers)
    }

    #[inline]
    pub(crate) fn range_of(&self, hash: u128) -> u32 {
        ((u64::from(hash as u32) * u64::from(self.ranges)) >> 32) as u32
    }
}

/// The expected pairs with the same bits in their entries. The 1% covers the ways in which whole hashes can be equal.
fn collisions(rows: u64) -> f64 {
    1.01 * (rows as f64).powi(2) / 2.0 / 2_f64.powi(HASH_BITS as i32)
}

/// One unit: from the top, 87 bits of its hash, whether it is a structure, whether it is old, and its place. Entries are sent as their bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct Entry(pub(crate) u128);

impl HashedRecord for Entry {
    #[inline]
    fn leading_bits(&self) -> u64 {
        self.0.leading_bits()
    }
}

impl Entry {
    #[inline]
    pub(crate) fn of_row(hash: u128, side: Side, place: u64) -> Self {
        Self(hash & !0 << (128 - HASH_BITS) | (side as u128) << OLD_BIT | u128::from(place))
    }

    #[inline]
    pub(crate) fn of_structure(hash: u128, side: Side, place: u64) -> Self {
        Self(Self::of_row(hash, side, place).0 | 1 << STRUCTURE_BIT)
    }

    #[inline]
    pub(crate) fn is_structure(self) -> bool {
        self.0 >> STRUCTURE_BIT & 1 == 1
    }

    #[inline]
    pub(crate) fn side(self) -> Side {
        if self.0 >> OLD_BIT & 1 == 1 { Side::Old } else { Side::New }
    }

    #[inline]
    pub(crate) fn place(self) -> u64 {
        self.0 as u64 & ((1 << PLACE_BITS) - 1)
    }

    /// The same for equal units, of either side.
    #[inline]
    pub(crate) fn content(self) -> u128 {
        self.0 >> STRUCTURE_BIT
    }
}

#[test]
fn two_releases_of_twelve_billion_rows_need_under_two_thousand_ranges() {
    let rows = 24_000_000_000;
    let plan = Plan { key: [0; 16], readers: 48, ranges: Plan::ranges_for(rows) };
    assert_eq!((plan.ranges, Plan::ranges_for(500_000_000)), (1880, 1));
    assert!(plan.miss_chance(rows) < 1e-9);
}
