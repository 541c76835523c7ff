//! What the record of a later batch tells.

use std::sync::Arc;

use tessera_api::{BatchKind, Transfer, first_derived_id};
use tessera_catalog::Batch;
use tessera_rdf::{UNNAMED_GRAPH, graph_hash};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sender {
    Own,
    /// It and the asker have no name, or it is the file's first sender and the asker is not.
    Unknown,
    Other,
}

/// What a batch does to a whole graph.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Whole {
    /// Another file takes its place.
    Replaced,
    Emptied,
    /// It gets the content of another graph, and has not been copied.
    Moved,
    /// The same after it was copied, though not straight to that graph.
    Swapped,
    /// It gets what may be an edited copy of its content.
    Rewritten,
}

/// A batch after the file.
pub(super) struct Follower {
    pub id: String,
    pub batch: Arc<Batch>,
    pub sender: Sender,
    pub transfer: Transfer,
}

impl Follower {
    /// Whether `ingest` has sent it, or it was added to a graph that its request named.
    pub(super) fn is_file(&self) -> bool {
        let source = &self.batch.source;
        // The id of a confined token's batch has an ending.
        self.id.split('~').next().and_then(first_derived_id).is_some()
            || (source.kind == BatchKind::Add && source.graph.is_some() && self.may_be_file())
    }

    /// The record of an update with an id of the user's is like that of a file.
    pub(super) fn may_be_file(&self) -> bool {
        let source = &self.batch.source;
        source.delivery.is_none() && source.traces.request.is_none() && !self.id.starts_with("update-")
    }

    pub(super) fn names_whole_graphs(&self) -> bool {
        self.transfer.empties_named || !self.transfer.emptied.is_empty() || !self.transfer.refilled.is_empty()
    }

    /// A purge has erased where it deleted. Whether that is unlikely to have made room in a graph for a file of this `kind`.
    pub(super) fn seems_elsewhere(&self, iri: &str, kind: BatchKind) -> bool {
        kind == BatchKind::Replace
            || (self.names_whole_graphs() && !self.transfer.may_empty_more)
            || self.batch.source.graph.as_ref().is_some_and(|named| named != iri)
    }

    /// What it does to all of the graph with this `hash`. Once that has been copied, `copies` has the graphs that are known to have got it.
    pub(super) fn whole(&self, hash: u64, empties_all: bool, copies: &mut Option<Vec<u64>>) -> Option<Whole> {
        let Transfer { copied, emptied, refilled, .. } = &self.transfer;
        if copied.contains(&hash) {
            copies.get_or_insert_default().extend(refilled.iter().filter(|it| **it != hash));
        }
        let (is_emptied, is_refilled) = (emptied.contains(&hash), refilled.contains(&hash));
        Some(match copies {
            _ if (is_emptied || is_refilled) && self.batch.source.is_replacing_file(&self.id) => {
                Whole::Replaced
            }
            _ if !is_refilled => return (is_emptied || empties_all).then_some(Whole::Emptied),
            _ if copied.is_empty() => Whole::Rewritten,
            Some(copies) if copied.iter().any(|it| copies.contains(it)) => Whole::Rewritten,
            Some(_) => Whole::Swapped,
            None => Whole::Moved,
        })
    }
}

/// What the record of a `batch` after the `file` says that it does to whole graphs.
pub(super) fn transfer_of(batch: &Batch, file: &Batch) -> Transfer {
    let (traces, mut transfer) = (&batch.source.traces, Transfer::default());
    match batch.source.kind {
        BatchKind::Replace if batch.triples() == 0 => transfer.emptied.push(graph_hash(graph_of(batch))),
        BatchKind::Replace => transfer.refilled.push(graph_hash(graph_of(batch))),
        // Release 0.4 recorded none. Its `MOVE` reads, reaches two graphs, and has two rows for each of the file's.
        BatchKind::Patch if !traces.numbers_by_graph => {
            let graphs = traces.reach.as_ref().map(|it| &it.graphs);
            let is_move = graphs.is_some_and(|it| it.0.len() == 2 && it.covers(graph_of(file)))
                && traces.request.is_some()
                && batch.triples() >= 2 * file.triples();
            transfer.emptied.extend(is_move.then(|| graph_hash(graph_of(file))));
            transfer.may_empty_more =
                !traces.is_erasure && (traces.request.is_some() || batch.triples() < file.triples());
        }
        _ => transfer = traces.transfer.as_deref().cloned().unwrap_or_default(),
    }
    transfer
}

fn graph_of(batch: &Batch) -> &str {
    batch.source.graph.as_deref().unwrap_or(UNNAMED_GRAPH)
}
