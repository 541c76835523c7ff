//! What the catalog's leader decides about runs: it starts those that are due, and one attempt after another
//! until the run is published. A node drives this with its sockets and its clock, and the simulation with its own.
//!
//! Each [`Step`] follows from the catalog as it is, so a proposal whose outcome is unknown needs no care: it is
//! simply made again if it is still due. A new leader takes over the open attempt, whose members report to it anew. It also knows how long
//! the run has waited for the holders of its checkpoint.
//! It loses what the last one had learnt about troubled nodes, and how long a run has been guarded.

mod avoided;
mod balance;
mod pace;
mod relief;
mod reports;
mod runaway;
mod sealed_share;
mod shares;
mod step;
mod tracker;
mod wait;
mod weighing;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use self::avoided::AvoidedNodes;
use self::balance::Balance;
pub use self::reports::{Fault, Portion, Saved, Share};
pub use self::runaway::DiskUse;
pub use self::sealed_share::SealedShare;
use self::step::LOOK_EVERY;
pub use self::step::{Observation, Step, Straggler};
pub use self::tracker::AttemptTracker;
pub use self::wait::WaitForHolders;
use crate::{Catalog, Command, Guard, Health, NodeId, Run, RunCommand, RunState, Slot, policy};

/// How long to wait for the only holders of a segment, as while a whole cluster starts, before
/// recomputing the closure without them.
const PATIENCE: Duration = Duration::from_secs(10);

/// If so many nodes are absent this soon after an election, the whole cluster is probably starting, and they are about to report in.
const LATECOMERS_MIN: usize = 4;
const LATECOMERS_PATIENCE: Duration = Duration::from_secs(5);

/// If the run has a checkpoint to lose, the wait is as long as its rounds took, within these bounds. To give up sooner could cost
/// more than the wait, and to wait longer would cost more than doing them again.
const CHECKPOINT_PATIENCE: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(600));

/// The pause after attempts that got nowhere doubles up to the second of these.
const PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(3));

/// A run fails once this many attempts in a row have stopped without progress and with no fault to explain it ...
const UNEXPLAINED_STOPS_MAX: u32 = 10;
/// ... and that has gone on for this long. Failing throws its checkpoint away, which a short spell of trouble should not.
const UNEXPLAINED_TIME_MAX: Duration = Duration::from_secs(60);

/// A run that has failed is started again unasked, after a pause that doubles up to the second of these.
const RETRY_PAUSES: (Duration, Duration) = (Duration::from_secs(15), Duration::from_secs(3_600));

/// After a run was cancelled or stopped as a runaway, none starts unasked for this long, so that its cause can be removed.
const PAUSE_AFTER_STOP: Duration = Duration::from_secs(15);

/// A withdrawal may be meant to end a run that has got out of hand, so a guard lasts only this long.
/// The time doubles with each further setback, so any run that can end is given long enough at last.
const GUARD_TIME: Duration = Duration::from_secs(600);

/// The coordinator of one slot in one term.
pub struct Coordinator {
    slot: Slot,
    term: u64,
    run_every: Option<Duration>,
    portion_triples: u64,
    avoided: AvoidedNodes,
    balance: Balance,
    answering: Option<BTreeSet<NodeId>>,
    idle_since: Instant,
    /// No run or attempt is started, and no partition moved, before this.
    not_before: Instant,
    tries: RetryState,
    wait: WaitForHolders,
    elected_at: Instant,
    /// The run's guard, and since when this coordinator has seen it.
    guard: Option<(Guard, Instant)>,
    tracker: Option<AttemptTracker>,
}

/// How the attempts of a run have fared since it last got anywhere.
#[derive(Default)]
struct RetryState {
    /// The run, and the last round that it had saved.
    progress: Option<(u64, Option<u32>)>,
    fruitless: u32,
    /// How many of the last ones stopped unexplained, and when the first did.
    unexplained: Option<(u32, Instant)>,
    /// Why the run should be given up.
    failure: Option<String>,
}

impl Coordinator {
    /// With `run_every`, a run starts that long after the last if there is news.
    pub fn new(slot: Slot, term: u64, run_every: Option<Duration>, now: Instant) -> Self {
        Self {
            slot,
            term,
            run_every,
            portion_triples: u64::MAX,
            avoided: AvoidedNodes::default(),
            balance: Balance::default(),
            answering: None,
            idle_since: now,
            not_before: now,
            tries: RetryState::default(),
            wait: WaitForHolders::default(),
            elected_at: now,
            guard: None,
            tracker: None,
        }
    }

    /// Goes on with the wait that this node has seen under earlier leaders.
    #[must_use]
    pub fn after(self, wait: WaitForHolders) -> Self {
        Self { wait, ..self }
    }

    /// Has a large changeset loaded in portions, of at least so many `triples` for each worker.
    #[must_use]
    pub fn with_portions_of(self, triples: u64) -> Self {
        Self { portion_triples: triples, ..self }
    }

