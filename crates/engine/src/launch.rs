//! Starts a process's workers, and brings them all down if one fails.

use std::{
    any::Any,
    mem,
    net::TcpStream,
    panic::{self, AssertUnwindSafe},
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use timely::communication::{
    Hooks,
    allocator::{
        Allocator, ProcessBuilder,
        zero_copy::{allocator::TcpBuilder, initialize::initialize_networking_from_sockets},
    },
};

use crate::{
    Error, Host, Job, Stream,
    mesh::{Abandoned, Mesh},
    worker::{Feeds, Worker},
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
    let local = ProcessBuilder::new_typed_vector(job.workers, hooks.refill.clone(), None);
    let (builders, connections) =
        initialize_networking_from_sockets(local, peers.sockets, peers.process, job.workers, hooks)
            .map_err(|error| Error::Stopped(error.to_string()))?;

    let (abandoned, feeds) = (AtomicBool::new(false), Feeds::default());
    let work = |builder| {
        let outcome = panic::catch_unwind(AssertUnwindSafe(|| {
            let allocator = Allocator::Tcp(TcpBuilder::build(builder));
            // Without a clock, timely never parks a waiting worker but lets it spin.
            let clock = Some(std::time::Instant::now());
            let timely = timely::worker::Worker::new(timely::WorkerConfig::default(), allocator, clock);
            Worker::start(Mesh::new(timely, job, &abandoned), job, host)?.run(&feeds)
        }));
        abandoned.fetch_or(!matches!(outcome, Ok(Ok(()))), Ordering::Relaxed);
        outcome.map_or_else(cause, Result::err)
    };
    let failure = thread::scope(|scope| {
        let spawn =
            |builder| thread::Builder::new().name("worker".into()).spawn_scoped(scope, || work(builder));
        let workers: Vec<_> = builders.into_iter().map(|builder| spawn(builder).expect("a thread")).collect();
        workers
            .into_iter()
            .filter_map(|worker| worker.join().expect("panics are caught"))
            .reduce(|first, _| first)
    });
    match failure {
        // Dropping the connections waits for the peers to finish, which now they never will.
        Some(error) => {
            mem::forget(connections);
            Err(error)
        }
        None => panic::catch_unwind(AssertUnwindSafe(|| drop(connections)))
            .map_err(|_| Error::Stopped("a connection broke".into())),
    }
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
