//! Starts a process's workers, and brings them all down if one fails.

use std::{
    any::Any,
    mem,
    net::TcpStream,
    panic::{self, AssertUnwindSafe},
    sync::atomic::{AtomicBool, Ordering},
    thread::{self, Scope, ScopedJoinHandle},
};

use timely::communication::{
    Hooks,
    allocator::{
        Allocator, ProcessBuilder,
        zero_copy::{initialize::initialize_networking_from_sockets, stream::Stream},
    },
};

use crate::{
    exchange::{Abandoned, Exchange, route},
    job::{Error, Host, Job},
    worker::{Shared, Worker},
};

/// A process's connections to the others that run the same job.
#[derive(Debug)]
pub struct Peers<S> {
    /// Which process this is.
    pub process: usize,
    /// A blocking stream to each process, and `None` at this one's own place.
    pub sockets: Vec<Option<S>>,
}

/// Runs a job in this process alone.
pub fn run_alone(job: &Job, host: &dyn Host) -> Result<(), Error> {
    run(job, host, Peers::<TcpStream> { process: 0, sockets: vec![None] })
}

/// Runs this process's part of a job, until the host has no more input at a fixpoint.
///
/// It waits for ever on a peer that is silent or gone, since only the caller can know that it is time to give
/// up. After an error the connections stay open, so the process should end.
pub fn run<S: Stream + 'static>(job: &Job, host: &dyn Host, peers: Peers<S>) -> Result<(), Error> {
    assert_eq!(job.owners.len(), job.start.layout.partitions, "each partition has an owner");
    assert!(
        job.owners.iter().all(|&owner| owner < job.workers * peers.sockets.len()),
        "each owner is a worker"
    );

    let mut hooks = Hooks::default();
    hooks.refill.limit = Some(1);
    let allocators = |threads| ProcessBuilder::new_typed_vector(threads, hooks.refill.clone(), None);
    let (process, processes) = (peers.process, peers.sockets.len());
    // The workers and the router share one timely computation, and the routers of all processes another.
    // A process that is alone needs no router.
    let mut local = allocators(job.workers + usize::from(processes > 1));
    let routers = local.split_off(job.workers);
    let (global, connections) =
        initialize_networking_from_sockets(allocators(1), peers.sockets, process, 1, hooks)
            .map_err(|error| Error::Stopped(error.to_string()))?;

    let (unset, shared) = (AtomicBool::new(false), &Shared::default());
    let abandoned = host.stop_flag().unwrap_or(&unset);
    let failure = thread::scope(|scope| {
        let mut threads = Vec::from_iter(routers.into_iter().zip(global).map(|(router, global)| {
            spawn(scope, "router", abandoned, || {
                let [local, global] = [Allocator::Process(router.build()), Allocator::Tcp(global.build())];
                route(timely_worker(local), timely_worker(global), job, abandoned);
                Ok(())
            })
        }));
        threads.extend(local.into_iter().map(|builder| {
            spawn(scope, "worker", abandoned, move || {
                let timely = timely_worker(Allocator::Process(builder.build()));
                let exchange = Exchange::new(timely, process, processes, job, abandoned);
                Worker::start(exchange, host, shared)?.run()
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
        None => panic::catch_unwind(AssertUnwindSafe(|| drop(connections)))
            .map_err(|_| Error::Stopped("a connection broke".into())),
    }
}

fn timely_worker(allocator: Allocator) -> timely::worker::Worker {
    // Without a clock, timely never parks a waiting worker but lets it spin.
    timely::worker::Worker::new(timely::WorkerConfig::default(), allocator, Some(std::time::Instant::now()))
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

/// Why a worker unwound, unless it only followed another.
fn cause(payload: Box<dyn Any + Send>) -> Option<Error> {
    if payload.is::<Abandoned>() {
        return None;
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
