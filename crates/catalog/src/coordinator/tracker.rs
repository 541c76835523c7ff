//! Takes one attempt from its start to publication, or to its end.
//!
//! Invariant: a round becomes a checkpoint only when every member has saved it and has reported all rounds before it,
//! and all agree on its header and on how its input was shared out. Reports may come twice, and in any order. An earlier leader may have
//! begun the attempt. Its members then repeat their reports, from that of the last checkpoint on.
//!
//! There is no limit on how long a round may take. An attempt ends only when the catalog ends it, a member
//! says that it cannot go on, the others would be quicker without one of them, or it is about to fill the disks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::avoided::AvoidedNodes;
use super::pace::Pace;
use super::relief::Relief;
use super::runaway::DiskUse;
use super::shares::{ChunkShares, chunks_of, fingerprint, share_out};
use super::step::LOOK_EVERY;
use super::weighing::{UnsavedWork, others_have_room, saved_bytes};
use super::{Fault, Observation, Portion, Saved, Share, Step, Straggler, pace, runaway};
use crate::policy::Effort;
use crate::{
    Attempt, Catalog, Changeset, Checkpoint, Command, Holder, JobId, Loaded, NodeId, Refusal, RunCommand,
    Slot, planted,
};

/// One failure breaks every link. After the first report, the one that names the cause is awaited this long.
const CAUSE_TIME_MAX: Duration = Duration::from_millis(100);

/// If a finished closure still lacks copies after this long, a new attempt finds out whose fault it is.
const COPIES_TIME_MAX: Duration = Duration::from_secs(60);

/// The nodes get this long to delete the files of large steps that were given up.
const FREEING_TIME: Duration = Duration::from_secs(5);

/// The coordinator's side of one attempt.
pub struct AttemptTracker {
    slot: Slot,
    term: u64,
    attempt: JobId,
    members: Vec<NodeId>,
    /// The processes of all its nodes.
    holders: Vec<Holder>,
    /// The reports on the round of the last checkpoint that the catalog has been seen to record, and on those after it.
    waiting: BTreeMap<u32, BTreeMap<NodeId, Saved>>,
    /// By the number of the changeset, and how many of its chunks came before in this attempt.
    portions: BTreeMap<(u32, Option<u32>), SharedOut>,
    portion_triples: u64,
    pace: Pace,
    /// The member that `pace` has just found to hold up the others.
    overloaded: Option<NodeId>,
    relief: Relief,
    unsaved: UnsavedWork,
    faults: Vec<(NodeId, Fault)>,
    disks: BTreeMap<NodeId, DiskUse>,
    /// Whether large steps took room on the disks when it began.
    had_old_steps: bool,
    freeing_since: Option<Instant>,
    failing_since: Option<Instant>,
    finished_since: Option<Instant>,
    ending: Option<Ending>,
}

/// A leader shares a portion out once, so every chunk goes to exactly one member.
struct SharedOut {
    shares: ChunkShares,
    fingerprint: u64,
    /// Where each batch starts, its sequence number and its band.
    starts: Vec<(u32, u64, tessera_rdf::Band)>,
    chunk_count: u32,
    /// How much of the changeset is loaded before it, and after it unless that is all.
    before: Loaded,
    after: Option<Loaded>,
}

struct Ending {
    reason: String,
    cause: Cause,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    /// A node has stopped.
    NodeLost,
    /// Time or other nodes may mend it.
    Explained,
    /// It may be a bug or a lack of memory.
    Unexplained,
    /// The next attempt should be quicker, and this much is thrown away for that.
    Move(Duration),
}

impl Cause {
    fn explained_if(is_explained: bool) -> Self {
        if is_explained { Self::Explained } else { Self::Unexplained }
    }
}

impl AttemptTracker {
    pub(super) fn new(catalog: &Catalog, slot: Slot, portion_triples: u64, now: Instant, at_ms: u64) -> Self {
        let attempt = catalog.attempt(slot).expect("an attempt is open");
        Self {
            slot,
            term: catalog.runs.term(),
            attempt: attempt.id,
            members: attempt.members.clone(),
            holders: attempt.participants.iter().flat_map(|node| catalog.holder(*node)).collect(),
            waiting: BTreeMap::new(),
            unsaved: UnsavedWork::new(catalog, slot, now, at_ms),
            portions: BTreeMap::new(),
            portion_triples,
            pace: Pace::default(),
            overloaded: None,
            relief: Relief::new(now),
            faults: Vec::new(),
            disks: BTreeMap::new(),
            had_old_steps: catalog.has_old_large_steps(),
            freeing_since: None,
            failing_since: None,
            finished_since: None,
            ending: None,
        }
    }

