//! Parses a document in a sandbox, whose memory is taken from the stream's room as it grows.

use std::io::{self, Cursor, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use tessera_sandbox::{Ended, Message, Parent, Sandbox, Task, Usage};

use super::LeftOut;
use super::statements::{BATCH_BYTES, Statements, statements};
use crate::{Error, Format, Room, Scope, Terms};

/// A list of small numbers grows about 130 times, and little else comes near.
pub const EXPANSION_MAX: u64 = 500;
pub const EXPANSION_FREE_BYTES: u64 = 256 << 20;

/// A parser may spend this, and a second more for each so many bytes that it reads: in all, and between two batches.
const CPU_TIME_MAX: Duration = Duration::from_secs(10);
const BYTES_PER_SECOND_MIN: usize = 128 << 10;
const BYTES_PER_SECOND_MIN_IN_BATCH: usize = 4 << 20;
/// About what any parser needs. Were that counted, a few long uploads could keep all others waiting for room.
const UNCOUNTED_BYTES: usize = 4 << 20;

/// The task of parsing one document.
#[derive(Serialize, Deserialize)]
pub struct Parse {
    pub(crate) format: Format,
    /// The one that its sender has named.
    pub(crate) charset: Option<String>,
    pub(crate) scope: Scope,
}

impl Parse {
    pub(crate) fn new(format: Format, scope: Scope) -> Self {
        Self { format, charset: None, scope }
    }
}

/// What [`Parse`] says to its parent.
#[derive(Serialize, Deserialize)]
pub enum Call {
    /// The reply is empty at the end of the text.
    MoreText,
    Batch(Terms),
}

impl Task for Parse {
    const NAME: &'static str = "document";
    type Call = Call;
    /// What was left out.
    type Outcome = Result<Option<String>, Error>;

    fn run(self, parent: Parent) -> Self::Outcome {
        let text = Text { parent, unread: Cursor::default() };
        let left_out = LeftOut::default();
        statements(text, self, left_out.clone())
            .try_for_each(|batch| batch.map(|it| parent.call(&Call::Batch(it))))?;
        Ok(left_out.get().cloned())
    }
}

struct Text {
    parent: Parent,
    unread: Cursor<ByteBuf>,
}

impl Read for Text {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.position() == self.unread.get_ref().len() as u64 {
            self.unread = Cursor::new(self.parent.call(&Call::MoreText));
        }
        self.unread.read(buffer)
    }
}

/// The parent's side of a [`Parse`].
pub(super) struct Sandboxed<R> {
    text: R,
    task: Parse,
    sandbox: Option<Sandbox>,
    room: Room,
    is_cancelled: Arc<AtomicBool>,
    read_bytes: usize,
    cpu_time: Duration,
    left_out: LeftOut,
}

impl<'a, R: Read + Send + 'a> Sandboxed<R> {
    pub fn statements(
        text: R,
        task: Parse,
        room: Room,
        is_cancelled: Arc<AtomicBool>,
        left_out: LeftOut,
    ) -> Statements<'a> {
        let (sandbox, read_bytes, cpu_time) = Default::default();
        let mut parser =
            Some(Self { text, task, sandbox, room, is_cancelled, read_bytes, cpu_time, left_out });
        Box::new(std::iter::from_fn(move || {
            let batch = parser.as_mut()?.next_batch().transpose();
            parser.take_if(|_| !matches!(batch, Some(Ok(_))));
            batch
        }))
    }

    fn next_batch(&mut self) -> Result<Option<Terms>, Error> {
        let Self { text, task, sandbox, room, is_cancelled, read_bytes, cpu_time, left_out } = self;
        match sandbox {
            Some(sandbox) => sandbox.reply(&())?,
            None => sandbox.insert(Sandbox::start()?).begin(task)?,
        }
        let sandbox = sandbox.as_mut().expect("it has been started");
        let (cpu_time_before, read_bytes_before) = (*cpu_time, *read_bytes);
        loop {
            let allowance =
                |bytes: usize, rate: usize| CPU_TIME_MAX + Duration::from_secs((bytes / rate) as u64);
            let time_max = allowance(*read_bytes, BYTES_PER_SECOND_MIN).min(
                cpu_time_before + allowance(*read_bytes - read_bytes_before, BYTES_PER_SECOND_MIN_IN_BATCH),
            );
            let bytes_max = EXPANSION_FREE_BYTES + EXPANSION_MAX * *read_bytes as u64;
            let mut watch = |usage: Usage| {
                if is_cancelled.load(Relaxed) {
                    return Err(Ended::Interrupted("nobody wants it any more".into()).into());
                }
                *cpu_time = usage.cpu_time;
                usage.check(time_max, bytes_max as usize)?;
                room.grow_to(usage.memory_bytes.saturating_sub(UNCOUNTED_BYTES), "parsing the document")
            };
            match sandbox.next::<Parse, Error>(&mut watch)? {
                Message::Call(Call::MoreText) => {
                    let mut more = Vec::with_capacity(BATCH_BYTES);
                    *read_bytes += text.take(BATCH_BYTES as u64).read_to_end(&mut more)?;
                    sandbox.reply(&ByteBuf::from(more))?;
                }
                Message::Call(Call::Batch(batch)) => return Ok(Some(batch)),
                Message::Done(outcome) => {
                    _ = outcome?.map(|what| left_out.set(what));
                    return Ok(None);
                }
            }
        }
    }
}

impl From<Ended> for Error {
    fn from(ended: Ended) -> Self {
        let message = format!("the document {ended}");
        match ended {
            Ended::Interrupted(_) => io::Error::other(message).into(),
            Ended::OverLimit(_) | Ended::Panicked(_) => Self::unusable(message),
        }
    }
}
