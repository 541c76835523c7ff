//! Sorts numbers of 128 bits as numbers of 64, with vector instructions and in their own memory.
//!
//! Entries vary in few of their bits. Once those fit a word, each entry is *narrowed* to one, the words are
//! [sorted](sort_words), and then widened again. A list that varies in more bits is first split as in quicksort, and its parts
//! soon have few predicates and keys. See journal/narrow-tuples.md.

use fearless_simd::{prelude::*, u64x8};
use tessera_store::{WORD_BITS, sort_words};

use super::split::{self, LANES, partition, pivot};

/// Fewer numbers than this are quicker to compare.
const NUMBERS_MIN: usize = 32;
/// So many are narrowed or widened at a time.
const BATCH: usize = 4 * LANES;
/// It is quicker to carry so many bits that do not vary than to close the gap.
const GAP_BITS_MAX: u32 = 8;

/// Sorts `numbers`.
#[inline(always)]
pub(super) fn sort<S: Simd>(simd: S, numbers: &mut [u128]) {
    let (mut parts, mut fields) = (vec![(numbers, split::SPLITS_MAX)], Vec::new());
    while let Some((numbers, splits_left)) = parts.pop() {
        if numbers.len() < NUMBERS_MIN || splits_left == 0 {
            numbers.sort_unstable();
            continue;
        }
        let varying = varying(simd, numbers);
        if varying.count_ones() <= WORD_BITS {
            let common = numbers[0] & !varying;
            list_fields(varying, &mut fields);
            let (count, words) = (numbers.len(), bytemuck::cast_slice_mut(numbers));
            narrow(simd, words, &fields);
            let (narrowed, spare) = words.split_at_mut(count);
            sort_words(narrowed, spare);
            widen(simd, words, &fields, common);
            continue;
        }
        // Numbers that tie with the pivot go with the lesser ones only if there are no others.
        let (mut bound, mut below) = (pivot(numbers), 0);
        while below == 0 {
            let bounds = u64x8::from_slice(simd, bytemuck::cast_slice(&[bound; LANES / 2]));
            below = partition(
                simd,
                numbers,
                bound,
                #[inline(always)]
                |pairs| {
                    let (less, same) =
                        (pairs.simd_lt(bounds).to_bitmask(), pairs.simd_eq(bounds).to_bitmask());
                    ((less >> 1 | same >> 1 & less) & 0x55) * 3
                },
            );
            bound = bound.saturating_add(1);
        }
        let (lesser, greater) = numbers.split_at_mut(below);
        parts.extend([(greater, splits_left - 1), (lesser, splits_left - 1)]);
    }
}

/// The bits in which `numbers` differ.
#[inline(always)]
fn varying<S: Simd>(simd: S, numbers: &[u128]) -> u128 {
    let first = u64x8::from_slice(simd, bytemuck::cast_slice(&[numbers[0]; LANES / 2]));
    let ((whole, rest), mut varying) = (numbers.as_chunks::<{ LANES / 2 }>(), u64x8::splat(simd, 0));
    for pairs in whole {
        varying |= u64x8::from_slice(simd, bytemuck::cast_slice(pairs)) ^ first;
    }
    let varying: [u128; LANES / 2] = bytemuck::cast(varying.to_array());
    rest.iter().map(|number| number ^ numbers[0]).chain(varying).fold(0, |all, bits| all | bits)
}

/// Neighbouring bits in one half of a number, and how far to the left they are turned in its narrow form.
#[derive(Clone, Copy)]
struct Field {
    is_high: bool,
    mask: u64,
    turn: u32,
}

fn list_fields(varying: u128, fields: &mut Vec<Field>) {
    let (mut spare, mut taken) = (WORD_BITS - varying.count_ones(), 0);
    fields.clear();
    for (is_high, mut left) in [(false, varying as u64), (true, (varying >> u64::BITS) as u64)] {
        while left != 0 {
            let (start, mut end) = (left.trailing_zeros(), left.trailing_zeros());
            loop {
                end += (left >> end).trailing_ones();
                let gap = left.unbounded_shr(end).trailing_zeros();
                if gap > spare.min(GAP_BITS_MAX) {
                    break;
                }
                (end, spare) = (end + gap, spare - gap);
            }
            let mask = u64::MAX >> (u64::BITS - (end - start)) << start;
            fields.push(Field { is_high, mask, turn: (taken + u64::BITS - start) % u64::BITS });
            (left, taken) = (left & !mask, taken + end - start);
        }
    }
}

#[inline(always)]
fn turned<S: Simd>(bits: u64x8<S>, turn: u32) -> u64x8<S> {
    bits << turn | bits >> ((u64::BITS - turn) % u64::BITS)
}

/// Replaces the first half of `words` with the narrow forms of all its pairs. Some words after those are overwritten.
#[inline(always)]
fn narrow<S: Simd>(simd: S, words: &mut [u64], fields: &[Field]) {
    let (mut halves, mut last) = ([[u64x8::splat(simd, 0); BATCH / LANES]; 2], [0; 2 * BATCH]);
    for start in (0..words.len() / 2).step_by(BATCH) {
        let rest = &words[2 * start..];
        let pairs = match rest.first_chunk() {
            Some(pairs) => pairs,
            None => {
                last[..rest.len()].copy_from_slice(rest);
                &last
            }
        };
        for (place, pairs) in pairs.as_chunks::<{ 2 * LANES }>().0.iter().enumerate() {
            (halves[0][place], halves[1][place]) = u64x8::from_slice(simd, &pairs[..LANES])
                .deinterleave(u64x8::from_slice(simd, &pairs[LANES..]));
        }
        let mut narrow = [u64x8::splat(simd, 0); BATCH / LANES];
        for field in fields {
            for (narrow, half) in narrow.iter_mut().zip(&halves[usize::from(field.is_high)]) {
                *narrow |= turned(*half & field.mask, field.turn);
            }
        }
        for (narrow, words) in narrow.iter().zip(words[start..][..BATCH].as_chunks_mut::<LANES>().0) {
            narrow.store_slice(words);
        }
    }
}

/// The inverse, for numbers that have the `common` bits.
#[inline(always)]
fn widen<S: Simd>(simd: S, words: &mut [u64], fields: &[Field], common: u128) {
    let (low_fields, high_fields) = fields.split_at(fields.partition_point(|field| !field.is_high));
    for start in (0..words.len() / 2).step_by(BATCH).rev() {
        let narrow: [_; BATCH / LANES] = split::load(simd, &words[start..]);
        let mut halves = [
            [u64x8::splat(simd, common as u64); _],
            [u64x8::splat(simd, (common >> u64::BITS) as u64); BATCH / LANES],
        ];
        for (half, fields) in halves.iter_mut().zip([low_fields, high_fields]) {
            for field in fields {
                for (half, narrow) in half.iter_mut().zip(narrow) {
                    *half |= turned(narrow, (u64::BITS - field.turn) % u64::BITS) & field.mask;
                }
            }
        }
        let (rest, mut last) = (&mut words[2 * start..], None::<[u64; 2 * BATCH]>);
        let pairs = match rest.first_chunk_mut() {
            Some(pairs) => pairs,
            None => last.insert([0; _]),
        };
        for (place, pairs) in pairs.as_chunks_mut::<{ 2 * LANES }>().0.iter_mut().enumerate() {
            let (first, second) = halves[0][place].interleave(halves[1][place]);
            first.store_slice(&mut pairs[..LANES]);
            second.store_slice(&mut pairs[LANES..]);
        }
        if let Some(last) = &last {
            rest.copy_from_slice(&last[..rest.len()]);
        }
    }
}
