//! The state, and the one function that changes it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

use crate::drafts::{DraftPurge, DraftRun, WaitingRun};
use crate::{
    Batch, Branch, Command, Copies, Draft, File, FileId, Job, JobId, LastPurge, LayoutId, Ledger,
    LostHistory, Node, NodeId, Outcome, Placement, Preview, Purge, Refusal, Report, Restore, RuleSets, Slot,
    options, read_map,
};

/// All that the cluster has agreed on. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    /// Drawn at random when the cluster was created. Its files carry it.
    pub cluster: u32,
    /// How many commands have been accepted. Of two snapshots, the newer has the higher revision.
    pub revision: u64,
    /// The term of the latest leader, who is the only one that may start attempts.
    pub term: u64,
    /// How many copies on different machines a file needs.
    pub copies: Copies,
    /// How many of the latest versions keep their files.
    pub versions_kept: u64,
    /// How many partitions a new closure gets, if an operator has said so.
    #[serde(default)]
    pub partitions: Option<usize>,
    /// How long the changes between versions are kept.
    pub changes_kept_ms: u64,
    /// The closure that is published.
    pub main: Branch,
    /// The rules of the versions on record.
    #[serde(deserialize_with = "read_map")]
    pub rule_sets: RuleSets,
    /// The members.
    #[serde(deserialize_with = "read_map")]
    pub nodes: OrdMap<NodeId, Arc<Node>>,
    /// The open jobs, apart from the attempt.
    #[serde(deserialize_with = "read_map")]
    pub jobs: OrdMap<JobId, Arc<Job>>,
    /// Every file that something refers to.
    #[serde(deserialize_with = "read_map")]
    pub files: OrdMap<FileId, File>,
    /// The open records of batches.
    #[serde(deserialize_with = "read_map")]
    pub batches: OrdMap<String, Arc<Batch>>,
    /// Where the other records of batches and versions are.
    #[serde(default)]
    pub ledger: Arc<Ledger>,
    /// Where the partitions of each layout in use belong.
    pub layouts: BTreeMap<LayoutId, Arc<Placement>>,
    /// The reports of recent runs, the one in progress included.
    #[serde(deserialize_with = "read_map")]
    pub reports: OrdMap<u64, Arc<Report>>,
    /// The purge that has yet to publish.
    pub purge: Option<Purge>,
    /// The latest one that has.
    pub last_purge: LastPurge,
    /// The latest restore, if any.
    pub restore: Option<Restore>,
    /// The shapes that versions are validated against.
    #[serde(default)]
    pub shapes: crate::StandingShapes,
    /// History that nodes have shown the catalog to lack.
    pub lost: Arc<LostHistory>,
    /// What `copies` grows to with the machines: the numbers that an operator has named, or else the defaults.
    pub(crate) copies_wanted: Copies,
    /// The disks of the nodes that were removed.
    pub(crate) removed_disks: OrdSet<u64>,
    /// The hashes of the addresses that members have left.
    pub(crate) left_addresses: OrdSet<u64>,
    /// Files that a node came back without, until they have been copied again.
    #[serde(rename = "missing_chunks")]
    pub(crate) missing_copies: OrdSet<(FileId, NodeId)>,
    /// The [edition](crate::EDITION) under which the voters last started. Releases up to 0.4 did not say.
    #[serde(default)]
    pub edition: u8,
    /// The last version that is [outdated](Self::is_outdated).
    #[serde(default)]
    pub(crate) outdated_through: u64,
    /// The memory of the records that wait for the next version, unless there are none.
    #[serde(default)]
    pub(crate) pending_bytes: u64,
    pub(crate) next_node: u32,
    pub(crate) next_job: u64,
    /// The ids that recoveries have passed over, since a history that was lost may have used them.
    pub(crate) skipped_jobs: Vec<Range<u64>>,
    /// That of the batch that was saved last.
    pub last_sequence: u64,
    /// What the latest updates did, by their sequence numbers and ids.
    #[serde(deserialize_with = "read_map")]
    pub(crate) effects: OrdMap<(u64, String), tessera_api::Effect>,
    /// The archive that the nodes write, if they write one.
    #[serde(default)]
    pub archive: Option<Arc<crate::ArchiveState>>,
    /// The places that it has left.
    #[serde(default)]
    pub former_archives: OrdSet<String>,
    /// The standing settings.
    #[serde(default, deserialize_with = "read_map")]
    pub settings: crate::Settings,
    /// The version that each tag keeps. The settings also have the [lost tags](Self::lost_tags).
    #[serde(default)]
    pub tags: BTreeMap<String, u64>,
    /// The closures of tagged versions that have lost a segment. They cannot be read, but keep their other files, in case that one is found again.
    #[serde(default)]
    pub(crate) broken_versions: OrdSet<u64>,
    /// The versions that requests have named, and until when they are kept for that.
    #[serde(default)]
    pub(crate) named_until: BTreeMap<u64, u64>,
    /// What is known of the requests for changes.
    #[serde(default)]
    pub followers: crate::Followers,
    /// The graphs that change only by publishing a draft.
    #[serde(default)]
    pub protection: Arc<crate::Protection>,
    /// Rises with each change of the grants, revocations, datasets, protected graphs, blocked terms or shapes, and each erasure. So a read can tell whether its
    /// node has them all, and a change is refused if it was checked under others.
    #[serde(default)]
    pub access_changes: u64,
    /// The drafts, by their names.
    #[serde(default, deserialize_with = "read_map")]
    pub drafts: OrdMap<String, Arc<Draft>>,
    /// The datasets, by their names.
    #[serde(default, deserialize_with = "read_map")]
    pub datasets: OrdMap<String, Arc<crate::Dataset>>,
    /// The closures of drafts and datasets, by their numbers.
    #[serde(default, deserialize_with = "read_map")]
    pub previews: OrdMap<u64, Arc<Preview>>,
    /// The run in the side slot.
    #[serde(default)]
    pub(crate) side: Option<DraftRun>,
    /// The runs that wait for that slot.
    #[serde(default)]
    pub(crate) run_queue: Vec<WaitingRun>,
    /// The number of the last run in either slot, or 0 if only `reports` tells.
    #[serde(default)]
    pub(crate) last_run: u64,
    /// Rises with each change to any draft.
    #[serde(default)]
    pub(crate) draft_changes: u64,
    /// How many drafts have been published or discarded.
    #[serde(default)]
    pub drafts_ended: u64,
    /// What no repeated request may undo.
    #[serde(default)]
    pub cancellations: crate::Cancellations,
    /// The last [requests](crate::ToDraft::request) whose changes were discarded with their drafts.
    #[serde(default)]
    pub(crate) discarded_requests: imbl::Vector<u64>,
    #[serde(default)]
    pub(crate) draft_purge: Option<Arc<DraftPurge>>,
    /// The id of the link of the last batch.
    #[serde(default)]
    pub(crate) last_link: u64,
    /// That of the last blocking of a term. It is made like those in drafts.
    #[serde(default)]
    pub(crate) last_block: Option<tessera_api::Link>,
    /// The same for the last purge that has found any drafts.
    #[serde(default)]
    pub(crate) last_purge_of_drafts: Option<tessera_api::Link>,
    /// Their ids, and those of all drafts and of their changes, are below this. Release 0.4 did not record it.
    #[serde(default)]
    pub(crate) drafts_below: Option<u64>,
    /// Of each draft that a restore by release 0.4 has brought back whole: the restore's last version seen, and the draft's name and date.
    #[serde(default)]
    pub(crate) restored_drafts: OrdSet<(u64, String, u64)>,
}

