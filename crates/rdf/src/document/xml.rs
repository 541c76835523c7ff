//! RDF/XML, with bounds on nesting and on what entities, namespaces and bases expand to.
//!
//! The parser never opens an external entity, but it expands internal ones without limit, takes a
//! document that is cut short for a whole one, and knows no line numbers. So a guard reads each tag or
//! text first, and hands it on only once it has passed.

use std::io::{self, BufRead, BufReader, Read};
use std::sync::{Arc, Mutex, MutexGuard};

use hashbrown::HashMap;
use oxrdf::GraphName;
use oxrdfxml::{RdfXmlParseError, RdfXmlParser};
use quick_xml::events::{BytesStart, Event};

use super::{
    COPIED_BYTES_MAX, DEPTH_MAX, ENTRY_BYTES, EXPANSION_FREE_BYTES, EXPANSION_MAX, Position, Quads,
    TERM_COPIES,
};
use crate::{Error, LINE_BYTES_MAX, Room};

pub fn quads<'a>(text: impl Read + Send + 'a, room: Room) -> Quads<'a> {
    let (guard, shared) = Guard::new(text, room);
    Box::new(RdfXmlParser::new().for_reader(guard).map(move |triple| {
        shared.release();
        triple.map(|triple| triple.in_graph(GraphName::DefaultGraph)).map_err(|error| match error {
            RdfXmlParseError::Syntax(error) => shared.position().error(error),
            RdfXmlParseError::Io(error) => error.into(),
        })
    }))
}

/// What the guard, which the parser owns, has in common with the reader of the parser's triples.
#[derive(Clone, Default)]
pub struct Shared(Arc<Mutex<Reading>>);

#[derive(Default)]
struct Reading {
    /// Where the latest event starts.
    position: Position,
    /// With entities expanded. The parser may be holding all of it.
    bytes_since_triple: usize,
    /// The [`Element::copied_bytes`] of the elements in that text.
    copies_since_triple: usize,
}

/// At most what an element costs the parser, which gives it and each of its attributes their own
/// copies of the subject, namespaces, base and language.
#[derive(Clone, Copy, Default)]
struct Element {
    /// All the namespaces, bases and languages in scope, which an XML literal repeats.
    inherited_bytes: usize,
    /// The longest of them. A term has one.
    longest_bytes: usize,
    is_literal: bool,
    id_bytes: usize,
    copied_bytes: usize,
    /// With those of the elements around it.
    copied_bytes_in_all: usize,
}

impl Element {
    fn child(self, tag: &BytesStart<'_>, entity_bytes: &HashMap<Vec<u8>, usize>) -> Self {
        let (mut child, mut copies, mut has_id) = (self, 1, false);
        // The parser reports the attributes that are malformed.
        for attribute in tag.attributes().with_checks(false).map_while(Result::ok) {
            copies += 1;
            if attribute.key.0.starts_with(b"xml") {
                let bytes = attribute.key.0.len() + expanded_bytes(&attribute.value, entity_bytes);
                child.inherited_bytes += bytes;
                child.longest_bytes = child.longest_bytes.max(bytes);
            }
            // A name is its namespace and its local part together, wherever they are cut.
            let local = attribute.key.local_name().into_inner();
            let may_be = |name: &[u8]| name.ends_with(local) || local.ends_with(name);
            has_id |= may_be(b"#ID");
            child.is_literal |=
                may_be(b"#parseType") && !matches!(&*attribute.value, b"Collection" | b"Resource");
        }
        let tag_bytes = expanded_bytes(tag, entity_bytes);
        let inherited = if self.is_literal { self.inherited_bytes } else { 2 * self.longest_bytes };
        child.id_bytes = if has_id { ENTRY_BYTES + child.longest_bytes + tag_bytes } else { 0 };
        child.copied_bytes =
            (ENTRY_BYTES + inherited + tag_bytes).saturating_mul(copies).min(COPIED_BYTES_MAX + 1);
        child.copied_bytes_in_all += child.copied_bytes;
        child
    }
}

impl Shared {
    /// Says that the parser no longer holds the text that it has had so far.
    pub fn release(&self) {
        let mut reading = self.lock();
        (reading.bytes_since_triple, reading.copies_since_triple) = (0, 0);
    }

    pub fn position(&self) -> Position {
        self.lock().position
    }

    fn lock(&self) -> MutexGuard<'_, Reading> {
        self.0.lock().expect("no panic while counting")
    }
}

pub struct Guard<R> {
    events: quick_xml::Reader<Recorder<R>>,
    event: Vec<u8>,
    /// How much of the record the parser has had.
    handed_on: usize,
    open: Vec<Element>,
    has_root: bool,
    /// At least what each entity expands to.
    entity_bytes: HashMap<Vec<u8>, usize>,
    declared_bytes: usize,
    /// All the text so far, with entities expanded. That takes time even where it gives no term.
    expanded_bytes: u64,
    /// The parser keeps every `rdf:ID`, to refuse one that comes twice.
    id_bytes: usize,
    room: Room,
    shared: Shared,
}

