//! The body and the headers of an answer that was read from a version.

use axum::body::Body;
use axum::http::header::{CACHE_CONTROL, ETAG, VARY};
use axum::http::{HeaderName, HeaderValue, StatusCode, Version};
use axum::response::{AppendHeaders, Response};
use tessera_api::{DATASET_HEADER, DRAFT_HEADER, REDACTED_HEADER, VERSION_HEADER};
use tessera_read::{ClosureName, Output};

use crate::Problem;

/// The body for a client that speaks this version of HTTP.
pub(crate) fn body(output: Output, http: Version) -> Result<Body, Problem> {
    match output {
        Output::Whole(bytes) => Ok(bytes.into()),
        Output::Streamed(pieces) if http >= Version::HTTP_11 => Ok(Body::from_stream(pieces)),
        Output::Streamed(_) => {
            let why = "a long answer needs HTTP/1.1, in which a broken stream can be told from a whole one";
            Err(Problem::new(StatusCode::UPGRADE_REQUIRED, why))
        }
    }
}

/// The `ETag` of a closure. It is weak because rows may come in any order.
pub(crate) fn etag(name: &ClosureName) -> String {
    format!("W/\"{}\"", name.etag)
}

/// Names the version that answers, with any dataset, or the draft and its base.
pub(crate) fn version_headers(name: &ClosureName) -> AppendHeaders<Vec<(HeaderName, String)>> {
    let mut headers = vec![
        (HeaderName::from_static(VERSION_HEADER), name.version.to_string()),
        (ETAG, etag(name)),
        // A cache that did not ask could show an older version than a client has seen.
        (
            CACHE_CONTROL,
            if name.draft.is_some() || name.dataset.is_some() { "private, no-cache" } else { "no-cache" }
                .to_owned(),
        ),
        (VARY, "Accept".to_owned()),
    ];
    headers.extend(name.draft.clone().map(|draft| (HeaderName::from_static(DRAFT_HEADER), draft)));
    headers.extend(name.dataset.clone().map(|dataset| (HeaderName::from_static(DATASET_HEADER), dataset)));
    headers.extend(name.is_redacted.then(|| (HeaderName::from_static(REDACTED_HEADER), "true".to_owned())));
    AppendHeaders(headers)
}

/// For every answer that does not say how it may be cached. A stored one could name an older version, or quote what was purged.
pub(crate) async fn forbid_storing(mut response: Response) -> Response {
    response.headers_mut().entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}
