//! The format of a block of quads.
//!
//! A block is [columns](crate::columns): the distinct *labels*, which are pairs of graph and stamp, and each quad's position
//! among those. Then come the triples, as a message of entries. So what one batch adds to one graph takes no more bits than its
//! triples.

use hashbrown::HashMap;

use super::{Quad, Stamp};
use crate::{
    Entry, Id,
    columns::{Column, Numbers, Packer, ROWS_MAX, id_of, number_of, read_entries, take_count},
};

pub(super) const BLOCK_QUADS: usize = ROWS_MAX;

/// Room to pack blocks in.
#[derive(Debug, Default)]
pub(super) struct QuadPacker {
    packer: Packer,
    triples: Vec<Entry>,
    /// Those of the last block.
    pub labels: Vec<(Id, Stamp)>,
    known: HashMap<(Id, Stamp), u64>,
    positions: Vec<u64>,
}

impl QuadPacker {
    /// Appends to `out` the block of 1 to [`BLOCK_QUADS`] quads.
    pub fn pack(&mut self, quads: &[Quad], out: &mut Vec<u8>) {
        let Self { packer, triples, labels, known, positions } = self;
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
        triples.clear();
        triples.extend(quads.iter().map(|quad| quad.triple));
        packer.blocks(triples, out);
    }
}

/// Room to unpack blocks in.
#[derive(Debug, Default)]
pub(super) struct QuadUnpacker {
    triples: Vec<Entry>,
    columns: [Vec<u64>; 4],
}

impl QuadUnpacker {
    /// Takes one block off the start of `bytes`, and appends its quads to `all`.
    pub fn unpack(&mut self, bytes: &mut &[u8], all: &mut Vec<Quad>) -> Option<()> {
        let (quads, labels) = (take_count(bytes)?, take_count(bytes)?);
        for (column, rows) in self.columns.iter_mut().zip([labels, labels, labels, quads]) {
            Column::take(bytes, rows, column)?;
        }
        self.triples.clear();
        self.triples.reserve(quads);
        while self.triples.len() < quads {
            read_entries(bytes, &mut self.triples)?;
        }
        let [graphs, upper_stamps, lower_stamps, positions] = self.columns.each_ref().map(Vec::as_slice);
        all.extend(self.triples.iter().zip(positions).map(|(triple, &position)| {
            let label = (position as usize).min(labels - 1);
            let stamp = Stamp(upper_stamps[label] << 32 | lower_stamps[label]);
            Quad { triple: triple.bare(), graph: id_of(graphs[label]), stamp }
        }));
        Some(())
    }
}
