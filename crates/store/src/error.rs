//! What can go wrong with a segment, and how that reaches the caller of a look-up.

use std::{
    io,
    panic::{self, AssertUnwindSafe},
    path::PathBuf,
};

/// A segment could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The bytes are not those that were written. Another copy may be sound.
    #[error("{} is corrupt: {problem}", path.display())]
    Corrupt {
        /// The file.
        path: PathBuf,
        /// How it showed.
        problem: &'static str,
    },
    /// The file is sound, but from another release.
    #[error("{} has segment format {found}, which this release does not understand", path.display())]
    Format {
        /// The file.
        path: PathBuf,
        /// Its format version.
        found: u32,
    },
    /// The file is sound, but a later release has put something in it that cannot be skipped.
    #[error("{} has a section {name:?} that this release does not understand", path.display())]
    Section {
        /// The file.
        path: PathBuf,
        /// The section's name.
        name: String,
    },
    /// The disk failed or is full. A retry may help.
    #[error("{}: {source}", path.display())]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// What the system said.
        source: io::Error,
    },
}

impl Error {
    /// Abandons the work in hand, up to the nearest [`guarded`].
    pub fn raise(self) -> ! {
        panic::resume_unwind(Box::new(self))
    }
}

/// A partition has more terms than ids have room for. Among more partitions they may fit.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("a partition has too many terms")]
pub struct PartitionFull;

impl PartitionFull {
    /// Abandons the work in hand, by unwinding.
    #[cold]
    pub fn raise(self) -> ! {
        panic::resume_unwind(Box::new(self))
    }
}

/// Runs `work`, which reads segments, and reports a block that it could not read.
pub fn guarded<T>(work: impl FnOnce() -> T) -> Result<T, Error> {
    panic::catch_unwind(AssertUnwindSafe(work)).map_err(|payload| match payload.downcast::<Error>() {
        Ok(error) => *error,
        Err(bug) => panic::resume_unwind(bug),
    })
}
