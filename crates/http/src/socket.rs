//! A client's socket, of which a request can ask whether the client has hung up.
//!
//! hyper notices that only when it next reads. By then a node that wakes from a pause may have carried out a request that was given up long ago.
//! And it does not read while it has bytes in hand, such as a line end after a query, or a body that is not being taken.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Clones are the same socket, which closes with the last.
#[derive(Clone)]
pub(crate) struct SharedSocket(Arc<Mutex<TcpStream>>);

impl SharedSocket {
    pub fn new(socket: TcpStream) -> Self {
        Self(Arc::new(Mutex::new(socket)))
    }

    /// Returns soon after the client has hung up.
    pub async fn hang_up(&self) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            if self.has_hung_up() {
                return;
            }
        }
    }

    pub fn has_hung_up(&self) -> bool {
        let socket = self.0.lock();
        match SockRef::from(&*socket).peek(&mut [MaybeUninit::uninit()]) {
            Ok(0) => true,
            // Unread bytes, such as the end of a TLS session, hide the end of the stream.
            Ok(_) => {
                matches!(socket.ready(Interest::READABLE).now_or_never(), Some(Ok(it)) if it.is_read_closed())
            }
            Err(error) => error.kind() != io::ErrorKind::WouldBlock,
        }
    }
}

impl AsyncRead for SharedSocket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for SharedSocket {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}
