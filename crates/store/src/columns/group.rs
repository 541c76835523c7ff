//! One group of a predicate's entries, unpacked. It is searched by comparing all its rows at once.

use fearless_simd::{prelude::*, u64x8};

use super::{Column, FLAG_BITS, GROUP_ROWS, id_of, lanes, number_of};
use crate::{Entry, Id};

/// With more keys than this, it is quicker to search them for each row than to compare each with all rows.
const COMPARED_KEYS_MAX: usize = 128;

/// The rows beyond a block's last entry mean nothing.
#[derive(Debug, Default)]
pub(crate) struct EntryGroup {
    keys: [u64; GROUP_ROWS],
    /// With their flags.
    values: [u64; GROUP_ROWS],
}

impl EntryGroup {
    #[inline(always)]
    pub fn unpack_keys<S: Simd>(&mut self, simd: S, bytes: &[u8], keys: &Column, group: usize) {
        lanes::store(keys.group(simd, bytes, group), &mut self.keys);
    }

    #[inline(always)]
    pub fn unpack_values<S: Simd>(&mut self, simd: S, bytes: &[u8], values: &Column, group: usize) {
        lanes::store(values.group(simd, bytes, group), &mut self.values);
    }

    /// A bit for each row that has one of the rising `wanted` keys.
    #[inline(always)]
    pub fn rows_under<S: Simd>(&self, simd: S, wanted: &[Id]) -> u64 {
        let keys = lanes::load(simd, &self.keys);
        if wanted.len() > COMPARED_KEYS_MAX {
            let is_wanted = |&key: &u64| wanted.binary_search(&id_of(key)).is_ok();
            return self.keys.iter().rfold(0, |rows, key| rows << 1 | u64::from(is_wanted(key)));
        }
        let mut rows = 0;
        for (place, keys) in keys.iter().enumerate() {
            let mut are_wanted = keys.simd_eq(u64::MAX);
            for &key in wanted {
                are_wanted |= keys.simd_eq(number_of(key));
            }
            rows |= are_wanted.to_bitmask() << (place * lanes::LANES);
        }
        rows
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
