//! The body and the headers of an answer that was read from a version.

use axum::body::Body;
use axum::http::header::{CACHE_CONTROL, ETAG, VARY};
use axum::http::{HeaderName, StatusCode, Version};
use tessera_read::{Output, Reads};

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

/// Names the version that answers. The tag is weak because rows may come in any order.
pub(crate) fn version_headers(reads: &Reads, version: u64) -> [(HeaderName, String); 4] {
    [
        (HeaderName::from_static("tessera-version"), version.to_string()),
        (ETAG, format!("W/\"{}\"", reads.versions.tag(version))),
        // A cache that did not ask could show an older version than a client has seen.
        (CACHE_CONTROL, "no-cache".to_owned()),
        (VARY, "Accept".to_owned()),
    ]
}
