//! Which draft's run has the side slot.
//!
//! Runs take it in the order in which they were asked for. A long run goes to the back of the queue at a checkpoint, and keeps that.
//! So does a run that waits for the holders of a batch.
//! A draft that is being published goes first, since live changes wait for it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::DraftRun;
use crate::Slot::Side;
use crate::{Catalog, Refusal, Report, RunState};

/// Of one draft's runs that have ended.
const REPORTS_KEPT: usize = 4;
/// An attempt gives way once its rounds have taken this long.
const TURN_MICROS: u64 = 5_000_000;

/// A run that waits for the side slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct WaitingRun {
    id: u64,
    draft: String,
    /// By default it takes in all that the draft has when it begins.
    changes: Option<usize>,
    /// How far it has come, if it has had the slot before.
    paused: Option<DraftRun>,
}

impl Catalog {
    pub(crate) fn start_draft_run(
        &mut self,
        name: &str,
        (rebase, changes): (bool, Option<usize>),
        at_ms: u64,
    ) -> Result<u64, Refusal> {
        self.check_restored(name)?;
        let draft = self.draft(name)?;
        if rebase && (draft.base != self.latest().version || self.has_caught_up(draft)) {
            self.rebase(name);
        }
        let draft = self.draft(name)?;
        let count = changes.unwrap_or(draft.changes.len());
        if count > draft.changes.len() {
            return Err(Refusal::Superseded);
        }
        let preview =
            self.closure_of_draft(draft, changes).and_then(|number| self.drafts.previews.get(&number));
        let done = preview.map(|it| it.run).filter(|run| draft.reports.contains_key(run));
        let running = self.drafts.side.as_ref().filter(|side| side.draft == name && side.changes == count);
        let will_do = |it: &&WaitingRun| it.draft == name && [changes, Some(count)].contains(&it.changes);
        let waiting = self.drafts.run_queue.iter().find(will_do);
        if let Some(run) = done.or(running.map(|side| side.run.id)).or(waiting.map(|it| it.id)) {
            return Ok(run);
        }
        let report = Report { version: draft.base, started_ms: at_ms, ..Report::default() };
        let id = self.new_run_id();
        let reports = &mut self.draft_mut(name).reports;
        let oldest = reports.keys().nth_back(REPORTS_KEPT - 1).copied().unwrap_or(0);
        reports.retain(|run, report| *run >= oldest || report.state == RunState::Running);
        reports.insert(id, Arc::new(report));
        self.drafts.run_queue.push(WaitingRun { id, draft: name.to_owned(), changes, paused: None });
        Ok(id)
    }

    /// Gives the latest version as their base to the drafts that have lost their own, and the slot to the run whose turn has come.
    pub(crate) fn advance_drafts(&mut self) {
        if self.drafts.open.is_empty() || self.is_restoring() || self.has_lost_history() {
            return self.discard_scratch_drafts();
        }
        let oldest = self
            .inputs
            .last_purge()
            .version
            .max(self.inputs.restore().as_ref().map_or(0, |it| it.last_seen + 1));
        for (name, draft) in &self.drafts.open.clone() {
            let is_kept = draft.base >= oldest && self.closure(draft.base).is_some();
            let is_overtaken = draft.stranded.is_some_and(|it| it != self.position());
            if is_overtaken && draft.scratch.is_some() {
                self.discard_draft(name, draft.id).expect("it exists");
            } else if is_overtaken || (!is_kept && draft.base != self.latest().version) {
                self.rebase(name);
            }
        }
        self.discard_scratch_drafts();
        let urgent = self.publication().map(|(_, name)| name.clone());
        // A publication may need a scratch draft to try an update again.
        let may_run =
            |draft: &str| urgent.as_ref().is_none_or(|name| draft == name) || super::is_scratch_draft(draft);
        let may_go = |it: &WaitingRun| may_run(&it.draft);
        if self.drafts.side.as_ref().is_some_and(|it| !may_run(&it.draft))
            && self.drafts.run_queue.iter().any(may_go)
        {
            self.pause_side_run();
        }
        if self.drafts.run_queue.iter().any(|it| may_go(it) && !self.is_running(&it.draft))
            && (self.has_had_its_turn() || self.input_awaited_beside().is_some())
        {
            self.pause_side_run();
        }
        while self.drafts.side.is_none()
            && let Some(next) = self.drafts.run_queue.iter().position(may_go)
        {
            match self.drafts.run_queue.remove(next) {
                WaitingRun { id, draft, changes, paused: None } => self.begin_draft_run(id, draft, changes),
                WaitingRun { paused, .. } => self.drafts.side = paused,
            }
        }
    }

