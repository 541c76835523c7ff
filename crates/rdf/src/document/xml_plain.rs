//! Reads the RDF/XML that large dumps are written in, with the triples that [the full parser](super::xml) gives, and in its order.
//!
//! It takes one child of `rdf:RDF` at a time. It knows no property attributes, XML literals, `rdf:li`, CDATA, or namespaces and bases
//! below the root, and it reports no mistake. From the first child that it cannot take, the full parser reads the rest.

use std::borrow::Cow;
use std::io::{Cursor, Read};

use hashbrown::{HashMap, HashSet};
use oxiri::Iri;
use oxrdf::vocab::rdf;
use oxrdf::{BlankNode, GraphName, Literal, NamedNode, NamedOrBlankNode, Quad, Term};
use quick_xml::events::Event;

use super::text::{Position, Quads};
use super::xml_entities::Entities;
use super::xml_grammar::RDF;
use super::xml_tags::{Tag, Tags, is_name};
use super::{xml, xml_doctype};
use crate::Error;
use crate::line_ends::LineFeeds;

/// A longer child of the root is left to the full parser.
const BUFFER_BYTES: usize = 1 << 20;
const DEPTH_MAX: usize = 64;

pub fn quads<'a>(text: impl Read + Send + 'a, base: Option<Iri<String>>) -> Quads<'a> {
    let (buffer, start, position) = Default::default();
    let mut reading = Some(Reading {
        text: LineFeeds::new(text),
        buffer,
        start,
        has_ended: false,
        position,
        root: None,
        base,
    });
    let batches = std::iter::from_fn(move || -> Option<Quads<'a>> {
        Some(match reading.as_mut()?.next_children() {
            Ok(Some(quads)) => Box::new(quads.into_iter().map(Ok)),
            Ok(None) => reading.take()?.rest(),
            Err(error) => reading.take().map(|_| Box::new([Err(error)].into_iter()))?,
        })
    });
    Box::new(batches.flatten())
}

/// As much of the `text` as is UTF-8.
fn valid_start(text: &[u8]) -> &str {
    str::from_utf8(text).unwrap_or_else(|error| valid_start(&text[..error.valid_up_to()]))
}

struct Reading<R> {
    text: R,
    /// It has been taken up to the `start`, which is at that `position` in the document.
    buffer: Vec<u8>,
    start: usize,
    position: Position,
    has_ended: bool,
    root: Option<Root>,
    base: Option<Iri<String>>,
}

impl<'a, R: Read + Send + 'a> Reading<R> {
    /// The triples of as many as it has at hand, unless it can take no more.
    fn next_children(&mut self) -> Result<Option<Vec<Quad>>, Error> {
        loop {
            let rest = &self.buffer[self.start..];
            let (text, whole) =
                (valid_start(&rest[..rest.len().min(BUFFER_BYTES / 16)]), || valid_start(rest));
            let (mut quads, mut taken) = (Vec::new(), 0);
            match &mut self.root {
                None => {
                    self.root = Root::of(whole(), self.base.clone());
                    taken = self.root.as_ref().map_or(0, |it| it.head.len());
                }
                Some(root) => {
                    while let Some(bytes) = root.child(&text[taken..], &mut quads) {
                        taken += bytes;
                    }
                    if taken == 0 {
                        taken = root.child(whole(), &mut quads).unwrap_or(0);
                    }
                }
            }
            self.position.advance(&rest[..taken]);
            self.start += taken;
            if taken > 0 || self.has_ended || rest.len() >= BUFFER_BYTES {
                return Ok((taken > 0).then_some(quads));
            }
            self.buffer.drain(..std::mem::take(&mut self.start));
            let wanted = BUFFER_BYTES - self.buffer.len();
            self.has_ended = self.text.by_ref().take(wanted as u64).read_to_end(&mut self.buffer)? < wanted;
        }
    }

