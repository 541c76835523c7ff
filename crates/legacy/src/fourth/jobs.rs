use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::fourth::refusal::require;
use crate::fourth::{Catalog, FileId, History, Holder, JobId, Refusal};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    pub owner: Holder,
    pub purpose: Purpose,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Write,
    Merge,
    Fetch(Vec<FileId>),
    Read(u64),
    Restore(Vec<Arc<History>>),
    Upload,
    Reservation,
    Publication(String),
}

impl Catalog {
    pub fn never_opened(&self, job: JobId) -> bool {
        job.0 >= self.next_job || self.skipped_jobs.iter().any(|skipped| skipped.contains(&job.0))
    }

    pub fn skip_jobs(&mut self, count: u64) -> Result<(), Refusal> {
        require(self.next_job.saturating_add(count) < 1 << 63, "ids to be left for further jobs")?;
        self.skipped_jobs.push(self.next_job..self.next_job + count);
        self.next_job += count;
        Ok(())
    }

    pub fn skip_past(&mut self, job: JobId) {
        if (self.next_job..1 << 62).contains(&job.0) {
            let margin = (1 << 24) + xxh3_64_with_seed(&job.0.to_le_bytes(), self.next_job) % (1 << 32);
            self.skipped_jobs.push(self.next_job..job.0 + margin);
            self.next_job = job.0 + margin;
        }
    }

    pub fn open(&mut self, owner: Holder, purpose: &Purpose) -> Result<JobId, Refusal> {
        self.check_current(owner)?;
        if let Purpose::Publication(_) = purpose {
            self.check_no_publication()?;
        }
        if let Purpose::Read(version) = *purpose {
            let closure = self.closure(version).ok_or(Refusal::VersionDropped(version))?;
            if self.is_lost(&closure) {
                return Err(Refusal::VersionLost(version));
            }
        }
        let id = self.new_job_id();
        self.jobs.insert(id, Arc::new(Job { owner, purpose: purpose.clone() }));
        Ok(id)
    }

    pub fn close(&mut self, job: JobId) {
        if let Some(job) = self.jobs.remove(&job)
            && let Purpose::Read(version) = job.purpose
        {
            self.drop_versions(version..=version);
        }
    }

    pub fn finish(&mut self, job: JobId) -> Result<Arc<Job>, Refusal> {
        let finished = self.jobs.get(&job).cloned().ok_or(Refusal::Closed(job))?;
        self.close(job);
        Ok(finished)
    }

    pub fn new_job_id(&mut self) -> JobId {
        self.next_job += 1;
        JobId(self.next_job - 1)
    }
}
