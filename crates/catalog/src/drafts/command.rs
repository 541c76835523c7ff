//! What can happen to the drafts.

use serde::{Deserialize, Serialize};

use crate::{Catalog, JobId, NewChunk, Outcome, PublishedDraft, Refusal, Remaining, Rules, ToDraft, Upload};

/// A request to change the [`Drafts`](crate::Drafts). [`Command`](crate::Command) says what holds for all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "fields are explained with their command")]
pub enum DraftCommand {
    /// Creates a draft without changes, unless it exists.
    CreateDraft { draft: ToDraft },
    /// As [`SaveBatch`](crate::InputCommand::SaveBatch), but the batch goes to a draft, and its version is 0. An update that reads brings its `request`.
    SaveInDraft { draft: ToDraft, job: JobId, batch: String, upload: Box<Upload>, request: Option<String> },
    /// Leaves a batch out of a draft's closure, and out of the version that publishes the draft.
    /// With `if_id`, it is for the draft of that id alone, and creates none.
    WithdrawInDraft { draft: ToDraft, batch: String, along: Vec<String>, if_id: Option<u64> },
    /// The same for a change of rules.
    SetRulesInDraft { draft: ToDraft, rules: Rules },
    /// Names the [`Outcome::Run`] that makes a closure of the first so many `changes` of a draft, or of all. It may have ended, or be
    /// waiting for its turn. With `rebase`, the latest version first becomes the draft's base.
    StartDraftRun { draft: String, rebase: bool, changes: Option<usize>, at_ms: u64 },
    /// Makes the latest version the base of a draft, whose next run takes in only the live changes if it can. If not, the
    /// draft loses its closure, and the next one will be able to.
    CatchUpDraft { draft: String },
    /// Cancels the runs of the draft with this name and id, and every publication of it that has begun.
    CancelDraft { draft: String, id: u64, at_ms: u64 },
    /// Opens the scratch draft of a part of a draft, or brings it to the draft's base and changes.
    OpenDraftPart { draft: String, part: crate::DraftPart },
    /// Gives a job that reads a closure its [scratch draft](crate::scratch_draft), which begins as that closure.
    OpenScratchDraft { job: JobId },
    /// The same for a job that reads the [closure for a tag](crate::Catalog::closure_for_tag).
    OpenRedaction { job: JobId },
    /// Puts the closure of that scratch draft in the place of the one that it began as. Closes the job.
    Redact { job: JobId },
    /// Makes the `preview` the next [`Outcome::Version`], if it has all live changes and then all of the draft's. Closes the job.
    /// If the draft changes datasets, it only starts the [`Outcome::Run`] that publishes the draft once they are ready.
    /// The version and the one before it stay for `kept_ms`, so that there is time to tag it and to see what it changed.
    PublishDraft {
        job: Option<JobId>,
        checker: Option<JobId>,
        draft: PublishedDraft,
        preview: u64,
        kept_ms: u64,
        at_ms: u64,
    },
    /// The `checker` of a publication has found nothing wrong in the [datasets](crate::Catalog::datasets_to_check).
    PassDatasets { checker: JobId, at_ms: u64 },
    /// The publication of the draft with this name and id has been refused, when that had so many `changes`.
    NoteRefusal { draft: String, id: u64, changes: usize },
    /// Forgets the draft of this name and id, unless it has had more than so many `changes`.
    DiscardDraft { draft: String, id: u64, changes: Option<usize> },
    /// Supplies a batch of a draft that a restore [awaits](crate::Catalog::awaited_in_draft), unless it has come. Closes the job.
    RestoreInDraft { job: JobId, key: String, chunks: Vec<NewChunk> },
    /// Records what the purge of `run` has found out about these batches of the draft with this name and id.
    NoteSeen { run: u64, draft: String, id: u64, seen: Vec<(String, tessera_api::Seen)> },
    /// A `batch` that came [too late](crate::Catalog::is_late_for_purge) for a purge to compare it has a conflict.
    NoteConflict { draft: String, id: u64, batch: String },
    /// Records what the purge of `run` is to leave of those [batches of drafts](crate::Catalog::drafts_to_rewrite) that change. Closes the job.
    RewriteDrafts { job: JobId, run: u64, stamp: u64, batches: Vec<(crate::DraftBatchKey, Vec<Remaining>)> },
}

