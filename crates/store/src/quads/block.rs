//! The format of a block of quads.
//!
//! A block is [columns](crate::columns) of numbers: the triples, their distinct *labels*, which are pairs of graph and stamp, and
//! each triple's position among those. So what one batch adds to one graph takes no more bits than its triples.

use hashbrown::HashMap;

use super::{Quad, Stamp};
use crate::columns::{ROWS_MAX, id, read_columns, read_entries, take, upper, write, write_entries};

pub(super) const BLOCK_QUADS: usize = ROWS_MAX;

/// Appends to `out` the block of 1 to [`BLOCK_QUADS`] quads.
pub(super) fn pack(quads: &[Quad], out: &mut Vec<u8>) {
    write_entries(&Vec::from_iter(quads.iter().map(|quad| quad.triple)), out);
    let label = |quad: &Quad| (quad.graph, quad.stamp.0);
    let (mut labels, mut known) = (Vec::new(), HashMap::with_capacity(16));
    let mut positions = Vec::with_capacity(quads.len());
    for same in quads.chunk_by(|a, b| label(a) == label(b)) {
        let position = *known.entry(label(&same[0])).or_insert_with_key(|&new| {
            labels.push(new);
            labels.len() as u32 - 1
        });
        positions.resize(positions.len() + same.len(), position);
    }
    out.push((labels.len() - 1) as u8);
    write(&labels, out, |(graph, _)| upper(*graph));
    write(&labels, out, |(graph, _)| graph.partition() as u32);
    write(&labels, out, |(_, stamp)| (stamp >> 32) as u32);
    write(&labels, out, |(_, stamp)| *stamp as u32);
    write(&positions, out, |position| *position);
}

/// Takes one block off the start of `bytes`, and appends its quads to `all`.
pub(super) fn unpack(bytes: &mut &[u8], all: &mut Vec<Quad>) -> Option<()> {
    let mut triples = Vec::with_capacity(BLOCK_QUADS);
    read_entries(bytes, &mut triples)?;
    let [labels] = take(bytes)?.map(|count| usize::from(count) + 1);
    let [graphs, graph_partitions, upper_stamps, lower_stamps] = read_columns(bytes, labels)?;
    let [positions] = read_columns(bytes, triples.len())?;
    all.extend(triples.iter().zip(&positions).map(|(triple, &position)| {
        let label = position as usize % BLOCK_QUADS;
        Quad {
            triple: triple.bare(),
            graph: id(graphs[label], graph_partitions[label]),
            stamp: Stamp(u64::from(upper_stamps[label]) << 32 | u64::from(lower_stamps[label])),
        }
    }));
    Some(())
}
