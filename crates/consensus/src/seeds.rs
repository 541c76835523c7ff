//! The seeds declare the cluster. A disk may be another cluster's, or from before its own cluster grew, and any leader may call an
//! address that it once knew. Only `--seeds` says what the operator meant.
//!
//! A seed is *in doubt* if a catalog does not list it, and it is silent or of another cluster. No group is founded on that catalog then.
//! Nor is its leader followed, unless another seed vouches for the cluster. No length of silence ends a doubt.
//!
//! A seed that the catalog lists may have the wrong disk itself, and that stops nobody.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Profile, Refusal, Roster};

use crate::calls::Request;
use crate::heartbeat::Leader;
use crate::replica::Replica;
use crate::{Consensus, Error};

/// Of the seeds that the catalog lists. The others are all asked.
const LISTED_SEEDS_ASKED: usize = 5;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(1);

const ANOTHER_DISK: &str =
    "an empty --data to join the cluster of its seeds, or the --seeds of its disk's cluster";

/// Which cluster are you of, and has it a member at this address?
#[derive(Clone, Serialize, Deserialize)]
pub struct Identify(String);

#[derive(Serialize, Deserialize)]
pub struct Affiliation {
    pub profile: Profile,
    cluster: Option<u64>,
    pub lists_caller: bool,
    has_leader: bool,
    /// Whether its own seeds have confirmed that cluster.
    is_confirmed: bool,
    /// Where the voters were in the last catalog that it had, which only members are sent.
    voters: Vec<String>,
}

impl Request for Identify {
    const NAME: &'static str = "cluster.identify";
    type Reply = Affiliation;

    async fn answer(self, node: Consensus) -> Result<Affiliation, Error> {
        let (identity, members) = (node.identity(), node.known_members().await);
        // A node without a vote has no log.
        let is_remembered = members.disks.is_empty() && identity.voters.contains(&self.0);
        Ok(Affiliation {
            profile: node.0.profile.clone(),
            cluster: identity.cluster,
            lists_caller: members.disks.contains_key(&self.0) || is_remembered,
            has_leader: node.recent_leader().is_some(),
            is_confirmed: node.0.is_confirmed.load(SeqCst),
            voters: identity.voters,
        })
    }
}

/// Asks a node of this cluster for the members that it knows of.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListMembers(u64);

impl Request for ListMembers {
    const NAME: &'static str = "cluster.members";
    type Reply = Roster;

    async fn answer(self, node: Consensus) -> Result<Roster, Error> {
        node.check_cluster(self.0)?;
        Ok(node.known_members().await)
    }
}

/// What became of asking one seed, other than this node.
struct Seed<'a> {
    address: &'a str,
    is_listed: bool,
    answer: Option<Affiliation>,
}

impl Seed<'_> {
    fn cluster(&self) -> Option<u64> {
        self.answer.as_ref()?.cluster
    }

    fn is_foreign_to(&self, cluster: u64) -> bool {
        self.cluster().is_some_and(|its| its != cluster)
    }

    /// Two nodes on disks of the same foreign cluster must not convince each other.
    fn vouches_for(&self, cluster: u64) -> bool {
        self.cluster() == Some(cluster) && (self.is_listed || self.says(|it| it.is_confirmed))
    }

    fn says(&self, what: fn(&Affiliation) -> bool) -> bool {
        self.answer.as_ref().is_some_and(what)
    }

    /// What to wait for, if this seed is silent or of another cluster.
    fn doubt(&self, cluster: u64) -> Option<String> {
        let address = self.address;
        if self.answer.is_none() {
            Some(format!("its seed {address}, which does not answer; or other --seeds"))
        } else {
            self.is_foreign_to(cluster).then(|| format!("{ANOTHER_DISK}, as {address} is of another"))
        }
    }
}

impl Consensus {
    pub(crate) async fn identify(&self, address: &str) -> Result<Affiliation, Error> {
        self.call(address, Identify(self.0.profile.address.clone()), ANSWER_TIME_MAX).await
    }

    pub(crate) async fn members_known_to(&self, address: &str, cluster: u64) -> Result<Roster, Error> {
        self.call(address, ListMembers(cluster), ANSWER_TIME_MAX).await
    }

