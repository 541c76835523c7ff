//! The requests of the API, but for uploads.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use reqwest::header::{ACCEPT, ACCEPT_ENCODING, IF_MATCH};
use reqwest::{Method, RequestBuilder};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_api::{
    BATCH_HEADER, Batch, CANCELLATION_HEADER, Graphs, History, Init, ListedBatch, PatchForm, Restore, Run,
    RunStarted, RunState, Status, TURN_HEADER, TagsInPurge, Version, Withdrawal, Written,
};

use crate::retry::{Failure, Leaving};
use crate::{Client, Error, Stream};

/// How often a waiting client hears how far a run has come. It hears of the end at once.
const REPORT_INTERVAL: Duration = Duration::from_millis(500);

/// How a closure shows its cliques.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Form {
    /// Every fact about every member.
    #[default]
    Expanded,
    /// The facts about each clique's canonical member, and one line for each other member.
    Canonical,
}

/// Which numbers of solutions a plan is shown with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum PlanDetail {
    /// Those that the planner expects.
    #[serde(rename = "true")]
    Expected,
    /// Also those that are found when it is run.
    #[serde(rename = "analyze")]
    Found,
}

/// A SPARQL query and its parameters.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Query {
    /// The text.
    pub query: String,
    /// The version to ask, if not the latest.
    pub version: Option<u64>,
    /// `Some(false)` sees only asserted triples.
    pub infer: Option<bool>,
    /// The form to ask, if not the expanded one.
    #[serde(rename = "same-as")]
    pub same_as: Option<Form>,
    /// Asks for the plan instead of the answer.
    pub plan: Option<PlanDetail>,
    /// The time limit in seconds, if not the node's own.
    pub timeout: Option<u32>,
}

/// A SPARQL update and its parameters.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Update {
    /// The text.
    pub update: String,
    /// The id of its batch, which makes it safe to retry.
    #[serde(skip)]
    pub batch: String,
    /// It is refused if anything has changed since this version.
    #[serde(skip)]
    pub if_match: Option<u64>,
    /// `Some(false)` only saves it.
    pub wait: Option<bool>,
    /// `Some("unnamed")` has a `DELETE` that names no graph touch only the unnamed one.
    #[serde(rename = "default-graph")]
    pub default_graph: Option<&'static str>,
    /// `Some(false)` has its `WHERE` see only asserted triples.
    pub infer: Option<bool>,
    /// The form that its `WHERE` sees, if not the expanded one.
    #[serde(rename = "same-as")]
    pub same_as: Option<Form>,
    /// The time limit of its `WHERE` in seconds, if not the node's own.
    pub timeout: Option<u32>,
}

impl Client {
    /// Creates the cluster, waiting for its nodes to appear.
    pub fn init(&self, init: &Init) -> Result<Status, Error> {
        self.call(Method::POST, &["admin", "init"], |request| request.json(init))
    }

    /// The state of the cluster.
    pub fn status(&self) -> Result<Status, Error> {
        self.get(&["status"])
    }

    /// The acknowledgement of the batch `id`, if it has been saved.
    pub fn batch(&self, id: &str) -> Result<Option<Batch>, Error> {
        self.find(&["batches", id])
    }

    /// The same for a batch that is on record, once it is as safe as one whose upload was acknowledged.
    pub fn confirmed_batch(&self, id: &str) -> Result<Batch, Error> {
        self.call(Method::GET, &["batches", id], |request| request.query(&[("confirmed", true)]))
    }

    /// The batches that were saved or withdrawn last, the latest first.
    pub fn batches(&self, limit: usize) -> Result<Vec<ListedBatch>, Error> {
        self.call(Method::GET, &["batches"], |request| request.query(&[("limit", limit)]))
    }

    /// All batches whose id begins with `prefix`.
    pub fn batches_beginning(&self, prefix: &str) -> Result<Vec<ListedBatch>, Error> {
        self.call(Method::GET, &["batches"], |request| {
            request.query(&[("prefix", prefix)]).query(&[("limit", u32::MAX)])
        })
    }

    /// All batches that replace a graph, in no particular order.
    pub fn replacements(&self) -> Result<Vec<ListedBatch>, Error> {
        self.call(Method::GET, &["batches"], |request| {
            request.query(&[("kind", "replace")]).query(&[("limit", u32::MAX)])
        })
    }

