//! Why a file could not be read or written.

use std::io;

use serde::{Deserialize, Serialize};
use tessera_catalog::FileId;
use tessera_peer::PeerError;

/// Why a file could not be read or written. Repair or time may mend any of these.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum FileError {
    /// No node that was asked has a good copy.
    #[error("file {0} is missing")]
    Missing(FileId),
    /// The copy failed its checksum, or is another file of the same name.
    #[error("file {0} is corrupt")]
    Corrupt(FileId),
    /// There is no room for it.
    #[error("the disk is full")]
    Full,
    /// It has only the room for a purge left, which would free much.
    #[error(
        "the disk is full but for the room that `tessera admin purge` needs to free what was replaced or withdrawn"
    )]
    PurgeDue,
    /// The disk failed.
    #[error("disk error: {0}")]
    Io(String),
    /// The other node did not answer.
    #[error("{0}")]
    Peer(String),
}

impl FileError {
    /// For a write of bytes that are known to be good: if the copy is corrupt, its disk is at fault.
    pub(super) fn blaming_the_disk(self) -> Self {
        match self {
            Self::Corrupt(id) => Self::Io(format!("file {id} does not read back as it was written")),
            other => other,
        }
    }
}

impl From<io::Error> for FileError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(error.to_string()),
        }
    }
}

impl From<PeerError> for FileError {
    fn from(error: PeerError) -> Self {
        Self::Peer(error.to_string())
    }
}
