//! Has a merge and its copies stand still while others need the core and the links. All nodes of a night wait for the slowest.

use std::sync::Arc;
use std::time::Duration;

use futures::executor::block_on;
use tessera_catalog::{Catalog, NodeId};
use tessera_consensus::Consensus;
use tokio::time::{sleep, timeout};

use super::choice::{may_go_on, next_merges};

/// Smaller merges are over in a moment, and keep the stacks low under the edits that come beside a release.
const LARGE_BYTES: u64 = 8 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A copy goes on by one part after so long, or its receiver would take it for abandoned.
const PART_EVERY: Duration = Duration::from_secs(30);

/// Says whether this node is staging or comparing a release.
pub type IsInRelease = Arc<dyn Fn() -> bool + Send + Sync>;

/// For the merges of one command.
#[derive(Clone)]
pub struct Yielding {
    consensus: Consensus,
    me: NodeId,
    /// If they are large.
    is_in_release: Option<IsInRelease>,
}

impl Yielding {
    pub fn new(consensus: &Consensus, me: NodeId, is_in_release: &IsInRelease, bytes: u64) -> Self {
        let is_in_release = (bytes >= LARGE_BYTES).then(|| is_in_release.clone());
        Self { consensus: consensus.clone(), me, is_in_release }
    }

    /// Of a release. That does not hold up a node that has yet to erase, or whose stacks have grown tall.
    pub fn is_in_the_way(&self, catalog: &Catalog) -> bool {
        self.is_in_release.as_ref().is_some_and(|it| it())
            && !catalog.must_erase(self.me)
            && !next_merges(catalog, self.me, 0, u64::MAX).iter().any(|merge| merge.is_urgent)
    }

    async fn until_no_run(&self) {
        _ = self.consensus.watch().wait_for(|catalog| may_go_on(catalog, self.me)).await;
    }

    /// Blocks this thread until the merges may go on.
    pub fn pause(&self) {
        while self.is_in_the_way(&self.consensus.local()) {
            std::thread::sleep(LOOK_EVERY);
        }
        block_on(self.until_no_run());
    }

    /// The same for a task.
    pub async fn wait(&self) {
        while self.is_in_the_way(&self.consensus.local()) {
            sleep(LOOK_EVERY).await;
        }
        self.until_no_run().await;
    }

    /// The same between the parts of a copy.
    pub async fn before_part(&self) {
        _ = timeout(PART_EVERY, self.wait()).await;
    }
}
