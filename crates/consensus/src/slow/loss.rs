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

/// How many this machine has sent, and lost, where the system says.
fn tcp_segments() -> Option<[u64; 2]> {
    let read = |name| std::fs::read_to_string(format!("/proc/net/{name}")).unwrap_or_default();
    sent_and_lost(&(read("snmp") + &read("netstat")))
}

/// A segment is also sent again if a busy receiver is late to confirm it. That one then reports it as a duplicate.
fn sent_and_lost(tables: &str) -> Option<[u64; 2]> {
    let count = |table: &str, wanted: &str| -> Option<u64> {
        let mut rows = tables.lines().filter(|line| line.starts_with(table)).map(str::split_whitespace);
        rows.next()?.zip(rows.next()?).find(|(name, _)| *name == wanted)?.1.parse().ok()
    };
    let duplicates = count("TcpExt:", "TCPDSACKRecv").unwrap_or(0);
    Some([count("Tcp:", "OutSegs")?, count("Tcp:", "RetransSegs")?.saturating_sub(duplicates)])
}

#[test]
fn a_segment_that_arrived_twice_was_not_lost() {
    let tables = "Tcp: InSegs OutSegs RetransSegs\nTcp: 5 1000 30\nTcpExt: TCPLossProbes TCPDSACKRecv\nTcpExt: 29 28\n";
    assert_eq!(sent_and_lost(tables), Some([1000, 2]));
}
