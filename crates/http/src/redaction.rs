//! `POST /admin/redactions/{version}`, which deletes triples and their conclusions from what a purge will keep of a tagged version.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::Path;
use axum::http::HeaderMap;
use axum::{Extension, Json};
use tessera_api::BatchKind;
use tessera_catalog::{DraftCommand, Purpose, ToDraft, redaction_batch, scratch_draft};
use tessera_ingest::{NewBatch, Uploads};
use tessera_node::now_ms;
use tessera_read::{Reads, Wanted};

use crate::{Caller, Problem};

/// The body is a patch that only deletes. To send it again changes nothing.
pub(crate) async fn redact(
    (Extension(uploads), Extension(reads)): (Extension<Arc<Uploads>>, Extension<Arc<Reads>>),
    Extension(caller): Extension<Arc<Caller>>,
    Path(version): Path<u64>,
    headers: HeaderMap,
    body: Body,
) -> Result<Json<()>, Problem> {
    let (node, catalog) = (&uploads.node, uploads.node.catalog().await?);
    if !catalog.settings.tags().values().any(|it| *it == version) {
        return Err(Problem::not_found(format!("version {version} has no tag")));
    }
    let interrupted = || {
        Problem::retry(format!(
            "a purge or another erasure has interrupted the redaction of version {version}"
        ))
    };
    let closure = catalog.closure_for_tag(version);
    let job = match node.consensus.open(Purpose::Read(closure)).await {
        Err(_) if node.catalog().await?.closure_for_tag(version) != closure => return Err(interrupted()),
        job => job?,
    };
    drop(catalog);
    node.propose(DraftCommand::OpenRedaction { job: job.id() }.into()).await?;
    let (name, id) = (scratch_draft(job.id()), redaction_batch(job.id()));
    let draft = Some(ToDraft { name: name.clone(), at_ms: now_ms(), ..ToDraft::default() });
    let new = NewBatch { draft, is_erasure: true, ..caller.new_batch(id, BatchKind::Patch) };
    let redaction = async {
        Box::pin(crate::save::save_body(&uploads, new, &headers, body)).await?;
        drop(reads.versions.open(Wanted { draft: Some(name.clone()), ..Wanted::default() }).await?);
        node.propose(DraftCommand::Redact { job: job.id() }.into()).await?;
        Ok(Json(()))
    };
    match redaction.await {
        Err(_) if node.catalog().await?.draft(&name).is_err() => Err(interrupted()),
        outcome => outcome,
    }
}
