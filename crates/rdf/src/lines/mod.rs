//! Parses N-Triples, N-Quads and the quads of patches, with the result that `oxttl` would give, many times faster.
//!
//! Nearly every real line is canonical terms with one space between them. Such a line is cut at its
//! spaces and the parts are looked up as they are. Only a part that is new to the chunk is checked: the
//! table holds nothing but valid, canonical terms, so whatever is found there is one. Any line that
//! does not pass goes to `oxttl`, which alone decides what is an error.

mod batch;
mod encoder;
mod patch;
pub mod plain;

use std::io::{BufRead, Read};

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64};
use memchr::{memmem, memrchr};
use oxrdf::{GraphName, Quad, TermRef};
use oxttl::{NQuadsParser, NTriplesParser, TurtleSyntaxError};

use self::batch::{Batch, LINES_MAX, Labels};
pub use self::encoder::LineEncoder;
pub use self::patch::Transactions;
use crate::padded::{BLOCK_BYTES, Padded, between, equal};
use crate::prefetch::prefetch;
use crate::text::{LANG_STRING, check_terms, write_text};
use crate::{Action, BYTE_ORDER_MARK, Chunk, ChunkBuilder, Error, Format, Scope, TERM_BYTES_MAX, rdf_12};

/// No term of a line this long can be too long, even with its scope's prefix.
const PLAIN_BYTES_MAX: usize = TERM_BYTES_MAX - 256;

/// No more text than this is in one [`Batch`], unless it is one line.
const BATCH_BYTES_MAX: usize = 64 << 10;

/// The text is asked for this far ahead.
const AHEAD_BYTES: usize = 8 << 10;

/// A line has room for four of the longest terms, since rules and equality may bring any together. A patch must also be able to
/// delete the far longer ones that the updates of release 0.2 could save.
pub fn line_bytes_max(format: Format) -> usize {
    if format == Format::Patch { 1 << 30 } else { 4 * TERM_BYTES_MAX + 16 }
}

/// Parses all of `text`, whose lines count from 1. A bad line adds no triple; its error goes to
/// `on_bad_line`, which may return it to stop there. The text must have passed through
/// [`LineFeeds`](crate::line_ends::LineFeeds).
pub fn parse(
    text: impl BufRead,
    expected_bytes: usize,
    format: Format,
    scope: &Scope,
    on_bad_line: impl FnMut(Error) -> Result<(), Error>,
) -> Result<Chunk, Error> {
    parse_into(ChunkBuilder::for_text(expected_bytes), text, format, scope, on_bad_line)
        .map(ChunkBuilder::finish)
}

/// The same, but it adds the lines to a `chunk`, which has no other terms than those of lines with this `scope`.
pub fn parse_into(
    chunk: ChunkBuilder,
    mut text: impl BufRead,
    format: Format,
    scope: &Scope,
    mut on_bad_line: impl FnMut(Error) -> Result<(), Error>,
) -> Result<ChunkBuilder, Error> {
    let mut parser = LineParser::new(format, scope, chunk, 0);
    let mut straddling = Vec::new();
    loop {
        // Whole lines are parsed where they lie, and only those at the buffer's end are copied.
        let buffer = Padded::within(text.fill_buf()?);
        let taken = buffer.map_or(Ok(0), |buffer| parser.whole_lines(buffer, &mut on_bad_line))?;
        text.consume(taken);
        straddling.clear();
        if finish_line(&mut text, &mut straddling, line_bytes_max(format))? == 0 {
            return Ok(parser.chunk);
        }
        straddling.extend((!straddling.ends_with(b"\n")).then_some(b'\n'));
        parser.whole_lines(Padded::by_extending(&mut straddling), &mut on_bad_line)?;
    }
}

/// What one pass over some text tells.
pub struct Census {
    pub line_feeds: u64,
    /// The most memory that the text takes until its chunk is encoded: as itself, as terms and compressed, and
    /// with the tables' share for each line. Other control characters end lines too, or grow when escaped.
    pub parsing_bytes: usize,
}

impl Census {
    pub fn of(text: &[u8]) -> Self {
        let (blocks, rest) = text.as_chunks::<BLOCK_BYTES>();
        let mut last = [b' '; BLOCK_BYTES];
        last[..rest.len()].copy_from_slice(rest);
        dispatch!(Level::new(), simd => {
            let (mut line_feeds, mut controls) = (0, 0);
            for block in blocks.iter().chain([&last]) {
                let block = u8x64::from_slice(simd, block);
                line_feeds += u64::from(equal(block, b'\n').count_ones());
                controls += between(block, 0, b' ' - 1).count_ones() as usize;
            }
            Self { line_feeds, parsing_bytes: 3 * text.len() + 128 * controls }
        })
    }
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
    labels: Labels,
    chunk: ChunkBuilder,
    /// The last graph name that was found valid.
    graph: Vec<u8>,
    scratch: Vec<u8>,
    lines_before: u64,
}

