//! Starts a process's workers, and brings them all down if one fails.

use std::{
    any::Any,
    collections::BTreeMap,
    mem,
    net::TcpStream,
    panic::{self, AssertUnwindSafe},
    sync::atomic::{AtomicBool, Ordering},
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

use super::{Shared, Worker};
use crate::{
    dataflow::{Abandoned, Exchange, Grid, Neighbour, route},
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
    assert_eq!(execution.owners.len(), execution.start.layout.partitions, "each partition has an owner");
    let Peers { process, grid, mut sockets } = peers;
    let processes = grid.processes;
    assert!(
        execution.owners.iter().all(|&owner| owner < execution.workers * processes),
        "each owner is a worker"
    );

    let allocators = |threads| ProcessBuilder::new_typed_vector(threads, hooks().refill, None);
    // The workers and the router share one timely computation, and the routers of each row or column another.
    // A process that is alone needs no router.
    let mut local = allocators(execution.workers + usize::from(processes > 1));
    let router = local.split_off(execution.workers).pop();
    let (mut remote, mut connections) = (Vec::new(), Vec::new());
    for hop in grid.hops() {
        let members = grid.members(hop, process);
        let sockets = members.iter().map(|&member| sockets.remove(&(hop, member)));
        let position = members.binary_search(&process).expect("a process is in its own row and column");
        let (builders, guard) =
            initialize_networking_from_sockets(allocators(1), sockets.collect(), position, 1, hooks())
                .map_err(|error| Error::Stopped(error.to_string()))?;
        remote.extend(builders.into_iter().map(|builder| (hop, builder)));
        connections.push(guard);
    }

    let (unset, shared) = (AtomicBool::new(false), &Shared::default());
    let abandoned = host.stop_flag().unwrap_or(&unset);
    let failure = thread::scope(|scope| {
        let mut threads = Vec::from_iter(router.map(|router| {
            spawn(scope, "router", abandoned, move || {
                let local = timely_worker(Allocator::Process(router.build()));
                let remote =
                    remote.into_iter().map(|(hop, it)| (hop, timely_worker(Allocator::Tcp(it.build()))));
                route(local, remote.collect(), (grid, process), execution, abandoned);
                Ok(())
            })
        }));
        threads.extend(local.into_iter().map(|builder| {
            spawn(scope, "worker", abandoned, move || {
                host.worker_started();
                let started = Instant::now();
                let timely = timely_worker(Allocator::Process(builder.build()));
                let exchange = Exchange::new(timely, process, processes, execution, abandoned);
                Worker::start(exchange, host, shared, started)?.run()
            })
        }));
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

fn hooks() -> Hooks {
    let mut hooks = Hooks::default();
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
