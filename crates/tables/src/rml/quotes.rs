//! Refuses quotes that RFC 4180 does not allow. The library would make some field of them, and may take the following rows into it.

use std::io::{self, Read};

use super::{Error, Result, bad};

#[derive(Clone, Copy)]
enum State {
    /// With the byte before.
    Outside(u8),
    Quoted,
    /// The quote has closed its field, unless another follows.
    AfterQuote,
}

/// Passes `text` on for as long as each field that begins with a quote also ends with one. Any other field may have quotes.
pub struct CheckedQuotes<R> {
    text: R,
    delimiter: u8,
    /// How many more bytes are above the header.
    unchecked: usize,
    state: State,
    /// Where the next byte is, and where the last quoted field began.
    line: usize,
    opened_in_line: usize,
}

impl<R> CheckedQuotes<R> {
    pub fn new(text: R, delimiter: u8, unchecked: usize) -> Self {
        Self { text, delimiter, unchecked, state: State::Outside(b'\n'), line: 1, opened_in_line: 1 }
    }

    fn check(&mut self, bytes: &[u8]) -> Result<()> {
        let ends_field = |byte| [self.delimiter, b'\r', b'\n'].contains(&byte);
        let line_at = |at: usize| self.line + memchr::memchr_iter(b'\n', &bytes[..at]).count();
        let (mut at, mut opened_at) = (self.unchecked.min(bytes.len()), None);
        self.unchecked -= at;
        while let Some(&next) = bytes.get(at) {
            let quote = || memchr::memchr(b'"', &bytes[at..]).map(|distance| at + distance);
            (self.state, at) = match self.state {
                State::Outside(before) => match quote() {
                    Some(quote) if ends_field(if quote == at { before } else { bytes[quote - 1] }) => {
                        opened_at = Some(quote);
                        (State::Quoted, quote + 1)
                    }
                    Some(quote) => (State::Outside(b'"'), quote + 1),
                    None => (State::Outside(bytes[bytes.len() - 1]), bytes.len()),
                },
                State::Quoted => {
                    quote().map_or((State::Quoted, bytes.len()), |it| (State::AfterQuote, it + 1))
                }
                State::AfterQuote if next == b'"' => (State::Quoted, at + 1),
                State::AfterQuote if ends_field(next) => (State::Outside(next), at + 1),
                State::AfterQuote => {
                    return misquoted(
                        opened_at.map_or(self.opened_in_line, line_at),
                        "but does not end with the next one",
                    );
                }
            };
        }
        self.opened_in_line = opened_at.map_or(self.opened_in_line, line_at);
        self.line = line_at(bytes.len());
        match self.state {
            State::Quoted if bytes.is_empty() => misquoted(self.opened_in_line, "that is not closed"),
            _ => Ok(()),
        }
    }
}

pub fn misquoted<T>(line: impl std::fmt::Display, how: &str) -> Result<T> {
    bad(format!(
        "line {line}: a field begins with a quote {how}. Save the table as Parquet, or with quotes around its fields and \"\" for \
         each quote in them, as Spark does with the option escape='\"'"
    ))
}

impl<R: Read> Read for CheckedQuotes<R> {
    /// A refusal is an [`Error`] within the error.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.text.read(buffer)?;
        self.check(&buffer[..read]).map_err(io::Error::other::<Error>)?;
        Ok(read)
    }
}
