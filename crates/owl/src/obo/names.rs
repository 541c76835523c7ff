//! What the identifiers and tags of an OBO file stand for.

use std::cell::RefCell;

use hashbrown::HashMap;
use oxrdf::NamedNode;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tessera_rdf::{Error, OboIris, Scope};

use super::former;
use super::lines::Stanza;
use crate::axioms::{Fault, Node, Prefixes, iri};

pub const OBO: &str = "http://purl.obolibrary.org/obo/";
pub const OBO_IN_OWL: &str = "http://www.geneontology.org/formats/oboInOwl#";

/// What a file declares anywhere, and all its stanzas need.
pub struct Names {
    /// Whether the targets of a relation without a stanza are declared as classes.
    declares_targets: bool,
    iris: OboIris,
    pub ontology: String,
    pub default_namespace: Option<String>,
    id_spaces: Prefixes,
    relations: HashMap<String, Relation>,
    /// The axioms that link each former IRI that has been used to the current one, until they are taken.
    pub links: RefCell<Vec<Node>>,
}

#[derive(Clone, Default)]
pub struct Relation {
    /// `BFO:0000050` for `part_of`.
    pub full_id: Option<String>,
    former_full_id: Option<String>,
    pub is_annotation: bool,
    pub is_class_level: bool,
}

impl Names {
    pub fn new(scope: &Scope) -> Self {
        Self {
            declares_targets: !scope.is_of_0_4,
            iris: scope.obo_iris,
            // The OWL API's name for an ontology that has none.
            ontology: "TEMP".to_owned(),
            default_namespace: None,
            id_spaces: Prefixes::default(),
            relations: HashMap::new(),
            links: RefCell::default(),
        }
    }

    pub fn learn(&mut self, stanza: &Stanza<'_>) -> Result<(), Fault> {
        if stanza.kind.is_empty() {
            let namespace = stanza.values("default-namespace").next().map(|mut it| it.text());
            self.default_namespace = namespace.filter(|it| !it.is_empty());
            if let Some(name) = stanza.word("ontology") {
                self.ontology = name;
            }
            for mut values in stanza.values("idspace") {
                self.id_spaces.declare(&values.id()?, &values.id()?);
            }
        } else if let ("Typedef", Some(id)) = (stanza.kind, stanza.word("id")) {
            let relation = Relation {
                full_id: full_id(stanza).filter(|_| !id.contains(':')),
                former_full_id: former::full_id(&id, stanza),
                is_annotation: stanza.says("is_metadata_tag"),
                is_class_level: stanza.says("is_class_level"),
            };
            self.relations.insert(id, relation);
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
        let relation = self.relations.get(id);
        let full_id = relation.and_then(|it| it.full_id.as_deref()).unwrap_or(id);
        let current = self.iri(full_id)?;
        if self.iris == OboIris::Current {
            return Ok(Node::term(current));
        }
        let former_id = relation.and_then(|it| it.former_full_id.as_deref()).unwrap_or(id);
        let former = Some(former::iri(former_id, &self.ontology, &self.id_spaces));
        let Some(Ok(former)) = former.filter(|it| it != current.as_str()).map(iri) else {
            return Ok(Node::term(current));
        };
        if self.iris == OboIris::Undecided {
            return Err(undecided(id, former.as_str(), current.as_str()).into());
        }
        // Two cross-references of one relation need not be the same relation.
        if [id, full_id].contains(&former_id) {
            let pair = [former.clone(), current].map(Node::term);
            self.links.borrow_mut().push(Node::call("SameIndividual", pair));
        }
        Ok(Node::term(former))
    }

    fn iri(&self, id: &str) -> Result<NamedNode, Fault> {
        let Some((space, local)) = id.split_once(':') else {
            let start = if self.ontology.contains(':') { "" } else { OBO };
            return iri(format!("{start}{}#{}", self.ontology.trim_end_matches('#'), escape(id)));
        };
        let is_bound = self.id_spaces.declares(space) || ["owl", "rdf", "rdfs", "xsd"].contains(&space);
        match self.id_spaces.get(space).filter(|_| is_bound) {
            _ if ["http", "https", "ftp", "urn"].contains(&space) => iri(id.to_owned()),
            Some(namespace) => iri([namespace, &escape(local)].concat()),
            None if space == "oboInOwl" => iri([OBO_IN_OWL, &escape(local)].concat()),
            None => {
                let (mark, local) = (if local.contains('_') { "_#" } else { "_" }, escape(local));
                let with = |space: &str| iri([OBO, space, mark, &local].concat());
                with(space).or_else(|_| with(&former::escape(space)))
            }
        }
    }

    /// The annotation property for a tag or a qualifier. A `[Typedef]` cannot take the name of one of OBO's own.
    pub fn property(&self, tag: &str) -> Result<Node, Fault> {
        let local = match tag {
            "name" => return self.node("rdfs:label"),
            "comment" => return self.node("rdfs:comment"),
            "is_obsolete" => return self.node("owl:deprecated"),
            "def" => return Ok(obo("IAO_0000115")),
            "replaced_by" => return Ok(obo("IAO_0100001")),
            "expand_expression_to" => return Ok(obo("IAO_0000424")),
            "expand_assertion_to" => return Ok(obo("IAO_0000425")),
            "is_anti_symmetric" => return Ok(obo("IAO_0000427")),
            "namespace" => "hasOBONamespace",
            "alt_id" => "hasAlternativeId",
            "xref" => "hasDbXref",
            "subset" => "inSubset",
            "format-version" => "hasOBOFormatVersion",
            "namespace-id-rule" => "NamespaceIdRule",
            "scope" => "hasScope",
            "has_synonym_type" => "hasSynonymType",
            "EXACT" => "hasExactSynonym",
            "NARROW" => "hasNarrowSynonym",
            "BROAD" => "hasBroadSynonym",
            "RELATED" => "hasRelatedSynonym",
            "id" | "shorthand" | "consider" | "created_by" | "creation_date" => tag,
            _ if tag.contains(':') || self.relations.contains_key(tag) => return self.node(tag),
            _ => tag,
        };
        iri([OBO_IN_OWL, &escape(local)].concat()).map(Node::term)
    }
}

/// The cross-reference that names a relation. The OWL API takes the first to RO, or else the last to BFO, or else the first.
fn full_id(stanza: &Stanza<'_>) -> Option<String> {
    let xrefs = Vec::from_iter(stanza.tagged("xref").filter_map(|mut it| it.word()));
    let of_ro = xrefs.iter().find(|it| it.starts_with("RO"));
    of_ro.or(xrefs.iter().rfind(|it| it.starts_with("BFO"))).or(xrefs.first()).cloned()
}

fn undecided(id: &str, former: &str, current: &str) -> Error {
    Error::unusable(format!(
        "the id {id:.100} is <{current:.200}>, as in the OWL API, but release 0.5 read it as <{former:.200}>, and this \
         cluster has data from then. If its data, corrections, rules or shapes use such IRIs, run `tessera admin obo-iris \
         former`, which keeps them and links each to the new one. If not, run `tessera admin obo-iris current`"
    ))
}

/// A term of the OBO Foundry, such as `IAO_0000115`.
pub fn obo(local: &'static str) -> Node {
    Node::term(NamedNode::new_unchecked([OBO, local].concat()))
}

/// As the OWL API does, which however makes the same `%3F` of every character beyond ASCII, and so one class of several.
fn escape(local: &str) -> String {
    const ENCODED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'.').remove(b'-').remove(b'*').remove(b'_');
    utf8_percent_encode(local, ENCODED).to_string()
}
