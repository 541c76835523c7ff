//! Compares the history file with the catalog of each group that the node follows, and then keeps the file up with that catalog.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tessera_catalog::{Catalog, Command, EndedJobs, Event, InputCommand, JobId};
use tokio::time::{sleep, timeout};

use super::confirm::{CONFIRM_TIME_MAX, Confirm};
use super::file::{HistoryFile, Record};
use super::sealed;
use crate::calls::Request;
use crate::replica::Replica;
use crate::system::blocking;
use crate::{Consensus, Damage, Error};

pub(super) const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub(super) struct Comparison {
    /// Those that the catalog lacks.
    events: Vec<Event>,
    /// If records may be missing, the jobs that those events account for.
    recorded_jobs: Option<BTreeSet<JobId>>,
    ended: Vec<EndedJobs>,
}

pub(super) fn compare(file: &mut HistoryFile, replica: &Replica, sealed: Vec<Record>) -> Comparison {
    tessera_failpoints::failpoint("history-before-comparing");
    let mut events = file.compare(replica, sealed);
    let claims = file.earlier_jobs().into_iter().map(|job| Event::Claimed { job });
    events.extend(claims.filter(|claim| replica.catalog.lacks(claim)));
    Comparison { events, recorded_jobs: file.jobs_if_in_doubt(), ended: file.ended_jobs() }
}

impl Consensus {
    /// This node's copy of the catalog, unless the node may know of history that the copy lacks and does not say so.
    pub fn compared(&self) -> Option<Arc<Catalog>> {
        // In this order, or the copy could be from before the report.
        let compared_with = self.0.history_progress.borrow().compared_with;
        let replica = &self.0.copy.borrow().replica;
        (compared_with == Some(replica.epoch)).then(|| replica.catalog.clone())
    }

    /// The jobs of other histories whose batches this process has had the records of, and has reported if the catalog lacked them.
    pub fn compared_jobs(&self) -> BTreeSet<JobId> {
        self.0.history_progress.borrow().compared_jobs.clone()
    }

    /// This node's copy of the catalog, once its history file has been compared with that and has all of it, or cannot be written.
    pub async fn until_recorded(&self) -> Result<Arc<Catalog>, Error> {
        let catalog = timeout(CONFIRM_TIME_MAX, self.until_compared()).await;
        let catalog =
            catalog.map_err(|_| Error::unavailable("the node's history file has not been compared"))?;
        match Confirm(self.position()).answer(self.clone()).await {
            Ok(_) | Err(Error::Storage(_)) => Ok(catalog),
            Err(error) => Err(error),
        }
    }

    pub(crate) async fn until_compared(&self) -> Arc<Catalog> {
        let mut progress = self.0.history_progress.subscribe();
        loop {
            match self.compared() {
                Some(catalog) => return catalog,
                None => progress.changed().await.expect("the sender lives as long as the node"),
            }
        }
    }

