//! Files that are sent again although they have not changed: what has become of their batches, and whether they are still due when they take effect.

use std::sync::Arc;

use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use futures::FutureExt;
use futures::future::OptionFuture;
use serde::Deserialize;
use tessera_api::{BatchKind, ListedBatch, Part, Resets, first_derived_id};
use tessera_catalog::{Batch, Catalog, Upload};
use tessera_ingest::Condition;
use tessera_node::{Error, Node};
use tessera_rdf::means_unnamed_graph;
use tessera_read::{Asker, Findings, Reads};
use tokio::sync::Mutex;

use crate::batch_ids::StoredId;
use crate::confinement::unknown_batch;
use crate::output::body;
use crate::publication::Publication;
use crate::releases::Target;
use crate::sequences::Sequences;
use crate::{Caller, InDraft, Problem};

#[derive(Deserialize)]
pub(crate) struct UndoneOptions {
    limit: Option<usize>,
}

pub(crate) async fn undone_by(
    State(node): State<Arc<Node>>,
    draft: InDraft,
    Extension(reads): Extension<Arc<Reads>>,
    StoredId(id): StoredId,
    Query(UndoneOptions { limit }): Query<UndoneOptions>,
    Extension(caller): Extension<Arc<Caller>>,
    http: axum::http::Version,
) -> Result<impl IntoResponse, Problem> {
    let catalog = node.catalog().await?.with_draft(draft.name());
    let found = caller.batch(&*node.with_batch(catalog.clone(), &id).await?, None, &id).cloned();
    // The records of a draft's batches go if it is discarded, and come after the erasure if it is published.
    let sent = found.as_ref().map_or(Some(0), |it| it.source.traces.drafted_after.map(|it| it.get()));
    let note = tessera_ingest::erasures::note_id(&id);
    if let Some(sent) = sent
        && node
            .with_batch(catalog.clone(), &note)
            .await?
            .inputs
            .batches()
            .get(&note)
            .is_some_and(|it| it.sequence > sent)
    {
        return Ok(Json(Vec::from_iter((limit != Some(0)).then(unknown_erasure))).into_response());
    }
    let batch = found?;
    let is_purged = batch.has_lost_triples() && caller.datasets.is_some();
    if is_purged || (caller.writes_unseen() && !caller.reads_all_of(&node, &batch).await?) {
        // To list the later batches would count the hidden ones, or tell what they did to a hidden graph.
        let sent = batch.source.traces.drafted_after.map_or(batch.sequence, |it| it.get());
        let (mut pages, mut any) = (node.pages(catalog, sent), unknown_batch());
        while batch.purged.is_some()
            && let Some(page) = pages.next().await?
        {
            if page.iter().any(|(id, it)| it.source.is_erasure(id)) {
                any = unknown_erasure();
            }
        }
        return Ok(Json(Vec::from_iter((limit != Some(0)).then_some(any))).into_response());
    }
    let sequences = Sequences::of(&caller, &node, catalog.clone(), 0).await?;
    let viewer = caller.clone();
    let view = move |listed: ListedBatch| {
        let is_erasure = listed.source.is_erasure(&listed.batch.batch);
        let shown = caller.view_of(listed, &sequences);
        if is_erasure && shown.batch.batch.is_empty() { unknown_erasure() } else { shown }
    };
    let is_known = move |other: &Batch| viewer.knows(&other.source);
    let list = reads.batches.undoing(catalog, &id, limit, is_known, view).await?;
    Ok(([(CONTENT_TYPE, "application/json")], body(list, http)?).into_response())
}

/// Even a confined token is told of an erasure, or it would bring back what was erased.
fn unknown_erasure() -> ListedBatch {
    let mut shown = unknown_batch();
    (shown.batch.batch, shown.source.kind) = (tessera_api::ERASURE_PREFIX.into(), BatchKind::Patch);
    shown
}

pub(crate) async fn resets(
    State(node): State<Arc<Node>>,
    draft: InDraft,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
    StoredId(id): StoredId,
    Json(graphs): Json<Vec<String>>,
) -> Result<Json<Option<Resets>>, Problem> {
    let catalog = node.catalog_with_batch(&id).await?.with_draft(draft.name());
    caller.batch(&catalog, None, &id)?;
    let mut resets = reads.batches.resets(catalog, &id, graphs, asker(&caller, &draft)).await?;
    for reset in resets.iter_mut().flat_map(Resets::values_mut).flatten() {
        reset.batch = caller.shown_id(&reset.batch).to_owned();
    }
    Ok(Json(resets))
}

fn asker(caller: &Arc<Caller>, draft: &InDraft) -> Asker {
    let [one, two, three] = [(); 3].map(|()| caller.clone());
    Asker {
        is_drafting: draft.name().is_some(),
        is_named: caller.holder().is_some(),
        has_sent: Box::new(move |source| one.has_sent(source)),
        knows: Box::new(move |source| two.knows(source)),
        reads: Box::new(move |iri| three.readable.has(Some(iri).filter(|iri| !means_unnamed_graph(iri)))),
    }
}

