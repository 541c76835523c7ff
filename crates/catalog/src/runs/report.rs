//! What people are told about runs. No promise depends on it, and its size is bounded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Checkpoint, JobId, Refusal, Slot};

const REPORTS_MAX: usize = 64;
const ATTEMPTS_MAX: usize = 100;
const REQUESTS_MAX: usize = 100;
const ROUNDS_MAX: usize = 2_000;

/// The story of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// How it stands.
    pub state: RunState,
    /// The version that it published, or is to publish. For the run of a draft, its base.
    pub version: u64,
    /// Whether it computed its closure anew.
    pub rebuild: bool,
    /// Whether it did so from the batches alone, and not from the terms and quads of the version before.
    pub from_batches: bool,
    /// When it started, in Unix time.
    pub started_ms: u64,
    /// When it ended.
    pub ended_ms: Option<u64>,
    /// The rounds up to its checkpoint; of very many, the latest.
    pub rounds: Vector<Round>,
    /// Its attempts; of very many, the latest.
    pub attempts: Vector<AttemptReport>,
    /// Further statistics, as the JSON that came with the publication.
    pub details: String,
    /// What each rule did in the rounds up to its checkpoint.
    pub by_rule: BTreeMap<String, RuleCounts>,
    /// What it changed, as JSON, once that has been worked out. A string says why it cannot be.
    pub changes: Option<String>,
    /// How many contradictions of each rule its version has, noted with `changes`. A purge keeps these, which quote no term.
    pub contradictions: Option<BTreeMap<String, u64>>,
    /// If it is a purge, the numbers of the first requests that have asked for it.
    #[serde(default)]
    pub requests: Vec<u64>,
    /// The most memory of any one process, in any attempt up to its last checkpoint.
    #[serde(default)]
    pub peak_memory_bytes: u64,
}

/// How a run stands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunState {
    /// In progress.
    #[default]
    Running,
    /// A purge that has published, and waits for the nodes to erase.
    Erasing,
    /// Done.
    Published,
    /// Given up, for this reason.
    Failed(String),
    /// Stopped because it was about to fill the disks, as this says. Trying again would only do the same.
    Runaway(String),
    /// Stopped on request.
    Cancelled,
}

/// The statistics of one round, summed over all workers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// Its number within the run.
    pub round: u32,
    /// Triples loaded, concluded or rewritten, duplicates included.
    pub derived: u64,
    /// Those of them that were sent to their owners.
    pub shipped: u64,
    /// Triples that were not known before.
    pub new: u64,
    /// Triples retired because a reason for them was deleted.
    pub retired: u64,
    /// Bytes sent between workers.
    pub shipped_bytes: u64,
    /// How often all workers waited for one another.
    #[serde(default)]
    pub exchanges: u64,
    /// How long it took.
    pub micros: u64,
}

/// What one rule did, summed over all workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleCounts {
    /// Triples derived, duplicates included.
    pub derived: u64,
    /// Entries read, look-ups made and partial matches taken up.
    pub work: u64,
    /// Time spent joining.
    pub micros: u64,
}

/// The story of one attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttemptReport {
    /// The attempt.
    pub id: JobId,
    /// When it started, in Unix time.
    pub started_ms: u64,
    /// The first round that it had to do.
    pub from_round: u32,
    /// The last round that it is known to have reached.
    pub last_round: u32,
    /// Why it ended, once it has.
    pub ended_by: Option<String>,
}

impl AttemptReport {
    /// Whether it has ended with its closure whole.
    pub fn has_finished(&self) -> bool {
        self.ended_by.as_deref() == Some(crate::runs::attempts::FIXPOINT)
    }
}

impl Report {
    /// Whether it has published a version of its own. A run with nothing to do names the one that there is.
    pub fn has_made_version(&self) -> bool {
        self.state == RunState::Published && !self.attempts.is_empty()
    }

    pub(crate) fn add_attempt(&mut self, attempt: AttemptReport) {
        self.rounds.retain(|round| round.round < attempt.from_round);
        if attempt.from_round == 0 {
            self.by_rule.clear();
        }
        self.attempts.push_back(attempt);
        if self.attempts.len() > ATTEMPTS_MAX {
            self.attempts.pop_front();
        }
    }

    pub(crate) fn add_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.peak_memory_bytes = self.peak_memory_bytes.max(checkpoint.peak_memory_bytes);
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
    /// Takes out of the reports of runs that have ended all that may quote a term.
    pub(crate) fn erase_reports(&mut self) {
        let has_ended = |report: &Report| report.state != RunState::Running;
        let erased = |report: &Report| {
            let mut report = Report { details: String::new(), changes: None, ..report.clone() };
            let ends = report.attempts.iter_mut().filter_map(|attempt| attempt.ended_by.as_mut());
            ends.filter(|reason| *reason != crate::runs::attempts::FIXPOINT)
                .for_each(|reason| *reason = crate::inputs::quotes::ERASED.to_owned());
            if let RunState::Failed(reason) | RunState::Runaway(reason) = &mut report.state {
                *reason = crate::inputs::quotes::ERASED.to_owned();
            }
            Arc::new(report)
        };
        for name in self.runs.datasets.clone().keys() {
            self.dataset_mut(name).last_run.take_if(|(_, report)| has_ended(report));
            crate::inputs::quotes::ERASED.clone_into(&mut self.dataset_mut(name).error);
        }
        let reports = self.runs.reports.iter();
        self.runs.reports =
            reports.map(|(run, it)| (*run, if has_ended(it) { erased(it) } else { it.clone() })).collect();
    }

