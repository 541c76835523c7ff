//! RDF/XML.
//!
//! The parser never opens an external entity, but it takes a document that is cut short for a whole one, and knows no
//! line numbers. So a scanner reads each tag or text first, and then hands it on.
//!
//! The scanner also does what XML asks for and the parser leaves out. Line ends become LF, white space in attributes becomes
//! spaces, and a text stays one across comments and CDATA. The [`Rewriter`] refuses or mends what else the parser would misread.

use std::io::{self, BufRead, BufReader, Read};
use std::sync::{Arc, Mutex, MutexGuard};

use oxrdf::vocab::rdf;
use oxrdf::{GraphName, Literal, Term};
use oxrdfxml::{RdfXmlParseError, RdfXmlParser};
use quick_xml::NsReader;
use quick_xml::events::Event;

use super::text::{Position, Quads};
use super::xml_doctype;
use super::xml_rewrite::{NO_LANGUAGE, Rewriter};
use crate::line_ends::LineFeeds;
use crate::{Error, check_terms, to_text};

pub fn quads<'a>(text: impl Read + Send + 'a, base: Option<oxiri::Iri<String>>) -> Quads<'a> {
    let (mut scanner, shared) = Scanner::new(text);
    let parser = base.as_deref().into_iter().try_fold(RdfXmlParser::new(), RdfXmlParser::with_base_iri);
    scanner.rewriter = Some(Rewriter::under(base));
    Box::new(parser.expect("an absolute IRI").for_reader(scanner).map(move |triple| {
        let mut triple = triple.map_err(|error| match error {
            RdfXmlParseError::Syntax(error) => shared.position().error(error),
            RdfXmlParseError::Io(error) => error.into(),
        })?;
        match &triple.object {
            Term::Literal(literal) if literal.language() == Some(NO_LANGUAGE) => {
                triple.object = Literal::new_simple_literal(literal.value()).into();
            }
            // It would be refused later too, but without its line.
            Term::Literal(literal)
                if literal.language().is_none() && literal.datatype() == rdf::LANG_STRING =>
            {
                check_terms(&[&to_text(literal)]).map_err(|why| shared.position().error(why))?;
            }
            _ => {}
        }
        Ok(triple.in_graph(GraphName::DefaultGraph))
    }))
}

/// Where the latest event starts. The scanner, which the parser owns, shares this with the reader of the parser's triples.
#[derive(Clone, Default)]
pub struct Shared(Arc<Mutex<Position>>);

impl Shared {
    /// That of the latest event.
    pub fn position(&self) -> Position {
        *self.lock()
    }

    fn lock(&self) -> MutexGuard<'_, Position> {
        self.0.lock().expect("no panic while counting")
    }
}

/// Checks an XML document as it is read, and hands it on as XML says it is meant.
pub struct Scanner<R> {
    events: NsReader<Recorder<LineFeeds<R>>>,
    event: Vec<u8>,
    /// The latest event as the parser is to have it, and how much of that it has had.
    output: Vec<u8>,
    handed_on: usize,
    open_elements: usize,
    has_root: bool,
    has_doctype: bool,
    /// For RDF/XML.
    rewriter: Option<Rewriter>,
    shared: Shared,
}

impl<R: Read> Scanner<R> {
    /// With what tells how far it has read.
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
            has_doctype: false,
            rewriter: None,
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
            Event::DocType(_) if self.has_root || self.has_doctype => {
                return Err(position.error("a DOCTYPE is out of place"));
            }
            Event::DocType(ref doctype) => {
                let doctype =
                    str::from_utf8(doctype).map_err(|error| position.error(error))?.replace('\r', "");
                self.output =
                    xml_doctype::rewritten(&doctype).map_err(|why| position.error(why))?.into_bytes();
                self.has_doctype = true;
            }
            _ => {}
        }
        if !matches!(event, Event::DocType(_)) {
            write_event(&event, &mut self.output);
        }
        if let Some(rewriter) = &mut self.rewriter {
            rewriter.take(&event, &self.events, &mut self.output).map_err(|why| position.error(why))?;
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
        // The text is UTF-8 by now, whatever it declares.
        Event::Decl(_) | Event::DocType(_) | Event::Comment(_) | Event::PI(_) | Event::Eof => {}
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