    /// What the graph `iri` will hold once all saved batches have taken effect.
    pub fn holdings(&self, iri: &str, by_hand: bool) -> Result<tessera_api::Holdings, Error> {
        self.call(Method::GET, &["holdings"], |request| {
            request.query(&[("graph", iri)]).query(&[("by-hand", by_hand)])
        })
    }

    /// Up to `limit` later batches that undo some of what the batch `id` did, the replacements first.
    pub fn undone_by(&self, id: &str, limit: usize) -> Result<Vec<ListedBatch>, Error> {
        self.call(Method::GET, &["batches", id, "undone-by"], |request| request.query(&[("limit", limit)]))
    }

    /// The sources, or else only that which owns a `graph`.
    pub fn sources(&self, graph: Option<&str>) -> Result<Vec<tessera_api::ListedSource>, Error> {
        self.call(Method::GET, &["sources"], |request| request.query(&[("graph", graph)]))
    }

    /// A page of the graphs of `version`, or of the latest. The first is `from` 0.
    pub fn graphs(&self, version: Option<u64>, from: u64) -> Result<Graphs, Error> {
        let seen = self.before_reading()?;
        self.call(Method::GET, &["graphs"], |request| {
            after(seen, request).query(&[("version", version), ("from", Some(from))])
        })
    }

    /// The datasets that the token is confined to, if it is.
    pub fn own_datasets(&self) -> Result<Option<Vec<String>>, Error> {
        Ok(serde_json::from_value(self.get::<serde_json::Value>(&["whoami"])?["datasets"].take())?)
    }

    /// The queries that are being evaluated, as far as the token may see them.
    pub fn running_queries(&self) -> Result<tessera_api::RunningQueries, Error> {
        self.call(Method::GET, &["queries"], |request| request)
    }

    /// Stops one of those.
    pub fn cancel_query(&self, id: &str) -> Result<tessera_api::RunningQuery, Error> {
        self.call(Method::DELETE, &["queries", id], |request| request)
    }

    /// The prefixes that are well known, or were declared in a batch.
    pub fn prefixes(&self) -> Result<tessera_api::Prefixes, Error> {
        self.call(Method::GET, &["prefixes"], |request| request)
    }

    /// The withdrawal of the batch `id`, if there has been one.
    pub fn withdrawal(&self, id: &str) -> Result<Option<Withdrawal>, Error> {
        self.find(&["batches", id, "withdrawal"])
    }

    /// Leaves the batch `id` out from the next version on.
    pub fn withdraw(&self, id: &str) -> Result<Withdrawal, Error> {
        self.call(Method::DELETE, &["batches", id], |request| request)
    }

    /// What all tries of a request name, so that none undoes a later cancellation.
    pub fn last_cancellation(&self) -> Result<u64, Error> {
        match self.get(&["runs", "last-cancellation"]) {
            // If it is the token that is refused, the request itself should be, and so be in the audit log.
            Err(error) if matches!(error.status(), Some(400..=403)) => Ok(u64::MAX),
            answer => answer,
        }
    }

    /// Starts a run, or names the one in progress.
    pub fn start_run(&self, rebuild: bool) -> Result<u64, Error> {
        let parameters = [("rebuild", rebuild.then_some(true))];
        let seen = self.last_cancellation()?;
        let started: RunStarted =
            self.call(Method::POST, &["runs"], |it| it.header(CANCELLATION_HEADER, seen).query(&parameters))?;
        Ok(started.run)
    }

    /// Has a purge accepted, and returns its run.
    pub fn start_purge(&self, tags: Option<TagsInPurge>) -> Result<u64, Error> {
        let (seen, request) = (self.last_cancellation()?, fastrand::u64(..));
        let choice = tags.map(|it| (if it == TagsInPurge::Keep { "keep-tags" } else { "drop-tags" }, true));
        let started: RunStarted = self.call(Method::POST, &["admin", "purge"], |it| {
            it.header(tessera_api::REQUEST_HEADER, request)
                .header(CANCELLATION_HEADER, seen)
                .query(choice.as_slice())
        })?;
        Ok(started.run)
    }

    /// Stops `run` unless it has published, and returns its report.
    pub fn cancel_run(&self, run: u64) -> Result<Run, Error> {
        self.call(Method::DELETE, &["runs", &run.to_string()], |request| request)
    }

    /// Waits until `run` has ended, showing `on_report` each report on the way and the last.
    pub fn await_run(&self, run: u64, mut on_report: impl FnMut(&Run)) -> Result<Run, Error> {
        let (run, wait) = (run.to_string(), [("wait_ms", REPORT_INTERVAL.as_millis() as u64)]);
        loop {
            let report: Run = self.call(Method::GET, &["runs", &run], |request| request.query(&wait))?;
            on_report(&report);
            if report.state != RunState::Running {
                return Ok(report);
            }
        }
    }

