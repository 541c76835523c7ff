//! Evaluates an update whose later operations read what its earlier ones have done.
//!
//! Each operation that reads begins a *step*. All steps but the last are saved in a scratch draft, and the next is evaluated on that
//! draft's closure. The chunks of all steps then make one batch, which is saved like that of any other update.

use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use tessera_api::{BatchKind, GraphPatterns};
use tessera_catalog::{DraftCommand, Purpose, Refusal, ToDraft, scratch_draft};
use tessera_failpoints::failpoint;
use tessera_ingest::{NewBatch, Uploads};
use tessera_node::{Error, now_ms};
use tessera_query::sparql::{Outline, Step};
use tessera_rdf::{Chunk, Scope};
use tessera_read::{Chunks, Digests, Reads, UpdateRequest, VersionReader, Wanted};
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

use crate::Caller;
use crate::confinement::name_graphs;

/// What decides the rows of an update, beside its request and the data.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Circumstances {
    pub now_ms: u64,
    /// Whether its deletions from every graph are to [name their graphs](name_graphs).
    pub names_graphs: bool,
    #[serde(default)]
    pub numbers_by_graph: bool,
    #[serde(default)]
    pub moves_to_new_nodes: bool,
    pub idle_graph: Option<String>,
    #[serde(default)]
    pub source_graphs: Vec<u64>,
    #[serde(default)]
    pub source_iris: Vec<String>,
    /// The graphs of its dataset, if that has no closure, so that the one of all graphs stands in. A draft has no dataset.
    #[serde(skip)]
    pub only_graphs: Option<GraphPatterns>,
}

/// An update that is to become the batch `id`.
pub(crate) struct Evaluation<'a> {
    pub uploads: &'a Arc<Uploads>,
    pub reads: &'a Reads,
    pub caller: &'a Arc<Caller>,
    pub request: &'a Arc<UpdateRequest>,
    pub outline: &'a Outline,
    pub id: &'a str,
    pub circumstances: &'a Circumstances,
    pub digests: &'a Digests,
}

impl Evaluation<'_> {
    /// Its changes to the closure of `reader`.
    pub async fn chunks(&self, reader: Arc<VersionReader>) -> Result<Chunks, Error> {
        if self.outline.steps == 1 {
            return self.step(0, reader).await;
        }
        let base = reader.name.version;
        Box::pin(self.in_scratch_draft(reader)).await.map_err(|error| match error {
            Error::Refused(Refusal::UnknownDraft(_) | Refusal::VersionDropped(_)) => {
                Refusal::Changed(base).into()
            }
            other => other,
        })
    }

    async fn in_scratch_draft(&self, mut reader: Arc<VersionReader>) -> Result<Chunks, Error> {
        let (node, began) = (self.uploads.node.clone(), Instant::now());
        failpoint("update-before-steps");
        let job = node.consensus.open(Purpose::Read(reader.version)).await?;
        node.propose(DraftCommand::OpenScratchDraft { job: job.id() }.into()).await?;
        let (name, mut saved, mut stop) = (scratch_draft(job.id()), Vec::new(), None);
        for step in 0..self.outline.steps - 1 {
            let mut chunks = self.step(step, reader.clone()).await?.peekable();
            let chunks = spawn_blocking(move || chunks.peek().is_some().then_some(chunks));
            if let Some(chunks) = chunks.await.map_err(Error::internal)? {
                let id = format!("step-{}", oxrdf::BlankNode::default().as_str());
                let to = ToDraft { name: name.clone(), at_ms: now_ms(), ..ToDraft::default() };
                let new = NewBatch { draft: Some(to), ..self.caller.new_batch(id.clone(), BatchKind::Patch) };
                self.uploads.save_chunks(new, chunks).await?;
                failpoint("update-after-step");
                let catalog = node.consensus.local();
                saved.extend(
                    catalog.draft(&name)?.batch(&id).expect("it has been saved").chunks.iter().copied(),
                );
                drop(catalog);
                let wanted = Wanted { draft: Some(name.clone()), ..Wanted::default() };
                let mut next = self.reads.versions.open(wanted).await?;
                next.name.dataset.clone_from(&reader.name.dataset);
                reader = Arc::new(next);
                stop = Some(reader.stop_on_drop());
            }
            if began.elapsed() > self.request.time_limit {
                let steps = self.outline.steps;
                return Err(tessera_query::Error::OverLimit(format!(
                    "nothing was changed, as the update's {steps} steps take longer than its timeout. Each operation that reads needs a run"
                )).into());
            }
        }
        let (last, runtime) = (self.step(self.outline.steps - 1, reader).await?, Handle::current());
        let earlier = saved.into_iter().map(move |chunk| {
            let bytes = runtime.block_on(node.read_chunk(chunk)).map_err(Error::unavailable)?;
            Chunk::decode(&bytes).map_err(Error::internal)
        });
        Ok(Box::new(earlier.chain(last).inspect(move |_| {
            let _until_the_end = (&job, &stop);
        })))
    }

    async fn step(&self, number: usize, reader: Arc<VersionReader>) -> Result<Chunks, Error> {
        let circumstances @ Circumstances {
            now_ms, names_graphs, numbers_by_graph, moves_to_new_nodes, ..
        } = self.circumstances.clone();
        let (sender, scope) = (self.caller.principal(), Scope::of_batch(self.id));
        let now = UNIX_EPOCH + Duration::from_millis(now_ms);
        let (made, is_last) = (self.digests.made(), number + 1 == self.outline.steps);
        let step = Step {
            number,
            scope,
            numbers_by_graph,
            has_all_graphs: reader.name.dataset.is_none(),
            moves_to_new_nodes,
            source_graphs: circumstances.source_graphs.clone(),
            source_iris: circumstances.source_iris.clone(),
            names_graphs,
            now,
            made,
            is_last,
        };
        let (request, digests) = (self.request.clone(), self.digests.clone());
        let chunks = self.reads.queries.changes(reader.clone(), (request, step), sender, digests).await?;
        // One that was stopped because its caller is shut out says so.
        let (node, guard) = (self.uploads.node.clone(), self.caller.guard());
        let explain = move |error| guard(&node.consensus.local()).err().map_or(error, Error::from);
        let chunks: Chunks = Box::new(chunks.map(move |it| it.map_err(&explain)));
        Ok(if names_graphs {
            let mut emptied = Default::default();
            Box::new(chunks.map(move |it| name_graphs(&reader, &circumstances, &mut emptied, &it?)))
        } else {
            chunks
        })
    }
}
