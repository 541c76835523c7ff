//! The asserted triples of single blocks, which [quads borrow](crate::quads).

use super::{SortedRun, block::Block};
use crate::{Entry, Flags, blocks::ReadAhead};

/// Reads one block of a run at a time.
#[derive(Debug)]
pub(crate) struct Lender<'a> {
    run: &'a SortedRun,
    ahead: ReadAhead,
    block: Block<'a>,
    index: Option<usize>,
    values: Vec<u64>,
}

impl<'a> Lender<'a> {
    pub fn new(run: &'a SortedRun) -> Self {
        Self { run, ahead: ReadAhead::default(), block: Block::default(), index: None, values: Vec::new() }
    }

    /// Goes to the block at `index`. One that has no asserted entry seems empty.
    pub fn open(&mut self, index: usize) -> &mut Self {
        if self.index.replace(index) != Some(index) {
            self.block.close();
            if index < self.run.blocks.len()
                && self.run.headers.at(&mut self.block.headers, index).possible_flags.has(Flags::ASSERTED)
            {
                self.block.open(self.run, index, &mut self.ahead);
            }
        }
        self
    }

    /// Replaces `triples` with the block's bare entries that are [`Flags::ASSERTED`].
    pub fn asserted(&self, triples: &mut Vec<Entry>) {
        triples.clear();
        if self.block.entries > 0 {
            self.block.unpack_into(0, triples);
        }
        // Free of branches, which could not be predicted.
        let mut kept = 0;
        for position in 0..triples.len() {
            let entry = triples[position];
            triples[kept] = entry.bare();
            kept += usize::from(entry.flags().has(Flags::ASSERTED));
        }
        triples.truncate(kept);
    }

    /// The block's first entry at or after the bare `triple`, which is not before the block, with its row.
    pub fn first_from(&mut self, triple: Entry) -> Option<(Entry, usize)> {
        let row = self.block.find(0, triple);
        (row < self.block.entries).then(|| (self.block.entry(row), row))
    }

    /// How many of the entries before `row` are asserted.
    pub fn asserted_before(&mut self, row: usize) -> usize {
        self.block.unpack_values(&mut self.values);
        self.values[..row].iter().filter(|&&value| Flags::of_word(value).has(Flags::ASSERTED)).count()
    }
}
