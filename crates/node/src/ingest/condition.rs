//! Conditional requests. The catalog decides a condition together with the change, so nothing can come between them.

use axum::http::{HeaderMap, header::IF_MATCH};
use futures::future::BoxFuture;

use crate::{Error, http::Problem};

/// What must be so for a batch to be saved.
pub(crate) enum Condition {
    /// No batch or withdrawal is on record that this version lacks.
    Unchanged(u64),
    /// A test of the data, which gives the version that passed it. It is made again if that has changed by the saving.
    Passes(Box<dyn Fn() -> BoxFuture<'static, Result<u64, Error>> + Send + Sync>),
}

/// The version that `If-Match` names.
pub(crate) fn if_match(headers: &HeaderMap) -> Result<Option<u64>, Problem> {
    let Some(tag) = headers.get(IF_MATCH) else { return Ok(None) };
    let version = tag.to_str().unwrap_or_default().trim_start_matches("W/").trim_matches('"').parse();
    version.map(Some).map_err(|_| Problem::bad_request("If-Match must name one version, as in \"7\""))
}
