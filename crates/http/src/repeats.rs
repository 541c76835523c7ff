//! Files that are sent again although they have not changed: what has become of their batches, and whether a draft may repeat them.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use tessera_api::{Part, Resets, Source, first_derived_id};
use tessera_catalog::{Batch, Catalog};
use tessera_node::Node;
use tessera_rdf::means_unnamed_graph;
use tessera_read::{Asker, Reads};

use crate::batch_ids::StoredId;
use crate::publication::Publication;
use crate::{Caller, InDraft, Problem};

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
    let reads_graph = |iri: &str| caller.readable.has(Some(iri).filter(|iri| !means_unnamed_graph(iri)));
    let (knows, has_sent) = (|it: &Source| caller.knows(it), |it: &Source| caller.has_sent(it));
    let asker = Asker {
        is_drafting: draft.name().is_some(),
        is_named: caller.holder().is_some(),
        has_sent: &has_sent,
        knows: &knows,
        reads: &reads_graph,
    };
    let mut resets = reads.batches.resets(catalog, &id, graphs, asker).await?;
    for reset in resets.iter_mut().flat_map(Resets::values_mut).flatten() {
        reset.batch = caller.shown_id(&reset.batch).to_owned();
    }
    Ok(Json(resets))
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
                is_cut = live.batches.get(&stored).is_some_and(|it| it.has_lost_triples());
                if let Some(version) = live.batches.get(&stored).and_then(|it| it.withdrawn)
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
