//! Finding other nodes and asking them what they know. A survey changes no log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tessera_catalog::Profile;

use super::decide::{Location, Rank, Witness};
use crate::calls::Request;
use crate::heartbeat::Leader;
use crate::site::{Site, of_another_site};
use crate::state::Caller;
use crate::{Consensus, Error};

const PROBE_TIME_MAX: Duration = Duration::from_secs(1);
const MEMBERS_NAMED: usize = 3;
const CALLERS_MAX: usize = 10_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Probe {
    cluster: Option<u64>,
    from: String,
    caller: Caller,
    site: Site,
    /// Whether the address that is called is one of the caller's seeds. Its node may name itself otherwise.
    is_for_seed: bool,
    /// False if the address is known only because a node once called from it. Another may have it by now.
    is_for_member: bool,
    /// What the caller knows to be committed. A survey may be unable to reach it, so it says that when it calls.
    committed: Option<Rank>,
    /// Whether to name everyone who has called, which only a founder needs.
    everyone: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Observation {
    pub profile: Profile,
    pub cluster: Option<u64>,
    pub witness: Witness,
    /// The leader, if it has been heard from just now.
    pub leader: Option<Leader>,
    /// It belongs to no cluster, yet its disk has the batches of one.
    pub is_orphan: bool,
    /// How much longer a founding takes for the size of its catalog.
    pub transfer_time: Duration,
    /// It is founding a group, and has not stalled. Another founder would undo its work.
    pub is_founding: bool,
    site: Site,
    /// The addresses of the voters that it knows of.
    voters: Vec<String>,
    /// Who else is worth asking.
    others: Vec<String>,
}

impl Request for Probe {
    const NAME: &'static str = "cluster.probe";
    type Reply = Observation;

    async fn answer(self, node: Consensus) -> Result<Observation, Error> {
        if node.has_given_way() {
            return Err(Error::unavailable("the node's log is of a history that was given up"));
        }
        let (log_end, identity, profile) = (node.log_end().await, node.identity(), node.0.profile.clone());
        if let (Some(callers), None) = (self.cluster, identity.cluster) {
            // A disk with another cluster's batches would let itself be counted as a founder, and then refuse to be one.
            node.check_cluster(callers)?;
        }
        let site = {
            let mut site = node.0.site.lock();
            if may_be_same(self.cluster, identity.cluster) {
                site.check(&self.site, self.is_for_member && identity.site.is_none())
                    .or_else(|error| self.is_for_seed.then_some(()).ok_or(error))?;
                site.join(&self.site, false);
            }
            site.clone()
        };
        let (mut voters, mut others) = (identity.voters, Vec::new());
        let logged = log_end.iter().flat_map(|it| &it.voters).flat_map(BTreeMap::values);
        voters.extend(logged.map(|voter| voter.address.clone()));
        {
            let mut callers = node.0.callers.lock();
            if callers.len() < CALLERS_MAX {
                callers.insert(self.from, self.caller);
            }
            let named = |is_wanted: fn(&Caller) -> bool| {
                callers
                    .iter()
                    .filter(move |(_, caller)| is_wanted(caller))
                    .map(|(address, _)| address.clone())
            };
            // Voters that have all moved find each other through the seeds.
            others.extend(named(|caller| caller.has_log));
            if self.everyone {
                others.extend(callers.keys().chain(&node.0.config.seeds).cloned());
            } else if identity.cluster.is_none() {
                // An emptied node may know of its cluster in no other way.
                others.extend(named(|caller| caller.is_member).take(MEMBERS_NAMED));
            }
        }
        let committed = {
            let is_ours = |entry: &Rank| Some(entry.0.cluster) == identity.cluster;
            let mut heard = node.0.callers_committed.lock();
            *heard = heard.max(self.committed.filter(is_ours));
            // A node that has lost its identity still has its history.
            heard
                .filter(|_| !site.has_foreign_seed)
                .max(node.committed_here().filter(|entry| identity.cluster.is_none() || is_ours(entry)))
        };
        let is_orphan = identity.cluster.is_none() && node.with_history(|file| file.has_batches()).await?;
        let witness = Witness {
            location: Location { disk: profile.disk, address: profile.address.clone() },
            incarnation: profile.incarnation,
            promised: identity.promised.max(node.0.logs.lock().await.fenced_for.unwrap_or_default()),
            instance: node.instance().map(|instance| (instance.epoch, instance.id)),
            log_end,
            committed,
        };
        Ok(Observation {
            transfer_time: node.transfer_time().await,
            profile,
            cluster: identity.cluster,
            witness,
            leader: node.recent_leader(),
            is_orphan,
            is_founding: node.0.founding.try_write().is_err(),
            site,
            voters,
            others,
        })
    }
}

fn may_be_same(cluster: Option<u64>, other: Option<u64>) -> bool {
    cluster.zip(other).is_none_or(|(one, other)| one == other)
}

impl Consensus {
    fn committed_here(&self) -> Option<Rank> {
        // A node says that it leads only once it has committed in its term.
        let led = self.0.leader.borrow().as_ref().map(|leader| (leader.epoch, (leader.term, 0)));
        let led = led.filter(|_| !self.0.site.lock().has_foreign_seed);
        self.0.history_progress.borrow().committed.max(led)
    }

    /// Asks this node, `first`, and whoever their answers lead to. Nodes of other sites are left out, and so are those of other
    /// clusters, unless this node is of none.
    pub(super) async fn survey(&self, first: Vec<String>, everyone: bool) -> Vec<Observation> {
        let (cluster, committed) = (self.identity().cluster, self.committed_here());
        let probe = Probe {
            cluster,
            from: self.0.profile.address.clone(),
            caller: Caller { is_member: cluster.is_some(), has_log: self.log_end().await.is_some() },
            site: self.0.site.lock().clone(),
            is_for_seed: false,
            is_for_member: false,
            committed,
            everyone,
        };
        let mut next: BTreeSet<_> = first.into_iter().chain([probe.from.clone()]).collect();
        let (mut asked, mut observations) = (BTreeSet::new(), BTreeMap::new());
        let mut members = next.clone();
        while !next.is_empty() {
            let site = self.0.site.lock().clone();
            let answers = join_all(next.iter().map(|to| {
                let is_for_seed = self.0.config.seeds.contains(to);
                let is_for_member = members.contains(to);
                let probe = Probe { site: site.clone(), is_for_seed, is_for_member, ..probe.clone() };
                self.call(to, probe, PROBE_TIME_MAX)
            }));
            let answers = answers.await;
            if let Some((stranger, _)) =
                next.iter().zip(&answers).find(|(_, it)| it.as_ref().err() == Some(&of_another_site()))
            {
                self.note_stranger(stranger);
            }
            let are_seeds = Vec::from_iter(next.iter().map(|to| self.0.config.seeds.contains(to)));
            asked.append(&mut next);
            for (answer, is_seed) in answers.into_iter().zip(are_seeds) {
                let Ok(observation) = answer else { continue };
                if may_be_same(cluster, observation.cluster) {
                    self.0.site.lock().join(&observation.site, is_seed);
                    members.extend(observation.voters.iter().cloned());
                    let named = observation.voters.iter().chain(&observation.others);
                    next.extend(named.filter(|other| !asked.contains(*other)).cloned());
                    // A process may answer under several addresses.
                    observations.insert(observation.profile.incarnation, observation);
                }
            }
        }
        observations.into_values().collect()
    }
}
