//! [`Tuples`] as columns, and back. Their messages are those of [entries](super::rows).

use fearless_simd::dispatch;

use super::{Column, Numbers, Packer, ROWS_MAX, id_of, level, number_of, rows::OWN_ROWS_MIN, take_count};
use crate::{
    Entry, Flags, Id, PARTITIONS_MAX, Strip, Tuples,
    tuples::{KEY_SHIFT, VALUE_MASK},
};

/// Where the sequence starts in a key's number, and the bits of that number that are in a word.
const SEQUENCE_SHIFT: u32 = Flags::BITS + PARTITIONS_MAX.ilog2();
const IN_WORD: u64 = (u16::MAX as u64) << SEQUENCE_SHIFT;

#[inline(always)]
fn word_of((key, value): (&u64, &u64)) -> u64 {
    (key & IN_WORD) << (KEY_SHIFT - SEQUENCE_SHIFT) | value
}

impl Tuples {
    /// Them as a message. Each strip is first sorted by itself.
    pub fn pack(&mut self) -> Vec<u8> {
        let mut out = Vec::with_capacity(4 * self.len());
        self.pack_into(&mut out, |_, _| {});
        out.shrink_to_fit();
        out
    }

    /// The same, but `begin` may write something before each block, given its number of rows.
    pub(crate) fn pack_into(&mut self, out: &mut Vec<u8>, mut begin: impl FnMut(usize, &mut Vec<u8>)) {
        self.sort_strips();
        let (mut packer, mut block) = (Packer::default(), Stretches::default());
        let mut write = |stretches: &[Strip]| {
            let (rows, varying) = packer.split_words(stretches, true);
            begin(rows, out);
            packer.finish_message(rows, varying, out);
        };
        let strips = Vec::from_iter(self.strips());
        let kind = |strip: &Strip| (strip.base.predicate(), strip.base.key().partition());
        for alike in strips.chunk_by(|a, b| kind(a) == kind(b)) {
            let are_many = alike.iter().map(|strip| strip.words.len()).sum::<usize>() >= OWN_ROWS_MIN;
            are_many.then(|| block.end(&mut write));
            alike.iter().for_each(|&strip| block.add(strip, &mut write));
            are_many.then(|| block.end(&mut write));
        }
        block.end(&mut write);
    }

    /// What [`Tuples::pack`] wrote, unless the bytes are plainly something else.
    pub fn unpack(mut bytes: &[u8]) -> Option<Self> {
        let (mut tuples, mut columns) = (Self::with_capacity(bytes.len()), <[Vec<u64>; 3]>::default());
        while !bytes.is_empty() {
            let rows = take_count(&mut bytes)?;
            columns.iter_mut().try_for_each(|numbers| Column::take(&mut bytes, rows, numbers))?;
            dispatch!(level(), _ => append_rows(columns.each_ref().map(|it| &it[..rows]), &mut tuples));
        }
        Some(tuples)
    }
}

#[inline(always)]
fn append_rows([predicates, keys, values]: [&[u64]; 3], tuples: &mut Tuples) {
    let differences = |start: usize| {
        let rows = predicates[start..].iter().zip(&keys[start..]);
        rows.map(move |(predicate, key)| predicate ^ predicates[start] | (key ^ keys[start]) & !IN_WORD)
    };
    let (mut start, is_one) = (0, differences(0).fold(0, |all, it| all | it) == 0);
    while start < keys.len() {
        let end =
            if is_one { keys.len() } else { start + differences(start).take_while(|&it| it == 0).count() };
        let base = Entry::new(id_of(predicates[start]), id_of(keys[start]), Id::MIN).base();
        tuples.extend(base, keys[start..end].iter().zip(&values[start..end]).map(word_of));
        start = end;
    }
}

/// The entries of the next block.
#[derive(Default)]
pub(crate) struct Stretches<'t> {
    stretches: Vec<Strip<'t>>,
    rows: usize,
}

impl<'t> Stretches<'t> {
    /// Adds a `strip`, and has it `write` each block that becomes full.
    #[inline]
    pub fn add(&mut self, mut strip: Strip<'t>, write: &mut impl FnMut(&[Strip])) {
        while !strip.words.is_empty() {
            self.rows += self.stretches.push_mut(strip.take(ROWS_MAX - self.rows)).words.len();
            if self.rows == ROWS_MAX {
                self.end(write);
            }
        }
    }

    /// Has it `write` the block, unless that is empty.
    pub fn end(&mut self, write: &mut impl FnMut(&[Strip])) {
        if std::mem::take(&mut self.rows) > 0 {
            write(&self.stretches);
            self.stretches.clear();
        }
    }
}

impl Packer {
    /// Appends the two columns of 1 to [`ROWS_MAX`] entries of one predicate. Returns the flags that some have and others lack.
    pub fn words(&mut self, stretches: &[Strip], out: &mut Vec<u8>) -> Flags {
        let (rows, varying) = self.split_words(stretches, false);
        self.finish(1, (rows, varying[1]), Numbers::Rising, out);
        self.finish(2, (rows, varying[2]), Numbers::Any, out);
        Entry::from_bits(varying[2].into()).flags()
    }

    /// Takes entries apart into their columns. Returns the number of rows, and the bits in which those of each column differ.
    fn split_words(&mut self, stretches: &[Strip], has_predicates: bool) -> (usize, [u64; 3]) {
        let rows = stretches.iter().map(|it| it.words.len()).sum();
        self.numbers.iter_mut().for_each(|numbers| numbers.resize(rows, 0));
        let ([predicates, keys, values], first) = (&mut self.numbers, stretches[0].first());
        let first = [number_of(first.predicate()), number_of(first.key()), first.word() & VALUE_MASK];
        dispatch!(level(), _ => {
            let (mut start, mut varying) = (0, [0; 3]);
            for &Strip { base, words } in stretches {
                let (rows, common) = (start..start + words.len(), number_of(base.key()));
                for ((word, key), value) in words.iter().zip(&mut keys[start..]).zip(&mut values[start..]) {
                    let numbers = (common | word >> KEY_SHIFT << SEQUENCE_SHIFT, word & VALUE_MASK);
                    varying = [varying[0], varying[1] | numbers.0 ^ first[1], varying[2] | numbers.1 ^ first[2]];
                    (*key, *value) = numbers;
                }
                start = rows.end;
                if has_predicates {
                    predicates[rows].fill(number_of(base.predicate()));
                    varying[0] |= number_of(base.predicate()) ^ first[0];
                }
            }
            (rows, varying)
        })
    }
}

/// Replaces `words` with those of the entries that have this `base`, among a sorted block's `keys` and `values`.
#[inline(always)]
pub(crate) fn words_under(base: Entry, keys: &[u64], values: &[u64], words: &mut Vec<u64>) {
    let common = number_of(base.key());
    let rows =
        keys.partition_point(|&key| key < common)..keys.partition_point(|&key| key <= common | IN_WORD);
    words.resize(rows.len(), 0);
    let (rows, mut foreign) = (keys[rows.clone()].iter().zip(&values[rows]), 0);
    for (word, row) in words.iter_mut().zip(rows.clone()) {
        foreign |= row.0 ^ common;
        *word = word_of(row);
    }
    // Hubs of other partitions lie among the keys.
    if foreign & !IN_WORD != 0 {
        words.splice(.., rows.filter(|row| row.0 & !IN_WORD == common).map(word_of));
    }
}
