//! What is checked before a draft is published: that its updates would still do the same, and that it brings no contradiction or violation.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use futures::future::BoxFuture;
use tessera_api::Contradictions;
use tessera_catalog::Batch;
use tessera_node::Error;
use tessera_query::{Closure, VersionPair};
use tessera_rdf::{Chunk, Scope};
use tokio::task::spawn_blocking;

use crate::batches::with_chunk;
use crate::queries::{Chunks, Queries, UpdateRequest};
use crate::versions::{VersionReader, closure_of_draft};

/// Of more rows only the sum of their hashes is kept.
const HASHES_MAX: usize = 200_000;

/// The rows of an update, in any order, and with its own new blank nodes all alike.
#[derive(Clone)]
struct Rows {
    hasher: RandomState,
    scope: Scope,
    hashes: Option<HashSet<u64>>,
    sum: u64,
}

impl Rows {
    fn with(mut self, chunk: &Chunk) -> Self {
        for (action, graph, triples) in chunk.changes() {
            let term = |at: u32| Some(chunk.terms.get(at as usize)).filter(|term| !self.scope.has(term));
            // Clearing a graph is a row without a triple.
            let triples =
                triples.iter().map(|it| Some(it.map(term))).chain(triples.is_empty().then_some(None));
            for hash in triples.map(|triple| self.hasher.hash_one((action as u8, chunk.graph(graph), triple)))
            {
                self.sum = self.sum.wrapping_add(hash);
                self.hashes.iter_mut().for_each(|hashes| _ = hashes.insert(hash));
                self.hashes.take_if(|hashes| hashes.len() > HASHES_MAX);
            }
        }
        self
    }
}

impl Queries {
    /// Whether the update that made the change at `position` of a draft would now add and delete the rows of its batch.
    /// `changes` evaluates it on a closure.
    pub async fn has_same_effect<'a>(
        self: &Arc<Self>,
        (draft, position): (&str, usize),
        (id, batch): (&str, &Batch),
        request: &UpdateRequest,
        changes: impl Fn(Arc<VersionReader>) -> BoxFuture<'a, Result<Chunks, Error>>,
    ) -> Result<bool, Error> {
        let (node, scope) = (&self.versions.node, Scope::of_batch(id));
        let none = Rows { hasher: RandomState::new(), scope, hashes: Some(HashSet::new()), sum: 0 };
        let mut saved = none.clone();
        for chunk in &batch.chunks {
            saved = with_chunk(node, *chunk, move |chunk| saved.with(&chunk)).await?;
        }
        let (catalog, before) = closure_of_draft(node, draft, Some(position)).await?;
        let reader = Arc::new(self.versions.open_in(&catalog, Some(before))?);
        let _stop = reader.stop_on_drop();
        let evaluate = async || {
            let mut chunks = changes(reader.clone()).await?;
            let none = none.clone();
            let rows =
                spawn_blocking(move || chunks.try_fold(none, |rows, chunk| chunk.map(|it| rows.with(&it))));
            rows.await.map_err(Error::internal)?
        };
        let now = evaluate().await?;
        let (Some(saved), Some(now)) = (&saved.hashes, &now.hashes) else { return Ok(saved.sum == now.sum) };
        if saved == now || saved.len() != now.len() || !self.may_vary(&request.text) {
            return Ok(saved == now);
        }
        // A row with `NOW()` or `UUID()` in it differs each time, whatever the data.
        let again = evaluate().await?.hashes.unwrap_or_default();
        Ok(now.intersection(&again).all(|row| saved.contains(row)))
    }

    /// Why the closure of a draft may not be published: what is wrong in it, and was not in its base.
    pub async fn objections(
        self: &Arc<Self>,
        draft: VersionReader,
        failing: Option<&mut crate::Failing>,
    ) -> Result<Vec<String>, Error> {
        let (catalog, since, preview) =
            (self.versions.node.consensus.local(), draft.name.version, draft.version);
        let (base, same_ids) =
            (self.versions.open_in(&catalog, Some(since))?, catalog.have_same_ids(since, preview));
        let _stop = base.stop_on_drop();
        [&base, &draft].into_iter().for_each(VersionReader::mark_heavy);
        let compare = move |later: &Closure| {
            VersionPair { from: (since, &base.bounded()), to: (preview, later), same_ids }
                .contradictions(Contradictions::EXAMPLES_MAX)
        };
        let describe = |Contradictions { rule, new, examples, .. }| {
            format!(
                "{new} new contradiction{} of {rule}: {}",
                if new == 1 { "" } else { "s" },
                examples.join(", ")
            )
        };
        let _until_done = draft.closure.clone();
        let contradictions = draft.run(compare).await?.into_iter().filter(|it| it.new > 0).map(describe);
        let contradictions = Vec::from_iter(contradictions);
        Ok([contradictions, Vec::from_iter(self.new_violations(since, preview, failing).await?)].concat())
    }
}
