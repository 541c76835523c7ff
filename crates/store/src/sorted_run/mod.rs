//! Sorted entries, packed so that any one can be found by unpacking only a few of its neighbours.

mod asserted;
pub(crate) mod births;
mod block;
mod cursor;
mod format_9;
mod merge;
mod scan;
mod writer;

use std::{io, path::Path};

pub(crate) use self::{
    asserted::Lender,
    cursor::{Cursor, Hit},
    scan::Scan,
};
pub use self::{block::gallop, writer::SortedRunWriter};
use self::{
    block::{Block, BlockHeader},
    format_9::RecordsHeader,
};
use crate::{
    Entry, Error, Id, Table,
    blocks::{Blocks, ReadAhead},
    contents::{Contents, SectionWriter},
    table::Finger,
};

/// Entries in rising order, one at most for each triple.
#[derive(Clone, Debug, Default)]
pub struct SortedRun {
    /// The first entry of each block, without flags.
    firsts: Table<Entry>,
    headers: Headers,
    entries: u64,
    amendments: u64,
    /// Whether its blocks end with [`births`].
    has_births: bool,
    pub(crate) blocks: Blocks,
    /// If the run came from a file that has them.
    pub(crate) predicate_sizes: Option<Table<(Id, u64)>>,
}

/// One for each block, of a type that depends on how the blocks are coded.
#[derive(Clone, Debug)]
enum Headers {
    Columns(Table<BlockHeader>),
    Records(Table<RecordsHeader>),
}

impl Default for Headers {
    fn default() -> Self {
        Self::Columns(Table::default())
    }
}

impl Headers {
    #[inline]
    fn at(&self, finger: &mut Finger<BlockHeader>, index: usize) -> BlockHeader {
        match self {
            Self::Columns(headers) => headers.at_with(finger, index),
            Self::Records(headers) => headers.at(index).summary(),
        }
    }

    fn len(&self) -> usize {
        match self {
            Self::Columns(headers) => headers.len(),
            Self::Records(headers) => headers.len(),
        }
    }
}

impl SortedRun {
    pub(crate) fn list_in(&self, out: &mut SectionWriter) -> io::Result<()> {
        out.coding(matches!(self.headers, Headers::Columns(_)).into());
        out.table(&self.firsts)?;
        match &self.headers {
            Headers::Columns(headers) => out.table(headers)?,
            Headers::Records(headers) => out.table(headers)?,
        }
        out.value(&(self.entries, self.amendments, self.has_births));
        out.blocks(&self.blocks)
    }

    pub(crate) fn listed_in(contents: &mut impl Contents) -> Option<Self> {
        let coding = contents.coding(1)?;
        Some(Self {
            firsts: contents.table(|firsts| firsts.is_sorted_by(|a, b| a < b))?,
            headers: match coding {
                0 => Headers::Records(contents.table(|it| it.iter().all(RecordsHeader::is_sound))?),
                _ => Headers::Columns(contents.table(|it| it.iter().all(BlockHeader::is_sound))?),
            },
            entries: contents.value()?,
            amendments: contents.value()?,
            has_births: contents.value()?,
            blocks: contents.blocks()?,
            predicate_sizes: None,
        })
    }

    /// The number of entries, live or not.
    pub fn len(&self) -> u64 {
        self.entries
    }

    /// How many of them override a live entry of an older run.
    pub fn amendments(&self) -> u64 {
        self.amendments
    }

    /// Whether there is no entry.
    pub fn is_empty(&self) -> bool {
        self.entries == 0
    }

    /// How much [`SortedRun::spill`] would free.
    pub fn memory_bytes(&self) -> u64 {
        self.blocks.memory_bytes()
    }

    /// Moves the entries out of memory, to a nameless file in `directory`.
    pub fn spill(&mut self, directory: &Path) -> Result<(), Error> {
        self.blocks.spill(directory)
    }

    /// The run of `entries`, which must be sorted and hold one at most for each triple.
    pub fn of_sorted(entries: &[Entry]) -> Self {
        let mut writer = SortedRunWriter::with_capacity(entries.len());
        writer.extend(entries);
        writer.finish()
    }

    /// Each predicate and its number of entries, live or not. Reads no block.
    pub fn predicate_sizes(&self) -> impl Iterator<Item = (Id, u64)> {
        let stored = self.predicate_sizes.iter().flat_map(Table::iter);
        let start = if self.predicate_sizes.is_some() { self.firsts.len() } else { 0 };
        let mut blocks = self.block_sizes(start).peekable();
        stored.chain(std::iter::from_fn(move || {
            let (predicate, first) = blocks.next()?;
            let others = std::iter::from_fn(|| blocks.next_if(|it| it.0 == predicate));
            Some((predicate, first + others.map(|it| it.1).sum::<u64>()))
        }))
    }

    /// The predicate and the number of entries of each block from `start` on.
    fn block_sizes(&self, start: usize) -> impl Iterator<Item = (Id, u64)> {
        let (blocks, mut finger) = (self.firsts.iter_from(start).zip(start..), Finger::default());
        blocks.map(move |(first, index)| {
            (first.predicate(), self.headers.at(&mut finger, index).entries.into())
        })
    }

    /// Passes over `skip` entries of `predicate`, and then appends every `stride`th to `sample`, each in a `clump` of so many that
    /// are spread over its block. Leaves in `skip` how many to pass over in the next run.
    pub fn sample(
        &self,
        predicate: Id,
        (stride, clump): (u64, u64),
        skip: &mut u64,
        sample: &mut Vec<Entry>,
    ) {
        let start = self.firsts.partition_point(|first| first.predicate() < predicate);
        let (mut block, mut ahead) = (Block::default(), ReadAhead::default());
        for (index, (_, entries)) in (start..).zip(self.block_sizes(start).take_while(|it| it.0 == predicate))
        {
            if *skip < entries {
                block.open(self, index, &mut ahead);
            }
            while *skip < entries {
                let rows = (0..clump).map(|part| (*skip + part * entries / clump) % entries);
                sample.extend(rows.map(|row| block.entry(row as usize)));
                *skip += stride;
            }
            *skip -= entries;
        }
    }

    pub(crate) fn last_predicate(&self) -> Option<Id> {
        self.firsts.last().map(|first| first.predicate())
    }

    pub(crate) fn amends_any(&self) -> bool {
        self.amendments > 0
    }

    pub(crate) fn is_consistent(&self) -> bool {
        self.firsts.len() == self.blocks.len() && self.headers.len() == self.blocks.len()
    }
}

impl FromIterator<Entry> for SortedRun {
    fn from_iter<I: IntoIterator<Item = Entry>>(entries: I) -> Self {
        let mut writer = SortedRunWriter::default();
        entries.into_iter().for_each(|entry| writer.push(entry));
        writer.finish()
    }
}
