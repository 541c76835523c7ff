//! The unit in which input is parsed, saved and loaded, and its form as bytes.
//!
//! The bytes are `TSCH`, the format version, a checksum of all that follows, four counts (terms,
//! triples, bytes of text, operations), and one zstd frame: the terms' text, their lengths, the triples, and the
//! operations. Version 1, which backups made by 0.1 hold, has no operations and no count of them.
//! Numbers are stored as *planes*, all their first bytes and then all their second bytes and so on,
//! which zstd compresses well and which are read back without a branch.

use std::hint::select_unpredictable;
use std::io::Write;

use xxhash_rust::xxh3::xxh3_64;

use crate::{Action, Kind, Operation, Terms, scope};

const FORMAT_VERSION: u32 = 2;
/// Bounds what hostile bytes can make a reader allocate. Real chunks are a hundredth of this.
const UNPACKED_BYTES_MAX: usize = 1 << 30;

/// In place of a position: the term after the highest one so far, as when a term first appears.
const FRESH: u32 = 0;
/// In place of a position: the same term as in the triple above.
const REPEATED: u32 = 1;
/// Any other position is stored with this added.
const POSITION_BIAS: u32 = 2;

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
        let counts = [self.terms.len(), self.triples.len(), self.terms.text_bytes(), self.operations.len()];
        assert!(unpacked_bytes(counts) <= UNPACKED_BYTES_MAX, "a readable size");

        let mut bytes = [Self::MAGIC.as_slice(), &FORMAT_VERSION.to_le_bytes(), &[0; 8]].concat();
        bytes.extend(counts.iter().flat_map(|&count| (count as u32).to_le_bytes()));
        let mut bytes = self.compress(bytes).expect("compressing into memory cannot fail");
        let checksum = xxh3_64(&bytes[16..]);
        bytes[8..16].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Reads what [`Chunk::encode`] wrote. Whatever the bytes, every position in the result is in range.
    pub fn decode(bytes: &[u8]) -> Result<Self, Corrupt> {
        let is_old = bytes.get(4..8) == Some(&1_u32.to_le_bytes());
        let (header, frame) =
            bytes.split_at_checked(if is_old { 28 } else { 32 }).ok_or(Corrupt("it is cut short"))?;
        let word = |at: usize| u32::from_le_bytes(header[at..at + 4].try_into().expect("four bytes"));
        check(header.starts_with(Self::MAGIC), "it is some other kind of file")?;
        check(is_old || word(4) == FORMAT_VERSION, "its format version is not one that this program reads")?;
        check(header[8..16] == xxh3_64(&bytes[16..]).to_le_bytes(), "its checksum does not match")?;

        let [term_count, triple_count, text_bytes] = [16, 20, 24].map(|at| word(at) as usize);
        let operation_count = if is_old { 0 } else { word(28) as usize };
        let unpacked_bytes = unpacked_bytes([term_count, triple_count, text_bytes, operation_count]);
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
        let terms = if is_old { scope::with_current_labels(&terms) } else { terms };
        let is_iri =
            |graph: u32| (graph as usize) < term_count && Kind::of(terms.get(graph as usize)) == Kind::Iri;
        check(operations.iter().filter_map(|it| it.graph).all(is_iri), "a graph's name is not an IRI")?;
        let taken: u64 = operations.iter().map(|operation| u64::from(operation.triples)).sum();
        check(
            operations.is_empty() || taken == triple_count as u64,
            "its operations do not match its triples",
        )?;
        Ok(Self { terms, triples, operations, position: 0 })
    }

    fn compress(&self, header: Vec<u8>) -> std::io::Result<Vec<u8>> {
        let mut frame = zstd::Encoder::new(header, 1)?;
        frame.write_all(&self.terms.text)?;
        let lengths = self.terms.iter().map(|term| term.len() as u32).collect();
        let field = |of: fn(&Operation) -> u32| self.operations.iter().map(of).collect();
        let operations = [
            field(|it| it.action as u32),
            field(|it| it.graph.map_or(0, |at| at + 1)),
            field(|it| it.triples),
        ];
        for numbers in std::iter::once(lengths).chain(self.columns()).chain(operations) {
            for shift in [0, 8, 16, 24] {
                // Each plane starts a block, to get a code that suits it.
                frame.flush()?;
                frame.write_all(&Vec::from_iter(numbers.iter().map(|number| (number >> shift) as u8)))?;
            }
        }
        frame.finish()
    }

    fn columns(&self) -> [Vec<u32>; 3] {
        let mut columns = [(); 3].map(|()| Vec::with_capacity(self.triples.len()));
        let (mut fresh, mut above) = (0, [0; 3]);
        for &triple in &self.triples {
            for (place, position) in triple.into_iter().enumerate() {
                let known = if position == above[place] { REPEATED } else { position + POSITION_BIAS };
                columns[place].push(if position == fresh { FRESH } else { known });
                fresh = fresh.max(position + 1);
            }
            above = triple;
        }
        columns
    }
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

fn read_operations(columns: &[u8]) -> Result<Vec<Operation>, Corrupt> {
    let operation = |[action, graph, triples]: [u32; 3]| {
        let action = match action {
            0 => Action::Add,
            1 => Action::Delete,
            2 if triples == 0 => Action::Clear,
            3 if graph == 0 => Action::DeleteEverywhere,
            _ => return Err(Corrupt("an operation makes no sense")),
        };
        Ok(Operation { action, graph: graph.checked_sub(1), triples })
    };
    read_rows(columns).map(operation).collect()
}

/// The rows of three columns that lie one after the other.
fn read_rows(columns: &[u8]) -> impl ExactSizeIterator<Item = [u32; 3]> {
    let column = |place: usize| read_planes(&columns[place * columns.len() / 3..][..columns.len() / 3]);
    column(0).zip(column(1)).zip(column(2)).map(|((a, b), c)| [a, b, c])
}

fn read_planes(planes: &[u8]) -> impl ExactSizeIterator<Item = u32> {
    let [a, b, c, d] = [0, 1, 2, 3].map(|plane| &planes[plane * planes.len() / 4..][..planes.len() / 4]);
    a.iter().zip(b).zip(c).zip(d).map(|(((&a, &b), &c), &d)| u32::from_le_bytes([a, b, c, d]))
}

fn unpacked_bytes([terms, triples, text_bytes, operations]: [usize; 4]) -> usize {
    text_bytes + 4 * terms + 12 * (triples + operations)
}

fn check(holds: bool, otherwise: &'static str) -> Result<(), Corrupt> {
    if holds { Ok(()) } else { Err(Corrupt(otherwise)) }
}
