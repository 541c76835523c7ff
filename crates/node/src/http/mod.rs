//! The HTTP API: the server, access, errors, and all routes but those of [`read`](crate::read).

mod access;
mod admin;
mod audit;
mod backup;
mod bad_head;
mod batches;
mod body;
mod connection;
mod console;
mod host;
mod metrics;
mod problem;
mod role;
mod runs;
mod server;
mod status;

use std::sync::Arc;
use std::time::Instant;

use axum::Router;
use axum::extract::{Request, State};
use axum::http::header::X_CONTENT_TYPE_OPTIONS;
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::{self, Next};
use axum::response::Response;
use axum::routing::{delete, get, post, put};
use tessera_peer::Secret;

pub use self::access::issue_token;
pub(crate) use self::audit::Caller;
pub(crate) use self::batches::{if_match, save_body};
pub(crate) use self::metrics::QueryTimer;
pub use self::problem::Problem;
pub use self::role::Role;
pub(crate) use self::server::{serve, tls_acceptor};
use crate::Node;

/// They need the [`Uploads`](crate::ingest::Uploads) as an extension.
pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(status::ready))
        .route("/status", get(status::cluster))
        .route("/metrics", get(metrics::metrics))
        .route("/versions/latest", get(status::latest_version))
        .route("/versions/{version}", get(status::version))
        .route("/admin/init", post(admin::init))
        .route("/admin/rules", put(admin::set_rules))
        .route("/admin/copies", put(admin::set_copies))
        .route("/admin/changes-kept", put(admin::keep_changes))
        .route("/admin/versions-kept", put(admin::keep_versions))
        .route("/admin/nodes/{node}", delete(admin::remove))
        .route("/admin/nodes/{node}/drain", put(admin::drain).delete(admin::undrain))
        .route("/admin/recover", post(admin::recover))
        .merge(backup::routes())
        .merge(batches::routes())
        .merge(console::routes())
        .merge(runs::routes())
}

/// Puts all routes behind the check of tokens, and logs what they answer.
pub(crate) fn guarded(routes: Router<Arc<Node>>, node: &Arc<Node>, secret: Option<&Secret>) -> Router {
    let origins = &node.config.cors_origins;
    let routes = routes
        .layer(middleware::from_fn_with_state(
            body::room_for_queries(node.config.memory().query_bodies()),
            body::make_room,
        ))
        .layer(middleware::from_fn_with_state(access::Gate::new(secret, origins), access::guard));
    let known_hosts = middleware::map_request_with_state(node.clone(), host::check);
    let routes = if secret.is_some() { routes } else { routes.layer(known_hosts) }
        .layer(middleware::map_response(problem::as_problems))
        .layer(middleware::map_response(forbid_sniffing))
        .layer(middleware::from_fn_with_state(node.clone(), log))
        .with_state(node.clone());
    if origins.is_empty() { routes } else { routes.layer(access::cors(origins)) }
}

/// Answers hold other people's terms, which a browser must not take for a page or a script of ours.
async fn forbid_sniffing(mut response: Response) -> Response {
    response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

async fn log(State(node): State<Arc<Node>>, request: Request, next: Next) -> Response {
    let (method, uri, started) = (request.method().clone(), request.uri().clone(), Instant::now());
    let response = next.run(request).await;
    let (path, status, seconds) = (uri.path(), response.status().as_u16(), started.elapsed().as_secs_f32());
    node.counters.requests.add(1);
    node.counters.retry_answers.add((status == StatusCode::SERVICE_UNAVAILABLE).into());
    tracing::debug!(%method, path, status, seconds, "answered");
    response
}
