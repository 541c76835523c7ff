//! SipHash-2-4 of many messages, eight at a time. Records depend on its hashes, so they must never change.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u64x8};

const LANES: usize = 8;
/// Longer texts are too seldom of one length to fill the lanes.
const WORDS_MAX: usize = 128;

/// The hash under one key.
#[derive(Clone, Copy)]
pub(crate) struct SipHash(pub u128);

impl SipHash {
    #[expect(deprecated, reason = "the other hashers of std may change from one release to the next")]
    pub fn of(self, bytes: &[u8]) -> u64 {
        let mut hasher = std::hash::SipHasher::new_with_keys(self.0 as u64, (self.0 >> 64) as u64);
        std::hash::Hasher::write(&mut hasher, bytes);
        std::hash::Hasher::finish(&hasher)
    }

    /// Of each of `texts`. Those with the same number of words wait for each other.
    pub fn of_each<'a>(self, texts: impl ExactSizeIterator<Item = &'a [u8]>) -> Vec<u64> {
        let (mut hashes, mut groups) = (vec![0; texts.len()], vec![Vec::new(); WORDS_MAX]);
        for (position, text) in texts.enumerate() {
            let Some(group) = groups.get_mut(text.len() / 8) else {
                hashes[position] = self.of(text);
                continue;
            };
            group.push((position, text));
            if let Some(full) = group.first_chunk::<LANES>() {
                let found = dispatch!(Level::new(), simd => self.of_group(simd, full.map(|(_, text)| text)));
                group.drain(..).zip(found).for_each(|((position, _), hash)| hashes[position] = hash);
            }
        }
        groups.into_iter().flatten().for_each(|(position, text)| hashes[position] = self.of(text));
        hashes
    }

    /// Appends, for each triple, the hash of `first` and of the values that its positions have in `terms`, as little-endian bytes.
    pub fn of_rows(self, first: u64, triples: &[[u32; 3]], terms: &[u64], hashes: &mut Vec<u64>) {
        dispatch!(Level::new(), simd => for triples in triples.chunks(LANES) {
            let mut columns = [[0; LANES]; 3];
            for (lane, triple) in triples.iter().enumerate() {
                for (column, &position) in columns.iter_mut().zip(triple) {
                    column[lane] = terms[position as usize];
                }
            }
            let mut state = State::new(simd, self.0);
            state.take(u64x8::splat(simd, first));
            for column in &columns {
                state.take(u64x8::from_slice(simd, column));
            }
            hashes.extend_from_slice(&state.finish(u64x8::splat(simd, 32 << 56)));
            hashes.truncate(hashes.len() - LANES + triples.len());
        });
    }

    #[inline(always)]
    fn of_group<S: Simd>(self, simd: S, texts: [&[u8]; LANES]) -> [u64; LANES] {
        let (mut state, mut column) = (State::new(simd, self.0), [0; LANES]);
        for word in 0..texts[0].len() / 8 {
            for (value, text) in column.iter_mut().zip(texts) {
                *value = u64::from_le_bytes(text.as_chunks().0[word]);
            }
            state.take(u64x8::from_slice(simd, &column));
        }
        for (value, text) in column.iter_mut().zip(texts) {
            *value = last_word(text);
        }
        state.finish(u64x8::from_slice(simd, &column))
    }
}

/// The bytes that fill no word, and the length.
#[inline(always)]
fn last_word(text: &[u8]) -> u64 {
    let rest = match text.last_chunk() {
        Some(last) => u64::from_le_bytes(*last).unbounded_shr(64 - 8 * (text.len() % 8) as u32),
        None => text.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    rest | (text.len() as u64) << 56
}

struct State<S: Simd>([u64x8<S>; 4]);

impl<S: Simd> State<S> {
    #[inline(always)]
    fn new(simd: S, key: u128) -> Self {
        let (low, high) = (key as u64, (key >> 64) as u64);
        Self([
            u64x8::splat(simd, low ^ u64::from_be_bytes(*b"somepseu")),
            u64x8::splat(simd, high ^ u64::from_be_bytes(*b"dorandom")),
            u64x8::splat(simd, low ^ u64::from_be_bytes(*b"lygenera")),
            u64x8::splat(simd, high ^ u64::from_be_bytes(*b"tedbytes")),
        ])
    }

    #[inline(always)]
    fn take(&mut self, word: u64x8<S>) {
        self.0[3] ^= word;
        self.rounds(2);
        self.0[0] ^= word;
    }

    #[inline(always)]
    fn finish(mut self, last_word: u64x8<S>) -> [u64; LANES] {
        self.take(last_word);
        self.0[2] ^= 0xff;
        self.rounds(4);
        let [a, b, c, d] = self.0;
        (a ^ b ^ c ^ d).to_array()
    }

    #[inline(always)]
    fn rounds(&mut self, count: usize) {
        let [a, b, c, d] = &mut self.0;
        for _ in 0..count {
            (*a, *c) = (*a + *b, *c + *d);
            (*b, *d) = (rotated(*b, 13) ^ *a, rotated(*d, 16) ^ *c);
            (*a, *c) = (rotated(*a, 32) + *d, *c + *b);
            (*b, *d) = (rotated(*b, 17) ^ *c, rotated(*d, 21) ^ *a);
            *c = rotated(*c, 32);
        }
    }
}

#[inline(always)]
fn rotated<S: Simd>(words: u64x8<S>, bits: u32) -> u64x8<S> {
    (words << bits) | (words >> (64 - bits))
}

#[test]
fn the_lanes_give_what_one_message_at_a_time_does() {
    let hash = SipHash(0x0123_4567_89ab_cdef_1122_3344_5566_7788);
    let bytes = Vec::from_iter((0..2000_u64).map(|number| hash.of(&number.to_le_bytes()) as u8));
    let texts = Vec::from_iter((0..3500).map(|number| &bytes[number % 13..][..number * 7 % 1100]));
    let terms = hash.of_each(texts.iter().copied());
    assert!(terms.iter().copied().eq(texts.iter().map(|text| hash.of(text))));

    let (triples, mut rows) = (Vec::from_iter((0..21).map(|it| [it, 3 * it + 1, 100 - it])), Vec::new());
    hash.of_rows(7, &triples, &terms, &mut rows);
    let row = |[s, p, o]: [u32; 3]| [7, terms[s as usize], terms[p as usize], terms[o as usize]];
    assert!(
        rows.into_iter().eq(triples.iter().map(|it| hash.of(row(*it).map(u64::to_le_bytes).as_flattened())))
    );
}
