//! SPARQL queries whose answers follow from how the graph is built, for sizes that no reference
//! reasoner reaches. They hold for the expanded `owl-horst` closure, and for that of `owl-rl`,
//! which is needed if the graph has samples.
//!
//! Nothing here applies a rule. Each query is one pattern or a selective join, so it stays cheap.
//! An answer that would take a pass over all triples is left out once a night has deleted at random.

mod cascades;
mod classes;
mod cliques;
mod list;
mod options;

use std::collections::BTreeSet;

use self::list::List;
pub use self::list::{Answer, Expectation};
use crate::plan::Graph;
use crate::plan::kind::Kind;
use crate::triples::biology::first_panel;
use crate::triples::deleted::Deleted;

impl Graph {
    /// What the closure must answer that has the base, all that nights 1 to `night` add and delete, and the release of
    /// the source if there is one.
    pub fn expectations(&self, night: u32) -> Vec<Expectation> {
        let deleted = &Deleted::in_nights(self, 0..=night);
        let mut list = List { graph: self, last_night: night, deleted, expectations: Vec::new() };
        list.giant_classes();
        list.giant_cliques();
        list.ontology_changes();
        if self.is_real(night) {
            list.remarks();
        }
        if let Some(samples) = self.samples {
            list.samples(samples);
        }
        if let Some(pairs) = self.catalogue_pairs {
            list.dependent_equalities(pairs);
        }
        if let Some(release) = self.release {
            list.source(release);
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

impl List<'_> {
    fn hub_subject(&mut self, night: u32) {
        let entries = self.graph.records(Kind::PanelEntry, night);
        let pattern = (self.graph.name(Kind::PanelEntry, entries.start), iri!(v:assays), "?x");
        let panel = entries.start..entries.start + first_panel(entries.end - entries.start);
        let size = panel.filter(|&entry| !self.deleted.has(Kind::PanelEntry, entry, 0)).count();
        self.count(format!("night {night}: variants on the largest panel"), pattern, size as u64);
    }
}
