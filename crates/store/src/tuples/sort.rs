//! Sorts words. They are dealt into buckets by their highest bits, and a few buckets at a time go through a bitonic network.

use std::{hint::select_unpredictable, mem};

use fearless_simd::{dispatch, f64x8, prelude::*, u64x8};

use crate::columns::{FLAG_BITS, level};

/// A word has no more bits than this.
pub const WORD_BITS: u32 = 62;
const LANES: usize = 8;
const DIGIT_BITS_MAX: u32 = 12;
/// A list that needs two passes is too long for many buckets to stay in the cache.
const FIRST_DIGIT_BITS: u32 = 6;
/// A bucket should have about so many words.
const BUCKET_WORDS: usize = 4;

/// Only vectors of 512 bits have a minimum of 64-bit integers. The others compare words as floating-point numbers, which is
/// the same once they have this added: each is then positive and normal.
#[inline(always)]
pub(crate) fn bias<S: Simd>() -> u64 {
    if S::u64s::LEN == LANES { 0 } else { 1 << (WORD_BITS - 1) }
}

/// The minimum of words that have the [`bias`].
#[inline(always)]
pub(crate) fn least<S: Simd>(a: u64x8<S>, b: u64x8<S>) -> u64x8<S> {
    if bias::<S>() == 0 { a.min(b) } else { a.bitcast::<f64x8<S>>().min(b.bitcast::<f64x8<S>>()).bitcast() }
}

#[inline(always)]
fn most<S: Simd>(a: u64x8<S>, b: u64x8<S>) -> u64x8<S> {
    if bias::<S>() == 0 { a.max(b) } else { a.bitcast::<f64x8<S>>().max(b.bitcast::<f64x8<S>>()).bitcast() }
}

/// Sorts `words`, moves one for each triple to their start, with the flags of all, and counts those.
pub(super) fn consolidate(words: &mut [u64], spare: &mut Vec<u64>) -> usize {
    if words.len() == 1 || rising(words) == words.len() {
        return words.len();
    }
    if spare.len() < words.len() {
        *spare = vec![0; words.len()];
    }
    sort_words(words, spare);
    // Free of branches, which could not be predicted.
    let mut kept = rising(words) - 1;
    let (mut before, mut all) = (words[kept], words[kept]);
    for position in kept + 1..words.len() {
        let word = words[position];
        let is_new = word ^ mem::replace(&mut before, word) > FLAG_BITS;
        all = word | select_unpredictable(is_new, 0, all);
        kept += usize::from(is_new);
        words[kept] = all;
    }
    kept + 1
}

/// How many of the `words` are seen to be of rising triples. It is at least one, and is all of them if all are.
pub(crate) fn rising(words: &[u64]) -> usize {
    dispatch!(level(), _ => {
        let mut start = 0;
        for (before, after) in words.chunks(8 * LANES).zip(words[1..].chunks(8 * LANES)) {
            let steps = before.iter().zip(after).map(|(before, after)| (before | FLAG_BITS).wrapping_sub(*after));
            if steps.fold(u64::MAX, |all, step| all & step).cast_signed() >= 0 {
                break;
            }
            start += after.len();
        }
        start + 1
    })
}

/// Sorts `words` of up to [`WORD_BITS`]. There must be at least as many `spare` ones.
pub fn sort_words(words: &mut [u64], spare: &mut [u64]) {
    dispatch!(level(), simd => sort(simd, words, spare));
}

#[inline(always)]
fn sort<S: Simd>(simd: S, words: &mut [u64], spare: &mut [u64]) {
    // As many words as fit the registers with ease.
    let window = if S::u64s::LEN == LANES { 8 * LANES } else { 4 * LANES };
    if words.len() <= 2 * window {
        return sort_start(simd, words, words.len());
    }
    let (mut parts, mut ends) = (vec![(0, words.len())], Vec::new());
    while let Some((start, end)) = parts.pop() {
        let (part, spare) = (&mut words[start..end], &mut spare[..end - start]);
        let (mut low, mut high, mut steps) = (part[0] as i64, part[0] as i64, 0);
        spare[0] = part[0];
        for ((&before, &word), copy) in part.iter().zip(&part[1..]).zip(&mut spare[1..]) {
            (low, high, *copy) = (low.min(word as i64), high.max(word as i64), word);
            steps |= word as i64 - before as i64;
        }
        if steps >= 0 {
            continue;
        }
        assert!(u32::try_from(part.len()).is_ok(), "a list of words is too long");
        let wanted_bits = (part.len() / BUCKET_WORDS).ilog2();
        let digit_bits =
            if wanted_bits > DIGIT_BITS_MAX + 1 { FIRST_DIGIT_BITS } else { wanted_bits.min(DIGIT_BITS_MAX) };
        let shift = ((high - low).ilog2() + 1).saturating_sub(digit_bits);
        let digit = |word: u64| ((word - low as u64) >> shift) as usize;
        // Each bucket has the place after its digit. So afterwards the digit's own place says where the bucket starts.
        ends.clear();
        ends.resize(digit(high as u64) + 2, 0_u32);
        let places = &mut ends[1..];
        spare.iter().for_each(|&word| places[digit(word)] += 1);
        places.iter_mut().fold(0, |sum, place| sum + mem::replace(place, sum));
        for &word in &*spare {
            let place = &mut places[digit(word)];
            part[*place as usize] = word;
            *place += 1;
        }

        let mut sorted = start;
        while sorted + window < end {
            // The bucket of the first word that a network would leave out.
            let bucket = digit(words[sorted + window]);
            let [from, to] = [start + ends[bucket] as usize, start + ends[bucket + 1] as usize];
            let next = if from > sorted { from } else { to };
            if next - sorted > 2 * window {
                parts.push((from, to));
            } else {
                sort_start(simd, &mut words[sorted..], next - sorted);
            }
            sorted = next;
        }
        sort_start(simd, &mut words[sorted..], end - sorted);
    }
}

