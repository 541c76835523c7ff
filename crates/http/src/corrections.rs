//! `/corrections`, and the conflicts that stop a draft.
//!
//! A correction shows what has been deleted, so a caller sees only those of the batches that it knows, in the graphs that it may read and change.

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::extract::Query;
use axum::handler::Handler;
use axum::http::StatusCode;
use axum::middleware::from_fn;
use axum::routing::{delete, get};
use axum::{Extension, Json, Router};
use serde::Deserialize;
use tessera_api::{Correction, CorrectionState, Corrections, Withdrawal};
use tessera_catalog::{Batch, Catalog, InputCommand, Outcome};
use tessera_ingest::Uploads;
use tessera_node::{Error, Node};
use tessera_rdf::{Band, UNNAMED_GRAPH, means_unnamed_graph};
use tessera_read::{Corrected, Reads, VersionReader};

use crate::batch_ids::StoredId;
use crate::batches::{check_withdrawal, withdraw_in_draft};
use crate::guards::under_same_guards;
use crate::publication::Publication;
use crate::{Caller, InDraft, Problem};

const PAGE_MAX: usize = 1000;

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/corrections", get(list))
        .route("/corrections/{id}", delete(retire.layer(from_fn(under_same_guards))))
}

/// Whose corrections are asked for, and where.
pub(crate) struct Asker<'a> {
    pub uploads: &'a Uploads,
    pub reads: &'a Reads,
    /// Without one, all count.
    pub caller: Option<&'a Caller>,
    pub draft: &'a InDraft,
    pub only_orphans: bool,
    /// The version, if it is not the latest. It is read as a purge would keep it.
    pub tagged: Option<u64>,
}

