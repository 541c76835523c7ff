//! Asks other endpoints on behalf of a query's `SERVICE`, since its sandbox has no sockets.
//!
//! Every URL is checked before it is used, those of redirects included. A request is made from nothing but the endpoint and
//! the query, so it cannot carry a client's token. The node holds one piece of the answer at a time, and only the sandbox parses it.

use std::pin::pin;
use std::sync::OnceLock;
use std::time::Duration;

use reqwest::header::{ACCEPT, AsHeaderName, CONTENT_TYPE, LOCATION};
use reqwest::redirect::Policy;
use reqwest::{Client, Response, StatusCode, Url};
use tessera_node::AllowedService;
use tessera_query::{AnswerHead, Error, ServiceCall};
use tokio::runtime::Handle;
use tokio::time::timeout;

const REDIRECTS_MAX: usize = 5;
const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const RESULTS: &str = "application/sparql-results+json, application/sparql-results+xml;q=0.9";

/// The endpoints that this node may ask.
pub(super) struct Services {
    allowed: Vec<AllowedService>,
    /// Made when it is first needed, as the system's certificates take time to read.
    client: OnceLock<Client>,
}

impl Services {
    pub fn new(allowed: &[AllowedService]) -> Self {
        Self { allowed: allowed.to_vec(), client: OnceLock::new() }
    }

    /// Blocks, but asks `proceed` often. The outer error is that of `proceed`, and the inner one is for the query to handle.
    pub fn answer(
        &self,
        call: ServiceCall,
        open: &mut Option<Response>,
        proceed: impl Fn() -> Result<(), Error>,
    ) -> Result<Result<Vec<u8>, Error>, Error> {
        let mut work = pin!(async {
            match call {
                ServiceCall::Check(endpoint) => self.check(&endpoint).map(|_| Vec::new()),
                ServiceCall::Send { endpoint, query } => {
                    let failure = |why| Error::Service(format!("the service <{endpoint}> {why}"));
                    let response = self.send(self.check(&endpoint)?, &query).await.map_err(failure)?;
                    Ok(answer_head(open.insert(response)).map_err(failure)?.to_bytes())
                }
                ServiceCall::Read => {
                    let response = open.as_mut().expect("a query was sent");
                    next_piece(response).await.map_err(|error| Error::Service(root_cause(&error)))
                }
            }
        });
        loop {
            match Handle::current().block_on(async { timeout(LOOK_EVERY, &mut work).await }) {
                Ok(reply) => return Ok(reply),
                Err(_) => proceed()?,
            }
        }
    }

    fn is_allowed(&self, url: &Url) -> bool {
        self.allowed.iter().any(|allowed| allowed.covers(url))
    }

    fn check(&self, endpoint: &str) -> Result<Url, Error> {
        Url::parse(endpoint).ok().filter(|url| self.is_allowed(url)).ok_or_else(|| {
            Error::BadQuery(format!(
                "SERVICE <{endpoint}> is not allowed: an operator can allow an endpoint with `tessera node --allow-service URL`"
            ))
        })
    }

    async fn send(&self, mut url: Url, query: &str) -> Result<Response, String> {
        let unreachable = |error| format!("cannot be reached: {}", root_cause(&error));
        let (client, mut is_posted) = (self.client().map_err(unreachable)?, true);
        for _ in 0..=REDIRECTS_MAX {
            let request =
                if is_posted { client.post(url).form(&[("query", query)]) } else { client.get(url) };
            let mut response = request.header(ACCEPT, RESULTS).send().await.map_err(unreachable)?;
            let status = response.status();
            if status.is_success() {
                return Ok(response);
            }
            if !status.is_redirection() {
                let reason = next_piece(&mut response).await.unwrap_or_default();
                return Err(format!("answered {status}: {:.500}", String::from_utf8_lossy(&reason)));
            }
            let location = header(&response, LOCATION);
            let target = response.url().join(location).ok().filter(|target| self.is_allowed(target));
            url = target.ok_or_else(|| format!("redirects to <{location:.500}>, which is not allowed"))?;
            // Any other status says that the endpoint has moved, and a query must then move with it.
            is_posted &= status != StatusCode::SEE_OTHER;
        }
        Err("redirects too often".into())
    }

    fn client(&self) -> Result<&Client, reqwest::Error> {
        if let Some(client) = self.client.get() {
            return Ok(client);
        }
        // This fails only if the process has chosen a provider already.
        drop(rustls::crypto::CryptoProvider::clone(&tessera_peer::crypto_provider()).install_default());
        let mut builder =
            Client::builder().redirect(Policy::none()).no_proxy().connect_timeout(CONNECT_TIME_MAX);
        if self.allowed.iter().all(|allowed| allowed.to_string().starts_with("http:")) {
            builder = builder.tls_certs_only([]);
        }
        let client = builder.user_agent(concat!("tessera/", env!("CARGO_PKG_VERSION"))).build()?;
        Ok(self.client.get_or_init(|| client))
    }
}

/// Virtuoso answers with success and what it has so far when it meets a limit, and says so only in these headers.
fn answer_head(response: &Response) -> Result<AnswerHead, String> {
    if response.status() == StatusCode::PARTIAL_CONTENT || header(response, "x-sql-state") == "S1TAT" {
        let reason = header(response, "x-sql-message");
        return Err(format!("ran out of time, and gave only a part of its answer. {reason:.100}"));
    }
    let cap = response.headers().get("x-sparql-maxrows");
    let rows_max = cap.map(|cap| cap.to_str().ok().and_then(|it| it.parse().ok()).unwrap_or(0));
    Ok(AnswerHead { media_type: header(response, CONTENT_TYPE).into(), rows_max })
}

fn header(response: &Response, name: impl AsHeaderName) -> &str {
    response.headers().get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

/// Empty only at the end.
async fn next_piece(response: &mut Response) -> Result<Vec<u8>, reqwest::Error> {
    loop {
        match response.chunk().await? {
            Some(piece) if piece.is_empty() => {}
            piece => return Ok(piece.unwrap_or_default().into()),
        }
    }
}

fn root_cause(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |cause| cause.source());
    causes.last().map(ToString::to_string).unwrap_or_default()
}
