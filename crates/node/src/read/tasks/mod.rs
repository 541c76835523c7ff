//! Runs the tasks that heavy queries send to this node, each in a sandbox and at the priority of a run.
//!
//! Invariant: a node works for a query, and keeps what its tasks have spilled, only under a *lease*. That ends when the query
//! says so, falls silent, runs out of time or loses its version.

pub(super) mod dispatch;
mod spill;

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tessera_catalog::Catalog;
use tessera_failpoints::failpoint;
use tessera_query::{Error, sparql::Limits};
use tessera_sandbox::{Parent, STACK_BYTES, Task};
use tokio::{task::spawn_blocking, time::sleep};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::spill::SpillFile;
pub(super) use self::spill::SpillFiles;
use super::{
    Reading,
    admission::Supervisor,
    owner::{self, Weight},
    sandboxed::{Access, Call},
};
use crate::{Node, priority};

const LEASE_TIME: Duration = Duration::from_secs(5);
const EXPIRE_EVERY: Duration = Duration::from_millis(250);

/// What a node must know of the query that it works for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Terms {
    /// Random.
    query: u64,
    version: u64,
    time_limit: Duration,
    /// When this was sent.
    elapsed: Duration,
}

/// By query.
#[derive(Default)]
pub(super) struct Leases(Mutex<HashMap<u64, Lease>>);

struct Lease {
    version: u64,
    renewed_at: Instant,
    ended: CancellationToken,
    _ends_when_dropped: DropGuard,
    spill: Option<Arc<SpillFile>>,
}

impl Leases {
    /// Begins the lease if there is none. Returns what is cancelled at its end.
    fn begin(&self, terms: Terms) -> CancellationToken {
        let begin = || {
            let ended = CancellationToken::new();
            let _ends_when_dropped = ended.clone().drop_guard();
            Lease {
                version: terms.version,
                renewed_at: Instant::now(),
                ended,
                _ends_when_dropped,
                spill: None,
            }
        };
        self.0.lock().entry(terms.query).or_insert_with(begin).ended.clone()
    }

    fn renew(&self, Renew { query, is_over }: Renew) {
        let mut leases = self.0.lock();
        if is_over {
            let ended = leases.remove(&query);
            // Closing a large file takes a while.
            spawn_blocking(|| drop(ended));
        } else if let Some(lease) = leases.get_mut(&query) {
            lease.renewed_at = Instant::now();
        }
    }

    fn expire(&self, catalog: &Catalog) {
        let has_expired = |_: &u64, lease: &mut Lease| {
            lease.renewed_at.elapsed() > LEASE_TIME || catalog.closure(lease.version).is_none()
        };
        let expired = Vec::from_iter(self.0.lock().extract_if(has_expired));
        if !expired.is_empty() {
            spawn_blocking(|| drop(expired));
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Renew {
    query: u64,
    is_over: bool,
}

impl tessera_peer::Call for Renew {
    const NAME: &'static str = "read.renew";
    type Reply = ();
}

/// Only a sandbox may decode the plan, since that compiles a client's expressions.
#[derive(Serialize, Deserialize)]
struct Run {
    terms: Terms,
    plan: Bytes,
    share: Bytes,
}

impl tessera_peer::Call for Run {
    const NAME: &'static str = "read.task";
    type Reply = Result<Bytes, Failure>;
}

/// Why a task has no output.
#[derive(Serialize, Deserialize)]
enum Failure {
    /// It was not begun.
    Busy,
    /// It may succeed if it is run again.
    Interrupted(String),
    /// It would fail anywhere.
    Final(Error),
}

pub(super) fn start(node: &Arc<Node>) {
    let (worker, lessor, keeper) = (node.clone(), node.clone(), node.clone());
    node.network.handle(move |task| run(worker.clone(), task, true));
    node.network.handle(move |renewal| {
        lessor.reads.leases.renew(renewal);
        async {}
    });
    spill::start(node);
    node.spawn("ending leases", async move {
        loop {
            sleep(EXPIRE_EVERY).await;
            keeper.reads.leases.expire(&keeper.consensus.local());
        }
    });
}

async fn run(node: Arc<Node>, Run { terms, plan, share }: Run, needs_turn: bool) -> Result<Bytes, Failure> {
    let arrived = Instant::now();
    let interrupted = |why: &dyn ToString| Failure::Interrupted(why.to_string());
    owner::catch_up(&node, terms.version).await.map_err(Failure::Interrupted)?;
    let lease_ended = node.reads.leases.begin(terms);
    let turn = match needs_turn {
        true => Some(node.reads.admission.task_turn().await.ok_or(Failure::Busy)?),
        false => None,
    };
    let reading = Reading::new(&node, &node.consensus.local(), Some(terms.version));
    let reading = reading.map_err(|error| interrupted(&error))?.without_hold();
    reading.replicas.weigh(Weight::Task);
    let _stop = reading.replicas.cancelled.clone().drop_guard();
    let work = spawn_blocking(move || {
        let _turn = turn;
        failpoint("query-before-task");
        let terms = Terms { elapsed: terms.elapsed + arrived.elapsed(), ..terms };
        let supervisor = Supervisor::of_task(&node, &reading, terms)?;
        let output = supervisor.run(&Evaluation { access: supervisor.access(), plan, share }, Ok)?;
        node.counters.query_tasks.add(1);
        Ok(output)
    });
    let outcome = lease_ended.run_until_cancelled(work).await;
    match outcome.ok_or_else(|| interrupted(&"its lease has ended"))?.map_err(|error| interrupted(&error))? {
        Ok(output) => Ok(output),
        Err(crate::Error::Query(
            error @ (Error::BadQuery(_) | Error::OverLimit(_) | Error::Unavailable(_)),
        )) => Err(Failure::Final(error)),
        Err(other) => Err(interrupted(&other)),
    }
}

/// A task, as its sandbox gets it.
#[derive(Serialize, Deserialize)]
pub(super) struct Evaluation {
    access: Access,
    plan: Bytes,
    share: Bytes,
}

impl Task for Evaluation {
    const NAME: &'static str = "task";
    type Call = Call;
    type Outcome = Result<Bytes, Error>;

    fn run(self, parent: Parent) -> Self::Outcome {
        self.access.read(parent, |closure, Limits { memory_bytes, .. }| {
            let work = || {
                priority::lower();
                let limits = Limits { memory_bytes, proceed: &|| Ok(()) };
                tessera_query::sparql::run_task(closure, limits, &self.plan, &self.share).map(Bytes::from)
            };
            // The sandbox may next be given a look-up, and there is no way back from a low priority.
            std::thread::scope(|scope| {
                let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work)?;
                thread.join().expect("a panic ends the sandbox")
            })
        })
    }
}
