//! What has become of a batch, for a client that is about to send its file again.

use std::sync::Arc;

use axum::extract::State;
use axum::{Extension, Json};
use tessera_api::{Resets, Source};
use tessera_node::Node;
use tessera_rdf::means_unnamed_graph;
use tessera_read::{Asker, Reads};

use crate::batch_ids::StoredId;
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
    let (name, knows) = (caller.token().0, |source: &Source| caller.knows(source));
    let asker = Asker { name: name.as_deref(), knows: &knows, reads: &reads_graph };
    let mut resets = reads.batches.resets(catalog, &id, graphs, asker).await?;
    for reset in resets.iter_mut().flat_map(Resets::values_mut).flatten() {
        reset.batch = caller.shown_id(&reset.batch).to_owned();
    }
    Ok(Json(resets))
}
