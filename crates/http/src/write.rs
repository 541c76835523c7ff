//! What SPARQL Update and the Graph Store Protocol have in common: a request becomes one batch, and is answered once
//! a version holds it.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use tessera_api::{
    BATCH_HEADER, Batch, BatchKind, DRAFT_HEADER, REASON_BYTES_MAX, REASON_HEADER, VERSION_HEADER, Written,
};
use tessera_catalog::{Catalog, Refusal};
use tessera_ingest::{Condition, NewBatch, Uploads};
use tessera_node::{Error, Node};
use tessera_read::Reads;
use tessera_run::join_run;
use tokio::time::timeout;

use crate::if_match::if_match;
use crate::{Caller, InDraft, Problem, Reading, Role};

/// A node that has been cut off would wait for ever, so it asks the leader this often.
pub(crate) const CHECK_EVERY: Duration = Duration::from_secs(5);

/// How often other changes may overtake a write that depends on the data, before its client is asked to come back.
pub(crate) const TRIES_MAX: usize = 20;

/// A request that writes.
pub(crate) struct WriteRequest {
    pub uploads: Arc<Uploads>,
    /// That of its batch, as the catalog has it.
    pub id: String,
    pub caller: Arc<Caller>,
    pub if_match: Option<u64>,
    pub draft: InDraft,
    /// The dataset that it reads, and in which its effect is counted.
    pub dataset: Option<String>,
    /// Whether it starts a run and waits for it.
    pub wait: bool,
    reason: Option<String>,
}

/// Why an edit is made, if its request says so.
pub(crate) fn reason_in(headers: &axum::http::HeaderMap) -> Result<Option<String>, Problem> {
    let Some(value) = headers.get(REASON_HEADER) else { return Ok(None) };
    match percent_encoding::percent_decode(value.as_bytes()).decode_utf8() {
        Ok(text) if text.len() <= REASON_BYTES_MAX => Ok(Some(text.into_owned()).filter(|it| !it.is_empty())),
        _ => Err(Problem::bad_request(format!("a reason is UTF-8 of at most {REASON_BYTES_MAX} bytes"))),
    }
}

impl Caller {
    /// A live batch of an update, on no condition.
    pub(crate) fn new_batch(&self, id: String, kind: BatchKind) -> NewBatch {
        NewBatch {
            id,
            kind,
            graph: None,
            has_one_graph: false,
            sender: self.sender(),
            imports: Vec::new(),
            hold: None,
            with: Vec::new(),
            delivery: tessera_api::Delivery { is_edit: true, ..Default::default() },
            intent: tessera_ingest::Intent::default(),
            body: tessera_ingest::Body::Whole,
            prefixes: None,
            again: None,
            sent_as: None,
            request: None,
            transfer: None,
            numbers_by_graph: true,
            size_test: None,
            loss_test: None,
            head_test: None,
            condition: None,
            is_patient: true,
            is_erasure: false,
            writable: self.writable.clone(),
            draft: None,
            update: None,
        }
    }
}

impl WriteRequest {
    pub async fn new(head: &Parts, draft: InDraft, wait: bool) -> Result<Self, Problem> {
        let missing = || Problem::internal("the request has bypassed a layer");
        let caller = Caller::of(head);
        let text = |value: &HeaderValue| String::from_utf8(value.as_bytes().to_vec());
        let id = head
            .headers
            .get(BATCH_HEADER)
            .map_or_else(|| Ok(format!("update-{}", oxrdf::BlankNode::default().as_str())), text)
            .map_err(|_| Problem::bad_request("the batch's id is not UTF-8"))?;
        let uploads = head.extensions.get::<Arc<Uploads>>().ok_or_else(missing)?.clone();
        let id = caller.id_to_save(&uploads.node, &id).await?;
        caller.changes(format!("batch {id}"));
        caller.role.require(Role::Write)?;
        draft.check_unconditional(head)?;
        Ok(Self {
            uploads,
            id,
            // A form names its draft only in its body.
            caller: if draft.0.is_some() { Arc::new(caller.in_drafts()?) } else { caller.clone() },
            if_match: if_match(&head.headers)?,
            draft,
            dataset: Reading::of(head).dataset,
            wait,
            reason: reason_in(&head.headers)?,
        })
    }

