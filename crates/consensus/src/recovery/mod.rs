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
//!    change would have begun with a joint entry, which a majority of these committed, and which by 2 is in that log.
//!    All its instances existed before the survey,
//!    so the fence has ended those of the witnesses.
//! 4. The new group commits nothing until a majority of the same voters has stored its starting state, and
//!    from then on 2 holds for it. Promises are durable, so a founder who comes later has a greater epoch.
//!
//! But no node can tell how many disks are stale, nor a dead voter from a slow one that has the only new log. So unless a majority of
//! the instances is still live, a founder also waits for every voter, for any seed that is in doubt, and for whatever any member that it
//! can reach knows to be committed. No timer ends that wait: the cluster answers nothing until they return, or an operator accepts the loss.
//!
//! If every node that knows better is stale or out of reach, and the evidence turns up too late, see [`crate::history`].

mod decide;
mod seek;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use openraft::Membership;
use tessera_catalog::{Command, MemberCommand, Refusal, Roster, Rules, policy};
use tokio::time::{Instant, sleep};

use decide::FORCED_EPOCHS;
pub use decide::{Bootstrap, Epoch, InstanceId, Location, LogEnd, Rank, Voters, Witness, witnesses_needed};
use survey::Observation;
pub(crate) use survey::Probe;

use crate::entry::{LogId, StoredMembership};
use crate::instances::{Fence, Found, SendLog};
use crate::replica::Replica;
use crate::system::random;
use crate::{Consensus, Error};

const STEP_TIME_MAX: Duration = Duration::from_secs(10);
const INIT_PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(100);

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
            // A crash may have come between a node's first log and its identity. The cluster is then founded on that log.
            let has_first_log =
                |it: &Observation| it.witness.log_end.as_ref().is_some_and(|log| log.last.0 == 0);
            if observations.iter().any(|it| it.cluster.is_some() || has_first_log(it)) {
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

        let _founding = self.0.founding.read().await;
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

    /// An operator's override: goes on from the best log that can be reached, with only the voters that answer, and whatever
    /// seeds are in doubt. What only the others knew is lost, acknowledged or not. Does nothing if any node reports a leader.
    pub fn force_recovery(&self) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(self.recover_from_those_that_answer())
    }

    async fn recover_from_those_that_answer(&self) -> Result<(), Error> {
        if self.has_given_way() {
            return Err(self.waiting());
        }
        let observations = self.survey(self.0.config.seeds.clone(), true).await;
        let (observations, members) = self.survey_members(observations).await?;
        if members.has_removed(self.0.profile.disk) {
            return Err(Refusal::Removed.into());
        }
        if let Some(leader) = observations.iter().filter_map(|it| it.leader.as_ref()).max() {
            let address = &leader.address;
            return self.synchronise().await.map_err(|_| {
                Error::unavailable(format!(
                    "{address} leads the cluster, but this node is out of touch with it"
                ))
            });
        }
        let (slack, witnesses) = (transfer_time(&observations), witnesses(observations));
        let bootstrap = Bootstrap::new(&witnesses, witnesses_needed).ok_or_else(no_log)?;
        self.check_unclaimed(bootstrap.best.epoch.cluster, &members).await?;
        self.accept_cluster(bootstrap.best.epoch.cluster).await?;
        let _founding = self.0.founding.read().await;
        let mut epoch = bootstrap.epoch(random());
        epoch.count += FORCED_EPOCHS;
        let founders = self.fence(&bootstrap.to_fence(), epoch, slack).await;
        let mut replica = self.best_log(&founders, slack).await?;
        if replica.rank() < bootstrap.best.rank() {
            return Err(Error::unavailable("the node with the best log has failed meanwhile"));
        }
        replica.command(&recovered())?;
        replica.command(&MemberCommand::Overridden.into())?;
        tracing::warn!(voters = founders.len(), "recovering by force");
        self.found(replica, epoch, &vec![instances_of(&founders)], &founders).await?;
        self.synchronise().await
    }

    /// Repeats a survey with every seed, and every member that the best log lists. Returns those members too.
    async fn survey_members(
        &self,
        mut observations: Vec<Observation>,
    ) -> Result<(Vec<Observation>, Roster), Error> {
        let mut asked = BTreeSet::new();
        loop {
            let members = self.members_of_best_log(&observations).await?;
            let known = observations.iter().map(|it| &it.profile.address);
            let all =
                BTreeSet::from_iter(known.chain(members.disks.keys()).chain(&self.0.config.seeds).cloned());
            // One of them may have a better log, with other members.
            if all.is_subset(&asked) {
                return Ok((observations, members));
            }
            asked.extend(all);
            observations = self.survey(Vec::from_iter(asked.iter().cloned()), true).await;
        }
    }

    async fn members_of_best_log(&self, observations: &[Observation]) -> Result<Roster, Error> {
        if BTreeSet::from_iter(observations.iter().filter_map(|it| it.cluster)).len() > 1 {
            return Err(Error::unavailable("the seeds lead to several clusters"));
        }
        let logs =
            observations.iter().filter_map(|it| Some((it.witness.log_end.as_ref()?, &it.profile.address)));
        let (best, address) = logs.max_by_key(|(log, _)| log.rank()).ok_or_else(no_log)?;
        self.members_known_to(address, best.epoch.cluster).await
    }

    async fn recover(&self, bootstrap: &Bootstrap, slack: Duration) -> Result<(), Error> {
        let _founding = self.0.founding.read().await;
        let epoch = bootstrap.epoch(random());
        tracing::info!(
            epoch = epoch.count,
            founders = bootstrap.founders.len(),
            "founding a new group of voters"
        );
        let fenced = self.fence(&bootstrap.to_fence(), epoch, slack).await;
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

fn no_log() -> Error {
    Error::unavailable("no node that answers has a log of the catalog; see `tessera salvage`")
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
