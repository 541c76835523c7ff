//! `/admin/block` and `/admin/unblock`, which change the filter. The terms are in the body, which is never logged, and no command has them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::extract::Query;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde::Deserialize;
use tessera_api::{Lead, LeadKind, SettingKind};
use tessera_catalog::{Catalog, Refusal, SettingCommand};
use tessera_consensus::guarded;
use tessera_ingest::{Filter, LaterTerm, Marks, Uploads};
use tessera_node::{Node, now_ms};
use tessera_query::Known;
use tessera_rdf::erasure::ALIAS_STEP;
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
    #[serde(default)]
    wait: bool,
}

#[derive(Deserialize)]
struct UnblockOptions {
    #[serde(default)]
    waiting: bool,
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

/// One thing that a search is told.
#[derive(Deserialize)]
#[serde(untagged, expecting = "a term, a list of a term and one of its records, a lead, or a term to spare")]
pub(crate) enum Given {
    Named(TermOrRecord),
    Lead(Lead),
    Spared { spared: String },
}

type Records = BTreeMap<String, Vec<String>>;

async fn block(
    Extension(uploads): Extension<Arc<Uploads>>,
    Query(BlockOptions { unclear, erased, wait }): Query<BlockOptions>,
    Json(all): Json<Vec<TermOrRecord>>,
) -> Result<Json<usize>, Problem> {
    let mut marks = match unclear {
        Some(Unclear::Keep) => Marks::BLOCKED | Marks::KEEP_UNCLEAR,
        Some(Unclear::Erase) => Marks::BLOCKED | Marks::ERASE_UNCLEAR,
        None => Marks::BLOCKED,
    };
    marks.set(Marks::ERASED, erased);
    let (terms, records) = split(all)?;
    change(&uploads, move |filter| filter.adding(&terms, marks, (&records, wait))).await
}

async fn unblock(
    Extension(uploads): Extension<Arc<Uploads>>,
    Query(UnblockOptions { waiting }): Query<UnblockOptions>,
    Json(terms): Json<Vec<String>>,
) -> Result<Json<usize>, Problem> {
    let terms = terms.iter().map(|term| canonical(term)).collect::<Result<Vec<_>, _>>()?;
    change(
        &uploads,
        move |filter| if waiting { filter.without_waiting(&terms) } else { filter.removing(&terms) },
    )
    .await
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

/// With what the filter says of its terms. Only if it `recalls`, the chunks are searched for all that the filter has of those.
pub(crate) async fn sought(uploads: &Uploads, all: Vec<Given>, recalls: bool) -> Result<Sought, Problem> {
    let (catalog, mut terms) = (uploads.node.catalog().await?, BTreeSet::new());
    let (mut known, filter) =
        (Known { paths: catalog.owning_paths(), ..Known::default() }, uploads.filter(&catalog));
    for given in all {
        let (owner, term, kind) = match given {
            Given::Named(TermOrRecord::Term(term)) => {
                terms.insert(canonical(&term)?);
                continue;
            }
            Given::Spared { spared } => {
                known.spared.insert(canonical(&spared)?);
                continue;
            }
            Given::Named(TermOrRecord::Record(owner, term)) => (owner, term, LeadKind::Record),
            Given::Lead(Lead { term, kind, owner }) => (owner, term, kind),
        };
        let lead = Lead { term: canonical(&term)?, kind, owner: canonical(&owner)? };
        terms.extend(
            [&lead.owner].into_iter().chain((lead.kind == LeadKind::Alias).then_some(&lead.term)).cloned(),
        );
        known.leads.insert(lead);
    }
    let mut owners = Vec::from_iter(terms.iter().filter(|_| recalls).cloned());
    while !owners.is_empty() {
        let later = uploads.later_terms(&catalog, &std::mem::take(&mut owners)).await?;
        for LaterTerm { owner, term, marks, is_confined, steps } in
            later.into_iter().filter(|it| !known.spared.contains(&it.term))
        {
            let kind = match steps {
                Some(steps) if steps != ALIAS_STEP => LeadKind::Waypoint(steps),
                None if !marks.contains(Marks::BLOCKED) => LeadKind::Record,
                _ if filter.marks(term.as_bytes()).contains(Marks::BLOCKED) => LeadKind::Alias,
                // Its own block has been lifted.
                _ => continue,
            };
            owners.extend((kind == LeadKind::Alias && terms.insert(term.clone())).then(|| term.clone()));
            known.settled.extend(marks.contains(Marks::ERASED).then(|| term.clone()));
            let is_sure = kind == LeadKind::Alias || (!is_confined && marks.contains(Marks::RECORD));
            if is_sure { &mut known.leads } else { &mut known.unclear }.insert(Lead { term, kind, owner });
        }
    }
    known.leads.retain(|it| !known.spared.contains(&it.term));
    let find = move || {
        let filter = &filter;
        let with = |marks| terms.iter().filter(move |it| filter.marks(it.as_bytes()).contains(marks));
        let (erased, is_any_blocked) =
            (with(Marks::ERASED).cloned().collect(), with(Marks::BLOCKED).next().is_some());
        Sought { terms, known, erased, is_any_blocked, ..Sought::default() }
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
