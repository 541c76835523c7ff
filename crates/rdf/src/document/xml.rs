//! RDF/XML.
//!
//! The parser never opens an external entity, but it takes a document that is cut short for a whole one, and knows no
//! line numbers. So a scanner reads each tag or text first, and then hands it on.
//!
//! The scanner also does what XML asks for and the parser leaves out. Line ends become LF, white space in attributes becomes
//! spaces, and a text stays one across comments and CDATA. What the parser would drop is refused by the [`Grammar`].

use std::io::{self, BufRead, BufReader, Read};
use std::sync::{Arc, Mutex, MutexGuard};

use oxrdf::GraphName;
use oxrdfxml::{RdfXmlParseError, RdfXmlParser};
use quick_xml::NsReader;
use quick_xml::events::Event;

use super::text::{Position, Quads};
use super::xml_entities::{Entities, with_double_quotes};
use super::xml_grammar::Grammar;
use crate::Error;
use crate::line_ends::LineFeeds;

pub fn quads<'a>(text: impl Read + Send + 'a) -> Quads<'a> {
    let (mut scanner, shared) = Scanner::new(text);
    scanner.grammar = Some(Default::default());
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
    events: NsReader<Recorder<LineFeeds<R>>>,
    event: Vec<u8>,
    /// The latest event as the parser is to have it, and how much of that it has had.
    output: Vec<u8>,
    handed_on: usize,
    open_elements: usize,
    has_root: bool,
    /// For RDF/XML, with the entities that its namespaces may be written with.
    grammar: Option<(Grammar, Entities)>,
    shared: Shared,
}

impl<R: Read> Scanner<R> {
    pub fn new(text: R) -> (Self, Shared) {
        let shared = Shared::default();
        let text = BufReader::new(LineFeeds::new(text));
        let scanner = Self {
            events: NsReader::from_reader(Recorder { text, record: Vec::new() }),
            event: Vec::new(),
            output: Vec::new(),
            handed_on: 0,
            open_elements: 0,
            has_root: false,
            grammar: None,
            shared: shared.clone(),
        };
        (scanner, shared)
    }

    /// Leaves the next event's text in the output. Returns whether there was one.
    fn check_next_event(&mut self) -> Result<bool, Error> {
        let mut position = self.shared.lock();
        position.advance(&self.events.get_ref().record);
        self.events.get_mut().record.clear();
        self.event.clear();
        self.output.clear();
        self.handed_on = 0;
        let event = self.events.read_event_into(&mut self.event).map_err(|error| match error {
            quick_xml::Error::Io(error) => Arc::try_unwrap(error).unwrap_or_else(io::Error::other).into(),
            error => position.error(error),
        })?;
        self.has_root |= matches!(event, Event::Start(_) | Event::Empty(_));
        match event {
            Event::Start(_) => self.open_elements += 1,
            Event::End(_) => self.open_elements -= 1,
            Event::Eof if self.open_elements > 0 => return Err(position.error("the document is cut short")),
            Event::Eof if !self.has_root => return Err(position.error("the document has no element")),
            Event::Eof => return Ok(false),
            _ => {}
        }
        write_event(&event, &mut self.output);
        if let Some((grammar, entities)) = &mut self.grammar {
            match event {
                Event::DocType(_) => entities.declare(&String::from_utf8_lossy(&self.output)),
                _ => grammar.check(&event, &self.events, entities),
            }
            .map_err(|message| position.error(message))?;
        }
        Ok(true)
    }
}

fn write_event(event: &Event<'_>, output: &mut Vec<u8>) {
    let mut write = |parts: &[&[u8]]| parts.iter().for_each(|part| output.extend_from_slice(part));
    match event {
        Event::Start(tag) => write(&[b"<", tag, b">"]),
        Event::Empty(tag) => write(&[b"<", tag, b"/>"]),
        Event::End(tag) => write(&[b"</", tag, b">"]),
        Event::Text(text) => write(&[text]),
        Event::CData(text) => text.iter().for_each(|&byte| match byte {
            b'<' => write(&[b"&lt;"]),
            b'&' => write(&[b"&amp;"]),
            _ => write(&[&[byte]]),
        }),
        Event::Decl(declaration) => write(&[b"<?", declaration, b"?>"]),
        Event::DocType(doctype) => {
            write(&[b"<!DOCTYPE ", with_double_quotes(&String::from_utf8_lossy(doctype)).as_bytes(), b">"]);
        }
        Event::Comment(_) | Event::PI(_) | Event::Eof => {}
    }
    // By now an LF follows each CR.
    if output.contains(&b'\r') {
        output.retain(|&byte| byte != b'\r');
    }
    if matches!(event, Event::Start(_) | Event::Empty(_)) {
        output.iter_mut().filter(|byte| matches!(byte, b'\n' | b'\t')).for_each(|byte| *byte = b' ');
    }
}

impl<R: Read> Read for Scanner<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.handed_on == self.output.len() && self.check_next_event()? {}
        let read = (&self.output[self.handed_on..]).read(buffer)?;
        self.handed_on += read;
        Ok(read)
    }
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
