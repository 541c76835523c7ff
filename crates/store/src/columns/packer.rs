//! Packs [columns](super).

use fearless_simd::{dispatch, prelude::*};

use super::{
    Frame, GROUP_ROWS, GROUPS_MAX, HAS_LIST, HAS_STEPS, NUMBER_BITS,
    lanes::{self, WRITTEN_BYTES},
    level,
    shape::Shape,
    width_of,
};

/// A column gets no list unless it has so many rows, and some number comes twice among those.
const TRIED_ROWS: usize = 40;
const LISTED_MAX: usize = 1 << u8::BITS;
const SLOTS: usize = 2048;

/// What a column holds, and so how it may be packed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Numbers {
    /// Mostly in order, such as keys. They get no list.
    Rising,
    /// Such as values. They are packed in whichever way is smallest.
    Any,
    /// Such as births, which are read one at a time. They get no steps.
    Labels,
}

/// Room to pack columns in.
#[derive(Debug, Default)]
pub(crate) struct Packer {
    /// Those of the columns that are being packed, each to the end of a group. Entries have three.
    pub(super) numbers: [Vec<u64>; 3],
    /// A column's distinct numbers, and the place of each row's among those.
    listed: Vec<u64>,
    places: Vec<u64>,
}

impl Packer {
    /// Appends the column of 1 to [`ROWS_MAX`](super::ROWS_MAX) `rows`.
    #[inline]
    pub fn column<T>(&mut self, rows: &[T], kind: Numbers, out: &mut Vec<u8>, number: impl Fn(&T) -> u64) {
        let numbers = &mut self.numbers[0];
        numbers.clear();
        numbers.extend(rows.iter().map(number));
        let varying = numbers.iter().fold(0, |varying, number| varying | (number ^ numbers[0]));
        self.finish(0, (rows.len(), varying), kind, out);
    }

    /// Takes `rows` apart into three columns, for [`Packer::finish`]. Returns the bits in which the `numbers` of each differ.
    #[inline]
    pub fn split_rows<T>(&mut self, rows: &[T], numbers: impl Fn(&T) -> [u64; 3]) -> [u64; 3] {
        self.numbers.iter_mut().for_each(|numbers| numbers.resize(rows.len(), 0));
        let ([a, b, c], first) = (self.numbers.each_mut().map(|it| &mut it[..]), numbers(&rows[0]));
        dispatch!(level(), _ => {
            let mut varying = [0; 3];
            for (((row, a), b), c) in rows.iter().zip(a).zip(b).zip(c) {
                let own = numbers(row);
                varying = [0, 1, 2].map(|column| varying[column] | own[column] ^ first[column]);
                [*a, *b, *c] = own;
            }
            varying
        })
    }

    /// Appends the column of the numbers at `place`, of which so many count, and which differ in the `varying` bits.
    pub fn finish(&mut self, place: usize, (rows, varying): (usize, u64), kind: Numbers, out: &mut Vec<u8>) {
        let numbers = &mut self.numbers[place];
        debug_assert!((numbers[0] | varying) >> NUMBER_BITS == 0);
        if varying == 0 {
            return out.extend(numbers[0].to_le_bytes());
        }
        let (word, last) = (Shape::word(numbers[0], varying), numbers[rows - 1]);
        numbers.truncate(rows);
        numbers.resize(rows.next_multiple_of(GROUP_ROWS), last);
        dispatch!(level(), simd => self.pack(simd, place, (rows, word), kind, out));
    }

    #[inline(always)]
    fn pack<S: Simd>(
        &mut self,
        simd: S,
        place: usize,
        (rows, word): (usize, u64),
        kind: Numbers,
        out: &mut Vec<u8>,
    ) {
        let shape = Shape::of(word);
        for numbers in self.numbers[place].as_chunks_mut().0 {
            lanes::store(shape.dense(simd, lanes::load(simd, numbers)), numbers);
        }
        let mut plan = Plan::of(simd, &self.numbers[place], shape.width, kind);
        let (mut numbers, start) = (&self.numbers[place], out.len());
        out.extend(word.to_le_bytes());
        if kind != Numbers::Rising
            && rows >= TRIED_ROWS
            && list(numbers, listed_max(plan.bits(), rows, shape.width), &mut self.listed, &mut self.places)
        {
            let last_place = self.listed.len() - 1;
            let with_list = Plan::of(simd, &self.places, width_of(last_place as u64), kind);
            if with_list.bits() + self.listed.len() * shape.width < plan.bits() {
                (plan, numbers) = (with_list, &self.places);
                out[start..].copy_from_slice(&(word | HAS_LIST).to_le_bytes());
                out.push(last_place as u8);
                append_bits(&self.listed, shape.width, out);
            }
        }
        plan.write(simd, numbers, rows, out);
    }
}