    /// The term in which it leads.
    pub fn term(&self) -> u64 {
        self.term
    }

    /// The attempt being tracked, which takes its members' reports.
    pub fn tracker(&mut self) -> Option<&mut AttemptTracker> {
        self.tracker.as_mut()
    }

    /// The result of [`Step::PingNodes`].
    pub fn answering(&mut self, nodes: BTreeSet<NodeId>) {
        self.answering = Some(nodes);
    }

    /// What to do now. `catalog` may lag, but must never be older than the one before.
    pub fn next(&mut self, catalog: &Catalog, observed: &Observation) -> Step {
        self.follow(catalog, observed);
        if let Some(guard) = self.expired_guard(catalog, observed.now) {
            return Step::Propose(RunCommand::LiftGuard { guard }.into());
        }
        let answering = self.answering.take();
        if let Some(tracker) = &mut self.tracker {
            return tracker.next(catalog, observed, answering, &mut self.avoided);
        }
        if observed.now < self.not_before {
            return Step::Wait(self.not_before);
        }
        let is_live = self.slot == Slot::Live;
        let stuck_purge = || catalog.why_purge_is_stuck().filter(|_| is_live).map(|it| it.to_string());
        let (command, pause) = match (catalog.run(self.slot), answering) {
            (None, _) => (self.when_idle(catalog, observed), LOOK_EVERY),
            (Some(run), _) if let Some(reason) = self.tries.failure.take().or_else(stuck_purge) => (
                Some(
                    RunCommand::FailRun { term: self.term, run: run.id, reason, at_ms: observed.at_ms }
                        .into(),
                ),
                PAUSES.0,
            ),
            // The zone's nodes can be removed, and so end the wait, only once their partitions have other homes.
            (Some(_), _) if self.slot == Slot::Live && catalog.check_zones().is_err() => {
                (self.rebalance(catalog, observed), LOOK_EVERY / 5)
            }
            (Some(_), _) if catalog.check_may_attempt(self.slot).is_err() => {
                return Step::Wait(observed.now + LOOK_EVERY / 5);
            }
            (Some(_), None) => return Step::PingNodes,
            (Some(run), Some(answering)) => {
                (self.attempt(catalog, run, &answering, observed), LOOK_EVERY / 5)
            }
        };
        self.not_before = observed.now + pause;
        command.map_or(Step::Wait(self.not_before), Step::Propose)
    }

    /// Takes note of the attempts and runs that have ended or begun.
    fn follow(&mut self, catalog: &Catalog, &Observation { now, at_ms, .. }: &Observation) {
        self.avoided.note_run(catalog.run(self.slot).map(|run| run.id));
        let ended = self.tracker.take_if(|tracker| catalog.is_closed(tracker.attempt()));
        let progress = catalog.run(self.slot).map(|run| (run.id, run.round));
        if self.tracker.is_some() {
            return;
        } else if progress != self.tries.progress {
            self.tries = RetryState { progress, ..RetryState::default() };
            (self.not_before, self.idle_since) = (now, now);
        } else if let Some(ended) = ended {
            let may_recur = ended.may_recur(catalog);
            self.not_before = now + self.tries.add_fruitless(ended.unexplained(), now) * u32::from(may_recur);
        }
        if catalog.runs.term() == self.term && catalog.attempt(self.slot).is_some() {
            self.tracker = Some(AttemptTracker::new(catalog, self.slot, self.portion_triples, now, at_ms));
        }
    }

    fn expired_guard(&mut self, catalog: &Catalog, now: Instant) -> Option<Guard> {
        let guard = catalog.guard().filter(|_| self.slot == Slot::Live)?;
        self.guard.take_if(|(seen, _)| *seen != guard);
        let (_, since) = *self.guard.get_or_insert((guard, now));
        (now - since >= GUARD_TIME * (1 << (guard.setback - 1).min(16))).then_some(guard)
    }

    /// What to do when no run is in progress.
    fn when_idle(&mut self, catalog: &Catalog, observed: &Observation) -> Option<Command> {
        let (idle, at_ms) = (observed.now - self.idle_since, observed.at_ms);
        if self.slot == Slot::Side || !catalog.is_created() || catalog.is_incomplete() {
            return None;
        }
        let report = catalog.runs.reports().get_max().map(|(_, report)| report);
        // The last run may have ended under an earlier coordinator. A wrong clock can only bring one run forward.
        let ended_ms = report.and_then(|it| it.ended_ms).unwrap_or(at_ms);
        let since_last = idle.max(Duration::from_millis(at_ms.saturating_sub(ended_ms)));
        let is_scheduled = self.run_every.is_some_and(|every| since_last >= every) && catalog.has_news();
        let last = report.map(|it| &it.state);
        let is_paused =
            matches!(last, Some(RunState::Cancelled | RunState::Runaway(_))) && idle < PAUSE_AFTER_STOP;
        let retries_dataset = catalog.needs_run_for_retry(at_ms);
        if !is_paused && (is_scheduled || retries_dataset || catalog.needs_recomputing()) {
            return Some(RunCommand::StartRun { rebuild: false, at_ms }.into());
        }
        let failed =
            catalog.runs.reports().values().rev().take_while(|it| matches!(it.state, RunState::Failed(_)));
        if let [last, earlier @ ..] = &Vec::from_iter(failed)[..]
            && idle >= RETRY_PAUSES.1.min(RETRY_PAUSES.0 * (1 << earlier.len().min(16)))
        {
            return Some(RunCommand::StartRun { rebuild: last.from_batches, at_ms }.into());
        }
        self.rebalance(catalog, observed)
    }

