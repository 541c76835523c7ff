//! The terms that one segment added to its partition.
//!
//! Text lies in the order of the terms' sequence numbers. An index from part of a term's hash to its sequence number
//! finds candidates, and the text decides: no answer rests on hashes being distinct. The same index lists the numbers, dates and
//! other literals that have a value in the order of their values.
//!
//! A block of text is several *pages*, each compressed by itself, since a night asks for a few terms of nearly every block.
//! Pages so small compress well only with a zstd dictionary, which is trained on a sample of them.

use std::{borrow::Cow, cell::Cell, ops::Range, path::Path};

use serde::{Deserialize, Serialize};
use tessera_expression::{ValueKey, ValueRange};
use tessera_rdf::term_hash;
use zstd::bulk::{Compressor, Decompressor};

use crate::{
    Entry, Error, Id, Reader, SortedRun, SortedRunWriter, Span,
    blocks::{Blocks, ReadAhead},
};

/// Of text, before it is compressed. Without a zstd dictionary a block is one page.
const BLOCK_BYTES: usize = 8 << 10;
const PAGE_BYTES: usize = 1 << 10;
const COMPRESSION_LEVEL: i32 = 1;
/// Training takes as long as compressing this much.
const TRAINED_BYTES_MIN: usize = 1 << 20;
const SAMPLED_PAGES: usize = 64;
const ZSTD_DICTIONARY_BYTES: usize = 8 << 10;

thread_local! {
    /// Making one asks the processor what it can do, which is slow in a virtual machine.
    static DECOMPRESSOR: Cell<Option<Decompressor<'static>>> = const { Cell::new(None) };
}

/// Terms with consecutive sequence numbers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dictionary {
    sequences: Range<u32>,
    /// The sequence number that each block starts with.
    firsts: Vec<u32>,
    /// Each zstd dictionary, which may be empty, and the sequence number from which it is used.
    zstd_dictionaries: Vec<(u32, Vec<u8>)>,
    pub(crate) text: Blocks,
    pub(crate) index: SortedRun,
}

/// What a page begins with. The rest is terms, each followed by a line feed, which canonical text never holds.
#[derive(Serialize, Deserialize)]
struct PageHeader {
    terms: u32,
    bytes: usize,
    /// The size of the text, if it is compressed.
    unpacked_bytes: Option<u32>,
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
    /// The part of an [index of terms](crate::Partition::term_index) that lists the literals within `range`.
    pub fn values(range: ValueRange) -> Self {
        Self { start: by_value(range.low, 0), end: by_value(range.high, u32::MAX) }
    }
}

impl Dictionary {
    /// Numbers `terms` from `first_sequence`. Compressing pays only if the text is to leave memory.
    pub fn new(first_sequence: u32, terms: &[&[u8]], compress: bool) -> Self {
        let sequences = first_sequence..first_sequence + terms.len() as u32;
        let text_bytes = terms.iter().map(|term| term.len() + 1).sum();
        let trained = if compress && text_bytes >= TRAINED_BYTES_MIN { train(terms) } else { Vec::new() };
        let page_bytes = if trained.is_empty() { BLOCK_BYTES } else { PAGE_BYTES };
        let mut compressor = compress.then(|| {
            let mut zstd =
                Compressor::with_dictionary(COMPRESSION_LEVEL, &trained).expect("a trained dictionary");
            zstd.include_dictid(false).expect("a known parameter");
            zstd
        });

        let (mut firsts, mut text) =
            (Vec::new(), Blocks::with_capacity(if compress { 0 } else { text_bytes }));
        let (mut rest, mut page, mut block) = (terms, Vec::new(), Vec::new());
        while !rest.is_empty() {
            firsts.push(sequences.end - rest.len() as u32);
            let mut filled = 0;
            while filled < BLOCK_BYTES && !rest.is_empty() {
                let terms = take_page(&mut rest, page_bytes, &mut page);
                let packed = compressor.as_mut().map(|zstd| zstd.compress(&page).expect("room to compress"));
                let (stored, unpacked_bytes) =
                    (packed.as_ref().unwrap_or(&page), compress.then_some(page.len() as u32));
                let header = PageHeader { terms, bytes: stored.len(), unpacked_bytes };
                block = postcard::to_extend(&header, block).expect("a vector takes any header");
                block.extend_from_slice(stored);
                filled += page.len();
            }
            text.push(&block);
            block.clear();
        }
        text.shrink_to_fit();

        let indexed =
            |(sequence, term): (u32, &&[u8])| u64::from(index_hash(term)) << 32 | u64::from(sequence);
        let mut index = Vec::from_iter(sequences.clone().zip(terms).map(indexed));
        index.sort_unstable();
        let entry =
            |both: u64| Entry::new(Id::MIN, Id::from_bits(both >> 32), Id::from_bits(both << 32 >> 32));
        let valued =
            sequences.clone().zip(terms).filter_map(|(it, term)| Some(by_value(ValueKey::of(term)?, it)));
        let mut valued = Vec::from_iter(valued);
        valued.sort_unstable();
        let index = index.into_iter().map(entry).chain(valued).collect();
        Self { sequences, firsts, zstd_dictionaries: vec![(first_sequence, trained)], text, index }
    }

