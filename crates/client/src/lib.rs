//! A blocking client of the HTTP API that retries, and moves on from a node that fails.
//!
//! Every request that it makes is safe to repeat. A call returns the cluster's answer or refusal, or fails
//! because no node answered in time. An upload or a download that breaks off is never taken for a complete one.

mod calls;
mod drafts;
mod error;
mod flight;
mod free_node;
mod retry;
mod stream;
mod upload;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

pub use calls::{Form, PlanDetail, Query, Update};
pub use error::Error;
pub use flight::Flight;
use parking_lot::Mutex;
use reqwest::redirect::Policy;
use reqwest::{Certificate, RequestBuilder};
pub use reqwest::{Method, Url};
pub use stream::{Stream, marks_its_end};
use tokio::runtime::Runtime;
pub use upload::{Saved, Target, ZSTD_LEVEL};

/// How to reach a cluster.
#[derive(Clone)]
pub struct Settings {
    /// Some of its nodes, as `http://HOST:PORT`, `https://HOST:PORT` or `HOST:PORT`.
    pub urls: Vec<String>,
    /// The bearer token, if the cluster has a secret.
    pub token: Option<String>,
    /// Certificates to trust instead of the system's, in PEM.
    pub authorities: Option<Vec<u8>>,
    /// Whether uploads and long answers are compressed. By default they are, unless the cluster is on this machine.
    pub compress: Option<bool>,
    /// The draft that changes go to, and that reads see.
    pub draft: Option<String>,
    /// The dataset that reads see, in the place of all graphs. Writes may change only its graphs.
    pub dataset: Option<String>,
    /// Why its edits are made.
    pub reason: Option<String>,
    /// How long one call goes on retrying.
    pub patience: Duration,
    /// How long a node has to say that it is alive. It is asked once it has been silent for a fifth of this.
    pub silence: Duration,
    /// Is told why a call has to be tried again.
    pub on_retry: Arc<dyn Fn(&str) + Send + Sync>,
}

impl Settings {
    /// The usual settings for the nodes at `urls`.
    pub fn new(urls: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            urls: urls.into_iter().map(Into::into).collect(),
            token: None,
            authorities: None,
            compress: None,
            draft: None,
            dataset: None,
            reason: None,
            patience: Duration::from_secs(300),
            silence: Duration::from_secs(5),
            on_retry: Arc::new(|_| {}),
        }
    }
}

/// A connection to a cluster, for any number of threads. It blocks, so async code must not call it.
pub struct Client {
    settings: Settings,
    nodes: Vec<Url>,
    /// The node to ask first. It changes when that node fails.
    preferred: AtomicUsize,
    /// The node whose turn it is to get an upload.
    next_upload: AtomicUsize,
    ever_answered: AtomicBool,
    /// When each node last answered, unless it has since been found dead.
    last_answers: Vec<Mutex<Option<Instant>>>,
    /// Keeps a try that a proxy delivers late out of the next draft, once its own has been discarded.
    request_number: u64,
    http: reqwest::Client,
    /// For requests that are not safe to arrive late. The kernel stops sending one before the client turns to another node.
    http_in_time: reqwest::Client,
    runtime: Arc<Runtime>,
}

