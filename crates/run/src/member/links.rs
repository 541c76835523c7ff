//! Notices that this member cannot reach another. The coordinator may reach both, and they would wait for ever.

use std::time::Duration;

use futures::future::try_join_all;
use tessera_catalog::NodeId;
use tessera_peer::{PeerError, offset_port};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::Member;
use crate::calls::{Fault, Ping};
use crate::child::port_offset;

/// A round that goes on for this long makes a member check its links.
const QUIET_MAX: Duration = Duration::from_secs(1);
const CHECK_TIME_MAX: Duration = Duration::from_secs(2);
/// The others are taken in turn, or the checks would grow with the square of the members.
const CHECKS_AT_ONCE: usize = 16;
/// A link with a wrong MTU passes only small packets. So in a long round it is also tried with more than a jumbo frame holds, and
/// given time enough for a link that is merely full.
const LARGE_QUIET_MAX: Duration = Duration::from_secs(4);
const LARGE_BYTES: usize = 10_000;
const LARGE_TIME_MAX: Duration = Duration::from_secs(12);

impl Member {
    pub(super) async fn watch_links(&self) -> Result<(), Fault> {
        let small = self.check_in_turn(QUIET_MAX, |peer| self.check_link(peer));
        let large = self.check_in_turn(LARGE_QUIET_MAX, |peer| self.check_large_packets(peer));
        tokio::try_join!(small, large).map(drop)
    }

    async fn check_in_turn<F: Future<Output = Result<(), Fault>>>(
        &self,
        quiet_max: Duration,
        check: impl Fn(NodeId) -> F,
    ) -> Result<(), Fault> {
        // Each member begins with those after itself, so that no node is everybody's first.
        let mut others = Vec::from_iter(self.placement.nodes().into_iter().filter(|it| *it != self.id));
        others.sort_by_key(|peer| *peer < self.id);
        for peers in others.chunks(CHECKS_AT_ONCE).cycle() {
            sleep(quiet_max / 2).await;
            if self.pace.lock().since.elapsed() >= quiet_max {
                try_join_all(peers.iter().map(|peer| check(*peer))).await?;
            }
        }
        Ok(())
    }

    /// Any failure but a stall is left to the other check.
    async fn check_large_packets(&self, peer: NodeId) -> Result<(), Fault> {
        match self.node.network.call(&self.addressee(peer), &Ping(vec![0; LARGE_BYTES]), LARGE_TIME_MAX).await
        {
            Err(PeerError::TimedOut) => Err(Fault::Unreachable(peer)),
            _ => Ok(()),
        }
    }

    async fn check_link(&self, peer: NodeId) -> Result<(), Fault> {
        let to = self.addressee(peer);
        let ping = async || self.node.network.call(&to, &Ping::default(), CHECK_TIME_MAX).await.is_ok();
        // The peer's kernel answers a knock, however busy its workers are. Even a refusal is an answer.
        let knock = || {
            let address = offset_port(&to.address, port_offset(self.slot));
            let connect = async { TcpStream::connect(address?).await };
            self.node.network.urgently(async { timeout(CHECK_TIME_MAX, connect).await.is_ok() })
        };
        let is_dialled = peer < self.id;
        let (calls, dataflow) = tokio::join!(async { ping().await || ping().await }, async {
            !is_dialled || knock().await || knock().await
        },);
        if calls && dataflow { Ok(()) } else { Err(Fault::Unreachable(peer)) }
    }
}
