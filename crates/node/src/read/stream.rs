//! Turns what a blocking thread writes into a response that cannot look whole unless it is.
//!
//! The first piece is held back, so a short answer, or an early failure, gets its proper status. After that,
//! the body ends cleanly only when the writer has said that it is done; a failure or a panic breaks it off.

use std::{
    io::{self, Write},
    time::Duration,
};

use axum::{
    body::Body,
    http::{StatusCode, Version},
};
use bytes::Bytes;
use futures::{StreamExt, stream};
use tokio::{runtime::Handle, sync::mpsc, time::timeout};
use tokio_util::sync::CancellationToken;

use crate::http::Problem;

pub(super) const PIECE_BYTES: usize = 1 << 18;
/// Writing this much never waits for the client.
pub(super) const QUEUED_BYTES_MAX: usize = 4 * PIECE_BYTES;
/// The answer is broken off if its client reads nothing for this long.
pub(super) const STALL_TIME_MAX: Duration = Duration::from_secs(60);

enum Message {
    Piece(Bytes),
    Last(Bytes),
    Failed(Problem),
}

/// The writing end of a body.
pub(super) struct Writer {
    buffer: Vec<u8>,
    messages: mpsc::Sender<Message>,
    runtime: Handle,
}

impl Writer {
    /// Once this has succeeded, the next write does not wait.
    pub async fn room(&self, patience: Duration) -> io::Result<()> {
        let room = timeout(patience, self.messages.reserve()).await;
        room.ok().and_then(Result::ok).map(drop).ok_or_else(stopped_reading)
    }

    fn send(&self, message: Message) -> io::Result<()> {
        self.runtime.block_on(self.room(STALL_TIME_MAX))?;
        self.messages.try_send(message).map_err(|_| stopped_reading())
    }
}

fn stopped_reading() -> io::Error {
    io::Error::new(io::ErrorKind::BrokenPipe, "the client has stopped reading")
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= PIECE_BYTES {
            let piece = std::mem::take(&mut self.buffer);
            self.send(Message::Piece(piece.into()))?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The body that `produce` writes. `cancelled` fires when nobody wants it any more.
pub(super) async fn body(
    http: Version,
    cancelled: CancellationToken,
    produce: impl FnOnce(&mut Writer) -> Result<(), Problem> + Send + 'static,
) -> Result<Body, Problem> {
    let (messages, mut received) = mpsc::channel(QUEUED_BYTES_MAX / PIECE_BYTES);
    let wanted = cancelled.drop_guard();
    tokio::task::spawn_blocking(move || {
        let mut writer = Writer { buffer: Vec::new(), messages, runtime: Handle::current() };
        let last = match produce(&mut writer) {
            Ok(()) => Message::Last(std::mem::take(&mut writer.buffer).into()),
            Err(problem) => Message::Failed(problem),
        };
        drop(writer.send(last));
    });
    let first = match received.recv().await {
        Some(Message::Last(whole)) => return Ok(whole.into()),
        Some(Message::Failed(problem)) => return Err(problem),
        None => return Err(Problem::internal("the read stopped without a reason")),
        Some(Message::Piece(_)) if http < Version::HTTP_11 => {
            let why = "a long answer needs HTTP/1.1, in which a broken stream can be told from a whole one";
            return Err(Problem::new(StatusCode::UPGRADE_REQUIRED, why));
        }
        Some(Message::Piece(first)) => first,
    };
    let rest = stream::try_unfold(Some((received, wanted)), async |state| {
        let Some((mut received, wanted)) = state else { return Ok(None) };
        match received.recv().await {
            Some(Message::Piece(piece)) => Ok(Some((piece, Some((received, wanted))))),
            Some(Message::Last(piece)) => Ok(Some((piece, None))),
            Some(Message::Failed(problem)) => {
                tracing::warn!(%problem, "breaking off an answer");
                Err(problem)
            }
            None => Err(Problem::retry("the read stopped")),
        }
    });
    Ok(Body::from_stream(stream::once(async { Ok(first) }).chain(rest)))
}
