//! Keeps some chunks of one side on disk until it is known which of their rows have changed.

use std::io;
use std::path::Path;

use bytemuck::{Pod, Zeroable};
use tessera_rdf::{Chunk, Terms};
use tessera_spill::{Extent, Scratch};

use crate::bits::Bits;
use crate::entry::KeptSum;
use crate::select::Opened;
use crate::shapes::{NO_NODE, Shape};
use crate::structures::{Found, Structures};
use crate::{Hashed, Hasher, spool, steps};

const LARGE_CHUNK_BYTES: u64 = 512 << 10;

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
    roots: Vec<Extent>,
    /// Lists of shapes, each with their roots and [anchors](crate::asking). The first are those of the chunks.
    pub(crate) shapes: Vec<[Extent; 3]>,
    pub(crate) node_count: usize,
    pub(crate) oversized: u64,
    /// The roots of the structures that pair with no other.
    pub(crate) held: Bits,
    rows: u64,
}

pub(crate) struct Kept {
    text: Extent,
    subjects: Extent,
    sums: Extent,
    nodes: Extent,
    pub term_count: usize,
}

/// 13 bytes of a structure's hash, and its name.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct KeptShape([u8; 17]);

impl KeptShape {
    #[inline]
    fn of(shape: &Shape) -> Self {
        let mut bytes = [0; 17];
        bytes[..13].copy_from_slice(&bytemuck::bytes_of(&shape.hash)[..13]);
        bytes[13..].copy_from_slice(&shape.name.to_le_bytes());
        Self(bytes)
    }

    /// Its lower half is as it was. The bits of that which a short entry's key drops are repeated in the upper half.
    #[inline]
    pub fn hash(self) -> u128 {
        let all = u128::from_le_bytes(*self.0.first_chunk().expect("it has 17"));
        all & (u128::MAX >> 24) | all >> 1 << 104
    }
}

/// The blank nodes of one chunk.
pub(crate) struct Nodes {
    pub positions: Bits,
    roots: Vec<u8>,
}

impl Nodes {
    pub fn is_empty(&self) -> bool {
        self.roots.is_empty()
    }

    /// The position and the root of each.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (usize, u32)> {
        self.positions.iter().zip(steps::read(&self.roots))
    }
}

/// Some structures of a part.
pub(crate) struct Shapes(Vec<KeptShape>, [Vec<u8>; 2]);

impl Shapes {
    /// Each with its root, and its anchor or [`NO_NODE`].
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (KeptShape, u32, u32)> {
        let (roots, mut anchors) = (steps::read(&self.1[0]), steps::read(&self.1[1]));
        self.0.iter().zip(roots).map(move |(shape, root)| (*shape, root, anchors.next().unwrap_or(NO_NODE)))
    }
}

impl Part {
    /// It spills to `folder`. Beside an eighth of `memory_bytes` it takes four bytes for each blank node of each chunk.
    /// A structure that spans chunks, with more than a row for each 256 bytes of that memory, is [not compared](crate::Tally::oversized).
    pub fn new(folder: &Path, memory_bytes: usize) -> Self {
        let (file, (chunks, roots, shapes, held)) = (Scratch::new(folder), Default::default());
        let sealed = SealedPart { file, chunks, roots, shapes, held, node_count: 0, oversized: 0, rows: 0 };
        Self { sealed, structures: Structures::new(folder, memory_bytes) }
    }

    /// What its chunks so far take of the disk.
    pub fn bytes(&self) -> u64 {
        self.sealed.bytes()
    }

    /// Adds a chunk. Their order does not matter.
    pub fn push(&mut self, hashed: &Hashed) -> io::Result<()> {
        let SealedPart { file, chunks, rows, .. } = &mut self.sealed;
        let (text, subjects) = (file.append(&hashed.text)?, file.append(&hashed.subjects.0)?);
        chunks.push(Kept {
            text,
            subjects,
            sums: file.append(&hashed.sums)?,
            nodes: file.append(&hashed.nodes.0)?,
            term_count: hashed.term_count,
        });
        *rows += hashed.row_count as u64;
        self.structures.push(&hashed.blank)
    }

    /// Finds its structures, with the `hasher` of its chunks.
    pub fn seal(self, hasher: &Hasher) -> io::Result<SealedPart> {
        self.seal_with(hasher, SealedPart::open)
    }

