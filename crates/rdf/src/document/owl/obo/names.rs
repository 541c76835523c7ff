//! What the identifiers and tags of an OBO file stand for.

use hashbrown::HashMap;
use oxrdf::NamedNode;

use super::lines::Stanza;
use crate::document::owl::axioms::{Fault, Node, Prefixes, iri};

pub const OBO: &str = "http://purl.obolibrary.org/obo/";
const OBO_IN_OWL: &str = "http://www.geneontology.org/formats/oboInOwl#";

/// What a file declares anywhere, and all its stanzas need.
pub struct Names {
    /// Whether the targets of a relation without a stanza are declared as classes.
    pub declares_targets: bool,
    pub ontology: String,
    pub default_namespace: Option<String>,
    id_spaces: Prefixes,
    relations: HashMap<String, Relation>,
}

#[derive(Clone, Default)]
pub struct Relation {
    /// `BFO:0000050` for `part_of`.
    pub full_id: Option<String>,
    pub is_annotation: bool,
    pub is_class_level: bool,
}

impl Names {
    pub fn new() -> Self {
        // The OWL API's name for an ontology that has none.
        let ontology = "TEMP".to_owned();
        Self {
            declares_targets: true,
            ontology,
            default_namespace: None,
            id_spaces: Prefixes::default(),
            relations: HashMap::new(),
        }
    }

    pub fn learn(&mut self, stanza: &Stanza<'_>) -> Result<(), Fault> {
        if stanza.kind.is_empty() {
            self.default_namespace = stanza.word("default-namespace");
            if let Some(name) = stanza.word("ontology") {
                self.ontology = name;
            }
            for mut values in stanza.values("idspace") {
                self.id_spaces.declare(&values.id()?, &values.id()?);
            }
        } else if let ("Typedef", Some(id)) = (stanza.kind, stanza.word("id")) {
            let xrefs = stanza.values("xref").filter_map(|mut it| it.word()).filter(|it| it.contains(':'));
            let best = xrefs.min_by_key(|xref| !xref.starts_with("BFO:") && !xref.starts_with("RO:"));
            let full_id = best.filter(|_| !id.contains(':'));
            let (is_annotation, is_class_level) =
                (stanza.says("is_metadata_tag"), stanza.says("is_class_level"));
            self.relations.insert(id, Relation { full_id, is_annotation, is_class_level });
        }
        Ok(())
    }

    pub fn relation(&self, id: &str) -> Relation {
        self.relations.get(id).cloned().unwrap_or_default()
    }

    pub fn declares_targets_of(&self, relation: &str) -> bool {
        self.declares_targets && !self.relations.contains_key(relation)
    }

    pub fn node(&self, id: &str) -> Result<Node, Fault> {
        let id = self.relations.get(id).and_then(|it| it.full_id.as_deref()).unwrap_or(id);
        let text = match id.split_once(':') {
            None if self.ontology.contains(':') => format!("{}#{}", self.ontology, escape(id)),
            None => format!("{OBO}{}#{}", self.ontology, escape(id)),
            Some(("http" | "https" | "ftp" | "urn", _)) => id.to_owned(),
            Some((space, local)) => match self.id_spaces.get(space) {
                Some(namespace) => [namespace, local].concat(),
                None if space == "oboInOwl" => [OBO_IN_OWL, &escape(local)].concat(),
                None if local.contains('_') => format!("{OBO}{}_#{}", escape(space), escape(local)),
                None => format!("{OBO}{}_{}", escape(space), escape(local)),
            },
        };
        iri(text).map(Node::term)
    }

    /// The annotation property for a tag or a qualifier.
    pub fn property(&self, tag: &str) -> Result<Node, Fault> {
        let local = match tag {
            "name" => return self.node("rdfs:label"),
            "comment" | "remark" => return self.node("rdfs:comment"),
            "is_obsolete" => return self.node("owl:deprecated"),
            "def" => return Ok(obo("IAO_0000115")),
            "replaced_by" => return Ok(obo("IAO_0100001")),
            "expand_expression_to" => return Ok(obo("IAO_0000424")),
            "expand_assertion_to" => return Ok(obo("IAO_0000425")),
            "is_anti_symmetric" => return Ok(obo("IAO_0000427")),
            _ if tag.contains(':') || self.relations.contains_key(tag) => return self.node(tag),
            "namespace" => "hasOBONamespace",
            "alt_id" => "hasAlternativeId",
            "xref" => "hasDbXref",
            "subset" => "inSubset",
            "format-version" => "hasOBOFormatVersion",
            "scope" => "hasScope",
            "has_synonym_type" => "hasSynonymType",
            "EXACT" | "exact_synonym" => "hasExactSynonym",
            "NARROW" | "narrow_synonym" => "hasNarrowSynonym",
            "BROAD" | "broad_synonym" => "hasBroadSynonym",
            "RELATED" | "related_synonym" | "synonym" => "hasRelatedSynonym",
            other => other,
        };
        iri([OBO_IN_OWL, &escape(local)].concat()).map(Node::term)
    }
}

/// A term of the OBO Foundry, such as `IAO_0000115`.
pub fn obo(local: &'static str) -> Node {
    Node::term(NamedNode::new_unchecked([OBO, local].concat()))
}

/// Percent-encodes what would not stand for itself in an IRI.
fn escape(text: &str) -> String {
    const REFUSED: &percent_encoding::AsciiSet = &percent_encoding::CONTROLS
        .add(b' ')
        .add(b'"')
        .add(b'#')
        .add(b'%')
        .add(b'@')
        .add(b'<')
        .add(b'>')
        .add(b'[')
        .add(b']')
        .add(b'\\')
        .add(b'^')
        .add(b'`')
        .add(b'{')
        .add(b'|')
        .add(b'}');
    percent_encoding::utf8_percent_encode(text, REFUSED).to_string()
}
