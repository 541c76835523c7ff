//! Watches over one query or task in its sandbox, answers its calls, and moves it among the heavy ones if it turns out to be.
//!
//! One that waits for a heavy place is the first to lose its sandbox when memory is short. It then begins again once it has the place.

use std::cell::{Cell, RefCell};
use std::io;
use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tessera_node::Error as NodeError;
use tessera_node::priority;
use tessera_query::Error;
use tessera_sandbox::{Lease, Task, Usage};
use tokio::runtime::Handle;

use super::dispatch::Dispatch;
use super::leases::QueryInfo;
use super::sandboxed::{ReadGrant, SandboxCall, SandboxReply};
use super::shared::Queries;
use crate::admission::too_many;
use crate::gate::Place;
use crate::stream::{OutputWriter, QUEUED_BYTES_MAX, STALL_TIME_MAX};
use crate::versions::VersionReader;

/// A query whose client reads nothing for this long lends its permit to others.
const STALL_TIME_WITH_PERMIT_MAX: Duration = Duration::from_secs(1);
/// A query is heavy once it passes any of these. Elapsed time alone would blame it for a busy cluster, so that counts only
/// for one that has asked the owners for more than planning does, or waits for a service.
const LOOK_UP_CPU_TIME_MAX: Duration = Duration::from_millis(50);
const LOOK_UP_WORK_MAX: usize = 500_000;
const LOOK_UP_TIME_MAX: Duration = Duration::from_secs(2);
/// A sandbox that has used so much gets the priority of a run. It cannot be used again then, which costs little beside that.
const NORMAL_PRIORITY_TIME_MAX: Duration = Duration::from_millis(250);
/// In one reply, which the node holds on its way to the sandbox.
const LOOK_UP_TEXT_BYTES_MAX: usize = 5 << 20;

/// It lives on a thread of its own.
pub(crate) struct Supervisor<'a> {
    queries: &'a Queries,
    reader: &'a VersionReader,
    dispatch: Dispatch<'a>,
    sandbox: RefCell<Lease<'a>>,
    /// Whether that was killed while the query waited to become heavy.
    was_evicted: Cell<bool>,
    cpu_time: Cell<Duration>,
    has_called_service: Cell<bool>,
    heavy: Cell<bool>,
    /// Among the look-ups or the heavy queries; none while it waits.
    permit: Cell<Option<Place>>,
}

impl<'a> Supervisor<'a> {
    pub fn new(
        queries: &'a Arc<Queries>,
        reader: &'a VersionReader,
        permit: Place,
        time_limit: Duration,
    ) -> Result<Self, NodeError> {
        let dispatch = Dispatch::of_query(queries, &reader.replicas, permit.sender(), time_limit);
        Self::with(queries, reader, dispatch, Some(permit))
    }

    /// For a task of a query that has its permit on some node.
    pub fn of_task(
        queries: &'a Arc<Queries>,
        reader: &'a VersionReader,
        query: QueryInfo,
    ) -> Result<Self, NodeError> {
        Self::with(queries, reader, Dispatch::of_task(queries, &reader.replicas, query), None)
    }

    fn with(
        queries: &'a Queries,
        reader: &'a VersionReader,
        dispatch: Dispatch<'a>,
        permit: Option<Place>,
    ) -> Result<Self, NodeError> {
        let (sandbox, heavy) = (queries.versions.admission.sandboxes.lease()?, Cell::new(permit.is_none()));
        Ok(Self {
            queries,
            reader,
            dispatch,
            sandbox: RefCell::new(sandbox),
            was_evicted: Cell::new(false),
            cpu_time: Cell::default(),
            has_called_service: Cell::new(false),
            heavy,
            permit: Cell::new(permit),
        })
    }

    /// What the query's task needs in order to read.
    pub fn grant(&self) -> ReadGrant {
        let memory_bytes = self.queries.versions.admission.query_memory_bytes;
        ReadGrant { version: self.reader.replicas.version.serial, memory_bytes }
    }

    /// Does the query's task, and hands `take` the parts of its result as they come.
    pub fn run<P, O>(
        &self,
        task: &impl Task<Call = SandboxCall<P>, Outcome = Result<O, Error>>,
        mut take: impl FnMut(P) -> Result<(), Error>,
    ) -> Result<O, NodeError> {
        // A task is heavy from the start, and lowers a thread of its own.
        let (is_task, mut has_begun_result) = (self.heavy.get(), false);
        let outcome = self.try_once(task, is_task, |part| {
            has_begun_result = true;
            take(part)
        });
        if !self.was_evicted.take() || has_begun_result {
            return outcome;
        }
        // A look-up has neither tasks nor files, so nothing is left of that try.
        self.sandbox.replace(self.queries.versions.admission.sandboxes.lease()?);
        self.cpu_time.take();
        self.try_once(task, is_task, take)
    }