impl Catalog {
    /// Applies a command entirely, or refuses it and changes nothing.
    pub fn apply(&mut self, command: &Command) -> Result<Outcome, Refusal> {
        let mut next = self.clone();
        next.note_older_settings();
        next.note_older_options();
        next.drafts_below.get_or_insert(self.next_job);
        let outcome = next.dispatch(command)?;
        if next.is_created() {
            next.advance_purges();
            next.advance_datasets(command.end_of_run_ms());
            next.advance_drafts();
        }
        next.revision += 1;
        *self = next;
        Ok(outcome)
    }

    /// Whether the cluster has been created.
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
            | C::CreateDraft { .. }
            | C::SaveInDraft { .. }
            | C::WithdrawInDraft { .. }
            | C::SetRulesInDraft { .. }
            | C::StartDraftRun { .. }
            | C::CatchUpDraft { .. }
            | C::OpenDraftPart { .. }
            | C::PublishDraft { .. }
            | C::PassDatasets { .. }
            | C::DiscardDraft { .. }
            | C::RestoreInDraft { .. }
            | C::Purge { .. }
                if self.has_lost_history() || self.awaited_archive().is_some() =>
            {
                self.check_serving()?
            }
            C::Restore { .. } if self.awaited_archive().is_some() => self.check_serving()?,
            C::SaveBatch { .. }
            | C::SaveBatches { .. }
            | C::SaveInDraft { .. }
            | C::SetRules { .. }
            | C::PublishDraft { .. }
            | C::PassDatasets { .. }
            | C::SetTag { .. }
            | C::CreateDataset { .. }
            | C::DropDataset { .. }
            | C::KeepVersions { .. }
            | C::KeepChanges { .. }
                if let Err(refusal) = self.check_zones() =>
            {
                return Err(refusal);
            }
            C::SetArchive { place, mark, at_ms } => self.set_archive(place.clone(), mark.clone(), *at_ms)?,
            C::NoteArchive { place, term, note } => self.note_archive(place, *term, note)?,
            C::Recovered { jobs_skipped } => {
                self.await_archive();
                // A history that was lost may have had the same terms.
                Slot::ALL.into_iter().for_each(|slot| self.end_attempt(slot, "the voters were restarted"));
                self.forget_spared();
                self.note_interrupted_jobs();
                self.take_up_edition();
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
            C::SetCopies { batch, segment, at_ms } => {
                self.set_copies(*batch, *segment)?;
                batch.inspect(|_| self.note_option(options::BATCH_COPIES, *at_ms));
                segment.inspect(|_| self.note_option(options::SEGMENT_COPIES, *at_ms));
            }
            C::RaiseCopies { answering } => self.copies = self.copies_with(answering),
            C::KeepVersions { count, at_ms } => {
                self.keep_versions(*count)?;
                self.note_option(options::KEEP_VERSIONS, *at_ms)
            }
            C::SetPartitions { count, at_ms } => {
                self.set_partitions(*count)?;
                self.note_option(options::PARTITIONS, *at_ms)
            }
            C::KeepChanges { kept_ms, at_ms } => {
                self.keep_changes(*kept_ms);
                self.note_option(options::KEEP_CHANGES, *at_ms)
            }
            C::SetShapes { shapes } => self.set_shapes(shapes)?,
            C::RecordStep { step } => self.record_step(step)?,
            C::FreeLargeSteps { before } => self.free_large_steps(*before),
            C::FreeOldVersions => self.free_old_versions(),
            C::SetRules { rules, at_ms } => return self.set_rules(rules, *at_ms).map(Outcome::Version),
            C::FreeReadVersions => self.free_read_versions(),
            C::Restore { .. } => self.restore_backup(command)?,
            C::RestorePart { job, part } => self.add_part(*job, part)?,
            C::Open { owner, purpose } => return self.open(*owner, purpose).map(Outcome::Job),
            C::Close { job } => self.close(*job),
            C::SaveBatch { job, batch, upload } => return self.save_batch(*job, batch, upload),
            C::SaveBatches { job, pack, batches } => self.save_batches(*job, pack, batches)?,
            C::Seal { job, seal } => self.seal(*job, seal)?,
            C::Repack { job, packs, moves } => self.repack(*job, packs, moves)?,
            C::Reopen { volume, records, all } => self.reopen(*volume, records, *all)?,
            C::RefillBatch { job, batch, old, new, rows_hash, is_relabelled } => {
                self.refill_batch(*job, batch, (old, new), (*rows_hash, *is_relabelled))?
            }
            C::Withdraw { batch, along, if_match, if_after } => {
                self.check_none_after(*if_after)?;
                let version = self.withdraw(batch, *if_match)?;
                // A draft may have published one since the node looked.
                let twins = self.open_twins(batch);
                let last = along
                    .iter()
                    .chain(&twins)
                    .try_fold(version, |last, id| self.withdraw(id, None).map(|it| last.max(it)));
                self.withdraw_twins_in_drafts(Some(batch));
                return last.map(Outcome::Version);
            }
            C::NoteEffect { batch, effect } => self.note_effect(batch, *effect)?,
            C::SaveInDraft { draft, job, batch, upload, request } => {
                return self.save_in_draft(draft, (*job, batch), upload, request.as_ref());
            }
            C::CreateDraft { draft } if self.drafts.contains_key(&draft.name) => {}
            C::CreateDraft { draft } => _ = self.open_draft(draft)?,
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
            C::OpenDraftPart { draft, part } => self.open_draft_part(draft, part)?,
            C::CancelDraft { draft, id, at_ms } => self.cancel_draft(draft, *id, *at_ms)?,
            C::CatchUpDraft { draft } => self.catch_up_draft(draft)?,
            C::PassDatasets { checker, at_ms } => return self.pass_datasets(*checker, *at_ms),
            C::PublishDraft { job, checker, draft, preview, kept_ms, at_ms } => {
                (self.main.draft_kept_ms, self.main.checker) = (*kept_ms, *checker);
                return self.publish_draft(*job, draft, *preview, *at_ms);
            }
            C::CreateDataset { definition, at_ms } => self.create_dataset(definition, *at_ms)?,
            C::DropDataset { name, at_ms } => self.drop_dataset(name, *at_ms)?,
            C::RestoreInDraft { job, key, chunks } => self.restore_in_draft(*job, key, chunks)?,
            C::RewriteDrafts { job, run, stamp, batches } => {
                self.rewrite_drafts(*job, (*run, *stamp), batches)?
            }
            C::DiscardDraft { .. } if self.awaits_drafts() => return Err(Refusal::Restoring),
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
            C::Purge { at_ms, .. } => return self.accept_purge(*at_ms).map(Outcome::Run),
            C::NoteFollowers { until_ms } => self.followers.note(*until_ms),
            C::NoteGrace { version, waited_ms } => self.note_grace(*version, *waited_ms),
            C::RewriteBatches { job, run, through, batches, volumes } => {
                self.rewrite_batches(*job, *run, *through, batches, volumes)?
            }
            C::NoteKeyedHashes { run, hashes } => self.note_keyed_hashes(*run, hashes)?,
            C::Erased { holder, version } => self.erased(*holder, *version)?,
            C::Spared { holder, version } => self.spared(*holder, *version)?,
            C::CannotErase { holder, error } => self.cannot_erase(*holder, error)?,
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
            C::DoublePartitions { attempt, .. } => self.double_partitions(*attempt)?,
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
