//! Notices that this machine's link loses packets. Its best echo does not show that, yet each call that loses its last
//! packet waits 200 ms. The kernel counts what it has to send again, over far more packets than any probe could send.

use std::time::Duration;

use tessera_catalog::Health;
use tokio::time::sleep;

use crate::Consensus;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A share is taken over at least so many looks, which is longer than it takes to call a node down, and over so many segments.
const LOOKS_MIN: usize = 4;
const SEGMENTS_MIN: u64 = 1_000;

impl Consensus {
    /// All that is sent to a silent node is sent again, whatever the link. So nothing is measured while a node is not up, and the lesser of the last two shares counts.
    pub(crate) async fn measure_loss(self) {
        let Some(mut start) = tcp_segments() else { return };
        let (mut looks, mut shares) = (0, [None; 2]);
        while let Some(now) = tcp_segments() {
            let [sent, resent] = [0, 1].map(|which| now[which].saturating_sub(start[which]));
            if self.local().members.nodes().values().any(|node| node.health != Health::Up) {
                (start, looks, shares) = (now, 0, [None; 2]);
            } else if looks >= LOOKS_MIN && sent >= SEGMENTS_MIN {
                (start, looks, shares) = (now, 0, [shares[1], Some(resent as f32 / sent as f32)]);
            }
            self.0.fitness.lock().resent_share = shares[0].zip(shares[1]).map(|(a, b)| f32::min(a, b));
            sleep(LOOK_EVERY).await;
            looks += 1;
        }
    }
}

/// How many this machine has sent, and sent again, where the system says.
fn tcp_segments() -> Option<[u64; 2]> {
    let table = std::fs::read_to_string("/proc/net/snmp").ok()?;
    let mut rows = table.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let columns = rows.next()?.zip(rows.next()?);
    let count = |wanted| columns.clone().find(|(name, _)| *name == wanted)?.1.parse().ok();
    Some([count("OutSegs")?, count("RetransSegs")?])
}
