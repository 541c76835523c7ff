//! The records of batches that wait for a run cannot be sealed, so only so many may wait.
//!
//! New batches are refused before they are proposed, so those under way may pass the limit a little.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Batch, JobId};
use tessera_peer::{Call, Network};

use crate::{Config, Error, Node};

/// Measured. A voter has the catalog twice, and encodes it for its disk and for other nodes. The history file is read in memory too.
const RECORD_COPIES: u64 = 6;
/// That of a small update. Long records are sealed as soon as they are published.
const RECORD_BYTES: u64 = size_of::<Batch>() as u64 + 384;

/// A node starts without an answer after this long, since its seeds may be starting too.
const WEIGHING_TIME_MAX: Duration = Duration::from_secs(1);

/// Asks for a node's [`Node::catalog_bytes`] and [`Node::catalog_room_bytes`].
#[derive(Serialize, Deserialize)]
struct WeighCatalog;

impl Call for WeighCatalog {
    const NAME: &'static str = "memory.catalog";
    type Reply = [u64; 2];
}

/// Fails if a node with this `config` would be smaller than all members, and has no room for the records that they have taken.
pub(crate) async fn check_room_to_join(config: &Config, network: &Network) -> anyhow::Result<()> {
    let others = config.seeds.iter().filter(|seed| **seed != config.advertise);
    let mut answers = FuturesUnordered::from_iter(
        others.map(|seed| network.call_anyone(seed, &WeighCatalog, WEIGHING_TIME_MAX)),
    );
    while let Some(answer) = answers.next().await {
        let (Ok([bytes, least_room]), room) = (answer, config.memory().open_records()) else { continue };
        anyhow::ensure!(
            room >= bytes.min(least_room),
            "the records of the unpublished batches take {} MiB, and this node has {} MiB for them: raise --memory, or first do `tessera run`, and publish or discard large drafts",
            bytes >> 20,
            room >> 20
        );
        break;
    }
    Ok(())
}

impl Node {
    pub(crate) fn tell_weight_of_catalog(self: &Arc<Self>) {
        let node = Arc::downgrade(self);
        self.network.handle(move |WeighCatalog| {
            std::future::ready(
                node.upgrade().map_or([0; 2], |it| [it.catalog_bytes(), it.catalog_room_bytes()]),
            )
        });
    }

    /// Roughly the memory that the open records take. It is borrowed from reasoning.
    pub fn catalog_bytes(&self) -> u64 {
        let catalog = self.consensus.local();
        let in_drafts: usize = catalog.draft_batches().map(|(id, batch)| batch.record_bytes(id)).sum();
        let live = catalog.pending_bytes().max(catalog.batches.len() as u64 * RECORD_BYTES);
        RECORD_COPIES * (live + in_drafts as u64)
    }

    /// The least that any member has for them. One that is down counts until it is removed.
    pub fn catalog_room_bytes(&self) -> u64 {
        let (catalog, own) = (self.consensus.local(), self.config.memory().open_records());
        catalog.nodes.values().filter_map(|node| node.profile.room_bytes).fold(own, u64::min)
    }

    /// Fails if there is no memory for another open record.
    pub fn check_room_for_batch(&self) -> Result<(), Error> {
        let (bytes, attempt) =
            (self.catalog_bytes(), self.consensus.local().attempts().map(|it| it.id).min());
        let gained = gained_during(attempt, bytes, &mut self.at_attempt.lock());
        if bytes >= self.catalog_room_bytes() {
            Err(Error::unavailable(
                "too many batches wait for a run: publish them, with `tessera run`, and publish or discard large drafts",
            ))
        } else if gained >= self.config.memory().catalog_growth() {
            Err(Error::unavailable("too many batches have come during the run: wait until it has published"))
        } else {
            Ok(())
        }
    }
}

/// How many of these `bytes` have come since the `attempt` under way was `first_seen`.
fn gained_during(attempt: Option<JobId>, bytes: u64, first_seen: &mut Option<(JobId, u64)>) -> u64 {
    *first_seen = attempt.map(|id| first_seen.filter(|(seen, _)| *seen == id).unwrap_or((id, bytes)));
    first_seen.map_or(0, |(_, before)| bytes.saturating_sub(before))
}

#[test]
fn only_what_comes_during_one_attempt_counts_as_growth() {
    let (attempts, mut first_seen) = ([None, Some(1), Some(1), Some(1), Some(2), Some(2), None], None);
    let gains = (1..).zip(attempts).map(|(bytes, it)| gained_during(it.map(JobId), bytes, &mut first_seen));
    assert_eq!(Vec::from_iter(gains), [0, 0, 1, 2, 0, 1, 0]);
}
