//! Takes some rows out of a packed chunk, and unpacks only the terms that they have.

use std::io;

use tessera_rdf::packing::{Alphabet, PackedTerm, PackedTerms, Record};
use tessera_rdf::{Action, Chunk, NumberedRow, Operation, PackedChunk, Terms};

use crate::bits::Bits;

/// A chunk whose terms may still be packed.
pub(crate) struct Opened {
    pub terms: PackedTerms,
    /// It has the terms if they are not.
    pub rows: Chunk,
}

pub(crate) fn lacking() -> io::Error {
    io::Error::other("a chunk lacks rows or terms that it had")
}

impl Opened {
    pub fn new(PackedChunk { terms, triples, operations, .. }: PackedChunk) -> io::Result<Self> {
        let triples = triples.read(terms_max(&terms)).map_err(io::Error::other)?;
        Ok(Self { terms, rows: Chunk { triples, operations, ..Chunk::default() } })
    }

    pub fn of(rows: Chunk) -> Self {
        Self { terms: PackedTerms::default(), rows }
    }

    pub fn whole(mut self) -> io::Result<Chunk> {
        self.terms.for_each_text(|_, text| self.rows.terms.push(text)).ok_or_else(lacking)?;
        Ok(self.rows)
    }

    /// The rows that are `wanted`, which is asked about each in turn.
    pub fn select(&self, mut wanted: impl FnMut([u32; 3]) -> bool) -> io::Result<Chunk> {
        let rows = Vec::from_iter((0..).zip(self.rows.triples.iter().copied()).filter(|it| wanted(it.1)));
        chunk_with(&rows, &self.rows.operations, |used| match self.rows.terms.is_empty() {
            true => unpack_some(&self.terms, used),
            false => {
                let mut terms = Terms::default();
                used.iter().for_each(|position| terms.push(self.rows.terms.get(position)));
                Some(terms)
            }
        })
    }
}

/// Some `rows` of a chunk with these `operations`, given its `terms` at some positions.
pub(crate) fn chunk_with(
    mut rows: &[NumberedRow],
    operations: &[Operation],
    terms: impl FnOnce(&Bits) -> Option<Terms>,
) -> io::Result<Chunk> {
    let (mut triples, mut end) = (Vec::from_iter(rows.iter().map(|it| it.1)), 0);
    let plain =
        operations.is_empty().then_some(Operation { action: Action::Add, graph: None, triples: u32::MAX });
    let operations = operations.iter().copied().chain(plain).filter_map(|operation| {
        end += operation.triples;
        let own = rows.split_off(..rows.partition_point(|it| it.0 < end))?;
        (!own.is_empty()).then_some(Operation { triples: own.len() as u32, ..operation })
    });
    let mut operations = Vec::from_iter(operations);
    let graphs = operations.iter_mut().flat_map(|operation| &mut operation.graph);
    let (used, mut is_used) =
        (Vec::from_iter(triples.as_flattened_mut().iter_mut().chain(graphs)), Bits::default());
    used.iter().for_each(|position| _ = is_used.insert(**position as usize));
    let terms =
        terms(&is_used).filter(|it| rows.is_empty() && it.len() == is_used.count()).ok_or_else(lacking)?;
    let ranks = is_used.ranks();
    used.into_iter().for_each(|position| *position = ranks.of(*position));
    Ok(Chunk { terms, triples, operations, position: 0 })
}

/// A term's head has two bytes at least.
pub(crate) fn terms_max(terms: &PackedTerms) -> usize {
    terms.heads.len() / 2
}

/// The terms at the `wanted` positions.
pub(crate) fn unpack_some(all: &PackedTerms, wanted: &Bits) -> Option<Terms> {
    let PackedTerms { frames, heads, text, codes } = all;
    let mut some = PackedTerms { frames: frames.clone(), ..PackedTerms::default() };
    let (mut heads, mut bodies, mut next) = (&heads[..], [0, 0], 0);
    for position in wanted.iter() {
        let skipped = Record::skip_heads(&mut heads, position - std::mem::replace(&mut next, position + 1))?;
        bodies = [0, 1].map(|it| bodies[it] + skipped[it]);
        let record = Record::read(&mut heads)?;
        let is_text = usize::from(record.alphabet == Alphabet::Text);
        let rest =
            [codes, text][is_text].get(bodies[is_text]..).filter(|it| it.len() >= record.body_bytes())?;
        some.push(record.frame, &PackedTerm { record, rest });
        bodies[is_text] += record.body_bytes();
    }
    let mut terms = Terms::default();
    some.for_each_text(|_, text| terms.push(text)).map(|()| terms)
}
