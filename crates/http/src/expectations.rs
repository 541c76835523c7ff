//! `/admin/expectations`, and the limit of loss: for a live release as it is saved, and for a draft's as that is published.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use futures::FutureExt;
use tessera_api::{Expectation, Part, SettingKind};
use tessera_catalog::{Catalog, SettingCommand};
use tessera_ingest::{HeadTest, LossTest, Uploads};
use tessera_node::{Error, Node, now_ms};
use tessera_rdf::{Chunk, UNNAMED_GRAPH};

use crate::protection::patterns;
use crate::publication::Publication;
use crate::releases::Target;
use crate::{Caller, Problem};

type All = BTreeMap<String, Expectation>;

pub(crate) async fn list(State(node): State<Arc<Node>>) -> Result<Json<All>, Problem> {
    Ok(Json(node.catalog().await?.expectations().map(|(pattern, it)| (pattern.to_owned(), it)).collect()))
}

/// Leaves the other patterns alone, so that two requests at once lose neither.
pub(crate) async fn change(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Arc<Caller>>,
    Json(sent): Json<BTreeMap<String, Option<Expectation>>>,
) -> Result<Json<All>, Problem> {
    let (Json(mut all), mut changes) = (list(State(node.clone())).await?, Vec::new());
    for (pattern, value) in sent {
        if value.and_then(|it| it.max_loss_percent).is_some_and(|it| !(0.0..=100.0).contains(&it)) {
            return Err(Problem::bad_request("a limit of loss is from 0 to 100 percent"));
        }
        let pattern = patterns([pattern].into())?.0.remove(0);
        all.extend(value.map(|it| (pattern.clone(), it)));
        changes.push((pattern, value.map(|it| serde_json::to_string(&it).expect("plain data"))));
    }
    patterns(all.into_keys().collect())?;
    caller.changes(serde_json::to_string(&changes).expect("plain data"));
    node.propose(SettingCommand::Set { kind: SettingKind::Expectation, changes, at_ms: now_ms() }.into())
        .await?;
    list(State(node)).await
}

/// That for the source of a `graph`. One of quads that has none is held to the strictest for any of its `graphs`.
fn limit_of<'a>(
    catalog: &Catalog,
    graph: Option<&str>,
    graphs: impl Iterator<Item = &'a String>,
) -> Option<Expectation> {
    let of = |iri: &str| catalog.expectation_of(iri).filter(|it| it.max_loss_percent.is_some());
    let stricter = |one: Expectation, other: Expectation| {
        if other.max_loss_percent < one.max_loss_percent { other } else { one }
    };
    of(graph.unwrap_or(UNNAMED_GRAPH)).or_else(|| graphs.filter_map(|it| of(it)).reduce(stricter))
}

/// What has been erased is no loss of its source's, whether or not a purge has taken it out of the head yet.
fn unerased(uploads: &Uploads, catalog: &Catalog) -> Box<dyn Fn(Chunk) -> Chunk + Send + Sync> {
    let filter = uploads.filter(catalog);
    Box::new(move |chunk| if filter.is_empty() { chunk } else { filter.without_erased(chunk) })
}

/// What a `caller` is told of a `loss` in a `graph`.
fn shown(caller: &Caller, graph: Option<&str>, loss: String) -> String {
    if caller.readable.has(graph) { loss } else { "more than its source may".into() }
}

impl Target {
    pub fn head_test(self) -> HeadTest {
        let test = move |rows| async move {
            let (catalog, graph, draft) =
                (self.uploads.node.catalog().await?, self.graph.as_deref(), self.draft.name());
            let head = self.uploads.head_batches(&catalog, draft, graph).await?;
            self.reads.batches.rows_in_head(&catalog.with_draft(draft), &head, rows).await
        };
        Box::new(move |rows| test(rows).boxed())
    }

    /// Refuses a release that loses more than its source may, if it `is_judged` now. A source's patch is counted even if not.
    pub async fn loss_test(self, is_judged: bool, is_patch: bool) -> Result<Option<LossTest>, Error> {
        let limit = match is_judged {
            true => {
                let (catalog, graph) = (self.uploads.node.catalog().await?, self.graph.as_deref());
                let sources = self.uploads.sources(&catalog, self.draft.name()).await?;
                let of_quads = graph.filter(|it| tessera_api::source_of_quads(it).is_some());
                let graphs =
                    Vec::from_iter(of_quads.into_iter().flat_map(|it| sources.graphs_of(it, u64::MAX)));
                limit_of(&catalog, graph, graphs.iter())
            }
            false => None,
        };
        let test = move |release, chunks| async move {
            let (catalog, graph, draft) =
                (self.uploads.node.catalog().await?, self.graph.as_deref(), self.draft.name());
            let head = self.uploads.head_batches(&catalog, draft, graph).await?;
            let (view, batches) = (catalog.with_draft(draft), &self.reads.batches);
            let change =
                batches.change_by(&view, (&release, chunks), &head, unerased(&self.uploads, &view)).await?;
            let (rows, Some(limit)) = (change.rows, limit) else { return Ok(change.rows) };
            batches.excess_loss(&view, change, limit).await?.map_or(Ok(rows), |loss| {
                Err(Error::Conflict(format!(
                    "it would lose {}. Is a part missing? If it is meant, pass --force, or over HTTP `tenth=false`",
                    shown(&self.caller, graph, loss)
                )))
            })
        };
        let test: LossTest = Box::new(move |release, chunks| test(release, chunks).boxed());
        Ok((is_patch || limit.is_some()).then_some(test))
    }
}

impl Publication<'_> {
    /// The same for the releases of the draft. It has passed with so many changes as are `checked`, and its heads are still those.
    pub(crate) async fn check_losses(
        &self,
        catalog: &Arc<Catalog>,
        checked: &mut usize,
    ) -> Result<(), Problem> {
        let (draft, batches) = (catalog.draft(self.name)?, &self.reads.batches);
        if std::mem::replace(checked, draft.changes.len()) == draft.changes.len() {
            return Ok(());
        }
        let (contents, view) = (draft.contents(), catalog.clone().with_draft(Some(self.name)));
        for (id, batch) in
            Vec::from_iter(contents.batches.iter().copied().filter(|it| !contents.withdrawn.contains(it.0)))
        {
            let (source, graph) = (&batch.source, batch.source.graph.as_deref());
            let is_judged = source.delivery.as_ref().is_some_and(|it| it.tenth && it.part != Part::Dropped);
            let Some(limit) = limit_of(catalog, graph, source.graphs_of_quads()).filter(|_| is_judged) else {
                continue;
            };
            let head = self
                .uploads
                .head_batches_before(catalog, Some(self.name), graph, view.batch(id)?.sequence)
                .await?;
            let change = batches
                .change_by(&view, (source, batches.chunks_of(batch)), &head, unerased(self.uploads, catalog))
                .await?;
            if let Some(loss) = batches.excess_loss(&view, change, limit).await? {
                return Err(self.refusal(&format!(
                    "its release {} of <{}> would lose {}. Is a part missing? Withdraw it from the draft. If it is meant, then ingest it with --force",
                    self.caller.shown_id(id),
                    graph.unwrap_or(UNNAMED_GRAPH),
                    shown(self.caller, graph, loss)
                )));
            }
        }
        Ok(())
    }
}