    pub(crate) fn seal_with(
        self,
        hasher: &Hasher,
        open: impl Fn(&SealedPart, usize) -> io::Result<Opened>,
    ) -> io::Result<SealedPart> {
        let Self { mut sealed, mut structures } = self;
        structures
            .join(|number, age| Ok(hasher.hash_parsed(&open(&sealed, number)?.whole()?, age)?.blank))?;
        sealed.node_count = structures.node_count();
        let SealedPart { file, roots: all_roots, shapes: all_shapes, held, .. } = &mut sealed;
        sealed.oversized = structures.find(hasher, |found| match found {
            Found::Roots(roots) => {
                file.append(&steps::write(roots.iter().copied())).map(|it| all_roots.push(it))
            }
            Found::Held(roots) => {
                *held = roots;
                Ok(())
            }
            Found::Shapes(shapes, anchors) => {
                let kept = file.append(&Vec::from_iter(shapes.iter().map(KeptShape::of)))?;
                let roots = file.append(&steps::write(shapes.iter().map(|it| it.root)))?;
                file.append(&steps::write(anchors.iter().copied()))
                    .map(|it| all_shapes.push([kept, roots, it]))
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

    /// What it takes of the disk.
    pub fn bytes(&self) -> u64 {
        self.file.bytes()
    }

    /// All its chunks.
    pub fn chunks(&self) -> impl Iterator<Item = io::Result<Chunk>> {
        (0..self.chunks.len()).map(|number| self.open(number)?.whole())
    }

    /// The blank nodes of the structures that have one which is `wanted`, or none if those are more than `nodes_max`.
    pub fn nodes_joined_with(&self, wanted: impl Fn(&[u8]) -> bool, nodes_max: usize) -> io::Result<Terms> {
        let for_each_node = |take: &mut dyn FnMut(&[u8], usize) -> bool| {
            for (number, chunk) in self.chunks().enumerate() {
                let (chunk, nodes) = (chunk?, self.nodes(number)?);
                if !nodes.iter().all(|(position, root)| take(chunk.terms.get(position), root as usize)) {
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

    /// Whether its chunks are about as few as gathering them anew would make them.
    pub fn has_large_chunks(&self) -> bool {
        self.chunks.len() as u64 <= 1 + self.file.bytes() / LARGE_CHUNK_BYTES
    }

    /// A copy in `folder`.
    pub(crate) fn without_text(&self, folder: &Path) -> io::Result<Self> {
        let mut file = Scratch::new(folder);
        let (text, mut copy) =
            (file.append::<u8>(&[])?, |extent: Extent| file.append(&self.read::<u8>(extent)?));
        let (mut chunks, mut roots, mut shapes) = (Vec::new(), Vec::new(), Vec::new());
        for (it, of_nodes) in self.chunks.iter().zip(&self.roots) {
            chunks.push(Kept {
                text,
                subjects: copy(it.subjects)?,
                sums: copy(it.sums)?,
                nodes: copy(it.nodes)?,
                ..*it
            });
            roots.push(copy(*of_nodes)?);
        }
        for [kept, of_shapes, anchors] in &self.shapes {
            shapes.push([copy(*kept)?, copy(*of_shapes)?, copy(*anchors)?]);
        }
        Ok(Self { file, chunks, roots, shapes, held: Bits::default(), ..*self })
    }

    /// Reads all but the text.
    pub(crate) fn check(&self) -> io::Result<()> {
        let of_chunks = self.chunks.iter().flat_map(|it| [it.subjects, it.sums, it.nodes]);
        let mut all = of_chunks.chain(self.roots.iter().chain(self.shapes.as_flattened()).copied());
        all.try_for_each(|it| self.read::<u8>(it).map(drop))
    }

    pub(crate) fn nodes(&self, chunk: usize) -> io::Result<Nodes> {
        Ok(Nodes {
            positions: Bits(self.read(self.chunks[chunk].nodes)?),
            roots: self.read(self.roots[chunk])?,
        })
    }

    pub(crate) fn subjects(&self, chunk: usize) -> io::Result<(Bits, Vec<KeptSum>)> {
        Ok((Bits(self.read(self.chunks[chunk].subjects)?), self.read(self.chunks[chunk].sums)?))
    }

    pub(crate) fn shapes(&self, list: usize) -> io::Result<Shapes> {
        let [kept, roots, anchors] = self.shapes[list];
        Ok(Shapes(self.read(kept)?, [self.read(roots)?, self.read(anchors)?]))
    }

    pub(crate) fn open(&self, chunk: usize) -> io::Result<Opened> {
        spool::read(&self.text(chunk)?)
    }

    pub(crate) fn text(&self, chunk: usize) -> io::Result<Vec<u8>> {
        self.read(self.chunks[chunk].text)
    }

    fn read<T: bytemuck::Pod>(&self, extent: Extent) -> io::Result<Vec<T>> {
        let mut records = Vec::new();
        self.file.read_onto(extent, &mut records).map(|()| records)
    }
}
