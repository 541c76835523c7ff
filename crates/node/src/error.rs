//! Why some work of a node failed. Only `http` knows which status a client gets for it.

use std::fmt::Display;

use tessera_catalog::Refusal;
use tessera_query_error::Error as QueryError;
use tessera_sandbox::Ended;

/// A message may quote a term of many megabytes.
const DETAIL_CHARS_MAX: usize = 4096;

/// As much of `message` as a client is shown.
pub fn shortened(message: impl Display) -> String {
    message.to_string().chars().take(DETAIL_CHARS_MAX).collect()
}

/// Why some work of a node failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The catalog said no, and nothing was changed.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// What a client sent cannot be accepted, however often it is sent.
    #[error("{detail}")]
    BadInput {
        /// What is wrong with it.
        detail: String,
        /// Where in its text, counting from 1.
        line_and_column: Option<(u64, u64)>,
    },
    /// A query or an update could not be evaluated.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// What was asked for does not exist yet.
    #[error("{0}")]
    NotFound(String),
    /// It has existed, and is not kept.
    #[error("{0}")]
    Gone(String),
    /// The condition of a request does not hold.
    #[error("{0}")]
    Unmet(String),
    /// The request does not fit the state that the cluster is in.
    #[error("{0}")]
    Conflict(String),
    /// A live change would reach the graph with this IRI.
    #[error("nothing was changed, as <{0}> is protected: make the change in a draft, and publish that")]
    Protected(String),
    /// The sender may not make this change.
    #[error("{0}")]
    Forbidden(String),
    /// A disk, the network or another node failed, or was busy. Trying again may help.
    #[error("{0}")]
    Unavailable(String),
    /// A bug.
    #[error("{0}")]
    Internal(String),
}

impl Error {
    /// [`Error::BadInput`], at no particular place.
    pub fn bad_input(detail: impl Display) -> Self {
        Self::BadInput { detail: detail.to_string(), line_and_column: None }
    }

    /// [`Error::Unavailable`].
    pub fn unavailable(detail: impl Display) -> Self {
        Self::Unavailable(detail.to_string())
    }

    /// Also logs it, as nobody may be waiting for the result.
    pub fn internal(detail: impl Display) -> Self {
        tracing::error!(%detail, "internal error");
        Self::Internal(detail.to_string())
    }

    /// Whether the request itself is at fault, so that it has certainly had no effect.
    pub fn is_rejection(&self) -> bool {
        match self {
            Self::Refused(refusal) => !refusal.retry_may_help(),
            Self::BadInput { .. }
            | Self::NotFound(_)
            | Self::Gone(_)
            | Self::Unmet(_)
            | Self::Conflict(_)
            | Self::Forbidden(_)
            | Self::Protected(_) => true,
            Self::Query(error) => matches!(
                error,
                QueryError::BadQuery(_)
                    | QueryError::OverLimit(_)
                    | QueryError::Unwritable(_)
                    | QueryError::Service(_)
            ),
            Self::Unavailable(_) | Self::Internal(_) => false,
        }
    }
}

impl From<tessera_consensus::Error> for Error {
    fn from(error: tessera_consensus::Error) -> Self {
        match error {
            tessera_consensus::Error::Refused(refusal) => refusal.into(),
            other => Self::unavailable(other),
        }
    }
}

impl From<tessera_rdf::Error> for Error {
    fn from(error: tessera_rdf::Error) -> Self {
        match error.in_file("batch") {
            error @ tessera_rdf::Error::Syntax { line, column, .. } => {
                Self::BadInput { detail: error.to_string(), line_and_column: Some((line, column)) }
            }
            error if error.is_bad_input() => Self::bad_input(error),
            error => Self::unavailable(error),
        }
    }
}

impl From<crate::files::FileError> for Error {
    fn from(error: crate::files::FileError) -> Self {
        Self::unavailable(error)
    }
}

/// Of a query or an update.
impl From<Ended> for Error {
    fn from(ended: Ended) -> Self {
        let detail = format!("the query {ended}");
        match ended {
            Ended::OverLimit(_) => QueryError::OverLimit(detail + ": simplify it, or split it").into(),
            Ended::Panicked(_) => Self::internal(detail),
            Ended::Interrupted(_) => Self::Unavailable(detail),
        }
    }
}
