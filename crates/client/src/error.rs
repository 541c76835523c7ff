//! Why a call failed, once retrying is over.

use tessera_api::Problem;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The client cannot be set up as asked.
    #[error("{0}")]
    Settings(String),
    /// The cluster said no, and would say so again.
    #[error("{}", with_status(.0))]
    Refused(Problem),
    /// No node gave an answer in time. The request may have taken effect; repeating it is safe.
    #[error("gave up after {seconds} s: {cause}. Check that the cluster is up; trying again is safe")]
    Unavailable {
        /// How long it was tried.
        seconds: u64,
        /// What went wrong last.
        cause: String,
    },
    /// These nodes died while they had the request. It may have taken effect.
    #[error(
        "{0} died while working on this request, so no other node got it. See their logs before trying again"
    )]
    NodesDied(String),
    /// The answer is not one of this API.
    #[error("unexpected answer; is that a tessera node? {0}")]
    Unexpected(#[from] serde_json::Error),
    /// A proxy has answered in the place of a node.
    #[error("the answer is not tessera's: {0}. Check the URL, and any proxy before it")]
    Foreign(String),
    /// Something failed on this side, such as reading what was to be uploaded.
    #[error(transparent)]
    Local(#[from] std::io::Error),
}

impl Error {
    /// The HTTP status of a refusal.
    pub fn status(&self) -> Option<u16> {
        if let Self::Refused(problem) = self { Some(problem.status) } else { None }
    }

    /// Whether the caller must mend what it sent.
    pub fn is_bad_input(&self) -> bool {
        matches!(self, Self::Settings(_)) || matches!(self.status(), Some(400 | 404..=406 | 409 | 413..=422))
    }
}

/// The status goes after the first line, since the others may quote a query and point into it.
fn with_status(Problem { detail, status, .. }: &Problem) -> String {
    let (first, rest) = detail.split_at(detail.find('\n').unwrap_or(detail.len()));
    format!("{first} (HTTP {status}){rest}")
}

/// The root cause, which the HTTP library's own message leaves out.
pub(crate) fn root_cause(error: &dyn std::error::Error) -> String {
    error.source().map_or_else(|| error.to_string(), root_cause)
}
