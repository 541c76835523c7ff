use std::collections::BTreeSet;
use std::sync::Arc;

use crate::fourth::api::{DROPPED_PREFIX, IMPORT_PREFIX};

use crate::fourth::{Batch, Catalog, Report, RunState};

const ERASED: &str = "a purge has erased the reason";
const ERASED_GRAPH: &str = "urn:tessera:purged";

impl Batch {
    pub fn graph_after_purge(&self, id: &str, through: u64) -> Option<&String> {
        let is_spent_import = id.trim_start_matches(DROPPED_PREFIX).starts_with(IMPORT_PREFIX)
            && self.sequence <= through
            && self.chunks.is_empty();
        self.source.graph.as_ref().filter(|_| !is_spent_import)
    }

    pub fn erase_source(&mut self, is_on_record: impl Fn(&String) -> bool) {
        self.source.prefixes.0.clear();
        self.source.traces.reach = None;
        self.source.imports.retain(&is_on_record);
        if self.source.graph.as_ref().is_some_and(|iri| !is_on_record(iri)) {
            self.source.graph = Some(ERASED_GRAPH.to_owned());
        }
    }
}

impl Catalog {
    pub fn erase_sources(&mut self, through: u64, sealed_graphs: &BTreeSet<String>) {
        let batches = self.batches.clone();
        let named = batches.iter().filter_map(|(id, batch)| batch.graph_after_purge(id, through));
        let graphs = BTreeSet::from_iter(named.chain(sealed_graphs));
        for (id, _) in batches.iter().filter(|(_, batch)| batch.sequence <= through) {
            Arc::make_mut(&mut self.batches[id]).erase_source(|iri| graphs.contains(iri));
        }
    }

    pub fn erase_reports(&mut self) {
        let has_ended = |report: &Report| report.state != RunState::Running;
        let erased = |report: &Report| {
            let mut report = Report { details: String::new(), changes: None, ..report.clone() };
            let ends = report.attempts.iter_mut().filter_map(|attempt| attempt.ended_by.as_mut());
            ends.filter(|reason| *reason != crate::fourth::runs::FIXPOINT)
                .for_each(|reason| *reason = ERASED.to_owned());
            if let RunState::Failed(reason) | RunState::Runaway(reason) = &mut report.state {
                *reason = ERASED.to_owned();
            }
            Arc::new(report)
        };
        for name in self.datasets.clone().keys() {
            self.dataset_mut(name).last_run.take_if(|(_, report)| has_ended(report));
        }
        let reports = self.reports.iter();
        self.reports =
            reports.map(|(run, it)| (*run, if has_ended(it) { erased(it) } else { it.clone() })).collect();
    }
}
