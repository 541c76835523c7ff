//! What the commands of other parts do to the files.

use std::sync::Arc;

use crate::{FileId, JobId, Purpose, Refusal};

impl super::Files {
    /// Takes a file off the record, so that its holders may delete it.
    pub(crate) fn forget(&mut self, id: FileId) {
        self.recorded.remove(&id);
    }

    /// What an open job is for.
    pub(crate) fn purpose_mut(&mut self, job: JobId) -> Result<&mut Purpose, Refusal> {
        Ok(&mut Arc::make_mut(self.jobs.get_mut(&job).ok_or(Refusal::Closed(job))?).purpose)
    }

    /// Closes jobs, and leaves it to the caller to drop the versions that they kept.
    pub(crate) fn close_all(&mut self, goes: impl Fn(&Purpose) -> bool) {
        self.jobs = self.jobs.clone().into_iter().filter(|(_, job)| !goes(&job.purpose)).collect();
    }

    /// Takes back the closing of any job since `before`, within one command.
    pub(crate) fn keep_jobs_of(&mut self, before: &Self) {
        self.jobs.clone_from(&before.jobs);
    }

    /// Ends the doubt about the ids that recoveries have passed over, and returns them.
    pub(crate) fn take_skipped_jobs(&mut self) -> Vec<std::ops::Range<u64>> {
        std::mem::take(&mut self.skipped_jobs)
    }
}
