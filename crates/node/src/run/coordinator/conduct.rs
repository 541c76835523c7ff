//! Takes one attempt from its start to publication, or to its end.
//!
//! There is no limit on how long a round may take. An attempt ends only when the catalog ends it, a member
//! says that it cannot go on, or the others would be quicker without one of them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessera_catalog::{Catalog, Closure, Command, FileId, JobId, NodeId, Outcome, Refusal, RunState};
use tessera_consensus::Error;
use tessera_faults::failpoint;
use tessera_rules::RuleSet;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use super::roll_call;
use super::shares::share_out;
use super::suspects::Suspects;
use super::tally::Tally;
use crate::Node;
use crate::run::calls::{Fault, Saved, Share};
use crate::run::{attempt_ended, now_ms};

/// One failure breaks every link. After the first report, the one that names the cause is awaited this long.
const CAUSE_TIME_MAX: Duration = Duration::from_millis(100);

/// If a finished closure still lacks copies after this long, a new attempt finds out whose fault it is.
const COPIES_TIME_MAX: Duration = Duration::from_secs(60);

const PROPOSE_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// Each member's chunks, or `None` if there is no such feed.
type Shares = Option<BTreeMap<NodeId, Vec<FileId>>>;

/// How an attempt ended.
pub enum Ending {
    /// By publication, or by a fault that time or other nodes may mend.
    Explained,
    /// By a stop for which no link or disk is to blame, as a bug or a lack of memory would cause.
    Unexplained(String),
}

pub struct Conduct {
    pub attempt: JobId,
    node: Arc<Node>,
    members: Vec<NodeId>,
    started: Instant,
    tally: Mutex<Tally>,
    faults: watch::Sender<Vec<(NodeId, Fault)>>,
    /// A feed is shared out once, so every chunk goes to exactly one member.
    feeds: tokio::sync::Mutex<BTreeMap<u32, Shares>>,
    /// A member has saved a round, or the last feed has been given.
    news: Notify,
}

impl Conduct {
    /// `catalog` must show the attempt as open, and without a checkpoint.
    pub fn new(node: Arc<Node>, attempt: JobId, catalog: &Catalog) -> Self {
        let members = catalog.attempt().expect("the attempt is open").participants.clone();
        let first_round = catalog.run.as_ref().and_then(|run| run.round).map_or(0, |round| round + 1);
        let rules =
            RuleSet::parse(&catalog.rules).unwrap_or_default().rules.into_iter().map(|rule| rule.name);
        Self {
            attempt,
            node,
            tally: Mutex::new(Tally::new(members.len(), first_round, rules.collect())),
            members,
            started: Instant::now(),
            faults: watch::Sender::default(),
            feeds: tokio::sync::Mutex::default(),
            news: Notify::new(),
        }
    }

    pub fn saved(&self, saved: Saved) {
        if self.tally.lock().add(saved) {
            self.news.notify_one();
        }
    }

    pub fn failed(&self, member: NodeId, fault: Fault) {
        self.faults.send_modify(|faults| faults.push((member, fault)));
    }

    /// `None` if the catalog cannot say just now.
    pub async fn share(&self, member: NodeId, feed: u32) -> Option<Share> {
        let mut feeds = self.feeds.lock().await;
        if let Entry::Vacant(unshared) = feeds.entry(feed) {
            let outcome =
                self.node.consensus.propose(Command::NextFeed { attempt: self.attempt, feed }).await;
            let Ok(Outcome::Feed(batches)) = outcome else { return None };
            let catalog = self.node.consensus.local();
            catalog.attempt().filter(|attempt| attempt.id == self.attempt)?;
            unshared.insert(batches.map(|batches| share_out(&catalog, &self.members, &batches)));
            self.news.notify_one();
        }
        Some(feeds[&feed].as_ref().map_or(Share::Finished, |shares| Share::Chunks(shares[&member].clone())))
    }

    /// The figures that the catalog does not keep, as JSON.
    pub fn details(&self) -> String {
        let catalog = self.node.consensus.local();
        let files = closure(&catalog).into_iter().flat_map(|closure| closure.partitions.iter().flatten());
        let closure_bytes = files.map(|id| catalog.files[id].bytes).sum();
        let details = tessera_api::Run { closure_bytes, ..self.tally.lock().details(self.started.elapsed()) };
        serde_json::to_string(&details).expect("a report is JSON")
    }

    /// Returns once the catalog has closed the attempt.
    pub async fn to_its_end(&self, suspects: &Mutex<Suspects>) -> Ending {
        let (reason, explained) = tokio::select! {
            published = self.checkpoint_and_publish(suspects) => match published {
                Ok(()) => return self.ended_in_catalog(),
                Err(reason) => reason,
            },
            reason = self.first_failure(suspects) => reason,
            () = attempt_ended(&self.node, self.attempt) => return self.ended_in_catalog(),
        };
        tracing::warn!(attempt = %self.attempt, reason, "ending an attempt");
        _ = self
            .propose(Command::EndAttempt { attempt: self.attempt, last_round: 0, reason: reason.clone() })
            .await;
        if explained { Ending::Explained } else { Ending::Unexplained(reason) }
    }

