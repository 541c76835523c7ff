//! Reads the chunks that releases up to 0.3 wrote. They are never rewritten.
//!
//! After the checksum, version 2 has four counts (terms, triples, bytes of text, operations), and one zstd frame: the terms'
//! text, and then their lengths, the triples and the operations as planes. Version 1, which backups made by 0.1 hold, has no
//! operations and no count of them.

use std::hint::select_unpredictable;

use super::{
    Chunk, Corrupt, UNPACKED_BYTES_MAX, check, check_operations, read_operations,
    triples::{read_planes, read_rows},
    unpacked_bytes,
};
use crate::{Terms, scope};

/// In place of a position: the term after the highest one so far, as when a term first appears.
const FRESH: u32 = 0;
/// In place of a position: the same term as in the triple above.
const REPEATED: u32 = 1;
/// Any other position is stored with this added.
const POSITION_BIAS: u32 = 2;

/// From what follows the checksum.
pub(super) fn read(version: u32, bytes: &[u8]) -> Result<Chunk, Corrupt> {
    let (counts, frame) =
        bytes.split_at_checked(if version == 1 { 12 } else { 16 }).ok_or(Corrupt("it is cut short"))?;
    let count =
        |place: usize| counts.as_chunks().0.get(place).map_or(0, |it| u32::from_le_bytes(*it) as usize);
    let counts @ [term_count, triple_count, text_bytes, _] = [0, 1, 2, 3].map(count);
    let unpacked_bytes = unpacked_bytes(counts);
    check(unpacked_bytes <= UNPACKED_BYTES_MAX, "it is too large")?;
    let mut text = Vec::with_capacity(unpacked_bytes);
    let unpacked = zstd::zstd_safe::decompress(&mut text, frame);
    check(unpacked == Ok(unpacked_bytes), "its content does not match its counts")?;

    let (lengths, columns) = text[text_bytes..].split_at(4 * term_count);
    let (columns, operations) = columns.split_at(12 * triple_count);
    let mut end = 0;
    let ends = Vec::from_iter(read_planes(lengths).map(|length| {
        end += length as usize;
        end
    }));
    check(end == text_bytes, "its terms do not match its text")?;
    let triples = read_triples(columns, term_count)?;
    let operations = read_operations(operations)?;
    text.truncate(text_bytes);
    let terms = Terms { text, ends };
    let terms = if version == 1 { scope::with_current_labels(&terms) } else { terms };
    check_operations(&operations, triple_count, &terms)?;
    Ok(Chunk { terms, triples, operations, position: 0 })
}

fn read_triples(columns: &[u8], term_count: usize) -> Result<Vec<[u32; 3]>, Corrupt> {
    let (mut fresh, mut above) = (0_u32, [0; 3]);
    let triples = Vec::from_iter(read_rows(columns).map(|codes| {
        for (position, code) in above.iter_mut().zip(codes) {
            let known = select_unpredictable(code == REPEATED, *position, code.wrapping_sub(POSITION_BIAS));
            *position = select_unpredictable(code == FRESH, fresh, known);
            fresh = fresh.max(position.saturating_add(1));
        }
        above
    }));
    check(fresh as usize <= term_count, "a triple names a term that it lacks")?;
    Ok(triples)
}
