//! The terms that one segment added to its partition.
//!
//! The texts lie in the order of the terms' sequence numbers. An index leads from part of a term's hash to the sequence
//! numbers that may be its own. The texts are then compared, so no answer rests on hashes being distinct. The same index
//! lists the numbers, dates and other literals that have a value, in the order of their values.
//!
//! In a block, each term is preceded by its length. The terms are [packed](crate::symbols) with the last table of symbols
//! before that block, unless that table is empty.

use std::{
    io,
    ops::Range,
    path::Path,
    sync::{Arc, OnceLock},
};

use tessera_expression::{Value, ValueKey, ValueRange};
use tessera_rdf::term_hash;

use crate::{
    Entry, Error, Id, Reader, SortedRun, SortedRunWriter, Span, Table,
    blocks::{Blocks, ReadAhead},
    contents::{Contents, SectionWriter},
    id::TERMS_MAX,
    symbols::{Packer, Unpacker},
};

const BLOCK_BYTES: usize = 2 << 10;
/// Less text is not worth a table of symbols.
const PACKED_BYTES_MIN: usize = 16 << 10;
const TERMS_READ_AT_ONCE: usize = 1 << 16;

/// Terms with consecutive sequence numbers.
#[derive(Clone, Debug, Default)]
pub struct Dictionary {
    sequences: Range<u32>,
    /// The sequence number that each block starts with.
    firsts: Table<u32>,
    /// The blocks that are tables of symbols, and have no terms.
    tables: Table<usize>,
    pub(crate) text: Blocks,
    pub(crate) index: SortedRun,
    /// Release 0.2 did not list [long](Value::Long) numbers by value. If it made the index, these are their entries, which are
    /// found when they are first wanted.
    pub(crate) unlisted: Option<Arc<OnceLock<SortedRun>>>,
}

/// The key under which the index lists the terms that may be `term`.
pub(crate) fn index_hash(term: &[u8]) -> u32 {
    term_hash(term) as u32
}

/// The entry under which the index lists a literal by its value. Those by hash come before all these.
fn by_value(ValueKey { class, position }: ValueKey, sequence: u32) -> Entry {
    Entry::new(Id::from_bits(class.into()), Id::from_bits(position), Id::from_bits(sequence.into()))
}

impl Span {
    /// The part of an [index of values](crate::Partition::value_index) that lists the literals within `range`.
    pub fn values(range: ValueRange) -> Self {
        Self { start: by_value(range.low, 0), end: by_value(range.high, u32::MAX) }
    }
}

impl Dictionary {
    pub(crate) fn list_in(&self, out: &mut SectionWriter) -> io::Result<()> {
        out.coding(0);
        out.value(&self.sequences);
        out.table(&self.firsts)?;
        out.table(&self.tables)?;
        out.blocks(&self.text)?;
        self.index.list_in(out)
    }

    pub(crate) fn listed_in(contents: &mut impl Contents) -> Option<Self> {
        contents.coding(0)?;
        Some(Self {
            sequences: contents.value()?,
            firsts: contents.table(<[_]>::is_sorted)?,
            tables: contents.table(<[_]>::is_sorted)?,
            text: contents.blocks()?,
            index: SortedRun::listed_in(contents)?,
            unlisted: None,
        })
    }

    /// Numbers `terms` from `first_sequence`. Compressing pays only if the text is to leave memory.
    pub fn new(first_sequence: u32, terms: &[&[u8]], compress: bool) -> Self {
        let sequences = first_sequence..first_sequence + terms.len() as u32;
        let text_bytes = terms.iter().map(|term| term.len() + 1).sum();
        let packer = (compress && text_bytes >= PACKED_BYTES_MIN).then(|| Packer::train(terms));
        let mut text = Blocks::with_capacity(if compress { text_bytes / 3 } else { text_bytes });
        text.push(&packer.as_ref().map(Packer::table).unwrap_or_default());
        let (mut firsts, mut block) = (Table::from_iter([first_sequence]), Vec::new());
        let (mut index, mut valued) = (Vec::with_capacity(terms.len()), Vec::new());
        for (sequence, &term) in sequences.clone().zip(terms) {
            index.push(u64::from(index_hash(term)) << 32 | u64::from(sequence));
            valued.extend(ValueKey::of(term).map(|key| by_value(key, sequence)));
            if block.is_empty() {
                firsts.push(sequence);
            }
            match packer.as_ref().map(|packer| packer.pack(term)) {
                Some((namespace, rest)) => append([&[namespace], &rest], &mut block),
                None => append([term, &[]], &mut block),
            }
            if block.len() >= BLOCK_BYTES || sequence + 1 == sequences.end {
                text.push(&block);
                block.clear();
            }
        }
        text.shrink_to_fit();

        index.sort_unstable();
        let entry =
            |both: u64| Entry::new(Id::MIN, Id::from_bits(both >> 32), Id::from_bits(both << 32 >> 32));
        valued.sort_unstable();
        let index = index.into_iter().map(entry).chain(valued).collect();
        Self { sequences, firsts, tables: Table::from_iter([0]), text, index, unlisted: None }
    }

