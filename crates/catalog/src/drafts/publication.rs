//! Publishes a draft: one command puts its changes at the end of the order, and makes its closure the next version.
//!
//! Invariant: that closure is the draft's on the latest version, with no live change waiting. So it is the very closure that a
//! live run would have made, and what was checked in it holds for the version.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Batch, Catalog, DraftContents, JobId, Purpose, Refusal, Report, Run, RunState};

/// What the record of a version says of the draft that it came from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedDraft {
    /// Its name.
    pub name: String,
    /// Its [id](crate::Draft::id).
    pub id: u64,
    /// Who published it.
    pub published_by: String,
    /// Whether its checks were skipped.
    pub forced: bool,
}

impl From<&PublishedDraft> for tessera_api::PublishedDraft {
    fn from(PublishedDraft { name, published_by, forced, .. }: &PublishedDraft) -> Self {
        Self { draft: name.clone(), published_by: published_by.clone(), forced: *forced }
    }
}

impl From<tessera_api::PublishedDraft> for PublishedDraft {
    /// Its id meant something only in the cluster that was backed up.
    fn from(
        tessera_api::PublishedDraft { draft, published_by, forced }: tessera_api::PublishedDraft,
    ) -> Self {
        Self { name: draft, id: u64::MAX, published_by, forced }
    }
}

impl Catalog {
    /// The job of the publication that live changes are waiting for, and its draft. One whose node is down holds up nobody.
    pub fn publication(&self) -> Option<(JobId, &String)> {
        self.jobs.iter().find_map(|(id, job)| match &job.purpose {
            Purpose::Publication(draft) if self.is_up(job.owner.node) && self.drafts.contains_key(draft) => {
                Some((*id, draft))
            }
            _ => None,
        })
    }

    pub(crate) fn check_no_publication(&self) -> Result<(), Refusal> {
        self.publication().map_or(Ok(()), |(_, draft)| Err(Refusal::Publishing(draft.clone())))
    }

    /// Refuses a draft that withdraws a batch which a purge has since made final.
    pub fn check_withdrawals(&self, name: &str) -> Result<(), Refusal> {
        let is_final = |batch: &Arc<Batch>| batch.purged.is_some() && batch.withdrawn.is_none();
        let mut withdrawn = self.draft(name)?.contents().withdrawn.into_iter();
        let purged = withdrawn.find(|id| self.batches.get(*id).is_some_and(is_final));
        purged.map_or(Ok(()), |id| Err(Refusal::Purged(id.clone())))
    }

    /// This catalog as it would be if the batches and withdrawals of a `draft` had just been saved as live ones. It is for looking
    /// at records: no command is ever applied to it.
    pub fn with_draft(self: Arc<Self>, draft: Option<&str>) -> Arc<Self> {
        let Some(draft) = draft.and_then(|name| self.drafts.get(name)) else { return self };
        let mut view = Self::clone(&self);
        view.append(&draft.contents());
        // No later catalog can take its place.
        view.revision = u64::MAX;
        Arc::new(view)
    }

    fn append(&mut self, contents: &DraftContents) {
        let version = self.next_version();
        for (id, batch) in &contents.batches {
            self.last_sequence += 1;
            let withdrawn = contents.withdrawn.contains(id).then_some(version);
            self.record_batch(
                id,
                Batch { sequence: self.last_sequence, version, withdrawn, ..Batch::clone(batch) },
            );
        }
        for id in &contents.withdrawn {
            if let Some(batch) =
                self.batch(id).ok().filter(|it| it.withdrawn.is_none() && it.purged.is_none())
            {
                self.record_batch(id, Batch { withdrawn: Some(version), ..batch.clone() });
            }
        }
    }

    pub(crate) fn publish_draft(
        &mut self,
        job: Option<JobId>,
        published: &PublishedDraft,
        preview: u64,
        at_ms: u64,
    ) -> Result<u64, Refusal> {
        let draft = self.draft(&published.name)?;
        self.check_restored(&published.name)?;
        if !published.forced {
            self.check_withdrawals(&published.name)?;
        }
        let is_quiet =
            self.main.run.is_none() && self.purge.is_none() && !self.is_restoring() && !self.has_news();
        let is_current = draft.base == self.latest().version && draft.base_through() == self.last_sequence;
        if !is_quiet || !is_current || self.closure_of_draft(draft, None) != Some(preview) {
            return Err(Refusal::Outdated);
        }
        let preview = self.previews[&preview].clone();
        if let Some(partition) = self.partition_short_of_copies(&preview.files) {
            return Err(Refusal::PartitionShortOfCopies(partition));
        }

        let (draft, version) = (self.drafts[&published.name].clone(), self.next_version());
        // From here on the version keeps the closure's files.
        self.main.closures.insert(version, preview.files.clone());
        self.remove_draft(&published.name, published.id)?;
        job.into_iter().for_each(|job| self.close(job));
        let contents = draft.contents();
        contents.batches.iter().for_each(|(id, _)| self.free_id_in_drafts(id, version));
        if !contents.batches.is_empty() {
            self.last_sequence = draft.base_sequence;
        }
        self.append(&contents);
        contents.withdrawn.iter().for_each(|id| {
            if self.batch(id).is_ok_and(|batch| batch.withdrawn == Some(version)) {
                self.give_up_if_lost(id);
            }
        });
        if let Some(rules) = contents.rules {
            self.check_own_id(rules)?;
            self.change_rules(rules, at_ms);
        }
        self.main.next_draft = Some(published.clone());
        let report = draft.reports.get(&preview.run).map(|it| Report::clone(it));
        let report =
            report.unwrap_or(Report { started_ms: at_ms, ended_ms: Some(at_ms), ..Report::default() });
        let report = Report { version, changes: None, contradictions: None, ..report };
        if let Some(dataset) = self.unready_dataset() {
            // The closure becomes that of a live run that has finished, and waits for the datasets.
            let (round, finished) = (report.rounds.back().map_or(0, |it| it.round), preview.record.triples);
            let id = self.add_report(Report { state: RunState::Running, ended_ms: None, ..report });
            let closure = self.main.closures.remove(&version);
            self.main.run =
                Some(Run { closure, round: Some(round), finished: Some(finished), ..Run::new(id) });
            self.begin_dataset_run(dataset, at_ms);
        } else {
            self.record_version(preview.files.clone(), preview.record.triples, at_ms);
            self.add_report(Report { state: RunState::Published, ..report });
        }
        self.drop_old_versions();
        Ok(version)
    }
}
