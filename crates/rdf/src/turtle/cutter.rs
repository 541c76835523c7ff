//! Cuts Turtle and TriG into documents that mean together what the whole does.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read};
use std::mem;

use oxrdf::BlankNodeRef;

use super::namespaces::Namespaces;
use super::parser::DEPTH_MAX;
use super::tokens::{Kind, Token, Tokens};
use crate::document::{EXPANSION_FREE_BYTES, EXPANSION_MAX, made_up_id};
use crate::lines::Census;
use crate::numbering::Numbering;
use crate::{BYTE_ORDER_MARK, Error, Format, Room, Scope, to_text};

const STEP_BYTES: usize = 128 << 10;
/// No term of a statement this long can be too long as it is written.
const STATEMENT_BYTES_MAX: usize = 4 << 20;
const NAMESPACE_BYTES_MAX: usize = 256;
/// Each piece repeats them.
const DECLARATIONS_BYTES_MAX: usize = 256 << 10;
/// The most that a term has beyond its token and its namespace: a number's datatype, or a blank node's scope.
const IMPLIED_BYTES: usize = 56;
/// What a control character takes in canonical text.
const ESCAPE_BYTES: usize = 6;
/// The tables' share for a term, and for the triple that it may end.
const ENTRY_BYTES: usize = 64;
/// So many bytes of memory go to parsing a byte of ordinary N-Triples.
const PARSING_FACTOR: usize = 4;

pub struct Cutter<'a> {
    stream: Box<dyn Read + Send + 'a>,
    is_at_end: bool,
    format: Format,
    scope: Scope,
    numbering: Numbering,
    /// What has been read beyond the last piece, and its room.
    ahead: (Vec<u8>, Room),
    namespaces: Namespaces,
    /// How the graph that is open began.
    graph: Option<Vec<u8>>,
    /// Its IRI as a term, once that has been needed.
    graph_term: Option<Vec<u8>>,
    /// The first number that the piece has taken of each series of blank nodes.
    firsts: BTreeMap<u64, usize>,
    lines_before: u64,
    read_bytes: u64,
    so_far: Tally,
}

/// A document of its own. Its errors come after so many lines of the stream.
#[derive(Debug)]
pub struct Part<T> {
    pub text: T,
    pub scope: Scope,
    pub lines_before: u64,
}

pub enum Cut<'a> {
    Piece(Part<Vec<u8>>),
    /// All that is left, which cannot be cut. The cutter is of no more use.
    Rest(Part<Box<dyn Read + Send + 'a>>),
}

/// What some statements come to. The sizes are bounds.
#[derive(Clone, Copy, Default)]
struct Tally {
    /// Memory for terms and triples, beyond that for the text as it is written.
    parsing_bytes: usize,
    /// Their size as N-Quads, without the strings.
    expanded_bytes: u64,
}

enum Step {
    Statement,
    /// Nothing but space and comments is left.
    Nothing,
}

impl<'a> Cutter<'a> {
    pub fn new(stream: impl Read + Send + 'a, format: Format, scope: Scope, room: Room) -> Self {
        Self {
            stream: Box::new(stream),
            is_at_end: false,
            format,
            namespaces: Namespaces::of(&scope),
            numbering: scope.numbering.clone(),
            scope,
            ahead: (Vec::new(), room),
            graph: None,
            graph_term: None,
            firsts: BTreeMap::new(),
            lines_before: 0,
            read_bytes: 0,
            so_far: Tally::default(),
        }
    }