    /// Joins dictionaries that follow one another. Their text is copied as it is.
    pub(crate) fn concatenate(parts: &[&Self], scratch: Option<&Path>) -> Self {
        let mut whole = Self { text: Blocks::new(scratch), ..Self::default() };
        for part in parts.iter().filter(|part| !part.sequences.is_empty()) {
            let start = if whole.sequences.is_empty() { part.sequences.start } else { whole.sequences.start };
            whole.sequences = start..part.sequences.end;
            whole.firsts.extend(part.firsts.iter());
            whole.tables.extend(part.tables.iter().map(|block| whole.text.len() + block));
            let mut ahead = ReadAhead::default();
            (0..part.text.len()).for_each(|block| whole.text.push(&part.text.get_next(block, &mut ahead)));
        }
        whole.text.shrink_to_fit();
        let mut index = SortedRunWriter::new(scratch);
        Reader::new(parts.iter().flat_map(|part| part.whole_index()))
            .for_each(Span::ALL, |entry| index.push(entry));
        whole.index = index.finish();
        whole
    }

    /// The index, and what it lacks.
    pub(crate) fn whole_index(&self) -> impl Iterator<Item = &SortedRun> {
        let unlisted = self.unlisted.as_ref().map(|entries| entries.get_or_init(|| self.long_numbers()));
        [&self.index].into_iter().chain(unlisted)
    }

    fn long_numbers(&self) -> SortedRun {
        let (mut sequences, mut entries) = (self.sequences().map(|sequence| (sequence, 0)), Vec::new());
        while let wanted @ [_, ..] = &Vec::from_iter(sequences.by_ref().take(TERMS_READ_AT_ONCE))[..] {
            self.visit(wanted, usize::MAX, &mut |(sequence, _), term| {
                if term.starts_with(b"\"") && matches!(Value::parse(term).interpreted(), Value::Long { .. }) {
                    entries.extend(ValueKey::of(term).map(|key| by_value(key, sequence)));
                }
            });
        }
        entries.sort_unstable();
        entries.into_iter().collect()
    }

    /// The sequence numbers of these terms.
    pub fn sequences(&self) -> Range<u32> {
        self.sequences.clone()
    }

    /// How much [`Dictionary::spill`] would free.
    pub fn memory_bytes(&self) -> u64 {
        self.text.memory_bytes() + self.index.memory_bytes()
    }

    /// Moves the terms out of memory, to nameless files in `directory`.
    pub fn spill(&mut self, directory: &Path) -> Result<(), Error> {
        self.text.spill(directory)?;
        self.index.spill(directory)
    }

    pub(crate) fn is_consistent(&self) -> bool {
        let start = self.sequences.start;
        self.firsts.len() == self.text.len()
            && self.sequences.end <= TERMS_MAX
            && (self.sequences.is_empty()
                || self.firsts.get(0) == Some(start) && self.tables.get(0) == Some(0))
            && self.index.is_consistent()
    }

    /// Reports the file as corrupt if its index lists a term that it lacks. This reads the whole index.
    pub(crate) fn check_index(&self) {
        Reader::new([&self.index]).for_each(Span::ALL, |entry| {
            if !self.sequences.contains(&(entry.value().bits() as u32)) {
                self.text.refuse("its index lists a term that it lacks");
            }
        });
    }

    /// Calls `take` with each of the `wanted` and its text. They must be sorted, and this dictionary's.
    /// A term of more than `bytes_max` may be left out.
    pub(crate) fn visit(
        &self,
        wanted: &[WantedTerm],
        bytes_max: usize,
        take: &mut impl FnMut(WantedTerm, &[u8]),
    ) {
        if self.try_to_visit(wanted, bytes_max, take).is_none() {
            self.text.refuse("a block of text does not unpack, or lacks a term");
        }
    }

