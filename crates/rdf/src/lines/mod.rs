//! Parses N-Triples, N-Quads and the quads of patches, with the result that `oxttl` would give, many times faster.
//!
//! Nearly every real line is canonical terms with one space between them. Such a line is cut at its
//! spaces and the parts are looked up as they are. Only a part that is new to the chunk is checked: the
//! table holds nothing but valid, canonical terms, so whatever is found there is one. Any line that
//! does not pass goes to `oxttl`, which alone decides what is an error.

mod patch;
mod plain;

use std::io::{BufRead, Read};

use memchr::{memchr, memrchr};
use oxrdf::{GraphName, Quad, TermRef};
use oxttl::{NQuadsParser, NTriplesParser, TurtleSyntaxError};

use crate::text::write_text;
use crate::{Action, BYTE_ORDER_MARK, Chunk, ChunkBuilder, Error, Format, LINE_BYTES_MAX, Scope};

/// Parses all of `text`, whose lines count from 1. A bad line adds no triple; its error goes to
/// `on_bad_line`, which may return it to stop there.
pub fn parse(
    mut text: impl BufRead,
    format: Format,
    scope: &Scope,
    mut on_bad_line: impl FnMut(Error) -> Result<(), Error>,
) -> Result<Chunk, Error> {
    let mut parser = Parser::new(format, scope);
    let mut lines_before = 0;
    let mut take = |line: &[u8]| {
        lines_before += 1;
        parser.line(line).or_else(|error| on_bad_line(error.after_lines(lines_before - 1)))
    };
    let mut straddling = Vec::new();
    loop {
        // Whole lines are parsed where they lie, and only the one across the buffer's end is copied.
        let buffer = text.fill_buf()?;
        let mut start = 0;
        for end in memchr::memchr_iter(b'\n', buffer) {
            take(&buffer[start..end])?;
            start = end + 1;
        }
        text.consume(start);
        straddling.clear();
        if finish_line(&mut text, &mut straddling)? == 0 {
            return Ok(parser.chunk.finish());
        }
        take(straddling.strip_suffix(b"\n").unwrap_or(&straddling))?;
    }
}

/// The most memory that `text` takes until its chunk is encoded: as itself, as terms and compressed, and
/// with the tables' share for each line. Other control characters end lines too, or grow when escaped.
pub fn parsing_bytes(text: &[u8]) -> usize {
    // Counting in bytes lets the compiler take many at once.
    let controls = text.chunks(128).map(|part| part.iter().map(|&byte| u8::from(byte < b' ')).sum::<u8>());
    3 * text.len() + 128 * controls.map(usize::from).sum::<usize>()
}

/// Appends the rest of the current line to `line`, and gives the number of bytes appended.
/// A line that is too long is cut, but stays too long, so that parsing it reports the error.
fn finish_line(text: &mut impl BufRead, line: &mut Vec<u8>) -> std::io::Result<usize> {
    let read = text.take(LINE_BYTES_MAX as u64 + 1).read_until(b'\n', line)?;
    if read > LINE_BYTES_MAX && !line.ends_with(b"\n") {
        text.skip_until(b'\n')?;
        line.push(b'\n');
    }
    Ok(read)
}

struct Parser<'a> {
    format: Format,
    scope: &'a Scope,
    chunk: ChunkBuilder,
    /// The last graph name that was found valid.
    graph: Vec<u8>,
    scratch: Vec<u8>,
}

impl<'a> Parser<'a> {
    fn new(format: Format, scope: &'a Scope) -> Self {
        let (chunk, graph, scratch) = Default::default();
        Self { format, scope, chunk, graph, scratch }
    }

    #[inline]
    fn line(&mut self, line: &[u8]) -> Result<(), Error> {
        if line.len() > LINE_BYTES_MAX {
            return Err(Error::syntax(1, 1, format!("the line is longer than {} MiB", LINE_BYTES_MAX >> 20)));
        }
        // On any line, since files are joined with `cat`, and a piece does not know whether it is the first.
        let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
        if self.format == Format::Patch {
            // A carriage return ends a row too.
            return line.split(|&byte| byte == b'\r').try_for_each(|row| self.row(row));
        }
        self.plain_line(Action::Add, line).map_or_else(|| self.any_line(Action::Add, line), Ok)
    }

    fn row(&mut self, row: &[u8]) -> Result<(), Error> {
        let taken = match row {
            [b'A', b' ', quad @ ..] => self.plain_line(Action::Add, quad),
            [b'D', b' ', quad @ ..] => self.plain_line(Action::Delete, quad),
            _ => None,
        };
        if taken.is_none()
            && let Some((action, quad)) = patch::read_row(row)?
        {
            self.any_line(action, &quad)?;
        }
        Ok(())
    }