    /// The attempt. Only reports about it may be passed on.
    pub fn attempt(&self) -> JobId {
        self.attempt
    }

    /// The term of its coordinator.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// A member has saved a round.
    pub fn saved(&mut self, saved: Saved) {
        self.waiting.entry(saved.round).or_default().insert(saved.member, saved);
    }

    /// A member has looked at its disk.
    pub fn measured(&mut self, member: NodeId, disk: DiskUse) {
        self.disks.insert(member, disk);
    }

    /// A member cannot go on.
    pub fn failed(&mut self, member: NodeId, fault: Fault) {
        self.faults.push((member, fault));
    }

    /// The catalog has refused a step.
    pub fn refused(&mut self, refusal: &Refusal) {
        self.ending.get_or_insert(Ending {
            reason: refusal.to_string(),
            cause: Cause::explained_if(refusal.retry_may_help()),
        });
    }

    /// A member's share of a portion. `None` until `catalog` shows what [`RunCommand::NextChangeset`](crate::RunCommand::NextChangeset) has decided about it.
    pub fn share(&mut self, catalog: &Catalog, member: NodeId, portion: Portion) -> Option<Share> {
        let attempt = catalog.attempt(self.slot).filter(|attempt| attempt.id == self.attempt)?;
        let Some(Changeset { batches, forgotten, sealed }) =
            attempt.changesets.get(portion.changeset as usize)
        else {
            return attempt.sealed.then_some(Share::Finished);
        };
        if planted("shared-out-anew") {
            self.portions.clear();
        }
        let (sequence, mut next) = (|id: &String| catalog.input(self.slot, id).0, 0);
        let start = |id: &String| {
            let end = next + catalog.input(self.slot, id).1.len() as u32;
            (std::mem::replace(&mut next, end), sequence(id), catalog.input_record(self.slot, id).1.band(id))
        };
        let key = (portion.changeset, portion.after.map(|loaded| loaded.chunks));
        if !self.portions.contains_key(&key) {
            let chunks = chunks_of(catalog, self.slot, batches);
            let (nothing, begun) =
                (Loaded::none_of(&chunks), attempt.begun.filter(|_| portion.changeset == 0));
            let before = portion.after.or(begun).unwrap_or(nothing);
            if before.chunks_hash != nothing.chunks_hash {
                self.failed(member, Fault::NeedsRebuild);
                return None;
            }
            let cut = pace::portions(catalog, self.slot, self.portion_triples);
            // Only the members know the chunks of sealed batches.
            let after = before.and_a_portion(&chunks, cut).filter(|_| sealed.is_empty());
            let chunks = &chunks[before.chunks as usize..after.map_or(chunks.len(), |it| it.chunks as usize)];
            let shares = share_out(catalog, &self.members, before.chunks, chunks);
            let (fingerprint, starts) = (fingerprint(&shares), batches.iter().map(start).collect());
            self.portions
                .insert(key, SharedOut { shares, fingerprint, starts, chunk_count: next, before, after });
        }
        let SharedOut { shares, fingerprint, starts, chunk_count, after, .. } = &self.portions[&key];
        Some(Share::Chunks {
            chunks: shares[&member].clone(),
            batches: starts.clone(),
            chunk_count: *chunk_count,
            sharing: if planted("shared-out-anew") { 0 } else { *fingerprint },
            forgotten: forgotten.iter().map(sequence).collect(),
            sealed: sealed.clone(),
            loaded: *after,
        })
    }

    /// How much the members have loaded of a changeset, until a checkpoint has all of it.
    pub fn loaded(&self, catalog: &Catalog) -> Option<Loaded> {
        let ((changeset, _), latest) = self.portions.last_key_value()?;
        (catalog.attempt(self.slot)?.changesets_taken <= *changeset).then_some(latest.before)
    }

