//! Chunks that a client has made, and sends in place of a file's text. They are a thirtieth of its size.
//!
//! Each comes after its length and the memory that checking it takes, as two numbers of four bytes. A node trusts none of it. It
//! takes only a chunk that parsing some lines could have given, and may then save the very bytes. See journal/sending-chunks.md.

use std::io::{self, BufRead};

use fearless_simd::{Level, dispatch};
use hashbrown::HashSet;

use super::{Chunk, Corrupt, FORMAT_VERSION, check, open, packed};
use crate::{
    Action, Error, Format, Kind, Room, Scope, TERM_BYTES_MAX, Terms,
    lines::{self, plain},
    padded::Padded,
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
    3 * text_bytes + 80 * terms + 40 * (triples + operations) + 1024
}

impl Chunk {
    /// The type of a body that is made of what [`Chunk::encode_to_send`] gives.
    pub const MEDIA_TYPE: &str = "application/vnd.tessera.chunks";

    /// The chunk as a part of a stream for [`Pieces::of_chunks`](crate::Pieces::of_chunks).
    pub fn encode_to_send(&self) -> Vec<u8> {
        let bytes = self.encode();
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
        room.grow_to(2 * length + working_bytes, "a chunk")?;
        Ok(Some(Self { bytes, working_bytes }))
    }

    /// Unpacks it, if it only adds valid quads in canonical text, whose blank nodes are of the `scope`.
    pub fn check(&self, scope: &Scope) -> Result<Chunk, Corrupt> {
        let (version, content) = open(&self.bytes)?;
        check(version == FORMAT_VERSION, "it is of an earlier format")?;
        let mut chunk = packed::read_whole(content, self.working_bytes, working_bytes)?;
        check(are_canonical(&mut chunk.terms, scope), "a term is not valid, or not canonical")?;
        let distinct = HashSet::<_>::from_iter(chunk.terms.iter());
        check(distinct.len() == chunk.terms.len(), "it has a term twice")?;

        let kinds = Vec::from_iter(chunk.terms.iter().map(Kind::of));
        let is_triple = |&[subject, predicate, _]: &[u32; 3]| {
            (kinds[subject as usize] != Kind::Literal) & (kinds[predicate as usize] == Kind::Iri)
        };
        check(chunk.triples.iter().all(is_triple), "a term is in a place that its kind may not have")?;
        let adds = |(action, graph, _)| {
            action == Action::Add && chunk.graph(graph).is_none_or(|name| named_graph(name).is_some())
        };
        check(chunk.changes().all(adds), "it does something other than add to graphs")?;
        drop(distinct);
        Ok(chunk)
    }
}

fn are_canonical(Terms { text, ends }: &mut Terms, scope: &Scope) -> bool {
    let (text_bytes, mut start) = (text.len(), 0);
    let all = Padded::by_extending(text);
    let are_canonical = dispatch!(Level::new(), simd => {
        let mut ends = ends.iter();
        loop {
            let Some(&end) = ends.next() else { break true };
            let term = all.until(end).after(std::mem::replace(&mut start, end));
            if !(1..=TERM_BYTES_MAX).contains(&term.len())
                || !(plain::is_iri_or_literal(simd, term) || is_parsed_so(term.text(), scope))
            {
                break false;
            }
        }
    });
    text.truncate(text_bytes);
    are_canonical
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
