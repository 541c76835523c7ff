use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::fourth::{Catalog, Checkpoint, JobId, Refusal, Slot};

const REPORTS_MAX: usize = 64;
const ATTEMPTS_MAX: usize = 100;
const ROUNDS_MAX: usize = 2_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub state: RunState,
    pub version: u64,
    pub rebuild: bool,
    pub from_batches: bool,
    pub started_ms: u64,
    pub ended_ms: Option<u64>,
    pub rounds: Vector<Round>,
    pub attempts: Vector<AttemptReport>,
    pub details: String,
    pub by_rule: BTreeMap<String, RuleCounts>,
    pub changes: Option<String>,
    pub contradictions: Option<BTreeMap<String, u64>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunState {
    #[default]
    Running,
    Erasing,
    Published,
    Failed(String),
    Runaway(String),
    Cancelled,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    pub round: u32,
    pub derived: u64,
    pub shipped: u64,
    pub new: u64,
    pub retired: u64,
    pub shipped_bytes: u64,
    pub micros: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleCounts {
    pub derived: u64,
    pub work: u64,
    pub micros: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptReport {
    pub id: JobId,
    pub started_ms: u64,
    pub from_round: u32,
    pub last_round: u32,
    pub ended_by: Option<String>,
}

impl Report {
    pub fn has_made_version(&self) -> bool {
        self.state == RunState::Published && !self.attempts.is_empty()
    }

    pub fn add_attempt(&mut self, attempt: AttemptReport) {
        self.rounds.retain(|round| round.round < attempt.from_round);
        if attempt.from_round == 0 {
            self.by_rule.clear();
        }
        self.attempts.push_back(attempt);
        if self.attempts.len() > ATTEMPTS_MAX {
            self.attempts.pop_front();
        }
    }

    pub fn add_checkpoint(&mut self, checkpoint: &Checkpoint) {
        for (rule, more) in &checkpoint.by_rule {
            let sums = self.by_rule.entry(rule.clone()).or_default();
            sums.derived += more.derived;
            sums.work += more.work;
            sums.micros += more.micros;
        }
        self.rounds.extend(checkpoint.rounds.iter().cloned());
        while self.rounds.len() > ROUNDS_MAX {
            self.rounds.pop_front();
        }
    }
}

impl Catalog {
    pub fn report(&self, run: u64) -> Option<&Arc<Report>> {
        self.reports.get(&run).or_else(|| Some(self.other_reports().find(|(id, _)| **id == run)?.1))
    }

    pub fn all_reports(&self) -> impl Iterator<Item = (&u64, &Arc<Report>)> {
        self.reports.iter().rev().chain(self.other_reports())
    }

    fn other_reports(&self) -> impl Iterator<Item = (&u64, &Arc<Report>)> {
        let of_datasets =
            self.datasets.values().flat_map(|it| &it.last_run).map(|(run, report)| (run, report));
        of_datasets.chain(self.drafts.values().flat_map(|draft| &draft.reports))
    }

    pub fn dataset_of_run(&self, run: u64) -> Option<&String> {
        Some(self.datasets.iter().find(|(_, it)| it.last_run.as_ref().is_some_and(|last| last.0 == run))?.0)
    }

    pub fn new_run_id(&mut self) -> u64 {
        self.last_run = self.last_run.max(self.reports.get_max().map_or(0, |(last, _)| *last)) + 1;
        self.last_run
    }

    pub fn add_report(&mut self, report: Report) -> u64 {
        let run = self.new_run_id();
        self.reports.insert(run, Arc::new(report));
        let is_open = |report: &Report| matches!(report.state, RunState::Running | RunState::Erasing);
        let old = self.reports.iter().rev().skip(REPORTS_MAX);
        for run in Vec::from_iter(old.filter(|(_, report)| !is_open(report)).map(|(run, _)| *run)) {
            self.reports.remove(&run);
        }
        run
    }

    pub fn add_idle_report(&mut self, at_ms: u64) -> u64 {
        let version = self.latest().version;
        let is_idle =
            |it: &Report| it.state == RunState::Published && !it.has_made_version() && it.changes.is_none();
        match self.reports.get_max() {
            Some((run, last)) if is_idle(last) => *run,
            _ => self.add_report(Report {
                state: RunState::Published,
                version,
                started_ms: at_ms,
                ended_ms: Some(at_ms),
                ..Report::default()
            }),
        }
    }

    pub fn report_mut(&mut self, slot: Slot) -> &mut Report {
        self.report_of_mut(self.run(slot).expect("a run is in progress").id).expect("every run has a report")
    }

    pub fn report_of_mut(&mut self, run: u64) -> Option<&mut Report> {
        let report = match self.draft_of_run(run).map(|(name, _)| name.clone()) {
            Some(name) => self.draft_mut(&name).reports.get_mut(&run),
            None if let Some(name) = self.dataset_of_run(run).cloned() => {
                self.dataset_mut(&name).last_run.as_mut().map(|(_, report)| report)
            }
            None => self.reports.get_mut(&run),
        };
        report.map(Arc::make_mut)
    }

    pub fn note_changes(
        &mut self,
        run: u64,
        changes: &str,
        contradictions: &BTreeMap<String, u64>,
    ) -> Result<(), Refusal> {
        let purged = self.last_purge.version;
        let report = self.report_of_mut(run).ok_or(Refusal::UnknownRun(run))?;
        if report.version < purged {
            return Err(Refusal::VersionDropped(report.version));
        }
        report.changes = Some(changes.to_owned());
        report.contradictions = Some(contradictions.clone());
        Ok(())
    }

    pub fn note_round(&mut self, attempt: JobId, round: u32) {
        let place = |report: &Report| report.attempts.iter().position(|it| it.id == attempt);
        let found = self.all_reports().find_map(|(run, it)| Some((*run, place(it)?)));
        if let Some((run, at)) = found {
            let report = &mut self.report_of_mut(run).expect("it was just found").attempts[at];
            report.last_round = report.last_round.max(round);
        }
    }
}
