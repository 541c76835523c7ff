//! Notices that this member cannot reach another. The coordinator may reach both, and they would wait for ever.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tessera_catalog::NodeId;
use tessera_peer::PeerError;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::Member;
use crate::calls::{Fault, Ping};
use crate::child::port_offset;
use crate::pipe::Endpoints;

/// A round that goes on for this long makes a member check its links.
const QUIET_MAX: Duration = Duration::from_secs(1);
const CHECK_TIME_MAX: Duration = Duration::from_secs(2);
/// The others are taken in turn, or the checks would grow with the square of the members.
const CHECKS_AT_ONCE: usize = 16;
/// A link with a wrong MTU passes only small packets. So in a long round it is also tried with more than a jumbo frame holds, and
/// given time enough for a link that is merely full.
const LARGE_PAUSE: Duration = Duration::from_millis(1500);
const LARGE_BYTES: usize = 10_000;
const LARGE_TIME_MAX: Duration = Duration::from_secs(12);
/// For so long a stall that was found too late for its own attempt counts against a later one.
const STALL_REMEMBERED: Duration = Duration::from_secs(30);

/// When each peer's last large packet was found to have stalled. A client may cancel every run before that.
pub(super) type Stalls = Arc<Mutex<BTreeMap<NodeId, Instant>>>;

impl Member {
    /// A new process knows no addresses, and must not have to wait for a name server.
    pub(super) async fn endpoints(&self, members: &[(NodeId, String)]) -> Endpoints {
        let resolve = async |address: &str| {
            self.node.network.resolve(address, port_offset(self.slot)).await.unwrap_or_default()
        };
        let dialled = Vec::from_iter(
            members.iter().filter(|(id, _)| *id < self.id).map(|(_, address)| resolve(address)),
        );
        let (own, dialled) = tokio::join!(resolve(&self.node.config.listen), join_all(dialled));
        Endpoints { own, dialled }
    }

    pub(super) async fn watch_links(&self) -> Result<(), Fault> {
        let small = self.check_in_turn(Duration::ZERO, |peer| self.check_link(peer));
        let large = self.check_in_turn(LARGE_PAUSE, |peer| self.check_large_packets(peer));
        let suspected =
            try_join_all(self.placement.nodes().into_iter().map(|peer| self.check_earlier_stall(peer)));
        tokio::try_join!(small, large, suspected).map(drop)
    }

    async fn check_in_turn<F: Future<Output = Result<(), Fault>>>(
        &self,
        pause: Duration,
        check: impl Fn(NodeId) -> F,
    ) -> Result<(), Fault> {
        // Each member begins with those after itself, so that no node is everybody's first.
        let mut others = Vec::from_iter(self.placement.nodes().into_iter().filter(|it| *it != self.id));
        others.sort_by_key(|peer| *peer < self.id);
        for peers in others.chunks(CHECKS_AT_ONCE).cycle() {
            sleep(QUIET_MAX / 2).await;
            if self.pace.lock().since.elapsed() >= QUIET_MAX {
                try_join_all(peers.iter().map(|peer| check(*peer))).await?;
                sleep(pause).await;
            }
        }
        Ok(())
    }

    /// Any failure but a stall is left to the other check. This one goes on after the attempt has ended.
    async fn check_large_packets(&self, peer: NodeId) -> Result<(), Fault> {
        let (network, to, stalls) = (self.node.network.clone(), self.addressee(peer), self.stalls.clone());
        let check = tokio::spawn(async move {
            match network.call(&to, &Ping(vec![0; LARGE_BYTES]), LARGE_TIME_MAX).await {
                Err(PeerError::TimedOut) => {
                    stalls.lock().insert(peer, Instant::now());
                    Err(Fault::Unreachable(peer))
                }
                _ => Ok(()),
            }
        });
        check.await.unwrap_or(Ok(()))
    }

    /// A link that has stalled lately gets less time.
    async fn check_earlier_stall(&self, peer: NodeId) -> Result<(), Fault> {
        if self.stalls.lock().get(&peer).is_some_and(|at| at.elapsed() < STALL_REMEMBERED) {
            let (to, ping) = (self.addressee(peer), Ping(vec![0; LARGE_BYTES]));
            if let Err(PeerError::TimedOut) = self.node.network.call(&to, &ping, CHECK_TIME_MAX).await {
                return Err(Fault::Unreachable(peer));
            }
            self.stalls.lock().remove(&peer);
        }
        Ok(())
    }

    async fn check_link(&self, peer: NodeId) -> Result<(), Fault> {
        self.check_earlier_stall(peer).await?;
        let to = self.addressee(peer);
        let ping = async || self.node.network.call(&to, &Ping::default(), CHECK_TIME_MAX).await.is_ok();
        // The peer's kernel answers a knock, however busy its workers are. Even a refusal is an answer.
        let knock = async || {
            let found = self.node.network.resolve(&to.address, port_offset(self.slot)).await;
            let connect = async { TcpStream::connect(&*found?).await };
            self.node.network.urgently(async { timeout(CHECK_TIME_MAX, connect).await.is_ok() }).await
        };
        let is_dialled = peer < self.id;
        let (calls, dataflow) = tokio::join!(async { ping().await || ping().await }, async {
            !is_dialled || knock().await || knock().await
        },);
        if calls && dataflow { Ok(()) } else { Err(Fault::Unreachable(peer)) }
    }
}
