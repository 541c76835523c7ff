//! Typed calls between nodes.
//!
//! A connection carries one call at a time, so a heartbeat never queues behind a file, and a
//! call that is given up takes only its own connection with it. A request is sent at most once:
//! whether to retry is the caller's decision. A handler runs to its end even if the caller has
//! gone.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWrite;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::{sleep, timeout};

use crate::addressee::Declined;
use crate::pool::Pool;
use crate::progress::{Progress, Watched};
use crate::quota::{FREE_BYTES, Quota};
use crate::secret::Tls;
use crate::wire::{self, Connection, Side};
use crate::{
    Addressee, Channel, PeerError, PendingConnection, ProcessName, Secret, Throttle, Unauthenticated,
};

/// So much of any frame is sent without waiting for a turn, which is all of most.
const UNTHROTTLED_BYTES: usize = 64 << 10;
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);
/// Anybody can be refused, which must not fill the log.
const WARNING_GAP_MIN: Duration = Duration::from_secs(1);

/// A request that one node makes of another.
///
/// The encoding is postcard, which does not describe itself: serde's `flatten`, `untagged` and
/// `skip_serializing_if` do not work. Put bulk data in a `bytes::Bytes`, which is copied whole.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique among calls, such as `files.read`.
    const NAME: &'static str;
    /// What the handler answers; a `Result` if it can fail.
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

#[derive(Clone)]
enum Handler {
    /// From a message and where the request starts in it, to the frame of the reply.
    Call(Arc<dyn Fn(Vec<u8>, usize) -> ReplyFrame + Send + Sync>),
    Channel(Arc<dyn Fn(Channel) -> BoxFuture<'static, ()> + Send + Sync>),
}

/// What the time limit of a call is on.
enum Limit {
    Total(Duration),
    Stall(Duration),
}

/// With the room that it takes until it has been sent.
type ReplyFrame = BoxFuture<'static, io::Result<(Vec<u8>, Option<OwnedSemaphorePermit>)>>;
type NameCheck = Box<dyn Fn(ProcessName) -> bool + Send + Sync>;

/// One process's connections to the other nodes. Clones share them.
#[derive(Clone)]
pub struct Network {
    pub(crate) tls: Option<Arc<Tls>>,
    /// Large requests and replies wait for it. So should whatever else the node sends in bulk.
    pub throttle: Arc<Throttle>,
    pool: Arc<Pool>,
    handlers: Arc<RwLock<HashMap<&'static str, Handler>>>,
    quotas: Arc<RwLock<HashMap<&'static str, Arc<Quota>>>>,
    is_own_name: Arc<RwLock<Option<NameCheck>>>,
}

impl Network {
    /// Without a secret, connections are neither authenticated nor encrypted.
    pub fn new(secret: Option<&Secret>) -> Self {
        let tls = secret.map(|secret| Arc::new(Tls::new(secret)));
        let (throttle, pool, handlers, quotas, is_own_name) = Default::default();
        Self { tls, throttle, pool, handlers, quotas, is_own_name }
    }

    /// Says which name is this process's. Until then it answers only calls that are for anyone.
    pub fn answer_to(&self, is_own_name: impl Fn(ProcessName) -> bool + Send + Sync + 'static) {
        *self.is_own_name.write() = Some(Box::new(is_own_name));
    }

    /// Whether that is this process.
    pub fn is_own_name(&self, name: ProcessName) -> bool {
        self.is_own_name.read().as_ref().is_some_and(|is_own| is_own(name))
    }

    /// Calls a process. If there is a reply, it is from that one.
    pub async fn call<C: Call>(
        &self,
        to: &Addressee,
        request: &C,
        time_limit: Duration,
    ) -> Result<C::Reply, PeerError> {
        self.call_at(&to.address, Some(to.name), request, Limit::Total(time_limit)).await
    }

    /// Calls whoever has the `address`. This is for finding out who that is, and for requests that say themselves whom they are for.
    pub async fn call_anyone<C: Call>(
        &self,
        address: &str,
        request: &C,
        time_limit: Duration,
    ) -> Result<C::Reply, PeerError> {
        self.call_at(address, None, request, Limit::Total(time_limit)).await
    }

