use super::*;

const REPORTS_MAX: usize = 64;
const ATTEMPTS_MAX: usize = 100;
const ROUNDS_MAX: usize = 2_000;
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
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

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunState {
    #[default]
    Running,
    Erasing,
    Published,
    Failed(String),
    Runaway(String),
    Cancelled,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    pub round: u32,
    pub derived: u64,
    pub shipped: u64,
    pub new: u64,
    pub retired: u64,
    pub shipped_bytes: u64,
    pub micros: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleCounts {
    pub derived: u64,
    pub work: u64,
    pub micros: u64,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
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
    pub fn add_report(&mut self, report: Report) -> u64 {
        let run = self.reports.get_max().map_or(1, |(last, _)| last + 1);
        self.reports.insert(run, Arc::new(report));
        let is_open = |report: &Report| matches!(report.state, RunState::Running | RunState::Erasing);
        let old = self.reports.range(..=run.saturating_sub(REPORTS_MAX as u64));
        for run in Vec::from_iter(old.filter(|(_, report)| !is_open(report)).map(|(run, _)| *run)) {
            self.reports.remove(&run);
        }
        run
    }

    pub fn add_idle_report(&mut self, at_ms: u64) -> u64 {
        let version = self.latest().version;
        match self.reports.get_max() {
            Some((run, last)) if last.state == RunState::Published && !last.has_made_version() => *run,
            _ => self.add_report(Report {
                state: RunState::Published,
                version,
                started_ms: at_ms,
                ended_ms: Some(at_ms),
                ..Report::default()
            }),
        }
    }

    pub fn report_mut(&mut self) -> &mut Report {
        let run = self.run.as_ref().expect("a run is in progress").id;
        Arc::make_mut(&mut self.reports[&run])
    }

    pub fn note_changes(
        &mut self,
        run: u64,
        changes: &str,
        contradictions: &BTreeMap<String, u64>,
    ) -> Result<(), Refused> {
        let report = self.reports.get_mut(&run).ok_or(Refused)?;
        if report.version < self.last_purge.version {
            return Err(Refused);
        }
        let report = Arc::make_mut(report);
        report.changes = Some(changes.to_owned());
        report.contradictions = Some(contradictions.clone());
        Ok(())
    }

    pub fn note_round(&mut self, attempt: JobId, round: u32) {
        let place = |report: &Report| report.attempts.iter().position(|it| it.id == attempt);
        if let Some((run, at)) = self.reports.iter().rev().find_map(|(run, it)| Some((*run, place(it)?))) {
            let report = &mut Arc::make_mut(&mut self.reports[&run]).attempts[at];
            report.last_round = report.last_round.max(round);
        }
    }
}
