//! Which IRIs the ids of OBO get in this cluster.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, put};
use axum::{Json, Router};
use tessera_ingest::obo_iris;
use tessera_node::Node;
use tessera_rdf::OboIris;

use crate::Problem;
use crate::admin::{StatusAnswer, WithCaller, change};

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new().route("/obo-iris", get(in_force)).route("/admin/obo-iris", put(choose))
}

async fn in_force(State(node): State<Arc<Node>>) -> Result<Json<OboIris>, Problem> {
    Ok(Json(obo_iris::in_force(&node).await?))
}

async fn choose(
    State(node): State<Arc<Node>>,
    caller: WithCaller,
    Json(choice): Json<OboIris>,
) -> StatusAnswer {
    caller.changes(format!("{choice:?} IRIs for OBO"));
    change(&node, obo_iris::choose(choice)?).await
}
