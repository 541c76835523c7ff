//! Reads a version through the nodes that hold its partitions, and answers for the partitions that are here.

mod ask;
mod cache;
mod counts;
mod holds;
mod names;
mod owner;
mod pace;
mod reader;
mod replicas;
mod room;
mod wanted;

use std::sync::Arc;
use std::time::Duration;

use tessera_node::Node;

pub use self::{
    cache::Versions,
    names::VersionName,
    reader::{ClosureName, VersionReader, find_version},
    wanted::{Wanted, start_draft_run, until_ended},
};
pub(crate) use self::{
    cache::held_by,
    owner::catch_up,
    reader::dropped,
    replicas::{Replicas, too_late},
    wanted::closure_of_draft,
};

const ALWAYS_WARM_NODES_MAX: usize = 16;
const WARM_AGAIN_AFTER: Duration = Duration::from_secs(1);
const SANDBOX_IDLE_TIME_MAX: Duration = Duration::from_secs(60);

pub(crate) fn start(node: &Arc<Node>) -> Arc<Versions> {
    let versions = Arc::new(Versions::new(node));
    let owner = versions.clone();
    let encode = |replies| postcard::to_stdvec(&replies).expect("replies are plain data").into();
    node.network.handle(move |asked| ask::answer(owner.clone(), asked, encode));
    node.spawn("opening segments", owner::open_published(versions.clone()));
    room::start(node);
    node.spawn("noting effects", versions.clone().keep_noting_effects());
    node.spawn("warming versions", keep_warm(versions.clone()));
    node.spawn("ending sandboxes", keep_ending_sandboxes(versions.clone()));
    versions
}

async fn keep_ending_sandboxes(versions: Arc<Versions>) {
    loop {
        tokio::time::sleep(SANDBOX_IDLE_TIME_MAX / 6).await;
        let versions = versions.clone();
        let end = move || versions.admission.sandboxes.end_unused(SANDBOX_IDLE_TIME_MAX);
        drop(tokio::task::spawn_blocking(end).await);
    }
}

/// Learns of each new version what would cost its first queries a request to every partition. That also
/// connects this node to all others. That costs the square of the nodes, so in a large cluster only those do it that have had a query since the last version.
async fn keep_warm(versions: Arc<Versions>) {
    let consensus = &versions.node.consensus;
    let (mut catalogs, mut warm) = (consensus.watch(), 0);
    while catalogs.wait_for(|it| holds::latest(it) != warm).await.is_ok() {
        consensus.ready().await;
        let catalog = consensus.local();
        let latest = holds::latest(&catalog);
        if !versions.admission.has_had_query() && catalog.members.nodes().len() > ALWAYS_WARM_NODES_MAX {
            warm = latest;
            continue;
        }
        let reader = versions.open_in(&catalog, Some(latest));
        match async { reader?.without_hold().run(|it| it.hub_sizes().map(drop)).await }.await {
            Ok(()) => warm = latest,
            Err(_) => tokio::time::sleep(WARM_AGAIN_AFTER).await,
        }
    }
}