    /// The recent purge that has been accepted for a `request`. A try whose answer was lost must not lead to a second one.
    pub(crate) fn purge_asked_by(&self, request: u64) -> Option<u64> {
        self.runs.reports.iter().find(|(_, report)| report.requests.contains(&request)).map(|(run, _)| *run)
    }

    pub(crate) fn note_purge_request(&mut self, run: u64, request: Option<u64>) {
        if let Some(report) = self.runs.reports.get_mut(&run).filter(|it| it.requests.len() < REQUESTS_MAX) {
            Arc::make_mut(report).requests.extend(request);
        }
    }

    /// The attempts of recent runs that ended without a version. No reader has known of their files.
    pub fn abandoned_attempts(&self) -> BTreeSet<JobId> {
        let is_abandoned =
            |state: &RunState| !matches!(state, RunState::Running | RunState::Erasing | RunState::Published);
        let reports =
            self.all_reports().map(|(_, report)| report).filter(|report| is_abandoned(&report.state));
        reports.flat_map(|report| &report.attempts).map(|attempt| attempt.id).collect()
    }

    /// The report of a recent run, live or of a draft or dataset.
    pub fn report(&self, run: u64) -> Option<&Arc<Report>> {
        self.runs.reports.get(&run).or_else(|| Some(self.other_reports().find(|(id, _)| **id == run)?.1))
    }

    /// Those reports by their runs: first the live ones, from the latest back.
    pub fn all_reports(&self) -> impl Iterator<Item = (&u64, &Arc<Report>)> {
        self.runs.reports.iter().rev().chain(self.other_reports())
    }

    fn other_reports(&self) -> impl Iterator<Item = (&u64, &Arc<Report>)> {
        let of_datasets =
            self.runs.datasets.values().flat_map(|it| &it.last_run).map(|(run, report)| (run, report));
        of_datasets.chain(self.drafts.open().values().flat_map(|draft| &draft.reports))
    }

    /// The name of the dataset whose last run this is.
    pub fn dataset_of_run(&self, run: u64) -> Option<&String> {
        Some(
            self.runs
                .datasets
                .iter()
                .find(|(_, it)| it.last_run.as_ref().is_some_and(|last| last.0 == run))?
                .0,
        )
    }

    pub(crate) fn new_run_id(&mut self) -> u64 {
        self.runs.last_run =
            self.runs.last_run.max(self.runs.reports.get_max().map_or(0, |(last, _)| *last)) + 1;
        self.runs.last_run
    }

    /// Opens the report of a new live run, and returns the run's number.
    pub(crate) fn add_report(&mut self, report: Report) -> u64 {
        let run = self.new_run_id();
        self.runs.reports.insert(run, Arc::new(report));
        let is_open = |report: &Report| matches!(report.state, RunState::Running | RunState::Erasing);
        let old = self.runs.reports.iter().rev().skip(REPORTS_MAX);
        for run in Vec::from_iter(old.filter(|(_, report)| !is_open(report)).map(|(run, _)| *run)) {
            self.runs.reports.remove(&run);
        }
        run
    }

    /// Records a run that has nothing to do. Several in a row are one, so that they displace no other reports.
    pub(crate) fn add_idle_report(&mut self, at_ms: u64) -> u64 {
        let version = self.latest().version;
        let is_idle =
            |it: &Report| it.state == RunState::Published && !it.has_made_version() && it.changes.is_none();
        match self.runs.reports.get_max() {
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

    /// The report of the run in progress.
    pub(crate) fn report_mut(&mut self, slot: Slot) -> &mut Report {
        self.report_of_mut(self.run(slot).expect("a run is in progress").id).expect("every run has a report")
    }

    pub(crate) fn report_of_mut(&mut self, run: u64) -> Option<&mut Report> {
        let report = match self.draft_of_run(run).map(|(name, _)| name.clone()) {
            Some(name) => self.draft_mut(&name).reports.get_mut(&run),
            None if let Some(name) = self.dataset_of_run(run).cloned() => {
                self.dataset_mut(&name).last_run.as_mut().map(|(_, report)| report)
            }
            None => self.runs.reports.get_mut(&run),
        };
        report.map(Arc::make_mut)
    }

    pub(crate) fn note_changes(
        &mut self,
        run: u64,
        changes: &str,
        contradictions: &BTreeMap<String, u64>,
    ) -> Result<(), Refusal> {
        let purged = self.inputs.last_purge().version;
        let report = self.report_of_mut(run).ok_or(Refusal::UnknownRun(run))?;
        if report.version < purged {
            return Err(Refusal::VersionDropped(report.version));
        }
        report.changes = Some(changes.to_owned());
        report.contradictions = Some(contradictions.clone());
        Ok(())
    }

    /// Notes that an attempt of a recent run got as far as `round`.
    pub(crate) fn note_round(&mut self, attempt: JobId, round: u32) {
        let place = |report: &Report| report.attempts.iter().position(|it| it.id == attempt);
        let found = self.all_reports().find_map(|(run, it)| Some((*run, place(it)?)));
        if let Some((run, at)) = found {
            let report = &mut self.report_of_mut(run).expect("it was just found").attempts[at];
            report.last_round = report.last_round.max(round);
        }
    }
}