    /// A portion has its checkpoint. The `efforts` are those of the whole attempt, and `catalog` has not been told of them yet.
    pub fn portion_loaded(&mut self, catalog: &Catalog, efforts: &BTreeMap<NodeId, Effort>) {
        self.overloaded = self.pace.overloaded_member(catalog, self.slot, efforts);
    }

    /// A member took so long to begin its first round, and to save its latest.
    pub fn timed(&mut self, start: Duration, save: Duration) {
        self.relief.note_times(start, save);
    }

    /// Whether the next attempt may end at once and in the same way. It cannot if this one has lost a node, or was moved.
    pub(super) fn may_recur(&self, catalog: &Catalog) -> bool {
        let has_lost_one =
            self.holders.iter().any(|it| catalog.holder(it.node) != Some(*it) || !catalog.is_up(it.node));
        !has_lost_one && !matches!(self.ending, Some(Ending { cause: Cause::Move(_) | Cause::NodeLost, .. }))
    }

    pub(super) fn unexplained(self) -> Option<String> {
        self.ending.filter(|ending| ending.cause == Cause::Unexplained).map(|ending| ending.reason)
    }

    /// `catalog` must show the attempt as open.
    pub(super) fn next(
        &mut self,
        catalog: &Catalog,
        observed: &Observation,
        answering: Option<BTreeSet<NodeId>>,
        avoided: &mut AvoidedNodes,
    ) -> Step {
        let ending = match self.ending.take() {
            Some(ending) => ending,
            None => match self.go_on(catalog, observed, answering, avoided) {
                Ok(step) => return step,
                Err(ending) => ending,
            },
        };
        let (term, attempt, reason, cause) = (self.term, self.attempt, ending.reason.clone(), ending.cause);
        self.ending = Some(ending);
        Step::Propose(match cause {
            Cause::Move(cost) => RunCommand::MoveWork { term, attempt, reason, cost }.into(),
            _ => RunCommand::EndAttempt { term, attempt, reason }.into(),
        })
    }

    fn go_on(
        &mut self,
        catalog: &Catalog,
        observed: &Observation,
        answering: Option<BTreeSet<NodeId>>,
        avoided: &mut AvoidedNodes,
    ) -> Result<Step, Ending> {
        let (term, attempt, open) =
            (self.term, self.attempt, catalog.attempt(self.slot).expect("the attempt is open"));
        let slow = observed.slow.iter().copied().filter(|node| open.participants.binary_search(node).is_ok());
        let slow = Vec::from_iter(slow);
        self.unsaved.look(open.checkpoints, &slow, observed.now);
        let relief = self.relief.look(catalog, self.slot, observed.now, observed.at_ms);
        if self.faults.iter().any(|(_, fault)| *fault == Fault::NeedsRebuild) {
            return Ok(Step::Propose(RunCommand::TurnToRebuild { term, attempt }.into()));
        }
        if self.faults.iter().any(|(_, fault)| *fault == Fault::PartitionFull)
            && catalog.checkpointed(self.slot).partitions.len() < crate::PARTITIONS_MAX
        {
            return Ok(Step::Propose(RunCommand::DoublePartitions { term, attempt }.into()));
        }
        if let Some(reason) = self.faults.iter().find_map(|(_, fault)| fault.as_end_of_run()) {
            let run = catalog.run(self.slot).expect("an attempt has a run").id;
            return Ok(Step::Propose(
                RunCommand::FailRun { term, run, reason, at_ms: observed.at_ms }.into(),
            ));
        }
        if let Some(checkpoint) = self.checkpoint(catalog, open)? {
            return Ok(Step::Propose(self.record(checkpoint, open, observed.at_ms)));
        }
        let closure = catalog.checkpointed(self.slot);
        let is_finished = open.is_finished(closure);
        // The catalog refuses the publication if the copies are still not there.
        if is_finished
            && let Some(triples) = self.checkpointed_lines(catalog)
            && (catalog.partition_short_of_copies(closure).is_none()
                || catalog.is_unreachable(closure)
                || observed.now - *self.finished_since.get_or_insert(observed.now) >= COPIES_TIME_MAX)
        {
            let (details, at_ms) = (String::new(), observed.at_ms);
            return Ok(Step::Propose(RunCommand::Publish { term, attempt, triples, details, at_ms }.into()));
        }
        if !is_finished && let Some(reason) = self.runaway(catalog) {
            if self.had_old_steps {
                return self.make_room(catalog, observed.now);
            }
            return Ok(Step::Propose(
                RunCommand::StopRunaway { term, attempt, reason, at_ms: observed.at_ms }.into(),
            ));
        }
        if !self.faults.is_empty() {
            return self.find_cause(catalog, observed.now, answering, avoided);
        }
        let overloaded = self.overloaded.take();
        if is_finished || !catalog.may_move(self.slot, observed.at_ms) {
            return Ok(Step::Wait(observed.now + LOOK_EVERY));
        }
        let relief = relief.map(|it| format!("{} is short of CPU, and is relieved", catalog.name(it)));
        let slow = self.member_to_leave_out(catalog, &slow, observed, avoided);
        let reason =
            (slow.map(|slow| format!("{} is too slow", catalog.name(slow))).or(relief)).or_else(|| {
                Some(format!(
                    "{} is slower than the others, and gets less of the work",
                    catalog.name(overloaded?)
                ))
            });
        match reason {
            Some(reason) => Err(Ending { reason, cause: Cause::Move(self.relief.cost()) }),
            None if self.relief.is_pending() => Ok(Step::Wait(observed.now + LOOK_EVERY / 20)),
            None => Ok(Step::Wait(observed.now + LOOK_EVERY)),
        }
    }

