//! Has old versions dropped if they take more of this node's disk than is left.
//!
//! Those that only readers keep go at once. Those of large steps are the only record of their changes, so that
//! [depends on the other disks](Shortage).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_catalog::policy::{Room, Shortage};
use tessera_catalog::{Catalog, Command, NodeId, RunCommand};
use tessera_node::Node;
use tessera_peer::Call;
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_secs(5);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(5);

/// How does your disk stand? It names the node that is asked.
#[derive(Serialize, Deserialize)]
struct AskRoom(NodeId);

impl Call for AskRoom {
    const NAME: &'static str = "versions.room";
    type Reply = Option<Room>;
}

pub(super) fn start(node: &Arc<Node>) {
    let asked = node.clone();
    node.network.handle(move |AskRoom(me)| {
        let node = asked.clone();
        async move { measure(&node, node.consensus.local().old_version_bytes(me)).await }
    });
    node.spawn("keeping room", keep_room(node.clone()));
}

async fn keep_room(node: Arc<Node>) {
    // While this disk is short, what is known of the others, and when they were last asked.
    let mut shortage: Option<(Shortage, Instant)> = None;
    loop {
        sleep(LOOK_EVERY).await;
        let (me, catalog) = (node.consensus.ready().await.node, node.consensus.local());
        let held_bytes = catalog.old_version_bytes(me);
        let own = if held_bytes == 0 { None } else { measure(&node, held_bytes).await };
        let Some(own) = own.filter(|own| own.old_bytes > own.left_bytes) else {
            shortage = None;
            continue;
        };
        if catalog.are_readers_in_the_way(me, own.left_bytes) {
            give_up(&node, RunCommand::FreeReadVersions.into(), held_bytes).await;
            continue;
        }
        if shortage.as_ref().is_some_and(|(_, asked_at)| asked_at.elapsed() < ASK_EVERY) {
            continue;
        }
        let (others, now) = (ask_others(&node, &catalog, me).await, Instant::now());
        let was_pressing = shortage.as_ref().map(|(seen, _)| seen.is_pressing());
        let mut seen = shortage.take().map(|(seen, _)| seen).unwrap_or_default();
        if seen.look(&catalog, own, &others, now) {
            if let Some(command) = catalog.way_to_keep_room(me, own.left_bytes) {
                give_up(&node, command, held_bytes).await;
            }
        } else if was_pressing != Some(seen.is_pressing()) {
            let outlook =
                if seen.is_pressing() { "go if that lasts" } else { "stay, as the other disks will do" };
            tracing::warn!(held_bytes, "the disk is nearly full; large changes {outlook}");
        }
        shortage = Some((seen, now));
    }
}

async fn measure(node: &Node, old_bytes: u64) -> Option<Room> {
    let left_bytes = node.files.on_disk(|store| Ok(store.room_bytes()?)).await.ok()?;
    Some(Room { left_bytes, old_bytes })
}

async fn ask_others(node: &Node, catalog: &Catalog, me: NodeId) -> BTreeMap<NodeId, Room> {
    let answers = catalog.usable_nodes().into_iter().filter(|id| *id != me).map(async |id| {
        let to = tessera_consensus::addressee(catalog, id);
        Some((id, node.network.call(&to, &AskRoom(id), ANSWER_TIME_MAX).await.ok()??))
    });
    join_all(answers).await.into_iter().flatten().collect()
}

async fn give_up(node: &Node, command: Command, held_bytes: u64) {
    let what = match command {
        Command::Runs(RunCommand::FreeReadVersions) => "old versions and their readers",
        Command::Runs(RunCommand::FreeOldVersions) => "old versions, their readers and their changes",
        _ => "the oldest large changes",
    };
    tracing::warn!(held_bytes, "giving up {what}, as the disk is nearly full");
    drop(node.propose(command).await);
}
