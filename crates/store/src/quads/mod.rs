//! Which graphs hold each asserted triple, and which batches said so.
//!
//! Quads are sorted by their triple, their graph and their time, so the graphs of one triple lie together however many
//! graphs there are. A graph holds a triple if the latest change to it was an addition, leaving aside the batches that
//! are *forgotten*, such as withdrawn ones. Sorted runs of quads are used both in segments and for sorting the changes
//! that are being loaded.

mod block;
mod format_9;
mod reader;

use std::{io, path::Path};

use self::block::{BLOCK_QUADS, QuadPacker, QuadUnpacker};
pub use self::reader::QuadReader;
use crate::{
    Entry, Error, Id, Table,
    blocks::Blocks,
    contents::{Contents, SectionWriter},
};

/// Says that a triple was added to a graph, or deleted there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Quad {
    /// By subject, without flags, and in the terms in which it was written.
    pub triple: Entry,
    /// The id of the graph's IRI, or [`Id::UNNAMED_GRAPH`].
    pub graph: Id,
    /// What was done, and when.
    pub stamp: Stamp,
}

/// What was done to a triple in a graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// It was deleted.
    Deleted,
    /// It was added.
    Added,
    /// Nothing, whatever an older run says about that time. This is how a batch is withdrawn.
    Forgotten,
    /// It is to be deleted from every graph. No segment has this: it is stored as a deletion from each.
    DeletedEverywhere,
}

/// A change and its time, which in a segment is the sequence number of its batch. Later ones sort after earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp(u64);

impl Stamp {
    /// `time` has at most 62 bits.
    #[inline]
    pub const fn new(time: u64, change: Change) -> Self {
        Self(time << 2 | change as u64)
    }

    /// When the change was made.
    #[inline]
    pub fn time(self) -> u64 {
        self.0 >> 2
    }

    /// What it was.
    #[inline]
    pub fn change(self) -> Change {
        match self.0 % 4 {
            0 => Change::Deleted,
            1 => Change::Added,
            2 => Change::Forgotten,
            _ => Change::DeletedEverywhere,
        }
    }
}

impl Quad {
    /// A run has one quad at most for each of these.
    #[inline]
    pub fn key(&self) -> (Entry, Id, u64) {
        (self.triple, self.graph, self.stamp.time())
    }

    /// Records that `subject` is one of the [`Layout::input_hubs`](crate::Layout::input_hubs), for a closure that is computed anew from
    /// these quads. It lies beyond [`Span::ALL`](crate::Span::ALL), where no other reader looks.
    pub fn of_input_hub(subject: Id) -> Self {
        let triple = Entry::new(Id::MAX, subject, Id::MIN);
        Self { triple, graph: Id::UNNAMED_GRAPH, stamp: Stamp::new(0, Change::Added) }
    }

    /// Quads as a message. They pack best if those of each predicate come together, and in order.
    pub fn pack(quads: &[Self]) -> Vec<u8> {
        let (mut bytes, mut packer) = (Vec::with_capacity(8 * quads.len()), QuadPacker::default());
        quads.chunks(BLOCK_QUADS).for_each(|quads| packer.pack(quads, &mut bytes));
        bytes.shrink_to_fit();
        bytes
    }

    /// Hands over what [`Quad::pack`] wrote, a block at a time, unless the bytes are plainly something else.
    pub fn unpack(mut bytes: &[u8], mut take: impl FnMut(&[Self])) -> Option<()> {
        let (mut block, mut unpacker) = (Vec::new(), QuadUnpacker::default());
        while !bytes.is_empty() {
            block.clear();
            unpacker.unpack(&mut bytes, &mut block)?;
            take(&block);
        }
        Some(())
    }
}

/// Quads in rising order, one at most for each triple, graph and time.
#[derive(Clone, Debug, Default)]
pub struct QuadRun {
    /// The first triple of each block.
    firsts: Table<Entry>,
    /// The [`graph_bit`]s of each block's graphs.
    graph_bits: Table<u64>,
    /// The latest time in each block.
    latest: Table<u64>,
    pub(crate) blocks: Blocks,
    /// Whether the blocks are coded as in [`format_9`].
    is_old: bool,
}

