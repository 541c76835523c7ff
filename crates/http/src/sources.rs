//! Lists the sources, and keeps a draft's plain files out of their graphs.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use axum::extract::Query;
use axum::{Extension, Json};
use futures::FutureExt;
use serde::Deserialize;
use tessera_api::{Correction, GraphPatterns, ListedSource, StateCounts, WaitingRelease};
use tessera_catalog::{Batch, Catalog};
use tessera_ingest::{Uploads, is_linked, plain_file_refusal};
use tessera_rdf::{UNNAMED_GRAPH, means_unnamed_graph};
use tessera_read::Reads;
use tessera_writes::Sources;

use crate::corrections::Asker;
use crate::publication::Publication;
use crate::sequences::Sequences;
use crate::{Caller, InDraft, Problem};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ListOptions {
    /// Only the source that owns it.
    graph: Option<String>,
    /// Whether to count those too.
    #[serde(default)]
    corrections: bool,
}

pub(crate) async fn list(
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
    Query(ListOptions { graph, corrections }): Query<ListOptions>,
    draft: InDraft,
) -> Result<Json<Vec<ListedSource>>, Problem> {
    let (node, catalog) = (&uploads.node, uploads.node.catalog().await?);
    // A sender takes a release for saved if it finds it to be the head.
    catalog.check_none_awaited()?;
    let (sources, view) =
        (uploads.sources(&catalog, draft.name()).await?, catalog.clone().with_draft(draft.name()));
    let heads = match graph.as_deref() {
        Some(iri) => Vec::from_iter(sources.head(if means_unnamed_graph(iri) { UNNAMED_GRAPH } else { iri })),
        None => sources.heads().filter(|it| it.is_of_source()).collect(),
    };
    let (sequences, mut listed) = (Sequences::of(&caller, node, view.clone(), 0).await?, Vec::new());
    let mut counts = HashMap::<String, StateCounts>::new();
    if corrections {
        let count = |it: Correction| {
            let own = BTreeSet::from_iter(it.graphs.iter().filter_map(|it| Some(sources.head(it)?.source)));
            own.into_iter().for_each(|source| counts.entry(source).or_default().add(it.state));
            true
        };
        let asker = Asker {
            uploads: &uploads,
            reads: &reads,
            caller: caller.is_confined().then_some(&caller),
            draft: &draft,
            only_orphans: false,
            tagged: None,
        };
        asker.for_each(graph.as_deref(), 0, count).await?;
    }
    let mut older = match graph.is_none() && caller.datasets.is_none() {
        true => older_files(&reads, &uploads, &view, &sources).boxed().await?,
        false => BTreeMap::new(),
    };
    let filter =
        uploads.whole_filter(&catalog, &Vec::from_iter(draft.name().map(str::to_owned))).boxed().await?;
    let drift = filter.drift(draft.name());
    // A confined caller must not be told what the releases of hidden graphs have shown.
    let is_in_doubt = caller.is_confined() && (!filter.is_empty() || drift != 0);
    let mut retired = None;
    for head in heads {
        let found = node.with_batch(view.clone(), &head.batch).await?;
        if let Ok(batch) = caller.batch(&found, None, &head.batch) {
            let graphs = match batch.source.released_graphs() {
                Some(_) => {
                    BTreeSet::from_iter(sources.graphs_of(&head.source, u64::MAX)).into_iter().collect()
                }
                None => vec![head.graph.clone()],
            };
            let named = Some(&*head.source).filter(|it| *it != UNNAMED_GRAPH);
            // No withdrawal brings back what a purge has erased, or what the head has lost to a purged mask as it came in.
            let may_lack_masked_rows = batch.purged_in().is_some()
                || batch.source.traces.filtered.as_ref().is_some_and(|it| it.masked > 0);
            if may_lack_masked_rows && retired.is_none() {
                retired = Some(with_retired_masks(&uploads, &view, &draft, &sources).boxed().await?);
            }
            let mut release = found.listed(&head.batch, batch);
            let filtered = batch.source.traces.filtered.as_ref().filter(|it| it.triples > it.masked);
            release.batch.left_out = filtered.map(ToString::to_string);
            listed.push(ListedSource {
                mixed: is_in_doubt
                    || (may_lack_masked_rows && retired.as_ref().is_some_and(|it| it.contains(&head.source)))
                    || batch.source.traces.filter_drift != drift
                    || !is_linked(&uploads.head_batches(&catalog, draft.name(), named).await?)
                    || (batch.source.released_graphs().is_some()
                        && sources.taken_from(&head.source, u64::MAX).is_some()),
                source: head.source_name().to_owned(),
                graphs,
                is_overdue: view
                    .expectation_of(&head.source)
                    .is_some_and(|it| it.is_overdue(batch.source.saved_ms, tessera_node::now_ms())),
                corrections: corrections.then(|| counts.get(&head.source).copied().unwrap_or_default()),
                older_files: older.remove(&head.graph).unwrap_or_default(),
                unclear: batch.source.traces.unclear_nodes(),
                head: caller.view_of(release, &sequences),
            });
        }
    }
    listed.sort_by(|one, other| one.source.cmp(&other.source));
    Ok(Json(listed))
}