    /// A piece takes about as much to parse as so many `bytes` of N-Triples do, and gets that `room`.
    pub fn cut(&mut self, bytes: usize, room: &mut Room) -> Result<Option<Cut<'a>>, Error> {
        let mut text = Vec::with_capacity(bytes.min(room.ample_bytes() / 3) / 2 + STEP_BYTES);
        if self.lines_before > 0 {
            self.namespaces.write(&mut text);
            text.extend(self.graph.iter().flatten().chain(b"\n"));
        }
        let (start, lines_before) = (text.len(), self.lines_before.saturating_sub(1));
        text.extend(mem::take(&mut self.ahead.0));
        self.ahead.1.shrink_to(0);
        self.so_far.parsing_bytes = 0;
        let end = self.find_end(&mut text, start, bytes.saturating_mul(PARSING_FACTOR), room)?;
        let mut scope = self.scope.clone();
        scope.numbering = self.numbering.rewound(mem::take(&mut self.firsts), end.is_none());
        let Some(end) = end else {
            text.shrink_to_fit();
            room.shrink_to(0);
            self.ahead.1.grow_to(text.len(), "a statement")?;
            let begun = Begun(Some((Cursor::new(text), mem::replace(&mut self.ahead.1, room.another()))));
            let text = Box::new(begun.chain(mem::replace(&mut self.stream, Box::new(io::empty()))));
            return Ok(Some(Cut::Rest(Part { text, scope, lines_before })));
        };
        if end == start {
            return Ok(None);
        }
        self.ahead.0 = text.split_off(end);
        self.ahead.1.grow_to(self.ahead.0.len(), "a statement")?;
        room.grow_to(self.parsing_bytes(end), "a statement")?;
        let alone = memchr::memchr_iter(b'\r', &text).filter(|at| text.get(at + 1) != Some(&b'\n'));
        self.lines_before += Census::of(&text[start..]).line_feeds + alone.count() as u64;
        text.extend(self.graph.as_ref().map(|_| b'}'));
        Ok(Some(Cut::Piece(Part { text, scope, lines_before })))
    }

    /// For a piece of so many `bytes`: as itself, as terms and compressed.
    fn parsing_bytes(&self, bytes: usize) -> usize {
        3 * bytes + self.so_far.parsing_bytes
    }

    /// Reads into `text` until a piece of about so many `parsing_bytes` can end, and says where.
    fn find_end(
        &mut self,
        text: &mut Vec<u8>,
        mut scanned: usize,
        parsing_bytes: usize,
        room: &mut Room,
    ) -> Result<Option<usize>, Error> {
        let ample_bytes = room.ample_bytes();
        let wanted_bytes = parsing_bytes.min(ample_bytes / 4 * 3);
        let bytes_max = ample_bytes.min(wanted_bytes + 8 * STATEMENT_BYTES_MAX);
        loop {
            // No token but a long string goes beyond a line, so none is cut short unnoticed.
            let whole_lines =
                || memchr::memrchr(b'\n', &text[scanned..]).map_or(scanned, |at| scanned + at + 1);
            let known = &text[..if self.is_at_end { text.len() } else { whole_lines() }];
            if scanned == 0 && known.starts_with(BYTE_ORDER_MARK) {
                scanned = BYTE_ORDER_MARK.len();
            }
            let mut tokens = Tokens { rest: &known[scanned..] };
            while let Some(step) = self.statement(&mut tokens) {
                scanned = known.len() - tokens.rest.len();
                if self.parsing_bytes(scanned) > bytes_max || self.may_be_a_bomb() {
                    return Ok(None);
                }
                match step {
                    Step::Nothing if self.is_at_end => return Ok(self.graph.is_none().then_some(scanned)),
                    _ if self.parsing_bytes(scanned) < wanted_bytes => {}
                    _ => {
                        if let Some(rest_bytes) = rest_of_line(tokens.rest) {
                            return Ok(Some(scanned + rest_bytes));
                        }
                    }
                }
                if matches!(step, Step::Nothing) {
                    break;
                }
            }
            let unknown_bytes = text.len() - scanned;
            if self.is_at_end || 2 * unknown_bytes > STATEMENT_BYTES_MAX.min(ample_bytes / 4) {
                return Ok(None);
            }
            // A long statement is scanned again only each time that it has doubled.
            let step_bytes = STEP_BYTES.max(unknown_bytes);
            room.grow_to(text.len() + step_bytes, "a statement")?;
            let read = self.stream.by_ref().take(step_bytes as u64).read_to_end(text)?;
            self.is_at_end = read < step_bytes;
            self.read_bytes += read as u64;
        }
    }

    fn may_be_a_bomb(&self) -> bool {
        self.namespaces.longest_bytes > NAMESPACE_BYTES_MAX
            || self.namespaces.written_bytes > DECLARATIONS_BYTES_MAX
            || self.so_far.expanded_bytes > EXPANSION_FREE_BYTES + EXPANSION_MAX * self.read_bytes
    }

    /// Takes note of a statement, a directive, or the start or the end of a graph. With `None`, nothing has been noted.
    fn statement(&mut self, tokens: &mut Tokens) -> Option<Step> {
        let mut token = tokens.next();
        if token.kind == Kind::End {
            return Some(Step::Nothing);
        }
        if self.graph.is_none() && Namespaces::are_declared_by(token) {
            return self.namespaces.declare(token, tokens).map(|()| Step::Statement);
        }
        // For each open bracket, from the lowest bit on, whether it is that of a list.
        let (mut lists, mut depth, mut before) = (0_u128, 0, None::<Token>);
        let (mut anonymous, mut terms, mut longest_bytes, mut escaped_bytes) = (0, 0, 0, 0);
        loop {
            match token.kind {
                Kind::End | Kind::Unknown => return None,
                Kind::Mark(b'.') => break,
                Kind::Mark(b'{' | b'}') if self.format == Format::Turtle || depth > 0 => return None,
                Kind::Mark(b'}') => break self.graph.is_some().then_some(())?,
                Kind::Mark(b'{') => break self.open_graph(before)?,
                Kind::Mark(b']' | b')') => (lists, depth) = (lists >> 1, usize::checked_sub(depth, 1)?),
                Kind::Mark(b';' | b',' | b'^') | Kind::Tag => {}
                Kind::Label if token.text.len() > 16 && has_number(token) => return None,
                kind => {
                    let is_item = lists & 1 == 1 && before.is_some_and(|it| it.kind != Kind::Mark(b'^'));
                    anonymous += usize::from(is_item) + usize::from(kind == Kind::Mark(b'['));
                    terms += 1;
                    if kind != Kind::String {
                        longest_bytes = longest_bytes.max(token.text.len());
                    } else if token.text.iter().fold(false, |any, byte| any | byte.is_ascii_control()) {
                        escaped_bytes += ESCAPE_BYTES * token.text.len();
                    }
                    if let Kind::Mark(bracket) = kind {
                        (lists, depth) = (lists << 1 | u128::from(bracket == b'('), depth + 1);
                        (depth <= DEPTH_MAX).then_some(())?;
                    }
                }
            }
            before = Some(mem::replace(&mut token, tokens.next()));
        }
        let added_bytes = IMPLIED_BYTES.max(self.namespaces.longest_bytes);
        let quad_bytes = 3 * longest_bytes + 4 * added_bytes + self.graph.as_ref().map_or(0, Vec::len);
        if anonymous > 0 {
            self.take_numbers(anonymous)?;
        }
        if token.kind == Kind::Mark(b'}') {
            (self.graph, self.graph_term) = (None, None);
        }
        self.so_far.parsing_bytes +=
            (terms + anonymous) * (2 * added_bytes + ENTRY_BYTES) + 2 * escaped_bytes;
        self.so_far.expanded_bytes += (terms + anonymous) as u64 * quad_bytes as u64;
        Some(Step::Statement)
    }

    /// For so many blank `nodes` without a label. With `None`, the graph's name is not valid.
    fn take_numbers(&mut self, nodes: usize) -> Option<()> {
        if let (Some(start), None) = (&self.graph, &self.graph_term)
            && let name @ Token { kind: Kind::Iri | Kind::Name, .. } = (Tokens { rest: start }).next()
        {
            let statement = [b"<e:s> <e:p> ", name.text, b" .\n"].concat();
            let parser = self.namespaces.parser((name.kind == Kind::Name).then_some(name.text))?;
            self.graph_term = Some(to_text(&parser.for_slice(&statement).next()?.ok()?.object));
        }
        let (series, first) = self.numbering.take(self.graph_term.as_deref(), nodes);
        self.firsts.entry(series).or_insert(first);
        Some(())
    }

    fn open_graph(&mut self, name: Option<Token>) -> Option<()> {
        let is_name = name.is_none_or(|it| matches!(it.kind, Kind::Iri | Kind::Name | Kind::Label));
        (is_name && self.graph.is_none())
            .then(|| self.graph = Some([name.map_or(&[][..], |it| it.text), b" {"].concat()))
    }
}

/// Whether a label looks like those that the parser makes up. Its node's number depends on all that came before.
fn has_number(label: Token) -> bool {
    str::from_utf8(&label.text[2..])
        .is_ok_and(|label| made_up_id(BlankNodeRef::new_unchecked(label)).is_some())
}

/// The bytes up to the next line, if they hold no token.
fn rest_of_line(text: &[u8]) -> Option<usize> {
    let mut at = text.iter().position(|byte| !b" \t\r".contains(byte))?;
    if text[at] == b'#' {
        at += memchr::memchr2(b'\n', b'\r', &text[at..])?;
    }
    [&b"\n"[..], b"\r\n"].iter().find(|end| text[at..].starts_with(end)).map(|end| at + end.len())
}

/// Text that gives back its memory once it has been read.
struct Begun(Option<(Cursor<Vec<u8>>, Room)>);

impl Read for Begun {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.0.as_mut().map_or(Ok(0), |(text, _)| text.read(buffer))?;
        self.0.take_if(|(text, _)| text.position() == text.get_ref().len() as u64);
        Ok(read)
    }
}
