//! Notices that this member cannot reach another. The coordinator may reach both, and they would wait for ever.

use std::time::Duration;

use futures::future::try_join_all;
use tessera_catalog::NodeId;
use tessera_peer::offset_port;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::Member;
use crate::calls::{Fault, Ping};
use crate::child::PORT_OFFSET;

/// A round that goes on for this long makes a member check its links.
const QUIET_MAX: Duration = Duration::from_secs(1);
const CHECK_TIME_MAX: Duration = Duration::from_secs(2);
/// The others are taken in turn, or the checks would grow with the square of the members.
const CHECKS_AT_ONCE: usize = 16;

impl Member {
    pub(super) async fn watch_links(&self) -> Result<(), Fault> {
        // Each member begins with those after itself, so that no node is everybody's first.
        let mut others = Vec::from_iter(self.placement.nodes().into_iter().filter(|it| *it != self.id));
        others.sort_by_key(|peer| *peer < self.id);
        for peers in others.chunks(CHECKS_AT_ONCE).cycle() {
            sleep(QUIET_MAX / 2).await;
            if self.pace.lock().since.elapsed() >= QUIET_MAX {
                try_join_all(peers.iter().map(|peer| self.check_link(*peer))).await?;
            }
        }
        Ok(())
    }

    async fn check_link(&self, peer: NodeId) -> Result<(), Fault> {
        let to = self.addressee(peer);
        let ping = async || self.node.network.call(&to, &Ping, CHECK_TIME_MAX).await.is_ok();
        // The peer's kernel answers a knock, however busy its workers are. Even a refusal is an answer.
        let connect = async || TcpStream::connect(offset_port(&to.address, PORT_OFFSET)?).await;
        let knock = async || timeout(CHECK_TIME_MAX, connect()).await.is_ok();
        let is_dialled = peer < self.id;
        let (calls, dataflow) = tokio::join!(async { ping().await || ping().await }, async {
            !is_dialled || knock().await || knock().await
        },);
        if calls && dataflow { Ok(()) } else { Err(Fault::Unreachable(peer)) }
    }
}
