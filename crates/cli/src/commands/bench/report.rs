//! The benchmark's figures, as JSON and as tables.

use serde::Serialize;
use tessera_api::{Round, Run, Status};

use crate::table::table;
use crate::units::{count, size};

#[derive(Serialize)]
pub struct Report {
    triples: u64,
    seed: u64,
    nodes: usize,
    workers: usize,
    pub steps: Vec<Step>,
}

/// One publication, all of whose answers were right.
#[derive(Default, Serialize)]
pub struct Step {
    pub name: String,
    pub input_triples: u64,
    /// The whole closure afterwards, in canonical form.
    pub closure_triples: u64,
    /// From the first byte sent until the run was asked for.
    pub ingest_seconds: Option<f64>,
    /// From asking for the run until hearing that it has published.
    pub publish_seconds: f64,
    /// The two together.
    pub first_byte_seconds: Option<f64>,
    pub answers_checked: usize,
    pub check_seconds: f64,
    /// On all nodes: batches and kept versions, with their copies.
    pub stored_bytes: u64,
    pub run: Run,
}

impl Report {
    pub fn new(triples: u64, seed: u64, status: &Status) -> Self {
        let live = || status.nodes.iter().filter(|node| node.live);
        Self {
            triples,
            seed,
            nodes: live().count(),
            workers: live().map(|node| node.workers).sum(),
            steps: Vec::new(),
        }
    }

    pub fn summary(&self) -> String {
        let Self { seed, nodes, workers, steps, .. } = self;
        let times = ["", "input", "closure", "ingest", "TO PUBLISH", "from first byte", "rounds", "attempts"];
        let costs = [
            "",
            "shipped",
            "duplicates per new",
            "busiest/mean",
            "peak memory",
            "bytes per fact",
            "all disks",
        ];
        let answers: usize = steps.iter().map(|step| step.answers_checked).sum();
        [
            format!("{} triples, seed {seed}, on {nodes} nodes with {workers} workers", count(self.triples)),
            table(&times, steps.iter().map(Step::times)),
            table(&costs, steps.iter().map(Step::costs)),
            format!(
                "All {answers} answers were right. Memory is one process's; bytes per fact are of one copy."
            ),
        ]
        .join("\n\n")
    }
}

impl Step {
    pub fn headline(&self) -> String {
        let Self { name, answers_checked, .. } = self;
        let (publish, check) = (seconds(self.publish_seconds), seconds(self.check_seconds));
        format!("{name}: published in {publish}; {answers_checked} answers right, checked in {check}")
    }

    /// Where the time went, by phase and by round.
    pub fn breakdown(&self) -> String {
        let phases = self.run.phases.iter().map(|phase| vec![phase.phase.clone(), seconds(phase.seconds)]);
        let rounds = self.run.rounds.iter().map(|round| {
            vec![
                round.round.to_string(),
                seconds(round.seconds),
                count(round.derived),
                count(round.new),
                duplicates_per_new(std::slice::from_ref(round)),
                size(round.bytes_shipped),
            ]
        });
        let rounds = table(&["round", "time", "derived", "new", "duplicates per new", "shipped"], rounds);
        format!("{}\n\n{}\n\n{rounds}\n", self.name.to_uppercase(), table(&["phase", "time"], phases))
    }

    fn times(&self) -> Vec<String> {
        vec![
            self.name.clone(),
            count(self.input_triples),
            count(self.closure_triples),
            self.ingest_seconds.map_or("-".into(), seconds),
            seconds(self.publish_seconds),
            self.first_byte_seconds.map_or("-".into(), seconds),
            self.run.rounds.len().to_string(),
            self.run.attempts.len().to_string(),
        ]
    }

    fn costs(&self) -> Vec<String> {
        let Run { rounds, work_max_over_mean, peak_memory_bytes, closure_bytes, .. } = &self.run;
        vec![
            self.name.clone(),
            size(rounds.iter().map(|round| round.bytes_shipped).sum()),
            duplicates_per_new(rounds),
            format!("{work_max_over_mean:.2}"),
            size(*peak_memory_bytes),
            ratio(*closure_bytes, self.closure_triples),
            size(self.stored_bytes),
        ]
    }
}

fn duplicates_per_new(rounds: &[Round]) -> String {
    let duplicates = rounds.iter().map(|round| round.derived.saturating_sub(round.new)).sum();
    ratio(duplicates, rounds.iter().map(|round| round.new).sum())
}

fn ratio(above: u64, below: u64) -> String {
    if below == 0 { "-".into() } else { format!("{:.1}", above as f64 / below as f64) }
}

fn seconds(seconds: f64) -> String {
    format!("{seconds:.2} s")
}
