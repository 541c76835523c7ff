//! Gathers what rounds cost the members of an attempt, for the run's report and to tell how quick each is.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tessera_api::{Load, Loading, Phase};
use tessera_catalog::coordinator::Straggler;
use tessera_catalog::policy::Effort;
use tessera_catalog::{Catalog, Checkpoint, Command, Loaded, NodeId, Round, RuleCounts, RunCommand, Slot};
use tessera_engine::{RuleStatistics, Statistics};
use tessera_rules::RuleSet;

use super::stragglers::Stragglers;
use crate::calls::{Costs, Derived, Names};

pub struct AttemptStatistics {
    slot: Slot,
    /// A member that has been much slower than the others, and by how much.
    pub straggler: Option<Straggler>,
    /// What each member has derived most, in the rounds that have not ended too.
    pub derived: BTreeMap<NodeId, Derived>,
    pub names: Names,
    pub efforts: BTreeMap<NodeId, Effort>,
    started: Instant,
    /// If an earlier leader has recorded checkpoints of the attempt: the last round of those, and how many members will report it
    /// with their costs so far.
    inherited: Option<(u32, usize)>,
    /// The names of the rules, as the engine numbers them. The last is for all that are being removed.
    rules: Vec<String>,
    waiting: BTreeMap<u32, BTreeMap<NodeId, Costs>>,
    /// The first round that has no checkpoint of an earlier leader or attempt.
    first_round: u32,
    /// The last checkpoint that was filled in, which may have to be proposed again.
    last: Option<Checkpoint>,
    /// The work of each member's workers.
    work: BTreeMap<NodeId, Vec<u64>>,
    stragglers: Stragglers,
    phase_seconds: Vec<(&'static str, f64)>,
    written_bytes: u64,
    peak_memory_bytes: u64,
}

impl AttemptStatistics {
    pub fn new(catalog: &Catalog, slot: Slot) -> Self {
        let closure = catalog.run(slot).and_then(|run| run.closure.as_ref());
        let rules = closure.and_then(|it| RuleSet::parse(&it.rules).ok()).unwrap_or_default();
        let inherited = catalog.attempt(slot).filter(|attempt| attempt.checkpoints > 0);
        Self {
            slot,
            inherited: inherited.map(|attempt| (catalog.next_round(slot) - 1, attempt.members.len())),
            straggler: None,
            derived: BTreeMap::new(),
            names: Names::new(),
            efforts: BTreeMap::new(),
            started: Instant::now(),
            rules: (0..=rules.position_of_data() + 1).map(|rule| rules.name(rule).to_owned()).collect(),
            waiting: BTreeMap::new(),
            first_round: catalog.next_round(slot),
            last: None,
            work: BTreeMap::new(),
            stragglers: Stragglers::default(),
            phase_seconds: Vec::new(),
            written_bytes: 0,
            peak_memory_bytes: 0,
        }
    }

    pub fn add(&mut self, round: u32, member: NodeId, costs: Costs) {
        let reports = self.waiting.entry(round).or_default();
        reports.insert(member, costs);
        if self.inherited.take_if(|inherited| *inherited == (round, reports.len())).is_some() {
            let reports = std::mem::take(reports);
            self.account(&reports);
            let spent = Duration::from_secs_f64(self.spent_seconds());
            self.started = self.started.checked_sub(spent).unwrap_or(self.started);
        }
    }

    /// Gives a command what it carries for the run's report.
    pub fn complete(&mut self, command: &mut Command, catalog: &Catalog) {
        match command {
            Command::Runs(RunCommand::Checkpoint { checkpoint, .. }) => self.fill_in(checkpoint),
            Command::Runs(RunCommand::Publish { details, .. }) => *details = self.details(catalog, None),
            Command::InTurn(commands) => {
                let (mut ahead, Some((first, rest))) = (catalog.clone(), commands.split_first_mut()) else {
                    return;
                };
                self.complete(first, catalog);
                _ = ahead.apply(first);
                rest.iter_mut().for_each(|command| self.complete(command, &ahead));
            }
            _ => {}
        }
    }

    /// Gives a checkpoint the statistics of the rounds since the one before.
    fn fill_in(&mut self, checkpoint: &mut Checkpoint) {
        if let Some(last) = self.last.as_ref().filter(|last| last.round == checkpoint.round) {
            (checkpoint.rounds, checkpoint.by_rule) = (last.rounds.clone(), last.by_rule.clone());
            checkpoint.peak_memory_bytes = last.peak_memory_bytes;
            return;
        }
        for round in self.last.as_ref().map_or(self.first_round, |last| last.round + 1)..=checkpoint.round {
            self.add_round(round, checkpoint);
        }
        checkpoint.peak_memory_bytes = self.peak_memory_bytes;
        (self.last, self.straggler) = (Some(checkpoint.clone()), self.stragglers.worst());
    }