    /// The checkpoint after the catalog's last, if all have saved its round. Its statistics are the driver's to add.
    fn checkpoint(&mut self, catalog: &Catalog, open: &Attempt) -> Result<Option<Checkpoint>, Ending> {
        let round = catalog.next_round(self.slot);
        self.waiting = self.waiting.split_off(&round.saturating_sub(1));
        let needed = self.members.len() - usize::from(planted("checkpoint-without-a-member"));
        let whole =
            |round| Some((round, self.waiting.get(&round).filter(|reports| reports.len() >= needed)?));
        let mut rounds = (round..).map_while(whole);
        let Some((round, reports)) =
            rounds.find(|(_, reports)| reports.values().any(|it| !it.is_passed_over))
        else {
            return Ok(None);
        };
        let first = reports.values().next().expect("an attempt has members");
        if reports.values().any(|report| report.sharing != first.sharing) {
            let reason = "the leader changed while the input was being shared out".to_owned();
            return Err(Ending { reason, cause: Cause::Explained });
        }
        if reports.values().any(|report| !report.agrees_with(first)) {
            return Err(Ending {
                reason: format!("the members disagree about round {round}"),
                cause: Cause::Unexplained,
            });
        }
        Ok(Some(Checkpoint {
            number: open.checkpoints,
            round,
            changesets_taken: first.changesets_taken,
            loaded: first.loaded,
            fixpoint: first.fixpoint,
            header: first.header.clone(),
            changes: reports.values().flat_map(|report| report.changes.clone()).collect(),
            bundles: reports.values().filter_map(|report| report.bundle.clone()).collect(),
            ..Checkpoint::default()
        }))
    }

    /// What may be the last checkpoint brings the publication along. The catalog passes over that if a batch has come or a copy is lacking.
    fn record(&self, checkpoint: Checkpoint, open: &Attempt, at_ms: u64) -> Command {
        let (term, attempt, changeset) = (self.term, self.attempt, checkpoint.changesets_taken);
        let may_be_last = checkpoint.fixpoint && changeset as usize == open.changesets.len();
        let triples = self.waiting[&checkpoint.round].values().map(|report| report.lines).sum();
        let record = RunCommand::Checkpoint { term, attempt, checkpoint }.into();
        if !may_be_last || self.slot == Slot::Side {
            return record;
        }
        let publish = RunCommand::Publish { term, attempt, triples, details: String::new(), at_ms }.into();
        Command::InTurn(vec![record, RunCommand::NextChangeset { term, attempt, changeset }.into(), publish])
    }

    /// The lines of the canonical form, if the last checkpoint is a fixpoint. `None` until all members have reported its round to this leader.
    fn checkpointed_lines(&self, catalog: &Catalog) -> Option<u64> {
        let reports = self.waiting.get(&catalog.run(self.slot)?.round?)?;
        (reports.len() == self.members.len()).then(|| reports.values().map(|report| report.lines).sum())
    }

