//! Keeps the catalog, which every node holds for good, within the memory of the smallest node.
//!
//! Requests that would add to it are refused before they are proposed, so those under way may pass the limit a little. Nothing else is held
//! up: a catalog of any size is opened, and takes withdrawals, runs, erasures, purges and restores.

use tessera_catalog::{Catalog, JobId, Scales, Weight};

use crate::{Error, MemoryShares, Node};

const FULL: &str = "the catalog is full: restart the nodes, one by one, with more --memory, and remove those that are down for good";
const HAS_GROWN: &str =
    "the catalog can grow no more until the run lends it memory, once its attempt has ended";

/// What a node has seen of its catalog's weight.
#[derive(Default)]
pub(crate) struct Weighings {
    scales: Scales,
    /// The attempt under way, and the weight when it was first seen.
    at_attempt: Option<(JobId, u64)>,
    is_nearly_full: bool,
}

impl Weighings {
    /// The weight, and how much of it has come during the attempt under way.
    fn weigh(&mut self, catalog: &Catalog, attempt: Option<JobId>) -> (Weight, u64) {
        let weight = self.scales.weigh(catalog);
        self.at_attempt =
            attempt.map(|id| self.at_attempt.filter(|(seen, _)| *seen == id).unwrap_or((id, weight.bytes)));
        (weight, self.at_attempt.map_or(0, |(_, before)| weight.bytes.saturating_sub(before)))
    }
}

impl Node {
    /// The shares of its memory, less what the catalog has borrowed.
    pub fn memory(&self) -> MemoryShares {
        self.config.memory().beside_catalog(self.catalog_bytes())
    }

    /// The weight of its catalog.
    pub fn catalog_bytes(&self) -> u64 {
        self.weigh_catalog().0.bytes
    }

    /// Fails if the catalog has no room for another batch.
    pub fn check_room_for_batch(&self) -> Result<(), Error> {
        match self.weigh_catalog() {
            (weight, _) if weight.is_full(self.consensus.catalog_room_bytes()) => {
                Err(Error::unavailable(FULL))
            }
            (_, gained) if gained >= self.config.memory().catalog_growth() => {
                Err(Error::unavailable(HAS_GROWN))
            }
            _ => Ok(()),
        }
    }

    /// Fails if such requests have taken much of a catalog that is full.
    pub fn check_room_for_rules_or_rebuild(&self) -> Result<(), Error> {
        let is_full = self.weigh_catalog().0.is_full_for_others(self.consensus.catalog_room_bytes());
        if is_full { Err(Error::unavailable(FULL)) } else { Ok(()) }
    }

    fn weigh_catalog(&self) -> (Weight, u64) {
        let mut weighings = self.weighings.lock();
        let (catalog, room_bytes) = (self.consensus.local(), self.config.memory().catalog());
        let (weight, gained) = weighings.weigh(&catalog, catalog.attempts().map(|attempt| attempt.id).min());
        if weight.is_full(room_bytes / 4 * 3) && !std::mem::replace(&mut weighings.is_nearly_full, true) {
            tracing::warn!(
                bytes = weight.bytes,
                room_bytes,
                "batches will be refused once the catalog is full: give this node more --memory"
            );
        }
        (weight, gained)
    }
}

#[test]
fn only_what_comes_during_one_attempt_counts_as_growth() {
    let (mut catalog, mut weighings) = (Catalog::default(), Weighings::default());
    let gains = [None, Some(1), Some(1), Some(1), Some(2), Some(2), None].map(|attempt| {
        catalog.batches.insert(catalog.batches.len().to_string(), Default::default());
        let (weight, gained) = weighings.weigh(&catalog, attempt.map(JobId));
        gained * catalog.batches.len() as u64 / weight.bytes
    });
    assert_eq!(gains, [0, 0, 1, 2, 0, 1, 0]);
}
