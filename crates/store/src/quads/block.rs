//! The format of a block of quads.
//!
//! A block is [columns](crate::columns) of numbers. The distinct pairs of graph and change are listed once, so a block of one graph
//! spends no bits on them.

use super::{Quad, Stamp};
use crate::{
    Entry,
    columns::{ROWS_MAX, id, read_columns, take, upper, write},
};

pub(super) const BLOCK_QUADS: usize = ROWS_MAX;
/// Added to the step from one subject to the next, which may be backwards.
const STEP_BIAS: u32 = 1 << 30;

/// Appends the block of 1 to [`BLOCK_QUADS`] quads to `out`.
pub(super) fn pack(quads: &[Quad], out: &mut Vec<u8>) {
    let label = |quad: &Quad| (quad.graph, quad.stamp.0 as u32 % 4);
    let mut labels = Vec::from_iter(quads.chunk_by(|a, b| label(a) == label(b)).map(|same| label(&same[0])));
    labels.sort_unstable();
    labels.dedup();
    out.extend([quads.len(), labels.len()].map(|count| (count - 1) as u8));

    write(&labels, out, |(graph, _)| upper(*graph));
    write(&labels, out, |(graph, _)| graph.partition() as u32);
    write(&labels, out, |(_, change)| *change);
    // A column without bits is the same whatever its length.
    let rows = if labels.len() == 1 { &quads[..1] } else { quads };
    write(rows, out, |quad| labels.partition_point(|other| *other < label(quad)) as u32);
    write(quads, out, |quad| (quad.stamp.0 >> 32) as u32);
    write(quads, out, |quad| quad.stamp.0 as u32 >> 2);

    let mut subject = upper(quads[0].triple.key());
    out.extend(subject.to_le_bytes());
    write(quads, out, |quad| {
        let next = upper(quad.triple.key());
        STEP_BIAS + next - std::mem::replace(&mut subject, next)
    });
    write(quads, out, |quad| quad.triple.key().partition() as u32);
    write(quads, out, |quad| upper(quad.triple.predicate()));
    write(quads, out, |quad| quad.triple.predicate().partition() as u32);
    write(quads, out, |quad| upper(quad.triple.value()));
    write(quads, out, |quad| quad.triple.value().partition() as u32);
}

/// Takes one block off the start of `bytes`, and appends its quads to `all`.
pub(super) fn unpack(bytes: &mut &[u8], all: &mut Vec<Quad>) -> Option<()> {
    let [quads, labels] = take(bytes)?.map(|count| usize::from(count) + 1);
    let [graphs, graph_partitions, changes] = read_columns(bytes, labels)?;
    let [label_positions, upper_times, lower_times] = read_columns(bytes, quads)?;
    let mut subject = u32::from_le_bytes(take(bytes)?);
    let [steps, subject_partitions, predicates, predicate_partitions, objects, object_partitions] =
        read_columns(bytes, quads)?;
    all.extend((0..quads).map(|row| {
        let label = label_positions[row] as usize % BLOCK_QUADS;
        subject = subject.wrapping_add(steps[row]).wrapping_sub(STEP_BIAS);
        Quad {
            triple: Entry::new(
                id(predicates[row], predicate_partitions[row]),
                id(subject, subject_partitions[row]),
                id(objects[row], object_partitions[row]),
            ),
            graph: id(graphs[label], graph_partitions[label]),
            stamp: Stamp(
                u64::from(upper_times[row]) << 32 | u64::from(lower_times[row] << 2 | changes[label]),
            ),
        }
    }));
    Some(())
}
