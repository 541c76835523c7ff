//! Numbers of one width, laid end to end from the lowest bit of the first byte on, and the vectors that hold a group of them.
//!
//! Nothing here can read beyond its bytes: what is missing reads as zeros.

use fearless_simd::{prelude::*, u8x16, u8x64, u32x16, u64x8};

use super::{GROUP_ROWS, NUMBER_BITS};

pub(super) const LANES: usize = 8;
/// How many bits fit in eight bytes, wherever in the first of them they start.
const WORD_BITS_MAX: usize = 56;
/// Bits are written a whole word at a time, so there must be this much room from where a group begins.
pub(super) const WRITTEN_BYTES: usize = 256 + 8;

/// The numbers of one group.
pub(crate) type Group<S> = [u64x8<S>; GROUP_ROWS / LANES];

/// How [`LANES`] numbers of one width get from their bytes into a vector.
#[repr(align(64))]
struct Spread {
    /// The bytes that each lane takes: out of all, and out of the sixteen that hold its pair.
    of_all: [u8; 64],
    of_pair: [u8; 64],
    /// The bit at which its number then starts.
    shifts: [u64; LANES],
}

static SPREADS: [Spread; NUMBER_BITS + 1] = {
    let mut spreads = [const { Spread { of_all: [0; _], of_pair: [0; _], shifts: [0; _] } }; _];
    let mut at = 0;
    while at < 64 * (NUMBER_BITS + 1) {
        let (width, lane, byte) = (at / 64, at / 8 % LANES, at % 8);
        spreads[width].of_all[at % 64] = (lane * width / 8 + byte) as u8;
        spreads[width].of_pair[at % 64] = (lane * width / 8 + byte - (lane & !1) * width / 8) as u8;
        spreads[width].shifts[lane] = (lane * width % 8) as u64;
        at += 1;
    }
    spreads
};

/// The number of `width` bits that starts at `bit`.
#[inline(always)]
pub(crate) fn read_one(bytes: &[u8], bit: usize, width: usize) -> u64 {
    word_at(bytes, bit / 8) >> (bit % 8) & ((1 << width) - 1)
}

#[inline(always)]
fn word_at(bytes: &[u8], start: usize) -> u64 {
    u64::from_le_bytes(match bytes.get(start..start + 8) {
        Some(word) => word.try_into().expect("eight bytes"),
        None => padded(bytes, start),
    })
}

/// The numbers at some `places` below 256, among those of `width` bits in `bytes`. They have nonsense above that width.
#[inline(always)]
pub(super) fn gather<S: Simd>(simd: S, bytes: &[u8], mut places: Group<S>, width: usize) -> Group<S> {
    let (mut starts, mut words) = (places, [0; GROUP_ROWS]);
    for (place, start) in places.iter_mut().zip(&mut starts) {
        *place = ((*place & 0xff).bitcast::<u32x16<S>>() * width as u32).bitcast();
        *start = *place >> 3;
    }
    store(starts, &mut words);
    for word in &mut words {
        *word = word_at(bytes, *word as u16 as usize);
    }
    let mut numbers = load(simd, &words);
    for (number, bit) in numbers.iter_mut().zip(places) {
        *number >>= bit & 7;
    }
    numbers
}

#[cold]
fn padded<const N: usize>(bytes: &[u8], start: usize) -> [u8; N] {
    let (rest, mut padded) = (bytes.get(start..).unwrap_or_default(), [0; N]);
    let length = rest.len().min(N);
    padded[..length].copy_from_slice(&rest[..length]);
    padded
}

/// The first `N` vectors of the numbers that begin at the byte `start`. `N` is 4 at most.
#[inline(always)]
pub(super) fn read<S: Simd, const N: usize>(
    simd: S,
    bytes: &[u8],
    start: usize,
    width: usize,
) -> [u64x8<S>; N] {
    let (width, copy) = (width.min(NUMBER_BITS), &mut None::<[u8; 256]>);
    let bytes = match bytes.get(start..start + (N - 1) * width + 64) {
        Some(bytes) => bytes,
        None => copy.insert(padded(bytes, start)),
    };
    let Spread { of_all, of_pair, shifts } = &SPREADS[width];
    let mut vectors = [u64x8::splat(simd, (1 << width) - 1); N];
    for (number, vector) in vectors.iter_mut().enumerate() {
        let bytes = &bytes[number * width..][..64];
        // Only a processor that has vectors of this size moves bytes across them in one step.
        let words = if const { S::u64s::LEN == LANES } {
            u8x64::from_slice(simd, bytes).swizzle_dyn(u8x64::from_slice(simd, of_all))
        } else {
            let mut pairs = [u8x16::splat(simd, 0); 4];
            for (place, pair) in pairs.iter_mut().enumerate() {
                *pair = u8x16::from_slice(simd, &bytes[place * width / 4..][..16]);
            }
            let words = pairs[0].combine(pairs[1]).combine(pairs[2].combine(pairs[3]));
            words.swizzle_dyn_within_blocks(u8x64::from_slice(simd, of_pair))
        };
        *vector &= words.bitcast::<u64x8<S>>() >> u64x8::from_slice(simd, shifts);
    }
    vectors
}

