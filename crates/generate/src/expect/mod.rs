//! SPARQL queries whose answers follow from how the graph is built, for sizes that no reference
//! reasoner reaches. They hold for the expanded `owl-horst` closure, and for that of `owl-rl`,
//! which is needed if the graph has samples.
//!
//! Nothing here applies a rule. Each query is one pattern or a selective join, so it stays cheap.

use std::collections::BTreeSet;

use crate::plan::cascades::LAST_LAYER;
use crate::plan::change::Hard;
use crate::plan::kind::Kind;
use crate::plan::{GIANTS, Graph, Series};
use crate::term::{SAME_AS, SUB_CLASS_OF, TYPE, Term};
use crate::triples::biology::first_panel;
use crate::triples::cascade::Cascade;
use crate::triples::catalogues::{self, EDITIONS, edition};
use crate::triples::clique::{self, giant_member};
use crate::triples::hard::{self, GIANT_CLASSES};
use crate::triples::ontology;
use crate::triples::record::Record;
use crate::triples::samples::{self, donor, sample};

/// A query and the answer that a correct closure gives.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Expectation {
    /// What the query checks.
    pub name: String,
    /// SPARQL: an `ASK`, or a `SELECT` of one row with the count `?n`.
    pub query: String,
    /// In JSON, a number or a boolean.
    pub answer: Answer,
}

/// The answer to an [`Expectation`]'s query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(untagged)]
pub enum Answer {
    /// The value of `?n`.
    Count(u64),
    /// The result of an `ASK`.
    Holds(bool),
}

impl Graph {
    /// What the closure of the base and nights 1 to `night`, and of nothing else, must answer.
    pub fn expectations(&self, night: u32) -> Vec<Expectation> {
        let mut list = List { graph: self, last_night: night, expectations: Vec::new() };
        list.giant_classes();
        list.giant_cliques();
        list.ontology_changes();
        if let Some(samples) = self.samples {
            list.samples(samples);
        }
        if let Some(pairs) = self.catalogue_pairs {
            list.dependent_equalities(pairs);
        }
        for night in BTreeSet::from([0, night]) {
            list.late_rounds(night);
            list.deep_hierarchy(night);
            list.small_clique(night);
            list.hub_subject(night);
        }
        list.expectations
    }
}

struct List<'a> {
    graph: &'a Graph,
    last_night: u32,
    expectations: Vec<Expectation>,
}

