//! What the parsers of documents have in common.

use std::io::Read;

use oxrdf::Quad;

use crate::Error;

/// The quads of a document, up to its first error.
pub type Quads<'a> = Box<dyn Iterator<Item = Result<Quad, Error>> + Send + 'a>;

/// For the formats in which the end of a document can change the meaning of its start.
pub fn read_whole(mut text: impl Read) -> Result<String, Error> {
    let mut whole = Vec::new();
    text.read_to_end(&mut whole)?;
    String::from_utf8(whole).map_err(|error| {
        let mut position = Position::default();
        position.advance(&error.as_bytes()[..error.utf8_error().valid_up_to()]);
        position.error("the text is not UTF-8")
    })
}

/// How far a text has been read.
#[derive(Clone, Copy, Default)]
pub struct Position {
    /// Those that have ended.
    pub lines_before: u64,
    /// Those of the line after them.
    pub bytes_before_in_line: u64,
}

impl Position {
    /// Moves past `text`.
    pub fn advance(&mut self, text: &[u8]) {
        self.lines_before += memchr::memchr_iter(b'\n', text).count() as u64;
        self.bytes_before_in_line = match memchr::memrchr(b'\n', text) {
            Some(end) => (text.len() - end - 1) as u64,
            None => self.bytes_before_in_line + text.len() as u64,
        };
    }

    /// A mistake at this place.
    pub fn error(self, message: impl ToString) -> Error {
        Error::syntax(self.lines_before + 1, self.bytes_before_in_line + 1, message)
    }
}