    pub fn batch(&self, kind: BatchKind, graph: Option<String>) -> NewBatch {
        let (condition, draft) = (self.if_match.map(Condition::Unchanged), self.draft.0.clone());
        let sent_as = Some(self.caller.shown_id(&self.id).to_owned());
        let intent = tessera_ingest::Intent { reason: self.reason.clone(), ..Default::default() };
        NewBatch { graph, intent, sent_as, condition, draft, ..self.caller.new_batch(self.id.clone(), kind) }
    }

    /// Answers with `status` once a version holds the saved `batch`, and with 202 if none is going to.
    pub async fn respond(self, reads: &Reads, batch: Batch, status: StatusCode) -> Result<Response, Problem> {
        tracing::info!(batch = batch.batch, triples = batch.triples, "saved an update");
        let id =
            HeaderValue::from_bytes(self.caller.shown_id(&self.id).as_bytes()).map_err(Problem::internal)?;
        if batch.version == 0 {
            return Ok(
                ([(BATCH_HEADER, id)], self.respond_from_draft(reads, batch, status).await?).into_response()
            );
        }
        let is_published = self.wait
            && match publish(&self.uploads.node, batch.version).await {
                Err(Error::Refused(Refusal::Cancelled)) => false,
                outcome => outcome?,
            };
        let version = is_published.then(|| [(HeaderName::from_static(VERSION_HEADER), batch.version)]);
        let status = if is_published { status } else { StatusCode::ACCEPTED };
        let effect = if is_published && (self.caller.datasets.is_none() || self.dataset.is_some()) {
            reads.versions.effect(&batch, self.dataset.as_deref()).await
        } else {
            None
        };
        let batch = self.caller.acknowledgement(&self.uploads.node, batch).await?;
        Ok((status, [(BATCH_HEADER, id)], version, Json(Written { batch, effect })).into_response())
    }

    /// The same for the closure of its draft.
    async fn respond_from_draft(
        &self,
        reads: &Reads,
        batch: Batch,
        status: StatusCode,
    ) -> Result<Response, Problem> {
        let opened = if self.wait { Some(reads.versions.open(self.draft.wanted(None)).await) } else { None };
        match opened {
            Some(Ok(reader)) => {
                let names = [
                    (VERSION_HEADER, reader.name.version.to_string()),
                    (DRAFT_HEADER, reader.name.draft.clone().unwrap_or_default()),
                ];
                let effect = reads.versions.effect_in_draft(reader, &batch.batch).await;
                Ok((status, names, Json(Written { batch, effect })).into_response())
            }
            None | Some(Err(Error::Conflict(_) | Error::Refused(Refusal::UnknownDraft(_)))) => {
                Ok((StatusCode::ACCEPTED, Json(Written { batch, effect: None })).into_response())
            }
            Some(Err(error)) => Err(error.into()),
        }
    }
}

/// Has a run publish the changes that are only saved, if there are any.
pub(crate) async fn publish_waiting(node: &Node) -> Result<(), Error> {
    let catalog = node.catalog().await?;
    if catalog.has_news() && !publish(node, catalog.latest().version + 1).await? {
        return Err(Error::unavailable(
            "the request depends on earlier changes, whose run has failed or was cancelled",
        ));
    }
    Ok(())
}

/// Has a run publish `version` unless one has, and says whether that succeeded.
async fn publish(node: &Node, version: u64) -> Result<bool, Error> {
    let is_published = |catalog: &Catalog| catalog.latest().version >= version;
    if is_published(&node.consensus.local()) {
        return Ok(true);
    }
    let Some(run) = join_run(node, version).await? else { return Ok(true) };
    let mut catalogs = node.consensus.watch();
    let is_over = |catalog: &Arc<Catalog>| {
        is_published(catalog) || catalog.runs.main().run.as_ref().is_none_or(|it| it.id != run)
    };
    while !timeout(CHECK_EVERY, catalogs.wait_for(is_over)).await.is_ok_and(|over| over.is_ok()) {
        // That may take an operator.
        if let Some(lost) = node.catalog().await?.lost_input() {
            return Err(Error::unavailable(format!(
                "the changes of version {version} are saved, but their run waits for {lost}"
            )));
        }
    }
    Ok(is_published(&node.consensus.local()))
}
