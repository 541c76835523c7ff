//! Whom a call is for.
//!
//! An address does not say who answers: it may have gone to another node, or connections to it may be misdirected, and the
//! secret proves only that the other end is some node. So a call names its process, and any other declines it unread.

use serde::{Deserialize, Serialize};

use crate::PeerError;

/// One life of one node of one cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessName {
    /// Drawn at random when the cluster was created.
    pub cluster: u32,
    /// The node's number in it.
    pub node: u32,
    /// Drawn at random when the process started.
    pub incarnation: u64,
}

/// A process, and where to look for it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Addressee {
    /// The `HOST:PORT` that it advertises. It listens for peers on PORT + 1.
    pub address: String,
    /// Who it is.
    pub name: ProcessName,
}

/// Why a call was not answered by a handler.
#[derive(Serialize, Deserialize)]
pub(crate) enum Declined {
    NotServing,
    Misdirected,
    /// The request or the reply could not be coded, or the handler panicked.
    Failed(String),
}

impl Declined {
    pub fn into_error(self, call: &'static str) -> PeerError {
        match self {
            Self::NotServing => PeerError::NotServing(call),
            Self::Misdirected => PeerError::Misdirected,
            Self::Failed(why) => PeerError::Broken(std::io::Error::other(format!("{call} failed: {why}"))),
        }
    }
}