    pub(crate) async fn keep_history(self) {
        let mut copy = self.0.copy.subscribe();
        loop {
            let replica = copy.borrow_and_update().replica.clone();
            let is_compared = self.0.history_progress.borrow().compared_with == Some(replica.epoch);
            let step = match replica.catalog.is_created() {
                true if is_compared => self.record_history(replica).await,
                true => self.compare_history(replica).await.map(|()| copy.mark_changed()),
                false => Ok(()),
            };
            match step {
                Ok(()) => copy.changed().await.expect("the sender lives as long as the node"),
                Err(error) => {
                    tracing::warn!(%error, "the history file is behind");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// What this node knows of and `replica` does not. `compare` is given the history file, and says what that has.
    pub(super) async fn events_lacking(
        &self,
        replica: Replica,
        compare: fn(&mut HistoryFile, &Replica, Vec<Record>) -> Comparison,
    ) -> Result<Vec<Event>, Error> {
        let catalog = replica.catalog.clone();
        let mut own = self.with_history(|file| file.records()).await?;
        own.retain(|record| record.at.0.cluster == replica.epoch.cluster);
        let sealed::Unsealed { records, unreadable, catalog: view } = self.unseal(&own, &catalog).await?;
        drop(own);
        let mut replica = replica;
        replica.catalog = view;
        let Comparison { mut events, recorded_jobs, ended } =
            self.with_history(move |file| compare(file, &replica, records)).await?;
        let (unknown_chunks, listed) = (self.0.config.unknown_chunks.clone(), catalog.clone());
        let chunks = blocking(move || unknown_chunks(&listed)).await?;
        let chunks = if recorded_jobs.is_some() { chunks? } else { chunks.unwrap_or_default() };
        let ours = chunks.iter().filter(|(_, has_trailer)| *has_trailer);
        let jobs = BTreeSet::from_iter(ours.map(|(chunk, _)| chunk.job));
        if let Some(recorded_jobs) = recorded_jobs {
            events.extend(jobs.difference(&recorded_jobs).map(|&job| Event::Uploaded { job }));
        } else if unreadable.is_empty() {
            let known = jobs.into_iter().filter(|job| ended.iter().any(|it| it.contains(*job)));
            events.extend(known.map(|job| Event::Claimed { job }).filter(|claim| catalog.lacks(claim)));
        }
        events.extend(unreadable);
        Ok(events)
    }

    /// A purge tells what is older than itself by the ids of jobs, but those of a lost history may be of any height.
    /// This comes before the comparison, after which the history file no longer shows which purges the node has missed.
    async fn date_unknown_chunks(&self, catalog: Arc<Catalog>) -> Result<(), Error> {
        let (unknown_chunks, listed) = (self.0.config.unknown_chunks.clone(), catalog.clone());
        let chunks = blocking(move || unknown_chunks(&listed)).await?.unwrap_or_default();
        let jobs = Vec::from_iter(BTreeSet::from_iter(chunks.iter().map(|(chunk, _)| chunk.job)));
        if !jobs.is_empty() {
            let known = self.with_history(move |file| file.purges(&catalog)).await?;
            self.propose_after(self.position(), InputCommand::PassOver { jobs, known }.into()).await?;
        }
        Ok(())
    }

    async fn compare_history(&self, replica: Replica) -> Result<(), Error> {
        let epoch = replica.epoch;
        let replica = self.not_behind_the_file(replica).await?;
        self.date_unknown_chunks(replica.catalog.clone()).await?;
        let events = self.events_lacking(replica, compare).await?;
        if !events.is_empty() {
            self.propose_after(self.position(), self.report_of(events)).await?;
            if let Err(refusal) = self.local().check_serving() {
                tracing::error!("{refusal}");
            }
        }
        self.drop_lost_log(epoch).await?;
        let jobs = self.with_history(|file| file.earlier_jobs()).await?;
        self.0.history_progress.send_modify(|progress| {
            progress.compared_jobs.extend(jobs);
            progress.compared_with = Some(epoch);
        });
        Ok(())
    }

    /// The catalog checks a report again, but not against the records that it has sealed. So a copy that is merely behind must not cause one.
    async fn not_behind_the_file(&self, replica: Replica) -> Result<Replica, Error> {
        let committed = self.0.history_progress.borrow().committed;
        if committed.is_none_or(|at| at.0 != replica.epoch || at <= replica.rank()) {
            return Ok(replica);
        }
        self.synchronise().await?;
        let now = self.0.copy.borrow().replica.clone();
        if now.epoch == replica.epoch { Ok(now) } else { Err(Error::unavailable("the voters have changed")) }
    }

    pub(super) fn report_of(&self, events: Vec<Event>) -> Command {
        let at_ms = SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |it| it.as_millis() as u64);
        InputCommand::ReportLost { address: self.0.profile.address.clone(), events, at_ms }.into()
    }

    async fn record_history(&self, replica: Replica) -> Result<(), Error> {
        let (position, mark_saved) = (replica.position(), self.0.config.mark_saved.clone());
        let me = self.holder().map(|holder| holder.node);
        let recorded = self.with_history(move |file| {
            me.into_iter().flat_map(|me| file.new_chunks_on(me, &replica.catalog)).for_each(&*mark_saved);
            (file.record(&replica), file.at)
        });
        let (written, committed) = recorded.await?;
        let written = written.map_err(Error::from);
        self.0.history_progress.send_modify(|progress| {
            (progress.committed, progress.failure) = (committed, written.clone().err());
            if written.is_ok() {
                progress.durable = position;
            }
        });
        written
    }

    pub(crate) async fn scrub_history(&self) -> Option<Damage> {
        Some(Damage::new("the history file", self.with_history(HistoryFile::scrub).await.ok()??))
    }

    pub(crate) async fn with_history<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut HistoryFile) -> T + Send + 'static,
    ) -> std::io::Result<T> {
        let file = self.0.history.clone();
        blocking(move || work(&mut file.lock())).await
    }
}
