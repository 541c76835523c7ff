//! Cuts a stream into pieces that can be parsed apart from each other, in any order and on any thread.
//!
//! The same content always gives the same triples, however it is compressed or arrives.

use std::io::{BufRead, BufReader, Read};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use crate::chunk::SentChunk;
use crate::document::{Document, LeftOut, Parse};
use crate::line_ends::LineFeeds;
use crate::lines::Census;
use crate::turtle::{self, Cut, Cutter, Part};
use crate::{Budget, Chunk, Compression, Error, Format, Opening, Room, Scope, lines};

/// About 250,000 triples.
pub(crate) const PIECE_BYTES: usize = 32 << 20;
/// Lines are read this much at a time, which is then looked at while it is in the core's cache.
const STEP_BYTES: usize = 32 << 10;

/// The pieces of one stream. It ends after the first error.
pub struct Pieces<'a> {
    rest: Option<Rest<'a>>,
    piece_bytes: usize,
    room: Room,
    /// For the prefixes that it declares.
    pub opening: Opening,
    /// Its user must be told of this.
    pub left_out: LeftOut,
    /// Once this is set, a parser that is busy is ended.
    pub is_cancelled: Arc<AtomicBool>,
}

enum Rest<'a> {
    Lines(Lines<'a>),
    Turtle(Box<Cutter<'a>>, Format),
    /// After so many lines.
    Document(Document<'a>, u64),
    Chunks(BufReader<Box<dyn Read + Send + 'a>>, Scope),
}

struct Lines<'a> {
    stream: BufReader<LineFeeds<Box<dyn Read + Send + 'a>>>,
    format: Format,
    scope: Scope,
    lines_before: u64,
    /// The start of a long line that the last piece has left for the next, and its room.
    begun: (Vec<u8>, Room),
    transactions: lines::Transactions,
}

/// Part of a stream. It is valid only if it parses, and the stream only if all its pieces do.
#[derive(Debug)]
pub struct Piece {
    pub(crate) content: Content,
    room: Room,
}

#[derive(Debug)]
pub(crate) enum Content {
    Lines {
        text: Vec<u8>,
        format: Format,
        scope: Scope,
        lines_before: u64,
    },
    Turtle(Part<Vec<u8>>, Format),
    /// In the other formats, finding a place to cut is parsing.
    Parsed(Chunk),
    Sent(SentChunk, Scope),
}

impl<'a> Pieces<'a> {
    /// Reads `stream` as it is asked for pieces, which are smaller if `budget` is.
    pub fn new(
        stream: impl Read + Send + 'a,
        format: Format,
        compression: Compression,
        scope: Scope,
        budget: &Budget,
    ) -> Self {
        Self::with_charset(stream, (format, None), compression, scope, budget)
    }

    /// The same for a text whose sender may have named its `charset`. Only XML can have another than UTF-8.
    pub fn with_charset(
        stream: impl Read + Send + 'a,
        (format, charset): (Format, Option<String>),
        compression: Compression,
        scope: Scope,
        budget: &Budget,
    ) -> Self {
        let (room, opening, is_cancelled) = (budget.room(), Opening::default(), Arc::<AtomicBool>::default());
        let text = compression.unpack_in(stream, room.another());
        let rest = if format.is_line_based() {
            let begun = (Vec::new(), room.another());
            Rest::Lines(Lines {
                stream: BufReader::new(LineFeeds::new(text)),
                format,
                scope,
                lines_before: 0,
                begun,
                transactions: Default::default(),
            })
        } else if matches!(format, Format::Turtle | Format::TriG) {
            Rest::Turtle(Box::new(Cutter::new(opening.of(text), format, scope, room.another())), format)
        } else {
            Rest::Document(
                Document::new(
                    opening.of(text),
                    Parse { format, charset, scope },
                    room.another(),
                    is_cancelled.clone(),
                ),
                0,
            )
        };
        let left_out =
            if let Rest::Document(it, _) = &rest { it.left_out.clone() } else { LeftOut::default() };
        Self { left_out, rest: Some(rest), piece_bytes: PIECE_BYTES, room, opening, is_cancelled }
    }

    /// The same for a `stream` of chunks that a client has [encoded](Chunk::encode_to_send). Parsing such a piece checks it.
    pub fn of_chunks(stream: impl Read + Send + 'a, scope: Scope, budget: &Budget) -> Self {
        let rest = Some(Rest::Chunks(BufReader::new(Box::new(stream)), scope));
        let (opening, left_out, is_cancelled) = Default::default();
        Self { rest, left_out, piece_bytes: PIECE_BYTES, room: budget.room(), opening, is_cancelled }
    }

    /// An empty room of this stream, by which to ask about it.
    pub fn room(&self) -> Room {
        self.room.another()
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
        let mut room = self.room.another();
        let piece = self.rest.as_mut()?.cut(self.piece_bytes, &mut room, &self.is_cancelled).transpose();
        if !matches!(piece, Some(Ok(_))) {
            self.rest = None;
        }
        room.detach();
        piece.map(|content| content.map(|content| Piece { content, room }))
    }
}

impl Rest<'_> {
    fn cut(
        &mut self,
        bytes: usize,
        room: &mut Room,
        is_cancelled: &Arc<AtomicBool>,
    ) -> Result<Option<Content>, Error> {
        match self {
            Self::Turtle(cutter, format) => match cutter.cut(bytes, room)? {
                Some(Cut::Piece(part)) => Ok(Some(Content::Turtle(part, *format))),
                Some(Cut::Rest(Part { text, scope, lines_before })) => {
                    let rest =
                        Document::new(text, Parse::new(*format, scope), room.another(), is_cancelled.clone());
                    *self = Self::Document(rest, lines_before);
                    self.cut(bytes, room, is_cancelled)
                }
                None => Ok(None),
            },
            Self::Document(document, lines_before) => {
                let chunk =
                    document.next_chunk(bytes, room).map_err(|error| error.after_lines(*lines_before))?;
                Ok(chunk.map(Content::Parsed))
            }
            Self::Lines(lines) => lines.cut(bytes, room),
            Self::Chunks(stream, scope) => {
                Ok(SentChunk::read(stream, room)?.map(|chunk| Content::Sent(chunk, scope.clone())))
            }
        }
    }
}

impl Lines<'_> {
    /// A piece is about as large as is asked for, or else it is a single line.
    fn cut(&mut self, bytes: usize, room: &mut Room) -> Result<Option<Content>, Error> {
        let Self {
            stream,
            format,
            scope,
            lines_before: lines_so_far,
            begun: (begun, begun_room),
            transactions,
        } = self;
        let mut text = std::mem::take(begun);
        begun_room.shrink_to(0);
        // With room for the rest of an ordinary line, so that the text is never moved.
        text.reserve_exact((bytes.min(room.ample_bytes() / 3) + 4096).saturating_sub(text.len()));
        let (lines_before, mut parsing_bytes, mut rest_bytes) =
            (*lines_so_far, Census::of(&text).parsing_bytes, 0);
        loop {
            let start = text.len();
            let is_full = start >= bytes || parsing_bytes >= room.ample_bytes();
            let read = if is_full {
                stream.take(STEP_BYTES as u64).read_until(b'\n', &mut text)?
            } else {
                stream.take(STEP_BYTES.min(bytes - start) as u64).read_to_end(&mut text)?
            };
            let census = Census::of(&text[start..]);
            *lines_so_far += census.line_feeds;
            parsing_bytes += census.parsing_bytes;
            if read == 0 || (is_full && text.ends_with(b"\n")) {
                break;
            }
            // The piece is full, and its last line goes on and on. That is looked for only once.
            if is_full
                && rest_bytes == 0
                && read == STEP_BYTES
                && let Some(end) = memchr::memrchr(b'\n', &text)
            {
                *begun = text.split_off(end + 1);
                text.shrink_to_fit();
                parsing_bytes -= Census::of(begun).parsing_bytes;
                room.shrink_to(text.len());
                begun_room.grow_to(begun.len(), "a line")?;
                break;
            }
            rest_bytes += if is_full { read } else { 0 };
            if rest_bytes > lines::line_bytes_max(*format) {
                // What there is of the line is too long already, and parsing it says so.
                stream.skip_until(b'\n')?;
                *lines_so_far += 1;
                break;
            }
            room.grow_to(text.len(), "a line")?;
        }
        room.grow_to(parsing_bytes, "a line")?;
        if text.is_empty() {
            transactions.check_closed()?;
        } else if *format == Format::Patch {
            transactions.follow(&text, lines_before);
        }
        Ok((!text.is_empty()).then(|| Content::Lines {
            text,
            format: *format,
            scope: scope.clone(),
            lines_before,
        }))
    }
}

