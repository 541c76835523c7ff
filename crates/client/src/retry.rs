//! Tries a call on one node after another until one gives a final answer.
//!
//! No request has a time limit, since an upload or a query may rightly take hours. Instead a node that
//! is silent is asked whether it is alive, and given up on only if it does not say so. If another node does
//! say so meanwhile, the silent one is waited for only as long as the request has already taken.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::select_ok;
use reqwest::header::{CONTENT_TYPE, LOCATION, RETRY_AFTER};
use reqwest::{Method, RequestBuilder, Response};
use tessera_api::Problem;
use tokio::time::sleep;

use crate::error::root_cause;
use crate::{Client, Error};

/// For a cluster that has never answered, which is more likely a wrong URL than an outage.
const FIRST_CONTACT_PATIENCE: Duration = Duration::from_secs(10);
/// The wait after no node could be reached.
const PAUSE: Duration = Duration::from_millis(250);
/// The wait doubles up to this whenever much of a body has been sent in vain.
const REST_MAX: Duration = Duration::from_secs(30);
/// A request that kills the node that takes it must not be carried to all. One death is more likely chance.
const DEATHS_MAX: usize = 2;

const OTHERS_PROBED: usize = 2;
/// A node is left early only if it takes this many times as long as another to say that it is alive.
const OUTRUN_BY: u32 = 8;

/// When a silent node may be left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Leaving {
    /// As soon as another is seen to be much quicker.
    Early,
    /// Only after its full time: the request cannot be repeated elsewhere, or must first have stopped being sent.
    Late,
}

impl Leaving {
    pub(crate) fn of(method: &Method, path: &[&str]) -> Self {
        if crate::may_come_late(method, path) { Self::Early } else { Self::Late }
    }
}

/// Why one try failed.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    /// Another node, or the same one a little later, may do better.
    #[error("{0}")]
    Passing(String),
    /// The connection broke while the node had what the request brought, such as a query or a batch.
    #[error("{0}")]
    Broken(String),
    /// The node has asked for the request to come again after a `pause`. It `is_dear` if much of its body had been sent.
    #[error("{cause}")]
    Deferred { cause: String, pause: Duration, is_dear: bool },
    #[error(transparent)]
    Final(Error),
}

impl Failure {
    fn passing(cause: impl Into<String>) -> Self {
        Self::Passing(cause.into())
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        let cause = root_cause(&error);
        if error.is_builder() { Self::Final(Error::Settings(cause)) } else { Self::passing(cause) }
    }
}

impl Client {
    /// Gives `attempt` each node in turn, from `first` on, and pauses whenever all of them have failed.
    pub(crate) fn retrying<T>(
        &self,
        first: usize,
        mut attempt: impl FnMut(usize) -> Result<T, Failure>,
    ) -> Result<T, Error> {
        let (mut waited, mut longest_pause, mut node) = (Duration::ZERO, Duration::ZERO, first);
        let (mut dead, mut next_rest) = (Vec::new(), Duration::ZERO);
        loop {
            let (started, mut rest) = (Instant::now(), Duration::ZERO);
            let (cause, pause) = match attempt(node) {
                Ok(answer) => return Ok(answer),
                Err(Failure::Final(error)) => return Err(error),
                Err(Failure::Passing(cause)) => (format!("{}: {cause}", self.name(node)), PAUSE),
                Err(Failure::Deferred { cause, pause, is_dear }) => {
                    // Another node may well take it. If that refuses too, the cause is probably the cluster's.
                    if is_dear {
                        (rest, next_rest) = (next_rest, (2 * next_rest).clamp(2 * PAUSE, REST_MAX));
                    }
                    (format!("{}: {cause}", self.name(node)), pause)
                }
                Err(Failure::Broken(cause)) => {
                    dead.extend(self.is_dead(node).then(|| self.name(node)));
                    // Others may have gone down with it.
                    self.last_answers.iter().for_each(|it| *it.lock() = None);
                    if dead.len() == DEATHS_MAX {
                        return Err(Error::NodesDied(dead.join(" and ")));
                    }
                    (format!("{}: {cause}", self.name(node)), PAUSE)
                }
            };
            self.avoid(node);
            // An upload that went well for an hour before it broke was not an hour of waiting.
            waited += started.elapsed().min(2 * self.settings.silence);
            longest_pause = longest_pause.max(pause);
            node = (node + 1) % self.nodes.len();
            if node == first {
                rest = rest.max(std::mem::take(&mut longest_pause));
            }
            waited += rest;
            if !rest.is_zero() && waited > self.patience() {
                return Err(Error::Unavailable { seconds: (waited - rest).as_secs(), cause });
            }
            (self.settings.on_retry)(&cause);
            std::thread::sleep(rest);
        }
    }

