//! Errors as clients see them: `application/problem+json` (RFC 9457).
//!
//! Whatever may succeed later is a 503 with `Retry-After`, and nothing else is.

use std::fmt::Display;

use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use tessera_catalog::Refusal;
use tessera_node::{Error, shortened};
use tessera_query::Error as QueryError;

const MEDIA_TYPE: &str = "application/problem+json";

/// Why a request failed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{detail}")]
pub(crate) struct Problem {
    status: StatusCode,
    detail: String,
    line_and_column: Option<(u64, u64)>,
}

impl Problem {
    /// Any status; the usual ones have constructors of their own.
    pub fn new(status: StatusCode, detail: impl Display) -> Self {
        Self { status, detail: shortened(detail), line_and_column: None }
    }

    /// 503: the same request may succeed later, or on another node.
    pub fn retry(detail: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, detail)
    }

    /// 400.
    pub fn bad_request(detail: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, detail)
    }

    /// Says what to do about a 400. Any other problem stays as it is.
    pub fn advising(self, advice: &str) -> Self {
        match self.status {
            StatusCode::BAD_REQUEST => Self { detail: format!("{}\n{advice}", self.detail), ..self },
            _ => self,
        }
    }

    /// 404.
    pub fn not_found(detail: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, detail)
    }

    /// 403.
    pub fn forbidden(detail: impl Display) -> Self {
        Self::new(StatusCode::FORBIDDEN, detail)
    }

    /// 409.
    pub fn conflict(detail: impl Display) -> Self {
        Self::new(StatusCode::CONFLICT, detail)
    }

    /// 500: a bug.
    pub fn internal(detail: impl Display) -> Self {
        Error::internal(detail).into()
    }

    /// The whole of an answer in HTTP/1.1, after which the connection is closed.
    pub(crate) fn as_last_answer(&self) -> String {
        let body = serde_json::to_string(&self.body()).expect("a problem is JSON");
        let headers =
            format!("connection: close\r\ncontent-type: {MEDIA_TYPE}\r\ncontent-length: {}", body.len());
        let retry = if self.status == StatusCode::SERVICE_UNAVAILABLE { "retry-after: 1\r\n" } else { "" };
        format!("HTTP/1.1 {}\r\n{retry}{headers}\r\n\r\n{body}", self.status)
    }

    fn body(&self) -> tessera_api::Problem {
        let (line, column) = self.line_and_column.unzip();
        let title = self.status.canonical_reason().unwrap_or_default().to_owned();
        tessera_api::Problem {
            status: self.status.as_u16(),
            title,
            detail: self.detail.clone(),
            line,
            column,
        }
    }

    /// Whether it is a 409.
    pub fn is_conflict(&self) -> bool {
        self.status == StatusCode::CONFLICT
    }

    /// Whether trying again may help.
    fn is_retry(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE
    }
}

impl<E: Into<Error>> From<E> for Problem {
    fn from(error: E) -> Self {
        let error = error.into();
        let line_and_column = match error {
            Error::BadInput { line_and_column, .. } => line_and_column,
            _ => None,
        };
        Self { line_and_column, ..Self::new(status_of(&error), error) }
    }
}

fn status_of(error: &Error) -> StatusCode {
    match error {
        Error::Refused(refusal) if refusal.retry_may_help() => StatusCode::SERVICE_UNAVAILABLE,
        Error::Refused(
            Refusal::UnknownBatch(_)
            | Refusal::UnknownRun(_)
            | Refusal::UnknownNode(_)
            | Refusal::UnknownDraft(_)
            | Refusal::UnknownDataset(_)
            | Refusal::UnknownTag(_),
        ) => StatusCode::NOT_FOUND,
        Error::Refused(Refusal::VersionDropped(_) | Refusal::TagLost { .. }) => StatusCode::GONE,
        Error::Refused(Refusal::Changed(_) | Refusal::NotHeld) | Error::Unmet(_) => {
            StatusCode::PRECONDITION_FAILED
        }
        Error::BadInput { .. }
        | Error::Refused(Refusal::Invalid(_))
        | Error::Query(QueryError::BadQuery(_)) => StatusCode::BAD_REQUEST,
        Error::Refused(Refusal::Unauthorized(_)) => StatusCode::UNAUTHORIZED,
        Error::Refused(Refusal::Forbidden(_)) => StatusCode::FORBIDDEN,
        Error::Refused(_) | Error::Conflict(_) => StatusCode::CONFLICT,
        Error::Query(QueryError::OverLimit(_)) => StatusCode::UNPROCESSABLE_ENTITY,
        Error::Query(QueryError::Unwritable(_)) => StatusCode::NOT_ACCEPTABLE,
        // A client would take 502 for a node's failure, and repeat the query on every other.
        Error::Query(QueryError::Service(_)) => StatusCode::FAILED_DEPENDENCY,
        Error::Query(_) | Error::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        Error::Protected(_) | Error::Forbidden(_) => StatusCode::FORBIDDEN,
        Error::NotFound(_) => StatusCode::NOT_FOUND,
        Error::Gone(_) => StatusCode::GONE,
        Error::Internal(_) => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = self.status;
        let mut response = (status, [(CONTENT_TYPE, MEDIA_TYPE)], axum::Json(self.body())).into_response();
        if self.is_retry() {
            response.headers_mut().insert(RETRY_AFTER, HeaderValue::from(1));
        }
        response
    }
}

/// Gives the errors that axum makes by itself, such as for an unknown path, the same form as ours.
pub(crate) async fn as_problems(response: Response) -> Response {
    let is_problem = response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == MEDIA_TYPE);
    if is_problem || !response.status().is_client_error() {
        return response;
    }
    let (head, body) = response.into_parts();
    let text = axum::body::to_bytes(body, 64 << 10).await.unwrap_or_default();
    let detail = str::from_utf8(&text).ok().filter(|text| !text.is_empty());
    let detail = detail.or(head.status.canonical_reason()).unwrap_or_default();
    Problem::new(head.status, detail).into_response()
}
