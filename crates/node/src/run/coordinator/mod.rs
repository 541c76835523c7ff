//! What the catalog's leader does about runs: it starts those that are due, and one attempt after
//! another until the run is published.
//!
//! All that matters is in the catalog. A new leader starts with no memory, and loses only what the last
//! one had learnt about troubled nodes.

mod conduct;
mod desk;
mod shares;
mod suspects;
mod tally;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tessera_catalog::{Catalog, Command, Health, JobId, NodeId, Outcome, RunState, plan};
use tessera_consensus::Error;
use tokio::time::{sleep, timeout};

use self::conduct::{Conduct, Ending};
use self::desk::Desk;
use super::calls::Ping;
use super::now_ms;
use crate::Node;

/// Between runs, how often to look whether one is due or partitions should move.
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// A node that takes longer than this to answer is left out of the attempt that is about to start.
const ROLL_CALL_TIME_MAX: Duration = Duration::from_millis(1_500);

/// How long to wait for the only holders of a segment, as while a whole cluster starts, before
/// recomputing the closure without them.
const PATIENCE: Duration = Duration::from_secs(10);

/// The pause after attempts that got nowhere doubles up to the second of these.
const PAUSES: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(3));

/// A run fails once this many attempts in a row have stopped without progress and with no fault to explain it ...
const UNEXPLAINED_STOPS_MAX: u32 = 10;
/// ... and that has gone on for this long. Failing throws its checkpoint away, which a short spell of trouble should not.
const UNEXPLAINED_TIME_MAX: Duration = Duration::from_secs(60);

/// A run that has failed is started again unasked, after a pause that doubles up to the second of these.
const RETRY_PAUSES: (Duration, Duration) = (Duration::from_secs(15), Duration::from_secs(3_600));

struct Coordinator {
    node: Arc<Node>,
    desk: Arc<Desk>,
    term: u64,
}

/// Answers members from now on. The future coordinates whenever this node leads.
pub fn start(node: &Arc<Node>) -> impl Future<Output = ()> + use<> {
    let (node, desk) = (node.clone(), Desk::open(&node.network));
    async move {
        let mut leadership = node.consensus.leadership();
        while let Ok(Some(term)) = leadership.wait_for(Option::is_some).await.map(|term| *term) {
            let coordinator = Coordinator { node: node.clone(), desk: desk.clone(), term };
            tokio::select! {
                () = coordinator.lead() => {}
                () = async { _ = leadership.wait_for(|now| *now != Some(term)).await } => {}
            }
            desk.show(None);
        }
    }
}

impl Coordinator {
    async fn lead(&self) {
        let (mut catalogs, mut idle_since) = (self.node.consensus.watch(), Instant::now());
        loop {
            _ = timeout(LOOK_EVERY, catalogs.wait_for(|catalog| catalog.run.is_some())).await;
            let catalog = self.node.consensus.local();
            if let Some(run) = &catalog.run {
                self.see_through(run.id).await;
                idle_since = Instant::now();
            } else if let Some(command) = self.chore(&catalog, idle_since.elapsed())
                && let Err(error) = self.node.consensus.propose(command).await
            {
                tracing::warn!(%error, "the coordinator is held up");
            }
        }
    }

    /// What to do when no run has been in progress for `idle`.
    fn chore(&self, catalog: &Catalog, idle: Duration) -> Option<Command> {
        if !catalog.is_created() {
            return None;
        }
        let is_scheduled =
            self.node.config.run_every.is_some_and(|every| idle >= every) && catalog.has_news();
        if is_scheduled || plan::needs_recomputing(catalog) {
            return Some(Command::StartRun { rebuild: false, at_ms: now_ms() });
        }
        let failed = catalog.reports.values().rev().take_while(|it| matches!(it.state, RunState::Failed(_)));
        if let [last, earlier @ ..] = &Vec::from_iter(failed)[..]
            && idle >= RETRY_PAUSES.1.min(RETRY_PAUSES.0 * (1 << earlier.len().min(16)))
        {
            return Some(Command::StartRun { rebuild: last.rebuild, at_ms: now_ms() });
        }
        let suspects = self.desk.suspects.lock().all(Instant::now());
        plan::rebalance(catalog, &(&suspects | &self.node.consensus.stalling_nodes()))
    }