/// The parts of a line, of which only the graph has been checked.
#[derive(Clone, Copy)]
struct Words<'l> {
    action: Action,
    terms: [Padded<'l>; 3],
    graph: Option<&'l [u8]>,
}

type OnBadLine<'a> = &'a mut dyn FnMut(Error) -> Result<(), Error>;

impl<'a> LineParser<'a> {
    fn new(format: Format, scope: &'a Scope, chunk: ChunkBuilder, lines_before: u64) -> Self {
        // A patch has mostly stored labels, which stay as they are.
        let labels =
            Labels::beginning(&if format == Format::Patch { b"_:".to_vec() } else { scope.label(b"") });
        Self { format, scope, labels, chunk, graph: Vec::new(), scratch: Vec::new(), lines_before }
    }

    /// Parses `text` up to its last line feed, and says how many bytes that is.
    fn whole_lines(&mut self, text: Padded, on_bad_line: OnBadLine) -> Result<usize, Error> {
        dispatch!(Level::new(), simd => self.lines(simd, text, on_bad_line))
    }

    /// A line that ends a [`Batch`] is taken alone, and the next batch is shorter, since such lines come in flocks.
    #[inline(always)]
    fn lines<S: Simd>(&mut self, simd: S, text: Padded, on_bad_line: OnBadLine) -> Result<usize, Error> {
        let (mut rest, mut batch, mut wanted) = (text, Batch::new(text), LINES_MAX);
        let (mut ends, mut changes) = ([0; LINES_MAX + 1], [(Action::Add, None); LINES_MAX]);
        loop {
            let (mut lines, mut ahead) = (0, rest);
            while lines < wanted
                && let Some(end) = ahead.find::<4, S>(simd, b'\n')
                && ends[lines] + end < BATCH_BYTES_MAX
                && let Some(Words { action, terms, graph }) = self.cut(simd, ahead.until(end))
                && (self.format != Format::Patch || terms.iter().all(|it| is_as_stored(it.text())))
            {
                [0, 64, 128].into_iter().for_each(|offset| prefetch(ahead.onwards(), AHEAD_BYTES + offset));
                batch.set(lines, terms);
                (changes[lines], ends[lines + 1]) = ((action, graph), ends[lines] + end + 1);
                (ahead, lines) = (ahead.after(end + 1), lines + 1);
            }
            let mut triples = batch.take(simd, &mut self.chunk.terms, &self.labels);
            let taken = triples.len();
            for same in changes[..taken].chunk_by(|one, other| one == other) {
                let ((action, graph), own) =
                    (same[0], triples.split_off(..same.len()).expect("one for each"));
                self.chunk.extend_positions(action, graph.or(self.scope.default_graph()), own);
            }
            (rest, self.lines_before) = (rest.after(ends[taken]), self.lines_before + taken as u64);
            if taken < wanted {
                let Some(end) = memchr::memchr(b'\n', rest.text()) else {
                    return Ok(text.len() - rest.len());
                };
                if end > PLAIN_BYTES_MAX || self.plain_line(rest.until(end)).is_none() {
                    self.line(rest.until(end))
                        .or_else(|error| on_bad_line(error.after_lines(self.lines_before)))?;
                }
                (rest, self.lines_before) = (rest.after(end + 1), self.lines_before + 1);
            }
            wanted = ((wanted + 3 * taken) / 2).clamp(1, LINES_MAX);
        }
    }

    #[inline(never)]
    fn line(&mut self, line: Padded) -> Result<(), Error> {
        let too_long = |bytes: usize, more: &str| {
            Error::syntax(1, 1, format!("the line is longer than {} MiB{more}", bytes >> 20))
        };
        if line.len() > line_bytes_max(self.format) {
            return Err(too_long(line_bytes_max(self.format), ""));
        }
        // Most likely the file has other line ends, or is no text at all.
        if line.len() > TERM_BYTES_MAX && !line.text().trim_ascii_end().ends_with(b".") {
            return Err(too_long(TERM_BYTES_MAX, ", and does not end in a dot"));
        }
        // On any line, since files are joined with `cat`, and a piece does not know whether it is the first.
        let line =
            line.after(if line.text().starts_with(BYTE_ORDER_MARK) { BYTE_ORDER_MARK.len() } else { 0 });
        if self.format == Format::Patch {
            return self.row(without_last(line, b'\r'));
        }
        self.any_line(Action::Add, line.text())
    }