/// The longest list that would save an eighth of a column's `bits`. Less is not worth the slower unpacking.
fn listed_max(bits: usize, rows: usize, width: usize) -> usize {
    let longest = |place_width: usize| {
        ((bits - bits / 8).saturating_sub(rows * place_width) / width).min(1 << place_width)
    };
    (1..=LISTED_MAX.ilog2() as usize).map(longest).fold(0, usize::max)
}

/// Lists the distinct `numbers` as they come, with the place of each. Gives up if they are more than `listed_max`.
fn list(numbers: &[u64], listed_max: usize, listed: &mut Vec<u64>, places: &mut Vec<u64>) -> bool {
    if listed_max < 2 {
        return false;
    }
    // A hash table, whose slots have one more than a place.
    let (mut slots, listed_max) = ([0_u8; SLOTS], listed_max.min(u8::MAX.into()));
    listed.clear();
    places.resize(numbers.len(), 0);
    for (row, (&number, place)) in numbers.iter().zip(places).enumerate() {
        let mut slot = (number.wrapping_mul(0xa076_1d64_78bd_642f) >> (u64::BITS - SLOTS.ilog2())) as usize;
        while slots[slot] != 0 && listed[usize::from(slots[slot] - 1)] != number {
            slot = (slot + 1) % SLOTS;
        }
        if slots[slot] == 0 {
            if listed.len() == listed_max || (row, listed.len()) == (TRIED_ROWS, TRIED_ROWS) {
                return false;
            }
            listed.push(number);
            slots[slot] = listed.len() as u8;
        }
        *place = (slots[slot] - 1).into();
    }
    true
}

/// Appends `numbers` of one `width`, from the lowest bit of a new byte on.
pub(crate) fn append_bits(numbers: &[u64], width: usize, out: &mut Vec<u8>) {
    let (start, end) = (out.len(), out.len() + (numbers.len() * width).div_ceil(8));
    out.resize(end + 8, 0);
    lanes::write_words(numbers, width, &mut out[start..]);
    out.truncate(end);
}

/// How each group of some numbers is best stored.
struct Plan {
    frames: [Frame; GROUPS_MAX],
    groups: usize,
    base_width: usize,
}

impl Plan {
    #[inline(always)]
    fn of<S: Simd>(simd: S, numbers: &[u64], base_width: usize, kind: Numbers) -> Self {
        let mut plan = Self { frames: [Frame::default(); _], groups: numbers.len() / GROUP_ROWS, base_width };
        for (frame, numbers) in plan.frames.iter_mut().zip(numbers.as_chunks().0) {
            let [a, b, c, d] = lanes::load(simd, numbers);
            let steps = lanes::steps(simd, [a, b, c, d]);
            // A step down is wider than any number.
            let width = width_of((steps[0] | steps[1] | steps[2] | steps[3]).reduce_max());
            *frame = if width <= NUMBER_BITS && kind != Numbers::Labels {
                Frame { base: numbers[0], width, has_steps: true }
            } else {
                let base = a.min(b).min(c.min(d)).reduce_min();
                Frame { base, width: width_of(a.max(b).max(c.max(d)).reduce_max() - base), has_steps: false }
            };
        }
        plan
    }

    #[inline(always)]
    fn bits(&self) -> usize {
        GROUP_ROWS * self.frames.iter().map(|frame| frame.width).sum::<usize>()
            + self.groups * self.base_width
    }

    #[inline(always)]
    fn write<S: Simd>(&self, simd: S, numbers: &[u64], rows: usize, out: &mut Vec<u8>) {
        let (frames, mut sum) = (&self.frames[..self.groups], 0);
        out.extend(frames.iter().flat_map(|frame| {
            sum += frame.width;
            ((sum + HAS_STEPS * usize::from(frame.has_steps)) as u16).to_le_bytes()
        }));
        append_bits(&self.frames.map(|frame| frame.base)[..self.groups], self.base_width, out);
        let (mut start, mut end) = (out.len(), out.len());
        out.resize(start + sum * (GROUP_ROWS / 8) + WRITTEN_BYTES, 0);
        for (number, (frame, numbers)) in frames.iter().zip(numbers.as_chunks().0).enumerate() {
            let mut group = lanes::load(simd, numbers);
            if frame.has_steps {
                group = lanes::steps(simd, group);
            } else {
                for vector in &mut group {
                    *vector -= frame.base;
                }
            }
            lanes::write_group(group, frame.width, &mut out[start..]);
            end = start + ((rows - number * GROUP_ROWS).min(GROUP_ROWS) * frame.width).div_ceil(8);
            start = end;
        }
        out.truncate(end);
    }
}
