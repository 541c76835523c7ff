//! Turtle and TriG, with bounds on nesting, on the length of a term, and on prefixes and bases.

use std::io::{self, Read};

use hashbrown::HashMap;
use oxrdf::GraphName;
use oxttl::{TriGParser, TurtleParseError, TurtleParser};

use super::{COPIED_BYTES_MAX, DECLARED_BYTES_MAX, DEPTH_MAX, ENTRY_BYTES, Position, Quads, TERM_COPIES};
use crate::{Error, Format, LINE_BYTES_MAX, Room};

pub fn quads<'a>(text: impl Read + Send + 'a, format: Format, room: Room) -> Quads<'a> {
    let text = Guard {
        text,
        position: Position::default(),
        within: Within::Code,
        escaped: false,
        terms: Terms::default(),
        room,
        declarations: Declarations::default(),
    };
    if format == Format::TriG {
        Box::new(TriGParser::new().for_reader(text).map(|quad| quad.map_err(explain)))
    } else {
        let triples = TurtleParser::new().for_reader(text);
        Box::new(triples.map(|triple| Ok(triple.map_err(explain)?.in_graph(GraphName::DefaultGraph))))
    }
}

fn explain(error: TurtleParseError) -> Error {
    match error {
        TurtleParseError::Syntax(error) => {
            let start = error.location().start;
            Error::syntax(start.line + 1, start.column + 1, error.message())
        }
        TurtleParseError::Io(error) if error.kind() == io::ErrorKind::OutOfMemory => Error::unusable(
            format!("a term is longer than {} MiB. Look for a missing quote", LINE_BYTES_MAX >> 20),
        ),
        TurtleParseError::Io(error) => error.into(),
    }
}

/// Passes text on, and follows just enough of the syntax to count the open brackets and see declarations.
struct Guard<R> {
    text: R,
    position: Position,
    within: Within,
    escaped: bool,
    terms: Terms,
    declarations: Declarations,
    room: Room,
}

/// At least how long the terms are that the parser holds: a subject and a predicate for each open bracket.
#[derive(Default)]
struct Terms {
    /// Of the one that is being read.
    current_bytes: usize,
    longest_bytes: usize,
    /// Since the innermost bracket was opened.
    longest_here_bytes: usize,
    /// For each open bracket, the longest term before it, and the bytes held with it and those around it.
    open: Vec<(usize, usize)>,
    most_held_bytes: usize,
}

impl Terms {
    fn measure(&mut self) {
        self.longest_here_bytes = self.longest_here_bytes.max(self.current_bytes);
        self.longest_bytes = self.longest_bytes.max(self.current_bytes);
    }

    fn open_bracket(&mut self, prefix_bytes: usize) {
        let around = self.open.last().map_or(0, |&(_, held)| held);
        let held = around + 2 * (self.longest_here_bytes + prefix_bytes);
        self.open.push((std::mem::take(&mut self.longest_here_bytes), held));
        self.most_held_bytes = self.most_held_bytes.max(held);
    }

    fn close_bracket(&mut self) {
        self.longest_here_bytes = self.open.pop().map_or(0, |(longest, _)| longest);
    }
}

/// At least how long the prefixes and the base are, once resolved.
#[derive(Default)]
struct Declarations {
    /// The keyword or name that is being read, or the IRI of a declaration.
    word: Vec<u8>,
    in_local_part: bool,
    pending: Option<Keyword>,
    /// What has come since the keyword, as far as a prefix's name may reach.
    name: Vec<u8>,
    /// The bytes held for each name. Files that were joined declare the same ones many times.
    by_name: HashMap<Vec<u8>, usize>,
    base_bytes: usize,
    longest_bytes: usize,
    total_bytes: usize,
}

#[derive(Clone, Copy, PartialEq)]
enum Keyword {
    Base,
    Prefix,
}

impl Declarations {
    fn step_in_code(&mut self, byte: u8) {
        if self.pending.is_some() && self.name.len() < DECLARED_BYTES_MAX {
            self.name.push(byte);
        }
        // A dot ends a statement, unless it is within the local part of a name.
        if byte.is_ascii_alphanumeric()
            || b"_-:%\\".contains(&byte)
            || byte >= 0x80
            || (byte == b'.' && self.in_local_part)
        {
            self.in_local_part |= self.word.ends_with(b":");
            return self.word.push(byte);
        }
        let is = |keyword: &[u8]| self.word.eq_ignore_ascii_case(keyword);
        if is(b"base") || is(b"@base") {
            self.pending = Some(Keyword::Base);
        } else if is(b"prefix") || is(b"@prefix") || is(b"@prefix:") {
            self.pending = Some(Keyword::Prefix);
        }
        self.word.clear();
        self.in_local_part = false;
        self.word.extend((byte == b'@').then_some(byte));
    }

