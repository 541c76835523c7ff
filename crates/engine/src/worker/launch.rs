//! Starts a process's workers, gives them one execution after another, and brings them all down if one fails.

use std::{
    any::Any,
    collections::BTreeMap,
    mem,
    net::TcpStream,
    panic::{self, AssertUnwindSafe},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread::{self, Scope, ScopedJoinHandle},
    time::Instant,
};

use timely::communication::{
    Hooks,
    allocator::{
        Allocator, ProcessBuilder,
        zero_copy::{
            initialize::{CommsGuard, initialize_networking_from_sockets},
            stream::Stream,
        },
    },
};

use xxhash_rust::const_xxh32::xxh32;

use super::{Shared, Worker};
use crate::{
    dataflow::{Abandoned, Corked, Exchange, Flow, Grid, Line, Neighbour, Sum, route},
    execution::{Error, Execution, Host},
};

/// A process's connections to the others that run the same execution.
#[derive(Debug)]
pub struct Peers<S> {
    /// Which process this is.
    pub process: usize,
    /// The same in every process.
    pub grid: Grid,
    /// A blocking stream to each of its [neighbours](Grid::neighbours).
    pub sockets: BTreeMap<Neighbour, S>,
}

/// One of the executions that a process's workers [run in turn](run_in_turn).
pub trait Assignment: Send + Sync {
    /// What to do.
    fn execution(&self) -> &Execution;

    /// For whom.
    fn host(&self) -> &dyn Host;

    /// The same in every process. Processes that are given different assignments stop before they begin them.
    fn name(&self) -> u64 {
        0
    }

    /// Whether it starts from the fixpoint at which the one before it has ended, under the same rules. Its segments may have
    /// been merged. The workers then keep their counts, tables and plans. All processes must answer alike.
    fn is_sequel(&self) -> bool {
        false
    }
}

impl Assignment for (&Execution, &dyn Host) {
    fn execution(&self) -> &Execution {
        self.0
    }

    fn host(&self) -> &dyn Host {
        self.1
    }
}

/// Runs an execution in this process alone.
pub fn run_alone(execution: &Execution, host: &dyn Host) -> Result<(), Error> {
    run(
        execution,
        host,
        Peers::<TcpStream> { process: 0, grid: Grid::one_column(1), sockets: BTreeMap::new() },
    )
}

/// Runs this process's part of an execution, until the host has no more input at a fixpoint.
///
/// It waits for ever on a peer that is silent or gone, since only the caller can know that it is time to give
/// up. After an error the connections stay open, so the process should end.
pub fn run<S: Stream + 'static>(
    execution: &Execution,
    host: &dyn Host,
    peers: Peers<S>,
) -> Result<(), Error> {
    let (unset, mut only) = (AtomicBool::new(false), Some((execution, host)));
    run_in_turn(execution.workers, peers, host.stop_flag().unwrap_or(&unset), || only.take())
}

/// The same for each assignment that `next` gives, on the same threads and connections. All have so many `workers`.
///
/// When `next` is called, the last assignment has been dropped, and the workers hold no segment. The first error ends it all,
/// and sets `abandoned`.
pub fn run_in_turn<S: Stream + 'static, A: Assignment>(
    workers: usize,
    peers: Peers<S>,
    abandoned: &AtomicBool,
    mut next: impl FnMut() -> Option<A>,
) -> Result<(), Error> {
    let Peers { process, grid, mut sockets } = peers;
    let (processes, flow) = (grid.processes, &Arc::new(Flow::new()));
    let allocators = |threads| ProcessBuilder::new_typed_vector(threads, hooks(processes).refill, None);
    // The workers and the router share one timely computation, and the routers of each row, column or edge of the tree another.
    // A process that is alone needs no router.
    let mut local = allocators(workers + usize::from(processes > 1));
    let router = local.split_off(workers).pop();
    let (mut remote, mut connections) = (Vec::new(), Vec::new());
    for (hop, members) in grid.groups(process) {
        let corked = |socket| Corked::new(socket, flow.sluice(hop).clone());
        let sockets = members.iter().map(|&member| sockets.remove(&(hop, member)).map(corked));
        let position = members.binary_search(&process).expect("a process is in its own groups");
        let (builders, guard) = initialize_networking_from_sockets(
            allocators(1),
            sockets.collect(),
            position,
            1,
            hooks(processes),
        )
        .map_err(|error| Error::Stopped(error.to_string()))?;
        remote.extend(builders);
        connections.push(guard);
    }

    let failure = thread::scope(|scope| {
        let mut threads = Vec::from_iter(router.map(|router| {
            spawn(scope, "router", abandoned, move || {
                let local = timely_worker(Allocator::Process(router.build()));
                let remote = remote.into_iter().map(|it| timely_worker(Allocator::Tcp(it.build())));
                route(local, remote.collect(), (grid, process), workers, flow, abandoned);
                Ok(())
            })
        }));
        let mut queues = Vec::new();
        for builder in local {
            let (queue, turns) = mpsc::channel();
            queues.push(queue);
            threads.push(spawn(scope, "worker", abandoned, move || {
                let timely = timely_worker(Allocator::Process(builder.build()));
                work(Line::new(timely, process, processes, workers, flow.clone()), turns, abandoned)
            }));
        }
        while let Some(assignment) = next() {
            check(assignment.execution(), workers, processes);
            flow.serve(assignment.execution());
            let (turn, (done, finished)) = (Arc::new((assignment, Shared::default())), mpsc::channel());
            queues.iter().for_each(|queue| drop(queue.send((turn.clone(), done.clone()))));
            drop(done);
            if finished.iter().count() < workers {
                break;
            }
        }
        drop(queues);
        threads
            .into_iter()
            .filter_map(|thread| thread.join().expect("panics are caught"))
            .reduce(|first, _| first)
    });
    let stopped = || abandoned.load(Ordering::Relaxed).then(|| Error::Stopped("it was told to".into()));
    match failure.or_else(stopped) {
        // Dropping the connections waits for the peers to finish, which now they never will.
        Some(error) => {
            mem::forget(connections);
            Err(error)
        }
        None => close(connections),
    }
}