    /// The same for a request or reply that may be huge. It takes as long as it needs, unless nothing is sent or received for `stall_limit`.
    pub async fn transfer<C: Call>(
        &self,
        address: &str,
        request: &C,
        stall_limit: Duration,
    ) -> Result<C::Reply, PeerError> {
        self.call_at(address, None, request, Limit::Stall(stall_limit)).await
    }

    async fn call_at<C: Call>(
        &self,
        address: &str,
        name: Option<ProcessName>,
        request: &C,
        limit: Limit,
    ) -> Result<C::Reply, PeerError> {
        let frame = wire::encode_frame(&(C::NAME, name, request))?;
        let progress = Progress::new();
        let late = async {
            match limit {
                Limit::Total(time) => sleep(time).await,
                Limit::Stall(time) => progress.until_stalled(time).await,
            }
        };
        let reply = tokio::select! {
            biased;
            reply = self.exchange(address, frame, &progress) => reply,
            () = late => Err(PeerError::TimedOut),
        };
        let reply = reply.inspect_err(|_| self.pool.forget(address))?;
        let reply: Result<C::Reply, Declined> = postcard::from_bytes(&reply).map_err(io::Error::other)?;
        // A new connection may well reach the right process.
        reply.map_err(|declined| declined.into_error(C::NAME)).inspect_err(|_| self.pool.forget(address))
    }

