//! Chunks that a client has made, and sends in place of a file's text. They are a thirtieth of its size.
//!
//! Each comes after its length and the memory that checking it takes, as two numbers of four bytes. A node trusts none of it. It
//! takes only a chunk that parsing some lines could have given, and may then save the very bytes. See journal/sending-chunks.md.

use std::io::{self, BufRead};

use fearless_simd::{Level, dispatch};
use hashbrown::HashTable;

use super::{Chunk, Corrupt, FORMAT_VERSION, check, open, packed};
use crate::{
    Action, Error, Format, Kind, Room, Scope, TERM_BYTES_MAX, Terms,
    lines::{self, plain},
    packing::PackedTerms,
    padded::Padded,
    term_table::TermTable,
    unnamed::named_graph,
};

/// A chunk is read this much at a time, so that one which stops coming holds little room.
const STEP_BYTES: usize = 256 << 10;

/// One that has not been checked yet.
#[derive(Debug)]
pub(crate) struct SentChunk {
    pub bytes: Vec<u8>,
    working_bytes: usize,
}

/// The most memory that a chunk takes while it is unpacked, checked and hashed.
fn working_bytes([terms, triples, text_bytes, operations]: [usize; 4]) -> usize {
    2 * text_bytes + 48 * terms + 28 * (triples + operations) + 1024
}

/// About the most room that a node asks for to take a chunk with these `counts`, however badly it compresses.
pub(crate) fn room_bytes(counts @ [terms, triples, text_bytes, operations]: [usize; 4]) -> usize {
    working_bytes(counts) + text_bytes + 4 * terms + 9 * (triples + operations)
}

impl Chunk {
    /// The type of a body that is made of what [`Chunk::encode_to_send`] gives.
    pub const MEDIA_TYPE: &str = "application/vnd.tessera.chunks";

    /// The chunk as a part of a stream for [`Pieces::of_chunks`](crate::Pieces::of_chunks).
    pub fn encode_to_send(&self) -> Vec<u8> {
        self.encode_to_send_with(&mut PackedTerms::default())
    }

    /// The same, with some `room` to pack the terms in.
    pub(crate) fn encode_to_send_with(&self, room: &mut PackedTerms) -> Vec<u8> {
        let bytes = self.encode_with(room);
        let sizes = [bytes.len(), working_bytes(self.counts())];
        let head = sizes.map(|size| u32::try_from(size).unwrap_or(u32::MAX).to_le_bytes());
        [head.as_flattened(), &bytes].concat()
    }
}

impl SentChunk {
    /// The next of a `stream`, for which the `room` grows.
    pub fn read(stream: &mut impl BufRead, room: &mut Room) -> Result<Option<Self>, Error> {
        if stream.fill_buf()?.is_empty() {
            return Ok(None);
        }
        let mut read = |bytes: &mut [u8]| match stream.read_exact(bytes) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(Error::unusable("its last chunk is cut short"))
            }
            outcome => Ok(outcome?),
        };
        let (mut head, mut bytes) = ([[0; 4]; 2], Vec::new());
        read(head.as_flattened_mut())?;
        let [length, working_bytes] = head.map(|size| u32::from_le_bytes(size) as usize);
        for start in (0..length).step_by(STEP_BYTES) {
            let end = length.min(start + STEP_BYTES);
            room.grow_to(2 * end, "a chunk")?;
            bytes.resize(end, 0);
            read(&mut bytes[start..])?;
        }
        bytes.shrink_to_fit();
        room.grow_to(length + working_bytes, "a chunk")?;
        Ok(Some(Self { bytes, working_bytes }))
    }

    /// Unpacks it, if it only adds valid quads in canonical text, whose blank nodes are of the `scope`.
    pub fn check(&self, scope: &Scope) -> Result<Chunk, Corrupt> {
        let (version, content) = open(&self.bytes)?;
        check(version == FORMAT_VERSION, "it is of an earlier format")?;
        let mut chunk = packed::read_whole(content, self.working_bytes, working_bytes)?;
        let of_sender = scope.of_sender();
        let (tags, kinds) = tags_if_canonical(&mut chunk.terms, of_sender.as_ref().unwrap_or(scope))
            .ok_or(Corrupt("a term is not valid, or not canonical"))?;
        check(are_distinct(&chunk.terms, &tags), "it has a term twice")?;

        let is_triple = |&[subject, predicate, _]: &[u32; 3]| {
            (kinds[subject as usize] != Kind::Literal) & (kinds[predicate as usize] == Kind::Iri)
        };
        check(chunk.triples.iter().all(is_triple), "a term is in a place that its kind may not have")?;
        let adds = |(action, graph, _)| {
            action == Action::Add && chunk.graph(graph).is_none_or(|name| named_graph(name).is_some())
        };
        check(chunk.changes().all(adds), "it does something other than add to graphs")?;
        if of_sender.is_some() {
            let (Terms { text, ends }, mut start) = (&mut chunk.terms, 0);
            ends.iter().for_each(|&end| scope.adopt(&mut text[std::mem::replace(&mut start, end)..end]));
        }
        Ok(chunk)
    }
}

/// A hash of each term, under a key that the client does not know, and its kind.
fn tags_if_canonical(Terms { text, ends }: &mut Terms, scope: &Scope) -> Option<(Vec<u32>, Vec<Kind>)> {
    let (text_bytes, table, mut start) = (text.len(), TermTable::default(), 0);
    let (all, mut tags) = (Padded::by_extending(text), Vec::with_capacity(ends.len()));
    let mut kinds = Vec::with_capacity(ends.len());
    dispatch!(Level::new(), simd => for &end in &*ends {
        let term = all.until(end).after(std::mem::replace(&mut start, end));
        if !(1..=TERM_BYTES_MAX).contains(&term.len())
            || !(plain::is_iri_or_literal(simd, term) || is_parsed_so(term.text(), scope))
        {
            break;
        }
        tags.push(table.word(simd, term).tag);
        kinds.push(Kind::of(term.text()));
    });
    text.truncate(text_bytes);
    (tags.len() == ends.len()).then_some((tags, kinds))
}

fn are_distinct(terms: &Terms, tags: &[u32]) -> bool {
    let mut seen = HashTable::<u32>::with_capacity(tags.len());
    let hash = |&position: &u32| u64::from(tags[position as usize]) * 0x1_0000_0001;
    (0..tags.len() as u32).all(|position| {
        let is_like = |other: &u32| {
            hash(other) == hash(&position) && terms.get(*other as usize) == terms.get(position as usize)
        };
        *seen.entry(hash(&position), is_like, hash).or_insert(position).get() == position
    })
}

/// Whether the parser gives this very `term` for some object.
fn is_parsed_so(term: &[u8], scope: &Scope) -> bool {
    let label = scope.label_of(term);
    label.is_some_and(plain::is_label) || {
        let (mark, object): (&[u8], _) = label.map_or((b"", term), |label| (b"_:", label));
        let line = [b"<x:> <x:> ", mark, object, b" .\n"].concat();
        lines::parse(&line[..], 0, Format::NTriples, scope, Err)
            .is_ok_and(|chunk| chunk.iter().map(|[.., object]| object).eq([term]))
    }
}
