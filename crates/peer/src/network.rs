//! Typed calls between nodes.
//!
//! A request is sent at most once: whether to retry is the caller's decision. A retry costs a late peer nothing, since
//! it is [held back](crate::pool) until that peer has caught up, and the try before it is [passed over](crate::answer).

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until, timeout};

use crate::addressee::Declined;
use crate::dial::HANDSHAKE_TIME_MAX;
use crate::lanes::{Lane, Runtimes};
use crate::names::Names;
use crate::pool::{Lease, Peer};
use crate::progress::Progress;
use crate::quota::Quota;
use crate::secret::Tls;
use crate::wire::{self, Head, Piece};
use crate::{Addressee, Channel, PeerError, ProcessName, Secret, Throttle};

/// No limit is longer, so that adding one to the clock cannot overflow.
const TIME_MAX: Duration = Duration::from_secs(1 << 30);
/// A call asks for a sign of life once its connection has been silent for so long.
const PROBE_AFTER: Duration = Duration::from_secs(2);
/// If this process itself was held up, the reply may be there unread. It is given as long again, up to this.
const OWN_DELAY_MAX: Duration = Duration::from_millis(250);

/// A request that one node makes of another.
///
/// The encoding is postcard, which does not describe itself: serde's `flatten`, `untagged` and
/// `skip_serializing_if` do not work. Put bulk data in a `bytes::Bytes`, which is copied whole.
pub trait Call: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique among calls, such as `files.read`.
    const NAME: &'static str;
    /// Whether the reply is a part of a file. The call then has a connection to itself, as any large request has.
    const HAS_BULK_REPLY: bool = false;
    /// Whether the handler is dropped, wherever it waits, when the caller gives up. It must then leave nothing half done.
    const ENDS_WITH_CALLER: bool = false;
    /// What the handler answers; a `Result` if it can fail.
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// The lane in which it travels, and is answered.
    fn lane(&self) -> Lane {
        Lane::Ordinary
    }
}

#[derive(Clone)]
pub(crate) enum Handler {
    Call(CallHandler),
    Channel(Arc<dyn Fn(Channel) -> BoxFuture<'static, ()> + Send + Sync>),
}

#[derive(Clone)]
pub(crate) struct CallHandler {
    /// From a message and where the request starts in it, to the frame of the reply.
    pub begin: Arc<dyn Fn(Vec<u8>, usize) -> ReplyFrame + Send + Sync>,
    pub ends_with_caller: bool,
}

/// What the time limit of a call is on.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Limit {
    Total,
    /// The time in which none of its bytes move.
    Stall,
    /// The time in which the peer says nothing at all.
    Silence,
}

/// A call on its way out.
struct Outgoing {
    number: u64,
    frame: Vec<u8>,
    lane: Lane,
    is_alone: bool,
    limit: (Limit, Duration),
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
    /// By their addresses.
    pub(crate) peers: Arc<RwLock<HashMap<String, Arc<Peer>>>>,
    calls_made: Arc<AtomicU64>,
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
        let (throttle, runtimes, peers, names, handlers, quotas, is_own_name) = Default::default();
        Self {
            tls,
            throttle,
            runtimes,
            peers,
            calls_made: Arc::default(),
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

    /// Gives each [`Lane`] a runtime of its own. The current one keeps the ordinary calls. The new threads last as long as the process.
    pub fn with_threads_for_lanes(self, bulk: Handle) -> io::Result<Self> {
        Ok(Self { runtimes: Runtimes::separate(bulk)?, ..self })
    }

    /// Does `work` on the runtime of a lane, with the tasks that it spawns. Dropping the future stops it.
    pub async fn in_lane<T: Send + 'static>(
        &self,
        lane: Lane,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        self.runtimes.run(lane, work).await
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
        self.call_at(&to.address, Some(to.name), request, (Limit::Total, time_limit)).await
    }

    /// The same for a call that may have to wait its turn, or take long. It fails only if the process has been silent for `silence_limit`,
    /// although it is asked for signs of life. So a handler that hangs is never noticed.
    pub async fn call_patiently<C: Call>(
        &self,
        to: &Addressee,
        request: &C,
        silence_limit: Duration,
    ) -> Result<C::Reply, PeerError> {
        self.call_at(&to.address, Some(to.name), request, (Limit::Silence, silence_limit)).await
    }

    /// Calls whoever has the `address`. This is for finding out who that is, and for requests that say themselves whom they are for.
    pub async fn call_anyone<C: Call>(
        &self,
        address: &str,
        request: &C,
        time_limit: Duration,
    ) -> Result<C::Reply, PeerError> {
        self.call_at(address, None, request, (Limit::Total, time_limit)).await
    }

    /// The same for a request or reply that may be huge. It takes as long as it needs, unless nothing is sent or received for `stall_limit`.
    pub async fn transfer<C: Call>(
        &self,
        address: &str,
        request: &C,
        stall_limit: Duration,
    ) -> Result<C::Reply, PeerError> {
        self.call_at(address, None, request, (Limit::Stall, stall_limit)).await
    }

