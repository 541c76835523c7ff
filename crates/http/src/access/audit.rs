//! The log of who changed, copied or read what.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::http::{Method, StatusCode, Uri};
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tessera_api::VERSION_HEADER;
use tessera_read::Output;

use crate::Role;
use crate::in_dataset::InDataset;

/// Any other may hold a token, or data, which a purge could not take out of a log.
const LOGGED_PARAMETERS: [&str; 10] =
    ["default", "draft", "force", "form", "graph", "rebuild", "replace", "since", "version", "wait"];

/// What is known of one request. If that may have changed or read data, it is logged when it ends, however it does.
pub(crate) struct AuditEntry {
    name: Option<String>,
    pub(super) address: IpAddr,
    method: Method,
    uri: Uri,
    /// Unset if the token is revoked, or has no grant.
    pub(super) role: OnceLock<Role>,
    pub(super) dataset: OnceLock<String>,
    pub(super) change: OnceLock<String>,
    /// Whether it has shown itself to be a SPARQL update, however badly formed.
    is_update: AtomicBool,
    /// The SHA-256 of the query, or of the triple that is to be explained.
    question: OnceLock<String>,
    /// Counts the rows of the answer as they are made.
    rows: Mutex<Option<Arc<AtomicU64>>>,
    /// With the version that answered. Unset if the client left before, in which case a change may yet have been made.
    status: OnceLock<(StatusCode, Option<u64>)>,
}

impl AuditEntry {
    pub(super) fn new(head: &Parts, name: Option<String>, address: IpAddr) -> Arc<Self> {
        let (method, uri) = (head.method.clone(), head.uri.clone());
        let media_type = head.headers.get(CONTENT_TYPE).map(|it| it.as_bytes().to_ascii_lowercase());
        let is_update =
            String::from_utf8_lossy(&media_type.unwrap_or_default()).contains("sparql-update").into();
        let (role, change, question, rows, status) = Default::default();
        let dataset = InDataset::of(&head.extensions).map(|name| name.to_owned().into()).unwrap_or_default();
        let entry =
            Self { name, dataset, address, method, uri, role, change, is_update, question, rows, status };
        entry.note_parameters(entry.uri.query().unwrap_or_default().as_bytes());
        Arc::new(entry)
    }

    /// Looks for an update among those of a URL or a form.
    pub fn note_parameters(&self, encoded: &[u8]) {
        self.is_update.fetch_or(form_urlencoded::parse(encoded).any(|(name, _)| name == "update"), Relaxed);
    }

    pub fn note_question(&self, text: &str) {
        self.question.get_or_init(|| hex::encode(Sha256::digest(text)));
    }

    /// Has the line wait for the end of `output`, whose maker counts its `rows`.
    pub fn until_sent(self: &Arc<Self>, output: Output, rows: Arc<AtomicU64>) -> Output {
        *self.rows.lock() = Some(rows);
        let entry = self.clone();
        inspect(output, move |_| {
            let _until_sent = &entry;
        })
    }

    /// The same for an output in which each line is a row.
    pub fn counting_lines(self: &Arc<Self>, output: Output) -> Output {
        let rows = Arc::<AtomicU64>::default();
        inspect(self.until_sent(output, rows.clone()), move |piece| {
            rows.fetch_add(memchr::memchr_iter(b'\n', piece).count() as u64, Relaxed);
        })
    }

    pub(super) fn answered(&self, response: &Response) {
        let version = response.headers().get(VERSION_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        self.status.get_or_init(|| (response.status(), version));
    }

    /// For an answer that is streamed, since its node may not live to see its end.
    pub(super) fn log_beginning(&self, response: &Response) {
        self.answered(response);
        self.log("is being sent", None);
    }

    /// Whether nothing is lost if the request is broken off.
    pub fn only_reads(&self) -> bool {
        let path = Vec::from_iter(self.uri.path().split('/').skip(1));
        !self.is_change() || matches!(path[..], ["admin", "mentions"] | ["versions", _, "verify"])
    }

    /// Whether the request is to change anything, as far as it has been read.
    pub(super) fn is_change(&self) -> bool {
        match self.uri.path() {
            "/sparql" => self.is_update.load(Relaxed) || self.change.get().is_some(),
            "/validation" => false,
            _ => !self.method.is_safe(),
        }
    }
}

fn inspect(output: Output, see: impl Fn(&Bytes) + Send + 'static) -> Output {
    match output {
        Output::Whole(bytes) => {
            see(&bytes);
            Output::Whole(bytes)
        }
        Output::Streamed(pieces) => Output::Streamed(pieces.inspect_ok(see).boxed()),
    }
}

impl Drop for AuditEntry {
    fn drop(&mut self) {
        let rows = self.rows.get_mut().take().map(|it| it.load(Relaxed));
        self.log("asked for", rows);
    }
}

impl AuditEntry {
    fn log(&self, verb: &str, rows: Option<u64>) {
        let (path, (status, version)) = (self.uri.path(), self.status.get().copied().unzip());
        let wanted = match Vec::from_iter(path.split('/').skip(1))[..] {
            _ if self.is_change() => "a change",
            ["sparql"] if self.question.get().is_some() => "a query",
            ["explain"] => "a proof",
            ["validation"] => "a validation",
            ["graphs"] => "the list of graphs",
            ["admin", "backup", ..] => "a backup",
            ["store"] | ["batches", _, "content"] | ["versions", _, _] => "an export",
            // The request that the turn is for follows, and is logged.
            ["admin", "turn"] => return,
            _ if matches!(status, Some(StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)) => {
                "what it may not have"
            }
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
            role = self.role.get().map(|role| format!("{role:?}").to_lowercase()),
            from = %self.address,
            method = %self.method,
            uri,
            change = self.change.get(),
            status = status.map(|it| it.as_u16()),
            dataset = self.dataset.get(),
            version = version.flatten(),
            query_sha256 = self.question.get(),
            rows = rows.filter(|_| status == Some(StatusCode::OK)),
            "{verb} {wanted}"
        );
    }
}
