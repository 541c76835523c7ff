//! Entries as single words, on their way from a rule's head to a segment.
//!
//! The entries that one partition handles have few predicates, and keys that lie close together. So an entry is cut into a
//! *base*, which many share, and a *word* of 62 bits. The word has the lowest 16 bits of the key's sequence number, the value and
//! the flags, and sorts in that order. The words of one base are a *strip*, which nearly always fits a core's own cache.
//! Every entry has this form, in a closure of any size. See journal/tuples-as-words.md.

mod flip;
mod lists;
mod sort;
#[cfg(test)]
mod tests;

use std::{cmp::Reverse, collections::BinaryHeap, mem};

use serde::{Deserialize, Serialize};

pub(crate) use self::sort::{bias, least, rising};
pub use self::{
    lists::{StripLists, TupleLists},
    sort::{WORD_BITS, sort_words},
};
use crate::{Entry, Flags, Id, PARTITIONS_MAX, gallop};

/// Where the key's bits start in a word. The value and the flags lie below, as they do in an entry.
pub(crate) const KEY_SHIFT: u32 = Id::BITS + Flags::BITS;
pub(crate) const VALUE_MASK: u64 = (1 << KEY_SHIFT) - 1;
/// Where those bits of the key start in an entry.
const SEQUENCE_SHIFT: u32 = KEY_SHIFT + PARTITIONS_MAX.ilog2();

impl Entry {
    /// What the entry shares with the others of its [`Strip`].
    #[inline]
    pub fn base(self) -> Self {
        Self::from_bits(self.bits() & !(u128::from(u16::MAX) << SEQUENCE_SHIFT | u128::from(VALUE_MASK)))
    }

    /// The rest of it.
    #[inline]
    pub fn word(self) -> u64 {
        u64::from((self.bits() >> SEQUENCE_SHIFT) as u16) << KEY_SHIFT | self.bits() as u64 & VALUE_MASK
    }

    /// The entry that has this base and `word`.
    #[inline]
    #[must_use]
    pub fn with_word(self, word: u64) -> Self {
        Self::from_bits(
            self.base().bits()
                | u128::from((word >> KEY_SHIFT) as u16) << SEQUENCE_SHIFT
                | u128::from(word & VALUE_MASK),
        )
    }
}

/// At least one entry. They have one predicate, and their keys are of one partition.
#[derive(Clone, Copy, Debug)]
pub struct Strip<'a> {
    /// The [`Entry::base`] of them all.
    pub base: Entry,
    /// The [`Entry::word`] of each.
    pub words: &'a [u64],
}

impl Strip<'_> {
    /// In the order of the words.
    #[inline]
    pub fn entries(self) -> impl Iterator<Item = Entry> + Clone {
        self.words.iter().map(move |&word| self.base.with_word(word))
    }

    #[inline]
    pub(crate) fn first(self) -> Entry {
        self.base.with_word(self.words[0])
    }

    #[inline]
    pub(crate) fn last(self) -> Entry {
        self.base.with_word(self.words[self.words.len() - 1])
    }

    /// Takes up to `count` words off its start.
    #[inline]
    pub(crate) fn take(&mut self, count: usize) -> Self {
        let words;
        (words, self.words) = self.words.split_at(count.min(self.words.len()));
        Self { base: self.base, words }
    }
}

/// Some entries, as strips. They are *sorted* if the bases rise, and so do the triples of each strip. That is the order of the
/// entries only if their keys are all of one partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tuples {
    /// The base of each strip, and the position of its first word.
    starts: Vec<(Entry, usize)>,
    words: Vec<u64>,
}

impl Tuples {
    /// None yet, with room for so many `entries`.
    pub fn with_capacity(entries: usize) -> Self {
        Self { starts: Vec::new(), words: Vec::with_capacity(entries) }
    }

    /// The number of entries.
    #[inline]
    pub fn len(&self) -> usize {
        self.words.len()
    }

