//! Who sent a request, and the log of who changed what.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use axum::extract::Request;
use axum::http::{Method, StatusCode, Uri};

use super::Role;

/// The sender of one request. If that may have changed something, it is logged when it ends, however it does.
pub(crate) struct Caller {
    pub role: Role,
    name: Option<String>,
    address: IpAddr,
    method: Method,
    uri: Uri,
    change: OnceLock<String>,
    /// Unset if the client left without an answer, in which case the change may yet have been made.
    status: OnceLock<StatusCode>,
}

impl Caller {
    pub(super) fn new(request: &Request, role: Role, name: Option<String>, address: IpAddr) -> Arc<Self> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        Arc::new(Self { role, name, address, method, uri, change: OnceLock::new(), status: OnceLock::new() })
    }

    /// As a batch records it.
    pub fn sender(&self) -> String {
        self.name.as_ref().map_or(self.address.to_string(), |name| format!("{name} at {}", self.address))
    }

    /// Says what the request changes, where its method and URI do not.
    pub fn changes(&self, what: String) {
        self.change.get_or_init(|| what);
    }

    pub(super) fn answered(&self, status: StatusCode) {
        self.status.get_or_init(|| status);
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        let is_sparql = self.uri.path() == "/sparql";
        if self.method.is_safe() || (is_sparql && self.change.get().is_none()) {
            return;
        }
        // The text of an update is data, which a purge could not take out of a log.
        // Parameters that were not understood may be anything, such as a token.
        let hides_query = is_sparql || self.status.get() == Some(&StatusCode::BAD_REQUEST);
        let uri = if hides_query { self.uri.path().to_owned() } else { self.uri.to_string() };
        tracing::info!(
            target: "tessera::audit",
            who = self.name,
            role = format!("{:?}", self.role).to_lowercase(),
            from = %self.address,
            method = %self.method,
            uri,
            change = self.change.get(),
            status = self.status.get().map(StatusCode::as_u16),
            "asked for a change"
        );
    }
}
