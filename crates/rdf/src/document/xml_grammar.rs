//! Refuses the RDF/XML of which the parser would leave out a part without a word. Other mistakes are left to the parser.

use quick_xml::NsReader;
use quick_xml::events::{BytesStart, Event};
use quick_xml::name::ResolveResult;

use super::xml_entities::Entities;
use crate::rdf_12;

pub const RDF: &str = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";
/// The attributes that are RDF's even without a prefix (RDF/XML 1.1, section 6.1.4).
pub const MAY_LACK_PREFIX: [&str; 5] = ["about", "ID", "resource", "parseType", "type"];

/// What each open element may contain.
#[derive(Default)]
pub struct Grammar(Vec<Content>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    Nodes,
    Properties,
    /// The text of a literal with a datatype.
    Text,
    /// Any XML, as the text of a literal.
    Xml,
}

/// What an element needs before the parser can read it.
#[derive(Default)]
pub struct Needs {
    /// It is a property whose content is an XML literal.
    pub literal: bool,
    /// It has attributes that [lack their prefix](MAY_LACK_PREFIX).
    pub prefixes: bool,
}

/// Which attributes an element has.
#[derive(Default)]
struct Attributes {
    about: bool,
    resource: bool,
    node_id: bool,
    datatype: bool,
    rdf_type: bool,
    property: bool,
    parse_type: Option<String>,
    lacks_prefix: bool,
}

impl Grammar {
    /// Takes the `event` that the `reader` has just read.
    pub fn check<R>(
        &mut self,
        event: &Event<'_>,
        reader: &NsReader<R>,
        entities: &Entities,
    ) -> Result<Needs, String> {
        let mut needs = Needs::default();
        if let Event::Start(tag) | Event::Empty(tag) = event {
            let mut attributes = |is_envelope| {
                Attributes::of(tag, reader, entities, is_envelope)
                    .inspect(|it| needs.prefixes = it.lacks_prefix)
            };
            let is_envelope = || {
                let (namespace, name) = reader.resolve_element(tag.name());
                name.as_ref() == b"RDF" && is_rdf(&namespace, entities)
            };
            let content = match self.0.last() {
                None if is_envelope() => attributes(true).map(|_| Content::Nodes)?,
                None | Some(Content::Nodes) => attributes(false)?.of_node()?,
                Some(Content::Properties) => attributes(false)?.of_property()?,
                Some(Content::Text) => {
                    return Err("a property with rdf:datatype cannot contain an element".into());
                }
                Some(Content::Xml) => Content::Xml,
            };
            needs.literal = content == Content::Xml && self.0.last() != Some(&Content::Xml);
            self.0.push(content);
        }
        if let Event::End(_) | Event::Empty(_) = event {
            self.0.pop();
        }
        Ok(needs)
    }
}

fn is_rdf(namespace: &ResolveResult<'_>, entities: &Entities) -> bool {
    matches!(namespace, ResolveResult::Bound(it) if entities.unescape(it.0).is_ok_and(|it| it == RDF))
}

impl Attributes {
    fn of<R>(
        tag: &BytesStart<'_>,
        reader: &NsReader<R>,
        entities: &Entities,
        is_envelope: bool,
    ) -> Result<Self, String> {
        let (mut found, mut counts) = (Self::default(), [0; MAY_LACK_PREFIX.len()]);
        // The names that begin with `xml` are not RDF's.
        let all = tag.attributes().with_checks(false).clone().map_while(Result::ok);
        for attribute in all.filter(|it| !it.key.0.starts_with(b"xml")) {
            let (namespace, name) = reader.resolve_attribute(attribute.key);
            let is_bare = attribute.key.prefix().is_none() && !is_envelope;
            let own = if is_bare || is_rdf(&namespace, entities) { name.into_inner() } else { b"" };
            match MAY_LACK_PREFIX.iter().position(|it| it.as_bytes() == own) {
                Some(index) => counts[index] += 1,
                None if is_bare => {
                    let name = String::from_utf8_lossy(own);
                    return Err(format!("the attribute `{name:.100}` needs a prefix, such as rdf:"));
                }
                None => {}
            }
            found.lacks_prefix |= is_bare;
            match own {
                b"ID" | b"bagID" => {}
                b"about" => found.about = true,
                b"resource" => found.resource = true,
                b"nodeID" => found.node_id = true,
                b"datatype" => found.datatype = true,
                b"type" => found.rdf_type = true,
                b"parseType" => found.parse_type = Some(entities.unescape(&attribute.value)?.into_owned()),
                b"annotation" | b"annotationNodeID" => return Err(rdf_12::refusal("rdf:annotation")),
                b"version" => return Err(rdf_12::refusal("rdf:version")),
                _ => found.property = true,
            }
        }
        match counts.iter().position(|&count| found.lacks_prefix && count > 1) {
            Some(index) => Err(format!("the attribute rdf:{} is repeated", MAY_LACK_PREFIX[index])),
            None => Ok(found),
        }
    }

    fn of_node(self) -> Result<Content, String> {
        match self.resource || self.datatype || self.parse_type.is_some() {
            true => Err("a node element cannot have rdf:resource, rdf:datatype or rdf:parseType".into()),
            false => Ok(Content::Properties),
        }
    }

    fn of_property(self) -> Result<Content, String> {
        let has_object = self.resource || self.node_id || self.property;
        let refusal = match self.parse_type.as_deref() {
            _ if self.about => "a property element cannot have rdf:about. Name its object with rdf:resource",
            Some("Triple") => return Err(rdf_12::refusal("the rdf:parseType `Triple`")),
            Some(_) if has_object || self.rdf_type || self.datatype => {
                "an element with rdf:parseType can have no other attribute than rdf:ID"
            }
            Some("Resource") => return Ok(Content::Properties),
            Some("Collection") => return Ok(Content::Nodes),
            Some("Literal") => return Ok(Content::Xml),
            Some(other) => {
                return Err(format!(
                    "the rdf:parseType `{other}` is not read. Write Resource, Collection or Literal"
                ));
            }
            None if self.datatype && has_object => {
                "a property whose object is no literal cannot have rdf:datatype"
            }
            None if self.rdf_type && !has_object => {
                "a property element with only rdf:type is not read. Put a node element of that type inside it"
            }
            None if self.datatype => return Ok(Content::Text),
            None => return Ok(Content::Nodes),
        };
        Err(refusal.into())
    }
}
