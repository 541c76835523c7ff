//! `/graphs`: the graphs of a version, with their sizes and the batches that last named them.

use std::{collections::HashMap, sync::Arc};

use axum::Json;
use axum::extract::{Query, State};
use serde::Deserialize;
use tessera_api::{Graphs, ListedGraph};

use super::{leaves::batches_in, open};
use crate::{Node, http::Problem};

const LISTED_MAX: usize = 10_000;

#[derive(Deserialize)]
pub(super) struct Options {
    version: Option<u64>,
    #[serde(default)]
    from: u64,
    limit: Option<usize>,
}

pub(super) async fn endpoint(
    State(node): State<Arc<Node>>,
    Query(Options { version, from, limit }): Query<Options>,
) -> Result<Json<Graphs>, Problem> {
    let reading = open(&node, version).await?;
    let _permit = node.reads.admission.export().await?;
    reading.mark_heavy();
    let (version, limit) = (reading.version, limit.unwrap_or(LISTED_MAX).clamp(1, LISTED_MAX));
    let page = reading.run(move |closure| closure.graph_page(from, limit)).await?;

    let catalog = node.consensus.local();
    let named = batches_in(&catalog, version).into_iter();
    let last: HashMap<_, _> =
        named.filter_map(|(id, batch)| Some((batch.source.graph.as_ref()?, (id, batch)))).collect();
    let listed = |(graph, triples): (Option<String>, u64)| {
        let last_batch = graph.as_ref().and_then(|graph| last.get(graph));
        ListedGraph { last_batch: last_batch.map(|(id, batch)| catalog.listed(id, batch)), graph, triples }
    };
    Ok(Json(Graphs { version, graphs: page.graphs.into_iter().map(listed).collect(), next: page.next }))
}