impl<R: Read> Guard<R> {
    pub fn new(text: R, room: Room) -> (Self, Shared) {
        let shared = Shared::default();
        let recorder = Recorder { text: BufReader::new(text), record: Vec::new(), room: room.another() };
        let guard = Self {
            events: quick_xml::Reader::from_reader(recorder),
            event: Vec::new(),
            handed_on: 0,
            open: Vec::new(),
            has_root: false,
            entity_bytes: HashMap::new(),
            declared_bytes: 0,
            expanded_bytes: 0,
            id_bytes: 0,
            room,
            shared: shared.clone(),
        };
        (guard, shared)
    }

    /// Leaves the next event's text in the record.
    fn check_next_event(&mut self) -> Result<(), Error> {
        let mut reading = self.shared.lock();
        reading.position.advance(&self.events.get_ref().record);
        self.events.get_mut().record.clear();
        self.event.clear();
        let refuse = |message: String| Err(reading.position.error(message));
        let too_long = || format!("over {} MiB of text lie in one place", LINE_BYTES_MAX >> 20);
        let (parent, mut element) = (self.open.last().copied().unwrap_or_default(), Element::default());
        let event = self.events.read_event_into(&mut self.event);
        self.has_root |= matches!(event, Ok(Event::Start(_) | Event::Empty(_)));
        match event {
            Ok(Event::Start(_)) if self.open.len() == DEPTH_MAX => {
                return refuse(format!("elements nest more than {DEPTH_MAX} deep"));
            }
            Ok(Event::Start(tag)) => {
                element = parent.child(&tag, &self.entity_bytes);
                self.open.push(element);
            }
            Ok(Event::Empty(tag)) => element = parent.child(&tag, &self.entity_bytes),
            Ok(Event::End(_)) => drop(self.open.pop()),
            Ok(Event::Eof) if !self.open.is_empty() => return refuse("the document is cut short".into()),
            Ok(Event::Eof) if !self.has_root => return refuse("the document has no element".into()),
            Ok(Event::DocType(_)) => {
                let record = &mut self.events.get_mut().record;
                let doctype = with_double_quotes(&String::from_utf8_lossy(record));
                doctype.as_bytes().clone_into(record);
                for (name, value) in entities(&doctype) {
                    let bytes = expanded_bytes(value.as_bytes(), &self.entity_bytes);
                    self.declared_bytes += name.len() + bytes + ENTRY_BYTES;
                    if self.declared_bytes > LINE_BYTES_MAX {
                        return refuse(format!("entities expand to over {} MiB", LINE_BYTES_MAX >> 20));
                    }
                    self.entity_bytes.insert(name.into(), bytes);
                }
            }
            Ok(_) => {}
            Err(quick_xml::Error::Io(error)) if error.kind() == io::ErrorKind::OutOfMemory => {
                return refuse(too_long());
            }
            Err(quick_xml::Error::Io(error)) => {
                return Err(Arc::try_unwrap(error).unwrap_or_else(io::Error::other).into());
            }
            Err(error) => return refuse(error.to_string()),
        }
        let event_bytes = expanded_bytes(&self.event, &self.entity_bytes);
        self.expanded_bytes += event_bytes as u64;
        if self.expanded_bytes > EXPANSION_FREE_BYTES + EXPANSION_MAX * self.events.buffer_position() {
            return refuse(format!("the document expands over {EXPANSION_MAX} times"));
        }
        let held = reading.bytes_since_triple + event_bytes;
        if held > LINE_BYTES_MAX {
            return refuse(too_long());
        }
        let copies = reading.copies_since_triple + element.copied_bytes;
        if copies.max(element.copied_bytes_in_all) > COPIED_BYTES_MAX {
            return refuse(format!(
                "namespaces and attributes expand to over {} MiB",
                COPIED_BYTES_MAX >> 20
            ));
        }
        (reading.bytes_since_triple, reading.copies_since_triple) = (held, copies);
        self.id_bytes += element.id_bytes;
        let copies = copies + element.copied_bytes_in_all + self.declared_bytes;
        self.room
            .grow_to(TERM_COPIES * held + 2 * copies + self.id_bytes, "long terms, namespaces and rdf:IDs")
    }
}

impl<R: Read> Read for Guard<R> {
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

fn expanded_bytes(text: &[u8], entity_bytes: &HashMap<Vec<u8>, usize>) -> usize {
    let references = text.split(|&byte| byte == b'&').skip(1);
    let names = references.filter_map(|reference| reference.split(|&byte| byte == b';').next());
    text.len() + names.filter_map(|name| entity_bytes.get(name)).sum::<usize>()
}

/// Keeps a copy of the text that is consumed through it.
struct Recorder<R> {
    text: BufReader<R>,
    record: Vec<u8>,
    room: Room,
}

impl<R: Read> BufRead for Recorder<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.record.len() > LINE_BYTES_MAX {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        self.room.grow_to(2 * self.record.len(), "a long term")?;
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
