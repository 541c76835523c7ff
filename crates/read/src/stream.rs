//! Turns what a blocking thread writes into an output that cannot look whole unless it is.
//!
//! The first piece is held back, so a short answer, or an early failure, is known as such before anything is sent. After that,
//! the stream ends cleanly only when the writer has said that it is done; a failure or a panic breaks it off.

use std::io;
use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tessera_node::{Error, shortened};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub(crate) const PIECE_BYTES: usize = 1 << 18;
/// Writing this much never waits for the client.
pub(crate) const QUEUED_BYTES_MAX: usize = 4 * PIECE_BYTES;
/// The answer is broken off if its client reads nothing for this long.
pub(crate) const STALL_TIME_MAX: Duration = Duration::from_secs(60);

enum OutputPiece {
    More(Bytes),
    Last(Bytes),
    Failed(Error),
}

/// What a read gives.
pub enum Output {
    /// All of it.
    Whole(Bytes),
    /// It is whole only if the stream ends without an error. Dropping the stream stops the read.
    Streamed(BoxStream<'static, Result<Bytes, Error>>),
}

/// The writing end of an [`Output`].
pub(crate) struct OutputWriter {
    buffer: Vec<u8>,
    messages: mpsc::Sender<OutputPiece>,
    runtime: Handle,
}

impl OutputWriter {
    /// Once this has succeeded, the next write does not wait.
    pub async fn room(&self, patience: Duration) -> io::Result<()> {
        let room = timeout(patience, self.messages.reserve()).await;
        room.ok().and_then(Result::ok).map(drop).ok_or_else(stopped_reading)
    }

    fn send(&self, message: OutputPiece) -> io::Result<()> {
        self.runtime.block_on(self.room(STALL_TIME_MAX))?;
        self.messages.try_send(message).map_err(|_| stopped_reading())
    }
}

fn stopped_reading() -> io::Error {
    io::Error::new(io::ErrorKind::BrokenPipe, "the client has stopped reading")
}

impl Write for OutputWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= PIECE_BYTES {
            let piece = std::mem::take(&mut self.buffer);
            self.send(OutputPiece::More(piece.into()))?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// What `produce` writes. `cancelled` fires when nobody wants it any more.
pub(crate) async fn output(
    cancelled: CancellationToken,
    produce: impl FnOnce(&mut OutputWriter) -> Result<(), Error> + Send + 'static,
) -> Result<Output, Error> {
    let (messages, mut received) = mpsc::channel(QUEUED_BYTES_MAX / PIECE_BYTES);
    let wanted = cancelled.drop_guard();
    tokio::task::spawn_blocking(move || {
        let mut writer = OutputWriter { buffer: Vec::new(), messages, runtime: Handle::current() };
        let last = match produce(&mut writer) {
            Ok(()) => OutputPiece::Last(std::mem::take(&mut writer.buffer).into()),
            Err(error) => OutputPiece::Failed(error),
        };
        drop(writer.send(last));
    });
    let first = match received.recv().await {
        Some(OutputPiece::Last(whole)) => return Ok(Output::Whole(whole)),
        Some(OutputPiece::Failed(error)) => return Err(error),
        None => return Err(Error::internal("the read stopped without a reason")),
        Some(OutputPiece::More(first)) => first,
    };
    let rest = stream::try_unfold(Some((received, wanted)), async |state| {
        let Some((mut received, wanted)) = state else { return Ok(None) };
        match received.recv().await {
            Some(OutputPiece::More(piece)) => Ok(Some((piece, Some((received, wanted))))),
            Some(OutputPiece::Last(piece)) => Ok(Some((piece, None))),
            Some(OutputPiece::Failed(error)) => {
                tracing::warn!(problem = shortened(&error), "breaking off an answer");
                Err(error)
            }
            None => Err(Error::unavailable("the read stopped")),
        }
    });
    Ok(Output::Streamed(stream::once(async { Ok(first) }).chain(rest).boxed()))
}
