//! A node whose disk hangs still answers, so a client would wait for it for ever. Here it is sent on to another.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use tessera_node::Node;

use crate::Problem;

/// What needs no disk has mostly been answered by then.
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Answers 503 to a request that is still open while the disk hangs. It ends as if its client had left.
pub(crate) async fn send_on(
    State(node): State<Arc<Node>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let mut answer = std::pin::pin!(next.run(request));
    loop {
        match tokio::time::timeout(LOOK_EVERY, &mut answer).await {
            Ok(answer) => return Ok(answer),
            Err(_) => node.check_disk()?,
        }
    }
}
