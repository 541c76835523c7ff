//! What SPARQL Update and the Graph Store Protocol have in common: a request becomes one batch, and is answered once
//! a version holds it.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::http::header::IF_MATCH;
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use tessera_api::{BATCH_HEADER, Batch, BatchKind, VERSION_HEADER};
use tessera_catalog::Catalog;
use tokio::time::timeout;

use super::{Intake, NewBatch, check_id};
use crate::Node;
use crate::http::{Caller, Problem, Role};
use crate::run::start_run;

/// A node that has been cut off would wait for ever, so it asks the leader this often.
const CHECK_EVERY: Duration = Duration::from_secs(5);

/// A request that writes.
pub(crate) struct Write {
    pub intake: Arc<Intake>,
    /// That of its batch.
    pub id: String,
    sender: String,
    if_match: Option<u64>,
    /// Whether it starts a run and waits for it.
    wait: bool,
}

impl Write {
    pub fn new(head: &Parts, wait: bool) -> Result<Self, Problem> {
        let missing = || Problem::internal("the request has bypassed a layer");
        let caller = head.extensions.get::<Arc<Caller>>().ok_or_else(missing)?;
        let text = |value: &HeaderValue| String::from_utf8_lossy(value.as_bytes()).into_owned();
        let id = head
            .headers
            .get(BATCH_HEADER)
            .map_or_else(|| format!("update-{}", oxrdf::BlankNode::default().as_str()), text);
        check_id(&id)?;
        caller.changes(format!("batch {id}"));
        caller.role.require(Role::Write)?;
        let version = |tag: String| {
            let number = tag.trim_start_matches("W/").trim_matches('"').parse();
            number.map_err(|_| Problem::bad_request("If-Match must name one version, as in \"7\""))
        };
        Ok(Self {
            intake: head.extensions.get::<Arc<Intake>>().ok_or_else(missing)?.clone(),
            id,
            sender: caller.sender(),
            if_match: head.headers.get(IF_MATCH).map(text).map(version).transpose()?,
            wait,
        })
    }

    pub fn batch(&self, kind: BatchKind, graph: Option<String>) -> NewBatch {
        let (id, sender) = (self.id.clone(), self.sender.clone());
        NewBatch { id, kind, graph, sender, if_match: self.if_match, is_patient: true }
    }

    /// Answers with `status` once a version holds the saved `batch`, and with 202 if none is going to.
    pub async fn respond(self, batch: Batch, status: StatusCode) -> Result<Response, Problem> {
        tracing::info!(batch = batch.batch, triples = batch.triples, "saved an update");
        let is_published = self.wait && publish(&self.intake.node, batch.version).await?;
        let id = HeaderValue::from_bytes(self.id.as_bytes()).map_err(Problem::internal)?;
        let version = is_published.then(|| [(HeaderName::from_static(VERSION_HEADER), batch.version)]);
        let status = if is_published { status } else { StatusCode::ACCEPTED };
        Ok((status, [(BATCH_HEADER, id)], version, Json(batch)).into_response())
    }
}

/// Has a run publish `version` unless one has, and says whether that succeeded.
async fn publish(node: &Node, version: u64) -> Result<bool, Problem> {
    let is_published = |catalog: &Catalog| catalog.latest().version >= version;
    if is_published(&node.consensus.local()) {
        return Ok(true);
    }
    let (run, mut catalogs) = (start_run(node, false).await?, node.consensus.watch());
    let is_over =
        |catalog: &Arc<Catalog>| is_published(catalog) || catalog.run.as_ref().is_none_or(|it| it.id != run);
    while !timeout(CHECK_EVERY, catalogs.wait_for(is_over)).await.is_ok_and(|over| over.is_ok()) {
        node.catalog().await?;
    }
    Ok(is_published(&node.consensus.local()))
}
