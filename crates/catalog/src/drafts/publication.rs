//! Publishes a draft: one command puts its changes at the end of the order, and makes its closure the next version.
//!
//! Invariant: that closure is the draft's on the latest version, with no live change waiting. So it is the very closure that a
//! live run would have made, and what was checked in it holds for the version.
//!
//! If the draft changes datasets, their closures are those of its [parts](super::parts). A live run makes any that is missing or short of copies, with the log sealed.
//! That run has no closure of its own, and the
//! draft stays a draft until the command that records the version. So however else the run ends, nothing has become live.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Slot::Live;
use crate::{Batch, Catalog, Draft, JobId, Outcome, Purpose, Refusal, Report, RulesId, Run, RunState};

/// Why the run of a publication has made no version, if the draft need only be checked and published again.
const DRAFT_OVERTAKEN: &str =
    "the draft, its base or the copies of its closure changed before it was published";

/// What the record of a version says of the draft that it came from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedDraft {
    /// Its name.
    pub name: String,
    /// Its [id](crate::Draft::id) or, after a restore, its [public one](public_draft_id).
    pub id: u64,
    /// Who published it.
    pub published_by: String,
    /// Whether its checks were skipped.
    pub forced: bool,
    /// If release 0.4 began the draft, all rules that were ever set in it. Those have no links, so nothing else would show that some are lost.
    #[serde(default)]
    pub rules: Option<Vec<RulesId>>,
}

impl From<&PublishedDraft> for tessera_api::PublishedDraft {
    fn from(PublishedDraft { name, published_by, forced, .. }: &PublishedDraft) -> Self {
        Self { draft: name.clone(), published_by: published_by.clone(), forced: *forced }
    }
}

impl PublishedDraft {
    /// As a backup has it, perhaps with its [public id](public_draft_id).
    pub fn restored(record: tessera_api::PublishedDraft, id: Option<u64>) -> Self {
        let tessera_api::PublishedDraft { draft, published_by, forced } = record;
        Self { name: draft, id: id.unwrap_or(u64::MAX), published_by, forced, rules: None }
    }
}

/// The id by which clients know a draft. A cluster that is restored from this one hands out the same ids of jobs again, but not these.
/// One that is public already stays as it is.
pub fn public_draft_id(cluster: u32, id: u64) -> u64 {
    const FIRST: u64 = 1 << 60;
    let hash = || xxhash_rust::xxh3::xxh3_64_with_seed(&id.to_le_bytes(), cluster.into());
    if id >= FIRST { id } else { FIRST + hash() % (FIRST / 2) }
}

impl Catalog {
    /// The job of the publication that live changes are waiting for, and its draft. One whose node is down holds up nobody.
    pub fn publication(&self) -> Option<(JobId, &String)> {
        self.files.jobs().iter().find_map(|(id, job)| match &job.purpose {
            Purpose::Publication(draft)
                if self.is_up(job.owner.node) && self.drafts.open.contains_key(draft) =>
            {
                Some((*id, draft))
            }
            _ => None,
        })
    }

    pub(crate) fn check_no_publication(&self) -> Result<(), Refusal> {
        self.publication().map_or(Ok(()), |(_, draft)| Err(Refusal::Publishing(draft.clone())))
    }

    /// Refuses a draft that withdraws a batch which has since become final.
    pub fn check_withdrawals(&self, name: &str) -> Result<(), Refusal> {
        let is_final = |batch: &Arc<Batch>| !batch.may_leave_in_draft() && batch.withdrawn.is_none();
        let mut withdrawn = self.draft(name)?.contents().withdrawn.into_iter();
        let purged = withdrawn.find(|id| self.inputs.batches().get(*id).is_some_and(is_final));
        purged.map_or(Ok(()), |id| Err(self.inputs.batches()[id].refusal_to_withdraw(id)))
    }

