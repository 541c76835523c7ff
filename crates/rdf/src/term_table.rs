//! Numbers the terms of a chunk that is being made, by hashing and comparing [`Padded`] text with vectors.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64, u32x16, u64x8};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::padded::{Padded, WINDOW_BYTES};
use crate::{Interner, Terms};

/// Without it, a file could bring any number of terms with one tag, and each would be compared with all before it.
static KEY: LazyLock<Key> = LazyLock::new(|| {
    let random = || RandomState::new().hash_one(());
    let addends = [(); 2].map(|()| [(); 16].map(|()| random() as u32));
    let of_empty_block =
        dispatch!(Level::new(), simd => products(simd, u8x64::splat(simd, 0), &addends[1]).reduce_sum());
    Key { addends, factors: [random(), random() | 1], of_empty_block }
});

#[derive(Debug)]
struct Key {
    addends: [[u32; 16]; 2],
    factors: [u64; 2],
    /// The sum of a second block that has no text.
    of_empty_block: u64,
}

#[derive(Debug)]
pub struct TermTable {
    pub interner: Interner,
    key: &'static Key,
    scratch: Vec<u8>,
}

/// A term that is ready to be looked up.
#[derive(Clone, Copy, Debug)]
pub struct Word<'a> {
    pub term: Padded<'a>,
    pub tag: u32,
}

impl Default for TermTable {
    fn default() -> Self {
        Self::with_capacity(0, 0)
    }
}

impl TermTable {
    pub fn with_capacity(terms: usize, text_bytes: usize) -> Self {
        Self { interner: Interner::with_capacity(terms, text_bytes), key: &KEY, scratch: Vec::new() }
    }

    /// The hash of a term that fits a window is NH, as in UMAC: two terms have one sum under one key in 2^32.
    #[inline(always)]
    pub fn word<'a, S: Simd>(&self, simd: S, term: Padded<'a>) -> Word<'a> {
        self.word_unless_short(simd, term, 0)
    }

    /// The same. For a term of under so many `bytes`, which fit a block, it reads only that.
    #[inline(always)]
    pub fn word_unless_short<'a, S: Simd>(&self, simd: S, term: Padded<'a>, bytes: usize) -> Word<'a> {
        let Key { addends, factors, of_empty_block } = self.key;
        let sum = match term.len() {
            length if length < bytes => products(simd, term.masked(simd, term.window())[0], &addends[0])
                .reduce_sum()
                .wrapping_add(*of_empty_block),
            ..=WINDOW_BYTES => {
                let [low, high] = term.masked(simd, term.window());
                (products(simd, low, &addends[0]) + products(simd, high, &addends[1])).reduce_sum()
            }
            _ => return Word { term, tag: self.long_tag(term.text()) },
        };
        let sum = sum.wrapping_add(factors[0].wrapping_mul(term.len() as u64));
        // Terms that count upwards have sums in even steps, which one multiplication would leave in clusters.
        let mixed = u128::from(sum) * u128::from(factors[1]);
        Word { term, tag: (((mixed >> 64) as u64 ^ mixed as u64).wrapping_mul(factors[1]) >> 32) as u32 }
    }

    fn long_tag(&self, term: &[u8]) -> u32 {
        xxh3_64_with_seed(term, self.key.factors[0]) as u32
    }

    /// The position of a word, or else its place for [`TermTable::add`].
    #[inline(always)]
    pub fn find<S: Simd>(&self, simd: S, Word { term, tag }: Word) -> Result<u32, usize> {
        self.interner.find(
            tag,
            #[inline(always)]
            |text, length| (length == term.len()) & term.begins(simd, text),
        )
    }

    /// Adds a word that has just not been found.
    #[inline(always)]
    pub fn add(&mut self, place: usize, Word { term, tag }: Word) -> u32 {
        let source = if term.len() <= WINDOW_BYTES { None } else { Some(term.text()) };
        self.interner.add(
            place,
            tag,
            #[inline(always)]
            |text| match source {
                Some(long) => text.extend_from_slice(long),
                None => {
                    text.extend_from_slice(term.window());
                    text.truncate(text.len() - WINDOW_BYTES + term.len());
                }
            },
        )
    }

    /// The position of `term`, which is added if it is new.
    #[inline(always)]
    pub fn intern_padded<S: Simd>(&mut self, simd: S, term: Padded) -> u32 {
        let word = self.word(simd, term);
        match self.find(simd, word) {
            Ok(position) => position,
            Err(place) => self.add(place, word),
        }
    }

    /// The same for any text.
    pub fn intern(&mut self, term: &[u8]) -> u32 {
        if term.len() > WINDOW_BYTES {
            return self.interner.intern_tagged(term, self.long_tag(term));
        }
        let mut scratch = std::mem::take(&mut self.scratch);
        term.clone_into(&mut scratch);
        let position =
            dispatch!(Level::new(), simd => self.intern_padded(simd, Padded::by_extending(&mut scratch)));
        self.scratch = scratch;
        position
    }

    /// The tags of some `terms`, for [`Interner::intern_tagged`]. They are the same in any table.
    pub fn tags(&self, terms: &mut Terms) -> Vec<u32> {
        let (mut tags, mut start, bytes) = (Vec::with_capacity(terms.len()), 0, terms.text_bytes());
        let text = Padded::by_extending(&mut terms.text);
        dispatch!(Level::new(), simd => for &end in &terms.ends {
            tags.push(self.word(simd, text.until(end).after(start)).tag);
            start = end;
        });
        terms.text.truncate(bytes);
        tags
    }

    /// As [`TermTable::intern`], for a `term` that is always looked up by another `name`.
    pub fn intern_as(&mut self, term: &[u8], name: &[&[u8]]) -> u32 {
        let mut scratch = std::mem::take(&mut self.scratch);
        scratch.clear();
        name.iter().for_each(|part| scratch.extend_from_slice(part));
        let tag = dispatch!(Level::new(), simd => self.word(simd, Padded::by_extending(&mut scratch)).tag);
        self.scratch = scratch;
        self.interner.intern_tagged(term, tag)
    }

    /// See [`Interner::prefetch_slot`].
    #[inline(always)]
    pub fn prefetch_slot(&self, word: Word) {
        self.interner.prefetch_slot(word.tag);
    }

    /// See [`Interner::prefetch`].
    #[inline(always)]
    pub fn prefetch(&self, tags: &[u32]) {
        self.interner.prefetch(tags.iter().copied());
    }

    #[inline(always)]
    pub fn terms(&self) -> &Terms {
        self.interner.terms()
    }
}

#[inline(always)]
fn products<S: Simd>(simd: S, block: u8x64<S>, addends: &[u32; 16]) -> u64x8<S> {
    let pairs: u64x8<S> = (block.bitcast::<u32x16<S>>() + u32x16::from_slice(simd, addends)).bitcast();
    (pairs & u64::from(u32::MAX)) * (pairs >> 32)
}

#[test]
fn terms_of_any_length_keep_the_position_of_their_first_appearance() {
    let mut terms = Vec::from_iter((0..300).flat_map(|length| [vec![0; length + 1], vec![1; length + 1]]));
    terms.extend((0..200).map(|at| Vec::from_iter((0..200).map(|it| u8::from(it == at) + 2))));
    // So many that some have the same tag.
    terms.extend((0..300_000).map(|number| format!("<e:{number:100}>").into_bytes()));
    let mut table = TermTable::default();
    for _ in 0..2 {
        assert!(terms.iter().zip(0..).all(|(term, position)| table.intern(term) == position));
    }
    assert!(table.terms().iter().eq(terms));
}
