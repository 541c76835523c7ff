//! Finds the few rows of a chunk that name some terms, without decoding the others.
//!
//! A block of [coded rows](super::triples) can name only the terms that are new in it or just before it, its far ones, and those that its codes
//! stood for when it began. If none of those is wanted, the reader's state after the block follows from a few counts of bits.

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};

use super::Corrupt;
use super::triples::{CACHED, Columns, FAR, REPEATED, Reader, place_in_cache};
use crate::padded::{BLOCK_BYTES, between, bits_below, equal};

/// Some positions of terms, as the bits of words.
type Positions<'a> = &'a [u64];

/// A row's number, and its positions.
pub type NumberedRow = (u32, [u32; 3]);

#[inline(always)]
pub(super) fn has(positions: Positions, at: u32) -> bool {
    positions.get(at as usize / 64).is_some_and(|word| word >> (at % 64) & 1 == 1)
}

/// Whether any lies from `first` to before `end`.
#[inline(always)]
fn has_any(positions: Positions, first: usize, end: usize) -> bool {
    let within = |at: usize| !bits_below(first.saturating_sub(64 * at)) & bits_below(end - 64 * at);
    (first / 64..end.div_ceil(64).min(positions.len())).any(|at| positions[at] & within(at) != 0)
}

#[inline(always)]
fn set_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let at = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some(at)
    })
}

/// How many of the `bits` of three columns come before a `row` and `column`, in the order of reading.
#[inline(always)]
fn count_before(bits: [u64; 3], row: usize, column: usize) -> usize {
    (0..3).map(|it| (bits[it] & bits_below(row + usize::from(it < column))).count_ones() as usize).sum()
}

impl Reader<'_> {
    /// Passes over a `block`, unless that may have a row with one of the `subjects` or `objects`.
    #[inline(always)]
    fn skip<S: Simd>(
        &mut self,
        simd: S,
        block: [&[u8; BLOCK_BYTES]; 3],
        [subjects, objects]: [Positions; 2],
    ) -> bool {
        let codes = [0, 1, 2].map(
            #[inline(always)]
            |it| u8x64::from_slice(simd, block[it]),
        );
        let news = [equal(codes[0], 0), equal(codes[1], 0), equal(codes[2], 0)];
        let fars = [equal(codes[0], FAR), equal(codes[1], FAR), equal(codes[2], FAR)];
        let (fresh, new_count) = (self.fresh as usize, count_before(news, BLOCK_BYTES, 0));
        let far = &self.far[..count_before(fars, BLOCK_BYTES, 0)];
        // At the start, distances may make no sense, and a code stands for a term that has not appeared.
        if fresh < REPEATED.into() || far.iter().any(|it| *it as usize >= fresh) {
            return false;
        }
        for (column, wanted) in [(0, subjects), (2, objects)] {
            // No distance is greater.
            let (mut reach, meanings) = (0, &self.meanings[column]);
            for step in [64, 32, 16, 8] {
                let is_further = between(codes[column], reach + step, REPEATED - 1) != 0;
                reach += step * u8::from(is_further);
            }
            let reach = usize::from((reach + 7).min(REPEATED));
            let mut has_one = has_any(wanted, fresh - reach, fresh + new_count)
                | (block[column][0] == REPEATED) & has(wanted, meanings[usize::from(REPEATED)]);
            for row in set_bits(between(codes[column], CACHED, u8::MAX)) {
                has_one |= has(wanted, meanings[usize::from(block[column][row])]);
            }
            if has_one || far.iter().any(|it| has(wanted, *it)) {
                return false;
            }
        }
        for (column, meanings) in self.meanings.iter_mut().enumerate() {
            for row in set_bits(fars[column]) {
                let position = far[count_before(fars, row, column)];
                (meanings[usize::from(FAR)], meanings[usize::from(place_in_cache(position))]) =
                    (position, position);
            }
            if let Some(row) = (!equal(codes[column], REPEATED)).checked_ilog2() {
                let code = block[column][row as usize];
                meanings[usize::from(REPEATED)] = match code < REPEATED {
                    true => (fresh + count_before(news, row as usize, column) - usize::from(code)) as u32,
                    false => meanings[usize::from(code)],
                };
            }
        }
        (self.fresh, self.far) = (self.fresh + new_count as u64, &self.far[far.len()..]);
        true
    }
}

impl Columns<'_> {
    pub fn naming(&self, term_count: usize, wanted: [Positions; 2]) -> Result<Vec<NumberedRow>, Corrupt> {
        let (mut reader, mut found, [a, b, c]) = (self.reader(), Vec::new(), self.codes);
        dispatch!(Level::new(), simd => {
            for first in (0..a.len()).step_by(BLOCK_BYTES) {
                let (a, b, c) = (&a[first..], &b[first..], &c[first..]);
                if let (Some(a), Some(b), Some(c)) = (a.first_chunk(), b.first_chunk(), c.first_chunk())
                    && reader.skip(simd, [a, b, c], wanted)
                {
                    continue;
                }
                for (((number, &a), &b), &c) in (first as u32..).zip(a).zip(b).zip(c).take(BLOCK_BYTES) {
                    let row = reader.next([a, b, c]);
                    if has(wanted[0], row[0]) | has(wanted[1], row[2]) {
                        found.push((number, row));
                    }
                }
            }
        });
        reader.finish(term_count).map(|()| found)
    }
}

#[test]
fn it_finds_what_decoding_all_rows_finds() {
    let mut random = fastrand::Rng::with_seed(1);
    for case in 0..300 {
        let (mut triples, mut fresh) = (Vec::<[u32; 3]>::new(), 1_u32);
        let (near, rarity) = ([3, 30, 200][case % 3], [20, 300, 3000][case / 3 % 3]);
        for _ in 0..random.usize(..4000) {
            let above = triples.last().copied().unwrap_or_default();
            triples.push(above.map(|above| {
                let position = match random.u32(..1000) {
                    ..200 => fresh,
                    200..500 => fresh.saturating_sub(random.u32(1..near)),
                    500..600 => random.u32(..fresh.min(20)),
                    600..610 => random.u32(..fresh),
                    610 => fresh + random.u32(..9),
                    _ => above,
                };
                fresh = fresh.max(position + 1);
                position
            }));
        }
        let mut some = || {
            Vec::from_iter(
                (0..fresh.div_ceil(64))
                    .map(|_| (0..64).fold(0, |word, at| word | u64::from(random.u32(..rarity) == 0) << at)),
            )
        };
        let (subjects, objects) = (some(), some());
        let expected =
            (0..).zip(triples.clone()).filter(|(_, it)| has(&subjects, it[0]) || has(&objects, it[2]));
        let expected = Vec::from_iter(expected);
        for packed in
            [super::PackedTriples::coded(&triples), super::PackedTriples::narrow(&triples, fresh as usize)]
        {
            assert_eq!(
                packed.naming(fresh as usize, [&subjects, &objects]).unwrap(),
                expected,
                "case {case}"
            );
        }
    }
}
