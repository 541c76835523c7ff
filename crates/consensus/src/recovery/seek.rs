//! What a node does while it hears from no leader: it looks for one, says what it waits for, and founds a group once that is safe.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_catalog::Roster;
use tokio::time::{Instant, sleep};

use super::survey::Observation;
use super::{Bootstrap, Epoch, PAUSE, transfer_time, witnesses, witnesses_needed};
use crate::heartbeat::Leader;
use crate::member::NOT_ACCEPTED;
use crate::{Consensus, Error};

const PAUSE_MAX: Duration = Duration::from_millis(500);
/// Founders take turns, so that they seldom undo each other's work.
const TURN: Duration = Duration::from_secs(2);
/// Live instances that have elected nobody for this long are replaced all the same.
const ELECTION_PATIENCE: Duration = Duration::from_secs(15);
/// If one or two voters and all their seeds have stale disks, only a call can show that the cluster has grown. This is enough for
/// the others to elect a leader, or for a call that was under way to time out. It is mere slack: no rule is waived after it.
const CALL_PATIENCE: Duration = Duration::from_secs(5);
/// The same for a cluster of one that is its own only seed. It cannot grow, but its settings may be as old as its disk.
/// A leader calls a silent member several times meanwhile.
const LONE_PATIENCE: Duration = Duration::from_secs(1);
/// Asking all the seeds each time would cost the square of the nodes.
const SEEDS_ASKED: usize = 3;

const OVERRIDE: &str = "an operator's override";

/// What a node waits for.
struct Wait(String);

impl<T: Into<String>> From<T> for Wait {
    fn from(what: T) -> Self {
        Self(what.into())
    }
}

impl Wait {
    fn after(error: Error) -> Self {
        if let Error::Unavailable(what) = error { Self(what) } else { Self(error.to_string()) }
    }
}

impl Consensus {
    /// Whenever no leader is heard from: looks for one, and founds a new group if none can be elected.
    pub(crate) async fn seek_leader(self) {
        let (mut lost_at, mut possible_since, mut has_failed) = (Instant::now(), None, false);
        for turn in (0..).take_while(|_| !self.has_given_way()) {
            if self.recent_leader().is_some() {
                (lost_at, possible_since, has_failed) = (Instant::now(), None, false);
                *self.0.callers_committed.lock() = None;
            } else if let Some((bootstrap, slack)) = self.look_around(turn).await
                && (!bootstrap.has_live_quorum || lost_at.elapsed() > ELECTION_PATIENCE + slack)
                && let Some(place) = self.place_among(&bootstrap)
            {
                // The others wait while this node tries, and the fault may be its own. So after a failure it goes last.
                let place = if has_failed { bootstrap.founders.len() + place } else { place };
                if possible_since.get_or_insert_with(Instant::now).elapsed() >= (TURN + slack) * place as u32
                {
                    if let Err(error) = self.recover(&bootstrap, slack).await {
                        tracing::warn!(%error, "could not found a new group of voters");
                        has_failed = true;
                    }
                    (lost_at, possible_since) = (Instant::now(), None);
                }
            } else {
                possible_since = None;
            }
            sleep((lost_at.elapsed() / 10).clamp(PAUSE, PAUSE_MAX)).await;
        }
    }

    fn place_among(&self, bootstrap: &Bootstrap) -> Option<usize> {
        bootstrap.founders.iter().position(|it| it.incarnation == self.0.profile.incarnation)
    }

    /// Follows any leader that the others know of. Failing that, returns the configuration of a new group, if founding one is safe,
    /// and how much longer each step of that may take.
    async fn look_around(&self, turn: usize) -> Option<(Bootstrap, Duration)> {
        let seeds = &self.0.config.seeds;
        let asked = seeds.iter().take(SEEDS_ASKED).chain(seeds.get(turn % seeds.len().max(1)));
        let observations = self.survey(asked.cloned().collect(), false).await;
        let slack = transfer_time(&observations);
        match self.plan_founding(observations).await {
            Ok(bootstrap) => {
                self.wait_for("an election".into());
                Some((bootstrap, slack))
            }
            Err(Wait(what)) => {
                let advice = |other| {
                    format!(
                        "{what}; or --seeds in common with {other}, unless one is of a copy of the cluster"
                    )
                };
                self.wait_for(self.stranger().map_or_else(|| what.clone(), advice));
                None
            }
        }
    }

