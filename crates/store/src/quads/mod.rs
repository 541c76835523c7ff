//! Which graphs hold each asserted triple, and which batches said so.
//!
//! Quads are sorted by their triple, their graph and their time, so the graphs of one triple lie together however many
//! graphs there are. A graph holds a triple if the latest change to it was an addition, leaving aside the batches that
//! are *forgotten*, such as withdrawn ones. Sorted runs of quads are used both in segments and for sorting the changes
//! that are being loaded.

mod block;
mod ended;
mod format_9;
mod reader;
mod writer;

use std::{io, path::Path};

use self::block::{BLOCK_QUADS, QuadPacker, QuadUnpacker};
pub use self::{ended::Endings, reader::QuadReader, writer::QuadWriter};
use crate::{
    Entry, Error, Id, SortedRun, Table, Tuples,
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

/// What a batch has said of a triple in a graph. The [`Change`] beside it is what came of that: beneath an edit, a release changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// An edit has added or masked it.
    Edit,
    /// Its edits have ended, and the change says whether a source supplies it.
    Reset,
    /// A source supplies it.
    Supply,
    /// A source no longer does.
    Retraction,
}

/// Marks a time that has a [`Cause`]. Up to data format 15, a time was a bare sequence number.
const HAS_CAUSE: u64 = 1 << 61;

/// A change and its time, which in a segment stands for its batch and its [`Cause`]. Later ones sort after earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Stamp(u64);

impl Stamp {
    /// `time` has at most 62 bits.
    #[inline]
    pub const fn new(time: u64, change: Change) -> Self {
        Self(time << 2 | change as u64)
    }

    /// That of the batch with this `sequence` number, of at most 59 bits, after which the graph holds the triple or not.
    #[inline]
    pub fn of_batch(sequence: u64, cause: Cause, is_held: bool) -> Self {
        Self::new(
            HAS_CAUSE | sequence << 2 | cause as u64,
            if is_held { Change::Added } else { Change::Deleted },
        )
    }

    /// The times that the stamps of the batches with these `sequences` may have, in order if those are.
    pub fn times_of(sequences: &[u64]) -> Vec<u64> {
        let with_causes =
            sequences.iter().flat_map(|it| (0..4).map(move |cause| HAS_CAUSE | it << 2 | cause));
        sequences.iter().copied().chain(with_causes).collect()
    }

    /// The sequence number of its batch.
    #[inline]
    pub fn sequence(self) -> u64 {
        self.time().checked_sub(HAS_CAUSE).map_or(self.time(), |time| time >> 2)
    }

    /// What its batch has said.
    #[inline]
    pub fn cause(self) -> Cause {
        match self.time() & (HAS_CAUSE | 3) {
            HAS_CAUSE => Cause::Edit,
            time if time == HAS_CAUSE | Cause::Supply as u64 => Cause::Supply,
            time if time == HAS_CAUSE | Cause::Retraction as u64 => Cause::Retraction,
            _ => Cause::Reset,
        }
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
    pub fn pack(mut quads: impl ExactSizeIterator<Item = Self>) -> Vec<u8> {
        let (mut bytes, mut packer) = (Vec::with_capacity(4 * quads.len()), QuadPacker::default());
        let mut block = Vec::new();
        while quads.len() > 0 {
            block.clear();
            block.extend(quads.by_ref().take(BLOCK_QUADS));
            packer.pack(&block, &mut bytes);
        }
        bytes.shrink_to_fit();
        bytes
    }

    /// Appends to such a message the quads of some bare `triples` that have one graph and stamp. Drops the repeats among them.
    pub fn pack_alike(triples: &mut Tuples, (graph, stamp): (Id, Stamp), message: &mut Vec<u8>) {
        QuadPacker::default().pack_alike(triples, Self { triple: Entry::default(), graph, stamp }, message);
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
    /// How many quads it has. For a run in an earlier coding, it is how many its blocks have room for.
    len: u64,
    /// The entries that it borrows from, once it has been [parted](crate::Segment::terms_and_quads) from their segment.
    pub(crate) lender: Option<SortedRun>,
}

/// Lets a search for a few graphs pass over most of the blocks that have none of them.
fn graph_bit(graph: Id) -> u64 {
    1 << (graph.bits().wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 58)
}

impl QuadRun {
    pub(crate) fn list_in(&self, out: &mut SectionWriter) -> io::Result<()> {
        assert!(self.lender.is_none(), "quads are saved only with the entries that they borrow from");
        out.coding(if self.is_old { 0 } else { 2 });
        out.table(&self.firsts)?;
        out.table(&self.graph_bits)?;
        out.table(&self.latest)?;
        if !self.is_old {
            out.value(&self.len);
        }
        out.blocks(&self.blocks)
    }

    pub(crate) fn listed_in(contents: &mut impl Contents) -> Option<Self> {
        let (coding, firsts) = (contents.coding(2)?, contents.table(<[_]>::is_sorted)?);
        Some(Self {
            is_old: coding == 0,
            graph_bits: contents.table(|_| true)?,
            latest: contents.table(|_| true)?,
            len: match coding {
                0 => (firsts.len() * format_9::BLOCK_QUADS) as u64,
                1 => (firsts.len() * BLOCK_QUADS) as u64,
                _ => contents.value()?,
            },
            blocks: contents.blocks()?,
            firsts,
            lender: None,
        })
    }

    /// How many quads it has, or up to a block more.
    pub fn len_at_most(&self) -> u64 {
        self.len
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
