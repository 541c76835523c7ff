//! `/admin/block` and `/admin/unblock`, which change the filter. The terms are in the body, which is never logged, and no command has them.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::Query;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde::Deserialize;
use tessera_api::SettingKind;
use tessera_catalog::{Catalog, Refusal, SettingCommand};
use tessera_consensus::guarded;
use tessera_ingest::{Filter, LaterTerm, Marks, Uploads};
use tessera_node::{Node, now_ms};
use tessera_query::Known;
use tessera_read::Sought;
use tokio::task::spawn_blocking;

use crate::Problem;
use crate::versions::canonical;

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/admin/block", post(block))
        .route("/admin/unblock", post(unblock))
        .route("/admin/owns", get(crate::owning::list).patch(crate::owning::change))
        .route("/admin/erasures-repeated", post(note_repeated))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BlockOptions {
    unclear: Option<Unclear>,
    #[serde(default)]
    erased: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Unclear {
    Keep,
    Erase,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "a term, or a list of a term and one of its records")]
pub(crate) enum TermOrRecord {
    Term(String),
    Record(String, String),
}

type Records = BTreeMap<String, Vec<String>>;

async fn block(
    Extension(uploads): Extension<Arc<Uploads>>,
    Query(BlockOptions { unclear, erased }): Query<BlockOptions>,
    Json(all): Json<Vec<TermOrRecord>>,
) -> Result<Json<usize>, Problem> {
    let mut marks = match unclear {
        Some(Unclear::Keep) => Marks::BLOCKED | Marks::KEEP_UNCLEAR,
        Some(Unclear::Erase) => Marks::BLOCKED | Marks::ERASE_UNCLEAR,
        None => Marks::BLOCKED,
    };
    marks.set(Marks::ERASED, erased);
    let (terms, records) = split(all)?;
    change(&uploads, move |filter| filter.adding(&terms, marks, &records)).await
}

async fn unblock(
    Extension(uploads): Extension<Arc<Uploads>>,
    Json(terms): Json<Vec<String>>,
) -> Result<Json<usize>, Problem> {
    let terms = terms.iter().map(|term| canonical(term)).collect::<Result<Vec<_>, _>>()?;
    change(&uploads, move |filter| filter.removing(&terms)).await
}

async fn note_repeated(Extension(uploads): Extension<Arc<Uploads>>) -> Result<Json<()>, Problem> {
    Ok(Json(uploads.note_erasures_repeated().await?))
}

/// Answers with the number of terms that are blocked afterwards.
async fn change(
    uploads: &Arc<Uploads>,
    changes: impl FnOnce(&Filter) -> Vec<(String, Option<String>)> + Send + 'static,
) -> Result<Json<usize>, Problem> {
    let (node, catalog) = (&uploads.node, uploads.node.catalog().await?);
    let filter =
        uploads.whole_filter(&catalog, &Vec::from_iter(catalog.drafts.open().keys().cloned())).await?;
    let (before, shared) = (filter.clone(), uploads.clone());
    let is_same =
        move |now: &Catalog| before.is_same(&shared.filter(now)).then_some(()).ok_or(Refusal::GuardsChanged);
    let changes = spawn_blocking(move || changes(&filter)).await.map_err(Problem::internal)?;
    let rewrites = changes.iter().any(|(_, value)| value.is_none());
    let proposal =
        node.propose(SettingCommand::Set { kind: SettingKind::Blocked, changes, at_ms: now_ms() }.into());
    // Two requests that rewrite one list would each put back what the other has taken out.
    if rewrites {
        guarded(Arc::new(is_same), proposal).await?
    } else {
        proposal.await?
    };
    let filter = uploads.filter(&node.consensus.local());
    Ok(Json(spawn_blocking(move || filter.terms()).await.map_err(Problem::internal)?))
}

/// With what the filter says of its terms.
pub(crate) async fn sought(uploads: &Uploads, all: Vec<TermOrRecord>) -> Result<Sought, Problem> {
    let (catalog, (mut terms, records)) = (uploads.node.catalog().await?, split(all)?);
    let (records, mut owners) = (records.into_values().flatten().collect(), BTreeMap::new());
    let mut learnt = Vec::new();
    let mut known = Known { paths: catalog.owning_paths(), records, ..Known::default() };
    for LaterTerm { owner, term, marks, is_confined, steps } in uploads.later_terms(&catalog, &terms).await? {
        match steps {
            Some(steps) => {
                known.waypoints.entry(steps).or_default().push(term.clone());
                owners.insert(term, owner);
            }
            None if marks.contains(Marks::BLOCKED) => terms.push(term),
            None if marks.contains(Marks::RECORD) && !is_confined => {
                known.records.push(term.clone());
                learnt.push([owner, term]);
            }
            None => known.unclear.push(term),
        }
    }
    let filter = uploads.filter(&catalog);
    let find = move || {
        let filter = &filter;
        let with = |marks| terms.iter().filter(move |it| filter.marks(it.as_bytes()).contains(marks));
        let (erased, is_any_blocked) =
            (with(Marks::ERASED).cloned().collect(), with(Marks::BLOCKED).next().is_some());
        Sought { terms, known, owners, learnt, erased, is_any_blocked, tagged: None }
    };
    spawn_blocking(find).await.map_err(Problem::internal)
}

/// The terms, and the records of each owner, in canonical text.
fn split(all: Vec<TermOrRecord>) -> Result<(Vec<String>, Records), Problem> {
    let (mut terms, mut records) = (Vec::new(), Records::new());
    for one in all {
        match one {
            TermOrRecord::Term(term) => terms.push(canonical(&term)?),
            TermOrRecord::Record(owner, record) => {
                records.entry(canonical(&owner)?).or_default().push(canonical(&record)?)
            }
        }
    }
    Ok((terms, records))
}
