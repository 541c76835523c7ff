//! Keeps some chunks of one side on disk until it is known which of their rows have changed, and then gives those.

use std::io;
use std::path::Path;

use tessera_rdf::{Action, Chunk, PackedChunk};
use tessera_spill::{Extent, Scratch};

use crate::marks::Bits;
use crate::reader::Entries;
use crate::select::select;
use crate::shapes::NO_NODE;
use crate::structures::{Roots, Structures};
use crate::{Entry, Hashed, Marks, Outbox, Reader, Side, Tally, spool};

/// Chunks of one side that share no blank node with any others, such as those of one file.
pub struct Part {
    side: Side,
    file: Scratch,
    chunks: Vec<Kept>,
    structures: Structures,
    tally: Tally,
}

/// A chunk, in the form in which its caller has it.
pub enum Text<'a> {
    /// What [`Chunk::encode`] gave. It takes the least disk.
    Encoded(&'a [u8]),
    /// It takes about four times that disk, but a fraction of the time that encoding would.
    Parsed(Chunk),
}

struct Kept {
    text: Extent,
    is_encoded: bool,
    first_place: u64,
    row_count: u32,
    node_of_row: Extent,
}

impl Kept {
    fn read(&self, file: &Scratch) -> io::Result<PackedChunk> {
        let mut bytes = Vec::new();
        file.read_onto(self.text, &mut bytes)?;
        if self.is_encoded {
            PackedChunk::decode(&bytes).map_err(io::Error::other)
        } else {
            spool::read(&bytes)
        }
    }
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
    /// A structure that spans chunks, with more than a row for each 256 bytes of that memory, is [not compared](Tally::oversized).
    pub fn new(side: Side, folder: &Path, memory_bytes: usize) -> Self {
        let structures = Structures::new(folder, memory_bytes);
        Self { side, file: Scratch::new(folder), chunks: Vec::new(), structures, tally: Tally::default() }
    }

    /// Adds a chunk that has been hashed.
    pub fn push(&mut self, hashed: Hashed, text: Text) -> io::Result<()> {
        let Hashed { side, first_place, row_count, rows_read, sent, blank } = hashed;
        assert_eq!(side, self.side, "a part has chunks of one side");
        let (is_encoded, text) = match text {
            Text::Encoded(bytes) => (true, self.file.append(bytes)?),
            Text::Parsed(chunk) => (false, self.file.append(&spool::write(chunk)?)?),
        };
        let node_of_row = self.file.append(&blank.node_of_row)?;
        self.chunks.push(Kept { text, is_encoded, first_place, row_count, node_of_row });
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
            let (mut nodes, roots) = (Vec::<u32>::new(), self.roots.of_chunk(chunk)?);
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
            let patch = select(kept.read(&self.file)?, &rows, action)?;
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
