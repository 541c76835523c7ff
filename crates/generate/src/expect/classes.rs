//! Answers about the giant classes and the deep hierarchy.

use std::collections::BTreeSet;

use super::list::List;
use crate::plan::change::Hard;
use crate::plan::kind::Kind;
use crate::term::{SUB_CLASS_OF, TYPE};
use crate::triples::hard::{self, GIANT_CLASSES, GiantClass};
use crate::triples::record::Record;
use crate::triples::{clique, ontology};

/// The line of a student's record that names a department, and so makes it a person in a second way.
const ENROLLED_IN: u64 = 3;

impl List<'_> {
    pub fn giant_classes(&mut self) {
        let names = GIANT_CLASSES.map(|class| self.names(class.kind));
        for (GiantClass { kind, name, .. }, names) in GIANT_CLASSES.into_iter().zip(names) {
            self.instances(format!("instances of {kind:?}"), name, names);
        }
        let [.., proteins, variants, _] = names;
        let inherited = |kind, names| {
            if self.deleted.superclass_edges().any(|it| it.kind == kind) { Some(0) } else { names }
        };
        let features = self.names(Kind::Gene).zip(inherited(Kind::Variant, variants));
        // Nothing is asserted to be in these.
        let inferred = [
            ("Macromolecule", iri!(v:Macromolecule), inherited(Kind::Protein, proteins)),
            ("SequenceFeature", iri!(v:SequenceFeature), features.map(|(genes, variants)| genes + variants)),
            ("Study", iri!(old:Study), self.names(Kind::Trial)),
        ];
        for (name, class, instances) in inferred {
            self.instances(format!("inferred instances of {name}"), class, instances);
        }
        for GiantClass { kind, superclass, .. } in self.deleted.superclass_edges() {
            let holds = kind == Kind::Student && !self.deleted.has(kind, 0, ENROLLED_IN);
            self.ask(
                format!("a {kind:?} is still in its former superclass"),
                (self.graph.name(kind, 0), TYPE, superclass),
                holds,
            );
        }
        let root = self.graph.name(Kind::OntologyTerm, 0);
        self.count(
            "classes below the root".into(),
            ("?x", SUB_CLASS_OF, root),
            self.classes_below_the_root(),
        );
    }

    pub fn ontology_changes(&mut self) {
        for night in self.hard_nights(Hard::Ontology) {
            if let Some(names) = self.names(hard::reclassified(night).kind) {
                let name = format!("night {night}: instances of the class put above a giant one");
                self.count(name, ("?x", TYPE, hard::new_class(night)), names);
            }
        }
    }

    pub fn deep_hierarchy(&mut self, night: u32) {
        let graph = self.graph;
        // In the base this term is on the last level; in a night it is a new leaf under an old term.
        let term = graph.records(Kind::OntologyTerm, night).end - 1;
        let ancestors = self.ancestors(term);
        // Above the root are BiologicalEntity and Entity.
        let beyond =
            if ancestors.contains(&0) && !self.deleted.has(Kind::OntologyTerm, 0, 1) { 2 } else { 0 };
        let pattern = (graph.name(Kind::OntologyTerm, term), SUB_CLASS_OF, "?x");
        self.count(
            format!("night {night}: ancestors of the last class"),
            pattern,
            ancestors.len() as u64 + beyond,
        );

        let annotation = graph.records(Kind::Annotation, night).start;
        let (protein, term) =
            ontology::annotated(&mut Record::new(graph, Kind::Annotation, night, annotation));
        let holds = !self.deleted.has(Kind::Annotation, annotation, 0)
            && (term == 0 || self.ancestors(term).contains(&0));
        let pattern = (graph.name(Kind::Protein, protein), TYPE, graph.name(Kind::OntologyTerm, 0));
        self.ask(format!("night {night}: an annotated protein is in the root class"), pattern, holds);
    }

    fn instances(&mut self, name: String, class: &str, count: Option<u64>) {
        if let Some(count) = count {
            self.count(name, ("?x", TYPE, class), count);
        }
    }

    /// The records of `kind` that are still in their class, and their aliases, which the expanded closure counts separately.
    fn names(&self, kind: Kind) -> Option<u64> {
        // A record is in its class by any of its first few triples.
        let type_lines = match kind {
            Kind::Protein => 1,
            Kind::Student | Kind::Publication | Kind::Specimen => 2,
            // Other records can put these there too.
            _ if self.deleted.is_random() => return None,
            Kind::Gene => return Some(self.total(kind) + self.total(Kind::CrossReference)),
            _ => return Some(self.total(kind)),
        };
        let is_lost = |index| (0..type_lines).all(|line| self.deleted.has(kind, index, line));
        let lost =
            self.deleted.records_among(kind, self.graph.records(kind, 0)).filter(|&index| is_lost(index));
        let aliases = |aliases, target: fn(&mut Record) -> u64| {
            if self.deleted.is_empty() {
                return self.total(aliases);
            }
            let linked = Record::all(self.graph, aliases, self.last_night)
                .filter(|alias| !self.deleted.has(aliases, alias.index, 0));
            linked.map(|mut alias| u64::from(!is_lost(target(&mut alias)))).sum()
        };
        let aliases = match kind {
            Kind::Protein => aliases(Kind::CrossReference, clique::cross_referenced_protein),
            Kind::Publication => aliases(Kind::Doi, clique::publication_of_doi),
            _ => 0,
        };
        Some(self.total(kind) - lost.count() as u64 + aliases)
    }

    fn classes_below_the_root(&self) -> u64 {
        if !self.deleted.is_random() {
            return self.total(Kind::OntologyTerm) - 1;
        }
        // Parents come before their children.
        let mut is_below = vec![true];
        for term in Record::all(self.graph, Kind::OntologyTerm, self.last_night).skip(1) {
            is_below.push(self.parents(term).any(|parent| is_below[parent as usize]));
        }
        is_below[1..].iter().filter(|&&below| below).count() as u64
    }

    fn ancestors(&self, term: u64) -> BTreeSet<u64> {
        let (mut ancestors, mut unvisited) = (BTreeSet::new(), vec![term]);
        while let Some(term) = unvisited.pop() {
            let night = (0..).find(|&night| term < self.graph.records(Kind::OntologyTerm, night).end);
            let term =
                Record::new(self.graph, Kind::OntologyTerm, night.expect("every term has a night"), term);
            unvisited.extend(self.parents(term).filter(|&parent| ancestors.insert(parent)));
        }
        ancestors
    }

    /// Those that a term has not lost. Its second and third triples name them.
    fn parents(&self, mut term: Record) -> impl Iterator<Item = u64> {
        let (index, parents) = (term.index, (1..).zip(ontology::parents(&mut term)));
        parents
            .filter(move |&(line, _)| !self.deleted.has(Kind::OntologyTerm, index, line))
            .filter_map(|(_, parent)| parent)
    }
}
