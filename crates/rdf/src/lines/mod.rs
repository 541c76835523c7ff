//! Parses N-Triples, N-Quads and the quads of patches, with the result that `oxttl` would give, many times faster.
//!
//! Nearly every real line is canonical terms with one space between them. Such a line is cut at its
//! spaces and the parts are looked up as they are. Only a part that is new to the chunk is checked: the
//! table holds nothing but valid, canonical terms, so whatever is found there is one. Any line that
//! does not pass goes to `oxttl`, which alone decides what is an error.

mod patch;
mod plain;

use std::io::{BufRead, Read};
use std::mem;

use memchr::{memchr, memmem, memrchr};
use oxrdf::{GraphName, Quad, TermRef};
use oxttl::{NQuadsParser, NTriplesParser, TurtleSyntaxError};

pub use self::patch::Transactions;
use crate::interner::{TERMS_AT_ONCE, Tagged};
use crate::text::{LANG_STRING, check_terms, write_text};
use crate::{Action, BYTE_ORDER_MARK, Chunk, ChunkBuilder, Error, Format, Scope, TERM_BYTES_MAX, rdf_12};

/// No term of a line this long can be too long, even with its scope's prefix.
const PLAIN_BYTES_MAX: usize = TERM_BYTES_MAX - 256;

/// A line has room for four of the longest terms, since rules and equality may bring any together. A patch must also be able to
/// delete the far longer ones that the updates of release 0.2 could save.
pub fn line_bytes_max(format: Format) -> usize {
    if format == Format::Patch { 1 << 30 } else { 4 * TERM_BYTES_MAX + 16 }
}

