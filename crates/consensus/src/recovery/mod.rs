//! Founding a Raft group: the first, on `init`, and a successor when too few instances are left to elect a leader.
//!
//! A founder *surveys* the voters, *fences* them for a new epoch, and *founds* the group on the best log that
//! they show. This is one round of Paxos, with the epoch as its ballot and a larger quorum for reading.
//! It loses nothing that was committed, **provided at most one disk is stale**:
//!
//! 1. A fenced instance never acts again, and no message for it reaches its successor. The fenced are more than
//!    a minority of the old group, so whatever that group commits, even later, one of them acknowledged first.
//! 2. In fact two of them did, by [`witnesses_needed`], and at most one of the two has lost its log. So the
//!    best log among them holds every committed entry, by the argument of Raft's own elections.
//! 3. Witnesses are counted among the voters of that best log. Had the group moved on to other voters, the
//!    change would be a committed entry, which by 2 is in that log. All its instances existed before the survey,
//!    so the fence has ended those of the witnesses.
//! 4. The new group commits nothing until a majority of the same voters has stored its starting state, and
//!    from then on 2 holds for it. Promises are durable, so a founder who comes later has a greater epoch.
//!
//! With fewer witnesses the cluster answers nothing until they return, or an operator accepts the loss.
//!
//! More stale disks are survived where the evidence allows. A founder waits a while for every voter, and for good if
//! any node knows of a committed entry that the best log lacks. If that evidence turns up too late, see [`crate::history`].

mod decide;
mod survey;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use openraft::Membership;
use tessera_catalog::{Command, Refusal, Rules, policy};
use tokio::time::{Instant, sleep};

use decide::FORCED_EPOCHS;
pub use decide::{Bootstrap, Epoch, InstanceId, Location, LogEnd, Rank, Voters, Witness, witnesses_needed};
use survey::Observation;
pub(crate) use survey::Probe;

use crate::entry::{LogId, StoredMembership};
use crate::instances::{Fence, Found, SendLog};
use crate::replica::Replica;
use crate::seeds::Disk;
use crate::system::random;
use crate::{Consensus, Error};

const STEP_TIME_MAX: Duration = Duration::from_secs(10);
const INIT_PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// Founders take turns, so that they seldom undo each other's work.
const TURN: Duration = Duration::from_secs(2);
/// Live instances that have elected nobody for this long are replaced all the same.
const ELECTION_PATIENCE: Duration = Duration::from_secs(15);
/// A log with one voter may be from before the cluster grew, and then names nobody to ask. So that voter waits this long to
/// be called. It is enough for the others to elect a leader, or for a call that was under way to time out.
const SOLE_VOTER_PATIENCE: Duration = Duration::from_secs(5);
/// Asking all the seeds each time would cost the square of the nodes.
const SEEDS_ASKED: usize = 3;

