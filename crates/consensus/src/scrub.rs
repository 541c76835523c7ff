//! Checks the catalog's files on a running node. Memory has all that they hold, so a damaged one is simply written again.
//!
//! Only a restart reads these files. Without a scrub, damage would pile up unseen until every copy was bad.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tessera_peer::Addressee;

use crate::calls::Request;
use crate::system::blocking;
use crate::{Consensus, Damage, Error, ScrubReport};

const PAUSE_MIN: Duration = Duration::from_secs(2);
/// A log takes no entries while it is read, so that must be a small share of the time.
const PAUSE_OVER_PASS: u32 = 50;
const PAUSE_MAX: Duration = Duration::from_secs(10);
const CALL_TIME_MAX: Duration = Duration::from_secs(20);

#[derive(Clone, Serialize, Deserialize)]
pub struct Scrub;

impl Request for Scrub {
    const NAME: &'static str = "catalog.scrub";
    type Reply = Vec<Damage>;

    async fn answer(self, node: Consensus) -> Result<Self::Reply, Error> {
        Ok(node.scrub_here().await)
    }
}

impl Consensus {
    /// Has a node check and repair its files of the catalog now.
    pub async fn scrub(&self, node: &Addressee) -> Result<Vec<Damage>, Error> {
        self.call_member(node, Scrub, CALL_TIME_MAX).await
    }

    /// What this node has found in its files of the catalog.
    pub fn scrub_report(&self) -> ScrubReport {
        self.0.scrub_report.lock().clone()
    }

    pub(crate) async fn keep_scrubbing(self) {
        loop {
            // The files of a long history are read less often.
            tokio::time::sleep(3 * self.transfer_time().await).await;
            let started = Instant::now();
            self.scrub_here().await;
            tokio::time::sleep((PAUSE_OVER_PASS * started.elapsed()).clamp(PAUSE_MIN, PAUSE_MAX)).await;
        }
    }

    async fn scrub_here(&self) -> Vec<Damage> {
        let mut found = self.scrub_logs().await;
        found.extend(self.scrub_identity().await);
        found.extend(self.scrub_history().await);
        found.iter().for_each(|damage| tracing::error!("{damage}"));
        let (repaired, unrepaired): (Vec<_>, _) =
            found.iter().cloned().partition(|damage| damage.unrepaired.is_none());
        let mut report = self.0.scrub_report.lock();
        *report = ScrubReport { repairs: report.repairs + repaired.len() as u64, unrepaired };
        found
    }

    async fn scrub_identity(&self) -> Option<Damage> {
        let _saving = self.0.saving_identity.lock().await;
        let (identity, dir) = (self.identity(), self.0.config.dir.clone());
        let repair = blocking(move || identity.is_damaged_in(&dir).then(|| identity.save(&dir)));
        Some(Damage::new("the node's identity", repair.await.ok()??))
    }
}
