//! One step of a quicksort, with vector instructions where those have 512 bits.

use bytemuck::Pod;
use fearless_simd::{prelude::*, u8x64, u64x8};

pub(super) const LANES: usize = 8;
/// A part that has been split this often goes to the standard sort, which no order can make slow.
pub(super) const SPLITS_MAX: u32 = 48;
/// A partition decides from which end to read once for so many vectors.
const AT_ONCE: usize = 4;

/// One of `items` that is likely to be near their median.
#[inline(always)]
pub(super) fn pivot<T: Copy + Ord>(items: &[T]) -> T {
    let median = |[a, b, c]: [T; 3]| a.max(b).min(a.min(b).max(c));
    let step = items.len() / 9;
    let of_third = |third: usize| median([0, 3, 6].map(|place| items[(third + place) * step + step / 2]));
    median([of_third(0), of_third(1), of_third(2)])
}

#[inline(always)]
pub(super) fn load<S: Simd, const N: usize>(simd: S, words: &[u64]) -> [u64x8<S>; N] {
    let mut vectors = [u64x8::splat(simd, 0); N];
    for (vector, words) in vectors.iter_mut().zip(words[..N * LANES].as_chunks::<LANES>().0) {
        *vector = u64x8::from_slice(simd, words);
    }
    vectors
}

/// Moves the `items` that are less than `bound` to the start, and counts them. They fill at least [`AT_ONCE`] vectors twice.
/// `are_below` has a bit for each word of a vector that belongs to such an item.
#[inline(always)]
pub(super) fn partition<S: Simd, T: Pod + Ord>(
    simd: S,
    items: &mut [T],
    bound: T,
    are_below: impl Fn(u64x8<S>) -> u64,
) -> usize {
    if S::u64s::LEN < LANES {
        return partition_rest(items, 0, 0, bound);
    }
    const STRIDE: usize = AT_ONCE * LANES;
    let item_words = size_of::<T>() / size_of::<u64>();
    let whole = items.len() - items.len() % (LANES / item_words);
    let words: &mut [u64] = bytemuck::cast_slice_mut(&mut items[..whole]);
    // Taking out both ends leaves room to write at both. Reading from the end that has less keeps it so.
    let ends: [[_; AT_ONCE]; 2] = [load(simd, words), load(simd, &words[words.len() - STRIDE..])];
    let (mut unread, mut unwritten) = (STRIDE..words.len() - STRIDE, 0..words.len());
    while !unread.len().is_multiple_of(STRIDE) {
        let [vector] = load(simd, &words[unread.start..]);
        unread.start += LANES;
        deal(simd, words, &mut unwritten, vector, are_below(vector));
    }
    while !unread.is_empty() {
        let is_left = unread.start - unwritten.start <= unwritten.end - unread.end;
        let start = if is_left { unread.start } else { unread.end - STRIDE };
        unread = if is_left { start + STRIDE..unread.end } else { unread.start..start };
        for vector in load::<S, AT_ONCE>(simd, &words[start..]) {
            deal(simd, words, &mut unwritten, vector, are_below(vector));
        }
    }
    for &vector in ends.as_flattened() {
        deal(simd, words, &mut unwritten, vector, are_below(vector));
    }
    partition_rest(items, whole, unwritten.start / item_words, bound)
}

/// Goes on from `start`, before which so many items were `below`.
#[inline(always)]
fn partition_rest<T: Ord>(items: &mut [T], start: usize, mut below: usize, bound: T) -> usize {
    for position in start..items.len() {
        let is_below = items[position] < bound;
        items.swap(below, position);
        below += usize::from(is_below);
    }
    below
}

/// For each set of lanes, the bytes of a vector with those lanes first.
#[repr(align(64))]
struct Orders([[u8; 8 * LANES]; 1 << LANES]);

static ORDERS: Orders = {
    let (mut orders, mut set) = ([[0; _]; _], 0);
    while set < 1 << LANES {
        let (mut places, mut byte) = ([8 * (set as u8).count_ones() as usize, 0], 0);
        while byte < 8 * LANES {
            let place = &mut places[set >> (byte / 8) & 1];
            orders[set][*place] = byte as u8;
            (*place, byte) = (*place + 1, byte + 1);
        }
        set += 1;
    }
    Orders(orders)
};

/// Writes the lanes that are `below` at the start of what is `unwritten`, and the others at its end.
#[inline(always)]
fn deal<S: Simd>(
    simd: S,
    words: &mut [u64],
    unwritten: &mut std::ops::Range<usize>,
    vector: u64x8<S>,
    below: u64,
) {
    let vector = vector.swizzle_dyn(u8x64::from_slice(simd, &ORDERS.0[usize::from(below as u8)]));
    let count = below.count_ones() as usize;
    vector.store_slice(&mut words[unwritten.start..unwritten.start + LANES]);
    vector.store_slice(&mut words[unwritten.end - LANES..unwritten.end]);
    *unwritten = unwritten.start + count..unwritten.end + count - LANES;
}
