//! The annotation that each column of SSSOM 1.0 makes, as in SSSOM's own form in RDF.
//!
//! A value that is not what its column asks for stays text, so that it neither is lost nor costs the table its mappings.

use oxrdf::{Literal, NamedNode};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::axioms::{Node, Prefixes, iri, standard};

pub const SSSOM: &str = "https://w3id.org/sssom/";
/// The standard's namespace for the columns that neither it nor the table defines.
const UNDEFINED: &str = "http://sssom.invalid/";

/// Those whose value the metadata may give once, for all rows.
pub const PROPAGATED: &str = "subject_type subject_source subject_source_version object_type object_source \
    object_source_version mapping_provider mapping_tool mapping_tool_version mapping_date subject_match_field \
    object_match_field subject_preprocessing object_preprocessing";

const ENTITY_TYPES: [(&str, &str); 11] = [
    ("owl class", "owl:Class"),
    ("owl object property", "owl:ObjectProperty"),
    ("owl data property", "owl:DataProperty"),
    ("owl annotation property", "owl:AnnotationProperty"),
    ("owl named individual", "owl:NamedIndividual"),
    ("skos concept", "skos:Concept"),
    ("rdfs resource", "rdfs:Resource"),
    ("rdfs class", "rdfs:Class"),
    ("rdfs literal", "rdfs:Literal"),
    ("rdfs datatype", "rdfs:Datatype"),
    ("rdf property", "rdf:Property"),
];

#[derive(Clone, Copy)]
enum Range {
    Text,
    Entity,
    EntityType,
    Number,
    /// A number from 0 to 1. So a comma in it can only be the decimal sign of a spreadsheet.
    Fraction,
    Date,
}

pub struct Column {
    property: NamedNode,
    range: Range,
    /// Whether `|` separates several values.
    is_list: bool,
}

impl Column {
    /// A column that the standard lacks has the `property` and the `type_hint` of its definition in the metadata, if any.
    pub fn new(name: &str, property: Option<NamedNode>, type_hint: Option<&str>) -> Self {
        let Some((range, is_list)) = range_of(name) else {
            const ENCODED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_');
            let undefined =
                || NamedNode::new_unchecked(format!("{UNDEFINED}{}", utf8_percent_encode(name, ENCODED)));
            let range = match type_hint {
                Some("xsd:double" | "xsd:float" | "xsd:decimal" | "xsd:integer") => Range::Number,
                Some("xsd:date") => Range::Date,
                Some("xsd:anyURI" | "linkml:Uriorcurie" | "linkml:uriOrCurie") => Range::Entity,
                _ => Range::Text,
            };
            return Self { property: property.unwrap_or_else(undefined), range, is_list: false };
        };
        let property = match name {
            "author_id" => "http://purl.org/pav/authoredBy".into(),
            "mapping_date" => "http://purl.org/pav/authoredOn".into(),
            "creator_id" => "http://purl.org/dc/terms/creator".into(),
            "publication_date" => "http://purl.org/dc/terms/created".into(),
            "license" => "http://purl.org/dc/terms/license".into(),
            "see_also" => standard("rdfs:seeAlso").into_string(),
            "comment" => standard("rdfs:comment").into_string(),
            _ => [SSSOM, name].concat(),
        };
        Self { property: NamedNode::new_unchecked(property), range, is_list }
    }

    pub fn annotations(&self, field: &str, prefixes: &Prefixes) -> impl Iterator<Item = Node> {
        let values = field.split(|it| self.is_list && it == '|').map(str::trim).filter(|it| !it.is_empty());
        values.map(|text| {
            let value =
                self.value(text, prefixes).unwrap_or_else(|| Node::term(Literal::new_simple_literal(text)));
            Node::call("Annotation", [Node::term(self.property.clone()), value])
        })
    }

    fn value(&self, text: &str, prefixes: &Prefixes) -> Option<Node> {
        let typed = |text: &str, datatype| Node::term(Literal::new_typed_literal(text, standard(datatype)));
        let number = |text: &str| text.parse().is_ok_and(f64::is_finite).then(|| typed(text, "xsd:double"));
        match self.range {
            Range::Text => None,
            Range::Entity => entity(text, prefixes).map(Node::term),
            Range::EntityType => {
                let known = ENTITY_TYPES.iter().find(|it| it.0 == text);
                entity(known.map_or(text, |it| it.1), prefixes).map(Node::term)
            }
            Range::Number => number(text),
            Range::Fraction => number(&text.replace(',', ".")),
            Range::Date => {
                let shape = text.bytes().map(|it| if it.is_ascii_digit() { b'0' } else { it });
                shape.eq(*b"0000-00-00").then(|| typed(text, "xsd:date"))
            }
        }
    }
}

/// A name with a known prefix, or a full address.
pub fn entity(text: &str, prefixes: &Prefixes) -> Option<NamedNode> {
    match text.split_once(':')? {
        (_, rest) if rest.starts_with("//") => iri(text.to_owned()).ok(),
        _ => prefixes.expand(text).ok(),
    }
}

fn range_of(name: &str) -> Option<(Range, bool)> {
    #[rustfmt::skip]
    const RANGES: [(Range, bool, &str); 7] = [
        (Range::Text, false, "subject_label subject_category subject_source_version predicate_label object_label object_category \
            object_source_version mapping_cardinality mapping_tool mapping_tool_version similarity_measure other comment"),
        (Range::Text, true, "author_label reviewer_label creator_label curation_rule_text match_string see_also"),
        (Range::Entity, false, "mapping_justification license subject_source object_source mapping_provider mapping_source \
            issue_tracker_item"),
        (Range::Entity, true, "author_id reviewer_id creator_id curation_rule subject_match_field object_match_field \
            subject_preprocessing object_preprocessing"),
        (Range::EntityType, false, "subject_type object_type"),
        (Range::Fraction, false, "confidence similarity_score"),
        (Range::Date, false, "mapping_date publication_date"),
    ];
    RANGES.iter().find(|it| it.2.split(' ').any(|it| it == name)).map(|it| (it.0, it.1))
}