    /// This catalog as it would be if the batches and withdrawals of a `draft` had just been saved as live ones. It is for looking
    /// at records: no command is ever applied to it.
    pub fn with_draft(self: Arc<Self>, draft: Option<&str>) -> Arc<Self> {
        let Some(draft) = draft.and_then(|name| self.drafts.open.get(name)) else { return self };
        let mut view = Self::clone(&self);
        view.append(draft, self.inputs.last_sequence());
        // No later catalog can take its place.
        view.revision = u64::MAX;
        Arc::new(view)
    }

    /// The draft whose publication waits for datasets.
    pub(crate) fn waiting_draft(&self) -> Option<&Draft> {
        self.draft(&self.runs.main().next_draft.as_ref()?.name).ok()
    }

    /// This catalog with the batches and withdrawals that the next version is to have. The runs of datasets go by it.
    pub(crate) fn with_waiting_draft(&self) -> Cow<'_, Self> {
        let mut view = Cow::Borrowed(self);
        if let Some(draft) = self.waiting_draft() {
            view.to_mut().append(draft, draft.base_sequence);
        }
        view
    }

    pub(crate) fn publish_draft(
        &mut self,
        job: Option<JobId>,
        published: &PublishedDraft,
        preview: u64,
        at_ms: u64,
    ) -> Result<Outcome, Refusal> {
        if self.draft(&published.name)?.changes.is_empty() {
            return self.end_empty_draft(published, at_ms).map(Outcome::Version);
        }
        self.check_publishable(published, preview)?;
        if self.runs.main().run.is_some() {
            return Err(Refusal::Outdated);
        }
        self.check_copies_of_preview(preview)?;
        if let Some(rules) = self.drafts.open[&published.name].contents().rules {
            self.check_own_id(rules)?;
        }
        let rules = self.drafts.open[&published.name].rules_if_older();
        self.runs.set_next_draft(&PublishedDraft { rules, ..published.clone() }, preview);
        let report = Report { version: self.next_version(), started_ms: at_ms, ..Report::default() };
        let run = self.add_report(report);
        self.renew_rules();
        self.runs.begin(Run { rebuilds_datasets: self.is_rebuild_due(), ..Run::new(run) });
        self.stage_parts_of(&published.name);
        self.stage_failures_of(&published.name);
        let Some(version) = self.advance_publication(at_ms) else { return Ok(Outcome::Run(run)) };
        job.into_iter().for_each(|job| self.close(job));
        Ok(Outcome::Version(version))
    }

    /// The latest version has all that such a draft would bring.
    fn end_empty_draft(&mut self, published: &PublishedDraft, at_ms: u64) -> Result<u64, Refusal> {
        self.discard_draft(&published.name, published.id)?;
        let version = self.latest().version;
        self.keep_published(version, at_ms);
        self.runs.note_empty_draft(published.id, version, super::DRAFTS_MAX);
        Ok(version)
    }

    fn keep_published(&mut self, version: u64, at_ms: u64) {
        if version > 0 && self.runs.main().draft_kept_ms > 0 {
            _ = self.keep_named(version, at_ms + self.runs.main().draft_kept_ms);
        }
    }

    fn check_publishable(&self, published: &PublishedDraft, preview: u64) -> Result<(), Refusal> {
        let draft =
            self.draft(&published.name).ok().filter(|it| it.id == published.id && it.scratch.is_none());
        let draft = draft.ok_or_else(|| Refusal::UnknownDraft(published.name.clone()))?;
        self.check_restored(&published.name)?;
        if !published.forced {
            self.check_withdrawals(&published.name)?;
        }
        let may_go_first = || self.has_rebuild_failed() && draft.stranded == self.stranded_changes();
        let is_quiet = self.inputs.purge().is_none() && (!self.has_news() || may_go_first());
        let is_current =
            draft.base == self.latest().version && draft.base_through() == self.inputs.last_sequence();
        match is_quiet && is_current && self.closure_of_draft(draft, None) == Some(preview) {
            true => Ok(()),
            false => Err(Refusal::Outdated),
        }
    }

    /// Refuses a closure of a draft that has too few copies to be published.
    pub fn check_copies_of_preview(&self, preview: u64) -> Result<(), Refusal> {
        self.check_zones()?;
        let short =
            self.drafts.previews.get(&preview).and_then(|it| self.partition_short_of_copies(&it.files));
        short.map_or(Ok(()), |partition| Err(Refusal::PartitionShortOfCopies(partition)))
    }

    /// Takes the next step for a draft that waits, and gives its version if that was the last. Afterwards a dataset has the slot, or the run is over.
    pub(crate) fn advance_publication(&mut self, at_ms: u64) -> Option<u64> {
        let (published, preview) = (self.runs.main().next_draft.clone()?, self.runs.main().next_preview);
        if self.check_publishable(&published, preview).is_ok() {
            if self.runs.main().dataset_run.is_none()
                && let Some(dataset) = self.with_waiting_draft().unready_dataset()
            {
                self.begin_dataset_run(dataset, at_ms);
            }
            if self.runs.main().dataset_run.is_some() {
                // To refill a batch takes an operator, and live changes must not wait for one.
                if let Some(lost) = self.lost_input() {
                    let reason = format!("it needs {lost}");
                    self.end_run(Live, &reason, RunState::Failed(reason.clone()), at_ms);
                }
                return None;
            }
            let are_checked = self.datasets_to_check().is_empty();
            if !are_checked && self.is_checker_at_work() {
                return None;
            }
            if are_checked && self.check_copies_of_preview(preview).is_ok() {
                return Some(self.record_draft(&published, preview, at_ms));
            }
        }
        self.give_up_publication(at_ms);
        None
    }

    /// Ends the run for which a draft waits, if one does. The log has been sealed, so the latest version has every live change.
    /// To a client that has joined the run, it is therefore one that had nothing to do.
    pub(crate) fn give_up_publication(&mut self, at_ms: u64) {
        if self.runs.main().next_draft.is_some() {
            self.abandon_dataset_run(DRAFT_OVERTAKEN);
            let version = self.latest().version;
            let report = self.report_mut(Live);
            (report.version, report.changes) = (version, serde_json::to_string(DRAFT_OVERTAKEN).ok());
            self.end_run(Live, DRAFT_OVERTAKEN, RunState::Published, at_ms);
        }
    }

    fn record_draft(&mut self, published: &PublishedDraft, preview: u64, at_ms: u64) -> u64 {
        let (draft, version) = (self.drafts.open[&published.name].clone(), self.next_version());
        let (preview, run) =
            (self.drafts.previews[&preview].clone(), self.take_run(Live).expect("a publication has a run"));
        // From here on the version keeps the closure's files.
        self.runs.adopt_closure(version, preview.files.clone());
        self.remove_draft(&published.name, published.id).expect("the draft has been checked");
        let lists = self.take_lists_of(&published.name);
        self.add_lists(&lists, at_ms);
        let contents = draft.contents();
        contents.batches.iter().for_each(|(id, _)| self.free_id_in_drafts(id, version));
        self.append(&draft, draft.base_sequence);
        contents.withdrawn.iter().for_each(|id| {
            if self.batch(id).is_ok_and(|batch| batch.withdrawn == Some(version)) {
                self.give_up_if_lost(id);
            }
        });
        if !contents.withdrawn.is_empty() {
            self.settings.doubt_protection_through(self.inputs.last_sequence());
        }
        if let Some(rules) = contents.rules {
            self.change_rules(&crate::runs::edition::renewed(rules), at_ms);
        }
        self.renew_rules();
        self.record_version(preview.files.clone(), preview.record.triples, at_ms);
        let report = Report {
            state: RunState::Published,
            version,
            ended_ms: draft.reports.get(&preview.run).map_or(Some(at_ms), |it| it.ended_ms),
            changes: None,
            contradictions: None,
            ..Report::clone(draft.reports.get(&preview.run).unwrap_or(&self.runs.reports()[&run.id]))
        };
        self.runs.put_report(run.id, report);
        self.keep_published(draft.base, at_ms);
        self.keep_published(version, at_ms);
        self.drop_old_versions();
        version
    }
}