    /// Whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    /// How much memory they take.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.starts[..]) + size_of_val(&self.words[..])
    }

    /// Gives back the room that was kept for more.
    pub fn shrink_to_fit(&mut self) {
        self.starts.shrink_to_fit();
        self.words.shrink_to_fit();
    }

    /// Appends the entries that have this `base` and these `words`.
    #[inline]
    pub fn extend(&mut self, base: Entry, words: impl IntoIterator<Item = u64>) {
        let start = self.words.len();
        self.words.extend(words);
        if self.starts.last().is_none_or(|last| last.0 != base) && start < self.words.len() {
            self.starts.push((base, start));
        }
    }

    #[inline]
    fn strip(&self, place: usize) -> Strip<'_> {
        let end = self.starts.get(place + 1).map_or(self.words.len(), |next| next.1);
        Strip { base: self.starts[place].0, words: &self.words[self.starts[place].1..end] }
    }

    /// All the strips.
    #[inline]
    pub fn strips(&self) -> impl Iterator<Item = Strip<'_>> + Clone {
        (0..self.starts.len()).map(|place| self.strip(place))
    }

    /// Each predicate of sorted tuples, with its strips.
    pub fn by_predicate(&self) -> impl Iterator<Item = (Id, impl Iterator<Item = Strip<'_>> + Clone)> {
        let mut end = 0;
        self.starts.chunk_by(|a, b| a.0.predicate() == b.0.predicate()).map(move |starts| {
            end += starts.len();
            (starts[0].0.predicate(), (end - starts.len()..end).map(|place| self.strip(place)))
        })
    }

    /// Every `stride`th entry.
    pub fn sample(&self, stride: usize) -> impl Iterator<Item = Entry> {
        let mut after = 0;
        (0..self.len()).step_by(stride).map(move |position| {
            after = gallop(after, self.starts.len(), |it| self.starts[it].1 <= position);
            self.starts[after - 1].0.with_word(self.words[position])
        })
    }

    /// Lets `change` rewrite the words of each strip, and say how many at its start are to stay.
    #[inline]
    pub fn rewrite(&mut self, mut change: impl FnMut(Entry, &mut [u64]) -> usize) {
        let (mut strips, mut words) = (0, 0);
        for place in 0..self.starts.len() {
            let ((base, start), count) = (self.starts[place], self.strip(place).words.len());
            let kept = change(base, &mut self.words[start..start + count]);
            if words < start {
                self.words.copy_within(start..start + kept, words);
            }
            self.starts[strips] = (base, words);
            (strips, words) = (strips + usize::from(kept > 0), words + kept);
        }
        self.starts.truncate(strips);
        self.words.truncate(words);
    }

    /// Drops the entries that it is not to `keep`, but only from the strips whose base `is_due`.
    #[inline]
    pub fn retain(&mut self, is_due: impl Fn(Entry) -> bool, mut keep: impl FnMut(Entry) -> bool) {
        self.rewrite(|base, words| {
            if !is_due(base) {
                return words.len();
            }
            (0..words.len()).fold(0, |kept, position| {
                words[kept] = words[position];
                kept + usize::from(keep(base.with_word(words[kept])))
            })
        });
    }

    /// Sorts them, and leaves one entry for each triple, with the flags of all.
    pub fn sort(&mut self) {
        if self.starts.is_sorted_by(|a, b| a.0 < b.0) {
            self.sort_strips();
        } else {
            *self = Self::merged(&[mem::take(self)]);
        }
    }

    pub(crate) fn sort_strips(&mut self) {
        let mut spare = Vec::new();
        self.rewrite(|_, words| sort::consolidate(words, &mut spare));
    }

    /// The entries of all `parts`, [sorted](Self::sort).
    pub fn union(mut parts: Vec<Self>) -> Self {
        parts.retain(|part| !part.is_empty());
        let [only] = &mut parts[..] else { return Self::merged(&parts) };
        only.sort();
        mem::take(only)
    }

    fn merged(parts: &[Self]) -> Self {
        let mut strips = Vec::from_iter(parts.iter().flat_map(Self::strips));
        strips.sort_by_key(|strip| strip.base);
        // Room that is never touched costs nothing.
        let (mut all, mut spare) = (Self::with_capacity(parts.iter().map(Self::len).sum()), Vec::new());
        for same in strips.chunk_by(|a, b| a.base == b.base) {
            let start = all.len();
            all.starts.push((same[0].base, start));
            same.iter().for_each(|strip| all.words.extend_from_slice(strip.words));
            let kept = sort::consolidate(&mut all.words[start..], &mut spare);
            all.words.truncate(start + kept);
        }
        all
    }

    /// Hands over sorted tuples in the order of their entries. Strips that differ only in their keys' partition take turns.
    pub(crate) fn for_each_stretch<'t>(&'t self, mut take: impl FnMut(Strip<'t>)) {
        let range_of = |base: Entry| base.bits() >> SEQUENCE_SHIFT;
        let (mut all, mut strips, mut next) = (self.strips(), Vec::new(), BinaryHeap::new());
        for starts in self.starts.chunk_by(|a, b| range_of(a.0) == range_of(b.0)) {
            strips.splice(.., all.by_ref().take(starts.len()));
            next.extend(
                strips.iter().zip(0_usize..).map(|(it, place)| Reverse((it.words[0] >> KEY_SHIFT, place))),
            );
            while let Some(Reverse((_, place))) = next.pop() {
                let (strip, until): (&mut Strip, _) =
                    (&mut strips[place], next.peek().map_or((u64::MAX, 0), |it| it.0));
                take(
                    strip.take(gallop(1, strip.words.len(), |it| {
                        (strip.words[it] >> KEY_SHIFT, place) < until
                    })),
                );
                next.extend(strip.words.first().map(|word| Reverse((word >> KEY_SHIFT, place))));
            }
        }
    }

    /// The entries of sorted tuples, in their own order.
    pub fn to_entries(&self) -> Vec<Entry> {
        let mut entries = Vec::with_capacity(self.len());
        self.for_each_stretch(|stretch| entries.extend(stretch.entries()));
        entries
    }

    /// Puts `items`, of which there is one for each of [those entries](Self::to_entries), in the order of the words.
    pub(crate) fn in_own_order<T: Copy>(&self, items: Vec<T>) -> Vec<T> {
        let (mut ordered, mut rest) = (items.clone(), &items[..]);
        self.for_each_stretch(|Strip { words, .. }| {
            let start = (words.as_ptr().addr() - self.words.as_ptr().addr()) / size_of::<u64>();
            ordered[start..][..words.len()]
                .copy_from_slice(rest.split_off(..words.len()).expect("one for each"));
        });
        ordered
    }
}

/// It suits entries that are sorted. Others are better collected.
impl From<&[Entry]> for Tuples {
    fn from(entries: &[Entry]) -> Self {
        let mut tuples = Self::with_capacity(entries.len());
        for same in entries.chunk_by(|a, b| a.base() == b.base()) {
            tuples.extend(same[0].base(), same.iter().map(|entry| entry.word()));
        }
        tuples
    }
}
