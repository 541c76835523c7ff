//! The terms that one segment added to its partition.
//!
//! Text lies in blocks in the order of the terms' sequence numbers. An index from part of a term's hash to
//! its sequence number finds candidates, and the text decides: no answer rests on hashes being distinct.

use std::{borrow::Cow, cell::RefCell, ops::Range, path::Path};

use serde::{Deserialize, Serialize};
use tessera_rdf::term_hash;

use crate::{Entry, Error, Id, Reader, SortedRun, SortedRunWriter, Span, blocks::Blocks};

/// Reading one term unpacks its whole block, so this trades size against the cost of a look-up.
const BLOCK_BYTES: usize = 8 << 10;
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    static DECOMPRESSOR: RefCell<zstd::bulk::Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Header {
    first_sequence: u32,
    /// The size of the text if the block is compressed.
    unpacked_bytes: Option<u32>,
}

/// Terms with consecutive sequence numbers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dictionary {
    sequences: Range<u32>,
    headers: Vec<Header>,
    /// Terms, each followed by a line feed, which canonical text never holds.
    pub(crate) text: Blocks,
    pub(crate) index: SortedRun,
}

/// Where the index lists the terms that may be `term`.
pub(crate) fn index_span(term: &[u8]) -> Span {
    Span::key(Id::MIN, Id::from_bits(term_hash(term) & u64::from(u32::MAX)))
}

impl Dictionary {
    /// Numbers `terms` from `first_sequence`. Compressing pays only if the text is to leave memory.
    pub fn new(first_sequence: u32, terms: &[&[u8]], compress: bool) -> Self {
        let sequences = first_sequence..first_sequence + terms.len() as u32;
        let text =
            Blocks::with_capacity(if compress { 0 } else { terms.iter().map(|term| term.len() + 1).sum() });
        let mut dictionary = Self { sequences: sequences.clone(), text, ..Self::default() };
        let mut compressor =
            compress.then(|| zstd::bulk::Compressor::new(COMPRESSION_LEVEL).expect("a level"));
        let (mut block, mut first_sequence) = (Vec::new(), first_sequence);
        let mut index = Vec::with_capacity(terms.len());
        for (sequence, term) in sequences.clone().zip(terms.iter()) {
            index.push(index_span(term).start.key().bits() << 32 | u64::from(sequence));
            block.extend_from_slice(term);
            block.push(b'\n');
            if block.len() >= BLOCK_BYTES || sequence + 1 == sequences.end {
                let packed = compressor.as_mut().map(|zstd| zstd.compress(&block).expect("room to compress"));
                dictionary.text.push(packed.as_ref().unwrap_or(&block));
                dictionary
                    .headers
                    .push(Header { first_sequence, unpacked_bytes: packed.map(|_| block.len() as u32) });
                block.clear();
                first_sequence = sequence + 1;
            }
        }
        index.sort_unstable();
        let entry =
            |both: u64| Entry::new(Id::MIN, Id::from_bits(both >> 32), Id::from_bits(both << 32 >> 32));
        dictionary.index = index.into_iter().map(entry).collect();
        dictionary.text.shrink_to_fit();
        dictionary
    }

    /// Joins dictionaries that follow one another. Their text is copied as it is.
    pub(crate) fn concatenate(parts: &[&Self], scratch: Option<&Path>) -> Self {
        let mut whole = Self { text: Blocks::new(scratch), ..Self::default() };
        for part in parts.iter().filter(|part| !part.sequences.is_empty()) {
            let start = if whole.sequences.is_empty() { part.sequences.start } else { whole.sequences.start };
            whole.sequences = start..part.sequences.end;
            whole.headers.extend(&part.headers);
            (0..part.text.len()).for_each(|block| whole.text.push(&part.text.get(block)));
        }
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
        self.headers.len() == self.text.len()
            && self
                .headers
                .first()
                .map_or(self.sequences.is_empty(), |it| it.first_sequence == self.sequences.start)
            && self.headers.is_sorted_by_key(|header| header.first_sequence)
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

    /// The block that holds the term at `sequence`.
    pub(crate) fn page(&self, sequence: u32) -> Page<'_> {
        let block = self.headers.partition_point(|header| header.first_sequence <= sequence) - 1;
        let header = self.headers[block];
        let mut text = self.text.get(block);
        if let Some(bytes) = header.unpacked_bytes {
            let unpacked = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(&text, bytes as usize));
            text =
                Cow::Owned(unpacked.unwrap_or_else(|_| self.text.refuse("a block of text does not unpack")));
        }
        let ends = memchr::memchr_iter(b'\n', &text).collect();
        let page = Page { first_sequence: header.first_sequence, text, ends };
        if page.get(sequence).is_none() {
            self.text.refuse("a block of text lacks a term");
        }
        page
    }
}

/// One block of text, unpacked.
#[derive(Debug, Default)]
pub(crate) struct Page<'a> {
    first_sequence: u32,
    text: Cow<'a, [u8]>,
    ends: Vec<usize>,
}

impl Page<'_> {
    pub fn get(&self, sequence: u32) -> Option<&[u8]> {
        let position = sequence.checked_sub(self.first_sequence)? as usize;
        let end = *self.ends.get(position)?;
        Some(&self.text[position.checked_sub(1).map_or(0, |before| self.ends[before] + 1)..end])
    }
}
