//! Parses the formats that can only be read from start to end: Turtle, TriG, RDF/XML, JSON-LD and the syntaxes of OWL.
//!
//! For RDF, the Oxigraph parsers do the work. Before each stands a guard, which refuses text that would make it
//! use memory out of all proportion, and asks for room for the rest before the parser sees it.

mod detect;
mod json;
mod json_gaps;
mod owl;
mod turtle;
mod xml;

use std::io::{Cursor, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use hashbrown::HashMap;
use oxrdf::{Quad, TermRef};

use crate::compression::Counted;
use crate::text::write_text;
use crate::{Action, BYTE_ORDER_MARK, Chunk, ChunkBuilder, Error, Format, Room, Scope};

/// How deep brackets or elements may nest. Some writers nest a list one level for each item.
const DEPTH_MAX: usize = 4096;
/// How much a parser may have to hold in copies of what was declared once: prefixes, bases and the like.
const COPIED_BYTES_MAX: usize = 256 << 20;
/// The longest prefix or base. The parser copies it for each use.
const DECLARED_BYTES_MAX: usize = 8 << 10;

/// A list of small numbers grows about 130 times, and little else comes near.
const EXPANSION_MAX: u64 = 500;
const EXPANSION_FREE_BYTES: u64 = 256 << 20;

/// The parser, its triple and the chunk each copy a term, in buffers that double.
const TERM_COPIES: usize = 6;
/// What a table needs for an entry beyond its text, at the moment when it grows.
const ENTRY_BYTES: usize = 88;

type Quads<'a> = Box<dyn Iterator<Item = Result<Quad, Error>> + Send + 'a>;

pub struct Document<'a> {
    quads: Quads<'a>,
    scope: Scope,
    /// The parsers give random labels to blank nodes that have none. Numbering those in order of
    /// appearance makes every reading of a file the same.
    anonymous: HashMap<u128, usize>,
    anonymous_room: Room,
    read_bytes: Arc<AtomicU64>,
    /// With prefixes and entities expanded, which can make a bomb of a document as of an archive.
    term_bytes: u64,
}

impl<'a> Document<'a> {
    pub fn new(text: impl Read + Send + 'a, format: Format, scope: Scope, room: Room) -> Self {
        let read_bytes = Arc::new(AtomicU64::new(0));
        let text = Counted { reader: text, bytes: read_bytes.clone() };
        // Nothing is read before the first quad is asked for: the caller may not be on a thread that can block.
        let parser_room = room.another();
        let opened = std::iter::once_with(move || open(text, format, parser_room));
        let quads = Box::new(
            opened.flat_map(|quads| quads.unwrap_or_else(|error| Box::new([Err(error)].into_iter()))),
        );
        Self { quads, scope, anonymous: HashMap::new(), anonymous_room: room, read_bytes, term_bytes: 0 }
    }

    /// The next triples, about as many as `bytes` of N-Triples would hold.
    pub fn next_chunk(&mut self, bytes: usize, room: &mut Room) -> Result<Option<Chunk>, Error> {
        let mut chunk = ChunkBuilder::default();
        let (mut text, mut taken_bytes, mut chunk_bytes) = (Vec::new(), 0, 0);
        while taken_bytes < bytes && (chunk.triples.is_empty() || chunk_bytes < room.ample_bytes()) {
            let Some(Quad { subject, predicate, object, graph_name }) = self.quads.next().transpose()? else {
                break;
            };
            let triple = [subject.as_ref().into(), predicate.as_ref().into(), object.as_ref()].map(|term| {
                text.clear();
                self.write(term, &mut text);
                taken_bytes += text.len();
                chunk.terms.intern(&text)
            });
            chunk.push_positions(Action::Add, self.scope.graph_of(&graph_name, &mut text), triple);
            if !graph_name.is_default_graph() {
                taken_bytes += text.len();
            }
            let terms = chunk.terms.terms();
            chunk_bytes = 2 * terms.text_bytes() + ENTRY_BYTES * (terms.len() + chunk.triples.len() / 2);
            room.grow_to(chunk_bytes, "a term")?;
            self.anonymous_room
                .grow_to(ENTRY_BYTES * self.anonymous.len(), "the blank nodes without labels")?;
            if self.term_bytes + taken_bytes as u64
                > EXPANSION_FREE_BYTES + EXPANSION_MAX * self.read_bytes.load(Relaxed)
            {
                return Err(Error::unusable(format!("the document expands over {EXPANSION_MAX} times")));
            }
        }
        self.term_bytes += taken_bytes as u64;
        Ok(Some(chunk.finish()).filter(|chunk| !chunk.is_empty()))
    }

    fn write(&mut self, term: TermRef<'_>, text: &mut Vec<u8>) {
        let TermRef::BlankNode(node) = term else { return write_text(term, text) };
        // A random label has 100 bits or more. A written one that looks the same is numbered too, harmlessly.
        match node.unique_id().filter(|&id| id > u64::MAX.into()) {
            Some(id) => {
                let next = self.anonymous.len();
                self.scope.write_anonymous(*self.anonymous.entry(id).or_insert(next), text);
            }
            None => self.scope.write_labelled(node.as_str().as_bytes(), text),
        }
    }
}

fn open<'a>(mut text: impl Read + Send + 'a, named: Format, room: Room) -> Result<Quads<'a>, Error> {
    let mut start = Vec::new();
    text.by_ref().take(detect::START_BYTES).read_to_end(&mut start)?;
    if start.starts_with(BYTE_ORDER_MARK) {
        start.drain(..BYTE_ORDER_MARK.len());
    }
    let format = detect::format_of(&start, named)?;
    let text = Cursor::new(start).chain(text);
    match format {
        Format::RdfXml => Ok(xml::quads(text, room)),
        Format::JsonLd => json::quads(text, room),
        Format::Functional | Format::OwlXml | Format::Manchester | Format::Obo | Format::Sssom => {
            owl::quads(text, format, room)
        }
        _ => Ok(turtle::quads(text, format, room)),
    }
}

/// For the formats in which the end of a document can change the meaning of its start.
fn read_whole(text: impl Read, room: &mut Room) -> Result<String, Error> {
    String::from_utf8(read_bytes(text, room)?).map_err(|error| {
        let mut position = Position::default();
        position.advance(&error.as_bytes()[..error.utf8_error().valid_up_to()]);
        position.error("the text is not UTF-8")
    })
}

fn read_bytes(mut text: impl Read, room: &mut Room) -> Result<Vec<u8>, Error> {
    let mut whole = Vec::new();
    loop {
        let more = whole.len() / 4 + (64 << 10);
        // Growing may copy it.
        room.grow_to(2 * whole.len() + more, "a file in this syntax, which is held whole,")?;
        whole.reserve_exact(more);
        room.shrink_to(whole.capacity());
        if text.by_ref().take(more as u64).read_to_end(&mut whole)? < more {
            return Ok(whole);
        }
    }
}

/// How far a guard has read.
#[derive(Clone, Copy, Default)]
struct Position {
    lines_before: u64,
    bytes_before_in_line: u64,
}

impl Position {
    fn advance(&mut self, text: &[u8]) {
        self.lines_before += memchr::memchr_iter(b'\n', text).count() as u64;
        self.bytes_before_in_line = match memchr::memrchr(b'\n', text) {
            Some(end) => (text.len() - end - 1) as u64,
            None => self.bytes_before_in_line + text.len() as u64,
        };
    }

    fn error(self, message: impl ToString) -> Error {
        Error::syntax(self.lines_before + 1, self.bytes_before_in_line + 1, message)
    }
}
