//! Gathers members' reports into checkpoints and figures. Does no I/O and reads no clock.
//!
//! Invariant: a round becomes a checkpoint only when every member has saved it and all rounds before it,
//! and all agree on its header. Reports may come twice, and in any order.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_api::{Load, Phase};
use tessera_catalog::{Checkpoint, NodeId, Round};
use tessera_engine::Figures;

use crate::run::calls::Saved;

/// A member is a straggler once it has taken this many times as long as the typical one ...
const STRAGGLER_RATIO: f64 = 4.0;
/// ... and that has cost more than starting another attempt would.
const STRAGGLER_SECONDS: f64 = 10.0;

#[derive(Default)]
pub struct Tally {
    members: usize,
    /// The names of the rules, as the engine numbers them.
    rules: Vec<String>,
    next_round: u32,
    checkpoints: u32,
    waiting: BTreeMap<u32, BTreeMap<NodeId, Saved>>,
    lines: u64,
    /// The work of each member's workers.
    work: BTreeMap<NodeId, Vec<u64>>,
    /// For each member the sum, over rounds, of the time of its slowest part: workers, or disk and network.
    member_seconds: BTreeMap<NodeId, f64>,
    phase_seconds: Vec<(&'static str, f64)>,
    written_bytes: u64,
    peak_memory_bytes: u64,
}

impl Tally {
    pub fn new(members: usize, first_round: u32, rules: Vec<String>) -> Self {
        Self { members, rules, next_round: first_round, ..Self::default() }
    }

    /// Returns whether the report's round is now complete.
    pub fn add(&mut self, saved: Saved) -> bool {
        if saved.round < self.next_round {
            return false;
        }
        let reports = self.waiting.entry(saved.round).or_default();
        reports.insert(saved.member, saved);
        reports.len() == self.members
    }

    /// The next checkpoint, if all have saved its round. An error means a bug.
    pub fn next_checkpoint(&mut self) -> Result<Option<Checkpoint>, String> {
        let round = self.next_round;
        if self.waiting.get(&round).is_none_or(|reports| reports.len() < self.members) {
            return Ok(None);
        }
        let reports = Vec::from_iter(self.waiting.remove(&round).into_iter().flat_map(BTreeMap::into_values));
        let state = reports[0].state.clone();
        if reports.iter().any(|report| report.state != state) {
            return Err(format!("the members disagree about round {round}"));
        }
        self.lines = reports.iter().map(|report| report.lines).sum();
        let figures = self.account(&reports);
        let Figures { derived, shipped, new, bytes_shipped: shipped_bytes, .. } = figures;
        let by_rule = self.rules.iter().cloned().zip(figures.derived_by_rule);
        let checkpoint = Checkpoint {
            number: self.checkpoints,
            round,
            feeds_taken: state.feeds_taken,
            fixpoint: state.header.fixpoint,
            header: postcard::to_stdvec(&state.header).expect("a vector takes any header"),
            changes: reports.into_iter().flat_map(|report| report.changes).collect(),
            rounds: vec![Round {
                round,
                derived,
                shipped,
                new,
                shipped_bytes,
                micros: (figures.seconds * 1e6) as u64,
            }],
            derived_by_rule: by_rule.filter(|(_, derived)| *derived > 0).collect(),
        };
        (self.next_round, self.checkpoints) = (round + 1, self.checkpoints + 1);
        Ok(Some(checkpoint))
    }

    /// The lines of the canonical form, if the last checkpoint is a fixpoint.
    pub fn lines(&self) -> u64 {
        self.lines
    }

    /// A member that has been much slower than the others.
    pub fn straggler(&self) -> Option<NodeId> {
        let typical = median(self.member_seconds.values().copied().collect());
        let (member, seconds) = self.member_seconds.iter().max_by(|a, b| a.1.total_cmp(b.1))?;
        (*seconds > STRAGGLER_RATIO * typical && *seconds > typical + STRAGGLER_SECONDS).then_some(*member)
    }

    /// The parts of a run's report that the catalog does not keep, for an attempt of this `age`.
    pub fn details(&self, age: Duration) -> tessera_api::Run {
        let rest = age.as_secs_f64() - self.phase_seconds.iter().map(|(_, seconds)| seconds).sum::<f64>();
        let phases = self.phase_seconds.iter().copied().chain([("finish", rest.max(0.0))]);
        let load =
            Vec::from_iter(self.work.iter().map(|(node, work)| Load { node: node.0, work: work.clone() }));
        tessera_api::Run {
            work_max_over_mean: Load::max_over_mean(&load),
            load,
            phases: phases.map(|(phase, seconds)| Phase { phase: phase.to_owned(), seconds }).collect(),
            peak_memory_bytes: self.peak_memory_bytes,
            written_bytes: self.written_bytes,
            ..tessera_api::Run::default()
        }
    }

