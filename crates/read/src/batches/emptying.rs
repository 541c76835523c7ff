//! Finds the batch by which a job has emptied the graph that it had sent a file to. That is no edit of the file, which is then due again.
//!
//! A job is known by its token. Where there are no tokens, a graph counts only if it is emptied in the job's draft, or was
//! copied elsewhere first, as a staging graph is.

use std::collections::BTreeSet;

use tessera_api::{BatchKind, Transfer};
use tessera_catalog::Batch;
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};

/// Follows the batches after a file's.
pub(super) struct Emptying<'a> {
    file: &'a Batch,
    /// The name of the token that is to send it now.
    asker: Option<&'a str>,
    /// Those of its graphs that the job has not emptied, and whether each has been copied from.
    graphs: Vec<(u64, bool)>,
    /// The batches by which it has emptied the others.
    emptiers: Vec<String>,
}

impl<'a> Emptying<'a> {
    pub fn after(file: &'a Batch, asker: Option<&'a str>) -> Self {
        let graphs = match &file.source.traces.reach {
            Some(reach) => Vec::from_iter(reach.graphs.0.iter().map(String::as_str)),
            None => vec![graph_of(file)],
        };
        let graphs = graphs.into_iter().map(|iri| (graph_hash(iri), false)).collect();
        Self { file, asker, graphs, emptiers: Vec::new() }
    }

    /// To be called for each later batch in turn.
    pub fn follow(&mut self, id: &str, other: &Batch, is_in_draft: bool) {
        let name = other.source.token_name();
        if other.withdrawn.is_some() || ![self.file.source.token_name(), self.asker].contains(&name) {
            return;
        }
        let (none, is_moved, before) =
            (Transfer::default(), self.looks_moved_by_0_4(other), self.graphs.len());
        let Transfer { copied, emptied, refilled, empties_named } =
            other.source.traces.transfer.as_deref().unwrap_or(&none);
        let is_of_job = is_in_draft || name.is_some();
        self.graphs.retain_mut(|(graph, is_copied)| {
            *is_copied |= copied.contains(graph);
            let is_replaced =
                other.source.kind == BatchKind::Replace && graph_hash(graph_of(other)) == *graph;
            let is_emptied = emptied.contains(graph)
                || (*empties_named && *graph != graph_hash(UNNAMED_GRAPH))
                || (is_replaced && other.triples() == 0);
            // An added file follows each new content of its graph, unless that may be an edited copy of the old.
            let is_refilled = self.file.source.kind != BatchKind::Replace
                && (is_replaced || refilled.contains(graph))
                && (is_of_job || !(copied.is_empty() || *is_copied));
            !(is_moved || is_refilled || (is_emptied && (is_of_job || *is_copied)))
        });
        self.emptiers.extend((self.graphs.len() < before).then(|| id.to_owned()));
    }

    /// The batch that makes the file due, given all that are `undoing` it if those are known. If any of its graphs is left, that must have no edits.
    pub fn cause(mut self, undoing: Option<&BTreeSet<String>>) -> Option<String> {
        let is_unedited = undoing.is_some_and(|all| all.iter().all(|id| self.emptiers.contains(id)));
        self.emptiers
            .pop()
            .filter(|_| undoing.is_none_or(|all| !all.is_empty()) && (self.graphs.is_empty() || is_unedited))
    }

    /// Its records show only an update that deletes, and has two rows for each of the file's, in its graph and in one other.
    fn looks_moved_by_0_4(&self, other: &Batch) -> bool {
        let traces = &other.source.traces;
        let reach = traces.reach.as_ref().filter(|_| !traces.numbers_by_graph && traces.request.is_some());
        reach.is_some_and(|it| it.graphs.0.len() == 2 && it.graphs.covers(graph_of(self.file)))
            && other.source.kind == BatchKind::Patch
            && other.triples() >= 2 * self.file.triples()
    }
}

fn graph_of(batch: &Batch) -> &str {
    batch.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH)
}