    /// Takes the line's triple, unless the line needs the full parser.
    #[inline]
    fn plain_line(&mut self, action: Action, line: &[u8]) -> Option<()> {
        let line = line.strip_suffix(b".").or_else(|| line.strip_suffix(b".\r"))?;
        let line = line.strip_suffix(b" ").unwrap_or(line);
        let (subject, rest) = match self.subject_above(line) {
            Some(found) => found,
            None => {
                let (subject, rest) = first_word(line).filter(|(word, _)| !word.starts_with(b"\""))?;
                (self.term(subject)?, rest)
            }
        };
        let (predicate, rest) = first_word(rest).filter(|(word, _)| word.starts_with(b"<"))?;
        let (object, graph) =
            if self.format == Format::NTriples { (rest, None) } else { self.split_graph(rest) };
        let triple = [subject, self.term(predicate)?, self.term(plain::without_xsd_string(object))?];
        self.chunk.push_positions(action, graph.or(self.scope.default_graph()), triple);
        Some(())
    }

    /// If `line` starts with the IRI that the last triple started with: its position, and what follows it.
    #[inline]
    fn subject_above<'l>(&self, line: &'l [u8]) -> Option<(u32, &'l [u8])> {
        let subject = self.chunk.triples.last()?[0];
        let text = self.chunk.terms.terms().get(subject as usize);
        // A blank node's stored label is not the one that the file uses for it.
        let same = line.get(text.len()) == Some(&b' ') && text[0] == b'<' && line.starts_with(text);
        same.then(|| (subject, &line[text.len() + 1..]))
    }

    #[inline]
    fn term(&mut self, word: &[u8]) -> Option<u32> {
        let Some(label) = word.strip_prefix(b"_:") else {
            return self.chunk.terms.intern_if(word, plain::is_iri_or_literal);
        };
        plain::is_label(label).then(|| self.blank_node(label))
    }

    #[inline]
    fn blank_node(&mut self, label: &[u8]) -> u32 {
        self.scratch.clear();
        if self.format == Format::Patch && Scope::is_stored_label(label) {
            self.scratch.extend(b"_:".iter().chain(label));
        } else {
            self.scope.write_labelled(label, &mut self.scratch);
        }
        self.chunk.terms.intern(&self.scratch)
    }

    /// The object, and the graph's IRI if one follows it.
    fn split_graph<'l>(&mut self, rest: &'l [u8]) -> (&'l [u8], Option<&'l [u8]>) {
        let Some(space) = memrchr(b' ', rest) else { return (rest, None) };
        let graph = &rest[space + 1..];
        if graph.is_empty() || graph != self.graph {
            if !plain::is_iri(graph) {
                return (rest, None);
            }
            graph.clone_into(&mut self.graph);
        }
        (&rest[..space], Some(graph))
    }

    #[cold]
    fn any_line(&mut self, action: Action, line: &[u8]) -> Result<(), Error> {
        // Starting a parser costs a hundred times more than such a line.
        let is_space = |byte: &u8| b" \t\r".contains(byte);
        if line.iter().all(is_space) || (line[0] == b'#' && line.is_ascii() && !line.contains(&b'\r')) {
            return Ok(());
        }
        if let Some(text) = line.utf8_chunks().next().filter(|text| !text.invalid().is_empty()) {
            let column = text.valid().chars().count() as u64 + 1;
            return Err(Error::syntax(1, column, "the text is not valid UTF-8"));
        }
        // A carriage return ends a line too, so there may be more than one triple here.
        let quads: Result<Vec<Quad>, TurtleSyntaxError> = if self.format == Format::NTriples {
            let triples = NTriplesParser::new().for_slice(line);
            triples.map(|triple| Ok(triple?.in_graph(GraphName::DefaultGraph))).collect()
        } else {
            NQuadsParser::new().for_slice(line).collect()
        };
        let at_fault =
            |error: TurtleSyntaxError| Error::syntax(1, error.location().start.column + 1, error.message());
        for Quad { subject, predicate, object, graph_name } in quads.map_err(at_fault)? {
            let triple = [subject.as_ref().into(), predicate.as_ref().into(), object.as_ref()].map(|term| {
                if let TermRef::BlankNode(node) = term {
                    return self.blank_node(node.as_str().as_bytes());
                }
                self.scratch.clear();
                write_text(term, &mut self.scratch);
                self.chunk.terms.intern(&self.scratch)
            });
            self.chunk.push_positions(action, self.scope.graph_of(&graph_name, &mut self.scratch), triple);
        }
        Ok(())
    }
}

#[inline]
fn first_word(text: &[u8]) -> Option<(&[u8], &[u8])> {
    memchr(b' ', text).map(|space| (&text[..space], &text[space + 1..]))
}
