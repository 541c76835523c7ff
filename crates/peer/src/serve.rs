//! Takes in peers' connections, and answers the calls on each in turn.
//!
//! Connections are accepted and greeted in the urgent [lane](crate::lanes), which costs little. The handshake and the calls
//! are then the work of the lane that the peer has asked for.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::addressee::Declined;
use crate::lanes::Lane;
use crate::network::{HANDSHAKE_TIME_MAX, Handler};
use crate::pool::Pool;
use crate::quota::FREE_BYTES;
use crate::wire::{self, Connection, Side};
use crate::{Channel, Network, PeerError, PendingConnection, ProcessName, Unauthenticated};

/// Anybody can be refused, which must not fill the log.
const WARNING_GAP_MIN: Duration = Duration::from_secs(1);
const CLOSE_UNUSED_EVERY: Duration = Duration::from_secs(10);

impl Network {
    /// Answers peers on `listener`. Dropping the future closes it and all its connections.
    pub async fn serve(self, listener: TcpListener) {
        let network = self.clone();
        self.urgently(async move {
            let listener = listener.into_std().and_then(TcpListener::from_std);
            let listener = listener.expect("one runtime takes a listener as well as another");
            tokio::join!(network.clone().accept(listener), network.keep_closing_unused());
        })
        .await;
    }

    async fn keep_closing_unused(&self) {
        loop {
            sleep(CLOSE_UNUSED_EVERY).await;
            self.pools.iter().for_each(Pool::close_unused);
        }
    }

    async fn accept(self, listener: TcpListener) {
        let (mut connections, unauthenticated) = (JoinSet::new(), Unauthenticated::default());
        let quiet_until = Arc::new(Mutex::new(Instant::now()));
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    let (network, evicted) = (self.clone(), Arc::new(Notify::new()));
                    let (eviction, quiet_until) = (evicted.clone(), quiet_until.clone());
                    let pending = unauthenticated.enter(from.ip(), move || eviction.notify_one());
                    connections.spawn(async move {
                        match network.admit(socket, pending, evicted).await {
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
                    sleep(Duration::from_millis(100)).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }

    async fn admit(
        &self,
        mut socket: TcpStream,
        pending: PendingConnection,
        evicted: Arc<Notify>,
    ) -> Result<(), PeerError> {
        let limit = self.stretched(HANDSHAKE_TIME_MAX);
        let lane =
            in_time(limit, wire::greet(&mut socket, self.tls.is_some(), Lane::Ordinary), &evicted).await?;
        let (network, socket) = (self.clone(), socket.into_std()?);
        let converse = async move {
            let secure = wire::secure(TcpStream::from_std(socket)?, network.tls.as_deref(), Side::Accepting);
            let connection = in_time(limit, secure, &evicted).await?;
            drop(pending);
            network.answer(connection, lane).await
        };
        self.runtimes.run(lane, converse).await
    }

    async fn answer(&self, mut connection: Connection, lane: Lane) -> Result<(), PeerError> {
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
            self.write_frame(&mut connection, &reply, lane).await?;
        }
    }
}

/// Takes one step with a peer that has proved nothing yet.
async fn in_time<T>(
    limit: Duration,
    step: impl Future<Output = Result<T, PeerError>>,
    evicted: &Notify,
) -> Result<T, PeerError> {
    tokio::select! {
        done = timeout(limit, step) => done.map_err(|_| PeerError::TimedOut)?,
        () = evicted.notified() => Err(PeerError::TimedOut),
    }
}
