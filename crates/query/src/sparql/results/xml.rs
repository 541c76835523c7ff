//! An answer in XML is read back as exactly its terms, or else it is refused.
//!
//! XML 1.0 has no way to write most control characters, and RDF/XML none for a predicate that does not end in a
//! name. RDF/XML is written here because `oxrdfxml` makes element names of classes too, whether or not they are names.

use std::io;
use std::io::Write;
use std::sync::LazyLock;

use oxrdf::vocab::xsd;
use oxrdf::{BlankNode, NamedNode, NamedOrBlankNode, Term, TermRef, Triple};
use quick_xml::escape::escape;
use regex::Regex;
use tessera_rdf::IdentityHash;

use crate::Error;
use crate::error::Result;

const RDF: &str = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";
/// The names in that namespace that are syntax in RDF/XML (its section 7.2.5).
const RESERVED: &str =
    "RDF Description ID about aboutEach aboutEachPrefix bagID datatype li nodeID parseType resource";
/// XML keeps this namespace for itself.
const XMLNS: &str = "http://www.w3.org/2000/xmlns/";

/// The longest name without a colon that a text ends in (XML 1.0, section 2.3).
static LAST_NAME: LazyLock<Regex> = LazyLock::new(|| {
    let first = concat!(
        r"A-Z_a-z\xC0-\xD6\xD8-\xF6\xF8-\u02FF\u0370-\u037D\u037F-\u1FFF\u200C\u200D\u2070-\u218F",
        r"\u2C00-\u2FEF\u3001-\uD7FF\uF900-\uFDCF\uFDF0-\uFFFD\U00010000-\U000EFFFF"
    );
    Regex::new(&format!(r"[{first}][{first}\-.0-9\xB7\u0300-\u036F\u203F\u2040]*$")).expect("it is valid")
});

/// Only a literal can have a character that XML lacks.
pub(super) fn check_characters(term: TermRef) -> Result<()> {
    let TermRef::Literal(literal) = term else { return Ok(()) };
    let is_lacking = |it: &char| matches!(it, ..' ' | '\u{FFFE}' | '\u{FFFF}') && !"\t\n\r".contains(*it);
    literal.value().chars().find(is_lacking).map_or(Ok(()), |lacking| {
        Err(Error::Unwritable(format!(
            "XML cannot hold the character U+{:04X} in {:.100}: ask for another format",
            u32::from(lacking),
            literal.to_string()
        )))
    })
}

/// Writes carriage returns as references. A reader of XML would turn plain ones into line feeds.
pub(super) struct EscapeReturns<W>(pub W);

impl<W: Write> Write for EscapeReturns<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match bytes.iter().position(|&byte| byte == b'\r') {
            Some(0) => self.0.write_all(b"&#13;").map(|()| 1),
            before => self.0.write(&bytes[..before.unwrap_or(bytes.len())]),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Writes one description for each triple.
pub(super) struct RdfXmlWriter<W>(W);

impl<W: Write> RdfXmlWriter<W> {
    pub fn start(mut out: W) -> Result<Self> {
        writeln!(out, "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<rdf:RDF xmlns:rdf=\"{RDF}\">")?;
        Ok(Self(out))
    }

    pub fn triple(&mut self, Triple { subject, predicate, object }: &Triple) -> Result<()> {
        check_characters(object.as_ref())?;
        let (namespace, name) = split(predicate)?;
        let subject = match subject {
            NamedOrBlankNode::NamedNode(iri) => attribute("rdf:about", iri.as_str()),
            NamedOrBlankNode::BlankNode(node) => node_id(node),
        };
        let (object, text) = match object {
            Term::NamedNode(iri) => (attribute("rdf:resource", iri.as_str()), ""),
            Term::BlankNode(node) => (node_id(node), ""),
            Term::Literal(literal) => match literal.language() {
                Some(language) => (attribute("xml:lang", language), literal.value()),
                None if literal.datatype() == xsd::STRING => (String::new(), literal.value()),
                None => (attribute("rdf:datatype", literal.datatype().as_str()), literal.value()),
            },
        };
        let (namespace, text) = (attribute("xmlns", namespace), escape(text));
        let property = format_args!("<{name}{namespace}{object}>{text}</{name}>");
        Ok(writeln!(self.0, "<rdf:Description{subject}>{property}</rdf:Description>")?)
    }

    pub fn finish(mut self) -> Result<()> {
        Ok(writeln!(self.0, "</rdf:RDF>")?)
    }
}

/// The namespace and the name of a predicate's element.
fn split(predicate: &NamedNode) -> Result<(&str, &str)> {
    let parts = LAST_NAME.find(predicate.as_str()).map(|name| predicate.as_str().split_at(name.start()));
    let is_reserved = |&(namespace, name): &(&str, &str)| {
        namespace == XMLNS || namespace == RDF && RESERVED.split(' ').any(|reserved| reserved == name)
    };
    parts.filter(|parts| !is_reserved(parts)).ok_or_else(|| {
        Error::Unwritable(format!(
            "RDF/XML cannot hold the predicate {predicate}: ask for Turtle or N-Triples"
        ))
    })
}

fn attribute(name: &str, value: &str) -> String {
    format!(" {name}=\"{}\"", escape(value))
}

/// A label that is no XML name is replaced by its hash.
fn node_id(node: &BlankNode) -> String {
    match LAST_NAME.find(node.as_str()) {
        Some(name) if name.start() == 0 => attribute("rdf:nodeID", node.as_str()),
        _ => attribute("rdf:nodeID", &format!("_{:032x}", IdentityHash::of(&[node.as_str().as_bytes()]))),
    }
}
