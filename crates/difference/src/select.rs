//! Takes some rows out of a packed chunk, and unpacks only the terms that they have.

use std::io;

use tessera_rdf::packing::{Alphabet, PackedTerm, PackedTerms, Record};
use tessera_rdf::{Action, Chunk, Operation, PackedChunk, Terms};

/// The `rows` with these numbers, which rise, as a chunk that takes this `action` on them.
pub(crate) fn select(chunk: PackedChunk, rows: &[u32], action: Action) -> io::Result<Chunk> {
    let PackedChunk { terms, triples, mut operations, .. } = chunk;
    // A term's head has two bytes at least.
    let terms_max = terms.heads.len() / 2;
    let triples = triples.read(terms_max).map_err(io::Error::other)?;
    let lacking = || io::Error::other("a chunk lacks rows or terms that it had");
    let triples: Option<Vec<_>> = rows.iter().map(|&row| triples.get(row as usize).copied()).collect();
    let mut triples = triples.ok_or_else(lacking)?;

    if operations.is_empty() {
        operations.push(Operation { action, graph: None, triples: u32::MAX });
    }
    let (mut end, mut taken) = (0, 0);
    operations.retain_mut(|operation| {
        end += operation.triples;
        let count = rows[taken..].partition_point(|row| *row < end);
        (operation.action, operation.triples, taken) = (action, count as u32, taken + count);
        count > 0
    });

    let mut positions = vec![None; terms_max];
    let graphs = operations.iter_mut().flat_map(|operation| &mut operation.graph);
    let used = Vec::from_iter(triples.as_flattened_mut().iter_mut().chain(graphs));
    for position in &used {
        *positions.get_mut(**position as usize).ok_or_else(lacking)? = Some(0);
    }
    let terms = unpack_some(terms, &mut positions).ok_or_else(lacking)?;
    used.into_iter()
        .for_each(|position| *position = positions[*position as usize].expect("it was set above"));
    Ok(Chunk { terms, triples, operations, position: 0 })
}

/// The terms that have `positions`, which become those in the result.
fn unpack_some(all: PackedTerms, positions: &mut [Option<u32>]) -> Option<Terms> {
    let PackedTerms { frames, heads, text, codes } = all;
    let (mut some, mut count) = (PackedTerms { frames, ..PackedTerms::default() }, 0);
    let (mut heads, mut bodies) = (&heads[..], [0, 0]);
    let wanted = positions.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
    for position in &mut positions[..wanted] {
        let record = Record::read(&mut heads)?;
        let is_text = usize::from(record.alphabet == Alphabet::Text);
        if let Some(position) = position {
            let rest = [&codes, &text][is_text]
                .get(bodies[is_text]..)
                .filter(|it| it.len() >= record.body_bytes())?;
            some.push(record.frame, &PackedTerm { record, rest });
            (*position, count) = (count, count + 1);
        }
        bodies[is_text] += record.body_bytes();
    }
    let mut terms = Terms::default();
    some.for_each_text(|_, text| terms.push(text)).map(|()| terms)
}
