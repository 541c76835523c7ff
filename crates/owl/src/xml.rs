//! [OWL/XML](https://www.w3.org/TR/owl2-xml-serialization/), whose elements are the keywords of the functional syntax.
//!
//! It is read through the same scanner as RDF/XML.

use std::io::{BufReader, Read};

use hashbrown::HashMap;
use oxiri::Iri;
use oxrdf::NamedNode;
use quick_xml::events::{BytesStart, Event};

use super::axioms::{
    Fault, Node, Prefixes, Reader, anonymous_individual, cardinality, check_depth, fault, iri, literal,
};
use super::signature::Signed;
use tessera_rdf::reader::Entities;
use tessera_rdf::reader::Position;
use tessera_rdf::reader::{Scanner, Shared};

pub struct OwlXml<R> {
    events: quick_xml::Reader<BufReader<Scanner<Signed<R>>>>,
    text: Signed<R>,
    scanned: Shared,
    entities: Entities,
    prefixes: Prefixes,
    base: Option<Iri<String>>,
    has_begun: bool,
}

/// A start tag.
struct Tag {
    name: String,
    attributes: HashMap<String, String>,
}

impl<R: Read> Reader for OwlXml<R> {
    fn next_axioms(&mut self) -> Result<Option<Vec<Node>>, Fault> {
        let Some(tag) = self.next_tag(&mut String::new())? else {
            return match self.next_tag(&mut String::new())? {
                None if self.has_begun => Ok(None),
                _ => Err(fault("expected one element <Ontology>")),
            };
        };
        let mut axioms = Vec::new();
        if std::mem::replace(&mut self.has_begun, true) {
            self.element(tag, 1, &mut axioms)?;
        } else {
            axioms.push(self.header(&tag)?);
        }
        Ok(Some(axioms))
    }

    fn position(&self) -> Position {
        self.scanned.position()
    }
}

impl<R: Read> OwlXml<R> {
    pub fn new(text: R) -> Self {
        let [read, text] = Signed::pair(text);
        let (read, scanned) = Scanner::new(read);
        let mut events = quick_xml::Reader::from_reader(BufReader::new(read));
        events.config_mut().expand_empty_elements = true;
        let prefixes = Prefixes::default();
        Self { events, text, scanned, entities: Entities::default(), prefixes, base: None, has_begun: false }
    }

    fn header(&mut self, tag: &Tag) -> Result<Node, Fault> {
        if tag.name != "Ontology" {
            return Err(fault("expected the element <Ontology>"));
        }
        let base = tag.attributes.get("xml:base").or(tag.attributes.get("ontologyIRI"));
        self.base = base.and_then(|it| Iri::parse(it.to_owned()).ok());
        let names = ["ontologyIRI", "versionIRI"].into_iter().map_while(|name| tag.attributes.get(name));
        let names: Result<Vec<_>, _> = names.map(|name| self.resolve(name).map(Node::term)).collect();
        Ok(Node::call("Ontology", names?))
    }

    /// Reads the rest of an element, and adds what it stands for to its `siblings`.
    fn element(&mut self, tag: Tag, depth: usize, siblings: &mut Vec<Node>) -> Result<(), Fault> {
        check_depth(depth)?;
        let Some(base) = tag.attributes.get("xml:base") else { return self.content(tag, depth, siblings) };
        let inner = self.base.as_ref().map_or_else(|| Iri::parse(base.clone()), |outer| outer.resolve(base));
        let outer = self
            .base
            .replace(inner.map_err(|error| fault(format!("xml:base gives no absolute IRI: {error}")))?);
        let outcome = self.content(tag, depth, siblings);
        self.base = outer;
        outcome
    }

