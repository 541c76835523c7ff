//! Jobs that close themselves. The catalog closes those of a process that has ended; this closes those that
//! a live process has dropped, or opened without ever hearing of it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tessera_catalog::{FileCommand, JobId, Outcome, Purpose};

use crate::{Consensus, Error};

const SWEEP_INTERVAL: Duration = Duration::from_millis(500);

/// An open job, which is closed soon after this is dropped.
pub struct OpenJob {
    node: Consensus,
    id: JobId,
}

impl OpenJob {
    /// The job.
    pub fn id(&self) -> JobId {
        self.id
    }

    /// Closes it now, which dropping it does only after a while. If that fails, it is as good as dropped.
    pub async fn close(self) {
        _ = self.node.propose(FileCommand::Close { job: self.id }.into()).await;
    }
}

impl Drop for OpenJob {
    fn drop(&mut self) {
        self.node.0.held_jobs.lock().remove(&self.id);
    }
}

impl Consensus {
    /// Opens a job of this node.
    pub async fn open(&self, purpose: Purpose) -> Result<OpenJob, Error> {
        let _opening = self.0.opening_jobs.read().await;
        let owner = self.holder().ok_or(Error::unavailable("the node has not joined yet"))?;
        let Outcome::Job(id) = self.propose(FileCommand::Open { owner, purpose }.into()).await? else {
            unreachable!("opening yields a job")
        };
        self.0.held_jobs.lock().insert(id);
        Ok(OpenJob { node: self.clone(), id })
    }

    /// Whether this process is still at work on a job of its own.
    pub async fn holds_job(&self, job: JobId) -> bool {
        let is_held = || self.0.held_jobs.lock().contains(&job);
        is_held() || {
            let _none_opening = self.0.opening_jobs.write().await;
            is_held()
        }
    }

    pub(crate) async fn close_dropped_jobs(self) {
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            if self.unheld_jobs().is_empty() {
                continue;
            }
            // A job that is being opened is in the catalog a moment before it is held.
            let dropped = {
                let _none_opening = self.0.opening_jobs.write().await;
                self.unheld_jobs()
            };
            join_all(dropped.into_iter().map(|job| self.propose(FileCommand::Close { job }.into()))).await;
        }
    }

    fn unheld_jobs(&self) -> BTreeSet<JobId> {
        let (catalog, held) = (self.local(), self.0.held_jobs.lock());
        let own = catalog
            .files
            .jobs()
            .iter()
            .filter(|(_, job)| job.owner.incarnation == self.0.profile.incarnation);
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let own = own
            .filter(|(_, job)| !matches!(&job.purpose, Purpose::Holding(batch) if batch.is_awaited(now_ms)));
        own.map(|(id, _)| *id).filter(|id| !held.contains(id)).collect()
    }
}
