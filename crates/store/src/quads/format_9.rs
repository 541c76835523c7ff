//! Reads the blocks of quads that segments of format 9 have. Nothing writes them any more.
//!
//! A block has up to 256 quads, in columns. A column is its least number, a width, and each number's distance from that least.
//! An id takes two columns: its partition, and the rest.

use super::{Quad, Stamp};
use crate::{Entry, Id, PARTITIONS_MAX, TERMS_MAX, columns::read_one};

pub(super) const BLOCK_QUADS: usize = 256;

/// Appends the quads of a block to `all`.
pub(super) fn unpack(bytes: &mut &[u8], all: &mut Vec<Quad>) -> Option<()> {
    let id = |upper: u32, partition: u32| {
        Id::from_bits(u64::from(upper) << PARTITIONS_MAX.ilog2() | u64::from(partition))
    };
    let count = |bytes: &mut &[u8]| Some(usize::from(*bytes.split_off_first()?) + 1);
    let (rows, groups) = (count(bytes)?, count(bytes)?);
    let [sizes, predicates, predicate_partitions, first_keys] = columns(bytes, groups)?;
    let [steps, key_partitions, kinds, sequences, value_partitions, _flags] = columns(bytes, rows)?;
    let labels = count(bytes)?;
    let [graphs, graph_partitions, upper_stamps, lower_stamps] = columns(bytes, labels)?;
    let [positions] = columns(bytes, rows)?;
    let mut left = 0..rows;
    for group in 0..groups {
        let (predicate, mut key) = (id(predicates[group], predicate_partitions[group]), first_keys[group]);
        all.extend(left.by_ref().take(sizes[group] as usize).map(|row| {
            key = key.wrapping_add(steps[row]);
            let value = id(kinds[row] << TERMS_MAX.ilog2() | sequences[row], value_partitions[row]);
            let label = positions[row] as usize % BLOCK_QUADS;
            Quad {
                triple: Entry::new(predicate, id(key, key_partitions[row]), value),
                graph: id(graphs[label], graph_partitions[label]),
                stamp: Stamp(u64::from(upper_stamps[label]) << 32 | u64::from(lower_stamps[label])),
            }
        }));
    }
    Some(())
}

fn columns<const N: usize>(bytes: &mut &[u8], rows: usize) -> Option<[[u32; BLOCK_QUADS]; N]> {
    let mut columns = [[0; BLOCK_QUADS]; N];
    for column in &mut columns {
        let ((least, width), bits) = postcard::take_from_bytes::<(u32, u8)>(bytes).ok()?;
        let width = usize::from(width);
        *bytes = bits.get((rows * width).div_ceil(8)..).filter(|_| width <= 32)?;
        column[..rows].fill(least);
        for (row, number) in column[..if width == 0 { 0 } else { rows }].iter_mut().enumerate() {
            *number = least.wrapping_add(read_one(bits, row * width, width) as u32);
        }
    }
    Some(columns)
}