impl Piece {
    /// Waits for room for a chunk and its encoding. One that is large for the `budget` takes most of it.
    pub fn of_chunk(chunk: Chunk, budget: &Budget) -> Result<Self, Error> {
        let bytes = chunk.terms.text.len()
            + size_of_val(&*chunk.terms.ends)
            + size_of_val(&*chunk.triples)
            + size_of_val(&*chunk.operations);
        let mut room = budget.room();
        room.grow_to((3 * bytes).min(room.ample_bytes()), "a chunk")?;
        room.detach();
        Ok(Self { content: Content::Parsed(chunk), room })
    }

    /// The room that was set aside for parsing the piece and encoding its chunk. Otherwise parsing gives it back.
    pub fn take_room(&mut self) -> Room {
        let empty = self.room.another();
        std::mem::replace(&mut self.room, empty)
    }

    /// The piece's triples. Lines in an error count from the start of the stream.
    pub fn parse(self) -> Result<Chunk, Error> {
        self.parse_with(Err)
    }

    /// The same, with the [encoding](Chunk::encode) of the chunk if it came as that.
    pub fn parse_with_encoding(self) -> Result<(Chunk, Option<Vec<u8>>), Error> {
        match self.content {
            Content::Sent(sent, scope) => Ok((
                sent.check(&scope).map_err(Error::unusable)?,
                scope.of_sender().is_none().then_some(sent.bytes),
            )),
            _ => Ok((self.parse()?, None)),
        }
    }

    pub(crate) fn parse_with(
        self,
        mut on_bad_line: impl FnMut(Error) -> Result<(), Error>,
    ) -> Result<Chunk, Error> {
        match self.content {
            Content::Parsed(chunk) => Ok(chunk),
            Content::Sent(sent, scope) => sent.check(&scope).map_err(Error::unusable),
            Content::Turtle(Part { text, scope, lines_before }, format) => {
                turtle::parse(&text, format, &scope).map_err(|error| error.after_lines(lines_before))
            }
            Content::Lines { text, format, scope, lines_before } => {
                lines::parse(text.as_slice(), text.len(), format, &scope, |error| {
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
        lines::parse(BufReader::new(LineFeeds::new(text)), text.len(), format, &scope, Err)
    } else {
        let mut room = Budget::unlimited().room();
        let mut document = Document::new(text, Parse::new(format, scope), room.another(), Arc::default());
        Ok(document.next_chunk(usize::MAX, &mut room)?.unwrap_or_default())
    }
}
