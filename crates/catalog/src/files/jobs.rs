//! Jobs keep files from being collected while they are in use, without a clock.
//!
//! Invariant: a closed job stays closed and can record nothing. So once a job is closed, whichever of its
//! files the catalog does not know will never be known, and can go.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Catalog, FileId, History, Holder, JobId, Refusal, refusal::require};

/// Work in progress on one node. It is closed when the node restarts or is gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// Who does it.
    pub owner: Holder,
    /// What it does.
    pub purpose: Purpose,
}

/// What a job is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Making new files, on any nodes: the chunks of a restored batch or of a purge.
    Write,
    /// The same for a merged segment, or a volume and its packs. A purge closes it.
    Merge,
    /// Copying these existing files to the owner.
    Fetch(Vec<FileId>),
    /// Reading a version for long, which keeps it from being dropped.
    Read(u64),
    /// Gathering the history of a backup. These parts have come so far.
    Restore(Vec<Arc<History>>),
    /// Making the chunks of a client's batch, on any nodes. It never fills a record that a restore awaits.
    Upload,
    /// Asking new writes to wait, so that an update that they keep overtaking can be saved. The catalog does not enforce it.
    Reservation,
    /// Publishing this draft. Live changes wait meanwhile, since each would make its closure out of date.
    Publication(String),
    /// Keeping what an upload has written until its release is saved. A purge closes it.
    Holding(Arc<crate::HeldBatch>),
    /// Checking the closures that the publication of a draft makes for the datasets.
    Check,
    /// Reading the chunks of published batches for long. No [fold](crate::Fold) changes them meanwhile.
    Replay,
    /// Copying the chunks that were on record when it was opened. They stay on record until it ends. A purge closes it.
    Backup,
}

/// The jobs that one history had opened and closed by some moment. What it had no record of then, those jobs never saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndedJobs {
    all_but: Vec<Range<u64>>,
}

impl EndedJobs {
    /// Whether the job is one of them.
    pub fn contains(&self, job: JobId) -> bool {
        !self.all_but.iter().any(|ids| ids.contains(&job.0))
    }
}

impl Catalog {
    /// Those of this catalog.
    pub fn ended_jobs(&self) -> EndedJobs {
        let of_others = self.files.skipped_jobs.iter().chain(&self.inputs.lost().closed_jobs).cloned();
        let open = self.files.jobs.keys().map(|job| job.0..job.0 + 1);
        EndedJobs {
            all_but: of_others.chain(open).chain(std::iter::once(self.files.next_job..u64::MAX)).collect(),
        }
    }

    /// Whether a job or attempt has been opened and has ended. One that this snapshot is too old to know
    /// is not closed.
    pub fn is_closed(&self, job: JobId) -> bool {
        job.0 < self.files.next_job
            && !self.files.jobs.contains_key(&job)
            && self.attempts().all(|attempt| attempt.id != job)
    }

    /// Whether this catalog has not handed out that id. Only a committed job makes files, so if a file has it all the
    /// same, it is another cluster's, or the catalog is behind, or it has gone back in time.
    pub fn never_opened(&self, job: JobId) -> bool {
        job.0 >= self.files.next_job || self.files.skipped_jobs.iter().any(|skipped| skipped.contains(&job.0))
    }

    pub(crate) fn skip_jobs(&mut self, count: u64) -> Result<(), Refusal> {
        require(self.files.next_job.saturating_add(count) < 1 << 63, "ids to be left for further jobs")?;
        self.files.skipped_jobs.push(self.files.next_job..self.files.next_job + count);
        self.files.next_job += count;
        Ok(())
    }

    /// The lost history may have used the ids after that one too, so this goes as far past it as a recovery would.
    /// A stray file's name must not use up the ids.
    pub(crate) fn skip_past(&mut self, job: JobId) {
        if (self.files.next_job..1 << 62).contains(&job.0) {
            let margin = (1 << 24) + xxh3_64_with_seed(&job.0.to_le_bytes(), self.files.next_job) % (1 << 32);
            self.files.skipped_jobs.push(self.files.next_job..job.0 + margin);
            self.files.next_job = job.0 + margin;
        }
    }

    pub(crate) fn open(&mut self, owner: Holder, purpose: &Purpose) -> Result<JobId, Refusal> {
        self.check_current(owner)?;
        if let Purpose::Publication(_) = purpose {
            self.check_no_publication()?;
        }
        if let Purpose::Read(version) = *purpose {
            let closure = self.closure(version).ok_or(Refusal::VersionDropped(version))?;
            // Such a reader cannot finish, and one after another would keep the version for ever.
            if self.is_lost(&closure) {
                return Err(Refusal::VersionLost(version));
            }
        }
        let id = self.new_job_id();
        self.files.jobs.insert(id, Arc::new(Job { owner, purpose: purpose.clone() }));
        Ok(id)
    }

    pub(crate) fn close(&mut self, job: JobId) {
        match self.files.jobs.remove(&job).as_deref().map(|it| &it.purpose) {
            Some(&Purpose::Read(version)) => self.drop_versions(version..=version),
            Some(Purpose::Backup) => self.drop_unused_chunks(),
            _ => {}
        }
    }

    /// Forgets these files of chunks, which nothing else needs, but for those that a [backup](Purpose::Backup) holds.
    pub(crate) fn forget_chunks(&mut self, files: impl IntoIterator<Item = FileId>) {
        let backups = self.files.jobs.iter().filter(|(_, job)| job.purpose == Purpose::Backup);
        let held_below = backups.map(|(id, _)| *id).max();
        for id in files.into_iter().filter(|id| held_below.is_none_or(|job| id.job > job)) {
            self.files.forget(id);
        }
    }

    /// Closes a job that is recording its result.
    pub(crate) fn finish(&mut self, job: JobId) -> Result<Arc<Job>, Refusal> {
        let finished = self.files.jobs.get(&job).cloned().ok_or(Refusal::Closed(job))?;
        self.close(job);
        Ok(finished)
    }

    pub(crate) fn new_job_id(&mut self) -> JobId {
        self.files.next_job += 1;
        JobId(self.files.next_job - 1)
    }
}

#[test]
fn a_recovery_cannot_use_up_the_ids() {
    let mut catalog = Catalog::default();
    assert!(catalog.skip_jobs(1 << 33).is_ok() && catalog.skip_jobs(u64::MAX).is_err());
}