    fn add_round(&mut self, round: u32, checkpoint: &mut Checkpoint) {
        let reports = self.waiting.remove(&round).expect("the round has been reported");
        let statistics = self.account(&reports);
        let Statistics {
            derived,
            rewritten,
            shipped,
            new,
            retired,
            bytes_shipped: shipped_bytes,
            exchanges,
            seconds,
            ..
        } = statistics;
        let (derived, micros) = (derived + rewritten, (seconds * 1e6) as u64);
        checkpoint.rounds.push(Round {
            round,
            derived,
            shipped,
            new,
            retired,
            shipped_bytes,
            exchanges,
            micros,
        });
        let counts = |(rule, RuleStatistics { derived, work, seconds }): (&str, _)| {
            (rule.to_owned(), RuleCounts { derived, work, micros: (seconds * 1e6) as u64 })
        };
        checkpoint
            .by_rule
            .extend(statistics.by_rule(|rule| &self.rules[rule.min(self.rules.len() - 1)]).map(counts));
    }

    /// The parts of the run's report that the catalog does not keep, as JSON.
    pub fn details(&self, catalog: &Catalog, loaded: Option<Loaded>) -> String {
        let rest = (self.started.elapsed().as_secs_f64() - self.spent_seconds()).max(0.0);
        let phases = self.phase_seconds.iter().copied().chain([("finish", rest)]);
        let load =
            Vec::from_iter(self.work.iter().map(|(node, work)| Load { node: node.0, work: work.clone() }));
        let closure = catalog.run(self.slot).into_iter().flat_map(|run| &run.closure);
        let files = closure.flat_map(|closure| closure.partitions.iter().flatten());
        let details = tessera_api::Run {
            work_max_over_mean: Load::max_over_mean(&load),
            load,
            loading: loaded.map(|it| Loading { loaded_triples: it.triples, triples: it.all_triples }),
            phases: phases.map(|(phase, seconds)| Phase { phase: phase.to_owned(), seconds }).collect(),
            peak_memory_bytes: self.peak_memory_bytes,
            written_bytes: self.written_bytes,
            closure_bytes: files.map(|id| catalog.files.recorded()[id].bytes).sum(),
            ..tessera_api::Run::default()
        };
        serde_json::to_string(&details).expect("a report is JSON")
    }

    /// Takes in what a round cost, and returns its statistics.
    fn account(&mut self, reports: &BTreeMap<NodeId, Costs>) -> Statistics {
        let mut statistics = Statistics::default();
        for (member, costs) in reports {
            statistics.add(&costs.statistics);
            self.written_bytes += costs.written_bytes;
            self.peak_memory_bytes = self.peak_memory_bytes.max(costs.peak_memory_bytes);
            let work = self.work.entry(*member).or_insert_with(|| vec![0; costs.work.len()]);
            work.iter_mut().zip(&costs.work).for_each(|(sum, more)| *sum += more);
            let (effort, workers) =
                (self.efforts.entry(*member).or_default(), costs.busy_seconds.len() as f64);
            effort.work += costs.work.iter().sum::<u64>() as f64 / workers;
            effort.busy_seconds += costs.busy_seconds.iter().sum::<f64>() / workers;
        }
        self.stragglers.add_round(reports);
        let (part, is_first) = (1.0 / reports.len() as f64, self.phase_seconds.is_empty());
        for costs in reports.values() {
            self.spend("start", if is_first { costs.start_seconds * part } else { 0.0 });
            for (phase, seconds) in costs.statistics.phases.named() {
                self.spend(phase, seconds * part);
            }
            self.spend("await checkpoints", costs.held_seconds * part);
        }
        statistics.seconds = reports.values().map(|costs| costs.statistics.seconds * part).sum();
        statistics
    }

    fn spent_seconds(&self) -> f64 {
        self.phase_seconds.iter().map(|(_, seconds)| seconds).sum()
    }

