//! How a request can fail.

use serde::{Deserialize, Serialize};
use tessera_catalog::Refusal;

/// Why a request failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The catalog said no, and nothing was changed.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// No answer was to be had. A command may have been applied, or may yet be.
    #[error("the catalog is unavailable: {0}")]
    Unavailable(String),
    /// A node could not use its disk.
    #[error("cannot store the catalog: {0}")]
    Storage(String),
}

impl Error {
    /// Whether the same request may succeed later.
    pub fn retry_may_help(&self) -> bool {
        !matches!(self, Self::Refused(refusal) if !refusal.retry_may_help())
    }

    pub(crate) fn unavailable(why: impl ToString) -> Self {
        Self::Unavailable(why.to_string())
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Storage(error.to_string())
    }
}
