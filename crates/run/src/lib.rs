//! The main job: from the published closure and the saved batches to the next version.
//!
//! ```text
//! coordinator (on the catalog's leader)    starts attempts, shares out changesets, checkpoints, publishes
//!   └─ member (on each node in an attempt)   fetches input, makes new segments durable and copies them
//!        └─ child (a process of its own)       runs the engine, writes new segments
//! ```
//!
//! None of this is trusted with a promise. The catalog says which attempt is open and refuses anything
//! from another, so timeouts here only ever end an attempt, and the next one goes on from the last
//! checkpoint. Between runs, `merge` keeps the stacks of segments short.

mod calls;
mod child;
mod coordinator;
mod member;
mod merge;
mod pipe;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tessera_catalog::{Command, FileId, JobId, Label, Outcome};
use tessera_node::files::{FileError, FileStore};
use tessera_node::{Error, Node, now_ms};
use tessera_peer::Call;
use tessera_store::{Id, Segment};

pub use self::child::reason_for_parent;

/// How many pairs of a rule and a predicate are named when a run is about to fill the disks.
const CAUSES_MAX: usize = 3;

/// After this long a report goes out without the statistics that only the coordinator has.
const DETAILS_TIME_MAX: Duration = Duration::from_millis(250);

/// Starts this node's part in runs.
pub fn start(node: &Arc<Node>) {
    node.network.handle(async |calls::Ping| ());
    node.spawn("coordinator", coordinator::start(node));
    node.spawn("member", member::take_part(node.clone()));
    node.spawn("merge", merge::keep_merging(node.clone()));
}

/// Starts a run, or names the one in progress.
pub async fn start_run(node: &Node, rebuild: bool) -> Result<u64, Error> {
    match node.propose(Command::StartRun { rebuild, at_ms: now_ms() }).await? {
        Outcome::Run(run) => Ok(run),
        other => Err(Error::internal(format!("starting a run yielded {other:?}"))),
    }
}

/// The coordinator's statistics of an attempt under way, as JSON.
pub async fn details_so_far(node: &Node, attempt: JobId) -> Option<String> {
    call_coordinator(node, &calls::Progress(attempt), DETAILS_TIME_MAX).await
}

/// Waits until this node's copy of the catalog shows that the attempt is over.
async fn attempt_ended(node: &Node, attempt: JobId) {
    _ = node.consensus.watch().wait_for(|catalog| catalog.is_closed(attempt)).await;
}

/// `None` if there is no coordinator, or it does not answer, or it does not know of the attempt.
async fn call_coordinator<T>(node: &Node, call: &impl Call<Reply = Option<T>>, limit: Duration) -> Option<T> {
    node.network.call(&node.consensus.leader_address()?, call, limit).await.ok()?
}

/// Writes a segment where [`FileStore::adopt`] will find it.
fn stage(store: &FileStore, id: FileId, segment: &Segment) -> Result<Label, FileError> {
    store.stage(id, segment.bytes(), |mut out| segment.write_to(&mut out))
}

/// A segment that turned out to be corrupt is set aside, so that a good copy is fetched.
fn file_error(store: &FileStore, error: &tessera_store::Error) -> FileError {
    if let tessera_store::Error::Corrupt { path, .. } = error
        && let Some(id) = path.file_name().and_then(|name| name.to_str()?.parse().ok())
    {
        return store.discard_corrupt(id);
    }
    FileError::Io(error.to_string())
}

fn most_derived(counts: &HashMap<(usize, Id), u64>) -> calls::Derived {
    let mut counts = Vec::from_iter(counts.iter().map(|(cause, triples)| (*cause, *triples)));
    counts.sort_unstable_by_key(|&(cause, triples)| (Reverse(triples), cause));
    counts.truncate(CAUSES_MAX);
    counts
}