impl Target {
    /// What must be so for a file to repeat its batch `id`, `besides` another condition: nothing speaks against that which has come since it was `judged`.
    pub(crate) async fn still_due(
        self,
        id: &str,
        judged: u64,
        besides: Option<Condition>,
    ) -> Result<Condition, Problem> {
        let (first, besides) = match besides {
            None => (0, None),
            Some(Condition::Since(sequence, test)) => (sequence, Some(test)),
            Some(_) => return Err(Problem::bad_request("`repeats` does not go with If-Match")),
        };
        let node = &self.uploads.node;
        let (id, judged) = (self.caller.stored_id(node, id).await?, self.caller.last_of(node, judged).await?);
        self.caller.batch(&*node.catalog_with_batch(&id).await?, self.draft.name(), &id)?;
        let all = Arc::new((self, id, Mutex::new(Findings::default())));
        let test = move |tested: u64, new: &Upload| {
            let (all, source) = (all.clone(), new.source.clone());
            let besides = besides.as_ref().map(|test| test(tested, new));
            async move {
                let (Self { uploads, reads, caller, draft, .. }, id, found) = &*all;
                let passed = OptionFuture::from(besides).await.transpose()?;
                let (catalog, asker) = (uploads.node.catalog().await?, asker(caller, draft));
                let (last, file) = (catalog.inputs.last_sequence(), (id.as_str(), &source));
                let since = if tested == first { judged } else { tested.max(judged) };
                let (view, found) = (catalog.with_draft(draft.name()), &mut *found.lock().await);
                if reads.batches.is_opposed(view, file, since.saturating_add(1)..=last, asker, found).await? {
                    return Err(Error::Unmet("its graphs have changed since the file was judged".into()));
                }
                Ok(passed.map_or(last, |it| it.min(last)))
            }
            .boxed()
        };
        Ok(Condition::Since(first, Box::new(test)))
    }
}

impl Publication<'_> {
    /// Refuses a draft whose `batches` repeat a file, if that would undo what has happened live since the draft first changed one of its graphs.
    /// `ingest` has judged what came before.
    pub(crate) async fn check_repeats(
        &self,
        catalog: &Arc<Catalog>,
        batches: &[(&String, &Batch)],
    ) -> Result<(), Problem> {
        for (at, &(id, batch)) in batches.iter().enumerate() {
            let shown = tessera_ingest::without_ending(id);
            let Some(earlier) = earlier_ids(shown).filter(|_| batch.source.part(id) == Part::Own) else {
                continue;
            };
            let refusal = |what: String| {
                self.refusal(&format!(
                    "its batch {shown} repeats a file that has not changed, and would undo {what}. Discard the draft, and repeat the job"
                ))
            };
            let mut is_cut = false;
            for earlier in earlier {
                let stored = format!("{earlier}{}", id.strip_prefix(shown).unwrap_or_default());
                let live = self.node.with_batch(catalog.clone(), &stored).await?;
                is_cut = live.inputs.batches().get(&stored).is_some_and(|it| it.has_lost_triples());
                if let Some(version) = live.inputs.batches().get(&stored).and_then(|it| it.withdrawn)
                    && version > self.base_by_date(catalog).await?.1
                {
                    return Err(refusal(format!("the withdrawal of batch {earlier}")));
                }
            }
            let reach = batch.source.traces.reach.as_ref().filter(|it| it.everywhere.is_none());
            let before = batches[..at].iter().map(|it| it.1);
            let steps =
                before.filter(|step| reach.is_none_or(|it| step.may_reach(&it.graphs))).chain([batch]);
            if let Some(since) = steps.filter_map(|it| it.source.traces.drafted_after).min()
                && let Some(edit) = self.reads.batches.edit_since(catalog, batch, since.get(), is_cut).await?
            {
                let live = self.node.with_batch(catalog.clone(), &edit).await?;
                return Err(refusal(match self.caller.batch(&live, None, &edit) {
                    Ok(_) => format!("the later batch {}", self.caller.shown_id(&edit)),
                    Err(_) => "somebody else's later batch".to_owned(),
                }));
            }
        }
        Ok(())
    }
}

/// If `ingest` has given `id` to a file that it applied anew, the ids of that file's first batch and of the one before.
fn earlier_ids(id: &str) -> Option<[String; 2]> {
    if let Some((named, _)) = id.rsplit_once(tessera_api::REPEAT_INFIX) {
        return Some([named; 2].map(str::to_owned));
    }
    let id = Batch::first_id(id).unwrap_or(id);
    let (first, (start, end)) = (first_derived_id(id).filter(|first| *first != id)?, id.rsplit_once('-')?);
    let count = end.parse::<u64>().ok().filter(|count| *count > 2);
    Some([first.to_owned(), count.map_or(start.to_owned(), |count| format!("{start}-{}", count - 1))])
}
