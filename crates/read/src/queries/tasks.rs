//! Runs the tasks that heavy queries send to this node, each in a sandbox and at the priority of a run.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tessera_failpoints::failpoint;
use tessera_node::priority;
use tessera_query::Error;
use tessera_query::sparql::Limits;
use tessera_sandbox::{Parent, STACK_BYTES, Task};
use tokio::task::spawn_blocking;

use super::leases::QueryInfo;
use super::sandboxed::{ReadGrant, SandboxCall};
use super::shared::Queries;
use super::supervisor::Supervisor;
use crate::admission::Weight;
use crate::gate::SenderId;
use crate::versions::catch_up;

/// What a task is a part of, which says how to read its plan and its share.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum TaskKind {
    Query,
    Validation,
}

/// Only a sandbox may decode the plan, since that compiles a client's expressions.
#[derive(Serialize, Deserialize)]
pub(super) struct RunTask {
    pub query: QueryInfo,
    pub kind: TaskKind,
    pub plan: Bytes,
    pub share: Bytes,
}

impl tessera_peer::Call for RunTask {
    const NAME: &'static str = "read.task";
    type Reply = Result<Bytes, TaskFailure>;
}

/// Waits in the queue for a place without bringing a task, which another slot may do meanwhile.
#[derive(Serialize, Deserialize)]
pub(super) struct AwaitRoom(pub SenderId);

impl tessera_peer::Call for AwaitRoom {
    const NAME: &'static str = "read.await-room";
    const ENDS_WITH_CALLER: bool = true;
    type Reply = ();
}

impl AwaitRoom {
    pub async fn answer(self, queries: Arc<Queries>) {
        queries.versions.admission.room_for_task(self.0).await;
    }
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
    RunTask { query, kind, plan, share }: RunTask,
    needs_permit: bool,
) -> Result<Bytes, TaskFailure> {
    let arrived = Instant::now();
    let interrupted = |why: &dyn ToString| TaskFailure::Interrupted(why.to_string());
    let versions = queries.versions.clone();
    catch_up(&versions.node, query.version).await.map_err(TaskFailure::Interrupted)?;
    let lease_ended = queries.leases.begin(query);
    let permit = match needs_permit {
        true => Some(versions.admission.task(query.sender).await.ok_or(TaskFailure::Busy)?),
        false => None,
    };
    let reader = versions.open_in(&versions.node.consensus.local(), Some(query.version));
    let reader = reader.map_err(|error| interrupted(&error))?.without_hold();
    reader.replicas.weigh(Weight::Task);
    let _stop = reader.stop_on_drop();
    let work = spawn_blocking(move || {
        let _permit = permit;
        failpoint("query-before-task");
        let query = QueryInfo { elapsed: query.elapsed + arrived.elapsed(), ..query };
        let supervisor = Supervisor::of_task(&queries, &reader, query)?;
        let output = supervisor.run(&TaskEvaluation { grant: supervisor.grant(), kind, plan, share }, Ok)?;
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
    grant: ReadGrant,
    kind: TaskKind,
    plan: Bytes,
    share: Bytes,
}

impl Task for TaskEvaluation {
    const NAME: &'static str = "task";
    type Call = SandboxCall;
    type Outcome = Result<Bytes, Error>;

    fn run(self, parent: Parent) -> Self::Outcome {
        self.grant.read(parent, |closure, Limits { memory_bytes, .. }| {
            let work = || {
                priority::lower();
                let limits = Limits { memory_bytes, proceed: &|| Ok(()) };
                let run = match self.kind {
                    TaskKind::Query => tessera_query::sparql::run_task,
                    TaskKind::Validation => super::shapes::run_job,
                };
                run(closure, limits, &self.plan, &self.share).map(Bytes::from)
            };
            // The sandbox may next be given a look-up, and there is no way back from a low priority.
            std::thread::scope(|scope| {
                let thread = std::thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work)?;
                thread.join().expect("a panic ends the sandbox")
            })
        })
    }
}