    /// Fails with a reason to end the attempt, and whether that reason explains it.
    async fn checkpoint_and_publish(&self, suspects: &Mutex<Suspects>) -> Result<(), (String, bool)> {
        let refused = |refusal: Refusal| (refusal.to_string(), refusal.retry_may_help());
        loop {
            let next = self.tally.lock().next_checkpoint().map_err(|reason| (reason, false))?;
            if let Some(checkpoint) = next {
                failpoint("checkpoint-before-commit");
                self.propose(Command::Checkpoint { attempt: self.attempt, checkpoint })
                    .await
                    .map_err(refused)?;
                failpoint("checkpoint-after-commit");
            } else if self.is_finished() {
                break;
            } else if let Some(slow) = self.stalling_member().or_else(|| self.straggler(suspects)) {
                return Err((format!("node {slow} is too slow"), true));
            } else {
                self.news.notified().await;
            }
        }
        let mut catalogs = self.node.consensus.watch();
        let settled = catalogs.wait_for(|catalog| {
            closure(catalog).is_none_or(|it| {
                catalog.partition_short_of_copies(it).is_none() || catalog.is_unreachable(it)
            })
        });
        // The catalog refuses the publication if the copies are still not there.
        _ = timeout(COPIES_TIME_MAX, settled).await;

        let triples = self.tally.lock().lines();
        let details = self.details();
        failpoint("before-publication");
        let publish = Command::Publish { attempt: self.attempt, triples, details, at_ms: now_ms() };
        self.propose(publish).await.map(drop).map_err(refused)
    }

    fn ended_in_catalog(&self) -> Ending {
        let catalog = self.node.consensus.local();
        if let Some((run, report)) = catalog.reports.get_max()
            && report.state == RunState::Published
        {
            let seconds = self.started.elapsed().as_secs_f32();
            tracing::info!(run, version = report.version, seconds, "published");
            failpoint("after-publication");
        }
        Ending::Explained
    }

    /// Whether the last checkpoint is a fixpoint of the attempt's last feed.
    fn is_finished(&self) -> bool {
        let catalog = self.node.consensus.local();
        let is_fed =
            catalog.attempt().is_some_and(|it| it.sealed && it.feeds_taken as usize == it.feeds.len());
        is_fed && closure(&catalog).is_some_and(|closure| closure.fixpoint)
    }

    /// A member whose whole machine keeps being stopped, if the others can do without all such.
    fn stalling_member(&self) -> Option<NodeId> {
        let (stalling, catalog) = (self.node.consensus.stalling_nodes(), self.node.consensus.local());
        let (slow, brisk): (Vec<_>, Vec<_>) =
            self.members.iter().partition(|member| stalling.contains(member));
        slow.first().copied().filter(|_| catalog.machines_up(brisk) >= catalog.copies.segment)
    }

    /// A member that holds the others up, if they can do without it.
    fn straggler(&self, suspects: &Mutex<Suspects>) -> Option<NodeId> {
        let (slow, catalog) = (self.tally.lock().straggler()?, self.node.consensus.local());
        let others = self.members.iter().copied().filter(|member| *member != slow);
        let can_go = catalog.machines_up(others) >= catalog.copies.segment;
        (can_go && suspects.lock().add_slow(slow, self.members.len(), Instant::now())).then_some(slow)
    }

    /// Waits until a member fails. Returns the most telling report, and whether that explains it.
    async fn first_failure(&self, suspects: &Mutex<Suspects>) -> (String, bool) {
        let names_cause = |(_, fault): &(NodeId, Fault)| !matches!(fault, Fault::Stopped(_));
        let mut faults = self.faults.subscribe();
        _ = faults.wait_for(|faults| !faults.is_empty()).await;
        _ = timeout(CAUSE_TIME_MAX, faults.wait_for(|faults| faults.iter().any(names_cause))).await;

        let faults = faults.borrow().clone();
        // A node that was killed cannot name itself as the cause.
        if !faults.iter().any(names_cause) {
            let present = roll_call(&self.node).await;
            if let Some(absent) = self.members.iter().find(|member| !present.contains(member)) {
                return (format!("node {absent} no longer answers"), true);
            }
        }
        for (member, fault) in faults.iter() {
            suspects.lock().add_fault(*member, fault, Instant::now());
        }
        let (member, fault) = faults.iter().find(|it| names_cause(it)).unwrap_or(&faults[0]);
        (format!("node {member} {fault}"), !matches!(fault, Fault::Stopped(_) | Fault::Crashed(_)))
    }

    /// Proposes until the catalog answers. Repeating any of an attempt's commands does no harm.
    async fn propose(&self, command: Command) -> Result<Outcome, Refusal> {
        loop {
            match self.node.consensus.propose(command.clone()).await {
                Ok(outcome) => return Ok(outcome),
                Err(Error::Refused(refusal)) => return Err(refusal),
                Err(error) => tracing::debug!(%error, "proposing again"),
            }
            sleep(PROPOSE_AGAIN_AFTER).await;
        }
    }
}

fn closure(catalog: &Catalog) -> Option<&Closure> {
    catalog.run.as_ref()?.closure.as_deref()
}
