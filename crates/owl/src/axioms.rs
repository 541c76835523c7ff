//! Axioms as trees, which each reader gives and the mapping takes.

use std::borrow::Cow;

use hashbrown::HashMap;
use oxrdf::vocab::rdf;
use oxrdf::{BlankNode, Literal, NamedNode, Term};

use tessera_rdf::Error;
use tessera_rdf::reader::Position;

/// How deep expressions may nest. Reading, mapping and dropping them all recurse.
pub const DEPTH_MAX: usize = 100;

pub const STANDARD_PREFIXES: [(&str, &str); 6] = [
    ("owl", "http://www.w3.org/2002/07/owl#"),
    ("rdf", "http://www.w3.org/1999/02/22-rdf-syntax-ns#"),
    ("rdfs", "http://www.w3.org/2000/01/rdf-schema#"),
    ("xsd", "http://www.w3.org/2001/XMLSchema#"),
    ("xml", "http://www.w3.org/XML/1998/namespace"),
    ("swrl", "http://www.w3.org/2003/11/swrl#"),
];

pub trait Reader {
    /// In an ontology, the first is `Ontology(IRI version)`, with as many of the two as there are.
    fn next_axioms(&mut self) -> Result<Option<Vec<Node>>, Fault>;

    fn position(&self) -> Position;

    /// What it has passed over that a user might miss, in words.
    fn left_out(&self) -> Option<String> {
        None
    }
}

/// A part of an axiom: a term, or a keyword with its arguments, such as `ObjectSomeValuesFrom(:p :C)`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Node {
    Term(Term),
    Call(Cow<'static, str>, Vec<Node>),
}

impl Node {
    pub fn term(term: impl Into<Term>) -> Self {
        Self::Term(term.into())
    }

    pub fn call(keyword: &'static str, arguments: impl IntoIterator<Item = Self>) -> Self {
        Self::Call(keyword.into(), arguments.into_iter().collect())
    }

    pub fn is_call_of(&self, keyword: &str) -> bool {
        matches!(self, Self::Call(name, _) if name == keyword)
    }
}

/// An error that may still lack its position.
pub enum Fault {
    Here(String),
    Complete(Error),
}

impl Fault {
    pub fn at(self, position: Position) -> Error {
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
pub fn fault(message: impl ToString) -> Fault {
    Fault::Here(message.to_string().chars().take(300).collect())
}

#[derive(Default)]
pub struct Prefixes {
    declared: HashMap<String, String>,
}

impl Prefixes {
    pub fn declare(&mut self, name: &str, namespace: &str) {
        self.declared.insert(name.to_owned(), namespace.to_owned());
    }

    pub fn declares(&self, name: &str) -> bool {
        self.declared.contains_key(name)
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.declared.get(name).map(String::as_str).or_else(|| standard_namespace(name))
    }

    pub fn expand(&self, abbreviated: &str) -> Result<NamedNode, Fault> {
        let (name, local) = abbreviated.split_once(':').unwrap_or(("", abbreviated));
        let namespace = self.get(name).ok_or_else(|| fault(format!("the prefix {name}: is not declared")))?;
        iri([namespace, local].concat())
    }
}

pub fn standard_namespace(prefix: &str) -> Option<&'static str> {
    STANDARD_PREFIXES.iter().find(|(name, _)| *name == prefix).map(|&(_, namespace)| namespace)
}

/// A term of the standard vocabularies, such as `owl:Class`.
pub fn standard(name: &str) -> NamedNode {
    let (prefix, local) = name.split_once(':').expect("a prefixed name");
    NamedNode::new_unchecked([standard_namespace(prefix).expect("a standard prefix"), local].concat())
}

pub fn iri(text: String) -> Result<NamedNode, Fault> {
    match oxiri::Iri::parse(text.as_str()) {
        Ok(_) => Ok(NamedNode::new_unchecked(text)),
        Err(error) => Err(fault(format!("not an absolute IRI ({error}): <{text}>"))),
    }
}

/// Its label begins otherwise than those that the mapping makes up.
pub fn anonymous_individual(label: &str) -> Result<Node, Fault> {
    let label = label.strip_prefix("_:").unwrap_or(label);
    BlankNode::new(format!("i{label}")).map(Node::term).map_err(fault)
}

pub fn literal(text: String, language: Option<&str>, datatype: Option<NamedNode>) -> Result<Node, Fault> {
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

pub fn cardinality(digits: &str) -> Result<Node, Fault> {
    let number: u64 = digits.parse().map_err(|_| fault(format!("not a cardinality: {digits}")))?;
    Ok(Node::term(Literal::new_typed_literal(number.to_string(), standard("xsd:nonNegativeInteger"))))
}

pub fn check_depth(depth: usize) -> Result<(), Fault> {
    if depth > DEPTH_MAX {
        Err(fault(format!("expressions nest more than {DEPTH_MAX} deep")))
    } else {
        Ok(())
    }
}
