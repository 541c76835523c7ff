//! Finds the batch by which a job has emptied the graph that it had sent a file to. That is no edit of the file, which is then due again.
//!
//! A job is known by its token. Where there are no tokens, a graph counts only if it is emptied in the job's draft, or was
//! copied elsewhere first, as a staging graph is.

use tessera_api::BatchKind;
use tessera_catalog::Batch;
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};

/// Follows the batches after a file's.
pub(super) struct Emptying<'a> {
    file: &'a Batch,
    /// The name of the token that is to send it now.
    asker: Option<&'a str>,
    /// Its graphs, and whether each has been copied from.
    graphs: Vec<(u64, bool)>,
}

impl<'a> Emptying<'a> {
    pub fn after(file: &'a Batch, asker: Option<&'a str>) -> Self {
        let graphs = match &file.source.traces.reach {
            Some(reach) => Vec::from_iter(reach.graphs.0.iter().map(String::as_str)),
            None => vec![graph_of(file)],
        };
        Self { file, asker, graphs: graphs.into_iter().map(|iri| (graph_hash(iri), false)).collect() }
    }

    /// To be called for each later batch in turn.
    pub fn is_done_by(&mut self, other: &Batch, is_in_draft: bool) -> bool {
        let name = other.source.token_name();
        if other.withdrawn.is_some() || ![self.file.source.token_name(), self.asker].contains(&name) {
            return false;
        }
        let transfer = other.source.traces.transfer.as_deref();
        let is_empty = other.source.kind == BatchKind::Replace && other.triples() == 0;
        let empties = |(graph, is_copied): &mut (u64, bool)| {
            *is_copied |= transfer.is_some_and(|it| it.copied.contains(graph));
            let is_emptied = transfer.is_some_and(|it| it.empties_all || it.emptied.contains(graph))
                || (is_empty && graph_hash(graph_of(other)) == *graph);
            is_emptied && (*is_copied || is_in_draft || name.is_some())
        };
        self.graphs.iter_mut().any(empties) || self.looks_moved_by_0_4(other)
    }

    /// Its records show only an update that has two rows for each of the file's, in its graph and in one other.
    fn looks_moved_by_0_4(&self, other: &Batch) -> bool {
        let traces = &other.source.traces;
        let reach = traces.reach.as_ref().filter(|it| it.removes_from.is_none() && traces.request.is_some());
        reach.is_some_and(|it| it.graphs.0.len() == 2 && it.graphs.covers(graph_of(self.file)))
            && other.triples() == 2 * self.file.triples()
    }
}

fn graph_of(batch: &Batch) -> &str {
    batch.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH)
}