    /// Those of the latest catalog that this node has, in memory or in a log.
    pub(crate) async fn known_members(&self) -> Roster {
        let mut replicas = vec![self.0.copy.borrow().replica.clone()];
        replicas.extend(self.instance().map(|instance| instance.applied.borrow().replica.clone()));
        // A leader has all that a log could add, and need not wait for its disk.
        if self.0.leadership.borrow().is_none() {
            replicas.extend(self.0.logs.lock().await.earlier.clone());
        }
        replicas.iter().max_by_key(|it| it.rank()).map(|it| it.catalog.roster()).unwrap_or_default()
    }

    /// Whether every seed is this very process, under whatever name.
    pub(crate) async fn is_own_only_seed(&self) -> bool {
        for seed in self.0.config.seeds.iter().filter(|seed| **seed != self.0.profile.address) {
            if !self.identify(seed).await.is_ok_and(|it| it.profile == self.0.profile) {
                return false;
            }
        }
        true
    }

    /// While there is only one voter, a new node must be a seed, since it may come to vote. A disk from before then asks only its seeds
    /// and members, so one of them has to know better. One that has joined but never voted may have written nothing.
    /// A node whose joining an override has lost may join again, if other members' logs list it.
    pub(crate) async fn check_may_grow(&self, replica: &Replica, joining: &Profile) -> Result<(), Refusal> {
        let (own, disks) = (&self.0.profile, replica.catalog.roster().disks);
        let is_member =
            disks.iter().any(|(address, disk)| *address == joining.address || *disk == joining.disk);
        let is_first = disks.len() == 1 && joining.incarnation != own.incarnation;
        let is_new_to_one_voter = replica.voters().len() <= 1 && !is_member;
        if (is_first || (is_new_to_one_voter && !self.is_listed_in_lost_logs(replica, joining).await))
            && !self.is_seed(joining).await
        {
            return Err(Refusal::ClusterOfOne(self.0.profile.address.clone()));
        }
        Ok(())
    }

    /// Whether an override has lost the node's joining, and the voters that it last knew will be asked before this voter goes on
    /// by itself after a restart. So some must be members on other machines, and none may have been removed.
    async fn is_listed_in_lost_logs(&self, replica: &Replica, node: &Profile) -> bool {
        let members = replica.catalog.roster();
        let is_gone = |voter: &String| members.lists(voter) && !members.disks.contains_key(voter);
        let is_elsewhere = |voter: &String| {
            let mut profiles = replica.catalog.members.nodes().values().map(|it| &it.profile);
            profiles.any(|it| it.address == *voter && it.machine != self.0.profile.machine)
        };
        replica.epoch.follows_an_override()
            && self.identify(&node.address).await.is_ok_and(|it| {
                it.profile == *node && it.voters.iter().any(is_elsewhere) && !it.voters.iter().any(is_gone)
            })
    }

    /// Whether this process answers at the address of a seed.
    async fn is_seed(&self, node: &Profile) -> bool {
        let mut answers = FuturesUnordered::from_iter(self.0.config.seeds.iter().map(|it| self.identify(it)));
        while let Some(answer) = answers.next().await {
            if answer.is_ok_and(|it| it.profile == *node) {
                return true;
            }
        }
        false
    }

    /// Sends requests to this leader from now on, if the seeds allow that and no later one is known.
    pub(crate) async fn follow(&self, leader: Leader) -> Result<(), Error> {
        let cluster = leader.epoch.cluster;
        if !self.0.is_confirmed.load(SeqCst) {
            self.check_cluster(cluster)?;
            let members = match self.members_known_to(&leader.address, cluster).await {
                Ok(members) => members,
                // A firewall may let calls through one way only.
                Err(_) => self.known_members().await,
            };
            self.confirm_cluster(cluster, &members).await?;
        }
        self.check_cluster(cluster)?;
        self.take_leader(leader)
    }