    fn step_in_iri(&mut self, byte: u8, longest_term_bytes: usize) {
        let Some(keyword) = self.pending else { return };
        if byte != b'>' {
            return self.word.push(byte);
        }
        let is_absolute = self.word.iter().find(|byte| b":/?#\\".contains(byte)) == Some(&b':');
        let bytes = self.word.len() + if is_absolute { 0 } else { self.base_bytes };
        self.longest_bytes = self.longest_bytes.max(bytes);
        let name = std::mem::take(&mut self.name);
        if keyword == Keyword::Base {
            // It never shrinks, since a language tag can pass for the keyword.
            self.base_bytes = self.base_bytes.max(bytes);
        } else if name.len() == DECLARED_BYTES_MAX {
            self.total_bytes += longest_term_bytes + bytes + ENTRY_BYTES;
        } else {
            let held = 2 * (name.len() + ENTRY_BYTES) + bytes;
            self.total_bytes += held;
            self.total_bytes -= self.by_name.insert(name, held).unwrap_or(0);
        }
        self.word.clear();
        self.pending = None;
    }
}

#[derive(Clone, Copy)]
enum Within {
    Code,
    Comment,
    Iri,
    /// After one or two quotes: a short string, an empty one, or the start of a long one.
    Opening {
        quote: u8,
        seen: u8,
    },
    /// A string that `needed` quotes in a row will close.
    String {
        quote: u8,
        needed: u8,
        seen: u8,
    },
}

impl<R> Guard<R> {
    fn step(&mut self, byte: u8) {
        // Canonical text has an escape for a control character.
        self.terms.current_bytes += if byte < b'\t' || (b'\r' < byte && byte < b' ') { 6 } else { 1 };
        if std::mem::take(&mut self.escaped) {
            return;
        }
        self.escaped = byte == b'\\' && !matches!(self.within, Within::Comment);
        if matches!(self.within, Within::Iri) {
            self.declarations.step_in_iri(byte, self.terms.longest_bytes);
        }
        self.within = match self.within {
            Within::Comment if matches!(byte, b'\n' | b'\r') => Within::Code,
            Within::Iri if byte == b'>' => Within::Code,
            unchanged @ (Within::Comment | Within::Iri) => unchanged,
            Within::Opening { quote, seen: 1 } if byte == quote => Within::Opening { quote, seen: 2 },
            Within::Opening { quote, seen: 1 } => Within::String { quote, needed: 1, seen: 0 },
            Within::Opening { quote, .. } if byte == quote => Within::String { quote, needed: 3, seen: 0 },
            Within::String { quote, needed, .. } if byte != quote => {
                Within::String { quote, needed, seen: 0 }
            }
            Within::String { needed, seen, .. } if seen + 1 == needed => Within::Code,
            Within::String { quote, needed, seen } => Within::String { quote, needed, seen: seen + 1 },
            Within::Code | Within::Opening { .. } => self.step_in_code(byte),
        };
    }

    fn step_in_code(&mut self, byte: u8) -> Within {
        self.declarations.step_in_code(byte);
        if b" \t\r\n,;<[]()\"'".contains(&byte) {
            self.terms.measure();
            self.terms.current_bytes = 0;
        }
        match byte {
            b'#' => return Within::Comment,
            b'<' => return Within::Iri,
            b'"' | b'\'' => return Within::Opening { quote: byte, seen: 1 },
            b'[' | b'(' => self.terms.open_bracket(self.declarations.longest_bytes),
            b']' | b')' => self.terms.close_bracket(),
            _ => {}
        }
        Within::Code
    }

    fn excess(&self) -> Option<String> {
        if self.terms.open.len() > DEPTH_MAX {
            Some(format!("brackets nest more than {DEPTH_MAX} deep"))
        } else if self.declarations.longest_bytes > DECLARED_BYTES_MAX {
            Some(format!("a prefix or base is longer than {} KiB", DECLARED_BYTES_MAX >> 10))
        } else if self.declarations.total_bytes > COPIED_BYTES_MAX {
            Some(format!("the prefixes expand to over {} MiB", COPIED_BYTES_MAX >> 20))
        } else if self.terms.most_held_bytes > COPIED_BYTES_MAX {
            Some(format!("the terms before open brackets take over {} MiB", COPIED_BYTES_MAX >> 20))
        } else {
            None
        }
    }
}

impl<R: Read> Read for Guard<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.text.read(buffer)?;
        for (at, &byte) in buffer[..read].iter().enumerate() {
            self.step(byte);
            if matches!(byte, b'>' | b'[' | b'(')
                && let Some(excess) = self.excess()
            {
                self.position.advance(&buffer[..at]);
                return Err(self.position.error(excess).into());
            }
        }
        self.position.advance(&buffer[..read]);
        self.terms.measure();
        let Terms { longest_bytes, most_held_bytes, .. } = self.terms;
        let held = TERM_COPIES * longest_bytes + most_held_bytes + self.declarations.total_bytes;
        self.room.grow_to(held, "long terms, open brackets and prefixes")?;
        Ok(read)
    }
}
