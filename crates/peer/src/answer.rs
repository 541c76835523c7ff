//! Answers the calls on one connection, all at the same time.
//!
//! Replies take turns in pieces, so a small one passes a large one. Once a caller has left, a handler that has not begun never
//! does, and no more of its reply is sent. One that has begun runs to its end, unless it [ends with its caller](crate::Call::ENDS_WITH_CALLER).

use std::collections::HashMap;
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::sync::{Mutex, OwnedSemaphorePermit};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::addressee::Declined;
use crate::lanes::Lane;
use crate::network::{CallHandler, Handler};
use crate::quota::FREE_BYTES;
use crate::wire::{self, Connection, Head, Piece};
use crate::{Channel, Network, PeerError, ProcessName, Throttle};

const PIECE_BYTES_MAX: usize = 64 << 10;
/// While a large request arrives or waits for its quota, the caller's probes are not read. So it is told unasked that this process lives.
const SIGN_OF_LIFE_EVERY: Duration = Duration::from_millis(400);
const SIGN_OF_LIFE_TIME_MAX: Duration = Duration::from_secs(5);

/// The way back to the caller.
struct Replies {
    writer: Mutex<WriteHalf<Connection>>,
    lane: Lane,
    throttle: Arc<Throttle>,
}

/// The calls that are being answered. Dropping this stops their handlers.
#[derive(Default)]
struct Answering {
    /// Each returns its call's number.
    tasks: JoinSet<u64>,
    left: HashMap<u64, CancellationToken>,
}

/// A whole request.
struct Request {
    number: u64,
    handler: Result<CallHandler, Declined>,
    message: Vec<u8>,
    /// Where the request starts in the message.
    start: usize,
    room: Option<OwnedSemaphorePermit>,
}

impl Network {
    /// Returns once the peer has gone and its calls have ended.
    pub(crate) async fn answer(&self, connection: Connection, lane: Lane) -> Result<(), PeerError> {
        let (mut reader, writer) = tokio::io::split(connection);
        let replies = Arc::new(Replies { writer: writer.into(), lane, throttle: self.throttle.clone() });
        let mut answering = Answering::default();
        let ended = self.read_requests(&mut reader, &replies, &mut answering).await;
        answering.left.values().for_each(CancellationToken::cancel);
        while answering.tasks.join_next().await.is_some() {}
        let (handler, replies) = (ended?, Arc::into_inner(replies).expect("the tasks have ended"));
        let mut channel = Channel::new(reader.unsplit(replies.writer.into_inner()));
        match handler {
            Ok(Handler::Channel(handler)) => {
                channel.sender.send(&Ok::<_, Declined>(())).await?;
                handler(channel).await;
                Ok(())
            }
            other => channel.sender.send(&Err::<(), _>(other.err().unwrap_or(Declined::NotServing))).await,
        }
    }

    /// Goes on until the connection ends, or becomes a channel. Returns what is to serve that.
    async fn read_requests(
        &self,
        reader: &mut ReadHalf<Connection>,
        replies: &Arc<Replies>,
        Answering { tasks, left }: &mut Answering,
    ) -> io::Result<Result<Handler, Declined>> {
        loop {
            let (mut message, bytes) = wire::read_start(reader, FREE_BYTES).await?;
            while let Some(ended) = tasks.try_join_next() {
                left.remove(&ended?);
            }
            let (head, request) = postcard::take_from_bytes(&message).map_err(io::Error::other)?;
            let start = message.len() - request.len();
            let (number, name, to) = match head {
                Head::Call { number, name, to } => (number, name, to),
                Head::Channel { name, to } => return Ok(self.handler(name, Some(to))),
                Head::Leave(number) => {
                    left.get(&number).into_iter().for_each(CancellationToken::cancel);
                    let replies = replies.clone();
                    tasks.spawn(async move { replies.signal(Piece::RECEIPT).map(|_| Piece::RECEIPT).await });
                    continue;
                }
            };
            let handler = self.handler(name, to).and_then(|handler| match handler {
                Handler::Call(handler) => Ok(handler),
                Handler::Channel(_) => Err(Declined::NotServing),
            });
            let quota = (bytes > FREE_BYTES).then(|| self.quotas.read().get(name).cloned()).flatten();
            let arrive = async {
                match &quota {
                    Some(quota) => quota.admit(reader, &mut message, bytes).await.map(Some),
                    None => wire::read_rest(reader, &mut message, bytes).await.map(|()| None),
                }
            };
            let room = replies.showing_life(arrive).await?;
            let (request, replies) = (Request { number, handler, message, start, room }, replies.clone());
            let has_left = left.entry(number).or_default().clone();
            tasks.spawn(async move { request.answer(&replies, &has_left).map(|_| number).await });
        }
    }

    fn handler(&self, name: &str, to: Option<ProcessName>) -> Result<Handler, Declined> {
        match to {
            Some(addressee) if !self.is_own_name(addressee) => Err(Declined::Misdirected),
            _ => self.handlers.read().get(name).cloned().ok_or(Declined::NotServing),
        }
    }
}

impl Request {
    async fn answer(self, replies: &Replies, has_left: &CancellationToken) -> io::Result<()> {
        let Self { number, handler, message, start, room } = self;
        if has_left.is_cancelled() {
            return Ok(());
        }
        let reply = match handler {
            Ok(CallHandler { begin, ends_with_caller }) => {
                // The other calls on this connection must not fail with this one.
                let work = AssertUnwindSafe(async move { begin(message, start).await }).catch_unwind();
                let done = if ends_with_caller {
                    has_left.run_until_cancelled(work).await
                } else {
                    Some(work.await)
                };
                let Some(done) = done else { return Ok(()) };
                let done = done.unwrap_or_else(|_| Err(io::Error::other("its handler panicked")));
                done.map_err(|error| Declined::Failed(error.to_string()))
            }
            Err(declined) => Err(declined),
        };
        drop(room);
        let (frame, _reply_room) = match reply {
            Ok(reply) => reply,
            Err(declined) => (wire::encode_frame(&Err::<(), _>(declined))?, None),
        };
        replies.send(number, wire::message_of(&frame), has_left).await
    }
}

impl Replies {
    async fn send(&self, number: u64, message: &[u8], has_left: &CancellationToken) -> io::Result<()> {
        let mut sent = 0;
        while sent < message.len() {
            let bytes_left = message.len() - sent;
            let turn = async {
                let bytes = self.lane.turn(&self.throttle, sent, bytes_left.min(PIECE_BYTES_MAX)).await;
                (bytes, self.writer.lock().await)
            };
            let Some((bytes, mut writer)) = has_left.run_until_cancelled(turn).await else { break };
            Piece { number, bytes, bytes_left }.write(&mut *writer, &message[sent..][..bytes]).await?;
            sent += bytes;
        }
        Ok(())
    }

    async fn signal(&self, number: u64) -> io::Result<()> {
        Piece { number, bytes: 0, bytes_left: 0 }.write(&mut *self.writer.lock().await, &[]).await
    }

    async fn showing_life<T>(&self, work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
        let mut work = std::pin::pin!(work);
        loop {
            match timeout(SIGN_OF_LIFE_EVERY, &mut work).await {
                Ok(done) => return done,
                // Room that is granted meanwhile is lost to all others, so this must not wait for a caller that reads nothing.
                Err(_) => timeout(SIGN_OF_LIFE_TIME_MAX, self.signal(Piece::SIGN_OF_LIFE)).await??,
            }
        }
    }
}
