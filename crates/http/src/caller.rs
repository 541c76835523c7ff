//! Who sent a request, and the log of who changed or copied what.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, Uri};
use tessera_read::Principal;

use crate::Role;

/// Any other may hold a token, or data, which a purge could not take out of a log.
const LOGGED_PARAMETERS: [&str; 10] =
    ["default", "draft", "force", "form", "graph", "rebuild", "replace", "since", "version", "wait"];

/// The sender of one request. If that may have changed something, or is an export or a backup, it is logged when it
/// ends, however it does.
pub(crate) struct Caller {
    pub role: Role,
    /// That in the token.
    pub name: Option<String>,
    address: IpAddr,
    method: Method,
    uri: Uri,
    change: OnceLock<String>,
    /// Whether it has shown itself to be a SPARQL update, however badly formed.
    is_update: AtomicBool,
    /// Unset if the client left without an answer, in which case the change may yet have been made.
    status: OnceLock<StatusCode>,
}

impl Caller {
    pub(crate) fn new(request: &Request, role: Role, name: Option<String>, address: IpAddr) -> Arc<Self> {
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let media_type = request.headers().get(CONTENT_TYPE).map(|it| it.as_bytes().to_ascii_lowercase());
        let is_update =
            String::from_utf8_lossy(&media_type.unwrap_or_default()).contains("sparql-update").into();
        let (change, status) = Default::default();
        let caller = Self { role, name, address, method, uri, change, is_update, status };
        caller.note_parameters(caller.uri.query().unwrap_or_default().as_bytes());
        Arc::new(caller)
    }

    /// Looks for an update among those of a URL or a form.
    pub fn note_parameters(&self, encoded: &[u8]) {
        self.is_update.fetch_or(form_urlencoded::parse(encoded).any(|(name, _)| name == "update"), Relaxed);
    }

    /// That of a request to any route that needs a role.
    pub fn of(head: &Parts) -> &Arc<Self> {
        head.extensions.get().expect("the guard has identified the caller")
    }

    /// As a batch records it.
    pub fn sender(&self) -> String {
        self.name.as_ref().map_or(self.address.to_string(), |name| format!("{name} at {}", self.address))
    }

    /// As the list of running queries knows it.
    pub fn principal(&self) -> Principal {
        Principal { description: self.sender(), name: self.name.clone(), is_admin: self.role == Role::Admin }
    }

    /// Says what the request changes, where its method and URI do not.
    pub fn changes(&self, what: String) {
        self.change.get_or_init(|| what);
    }

    pub(crate) fn answered(&self, status: StatusCode) {
        self.status.get_or_init(|| status);
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        let path = self.uri.path();
        let wanted = match path {
            "/sparql" if self.is_update.load(Relaxed) || self.change.get().is_some() => "a change",
            "/sparql" => return,
            _ if !self.method.is_safe() => "a change",
            _ if path.starts_with("/admin/backup") => "a backup",
            "/store" => "an export",
            _ if path.starts_with("/batches/") && path.ends_with("/content") => "an export",
            _ if path.starts_with("/versions/") && path.matches('/').count() > 2 => "an export",
            _ => return,
        };
        let logged = |pair: &str| {
            let (name, _) = form_urlencoded::parse(pair.as_bytes()).next()?;
            let value = pair.find('=').map_or("", |start| &pair[start..]);
            LOGGED_PARAMETERS.contains(&&*name).then(|| format!("{name}{value}"))
        };
        let query = Vec::from_iter(self.uri.query().unwrap_or_default().split('&').filter_map(logged));
        let uri = if query.is_empty() { path.to_owned() } else { format!("{path}?{}", query.join("&")) };
        tracing::info!(
            target: "tessera::audit",
            who = self.name,
            role = format!("{:?}", self.role).to_lowercase(),
            from = %self.address,
            method = %self.method,
            uri,
            change = self.change.get(),
            status = self.status.get().map(StatusCode::as_u16),
            "asked for {wanted}"
        );
    }
}
