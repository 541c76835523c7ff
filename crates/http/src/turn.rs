//! The turn that an operator's client takes before each try, so that a try which a proxy delivers late has no effect.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::CACHE_CONTROL;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use tessera_api::TURN_HEADER;
use tessera_consensus::{Turn, in_turn};
use tessera_node::Node;

use crate::Problem;

pub(crate) async fn take(State(node): State<Arc<Node>>) -> Result<impl IntoResponse, Problem> {
    let turn = serde_json::to_vec(&node.consensus.take_turn().await?).map_err(Problem::internal)?;
    Ok(([(CACHE_CONTROL, "no-store")], BASE64_STANDARD.encode(turn)))
}

pub(crate) async fn keep(request: Request, next: Next) -> Result<Response, Problem> {
    let read = |text| serde_json::from_slice::<Turn>(&BASE64_STANDARD.decode(text).ok()?).ok();
    let invalid = || Problem::bad_request("Tessera-Turn must be an answer of GET /admin/turn");
    let turn = request.headers().get(TURN_HEADER).map(|text| read(text).ok_or_else(invalid)).transpose()?;
    Ok(in_turn(turn, next.run(request)).await)
}
