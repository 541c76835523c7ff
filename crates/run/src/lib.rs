//! Makes the next version from the published closure and the saved batches.
//!
//! ```text
//! coordinator (on the catalog's leader)    starts attempts, shares out changesets, checkpoints, publishes
//!   └─ member (on each node in an attempt)   fetches input, makes new segments durable and copies them
//!        └─ child (a process of its own)       runs the engine, writes new segments, stays for the next run
//! ```
//!
//! There is one of each for either [`Slot`]. The catalog knows which attempts are open, and refuses anything from another. So a timeout here can only
//! end an attempt, and the next one goes on from the last checkpoint. Between runs, `merge` keeps the
//! number of segments small.

mod calls;
mod child;
mod cleaning;
mod coordinator;
mod header;
mod member;
mod merge;
mod pipe;
mod segment_files;

use std::sync::Arc;
use std::time::Duration;

use tessera_catalog::{Catalog, JobId, Outcome, RunCommand, Slot};
use tessera_node::{Error, Node, now_ms};

use self::calls::{attempt_ended, most_derived};
pub use self::child::reason_for_parent;
pub use self::merge::IsInRelease;
use self::segment_files::{file_error, stage};

/// After this long a report goes out without the statistics that only the coordinator has.
const DETAILS_TIME_MAX: Duration = Duration::from_millis(250);

/// A write waits no longer for another to start its run.
const ASKING_TIME_MAX: Duration = Duration::from_secs(1);

/// Starts this node's part in runs.
pub fn start(node: &Arc<Node>, is_in_release: IsInRelease) {
    node.network.handle(async |_: calls::Ping| ());
    coordinator::start(node);
    cleaning::start(node);
    let gatherers = member::Gatherers::start(node);
    for slot in Slot::ALL {
        node.spawn("member", member::take_part(node.clone(), slot, gatherers.clone()));
    }
    node.spawn("merge", merge::keep_merging(node.clone(), is_in_release));
}

/// Waits until this node could leave without costing the live run a step: until the next checkpoint, if it is in an attempt.
pub async fn end_of_step(node: &Node) {
    let me = node.consensus.holder().map(|holder| holder.node);
    let step = |catalog: &Catalog| {
        let attempt = catalog.attempt(Slot::Live)?;
        attempt.participants.contains(&me?).then_some((attempt.id, attempt.checkpoints))
    };
    if let Some(present) = step(&node.consensus.local()) {
        _ = node.consensus.watch().wait_for(|catalog| step(catalog) != Some(present)).await;
    }
}

/// Starts a run, or names the one in progress.
pub async fn start_run(node: &Node, rebuild: bool) -> Result<u64, Error> {
    match node.propose(RunCommand::StartRun { rebuild, at_ms: now_ms() }.into()).await? {
        Outcome::Run(run) => Ok(run),
        other => Err(Error::internal(format!("starting a run yielded {other:?}"))),
    }
}

/// The run that is to publish `version`, unless that is published. Of the many writes that may wait here, only one asks the leader.
pub async fn join_run(node: &Node, version: u64) -> Result<Option<u64>, Error> {
    static ASKING: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());
    let _asking = tokio::time::timeout(ASKING_TIME_MAX, ASKING.lock()).await;
    let catalog = node.consensus.local();
    match &catalog.runs.main().run {
        _ if catalog.latest().version >= version => Ok(None),
        Some(run) => Ok(Some(run.id)),
        None => start_run(node, false).await.map(Some),
    }
}

/// The coordinator's statistics of an attempt under way, as JSON.
pub async fn details_so_far(node: &Node, attempt: JobId) -> Option<String> {
    let leader = node.consensus.leader_addressee()?;
    node.network.call(&leader, &calls::Progress(attempt), DETAILS_TIME_MAX).await.ok()?
}
