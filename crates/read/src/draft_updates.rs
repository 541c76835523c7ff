//! Whether an update in a draft would still add and delete what it did.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use futures::future::BoxFuture;
use tessera_catalog::Batch;
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, Scope, Structures};
use tokio::task::spawn_blocking;

use crate::batches::with_chunk;
use crate::queries::{Chunks, Queries};
use crate::versions::{VersionReader, closure_of_draft};

/// Of more rows only the sum of their hashes is kept, so they must also be repeated equally often.
const HASHES_MAX: usize = 400_000;

/// The hashes of some rows.
#[derive(Clone)]
struct Hashes {
    distinct: Option<HashSet<u64>>,
    sum: u64,
}

impl Hashes {
    fn add(&mut self, hash: u64) {
        self.sum = self.sum.wrapping_add(hash);
        self.distinct.take_if(|all| all.insert(hash) && all.len() > HASHES_MAX);
    }

    fn is_same(&self, other: &Self) -> bool {
        self.sum == other.sum || self.distinct.is_some() && self.distinct == other.distinct
    }
}

/// The rows of an update. Their order counts only where it turns from removing to adding, or back.
struct Rows {
    hasher: RandomState,
    /// It is odd while they add.
    turns: usize,
    removals_and_additions: [Hashes; 2],
    /// The scope of the update's new blank nodes, if their labels are not to count.
    scope: Option<Scope>,
    /// The rows that have those, and how many they are.
    with_new_nodes: (Structures, usize),
}

impl Rows {
    fn with(mut self, chunk: &Chunk) -> Self {
        for (action, graph, triples) in chunk.changes() {
            let triples = triples.iter().map(|it| Some(it.map(|at| chunk.terms.get(at as usize))));
            for triple in triples.chain(action.empties().then_some(None)) {
                let side = usize::from(action == Action::Add);
                self.turns += (self.turns + side) % 2;
                let place = (self.turns, action.code_in_hashes(), chunk.graph(graph));
                let is_new = |term: &[u8]| self.scope.as_ref().is_some_and(|it| it.has(term));
                let (structures, count) = &mut self.with_new_nodes;
                match triple.filter(|it| side == 1 && *count < HASHES_MAX && it.iter().copied().any(is_new)) {
                    Some(triple) => {
                        let fixed = |term| format!("<{}>", self.hasher.hash_one((place, term))).into_bytes();
                        let terms = triple.map(|term| if is_new(term) { term.to_vec() } else { fixed(term) });
                        structures.add(terms.each_ref().map(Vec::as_slice));
                        *count += 1;
                    }
                    None => self.removals_and_additions[side].add(self.hasher.hash_one((place, triple))),
                }
            }
        }
        self
    }

    fn into_hashes(mut self) -> [Hashes; 2] {
        self.removals_and_additions[1].add(self.with_new_nodes.0.digest());
        self.removals_and_additions
    }
}

impl Queries {
    /// The closure of so many of a draft's first `changes`, or of all.
    pub async fn closure_after(
        &self,
        draft: &str,
        changes: Option<usize>,
    ) -> Result<Arc<VersionReader>, Error> {
        let (catalog, number) = closure_of_draft(&self.versions.node, draft, changes).await?;
        Ok(Arc::new(self.versions.open_in(&catalog, Some(number))?))
    }

    /// Whether the update that made `batch` would have the very same rows that remove, and that add.
    /// `changes` evaluates it on the closure of `reader`.
    pub async fn has_same_rows<'a>(
        &self,
        reader: Arc<VersionReader>,
        (id, batch): (&str, &Batch),
        changes: impl FnOnce(Arc<VersionReader>) -> BoxFuture<'a, Result<Chunks, Error>>,
    ) -> Result<[bool; 2], Error> {
        let (node, none) = (&self.versions.node, Hashes { distinct: Some(HashSet::new()), sum: 0 });
        // Release 0.4 kept no digests of the solutions, whose order decides the labels.
        let (hasher, scope) =
            (RandomState::new(), (!batch.source.traces.numbers_by_graph).then(|| Scope::of_batch(id)));
        let [mut saved, none] = [(); 2].map(|()| Rows {
            hasher: hasher.clone(),
            turns: 0,
            removals_and_additions: [none.clone(), none.clone()],
            scope: scope.clone(),
            with_new_nodes: Default::default(),
        });
        for chunk in &batch.chunks {
            saved = with_chunk(node, *chunk, move |chunk| saved.with(&chunk)).await?;
        }
        let _stop = reader.stop_on_drop();
        let mut chunks = changes(reader.clone()).await?;
        let compare = move || {
            let now = chunks.try_fold(none, |rows, chunk| chunk.map(|it| rows.with(&it)))?;
            let [saved, now] = [saved, now].map(Rows::into_hashes);
            Ok([0, 1].map(|side| saved[side].is_same(&now[side])))
        };
        spawn_blocking(compare).await.map_err(Error::internal)?
    }
}
