//! Keeps some chunks of one side on disk until it is known which of their rows have changed, and then gives those.

use std::io;
use std::path::Path;

use tessera_rdf::{Action, Chunk, Operation};
use tessera_spill::{Extent, Scratch};

use crate::marks::Bits;
use crate::reader::Entries;
use crate::shapes::NO_NODE;
use crate::structures::{Roots, Structures};
use crate::{Entry, Hashed, Marks, Outbox, Reader, Side, Tally};

/// Chunks of one side that share no blank node with any others, such as those of one file.
pub struct Part {
    side: Side,
    file: Scratch,
    chunks: Vec<Kept>,
    structures: Structures,
    tally: Tally,
}

struct Kept {
    encoded: Extent,
    first_place: u64,
    row_count: u32,
    node_of_row: Extent,
}

/// The rows of one chunk that came, or went.
pub struct Changed {
    /// How many chunks were pushed to the part before it.
    pub chunk: usize,
    /// Their numbers in it, which rise.
    pub rows: Vec<u32>,
    /// The rows, as additions if they are new, and as deletions if they are old.
    pub patch: Chunk,
}

impl Part {
    /// It spills to `folder`. Beside `memory_bytes` and one chunk's rows it takes four bytes for each blank node of each chunk.
    /// A structure with more than a row for each 256 bytes of that memory is [not compared](Tally::oversized).
    pub fn new(side: Side, folder: &Path, memory_bytes: usize) -> Self {
        let structures = Structures::new(folder, memory_bytes);
        Self { side, file: Scratch::new(folder), chunks: Vec::new(), structures, tally: Tally::default() }
    }

    /// Adds a chunk that has been hashed, with its [encoding](Chunk::encode).
    pub fn push(&mut self, hashed: Hashed, encoded: &[u8]) -> io::Result<()> {
        let Hashed { side, first_place, row_count, rows_read, sent, blank } = hashed;
        assert_eq!(side, self.side, "a part has chunks of one side");
        let (encoded, node_of_row) = (self.file.append(encoded)?, self.file.append(&blank.node_of_row)?);
        self.chunks.push(Kept { encoded, first_place, row_count, node_of_row });
        self.tally.merge(Tally { sent, ..Tally::default() });
        self.tally.rows[side as usize] += rows_read;
        self.structures.push(&blank)
    }

    /// Sends the entries of its structures. The `reader` is the one that has hashed its chunks.
    pub fn seal(self, reader: &Reader, send: &mut impl Outbox) -> io::Result<SealedPart> {
        let Self { side, file, chunks, structures, mut tally } = self;
        let first_place = reader.take_places(structures.node_count())?;
        let roots = structures.find(&reader.hasher, first_place, |shapes| {
            let mut entries = Entries::new(reader.plan, shapes.len());
            for &(root, shape) in shapes {
                entries.push(shape, Entry::of_structure(shape, side, first_place + u64::from(root)));
            }
            entries.send(send).map(|sent| tally.merge(Tally { sent, ..Tally::default() }))
        })?;
        tally.oversized = roots.oversized;
        Ok(SealedPart { side, file, chunks, roots, first_place, tally })
    }
}

/// A [`Part`] that waits for the ranges' answers, in next to no memory.
pub struct SealedPart {
    side: Side,
    file: Scratch,
    chunks: Vec<Kept>,
    roots: Roots,
    /// A structure's place is its root's number after this.
    first_place: u64,
    tally: Tally,
}

impl SealedPart {
    /// Calls `take` for each chunk that has changed rows, in order. A new row without blank nodes is given once in all parts.
    pub fn changes(
        mut self,
        reader: &Reader,
        marks: &Marks,
        mut take: impl FnMut(Changed) -> io::Result<()>,
    ) -> io::Result<Tally> {
        let mut seen = Bits::new(self.roots.node_count);
        let action = if self.side == Side::New { Action::Add } else { Action::Delete };
        for (chunk, kept) in self.chunks.iter().enumerate() {
            let (mut nodes, mut encoded, roots) =
                (Vec::<u32>::new(), Vec::new(), self.roots.of_chunk(chunk)?);
            self.file.read_onto(kept.node_of_row, &mut nodes)?;
            let root_of =
                |row: u32| nodes.get(row as usize).filter(|it| **it != NO_NODE).map(|it| roots[*it as usize]);
            let place_of = |row: u32| match root_of(row) {
                Some(root) => self.first_place + u64::from(root),
                None => kept.first_place + u64::from(row),
            };
            let rows = Vec::from_iter((0..kept.row_count).filter(|&row| marks.has(place_of(row))));
            if rows.is_empty() {
                continue;
            }
            self.file.read_onto(kept.encoded, &mut encoded)?;
            let patch = select(&encoded, &rows, action)?;
            // The text that is given out is hashed again, so that the check covers all that lies between.
            let (terms, mut numbers) = (reader.hasher.terms(&patch.terms), rows.iter());
            for (_, graph, triples) in patch.changes() {
                let graph = graph.map_or(0, |position| terms[position as usize]);
                reader.hasher.rows(&terms, graph, triples, |_, hash| {
                    let row = *numbers.next().expect("a number for each row");
                    let entry = match root_of(row) {
                        None => Entry::of_row(hash, self.side, place_of(row)),
                        Some(root) if seen.insert(root as usize) => {
                            Entry::of_structure(0, self.side, place_of(row))
                        }
                        Some(_) => return,
                    };
                    self.tally.found.add_changed(reader.plan.range_of(hash), entry);
                });
            }
            take(Changed { chunk, rows, patch })?;
        }
        Ok(self.tally)
    }
}

/// Some `rows` of an `encoded` chunk, whose numbers rise, with only their terms.
pub(crate) fn select(encoded: &[u8], rows: &[u32], action: Action) -> io::Result<Chunk> {
    let whole = Chunk::decode(encoded).map_err(io::Error::other)?;
    let (mut part, mut positions) = (Chunk::default(), vec![u32::MAX; whole.terms.len()]);
    let mut keep = |position: u32| {
        if positions[position as usize] == u32::MAX {
            positions[position as usize] = part.terms.len() as u32;
            part.terms.push(whole.terms.get(position as usize));
        }
        positions[position as usize]
    };
    let (mut rest, mut end) = (rows, 0);
    for (_, graph, triples) in whole.changes() {
        end += triples.len() as u32;
        let rows = rest.split_off(..rest.partition_point(|row| *row < end)).expect("it is within them");
        if !rows.is_empty() {
            part.operations.push(Operation {
                action,
                graph: graph.map(&mut keep),
                triples: rows.len() as u32,
            });
            part.triples.extend(rows.iter().map(|&row| whole.triples[row as usize].map(&mut keep)));
        }
    }
    if rest.is_empty() { Ok(part) } else { Err(io::Error::other("a chunk lacks rows that it had")) }
}
