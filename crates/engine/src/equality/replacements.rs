//! Which term replaces which. There may be millions, and they are asked for in order, so a sorted list beats a hash table.

use std::cell::Cell;

use tessera_store::{Id, gallop};

use crate::algorithms::sort_by_bits;

/// Each term that stops being a representative, and the one that replaces it.
pub(super) struct Replacements {
    /// Sorted [`by_owner`].
    pairs: Vec<(Id, Id)>,
    /// Where the last search ended.
    position: Cell<usize>,
}

impl Replacements {
    pub fn new(mut pairs: Vec<(Id, Id)>) -> Self {
        sort_by_bits(&mut pairs, |pair| by_owner(pair.0));
        pairs.dedup();
        Self { pairs, position: Cell::new(0) }
    }

    /// The term that stands for `term` from now on, which may be itself.
    #[inline]
    pub fn of(&self, term: Id) -> Id {
        self.position.update(|last| find_from(last, &self.pairs, |pair| by_owner(pair.0) < by_owner(term)));
        self.pairs.get(self.position.get()).filter(|pair| pair.0 == term).map_or(term, |pair| pair.1)
    }

    /// The replaced terms that a partition owns, in order.
    pub fn in_partition(&self, partition: usize) -> impl Iterator<Item = Id> {
        let start = self.pairs.partition_point(|pair| pair.0.partition() < partition);
        self.pairs[start..].iter().map(|pair| pair.0).take_while(move |term| term.partition() == partition)
    }
}

/// A number that sorts terms by their partitions first.
#[inline]
pub(super) fn by_owner(term: Id) -> u128 {
    ((term.partition() as u64) << Id::BITS | term.bits()).into()
}

/// The same as [`slice::partition_point`], but quick if that is at `last` or a little further.
#[inline]
pub(super) fn find_from<T>(last: usize, items: &[T], is_below: impl Fn(&T) -> bool) -> usize {
    match items[..last].last() {
        Some(before) if !is_below(before) => items.partition_point(is_below),
        _ => gallop(last, items.len(), |position| is_below(&items[position])),
    }
}