    /// The batch without which the run in the side slot cannot go on, and that no node that is up has.
    pub fn input_awaited_beside(&self) -> Option<String> {
        self.run(Side).filter(|run| run.attempt.is_none())?;
        crate::coordinator::input_out_of_reach(self, Side)
    }

    /// Whether that run needs a batch of which no copy is left. A node that is taken for gone may only be paused.
    pub(crate) fn lacks_input_for_good(&self) -> bool {
        let is_lost = |id: &String| {
            self.input(Side, id).1.iter().any(|chunk| self.files.recorded()[&chunk.file].holders.is_empty())
        };
        self.input_of(Side).batches.iter().any(is_lost)
    }

    fn has_had_its_turn(&self) -> bool {
        let report = self.run(Side).filter(|run| run.attempt.is_some()).and_then(|run| self.report(run.id));
        report.is_some_and(|report| {
            let first = report.attempts.back().map_or(0, |attempt| attempt.from_round);
            let rounds = report.rounds.iter().rev().take_while(|round| round.round >= first);
            rounds.map(|round| round.micros).sum::<u64>() >= TURN_MICROS && !self.checkpointed(Side).fixpoint
        })
    }

    /// The draft's later runs stay behind the one that is paused, whose closure they will go on from.
    fn pause_side_run(&mut self) {
        self.end_attempt(Side, "another draft has its turn");
        let Some(side) = self.drafts.side.take() else { return };
        let later = Vec::from_iter(self.drafts.run_queue.extract_if(.., |it| it.draft == side.draft));
        let (id, draft, changes) = (side.run.id, side.draft.clone(), Some(side.changes));
        self.drafts.run_queue.push(WaitingRun { id, draft, changes, paused: Some(side) });
        self.drafts.run_queue.extend(later);
    }

    /// The runs of drafts that have begun.
    pub(crate) fn draft_runs(&self) -> impl DoubleEndedIterator<Item = &DraftRun> {
        self.drafts.run_queue.iter().flat_map(|it| &it.paused).chain(&self.drafts.side)
    }

    pub(crate) fn draft_runs_mut(&mut self) -> impl Iterator<Item = &mut DraftRun> {
        self.drafts.run_queue.iter_mut().flat_map(|it| &mut it.paused).chain(&mut self.drafts.side)
    }

    pub(super) fn forget_paused_work(&mut self, name: &str) {
        let own = self.drafts.run_queue.iter_mut().filter(|it| it.draft == name);
        for paused in Vec::from_iter(own.filter_map(|it| it.paused.take())) {
            self.drop_closure(paused.run.closure);
        }
    }

    pub(crate) fn cancel_draft(&mut self, name: &str, id: u64, at_ms: u64) -> Result<(), Refusal> {
        if self.listed_draft(name)?.id != id {
            return Err(Refusal::UnknownDraft(name.to_owned()));
        }
        let live =
            self.runs.main().run.as_ref().filter(|_| self.waiting_draft().is_some_and(|it| it.id == id));
        for run in live.map(|it| it.id).into_iter().chain(self.runs_of_draft(name)) {
            self.cancel_run(run, at_ms)?;
        }
        self.note_cancelled_draft(name, at_ms);
        Ok(())
    }

    pub(crate) fn cancel_waiting_run(&mut self, run: u64, at_ms: u64) {
        let waiting = self.drafts.run_queue.extract_if(.., |it| it.id == run).next();
        self.drop_closure(waiting.and_then(|it| it.paused?.run.closure));
        let report = self.report_of_mut(run).expect("a run that waits has a report");
        (report.state, report.ended_ms) = (RunState::Cancelled, Some(at_ms));
    }

    pub(super) fn end_runs_of(&mut self, name: &str) {
        self.forget_paused_work(name);
        self.drafts.run_queue.retain(|waiting| waiting.draft != name);
        if self.is_running(name) {
            self.end_run(Side, "the draft is gone", RunState::Cancelled, 0);
        }
    }
}

#[test]
fn a_paused_run_keeps_the_records_that_it_is_loading_from_being_sealed() {
    let (mut catalog, mut run) = (Catalog::default(), crate::Run::new(1));
    catalog.inputs.stage_batches().insert("old".into(), Arc::default());
    let changeset = crate::Changeset { batches: vec!["old".into()], ..Default::default() };
    run.loading = Some(crate::Loading { changeset, loaded: crate::Loaded::none_of(&[]) }.into());
    catalog.drafts.side = Some(DraftRun { run, draft: "night".into(), changes: 1, merges: Vec::new() });
    catalog.pause_side_run();
    assert!(catalog.drafts.side.is_none() && catalog.loads_old_batches());
}