/// The IRIs of the `sources` that had a purged mask whose correction is withdrawn, live or in the `draft`.
async fn with_retired_masks(
    uploads: &Uploads,
    view: &Arc<Catalog>,
    draft: &InDraft,
    sources: &Sources,
) -> Result<BTreeSet<String>, Problem> {
    let own = draft.name().and_then(|name| view.drafts.open().get(name));
    let in_draft = BTreeSet::from_iter(own.into_iter().flat_map(|it| it.contents().withdrawn));
    let (mut pages, mut found) = (uploads.node.pages(view.clone(), 0), BTreeSet::new());
    while let Some(page) = pages.next().await? {
        let withdrawn = page.iter().filter(|(id, it)| it.withdrawn.is_some() || in_draft.contains(id));
        let masks = withdrawn.flat_map(|(_, it)| &it.source.traces.masks).filter(|it| it.count() > 0);
        found.extend(masks.filter_map(|it| sources.corrected_source(it.graph)).map(str::to_owned));
    }
    Ok(found)
}

/// The releases that wait for senders, as far as the caller would know of them once they are saved.
pub(crate) async fn waiting(
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(caller): Extension<Arc<Caller>>,
) -> Result<Json<Vec<WaitingRelease>>, Problem> {
    let (catalog, mut listed) = (uploads.node.catalog().await?, Vec::new());
    for (id, parts) in catalog.inputs.parts() {
        let (release, found) = (parts.release.clone(), uploads.node.with_batch(catalog.clone(), id).await?);
        let is_known = caller.datasets.is_none()
            || caller.shown_id(id) != id
            || (release.draft.is_none() && caller.readable.has(release.graph.as_deref()));
        if is_known && found.batch_seen_from(release.draft.as_deref(), id).is_none() {
            listed.push(WaitingRelease {
                waiting: caller.shown_id(id).to_owned(),
                release,
                awaited: parts.awaited(),
                at_ms: parts.at_ms,
                has_expired: parts.has_expired(tessera_node::now_ms()),
            });
        }
    }
    Ok(Json(listed))
}

/// See [`ListedSource::older_files`]. They come by the IRIs of their graphs.
async fn older_files(
    reads: &Reads,
    uploads: &Uploads,
    view: &Arc<Catalog>,
    sources: &Sources,
) -> Result<BTreeMap<String, Vec<String>>, Problem> {
    let resets = Vec::from_iter(sources.heads().map(|it| (it.graph.clone(), sources.last_reset(&it.graph))));
    let first = resets.iter().map(|it| it.1).min().unwrap_or(u64::MAX);
    let (mut pages, mut found) = (uploads.node.pages(view.clone(), first), BTreeMap::<_, Vec<_>>::new());
    while let Some(page) = pages.next().await? {
        for (id, batch) in
            page.iter().filter(|(id, it)| it.withdrawn.is_none() && it.source.is_older_file(id))
        {
            for (graph, reset) in &resets {
                if *reset < batch.sequence && reads.batches.adds_to(batch, &[graph]).await? {
                    found.entry(graph.clone()).or_default().push(id.clone());
                }
            }
        }
        // Only the few that waited in drafts come later.
        if !page.is_empty() && page.iter().all(|(_, it)| it.source.traces.reading > 0) {
            break;
        }
    }
    Ok(found)
}

impl Publication<'_> {
    /// Refuses a draft if one of its `batches` is a plain file for a graph that has become a source's since.
    pub(crate) async fn check_plain_files(
        &self,
        catalog: &Arc<Catalog>,
        batches: &[(&String, &Batch)],
    ) -> Result<(), Problem> {
        let sources = self.uploads.sources(catalog, Some(self.name)).await?;
        for (id, batch) in batches.iter().filter(|(_, it)| it.source.traces.is_plain) {
            for head in Vec::from_iter(sources.heads_before(batch.sequence)) {
                if batch.may_reach(&GraphPatterns(vec![head.graph.clone()]))
                    && self.reads.batches.adds_to(batch, &[&head.graph]).await?
                {
                    let why = plain_file_refusal(&head.graph);
                    return Err(
                        self.refusal(&format!("withdraw its batch {id}, and send that file again: {why}"))
                    );
                }
            }
        }
        Ok(())
    }
}
