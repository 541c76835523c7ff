//! RDF/XML.
//!
//! The parser never opens an external entity, but it takes a document that is cut short for a whole one, and knows no
//! line numbers. So a scanner reads each tag or text first, and then hands it on.

use std::io::{self, BufRead, BufReader, Read};
use std::sync::{Arc, Mutex, MutexGuard};

use oxrdf::GraphName;
use oxrdfxml::{RdfXmlParseError, RdfXmlParser};
use quick_xml::events::Event;

use super::text::{Position, Quads};
use crate::Error;

pub fn quads<'a>(text: impl Read + Send + 'a) -> Quads<'a> {
    let (scanner, shared) = Scanner::new(text);
    Box::new(RdfXmlParser::new().for_reader(scanner).map(move |triple| {
        triple.map(|triple| triple.in_graph(GraphName::DefaultGraph)).map_err(|error| match error {
            RdfXmlParseError::Syntax(error) => shared.position().error(error),
            RdfXmlParseError::Io(error) => error.into(),
        })
    }))
}

/// Where the latest event starts. The scanner, which the parser owns, shares this with the reader of the parser's triples.
#[derive(Clone, Default)]
pub struct Shared(Arc<Mutex<Position>>);

impl Shared {
    pub fn position(&self) -> Position {
        *self.lock()
    }

    fn lock(&self) -> MutexGuard<'_, Position> {
        self.0.lock().expect("no panic while counting")
    }
}

pub struct Scanner<R> {
    events: quick_xml::Reader<Recorder<R>>,
    event: Vec<u8>,
    /// How much of the record the parser has had.
    handed_on: usize,
    open_elements: usize,
    has_root: bool,
    shared: Shared,
}

impl<R: Read> Scanner<R> {
    pub fn new(text: R) -> (Self, Shared) {
        let shared = Shared::default();
        let scanner = Self {
            events: quick_xml::Reader::from_reader(Recorder {
                text: BufReader::new(text),
                record: Vec::new(),
            }),
            event: Vec::new(),
            handed_on: 0,
            open_elements: 0,
            has_root: false,
            shared: shared.clone(),
        };
        (scanner, shared)
    }

    /// Leaves the next event's text in the record.
    fn check_next_event(&mut self) -> Result<(), Error> {
        let mut position = self.shared.lock();
        position.advance(&self.events.get_ref().record);
        self.events.get_mut().record.clear();
        self.event.clear();
        let event = self.events.read_event_into(&mut self.event);
        self.has_root |= matches!(event, Ok(Event::Start(_) | Event::Empty(_)));
        match event {
            Ok(Event::Start(_)) => self.open_elements += 1,
            Ok(Event::End(_)) => self.open_elements -= 1,
            Ok(Event::Eof) if self.open_elements > 0 => {
                return Err(position.error("the document is cut short"));
            }
            Ok(Event::Eof) if !self.has_root => return Err(position.error("the document has no element")),
            Ok(Event::DocType(_)) => {
                let record = &mut self.events.get_mut().record;
                *record = with_double_quotes(&String::from_utf8_lossy(record)).into_bytes();
            }
            Ok(_) => {}
            Err(quick_xml::Error::Io(error)) => {
                return Err(Arc::try_unwrap(error).unwrap_or_else(io::Error::other).into());
            }
            Err(error) => return Err(position.error(error)),
        }
        Ok(())
    }
}

impl<R: Read> Read for Scanner<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.handed_on == self.events.get_ref().record.len() {
            self.check_next_event()?;
            self.handed_on = 0;
        }
        let read = (&self.events.get_ref().record[self.handed_on..]).read(buffer)?;
        self.handed_on += read;
        Ok(read)
    }
}

/// Rewrites `<!ENTITY name 'value'>`, since the parser knows only the other quotes.
fn with_double_quotes(doctype: &str) -> String {
    let rewrite = |declaration: &str| {
        let (name, rest) =
            declaration.split_once('\'').filter(|it| it.0.starts_with("!ENTITY") && !it.0.contains('"'))?;
        let (value, rest) = rest.split_once('\'')?;
        Some(format!("{name}\"{}\"{rest}", value.replace('"', "&#34;")))
    };
    doctype.split_inclusive('<').map(|part| rewrite(part).unwrap_or_else(|| part.to_owned())).collect()
}

/// Each entity's name, and the rest of its declaration.
pub fn entities(doctype: &str) -> impl Iterator<Item = (&str, &str)> {
    doctype.split('<').filter_map(|declaration| {
        let declaration = declaration.strip_prefix("!ENTITY")?.trim_start();
        let declaration = declaration.strip_prefix('%').unwrap_or(declaration).trim_start();
        declaration.split_once(|character: char| character.is_ascii_whitespace())
    })
}

/// Keeps a copy of the text that is consumed through it.
struct Recorder<R> {
    text: BufReader<R>,
    record: Vec<u8>,
}

impl<R: Read> BufRead for Recorder<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.text.fill_buf()
    }

    fn consume(&mut self, bytes: usize) {
        self.record.extend_from_slice(&self.text.buffer()[..bytes]);
        self.text.consume(bytes);
    }
}

impl<R: Read> Read for Recorder<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.fill_buf()?.read(buffer)?;
        self.consume(read);
        Ok(read)
    }
}
