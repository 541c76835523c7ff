//! Keeps the coordinator told of what the run takes of this member's disk.

use std::time::Duration;

use tokio::time::sleep;

use super::Member;
use crate::calls::{DiskUse, Fault, Growth};

const REPORT_EVERY: Duration = Duration::from_millis(500);

impl Member {
    pub(super) async fn keep_reporting_growth(&self) -> Result<(), Fault> {
        _ = self.measurement.subscribe().wait_for(Option::is_some).await;
        loop {
            self.report_growth().await;
            sleep(self.node.consensus.paced(REPORT_EVERY).min(4 * REPORT_EVERY)).await;
        }
    }

    pub(super) async fn report_growth(&self) {
        let Some(measured) = self.measurement.borrow().clone() else { return };
        // A member holds about as much of the others' segments as they do of its own.
        let segment_bytes = measured.segment_bytes * self.catalog.homes_wanted() as u64;
        let run_bytes = self.bytes_of_earlier_attempts() + segment_bytes + measured.scratch_bytes;
        let disk = DiskUse { run_bytes, room_bytes: measured.room_bytes };
        let (derived, names) = (measured.derived, measured.names);
        self.ask(&Growth { attempt: self.attempt, member: self.id, disk, derived, names }).await;
    }

    fn bytes_of_earlier_attempts(&self) -> u64 {
        let report = self.catalog.run(self.slot).and_then(|run| self.catalog.report(run.id));
        let first = report.and_then(|report| report.attempts.front()).map_or(self.attempt, |it| it.id);
        let made = self.start().partitions.iter().flatten().filter(|id| id.job >= first);
        let files = made.map(|id| &self.catalog.files.recorded()[id]);
        files.filter(|file| file.holders.contains(&self.id)).map(|file| file.bytes).sum()
    }
}
