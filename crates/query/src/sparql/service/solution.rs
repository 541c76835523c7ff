//! A solution as another endpoint wrote it, in JSON or in XML.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use oxrdf::vocab::xsd;
use oxrdf::{BlankNode, Literal, NamedNode};
use serde::Deserialize;

use crate::sparql::row::Term;

pub(super) type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// By the names of its variables.
pub(super) type Solution = BTreeMap<String, WrittenTerm>;

/// Is handed each solution of an answer. An error ends the reading.
pub(super) type Take<'a> = &'a mut dyn FnMut(Solution) -> Result<()>;

#[derive(Deserialize)]
pub(super) struct WrittenTerm {
    #[serde(rename = "type")]
    pub kind: String,
    pub value: String,
    #[serde(rename = "xml:lang")]
    pub language: Option<String>,
    pub datatype: Option<String>,
}

impl WrittenTerm {
    /// `blank_nodes` has a new node for each label so far. A label may be any text, such as Virtuoso's `nodeID://b1`.
    pub fn term(&self, blank_nodes: &mut HashMap<String, BlankNode>) -> Result<Term> {
        let (value, language) = (&*self.value, self.language.as_deref().filter(|it| !it.is_empty()));
        let term = match (&*self.kind, language, self.datatype.as_deref()) {
            ("uri", ..) => Term::new(&NamedNode::new(value).map_err(|why| format!("<{value:.200}>: {why}"))?),
            ("bnode", ..) if value.is_empty() => Term::new(&BlankNode::default()),
            ("bnode", ..) => Term::new(&*blank_nodes.entry_ref(value).or_default()),
            // Virtuoso's JSON, which has this older name for a literal, writes `true` as 1.
            ("typed-literal", _, Some(it)) if it == xsd::BOOLEAN.as_str() && matches!(value, "0" | "1") => {
                Term::new(&Literal::from(value == "1"))
            }
            ("literal" | "typed-literal", Some(language), _) => {
                Term::new(&Literal::new_language_tagged_literal(value, language)?)
            }
            ("literal" | "typed-literal", None, Some(datatype)) => {
                Term::new(&Literal::new_typed_literal(value, NamedNode::new(datatype)?))
            }
            ("literal", None, None) => Term::new(&Literal::from(value)),
            (kind, ..) => return Err(format!("it has a term of the kind `{kind:.200}`").into()),
        };
        tessera_rdf::check_terms(&[&term.text])?;
        Ok(term)
    }
}