    /// Answers calls of type `C` from now on, in place of any earlier handler.
    pub fn handle<C, F>(&self, handler: impl Fn(C) -> F + Send + Sync + 'static)
    where
        C: Call,
        F: Future<Output = C::Reply> + Send + 'static,
    {
        self.handle_with_room(move |call| handler(call).map(|reply| (reply, None)));
    }

    /// The same for replies that take up room. The permit is dropped once the reply has been sent.
    pub fn handle_with_room<C, F>(&self, handler: impl Fn(C) -> F + Send + Sync + 'static)
    where
        C: Call,
        F: Future<Output = (C::Reply, Option<OwnedSemaphorePermit>)> + Send + 'static,
    {
        #[cfg(feature = "fuzzing")]
        crate::fuzzing::register::<C>();
        let erased = Handler::Call(Arc::new(move |message, start| {
            let reply = postcard::from_bytes(&message[start..]).map(&handler);
            Box::pin(async {
                let (reply, room) = reply.map_err(io::Error::other)?.await;
                Ok((wire::encode_frame(&Ok::<_, Declined>(reply))?, room))
            })
        }));
        self.handlers.write().insert(C::NAME, erased);
    }

    /// Makes large calls of type `C` wait while `bytes` of them are being answered. Their handler must not wait for
    /// other such calls. If too many are slow to arrive, they do so in files in `scratch`.
    pub fn set_quota<C: Call>(&self, bytes: u64, scratch: PathBuf) {
        self.quotas.write().insert(C::NAME, Arc::new(Quota::new(bytes, scratch)));
    }

    /// Opens a channel to the service `name` of a process.
    pub async fn open(&self, to: &Addressee, name: &'static str) -> Result<Channel, PeerError> {
        let mut channel = Channel::new(self.dial(&to.address).await?);
        channel.sender.send(&(name, Some(to.name))).await?;
        let served = timeout(HANDSHAKE_TIME_MAX, channel.receiver.receive::<Result<(), Declined>>()).await;
        served.map_err(|_| PeerError::TimedOut)??.map_err(|declined| declined.into_error(name))?;
        Ok(channel)
    }

    /// Gives `handler` each channel that a peer opens to `name` from now on.
    pub fn handle_channel<F>(
        &self,
        name: &'static str,
        handler: impl Fn(Channel) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = ()> + Send + 'static,
    {
        let erased = Handler::Channel(Arc::new(move |channel| handler(channel).boxed()));
        self.handlers.write().insert(name, erased);
    }

    /// Answers peers on `listener`. Dropping the future closes it and all its connections.
    pub async fn serve(self, listener: TcpListener) {
        let (mut connections, unauthenticated) = (tokio::task::JoinSet::new(), Unauthenticated::default());
        let quiet_until = Arc::new(Mutex::new(Instant::now()));
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    let (network, evicted) = (self.clone(), Arc::new(Notify::new()));
                    let (eviction, quiet_until) = (evicted.clone(), quiet_until.clone());
                    let pending = unauthenticated.enter(from.ip(), move || eviction.notify_one());
                    connections.spawn(async move {
                        match network.answer(socket, pending, &evicted).await {
                            Err(PeerError::Refused(why)) if Instant::now() >= *quiet_until.lock() => {
                                *quiet_until.lock() = Instant::now() + WARNING_GAP_MIN;
                                tracing::warn!(%from, why, "refused");
                            }
                            ended => tracing::trace!(%from, ?ended, "a peer left"),
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a peer");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }

    async fn exchange(
        &self,
        address: &str,
        frame: Vec<u8>,
        progress: &Progress,
    ) -> Result<Vec<u8>, PeerError> {
        let mut connection = match self.pool.take(address) {
            Some(connection) => connection,
            None => self.dial(address).await?,
        };
        let mut watched = Watched(&mut connection, progress);
        self.write_frame(&mut watched, &frame).await?;
        drop(frame);
        let reply = wire::read_frame(&mut watched).await?;
        self.pool.give_back(address, connection);
        Ok(reply)
    }

    async fn write_frame(
        &self,
        connection: &mut (impl AsyncWrite + Unpin),
        mut frame: &[u8],
    ) -> io::Result<()> {
        let mut bytes = frame.len().min(UNTHROTTLED_BYTES);
        loop {
            wire::write(connection, &frame[..bytes]).await?;
            frame = &frame[bytes..];
            if frame.is_empty() {
                return Ok(());
            }
            bytes = self.throttle.turn(frame.len()).await;
        }
    }

    async fn dial(&self, address: &str) -> Result<Connection, PeerError> {
        let connect = async {
            let socket = async { TcpStream::connect(offset_port(address, 1)?).await };
            let socket = socket.await.map_err(PeerError::Unreachable)?;
            wire::handshake(socket, self.tls.as_deref(), Side::Dialling).await
        };
        let late = |_| PeerError::Unreachable(io::ErrorKind::TimedOut.into());
        timeout(HANDSHAKE_TIME_MAX, connect).await.map_err(late)?
    }

    async fn answer(
        &self,
        socket: TcpStream,
        pending: PendingConnection,
        evicted: &Notify,
    ) -> Result<(), PeerError> {
        let handshake = wire::handshake(socket, self.tls.as_deref(), Side::Accepting);
        let mut connection = tokio::select! {
            shaken = timeout(HANDSHAKE_TIME_MAX, handshake) => shaken.map_err(|_| PeerError::TimedOut)??,
            () = evicted.notified() => return Err(PeerError::TimedOut),
        };
        drop(pending);
        loop {
            let (mut message, bytes) = wire::read_start(&mut connection, FREE_BYTES).await?;
            let ((name, addressee), request) =
                postcard::take_from_bytes::<(&str, Option<ProcessName>)>(&message)
                    .map_err(io::Error::other)?;
            let start = message.len() - request.len();
            let handler = match addressee {
                Some(addressee) if !self.is_own_name(addressee) => Err(Declined::Misdirected),
                _ => self.handlers.read().get(name).cloned().ok_or(Declined::NotServing),
            };
            let quota = (bytes > FREE_BYTES).then(|| self.quotas.read().get(name).cloned()).flatten();
            let room = match &quota {
                Some(quota) => Some(quota.admit(&mut connection, &mut message, bytes).await?),
                None => wire::read_rest(&mut connection, &mut message, bytes).await.map(|()| None)?,
            };
            let (reply, _reply_room) = match handler {
                Ok(Handler::Call(handler)) => handler(message, start).await?,
                Ok(Handler::Channel(handler)) => {
                    let mut channel = Channel::new(connection);
                    channel.sender.send(&Ok::<_, Declined>(())).await?;
                    handler(channel).await;
                    return Ok(());
                }
                Err(declined) => (wire::encode_frame(&Err::<(), _>(declined))?, None),
            };
            drop(room);
            self.write_frame(&mut connection, &reply).await?;
        }
    }
}

/// `HOST:PORT` with `offset` added to the port: 1 is for calls, 2 to 9 for the dataflow.
pub fn offset_port(address: &str, offset: u16) -> io::Result<String> {
    let shifted = address
        .rsplit_once(':')
        .and_then(|(host, port)| Some(format!("{host}:{}", port.parse::<u16>().ok()?.checked_add(offset)?)));
    shifted.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, format!("{address} is not HOST:PORT")))
}
