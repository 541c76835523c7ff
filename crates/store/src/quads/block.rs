//! The format of a block of quads.
//!
//! A block is columns of numbers, each stored as its distance from the column's least, in as few bits as the largest
//! needs. An id takes two columns, its partition and the rest, since each varies far less than the whole. The distinct
//! pairs of graph and change are listed once, so a block of one graph spends no bits on them.

use super::{Quad, Stamp};
use crate::{Entry, Id, PARTITIONS_MAX};

pub(super) const BLOCK_QUADS: usize = 256;
const PARTITION_BITS: u32 = PARTITIONS_MAX.ilog2();
/// Added to the step from one subject to the next, which may be backwards.
const STEP_BIAS: u32 = 1 << 30;

/// How many bits fit in eight bytes, wherever in the first of them they start.
const WORD_BITS_MAX: u32 = 56;

type Column = [u32; BLOCK_QUADS];

fn upper(id: Id) -> u32 {
    (id.bits() >> PARTITION_BITS) as u32
}

fn id(upper: u32, partition: u32) -> Id {
    Id::from_bits(u64::from(upper) << PARTITION_BITS | u64::from(partition))
}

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

/// A column is its least number, its width, and the bits.
fn write<T>(rows: &[T], out: &mut Vec<u8>, mut number: impl FnMut(&T) -> u32) {
    let mut column: Column = [0; BLOCK_QUADS];
    let column = &mut column[..rows.len()];
    column.iter_mut().zip(rows).for_each(|(place, row)| *place = number(row));
    let (least, most) = column.iter().fold((u32::MAX, 0), |(least, most), &it| (it.min(least), it.max(most)));
    let width = u32::BITS - (most - least).leading_zeros();
    out.extend(least.to_le_bytes());
    out.push(width as u8);
    if width == 0 {
        return;
    }
    // Bits are written a whole word at a time, and the next word overwrites all that were not needed.
    let (mut at, end) = (out.len(), out.len() + (rows.len() * width as usize).div_ceil(8));
    out.resize(end + 8, 0);
    let (out_bytes, mut word, mut filled) = (&mut out[..], 0_u64, 0);
    for numbers in column.chunks((WORD_BITS_MAX / width) as usize) {
        word |= numbers.iter().rfold(0, |bits, number| bits << width | u64::from(number - least)) << filled;
        filled += width * numbers.len() as u32;
        out_bytes[at..at + 8].copy_from_slice(&word.to_le_bytes());
        at += filled as usize / 8;
        word >>= filled & !7;
        filled %= 8;
    }
    out.truncate(end);
}

fn read_columns<const N: usize>(bytes: &mut &[u8], rows: usize) -> Option<[Column; N]> {
    let (mut columns, mut padded) = ([[0; BLOCK_QUADS]; N], [0; size_of::<Column>() + 8]);
    for column in &mut columns {
        let (least, [width]) = (u32::from_le_bytes(take(bytes)?), take(bytes)?.map(usize::from));
        let bits = bytes.split_off(..(rows * width).div_ceil(8)).filter(|_| width <= 32)?;
        padded[..bits.len()].copy_from_slice(bits);
        column.fill(least);
        for (row, number) in column[..if width == 0 { 0 } else { rows }].iter_mut().enumerate() {
            let word = u64::from_le_bytes(*padded[row * width / 8..].first_chunk()?) >> (row * width % 8);
            *number = least.wrapping_add((word & ((1 << width) - 1)) as u32);
        }
    }
    Some(columns)
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}