    /// Returns once the run has been published or has failed.
    async fn see_through(&self, run: u64) {
        let (mut pause, mut unexplained, mut unreachable_since) = (PAUSES.0, 0, None);
        let round = || self.node.consensus.local().run.as_ref().filter(|it| it.id == run).map(|it| it.round);
        let (mut was_waiting, mut unexplained_since) = (false, Instant::now());
        while let Some(round_before) = round() {
            let ending = match self.start_attempt(&mut unreachable_since).await {
                Ok(Some((attempt, catalog))) => Some(self.conduct(attempt, &catalog).await),
                Ok(None) => None,
                Err(error) => {
                    tracing::warn!(run, %error, "cannot start an attempt");
                    None
                }
            };
            if ending.is_none() && !was_waiting {
                tracing::warn!(run, "the run waits for enough machines, or for those that hold its files");
            }
            was_waiting = ending.is_none();
            if round() != Some(round_before) {
                (pause, unexplained) = (PAUSES.0, 0);
                continue;
            }
            if unexplained == 0 {
                unexplained_since = Instant::now();
            }
            let is_hopeless = unexplained + 1 >= UNEXPLAINED_STOPS_MAX
                && unexplained_since.elapsed() >= UNEXPLAINED_TIME_MAX;
            match ending {
                Some(Ending::Unexplained(reason)) if is_hopeless => {
                    tracing::error!(run, reason, "the run has failed");
                    _ = self.node.consensus.propose(Command::FailRun { run, reason, at_ms: now_ms() }).await;
                }
                Some(Ending::Unexplained(_)) => unexplained += 1,
                Some(Ending::Explained) => unexplained = 0,
                None => {
                    sleep(LOOK_EVERY / 5).await;
                    continue;
                }
            }
            sleep(pause).await;
            pause = PAUSES.1.min(2 * pause);
        }
    }

    /// The attempt and the catalog just after it started, or `None` if the run has to wait for nodes.
    async fn start_attempt(
        &self,
        unreachable_since: &mut Option<Instant>,
    ) -> Result<Option<(JobId, Arc<Catalog>)>, Error> {
        let present = roll_call(&self.node).await;
        let catalog = self.node.consensus.local();
        let present = &present & &catalog.usable_nodes();
        let has_machines =
            |nodes: &BTreeSet<_>| catalog.machines(nodes.iter().copied()) >= catalog.copies.segment;
        let brisk = &present - &self.node.consensus.stalling_nodes();
        let present = if has_machines(&brisk) { brisk } else { present };
        let nodes = self.desk.suspects.lock().choose(present, has_machines, Instant::now());

        let may_return = catalog.nodes.values().any(|node| node.health == Health::Down);
        let checkpoint = catalog.run.as_ref().and_then(|run| run.closure.as_deref());
        if !checkpoint.is_some_and(|closure| may_return && catalog.is_unreachable(closure)) {
            *unreachable_since = None;
        } else if unreachable_since.get_or_insert_with(Instant::now).elapsed() < PATIENCE {
            return Ok(None);
        }
        let command = plan::next_attempt(&catalog, &nodes, now_ms());
        let Some(command) = command.filter(|_| catalog.term == self.term && has_its_input(&catalog)) else {
            return Ok(None);
        };
        let Outcome::Job(attempt) = self.node.consensus.propose(command).await? else {
            unreachable!("starting an attempt yields a job")
        };
        tracing::info!(%attempt, nodes = nodes.len(), "an attempt has started");
        let catalog = self.node.consensus.local();
        Ok((!catalog.is_closed(attempt)).then_some((attempt, catalog)))
    }

    async fn conduct(&self, attempt: JobId, catalog: &Catalog) -> Ending {
        let conduct = Arc::new(Conduct::new(self.node.clone(), attempt, catalog));
        self.desk.show(Some(conduct.clone()));
        let ending = conduct.to_its_end(&self.desk.suspects).await;
        self.desk.show(None);
        ending
    }
}

/// The usable nodes that answer. A killed node breaks an attempt at once, long before the catalog calls it
/// down, and the next attempt need not wait for that.
async fn roll_call(node: &Node) -> BTreeSet<NodeId> {
    let catalog = node.consensus.local();
    let answers = catalog.usable_nodes().into_iter().map(async |id| {
        let ping = node.network.call(&catalog.nodes[&id].profile.address, &Ping, ROLL_CALL_TIME_MAX);
        node.while_up(id, ping).await.is_ok_and(|answer| answer.is_ok()).then_some(id)
    });
    join_all(answers).await.into_iter().flatten().collect()
}

/// Whether every chunk that the next attempt has to load is on a node that is up. If not, the attempt
/// could only fail, and might discard a checkpoint whose holders will return.
fn has_its_input(catalog: &Catalog) -> bool {
    let checkpoint = catalog.run.as_ref().and_then(|run| run.closure.as_deref());
    let held = checkpoint.filter(|closure| !catalog.is_unreachable(closure)).map(|closure| &closure.batches);
    let batches = catalog.live_batches().filter(|batch| held.is_none_or(|held| !held.contains(*batch)));
    let mut chunks = batches.flat_map(|batch| &catalog.batches[batch].chunks);
    chunks.all(|chunk| catalog.files[&chunk.file].holders.iter().any(|holder| catalog.is_up(*holder)))
}
