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
/// The older a round is, the less a moment more matters. So the pause grows to half its age, or to this much for each peer that is checked.
const PAUSE_PER_CHECK_MAX: Duration = Duration::from_millis(250);
/// A link with a wrong MTU passes only small packets. So in a long round it is also tried with more than a jumbo frame holds, and
/// given time enough for a link that is merely full.
const LARGE_PAUSE: Duration = Duration::from_millis(1500);
const LARGE_BYTES: usize = 10_000;
const LARGE_TIME_MAX: Duration = Duration::from_secs(12);
/// For so long a stall that was found too late for its own attempt counts against a later one.
const STALL_REMEMBERED: Duration = Duration::from_secs(30);

/// A link that has stalled twice in a row gets only so long to show that it has been mended.
const LAST_CHANCE: Duration = Duration::from_millis(250);

/// What outlasts an attempt, since a client may cancel every run before a stall is found.
pub(super) type Stalls = Arc<Mutex<LargePackets>>;

#[derive(Default)]
pub(super) struct LargePackets {
    /// When an attempt last sent some as it began.
    sent: Option<Instant>,
    /// When the last one to each peer was found to have stalled, and how long the next may take.
    stalled: BTreeMap<NodeId, (Instant, Duration)>,
}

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
        Endpoints { own, dialled, strain: self.node.network.strain() }
    }

    pub(super) async fn watch_links(&self) -> Result<(), Fault> {
        let small = self.check_in_turn(Duration::ZERO, |peer| self.check_link(peer));
        let large = self.check_in_turn(LARGE_PAUSE, |peer| self.check_large_packets(peer, LARGE_TIME_MAX));
        let suspected =
            try_join_all(self.placement.nodes().into_iter().map(|peer| self.check_earlier_stall(peer)));
        tokio::try_join!(small, large, suspected, self.check_at_start()).map(drop)
    }

    /// Each member begins with those after itself, so that no node is everybody's first.
    fn others(&self) -> Vec<NodeId> {
        let mut others = Vec::from_iter(self.placement.nodes().into_iter().filter(|it| *it != self.id));
        others.sort_by_key(|peer| *peer < self.id);
        others
    }

    /// Now and then, large packets are tried without waiting for a round to hang.
    async fn check_at_start(&self) -> Result<(), Fault> {
        if self.stalls.lock().sent.is_none_or(|at| at.elapsed() >= LARGE_TIME_MAX) {
            self.stalls.lock().sent = Some(Instant::now());
            let peers = self.others().into_iter().take(CHECKS_AT_ONCE);
            try_join_all(peers.map(|peer| self.check_large_packets(peer, LARGE_TIME_MAX))).await?;
        }
        Ok(())
    }

    async fn check_in_turn<F: Future<Output = Result<(), Fault>>>(
        &self,
        pause: Duration,
        check: impl Fn(NodeId) -> F,
    ) -> Result<(), Fault> {
        for peers in self.others().chunks(CHECKS_AT_ONCE).cycle() {
            let paced = |usual| self.node.consensus.paced(usual);
            let age = self.pace.lock().since.elapsed();
            sleep(paced(QUIET_MAX / 2).max((age / 2).min(PAUSE_PER_CHECK_MAX * peers.len() as u32))).await;
            if self.pace.lock().since.elapsed() >= paced(QUIET_MAX) {
                try_join_all(peers.iter().map(|peer| check(*peer))).await?;
                sleep(paced(pause)).await;
            }
        }
        Ok(())
    }

    /// Any failure but a stall is left to the other check. This one goes on after the attempt has ended.
    async fn check_large_packets(&self, peer: NodeId, time_max: Duration) -> Result<(), Fault> {
        let (network, to, stalls) = (self.node.network.clone(), self.addressee(peer), self.stalls.clone());
        let next_time_max = if time_max > CHECK_TIME_MAX { CHECK_TIME_MAX } else { LAST_CHANCE };
        let check = tokio::spawn(async move {
            if let Err(PeerError::TimedOut) = network.call(&to, &Ping(vec![0; LARGE_BYTES]), time_max).await {
                stalls.lock().stalled.insert(peer, (Instant::now(), next_time_max));
                return Err(Fault::Unreachable(peer));
            }
            stalls.lock().stalled.remove(&peer);
            Ok(())
        });
        check.await.unwrap_or(Ok(()))
    }

    /// A link that has stalled lately gets less time.
    async fn check_earlier_stall(&self, peer: NodeId) -> Result<(), Fault> {
        let stall = self.stalls.lock().stalled.get(&peer).copied();
        match stall.filter(|(at, _)| at.elapsed() < STALL_REMEMBERED) {
            Some((_, time_max)) => self.check_large_packets(peer, time_max).await,
            None => Ok(()),
        }
    }

    async fn check_link(&self, peer: NodeId) -> Result<(), Fault> {
        self.check_earlier_stall(peer).await?;
        let to = self.addressee(peer);
        let ping = async || self.node.network.call(&to, &Ping::default(), CHECK_TIME_MAX).await.is_ok();
        // The peer's kernel answers a knock, however busy its workers are. Even a refusal is an answer.
        let knock = async || {
            let found = self.node.network.resolve(&to.address, port_offset(self.slot)).await;
            let connect = async { TcpStream::connect(&*found?).await };
            let limit = self.node.network.stretched(CHECK_TIME_MAX);
            self.node.network.urgently(async move { timeout(limit, connect).await.is_ok() }).await
        };
        let is_dialled = peer < self.id;
        let (calls, dataflow) = tokio::join!(async { ping().await || ping().await }, async {
            !is_dialled || knock().await || knock().await
        },);
        if calls && dataflow { Ok(()) } else { Err(Fault::Unreachable(peer)) }
    }
}
