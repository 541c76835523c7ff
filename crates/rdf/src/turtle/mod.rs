//! Reads Turtle and TriG on many threads, with the triples, labels and errors that `oxttl` gives on one.
//!
//! The [`Cutter`] goes through the tokens, and cuts between two statements at the end of a line. It notes all that a later
//! statement can depend on: the prefixes, the base, the open graph, and how many blank nodes had no label. Each piece gets a first
//! line that declares those, and so is a document of its own.
//!
//! Neither the cutter nor the parser reports an error. What the parser does not know makes `oxttl` read that piece. What the
//! cutter does not know, or cannot bound the cost of, makes it read the rest of the stream, in a sandbox.

mod cutter;
mod namespaces;
mod parser;
mod terms;
mod tokens;

pub use self::cutter::{Cut, Cutter, Part};
use crate::document::Document;
use crate::{BYTE_ORDER_MARK, Chunk, Error, Format, Scope};

/// Parses a piece from the [`Cutter`].
pub fn parse(text: &[u8], format: Format, scope: &Scope) -> Result<Chunk, Error> {
    match parser::parse(text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text), format, scope) {
        Some(chunk) => Ok(chunk),
        None => Document::parse_here(text, format, scope.clone()),
    }
}

#[test]
fn no_part_of_the_syntax_needs_the_library_to_read_a_whole_piece() {
    let text = r#"BASE <http://e/> @prefix : <a#> . :s a [ :p (1 -2.5 1e3 '''a'"
'''@EN-gb <o> () [] true) ], "x\u00e9"^^:t ;; .
        :é :a\. _:b.c, "" . # c
        (:a) :b :c . [ :a :b ] . GRAPH :g { :a :b :c . [] :b :c } { :a :b :c } _:g {}"#;
    let (scope, format) = (Scope::of_file(0), Format::TriG);
    let [ours, theirs] =
        [parser::parse(text.as_bytes(), format, &scope), crate::parse_document(text, format).ok()];
    assert!(ours.unwrap().iter().eq(theirs.unwrap().iter()));
}
