//! Runs the tasks that heavy queries send to this node, each in a sandbox and at the priority of a run.

use std::{sync::Arc, time::Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_failpoints::failpoint;
use tessera_node::priority;
use tessera_query::{Error, sparql::Limits};
use tessera_sandbox::{Parent, STACK_BYTES, Task};
use tokio::task::spawn_blocking;

use super::{
    leases::QueryInfo,
    sandboxed::{Access, Call},
    shared::Queries,
    supervisor::Supervisor,
};
use crate::{admission::Weight, versions::catch_up};

/// Only a sandbox may decode the plan, since that compiles a client's expressions.
#[derive(Serialize, Deserialize)]
pub(super) struct RunTask {
    pub query: QueryInfo,
    pub plan: Bytes,
    pub share: Bytes,
}

impl tessera_peer::Call for RunTask {
    const NAME: &'static str = "read.task";
    type Reply = Result<Bytes, TaskFailure>;
}

/// Why a task has no output.
#[derive(Serialize, Deserialize)]
pub(super) enum TaskFailure {
    /// It was not begun.
    Busy,
    /// It may succeed if it is run again.
    Interrupted(String),
    /// It would fail anywhere.
    Final(Error),
}

pub(super) async fn run(
    queries: Arc<Queries>,
    RunTask { query, plan, share }: RunTask,
    needs_turn: bool,
) -> Result<Bytes, TaskFailure> {
    let arrived = Instant::now();
    let interrupted = |why: &dyn ToString| TaskFailure::Interrupted(why.to_string());
    let versions = queries.versions.clone();
    catch_up(&versions.node, query.version).await.map_err(TaskFailure::Interrupted)?;
    let lease_ended = queries.leases.begin(query);
    let turn = match needs_turn {
        true => Some(versions.admission.task_turn().await.ok_or(TaskFailure::Busy)?),
        false => None,
    };
    let reading = versions.open_in(&versions.node.consensus.local(), Some(query.version));
    let reading = reading.map_err(|error| interrupted(&error))?.without_hold();
    reading.replicas.weigh(Weight::Task);
    let _stop = reading.stop_on_drop();
    let work = spawn_blocking(move || {
        let _turn = turn;
        failpoint("query-before-task");
        let query = QueryInfo { elapsed: query.elapsed + arrived.elapsed(), ..query };
        let supervisor = Supervisor::of_task(&queries, &reading, query)?;
        let output = supervisor.run(&TaskEvaluation { access: supervisor.access(), plan, share }, Ok)?;
        versions.node.counters.query_tasks.add(1);
        Ok(output)
    });
    let outcome = lease_ended.run_until_cancelled(work).await;
    match outcome.ok_or_else(|| interrupted(&"its lease has ended"))?.map_err(|error| interrupted(&error))? {
        Ok(output) => Ok(output),
        Err(tessera_node::Error::Query(
            error @ (Error::BadQuery(_) | Error::OverLimit(_) | Error::Unavailable(_)),
        )) => Err(TaskFailure::Final(error)),
        Err(other) => Err(interrupted(&other)),
    }
}

/// A task, as its sandbox gets it.
#[derive(Serialize, Deserialize)]
pub(super) struct TaskEvaluation {
    access: Access,
    plan: Bytes,
    share: Bytes,
}

impl Task for TaskEvaluation {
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
