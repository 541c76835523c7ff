//! Keeps the coordinator told of what the run takes of this member's disk. A member says nothing while that stays about the same.

use std::time::Duration;

use tokio::time::sleep;

use super::Member;
use crate::calls::{DiskUse, Fault, Growth};

const REPORT_EVERY: Duration = Duration::from_millis(500);
/// A change of the disk is news once it is one part in so many of the room that is left.
const ROOM_PARTS: u64 = 64;

impl Growth {
    /// Whether it could change what the coordinator decides, or how it explains that.
    fn differs_from(&self, told: &Self) -> bool {
        let changes = [
            self.disk.run_bytes.abs_diff(told.disk.run_bytes),
            self.disk.room_bytes.abs_diff(told.disk.room_bytes),
        ];
        let most = |it: &Self| it.derived.first().map_or(0, |(_, triples)| *triples);
        changes.iter().any(|bytes| *bytes > self.disk.room_bytes / ROOM_PARTS)
            || most(self) > most(told) + most(told) / 4
            || self.names != told.names
    }
}

impl Member {
    pub(super) async fn keep_reporting_growth(&self) -> Result<(), Fault> {
        _ = self.measurement.subscribe().wait_for(Option::is_some).await;
        let (earlier_bytes, mut told) = (self.bytes_of_earlier_attempts(), None);
        loop {
            let term = self.node.consensus.local().runs.term();
            if let Some(growth) = self.growth(earlier_bytes)
                && told.as_ref().is_none_or(|(its_term, told)| *its_term != term || growth.differs_from(told))
            {
                self.ask(&growth).await;
                told = Some((term, growth));
            }
            sleep(self.node.consensus.paced(REPORT_EVERY).min(4 * REPORT_EVERY)).await;
        }
    }

    pub(super) async fn report_growth(&self) {
        if let Some(growth) = self.growth(self.bytes_of_earlier_attempts()) {
            self.ask(&growth).await;
        }
    }

    fn growth(&self, earlier_bytes: u64) -> Option<Growth> {
        let measured = self.measurement.borrow().clone()?;
        // A member holds about as much of the others' segments as they do of its own.
        let segment_bytes = measured.segment_bytes * self.catalog.homes_wanted() as u64;
        let run_bytes = earlier_bytes + segment_bytes + measured.scratch_bytes;
        let disk = DiskUse { run_bytes, room_bytes: measured.room_bytes };
        let (derived, names) = (measured.derived, measured.names);
        Some(Growth { attempt: self.attempt, member: self.id, disk, derived, names })
    }

    fn bytes_of_earlier_attempts(&self) -> u64 {
        let report = self.catalog.run(self.slot).and_then(|run| self.catalog.report(run.id));
        let first = report.and_then(|report| report.attempts.front()).map_or(self.attempt, |it| it.id);
        let made = self.start().partitions.iter().flatten().filter(|id| id.job >= first);
        let files = made.map(|id| &self.catalog.files.recorded()[id]);
        files.filter(|file| file.holders.contains(&self.id)).map(|file| file.bytes).sum()
    }
}