    fn rebalance(&mut self, catalog: &Catalog, observed: &Observation) -> Option<Command> {
        self.balance.look(catalog, &self.avoided.all(observed.now) | &observed.slow, observed.now)
    }

    /// The command that starts an attempt, or `None` if the run has to wait for nodes.
    fn attempt(
        &mut self,
        catalog: &Catalog,
        run: &Run,
        answering: &BTreeSet<NodeId>,
        observed: &Observation,
    ) -> Option<Command> {
        let present = answering & &catalog.usable_nodes();
        let is_late = |node: &&NodeId| !present.contains(node) && policy::is_staying(catalog, **node);
        if observed.now < self.elected_at + LATECOMERS_PATIENCE
            && catalog.members.nodes().keys().filter(is_late).count() >= LATECOMERS_MIN
        {
            return None;
        }
        let are_enough = |nodes: &BTreeSet<_>| catalog.keeps_partition(nodes.iter().copied());
        let quick = &present - &observed.slow;
        let fit = if are_enough(&quick) { quick } else { present.clone() };
        let nodes = self.avoided.choose(fit, are_enough, observed.now);
        let relieved =
            self.avoided.stragglers().chain(relief::relieved(catalog, self.slot, observed.at_ms)).collect();
        let crew = policy::Crew { unfit: &present - &nodes, nodes, relieved };

        if let Some(waited) = self.wait.look(catalog, self.slot, observed.now) {
            // After a time without a leader, the holders may be just about to report in.
            let (patience, led) = (patience(catalog, self.slot, run), observed.now - self.elected_at);
            if waited < patience || led < patience.min(PATIENCE) {
                return None;
            }
        }
        if let Some(batch) = input_out_of_reach(catalog, self.slot) {
            // A draft's run waits only for nodes that may come back. To refill a batch takes an operator.
            let is_in_vain = self.slot == Slot::Side && catalog.lacks_input_for_good();
            let reason = format!("no node that is up has all of batch {batch}");
            self.tries.failure = is_in_vain.then_some(reason);
            return None;
        }
        policy::next_attempt(catalog, self.slot, &crew, observed.at_ms)
            .filter(|_| catalog.runs.term() == self.term)
    }
}

impl RetryState {
    /// Counts an attempt that got nowhere, and returns the pause before the next.
    fn add_fruitless(&mut self, unexplained: Option<String>, now: Instant) -> Duration {
        let (stops, since) = self.unexplained.unwrap_or((0, now));
        self.unexplained = unexplained.is_some().then_some((stops + 1, since));
        self.failure =
            unexplained.filter(|_| stops + 1 >= UNEXPLAINED_STOPS_MAX && now - since >= UNEXPLAINED_TIME_MAX);
        self.fruitless += 1;
        PAUSES.1.min(PAUSES.0 * (1 << (self.fruitless - 1).min(16)))
    }
}

/// How long to wait for the holders of a run's closure, which is out of reach.
fn patience(catalog: &Catalog, slot: Slot, run: &Run) -> Duration {
    if run.round.is_some() && !catalog.is_beyond_repair(catalog.checkpointed(slot)) {
        let micros = catalog.report(run.id).iter().flat_map(|it| &it.rounds).map(|round| round.micros).sum();
        return Duration::from_micros(micros).clamp(CHECKPOINT_PATIENCE.0, CHECKPOINT_PATIENCE.1);
    }
    let may_return = catalog.members.nodes().values().any(|node| node.health == Health::Down);
    if may_return { PATIENCE } else { Duration::ZERO }
}

/// A batch that the next attempt has to load, and of which some chunk is on no node that is up. The attempt
/// could only fail, and might discard a checkpoint whose holders will return.
pub(crate) fn input_out_of_reach(catalog: &Catalog, slot: Slot) -> Option<String> {
    let crate::Changeset { batches, sealed, .. } = catalog.input_of(slot);
    let mut volumes = catalog.volumes_to_load(slot).iter().filter(|volume| sealed.needs(volume));
    let of_volume = volumes.find(|volume| !catalog.is_within_reach(volume)).map(|volume| volume.sequences());
    let open = batches.into_iter().find(|batch| catalog.is_out_of_reach(catalog.input(slot, batch).1));
    open.or(of_volume.map(|numbers| format!("{} to {}", numbers.start(), numbers.end())))
}
