//! Typed calls between nodes.
//!
//! A connection carries one call at a time, so no call queues behind a file. A
//! call that is given up leaves its connection to the next, once the reply has come. A request is sent at most once:
//! whether to retry is the caller's decision. A handler runs to its end even if the caller has
//! gone.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{sleep, timeout};

use crate::addressee::Declined;
use crate::lanes::{Lane, Runtimes};
use crate::names::Names;
use crate::pool::Pool;
use crate::progress::{Progress, Watched};
use crate::quota::Quota;
use crate::secret::Tls;
use crate::wire::{self, Connection, Side};
use crate::{Addressee, Channel, PeerError, ProcessName, Secret, Throttle};

/// So much of any frame is sent without waiting for a turn, which is all of most. In the urgent lane only a whole catalog is larger.
const UNTHROTTLED_BYTES: usize = 64 << 10;
const UNTHROTTLED_URGENT_BYTES: usize = 4 << 20;
pub(crate) const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(5);

/// A request that one node makes of another.
///
/// The encoding is postcard, which does not describe itself: serde's `flatten`, `untagged` and
/// `skip_serializing_if` do not work. Put bulk data in a `bytes::Bytes`, which is copied whole.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique among calls, such as `files.read`.
    const NAME: &'static str;
    /// Whether a node is taken for failed if this is late. It then has connections and threads that no other work holds up,
    /// so its handler must do little.
    const IS_URGENT: bool = false;
    /// What the handler answers; a `Result` if it can fail.
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

#[derive(Clone)]
pub(crate) enum Handler {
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
    pub(crate) runtimes: Runtimes,
    /// One for each lane.
    pub(crate) pools: [Pool; 2],
    names: Arc<Names>,
    pub(crate) handlers: Arc<RwLock<HashMap<&'static str, Handler>>>,
    pub(crate) quotas: Arc<RwLock<HashMap<&'static str, Arc<Quota>>>>,
    is_own_name: Arc<RwLock<Option<NameCheck>>>,
    /// By so many percent its time limits are longer.
    strain_percent: Arc<AtomicU32>,
}

impl Network {
    /// Without a secret, connections are neither authenticated nor encrypted.
    pub fn new(secret: Option<&Secret>) -> Self {
        let tls = secret.map(|secret| Arc::new(Tls::new(secret)));
        let (throttle, runtimes, pools, names, handlers, quotas, is_own_name) = Default::default();
        Self {
            tls,
            throttle,
            runtimes,
            pools,
            names,
            handlers,
            quotas,
            is_own_name,
            strain_percent: Arc::default(),
        }
    }

    /// Multiplies the time limits of all later calls, since answers are late for lack of CPU.
    pub fn set_strain(&self, factor: f32) {
        self.strain_percent.store((100.0 * (factor - 1.0)) as u32, Relaxed);
    }

    /// The last such factor.
    pub fn strain(&self) -> f32 {
        1.0 + self.strain_percent.load(Relaxed) as f32 / 100.0
    }

    /// The time that stands for `usual` under that strain.
    pub fn stretched(&self, usual: Duration) -> Duration {
        usual.saturating_add((usual / 100).saturating_mul(self.strain_percent.load(Relaxed)))
    }

    /// Starts threads for the [urgent](Call::IS_URGENT) calls, which last as long as the process. The current runtime keeps the others.
    pub fn with_urgent_threads(self) -> io::Result<Self> {
        Ok(Self { runtimes: Runtimes::separate()?, ..self })
    }

    /// The runtime of the urgent calls.
    pub fn urgent_runtime(&self) -> Handle {
        self.runtimes.of(Lane::Urgent)
    }

    /// Does `work` on that runtime, where its timers and sockets are never kept waiting. Dropping the future stops it.
    pub async fn urgently<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> T {
        self.runtimes.run(Lane::Urgent, work).await
    }