    async fn call_at<C: Call>(
        &self,
        address: &str,
        to: Option<ProcessName>,
        request: &C,
        limit: (Limit, Duration),
    ) -> Result<C::Reply, PeerError> {
        let number = Piece::FIRST_CALL + self.calls_made.fetch_add(1, Relaxed);
        let frame = wire::encode_frame(&(Head::Call { number, name: C::NAME, to }, request))?;
        let lane = request.lane();
        let is_alone = C::HAS_BULK_REPLY || frame.len() > lane.shared_bytes_max();
        let call = Outgoing { number, frame, lane, is_alone, limit };
        let (reply, link) = if lane.is_urgent() {
            let (network, address) = (self.clone(), address.to_owned());
            self.in_lane(lane, async move { network.exchange(&address, call).boxed().await }).await?
        } else {
            self.exchange(address, call).boxed().await?
        };
        let reply: Result<C::Reply, Declined> = postcard::from_bytes(&reply).map_err(io::Error::other)?;
        if let Err(Declined::Misdirected) = reply {
            // A new connection may well reach the right process.
            link.retire();
        }
        reply.map_err(|declined| declined.into_error(C::NAME))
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
        let begin = Arc::new(move |message: Vec<u8>, start: usize| -> ReplyFrame {
            let reply = postcard::from_bytes(&message[start..]).map(&handler);
            Box::pin(async {
                let (reply, room) = reply.map_err(io::Error::other)?.await;
                Ok((wire::encode_frame(&Ok::<_, Declined>(reply))?, room))
            })
        });
        let handler = CallHandler { begin, ends_with_caller: C::ENDS_WITH_CALLER };
        self.handlers.write().insert(C::NAME, Handler::Call(handler));
    }

    /// Makes large calls of type `C` wait while `bytes` of them are being answered. Their handler must not wait for
    /// other such calls. If too many are slow to arrive, they do so in files in `scratch`.
    pub fn set_quota<C: Call>(&self, bytes: u64, scratch: PathBuf) {
        self.quotas.write().insert(C::NAME, Arc::new(Quota::new(bytes, scratch)));
    }

    /// Opens a channel to the service `name` of a process.
    pub async fn open(&self, to: &Addressee, name: &'static str) -> Result<Channel, PeerError> {
        let mut channel = Channel::new(self.dial(&to.address, Lane::Ordinary).await?.0);
        channel.sender.send(&Head::Channel { name, to: to.name }).await?;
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

    fn peer(&self, address: &str) -> Arc<Peer> {
        let known = self.peers.read().get(address).cloned();
        known.unwrap_or_else(|| self.peers.write().entry(address.to_owned()).or_default().clone())
    }

    /// Returns the reply's message, and the connection that brought it.
    async fn exchange(&self, address: &str, call: Outgoing) -> Result<(Vec<u8>, Lease), PeerError> {
        let Outgoing { number, frame, lane, is_alone, limit: (limit, time) } = call;
        let (peer, began, time) = (self.peer(address), Instant::now(), self.stretched(time).min(TIME_MAX));
        let link = unless_late(peer.lease(self, address, lane, is_alone), || began + time).await??;
        let progress = Arc::new(Progress::new());
        let active = || progress.last().max(link.heard());
        let due = || match limit {
            Limit::Total => began + time,
            Limit::Stall => progress.last() + time,
            Limit::Silence => active() + time,
        };
        let probe = async {
            let pause = if limit == Limit::Silence { PROBE_AFTER.min(time / 4) } else { PROBE_AFTER };
            loop {
                let asked = Instant::now();
                until(|| active().max(asked) + pause).await;
                link.probe();
                if limit != Limit::Silence {
                    std::future::pending::<()>().await;
                }
            }
        };
        let reply = tokio::select! {
            biased;
            reply = unless_late(link.call((number, frame), is_alone, progress.clone()), due) => reply??,
            never = probe => never,
        };
        Ok((reply, link))
    }
}

/// Waits for a moment that may be put off meanwhile.
async fn until(due: impl Fn() -> Instant) {
    while Instant::now() < due() {
        sleep_until(due()).await;
    }
}

async fn unless_late<T>(work: impl Future<Output = T>, due: impl Fn() -> Instant) -> Result<T, PeerError> {
    let late = async {
        loop {
            until(&due).await;
            tokio::time::sleep(due().elapsed().min(OWN_DELAY_MAX)).await;
            if due() <= Instant::now() {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        done = work => Ok(done),
        () = late => Err(PeerError::TimedOut),
    }
}

/// `HOST:PORT` with `offset` added to the port: 1 is for calls, 2 to 9 for the dataflow.
pub fn offset_port(address: &str, offset: u16) -> io::Result<String> {
    let shifted = address
        .rsplit_once(':')
        .and_then(|(host, port)| Some(format!("{host}:{}", port.parse::<u16>().ok()?.checked_add(offset)?)));
    shifted.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, format!("{address} is not HOST:PORT")))
}