impl Client {
    /// Checks the settings. Nothing is sent yet.
    pub fn new(settings: Settings) -> Result<Self, Error> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        Self::on(Arc::new(runtime), settings, 0)
    }

    /// A client like this one with connections of its own, as another user would have. Successive `number`s
    /// prefer successive nodes.
    pub fn another_connection(&self, number: usize) -> Result<Self, Error> {
        Self::on(self.runtime.clone(), self.settings.clone(), number % self.nodes.len())
    }

    /// The draft that it works in.
    pub fn draft(&self) -> Option<&str> {
        self.settings.draft.as_deref()
    }

    /// A client like this one that works in a draft.
    pub fn in_draft(&self, name: &str) -> Result<Self, Error> {
        let settings = Settings { draft: Some(name.to_owned()), ..self.settings.clone() };
        Self::on(self.runtime.clone(), settings, self.preferred.load(Relaxed))
    }

    /// The dataset that it reads.
    pub fn dataset(&self) -> Option<&str> {
        self.settings.dataset.as_deref()
    }

    /// This client, working in a dataset if one is named.
    #[must_use]
    pub fn in_dataset(mut self, name: Option<&str>) -> Self {
        self.settings.dataset = name.map(str::to_owned);
        self
    }

    /// This client, giving a reason for its edits if there is one.
    #[must_use]
    pub fn with_reason(mut self, reason: Option<String>) -> Self {
        self.settings.reason = reason;
        self
    }

    fn on(runtime: Arc<Runtime>, settings: Settings, preferred: usize) -> Result<Self, Error> {
        // Whoever has asked for TLS in any way must not have a token sent in plain, for want of a scheme.
        let is_https = |url: &String| url.trim().to_ascii_lowercase().starts_with("https://");
        let wants_tls = settings.authorities.is_some() || settings.urls.iter().any(is_https);
        let scheme = if wants_tls { "https" } else { "http" };
        let nodes = settings.urls.iter().map(|url| parse_url(url, scheme)).collect::<Result<Vec<_>, _>>()?;
        if nodes.is_empty() {
            return Err(Error::Settings("no node's URL was given".into()));
        }
        let unusable = |error: reqwest::Error| Error::Settings(error::root_cause(&error));
        // This fails only if the process has chosen a provider already.
        #[allow(deprecated, reason = "the post-quantum provider needs more than Rust to build")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let connections = |is_in_time: bool| {
            let mut http = reqwest::Client::builder()
                .user_agent(concat!("tessera/", env!("CARGO_PKG_VERSION")))
                .no_proxy()
                .redirect(redirects())
                .connect_timeout(settings.silence);
            if let Some(pem) = &settings.authorities {
                http = http.tls_certs_only(Certificate::from_pem_bundle(pem).map_err(unusable)?);
            } else if nodes.iter().all(|url| url.scheme() == "http") {
                // The system's certificates take time to read, and a small machine may have none.
                http = http.tls_certs_only([]);
            }
            #[cfg(target_os = "linux")]
            if is_in_time {
                http = http.tcp_user_timeout(settings.silence);
            }
            // Nodes close idle connections after 30 s.
            http.pool_idle_timeout(Duration::from_secs(15)).build().map_err(unusable)
        };
        let (http, http_in_time) = (connections(false)?, connections(true)?);
        Ok(Self {
            request_number: fastrand::u64(..),
            last_answers: nodes.iter().map(|_| Mutex::default()).collect(),
            settings,
            nodes,
            preferred: AtomicUsize::new(preferred),
            next_upload: AtomicUsize::new(0),
            ever_answered: AtomicBool::new(false),
            http,
            http_in_time,
            runtime,
        })
    }

    fn request(&self, node: usize, method: Method, path: &[&str]) -> RequestBuilder {
        let mut url = self.nodes[node].clone();
        let takes_a_dataset = match path {
            ["sparql" | "store" | "explain" | "graphs" | "prefixes" | "validation" | "versions", ..] => true,
            ["batches", _] => !method.is_safe(),
            _ => false,
        };
        let dataset =
            self.dataset().filter(|_| takes_a_dataset).into_iter().flat_map(|name| ["datasets", name]);
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(dataset).extend(path);
        let takes_a_draft = match path {
            ["batches" | "corrections", ..] | ["admin", "rules" | "mentions"] | ["versions", _, _] => true,
            ["explain" | "graphs" | "holdings" | "prefixes" | "runs" | "sources" | "validation"] => true,
            // `version_at` asks by GET, about the live versions.
            ["sparql"] => method == Method::POST,
            _ => false,
        };
        if let Some(draft) = self.draft().filter(|_| takes_a_draft) {
            url.query_pairs_mut().append_pair("draft", draft);
        }
        let mut request =
            if may_come_late(&method, path) { &self.http } else { &self.http_in_time }.request(method, url);
        if self.draft().is_some() || matches!(path, ["batches", _]) {
            request = request.header(tessera_api::REQUEST_HEADER, self.request_number);
        }
        if let Some(reason) = &self.settings.reason {
            let encoded = percent_encoding::utf8_percent_encode(reason, percent_encoding::NON_ALPHANUMERIC);
            request = request.header(tessera_api::REASON_HEADER, encoded.to_string());
        }
        match &self.settings.token {
            Some(token) => request.bearer_auth(token.trim()),
            None => request,
        }
    }

    fn compresses(&self) -> bool {
        let is_local = |host: &str| matches!(host, "localhost" | "[::1]") || host.starts_with("127.");
        let is_remote = || !self.nodes.iter().all(|url| url.host_str().is_some_and(is_local));
        self.settings.compress.unwrap_or_else(is_remote)
    }

    fn avoid(&self, node: usize) {
        let _ = self.preferred.compare_exchange(node, (node + 1) % self.nodes.len(), Relaxed, Relaxed);
    }
}

/// Only 307 and 308 are followed. After the others a POST would be repeated as a GET without its body, which asks something else.
fn redirects() -> Policy {
    Policy::custom(|attempt| match attempt.status().as_u16() {
        307 | 308 => Policy::default().redirect(attempt),
        _ => attempt.stop(),
    })
}

/// An upload or update names its batch, so it may come late, and a node may well keep it waiting.
fn may_come_late(method: &Method, path: &[&str]) -> bool {
    match path {
        ["admin", "restore", _, _] => true,
        ["admin" | "runs" | "drafts", ..] => method.is_safe(),
        _ => method != Method::DELETE,
    }
}

fn parse_url(text: &str, default_scheme: &str) -> Result<Url, Error> {
    let text = text.trim();
    let url = if text.contains("://") {
        Url::parse(text)
    } else {
        Url::parse(&format!("{default_scheme}://{text}"))
    };
    let url = url.ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| Error::Settings(format!("{text:?} is not a URL such as http://HOST:PORT")))
}
