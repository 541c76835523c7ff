//! Where the catalog quotes the data, and how a purge takes that out.
//!
//! The log of changes and the reports of runs quote terms. A batch's record has the prefixes that it declared, the graphs of its rows, its reason, and the objects of its
//! `owl:imports`. An import's own batch names its graph after such an object. Nothing else in the catalog comes from triples.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessera_api::{Part, Source, Traces};

use crate::{Batch, Catalog};

/// Stands in the reports of earlier runs for any text that may have quoted a term.
pub(crate) const ERASED: &str = "a purge has erased the reason";
/// Stands for the graph of an import of which nothing is left.
const ERASED_GRAPH: &str = "urn:tessera:purged";

impl Batch {
    /// The graph that the record of the batch `id` keeps on record, once those up to the sequence `through` have been rewritten.
    pub fn graph_after_purge(&self, id: &str, through: u64) -> Option<&String> {
        let is_spent_import =
            self.source.part(id) != Part::Own && self.sequence <= through && self.chunks.is_empty();
        self.source.graph.as_ref().filter(|_| !is_spent_import)
    }

    /// Only those imports stay that name a graph that `is_on_record`. They are the ones by which a later release knows what to empty.
    pub fn erase_source(&mut self, is_on_record: impl Fn(&String) -> bool) {
        self.erase_quotes(&is_on_record);
        if self.source.graph.as_ref().is_some_and(|iri| !is_on_record(iri)) {
            self.source.graph = Some(ERASED_GRAPH.to_owned());
        }
    }

    /// The same, but its own graph stays. Every field is named, so that a new one does not compile until it is erased or known to quote no term.
    #[rustfmt::skip]
    pub(crate) fn erase_quotes(&mut self, is_on_record: impl Fn(&String) -> bool) {
        let keeps_reason = self.withdrawn.is_none() && self.source.traces.keeps_reason();
        let Self {
            source, content_hash: _, chunks: _, sequence: _, version: _, withdrawn: _, purged: _, folded: _, replaces: _, refilled: _, uploaded_by: _, link: _,
        } = self;
        let Source { prefixes, imports, traces, graph: _, kind: _, sender: _, saved_ms: _, delivery: _ } = source;
        let Traces {
            reach, reason, request: _, keyed_hash: _, is_erasure: _, follows_block: _, blocked_digest: _, filter_drift: _, filtered: _, transfer: _, numbers_by_graph: _, drafted_after: _,
            reading: _, is_plain: _, seen: _, masks: _, learnt: _, ages: _, parts: _, same_as: _, emptied: _, parent: _, is_reset_asked: _,
        } = traces;
        // A namespace may spell out a term that is being erased.
        prefixes.0.clear();
        *reach = None;
        // Free text may name a person.
        reason.take_if(|_| !keeps_reason);
        imports.retain(is_on_record);
    }
}

impl Catalog {
    /// Takes all that may quote a term out of this catalog from before a purge, going by the `purged` one.
    pub fn erase_terms(&mut self, purged: &Self) {
        self.runs.forget_changes_before(0);
        self.erase_reports();
        self.erase_quotes_in_drafts();
        let erased = |id: &String, batch: &Batch| {
            let now = purged.saved_or_awaited(id).filter(|it| it.content_hash == batch.content_hash);
            let mut erased = batch.clone();
            erased.source.graph.clone_from(&now.unwrap_or(batch).source.graph);
            erased.source.traces.reason = now.and_then(|it| it.source.traces.reason.clone());
            erased.erase_quotes(|iri| now.is_some_and(|it| it.source.imports.contains(iri)));
            erased
        };
        self.inputs.batches =
            self.inputs.batches.iter().map(|(id, it)| (id.clone(), Arc::new(erased(id, it)))).collect();
        if let Some(restore) = &mut self.inputs.restore {
            restore.awaited = restore.awaited.iter().map(|(id, it)| (id.clone(), erased(id, it))).collect();
        }
    }

    /// For the open records up to the sequence `through`, whose batches have been rewritten.
    pub(crate) fn erase_sources(&mut self, through: u64, sealed_graphs: &BTreeSet<String>) {
        let batches = self.inputs.batches.clone();
        let named = batches.iter().filter_map(|(id, batch)| batch.graph_after_purge(id, through));
        let graphs = BTreeSet::from_iter(named.chain(sealed_graphs));
        for (id, _) in batches.iter().filter(|(_, batch)| batch.sequence <= through) {
            Arc::make_mut(&mut self.inputs.batches[id]).erase_source(|iri| graphs.contains(iri));
        }
    }
}
