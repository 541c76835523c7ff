//! The dialling end of one connection, which carries any number of calls at once.
//!
//! Each call has a number, and replies come in pieces in any order. So a call that is given up harms no other: the peer is told
//! that it has left, and the connection stays. The peer confirms that with a *receipt*, which also shows that it has caught up.
//! A connection is given up only by its [`Health`], and even then its calls may end on it.

use std::collections::HashMap;
use std::io;
use std::os::fd::RawFd;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, ReadHalf, WriteHalf};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::Throttle;
use crate::lanes::Lane;
use crate::progress::{Progress, Watched};
use crate::wire::{self, Connection, Head, Piece};

/// A receipt that takes longer than this is overdue.
pub(crate) const RECEIPT_TIME: Duration = Duration::from_millis(500);

/// What the receipts say of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    /// The peer has spoken since it was last asked to.
    Sound,
    /// It has just been asked.
    Asked,
    /// Its machine takes what is sent, but its process is late. More calls or a new connection would only add to its work.
    Behind,
    /// It is closed, or packets do not get through. TCP would take ever longer to notice that they do again.
    Lost,
}

/// Dropping it closes the connection.
pub(crate) struct Link {
    state: Arc<Mutex<State>>,
    outgoing: mpsc::UnboundedSender<Outgoing>,
    task: AbortOnDropHandle<()>,
}

struct State {
    /// `None` once it is closed.
    socket: Option<RawFd>,
    calls: HashMap<u64, Pending>,
    heard: Instant,
    /// Since when a receipt has been awaited without a word from the peer.
    asked: Option<Instant>,
    receipts_owed: usize,
    /// Told when the connection may have become usable, or never will.
    changed: Arc<Notify>,
}

struct Pending {
    /// The request until it is being written, and then as much of the reply as has come.
    bytes: Vec<u8>,
    is_sent: bool,
    progress: Arc<Progress>,
    done: oneshot::Sender<io::Result<Vec<u8>>>,
}

enum Outgoing {
    Request(u64),
    Leave(u64),
}

impl Link {
    /// `socket` is the one beneath `connection`. The link is served by a task of the current runtime.
    pub fn new(
        (connection, socket): (Connection, RawFd),
        lane: Lane,
        throttle: Arc<Throttle>,
        changed: Arc<Notify>,
    ) -> Self {
        let (socket, calls, heard) = (Some(socket), HashMap::new(), Instant::now());
        let state =
            Arc::new(Mutex::new(State { socket, calls, heard, asked: None, receipts_owed: 0, changed }));
        let ((outgoing, queued), (reader, writer)) =
            (mpsc::unbounded_channel(), tokio::io::split(connection));
        let mut open = Open { state: state.clone(), reader, writer };
        let task = tokio::spawn(async move {
            let Open { state, reader, writer } = &mut open;
            let ended = tokio::select! {
                ended = read_replies(state, reader) => ended,
                ended = write_requests(state, writer, queued, lane, &throttle) => ended,
            };
            state.lock().close(&ended.err().unwrap_or(io::ErrorKind::ConnectionAborted.into()));
        });
        Self { state, outgoing, task: AbortOnDropHandle::new(task) }
    }

    /// Sends the `frame` of the call with that `number`, and returns the reply's message. Dropping the future tells the peer.
    /// If the call has the connection to itself and is not all sent by then, it closes the connection instead.
    pub async fn call(
        &self,
        (number, frame): (u64, Vec<u8>),
        is_alone: bool,
        progress: Arc<Progress>,
    ) -> io::Result<Vec<u8>> {
        let (done, reply) = oneshot::channel();
        {
            let mut state = self.state.lock();
            state.socket.ok_or(io::ErrorKind::ConnectionReset)?;
            state.calls.insert(number, Pending { bytes: frame, is_sent: false, progress, done });
        }
        let _leaving = Leaving { link: self, number, is_alone };
        _ = self.outgoing.send(Outgoing::Request(number));
        reply.await.unwrap_or_else(|_| Err(io::ErrorKind::ConnectionAborted.into()))
    }

    /// Asks for a sign of life, unless one is awaited already.
    pub fn probe(&self) {
        let mut state = self.state.lock();
        if state.asked.is_none() {
            self.ask_for_receipt(&mut state, Piece::RECEIPT);
        }
    }

    fn ask_for_receipt(&self, state: &mut State, leaving: u64) {
        state.asked.get_or_insert_with(Instant::now);
        state.receipts_owed += 1;
        _ = self.outgoing.send(Outgoing::Leave(leaving));
    }

    /// When anything last came from the peer.
    pub fn heard(&self) -> Instant {
        self.state.lock().heard
    }

    /// Whether the peer has read all that was sent for earlier calls.
    pub fn is_drained(&self) -> bool {
        self.state.lock().receipts_owed == 0
    }