/// Sorts the first `count` words, and perhaps some more. Those must be no less, so they stay in their own buckets.
#[inline(never)]
fn sort_start<S: Simd>(simd: S, words: &mut [u64], count: usize) {
    simd.vectorize(
        #[inline(always)]
        || match count {
            0..=1 => {}
            2..=16 => network::<S, 2>(simd, words),
            17..=32 => network::<S, 4>(simd, words),
            65.. if S::u64s::LEN == LANES => network::<S, 16>(simd, words),
            _ => network::<S, 8>(simd, words),
        },
    );
}

/// Sorts up to `N` vectors at the start of `words`. The network counts down the vectors first, and then across the lanes, so that
/// most of its steps compare whole vectors.
#[inline(always)]
fn network<S: Simd, const N: usize>(simd: S, words: &mut [u64]) {
    let mut padded = None;
    let whole = match words.as_chunks_mut::<LANES>().0.first_chunk_mut::<N>() {
        Some(whole) => whole,
        None => {
            let padded = padded.insert([[(1 << WORD_BITS) - 1; LANES]; N]);
            padded.as_flattened_mut()[..words.len()].copy_from_slice(words);
            padded
        }
    };
    let mut vectors = [u64x8::splat(simd, bias::<S>()); N];
    for (vector, words) in vectors.iter_mut().zip(&*whole) {
        *vector += u64x8::from_slice(simd, words);
    }
    macro_rules! steps {
        ($([$($partner:literal)*])*) => {$(
            if const { (0 $(| $partner)*) < N * LANES } {
                $(step::<S, N, $partner>(simd, &mut vectors);)*
            }
        )*};
    }
    steps!([1] [3 1] [7 2 1] [15 4 2 1] [31 8 4 2 1] [63 16 8 4 2 1] [127 32 16 8 4 2 1]);
    for _ in 0..N.ilog2() {
        let before = vectors;
        for place in 0..N / 2 {
            (vectors[2 * place], vectors[2 * place + 1]) = before[place].interleave(before[place + N / 2]);
        }
    }
    for (&vector, words) in vectors.iter().zip(whole) {
        (vector - bias::<S>()).store_slice(words);
    }
    if let Some(padded) = &padded {
        words.copy_from_slice(&padded.as_flattened()[..words.len()]);
    }
}

/// Puts each word in order with the one whose place differs from its own in the bits of `PARTNER`.
#[inline(always)]
fn step<S: Simd, const N: usize, const PARTNER: usize>(simd: S, vectors: &mut [u64x8<S>; N]) {
    let (across, lanes) = (PARTNER % N, PARTNER / N % LANES);
    for place in 0..N {
        let other = place ^ across;
        if other < place {
            continue;
        }
        let (own, partner) = (vectors[place], mixed(simd, [vectors[other]; 2], lanes, 0));
        let (less, more) = (least(own, partner), most(own, partner));
        let later = [0, 1, 2, 2, 4, 4, 4, 4][lanes];
        vectors[other] = mixed(simd, [more, less], lanes, later);
        vectors[place] = mixed(simd, [less, more], 0, later);
    }
}

/// Each lane gets the one that differs from it in the bits of `swapped`. That comes from the second vector if its number has the
/// bit `second`. The compiler makes this one or two shuffles.
#[inline(always)]
fn mixed<S: Simd>(simd: S, [a, b]: [u64x8<S>; 2], swapped: usize, second: usize) -> u64x8<S> {
    let (from, mut lanes) = ([a.to_array(), b.to_array()], [0; LANES]);
    for (lane, word) in lanes.iter_mut().enumerate() {
        *word = from[usize::from((lane ^ swapped) & second != 0)][lane ^ swapped];
    }
    u64x8::from_slice(simd, &lanes)
}
