//! Checks the catalog's files on a running node. Memory has all that they hold, so a damaged one is simply written again.
//!
//! Only a restart reads these files. Without a scrub, damage would pile up unseen until every copy was bad.

use std::io;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::calls::Request;
use crate::{Consensus, Error, blocking};

const PAUSE_MIN: Duration = Duration::from_secs(2);
/// A log takes no entries while it is read, so that must be a small share of the time.
const PAUSE_OVER_PASS: u32 = 50;
const PAUSE_MAX: Duration = Duration::from_secs(10);
const CALL_TIME_MAX: Duration = Duration::from_secs(20);

/// A file that was found damaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Damage {
    /// What the file is for.
    pub file: String,
    /// Why it could not be written again, if it could not.
    pub unrepaired: Option<String>,
}

impl Damage {
    pub(crate) fn new(file: &str, repair: io::Result<()>) -> Self {
        Self { file: file.to_owned(), unrepaired: repair.err().map(|error| error.to_string()) }
    }
}

impl std::fmt::Display for Damage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match &self.unrepaired {
            None => write!(formatter, "{} was damaged, and has been written again", self.file),
            Some(why) => write!(formatter, "{} is damaged, and cannot be written again: {why}", self.file),
        }
    }
}

/// What the scrubs of this process have found.
#[derive(Clone, Debug, Default)]
pub struct ScrubReport {
    /// How many files were written again.
    pub repairs: u64,
    /// The files that were still damaged after the last scrub.
    pub unrepaired: Vec<Damage>,
}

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
    /// Has the node at `address` check and repair its files of the catalog now.
    pub async fn scrub(&self, address: &str) -> Result<Vec<Damage>, Error> {
        self.call(address, Scrub, CALL_TIME_MAX).await
    }

    /// What this node has found in its files of the catalog.
    pub fn scrub_report(&self) -> ScrubReport {
        self.0.scrub_report.lock().clone()
    }

    pub(crate) async fn keep_scrubbing(self) {
        loop {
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
        let repair = blocking(move || (!identity.is_saved_in(&dir)).then(|| identity.save(&dir)));
        Some(Damage::new("the node's identity", repair.await.ok()??))
    }
}
