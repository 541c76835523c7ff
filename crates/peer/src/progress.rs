//! A limit on the time in which a call makes no progress, for calls of any size on links of any speed.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, sleep_until};

use crate::wire::Connection;

/// When a call last sent or received anything, or else when it began.
pub(crate) struct Progress(Mutex<Instant>);

impl Progress {
    pub fn new() -> Self {
        Self(Instant::now().into())
    }

    /// Returns once there has been none for so long.
    pub async fn until_stalled(&self, time: Duration) {
        let due = || *self.0.lock() + time;
        while Instant::now() < due() {
            sleep_until(due()).await;
        }
    }

    pub fn note_now(&self) {
        *self.0.lock() = Instant::now();
    }

    fn note<T>(&self, poll: Poll<T>) -> Poll<T> {
        if poll.is_ready() {
            self.note_now();
        }
        poll
    }
}

/// A connection that notes its progress.
pub(crate) struct Watched<'a>(pub &'a mut Connection, pub &'a Progress);

impl AsyncRead for Watched<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.1.note(Pin::new(&mut self.0).poll_read(cx, buffer))
    }
}

impl AsyncWrite for Watched<'_> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.1.note(Pin::new(&mut self.0).poll_write(cx, bytes))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