    /// The full parser gets the start of the document, and the ids that have been used, before what is left.
    fn rest(mut self) -> Quads<'a> {
        let (rest, mut start) = (self.buffer.split_off(self.start), String::new());
        if let Some(Root { head, prefix, ids, .. }) = self.root {
            if self.has_ended
                && rest.trim_ascii() == format!("</{prefix}RDF>").as_bytes()
                && !rest.contains(&0x0c)
            {
                return Box::new(std::iter::empty());
            }
            start = head;
            start.extend(ids.into_iter().map(|id| format!("<{prefix}Description {prefix}ID='{id}'/>")));
            // Or an error in some text would be placed where the text before it begins.
            start.push_str("<!---->");
        }
        let (mut given, real) = (Position::default(), self.position);
        given.advance(start.as_bytes());
        let text = Cursor::new(start).chain(Cursor::new(rest)).chain(self.text.take(if self.has_ended {
            0
        } else {
            u64::MAX
        }));
        Box::new(xml::quads(text, self.base).map(move |mut quad| {
            if let Err(Error::Syntax { line, column, .. }) = &mut quad {
                if *line == given.lines_before + 1 {
                    *column =
                        (*column + real.bytes_before_in_line).saturating_sub(given.bytes_before_in_line);
                }
                *line += real.lines_before - given.lines_before;
            }
            quad
        }))
    }
}

/// What the start of a document says.
struct Root {
    /// All up to the end of its tag.
    head: String,
    /// That of RDF, with its colon.
    prefix: String,
    namespaces: HashMap<String, String>,
    entities: Entities,
    base: Option<Iri<String>>,
    /// The IRIs of the elements' names so far.
    names: HashMap<String, NamedNode>,
    ids: HashSet<String>,
    /// Those of the child that is being read.
    new_ids: Vec<String>,
}

/// An element's attributes, as they are written.
#[derive(Default)]
struct Attributes<'t> {
    about: Option<&'t str>,
    id: Option<&'t str>,
    node_id: Option<&'t str>,
    resource: Option<&'t str>,
    datatype: Option<&'t str>,
    parse_type: Option<&'t str>,
    language: Option<&'t str>,
}

/// The full parser gives the triples of one tag backwards, and blank nodes are numbered in that order.
fn push_backwards(
    quads: &mut Vec<Quad>,
    triples: impl DoubleEndedIterator<Item = (NamedOrBlankNode, NamedNode, Term)>,
) {
    quads.extend(
        triples.rev().map(|(subject, predicate, object)| {
            Quad::new(subject, predicate, object, GraphName::DefaultGraph)
        }),
    );
}

impl Root {
    fn of(text: &str, mut base: Option<Iri<String>>) -> Option<Self> {
        let (mut events, mut entities, mut start) =
            (quick_xml::Reader::from_str(text), Entities::default(), 0);
        loop {
            match events.read_event().ok()? {
                Event::DocType(doctype) => {
                    entities
                        .declare(
                            &xml_doctype::rewritten(&str::from_utf8(&doctype).ok()?.replace('\r', ""))
                                .ok()?,
                        )
                        .ok()?;
                }
                Event::Start(_) => break,
                Event::Empty(_) | Event::End(_) | Event::Eof => return None,
                _ => {}
            }
            start = events.buffer_position() as usize;
        }
        let (mut tags, mut namespaces, outer) = (Tags(text.get(start..)?), HashMap::new(), base.clone());
        let Tag { name, .. } = tags.open(
            |name, value| {
                let value = entities.attribute_value(value.as_bytes()).ok()?;
                match name.strip_prefix("xmlns")?.strip_prefix(':') {
                    _ if value.is_empty() || value.contains("/XML/") => None,
                    None if name != "xmlns" => None,
                    prefix => namespaces
                        .insert(prefix.unwrap_or_default().to_owned(), value)
                        .is_none()
                        .then_some(()),
                }
            },
            &mut |value| {
                let value = entities.attribute_value(value.as_bytes()).ok()?;
                let own = base.as_ref().map_or_else(|| Iri::parse(value.clone()), |it| it.resolve(&value));
                base = Some(own.ok()?);
                Some(())
            },
        )?;
        let (prefix, head) = (name.strip_suffix(":RDF")?, text[..text.len() - tags.0.len()].to_owned());
        let is_sound = namespaces.get(prefix)? == RDF
            && !prefix.starts_with("xml")
            && !entities.has_spaced()
            && xml::quads(Cursor::new(format!("{head}</{name}>")), outer).next().is_none();
        let (names, ids, new_ids) = Default::default();
        is_sound.then(|| Self {
            head,
            prefix: format!("{prefix}:"),
            namespaces,
            entities,
            base,
            names,
            ids,
            new_ids,
        })
    }

