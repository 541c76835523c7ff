//! Text that may be read beyond its end, so that vectors can take it in whole blocks.
//!
//! Terms differ in length from one to the next, and a loop over their bytes ends in a branch that is guessed wrong. So the
//! functions here do the same work for any term that fits a window, and mask what lies beyond it.

use std::hint::select_unpredictable;

use fearless_simd::prelude::*;
use fearless_simd::u8x64;

/// One bit of a mask for each.
pub const BLOCK_BYTES: usize = 64;
/// Nearly every term fits.
pub const WINDOW_BYTES: usize = 2 * BLOCK_BYTES;

/// Some text, and at least a window of other bytes after it.
#[derive(Clone, Copy, Debug)]
pub struct Padded<'a> {
    bytes: &'a [u8],
    length: usize,
}

impl<'a> Padded<'a> {
    /// All of `bytes` but the last window.
    #[inline(always)]
    pub fn within(bytes: &'a [u8]) -> Option<Self> {
        Some(Self { bytes, length: bytes.len().checked_sub(WINDOW_BYTES)? })
    }

    /// What `buffer` holds, to which a window is appended.
    #[inline(always)]
    pub fn by_extending(buffer: &'a mut Vec<u8>) -> Self {
        let length = buffer.len();
        buffer.extend_from_slice(&[0; WINDOW_BYTES]);
        Self { bytes: buffer, length }
    }

    #[inline(always)]
    pub fn text(self) -> &'a [u8] {
        &self.bytes[..self.length]
    }

    #[inline(always)]
    pub fn len(self) -> usize {
        self.length
    }

    /// The text and all that follows it.
    #[inline(always)]
    pub fn onwards(self) -> &'a [u8] {
        self.bytes
    }

    /// The first so many bytes, or all.
    #[inline(always)]
    pub fn until(self, end: usize) -> Self {
        Self { length: self.length.min(end), ..self }
    }

    /// What is left after so many bytes.
    #[inline(always)]
    pub fn after(self, start: usize) -> Self {
        let start = start.min(self.length);
        Self { bytes: &self.bytes[start..], length: self.length - start }
    }

    /// It begins with the text, and may hold more or less than that.
    #[inline(always)]
    pub fn window(self) -> &'a [u8; WINDOW_BYTES] {
        self.bytes.first_chunk().expect("the padding is a window")
    }

    /// The first block, and a bit for each of its bytes that is of the text.
    #[inline(always)]
    pub fn block<S: Simd>(self, simd: S) -> (u8x64<S>, u64) {
        (blocks(simd, self.window())[0], bits_below(self.length))
    }

    /// The window of a text that fits in it, with zeros after the text.
    #[inline(always)]
    pub fn masked<S: Simd>(self, simd: S, window: &[u8; WINDOW_BYTES]) -> [u8x64<S>; 2] {
        static MASKS: [[u8; WINDOW_BYTES]; 2] = [[0xff; WINDOW_BYTES], [0; WINDOW_BYTES]];
        let mask = MASKS.as_flattened()[WINDOW_BYTES - self.length..].first_chunk().expect("it fits");
        let ([low, high], [low_mask, high_mask]) = (blocks(simd, window), blocks(simd, mask));
        [low & low_mask, high & high_mask]
    }

    /// Copies the text to the start of some `room`, which has a window to spare.
    #[inline(always)]
    pub fn copy_to(self, room: &mut [u8]) {
        *room.first_chunk_mut().expect("a window to spare") = *self.window();
        if self.length > WINDOW_BYTES {
            room[..self.length].copy_from_slice(self.text());
        }
    }

    /// The offsets of the first two of a `byte`.
    #[inline(always)]
    pub fn find_two<S: Simd>(self, simd: S, byte: u8) -> Option<[usize; 2]> {
        let [low, high] = blocks(simd, self.window());
        let bits = u128::from(equal(low, byte)) | u128::from(equal(high, byte)) << BLOCK_BYTES;
        let second = (bits & bits.wrapping_sub(1)).trailing_zeros() as usize;
        if second < self.length.min(WINDOW_BYTES) {
            return Some([bits.trailing_zeros() as usize, second]);
        }
        let mut all = memchr::memchr_iter(byte, self.text());
        Some([all.next()?, all.next()?])
    }

    /// Whether `other` begins with this text.
    #[inline(always)]
    pub fn begins<S: Simd>(self, simd: S, other: &[u8]) -> bool {
        match other.first_chunk() {
            Some(window) if self.length <= WINDOW_BYTES => {
                let ([low, high], theirs) = (self.masked(simd, self.window()), self.masked(simd, window));
                ((low ^ theirs[0]) | (high ^ theirs[1])).simd_eq(0).all_true()
            }
            _ => other.starts_with(self.text()),
        }
    }

    /// The same. For a text of under so many `bytes`, which fit a block, it reads only that.
    #[inline(always)]
    pub fn begins_unless_short<S: Simd>(self, simd: S, other: &[u8], bytes: usize) -> bool {
        match other.first_chunk::<BLOCK_BYTES>() {
            Some(theirs) if self.length < bytes => {
                let (own, inside) = self.block(simd);
                !own.simd_eq(u8x64::from_slice(simd, theirs)).to_bitmask() & inside == 0
            }
            _ => self.begins(simd, other),
        }
    }

    /// The offset of the first `byte`. So many `BLOCKS` are searched without a branch.
    #[inline(always)]
    pub fn find<const BLOCKS: usize, S: Simd>(self, simd: S, byte: u8) -> Option<usize> {
        let mut found = usize::MAX;
        if let Some(blocks) = self.bytes.as_chunks::<BLOCK_BYTES>().0.first_chunk::<BLOCKS>() {
            for number in (0..BLOCKS).rev() {
                let bits = equal(u8x64::from_slice(simd, &blocks[number]), byte);
                found = select_unpredictable(
                    bits == 0,
                    found,
                    number * BLOCK_BYTES + bits.trailing_zeros() as usize,
                );
            }
        }
        if found < self.length { Some(found) } else { memchr::memchr(byte, self.text()) }
    }
}

#[inline(always)]
fn blocks<S: Simd>(simd: S, window: &[u8; WINDOW_BYTES]) -> [u8x64<S>; 2] {
    [u8x64::from_slice(simd, &window[..BLOCK_BYTES]), u8x64::from_slice(simd, &window[BLOCK_BYTES..])]
}

/// The lowest `count` bits, or all.
#[inline(always)]
pub fn bits_below(count: usize) -> u64 {
    !u64::MAX.unbounded_shl(count.min(BLOCK_BYTES) as u32)
}

/// A bit for each `byte` in a block.
#[inline(always)]
pub fn equal<S: Simd>(block: u8x64<S>, byte: u8) -> u64 {
    block.simd_eq(byte).to_bitmask()
}

/// A bit for each byte from `first` to `last`.
#[inline(always)]
pub fn between<S: Simd>(block: u8x64<S>, first: u8, last: u8) -> u64 {
    (block - first).simd_le(last - first).to_bitmask()
}
