//! Turtle and TriG, with bounds on nesting and on the length of a term.

use std::io::{self, Read};

use oxrdf::Quad;
use oxttl::{TriGParser, TurtleParseError, TurtleParser};

use super::{DEPTH_MAX, Position, Triples};
use crate::{Error, Format, LINE_BYTES_MAX};

pub fn triples<'a>(text: impl Read + Send + 'a, format: Format) -> Triples<'a> {
    let text = Guard { text, position: Position::default(), within: Within::Code, escaped: false, depth: 0 };
    if format == Format::TriG {
        Box::new(TriGParser::new().for_reader(text).map(|quad| quad.map(Quad::into).map_err(explain)))
    } else {
        Box::new(TurtleParser::new().for_reader(text).map(|triple| triple.map_err(explain)))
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

/// Passes text on, and follows just enough of the syntax to count the open brackets.
struct Guard<R> {
    text: R,
    position: Position,
    within: Within,
    escaped: bool,
    depth: usize,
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
        if std::mem::take(&mut self.escaped) {
            return;
        }
        self.escaped = byte == b'\\' && !matches!(self.within, Within::Comment);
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
        match byte {
            b'#' => return Within::Comment,
            b'<' => return Within::Iri,
            b'"' | b'\'' => return Within::Opening { quote: byte, seen: 1 },
            b'[' | b'(' => self.depth += 1,
            b']' | b')' => self.depth = self.depth.saturating_sub(1),
            _ => {}
        }
        Within::Code
    }
}

impl<R: Read> Read for Guard<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.text.read(buffer)?;
        for (at, &byte) in buffer[..read].iter().enumerate() {
            self.step(byte);
            if self.depth > DEPTH_MAX {
                self.position.advance(&buffer[..at]);
                return Err(self.position.error(format!("brackets nest more than {DEPTH_MAX} deep")).into());
            }
        }
        self.position.advance(&buffer[..read]);
        Ok(read)
    }
}
