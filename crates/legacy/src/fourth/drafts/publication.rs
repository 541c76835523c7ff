use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fourth::Slot::Live;
use crate::fourth::{Batch, Catalog, Draft, JobId, Outcome, Purpose, Refusal, Report, Run, RunState};

const DRAFT_OVERTAKEN: &str =
    "the draft, its base or the copies of its closure changed before it was published";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedDraft {
    pub name: String,
    pub id: u64,
    pub published_by: String,
    pub forced: bool,
}

impl From<&PublishedDraft> for crate::fourth::api::PublishedDraft {
    fn from(PublishedDraft { name, published_by, forced, .. }: &PublishedDraft) -> Self {
        Self { draft: name.clone(), published_by: published_by.clone(), forced: *forced }
    }
}

impl From<crate::fourth::api::PublishedDraft> for PublishedDraft {
    fn from(
        crate::fourth::api::PublishedDraft { draft, published_by, forced }: crate::fourth::api::PublishedDraft,
    ) -> Self {
        Self { name: draft, id: u64::MAX, published_by, forced }
    }
}

impl Catalog {
    pub fn publication(&self) -> Option<(JobId, &String)> {
        self.jobs.iter().find_map(|(id, job)| match &job.purpose {
            Purpose::Publication(draft) if self.is_up(job.owner.node) && self.drafts.contains_key(draft) => {
                Some((*id, draft))
            }
            _ => None,
        })
    }

    pub fn check_no_publication(&self) -> Result<(), Refusal> {
        self.publication().map_or(Ok(()), |(_, draft)| Err(Refusal::Publishing(draft.clone())))
    }

    pub fn check_withdrawals(&self, name: &str) -> Result<(), Refusal> {
        let is_final = |batch: &Arc<Batch>| batch.purged.is_some() && batch.withdrawn.is_none();
        let mut withdrawn = self.draft(name)?.contents().withdrawn.into_iter();
        let purged = withdrawn.find(|id| self.batches.get(*id).is_some_and(is_final));
        purged.map_or(Ok(()), |id| Err(Refusal::Purged(id.clone())))
    }

    pub fn waiting_draft(&self) -> Option<&Draft> {
        self.draft(&self.main.next_draft.as_ref()?.name).ok()
    }

    pub fn with_waiting_draft(&self) -> Cow<'_, Self> {
        let mut view = Cow::Borrowed(self);
        if let Some(draft) = self.waiting_draft() {
            view.to_mut().append(draft, draft.base_sequence);
        }
        view
    }

    fn append(&mut self, draft: &Draft, after: u64) {
        let (version, contents) = (self.next_version(), draft.contents());
        for (sequence, (id, batch)) in (after + 1..).zip(&contents.batches) {
            self.last_sequence = sequence;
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

    pub fn publish_draft(
        &mut self,
        job: Option<JobId>,
        published: &PublishedDraft,
        preview: u64,
        at_ms: u64,
    ) -> Result<Outcome, Refusal> {
        self.check_publishable(published, preview)?;
        if self.main.run.is_some() {
            return Err(Refusal::Outdated);
        }
        self.check_copies_of_preview(preview)?;
        if let Some(rules) = self.drafts[&published.name].contents().rules {
            self.check_own_id(rules)?;
        }
        (self.main.next_draft, self.main.next_preview) = (Some(published.clone()), preview);
        let report = Report { version: self.next_version(), started_ms: at_ms, ..Report::default() };
        let run = self.add_report(report);
        self.main.run = Some(Run::new(run));
        let Some(version) = self.advance_publication(at_ms) else { return Ok(Outcome::Run(run)) };
        job.into_iter().for_each(|job| self.close(job));
        Ok(Outcome::Version(version))
    }

    fn check_publishable(&self, published: &PublishedDraft, preview: u64) -> Result<(), Refusal> {
        let draft = self.draft(&published.name).ok().filter(|draft| draft.id == published.id);
        let draft = draft.ok_or_else(|| Refusal::UnknownDraft(published.name.clone()))?;
        self.check_restored(&published.name)?;
        if !published.forced {
            self.check_withdrawals(&published.name)?;
        }
        let is_quiet = self.purge.is_none() && !self.has_news();
        let is_current = draft.base == self.latest().version && draft.base_through() == self.last_sequence;
        match is_quiet && is_current && self.closure_of_draft(draft, None) == Some(preview) {
            true => Ok(()),
            false => Err(Refusal::Outdated),
        }
    }

    fn check_copies_of_preview(&self, preview: u64) -> Result<(), Refusal> {
        let short = self.partition_short_of_copies(&self.previews[&preview].files);
        short.map_or(Ok(()), |partition| Err(Refusal::PartitionShortOfCopies(partition)))
    }

    pub fn advance_publication(&mut self, at_ms: u64) -> Option<u64> {
        let (published, preview) = (self.main.next_draft.clone()?, self.main.next_preview);
        if self.check_publishable(&published, preview).is_ok() {
            if self.main.dataset_run.is_none()
                && let Some(dataset) = self.with_waiting_draft().unready_dataset()
            {
                self.begin_dataset_run(dataset, at_ms);
            }
            if self.main.dataset_run.is_some() {
                if let Some(lost) = self.lost_input() {
                    let reason = format!("it needs {lost}");
                    self.end_run(Live, &reason, RunState::Failed(reason.clone()), at_ms);
                }
                return None;
            }
            if self.check_copies_of_preview(preview).is_ok() {
                return Some(self.record_draft(&published, preview, at_ms));
            }
        }
        self.give_up_publication(at_ms);
        None
    }

    pub fn give_up_publication(&mut self, at_ms: u64) {
        if self.main.next_draft.is_some() {
            self.abandon_dataset_run(DRAFT_OVERTAKEN);
            let version = self.latest().version;
            let report = self.report_mut(Live);
            (report.version, report.changes) = (version, serde_json::to_string(DRAFT_OVERTAKEN).ok());
            self.end_run(Live, DRAFT_OVERTAKEN, RunState::Published, at_ms);
        }
    }

    fn record_draft(&mut self, published: &PublishedDraft, preview: u64, at_ms: u64) -> u64 {
        let (draft, version) = (self.drafts[&published.name].clone(), self.next_version());
        let (preview, run) =
            (self.previews[&preview].clone(), self.take_run(Live).expect("a publication has a run"));
        self.main.closures.insert(version, preview.files.clone());
        self.remove_draft(&published.name, published.id).expect("the draft has been checked");
        let contents = draft.contents();
        contents.batches.iter().for_each(|(id, _)| self.free_id_in_drafts(id, version));
        self.append(&draft, draft.base_sequence);
        contents.withdrawn.iter().for_each(|id| {
            if self.batch(id).is_ok_and(|batch| batch.withdrawn == Some(version)) {
                self.give_up_if_lost(id);
            }
        });
        if let Some(rules) = contents.rules {
            self.change_rules(rules, at_ms);
        }
        self.record_version(preview.files.clone(), preview.record.triples, at_ms);
        let report = Report {
            state: RunState::Published,
            version,
            ended_ms: draft.reports.get(&preview.run).map_or(Some(at_ms), |it| it.ended_ms),
            changes: None,
            contradictions: None,
            ..Report::clone(draft.reports.get(&preview.run).unwrap_or(&self.reports[&run.id]))
        };
        self.reports.insert(run.id, Arc::new(report));
        self.drop_old_versions();
        version
    }
}
