//! The unit in which input is parsed, saved and loaded, and its form as bytes.
//!
//! The bytes are `TSCH`, the format version, and a checksum of all that follows. That is [sections](packed), or what
//! [earlier] releases wrote.

mod earlier;
mod graphs;
mod naming;
mod packed;
mod sections;
mod sent;
mod triples;

use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::sent::{SentChunk, room_bytes};
pub use self::{naming::NumberedRow, packed::PackedChunk, triples::PackedTriples};
use crate::{Action, Kind, Operation, Terms, packing::PackedTerms};

const FORMAT_VERSION: u32 = 3;
/// Bounds what hostile bytes can make a reader allocate. Real chunks are a hundredth of this.
const UNPACKED_BYTES_MAX: usize = 1 << 30;

/// Some changes to graphs, with their own term table, so that they mean the same without any dictionary.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Chunk {
    /// The distinct terms of this chunk. Blank node labels already carry the scope of their file.
    pub terms: Terms,
    /// Subject, predicate and object as positions in `terms`. A triple may repeat.
    pub triples: Vec<[u32; 3]>,
    /// What is done with the triples, in order. With none, all are added to the unnamed graph.
    pub operations: Vec<Operation>,
    /// Of chunks that are loaded together, those with lower positions take effect first. It is not saved.
    pub position: u32,
}

/// Bytes that are not what was written. Reading them again cannot help; another copy can.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("unreadable chunk: {0}")]
pub struct Corrupt(&'static str);

impl Chunk {
    /// Each operation's action, graph and triples, in order.
    pub fn changes(&self) -> impl Iterator<Item = (Action, Option<u32>, &[[u32; 3]])> {
        let is_plain = self.operations.is_empty() && !self.triples.is_empty();
        let mut rest = &self.triples[..];
        let listed = self.operations.iter().map(move |&Operation { action, graph, triples }| {
            (action, graph, rest.split_off(..triples as usize).expect("the triples of each operation"))
        });
        is_plain.then_some((Action::Add, None, &self.triples[..])).into_iter().chain(listed)
    }

    /// Whether the chunk does nothing.
    pub fn is_empty(&self) -> bool {
        self.triples.is_empty() && self.operations.is_empty()
    }

    /// The text of a graph that [`Chunk::changes`] gave.
    pub fn graph(&self, graph: Option<u32>) -> Option<&[u8]> {
        graph.map(|position| self.terms.get(position as usize))
    }

    /// What every encoded chunk begins with.
    pub const MAGIC: &[u8; 4] = b"TSCH";

    /// The triples as the text of their terms.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = [&[u8]; 3]> {
        self.triples.iter().map(|triple| triple.map(|position| self.terms.get(position as usize)))
    }

    /// The chunk as compact, checksummed bytes.
    pub fn encode(&self) -> Vec<u8> {
        self.encode_with(&mut PackedTerms::default())
    }

    fn encode_with(&self, room: &mut PackedTerms) -> Vec<u8> {
        assert!(unpacked_bytes(self.counts()) <= UNPACKED_BYTES_MAX, "a readable size");

        let mut bytes = [Self::MAGIC.as_slice(), &FORMAT_VERSION.to_le_bytes(), &[0; 8]].concat();
        packed::write(self, room, &mut bytes);
        let checksum = xxh3_64(&bytes[16..]);
        bytes[8..16].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Reads what [`Chunk::encode`] wrote. Whatever the bytes, every position in the result is in range.
    pub fn decode(bytes: &[u8]) -> Result<Self, Corrupt> {
        match open(bytes)? {
            (version @ (1 | 2), content) => earlier::read(version, content),
            (_, content) => packed::read_whole(content, UNPACKED_BYTES_MAX, unpacked_bytes),
        }
    }

    fn counts(&self) -> [usize; 4] {
        [self.terms.len(), self.triples.len(), self.terms.text_bytes(), self.operations.len()]
    }
}

/// The format version, and what follows the checksum.
fn open(bytes: &[u8]) -> Result<(u32, &[u8]), Corrupt> {
    let (header, content) = bytes.split_at_checked(16).ok_or(Corrupt("it is cut short"))?;
    let version = u32::from_le_bytes(header[4..8].try_into().expect("four bytes"));
    check(header.starts_with(Chunk::MAGIC), "it is some other kind of file")?;
    check((1..=FORMAT_VERSION).contains(&version), "its format version is not one that this program reads")?;
    check(header[8..] == xxh3_64(content).to_le_bytes(), "its checksum does not match")?;
    Ok((version, content))
}

fn read_operations(columns: &[u8]) -> Result<Vec<Operation>, Corrupt> {
    let operation = |[action, graph, triples]: [u32; 3]| {
        let action = match action {
            0 => Action::Add,
            1 => Action::Delete,
            2 if triples == 0 => Action::Clear,
            3 if graph == 0 => Action::DeleteEverywhere,
            4 if triples == 0 => Action::End,
            _ => return Err(Corrupt("an operation makes no sense")),
        };
        Ok(Operation { action, graph: graph.checked_sub(1), triples })
    };
    triples::read_rows(columns).map(operation).collect()
}

fn check_operations(operations: &[Operation], triple_count: usize, terms: &Terms) -> Result<(), Corrupt> {
    let is_iri = |graph| graph < terms.len() && Kind::of(terms.get(graph)) == Kind::Iri;
    let mut graphs = operations.iter().filter_map(|operation| operation.graph);
    check(graphs.all(|graph| is_iri(graph as usize)), "a graph's name is not an IRI")?;
    let taken: u64 = operations.iter().map(|operation| u64::from(operation.triples)).sum();
    check(operations.is_empty() || taken == triple_count as u64, "its operations do not match its triples")
}

fn unpacked_bytes([terms, triples, text_bytes, operations]: [usize; 4]) -> usize {
    text_bytes + 4 * terms + 12 * (triples + operations)
}

fn check(holds: bool, otherwise: &'static str) -> Result<(), Corrupt> {
    if holds { Ok(()) } else { Err(Corrupt(otherwise)) }
}