    /// Makes this node one of `cluster`, whose catalog has these `members`, if the seeds allow it.
    pub(crate) async fn confirm_cluster(&self, cluster: u64, members: &Roster) -> Result<(), Error> {
        if self.0.is_confirmed.load(SeqCst) {
            return self.check_cluster(cluster);
        }
        let seeds = self.ask_seeds(cluster, members, LISTED_SEEDS_ASKED).await;
        let is_empty = self.identity().cluster.is_none();
        let doubt = |seed: &Seed| {
            // Those may be the nodes of a cluster that is about to be created.
            let is_unborn = is_empty && seed.cluster().is_none();
            seed.doubt(cluster)
                .or_else(|| is_unborn.then(|| "`tessera init`, or a seed that is part of a cluster".into()))
        };
        let is_vouched_for = seeds.iter().any(|seed| seed.vouches_for(cluster));
        let doubt = seeds.iter().filter(|seed| !seed.is_listed && !is_vouched_for).find_map(doubt);
        match self.rival(cluster, &seeds).or(doubt) {
            Some(what) => Err(Error::Unavailable(what)),
            None => self.accept_cluster(cluster).await,
        }
    }

    /// The same without asking, on an operator's word.
    pub(crate) async fn accept_cluster(&self, cluster: u64) -> Result<(), Error> {
        self.belong_to(cluster).await?;
        self.0.is_confirmed.store(true, SeqCst);
        Ok(())
    }

    /// What to wait for before a group may be founded on a catalog with these `members`, if any seed is in doubt.
    /// Of an only voter all are: it may have gained the others' votes since, and then its one old disk would be a whole quorum.
    pub(crate) async fn seed_in_doubt(
        &self,
        cluster: u64,
        members: &Roster,
        is_only_voter: bool,
    ) -> Option<String> {
        let seeds = self.ask_seeds(cluster, members, if is_only_voter { usize::MAX } else { 0 }).await;
        seeds.iter().find_map(|seed| seed.doubt(cluster))
    }

    /// Refuses if a seed's cluster has a better claim to this node than `cluster`.
    pub(crate) async fn check_unclaimed(&self, cluster: u64, members: &Roster) -> Result<(), Error> {
        let seeds = self.ask_seeds(cluster, members, LISTED_SEEDS_ASKED).await;
        self.rival(cluster, &seeds).map_or(Ok(()), |what| Err(Error::Unavailable(what)))
    }

    fn rival(&self, cluster: u64, seeds: &[Seed]) -> Option<String> {
        let is_empty = self.identity().cluster.is_none();
        let is_vouched_for = seeds.iter().any(|seed| seed.vouches_for(cluster));
        let rival = seeds.iter().filter(|seed| seed.is_foreign_to(cluster)).find(|seed| {
            let counts = !seed.is_listed || (seed.says(|it| it.has_leader) && !is_vouched_for);
            counts && (is_empty || seed.says(|it| it.lists_caller))
        })?;
        match is_empty {
            true => Some(format!("--seeds that are all of one cluster, which {} is not", rival.address)),
            false => rival.doubt(cluster),
        }
    }

    /// Asks all seeds that are not listed, and so many that are. Unless that is all of them, one that vouches is enough.
    async fn ask_seeds(&self, cluster: u64, members: &Roster, listed_max: usize) -> Vec<Seed<'_>> {
        let (listed, unlisted): (Vec<_>, Vec<_>) =
            self.0.config.seeds.iter().partition(|seed| members.lists(seed));
        let (mut unlisted_left, mut seeds) = (unlisted.len(), Vec::<Seed>::new());
        let mut answers = FuturesUnordered::new();
        for address in unlisted.into_iter().chain(listed.into_iter().take(listed_max)) {
            answers.push(self.identify(address).map(Result::ok).map(move |answer| (address, answer)));
        }
        while let Some((address, answer)) = answers.next().await {
            unlisted_left -= usize::from(!members.lists(address));
            if answer.as_ref().is_none_or(|it| it.profile != self.0.profile) {
                // A seed may be named otherwise than it names itself.
                let is_listed = members.lists(address)
                    || answer.as_ref().is_some_and(|it| members.lists(&it.profile.address));
                seeds.push(Seed { address, is_listed, answer });
            }
            if listed_max != usize::MAX
                && unlisted_left == 0
                && seeds.iter().any(|it| it.vouches_for(cluster))
            {
                break;
            }
        }
        seeds.sort_by_key(|seed| seed.address);
        seeds
    }
}
