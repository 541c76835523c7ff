//! Maps tables to triples by RML, in its present vocabulary and in the older one of R2RML and RML 1.
//!
//! The same tables give the same bytes, on any number of threads. A value that cannot be mapped, or a part of RML that is not built, is an error.

mod apply;
mod delimited;
mod join;
mod json;
mod mapping;
mod parquet_in;
mod quotes;
mod row;
mod table;
mod terms;
mod triples;

use std::io;

pub use self::apply::{Findings, Settings};
pub use self::mapping::Mapping;

/// Why a mapping was not applied.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The mapping or a table must be mended.
    #[error("{0}")]
    BadInput(String),
    /// Something could not be read or written.
    #[error(transparent)]
    Io(#[from] io::Error),
}

type Result<T, E = Error> = std::result::Result<T, E>;

fn bad<T>(message: impl Into<String>) -> Result<T> {
    Err(Error::BadInput(message.into()))
}

impl Error {
    /// The same, saying where it is.
    fn at(self, place: impl std::fmt::Display) -> Self {
        match self {
            Self::BadInput(message) => Self::BadInput(format!("{place}: {message}")),
            Self::Io(error) => match error.downcast::<tessera_rdf::Error>() {
                Ok(error) if error.is_bad_input() => Self::BadInput(format!("{place}: {error}")),
                Ok(error) => io::Error::other(format!("{place}: {error}")).into(),
                Err(error) => io::Error::new(error.kind(), format!("{place}: {error}")).into(),
            },
        }
    }
}
