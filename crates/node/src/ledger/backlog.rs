//! The records of batches that wait for a run cannot be sealed, so only so many may wait.
//!
//! New batches are refused before they are proposed, so those under way may pass the limit a little.
//!
//! The catalog does not let a node join that is too small for them. But a node loads its own copy first, so it notes beside that
//! what a large one weighs. The note is only a hint, and a seed's answer overrules it.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tessera_catalog::{JobId, Weight};
use tessera_peer::{Call, Network};

use crate::memory::CATALOG_BYTES_MIN;
use crate::{Config, Error, Node};

/// The seeds may be starting too.
const WEIGHING_TIME_MAX: Duration = Duration::from_secs(10);
const NOTE: &str = "weight";
const NOTE_EVERY: Duration = Duration::from_secs(1);

/// A node that is not ready does not know.
#[derive(Serialize, Deserialize)]
struct WeighCatalog;

impl Call for WeighCatalog {
    const NAME: &'static str = "memory.catalog";
    type Reply = Option<Weight>;
}

/// Fails if a node with this `config` is too small for the catalog on its disk, and no seed knows that it has shrunk.
pub(crate) async fn check_room_to_start(config: &Config, network: &Network) -> anyhow::Result<()> {
    let note = tokio::fs::read_to_string(config.data.join(NOTE)).await.unwrap_or_default();
    let Some((Ok(bytes), Ok(least_room_bytes))) = note.split_once(' ').map(|it| (it.0.parse(), it.1.parse()))
    else {
        return Ok(());
    };
    let room = config.memory().open_records();
    let Err(refusal) = (Weight { bytes, least_room_bytes }).check_room(room) else { return Ok(()) };
    let others = config.seeds.iter().filter(|seed| **seed != config.advertise);
    let answers = FuturesUnordered::from_iter(
        others.map(|seed| network.call_anyone(seed, &WeighCatalog, WEIGHING_TIME_MAX)),
    );
    let fits_now = answers.any(async |it| matches!(it, Ok(Some(weight)) if weight.check_room(room).is_ok()));
    if fits_now.await { Ok(()) } else { Err(refusal.into()) }
}

impl Node {
    pub(crate) fn tell_weight_of_catalog(self: &Arc<Self>) {
        let node = Arc::downgrade(self);
        self.network
            .handle(move |WeighCatalog| std::future::ready(node.upgrade().and_then(|it| it.weight())));
        self.spawn("weight", self.clone().keep_noting_weight());
    }

    fn weight(&self) -> Option<Weight> {
        self.consensus.is_ready().then(|| self.consensus.local().weight())
    }

    async fn keep_noting_weight(self: Arc<Self>) {
        let (path, mut noted) = (self.config.data.join(NOTE), None);
        loop {
            let large = self.weight().map(|it| (it.bytes > CATALOG_BYTES_MIN).then_some(it));
            _ = match large.filter(|it| noted.replace(*it) != Some(*it)) {
                Some(Some(it)) => {
                    tokio::fs::write(&path, format!("{} {}", it.bytes, it.least_room_bytes)).await
                }
                Some(None) => tokio::fs::remove_file(&path).await,
                None => Ok(()),
            };
            tokio::time::sleep(NOTE_EVERY).await;
        }
    }

    /// Roughly the memory that the open records take. It is borrowed from reasoning.
    pub fn catalog_bytes(&self) -> u64 {
        self.consensus.local().weight().bytes
    }

    /// The least that any member has for them. One that is down counts until it is removed.
    pub fn catalog_room_bytes(&self) -> u64 {
        let (catalog, own) = (self.consensus.local(), self.config.memory().open_records());
        catalog.members.nodes().values().filter_map(|node| node.profile.room_bytes).fold(own, u64::min)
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