    fn try_once<P, O>(
        &self,
        task: &impl Task<Call = SandboxCall<P>, Outcome = Result<O, Error>>,
        is_task: bool,
        mut take: impl FnMut(P) -> Result<(), Error>,
    ) -> Result<O, NodeError> {
        let watch = |usage: Usage| {
            let before = self.cpu_time.replace(usage.cpu_time);
            if !is_task && (before..usage.cpu_time).contains(&NORMAL_PRIORITY_TIME_MAX) {
                self.sandbox.borrow().spoil(priority::lower_process);
            }
            Ok::<_, NodeError>(self.proceed()?)
        };
        let mut open = None;
        let answer = |call: SandboxCall<P>| {
            if matches!(call, SandboxCall::ExpectHeavy) {
                return match if self.heavy.get() { Ok(()) } else { self.make_heavy() } {
                    Err(error) if self.sandbox.borrow().is_evicted() => Err(error.into()),
                    // A refusal is a reply, so that the sandbox need not be killed, and another started.
                    outcome => Ok(SandboxReply::ExpectHeavy(outcome)),
                };
            }
            self.proceed()?;
            let is_heavy = match &call {
                SandboxCall::Start(_) | SandboxCall::Spill(_) => true,
                SandboxCall::Ask(asked) => {
                    asked.iter().any(|(_, it)| it.wants_more_text_than(LOOK_UP_TEXT_BYTES_MAX))
                }
                _ => false,
            };
            if is_heavy && !self.heavy.get() {
                self.make_heavy()?;
            }
            Ok(match call {
                SandboxCall::Service(call) => {
                    self.has_called_service.set(true);
                    SandboxReply::Service(self.queries.services.answer(call, &mut open, || self.proceed())?)
                }
                other => other.answer(&self.reader.closure, &self.dispatch, &mut take)?,
            })
        };
        Ok(self.sandbox.borrow().run(task, watch, answer)??)
    }

    /// Returns when the query may go on.
    fn proceed(&self) -> Result<(), Error> {
        if self.reader.replicas.cancelled.is_cancelled() {
            return Err(Error::Cancelled);
        }
        self.dispatch.check_time()?;
        if !self.heavy.get() && self.has_become_heavy() { self.make_heavy() } else { Ok(()) }
    }

    /// `out`, for the query's answer. A long one makes the query heavy before a slow client can block it.
    pub fn watch<'w>(&'w self, out: &'w mut OutputWriter) -> impl Write {
        SupervisedWriter { supervisor: self, out, bytes: 0 }
    }

    fn make_heavy(&self) -> Result<(), Error> {
        let promotion = self.reader.replicas.cancelled.run_until_cancelled(self.promote());
        let sandbox = self.sandbox.borrow();
        sandbox.while_waiting(|| Handle::current().block_on(promotion)).ok_or(Error::Cancelled)??;
        self.was_evicted.set(sandbox.is_evicted());
        if self.was_evicted.get() { Err(too_many("heavy queries")) } else { Ok(()) }
    }

    /// Returns when the client has read on, and the query has a permit again.
    fn wait_for_client(&self, out: &OutputWriter) -> io::Result<()> {
        self.permit.set(None);
        let resume = self.reader.replicas.cancelled.run_until_cancelled(async {
            out.room(STALL_TIME_MAX).await?;
            self.wait_for_place(self.dispatch.time_limit()).await.map_err(io::Error::other)?;
            io::Result::Ok(())
        });
        self.sandbox.borrow().while_waiting(|| Handle::current().block_on(resume)).transpose()?;
        self.proceed().map_err(io::Error::other)
    }

    fn has_become_heavy(&self) -> bool {
        (self.dispatch.elapsed() > LOOK_UP_TIME_MAX
            && (self.has_asked_much() || self.has_called_service.get()))
            || self.reader.replicas.work.load(Relaxed) > LOOK_UP_WORK_MAX
            || self.cpu_time.get() >= LOOK_UP_CPU_TIME_MAX
    }

    /// More than planning does.
    fn has_cost_much(&self) -> bool {
        self.cpu_time.get() >= LOOK_UP_CPU_TIME_MAX / 5 || self.has_asked_much()
    }

    fn has_asked_much(&self) -> bool {
        self.reader.replicas.work.load(Relaxed) > LOOK_UP_WORK_MAX / 20
    }

    async fn promote(&self) -> Result<(), Error> {
        self.heavy.set(true);
        // One that has passed for a look-up counts with all that it may use at their priority.
        let cost = if self.has_cost_much() { NORMAL_PRIORITY_TIME_MAX } else { self.cpu_time.get() };
        self.permit.take().into_iter().for_each(|place| place.leave(cost));
        let patience = (self.dispatch.time_limit() / 2).saturating_sub(self.dispatch.elapsed());
        self.wait_for_place(patience).await?;
        self.reader.mark_heavy();
        Ok(())
    }

    async fn wait_for_place(&self, patience: Duration) -> Result<(), Error> {
        let admission = &self.queries.versions.admission;
        self.permit.set(Some(admission.heavy_query(self.dispatch.sender(), patience).await?));
        Ok(())
    }
}

impl Drop for Supervisor<'_> {
    fn drop(&mut self) {
        self.permit.take().into_iter().for_each(|place| place.leave(self.cpu_time.get()));
    }
}

struct SupervisedWriter<'w, 'a> {
    supervisor: &'w Supervisor<'a>,
    out: &'w mut OutputWriter,
    bytes: usize,
}

impl Write for SupervisedWriter<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.bytes += bytes.len();
        if self.bytes > QUEUED_BYTES_MAX && !self.supervisor.heavy.get() {
            self.supervisor.make_heavy().map_err(io::Error::other)?;
        }
        if Handle::current().block_on(self.out.room(STALL_TIME_WITH_PERMIT_MAX)).is_err() {
            self.supervisor.wait_for_client(self.out)?;
        }
        self.out.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
