//! `/queries`: lists and cancels the queries and updates that are being evaluated, on all nodes.
//!
//! An administrator sees them all, and anybody else those sent with a token of the same name. A text may quote data. So it is
//! kept only in memory and only while its query runs, and is no longer shown once a purge has dropped the version that it reads.

use std::{
    collections::HashMap,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use axum::{
    Extension, Json,
    extract::{Path, State},
};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_api::{RunningQueries, RunningQuery};
use tessera_peer::Call;
use tokio_util::sync::CancellationToken;

use super::Reading;
use crate::{
    Error, Node,
    error::shortened,
    http::{Caller, Problem, Role},
};

const CALL_TIME_MAX: Duration = Duration::from_secs(2);

/// Those of this node, by their ids.
#[derive(Default)]
pub(crate) struct Running(Mutex<HashMap<u64, Arc<Entry>>>);

struct Entry {
    text: String,
    caller: String,
    token_name: Option<String>,
    version: u64,
    started: Instant,
    stop: CancellationToken,
    cancelled_by: OnceLock<String>,
}

/// Keeps a query on the list.
pub(super) struct Listed {
    node: Arc<Node>,
    id: u64,
    entry: Arc<Entry>,
}

impl Listed {
    pub fn new(node: &Arc<Node>, caller: &Caller, reading: &Reading, text: &str) -> Self {
        let entry = Arc::new(Entry {
            text: shortened(text),
            caller: caller.sender(),
            token_name: caller.name.clone(),
            version: reading.version,
            started: Instant::now(),
            stop: reading.replicas.cancelled.clone(),
            cancelled_by: OnceLock::new(),
        });
        let id = fastrand::u64(..);
        node.reads.running.0.lock().insert(id, entry.clone());
        Self { node: node.clone(), id, entry }
    }

    /// Replaces the `error` of a query that was cancelled by one that its client will not retry.
    pub fn explain(&self, error: Error) -> Error {
        let cancelled =
            |by| tessera_query::Error::OverLimit(format!("the query was cancelled by {by}")).into();
        self.entry.cancelled_by.get().map_or(error, cancelled)
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        self.node.reads.running.0.lock().remove(&self.id);
    }
}

impl Running {
    /// Stops and forgets the queries on the versions before this one, which a purge has published.
    pub fn purge(&self, version: u64) {
        self.0
            .lock()
            .extract_if(|_, entry| entry.version < version)
            .for_each(|(_, entry)| entry.stop.cancel());
    }
}

/// Asks a node for its queries.
#[derive(Serialize, Deserialize)]
struct Find {
    /// If the caller is no administrator, the name in the token.
    only_of: Option<Option<String>>,
    /// Cancels the query with this id, on whose behalf, and finds no other.
    cancel: Option<(u64, String)>,
}

impl Call for Find {
    const NAME: &'static str = "read.running";
    type Reply = Vec<RunningQuery>;
}

pub(super) fn start(node: &Arc<Node>) {
    let host = node.clone();
    node.network.handle(move |find: Find| std::future::ready(find.answer(&host)));
}

impl Find {
    fn new(caller: &Caller, cancel: Option<u64>) -> Self {
        let only_of = (caller.role < Role::Admin).then(|| caller.name.clone());
        Self { only_of, cancel: cancel.map(|id| (id, caller.sender())) }
    }

    fn answer(self, node: &Node) -> Vec<RunningQuery> {
        let mut found = Vec::new();
        for (&id, entry) in node.reads.running.0.lock().iter() {
            // Tokens without a name are nobody's in particular.
            if self.only_of.as_ref().is_some_and(|name| name.is_none() || *name != entry.token_name) {
                continue;
            }
            match &self.cancel {
                Some((wanted, _)) if *wanted != id => continue,
                Some((_, by)) => {
                    entry.cancelled_by.get_or_init(|| by.clone());
                    entry.stop.cancel();
                }
                None => {}
            }
            found.push(RunningQuery {
                id: format!("{id:016x}"),
                node: node.config.advertise.clone(),
                by: entry.caller.clone(),
                version: entry.version,
                seconds: entry.started.elapsed().as_secs_f64(),
                text: entry.text.clone(),
            });
        }
        found
    }

    async fn on_all_nodes(&self, node: &Node) -> Result<RunningQueries, Error> {
        let catalog = node.catalog().await?;
        let members = catalog.nodes.iter().filter(|(id, _)| catalog.is_up(**id));
        let replies = members.map(async |(_, member)| {
            let address = &member.profile.address;
            node.network.call(address, self, CALL_TIME_MAX).await.map_err(|_| address.clone())
        });
        let mut all = RunningQueries::default();
        for reply in join_all(replies).await {
            match reply {
                Ok(queries) => all.queries.extend(queries),
                Err(address) => all.unreachable.push(address),
            }
        }
        // A node may not have heard of the purge yet.
        all.queries.retain(|query| query.version >= catalog.last_purge.version);
        all.queries.sort_by(|one, other| other.seconds.total_cmp(&one.seconds));
        Ok(all)
    }
}

pub(super) async fn list(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Arc<Caller>>,
) -> Result<Json<RunningQueries>, Problem> {
    Ok(Json(Find::new(&caller, None).on_all_nodes(&node).await?))
}

pub(super) async fn cancel(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Arc<Caller>>,
    Path(id): Path<String>,
) -> Result<Json<RunningQuery>, Problem> {
    let unknown = || Error::NotFound(format!("no query {id} that you may see is running"));
    let number = u64::from_str_radix(&id, 16).map_err(|_| unknown())?;
    let mut found = Find::new(&caller, Some(number)).on_all_nodes(&node).await?;
    match (found.queries.pop(), found.unreachable.first()) {
        (Some(query), _) => Ok(Json(query)),
        (None, Some(address)) => {
            Err(Problem::retry(format!("{address}, which may have it, does not answer")))
        }
        (None, None) => Err(unknown().into()),
    }
}