impl DraftCommand {
    pub(crate) fn needs_whole_history(&self) -> bool {
        matches!(
            self,
            Self::CreateDraft { .. }
                | Self::SaveInDraft { .. }
                | Self::WithdrawInDraft { .. }
                | Self::SetRulesInDraft { .. }
                | Self::StartDraftRun { .. }
                | Self::CatchUpDraft { .. }
                | Self::OpenDraftPart { .. }
                | Self::PublishDraft { .. }
                | Self::PassDatasets { .. }
                | Self::DiscardDraft { .. }
                | Self::RestoreInDraft { .. }
        )
    }

    pub(crate) fn needs_zones(&self) -> bool {
        matches!(self, Self::SaveInDraft { .. } | Self::PublishDraft { .. } | Self::PassDatasets { .. })
    }
}

impl Catalog {
    pub(crate) fn apply_to_drafts(&mut self, command: &DraftCommand) -> Result<Outcome, Refusal> {
        use DraftCommand as C;
        match command {
            C::CreateDraft { draft } if self.drafts.open.contains_key(&draft.name) => {}
            C::CreateDraft { draft } => _ = self.open_draft(draft)?,
            C::SaveInDraft { draft, job, batch, upload, request } => {
                return self.save_in_draft(draft, (*job, batch), upload, request.as_ref());
            }
            C::WithdrawInDraft { draft, if_id: Some(id), .. } if self.draft(&draft.name)?.id != *id => {
                return Err(Refusal::UnknownDraft(draft.name.clone()));
            }
            C::WithdrawInDraft { draft, batch, along, .. } => {
                [batch].into_iter().chain(along).try_for_each(|id| self.withdraw_in_draft(draft, id))?
            }
            C::SetRulesInDraft { draft, rules } => self.set_rules_in_draft(draft, rules)?,
            C::StartDraftRun { draft, rebase, changes, at_ms } => {
                return self.start_draft_run(draft, (*rebase, *changes), *at_ms).map(Outcome::Run);
            }
            C::CatchUpDraft { draft } => self.catch_up_draft(draft)?,
            C::CancelDraft { draft, id, at_ms } => self.cancel_draft(draft, *id, *at_ms)?,
            C::OpenDraftPart { draft, part } => self.open_draft_part(draft, part)?,
            C::OpenScratchDraft { job } => self.open_scratch_draft(*job, false)?,
            C::OpenRedaction { job } => self.open_scratch_draft(*job, true)?,
            C::Redact { job } => self.redact(*job)?,
            C::PublishDraft { job, checker, draft, preview, kept_ms, at_ms } => {
                self.runs.expect_draft(*checker, *kept_ms);
                return self.publish_draft(*job, draft, *preview, *at_ms);
            }
            C::PassDatasets { checker, at_ms } => return self.pass_datasets(*checker, *at_ms),
            C::DiscardDraft { .. } if self.awaits_drafts() => return Err(Refusal::Restoring),
            C::DiscardDraft { draft, changes: Some(seen), .. }
                if self.draft(draft)?.changes.len() > *seen =>
            {
                return Err(Refusal::Superseded);
            }
            C::DiscardDraft { draft, id, .. } => self.discard_draft(draft, *id)?,
            C::RestoreInDraft { job, key, chunks } => self.restore_in_draft(*job, key, chunks)?,
            C::NoteRefusal { draft, id, changes } if self.draft(draft)?.id == *id => {
                self.draft_mut(draft).refused_with = Some(*changes)
            }
            C::NoteRefusal { .. } => {}
            C::NoteSeen { run, .. } if self.purge_to_rewrite().is_none_or(|it| it.run != *run) => {
                return Err(Refusal::Superseded);
            }
            C::NoteSeen { draft, id, seen, .. } => self.note_seen(draft, *id, seen),
            C::NoteConflict { draft, id, batch } => {
                self.change_seen(draft, *id, batch, |seen| seen.has_conflict = true)
            }
            C::RewriteDrafts { job, run, stamp, batches } => {
                self.rewrite_drafts(*job, (*run, *stamp), batches)?
            }
        }
        Ok(Outcome::Done)
    }
}
