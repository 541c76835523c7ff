//! Refuses a piece for what it says, and names the line. The fast parsers keep no positions, so a refused piece is read again.

use oxttl::TriGParser;

use crate::piece::Content;
use crate::{Action, BYTE_ORDER_MARK, Chunk, ChunkBuilder, Error, Piece, lines, to_text, turtle};

/// What every objection says, since it may have to be told from an error of syntax after a node has sent it.
pub const NOTHING_SAVED: &str = ", so nothing was saved. ";

/// Whether this is the message of an objection, which has its own advice.
pub(crate) fn is_objection(message: &str) -> bool {
    message.contains(NOTHING_SAVED)
}

impl Piece {
    /// As [`Piece::parse_with_encoding`], unless there is an `objection` to some of its rows.
    pub fn parse_unless(
        self,
        objection: &dyn Fn(&Chunk) -> Option<String>,
    ) -> Result<(Chunk, Option<Vec<u8>>), Error> {
        let (chunk, encoding, content) = match &self.content {
            Content::Lines { text, format, scope, lines_before } => {
                let refuse = |error: Error| Err(error.after_lines(*lines_before));
                (lines::parse(&text[..], text.len(), *format, scope, refuse)?, None, Some(&self.content))
            }
            Content::Turtle(part, format) => {
                let parsed = turtle::parse(&part.text, *format, &part.scope);
                (parsed.map_err(|error| error.after_lines(part.lines_before))?, None, Some(&self.content))
            }
            Content::Parsed(_) | Content::Sent(..) => {
                self.parse_with_encoding().map(|it| (it.0, it.1, None))?
            }
        };
        let Some(reason) = objection(&chunk) else { return Ok((chunk, encoding)) };
        drop(chunk);
        Err(content.and_then(|it| locate(it, objection)).unwrap_or_else(|| Error::unusable(reason)))
    }
}

fn locate(content: &Content, objection: &dyn Fn(&Chunk) -> Option<String>) -> Option<Error> {
    let find = |text: &[u8], lines_before: u64, rows_of: &mut dyn FnMut(&[u8]) -> Option<Chunk>| {
        let mut lines = (lines_before + 1..).zip(text.split_inclusive(|&byte| byte == b'\n'));
        lines.find_map(|(number, line)| Some(Error::syntax(number, 1, objection(&rows_of(line)?)?)))
    };
    match content {
        Content::Lines { text, format, scope, lines_before } => {
            find(text, *lines_before, &mut |line| lines::parse(line, line.len(), *format, scope, Err).ok())
        }
        Content::Turtle(part, _) => {
            let mut parser = TriGParser::new().lenient().low_level();
            find(
                part.text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&part.text),
                part.lines_before,
                &mut |line| {
                    parser.extend_from_slice(line);
                    let mut rows = ChunkBuilder::default();
                    for quad in std::iter::from_fn(|| parser.parse_next()).flatten() {
                        let terms = [to_text(&quad.subject), to_text(&quad.predicate), to_text(&quad.object)];
                        rows.push(
                            Action::Add,
                            part.scope.graph_of(&quad.graph_name, &mut Vec::new()),
                            terms.each_ref().map(Vec::as_slice),
                        );
                    }
                    Some(rows.finish())
                },
            )
        }
        Content::Parsed(_) | Content::Sent(..) => None,
    }
}