/// Parses all of `text`, whose lines count from 1. A bad line adds no triple; its error goes to
/// `on_bad_line`, which may return it to stop there. The text must have passed through
/// [`LineFeeds`](crate::line_ends::LineFeeds).
pub fn parse(
    mut text: impl BufRead,
    format: Format,
    scope: &Scope,
    mut on_bad_line: impl FnMut(Error) -> Result<(), Error>,
) -> Result<Chunk, Error> {
    let mut parser = LineParser::new(format, scope);
    let mut straddling = Vec::new();
    loop {
        // Whole lines are parsed where they lie, and only the one across the buffer's end is copied.
        let (buffer, mut start) = (text.fill_buf()?, 0);
        let lines =
            memchr::memchr_iter(b'\n', buffer).map(|end| &buffer[mem::replace(&mut start, end + 1)..end]);
        parser.lines(lines, &mut on_bad_line)?;
        text.consume(start);
        straddling.clear();
        if finish_line(&mut text, &mut straddling, line_bytes_max(format))? == 0 {
            return Ok(parser.chunk.finish());
        }
        parser
            .lines([straddling.strip_suffix(b"\n").unwrap_or(&straddling)].into_iter(), &mut on_bad_line)?;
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
fn finish_line(text: &mut impl BufRead, line: &mut Vec<u8>, bytes_max: usize) -> std::io::Result<usize> {
    let read = text.take(bytes_max as u64 + 1).read_until(b'\n', line)?;
    if read > bytes_max && !line.ends_with(b"\n") {
        text.skip_until(b'\n')?;
        line.push(b'\n');
    }
    Ok(read)
}

struct LineParser<'a> {
    format: Format,
    scope: &'a Scope,
    chunk: ChunkBuilder,
    /// The last graph name that was found valid.
    graph: Vec<u8>,
    scratch: Vec<u8>,
    lines_before: u64,
}

/// The parts of a line, of which only the graph has been checked.
struct Words<'l> {
    terms: [Tagged<'l>; 3],
    graph: Option<&'l [u8]>,
    repeats_subject: bool,
}

impl<'a> LineParser<'a> {
    fn new(format: Format, scope: &'a Scope) -> Self {
        let (chunk, graph, scratch) = Default::default();
        Self { format, scope, chunk, graph, scratch, lines_before: 0 }
    }

    /// Cuts several lines before it takes any, so that their terms wait for memory together.
    fn lines<'l>(
        &mut self,
        mut lines: impl Iterator<Item = &'l [u8]>,
        on_bad_line: &mut impl FnMut(Error) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut batch = Vec::new();
        // The subject of the line above, as it was cut and as it was taken.
        let (mut subject, mut position) = (None, None);
        loop {
            for line in lines.by_ref().take(TERMS_AT_ONCE / 3) {
                let may_be_plain = self.format != Format::Patch && line.len() <= PLAIN_BYTES_MAX;
                let words = if may_be_plain { self.cut(line, subject) } else { None };
                subject = words.as_ref().map(|words| words.terms[0]);
                batch.push((line, words));
            }
            if batch.is_empty() {
                return Ok(());
            }
            // Predicates are few, and stay in the cache.
            let terms = batch
                .iter()
                .flat_map(|(_, words)| words)
                .flat_map(|words| [&words.terms[0], &words.terms[2]]);
            self.chunk.terms.prefetch(terms);
            for (line, words) in &batch {
                position = words.as_ref().and_then(|words| self.take(Action::Add, words, position));
                if position.is_none() {
                    self.line(line).or_else(|error| on_bad_line(error.after_lines(self.lines_before)))?;
                }
                self.lines_before += 1;
            }
            batch.clear();
        }
    }

    fn line(&mut self, line: &[u8]) -> Result<(), Error> {
        let too_long = |bytes: usize, more: &str| {
            Error::syntax(1, 1, format!("the line is longer than {} MiB{more}", bytes >> 20))
        };
        if line.len() > line_bytes_max(self.format) {
            return Err(too_long(line_bytes_max(self.format), ""));
        }
        // Most likely the file has other line ends, or is no text at all.
        if line.len() > TERM_BYTES_MAX && !line.trim_ascii_end().ends_with(b".") {
            return Err(too_long(TERM_BYTES_MAX, ", and does not end in a dot"));
        }
        // On any line, since files are joined with `cat`, and a piece does not know whether it is the first.
        let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
        if self.format == Format::Patch {
            return self.row(line.strip_suffix(b"\r").unwrap_or(line));
        }
        self.any_line(Action::Add, line)
    }

    fn row(&mut self, row: &[u8]) -> Result<(), Error> {
        let taken = match row {
            [b'A', b' ', quad @ ..] if quad.len() <= PLAIN_BYTES_MAX => self.plain_line(Action::Add, quad),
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
    fn plain_line(&mut self, action: Action, line: &[u8]) -> Option<()> {
        let words = self.cut(line, None)?;
        self.take(action, &words, None).map(drop)
    }

    /// Cuts a line at its spaces, unless it plainly needs the full parser. Most lines repeat the subject `above`.
    #[inline(always)]
    fn cut<'l>(&mut self, line: &'l [u8], above: Option<Tagged<'l>>) -> Option<Words<'l>> {
        let line = line.strip_suffix(b".").or_else(|| line.strip_suffix(b".\r"))?;
        let line = line.strip_suffix(b" ").unwrap_or(line);
        let repeated = above.filter(|it| line.get(it.text.len()) == Some(&b' ') && line.starts_with(it.text));
        let subject = match repeated {
            Some(subject) => subject,
            None => Tagged::new(first_word(line).filter(|(word, _)| !word.starts_with(b"\""))?.0),
        };
        let (predicate, rest) =
            first_word(&line[subject.text.len() + 1..]).filter(|(word, _)| word.starts_with(b"<"))?;
        let (object, graph) =
            if self.format == Format::NTriples { (rest, None) } else { self.split_graph(rest) };
        let terms = [subject, Tagged::new(predicate), Tagged::new(plain::without_xsd_string(object))];
        Some(Words { terms, graph, repeats_subject: repeated.is_some() })
    }

    /// Takes a triple if its terms are canonical, and returns its subject's position, which may be known from the line `above`.
    #[inline(always)]
    fn take(&mut self, action: Action, words: &Words, above: Option<u32>) -> Option<u32> {
        let [subject, predicate, object] = words.terms;
        let subject = above.filter(|_| words.repeats_subject).or_else(|| self.term(subject))?;
        let triple = [subject, self.term(predicate)?, self.term(object)?];
        self.chunk.push_positions(action, words.graph.or(self.scope.default_graph()), triple);
        Some(subject)
    }

    #[inline]
    fn term(&mut self, word: Tagged) -> Option<u32> {
        let Some(label) = word.text.strip_prefix(b"_:") else {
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
        if line.iter().all(is_space) || (line[0] == b'#' && line.is_ascii()) {
            return Ok(());
        }
        if let Some(text) = line.utf8_chunks().next().filter(|text| !text.invalid().is_empty()) {
            let column = text.valid().chars().count() as u64 + 1;
            return Err(Error::syntax(1, column, "the text is not valid UTF-8"));
        }
        let mut quads: Result<Vec<Quad>, TurtleSyntaxError> = if self.format == Format::NTriples {
            let triples = NTriplesParser::new().for_slice(line);
            triples.map(|triple| Ok(triple?.in_graph(GraphName::DefaultGraph))).collect()
        } else {
            NQuadsParser::new().for_slice(line).collect()
        };
        // Release 0.2 stored such literals, and they must be able to go.
        if action == Action::Delete
            && quads.is_err()
            && let other = String::from_utf8_lossy(line).replace(LANG_STRING, "^^<x:>")
            && NQuadsParser::new().for_slice(&other).all(|quad| quad.is_ok())
        {
            quads = NQuadsParser::new().lenient().for_slice(line).collect();
        }
        let at_fault = |error: TurtleSyntaxError| {
            let start = error.location().start;
            // A `<` too many is a mistake, unless the line closes it.
            let text = line
                .get(start.offset as usize..)
                .filter(|it| !it.starts_with(b"<<") || memmem::find(it, b">>").is_some());
            Error::syntax(1, start.column + 1, rdf_12::message_for(&error, text.unwrap_or_default()))
        };
        for Quad { subject, predicate, object, graph_name } in quads.map_err(at_fault)? {
            let triple = [subject.as_ref().into(), predicate.as_ref().into(), object.as_ref()];
            let triple = triple.map(|term| {
                if let TermRef::BlankNode(node) = term {
                    return self.blank_node(node.as_str().as_bytes());
                }
                self.scratch.clear();
                write_text(term, &mut self.scratch);
                self.chunk.terms.intern(&self.scratch)
            });
            let graph = self.scope.graph_of(&graph_name, &mut self.scratch);
            if action == Action::Add {
                let [subject, predicate, object] =
                    triple.map(|position| self.chunk.terms.terms().get(position as usize));
                check_terms(&[subject, predicate, object, graph.unwrap_or_default()])
                    .map_err(|why| Error::syntax(1, 1, why))?;
            }
            self.chunk.push_positions(action, graph, triple);
        }
        Ok(())
    }
}

#[inline]
fn first_word(text: &[u8]) -> Option<(&[u8], &[u8])> {
    memchr(b' ', text).map(|space| (&text[..space], &text[space + 1..]))
}