    fn try_to_visit(
        &self,
        mut wanted: &[WantedTerm],
        bytes_max: usize,
        take: &mut impl FnMut(WantedTerm, &[u8]),
    ) -> Option<()> {
        let block_of = |wanted: &WantedTerm| self.firsts.partition_point(|first| first <= wanted.0) - 1;
        let (mut ahead, mut text) = (ReadAhead::default(), Vec::new());
        while let Some(next) = wanted.first() {
            let first_block = block_of(next);
            let later = self.tables.partition_point(|table| table <= first_block);
            let table = self.text.get(self.tables.at(later - 1));
            let unpacker = if table.is_empty() { None } else { Some(Unpacker::new(&table)?) };
            let has_this_table = |&block: &usize| self.tables.get(later).is_none_or(|table| block < table);
            while let Some(block) = wanted.first().map(block_of).filter(has_this_table) {
                let (bytes, end) = (self.text.get_next(block, &mut ahead), self.firsts.get(block + 1));
                let (mut rest, mut stored, mut sequence) = (&bytes[..], &[][..], self.firsts.at(block));
                while let Some(&term) = wanted.first().filter(|it| end.is_none_or(|end| it.0 < end)) {
                    while sequence <= term.0 {
                        (stored, rest) = postcard::take_from_bytes(rest).ok()?;
                        sequence += 1;
                    }
                    match &unpacker {
                        Some(unpacker) if unpacker.exceeds(stored, bytes_max) => {}
                        Some(unpacker) => take(term, unpacker.unpack(stored, &mut text).map(|()| &text)?),
                        None => take(term, stored),
                    }
                    wanted = &wanted[1..];
                }
            }
        }
        Some(())
    }
}

/// The sequence number of a term, and its position in the caller's list.
pub(crate) type WantedTerm = (u32, usize);

/// Adds to a `block` the length of a term that comes in two `parts`, and those.
fn append(parts: [&[u8]; 2], block: &mut Vec<u8>) {
    let length = parts[0].len() + parts[1].len();
    *block = postcard::to_extend(&length, std::mem::take(block)).expect("a vector takes any number");
    parts.iter().for_each(|part| block.extend_from_slice(part));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Partition, Segment};

    const ONE: &[u8] = br#""1"^^<http://www.w3.org/2001/XMLSchema#integer>"#;

    #[test]
    fn no_term_is_beyond_the_last_id() {
        assert!(Dictionary::new(TERMS_MAX - 1, &[ONE], false).is_consistent());
        assert!(!Dictionary::new(TERMS_MAX, &[ONE], false).is_consistent());
    }

    #[test]
    fn a_term_is_unpacked_only_if_it_may_fit() {
        let mixed =
            Vec::from_iter((0..40_000_u32).map(|n| (n.wrapping_mul(2_654_435_761) >> 13) as u8 | 0x80));
        for long in [vec![b'v'; 40_000], mixed] {
            let dictionary = Dictionary::new(0, &[ONE, &long, b"<x:a>"], true);
            for (bytes_max, expected) in [(40_000, vec![ONE, &long, b"<x:a>"]), (39_999, vec![ONE, b"<x:a>"])]
            {
                let mut texts = Vec::new();
                dictionary
                    .visit(&[(0, 0), (1, 1), (2, 2)], bytes_max, &mut |_, text| texts.push(text.to_vec()));
                assert!(texts == expected, "{} terms within {bytes_max}", texts.len());
            }
        }
    }

    #[test]
    fn long_numbers_are_found_in_a_segment_of_release_0_2() {
        let long = br#""1.00000000000000000001"^^<http://www.w3.org/2001/XMLSchema#decimal>"#;
        let index = Dictionary::new(0, &[ONE, b"<x:a>"], false).index;
        let whole = Dictionary::new(0, &[ONE, long], false);
        let old = Dictionary { index, unlisted: Some(Arc::default()), ..whole.clone() };
        let scratch = std::env::temp_dir();
        let stored = |segment: Segment| {
            let mut bytes = Vec::new();
            segment.write_to(&mut bytes).unwrap();
            Arc::new(Segment::from_bytes(&bytes, &scratch).unwrap())
        };
        let [old, new] = [old, whole].map(|dictionary| stored(Segment { dictionary, ..Segment::default() }));
        let merged = stored(Segment::merge(std::slice::from_ref(&old), u64::MAX, &scratch));
        let taken_over = stored(old.terms_and_quads().unwrap());
        for (segment, is_old) in [(old, true), (taken_over, true), (merged, false), (new, false)] {
            assert_eq!(segment.dictionary.unlisted.is_some(), is_old);
            let around_one = Span::values(Value::parse(ONE).range().unwrap());
            assert_eq!(Partition::new(0, vec![segment]).value_index().count(around_one), 2);
        }
    }

    #[test]
    #[should_panic = "its index lists a term that it lacks"]
    fn a_literal_beyond_the_last_id_is_reported_as_damage() {
        let index = Dictionary::new(TERMS_MAX, &[ONE], false).index;
        let dictionary = Dictionary { index, ..Dictionary::new(0, &[ONE], false) };
        let partition = Partition::new(0, vec![Segment { dictionary, ..Segment::default() }.into()]);
        partition.term_index().for_each(Span::ALL, |entry| _ = partition.literal(entry));
    }
}
