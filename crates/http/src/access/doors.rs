//! What each route asks of a caller. It goes by the path and the method alone, and a route that is not listed here is closed to
//! confined tokens. So a new route cannot be left open by mistake.

use axum::http::Method;
use axum::http::request::Parts;

use super::rights::{Reach, Role};
use crate::Problem;
use crate::in_dataset::InDataset;

/// What one request asks of its caller.
pub(super) struct Door {
    role: Role,
    shows: Shows,
    pub leads_to_drafts: bool,
    /// The one in its path.
    dataset: Option<String>,
}

/// What a route shows. Any but an unlisted one keeps its changes within the caller's [`Reach`].
#[derive(Clone, Copy, PartialEq)]
enum Shows {
    Unlisted,
    /// Something of all graphs.
    Everything,
    /// The request's dataset if it has one, and otherwise all graphs.
    Dataset,
    /// Only what the caller may know. The route sees to that.
    Own,
}

impl Door {
    /// `None` if the route needs no token. An update at `/sparql` shows only in its body, so every write that may come that way
    /// checks the role again.
    pub fn of(head: &Parts) -> Option<Self> {
        let (method, path) = (&head.method, head.uri.path());
        let parts = Vec::from_iter(path.split('/').skip(1));
        let role = match parts[..] {
            ["healthz" | "readyz" | "" | "openapi.yaml" | "login"] | ["console", _, ..] => return None,
            ["admin", _, ..] => Role::Admin,
            ["corrections" | "drafts" | "holdings", ..] | ["uploads", "helper"] => Role::Write,
            ["sparql"] | ["queries", _] => Role::Read,
            _ if method.is_safe() => Role::Read,
            _ => Role::Write,
        };
        let shows = match (if method == Method::HEAD { "GET" } else { method.as_str() }, &parts[..]) {
            (
                "GET",
                ["whoami" | "status" | "queries" | "batches" | "holdings" | "sources" | "parts"]
                | ["runs", _],
            )
            | ("GET", ["batches", _, "withdrawal" | "content" | "undone-by"])
            | ("GET" | "PUT" | "DELETE", ["batches", _])
            | ("PUT" | "POST" | "DELETE", ["store"])
            | ("GET", ["corrections"])
            | ("DELETE", ["corrections", _])
            | ("POST", ["runs"])
            | ("DELETE", ["queries", _])
            | ("GET", ["obo-iris"]) => Shows::Own,
            (
                "GET",
                ["store" | "prefixes" | "graphs" | "explain"]
                | ["versions", _]
                | ["versions", _, "triples" | "changes" | "report"],
            )
            | ("POST", ["versions", _, "verify"])
            | ("GET" | "POST", ["sparql" | "validation"]) => Shows::Dataset,
            (
                "GET",
                ["metrics" | "tags" | "lost-tags" | "redacted-tags" | "drafts"] | ["uploads", "helper"],
            )
            | ("GET" | "PUT" | "DELETE", ["drafts", _])
            | ("POST" | "DELETE", ["drafts", _, "publish"]) => Shows::Everything,
            _ => Shows::Unlisted,
        };
        let leads_to_drafts = parts.first() == Some(&"drafts");
        Some(Self {
            role,
            shows,
            leads_to_drafts,
            dataset: InDataset::of(&head.extensions).map(str::to_owned),
        })
    }

    /// Gives the dataset that the request is to read, if any.
    pub fn admit(&self, reach: &Reach) -> Result<Option<String>, Problem> {
        reach.role.require(self.role)?;
        if self.shows == Shows::Unlisted || (self.shows == Shows::Everything && reach.datasets.is_some()) {
            reach.require_unconfined("this request")?;
        }
        let Some(own) = &reach.datasets else { return Ok(self.dataset.clone()) };
        match self.dataset.as_ref().or(own.first().filter(|_| own.len() == 1)) {
            Some(name) if own.contains(name) => Ok(Some(name.clone())),
            None if self.shows == Shows::Own => Ok(None),
            _ => Err(Problem::forbidden(format!(
                "name a dataset that this token may read, with --dataset NAME or with /datasets/NAME before the path: {}",
                Vec::from_iter(own.clone()).join(", ")
            ))),
        }
    }
}