    /// A proxy may swallow what it has acknowledged. So a peer counts as merely behind for no longer than `behind_max`.
    pub fn health(&self, behind_max: Duration) -> Health {
        let state = self.state.lock();
        match (state.socket, state.asked.map(|since| since.elapsed())) {
            (None, _) => Health::Lost,
            (_, None) => Health::Sound,
            (_, Some(waited)) if waited < RECEIPT_TIME => Health::Asked,
            (Some(socket), Some(waited)) if waited < behind_max && do_packets_arrive(socket) => {
                Health::Behind
            }
            _ => Health::Lost,
        }
    }
}

/// Whether the kernel has no repeated packet that is still unanswered. `false` where the system does not say.
#[cfg_attr(target_os = "linux", expect(unsafe_code, reason = "see journal/late-peers.md"))]
fn do_packets_arrive(socket: RawFd) -> bool {
    #[cfg(target_os = "linux")]
    {
        // The start of `tcp_info`: two states, and the counts of unanswered retransmissions and probes.
        let (mut info, mut bytes) = ([0u8; 4], 4);
        // SAFETY: this writes at most `bytes` to `info`, and changes nothing.
        let failed = unsafe {
            libc::getsockopt(
                socket,
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                info.as_mut_ptr().cast(),
                &raw mut bytes,
            )
        };
        failed == 0 && info[2..] == [0, 0]
    }
    #[cfg(not(target_os = "linux"))]
    {
        _ = socket;
        false
    }
}

impl State {
    fn close(&mut self, why: &io::Error) {
        self.socket = None;
        for (_, call) in self.calls.drain() {
            _ = call.done.send(Err(io::Error::new(why.kind(), why.to_string())));
        }
        self.changed.notify_waiters();
    }

    fn note_heard(&mut self, is_receipt: bool) {
        self.heard = Instant::now();
        self.receipts_owed = self.receipts_owed.saturating_sub(is_receipt.into());
        if self.asked.take().is_some() || is_receipt {
            self.changed.notify_waiters();
        }
    }
}

/// However its task ends, the link counts as closed before its socket is.
struct Open {
    state: Arc<Mutex<State>>,
    reader: ReadHalf<Connection>,
    writer: WriteHalf<Connection>,
}

impl Drop for Open {
    fn drop(&mut self) {
        self.state.lock().close(&io::ErrorKind::ConnectionAborted.into());
    }
}

struct Leaving<'a> {
    link: &'a Link,
    number: u64,
    is_alone: bool,
}

impl Drop for Leaving<'_> {
    fn drop(&mut self) {
        let mut state = self.link.state.lock();
        match state.calls.remove(&self.number) {
            None => {}
            Some(call) if self.is_alone && !call.is_sent => {
                state.close(&io::ErrorKind::ConnectionAborted.into());
                drop(state);
                self.link.task.abort();
            }
            Some(_) => self.link.ask_for_receipt(&mut state, self.number),
        }
    }
}

async fn write_requests(
    state: &Mutex<State>,
    writer: &mut WriteHalf<Connection>,
    mut queued: mpsc::UnboundedReceiver<Outgoing>,
    lane: Lane,
    throttle: &Throttle,
) -> io::Result<()> {
    while let Some(next) = queued.recv().await {
        let number = match next {
            Outgoing::Request(number) => number,
            Outgoing::Leave(number) => {
                wire::write(writer, &wire::encode_frame(&Head::Leave(number))?).await?;
                continue;
            }
        };
        let take = |call: &mut Pending| (std::mem::take(&mut call.bytes), call.progress.clone());
        let Some((frame, progress)) = state.lock().calls.get_mut(&number).map(take) else { continue };
        let mut sent = 0;
        while sent < frame.len() {
            let bytes = lane.turn(throttle, sent, frame.len() - sent).await;
            wire::write(&mut Watched(&mut *writer, &progress), &frame[sent..][..bytes]).await?;
            sent += bytes;
        }
        state.lock().calls.entry(number).and_modify(|call| call.is_sent = true);
    }
    Ok(())
}

async fn read_replies(state: &Mutex<State>, reader: &mut ReadHalf<Connection>) -> io::Result<()> {
    loop {
        let Piece { number, bytes, bytes_left } = Piece::read(reader).await?;
        let wanted = {
            let mut state = state.lock();
            state.note_heard(number == Piece::RECEIPT);
            state.calls.get_mut(&number).map(|call| (std::mem::take(&mut call.bytes), call.progress.clone()))
        };
        let Some((mut reply, progress)) = wanted else {
            if bytes > 0 {
                tokio::io::copy(&mut (&mut *reader).take(bytes as u64), &mut tokio::io::sink()).await?;
            }
            continue;
        };
        if reply.capacity() - reply.len() < bytes {
            reply.reserve(bytes_left.min(wire::STEP_BYTES));
        }
        let end = reply.len() + bytes;
        wire::read_rest(&mut Watched(&mut *reader, &progress), &mut reply, end).await?;
        let mut state = state.lock();
        if bytes < bytes_left {
            state.calls.entry(number).and_modify(|call| call.bytes = reply);
        } else if let Some(call) = state.calls.remove(&number) {
            _ = call.done.send(Ok(reply));
        }
    }
}
