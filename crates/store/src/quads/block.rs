//! The format of a block of quads.
//!
//! A block is [columns](crate::columns): the distinct *labels*, which are pairs of graph and stamp, and each quad's position
//! among those. Then come the triples, as a message of entries. So what one batch adds to one graph takes no more bits than its
//! triples.
//!
//! A block that [borrows](super::writer) begins with two zero bytes and the number of a block of entries. Its labels are for the asserted
//! entries of that block, and no triples follow them. A plain block of further quads may come after it.

use hashbrown::HashMap;

use super::{Quad, Stamp};
use crate::{
    Entry, Id, Tuples,
    columns::{Column, Numbers, Packer, ROWS_MAX, id_of, number_of, read_entries, take_count},
    gallop,
    sorted_run::Lender,
};

pub(super) const BLOCK_QUADS: usize = ROWS_MAX;
/// No number of quads looks like this.
const BORROWS: [u8; 2] = [0; 2];

/// Room to pack blocks in.
#[derive(Debug, Default)]
pub(super) struct QuadPacker {
    packer: Packer,
    triples: Vec<Entry>,
    /// Those that were packed last.
    pub labels: Vec<(Id, Stamp)>,
    known: HashMap<(Id, Stamp), u64>,
    positions: Vec<u64>,
}

impl QuadPacker {
    /// Appends to `out` the block of 1 to [`BLOCK_QUADS`] quads.
    pub fn pack(&mut self, quads: &[Quad], out: &mut Vec<u8>) {
        self.pack_labels(quads, out);
        self.triples.clear();
        self.triples.extend(quads.iter().map(|quad| quad.triple));
        self.packer.blocks(&self.triples, out);
    }

    /// The same for one quad of each asserted entry in the `lender`, which is the number of their block.
    pub fn pack_borrowing(&mut self, quads: &[Quad], lender: u32, out: &mut Vec<u8>) {
        out.extend(BORROWS.into_iter().chain(lender.to_le_bytes()));
        self.pack_labels(quads, out);
    }

    /// Appends the blocks of `triples` that all have the label of the quad `like`.
    pub fn pack_alike(&mut self, triples: &mut Tuples, like: Quad, out: &mut Vec<u8>) {
        // With one label, nothing but the count depends on how many quads there are.
        let mut labels = Vec::new();
        self.pack_labels(&[like], &mut labels);
        triples.pack_into(out, |quads, out| {
            labels[..size_of::<u16>()].copy_from_slice(&(quads as u16).to_le_bytes());
            out.extend_from_slice(&labels);
        });
    }

    fn pack_labels(&mut self, quads: &[Quad], out: &mut Vec<u8>) {
        let Self { packer, labels, known, positions, .. } = self;
        let label = |quad: &Quad| (quad.graph, quad.stamp);
        labels.clear();
        known.clear();
        positions.clear();
        for same in quads.chunk_by(|a, b| label(a) == label(b)) {
            let position = *known.entry(label(&same[0])).or_insert_with_key(|&new| {
                labels.push(new);
                labels.len() as u64 - 1
            });
            positions.resize(positions.len() + same.len(), position);
        }
        out.extend([quads.len(), labels.len()].map(|count| (count as u16).to_le_bytes()).as_flattened());
        packer.column(labels, Numbers::Any, out, |(graph, _)| number_of(*graph));
        packer.column(labels, Numbers::Any, out, |(_, stamp)| stamp.0 >> 32);
        packer.column(labels, Numbers::Any, out, |(_, stamp)| (stamp.0 as u32).into());
        packer.column(positions, Numbers::Rising, out, |position| *position);
    }
}

/// Room to unpack blocks in.
#[derive(Debug, Default)]
pub(super) struct QuadUnpacker {
    triples: Vec<Entry>,
    columns: [Vec<u64>; 4],
}

impl QuadUnpacker {
    /// Takes one plain block off the start of `bytes`, and appends its quads to `all`.
    pub fn unpack(&mut self, bytes: &mut &[u8], all: &mut Vec<Quad>) -> Option<()> {
        let quads = self.take_labels(bytes)?;
        self.triples.clear();
        self.triples.reserve(quads);
        while self.triples.len() < quads {
            read_entries(bytes, &mut self.triples)?;
        }
        self.append_to(all);
        Some(())
    }

    /// Replaces `all` with the quads of a run's block, which may borrow from `entries`.
    pub fn unpack_stored(
        &mut self,
        mut bytes: &[u8],
        entries: Option<&mut Lender>,
        all: &mut Vec<Quad>,
    ) -> Option<()> {
        all.clear();
        let Some(rest) = bytes.strip_prefix(&BORROWS) else { return self.unpack(&mut bytes, all) };
        let (lender, mut rest) = rest.split_first_chunk()?;
        entries?.open(u32::from_le_bytes(*lender) as usize).asserted(&mut self.triples);
        (self.take_labels(&mut rest)? == self.triples.len()).then_some(())?;
        self.append_to(all);
        if !rest.is_empty() {
            self.unpack(&mut rest, all)?;
            let further = all.split_off(all.len() - self.columns[3].len());
            merge_into(all, &further);
        }
        Some(())
    }

    /// If all quads of a run's block are borrowed, unpacks only their labels, and returns the number of the block that lends.
    pub fn unpack_labels(&mut self, bytes: &[u8]) -> Option<usize> {
        let (lender, mut rest) = bytes.strip_prefix(&BORROWS)?.split_first_chunk()?;
        self.take_labels(&mut rest)?;
        rest.is_empty().then_some(u32::from_le_bytes(*lender) as usize)
    }

    /// The quad of that block which has this `triple`, and is at this `position`.
    pub fn labelled(&self, triple: Entry, position: impl FnOnce() -> usize) -> Option<Quad> {
        let label = if self.columns[0].len() == 1 { 0 } else { *self.columns[3].get(position())? };
        Some(self.quad(triple, label))
    }

    #[inline]
    fn quad(&self, triple: Entry, label: u64) -> Quad {
        let [graphs, upper_stamps, lower_stamps, _] = &self.columns;
        let label = (label as usize).min(graphs.len() - 1);
        let stamp = Stamp(upper_stamps[label] << 32 | lower_stamps[label]);
        Quad { triple: triple.bare(), graph: id_of(graphs[label]), stamp }
    }

    /// Returns the number of quads.
    fn take_labels(&mut self, bytes: &mut &[u8]) -> Option<usize> {
        let (quads, labels) = (take_count(bytes)?, take_count(bytes)?);
        for (column, rows) in self.columns.iter_mut().zip([labels, labels, labels, quads]) {
            Column::take(bytes, rows, column)?;
        }
        Some(quads)
    }

    fn append_to(&self, all: &mut Vec<Quad>) {
        let [graphs, .., positions] = &self.columns;
        if graphs.len() == 1 {
            let only = self.quad(Entry::default(), 0);
            return all
                .extend(self.triples[..positions.len()].iter().map(|it| Quad { triple: it.bare(), ..only }));
        }
        all.extend(self.triples.iter().zip(positions).map(|(&triple, &label)| self.quad(triple, label)));
    }
}

/// Both lists are sorted, and the `further` quads are usually few.
fn merge_into(all: &mut Vec<Quad>, further: &[Quad]) {
    let mut end = all.len();
    all.extend_from_slice(further);
    for (earlier, quad) in further.iter().enumerate().rev() {
        let start = end - gallop(0, end, |back| all[end - 1 - back] > *quad);
        all.copy_within(start..end, start + earlier + 1);
        (all[start + earlier], end) = (*quad, start);
    }
}
