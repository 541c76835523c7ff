use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::fourth::drafts::{DraftPurge, DraftRun, WaitingRun};
use crate::fourth::{
    Batch, Branch, Command, Copies, Draft, File, FileId, Job, JobId, LastPurge, LayoutId, Ledger,
    LostHistory, Node, NodeId, Outcome, Placement, Preview, Purge, Refusal, Report, Restore, RuleSets, Slot,
    read_map,
};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub cluster: u32,
    pub revision: u64,
    pub term: u64,
    pub copies: Copies,
    pub versions_kept: u64,
    #[serde(default)]
    pub partitions: Option<usize>,
    pub changes_kept_ms: u64,
    pub main: Branch,
    #[serde(deserialize_with = "read_map")]
    pub rule_sets: RuleSets,
    #[serde(deserialize_with = "read_map")]
    pub nodes: OrdMap<NodeId, Arc<Node>>,
    #[serde(deserialize_with = "read_map")]
    pub jobs: OrdMap<JobId, Arc<Job>>,
    #[serde(deserialize_with = "read_map")]
    pub files: OrdMap<FileId, File>,
    #[serde(deserialize_with = "read_map")]
    pub batches: OrdMap<String, Arc<Batch>>,
    #[serde(default)]
    pub ledger: Arc<Ledger>,
    pub layouts: BTreeMap<LayoutId, Arc<Placement>>,
    #[serde(deserialize_with = "read_map")]
    pub reports: OrdMap<u64, Arc<Report>>,
    pub purge: Option<Purge>,
    pub last_purge: LastPurge,
    pub restore: Option<Restore>,
    #[serde(default)]
    pub shapes: crate::fourth::StandingShapes,
    pub lost: Arc<LostHistory>,
    pub copies_wanted: Copies,
    pub removed_disks: OrdSet<u64>,
    pub left_addresses: OrdSet<u64>,
    pub missing_chunks: OrdSet<(FileId, NodeId)>,
    #[serde(default)]
    pub pending_bytes: u64,
    pub next_node: u32,
    pub next_job: u64,
    pub skipped_jobs: Vec<Range<u64>>,
    pub last_sequence: u64,
    #[serde(deserialize_with = "read_map")]
    pub effects: OrdMap<(u64, String), crate::fourth::api::Effect>,
    #[serde(default)]
    pub archive: Option<Arc<crate::fourth::ArchiveState>>,
    #[serde(default, deserialize_with = "read_map")]
    pub settings: crate::fourth::Settings,
    #[serde(default)]
    pub tags: BTreeMap<String, u64>,
    #[serde(default)]
    pub named_until: BTreeMap<u64, u64>,
    #[serde(default)]
    pub protection: Arc<crate::fourth::Protection>,
    #[serde(default)]
    pub access_changes: u64,
    #[serde(default, deserialize_with = "read_map")]
    pub drafts: OrdMap<String, Arc<Draft>>,
    #[serde(default, deserialize_with = "read_map")]
    pub datasets: OrdMap<String, Arc<crate::fourth::Dataset>>,
    #[serde(default, deserialize_with = "read_map")]
    pub previews: OrdMap<u64, Arc<Preview>>,
    #[serde(default)]
    pub side: Option<DraftRun>,
    #[serde(default)]
    pub run_queue: Vec<WaitingRun>,
    #[serde(default)]
    pub last_run: u64,
    #[serde(default)]
    pub draft_changes: u64,
    #[serde(default)]
    pub drafts_ended: u64,
    #[serde(default)]
    pub draft_purge: Option<Arc<DraftPurge>>,
    #[serde(default)]
    pub restored_drafts: OrdSet<(u64, String, u64)>,
}

impl Catalog {
    pub fn apply(&mut self, command: &Command) -> Result<Outcome, Refusal> {
        let mut next = self.clone();
        next.note_older_settings();
        let outcome = next.dispatch(command)?;
        next.advance_purges();
        next.advance_datasets();
        next.advance_drafts();
        next.revision += 1;
        *self = next;
        Ok(outcome)
    }

    pub fn is_created(&self) -> bool {
        !self.main.versions.is_empty()
    }

