//! `If-Match` names a version, by its number or by its `ETag`.
//!
//! Whether an `ETag` is of this history is checked before any route, and the catalog decides the rest together with the change.
//! The first cannot change meanwhile, since a process follows one history.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::http::header::IF_MATCH;
use tessera_node::{Error, Node};

use crate::Problem;

/// The number of the version that `If-Match` names.
pub(crate) fn if_match(headers: &HeaderMap) -> Result<Option<u64>, Problem> {
    let invalid = || Problem::bad_request("If-Match must name one version, by its ETag or as in \"7\"");
    tag(headers).map(|tag| number_in(tag).ok_or_else(invalid)).transpose()
}

/// Refuses a request whose `If-Match` has an `ETag` that no version here has.
pub(crate) async fn check_history(
    State(node): State<Arc<Node>>,
    request: Request,
) -> Result<Request, Problem> {
    if let Some(tag) = tag(request.headers()).filter(|tag| tag.contains('-'))
        && let Some(version) = number_in(tag)
        && node.with_version(node.catalog().await?, version).await?.tag(version).is_none_or(|own| own != tag)
    {
        let why =
            format!("If-Match names a version {version} of another cluster, or of a history that was lost");
        return Err(Error::Unmet(why).into());
    }
    Ok(request)
}

fn tag(headers: &HeaderMap) -> Option<&str> {
    let tag = headers.get(IF_MATCH)?.to_str().unwrap_or_default().trim_start_matches("W/").trim_matches('"');
    // That of a dataset ends with the dataset's name.
    tag.split('/').next()
}

fn number_in(tag: &str) -> Option<u64> {
    let (number, stamp) = tag.split_once('-').unwrap_or((tag, ""));
    number.parse().ok().filter(|_| stamp.bytes().all(|byte| byte.is_ascii_hexdigit()))
}
