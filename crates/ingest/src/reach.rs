//! Notes which graphs an upload changes, so that no run loads it for a dataset that has none of them.

use std::collections::BTreeSet;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tessera_api::{EmptiedGraphs, Found, GraphPatterns, Prefixes, Reach};
use tessera_catalog::texts_bytes;
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, Opening, UNNAMED_GRAPH, graph_hash};

/// What the graphs, and what the prefixes, may take in a batch's record.
const GRAPHS_BYTES_MAX: usize = 2 << 10;
const PREFIXES_BYTES_MAX: usize = 8 << 10;
/// In chunks with more text than this, the triples that are deleted from every graph are not looked for.
const SOUGHT_BYTES_MAX: usize = 256 << 10;

/// Gives the latest version, and its graphs that hold any triple which a chunk deletes from every graph.
pub type FindGraphs = Box<
    dyn Fn(Vec<Chunk>) -> BoxFuture<'static, Result<(u64, BTreeSet<Option<String>>), Error>> + Send + Sync,
>;

/// What the chunks of one upload have reached so far.
#[derive(Default)]
pub(crate) struct Reached {
    graphs: Mutex<GraphPatterns>,
    removed_from: Mutex<GraphPatterns>,
    deleted_rows: Mutex<u64>,
    /// The hashes of the graphs that are ended, and of those that are cleared.
    emptied: Mutex<[BTreeSet<u64>; 2]>,
    /// The size of the chunks that delete from every graph, and the first few of them.
    deleting: Mutex<(usize, Vec<Chunk>)>,
}

impl Reached {
    pub fn note(&self, chunk: &Chunk) {
        let removals = chunk.changes().filter(|(action, ..)| *action == Action::Delete || action.empties());
        for graph in BTreeSet::from_iter(removals.map(|(_, graph, _)| graph)) {
            self.removed_from.lock().add_within(&chunk.graph_iri(graph), GRAPHS_BYTES_MAX);
        }
        for (action, graph, _) in chunk.changes().filter(|it| it.0.empties()) {
            self.emptied.lock()[usize::from(action == Action::Clear)]
                .insert(graph_hash(&chunk.graph_iri(graph)));
        }
        let deletions = chunk.changes().filter(|(action, ..)| *action != Action::Add);
        *self.deleted_rows.lock() += deletions.map(|(.., triples)| triples.len() as u64).sum::<u64>();
        let targets =
            chunk.changes().map(|(action, graph, _)| (action != Action::DeleteEverywhere).then_some(graph));
        for target in BTreeSet::from_iter(targets) {
            if let Some(graph) = target {
                self.graphs.lock().add_within(&chunk.graph_iri(graph), GRAPHS_BYTES_MAX);
            } else {
                let (bytes, chunks) = &mut *self.deleting.lock();
                *bytes += chunk.terms.text_bytes() + size_of_val(&*chunk.triples);
                chunks.extend((*bytes <= SOUGHT_BYTES_MAX).then(|| chunk.clone()));
            }
        }
    }

    /// For rows that it has not been shown.
    pub fn note_deleted(&self, rows: u64) {
        *self.deleted_rows.lock() += rows;
    }

    /// Those that its rows have named so far.
    pub fn graphs(&self) -> GraphPatterns {
        self.graphs.lock().clone()
    }

    /// Those that its rows have emptied.
    pub fn emptied(&self) -> EmptiedGraphs {
        let [ended, cleared] = self.emptied.lock().each_ref().map(|it| it.iter().copied().collect());
        EmptiedGraphs { ended, cleared }
    }

    /// For the record of a batch whose request named this `graph`. To `find` graphs only spares work, so it may fail.
    pub async fn take(
        &self,
        graph: Option<&str>,
        opening: &Opening,
        find: Option<&FindGraphs>,
    ) -> Box<Reach> {
        let mut reach =
            Box::new(Reach { graphs: std::mem::take(&mut *self.graphs.lock()), ..Reach::default() });
        reach.removes_from = Some(std::mem::take(&mut *self.removed_from.lock()));
        reach.clears_none = self.emptied.lock().iter().all(BTreeSet::is_empty);
        reach.deleted_rows = std::mem::take(&mut *self.deleted_rows.lock());
        let (bytes, chunks) = std::mem::take(&mut *self.deleting.lock());
        if bytes > 0 {
            let (version, holding) = match find.filter(|_| bytes <= SOUGHT_BYTES_MAX) {
                Some(find) => find(chunks).await.unwrap_or_default(),
                None => Default::default(),
            };
            let found = reach.everywhere.insert(Found { version, graphs: GraphPatterns::default() });
            for iri in holding {
                found.graphs.add_within(iri.as_deref().unwrap_or(UNNAMED_GRAPH), GRAPHS_BYTES_MAX);
            }
        }
        // A namespace may say something of any graph that its file has rows for.
        if reach.graphs.0 == [graph.unwrap_or(UNNAMED_GRAPH)] {
            reach.prefixes = first_prefixes(opening);
        }
        reach
    }
}

/// Each keeps its first meaning.
fn first_prefixes(opening: &Opening) -> Prefixes {
    let mut bytes = 0;
    let fitting = opening.prefixes().into_iter().take_while(|(prefix, namespace)| {
        bytes += texts_bytes([prefix, namespace]);
        bytes <= PREFIXES_BYTES_MAX
    });
    Prefixes(Vec::from_iter(fitting).into_iter().rev().collect())
}

/// Whether a backup's record has more than an upload could have noted.
pub(crate) fn is_too_large(reach: &Reach) -> bool {
    reach.texts().map(|text| size_of::<String>() + text.len()).sum::<usize>()
        > 3 * GRAPHS_BYTES_MAX + PREFIXES_BYTES_MAX
}