/// Lets a search for a few graphs pass over most of the blocks that have none of them.
fn graph_bit(graph: Id) -> u64 {
    1 << (graph.bits().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 58)
}

impl QuadRun {
    pub(crate) fn list_in(&self, out: &mut SectionWriter) -> io::Result<()> {
        out.coding((!self.is_old).into());
        out.table(&self.firsts)?;
        out.table(&self.graph_bits)?;
        out.table(&self.latest)?;
        out.blocks(&self.blocks)
    }

    pub(crate) fn listed_in(contents: &mut impl Contents) -> Option<Self> {
        Some(Self {
            is_old: contents.coding(1)? == 0,
            firsts: contents.table(<[_]>::is_sorted)?,
            graph_bits: contents.table(|_| true)?,
            latest: contents.table(|_| true)?,
            blocks: contents.blocks()?,
        })
    }

    /// How many quads its blocks have room for. All but the last are full.
    pub fn len_at_most(&self) -> u64 {
        (self.firsts.len() * if self.is_old { format_9::BLOCK_QUADS } else { BLOCK_QUADS }) as u64
    }

    /// The run of `quads`, which must be in order. With a `scratch` directory, it is written to a nameless file there.
    pub fn of_sorted(quads: impl IntoIterator<Item = Quad>, scratch: Option<&Path>) -> Self {
        let mut writer = QuadWriter::new(scratch);
        quads.into_iter().for_each(|quad| writer.push(quad));
        writer.finish()
    }

    /// Its size.
    pub fn bytes(&self) -> u64 {
        self.blocks.bytes()
    }

    /// How much [`QuadRun::spill`] would free.
    pub fn memory_bytes(&self) -> u64 {
        self.blocks.memory_bytes()
    }

    /// Moves the quads out of memory, to a nameless file in `directory`.
    pub fn spill(&mut self, directory: &Path) -> Result<(), Error> {
        self.blocks.spill(directory)
    }

    pub(crate) fn is_consistent(&self) -> bool {
        self.firsts.len() == self.blocks.len()
            && self.graph_bits.len() == self.blocks.len()
            && self.latest.len() == self.blocks.len()
    }
}

/// Packs a [`QuadRun`].
#[derive(Debug)]
pub struct QuadWriter {
    run: QuadRun,
    pending: Vec<Quad>,
    packer: QuadPacker,
    packed: Vec<u8>,
    last: Option<(Entry, Id, u64)>,
}

impl QuadWriter {
    /// With a `scratch` directory, the run is written to a nameless file there instead of to memory.
    pub fn new(scratch: Option<&Path>) -> Self {
        let run = QuadRun { blocks: Blocks::new(scratch), ..QuadRun::default() };
        Self { run, pending: Vec::new(), packer: QuadPacker::default(), packed: Vec::new(), last: None }
    }

    /// Appends a quad, which must come after all so far.
    #[inline]
    pub fn push(&mut self, quad: Quad) {
        let key = Some(quad.key());
        assert!(self.last < key, "a run must be sorted and free of duplicates");
        self.last = key;
        self.pending.push(quad);
        if self.pending.len() == BLOCK_QUADS {
            self.write_pending();
        }
    }

    /// The run of all that was pushed.
    pub fn finish(mut self) -> QuadRun {
        self.write_pending();
        self.run.blocks.shrink_to_fit();
        self.run
    }

    fn write_pending(&mut self) {
        let Some(first) = self.pending.first() else { return };
        self.packed.clear();
        self.packer.pack(&self.pending, &mut self.packed);
        self.run.firsts.push(first.triple);
        let labels = &self.packer.labels;
        self.run.latest.push(labels.iter().map(|(_, stamp)| stamp.time()).fold(0, u64::max));
        self.run.graph_bits.push(labels.iter().fold(0, |bits, &(graph, _)| bits | graph_bit(graph)));
        self.pending.clear();
        self.run.blocks.push(&self.packed);
    }
}