impl Consensus {
    /// Creates the cluster from the nodes that have appeared, if there are at least so many and none of them
    /// has ever been part of one.
    pub fn init(&self, nodes: usize, rules: Rules) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(self.create(nodes, rules))
    }

    async fn create(&self, nodes: usize, rules: Rules) -> Result<(), Error> {
        let started = Instant::now();
        let mut observations = loop {
            let observations = self.survey(Vec::new(), true).await;
            if observations.iter().any(|observation| observation.cluster.is_some()) {
                return Err(Refusal::AlreadyCreated.into());
            } else if let Some(orphan) = observations.iter().find(|observation| observation.is_orphan) {
                return Err(Refusal::HasBatches(orphan.profile.address.clone()).into());
            } else if observations.len() >= nodes {
                break observations;
            } else if started.elapsed() > INIT_PATIENCE {
                return Err(Error::unavailable(format!(
                    "{} of {nodes} nodes have appeared",
                    observations.len()
                )));
            }
            sleep(PAUSE).await;
        };
        observations.sort_by(|a, b| a.profile.address.cmp(&b.profile.address));
        let mut replica = Replica::default();
        replica.applied = Some(LogId::new_term_index(0, 1));
        replica.command(&Command::Create {
            nodes: observations.iter().map(|it| it.profile.clone()).collect(),
            rules,
        })?;

        let everyone = witnesses(observations);
        let promised = everyone.iter().map(|witness| witness.promised.count).max().unwrap_or(0);
        let epoch = Epoch { count: promised + 1, nonce: random(), cluster: random() };
        // Every node is fenced, so of two attempts at once that share a node, at most one goes ahead.
        if self.fence(&everyone, epoch, Duration::ZERO).await.len() < everyone.len() {
            return Err(Error::unavailable("a node failed, or another `init` is under way"));
        }
        let voters = policy::voters(&replica.catalog, &[].into(), &[].into());
        let founders: Vec<_> = voters.iter().map(|node| everyone[node.0 as usize].clone()).collect();
        self.found(replica, epoch, &vec![instances_of(&founders)], &founders).await?;
        self.synchronise().await
    }

    /// An operator's override: goes on from the best log that can be reached, with only the voters that
    /// answer. Whatever only the others knew is lost, acknowledged or not. Does nothing if there is a leader.
    pub fn force_recovery(&self) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(self.recover_from_those_that_answer())
    }

    async fn recover_from_those_that_answer(&self) -> Result<(), Error> {
        let observations = self.survey(self.0.config.seeds.clone(), true).await;
        if observations.iter().any(|observation| observation.leader.is_some())
            && self.synchronise().await.is_ok()
        {
            return Ok(());
        }
        let (slack, witnesses) = (transfer_time(&observations), witnesses(observations));
        let no_log =
            || Error::unavailable("no node that answers has a log of the catalog; see `tessera salvage`");
        let mut bootstrap = Bootstrap::new(&witnesses, witnesses_needed).ok_or_else(no_log)?;
        // The best log may be that of a node that no longer votes.
        let has_best =
            witnesses.into_iter().find(|witness| witness.log_end.as_ref() == Some(&bootstrap.best));
        bootstrap.founders.extend(has_best.filter(|witness| !bootstrap.founders.contains(witness)));
        let mut epoch = bootstrap.epoch(random());
        epoch.count += FORCED_EPOCHS;
        let founders = self.fence(&bootstrap.founders, epoch, slack).await;
        let mut replica = self.best_log(&founders, slack).await?;
        replica.command(&recovered())?;
        replica.command(&Command::Overridden)?;
        tracing::warn!(voters = founders.len(), "recovering by force");
        self.found(replica, epoch, &vec![instances_of(&founders)], &founders).await?;
        self.synchronise().await
    }

    /// Whenever no leader is heard from: looks for one, and founds a new group if none can be elected.
    pub(crate) async fn seek_leader(self) {
        let (mut lost_at, mut possible_since) = (Instant::now(), None);
        let mut safe_since = None;
        for turn in 0.. {
            self.0.disk.subscribe().wait_for(|disk| *disk == Disk::Own).await.ok();
            if self.recent_leader().is_some() {
                (lost_at, possible_since, safe_since) = (Instant::now(), None, None);
                *self.0.callers_committed.lock() = None;
            } else if let Some((bootstrap, slack)) = self.look_around(turn).await
                // A live majority has forgotten nothing, so then there is nobody to wait for.
                && (bootstrap.absent == 0
                    || bootstrap.has_live_quorum
                    || safe_since.get_or_insert_with(Instant::now).elapsed() >= self.0.config.wait_for_voters)
                && (!bootstrap.has_live_quorum || lost_at.elapsed() > ELECTION_PATIENCE + slack)
                && (bootstrap.founders.len() > 1 || self.seems_alone(&bootstrap.best))
                && let Some(place) =
                    bootstrap.founders.iter().position(|it| it.location.disk == self.0.profile.disk)
            {
                if possible_since.get_or_insert_with(Instant::now).elapsed() >= (TURN + slack) * place as u32
                {
                    if let Err(error) = self.recover(&bootstrap, slack).await {
                        tracing::warn!(%error, "could not found a new group of voters");
                    }
                    (lost_at, possible_since) = (Instant::now(), None);
                }
            } else {
                possible_since = None;
            }
            sleep((lost_at.elapsed() / 10).clamp(PAUSE, PAUSE_MAX)).await;
        }
    }

    /// Whether the only voter of `log` has waited long enough, and has heard of no leader but itself.
    fn seems_alone(&self, log: &LogEnd) -> bool {
        let is_own = |leader: String| log.voters.iter().flatten().any(|(_, voter)| voter.address == leader);
        self.0.started_at.elapsed() > SOLE_VOTER_PATIENCE && self.leader_address().is_none_or(is_own)
    }

    /// Follows any leader that the others know of. Failing that, returns the configuration of a new group, if founding one is safe,
    /// and how much longer each step of that may take.
    async fn look_around(&self, turn: usize) -> Option<(Bootstrap, Duration)> {
        let seeds = &self.0.config.seeds;
        let asked = seeds.iter().take(SEEDS_ASKED).chain(seeds.get(turn % seeds.len().max(1)));
        let observations = self.survey(asked.cloned().collect(), false).await;
        let is_created = observations.iter().any(|observation| observation.cluster.is_some());
        if let Some(leader) = observations.iter().filter_map(|observation| observation.leader.clone()).max() {
            self.follow(leader.clone()).await.ok();
            self.wait_for(match self.rejoin_if_displaced(&leader).await {
                Ok(()) => "the leader".into(),
                Err(error) => format!("the catalog to accept this node: {error}"),
            });
            return None;
        }
        let has_orphans = observations.iter().any(|observation| observation.is_orphan);
        let slack = transfer_time(&observations);
        let bootstrap = Bootstrap::new(&witnesses(observations), witnesses_needed);
        self.wait_for(match &bootstrap {
            None if has_orphans => "a node that has the catalog; if none has, see `tessera salvage`".into(),
            None if !is_created => "`tessera init`, or a seed that is part of a cluster".into(),
            None => "a voter with a log of the catalog; if none has one, see `tessera salvage`".into(),
            Some(bootstrap) if bootstrap.has_live_quorum => "an election".into(),
            Some(bootstrap) if bootstrap.missing > 0 => {
                format!("{} more of the voters with their disks, or an operator's override", bootstrap.missing)
            }
            Some(bootstrap) if bootstrap.is_behind() => {
                "a voter with all that was committed, as those that answer have old disks; or an operator's override".into()
            }
            Some(bootstrap) if bootstrap.absent > 0 => "the last voter, for a while".into(),
            Some(bootstrap) if bootstrap.founders.len() == 1 => "a call from other members, for a while".into(),
            Some(_) => "an election".into(),
        });
        Some((bootstrap.filter(Bootstrap::is_safe)?, slack))
    }

    async fn recover(&self, bootstrap: &Bootstrap, slack: Duration) -> Result<(), Error> {
        let epoch = bootstrap.epoch(random());
        tracing::info!(
            epoch = epoch.count,
            founders = bootstrap.founders.len(),
            "founding a new group of voters"
        );
        let fenced = self.fence(&bootstrap.founders, epoch, slack).await;
        let confirmed =
            Bootstrap::new(&fenced, witnesses_needed).filter(|fenced| bootstrap.is_confirmed_by(fenced));
        let bootstrap = confirmed.ok_or(Error::unavailable("the voters changed meanwhile"))?;
        let mut replica = self.best_log(&fenced, slack).await?;
        replica.command(&recovered())?;
        self.found(replica, epoch, &bootstrap.voters, &bootstrap.founders).await
    }

    /// Returns the witnesses that let themselves be fenced, as they stand now.
    async fn fence(&self, witnesses: &[Witness], epoch: Epoch, slack: Duration) -> Vec<Witness> {
        let fence = async |witness: &Witness| {
            let fence = Fence { epoch, incarnation: witness.incarnation };
            let log_end = self.call(&witness.location.address, fence, STEP_TIME_MAX + slack).await.ok()?;
            Some(Witness { instance: None, log_end, ..witness.clone() })
        };
        join_all(witnesses.iter().map(fence)).await.into_iter().flatten().collect()
    }

    /// The best of their logs. This node's own is taken if it is as good, since that need not be sent.
    async fn best_log(&self, fenced: &[Witness], slack: Duration) -> Result<Replica, Error> {
        let logs = fenced.iter().filter_map(|it| Some((&it.location.address, it.log_end.clone()?)));
        let best = logs.max_by_key(|(address, end)| (end.rank(), **address == self.0.profile.address));
        let (address, end) = best.ok_or(Error::unavailable("no node with a log has let itself be fenced"))?;
        self.call(address, SendLog(end), STEP_TIME_MAX + slack).await
    }

    async fn found(
        &self,
        mut replica: Replica,
        epoch: Epoch,
        voters: &Voters,
        founders: &[Witness],
    ) -> Result<(), Error> {
        let ids = voters.iter().map(|instances| instances.keys().copied().collect()).collect();
        let locations: BTreeMap<_, _> =
            voters.iter().flatten().map(|(id, location)| (*id, location.clone())).collect();
        replica.epoch = epoch;
        replica.membership = StoredMembership::new(
            replica.applied,
            Membership::new(ids, locations).expect("all have locations"),
        );
        let limit = STEP_TIME_MAX + replica.transfer_time();
        let found = founders.iter().map(|it| self.call(&it.location.address, Found(replica.clone()), limit));
        let results = join_all(found).await;
        // Only a short cut: the instances would hold an election by themselves.
        if let Some(instance) = self.instance() {
            instance.raft.trigger().elect(false).await.ok();
        }
        results.into_iter().collect()
    }
}

fn recovered() -> Command {
    Command::Recovered { jobs_skipped: (1 << 24) + random() % (1 << 32) }
}

fn transfer_time(observations: &[Observation]) -> Duration {
    observations.iter().map(|observation| observation.transfer_time).max().unwrap_or_default()
}

fn witnesses(observations: Vec<Observation>) -> Vec<Witness> {
    observations.into_iter().map(|observation| observation.witness).collect()
}

fn instances_of(founders: &[Witness]) -> BTreeMap<InstanceId, Location> {
    founders.iter().map(|founder| (founder.incarnation, founder.location.clone())).collect()
}
