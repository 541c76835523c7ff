//! Lets Ctrl-C stop long work.
//!
//! Python only notes a signal, and handles it when its main thread asks. So the work goes to another thread, while the
//! caller's keeps asking. Work that is in the middle of a long step is left to end by itself, as it touches nothing of Python's.

use std::io::{self, Write};
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use tessera_query::{Closure, LocalShards, Reply, Request, Shards};
use tessera_sandbox::STACK_BYTES;

const CHECK_EVERY: Duration = Duration::from_millis(50);
/// How long interrupted work is waited for, so that it can remove its files before the process ends.
const GRACE: Duration = Duration::from_secs(1);

pyo3::create_exception!(tessera, Error, PyException, "Something failed. Trying again may help.");
pyo3::create_exception!(tessera, InputError, Error, "A file, rule, query or term must be mended first.");

/// Does `work` without the interpreter's lock.
pub(crate) fn interruptible<T: Send + 'static>(
    py: Python,
    work: impl FnOnce(&Stop) -> anyhow::Result<T> + Send + 'static,
) -> PyResult<T> {
    let (stop, (done, mut outcome)) = (Stop::default(), mpsc::channel());
    let (thread, watched) = (std::thread::Builder::new().name("tessera".into()), stop.clone());
    thread.stack_size(STACK_BYTES).spawn(move || drop(done.send(work(&watched))))?;
    let mut wait = |time| {
        let outcome = &mut outcome;
        py.detach(move || outcome.recv_timeout(time))
    };
    let outcome = loop {
        match wait(CHECK_EVERY) {
            Ok(outcome) => break outcome,
            Err(RecvTimeoutError::Disconnected) => {
                return Err(Error::new_err("a bug in tessera: see stderr"));
            }
            Err(RecvTimeoutError::Timeout) => {}
        }
        if let Err(interruption) = py.check_signals() {
            stop.store(true, Relaxed);
            drop(wait(GRACE));
            return Err(interruption);
        }
    };
    outcome.map_err(|error| match tessera_cli::exit::is_bad_input(&error) {
        true => InputError::new_err(format!("{error:#}")),
        false => Error::new_err(format!("{error:#}")),
    })
}

/// Set when the work is no longer wanted.
#[derive(Clone, Default)]
pub(crate) struct Stop(Arc<AtomicBool>);

impl Deref for Stop {
    type Target = AtomicBool;

    fn deref(&self) -> &AtomicBool {
        &self.0
    }
}

impl Stop {
    pub fn check(&self) -> Result<(), tessera_query::Error> {
        if self.load(Relaxed) { Err(tessera_query::Error::Cancelled) } else { Ok(()) }
    }

    /// `inner`, which fails once this is set.
    pub fn watch<T>(&self, inner: T) -> Watched<T> {
        Watched { stop: self.clone(), inner }
    }

    pub fn reader_of(
        &self,
        tessera_engine::StoredClosure { header, partitions }: tessera_engine::StoredClosure,
    ) -> Closure {
        let shards = self.watch(LocalShards { layout: header.layout.clone(), partitions });
        Closure::new(header.layout, Arc::new(shards)).reading_named_nodes(header.upper.reads_named_nodes())
    }
}

pub(crate) struct Watched<T> {
    stop: Stop,
    inner: T,
}

impl Shards for Watched<LocalShards> {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, tessera_query::Error> {
        self.stop.check()?;
        self.inner.ask(requests)
    }
}

impl<W: Write> Write for Watched<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stop.check().map_err(io::Error::other)?;
        self.inner.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}
