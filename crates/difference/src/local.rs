//! A whole comparison on one thread, with a call in the place of each message between nodes.

use std::io;
use std::path::Path;

use tessera_rdf::{Action, Chunk, ChunkBuilder};

use crate::{Changed, Entry, Part, Plan, Range, Reader, Side, StoredChunk, Tally, Text};

/// The rows that came are gathered into chunks of about this size.
const CHUNK_BYTES: usize = 4 << 20;

/// A source's rows, in parts that share no blank node.
pub type Head = Vec<Vec<StoredChunk>>;

/// What a release changes.
#[derive(Default)]
pub struct Difference {
    /// The rows that came, in parts.
    pub came: Head,
    /// The rows that went, each after the number of their part in the head.
    pub went: Vec<(usize, Changed)>,
    /// It has been checked.
    pub tally: Tally,
}

impl Difference {
    /// Makes the `head` that was compared hold the new release.
    pub fn apply(self, head: &mut Head) {
        self.went.iter().for_each(|(part, went)| head[*part][went.chunk].remove(&went.rows));
        head.extend(self.came);
    }
}

/// Compares a `head` with the `files` of a release. The ranges share `memory_bytes`, and the part that is being read takes as much again.
pub fn compare(
    plan: Plan,
    head: &Head,
    files: impl IntoIterator<Item = impl IntoIterator<Item = io::Result<Chunk>>>,
    folder: &Path,
    memory_bytes: usize,
) -> io::Result<Difference> {
    let readers = Vec::from_iter((0..plan.readers).map(|number| Reader::new(plan, number)));
    let new_range = |number| Range::new(plan, number, folder, memory_bytes / plan.ranges as usize);
    let mut ranges = Vec::from_iter((0..plan.ranges).map(new_range));
    let mut send = |range: u32, entries: &[Entry]| ranges[range as usize].extend(entries);
    let (mut parts, mut old_rows, mut new_rows) = (Vec::new(), 0, 0);

    for chunks in head {
        let (reader, mut part) =
            (&readers[parts.len() % readers.len()], Part::new(Side::Old, folder, memory_bytes));
        for StoredChunk { encoded, gone } in chunks {
            let chunk = Chunk::decode(encoded).map_err(io::Error::other)?;
            part.push(reader.hash(Side::Old, &chunk, gone, &mut send)?, Text::Encoded(encoded))?;
            old_rows += (chunk.triples.len() - gone.len()) as u64;
        }
        parts.push(part.seal(reader, &mut send)?);
    }
    for chunks in files {
        let (reader, mut part) =
            (&readers[parts.len() % readers.len()], Part::new(Side::New, folder, memory_bytes));
        for chunk in chunks {
            let chunk = chunk?;
            new_rows += chunk.triples.len() as u64;
            part.push(reader.hash(Side::New, &chunk, &[], &mut send)?, Text::Parsed(chunk))?;
        }
        parts.push(part.seal(reader, &mut send)?);
    }

    let (mut marks, mut difference) =
        (Vec::from_iter(readers.iter().map(Reader::marks)), Difference::default());
    for range in ranges {
        difference.tally.merge(range.finish(|reader, entries| marks[reader as usize].extend(entries))?);
    }

    for (number, part) in parts.into_iter().enumerate() {
        let (reader, mut came) = (number % readers.len(), Gathered::default());
        let tally = part.changes(&readers[reader], &marks[reader], |changed| {
            if number < head.len() {
                difference.went.push((number, changed))
            } else {
                came.push(&changed.patch)
            }
            Ok(())
        })?;
        difference.tally.merge(tally);
        came.cut();
        difference.came.extend(Some(came.chunks).filter(|chunks| !chunks.is_empty()));
    }
    difference.tally.check(old_rows, new_rows).map(|()| difference)
}

#[derive(Default)]
struct Gathered {
    chunks: Vec<StoredChunk>,
    next: ChunkBuilder,
}

impl Gathered {
    fn push(&mut self, came: &Chunk) {
        if came.terms.text_bytes() + size_of_val(&*came.triples) >= CHUNK_BYTES / 4 {
            return self.chunks.push(StoredChunk::new(came));
        }
        for (_, graph, triples) in came.changes() {
            for triple in triples {
                self.next.push(Action::Add, came.graph(graph), triple.map(|at| came.terms.get(at as usize)));
            }
        }
        if self.next.bytes() >= CHUNK_BYTES {
            self.cut();
        }
    }

    fn cut(&mut self) {
        let chunk = std::mem::take(&mut self.next).finish();
        self.chunks.extend((!chunk.is_empty()).then(|| StoredChunk::new(&chunk)));
    }
}
