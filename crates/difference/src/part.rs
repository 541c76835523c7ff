//! Keeps some chunks of one side on disk until it is known which of their rows have changed.

use std::io;
use std::path::Path;

use tessera_rdf::{Chunk, Terms};
use tessera_spill::{Extent, Scratch};

use crate::bits::Bits;
use crate::select::Opened;
use crate::structures::{Found, Structures};
use crate::{Entry, Hashed, Hasher, spool};

/// Chunks that share no blank node with any others, such as those of one file.
pub struct Part {
    sealed: SealedPart,
    structures: Structures,
}

/// A [`Part`] that has all its chunks. It takes next to no memory, and may be compared any number of times.
pub struct SealedPart {
    pub(crate) file: Scratch,
    pub(crate) chunks: Vec<Kept>,
    /// For each chunk, the root of each of its blank nodes.
    pub(crate) roots: Vec<Extent>,
    /// Entries, whose places are the roots.
    pub(crate) shapes: Vec<Extent>,
    pub(crate) node_count: usize,
    pub(crate) oversized: u64,
    /// The roots of the structures that pair with no other.
    pub(crate) held: Bits,
    rows: u64,
}

pub(crate) struct Kept {
    text: Extent,
    pub subjects: Extent,
    pub nodes: Extent,
    pub term_count: usize,
}

impl Part {
    /// It spills to `folder`. Beside an eighth of `memory_bytes` it takes four bytes for each blank node of each chunk.
    /// A structure that spans chunks, with more than a row for each 256 bytes of that memory, is [not compared](crate::Tally::oversized).
    pub fn new(folder: &Path, memory_bytes: usize) -> Self {
        let (file, (chunks, roots, shapes, held)) = (Scratch::new(folder), Default::default());
        let sealed = SealedPart { file, chunks, roots, shapes, held, node_count: 0, oversized: 0, rows: 0 };
        Self { sealed, structures: Structures::new(folder, memory_bytes) }
    }

    /// Adds a chunk. Their order does not matter.
    pub fn push(&mut self, hashed: &Hashed) -> io::Result<()> {
        let SealedPart { file, chunks, rows, .. } = &mut self.sealed;
        let (text, subjects) = (file.append(&hashed.text)?, file.append(&hashed.subjects)?);
        chunks.push(Kept {
            text,
            subjects,
            nodes: file.append(&hashed.nodes.0)?,
            term_count: hashed.term_count,
        });
        *rows += hashed.row_count as u64;
        self.structures.push(&hashed.blank)
    }

    /// Finds its structures, with the `hasher` of its chunks.
    pub fn seal(self, hasher: &Hasher) -> io::Result<SealedPart> {
        self.seal_side(hasher, false, SealedPart::open)
    }

    pub(crate) fn seal_side(
        self,
        hasher: &Hasher,
        is_old: bool,
        open: impl Fn(&SealedPart, usize) -> io::Result<Opened>,
    ) -> io::Result<SealedPart> {
        let Self { mut sealed, mut structures } = self;
        structures
            .join(|number, age| Ok(hasher.hash_parsed(&open(&sealed, number)?.whole()?, age)?.blank))?;
        sealed.node_count = structures.node_count();
        let SealedPart { file, roots: all_roots, shapes: all_shapes, held, .. } = &mut sealed;
        sealed.oversized = structures.find(hasher, |found| match found {
            Found::Roots(roots) => file.append(roots).map(|it| all_roots.push(it)),
            Found::Held(roots) => {
                *held = roots;
                Ok(())
            }
            Found::Shapes(shapes) => {
                let entries =
                    shapes.iter().map(|&(root, shape)| Entry::of_structure(shape, is_old, root.into()));
                file.append(&Vec::from_iter(entries)).map(|it| all_shapes.push(it))
            }
        })?;
        Ok(sealed)
    }
}

impl SealedPart {
    /// How many it has, with their repeats.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// All its chunks.
    pub fn chunks(&self) -> impl Iterator<Item = io::Result<Chunk>> {
        (0..self.chunks.len()).map(|number| self.open(number)?.whole())
    }

    /// The blank nodes of the structures that have one which is `wanted`, or none if those are more than `nodes_max`.
    pub fn nodes_joined_with(&self, wanted: impl Fn(&[u8]) -> bool, nodes_max: usize) -> io::Result<Terms> {
        let for_each_node = |take: &mut dyn FnMut(&[u8], usize) -> bool| {
            for (number, chunk) in self.chunks().enumerate() {
                let (chunk, nodes) = (chunk?, Bits(self.read(self.chunks[number].nodes)?));
                let mut all = nodes.iter().zip(self.read::<u32>(self.roots[number])?);
                if !all.all(|(position, root)| take(chunk.terms.get(position), root as usize)) {
                    return Ok(false);
                }
            }
            io::Result::Ok(true)
        };
        let (mut roots, mut joined) = (Bits::default(), Terms::default());
        for_each_node(&mut |node, root| (wanted(node) && roots.insert(root), true).1)?;
        let is_whole = for_each_node(&mut |node, root| {
            if roots.has(root) {
                joined.push(node);
            }
            joined.len() <= nodes_max
        })?;
        Ok(if is_whole { joined } else { Terms::default() })
    }

    pub(crate) fn open(&self, chunk: usize) -> io::Result<Opened> {
        spool::read(&self.read(self.chunks[chunk].text)?)
    }

    pub(crate) fn read<T: bytemuck::Pod>(&self, extent: Extent) -> io::Result<Vec<T>> {
        let mut records = Vec::new();
        self.file.read_onto(extent, &mut records).map(|()| records)
    }
}
