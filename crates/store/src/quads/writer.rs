//! Packs quads into a run.
//!
//! Nearly every quad's triple is also an asserted entry of the same segment. So a block of quads *borrows* its triples from a block of
//! entries if it can, and stores only their graphs and stamps. That is a matter of coding alone: any quads may go with any
//! entries, and read back as they were. See journal/borrowed-triples.md.

use std::{mem, ops::Range, path::Path, sync::Arc};

use super::{
    Quad, QuadReader, QuadRun,
    block::{BLOCK_QUADS, QuadPacker},
    graph_bit,
};
use crate::{Entry, Segment, SortedRun, blocks::Blocks, sorted_run::Lender};

const BLOCKS_BETWEEN_PAUSES: usize = 128;

impl QuadRun {
    /// The quads of `segments`, for the segment that stands in for them and has the entries `by_subject`.
    pub(crate) fn merged(
        segments: &[Arc<Segment>],
        by_subject: &SortedRun,
        scratch: Option<&Path>,
        pause: &dyn Fn(),
    ) -> Self {
        if segments.iter().all(|segment| segment.quads.bytes() == 0) {
            return Self::default();
        }
        let (mut quads, mut writer) = (QuadReader::of(segments), QuadWriter::new(scratch));
        for start in (0..by_subject.blocks.len()).step_by(BLOCKS_BETWEEN_PAUSES) {
            writer.borrow_from(&mut quads, by_subject, start..start + BLOCKS_BETWEEN_PAUSES);
            pause();
        }
        writer.copy(&mut quads);
        writer.finish()
    }
}

/// Packs a [`QuadRun`].
#[derive(Debug)]
pub struct QuadWriter {
    run: QuadRun,
    pending: Vec<Quad>,
    packer: QuadPacker,
    /// The block that is being made, with its graphs' bits and its latest time.
    packed: Vec<u8>,
    graph_bits: u64,
    latest: u64,
    last: Option<Quad>,
}

impl QuadWriter {
    /// With a `scratch` directory, the run is written to a nameless file there instead of to memory.
    pub fn new(scratch: Option<&Path>) -> Self {
        let run = QuadRun { blocks: Blocks::new(scratch), ..QuadRun::default() };
        let (pending, packer, packed) = Default::default();
        Self { run, pending, packer, packed, graph_bits: 0, latest: 0, last: None }
    }

    /// Appends a quad, which must come after all so far.
    #[inline]
    pub fn push(&mut self, quad: Quad) {
        self.pending.push(quad);
        if self.pending.len() == BLOCK_QUADS {
            self.write_pending();
        }
    }

    /// The same for many.
    pub fn extend(&mut self, mut quads: &[Quad]) {
        while let Some(filling) = quads.split_off(..BLOCK_QUADS - self.pending.len()) {
            self.pending.extend_from_slice(filling);
            self.write_pending();
        }
        self.pending.extend_from_slice(quads);
    }

    /// Appends all that is left of `quads`.
    pub fn copy(&mut self, quads: &mut QuadReader) {
        while let stretch @ [_, ..] = quads.stretch_before(Entry::END) {
            self.extend(stretch);
        }
    }

    /// Appends `quads` as far as the last asserted triple of `by_subject`, and borrows from those entries. The run can then be read
    /// only as part of a [`Segment`](crate::Segment) that has them.
    pub fn copy_beside(&mut self, quads: &mut QuadReader, by_subject: &SortedRun) {
        self.borrow_from(quads, by_subject, 0..by_subject.blocks.len());
    }

    fn borrow_from(&mut self, quads: &mut QuadReader, by_subject: &SortedRun, blocks: Range<usize>) {
        let (mut asserted, mut gathered, mut further) = Default::default();
        let mut lender = Lender::new(by_subject);
        for index in blocks {
            lender.open(index).asserted(&mut asserted);
            let Some(end) = asserted.last().map(|last| last.successor()) else { continue };
            self.gather(quads, &asserted, end, &mut gathered);
            let Some((&first, &last)) = gathered.first().zip(gathered.last()) else { continue };
            if find_further(&gathered, &asserted, &mut further) {
                self.write_pending();
                self.check_order(&gathered);
                let further = take_out(&mut gathered, &further);
                self.packer.pack_borrowing(&gathered, index as u32, &mut self.packed);
                self.note_labels(gathered.len());
                self.end_block(&further, first, last);
            } else {
                self.extend(&gathered);
            }
        }
    }

    /// The run of all that was appended.
    pub fn finish(mut self) -> QuadRun {
        self.write_pending();
        self.run.blocks.shrink_to_fit();
        self.run
    }

    /// Replaces `gathered` with the quads before `end`. If one block cannot hold them, the first are written plainly.
    fn gather(&mut self, quads: &mut QuadReader, asserted: &[Entry], end: Entry, gathered: &mut Vec<Quad>) {
        gathered.clear();
        while let stretch @ [_, ..] = quads.stretch_before(end) {
            gathered.extend_from_slice(stretch);
            while gathered.len() > asserted.len() + BLOCK_QUADS {
                self.extend(gathered.drain(..BLOCK_QUADS).as_slice());
            }
        }
    }

    fn write_pending(&mut self) {
        let mut pending = mem::take(&mut self.pending);
        if let Some((&first, &last)) = pending.first().zip(pending.last()) {
            self.check_order(&pending);
            self.end_block(&pending, first, last);
        }
        pending.clear();
        self.pending = pending;
    }

    fn check_order(&self, quads: &[Quad]) {
        let rises = |a: &Quad, b: &Quad| a.triple < b.triple || a.key() < b.key();
        assert!(
            self.last.is_none_or(|last| rises(&last, &quads[0])) && quads.is_sorted_by(rises),
            "a run must be sorted and free of duplicates"
        );
    }

    /// Counts so many `quads` that have just been packed.
    fn note_labels(&mut self, quads: usize) {
        self.run.len += quads as u64;
        for &(graph, stamp) in &self.packer.labels {
            self.graph_bits |= graph_bit(graph);
            self.latest = self.latest.max(stamp.time());
        }
    }

    /// Ends the block, which reaches from `first` to `last`, with some `plain` quads or none.
    fn end_block(&mut self, plain: &[Quad], first: Quad, last: Quad) {
        if !plain.is_empty() {
            self.packer.pack(plain, &mut self.packed);
            self.note_labels(plain.len());
        }
        self.run.firsts.push(first.triple);
        self.run.latest.push(mem::take(&mut self.latest));
        self.run.graph_bits.push(mem::take(&mut self.graph_bits));
        self.run.blocks.push(&self.packed);
        self.packed.clear();
        self.last = Some(last);
    }
}

/// Whether each of the `asserted` triples has one of the `quads`. If so, `further` gets the positions of the others.
fn find_further(quads: &[Quad], mut asserted: &[Entry], further: &mut Vec<usize>) -> bool {
    further.clear();
    for (position, quad) in quads.iter().enumerate() {
        match asserted {
            [next, rest @ ..] if *next == quad.triple => asserted = rest,
            _ => further.push(position),
        }
    }
    asserted.is_empty()
}

/// Removes the quads at some rising `positions`, and returns them.
fn take_out(quads: &mut Vec<Quad>, positions: &[usize]) -> Vec<Quad> {
    let taken = Vec::from_iter(positions.iter().map(|&position| quads[position]));
    for (earlier, &position) in positions.iter().enumerate() {
        let end = positions.get(earlier + 1).copied().unwrap_or(quads.len());
        quads.copy_within(position + 1..end, position - earlier);
    }
    quads.truncate(quads.len() - taken.len());
    taken
}