    /// Joins dictionaries that follow one another. Their text is copied as it is.
    pub(crate) fn concatenate(parts: &[&Self], scratch: Option<&Path>) -> Self {
        let mut whole = Self { text: Blocks::new(scratch), ..Self::default() };
        for part in parts.iter().filter(|part| !part.sequences.is_empty()) {
            let start = if whole.sequences.is_empty() { part.sequences.start } else { whole.sequences.start };
            whole.sequences = start..part.sequences.end;
            whole.firsts.extend(&part.firsts);
            whole.zstd_dictionaries.extend_from_slice(&part.zstd_dictionaries);
            let mut ahead = ReadAhead::default();
            (0..part.text.len()).for_each(|block| whole.text.push(&part.text.get_next(block, &mut ahead)));
        }
        whole.zstd_dictionaries.dedup_by(|later, earlier| later.1 == earlier.1);
        let mut index = SortedRunWriter::new(scratch);
        Reader::new(parts.iter().map(|part| &part.index)).for_each(Span::ALL, |entry| index.push(entry));
        whole.index = index.finish();
        whole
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
            && (self.sequences.is_empty()
                || self.firsts.first() == Some(&start)
                    && self.zstd_dictionaries.first().is_some_and(|it| it.0 == start))
            && self.firsts.is_sorted()
            && self.zstd_dictionaries.is_sorted_by_key(|it| it.0)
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
    pub(crate) fn visit(&self, wanted: &[Wanted], take: &mut impl FnMut(Wanted, &[u8])) {
        let zstd_dictionary = |it: &Wanted| self.zstd_dictionaries.partition_point(|from| from.0 <= it.0) - 1;
        let (mut zstd, mut ahead) = (DECOMPRESSOR.take().unwrap_or_default(), ReadAhead::default());
        for mut wanted in wanted.chunk_by(|a, b| zstd_dictionary(a) == zstd_dictionary(b)) {
            let trained = &self.zstd_dictionaries[zstd_dictionary(&wanted[0])].1;
            zstd.set_dictionary(trained)
                .unwrap_or_else(|_| self.text.refuse("a zstd dictionary does not load"));
            while let Some(&(sequence, _)) = wanted.first() {
                let block = self.firsts.partition_point(|&first| first <= sequence) - 1;
                let bytes = self.text.get_next(block, &mut ahead);
                if visit_block(&bytes, self.firsts[block], &mut wanted, &mut zstd, take).is_none()
                    || wanted.first().is_some_and(|next| next.0 == sequence)
                {
                    self.text.refuse("a block of text does not unpack, or lacks a term");
                }
            }
        }
        DECOMPRESSOR.set(Some(zstd));
    }
}

/// The sequence number of a term, and its position in the caller's list.
pub(crate) type Wanted = (u32, usize);

/// Takes off `wanted` those that the `block` has, whose terms are numbered from `first`. `None` if it makes no sense.
fn visit_block(
    mut block: &[u8],
    mut first: u32,
    wanted: &mut &[Wanted],
    zstd: &mut Decompressor,
    take: &mut impl FnMut(Wanted, &[u8]),
) -> Option<()> {
    while !block.is_empty() && !wanted.is_empty() {
        let (PageHeader { terms, bytes, unpacked_bytes }, rest) = postcard::take_from_bytes(block).ok()?;
        let (stored, end);
        ((stored, block), end) = (rest.split_at_checked(bytes)?, first.checked_add(terms)?);
        let in_page = wanted.split_off(..wanted.iter().take_while(|it| it.0 < end).count())?;
        if !in_page.is_empty() {
            let text = match unpacked_bytes {
                Some(bytes) => Cow::Owned(zstd.decompress(stored, bytes as usize).ok()?),
                None => Cow::Borrowed(stored),
            };
            let (mut ends, mut line, mut next) = (memchr::memchr_iter(b'\n', &text), 0..0, 0);
            for &term in in_page {
                while first <= term.0 {
                    line = next..ends.next()?;
                    (next, first) = (line.end + 1, first + 1);
                }
                take(term, &text[line.clone()]);
            }
        }
        first = end;
    }
    Some(())
}

/// Moves terms from the start of `terms` to `page`, in place of its text, until it has so many `bytes`. Returns how many.
fn take_page(terms: &mut &[&[u8]], bytes: usize, page: &mut Vec<u8>) -> u32 {
    let before = terms.len();
    page.clear();
    while page.len() < bytes
        && let Some(term) = terms.split_off_first()
    {
        page.extend_from_slice(term);
        page.push(b'\n');
    }
    (before - terms.len()) as u32
}

/// A zstd dictionary for pages of `terms`, or nothing if zstd finds none.
fn train(terms: &[&[u8]]) -> Vec<u8> {
    let sample = |number| {
        let mut page = Vec::new();
        take_page(&mut &terms[number * terms.len() / SAMPLED_PAGES..], PAGE_BYTES, &mut page);
        page.truncate(2 * PAGE_BYTES);
        page
    };
    zstd::dict::from_samples(&Vec::from_iter((0..SAMPLED_PAGES).map(sample)), ZSTD_DICTIONARY_BYTES)
        .unwrap_or_default()
}
