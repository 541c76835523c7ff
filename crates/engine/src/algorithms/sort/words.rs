//! A quicksort of words with vector instructions. Short parts go through a bitonic network.

use bytemuck::Pod;
use fearless_simd::{mask64x8, prelude::*, u8x64, u64x8};

pub(super) const LANES: usize = 8;
/// A part that has been split this often goes to the standard sort, which no order can make slow.
pub(super) const SPLITS_MAX: u32 = 48;
const NETWORK_WORDS_MAX: usize = 16 * LANES;
/// A partition decides from which end to read once for so many vectors.
const AT_ONCE: usize = 4;

/// Sorts the first `count` words, of which there are at least 16. As many again must follow, and may be overwritten.
#[inline(always)]
pub(super) fn sort<S: Simd>(simd: S, words: &mut [u64], count: usize) {
    words[count..count + count.min(NETWORK_WORDS_MAX)].fill(u64::MAX);
    let (mut parts, mut waiting) = ([(0, SPLITS_MAX); SPLITS_MAX as usize + 1], 1);
    let mut start = 0;
    parts[0].0 = count;
    while waiting > 0 {
        let (end, splits_left) = parts[waiting - 1];
        let mut sorted_to = end;
        // A network takes some of the words after a part too. Those are no less than the part's, so they stay in their own parts.
        match end - start {
            0..=1 => {}
            2..=16 => network::<S, 2>(simd, &mut words[start..]),
            17..=32 => network::<S, 4>(simd, &mut words[start..]),
            33..=64 => network::<S, 8>(simd, &mut words[start..]),
            65..=NETWORK_WORDS_MAX => network::<S, 16>(simd, &mut words[start..]),
            _ if splits_left == 0 => words[start..end].sort_unstable(),
            _ => {
                let (part, mut bound, mut below) = (&mut words[start..end], 0, 0);
                for ties in [0, 1] {
                    bound = if ties == 0 { pivot(part) } else { bound + 1 };
                    below = partition(
                        simd,
                        part,
                        bound,
                        #[inline(always)]
                        |words| words.simd_lt(bound).to_bitmask(),
                    );
                    if below > 0 || bound == u64::MAX {
                        sorted_to = if below == 0 { end } else { start + ties * below };
                        break;
                    }
                }
                parts[waiting - 1].1 -= 1;
                if sorted_to == start {
                    parts[waiting] = (start + below, splits_left - 1);
                    waiting += 1;
                }
            }
        }
        start = sorted_to;
        waiting -= usize::from(start == end);
    }
}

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
    let mut below = unwritten.start / item_words;
    for position in whole..items.len() {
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

/// Sorts the first `N` vectors of `words`. The network counts down the vectors first, and then across the lanes, so that most
/// of its steps compare whole vectors.
#[inline(always)]
fn network<S: Simd, const N: usize>(simd: S, words: &mut [u64]) {
    let mut vectors = load::<S, N>(simd, words);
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
    for (vector, words) in vectors.iter().zip(words[..N * LANES].as_chunks_mut::<LANES>().0) {
        vector.store_slice(words);
    }
}

/// Puts each word in order with the one whose place differs from its own in the bits of `PARTNER`.
#[inline(always)]
fn step<S: Simd, const N: usize, const PARTNER: usize>(simd: S, vectors: &mut [u64x8<S>; N]) {
    let (across, lanes) = (PARTNER % N, PARTNER / N % LANES);
    let order = u8x64::from_slice(simd, &const { swapping(PARTNER / N % LANES) });
    let is_first = mask64x8::from_bitmask(simd, [0, 0x55, 0x33, 0x33, 0x0f, 0x0f, 0x0f, 0x0f][lanes]);
    for place in 0..N {
        let other = place ^ across;
        if other < place {
            continue;
        }
        let (own, partner) = (vectors[place], vectors[other]);
        if lanes == 0 {
            (vectors[place], vectors[other]) = (own.min(partner), own.max(partner));
        } else {
            let partner = partner.swizzle_dyn(order);
            let (less, more) = (own.min(partner), own.max(partner));
            vectors[other] = is_first.select(more, less).swizzle_dyn(order);
            vectors[place] = is_first.select(less, more);
        }
    }
}

/// The bytes of a vector whose lanes have changed places with those that differ in these bits.
const fn swapping(lanes: usize) -> [u8; 8 * LANES] {
    let (mut order, mut byte) = ([0; _], 0);
    while byte < 8 * LANES {
        order[byte] = (byte ^ (8 * lanes)) as u8;
        byte += 1;
    }
    order
}
