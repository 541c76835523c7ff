//! Why a read gave no whole answer. It is a crate of its own so that `node` can name it without waiting for `query` to compile.

use std::io;

/// Why a read gave no whole answer. Whatever it had produced by then must not be passed off as one.
#[derive(Debug, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Error {
    /// The query is malformed, or asks for what tessera does not do. A retry will not help.
    #[error("{0}")]
    BadQuery(String),
    /// The query needs more time or memory than it may have. A retry will not help.
    #[error("{0}")]
    OverLimit(String),
    /// The format that was asked for cannot hold the answer. Another can.
    #[error("{0}")]
    Unwritable(String),
    /// No copy of some partition answered, or there was no room for the query. A retry may help.
    #[error("{0}")]
    Unavailable(String),
    /// Another endpoint, which the query names with `SERVICE`, has failed.
    #[error("{0}")]
    Service(String),
    /// Nobody wants the rest of the answer.
    #[error("the read was cancelled")]
    Cancelled,
    /// A segment in this process is corrupt or unreadable.
    #[error(transparent)]
    #[serde(skip)]
    Store(#[from] tessera_store::Error),
    /// The answer could not be written.
    #[error(transparent)]
    #[serde(skip)]
    Output(#[from] io::Error),
}

/// The outcome of a read.
pub type Result<T> = std::result::Result<T, Error>;

impl From<tessera_expression::OverLimit> for Error {
    fn from(limit: tessera_expression::OverLimit) -> Self {
        match limit {
            tessera_expression::OverLimit::CaseOfTag(_) => Self::BadQuery(limit.to_string()),
            _ => Self::OverLimit(limit.to_string()),
        }
    }
}

impl From<tessera_expression::CompileError> for Error {
    fn from(refusal: tessera_expression::CompileError) -> Self {
        Self::BadQuery(refusal.to_string())
    }
}
