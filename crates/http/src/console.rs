//! The console and the description of the API: files that are built into the binary.
//!
//! They hold no data, so they need no token. The console gets its data through the API like any other client.

use std::sync::Arc;

use axum::extract::Path;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use tessera_node::Node;

use crate::Problem;
use crate::access::Gate;

/// Nothing inline and nothing from elsewhere, so markup could do no harm even if it got into the page.
/// The hashes allow the style sheets that YASGUI inserts so that columns can be resized.
const POLICY: &str = "default-src 'none'; script-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    style-src 'self' 'sha256-zCK2EVMoPc04mRF/g5CotUvxbJPWS+8V0b+s9ptqQIk=' \
    'sha256-c0O6TmFAkgpNbHxKAa1BrveWHHopjEtC47i0PzMudxg='";

macro_rules! files {
    ($($name:literal),* $(,)?) => { &[$(($name, include_str!(concat!("../console/", $name)))),*] };
}

const FILES: &[(&str, &str)] = files![
    "api.js",
    "changes.js",
    "charts.js",
    "cluster.js",
    "console.css",
    "data.js",
    "dom.js",
    "drafts.js",
    "edit.js",
    "icon.svg",
    "login.js",
    "main.js",
    "names.js",
    "objections.js",
    "patch.js",
    "pictures.js",
    "proof.js",
    "query.js",
    "run.js",
    "search.js",
    "session.js",
    "sources.js",
    "tabs.js",
    "term.js",
    "terms.js",
    "tree.js",
    "vendor/LICENSES.txt",
    "vendor/yasgui.min.css",
    "vendor/yasgui.min.js",
    "words.js",
];

pub(crate) fn routes() -> Router<Arc<Node>> {
    Router::new()
        .route("/", get(page))
        .route("/console/{*file}", get(part_of_console))
        .route("/openapi.yaml", get(async || file("openapi.yaml", crate::described::DESCRIPTION)))
}

/// The page may also ask the OpenID provider for a token.
async fn page(Extension(gate): Extension<Arc<Gate>>) -> Result<Response, Problem> {
    let mut page = file("index.html", include_str!("../console/index.html"));
    if let Some(origin) = gate.token_origin() {
        let policy = POLICY.replace("connect-src 'self'", &format!("connect-src 'self' {origin}"));
        page.headers_mut().insert(CONTENT_SECURITY_POLICY, policy.parse().map_err(Problem::internal)?);
    }
    Ok(page)
}

async fn part_of_console(Path(wanted): Path<String>) -> Result<Response, Problem> {
    let found = FILES.iter().find(|(name, _)| *name == wanted);
    found
        .map(|(name, text)| file(name, text))
        .ok_or_else(|| Problem::not_found("the console has no such file"))
}

fn file(name: &str, text: &'static str) -> Response {
    let media_type = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        Some("yaml") => "application/yaml",
        _ => "text/plain; charset=utf-8",
    };
    // After an upgrade, a browser must not mix old files with new ones.
    ([(CONTENT_TYPE, media_type), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")], text)
        .into_response()
}
