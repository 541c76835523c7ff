//! How long a run has waited for the holders of its closure.
//!
//! Every node keeps count, and not only the leader. Otherwise a run would wait for ever under leaders that each last a little less than the wait.

use std::time::{Duration, Instant};

use crate::{Catalog, JobId, Slot};

/// What one process has seen of that wait.
#[derive(Clone, Copy, Default)]
pub struct WaitForHolders {
    /// The run and its last attempt, which tell this wait from an earlier one whose end was missed; and when it was first seen.
    seen: Option<((u64, Option<JobId>), Instant)>,
}

impl WaitForHolders {
    /// For how long the closure of the run in progress has been out of reach, if it is.
    pub fn look(&mut self, catalog: &Catalog, slot: Slot, now: Instant) -> Option<Duration> {
        let waiting =
            catalog.run(slot).filter(|run| run.closure.as_ref().is_some_and(|it| catalog.is_unreachable(it)));
        let which =
            waiting.map(|run| (run.id, catalog.report(run.id).and_then(|it| Some(it.attempts.back()?.id))));
        self.seen = which.map(|which| self.seen.filter(|(seen, _)| *seen == which).unwrap_or((which, now)));
        self.seen.map(|(_, since)| now - since)
    }
}