    fn is_dead(&self, node: usize) -> bool {
        self.runtime.block_on(self.probe(node)).is_err()
    }

    async fn probe(&self, node: usize) -> reqwest::Result<Response> {
        let response =
            self.request(node, Method::GET, &["healthz"]).timeout(self.settings.silence).send().await;
        *self.last_answers[node].lock() = response.is_ok().then(Instant::now);
        let response = response?;
        self.ever_answered.fetch_or(response.status().is_success(), Relaxed);
        Ok(response)
    }

    /// The outcome of `work`, unless `node` shows no sign of life first.
    pub(crate) async fn while_alive<T>(
        &self,
        node: usize,
        leaving: Leaving,
        work: impl Future<Output = T>,
    ) -> Result<T, Failure> {
        let (silence, started) = (self.settings.silence, Instant::now());
        let death = async {
            loop {
                sleep(started.elapsed().clamp(silence / 25, silence / 5)).await;
                let patience = started.elapsed().max(silence / 10);
                let is_silent = tokio::select! {
                    biased;
                    // A refused probe proves nothing: a node that is stopping still finishes what it has begun.
                    probe = self.probe(node) => probe.is_err_and(|error| error.is_timeout()),
                    true = self.is_outrun(node, patience), if leaving == Leaving::Early => true,
                };
                if is_silent {
                    return Failure::passing("it has stopped answering");
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => Ok(outcome),
            failure = death => Err(failure),
        }
    }

    /// Returns true once `node` has had its time, and several times as much as another node took. If all are slow, the link is to blame.
    async fn is_outrun(&self, node: usize, patience: Duration) -> bool {
        sleep(patience).await;
        let (others, asked) =
            ((1..self.nodes.len()).map(|step| (node + step) % self.nodes.len()), Instant::now());
        let probes = Vec::from_iter(others.take(OTHERS_PROBED).map(|other| Box::pin(self.probe(other))));
        let has_answered = !probes.is_empty() && select_ok(probes).await.is_ok();
        sleep((OUTRUN_BY * asked.elapsed()).saturating_sub(patience)).await;
        has_answered
    }

    /// Sends `request`, and gives the response only if it says success.
    pub(crate) async fn send(&self, node: usize, request: RequestBuilder) -> Result<Response, Failure> {
        let (http, request) = request.build_split();
        let request = request?;
        let has_body = request.body().is_some();
        // Behind a TCP proxy, a node that was down already breaks the connection too.
        if has_body && self.last_answers[node].lock().is_none_or(|it| it.elapsed() > self.settings.silence) {
            match self.probe(node).await {
                Ok(answer) => drop(answer.bytes().await?),
                Err(error) if error.is_redirect() => {}
                Err(error) => return Err(error.into()),
            }
        }
        let response = http.execute(request).await.map_err(|error| {
            let is_broken = has_body && !error.is_connect() && !error.is_timeout() && !error.is_builder();
            if is_broken { Failure::Broken(root_cause(&error)) } else { error.into() }
        })?;
        self.ever_answered.store(true, Relaxed);
        *self.last_answers[node].lock() = Some(Instant::now());
        let status = response.status();
        let header = |name| response.headers().get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
        let foreign = |what: String| Err(Failure::Final(Error::Foreign(what)));
        if status.is_redirection() {
            return foreign(format!("it is a redirect to {} (HTTP {})", header(LOCATION), status.as_u16()));
        }
        if status.is_success() {
            return if header(CONTENT_TYPE).starts_with("text/html") {
                foreign("it is a web page".into())
            } else {
                Ok(response)
            };
        }
        let seconds = response.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        let plain = |_| Problem { detail: status.to_string(), ..Problem::default() };
        let problem = serde_json::from_slice(&response.bytes().await?).unwrap_or_else(plain);
        // Callers take this status to say that something is not in the cluster.
        if status == 404 && problem.status != 404 {
            return foreign(status.to_string());
        }
        let problem = Problem { status: status.as_u16(), ..problem };
        Err(match problem.status {
            // 502 and 504 are how a load balancer says that its node failed.
            502..=504 => {
                let pause = seconds.map_or(PAUSE, |seconds: u16| Duration::from_secs(seconds.into()));
                Failure::Deferred { cause: problem.detail, pause: pause.max(PAUSE), is_dear: false }
            }
            _ => Failure::Final(Error::Refused(problem)),
        })
    }

    pub(crate) fn name(&self, node: usize) -> String {
        self.nodes[node].origin().ascii_serialization()
    }

    fn patience(&self) -> Duration {
        let patience = self.settings.patience;
        if self.ever_answered.load(Relaxed) { patience } else { patience.min(FIRST_CONTACT_PATIENCE) }
    }
}