    /// Where the node at `HOST:PORT` has the port with this [offset](offset_port). Only the first use of a name waits for a slow name server.
    pub async fn resolve(&self, address: &str, offset: u16) -> io::Result<Vec<SocketAddr>> {
        offset_port(address, offset)?;
        let mut found = self.names.resolve(address, &self.urgent_runtime()).await?;
        found.iter_mut().for_each(|it| it.set_port(it.port() + offset));
        Ok(found)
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
        let lane = if C::IS_URGENT { Lane::Urgent } else { Lane::Ordinary };
        // What breaks an urgent call breaks the others too, but not the other way round.
        let forget = || self.pools[..=lane as usize].iter().for_each(|pool| pool.forget(address));
        let reply = match lane {
            Lane::Ordinary => self.exchange_within(limit, address, lane, frame).await,
            Lane::Urgent => {
                let (network, address) = (self.clone(), address.to_owned());
                self.urgently(async move { network.exchange_within(limit, &address, lane, frame).await })
                    .await
            }
        };
        let reply = reply.inspect_err(|_| forget())?;
        let reply: Result<C::Reply, Declined> = postcard::from_bytes(&reply).map_err(io::Error::other)?;
        // A new connection may well reach the right process.
        reply.map_err(|declined| declined.into_error(C::NAME)).inspect_err(|_| forget())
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
        let mut channel = Channel::new(self.dial(&to.address, Lane::Ordinary).await?);
        channel.sender.send(&(name, Some(to.name))).await?;
        let served =
            timeout(self.stretched(HANDSHAKE_TIME_MAX), channel.receiver.receive::<Result<(), Declined>>())
                .await;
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

    async fn exchange_within(
        &self,
        limit: Limit,
        address: &str,
        lane: Lane,
        frame: Vec<u8>,
    ) -> Result<Vec<u8>, PeerError> {
        let progress = Progress::new();
        let late = async {
            match limit {
                Limit::Total(time) => sleep(self.stretched(time)).await,
                Limit::Stall(time) => progress.until_stalled(self.stretched(time)).await,
            }
        };
        tokio::select! {
            biased;
            reply = self.exchange(address, lane, frame, &progress) => reply,
            () = late => Err(PeerError::TimedOut),
        }
    }

    async fn exchange(
        &self,
        address: &str,
        lane: Lane,
        frame: Vec<u8>,
        progress: &Progress,
    ) -> Result<Vec<u8>, PeerError> {
        let pool = &self.pools[lane as usize];
        let mut connection = match pool.take(address) {
            Some(connection) => connection,
            None => self.dial(address, lane).await?,
        };
        self.write_frame(&mut Watched(&mut connection, progress), &frame, lane).await?;
        drop(frame);
        let (first, mut connection) = pool.await_reply(address, connection).await?;
        progress.note_now();
        let reply = wire::read_frame(&mut [first].chain(Watched(&mut connection, progress))).await?;
        pool.give_back(address, connection);
        Ok(reply)
    }

    pub(crate) async fn write_frame(
        &self,
        connection: &mut (impl AsyncWrite + Unpin),
        mut frame: &[u8],
        lane: Lane,
    ) -> io::Result<()> {
        let mut bytes =
            frame.len().min(if lane == Lane::Urgent { UNTHROTTLED_URGENT_BYTES } else { UNTHROTTLED_BYTES });
        loop {
            wire::write(connection, &frame[..bytes]).await?;
            frame = &frame[bytes..];
            if frame.is_empty() {
                return Ok(());
            }
            bytes = self.throttle.turn(frame.len()).await;
        }
    }

    async fn dial(&self, address: &str, lane: Lane) -> Result<Connection, PeerError> {
        let connect = async {
            let socket = async { TcpStream::connect(&*self.resolve(address, 1).await?).await };
            let mut socket = socket.await.map_err(PeerError::Unreachable)?;
            wire::greet(&mut socket, self.tls.is_some(), lane).await?;
            wire::secure(socket, self.tls.as_deref(), Side::Dialling).await
        };
        let late = |_| PeerError::Unreachable(io::ErrorKind::TimedOut.into());
        timeout(self.stretched(HANDSHAKE_TIME_MAX), connect.boxed()).await.map_err(late)?
    }
}

/// `HOST:PORT` with `offset` added to the port: 1 is for calls, 2 to 9 for the dataflow.
pub fn offset_port(address: &str, offset: u16) -> io::Result<String> {
    let shifted = address
        .rsplit_once(':')
        .and_then(|(host, port)| Some(format!("{host}:{}", port.parse::<u16>().ok()?.checked_add(offset)?)));
    shifted.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, format!("{address} is not HOST:PORT")))
}
