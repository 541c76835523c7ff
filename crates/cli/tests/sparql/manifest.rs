//! Reads the W3C's manifests, and the other RDF files of its suites.

use std::path::{Path, PathBuf};

use oxrdf::{
    Graph, NamedNodeRef, NamedOrBlankNodeRef, Term, TermRef, Triple,
    vocab::{rdf, rdfs},
};
use oxrdfio::{RdfFormat, RdfParser};

pub const MF: &str = "http://www.w3.org/2001/sw/DataAccess/tests/test-manifest#";
pub const QT: &str = "http://www.w3.org/2001/sw/DataAccess/tests/test-query#";

pub const UT: &str = "http://www.w3.org/2009/sparql/tests/test-update#";

pub fn read_graph(path: &Path) -> Graph {
    let format = RdfFormat::from_extension(path.extension().unwrap().to_str().unwrap()).unwrap();
    parse_graph(&std::fs::read_to_string(path).unwrap(), format, &iri_of(path))
}

pub fn parse_graph(text: &str, format: RdfFormat, base_iri: &str) -> Graph {
    let parser = RdfParser::from_format(format).with_base_iri(base_iri).unwrap().rename_blank_nodes();
    parser.for_slice(text).map(|quad| Triple::from(quad.unwrap())).collect()
}

pub fn iri_of(path: &Path) -> String {
    format!("file://{}", path.display())
}

/// A term of a graph, from which properties can be followed.
#[derive(Clone, Copy)]
pub struct Node<'a> {
    graph: &'a Graph,
    pub term: TermRef<'a>,
}

impl<'a> Node<'a> {
    /// The resources of `class` in `graph`.
    pub fn of_class(graph: &'a Graph, class: &str) -> Vec<Self> {
        let subjects = graph.subjects_for_predicate_object(rdf::TYPE, NamedNodeRef::new_unchecked(class));
        subjects.map(|subject| Self { graph, term: subject.into() }).collect()
    }

    pub fn all(self, namespace: &str, name: &str) -> Vec<Self> {
        let subject: NamedOrBlankNodeRef = match self.term {
            TermRef::NamedNode(iri) => iri.into(),
            TermRef::BlankNode(node) => node.into(),
            TermRef::Literal(_) => return Vec::new(),
        };
        let predicate = format!("{namespace}{name}");
        let objects =
            self.graph.objects_for_subject_predicate(subject, NamedNodeRef::new_unchecked(&predicate));
        objects.map(|term| Self { term, ..self }).collect()
    }

    pub fn one(self, namespace: &str, name: &str) -> Option<Self> {
        self.all(namespace, name).pop()
    }

    /// The members of the list that is the value of a property.
    pub fn list(self, namespace: &str, name: &str) -> Vec<Self> {
        let cells = std::iter::successors(self.one(namespace, name), |cell| cell.one(rdf::REST.as_str(), ""));
        cells.filter_map(|cell| cell.one(rdf::FIRST.as_str(), "")).collect()
    }

    /// An IRI, or a literal's lexical form.
    pub fn text(self) -> String {
        match self.term.into_owned() {
            Term::NamedNode(iri) => iri.into_string(),
            Term::Literal(literal) => literal.value().to_owned(),
            Term::BlankNode(node) => node.to_string(),
        }
    }

    /// What follows the last `#`.
    pub fn fragment(self) -> String {
        self.text().rsplit('#').next().unwrap().to_owned()
    }

    /// The files of the graphs that it lists in the vocabulary of the update tests, each with its graph's IRI.
    pub fn graphs(self) -> Vec<(PathBuf, Option<String>)> {
        let named = |it: Self| {
            (it.one(UT, "graph").unwrap().path(), it.one(rdfs::LABEL.as_str(), "").map(Self::text))
        };
        let unnamed = self.all(UT, "data").into_iter().map(|file| (file.path(), None));
        unnamed.chain(self.all(UT, "graphData").into_iter().map(named)).collect()
    }

    pub fn path(self) -> PathBuf {
        self.text().strip_prefix("file://").unwrap().into()
    }
}

/// Calls `take` with the folder and the entry of each test in a manifest and those that it includes.
pub fn for_each_test(manifest: &Path, take: &mut dyn FnMut(&str, Node)) {
    let graph = read_graph(manifest);
    let folder = manifest.parent().unwrap().file_name().unwrap().to_str().unwrap();
    for root in Node::of_class(&graph, &format!("{MF}Manifest")) {
        root.list(MF, "include").into_iter().for_each(|included| for_each_test(&included.path(), take));
        root.list(MF, "entries").into_iter().for_each(|entry| take(folder, entry));
    }
}
