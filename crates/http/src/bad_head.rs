//! Gives the answer to a request whose head cannot be read the same form as our other errors.
//!
//! hyper answers such a request itself, with a status and no body, and has no hook for that. But whatever it writes
//! while no request is being answered can only be such an answer. So that is held back, and replaced.

use std::io;
use std::io::IoSlice;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::http::StatusCode;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

use crate::Problem;
use crate::unread::Outlet;

#[derive(Default)]
struct AnswerCounts {
    /// How many hyper has yet to get the whole of.
    unfinished: usize,
    /// Whether any is unfinished, or may still be in hyper's buffer.
    are_unsent: bool,
}

/// Shared between a connection's [`ClientStream`] and its service.
#[derive(Clone, Default)]
pub(crate) struct OpenAnswers(Arc<Mutex<AnswerCounts>>);

/// Must live from the arrival of a request until hyper drops the body of its answer.
pub(crate) struct OpenAnswer(OpenAnswers);

impl OpenAnswers {
    pub fn begin(&self) -> OpenAnswer {
        let mut answers = self.0.lock();
        (answers.unfinished, answers.are_unsent) = (answers.unfinished + 1, true);
        OpenAnswer(self.clone())
    }
}

impl Drop for OpenAnswer {
    fn drop(&mut self) {
        self.0.0.lock().unfinished -= 1;
    }
}

/// A client's connection, as hyper is to use it.
pub(crate) struct ClientStream<S> {
    inner: S,
    open_answers: OpenAnswers,
    outlet: Arc<Outlet>,
    held_back: Vec<u8>,
}

impl<S: AsyncRead + AsyncWrite + Unpin> ClientStream<S> {
    pub fn new(inner: S, open_answers: OpenAnswers, outlet: Arc<Outlet>) -> Self {
        Self { inner, open_answers, outlet, held_back: Vec::new() }
    }

    /// Sends a last answer, if none is under way and that takes no waiting.
    pub fn refuse(mut self, problem: &Problem) {
        if !self.open_answers.0.lock().are_unsent {
            let send = async {
                self.inner.write_all(problem.as_last_answer().as_bytes()).await?;
                self.inner.shutdown().await
            };
            drop(send.now_or_never());
        }
    }

    /// Once hyper is done: sends our answer in place of its own, if it had one.
    pub async fn finish(mut self) -> io::Result<()> {
        let status = self.held_back.split(|&byte| byte == b' ').nth(1);
        let Some(status) = status.and_then(|code| StatusCode::from_bytes(code).ok()) else { return Ok(()) };
        let detail = match status {
            StatusCode::BAD_REQUEST => "the request is not valid HTTP/1.1",
            _ => "a URL may have 64 KiB, and a request's head 96 KiB: send a long query with POST",
        };
        self.inner.write_all(Problem::new(status, detail).as_last_answer().as_bytes()).await?;
        self.inner.shutdown().await?;
        // Closing on a client that is still sending would reset the connection and lose it the answer.
        tokio::io::copy(&mut self.inner, &mut tokio::io::sink()).await.map(drop)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ClientStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ClientStream<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if !self.open_answers.0.lock().are_unsent {
            return Poll::Ready(io::Write::write_vectored(&mut self.held_back, parts));
        }
        let written = Pin::new(&mut self.inner).poll_write_vectored(context, parts);
        self.outlet.note(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    /// hyper calls this only once it has written all that it had.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.inner).poll_flush(context);
        ready!(self.outlet.note(flushed))?;
        let mut answers = self.open_answers.0.lock();
        answers.are_unsent = answers.unfinished > 0;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if self.held_back.is_empty() {
            Pin::new(&mut self.inner).poll_shutdown(context)
        } else {
            Poll::Ready(Ok(()))
        }
    }
}