    #[allow(clippy::too_many_lines, reason = "it is one table, with a row for each command")]
    fn dispatch(&mut self, command: &Command) -> Result<Outcome, Refusal> {
        use Command as C;
        match command {
            C::Create { nodes, rules } => self.create(nodes, rules)?,
            C::Elected { term } => self.elected(*term),
            _ if !self.is_created() => return Err(Refusal::NotCreated),
            _ if command.term().is_some_and(|term| term != self.term) => return Err(Refusal::Superseded),
            C::SaveBatch { .. }
            | C::SaveBatches { .. }
            | C::RefillBatch { .. }
            | C::Withdraw { .. }
            | C::SetRules { .. }
            | C::StartRun { .. }
            | C::SaveInDraft { .. }
            | C::WithdrawInDraft { .. }
            | C::SetRulesInDraft { .. }
            | C::StartDraftRun { .. }
            | C::CatchUpDraft { .. }
            | C::PublishDraft { .. }
            | C::DiscardDraft { .. }
            | C::RestoreInDraft { .. }
            | C::Purge { .. }
                if self.has_lost_history() || self.awaited_archive().is_some() =>
            {
                self.check_serving()?
            }
            C::Restore { .. } if self.awaited_archive().is_some() => self.check_serving()?,
            C::NoteArchive { place, term, note } => self.note_archive(place, *term, note)?,
            C::Recovered { jobs_skipped } => {
                self.await_archive();
                Slot::ALL.into_iter().for_each(|slot| self.end_attempt(slot, "the voters were restarted"));
                self.forget_spared();
                self.skip_jobs(*jobs_skipped)?
            }
            C::PassOver { jobs, known } => {
                jobs.iter().for_each(|job| self.skip_past(*job));
                self.count_before_purge(jobs, known)
            }
            C::ReportLost { address, events, at_ms } => self.report_lost(address, events, *at_ms),
            C::Join { profile } => return self.join(profile).map(Outcome::Node),
            C::Reclaim { profile } => return self.reclaim(profile).map(Outcome::Node),
            C::Ready { holder, missing } => self.ready(*holder, missing)?,
            C::Overridden => self.overridden()?,
            C::Silent { holder, health } => self.silent(*holder, *health)?,
            C::Drain { node, draining } => self.drain(*node, *draining)?,
            C::NoteSpeeds { percent } => self.note_speeds(percent)?,
            C::Remove { node } => self.remove(*node)?,
            C::SetCopies { batch, segment } => self.set_copies(*batch, *segment)?,
            C::RaiseCopies { answering } => self.copies = self.copies_with(answering),
            C::KeepVersions { count } => self.keep_versions(*count)?,
            C::SetPartitions { count } => self.set_partitions(*count)?,
            C::KeepChanges { kept_ms } => self.keep_changes(*kept_ms),
            C::SetShapes { shapes, is_restored } => self.set_shapes(shapes, *is_restored)?,
            C::RecordStep { step } => self.record_step(step)?,
            C::FreeLargeSteps { before } => self.free_large_steps(*before),
            C::FreeOldVersions => self.free_old_versions(),
            C::RenewRules { old, rules, at_ms } => self.renew_rules(*old, rules, *at_ms)?,
            C::SetRules { rules, at_ms } => return self.set_rules(rules, *at_ms).map(Outcome::Version),
            C::FreeReadVersions => self.free_read_versions(),
            C::Restore { .. } => self.restore_backup(command)?,
            C::RestorePart { job, part } => self.add_part(*job, part)?,
            C::Open { owner, purpose } => return self.open(*owner, purpose).map(Outcome::Job),
            C::Close { job } => self.close(*job),
            C::SaveBatch { job, batch, upload } => return self.save_batch(*job, batch, upload),
            C::SaveBatches { job, pack, batches } => self.save_batches(*job, pack, batches)?,
            C::Seal { job, seal } => self.seal(*job, seal)?,
            C::Reopen { volume, records, all } => self.reopen(*volume, records, *all)?,
            C::RefillBatch { job, batch, old, new, is_relabelled } => {
                self.refill_batch(*job, batch, (old, new), *is_relabelled)?
            }
            C::Withdraw { batch, if_match } => return self.withdraw(batch, *if_match).map(Outcome::Version),
            C::NoteEffect { batch, effect } => self.note_effect(batch, *effect)?,
            C::SaveInDraft { draft, job, batch, upload, request } => {
                return self.save_in_draft(draft, (*job, batch), upload, request.as_ref());
            }
            C::WithdrawInDraft { draft, batch } => self.withdraw_in_draft(draft, batch)?,
            C::SetRulesInDraft { draft, rules } => self.set_rules_in_draft(draft, rules)?,
            C::StartDraftRun { draft, rebase, changes, at_ms } => {
                return self.start_draft_run(draft, (*rebase, *changes), *at_ms).map(Outcome::Run);
            }
            C::CatchUpDraft { draft } => self.catch_up_draft(draft)?,
            C::PublishDraft { job, draft, preview, at_ms } => {
                return self.publish_draft(*job, draft, *preview, *at_ms);
            }
            C::CreateDataset { definition, at_ms } => self.create_dataset(definition, *at_ms)?,
            C::DropDataset { name, at_ms } => self.drop_dataset(name, *at_ms)?,
            C::RestoreInDraft { draft, job, change, chunks } => {
                self.restore_in_draft(draft, *job, change.as_ref(), chunks)?
            }
            C::RewriteDrafts { job, run, stamp, batches } => {
                self.rewrite_drafts(*job, (*run, *stamp), batches)?
            }
            C::DiscardDraft { draft, changes: Some(seen), .. }
                if self.draft(draft)?.changes.len() > *seen =>
            {
                return Err(Refusal::Superseded);
            }
            C::DiscardDraft { draft, id, .. } => self.discard_draft(draft, *id)?,
            C::Set { kind, changes, at_ms } => self.change_settings(*kind, changes, *at_ms)?,
            C::SetTag { name, version, at_ms } => self.set_tag(name, *version, *at_ms)?,
            C::OpenScratchDraft { job } => self.open_scratch_draft(*job)?,
            C::KeepNamed { version, until_ms } => self.keep_named(*version, *until_ms)?,
            C::Protect { patterns, at_ms } => self.protect(patterns, *at_ms)?,
            C::Purge { drop_tags: false, .. } if !self.tags.is_empty() => self.check_untagged()?,
            C::Purge { at_ms, runs_first, .. } => {
                return self.accept_purge(*at_ms, *runs_first).map(Outcome::Run);
            }
            C::RewriteBatches { job, run, through, batches, volumes } => {
                self.rewrite_batches(*job, *run, *through, batches, volumes)?
            }
            C::NoteKeyedHashes { run, hashes } => self.note_keyed_hashes(*run, hashes)?,
            C::Erased { holder, version } => self.erased(*holder, *version)?,
            C::Spared { holder, version } => self.spared(*holder, *version)?,
            C::Fetched { job, files } => self.fetched(*job, files)?,
            C::Lost { holder, files } => self.lost(*holder, files)?,
            C::Release { node, files } => self.release(*node, files),
            C::Place { layout, placement } => self.place(*layout, placement)?,
            C::Merge { job, merges } => {
                self.finish(*job)?;
                merges.iter().try_for_each(|(replaced, merged)| self.merge(*job, replaced, merged))?
            }
            C::StartRun { .. } if self.awaits_any() => return Err(Refusal::Restoring),
            C::StartRun { rebuild, at_ms } => return Ok(Outcome::Run(self.start_run(*rebuild, *at_ms))),
            C::StartAttempt { run, placement, afresh, at_ms, .. } => {
                return self.start_attempt(*run, placement, *afresh, *at_ms).map(Outcome::Job);
            }
            C::NextChangeset { attempt, changeset, .. } => {
                return self.next_changeset(*attempt, *changeset).map(Outcome::Changeset);
            }
            C::Checkpoint { attempt, checkpoint, .. } => self.checkpoint(*attempt, checkpoint)?,
            C::TurnToRebuild { attempt, .. } => self.turn_to_rebuild(*attempt)?,
            C::LiftGuard { guard } => self.lift_guard(*guard),
            C::EndAttempt { attempt, reason, .. } => self.give_up(*attempt, reason)?,
            C::InTurn(commands) => {
                let mut outcomes = commands.iter().map(|command| self.apply(command));
                let first = outcomes.next().unwrap_or(Ok(Outcome::Done))?;
                return Ok(outcomes.map_while(Result::ok).last().unwrap_or(first));
            }
            C::NoteRound { attempt, round } => self.note_round(*attempt, *round),
            C::Publish { attempt, triples, details, at_ms, .. } => {
                return self.publish(*attempt, *triples, details, *at_ms);
            }
            C::NoteChanges { run, changes, contradictions } => {
                self.note_changes(*run, changes, contradictions)?
            }
            C::CancelRun { run, at_ms } => self.cancel_run(*run, *at_ms)?,
            C::StopRunaway { attempt, reason, at_ms, .. } => self.stop_runaway(*attempt, reason, *at_ms)?,
            C::FailRun { run, reason, at_ms, .. } => self.fail_run(*run, reason, *at_ms)?,
        }
        Ok(Outcome::Done)
    }
}
