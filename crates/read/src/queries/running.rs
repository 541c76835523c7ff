//! Lists and cancels the queries and updates that are being evaluated, on all nodes.
//!
//! An administrator sees them all, and anybody else those sent with a token of the same name. A text may quote data. So it is
//! kept only in memory and only while its query runs, and is no longer shown once a purge has dropped the version that it reads.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_api::{RunningQueries, RunningQuery};
use tessera_node::{Error, Node, shortened};
use tessera_peer::Call;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::gate::SenderId;
use crate::versions::VersionReader;

const CALL_TIME_MAX: Duration = Duration::from_secs(2);

/// Who is asking.
#[derive(Clone, Serialize, Deserialize)]
pub struct Principal {
    /// As people are shown it.
    pub description: String,
    /// The name in its token.
    pub name: Option<String>,
    /// Whether it may see and cancel the queries of others.
    pub is_admin: bool,
    /// Cancelled once its request has lost the right to go on.
    #[serde(skip)]
    pub shut_out: CancellationToken,
}

impl Principal {
    /// Has all the exports, proofs and other reads within `work` queue as this sender's.
    pub fn sending<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        self.id().scope(work)
    }

    /// The same for all tokens of one name. Without a name, it goes by the client's address.
    pub(crate) fn id(&self) -> SenderId {
        let mut hasher = DefaultHasher::new();
        self.name.as_ref().unwrap_or(&self.description).hash(&mut hasher);
        SenderId(hasher.finish())
    }
}

/// The queries and updates that are being evaluated on one node.
pub struct Running {
    node: Arc<Node>,
    by_id: Mutex<HashMap<u64, Arc<Registration>>>,
}

struct Registration {
    text: String,
    sender: Principal,
    version: u64,
    started: Instant,
    stop: CancellationToken,
    cancelled_by: OnceLock<String>,
}

/// Keeps a query on the list.
pub(super) struct Listed {
    running: Arc<Running>,
    id: u64,
    entry: Arc<Registration>,
}

impl Listed {
    /// Replaces the `error` of a query that was cancelled by one that its client will not retry.
    pub fn explain(&self, error: Error) -> Error {
        let cancelled =
            |by| tessera_query::Error::OverLimit(format!("the query was cancelled by {by}")).into();
        self.entry.cancelled_by.get().map_or(error, cancelled)
    }

    /// Cancels it if its sender is shut out before the result is dropped.
    pub fn while_admitted(&self) -> DropGuard {
        let (entry, done) = (self.entry.clone(), CancellationToken::new());
        let guard = done.clone().drop_guard();
        tokio::spawn(async move {
            if done.run_until_cancelled(entry.sender.shut_out.cancelled()).await.is_some() {
                entry.cancelled_by.get_or_init(|| "a change of its sender's rights".into());
                entry.stop.cancel();
            }
        });
        guard
    }

    /// Takes it off the list, after which it cannot be cancelled. If it has been, that is its `outcome`.
    pub fn finish(self, outcome: Result<(), Error>) -> Result<(), Error> {
        self.running.by_id.lock().remove(&self.id);
        let cancelled = self.entry.cancelled_by.get().map(|_| tessera_query::Error::Cancelled.into());
        cancelled.map_or(outcome, Err).map_err(|error| self.explain(error))
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        self.running.by_id.lock().remove(&self.id);
    }
}

impl Running {
    pub(super) fn start(node: &Arc<Node>) -> Arc<Self> {
        let running = Arc::new(Self { node: node.clone(), by_id: Mutex::default() });
        let asked = running.clone();
        node.network.handle(move |find: FindQueries| std::future::ready(find.answer(&asked)));
        running
    }

    pub(super) fn add(self: &Arc<Self>, sender: Principal, reader: &VersionReader, text: &str) -> Listed {
        let entry = Arc::new(Registration {
            text: shortened(text),
            sender,
            version: reader.name.version,
            started: Instant::now(),
            stop: reader.replicas.cancelled.clone(),
            cancelled_by: OnceLock::new(),
        });
        let id = fastrand::u64(..);
        self.by_id.lock().insert(id, entry.clone());
        Listed { running: self.clone(), id, entry }
    }

    /// Stops and forgets the queries on the versions before this one, which a purge has published.
    pub(crate) fn stop_before(&self, version: u64) {
        self.by_id
            .lock()
            .extract_if(|_, entry| entry.version < version)
            .for_each(|(_, entry)| entry.stop.cancel());
    }

    /// Those of all nodes that `asker` may see.
    pub async fn list(&self, asker: Principal) -> Result<RunningQueries, Error> {
        FindQueries { asker, cancel: None }.on_all_nodes(&self.node).await
    }

    /// Cancels one of those.
    pub async fn cancel(&self, asker: Principal, id: &str) -> Result<RunningQuery, Error> {
        let unknown = || Error::NotFound(format!("no query {id} that you may see is running"));
        let number = u64::from_str_radix(id, 16).map_err(|_| unknown())?;
        let mut found = FindQueries { asker, cancel: Some(number) }.on_all_nodes(&self.node).await?;
        found.queries.pop().ok_or_else(|| match found.unreachable.first() {
            Some(address) => Error::unavailable(format!("{address}, which may have it, does not answer")),
            None => unknown(),
        })
    }
}

/// Asks a node for its queries.
#[derive(Serialize, Deserialize)]
struct FindQueries {
    asker: Principal,
    /// Cancels the query with this id, and finds no other.
    cancel: Option<u64>,
}

impl Call for FindQueries {
    const NAME: &'static str = "read.running";
    type Reply = Vec<RunningQuery>;
}

impl FindQueries {
    fn answer(self, Running { node, by_id }: &Running) -> Vec<RunningQuery> {
        let mut found = Vec::new();
        for (&id, entry) in by_id.lock().iter() {
            // Tokens without a name are nobody's in particular.
            let is_own = self.asker.name.is_some() && self.asker.name == entry.sender.name;
            if !(is_own || self.asker.is_admin) || self.cancel.is_some_and(|wanted| wanted != id) {
                continue;
            }
            if self.cancel.is_some() {
                entry.cancelled_by.get_or_init(|| self.asker.description.clone());
                entry.stop.cancel();
            }
            found.push(RunningQuery {
                id: format!("{id:016x}"),
                node: node.config.advertise.clone(),
                by: entry.sender.description.clone(),
                version: entry.version,
                seconds: entry.started.elapsed().as_secs_f64(),
                text: entry.text.clone(),
            });
        }
        found
    }

    async fn on_all_nodes(&self, node: &Node) -> Result<RunningQueries, Error> {
        let catalog = node.catalog().await?;
        let members = catalog.members.nodes().iter().filter(|(id, _)| catalog.is_up(**id));
        let replies = members.map(async |(id, _)| {
            let to = tessera_consensus::addressee(&catalog, *id);
            node.network.call(&to, self, CALL_TIME_MAX).await.map_err(|_| to.address)
        });
        let mut all = RunningQueries::default();
        for reply in join_all(replies).await {
            match reply {
                Ok(queries) => all.queries.extend(queries),
                Err(address) => all.unreachable.push(address),
            }
        }
        // A node may not have heard of the purge yet.
        all.queries.retain(|query| query.version >= catalog.inputs.last_purge().version);
        all.queries.sort_by(|one, other| other.seconds.total_cmp(&one.seconds));
        Ok(all)
    }
}