/// Writes a group at the start of `out`, and perhaps some zeros after it. Neighbours are joined for as long as they fit a word.
#[inline(always)]
pub(super) fn write_group<S: Simd>([a, b, c, d]: Group<S>, width: usize, out: &mut [u8]) {
    let out = &mut out[..WRITTEN_BYTES];
    if 2 * width > WORD_BITS_MAX {
        return write_words([a, b, c, d].map(|it| it.to_array()).as_flattened(), width, out);
    }
    let (a, b) = (joined(a, b, width), joined(c, d, width));
    if 4 * width > WORD_BITS_MAX {
        return write_words([a.to_array(), b.to_array()].as_flattened(), 2 * width, out);
    }
    let a = joined(a, b, 2 * width);
    if 8 * width > WORD_BITS_MAX {
        return write_words(a.as_slice(), 4 * width, out);
    }
    for (place, word) in joined(a, a, 4 * width).as_slice()[..4].iter().enumerate() {
        out[place * width..][..8].copy_from_slice(&word.to_le_bytes());
    }
}

#[inline(always)]
fn joined<S: Simd>(first: u64x8<S>, second: u64x8<S>, width: usize) -> u64x8<S> {
    let (even, odd) = first.deinterleave(second);
    even | odd << width as u32
}

/// Writes `numbers` at the start of `out`, and up to eight bytes of zeros after them.
#[inline(always)]
pub(super) fn write_words(numbers: &[u64], width: usize, out: &mut [u8]) {
    let (mut at, mut word, mut filled) = (0, 0_u64, 0);
    for number in numbers {
        word |= number << filled;
        filled += width;
        out[at..at + 8].copy_from_slice(&word.to_le_bytes());
        at += filled / 8;
        word >>= filled & !7;
        filled %= 8;
    }
}

/// Each number less the one before it. The first gives 0.
#[inline(always)]
pub(super) fn steps<S: Simd>(simd: S, [a, b, c, d]: Group<S>) -> Group<S> {
    [
        a - u64x8::splat(simd, a[0]).slide::<7>(a),
        b - a.slide::<7>(b),
        c - b.slide::<7>(c),
        d - c.slide::<7>(d),
    ]
}

/// The inverse of [`steps`], but for the first number.
#[inline(always)]
pub(super) fn sums<S: Simd>(simd: S, mut group: Group<S>) -> Group<S> {
    let (zero, mut before) = (u64x8::splat(simd, 0), u64x8::splat(simd, 0));
    for vector in &mut group {
        *vector += zero.slide::<7>(*vector);
        *vector += zero.slide::<6>(*vector);
        *vector += zero.slide::<4>(*vector);
        let total = u64x8::splat(simd, vector[LANES - 1]);
        *vector += before;
        before += total;
    }
    group
}

#[inline(always)]
pub(super) fn load<S: Simd>(simd: S, numbers: &[u64; GROUP_ROWS]) -> Group<S> {
    let mut group = [u64x8::splat(simd, 0); _];
    for (vector, numbers) in group.iter_mut().zip(numbers.as_chunks::<LANES>().0) {
        *vector = u64x8::from_slice(simd, numbers);
    }
    group
}

#[inline(always)]
pub(super) fn store<S: Simd>(group: Group<S>, numbers: &mut [u64; GROUP_ROWS]) {
    for (vector, numbers) in group.iter().zip(numbers.as_chunks_mut::<LANES>().0) {
        vector.store_slice(numbers);
    }
}

/// How many of the rising `numbers` are less than `bound`.
#[inline(always)]
pub(crate) fn count_below<S: Simd>(simd: S, numbers: &[u64; 2 * LANES], bound: u64) -> usize {
    let first = u64x8::from_slice(simd, &numbers[..LANES]).simd_lt(bound).to_bitmask();
    let second = u64x8::from_slice(simd, &numbers[LANES..]).simd_lt(bound).to_bitmask();
    (first | second << LANES).trailing_ones() as usize
}