    fn content(&mut self, tag: Tag, depth: usize, siblings: &mut Vec<Node>) -> Result<(), Fault> {
        let (mut text, mut children) = (String::new(), Vec::new());
        while let Some(child) = self.next_tag(&mut text)? {
            self.element(child, depth + 1, &mut children)?;
        }
        let attribute = |name: &str| tag.attributes.get(name).map(String::as_str);
        let required = |name| attribute(name).ok_or_else(|| fault(format!("<{}> lacks {name}", tag.name)));
        let node = match tag.name.as_str() {
            "Prefix" => {
                self.prefixes.declare(required("name")?, required("IRI")?);
                return Ok(());
            }
            name @ ("IRI" | "AbbreviatedIRI" | "Import" | "Literal") if !children.is_empty() => {
                return Err(fault(format!("<{name}> may hold only text. Write `<` as `&lt;`")));
            }
            "IRI" => Node::term(self.resolve(text.trim())?),
            "AbbreviatedIRI" => Node::term(self.prefixes.expand(text.trim())?),
            "Import" => Node::call("Import", [Node::term(self.resolve(text.trim())?)]),
            "AnonymousIndividual" => anonymous_individual(required("nodeID")?)?,
            "Literal" => {
                let datatype = attribute("datatypeIRI").map(|it| self.resolve(it)).transpose()?;
                literal(text, attribute("xml:lang"), datatype)?
            }
            "FacetRestriction" => {
                let facet = Node::term(self.resolve(required("facet")?)?);
                siblings.push(facet);
                siblings.append(&mut children);
                return Ok(());
            }
            _ => {
                let first = match (attribute("IRI"), attribute("abbreviatedIRI")) {
                    (Some(full), _) => Some(Node::term(self.resolve(full)?)),
                    (_, Some(abbreviated)) => Some(Node::term(self.prefixes.expand(abbreviated)?)),
                    _ => attribute("cardinality").map(cardinality).transpose()?,
                };
                siblings.push(Node::Call(tag.name.into(), first.into_iter().chain(children).collect()));
                return Ok(());
            }
        };
        siblings.push(node);
        Ok(())
    }

    /// The next child of the element that is open, with the `text` before it. `None` at that element's end.
    fn next_tag(&mut self, text: &mut String) -> Result<Option<Tag>, Fault> {
        let mut buffer = Vec::new();
        loop {
            buffer.clear();
            match self.events.read_event_into(&mut buffer) {
                Ok(Event::Start(tag)) => return self.tag(&tag).map(Some),
                Ok(Event::End(_) | Event::Eof) => return Ok(None),
                Ok(Event::Text(written)) => text.push_str(&self.unescape(&written)?),
                Ok(Event::DocType(doctype)) => {
                    self.entities.declare(str::from_utf8(&doctype).map_err(fault)?).map_err(fault)?
                }
                Ok(_) => {}
                Err(quick_xml::Error::Io(error)) => {
                    return Err(std::sync::Arc::try_unwrap(error)
                        .unwrap_or_else(std::io::Error::other)
                        .into());
                }
                Err(error) => return Err(fault(error)),
            }
        }
    }

    fn tag(&self, tag: &BytesStart<'_>) -> Result<Tag, Fault> {
        let name = |bytes: &[u8]| str::from_utf8(bytes).map(str::to_owned).map_err(fault);
        let mut attributes = HashMap::new();
        // The library's check for repeated attributes takes quadratic time.
        for attribute in tag.attributes().with_checks(false) {
            let attribute = attribute.map_err(fault)?;
            attributes.insert(name(attribute.key.0)?, self.unescape(&attribute.value)?);
        }
        Ok(Tag { name: name(tag.local_name().into_inner())?, attributes })
    }

    fn unescape(&self, written: &[u8]) -> Result<String, Fault> {
        Ok(self.entities.unescape(written).map_err(fault)?.into_owned())
    }

    /// The OWL API writes what follows the base, and not a reference that RFC 3986 would resolve to the IRI. So where the two
    /// readings differ, the writer decides. The prefix `xml:`, which only the OWL API declares, spares the look at the end.
    fn resolve(&self, reference: &str) -> Result<NamedNode, Fault> {
        let has_scheme = reference.find(':').is_some_and(|end| Iri::parse(&reference[..=end]).is_ok());
        let Some(base) = self.base.as_ref().filter(|_| !has_scheme) else {
            return iri(reference.to_owned());
        };
        if base.ends_with('#') {
            return iri([base, reference.trim_start_matches('#')].concat());
        }
        let (appended, resolved) = ([base, reference].concat(), base.resolve(reference));
        let is_appended = resolved.as_ref().is_ok_and(|it| it.as_str() == appended)
            || self.prefixes.declares("xml")
            || self.text.is_by_owl_api()?;
        iri(if is_appended { appended } else { resolved.map_err(fault)?.into_inner() })
    }
}
