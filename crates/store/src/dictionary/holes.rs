//! Takes the text of unused terms out of dictionaries.
//!
//! A table of symbols and frames may have pieces of any term that it was made for. So all terms of such a table are packed again,
//! under new tables. Each of those serves few terms, so that a later purge copies most of them as they are.

use std::{ops::Range, path::Path};

use tessera_rdf::Terms;

use super::Dictionary;
use crate::{
    HOLE, Reader, SortedRunWriter, Span,
    blocks::{Blocks, ReadAhead},
};

const TERMS_PER_TABLE: u32 = 1 << 15;
const TEXT_BYTES_PER_TABLE: usize = 16 << 20;
const TERMS_READ_AT_ONCE: u32 = 256;

impl Dictionary {
    /// Joins dictionaries that follow one another, with a [`HOLE`] for each term that is not `used`.
    pub(crate) fn with_holes(parts: &[&Self], is_used: impl Fn(u32) -> bool, scratch: Option<&Path>) -> Self {
        let end = parts.iter().map(|it| it.sequences.end).max().unwrap_or(0);
        // The holes of earlier purges are not listed.
        let (mut index, mut is_dying) =
            (SortedRunWriter::new(scratch), vec![0_u64; end.div_ceil(64) as usize]);
        Reader::new(parts.iter().flat_map(|part| part.whole_index())).for_each(
            Span::ALL,
            |entry| match entry.value().bits() as u32 {
                sequence if is_used(sequence) => index.push(entry),
                sequence => is_dying[sequence as usize / 64] |= 1 << (sequence % 64),
            },
        );
        let is_dying = |sequence: u32| is_dying[sequence as usize / 64] >> (sequence % 64) & 1 == 1;
        let mut whole = Self { text: Blocks::new(scratch), index: index.finish(), ..Self::default() };
        for part in parts.iter().filter(|part| !part.sequences.is_empty()) {
            let starts = Vec::from_iter(part.tables.iter().chain([part.text.len()]));
            for blocks in starts.windows(2).map(|it| it[0]..it[1]) {
                let sequences =
                    part.firsts.at(blocks.start)..part.firsts.get(blocks.end).unwrap_or(part.sequences.end);
                match sequences.clone().any(is_dying) {
                    true => whole.pack_again(part, sequences, &is_used),
                    false => whole.copy_table(part, blocks),
                }
            }
        }
        whole.sequences = whole.firsts.get(0).unwrap_or(0)..end;
        whole.text.shrink_to_fit();
        whole
    }

    /// Appends some `blocks` of another, the first of which is their table.
    fn copy_table(&mut self, other: &Self, blocks: Range<usize>) {
        let mut ahead = ReadAhead::default();
        self.tables.push(self.text.len());
        self.firsts.extend(other.firsts.iter_from(blocks.start).take(blocks.len()));
        blocks.for_each(|block| self.text.push(&other.text.get_next(block, &mut ahead)));
    }

    fn pack_again(&mut self, other: &Self, mut left: Range<u32>, is_used: impl Fn(u32) -> bool) {
        while !left.is_empty() {
            let (first, mut terms) = (left.start, Terms::default());
            while !left.is_empty()
                && left.start - first < TERMS_PER_TABLE
                && terms.text_bytes() < TEXT_BYTES_PER_TABLE
            {
                let wanted =
                    Vec::from_iter(left.by_ref().take(TERMS_READ_AT_ONCE as usize).map(|it| (it, 0)));
                other.visit(&wanted, usize::MAX, &mut |(sequence, _), text| {
                    terms.push(if is_used(sequence) { text } else { HOLE });
                });
            }
            let packed = Self::new(first, &Vec::from_iter(terms.iter()), true);
            self.copy_table(&packed, 0..packed.text.len());
        }
    }
}
