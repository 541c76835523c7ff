//! Sorting, sets and searches on plain data. Nothing here knows of rules or of other workers.

mod bloom;
mod leapfrog;
mod sets;
mod sort;
mod union;

pub(crate) use self::{
    bloom::BloomFilter,
    leapfrog::{for_each_key, for_each_live},
    sets::{Set, Sets, hash},
    sort::{ObjectCounts, UNCONSOLIDATED_ENTRIES_MAX, consolidate, sort_by_bits},
    union::Union,
};

/// A quick hash that is the same on every worker. Another `seed` gives an independent one. It is never stored.
#[inline]
pub(crate) fn hash_words(seed: u64, words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().fold(seed, |hash, word| {
        let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    })
}