    async fn plan_founding(&self, observations: Vec<Observation>) -> Result<Bootstrap, Wait> {
        let bootstrap = self.judge(&observations).await?;
        if let Some(founder) = observations.iter().find(|it| it.is_founding) {
            return Err(format!("{} to send the catalog to the voters", founder.profile.address).into());
        }
        if bootstrap.has_live_quorum {
            return Ok(bootstrap);
        }
        // Only a founder asks every member, and only once nothing else is wanting.
        let members = self.members_of_best_log(&observations).await.map_err(Wait::after)?;
        self.check_seeds(&bootstrap, &members).await?;
        self.place_among(&bootstrap).ok_or("the voters")?;
        let (observations, members) = self.survey_members(observations).await.map_err(Wait::after)?;
        let surveyed = self.judge(&observations).await?;
        if surveyed.best != bootstrap.best {
            self.check_seeds(&surveyed, &members).await?;
        }
        if let Some(stranger) =
            observations.iter().find(|it| it.witness.log_end.is_some() && !members.knows(&it.profile))
        {
            let address = &stranger.profile.address;
            return Err(
                format!("{OVERRIDE}, as {address} has voted in a history that the latest log lacks").into()
            );
        }
        if surveyed.voter_count() == 1 {
            self.check_members_of_only_voter(surveyed.best.epoch, &observations, &members).await?;
        }
        if surveyed.voter_count() <= 2
            && self.0.started_at.elapsed() < CALL_PATIENCE
            && !(members.disks.len() == 1
                && self.0.started_at.elapsed() >= LONE_PATIENCE
                && self.is_own_only_seed().await)
        {
            return Err("a call from other members, for a while".into());
        }
        self.confirm_cluster(surveyed.best.epoch.cluster, &members).await.map_err(Wait::after)?;
        Ok(surveyed)
    }

    /// An only voter's disk may be old, and then only the other members can tell.
    async fn check_members_of_only_voter(
        &self,
        epoch: Epoch,
        observations: &[Observation],
        members: &Roster,
    ) -> Result<(), Wait> {
        for (address, disk) in self.possible_members(observations, members).await? {
            if observations.iter().any(|it| it.profile.disk == disk) {
                continue;
            }
            let what = match observations.iter().find(|it| it.profile.address == address) {
                None => format!("the member at {address}, which may have become a voter"),
                Some(it) if epoch.follows_an_override() && it.profile.machine != self.0.profile.machine => {
                    format!("the former disk of the member at {address}, which may know of more members")
                }
                Some(_) => continue,
            };
            return Err(format!("{what}; or {OVERRIDE}").into());
        }
        Ok(())
    }

    /// The disks of the `members`, by address, and of those that only the other logs list. An override may have lost their joining, and
    /// they may have joined again since, although they are no seeds.
    async fn possible_members(
        &self,
        observations: &[Observation],
        members: &Roster,
    ) -> Result<BTreeMap<String, u64>, Wait> {
        let mut disks = members.disks.clone();
        for observation in observations {
            let Some(log) = &observation.witness.log_end else { continue };
            let listed = self.members_known_to(&observation.profile.address, log.epoch.cluster).await;
            let listed = listed.map_err(Wait::after)?.disks.into_iter();
            disks.extend(
                listed.filter(|(address, disk)| !members.lists(address) && !members.has_removed(*disk)),
            );
        }
        Ok(disks)
    }

    async fn check_seeds(&self, bootstrap: &Bootstrap, members: &Roster) -> Result<(), Wait> {
        let doubt =
            self.seed_in_doubt(bootstrap.best.epoch.cluster, members, bootstrap.voter_count() == 1).await;
        doubt.map_or(Ok(()), |seed| Err(Wait(format!("{seed}; or {OVERRIDE}"))))
    }

