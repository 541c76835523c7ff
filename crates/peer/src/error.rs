//! Why a call brought no reply.

use std::io;

/// Why a call brought no reply. A handler's own errors travel inside its reply instead.
#[derive(Debug, thiserror::Error)]
pub enum PeerError {
    /// The request was not delivered. A retry may help.
    #[error("cannot connect: {0}")]
    Unreachable(io::Error),
    /// The request may or may not have been carried out. A retry may help.
    #[error("the connection broke: {0}")]
    Broken(#[from] io::Error),
    /// The request may have been carried out, or may yet be. A retry may help.
    #[error("no reply in time")]
    TimedOut,
    /// The peer has no handler for the call, as while it starts. A retry may help.
    #[error("the peer does not answer {0} yet")]
    NotServing(&'static str),
    /// Another process has the address, and has not carried out the request. A retry may help.
    #[error("another process answers at that address")]
    Misdirected,
    /// The two nodes differ in wire format or secret. A retry will not help.
    #[error("refused: {0}")]
    Refused(String),
}

impl PeerError {
    /// The same error, for another of the calls that waited for one dial.
    pub(crate) fn duplicate(&self) -> Self {
        let copy = |error: &io::Error| io::Error::new(error.kind(), error.to_string());
        match self {
            Self::Unreachable(error) => Self::Unreachable(copy(error)),
            Self::Broken(error) => Self::Broken(copy(error)),
            Self::TimedOut => Self::TimedOut,
            Self::NotServing(call) => Self::NotServing(call),
            Self::Misdirected => Self::Misdirected,
            Self::Refused(why) => Self::Refused(why.clone()),
        }
    }
}