    fn spend(&mut self, phase: &'static str, seconds: f64) {
        match self.phase_seconds.iter_mut().find(|(known, _)| *known == phase) {
            Some((_, sum)) => *sum += seconds,
            None => self.phase_seconds.push((phase, seconds)),
        }
    }
}

#[test]
fn only_a_member_that_is_slow_in_itself_is_a_straggler() {
    // Seconds of three rounds that are saved side by side: for (member, worker), and for saving (from, to). Member 2 is the odd one.
    type Seconds = fn(u32, u32) -> f64;
    let quick: Seconds = |_, _| 1.0;
    let cases: [(&str, Seconds, Seconds, bool); 7] = [
        ("slow cores", |member, _| if member == 2 { 20.0 } else { 1.0 }, quick, true),
        ("a slow disk", quick, |_, to| if to == 2 { 20.0 } else { 1.0 }, true),
        ("a slow link", quick, |from, to| if (from == 2) != (to == 2) { 20.0 } else { 1.0 }, true),
        (
            "one busy worker",
            |member, worker| if (member, worker) == (2, 0) { 20.0 } else { 1.0 },
            quick,
            false,
        ),
        ("a long round", |member, _| if member == 2 { 190.0 } else { 100.0 }, quick, false),
        ("not worth a new start", |member, _| if member == 2 { 8.0 } else { 1.0 }, quick, false),
        ("one short stall", quick, |_, to| if to == 2 { 8.0 } else { 1.0 }, false),
    ];
    for (case, busy, saving, is_straggler) in cases {
        let mut statistics = AttemptStatistics::new(&Catalog::default(), Slot::Live);
        for (round, member) in (0..9).map(|it| (it / 3, it % 3)) {
            let busy_seconds = (0..4).map(|worker| busy(member, worker) / 3.0).collect();
            let save_seconds = (0..3).map(|to| (NodeId(to), saving(member, to))).collect();
            statistics.add(round, NodeId(member), Costs { busy_seconds, save_seconds, ..Costs::default() });
        }
        statistics.fill_in(&mut Checkpoint { round: 2, ..Checkpoint::default() });
        assert_eq!(
            statistics.straggler.map(|it| (it.node, it.cost.as_secs_f64().round(), it.saves_slowly)),
            is_straggler.then_some((NodeId(2), 19.0, case != "slow cores")),
            "{case}"
        );
    }
}

#[test]
fn a_member_that_was_given_more_work_is_no_straggler() {
    let mut statistics = AttemptStatistics::new(&Catalog::default(), Slot::Live);
    for (round, (member, seconds)) in
        (0..3).flat_map(|round| [(0, 10), (1, 10), (2, 80)].map(|it| (round, it)))
    {
        let costs =
            Costs { busy_seconds: vec![seconds as f64], work: vec![seconds << 20], ..Costs::default() };
        statistics.add(round, NodeId(member), costs);
    }
    statistics.fill_in(&mut Checkpoint { round: 2, ..Checkpoint::default() });
    assert!(statistics.straggler.is_none());
}

#[test]
fn a_stall_that_is_over_makes_no_straggler() {
    // (case, the seconds of the odd member's rounds, where the others take 1)
    let far_apart = [&[400.0], &[1.0; 200][..], &[400.0]].concat();
    let cases = [
        ("once", &[1.0, 60.0][..], false),
        ("far apart", &far_apart, false),
        ("again", &[60.0, 1.0, 60.0], true),
    ];
    for (case, rounds, is_straggler) in cases {
        let mut statistics = AttemptStatistics::new(&Catalog::default(), Slot::Live);
        for (round, odd) in (0..).zip(rounds) {
            for (member, seconds) in (0..).zip([1.0, 1.0, *odd]) {
                statistics.add(
                    round,
                    NodeId(member),
                    Costs { busy_seconds: vec![seconds], ..Costs::default() },
                );
            }
        }
        statistics.fill_in(&mut Checkpoint { round: rounds.len() as u32 - 1, ..Checkpoint::default() });
        assert_eq!(statistics.straggler.is_some(), is_straggler, "{case}");
    }
}

#[test]
fn a_save_that_overlaps_no_other_counts_in_full() {
    let mut statistics = AttemptStatistics::new(&Catalog::default(), Slot::Live);
    for (round, member) in (0..48).map(|it| (it / 3, it % 3)) {
        let homes = (0..3).filter(|_| round % 2 == 1);
        let save_seconds = homes.map(|to| (NodeId(to), if to == 2 { 1.5 } else { 0.0 })).collect();
        statistics.add(round, NodeId(member), Costs { save_seconds, ..Costs::default() });
    }
    statistics.fill_in(&mut Checkpoint { round: 15, ..Checkpoint::default() });
    let verdict = statistics.straggler.map(|it| (it.node, it.cost));
    assert_eq!(verdict, Some((NodeId(2), Duration::from_secs(12))));
}
