//! The turn that an operator's client takes before each try, so that a try which a proxy delivers late has no effect.
//! Likewise the last cancellation from before any client's first try, so that no try undoes a later one.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::CACHE_CONTROL;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use tessera_api::{CANCELLATION_HEADER, TURN_HEADER};
use tessera_consensus::{Turn, after_cancellation, in_turn, last_cancellation};
use tessera_node::Node;

use crate::Problem;
use crate::in_draft::number_in;

pub(crate) async fn take(State(node): State<Arc<Node>>) -> Result<impl IntoResponse, Problem> {
    let turn = serde_json::to_vec(&node.consensus.take_turn().await?).map_err(Problem::internal)?;
    Ok(([(CACHE_CONTROL, "no-store")], BASE64_STANDARD.encode(turn)))
}

pub(crate) async fn keep(request: Request, next: Next) -> Result<Response, Problem> {
    let read = |text| serde_json::from_slice::<Turn>(&BASE64_STANDARD.decode(text).ok()?).ok();
    let invalid = || Problem::bad_request("Tessera-Turn must be an answer of GET /admin/turn");
    let turn = request.headers().get(TURN_HEADER).map(|text| read(text).ok_or_else(invalid)).transpose()?;
    let seen = number_in(request.headers(), CANCELLATION_HEADER)?;
    Ok(in_turn(turn, after_cancellation(seen, next.run(request))).await)
}

/// For `work` that may start a run long after its request came. If the client has named no cancellation, this try counts as its first.
pub(crate) async fn from_now_on<T>(
    node: &Node,
    work: impl Future<Output = Result<T, Problem>>,
) -> Result<T, Problem> {
    match last_cancellation() {
        Some(_) => work.await,
        None => {
            let seen = node.consensus.read().await?.runs.cancellations().last;
            after_cancellation(Some(seen), work).await
        }
    }
}