    fn row(&mut self, row: Padded) -> Result<(), Error> {
        // A deletion may have longer terms than are allowed now.
        let is_long_deletion = row.len() > PLAIN_BYTES_MAX && row.text().starts_with(b"D ");
        if is_long_deletion.then(|| self.plain_line(row)).flatten().is_none()
            && let Some((action, quad)) = patch::read_row(row.text())?
        {
            self.any_line(action, &quad)?;
        }
        Ok(())
    }

    /// Takes the line's triple, unless the line needs the full parser.
    #[inline(never)]
    fn plain_line(&mut self, line: Padded) -> Option<()> {
        dispatch!(Level::new(), simd => {
            let Words { action, terms: [subject, predicate, object], graph } = self.cut(simd, line)?;
            let triple = [self.term(simd, subject)?, self.term(simd, predicate)?, self.term(simd, object)?];
            self.chunk.push_positions(action, graph.or(self.scope.default_graph()), triple);
            Some(())
        })
    }

    /// Cuts a line at its spaces, unless it plainly needs the full parser.
    #[inline(always)]
    fn cut<'l, S: Simd>(&mut self, simd: S, line: Padded<'l>) -> Option<Words<'l>> {
        let (action, line) = match (self.format, line.text()) {
            (Format::Patch, [b'A', b' ', ..]) => (Action::Add, line.after(2)),
            (Format::Patch, [b'D', b' ', ..]) => (Action::Delete, line.after(2)),
            (Format::Patch, _) => return None,
            _ => (Action::Add, line),
        };
        let line = without_last(line, b'\r');
        let line = without_last(line.until(line.text().strip_suffix(b".")?.len()), b' ');
        let [first, second] = line.find_two(simd, b' ')?;
        let (subject, predicate) = (line.until(first), line.until(second).after(first + 1));
        if subject.window()[0] == b'"' || predicate.window()[0] != b'<' {
            return None;
        }
        let rest = line.after(second + 1);
        let (object, graph) =
            if self.format == Format::NTriples { (rest, None) } else { self.split_graph(simd, rest) };
        Some(Words { action, terms: [subject, predicate, plain::without_xsd_string(object)], graph })
    }

    #[inline(always)]
    fn term<S: Simd>(&mut self, simd: S, term: Padded) -> Option<u32> {
        if let Some(label) = term.text().strip_prefix(b"_:") {
            return plain::is_label(label).then(|| self.blank_node(label));
        }
        let word = self.chunk.terms.word(simd, term);
        match self.chunk.terms.find(simd, word) {
            Ok(position) => Some(position),
            Err(place) if plain::is_iri_or_literal(simd, word.term) => {
                Some(self.chunk.terms.add(place, word))
            }
            Err(_) => {
                plain::respelled(word.term.text(), &mut self.scratch).map(|it| self.chunk.terms.intern(it))
            }
        }
    }

    fn blank_node(&mut self, label: &[u8]) -> u32 {
        self.scratch.clear();
        if self.format == Format::Patch && Scope::is_stored_label(label) {
            self.scratch.extend(b"_:".iter().chain(label));
        } else {
            self.scope.write_labelled(label, &mut self.scratch);
        }
        match self.format {
            Format::Patch => self.chunk.terms.intern(&self.scratch),
            // A batch looks it up as it is written.
            _ => self.chunk.terms.intern_as(&self.scratch, &[b"_:", label]),
        }
    }

    /// The object, and the graph's IRI if one follows it.
    #[inline(always)]
    fn split_graph<'l, S: Simd>(&mut self, simd: S, rest: Padded<'l>) -> (Padded<'l>, Option<&'l [u8]>) {
        let Some(space) = memrchr(b' ', rest.text()) else { return (rest, None) };
        let graph = rest.after(space + 1);
        if graph.len() == 0 || graph.text() != self.graph {
            if !plain::is_iri(simd, graph) {
                return (rest, None);
            }
            graph.text().clone_into(&mut self.graph);
        }
        (rest.until(space), Some(graph.text()))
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

#[inline(always)]
fn without_last(text: Padded, byte: u8) -> Padded {
    text.until(text.len() - usize::from(text.text().last() == Some(&byte)))
}

/// Whether a `word` of a patch needs no scope.
#[inline(always)]
fn is_as_stored(word: &[u8]) -> bool {
    word.strip_prefix(b"_:").is_none_or(Scope::is_stored_label)
}
