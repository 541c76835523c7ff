//! The syntaxes of OWL that are not RDF: functional syntax, OWL/XML, Manchester syntax and OBO. And tables of mappings.
//!
//! Each reader gives axioms as trees in the shape of the functional syntax, and one mapping turns those into
//! triples. Only an axiom, or a stanza of OBO, is held as a tree at a time.
//! Why no library does this is in `journal/syntaxes.md`.

mod expressions;
mod functional;
mod manchester;
mod mapping;
mod obo;
mod sssom;
mod xml;

use std::borrow::Cow;
use std::io::Read;

use hashbrown::HashMap;
use oxrdf::vocab::rdf;
use oxrdf::{BlankNode, Literal, NamedNode, Term};

use self::mapping::Mapping;
use super::{Position, Quads};
use crate::{Error, Format};

/// How deep expressions may nest. Reading, mapping and dropping them all recurse.
const DEPTH_MAX: usize = 100;

const STANDARD_PREFIXES: [(&str, &str); 6] = [
    ("owl", "http://www.w3.org/2002/07/owl#"),
    ("rdf", "http://www.w3.org/1999/02/22-rdf-syntax-ns#"),
    ("rdfs", "http://www.w3.org/2000/01/rdf-schema#"),
    ("xsd", "http://www.w3.org/2001/XMLSchema#"),
    ("xml", "http://www.w3.org/XML/1998/namespace"),
    ("swrl", "http://www.w3.org/2003/11/swrl#"),
];

pub fn quads<'a>(text: impl Read + Send + 'a, format: Format) -> Result<Quads<'a>, Error> {
    let mut reader: Box<dyn Reader + Send + 'a> = match format {
        Format::OwlXml => Box::new(xml::OwlXml::new(text)),
        Format::Obo => Box::new(obo::Obo::new(text)?),
        Format::Manchester => Box::new(manchester::Manchester::new(text)?),
        Format::Sssom => Box::new(sssom::Sssom::new(text)?),
        _ => Box::new(functional::Functional::new(text)),
    };
    let mut mapping = Mapping::new();
    Ok(Box::new(std::iter::from_fn(move || {
        loop {
            if let Some(quad) = mapping.next_quad() {
                return Some(Ok(quad));
            }
            let axioms = reader.next_axioms().transpose()?;
            if let Err(fault) = axioms.and_then(|axioms| mapping.add(&axioms)) {
                return Some(Err(fault.at(reader.position())));
            }
        }
    })))
}

trait Reader {
    /// In an ontology, the first is `Ontology(IRI version)`, with as many of the two as there are.
    fn next_axioms(&mut self) -> Result<Option<Vec<Node>>, Fault>;

    fn position(&self) -> Position;
}

/// A part of an axiom: a term, or a keyword with its arguments, such as `ObjectSomeValuesFrom(:p :C)`.
#[derive(Clone, Debug)]
enum Node {
    Term(Term),
    Call(Cow<'static, str>, Vec<Node>),
}

impl Node {
    fn term(term: impl Into<Term>) -> Self {
        Self::Term(term.into())
    }

    fn call(keyword: &'static str, arguments: impl IntoIterator<Item = Self>) -> Self {
        Self::Call(keyword.into(), arguments.into_iter().collect())
    }

    fn is_call_of(&self, keyword: &str) -> bool {
        matches!(self, Self::Call(name, _) if name == keyword)
    }
}

/// An error that may still lack its position.
enum Fault {
    Here(String),
    Complete(Error),
}

impl Fault {
    fn at(self, position: Position) -> Error {
        match self {
            Self::Here(message) => position.error(message),
            Self::Complete(error) => error,
        }
    }
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        Self::Complete(error)
    }
}

impl From<std::io::Error> for Fault {
    fn from(error: std::io::Error) -> Self {
        Self::Complete(error.into())
    }
}

/// Messages quote the input, which may be of any length.
fn fault(message: impl ToString) -> Fault {
    Fault::Here(message.to_string().chars().take(300).collect())
}

#[derive(Default)]
struct Prefixes {
    declared: HashMap<String, String>,
}

impl Prefixes {
    fn declare(&mut self, name: &str, namespace: &str) {
        self.declared.insert(name.to_owned(), namespace.to_owned());
    }

    fn get(&self, name: &str) -> Option<&str> {
        self.declared.get(name).map(String::as_str).or_else(|| standard_namespace(name))
    }

    fn expand(&self, abbreviated: &str) -> Result<NamedNode, Fault> {
        let (name, local) = abbreviated.split_once(':').unwrap_or(("", abbreviated));
        let namespace = self.get(name).ok_or_else(|| fault(format!("the prefix {name}: is not declared")))?;
        iri([namespace, local].concat())
    }
}

fn standard_namespace(prefix: &str) -> Option<&'static str> {
    STANDARD_PREFIXES.iter().find(|(name, _)| *name == prefix).map(|&(_, namespace)| namespace)
}

/// A term of the standard vocabularies, such as `owl:Class`.
fn standard(name: &str) -> NamedNode {
    let (prefix, local) = name.split_once(':').expect("a prefixed name");
    NamedNode::new_unchecked([standard_namespace(prefix).expect("a standard prefix"), local].concat())
}

fn iri(text: String) -> Result<NamedNode, Fault> {
    match oxiri::Iri::parse(text.as_str()) {
        Ok(_) => Ok(NamedNode::new_unchecked(text)),
        Err(error) => Err(fault(format!("not an absolute IRI ({error}): <{text}>"))),
    }
}

/// Its label begins otherwise than those that the mapping makes up.
fn anonymous_individual(label: &str) -> Result<Node, Fault> {
    let label = label.strip_prefix("_:").unwrap_or(label);
    BlankNode::new(format!("i{label}")).map(Node::term).map_err(fault)
}

fn literal(text: String, language: Option<&str>, datatype: Option<NamedNode>) -> Result<Node, Fault> {
    Ok(Node::term(match (language.filter(|tag| !tag.is_empty()), datatype) {
        (Some(tag), _) => Literal::new_language_tagged_literal(text, tag).map_err(fault)?,
        (None, Some(datatype)) if datatype == rdf::LANG_STRING => {
            return Err(fault("an rdf:langString needs a language"));
        }
        (None, Some(datatype)) if datatype != standard("rdf:PlainLiteral") => {
            Literal::new_typed_literal(text, datatype)
        }
        _ => Literal::new_simple_literal(text),
    }))
}

fn cardinality(digits: &str) -> Result<Node, Fault> {
    let number: u64 = digits.parse().map_err(|_| fault(format!("not a cardinality: {digits}")))?;
    Ok(Node::term(Literal::new_typed_literal(number.to_string(), standard("xsd:nonNegativeInteger"))))
}

fn check_depth(depth: usize) -> Result<(), Fault> {
    if depth > DEPTH_MAX {
        Err(fault(format!("expressions nest more than {DEPTH_MAX} deep")))
    } else {
        Ok(())
    }
}
