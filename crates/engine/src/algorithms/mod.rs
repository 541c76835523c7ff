//! Sorting, sets and searches on plain data. Nothing here knows of rules or of other workers.

mod bloom;
mod hashing;
mod id_set;
mod leapfrog;
mod sets;
mod sort;
mod tallies;
mod union;

pub(crate) use self::{
    bloom::BloomFilter,
    hashing::hash_words,
    id_set::IdSet,
    leapfrog::{for_each_key, for_each_live, for_each_under},
    sets::{Set, Sets, hash},
    sort::{UNCONSOLIDATED_ENTRIES_MAX, consolidate, sort_by_bits, sort_numbers},
    tallies::Tallies,
    union::Union,
};
