//! Keeps output that breaks off from looking whole.
//!
//! N-Triples has no closing mark, so the reader of a pipe takes any end of a line for the end of the data. Here the full stop
//! of the last triple is held back until more follows. A command that fails, or is killed between two writes, leaves a syntax error.

use std::io::{self, Write};

/// A writer that holds back the end of its last line, until it is flushed or ended.
pub struct Unended<W> {
    writer: W,
    held: Vec<u8>,
}

impl<W: Write> Unended<W> {
    pub fn new(writer: W) -> Self {
        Self { writer, held: Vec::new() }
    }

    pub fn end(mut self) -> io::Result<W> {
        self.writer.write_all(&self.held).map(|()| self.writer)
    }
}

impl<W: Write> Write for Unended<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let is_within_line = |byte: &u8| !b" .}\r\n".contains(byte);
        let mut rest = bytes;
        if let Some((first, last)) =
            bytes.iter().position(is_within_line).zip(bytes.iter().rposition(is_within_line))
        {
            self.held.extend(&bytes[..=first]);
            self.writer.write_all(&std::mem::take(&mut self.held))?;
            self.writer.write_all(&bytes[first + 1..last + 1])?;
            rest = &bytes[last + 1..];
        }
        self.held.extend(rest);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.write_all(&std::mem::take(&mut self.held))?;
        self.writer.flush()
    }
}
