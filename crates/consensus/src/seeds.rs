//! Keeps a node that was started on another cluster's disk from serving that cluster's data as if it were the right one.
//!
//! Only the seeds say which cluster the operator meant. But a seed may have the wrong disk too, or have been reused since.
//! So a node gives way only if no other seed is of its cluster, and either a running cluster of a seed has a member at this
//! node's address, or the node is the only voter of its own and is outnumbered among the seeds by strangers.
//!
//! An only voter also gives way if its disk turns out to be from before its cluster grew.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::calls::Request;
use crate::recovery::Epoch;
use crate::{Consensus, Error};

const SEEDS_ASKED: usize = 5;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(500);

const WAITS_FOR_ITS_CLUSTER: &str =
    "an empty --data to join the cluster of its seeds, or the --seeds of its disk's cluster";
const WAITS_FOR_A_RESTART: &str =
    "a restart, as it has gone on alone from a disk that is from before the cluster grew";

/// Whose disk this node takes its own to be. Only with [`Own`](Self::Own) does it follow a leader or found a group.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Disk {
    Unchecked,
    Own,
    Foreign,
    /// The node has founded a group of its own, beside the real one. It cannot go back to an earlier group, but its next process can.
    Outgrown,
}

/// Which cluster are you of, and has it a member at this address?
#[derive(Clone, Serialize, Deserialize)]
pub struct Identify(String);

#[derive(Serialize, Deserialize)]
pub struct Affiliation {
    incarnation: u64,
    cluster: Option<u64>,
    /// False too until the node has heard from a leader.
    pub lists_caller: bool,
}

impl Request for Identify {
    const NAME: &'static str = "cluster.identify";
    type Reply = Affiliation;

    async fn answer(self, node: Consensus) -> Result<Affiliation, Error> {
        Ok(Affiliation {
            incarnation: node.0.profile.incarnation,
            cluster: node.identity().cluster,
            lists_caller: node.local().nodes.values().any(|member| member.profile.address == self.0),
        })
    }
}

impl Consensus {
    pub(crate) async fn identify(&self, address: &str) -> Result<Affiliation, Error> {
        self.call(address, Identify(self.0.profile.address.clone()), ANSWER_TIME_MAX).await
    }

    /// Asks the seeds until another of them turns out to be of this node's cluster.
    pub(crate) async fn check_seeds(self) {
        while let Some(verdict) = self.ask_seeds().await {
            let before = *self.0.disk.borrow();
            match verdict {
                // Seeds that fall silent take nothing back.
                _ if matches!(before, Disk::Foreign | Disk::Outgrown) => {}
                Disk::Foreign | Disk::Outgrown => self.give_way(verdict, WAITS_FOR_ITS_CLUSTER),
                Disk::Own => self.set_disk(Disk::Own),
                Disk::Unchecked if before == Disk::Own => {}
                Disk::Unchecked => self.wait_for("its seeds, for a while, as it is the only voter".into()),
            }
            sleep(PAUSE).await;
        }
        self.set_disk(Disk::Own);
    }

    fn set_disk(&self, now: Disk) {
        self.0.disk.send_modify(|disk| *disk = if *disk == Disk::Outgrown { *disk } else { now });
    }

    /// Takes note of a caller at `address` that follows the group of `epoch`, and returns whether this node's disk is outgrown.
    /// It is if that group is earlier than this node's group of one, which has never heard of the caller.
    pub(crate) fn give_way_if_outgrown(&self, address: &str, epoch: Epoch) -> bool {
        let own = self.0.copy.borrow().replica.clone();
        let was_outgrown = *self.0.disk.borrow() == Disk::Outgrown;
        let is_outgrown = own.epoch.succeeds_unforced(epoch)
            && own.voters().len() == 1
            && own.catalog.nodes.values().all(|node| node.profile.address != address);
        if is_outgrown && !was_outgrown {
            self.give_way(Disk::Outgrown, WAITS_FOR_A_RESTART);
        }
        is_outgrown
    }

    /// What the seeds' answers suggest, or `None` if the disk is beyond doubt.
    async fn ask_seeds(&self) -> Option<Disk> {
        let own = self.identity().cluster?;
        let stored = self.0.logs.lock().await.earlier.as_ref().map(|log| log.catalog.clone());
        let catalog = stored.unwrap_or_else(|| self.local());
        let is_fellow = |seed: &str| {
            catalog
                .nodes
                .values()
                .any(|it| it.profile.address == seed && it.profile.disk != self.0.profile.disk)
        };
        let seeds = self.0.config.seeds.iter().take(SEEDS_ASKED);
        let mut answers: FuturesUnordered<_> =
            seeds.map(|seed| self.identify(seed).map(move |answer| (is_fellow(seed), answer))).collect();
        let (mut is_seed, mut is_claimed, mut foreign, mut silent) = (false, false, 0, 0);
        while let Some((is_fellow, answer)) = answers.next().await {
            match answer {
                Ok(seed) if seed.incarnation == self.0.profile.incarnation => is_seed = true,
                Ok(seed) if seed.cluster == Some(own) => return None,
                Ok(seed) => {
                    foreign += usize::from(seed.cluster.is_some() && !is_fellow);
                    is_claimed |= seed.lists_caller;
                }
                Err(_) => silent += usize::from(!is_fellow),
            }
        }
        let is_alone = self.log_end().await.is_some_and(|log| log.voters.iter().all(|set| set.len() == 1));
        let is_early = self.0.started_at.elapsed() < self.0.config.wait_for_voters;
        Some(if is_claimed || (is_alone && foreign > usize::from(is_seed)) {
            Disk::Foreign
        } else if is_alone && is_early && silent + foreign > 0 {
            Disk::Unchecked
        } else {
            Disk::Own
        })
    }

    /// Forgets the leader, so that clients are turned away from now on.
    fn give_way(&self, disk: Disk, waits_for: &str) {
        tracing::error!("this node has the wrong disk and will not serve; it needs {waits_for}");
        self.set_disk(disk);
        self.0.leader.send_replace(None);
        *self.0.pushed_at.lock() = None;
        *self.0.lost_at.lock() = Instant::now();
        self.wait_for(waits_for.into());
    }
}