fn check(execution: &Execution, workers: usize, processes: usize) {
    assert_eq!(execution.workers, workers, "the workers stay the same");
    assert_eq!(execution.owners.len(), execution.start.layout.partitions, "each partition has an owner");
    assert!(execution.owners.iter().all(|&owner| owner < workers * processes), "each owner is a worker");
}

/// An assignment, and where a worker says that it has carried it out.
type Turn<A> = (Arc<(A, Shared)>, mpsc::Sender<()>);

/// The life of a worker's thread.
fn work<A: Assignment>(
    mut line: Line,
    turns: mpsc::Receiver<Turn<A>>,
    abandoned: &AtomicBool,
) -> Result<(), Error> {
    let mut tables = None;
    for (turn, done) in turns {
        let ((assignment, shared), started, is_used) = (&*turn, Instant::now(), line.is_used());
        let mut exchange = Exchange::new(line, assignment.execution(), abandoned);
        if is_used {
            check_agreement(assignment, &mut exchange)?;
        }
        assignment.host().worker_started();
        let kept = tables.filter(|_| assignment.is_sequel());
        let mut worker = Worker::start(exchange, kept, assignment.host(), shared, started)?;
        let outcome = worker.run_changesets();
        let left;
        (line, left) = worker.leave();
        // All workers learn of the need for a rebuild at once, and can leave in order.
        if matches!(outcome, Err(Error::NeedsRebuild)) {
            line.finish(abandoned);
            return outcome;
        }
        outcome?;
        tables = Some(left);
        drop(turn);
        _ = done.send(());
    }
    line.finish(abandoned);
    Ok(())
}

/// The connections were made for an earlier execution, so they do not show that all are now at the same one.
fn check_agreement(assignment: &impl Assignment, exchange: &mut Exchange) -> Result<(), Error> {
    let own = u64::from(xxh32(&assignment.name().to_le_bytes(), assignment.is_sequel().into()));
    let (all, workers) = exchange.complete((Sum(own), Sum(1)));
    if all == own * workers { Ok(()) } else { Err(Error::Stopped("another process is at other work".into())) }
}

/// Waits until the peers have all that was sent. The guard of a broken connection panics when it is dropped, and a second
/// one that did so meanwhile would abort the process. So each is dropped by itself.
fn close(mut connections: Vec<CommsGuard>) -> Result<(), Error> {
    while let Some(guard) = connections.pop() {
        if panic::catch_unwind(AssertUnwindSafe(|| drop(guard))).is_err() {
            mem::forget(connections);
            return Err(Error::Stopped("a connection broke".into()));
        }
    }
    Ok(())
}

/// Timely asks for buffers of 1 MiB, and makes do with smaller ones as long as each message fits.
fn hooks(processes: usize) -> Hooks {
    let mut hooks = Hooks::default();
    hooks.refill.logic = Arc::new(move |_| Box::new(vec![0; crate::execution::buffer_bytes(processes)]));
    hooks.refill.limit = Some(1);
    hooks
}

fn timely_worker(allocator: Allocator) -> timely::worker::Worker {
    // Without a clock, timely never parks a waiting worker but lets it spin.
    timely::worker::Worker::new(timely::WorkerConfig::default(), allocator, Some(Instant::now()))
}

/// Starts a thread that sets `abandoned` if it fails, and ends with the reason.
fn spawn<'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    abandoned: &'scope AtomicBool,
    work: impl FnOnce() -> Result<(), Error> + Send + 'scope,
) -> ScopedJoinHandle<'scope, Option<Error>> {
    let guarded = move || {
        let outcome = panic::catch_unwind(AssertUnwindSafe(work));
        // All workers learn of the need for a rebuild at once, and leave in order.
        abandoned.fetch_or(!matches!(outcome, Ok(Ok(()) | Err(Error::NeedsRebuild))), Ordering::Relaxed);
        outcome.map_or_else(cause, Result::err)
    };
    thread::Builder::new().name(name.into()).spawn_scoped(scope, guarded).expect("a thread")
}

/// Why a worker unwound. `None` if it only stopped because another had failed.
fn cause(payload: Box<dyn Any + Send>) -> Option<Error> {
    if payload.is::<Abandoned>() {
        return None;
    } else if let Some(limit) = payload.downcast_ref::<tessera_expression::OverLimit>() {
        return Some(Error::OverLimit(limit.clone()));
    } else if let Some(&full) = payload.downcast_ref() {
        return Some(Error::PartitionFull(full));
    }
    Some(match payload.downcast::<tessera_store::Error>() {
        Ok(error) => Error::Store(*error),
        Err(panic) => {
            let message =
                panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Error::Stopped(message.unwrap_or("a panic").to_owned())
        }
    })
}
