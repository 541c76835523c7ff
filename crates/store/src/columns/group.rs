//! One group of a predicate's entries, unpacked. It is searched by comparing all its rows at once.

use fearless_simd::{prelude::*, u64x8};

use super::{Column, FLAG_BITS, GROUP_ROWS, id_of, lanes, number_of};
use crate::{Entry, Id};

/// The rows beyond a block's last entry mean nothing.
#[derive(Debug, Default)]
pub(crate) struct EntryGroup {
    keys: [u64; GROUP_ROWS],
    /// With their flags.
    values: [u64; GROUP_ROWS],
}

impl EntryGroup {
    #[inline(always)]
    pub fn unpack<S: Simd>(&mut self, simd: S, bytes: &[u8], [keys, values]: &[Column; 2], group: usize) {
        lanes::store(keys.group(simd, bytes, group), &mut self.keys);
        lanes::store(values.group(simd, bytes, group), &mut self.values);
    }

    #[inline(always)]
    pub fn entry(&self, predicate: Id, row: usize) -> Entry {
        let bare = Entry::new(predicate, id_of(self.keys[row % GROUP_ROWS]), Id::MIN);
        Entry::from_bits(bare.bits() | u128::from(self.values[row % GROUP_ROWS]))
    }

    /// The first row whose key and value are at or after those of `target`, or else [`GROUP_ROWS`].
    #[inline(always)]
    pub fn place_of<S: Simd>(&self, simd: S, target: Entry) -> usize {
        let (key, value) = (number_of(target.key()), number_of(target.value()));
        let (keys, values, mut rows) = (lanes::load(simd, &self.keys), lanes::load(simd, &self.values), 0);
        for place in (0..keys.len()).rev() {
            // It is before the target if its key is less than the target's, with one more for a lesser value.
            let borrow: u64x8<S> = (values[place] - value) >> (u64::BITS - 1);
            rows =
                rows << lanes::LANES | (keys[place] - borrow).cast_signed().simd_lt(key as i64).to_bitmask();
        }
        rows.trailing_ones() as usize
    }

    /// The first row that has the key and the value of `target`, or else [`GROUP_ROWS`].
    #[inline(always)]
    pub fn row_of<S: Simd>(&self, simd: S, target: Entry) -> usize {
        let (key, value) = (number_of(target.key()), number_of(target.value()) | FLAG_BITS);
        let (keys, values, mut rows) = (lanes::load(simd, &self.keys), lanes::load(simd, &self.values), 1);
        for place in (0..keys.len()).rev() {
            let same = keys[place].simd_eq(key) & (values[place] | FLAG_BITS).simd_eq(value);
            rows = rows << lanes::LANES | same.to_bitmask();
        }
        rows.trailing_zeros() as usize
    }
}