impl Asker<'_> {
    /// Hands `take` those after a sequence, of one `graph` or of all, for as long as it wants more.
    pub async fn for_each(
        &self,
        graph: Option<&str>,
        after: u64,
        take: impl FnMut(Correction) -> bool + Send,
    ) -> Result<(), Error> {
        let (versions, catalog) = (&self.reads.versions, self.uploads.node.consensus.local());
        let reader = match self.tagged {
            // The records of its batches tell nothing any more.
            Some(version) if catalog.outlived(version).is_some() => return Ok(()),
            Some(version) => versions.open_in(&catalog, Some(catalog.closure_for_tag(version)))?,
            None => versions.open(self.draft.wanted(None)).await?,
        };
        drop(catalog);
        let sources = &self.uploads.sources(&self.uploads.node.consensus.local(), self.draft.name()).await?;
        let graph = graph.map(|iri| if means_unnamed_graph(iri) { UNNAMED_GRAPH } else { iri });
        let is_open =
            |iri: &str| self.caller.is_none_or(|it| it.readable.has(Some(iri)) && it.writable.has(Some(iri)));
        let shows = &|iri: &str| graph.is_none_or(|only| only == iri) && is_open(iri);
        let knows = &|batch: &Batch| self.caller.is_none_or(|it| it.knows(&batch.source));
        self.reads
            .versions
            .corrections(
                &reader,
                Corrected {
                    sources,
                    shows,
                    knows,
                    after,
                    only_orphans: self.only_orphans,
                    is_earlier: self.tagged.is_some(),
                },
                take,
            )
            .await
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ListOptions {
    graph: Option<String>,
    state: Option<CorrectionState>,
    /// The id of a batch.
    after: Option<String>,
    limit: Option<usize>,
    #[serde(default)]
    orphaned: bool,
    tagged: Option<u64>,
}

async fn list(
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
    Query(ListOptions { graph, state, after, limit, orphaned, tagged }): Query<ListOptions>,
    draft: InDraft,
) -> Result<Json<Corrections>, Problem> {
    if orphaned && caller.is_confined() {
        return Err(Problem::new(
            StatusCode::FORBIDDEN,
            "`orphaned` goes by the links in all graphs, so a confined token cannot ask for it",
        ));
    }
    if let Some(version) = tagged {
        let has_tag = uploads.node.catalog().await?.settings.tags().values().any(|it| *it == version);
        if !orphaned || !has_tag {
            return Err(Problem::not_found("`tagged` needs `orphaned`, and a version that has a tag"));
        }
    }
    let (node, mut page, limit) =
        (&uploads.node, Corrections::default(), limit.unwrap_or(PAGE_MAX).clamp(1, PAGE_MAX));
    let (mut sequence, mut awaited) = (0, None);
    if let Some(id) = after {
        let id = caller.stored_id(node, &id).await?;
        let catalog = node.catalog_with_batch(&id).await?;
        let batch = caller.batch(&catalog, draft.name(), &id)?;
        // The closure of a draft numbers its batches in its own way, after the live ones.
        (sequence, awaited) = match batch.is_in_draft() {
            true => (catalog.inputs.last_sequence(), Some(id.clone())),
            false => (batch.sequence, None),
        };
    }
    let take = |correction: Correction| {
        if awaited.is_some() {
            awaited.take_if(|id| *id == correction.batch);
        } else if state.is_none_or(|it| it == correction.state) {
            if page.corrections.len() == limit {
                page.next = page.corrections.last().map(|it| it.batch.clone());
                return false;
            }
            page.corrections
                .push(Correction { batch: caller.shown_id(&correction.batch).to_owned(), ..correction });
        }
        true
    };
    let asker = Asker {
        uploads: &uploads,
        reads: &reads,
        caller: Some(&caller),
        draft: &draft,
        only_orphans: orphaned,
        tagged,
    };
    asker.for_each(graph.as_deref(), sequence, take).await?;
    Ok(Json(page))
}

/// It is a withdrawal, but only of a correction.
async fn retire(
    StoredId(id): StoredId,
    Extension(uploads): Extension<Arc<Uploads>>,
    Extension(reads): Extension<Arc<Reads>>,
    Extension(caller): Extension<Arc<Caller>>,
    draft: InDraft,
) -> Result<(StatusCode, Json<Withdrawal>), Problem> {
    let (node, shown) = (&uploads.node, caller.shown_id(&id));
    caller.check_withdrawal(node, draft.name(), &id).await?;
    let catalog = node.catalog_with_batch(&id).await?;
    let batch = caller.batch(&catalog, draft.name(), &id)?;
    if batch.is_in_draft() || batch.version > catalog.latest().version {
        return Err(Problem::conflict(format!("no version has batch {shown} yet: withdraw it")));
    }
    if batch.withdrawn.is_none() {
        let (reader, sources) = (reads.versions.open(None).await?, uploads.sources(&catalog, None).await?);
        let graphs = match batch.band(&id) {
            Band::Edit if !batch.is_erasure(&id) => {
                reads.versions.graphs_edited_by(&reader, &id, &sources).await?
            }
            _ => Default::default(),
        };
        if graphs.iter().all(|it| sources.head(it).is_none()) {
            return Err(Problem::not_found(format!(
                "batch {shown} is no correction; see `tessera corrections`"
            )));
        }
        if graphs.iter().any(|it| sources.head(it).is_none()) {
            return Err(Problem::conflict(format!(
                "batch {shown} also edits a graph that has no source. To undo that too, withdraw the batch. Or else delete what it adds"
            )));
        }
        if batch.purged.is_some() {
            check_purged(&caller, (&catalog, &draft), (&id, batch), &graphs)?;
        }
    }
    check_withdrawal(&uploads, &draft, &id).await?;
    if let Some(draft) = draft.0 {
        return withdraw_in_draft(node, draft, id.clone(), Vec::new()).await;
    }
    let command =
        InputCommand::Withdraw { batch: id.clone(), along: Vec::new(), if_match: None, if_after: None };
    match node.propose_for_batches(command.into()).await? {
        Outcome::Version(version) => Ok((StatusCode::ACCEPTED, Json(Withdrawal { version }))),
        other => Err(Problem::internal(format!("retiring a correction yielded {other:?}"))),
    }
}

/// The rows that a purge has left of a correction do not tell which `graphs` it changes, so the guards of a withdrawal cannot.
fn check_purged(
    caller: &Caller,
    (catalog, draft): (&Catalog, &InDraft),
    (id, batch): (&str, &Batch),
    graphs: &BTreeSet<String>,
) -> Result<(), Problem> {
    for graph in graphs {
        caller.writable.check(Some(graph))?;
        if draft.0.is_none() {
            tessera_ingest::protection::check_graph(catalog.settings.protection(), Some(graph))?;
        }
    }
    let shown = caller.shown_id(id);
    if !batch.is_retirable(id) {
        return Err(Problem::conflict(format!(
            "a purge is under way, or has made batch {shown} final before it was a correction. To give way to the source, delete what the batch adds"
        )));
    } else if draft.0.is_some() && !batch.may_leave_in_draft() {
        return Err(Problem::conflict(format!(
            "since a purge, it takes a rebuild to retire batch {shown}. Retire it outside the draft, or delete what it adds"
        )));
    }
    Ok(())
}

impl Publication<'_> {
    /// Describes the conflicts that the draft's closure has, and its base lacks. `checked` is how many changes the draft had at the last
    /// try, and the last live sequence in its base then.
    pub(crate) async fn new_conflicts(
        &self,
        catalog: &Catalog,
        closure: &VersionReader,
        checked: &mut (usize, u64),
    ) -> Result<Option<String>, Error> {
        let draft = catalog.draft(self.name)?;
        let after = if checked.0 == draft.changes.len() { checked.1 } else { 0 };
        let new = self.reads.versions.new_conflicts([closure.name.version, closure.version], after).await?;
        *checked = (draft.changes.len(), draft.base_through());
        let shown = new.examples.iter().filter(|(_, row)| self.caller.readable.has(Some(&row.graph)));
        let examples = String::from_iter(
            shown.map(|(id, row)| format!(". Correction {} {row}", self.caller.shown_id(id))),
        );
        Ok((new.count > 0).then(|| {
            format!(
                "{} new conflict{} with corrections{examples}. In the draft, retire such a correction, delete the source's value, or make the correction again",
                new.count,
                if new.count == 1 { "" } else { "s" }
            )
        }))
    }
}
