//! Firewalls, and links that are slow or lose large packets.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::future::pending;
use tessera_catalog::{Command, Rules, RunCommand};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::harness::{Cluster, eventually, retry};

/// The greeting is a piece of its own. If it were held up with the first call, the node would hang up.
pub const GREETING_BYTES: usize = 9;

/// How long these bytes take to reach the node. `None` if they never do.
type Delay = fn(&[u8]) -> Option<Duration>;

/// What is on its way is lost if the sender hangs up.
async fn pass_on(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWriteExt + Unpin,
    delay: Delay,
) -> Option<()> {
    let (queue, mut queued) = tokio::sync::mpsc::channel::<Vec<u8>>(1);
    let take = async {
        let mut buffer = vec![0; 64 << 10];
        let mut bytes_max = GREETING_BYTES;
        loop {
            let bytes = from.read(&mut buffer[..bytes_max]).await.ok().filter(|bytes| *bytes > 0)?;
            bytes_max = buffer.len();
            queue.send(buffer[..bytes].to_vec()).await.ok()?;
        }
    };
    let deliver = async {
        loop {
            let piece = queued.recv().await?;
            match delay(&piece) {
                Some(time) => sleep(time).await,
                None => pending().await,
            }
            to.write_all(&piece).await.ok()?;
        }
    };
    tokio::select! {
        ended = take => ended,
        ended = deliver => ended,
    }
}

/// Stands between a node and its callers. Once it is aborted, only the connections that have been made go on.
pub fn link((listener, node): (TcpListener, SocketAddr), delay: Delay) -> JoinHandle<()> {
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut node = TcpStream::connect(node).await.ok()?;
                [&caller, &node].iter().for_each(|socket| _ = socket.set_nodelay(true));
                let ((asked, mut answering), (mut answered, asking)) = (caller.split(), node.split());
                tokio::select! {
                    ended = pass_on(asked, asking, delay) => ended,
                    _ = tokio::io::copy(&mut answered, &mut answering) => None,
                }
            });
        }
    })
}

/// The next frame that a caller sends after its greeting, with its length.
pub async fn read_frame(from: &mut (impl AsyncRead + Unpin)) -> Option<Vec<u8>> {
    let bytes = from.read_u32().await.ok()?;
    let mut frame = bytes.to_be_bytes().to_vec();
    from.take(bytes.into()).read_to_end(&mut frame).await.ok()?;
    Some(frame)
}

/// Stands between a node and its callers, and loses single calls. The others on the same connection arrive.
pub fn lose_calls((listener, node): (TcpListener, SocketAddr), is_lost: fn(&[u8]) -> bool) {
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = listener.accept().await {
            tokio::spawn(async move {
                let mut node = TcpStream::connect(node).await.ok()?;
                [&caller, &node].iter().for_each(|socket| _ = socket.set_nodelay(true));
                let ((mut asked, mut answering), (mut answered, mut asking)) = (caller.split(), node.split());
                let pass_on = async {
                    tokio::io::copy(&mut (&mut asked).take(GREETING_BYTES as u64), &mut asking).await.ok()?;
                    while let Some(frame) = read_frame(&mut asked).await {
                        asking.write_all(if is_lost(&frame) { &[] } else { &frame }).await.ok()?;
                    }
                    Some(())
                };
                tokio::select! {
                    ended = pass_on => ended,
                    _ = tokio::io::copy(&mut answered, &mut answering) => None,
                }
            });
        }
    });
}

pub fn is_call(piece: &[u8], name: &str) -> bool {
    piece.windows(name.len()).any(|it| it == name.as_bytes())
}

fn rules_of(bytes: usize) -> Rules {
    Arc::new(vec![tessera_rules::RuleFile { name: "long".into(), text: "#".repeat(bytes) }])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_that_cannot_be_called_hands_over_to_nodes_that_have_yet_to_join() {
    let mut cluster = Cluster::created(5).await;
    cluster.save(0).await;
    cluster.kill(0..5).await;
    cluster.start_unreachable(0).await;
    cluster.start(1..5).await;
    eventually("the others ready", || (1..5).all(|node| cluster.node(node).is_ready())).await;
    cluster.save(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_takes_no_new_connections_hands_over_although_the_voters_have_theirs() {
    let mut cluster = Cluster::created(7).await;
    let (leader, voters) = (cluster.leader().await, cluster.voters());
    let others = Vec::from_iter((0..7).filter(|node| !voters.contains(node)));
    cluster.kill(others.clone()).await;
    let firewall = link(cluster.intercept(leader).await, |_| Some(Duration::ZERO));
    for voter in &voters {
        // Leaves it with connections to spare.
        let (node, command) =
            (cluster.node(*voter), Command::from(RunCommand::SetRules { rules: Rules::default(), at_ms: 0 }));
        futures::future::join_all((0..10).map(|_| retry(async || node.propose(command.clone()).await))).await;
    }
    firewall.abort();
    cluster.seeds = voters;
    cluster.start(others.clone()).await;
    eventually("those two ready", || others.iter().all(|node| cluster.node(*node).is_ready())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_receives_only_small_packets_hands_over() {
    let mut cluster = Cluster::created(4).await;
    let leader = cluster.leader().await;
    link(cluster.intercept(leader).await, |bytes| (bytes.len() <= 1400).then_some(Duration::ZERO));
    let leads = |node: usize| cluster.node(node).leadership().borrow().is_some();
    eventually("another leader", || (0..4).any(|node| node != leader && leads(node))).await;
    let node = cluster.node((leader + 1) % 4);
    retry(async || node.propose(RunCommand::SetRules { rules: rules_of(5000), at_ms: 0 }.into()).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_catalog_comes_back_over_slow_links() {
    let mut cluster = Cluster::new(3);
    cluster.start(0..3).await;
    // The catalog has them twice, and so takes over 16 s to send.
    cluster.node(0).init(3, rules_of(8 << 20)).await.ok();
    cluster.ready().await;
    cluster.kill(0..3).await;
    for node in 0..3 {
        cluster.start_unreachable(node).await;
        link(cluster.intercept(node).await, |bytes| Some(Duration::from_micros(bytes.len() as u64)));
    }
    cluster.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_voter_gets_its_vote_back_although_the_catalog_takes_long_to_send() {
    let mut cluster = Cluster::created(3).await;
    let voter = (cluster.leader().await + 1) % 3;
    cluster.seeds = vec![0, 1, 2];
    cluster.kill([voter]).await;
    cluster.start_unreachable(voter).await;
    link(cluster.intercept(voter).await, |piece| {
        Some(Duration::from_secs(if is_call(piece, "raft.snapshot") { 15 } else { 0 }))
    });
    cluster.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_that_never_receives_the_best_log_lets_the_next_have_its_turn() {
    let mut cluster = Cluster::created(3).await;
    // Founders take turns in the order of their disks.
    let disks = cluster.node(0).local().roster().disks;
    let first = (0..3).min_by_key(|node| disks[&cluster.address(*node)]).unwrap();
    let others = [(first + 1) % 3, (first + 2) % 3];
    cluster.kill([first]).await;
    cluster.save(others[0]).await;
    cluster.kill(others).await;
    for node in others {
        cluster.start_unreachable(node).await;
        link(cluster.intercept(node).await, |piece| (!is_call(piece, "raft.log")).then_some(Duration::ZERO));
    }
    cluster.start([first]).await;
    cluster.check_nothing_lost().await;
}
