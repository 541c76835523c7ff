//! Turtle and TriG.

use std::io::{self, Read};

use oxrdf::GraphName;
use oxttl::{TriGParser, TurtleParseError, TurtleParser};

use super::text::Quads;
use crate::{Error, Format, TERM_BYTES_MAX};

pub fn quads<'a>(text: impl Read + Send + 'a, format: Format) -> Quads<'a> {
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
            format!("a term is longer than {} MiB. Look for a missing quote", TERM_BYTES_MAX >> 20),
        ),
        TurtleParseError::Io(error) => error.into(),
    }
}
