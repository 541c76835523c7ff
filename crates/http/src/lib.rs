//! The HTTP API: the server, access, errors and the routes.
//!
//! A route only reads its request and writes its answer. The work is done by `ingest`, `run` and `read`, whose errors get
//! their statuses in `problem`.

mod access;
mod admin;
mod archive;
mod backup;
mod bad_head;
mod batch_ids;
mod batches;
mod blocking;
mod body;
mod body_room;
mod command_release;
mod compression;
mod confinement;
mod connection;
mod console;
mod corrections;
mod datasets;
mod described;
mod draft_bases;
mod draft_checks;
mod draft_closures;
mod draft_conflicts;
mod drafts;
mod expectations;
mod gathering;
mod guards;
mod history_room;
mod host;
mod hung_disk;
mod if_match;
mod in_dataset;
mod in_draft;
mod metrics;
mod obo_iris;
mod output;
mod owning;
mod parameters;
mod pauses;
mod problem;
mod protection;
mod publication;
mod publishers;
mod redaction;
mod relay;
mod releases;
mod reservation;
mod runs;
mod save;
mod sequences;
mod server;
mod shedding;
mod socket;
mod source_metrics;
mod sources;
mod sparql;
mod status;
mod store;
mod tags;
mod turn;
mod undo;
mod unread;
mod update;
mod update_steps;
mod validation;
mod versions;
mod write;

use std::sync::Arc;
use std::time::Instant;

use axum::extract::{Request, State};
use axum::http::header::{CONTENT_SECURITY_POLICY, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use axum::routing::{delete, get, post, put};
use axum::{Extension, Router, middleware};
use tessera_ingest::Uploads;
use tessera_node::Node;
use tessera_peer::Secret;
use tessera_read::Reads;

pub(crate) use self::access::Caller;
pub use self::access::{Rights, Role, check_token_name, issue_token, provider_url, token_of_the_secret};
pub(crate) use self::in_dataset::Reading;
pub(crate) use self::in_draft::InDraft;
pub(crate) use self::problem::Problem;
pub use self::server::{GRACE_PERIOD, serve, tls_acceptor};
pub use validation::past_shapes;

fn open_routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(status::ready))
        .route("/status", get(status::cluster))
        .route("/metrics", get(metrics::metrics))
        .route("/versions/latest", get(status::latest_version))
        .route("/versions/{version}", get(status::version))
        .route("/admin/init", post(admin::init))
        .route("/admin/turn", get(turn::take))
        .route("/admin/rules", put(admin::set_rules))
        .route("/admin/protected", get(protection::list).put(protection::set).patch(protection::change))
        .route("/admin/expectations", get(expectations::list).patch(expectations::change))
        .route("/admin/copies", put(admin::set_copies))
        .route("/admin/changes-kept", put(admin::keep_changes))
        .route("/admin/versions-kept", put(admin::keep_versions))
        .route("/admin/nodes/{node}", delete(admin::remove))
        .route("/admin/nodes/{node}/drain", put(admin::drain).delete(admin::undrain))
        .route("/admin/recover", post(admin::recover))
        .route("/store", get(store::read).put(store::write).post(store::write).delete(store::write))
        .merge(access::routes())
        .merge(archive::routes())
        .merge(backup::routes())
        .merge(batches::routes())
        .merge(blocking::routes())
        .merge(console::routes())
        .merge(corrections::routes())
        .merge(datasets::routes())
        .merge(drafts::routes())
        .merge(obo_iris::routes())
        .merge(runs::routes())
        .merge(sparql::routes())
        .merge(validation::routes())
        .merge(tags::routes())
        .merge(versions::routes())
}

/// All routes, behind the check of tokens. What they answer is logged.
pub fn routes(
    node: &Arc<Node>,
    uploads: Arc<Uploads>,
    archiver: Arc<tessera_backup::Archiver>,
    reads: Arc<Reads>,
    secret: Option<&Secret>,
) -> Router {
    let (origins, gate) = (&node.config.cors_origins, access::Gate::start(node, secret));
    let routes = open_routes()
        .layer(middleware::from_fn(turn::keep))
        .layer((
            middleware::map_request_with_state(node.clone(), if_match::check_history),
            middleware::map_request(draft_bases::prepare),
        ))
        // Each call of `layer` makes a box, which every layer outside it clones for every request. Of a tuple, the first is the outermost.
        .layer((
            Extension(gate.clone()),
            Extension(archiver.clone()),
            Extension(uploads),
            Extension(reads),
            Extension(Arc::<update::Updates>::default()),
            Extension(Arc::<source_metrics::ConflictCount>::default()),
            Extension(Arc::<publishers::Publishers>::default()),
            Extension(unread::ChunkRoom(tessera_peer::Room::new(node.config.memory().backup_chunks()))),
        ))
        .layer(middleware::from_fn_with_state(
            body_room::BodyRoom::new(node.config.memory().query_bodies()),
            body_room::make_room,
        ))
        .layer((
            middleware::from_fn_with_state(
                unread::UnreadAnswers::new(node.config.memory().answers()),
                unread::make_room,
            ),
            middleware::from_fn(compression::compress),
        ))
        .layer((
            middleware::from_fn_with_state(node.clone(), hung_disk::send_on),
            middleware::map_request(command_release::check),
            middleware::map_request(parameters::check_head),
            middleware::map_request(in_draft::take_parameter),
            middleware::map_request_with_state(node.clone(), in_dataset::confine_writes),
            middleware::map_request_with_state(node.clone(), reservation::give_way),
        ))
        .layer((
            middleware::from_fn_with_state(gate, access::guard),
            middleware::from_fn_with_state(archiver, archive::wait),
        ));
    let known_hosts = middleware::map_request_with_state(node.clone(), host::check);
    let routes = if secret.is_some() { routes } else { routes.layer(known_hosts) }
        .layer((
            middleware::map_response(forbid_sniffing),
            middleware::map_response(output::forbid_storing),
            middleware::map_response(problem::as_problems),
        ))
        .layer(middleware::from_fn_with_state(node.clone(), log))
        .with_state(node.clone());
    // A router's own layers come after it has chosen the route.
    let routes =
        Router::new().fallback_service(routes).layer(middleware::map_request(in_dataset::take_prefix));
    relay::serve(node, routes.clone());
    if origins.is_empty() { routes } else { routes.layer(access::cors(origins)) }
}

/// Answers hold other people's terms, which a browser must not take for a page or a script of ours.
async fn forbid_sniffing(mut response: Response) -> Response {
    response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    // XML can have a script in it. The console's files come with a policy of their own.
    let inert = HeaderValue::from_static("default-src 'none'; sandbox");
    response.headers_mut().entry(CONTENT_SECURITY_POLICY).or_insert(inert);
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