    /// Takes the node element that a `text` begins with, and gives its length.
    fn child(&mut self, text: &str, quads: &mut Vec<Quad>) -> Option<usize> {
        let (mut tags, before) = (Tags(text), quads.len());
        let node = tags.skip_space().and_then(|()| self.node(&mut tags, 0, quads));
        let new_ids = std::mem::take(&mut self.new_ids);
        if node.is_none() {
            quads.truncate(before);
            new_ids.iter().for_each(|id| _ = self.ids.remove(id));
        }
        node.map(|_| text.len() - tags.0.len())
    }

    /// The next tag, with the IRI of its name.
    fn open<'t>(&mut self, tags: &mut Tags<'t>) -> Option<(Tag<'t>, NamedNode, Attributes<'t>)> {
        let mut all = Attributes::default();
        let note = |name: &str, value| {
            let place = match name.strip_prefix(&self.prefix) {
                Some("about") => &mut all.about,
                Some("ID") if is_name(value) => &mut all.id,
                Some("nodeID") if is_name(value) => &mut all.node_id,
                Some("resource") => &mut all.resource,
                Some("datatype") => &mut all.datatype,
                Some("parseType") => &mut all.parse_type,
                None if name == "xml:lang" => &mut all.language,
                _ => return None,
            };
            place.replace(value).is_none().then_some(())
        };
        let tag = tags.open(note, &mut |_| None)?;
        if let Some(iri) = self.names.get(tag.name) {
            return Some((tag, iri.clone(), all));
        }
        let (prefix, local) = tag.name.split_once(':').filter(|it| is_name(it.0)).unwrap_or(("", tag.name));
        let iri = format!("{}{local}", self.namespaces.get(prefix).filter(|_| is_name(local))?);
        let is_syntax = |it: &str| {
            ["about", "bagID", "datatype", "ID", "li", "nodeID", "parseType", "RDF", "resource"]
                .iter()
                .any(|name| it.starts_with(name))
        };
        let iri =
            NamedNode::new(iri).ok().filter(|it| !it.as_str().strip_prefix(RDF).is_some_and(is_syntax))?;
        self.names.insert(tag.name.to_owned(), iri.clone());
        Some((tag, iri, all))
    }

    fn unescape<'t>(&self, text: &'t str) -> Option<Cow<'t, str>> {
        if text.contains('&') { self.entities.unescape(text.as_bytes()).ok() } else { Some(text.into()) }
    }

    fn iri(&self, written: &str) -> Option<NamedNode> {
        let text = self.unescape(written)?;
        let iri = self.base.as_ref().map_or_else(|| Iri::parse(text.to_string()), |it| it.resolve(&text));
        Some(NamedNode::new_unchecked(iri.ok()?.into_inner()))
    }

    fn new_id(&mut self, id: &str) -> Option<NamedNode> {
        self.ids.insert(id.to_owned()).then(|| self.new_ids.push(id.to_owned()))?;
        self.iri(&format!("#{id}"))
    }

    fn node(&mut self, tags: &mut Tags, depth: usize, quads: &mut Vec<Quad>) -> Option<NamedOrBlankNode> {
        let (tag, class, all) = self.open(tags)?;
        let node: NamedOrBlankNode = match (all.about, all.id, all.node_id) {
            _ if all.resource.or(all.datatype).or(all.parse_type).or(all.language).is_some() => return None,
            (Some(about), None, None) => self.iri(about)?.into(),
            (None, Some(id), None) => self.new_id(id)?.into(),
            (None, None, Some(label)) => BlankNode::new_unchecked(label).into(),
            (None, None, None) => BlankNode::default().into(),
            _ => return None,
        };
        if class.as_str().strip_prefix(RDF) != Some("Description") {
            quads.push(Quad::new(node.clone(), rdf::TYPE, class, GraphName::DefaultGraph));
        }
        while !tags.skip_to_end_of(tag)? {
            self.property(tags, &node, depth, quads)?;
        }
        Some(node)
    }

    fn property(
        &mut self,
        tags: &mut Tags,
        subject: &NamedOrBlankNode,
        depth: usize,
        quads: &mut Vec<Quad>,
    ) -> Option<()> {
        let (tag, predicate, all) = self.open(tags)?;
        let given =
            [all.node_id, all.resource, all.datatype, all.parse_type, all.language].iter().flatten().count();
        (given <= 1
            && all.about.is_none()
            && depth < DEPTH_MAX
            && predicate.as_str().strip_prefix(RDF) != Some("Description"))
        .then_some(())?;
        let (statement, mut triples) =
            (all.id.map_or(Some(None), |id| self.new_id(id).map(Some))?, Vec::new());
        let mut inner = None;
        let object: Term = match all {
            Attributes { node_id: Some(label), .. } => {
                tags.skip_to_end_of(tag)?.then(|| BlankNode::new_unchecked(label))?.into()
            }
            Attributes { resource: Some(iri), .. } => {
                tags.skip_to_end_of(tag)?.then(|| self.iri(iri))??.into()
            }
            Attributes { parse_type: Some("Resource"), .. } => {
                inner.insert(NamedOrBlankNode::from(BlankNode::default())).clone().into()
            }
            Attributes { parse_type: Some("Collection"), .. } => {
                let (mut members, mut list) = (Vec::new(), NamedOrBlankNode::from(rdf::NIL));
                while !tags.skip_to_end_of(tag)? {
                    members.push(self.node(tags, depth + 1, quads)?);
                }
                for member in members.into_iter().rev() {
                    let rest = std::mem::replace(&mut list, BlankNode::default().into());
                    triples.extend([
                        (list.clone(), rdf::FIRST.into(), member.into()),
                        (list.clone(), rdf::REST.into(), rest.into()),
                    ]);
                }
                list.into()
            }
            Attributes { parse_type: Some(_), .. } => return None,
            Attributes { datatype, language, .. } => match tags.text_of(tag) {
                Some(text) => self.literal(text, datatype, language)?.into(),
                None if given == 0 => {
                    tags.skip_white();
                    let node = self.node(tags, depth + 1, quads)?;
                    tags.skip_to_end_of(tag)?.then_some(node)?.into()
                }
                None => return None,
            },
        };
        if let Some(statement) = statement {
            let parts: [(_, Term); 4] = [
                (rdf::TYPE, rdf::STATEMENT.into()),
                (rdf::SUBJECT, subject.clone().into()),
                (rdf::PREDICATE, predicate.clone().into()),
                (rdf::OBJECT, object.clone()),
            ];
            triples.extend(parts.map(|(part, value)| (statement.clone().into(), part.into(), value)));
        }
        push_backwards(quads, triples.into_iter().chain([(subject.clone(), predicate, object)]));
        while let Some(node) = &inner
            && !tags.skip_to_end_of(tag)?
        {
            self.property(tags, node, depth + 1, quads)?;
        }
        Some(())
    }

    fn literal(&self, text: &str, datatype: Option<&str>, language: Option<&str>) -> Option<Literal> {
        // By now an LF follows each CR.
        let value = if text.contains('\r') {
            self.unescape(&text.replace('\r', ""))?.into_owned()
        } else {
            self.unescape(text)?.into_owned()
        };
        match (datatype, language) {
            (Some(datatype), _) => Some(Literal::new_typed_literal(
                value,
                self.iri(datatype).filter(|it| *it != rdf::LANG_STRING)?,
            )),
            (_, Some(tag)) if tag.starts_with(['x', 'X']) => None,
            (_, Some(tag)) => Literal::new_language_tagged_literal(value, tag).ok(),
            _ => Some(Literal::new_simple_literal(value)),
        }
    }
}

#[cfg(test)]
mod tests;
