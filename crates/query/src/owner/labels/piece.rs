//! A piece of an index of labels: their folded texts, the shortest first, and a signature that says where to look.
//!
//! The texts lie in *groups* of a few dozen. Each sequence of two or three bytes, each word and each start of a word chooses some
//! *rows* of the signature by its hash, and sets its group's bit in those. A search reads a few rows, and then only the groups that
//! all of them name. So the index finds parts of words too, is made without sorting any words, and can stop at the first few labels.

use std::ops::{ControlFlow, Range};

use tessera_store::{Blocks, scratch_directory};
use xxhash_rust::xxh3::xxh3_64;

use crate::request::literals::Distance;
use crate::request::words::{LONG_BYTES, WordMatcher, tokens};

/// About a fifth of the signature's bits are then set.
const GROUP_BYTES: usize = 1 << 10;
const ROW_BITS: u32 = 12;
/// A smaller piece stays in memory.
const FILE_BYTES_MIN: usize = 16 << 10;
/// Short rows share a block of about this size.
const BLOCK_BYTES: usize = 1 << 10;
/// So many rows in turn that rule out hardly any group show that the rest will not either.
const IDLE_ROWS_MAX: usize = 6;

/// The `N` rows that a `number` chooses.
fn rows<const N: usize>(number: u64) -> [usize; N] {
    let mixed = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    std::array::from_fn(|nth| (mixed >> (64 - ROW_BITS * (nth as u32 + 1))) as usize % (1 << ROW_BITS))
}

/// A few `bytes` as a number, which differs for each `kind` of use.
fn number_of(kind: u64, bytes: &[u8]) -> u64 {
    bytes.iter().fold(kind, |number, &byte| number << 8 | u64::from(byte))
}

/// Hands `take` the rows of any text that contains this one.
pub(super) fn rows_of_part(text: &str, mut take: impl FnMut(usize)) {
    text.as_bytes()
        .windows(3)
        .for_each(|three| rows::<2>(number_of(1, three)).into_iter().for_each(&mut take));
    text.as_bytes().windows(2).for_each(|two| rows::<1>(number_of(1, two)).into_iter().for_each(&mut take));
}

/// The rows of any text with a word that begins like `token`.
pub(super) fn rows_of_start(token: &str) -> impl Iterator<Item = usize> {
    (1..=token.len().min(4)).rev().map(|bytes| rows::<1>(number_of(2, &token.as_bytes()[..bytes]))[0])
}

/// The rows of any text that has `token` as a whole word.
pub(super) fn rows_of_token(token: &str) -> [usize; 4] {
    rows(xxh3_64(token.as_bytes()))
}

pub(super) struct Piece {
    /// The sequence numbers that it covers.
    pub sequences: Range<u32>,
    groups: usize,
    /// The groups, and then the rows.
    blocks: Blocks,
}

impl Piece {
    /// Each of the `labels` is a sequence number, and the place of its folded text.
    pub fn new(sequences: Range<u32>, text: &str, labels: Vec<(u32, Range<u32>)>) -> Self {
        let text_at = |start: u32, end: u32| &text[start as usize..end as usize];
        let ranked = |(sequence, place): (u32, Range<u32>)| {
            let Distance { length, start, .. } = Distance::new(0, text_at(place.start, place.end));
            (length, start, sequence, place.start, place.end)
        };
        let mut labels = Vec::from_iter(labels.into_iter().map(ranked));
        labels.sort_unstable();
        let mut blocks = Blocks::new(scratch_directory().filter(|_| text.len() >= FILE_BYTES_MIN));
        // Each has a byte of every row, for eight groups.
        let (mut columns, mut group) = (Vec::<[u8; 1 << ROW_BITS]>::new(), Vec::new());
        for (position, &(.., sequence, start, end)) in labels.iter().enumerate() {
            columns.resize_with(blocks.len() / 8 + 1, || [0; _]);
            let (label, column, bit) =
                (text_at(start, end), &mut columns[blocks.len() / 8], 1 << (blocks.len() % 8));
            let mut set = |row: usize| column[row] |= bit;
            let signed = if label.len() > LONG_BYTES { "" } else { label };
            (0..1 << ROW_BITS).take_while(|_| label.len() > LONG_BYTES).for_each(&mut set);
            rows_of_part(signed, &mut set);
            tokens(signed)
                .for_each(|token| rows_of_start(token).chain(rows_of_token(token)).for_each(&mut set));
            group = postcard::to_io(&(sequence, label), group).expect("a vector takes any label");
            if group.len() >= GROUP_BYTES || position + 1 == labels.len() {
                blocks.push(&group);
                group.clear();
            }
        }
        let mut piece = Self { sequences, groups: blocks.len(), blocks };
        for rows in Vec::from_iter(0..1 << ROW_BITS).chunks(piece.rows_per_block()) {
            let bytes = rows.iter().flat_map(|&row| columns.iter().map(move |column| column[row]));
            piece.blocks.push(&Vec::from_iter(bytes));
        }
        piece.blocks.shrink_to_fit();
        piece
    }

    fn rows_per_block(&self) -> usize {
        (BLOCK_BYTES / self.groups.div_ceil(8).max(1)).max(1)
    }

    /// A bit for each group that has all the `rows`, and for a few more.
    fn groups_with(&self, rows: &[usize]) -> Vec<u8> {
        let (mut bits, mut count, mut idle) = (vec![u8::MAX; self.groups.div_ceil(8)], self.groups, 0);
        for &row in rows {
            if count <= 2 || idle == IDLE_ROWS_MAX && count < self.groups / 64 {
                break;
            }
            let block = self.blocks.get(self.groups + row / self.rows_per_block());
            let row = &block[row % self.rows_per_block() * bits.len()..];
            bits.iter_mut().zip(row).for_each(|(bits, of_row)| *bits &= of_row);
            let left = bits.iter().map(|byte| byte.count_ones()).sum::<u32>() as usize;
            (idle, count) = (if left + 1 >= count { idle + 1 } else { 0 }, left);
        }
        bits
    }

    /// Hands `take` each label that has the `words` and the `rows`, and some others so that it can stop: its sequence number, its
    /// text, and whether it has the words. They come in the order that their distances would have at one rank.
    pub fn search(
        &self,
        words: &WordMatcher,
        rows: &[usize],
        mut take: impl FnMut(u32, &str, bool) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let bytes = self.groups_with(rows).into_iter().enumerate().filter(|&(_, bits)| bits != 0);
        let groups = bytes.flat_map(|(byte, bits)| {
            (0..8).filter(move |bit| bits >> bit & 1 == 1).map(move |bit| 8 * byte + bit)
        });
        for group in groups.take_while(|&group| group < self.groups) {
            let bytes = self.blocks.get(group);
            let (mut rest, mut is_first, may_match) = (&bytes[..], true, words.are_in(&bytes));
            while !rest.is_empty() && (is_first || may_match) {
                let (sequence, label): (u32, &[u8]);
                ((sequence, label), rest) =
                    postcard::take_from_bytes(rest).expect("a group that has passed its check");
                let is_match = words.are_in(label);
                if std::mem::take(&mut is_first) || is_match {
                    take(sequence, str::from_utf8(label).expect("a folded text"), is_match)?;
                }
            }
        }
        ControlFlow::Continue(())
    }
}
