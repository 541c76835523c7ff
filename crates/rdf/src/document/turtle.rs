//! Turtle and TriG.

use std::io::{self, Read};
use std::sync::{Arc, Mutex};

use oxrdf::GraphName;
use oxttl::{TriGParser, TurtleParseError, TurtleParser};

use super::text::Quads;
use crate::{Error, Format, TERM_BYTES_MAX, rdf_12};

/// Enough for a word of RDF 1.2 that lies across two reads.
const OVERLAP_BYTES: usize = 16;

pub fn quads<'a>(text: impl Read + Send + 'a, format: Format, base: Option<&str>) -> Quads<'a> {
    let latest = Latest::default();
    let text = Noting { text, latest: latest.clone() };
    let explain = move |error| explain(error, &latest);
    if format == Format::TriG {
        Box::new(
            base.into_iter()
                .try_fold(TriGParser::new(), TriGParser::with_base_iri)
                .expect("an absolute IRI")
                .for_reader(text)
                .map(move |quad| quad.map_err(&explain)),
        )
    } else {
        let triples = base
            .into_iter()
            .try_fold(TurtleParser::new(), TurtleParser::with_base_iri)
            .expect("an absolute IRI")
            .for_reader(text);
        Box::new(triples.map(move |triple| Ok(triple.map_err(&explain)?.in_graph(GraphName::DefaultGraph))))
    }
}

/// The text that the parser has read last, after its offset.
type Latest = Arc<Mutex<(u64, Vec<u8>)>>;

struct Noting<R> {
    text: R,
    latest: Latest,
}

impl<R: Read> Read for Noting<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.text.read(buffer)?;
        let (offset, latest) = &mut *self.latest.lock().expect("no panic while noting");
        *offset += latest.drain(..latest.len().saturating_sub(OVERLAP_BYTES)).len() as u64;
        latest.extend_from_slice(&buffer[..read]);
        Ok(read)
    }
}

fn explain(error: TurtleParseError, latest: &Latest) -> Error {
    match error {
        TurtleParseError::Syntax(error) => {
            let (start, (offset, latest)) =
                (error.location().start, &*latest.lock().expect("no panic while noting"));
            let text = start.offset.checked_sub(*offset).and_then(|at| latest.get(at as usize..));
            Error::syntax(
                start.line + 1,
                start.column + 1,
                rdf_12::message_for(&error, text.unwrap_or_default()),
            )
        }
        TurtleParseError::Io(error) if error.kind() == io::ErrorKind::OutOfMemory => Error::unusable(
            format!("a term is longer than {} MiB. Look for a missing quote", TERM_BYTES_MAX >> 20),
        ),
        TurtleParseError::Io(error) => error.into(),
    }
}