    /// Takes in what a round cost, and returns its figures.
    fn account(&mut self, reports: &[Saved]) -> Figures {
        let (mut figures, mut saves) = (Figures::default(), BTreeMap::<NodeId, Vec<f64>>::new());
        for Saved { member, costs, .. } in reports {
            figures.add(&costs.figures);
            self.written_bytes += costs.written_bytes;
            self.peak_memory_bytes = self.peak_memory_bytes.max(costs.peak_memory_bytes);
            let work = self.work.entry(*member).or_insert_with(|| vec![0; costs.work.len()]);
            work.iter_mut().zip(&costs.work).for_each(|(sum, more)| *sum += more);
            costs
                .save_seconds
                .iter()
                .for_each(|(home, seconds)| saves.entry(*home).or_default().push(*seconds));
        }
        for Saved { member, costs, .. } in reports {
            // The median, since one slow sender makes every home look slow to itself.
            let saving = median(saves.remove(member).unwrap_or_default());
            // The median, since a slow machine slows all of its workers, and skewed data mostly one.
            *self.member_seconds.entry(*member).or_default() +=
                median(costs.busy_seconds.clone()).max(saving);
        }
        let part = 1.0 / reports.len() as f64;
        for Saved { costs, .. } in reports {
            self.spend("start", if self.checkpoints == 0 { costs.start_seconds * part } else { 0.0 });
            for (phase, seconds) in costs.figures.phases.named() {
                self.spend(phase, seconds * part);
            }
            self.spend("await checkpoints", costs.held_seconds * part);
        }
        figures.seconds = reports.iter().map(|report| report.costs.figures.seconds * part).sum();
        figures
    }

    fn spend(&mut self, phase: &'static str, seconds: f64) {
        match self.phase_seconds.iter_mut().find(|(known, _)| *known == phase) {
            Some((_, sum)) => *sum += seconds,
            None => self.phase_seconds.push((phase, seconds)),
        }
    }
}

/// The lower median, or 0 of nothing.
fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}

#[cfg(test)]
mod tests {
    use tessera_catalog::JobId;
    use tessera_engine::Header;

    use super::*;
    use crate::run::calls::{Costs, RoundState};

    fn saved(member: u32, round: u32, costs: Costs) -> Saved {
        let state = RoundState { header: Header::empty(1), feeds_taken: 1 };
        Saved {
            attempt: JobId(0),
            member: NodeId(member),
            round,
            state,
            changes: Vec::new(),
            lines: 5,
            costs,
        }
    }

    #[test]
    fn rounds_become_checkpoints_whole_once_and_in_order() {
        // (member, round, the rounds that become checkpoints)
        let reports: [(_, _, &[u32]); 7] =
            [(0, 8, &[]), (1, 8, &[]), (0, 7, &[]), (0, 7, &[]), (1, 7, &[7, 8]), (0, 8, &[]), (1, 8, &[])];
        let mut tally = Tally::new(2, 7, Vec::new());
        for (member, round, expected) in reports {
            tally.add(saved(member, round, Costs::default()));
            let rounds = std::iter::from_fn(|| tally.next_checkpoint().unwrap()).map(|it| it.round);
            assert_eq!(rounds.collect::<Vec<_>>(), expected, "round {round} of member {member}");
        }
        assert_eq!(tally.lines(), 10);
    }

    #[test]
    fn members_that_disagree_make_no_checkpoint() {
        let (mut tally, mut odd) = (Tally::new(2, 0, Vec::new()), saved(1, 0, Costs::default()));
        odd.state.feeds_taken += 1;
        tally.add(saved(0, 0, Costs::default()));
        tally.add(odd);
        assert!(tally.next_checkpoint().is_err());
    }

    #[test]
    fn only_a_member_that_is_slow_in_itself_is_a_straggler() {
        // Seconds for (member, worker), and for saving (from, to). Member 2 is the odd one.
        type Seconds = fn(u32, u32) -> f64;
        let quick: Seconds = |_, _| 1.0;
        let cases: [(&str, Seconds, Seconds, bool); 6] = [
            ("slow cores", |member, _| if member == 2 { 20.0 } else { 1.0 }, quick, true),
            ("a slow disk", quick, |_, to| if to == 2 { 20.0 } else { 1.0 }, true),
            ("a slow link", quick, |from, to| if (from == 2) != (to == 2) { 20.0 } else { 1.0 }, true),
            (
                "one busy worker",
                |member, worker| if (member, worker) == (2, 0) { 20.0 } else { 1.0 },
                quick,
                false,
            ),
            ("a long round", |member, _| if member == 2 { 300.0 } else { 100.0 }, quick, false),
            ("not worth a new start", |member, _| if member == 2 { 8.0 } else { 1.0 }, quick, false),
        ];
        for (case, busy, saving, is_straggler) in cases {
            let mut tally = Tally::new(3, 0, Vec::new());
            for member in 0..3 {
                let busy_seconds = (0..4).map(|worker| busy(member, worker)).collect();
                let save_seconds = (0..3).map(|to| (NodeId(to), saving(member, to))).collect();
                tally.add(saved(member, 0, Costs { busy_seconds, save_seconds, ..Costs::default() }));
            }
            tally.next_checkpoint().unwrap();
            assert_eq!(tally.straggler(), is_straggler.then_some(NodeId(2)), "{case}");
        }
    }
}
