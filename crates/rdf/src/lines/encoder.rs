//! Turns a stream of lines into [chunks to send](crate::Chunk::encode_to_send), while the text is in the core's cache.

use std::io::Read;
use std::mem;
use std::time::{Duration, Instant};

use super::{LineParser, line_bytes_max};
use crate::chunk::room_bytes;
use crate::line_ends::LineFeeds;
use crate::padded::Padded;
use crate::{ChunkBuilder, Error, Format, Scope};

/// A stream cannot be sent again as text, so the node with the least memory must be able to take each chunk.
const ROOM_BYTES_MAX: usize = 22 << 20;
/// About so much text makes such a chunk.
const EXPECTED_BYTES: usize = 24 << 20;
const STEP_BYTES: usize = 128 << 10;
/// A node gives up on a body that pauses for long, so a slow stream gives smaller chunks.
const CHUNK_TIME_MAX: Duration = Duration::from_secs(3);

/// Takes N-Triples or N-Quads in parts of any size.
#[derive(Debug)]
pub struct LineEncoder {
    format: Format,
    scope: Scope,
    chunk: ChunkBuilder,
    begun_at: Instant,
    lines_before: u64,
    /// The start of a line.
    rest: Vec<u8>,
    /// Whether the last part ended in a carriage return, so that a line feed next is of the same line end.
    is_after_return: bool,
}

impl LineEncoder {
    /// For a batch with this `scope`.
    pub fn new(format: Format, scope: Scope) -> Self {
        assert!(matches!(format, Format::NTriples | Format::NQuads), "lines that only add");
        let (chunk, begun_at) = (ChunkBuilder::for_text(EXPECTED_BYTES), Instant::now());
        Self { format, scope, chunk, begun_at, lines_before: 0, rest: Vec::new(), is_after_return: false }
    }

    /// Parses the next part of the `text`, and appends any chunks that are full to `out`.
    pub fn feed(&mut self, text: &[u8], out: &mut Vec<u8>) -> Result<(), Error> {
        for part in text.chunks(STEP_BYTES) {
            let is_after_return = mem::replace(&mut self.is_after_return, part.ends_with(b"\r"));
            let (part, start) =
                (part.strip_prefix(b"\n").filter(|_| is_after_return).unwrap_or(part), self.rest.len());
            match memchr::memchr(b'\r', part) {
                Some(_) => _ = LineFeeds::new(part).read_to_end(&mut self.rest)?,
                None => self.rest.extend_from_slice(part),
            }
            if self.rest[start..].contains(&b'\n') {
                self.parse_lines()?;
            } else if self.rest.len() > line_bytes_max(self.format) {
                self.parse_last_line()?;
            }
            if room_bytes(self.chunk.counts()) >= ROOM_BYTES_MAX || self.begun_at.elapsed() >= CHUNK_TIME_MAX
            {
                self.end_chunk(out);
            }
        }
        Ok(())
    }

    /// Appends the last chunk, at the end of the text.
    pub fn finish(mut self, out: &mut Vec<u8>) -> Result<(), Error> {
        self.parse_last_line().map(|()| self.end_chunk(out))
    }

    fn end_chunk(&mut self, out: &mut Vec<u8>) {
        out.extend(self.chunk.take_to_send().unwrap_or_default());
        self.begun_at = Instant::now();
    }

    fn parse_last_line(&mut self) -> Result<(), Error> {
        self.rest.push(b'\n');
        self.parse_lines()
    }

    fn parse_lines(&mut self) -> Result<(), Error> {
        let Self { format, ref scope, lines_before, .. } = *self;
        let (mut parser, bytes) =
            (LineParser::new(format, scope, mem::take(&mut self.chunk), lines_before), self.rest.len());
        let taken = parser.whole_lines(Padded::by_extending(&mut self.rest), &mut Err)?;
        (self.chunk, self.lines_before) = (parser.chunk, parser.lines_before);
        self.rest.truncate(bytes);
        self.rest.drain(..taken);
        Ok(())
    }
}
