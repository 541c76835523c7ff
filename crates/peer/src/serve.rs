//! Takes in peers' connections.
//!
//! Connections are accepted and greeted in the urgent [lane](crate::lanes), which costs little. The handshake and the calls
//! are then the work of the lane that the peer has asked for.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::dial::{GREETING_TIME_MAX, HANDSHAKE_TIME_MAX};
use crate::lanes::Lane;
use crate::wire::{self, Side};
use crate::{Network, PeerError, PendingConnection, Unauthenticated};

/// Anybody can be refused, which must not fill the log.
const WARNING_GAP_MIN: Duration = Duration::from_secs(1);
const CLOSE_UNUSED_EVERY: Duration = Duration::from_secs(10);
/// A small reply waits behind so much of large ones that the kernel has yet to send.
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 128 << 10;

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
            self.peers.read().values().for_each(|peer| peer.close_unused());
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
        let limit = self.stretched(GREETING_TIME_MAX);
        let lane =
            in_time(limit, wire::greet(&mut socket, self.tls.is_some(), Lane::Ordinary), &evicted).await?;
        #[cfg(target_os = "linux")]
        // Only time is at stake where the kernel refuses.
        drop(socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES_MAX));
        let (network, socket) = (self.clone(), socket.into_std()?);
        let converse = async move {
            let secure = wire::secure(TcpStream::from_std(socket)?, network.tls.as_deref(), Side::Accepting);
            let connection = in_time(network.stretched(HANDSHAKE_TIME_MAX), secure, &evicted).await?;
            drop(pending);
            network.answer(Box::new(BufReader::new(connection)), lane).await
        };
        self.runtimes.run(lane, converse).await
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
