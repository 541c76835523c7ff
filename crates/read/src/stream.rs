//! Turns what a blocking thread writes into an output that cannot look whole unless it is.
//!
//! The first piece is held back, so a short answer, or an early failure, is known as such before anything is sent. After that,
//! the stream ends cleanly only when the writer has said that it is done; a failure or a panic breaks it off.
//!
//! A writer waits for its client, so it never has one of the threads that the node's files need.

use std::io;
use std::io::Write;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, stream};
use tessera_node::{Error, shortened};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

pub(crate) const PIECE_BYTES: usize = 1 << 18;
/// Writing this much never waits for the client.
pub(crate) const QUEUED_BYTES_MAX: usize = 4 * PIECE_BYTES;
/// The answer is broken off if its client reads nothing for this long.
pub(crate) const STALL_TIME_MAX: Duration = Duration::from_secs(60);
/// A client that has kept its writer waiting for this long in all is slow.
const SLOW_AFTER: Duration = Duration::from_secs(10);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// More than a node has connections, so that no writer waits for another's client.
const WRITERS_MAX: usize = 1 << 14;
/// The node decodes a query's stages, which may nest deeply. Only the pages that are touched cost memory.
const WRITER_STACK_BYTES: usize = 64 << 20;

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

impl Output {
    /// The most that a stream holds for a client that does not read: the queue, and a piece at each of its ends.
    pub const STREAMED_BYTES_MAX: usize = QUEUED_BYTES_MAX + 2 * PIECE_BYTES;
}

/// The writing end of an [`Output`].
pub(crate) struct OutputWriter {
    buffer: Vec<u8>,
    messages: mpsc::Sender<OutputPiece>,
    runtime: Handle,
    /// Whether others want what the writer holds. The answer is then broken off if its client is slow.
    pub is_in_the_way: Option<Box<dyn Fn() -> bool + Send + Sync>>,
    waited: Duration,
}

impl OutputWriter {
    /// Once this has succeeded, the next write does not wait.
    pub async fn room(&self, patience: Duration) -> io::Result<()> {
        let room = timeout(patience, self.messages.reserve()).await;
        room.ok().and_then(Result::ok).map(drop).ok_or_else(stopped_reading)
    }

    fn send(&mut self, message: OutputPiece) -> io::Result<()> {
        let (started, before) = (Instant::now(), self.waited);
        loop {
            let room = self.runtime.block_on(self.room(LOOK_EVERY));
            self.waited = before + started.elapsed();
            let gives_way = self.waited > SLOW_AFTER && self.is_in_the_way.as_ref().is_some_and(|is| is());
            match room {
                Ok(()) => break,
                Err(_) if gives_way => {
                    return Err(io::Error::other("the client reads too slowly, and others are waiting"));
                }
                Err(error) if self.messages.is_closed() || started.elapsed() > STALL_TIME_MAX => {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        self.messages.try_send(message).map_err(|_| stopped_reading())
    }
}

fn stopped_reading() -> io::Error {
    io::Error::new(io::ErrorKind::BrokenPipe, "the client has stopped reading")
}

impl Write for OutputWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(PIECE_BYTES - self.buffer.len())];
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= PIECE_BYTES {
            let piece = std::mem::replace(&mut self.buffer, Vec::with_capacity(PIECE_BYTES));
            self.send(OutputPiece::More(piece.into_boxed_slice().into()))?;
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
    static WRITERS: LazyLock<Runtime> = LazyLock::new(|| {
        let mut builder = Builder::new_current_thread();
        builder
            .thread_name("answers")
            .thread_stack_size(WRITER_STACK_BYTES)
            .max_blocking_threads(WRITERS_MAX);
        builder.build().expect("it needs no resources")
    });
    let (messages, mut received) = mpsc::channel(QUEUED_BYTES_MAX / PIECE_BYTES);
    let (wanted, runtime) = (cancelled.drop_guard(), Handle::current());
    WRITERS.spawn_blocking(move || {
        let _on_the_node = runtime.enter();
        let mut writer = OutputWriter {
            buffer: Vec::new(),
            messages,
            runtime: Handle::current(),
            is_in_the_way: None,
            waited: Duration::ZERO,
        };
        let last = match produce(&mut writer) {
            Ok(()) => OutputPiece::Last(std::mem::take(&mut writer.buffer).into_boxed_slice().into()),
            Err(error) => OutputPiece::Failed(error),
        };
        writer.is_in_the_way = None;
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

#[test]
fn an_unread_answer_holds_no_thread_of_the_node() {
    let runtime = Builder::new_multi_thread().max_blocking_threads(1).enable_time().build().unwrap();
    runtime.block_on(async {
        let write = |out: &mut OutputWriter| {
            (0..8).try_for_each(|_| out.write_all(&vec![0; PIECE_BYTES])).map_err(Error::unavailable)
        };
        let _unread = output(CancellationToken::new(), write).await.unwrap();
        let other_work = timeout(STALL_TIME_MAX / 2, tokio::task::spawn_blocking(|| ()));
        other_work.await.expect("a thread is free").unwrap();
    });
}
