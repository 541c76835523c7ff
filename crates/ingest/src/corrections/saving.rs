//! What the record of a new edit notes: the structures that it corrects, and the purged masks that it overrides.
//!
//! Invariant: only a whole structure is remembered. A closure cannot find masked rows, so that is one which no earlier edit names.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessera_api::{HashedMasks, Notes};
use tessera_catalog::{Catalog, NewChunk};
use tessera_difference::{Labels, Memory};
use tessera_node::Error;
use tessera_rdf::{Action, Chunk, ChunkBuilder, Scope};
use tessera_writes::Sources;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use crate::Uploads;
use crate::remembering::{edited_labels, news_of};
use crate::upload::UploadState;

/// The record of an edit with more rows of the sources' blank nodes, or with more text in those, would be too large. Its structures
/// are remembered only as they leave the head.
const BLANK_ROWS_MAX: usize = 50_000;
const BLANK_BYTES_MAX: usize = 64 << 20;

/// The labels that the live edits up to a sequence name, and the version of the last purge at that time.
#[derive(Default)]
pub(crate) struct NamedLabels(Mutex<(Labels, u64, u64)>);

/// The rows of an edit that name blank nodes of other batches.
#[derive(Default)]
struct BlankRows {
    rows: ChunkBuilder,
    count: usize,
    bytes: usize,
    is_any_masked: bool,
}

impl BlankRows {
    fn take(&mut self, chunk: &Chunk, own: &Scope, sources: &Sources) {
        let is_foreign = Vec::from_iter(chunk.terms.iter().map(|it| it.starts_with(b"_") && !own.has(it)));
        for (action, graph, rows) in chunk.changes() {
            let counts =
                action == Action::DeleteEverywhere || sources.head(&chunk.graph_iri(graph)).is_some();
            for row in rows.iter().filter(|row| counts && row.iter().any(|at| is_foreign[*at as usize])) {
                let terms = row.map(|at| chunk.terms.get(at as usize));
                (self.count, self.bytes) =
                    (self.count + 1, self.bytes + terms.map(<[u8]>::len).iter().sum::<usize>());
                self.is_any_masked |= action != Action::Add;
                if self.fit() {
                    self.rows.push(action, chunk.graph(graph), terms);
                }
            }
        }
    }

    fn fit(&self) -> bool {
        self.count <= BLANK_ROWS_MAX && self.bytes <= BLANK_BYTES_MAX
    }
}

impl Uploads {
    /// For the record of the edit `id`, which has these `chunks`.
    pub(crate) async fn notes_of_edit(
        &self,
        id: &str,
        state: &UploadState,
        chunks: &[NewChunk],
    ) -> Result<Vec<HashedMasks>, Error> {
        let sources = self.sources(&self.node.consensus.local(), state.draft.as_deref()).await?;
        if sources.released_graphs().next().is_none() {
            return Ok(Vec::new());
        }
        let known = Arc::new((sources.masks(|_| true), Scope::of_batch(id), sources));
        let (mut blank, mut overrides) = (BlankRows::default(), Vec::new());
        for chunk in chunks {
            let (bytes, known) = (self.read_unsaved(state, chunk).await?, known.clone());
            let look = move || {
                let chunk = Chunk::decode(&bytes).map_err(Error::internal)?;
                blank.take(&chunk, &known.1, &known.2);
                overrides.extend(known.0.keys_in(&chunk).into_iter().map(|it| it.0));
                Ok::<_, Error>((blank, overrides))
            };
            (blank, overrides) = spawn_blocking(look).await.map_err(Error::internal)??;
        }
        let mut notes = Vec::from_iter(
            (!overrides.is_empty()).then(|| Notes::Saved { hooks: Vec::new(), overrides }.into()),
        );
        if blank.count > 0 && blank.fit() {
            match self.remember(state.draft.as_deref(), blank.rows.finish(), &known.2).await {
                Ok(more) => notes.extend(more),
                // The blank nodes of a mere addition are seldom a source's, so it does not wait for a closure.
                Err(error) if !blank.is_any_masked => {
                    tracing::warn!(batch = id, %error, "cannot look for corrected structures")
                }
                Err(error) => {
                    return Err(Error::unavailable(format!(
                        "the corrected structures cannot be read: {error}"
                    )));
                }
            }
        }
        Ok(notes)
    }

    /// One for each source of which the `rows` of an edit correct a structure.
    async fn remember(
        &self,
        draft: Option<&str>,
        rows: Chunk,
        sources: &Sources,
    ) -> Result<Vec<HashedMasks>, Error> {
        let found = (self.ask_closures.structures)(draft.map(str::to_owned), rows).await?;
        let (mut named, mut by_source) = (Labels::default(), BTreeMap::<String, (Vec<_>, Vec<_>)>::new());
        for (graph, rows, hook) in found {
            let Some(head) = sources.head(&graph) else { continue };
            rows.iter().for_each(|it| named.merge(Labels::of(it)));
            let (structures, hooks) = by_source.entry(head.source.clone()).or_default();
            structures.extend(rows);
            hooks.extend(hook);
        }
        if named.count() > 0 {
            named = self.named_earlier(&self.node.consensus.local(), draft, named).await?;
        }
        let remember = move || {
            let record = |(source, (structures, hooks)): (String, (Vec<Chunk>, _))| {
                let (mut memory, notes) = (Memory::default(), Notes::Saved { hooks, overrides: Vec::new() });
                let whole = structures.iter().filter(|it| !it.terms.iter().any(|term| named.has(term)));
                whole.into_iter().try_for_each(|it| memory.remember(it))?;
                let news = news_of(&mut memory, &source, Vec::new())?.unwrap_or_default();
                Ok(HashedMasks { notes: Some(notes.into()), ..news })
            };
            by_source.into_iter().map(record).collect::<std::io::Result<_>>()
        };
        spawn_blocking(remember).await.map_err(Error::internal)?.map_err(Error::internal)
    }

    /// Those of some `labels` that the live edits or those of a `draft` name. Each node reads a live edit once for this.
    async fn named_earlier(
        &self,
        catalog: &Arc<Catalog>,
        draft: Option<&str>,
        labels: Labels,
    ) -> Result<Labels, Error> {
        let (known, through, purged) = &mut *self.named_labels.0.lock().await;
        let (last, last_purge) = (catalog.inputs.last_sequence(), catalog.inputs.last_purge().version);
        if *purged != last_purge {
            (*known, *through, *purged) = (Labels::default(), 0, last_purge);
        }
        known.merge(edited_labels(self, catalog, *through, None, None).await?);
        *through = last.max(*through);
        let mut named =
            edited_labels(self, &catalog.clone().with_draft(draft), last, None, Some(&labels)).await?;
        let mut live = labels;
        live.only(known);
        named.merge(live);
        Ok(named)
    }
}
