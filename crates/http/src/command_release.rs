//! The `tessera` command says its release in `User-Agent`. An earlier one may mean something else by its requests, so it is refused.
//! Any other client is taken at its word.

use axum::extract::Request;
use axum::http::header::USER_AGENT;

use crate::Problem;

const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The major and the minor number. A patch changes no meaning.
fn numbers(release: &str) -> Option<(u32, u32)> {
    let mut parts = release.split('.').map(str::parse);
    parts.next()?.ok().zip(parts.next()?.ok())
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
        _ => Ok(request),
    }
}