    /// The new group that these answers allow, as far as the logs go. If any knows of a leader, follows that instead.
    async fn judge(&self, observations: &[Observation]) -> Result<Bootstrap, Wait> {
        // A disk with another cluster's batches neither follows these nodes, nor founds a group for them.
        let verdicts = observations.iter().filter_map(|it| Some(self.check_cluster(it.cluster?)));
        if let Some(Err(error)) = verdicts.reduce(Result::or) {
            return Err(Wait::after(error));
        }
        // A node of no cluster may hear of several.
        let mut leaders = Vec::from_iter(observations.iter().filter_map(|it| it.leader.clone()));
        leaders.sort();
        let latest = BTreeMap::from_iter(leaders.into_iter().map(|leader| (leader.epoch.cluster, leader)));
        let mut refusal = None;
        for leader in latest.into_values() {
            if self.is_unknown_to(&leader).await {
                // Without an operator's word, that group may be the one that went on from old disks.
                if leader.epoch.overrides(self.position().epoch) {
                    self.start_afresh(
                        leader,
                        "an operator has had the cluster go on from before this node joined",
                    );
                    return Err("a restart".into());
                }
                refusal = Some(
                    format!(
                        "its own leader or a restart, as the group of {} does not know it",
                        leader.address
                    )
                    .into(),
                );
                self.0.other_leader.send_replace(Some(leader));
                continue;
            }
            match self.follow(leader.clone()).await {
                Ok(()) => return Err(self.wait_for_leader(&leader).await),
                Err(error) => refusal = Some(Wait::after(error)),
            }
        }
        refusal.map_or(Ok(()), Err)?;
        let Some(bootstrap) = Bootstrap::new(&witnesses(observations.to_vec()), witnesses_needed) else {
            return Err(self.wait_without_a_log(observations));
        };
        if bootstrap.is_safe() && bootstrap.is_complete() {
            return Ok(bootstrap);
        }
        Err(Wait(if bootstrap.has_live_quorum {
            "an election".into()
        } else if !bootstrap.is_complete() {
            // Its voters may be silent because the disk is another cluster's, and then an override is no way out.
            let members = self.known_members().await;
            self.check_unclaimed(bootstrap.best.epoch.cluster, &members).await.map_err(Wait::after)?;
            if self.stranger().is_some() {
                self.check_seeds(&bootstrap, &members).await?;
            }
            format!("more of the voters ({}), or {OVERRIDE}", Vec::from_iter(bootstrap.absent).join(", "))
        } else if bootstrap.missing > 0 {
            format!("{} more of the voters with their disks, or {OVERRIDE}", bootstrap.missing)
        } else {
            format!("a voter with all that was committed, as those that answer have old disks; or {OVERRIDE}")
        }))
    }

    /// None of those that have answered has a log. Without a network, not even this node may be among them.
    fn wait_without_a_log(&self, observations: &[Observation]) -> Wait {
        let (identity, own) = (self.identity(), &self.0.profile.address);
        let has_answered = |voter: &String| observations.iter().any(|it| it.profile.address == *voter);
        let silent = Vec::from_iter(identity.voters.into_iter().filter(|it| it != own && !has_answered(it)));
        if !silent.is_empty() {
            Wait(format!("the voters ({}), which do not answer", silent.join(", ")))
        } else if observations.is_empty() {
            "its network, as it cannot even reach itself".into()
        } else if observations.iter().any(|it| it.is_orphan) {
            "a node that has the catalog; if none has, see `tessera salvage`".into()
        } else if identity.cluster.is_none() && observations.iter().all(|it| it.cluster.is_none()) {
            "`tessera init`, or a seed that is part of a cluster".into()
        } else {
            "a voter with a log of the catalog; if none has one, see `tessera salvage`".into()
        }
    }

    /// Whether this process is a member, and that leader's later group does not know it. There is no way back from a later group.
    async fn is_unknown_to(&self, leader: &Leader) -> bool {
        let (own, cluster) = (self.position().epoch, leader.epoch.cluster);
        self.holder().is_some()
            && own.cluster == cluster
            && own < leader.epoch
            && !self
                .members_known_to(&leader.address, cluster)
                .await
                .is_ok_and(|it| it.knows(&self.0.profile))
    }

    async fn wait_for_leader(&self, leader: &Leader) -> Wait {
        if let Err(error) = self.rejoin_if_displaced(leader).await {
            return Wait(format!("{NOT_ACCEPTED}{error}"));
        }
        // A node that is turned away gets no heartbeats, and should go on saying why.
        let before = self.0.waiting_for.lock().clone();
        Wait(if before.starts_with(NOT_ACCEPTED) && self.holder().is_none() {
            before
        } else {
            "the leader".into()
        })
    }
}