    /// The report of a run, once it has ended and says what it changed, or as it is after `wait`.
    pub fn await_changes(&self, run: u64, wait: Duration) -> Result<Run, Error> {
        let wait = [("wait_ms", wait.as_millis().to_string()), ("wait_for", "changes".into())];
        self.call(Method::GET, &["runs", &run.to_string()], |request| request.query(&wait))
    }

    /// The record of `version`, or of the latest.
    pub fn version(&self, version: Option<u64>) -> Result<Version, Error> {
        self.get(&["versions", &version.map_or("latest".into(), |version| version.to_string())])
    }

    /// Only its number. Of a dataset's version that is no longer kept, the nodes know little more.
    pub fn version_number(&self, version: Option<u64>) -> Result<u64, Error> {
        #[derive(serde::Deserialize)]
        struct Numbered {
            version: u64,
        }
        let name = version.map_or("latest".into(), |version| version.to_string());
        Ok(self.get::<Numbered>(&["versions", &name])?.version)
    }

    /// The closure of `version`, or of the latest, as N-Triples.
    pub fn export(&self, version: Option<u64>, form: Form) -> Result<Stream<'_>, Error> {
        let path = ["versions", &version.map_or("latest".into(), |it| it.to_string()), "triples"];
        self.open(Method::GET, &path, |request| request.query(&[("form", form)]))?.of_a_version()
    }

    /// The closure of `version` in any `form`. What is asserted may be only that of some `graphs`, and comes in the syntax to `accept`.
    pub fn dump(
        &self,
        version: u64,
        form: PatchForm,
        graphs: &[String],
        accept: &str,
    ) -> Result<Stream<'_>, Error> {
        let graphs = Vec::from_iter(graphs.iter().map(|pattern| ("graphs", pattern)));
        self.open(Method::GET, &["versions", &version.to_string(), "triples"], |request| {
            request.query(&[("form", form)]).query(&graphs).header(ACCEPT, accept)
        })?
        .of_a_version()
    }

    /// The RDF Patch that turns the export of `since`, by default the version before, into that of `version`.
    pub fn changes(&self, since: Option<u64>, version: u64, form: PatchForm) -> Result<Stream<'_>, Error> {
        let path = ["versions", &version.to_string(), "changes"];
        self.open(Method::GET, &path, |request| request.query(&[("form", form)]).query(&[("since", since)]))?
            .of_a_version()
    }

    /// The SHACL report of `version` or the latest, as Turtle, for some `shapes` or else the cluster's.
    pub fn validation(
        &self,
        version: Option<u64>,
        infer: bool,
        shapes: Option<&str>,
    ) -> Result<Stream<'_>, Error> {
        self.open(if shapes.is_some() { Method::POST } else { Method::GET }, &["validation"], |request| {
            let request = request.query(&[("version", version)]).query(&[("infer", infer.then_some(true))]);
            shapes.into_iter().fold(request, |request, shapes| request.body(shapes.to_owned()))
        })?
        .of_a_version()
    }

    /// The answer to `query`, in a format that `accept` allows.
    pub fn query(&self, query: &Query, accept: &str) -> Result<Stream<'_>, Error> {
        self.open(Method::POST, &["sparql"], |request| request.header(ACCEPT, accept).form(query))?
            .of_a_version()
    }

    /// Saves `update`. Also says whether a version holds it, which is so unless it was not to wait or its run failed.
    pub fn update(&self, update: &Update) -> Result<(Written, bool), Error> {
        let seen = self.last_cancellation()?;
        let answer = self.open_after(Some(seen), Method::POST, &["sparql"], |request| {
            let request = request.header(BATCH_HEADER, &update.batch).form(update);
            match update.if_match {
                Some(version) => request.header(IF_MATCH, format!("\"{version}\"")),
                None => request,
            }
        })?;
        let is_published = answer.version().is_some();
        Ok((serde_json::from_reader(answer)?, is_published))
    }

    /// What a backup needs of the catalog.
    pub fn history(&self) -> Result<History, Error> {
        self.get(&["admin", "backup"])
    }

    /// A chunk of the batch `id`, as it was saved. One with another `checksum` is not found.
    pub fn chunk(&self, id: &str, number: usize, checksum: Option<&String>) -> Result<Bytes, Error> {
        self.exchange(Method::GET, &["admin", "backup", "batches", id, &number.to_string()], |request| {
            request.query(&[("checksum", checksum)])
        })
    }

    /// The records of the batches that no node that is up has whole, and that a backup could refill.
    pub fn refillable_batches(&self) -> Result<Vec<tessera_api::PastBatch>, Error> {
        self.get(&["admin", "restore"])
    }

    /// Begins a restore, or goes on with it. Returns the batches that the cluster still awaits.
    pub fn begin_restore(&self, restore: &Restore) -> Result<Vec<String>, Error> {
        self.call(Method::PUT, &["admin", "restore"], |request| request.json(restore))
    }

    /// The JSON at `path`, which is given as its segments.
    pub fn get<T: DeserializeOwned>(&self, path: &[&str]) -> Result<T, Error> {
        self.call(Method::GET, path, |request| request)
    }

    /// Deletes what is at `path`. If it `was_there` just before and is no longer, the answer to an earlier try may have been lost.
    pub fn delete(&self, path: &[&str], was_there: bool) -> Result<(), Error> {
        match self.exchange(Method::DELETE, path, |request| request) {
            Err(error) if error.status() == Some(404) && was_there => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    fn find<T: DeserializeOwned>(&self, path: &[&str]) -> Result<Option<T>, Error> {
        match self.get(path) {
            Err(error) if error.status() == Some(404) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Any request that is answered in JSON. `prepare` adds parameters or a body.
    pub fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &[&str],
        prepare: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, Error> {
        Ok(serde_json::from_slice(&self.exchange(method, path, prepare)?)?)
    }

    fn exchange(
        &self,
        method: Method,
        path: &[&str],
        prepare: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, Error> {
        // Creating and recovering a cluster need no leader, and do nothing once there is one.
        let takes_a_turn = !method.is_safe()
            && matches!(path, ["admin", what, ..] if !["init", "recover", "mentions"].contains(what));
        self.retrying(self.preferred.load(Relaxed), |node| {
            let mut request = prepare(self.request(node, method.clone(), path));
            let exchange = async {
                if takes_a_turn && let Some(turn) = self.take_turn(node).await? {
                    request = request.header(TURN_HEADER, &turn[..]);
                }
                Ok::<_, Failure>(self.send(node, request).await?.bytes().await?)
            };
            self.runtime.block_on(self.while_alive(node, Leaving::of(&method, path), exchange))?
        })
    }

    /// With a turn of its own, a try that a proxy delivers after a later one has no effect.
    async fn take_turn(&self, node: usize) -> Result<Option<Bytes>, Failure> {
        match self.send(node, self.request(node, Method::GET, &["admin", "turn"])).await {
            // If it is the token that is refused, the request itself should be, and so be in the audit log.
            Err(Failure::Final(error)) if error.status() == Some(403) => Ok(None),
            answer => Ok(Some(answer?.bytes().await?)),
        }
    }

    /// Any request whose answer is streamed. It is retried until the first bytes of that have come.
    pub fn open(
        &self,
        method: Method,
        path: &[&str],
        prepare: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Stream<'_>, Error> {
        self.open_after(self.before_reading()?, method, path, prepare)
    }

    /// To read a draft may start its run.
    fn before_reading(&self) -> Result<Option<u64>, Error> {
        self.draft().map(|_| self.last_cancellation()).transpose()
    }

    fn open_after(
        &self,
        cancellation: Option<u64>,
        method: Method,
        path: &[&str],
        prepare: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Stream<'_>, Error> {
        self.retrying(self.preferred.load(Relaxed), |node| {
            let ask = |compressed: bool| {
                let request = after(cancellation, prepare(self.request(node, method.clone(), path)));
                let request = if compressed { request.header(ACCEPT_ENCODING, "zstd") } else { request };
                self.runtime.block_on(self.while_alive(
                    node,
                    Leaving::of(&method, path),
                    self.send(node, request),
                ))?
            };
            let mut response = ask(self.compresses())?;
            // A compressed answer shows its own end.
            if !self.compresses() && !crate::marks_its_end(&response) {
                drop(response);
                response = ask(true)?;
            }
            Stream::start(self, node, response)
        })
    }
}

fn after(cancellation: Option<u64>, request: RequestBuilder) -> RequestBuilder {
    cancellation.into_iter().fold(request, |request, seen| request.header(CANCELLATION_HEADER, seen))
}
