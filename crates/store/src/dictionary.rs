//! The terms that one segment added to its partition.
//!
//! The texts lie in the order of the terms' sequence numbers. An index leads from part of a term's hash to the sequence
//! numbers that may be its own. The texts are then compared, so no answer rests on hashes being distinct. The same index
//! lists the numbers, dates and other literals that have a value, in the order of their values.
//!
//! The terms of a block are read with the last [table](crate::symbols) before that block.

mod holes;

use std::{
    io,
    num::NonZero,
    ops::Range,
    path::Path,
    sync::{Arc, OnceLock},
};

use tessera_expression::{Value, ValueKey, ValueRange};
use tessera_rdf::packing::PackedTerms;

use crate::{
    Entry, Error, Id, Reader, SortedRun, SortedRunWriter, Span, Table,
    blocks::{Blocks, ReadAhead},
    contents::{Contents, SectionWriter},
    frames::BlockWriter,
    gallop,
    id::TERMS_MAX,
    symbols::Unpacker,
    table::Finger,
    term_list::{DistinctTerms, Key, Listed, TermList},
};

const PLAIN_BLOCK_BYTES: usize = 2 << 10;
/// Reading a term passes over those before it in its block.
const PLAIN_BLOCK_TERMS_MAX: usize = 128;
/// With so many terms, each kind gets a table of its own, since the symbols of labels are not those of prose.
const OWN_TABLES_TERMS_MIN: usize = 1 << 14;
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
        out.coding(1);
        out.value(&self.sequences);
        out.table(&self.firsts)?;
        out.table(&self.tables)?;
        out.blocks(&self.text)?;
        self.index.list_in(out)
    }

    pub(crate) fn listed_in(contents: &mut impl Contents) -> Option<Self> {
        contents.coding(1)?;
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
        let list = TermList::from(&PackedTerms::new(terms.iter().copied(), compress));
        Self::of_listed(first_sequence, &list.sorted(), |_| true, compress)
    }

    /// The same for those terms of a `list` whose position `is_new`.
    pub fn of_listed(
        first_sequence: u32,
        list: &DistinctTerms,
        is_new: impl Fn(usize) -> bool + Copy,
        compress: bool,
    ) -> Self {
        let (mut sequences, mut valued, mut new) = (vec![None; list.terms.len()], Vec::new(), Vec::new());
        let (mut sequence, mut buffer) = (first_sequence, Vec::new());
        for (position, term) in list.terms.iter().enumerate().filter(|&(position, _)| is_new(position)) {
            new.push(term);
            if term.is_typed {
                valued.extend(ValueKey::of(list.text(term, &mut buffer)).map(|key| by_value(key, sequence)));
            }
            sequence += 1;
            sequences[position] = NonZero::new(sequence);
        }
        let text = Blocks::with_capacity(new.iter().map(|term| list.body(term).len() + 2).sum());
        let mut whole = Self { sequences: first_sequence..first_sequence, text, ..Self::default() };
        let has_own_tables = new.len() >= OWN_TABLES_TERMS_MIN && new.is_sorted_by_key(|term| term.kind);
        for terms in new.chunk_by(|a, b| !has_own_tables || a.kind == b.kind) {
            whole.add_text(list, terms, compress);
        }
        whole.text.shrink_to_fit();

        let numbered = |key: &Key| Some((key.hash(), sequences[key.position()]?.get() - 1));
        let mut hashed = Vec::from_iter(list.keys.iter().filter_map(numbered));
        hashed.chunk_by_mut(|a, b| a.0 == b.0).filter(|same| same.len() > 1).for_each(<[_]>::sort_unstable);
        let entry = |(hash, sequence): (u32, u32)| {
            Entry::new(Id::MIN, Id::from_bits(hash.into()), Id::from_bits(sequence.into()))
        };
        valued.sort_unstable();
        let index = hashed.into_iter().map(entry).chain(valued).collect();
        Self { index, ..whole }
    }

    /// Appends a table, and the blocks of some `terms` of a `list`.
    fn add_text(&mut self, list: &DistinctTerms, mut terms: &[&Listed], compress: bool) {
        let (mut buffer, mut block, mut text_bytes) = (Vec::new(), Vec::new(), 0);
        let is_large = compress
            && terms.iter().any(|term| {
                text_bytes += list.text(term, &mut buffer).len() + 1;
                text_bytes >= PACKED_BYTES_MIN
            });
        let mut writer = is_large.then(|| BlockWriter::train(list, terms));
        self.tables.push(self.text.len());
        self.firsts.push(self.sequences.end);
        self.text.push(&writer.as_ref().map(BlockWriter::table).unwrap_or_default());
        while let left @ 1.. = terms.len() {
            block.clear();
            match &mut writer {
                Some(writer) => writer.write(&mut terms, &mut block),
                None => {
                    while block.len() < PLAIN_BLOCK_BYTES
                        && left - terms.len() < PLAIN_BLOCK_TERMS_MAX
                        && let Some(term) = terms.split_off_first()
                    {
                        append(list.text(term, &mut buffer), &mut block);
                    }
                }
            }
            self.firsts.push(self.sequences.end);
            self.text.push(&block);
            self.sequences.end += (left - terms.len()) as u32;
        }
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

    /// The blocks that have the sorted `wanted`, each with its sequence numbers.
    fn blocks_of(&self, mut wanted: &[WantedTerm]) -> impl Iterator<Item = (usize, Range<u32>)> {
        let (mut finger, mut next) = (Finger::default(), 0);
        std::iter::from_fn(move || {
            let sequence = wanted.first()?.0;
            next = self.firsts.partition_point_with(&mut finger, next, |first| first <= sequence);
            let end = self.firsts.get_with(&mut finger, next).unwrap_or(u32::MAX);
            wanted = &wanted[gallop(0, wanted.len(), |it| wanted[it].0 < end)..];
            Some((next - 1, self.firsts.at_with(&mut finger, next - 1)..end))
        })
    }

    fn try_to_visit(
        &self,
        mut wanted: &[WantedTerm],
        bytes_max: usize,
        take: &mut impl FnMut(WantedTerm, &[u8]),
    ) -> Option<()> {
        let mut blocks = self.blocks_of(wanted).peekable();
        let (mut ahead, mut text) = (ReadAhead::default(), Vec::new());
        while let Some(&(first_block, _)) = blocks.peek() {
            let later = self.tables.partition_point(|table| table <= first_block);
            let table = self.text.get(self.tables.at(later - 1));
            let unpacker = Unpacker::new(&table)?;
            let next_table = self.tables.get(later).unwrap_or(usize::MAX);
            while let Some((block, sequences)) = blocks.next_if(|(block, _)| *block < next_table) {
                let bytes = self.text.get_next(block, &mut ahead);
                blocks.peek().inspect(|(next, _)| {
                    self.text.prefetch(self.text.place_of(*next, &mut ahead), &mut ahead)
                });
                self.text.announce(self.blocks_of(wanted).map(|(block, _)| block), &mut ahead);
                let (mut rest, mut stored, mut next) = (unpacker.open(&bytes)?, None, sequences.start);
                while let Some(&term) = wanted.first().filter(|it| it.0 < sequences.end) {
                    if let Some(skipped) = term.0.checked_sub(next) {
                        (stored, next) = (unpacker.take(&mut rest, skipped), term.0 + 1);
                    }
                    if !unpacker.exceeds(stored?, bytes_max) {
                        take(term, unpacker.unpack(stored?, &mut text)?);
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

/// Adds to a `block` the length of a `term`, and its text.
fn append(term: &[u8], block: &mut Vec<u8>) {
    *block = postcard::to_extend(&term.len(), std::mem::take(block)).expect("a vector takes any number");
    block.extend_from_slice(term);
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
