//! Cuts a stream into pieces that can be parsed apart from each other, in any order and on any thread.
//!
//! The same content always gives the same pieces, however it is compressed or arrives.

use std::io::{BufReader, Read};

use crate::document::Document;
use crate::{Chunk, Compression, Error, Format, Scope, lines};

/// About 250,000 triples.
const PIECE_BYTES: usize = 32 << 20;

/// The pieces of one stream. It ends after the first error.
pub struct Pieces<'a> {
    rest: Option<Rest<'a>>,
    piece_bytes: usize,
}

enum Rest<'a> {
    Lines { text: BufReader<Box<dyn Read + Send + 'a>>, format: Format, scope: Scope, lines_before: u64 },
    Document(Document<'a>),
}

/// Part of a stream. It is valid only if it parses, and the stream only if all its pieces do.
#[derive(Debug)]
pub struct Piece(Content);

#[derive(Debug)]
enum Content {
    Lines {
        text: Vec<u8>,
        format: Format,
        scope: Scope,
        lines_before: u64,
    },
    /// In the other formats, finding a place to cut is parsing.
    Parsed(Chunk),
}

impl<'a> Pieces<'a> {
    /// Reads `stream` as it is asked for pieces.
    pub fn new(
        stream: impl Read + Send + 'a,
        format: Format,
        compression: Compression,
        scope: Scope,
    ) -> Self {
        let text = compression.unpack(stream);
        let rest = if format.is_line_based() {
            Rest::Lines { text: BufReader::new(text), format, scope, lines_before: 0 }
        } else {
            Rest::Document(Document::new(text, format, scope))
        };
        Self { rest: Some(rest), piece_bytes: PIECE_BYTES }
    }

    /// Cuts after about `bytes` of N-Triples, rather than 32 MiB.
    #[must_use]
    pub fn with_piece_bytes(self, bytes: usize) -> Self {
        Self { piece_bytes: bytes.max(1), ..self }
    }
}

impl Iterator for Pieces<'_> {
    type Item = Result<Piece, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let piece = self.rest.as_mut()?.cut(self.piece_bytes).transpose();
        if !matches!(piece, Some(Ok(_))) {
            self.rest = None;
        }
        piece.map(|content| content.map(Piece))
    }
}

impl Rest<'_> {
    fn cut(&mut self, bytes: usize) -> Result<Option<Content>, Error> {
        let (stream, format, scope, lines_so_far) = match self {
            Self::Document(document) => return Ok(document.next_chunk(bytes)?.map(Content::Parsed)),
            Self::Lines { text, format, scope, lines_before } => (text, *format, scope, lines_before),
        };
        // With room for the rest of an ordinary line, so that the text is never moved.
        let mut text = Vec::with_capacity(bytes + 4096);
        if stream.take(bytes as u64).read_to_end(&mut text)? == bytes {
            lines::finish_line(stream, &mut text)?;
        }
        let lines_before = *lines_so_far;
        *lines_so_far += memchr::memchr_iter(b'\n', &text).count() as u64;
        Ok((!text.is_empty()).then(|| Content::Lines { text, format, scope: scope.clone(), lines_before }))
    }
}

impl From<Chunk> for Piece {
    fn from(chunk: Chunk) -> Self {
        Self(Content::Parsed(chunk))
    }
}

impl Piece {
    /// The piece's triples. Lines in an error count from the start of the stream.
    pub fn parse(self) -> Result<Chunk, Error> {
        self.parse_with(Err)
    }

    pub(crate) fn parse_with(
        self,
        mut on_bad_line: impl FnMut(Error) -> Result<(), Error>,
    ) -> Result<Chunk, Error> {
        match self.0 {
            Content::Parsed(chunk) => Ok(chunk),
            Content::Lines { text, format, scope, lines_before } => {
                lines::parse(text.as_slice(), format, &scope, |error| {
                    on_bad_line(error.after_lines(lines_before))
                })
            }
        }
    }
}

/// All of a small document as one chunk, with the blank nodes of a command's first file.
pub fn parse_document(text: impl AsRef<[u8]>, format: Format) -> Result<Chunk, Error> {
    let (text, scope) = (text.as_ref(), Scope::of_file(0));
    if format.is_line_based() {
        lines::parse(text, format, &scope, Err)
    } else {
        Ok(Document::new(text, format, scope).next_chunk(usize::MAX)?.unwrap_or_default())
    }
}
