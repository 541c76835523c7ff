//! The `tessera` command says its release in `User-Agent`. An earlier one may mean something else by its requests, so it is refused.
//! Any other client is taken at its word. The ids that the command derives from files are its own, so whoever saves under one must say who it is.

use axum::extract::Request;
use axum::http::Method;
use axum::http::header::USER_AGENT;
use tessera_api::first_derived_id;

use crate::Problem;

const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The major and the minor number. A patch changes no meaning.
fn numbers(release: &str) -> Option<(u32, u32)> {
    let mut parts = release.split('.').map(str::parse);
    parts.next()?.ok().zip(parts.next()?.ok())
}

fn has_derived_id(path: &str) -> bool {
    path.rsplit_once("/batches/").is_some_and(|(_, id)| first_derived_id(id).is_some())
}

pub(crate) async fn check(request: Request) -> Result<Request, Problem> {
    let agent = request.headers().get(USER_AGENT).and_then(|it| it.to_str().ok());
    // SPARQL means the same in every release, and another cluster's `SERVICE` comes with this header too.
    let path = request.uri().path();
    let is_standard = path == "/healthz" || path.ends_with("/sparql");
    match agent.and_then(|it| it.strip_prefix("tessera/")).and_then(numbers) {
        Some(theirs @ (major, minor)) if Some(theirs) < numbers(RELEASE) && !is_standard => {
            Err(Problem::bad_request(format!(
                "nothing was done, as this command is of release {major}.{minor}, and the cluster of {RELEASE}. Upgrade `tessera` on this machine"
            )))
        }
        None if agent.is_none() && request.method() == Method::PUT && has_derived_id(path) => {
            Err(Problem::bad_request(
                "nothing was saved, as this command does not say its release. Upgrade `tessera` on this machine. Another program must send a User-Agent",
            ))
        }
        _ => Ok(request),
    }
}
