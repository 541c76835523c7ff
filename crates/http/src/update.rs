//! SPARQL Update.
//!
//! Invariant: an update that reads is saved only at a place in the order where it would have read the same.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::Response;
use tessera_api::{Batch, BatchKind};
use tessera_catalog::Refusal;
use tessera_ingest::{Condition, NewBatch};
use tessera_node::{Error, Node};
use tessera_query::sparql::Outline;
use tessera_rdf::Scope;
use tessera_read::{Principal, Reads, UpdateRequest, VersionReader};
use tokio::sync::Mutex;

use crate::parameters::Parameters;
use crate::sparql::BASE_IRI;
use crate::write::{WriteRequest, publish_waiting};
use crate::{Caller, Problem};

/// How often an update is evaluated before the client is asked to come back.
const TRIES_MAX: usize = 100;

/// What the updates on one node share.
#[derive(Default)]
pub(crate) struct Updates {
    /// Those that read go one at a time, in the order in which they came.
    queue: Mutex<()>,
}

/// One request.
struct Update<'a> {
    node: &'a Node,
    reads: &'a Reads,
    updates: &'a Updates,
    write: &'a WriteRequest,
    sender: Principal,
    request: Arc<UpdateRequest>,
    outline: Outline,
}

pub(crate) async fn update(
    node: &Node,
    reads: &Reads,
    head: &Parts,
    text: String,
    parameters: Parameters,
) -> Result<Response, Problem> {
    let write = WriteRequest::new(head, parameters.wait)?;
    parameters.check_for_update()?;
    let Parameters { view, using: dataset, deletes_only_unnamed, time_limit, .. } = parameters;
    let base_iri = BASE_IRI.to_owned();
    let request = Arc::new(UpdateRequest { text, base_iri, view, dataset, deletes_only_unnamed, time_limit });
    let reader = Arc::new(reads.versions.open(None).await?);
    let _stop = reader.stop_on_drop();
    let outline = reads.queries.outline(reader.clone(), request.clone()).await?;
    let updates = head.extensions.get::<Arc<Updates>>().expect("the routes have it");
    let sender = Caller::of(head).principal();
    let update = Update { node, reads, updates, write: &write, sender, request, outline };
    let batch = if update.outline.reads {
        drop(reader);
        update.save_once().await?
    } else {
        update.save(reader, update.batch()).await?
    };
    write.respond(reads, batch, StatusCode::OK).await
}

impl Update<'_> {
    fn batch(&self) -> NewBatch {
        self.write.batch(self.outline.kind, self.outline.graph.clone())
    }

    /// Evaluates it on the version of `reader`, and saves the changes.
    async fn save(&self, reader: Arc<VersionReader>, new: NewBatch) -> Result<Batch, Error> {
        let uploads = &self.write.uploads;
        if new.kind == BatchKind::Replace {
            drop(reader);
            return Ok(uploads.save_chunks(new, std::iter::empty()).await?.1);
        }
        let (_stop, scope) = (reader.stop_on_drop(), Scope::of_batch(&new.id));
        let changes = self.reads.queries.changes(reader, self.request.clone(), self.sender.clone(), scope);
        Ok(uploads.save_chunks(new, changes.await?).await?.1)
    }

    /// Saves an update that reads, unless an earlier try has.
    async fn save_once(&self) -> Result<Batch, Error> {
        if let Some(batch) = self.first_outcome().await? {
            return Ok(batch);
        }
        match self.save_in_order().await {
            // The first try may have been under way all this while.
            Err(error) => self.first_outcome().await?.ok_or(error),
            saved => saved,
        }
    }

    /// A retry may find other solutions than the first try did, so the requests are compared and not their contents.
    async fn first_outcome(&self) -> Result<Option<Batch>, Error> {
        let (catalog, id) = (self.node.catalog().await?, &self.write.id);
        let Some(batch) = catalog.batches.get(id) else { return Ok(None) };
        if batch.source.traces.request != Some(self.request.digest()) {
            return Err(Refusal::Conflict(id.clone()).into());
        }
        Ok(Some(self.write.uploads.acknowledge_again(&catalog, id).await?))
    }

    async fn save_in_order(&self) -> Result<Batch, Error> {
        let is_conditional = self.write.if_match.is_some();
        let _first = if is_conditional { None } else { Some(self.updates.queue.lock().await) };
        for _ in 0..TRIES_MAX {
            if !is_conditional && !publish_waiting(self.node).await? {
                return Err(Error::unavailable(
                    "what the update reads depends on changes that no run has published",
                ));
            }
            let (reader, mut new) = (Arc::new(self.reads.versions.open(None).await?), self.batch());
            new.request = Some(self.request.digest());
            new.condition.get_or_insert(Condition::Unchanged(reader.version));
            match self.save(reader, new).await {
                Err(Error::Refused(Refusal::Changed(_))) if !is_conditional => {}
                outcome => return outcome,
            }
        }
        Err(Error::unavailable("what the update reads keeps changing before it can be saved"))
    }
}