impl List<'_> {
    fn giant_classes(&mut self) {
        for (kind, class) in GIANT_CLASSES {
            self.count(format!("instances of {kind:?}"), ("?x", TYPE, class), self.names(kind));
        }
        // Nothing is asserted to be in these.
        let inferred = [
            ("Macromolecule", iri!(v:Macromolecule), self.names(Kind::Protein)),
            ("SequenceFeature", iri!(v:SequenceFeature), self.names(Kind::Gene) + self.names(Kind::Variant)),
            ("Study", iri!(old:Study), self.names(Kind::Trial)),
        ];
        for (name, class, instances) in inferred {
            self.count(format!("inferred instances of {name}"), ("?x", TYPE, class), instances);
        }
        let root = self.graph.name(Kind::OntologyTerm, 0);
        let terms = self.total(Kind::OntologyTerm);
        self.count("classes below the root".into(), ("?x", SUB_CLASS_OF, root), terms - 1);
    }

    fn giant_cliques(&mut self) {
        let mut clique_of: Vec<u64> = (0..GIANTS).collect();
        for night in self.hard_nights(Hard::Merge) {
            let [kept, gone] = hard::merged(night).map(|giant| clique_of[giant as usize]);
            clique_of.iter_mut().filter(|clique| **clique == gone).for_each(|clique| *clique = kept);
        }
        let (graph, compounds) = (self.graph, self.total(Kind::Compound));
        for giant in 0..GIANTS {
            let joined = (0..GIANTS).filter(|&other| clique_of[other as usize] == clique_of[giant as usize]);
            let members = joined.map(|other| (compounds - other).div_ceil(GIANTS)).sum();
            let pattern = (giant_member(graph, giant, 1), SAME_AS, "?x");
            self.count(format!("members of giant clique {giant}"), pattern, members);
        }
        let newest = compounds - 1;
        let pattern = (graph.name(Kind::Compound, newest), SAME_AS, giant_member(graph, newest % GIANTS, 0));
        self.ask("the newest member of a giant clique equals the oldest".into(), pattern, true);
    }

    fn ontology_changes(&mut self) {
        for night in self.hard_nights(Hard::Ontology) {
            let name = format!("night {night}: instances of the class put above a giant one");
            self.count(name, ("?x", TYPE, hard::new_class(night)), self.names(hard::reclassified(night).0));
        }
    }

    fn late_rounds(&mut self, night: u32) {
        let graph = self.graph;
        let cascades = |night| Cascade::all(graph, night);
        // The first two cascades have different flows.
        for cascade in cascades(night).take(2) {
            let name = |what| format!("night {night}, cascade {}: {what}", cascade.number);
            let marker = cascade.markers().next().expect("a cascade has markers").text();
            for round in [40, LAST_LAYER] {
                let pattern = (cascade.step(round, 0), TYPE, &*marker);
                self.ask(name(format!("a fact of round {round}")), pattern, true);
            }
            let pattern = (cascade.step(LAST_LAYER, 0), TYPE, cascade.foreign_marker());
            self.ask(name("a marker that never arrives".into()), pattern, false);

            let steps = (0..=self.last_night)
                .flat_map(cascades)
                .filter(|other| other.markers().any(|other| other.text() == marker))
                .map(|other| graph.cascades(other.night).steps_each());
            self.count(name("all steps with its first marker".into()), ("?x", TYPE, &*marker), steps.sum());
        }
    }

    fn deep_hierarchy(&mut self, night: u32) {
        let graph = self.graph;
        // In the base this term is on the last level; in a night it is a new leaf under an old term.
        let term = graph.records(Kind::OntologyTerm, night).end - 1;
        let mut ancestors = BTreeSet::new();
        let mut unvisited = vec![Record::new(graph, Kind::OntologyTerm, night, term)];
        while let Some(mut record) = unvisited.pop() {
            let parents = ontology::parents(&mut record).into_iter().flatten();
            let new = parents.filter(|&parent| ancestors.insert(parent));
            unvisited.extend(new.map(|parent| Record::new(graph, Kind::OntologyTerm, 0, parent)));
        }
        let pattern = (graph.name(Kind::OntologyTerm, term), SUB_CLASS_OF, "?x");
        // Above the root are BiologicalEntity and Entity.
        self.count(
            format!("night {night}: ancestors of the last class"),
            pattern,
            ancestors.len() as u64 + 2,
        );

        let annotation = graph.records(Kind::Annotation, night).start;
        let (protein, _) = ontology::annotated(&mut Record::new(graph, Kind::Annotation, night, annotation));
        let pattern = (graph.name(Kind::Protein, protein), TYPE, graph.name(Kind::OntologyTerm, 0));
        self.ask(format!("night {night}: an annotated protein is in the root class"), pattern, true);
    }

    fn small_clique(&mut self, night: u32) {
        let graph = self.graph;
        let links = |night| {
            graph.records(Kind::CrossReference, night).map(move |entry| {
                let mut record = Record::new(graph, Kind::CrossReference, night, entry);
                (clique::cross_referenced_protein(&mut record), entry)
            })
        };
        // The night's link to the oldest protein, which is likely to be the base's.
        let (protein, entry) = links(night).min().expect("every night has a cross-reference");
        let aliases = (0..=self.last_night).flat_map(links).filter(|link| link.0 == protein).count();
        let name = |what| format!("night {night}, a cross-reference: {what}");
        let (alias, gene) = (graph.name(Kind::CrossReference, entry), clique::foreign_gene(graph, entry));
        self.count(name("names of its protein"), (alias, SAME_AS, "?x"), 1 + aliases as u64);
        self.ask(name("its gene equals a known one"), (gene, TYPE, iri!(v:Gene)), true);
        let taxon = ("?x . ?x a", " ", iri!(v:Taxon));
        self.count(name("it has its protein's taxon"), (alias, iri!(v:inTaxon), taxon), 1);
    }

    fn hub_subject(&mut self, night: u32) {
        let entries = self.graph.records(Kind::PanelEntry, night);
        let pattern = (self.graph.name(Kind::PanelEntry, entries.start), iri!(v:assays), "?x");
        let size = first_panel(entries.end - entries.start);
        self.count(format!("night {night}: variants on the largest panel"), pattern, size);
    }

    fn samples(&mut self, samples: Series) {
        let (graph, total) = (self.graph, samples.of(self.last_night).end);
        self.count("samples by a chain of two".into(), ("?x", iri!(v:collectedAt), "?y"), total);
        self.count("samples by a chain of three".into(), ("?x", iri!(v:sharedWith), "?y"), total);
        let gene = ("?x . ?x a", " ", iri!(v:Gene));
        self.ask(
            "the last sample reaches a gene".into(),
            (sample(graph, total - 1), iri!(v:informsOn), gene),
            true,
        );
        self.count(
            "samples in an intersection of two".into(),
            ("?x", TYPE, iri!(v:FrozenSample)),
            total.div_ceil(2),
        );
        self.count(
            "samples in an intersection of three".into(),
            ("?x", TYPE, iri!(v:UsableSample)),
            total.div_ceil(6),
        );

        let last_repeated = total / 20 * 20 - 1;
        self.count(
            "registrations of one donor, by a key".into(),
            (donor(graph, last_repeated), SAME_AS, "?x"),
            3,
        );
        self.ask("half a key is not enough".into(), (donor(graph, 1), SAME_AS, "?x"), false);

        let violating = |rule| ("?x", "<urn:tessera:violates>", ("<urn:tessera:", rule, ">"));
        let contradictory =
            (0..=self.last_night).flat_map(|night| samples::contradictory(samples, night)).count();
        self.count("samples in two disjoint classes".into(), violating("cax-adc"), contradictory as u64);
        self.count("registrations that are both the same and different".into(), violating("eq-diff1"), 3);
    }

    fn dependent_equalities(&mut self, pairs: Series) {
        let (graph, tonight) = (self.graph, pairs.of(self.last_night));
        // Second catalogues get this class only from the last merge of their chain.
        self.count(
            "first editions in all catalogues".into(),
            ("?x", TYPE, iri!(v:FirstEdition)),
            2 * tonight.end,
        );

        let repeated =
            |night| pairs.of(night).map(move |pair| catalogues::repeated(graph, pairs, night, pair));
        let original = catalogues::repeated(graph, pairs, self.last_night, tonight.start);
        let repeats = (0..=self.last_night).flat_map(repeated).filter(|&pair| pair == original).count();
        let oldest = |number| edition(graph, tonight.start, true, EDITIONS - number);
        self.count(
            "names of an edition at the end of a chain".into(),
            (oldest(1), SAME_AS, "?x"),
            1 + repeats as u64,
        );
        self.ask("two editions are equal".into(), (oldest(1), SAME_AS, oldest(2)), false);
    }

    fn total(&self, kind: Kind) -> u64 {
        self.graph.records(kind, self.last_night).end
    }

    /// The records of `kind` and their aliases, which the expanded closure counts separately.
    fn names(&self, kind: Kind) -> u64 {
        self.total(kind)
            + match kind {
                Kind::Protein | Kind::Gene => self.total(Kind::CrossReference),
                Kind::Publication => self.total(Kind::Doi),
                _ => 0,
            }
    }

    fn hard_nights(&self, hard: Hard) -> Vec<u32> {
        (0..=self.last_night).filter(|&night| self.graph.hard_nights.contains(&(night, hard))).collect()
    }

    fn count(&mut self, name: String, pattern: (impl Term, impl Term, impl Term), count: u64) {
        self.add(name, "SELECT (COUNT(*) AS ?n)", pattern, Answer::Count(count));
    }

    fn ask(&mut self, name: String, pattern: (impl Term, impl Term, impl Term), holds: bool) {
        self.add(name, "ASK", pattern, Answer::Holds(holds));
    }

    fn add(&mut self, name: String, form: &str, pattern: (impl Term, impl Term, impl Term), answer: Answer) {
        let query = format!("{form} {{ {} {} {} }}", pattern.0.text(), pattern.1.text(), pattern.2.text());
        self.expectations.push(Expectation { name, query, answer });
    }
}
