use super::*;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Catalog {
    pub cluster: u32,
    pub revision: u64,
    pub term: u64,
    pub copies: Copies,
    pub versions_kept: u64,
    pub changes_kept_ms: u64,
    #[serde(skip_serializing)]
    pub rules: Rules,
    pub rule_sets: RuleSets,
    pub nodes: OrdMap<NodeId, Arc<Node>>,
    pub jobs: OrdMap<JobId, Arc<Job>>,
    pub files: OrdMap<FileId, File>,
    pub batches: OrdMap<String, Arc<Batch>>,
    #[serde(skip_serializing)]
    pub pending: OrdSet<String>,
    #[serde(skip_serializing)]
    pub versions: OrdMap<u64, Arc<Version>>,
    #[serde(skip_serializing)]
    pub closures: BTreeMap<u64, Arc<ClosureFiles>>,
    pub layouts: BTreeMap<LayoutId, Arc<Placement>>,
    #[serde(skip_serializing)]
    pub run: Option<Run>,
    pub reports: OrdMap<u64, Arc<Report>>,
    pub purge: Option<Purge>,
    pub last_purge: LastPurge,
    pub restore: Option<Restore>,
    pub lost: Arc<LostHistory>,
    pub copies_wanted: Copies,
    pub removed_disks: OrdSet<u64>,
    pub missing_chunks: OrdSet<(FileId, NodeId)>,
    pub next_node: u32,
    pub next_job: u64,
    pub skipped_jobs: Vec<Range<u64>>,
    pub last_sequence: u64,
    #[serde(skip_serializing)]
    pub change_log: ChangeLog,
    pub effects: OrdMap<(u64, String), Effect>,
    #[serde(skip_deserializing)]
    pub main: Option<Arc<Branch>>,
    #[serde(skip_deserializing)]
    pub left_addresses: OrdSet<u64>,
}

impl Catalog {
    pub fn apply(&mut self, command: &Command) -> Result<Outcome, Refused> {
        let mut next = self.clone();
        let outcome = next.dispatch(command)?;
        next.advance_purges();
        next.revision += 1;
        *self = next;
        Ok(outcome)
    }

    pub fn is_created(&self) -> bool {
        !self.versions.is_empty()
    }

    fn dispatch(&mut self, command: &Command) -> Result<Outcome, Refused> {
        use Command as C;
        match command {
            C::Create { nodes, rules } => self.create(nodes, rules)?,
            C::Elected { term } => self.elected(*term),
            _ if !self.is_created() => return Err(Refused),
            C::SaveBatch { .. }
            | C::SaveBatchAfter { .. }
            | C::Withdraw { .. }
            | C::SetRules { .. }
            | C::SetRulesAt { .. }
            | C::StartRun { .. }
            | C::Purge { .. }
                if self.has_lost_history() =>
            {
                self.check_serving()?
            }
            C::Recovered { jobs_skipped } => {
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
            C::SetCopies { copies } => self.name_copies(Some(copies.batch), Some(copies.segment))?,
            C::NameCopies { batch, segment } => self.name_copies(*batch, *segment)?,
            C::RaiseCopies { answering } => self.copies = self.copies_with(answering),
            C::KeepVersions { count } => self.keep_versions(*count)?,
            C::KeepChanges { kept_ms } => self.keep_changes(*kept_ms),
            C::RecordStep { step } => self.record_step(step)?,
            C::FreeLargeSteps { before } => self.free_large_steps(*before),
            C::FreeOldVersions => self.free_old_versions(),
            C::SetRules { rules } => return self.set_rules(rules, 0).map(Outcome::Version),
            C::SetRulesAt { rules, at_ms } => return self.set_rules(rules, *at_ms).map(Outcome::Version),
            C::FreeReadVersions => self.free_read_versions(),
            C::Restore { backup, last_seen, history, parts, accept_loss } => {
                let history = self.whole_history(history, *parts)?;
                self.begin_restore(backup, *last_seen, history, *accept_loss, Place::Last)?;
                self.note_restored_rules()
            }
            C::RestoreWithChanges { .. } => self.restore_with_changes(command)?,
            C::RestorePart { job, part } => self.add_part(*job, part)?,
            C::Open { owner, purpose } => return self.open(*owner, purpose).map(Outcome::Job),
            C::Close { job } => self.close(*job),
            C::SaveBatch { job, batch, upload } => return self.save_batch(*job, batch, upload),
            C::SaveBatchAfter { job, batch, upload, sequence } => {
                return self.save_batch_after(*job, batch, upload, *sequence);
            }
            C::Withdraw { batch, if_match } => return self.withdraw(batch, *if_match).map(Outcome::Version),
            C::NoteEffect { batch, effect } => self.note_effect(batch, *effect)?,
            C::Purge { at_ms } => return self.accept_purge(*at_ms).map(Outcome::Run),
            C::RewriteBatches { job, run, through, batches } => {
                self.rewrite_batches(*job, *run, *through, batches)?
            }
            C::NoteKeyedHashes { run, hashes } => self.note_keyed_hashes(*run, hashes)?,
            C::Erased { holder, version } => self.erased(*holder, *version)?,
            C::Spared { holder, version } => self.spared(*holder, *version)?,
            C::Fetched { job, files } => self.fetched(*job, files)?,
            C::Lost { holder, files } => self.lost(*holder, files)?,
            C::Release { node, files } => self.release(*node, files),
            C::ReleaseChecked { node, files } => self.release_checked(*node, files),
            C::Place { layout, placement } => self.place(*layout, placement)?,
            C::Merge { job, merges } => {
                self.finish(*job)?;
                merges.iter().try_for_each(|(replaced, merged)| self.merge(*job, replaced, merged))?
            }
            C::StartRun { .. } if self.awaits_any() => return Err(Refused),
            C::StartRun { rebuild, at_ms } => return Ok(Outcome::Run(self.start_run(*rebuild, *at_ms))),
            C::StartAttempt { term, run, placement, afresh, at_ms } => {
                return self.start_attempt(*term, *run, placement, *afresh, *at_ms).map(Outcome::Job);
            }
            C::NextChangeset { attempt, changeset } => {
                return self.next_changeset(*attempt, *changeset).map(Outcome::Changeset);
            }
            C::Checkpoint { attempt, checkpoint } => self.checkpoint(*attempt, checkpoint)?,
            C::TurnToRebuild { attempt } => self.turn_to_rebuild(*attempt)?,
            C::LiftGuard { guard } => self.lift_guard(*guard),
            C::EndAttempt { attempt, last_round, reason } => self.give_up(*attempt, *last_round, reason),
            C::Publish { attempt, triples, details, at_ms } => {
                return self.publish(*attempt, *triples, details, *at_ms).map(Outcome::Version);
            }
            C::NoteChanges { run, changes, contradictions } => {
                self.note_changes(*run, changes, contradictions)?
            }
            C::CancelRun { run, at_ms } => self.cancel_run(*run, *at_ms)?,
            C::StopRunaway { attempt, reason, at_ms } => self.stop_runaway(*attempt, reason, *at_ms)?,
            C::FailRun { run, reason, at_ms } => self.fail_run(*run, reason, *at_ms)?,
        }
        Ok(Outcome::Done)
    }
}
