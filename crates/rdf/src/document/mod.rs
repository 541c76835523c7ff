//! Parses the formats that can only be read from start to end: RDF/XML, JSON-LD, the syntaxes of OWL, and whatever
//! Turtle and TriG [`crate::turtle`] does not take.
//!
//! For RDF, the Oxigraph parsers do the work. A short text can make any of these parsers very large or very slow, so
//! they run in a sandbox if the program has those.

mod detect;
mod json;
mod json_gaps;
mod json_keys;
mod sandboxed;
mod statements;
pub mod text;
mod turtle;
pub mod xml;
mod xml_doctype;
mod xml_encoding;
pub mod xml_entities;
mod xml_grammar;
mod xml_literal;
mod xml_plain;
mod xml_rewrite;
mod xml_tags;

use std::io::Read;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use self::sandboxed::Sandboxed;
pub use self::sandboxed::{EXPANSION_FREE_BYTES, EXPANSION_MAX, Parse};
pub use self::statements::made_up_id;
use self::statements::{Statements, statements};
use crate::compression::Counted;
use crate::{Action, Budget, Chunk, ChunkBuilder, Error, Format, Room, Scope, Terms};

/// What a table needs for an entry beyond its text, at the moment when it grows.
const ENTRY_BYTES: usize = 88;

/// Once all of a document has been read: what it has that its syntax makes no triples of, in words.
pub type LeftOut = Arc<OnceLock<String>>;

pub struct Document<'a> {
    statements: Statements<'a>,
    /// The latest of them, and how many of its terms have been taken.
    batch: (Terms, usize),
    /// Of those terms.
    tags: Vec<u32>,
    read_bytes: Arc<AtomicU64>,
    /// With prefixes and entities expanded, which can make a bomb of a document as of an archive.
    term_bytes: u64,
    pub left_out: LeftOut,
}

impl<'a> Document<'a> {
    pub fn new(text: impl Read + Send + 'a, task: Parse, room: Room, is_cancelled: Arc<AtomicBool>) -> Self {
        let (read_bytes, left_out) = (Arc::new(AtomicU64::new(0)), LeftOut::default());
        let text = Counted { reader: text, bytes: read_bytes.clone() };
        let statements = match tessera_sandbox::is_available() {
            true => Sandboxed::statements(text, task, room, is_cancelled, left_out.clone()),
            false => statements(text, task, left_out.clone()),
        };
        Self { statements, left_out, batch: Default::default(), tags: Vec::new(), read_bytes, term_bytes: 0 }
    }

    /// All of a text whose cost is known to be small, without a sandbox.
    pub fn parse_here(text: &'a [u8], format: Format, scope: Scope) -> Result<Chunk, Error> {
        let (statements, read_bytes) = (
            statements(text, Parse::new(format, scope), LeftOut::default()),
            Arc::new((text.len() as u64).into()),
        );
        let mut document = Self {
            statements,
            left_out: LeftOut::default(),
            batch: Default::default(),
            tags: Vec::new(),
            read_bytes,
            term_bytes: 0,
        };
        Ok(document.next_chunk(usize::MAX, &mut Budget::unlimited().room())?.unwrap_or_default())
    }

    /// The next triples, about as many as `bytes` of N-Triples would hold.
    pub fn next_chunk(&mut self, bytes: usize, room: &mut Room) -> Result<Option<Chunk>, Error> {
        let (mut chunk, mut taken_bytes, mut chunk_bytes) = (ChunkBuilder::default(), 0, 0);
        while taken_bytes < bytes && (chunk.triples.is_empty() || chunk_bytes < room.ample_bytes()) {
            let Some(statement_bytes) = self.take_statement(&mut chunk)? else { break };
            taken_bytes += statement_bytes;
            let terms = chunk.terms.terms();
            chunk_bytes = 2 * terms.text_bytes() + ENTRY_BYTES * (terms.len() + chunk.triples.len() / 2);
            room.grow_to(chunk_bytes, "a term")?;
            if self.term_bytes + taken_bytes as u64
                > EXPANSION_FREE_BYTES + EXPANSION_MAX * self.read_bytes.load(Relaxed)
            {
                return Err(Error::unusable(format!("the document expands over {EXPANSION_MAX} times")));
            }
        }
        self.term_bytes += taken_bytes as u64;
        Ok(Some(chunk.finish()).filter(|chunk| !chunk.is_empty()))
    }

    /// Adds the next one to a `chunk`, and gives the length of its terms.
    fn take_statement(&mut self, chunk: &mut ChunkBuilder) -> Result<Option<usize>, Error> {
        if self.batch.1 == self.batch.0.len() {
            let Some(mut batch) = self.statements.next().transpose()? else { return Ok(None) };
            (self.tags, self.batch) = (chunk.terms.tags(&mut batch), (batch, 0));
        }
        let ((batch, taken), table) = (&mut self.batch, &mut chunk.terms.interner);
        let (statement, tags) = ([0, 1, 2, 3].map(|at| batch.get(*taken + at)), &self.tags[*taken..]);
        *taken += 4;
        // The slots of a later statement's terms, and the texts of a nearer one's.
        tags.iter().skip(32).take(3).for_each(|tag| table.prefetch_slot(*tag));
        table.prefetch(tags.iter().skip(16).take(3).copied());
        let triple = [0, 1, 2].map(|at| table.intern_tagged(statement[at], tags[at]));
        chunk.push_positions(Action::Add, Some(statement[3]).filter(|it| !it.is_empty()), triple);
        Ok(Some(statement.iter().map(|term| term.len()).sum()))
    }
}