    /// Why the run has to be stopped, if it does. What is growing is for the driver to add.
    fn runaway(&self, catalog: &Catalog) -> Option<String> {
        let was_found_full = self.faults.iter().any(|(_, fault)| matches!(fault, Fault::Full(_)));
        let (member, disk) = runaway::find(&self.members, &self.disks, was_found_full)?;
        Some(format!(
            "the run was about to fill the disks: it needed {} MiB on {}, where {} MiB were left",
            disk.run_bytes >> 20,
            catalog.name(member),
            disk.room_bytes >> 20
        ))
    }

    /// A run matters more than old changes. If their room does not save this attempt, the next one shows whether it is a runaway.
    fn make_room(&mut self, catalog: &Catalog, now: Instant) -> Result<Step, Ending> {
        if catalog.has_old_large_steps() {
            return Ok(Step::Propose(RunCommand::FreeLargeSteps { before: catalog.oldest_kept() }.into()));
        }
        if now - *self.freeing_since.get_or_insert(now) < FREEING_TIME {
            return Ok(Step::Wait(now + LOOK_EVERY));
        }
        Err(Ending { reason: "it needed the room of old changes".to_owned(), cause: Cause::Explained })
    }

    /// One of the `slow` members or a straggler, if the others can do without it and are better off so.
    fn member_to_leave_out(
        &self,
        catalog: &Catalog,
        slow: &[NodeId],
        observed: &Observation,
        avoided: &mut AvoidedNodes,
    ) -> Option<NodeId> {
        let participants = &catalog.attempt(self.slot)?.participants;
        let can_go = |node: NodeId, leaves: &dyn Fn(&NodeId) -> bool| {
            let staying = participants.iter().copied().filter(|it| catalog.is_up(*it) && !leaves(it));
            catalog.keeps_partition(staying) && others_have_room(catalog, self.slot, &self.disks, node)
        };
        let copying = |node| crate::policy::repair_time(saved_bytes(catalog, self.slot, node));
        let slow = slow.iter().copied().find(|slow| self.unsaved.is_outweighed(*slow, copying(*slow)));
        if let Some(slow) = slow.filter(|slow| can_go(*slow, &|member| observed.slow.contains(member))) {
            avoided.add_slow_in_run(slow, self.members.len());
            return Some(slow);
        }
        let straggler = observed.straggler.filter(|it| it.cost >= self.relief.cost_with_cold_round());
        let straggler = straggler.filter(|&Straggler { node, cost, saves_slowly }| match saves_slowly {
            true => cost >= copying(node) && can_go(node, &|member| *member == node),
            false => {
                pace::other_owners(catalog, self.slot, [node].into()).homes.iter().all(|it| it[0] != node)
            }
        })?;
        avoided.add_slow(straggler, self.members.len(), observed.now).then_some(straggler.node)
    }

    /// Ends the attempt with the most telling of the members' faults, once that is known.
    fn find_cause(
        &mut self,
        catalog: &Catalog,
        now: Instant,
        answering: Option<BTreeSet<NodeId>>,
        avoided: &mut AvoidedNodes,
    ) -> Result<Step, Ending> {
        let cause = self.faults.iter().find(|(_, fault)| !matches!(fault, Fault::Stopped(_)));
        if cause.is_none() {
            // A node that was killed cannot name itself as the cause, so nothing is waited for then.
            let mut participants = catalog.attempt(self.slot).into_iter().flat_map(|it| &it.participants);
            if let Some(absent) = answering.as_ref().and_then(|all| participants.find(|it| !all.contains(it)))
            {
                let reason = format!("{} no longer answers", catalog.name(*absent));
                return Err(Ending { reason, cause: Cause::NodeLost });
            }
            let is_first_look = self.failing_since.is_none();
            let until = *self.failing_since.get_or_insert(now) + CAUSE_TIME_MAX;
            if is_first_look || (now >= until && answering.is_none()) {
                return Ok(Step::PingNodes);
            } else if now < until {
                return Ok(Step::Wait(until));
            }
        }
        self.faults.iter().for_each(|(member, fault)| avoided.add_fault(*member, fault, now));
        let (member, fault) = cause.unwrap_or(&self.faults[0]);
        let is_explained = !matches!(fault, Fault::Stopped(_) | Fault::Crashed(_));
        Err(Ending { reason: fault.describe(*member, catalog), cause: Cause::explained_if(is_explained) })
    }
}
