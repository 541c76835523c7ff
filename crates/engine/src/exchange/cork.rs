//! Makes one packet of the two messages that end an exchange: the envelopes, and timely's report of progress.
//!
//! Timely's thread for a connection writes each message as soon as it has it. But between machines a small exchange costs
//! by the packet. So the router holds a [`Cork`] while it sends, and no [`Corked`] stream flushes until it lets go.

use std::{
    io::{self, Read, Write},
    net::Shutdown,
    sync::{Arc, PoisonError, RwLock},
    thread,
};

use timely::communication::allocator::zero_copy::stream::Stream;

/// More than this is written at once, as it takes several packets anyway.
const HELD_BYTES_MAX: usize = 64 << 10;

/// Shared by a router and its process's connections.
#[derive(Clone, Default)]
pub(crate) struct Cork(Arc<RwLock<()>>);

impl Cork {
    pub fn put_on<S>(&self, stream: S) -> Corked<S> {
        Corked { stream, cork: self.clone(), held: Vec::new() }
    }

    /// Lets no stream flush until `send` is done. It must not wait for them.
    pub(super) fn hold_during(&self, send: impl FnOnce()) {
        let _held = self.0.write().unwrap_or_else(PoisonError::into_inner);
        send();
    }
}

/// A connection for timely, whose sending thread flushes whenever it has nothing more to write, and then parks.
pub(crate) struct Corked<S> {
    stream: S,
    cork: Cork,
    held: Vec<u8>,
}

impl<S: Write> Corked<S> {
    fn write_held(&mut self) -> io::Result<()> {
        self.stream.write_all(&self.held).map(|()| self.held.clear())
    }
}

impl<S: Write> Write for Corked<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.held.len() + bytes.len() <= HELD_BYTES_MAX {
            return self.held.write(bytes);
        }
        self.write_held()?;
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.cork.0.try_read().is_err() && !self.cork.0.is_poisoned() {
            drop(self.cork.0.read());
            // So the thread does not stay parked, but takes what the router has added, and flushes again.
            thread::current().unpark();
            return Ok(());
        }
        self.write_held()?;
        self.stream.flush()
    }
}

impl<S: Read> Read for Corked<S> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream.read(buffer)
    }
}

impl<S: Stream> Stream for Corked<S> {
    fn try_clone(&self) -> io::Result<Self> {
        Ok(self.cork.put_on(self.stream.try_clone()?))
    }

    fn set_nonblocking(&self, nonblocking: bool) -> io::Result<()> {
        self.stream.set_nonblocking(nonblocking)
    }

    fn shutdown(&self, how: Shutdown) -> io::Result<()> {
        self.stream.shutdown(how)
    }
}
