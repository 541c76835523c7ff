//! The decisions of recovery, free of sockets and clocks so that a model can explore them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// Names an instance within its group.
pub type InstanceId = u64;

/// Names one Raft group. A group that succeeds another has a greater epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// One more than any that its founder knew of.
    pub count: u64,
    /// Tells apart two that were founded at the same time.
    pub nonce: u64,
    /// Drawn at random when the cluster was created.
    pub cluster: u64,
}

/// A group founded by force outranks any that the missing voters might found among themselves.
pub(super) const FORCED_EPOCHS: u64 = 1 << 32;

impl Epoch {
    /// Whether an operator has overridden the voters since that epoch.
    pub(super) fn overrides(self, earlier: Self) -> bool {
        self.count / FORCED_EPOCHS > earlier.count / FORCED_EPOCHS
    }

    /// Whether one ever has.
    pub(crate) fn follows_an_override(self) -> bool {
        self.count >= FORCED_EPOCHS
    }
}

/// Orders the entries of all groups: the epoch, then the term and the index.
pub type Rank = (Epoch, (u64, u64));

/// Where an instance runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    /// The disk that holds its log.
    pub disk: u64,
    /// Where it is reached.
    pub address: String,
}

/// The voters of a group: one set, or two while they are being changed.
pub type Voters = Vec<BTreeMap<InstanceId, Location>>;

/// Where a log ends.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogEnd {
    /// The group that it belongs to.
    pub epoch: Epoch,
    /// The term and index of its last entry. Term 0 means that the cluster has never had a leader.
    pub last: (u64, u64),
    /// The latest voters in it, committed or not.
    pub voters: Voters,
}

impl LogEnd {
    /// Of two logs, the one of higher rank holds every committed entry of the other.
    pub fn rank(&self) -> Rank {
        (self.epoch, self.last)
    }
}

/// What one process says about itself.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Witness {
    /// Who it is.
    pub location: Location,
    /// Names the process, and the instance that it will have if it becomes a founder.
    pub incarnation: u64,
    /// The greatest epoch that it has been fenced for.
    pub promised: Epoch,
    /// Its live instance.
    pub instance: Option<(Epoch, InstanceId)>,
    /// Its best log.
    pub log_end: Option<LogEnd>,
    /// The latest entry that it knows to have been committed, which a node that never voted may know too.
    pub committed: Option<Rank>,
}

/// The configuration that a new group would start with, given what some processes say.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Bootstrap {
    /// The best log that any of them has.
    pub best: LogEnd,
    /// Those of them that stand for a voter of that log, in a fixed order.
    pub founders: Vec<Witness>,
    /// One that has the best log, if no founder does: a leader that had just given up its vote.
    pub former_voter: Option<Witness>,
    /// The voters of the new group: the founders in new instances, and the absent in their old ones.
    pub voters: Voters,
    /// How many more voters must answer before it is safe.
    pub missing: usize,
    /// The addresses of the voters that have not answered. Each may have the only log that is not stale.
    pub absent: BTreeSet<String>,
    /// The latest entry that any of them knows to have been committed.
    pub committed: Option<Rank>,
    /// Whether enough of the old instances are live to elect a leader, so that no new group is needed.
    pub has_live_quorum: bool,
}

/// How many of so many voters must be heard. An entry is committed on a majority, and one of those may have
/// lost it, so the witnesses must share two with every majority: 4 of 5, 3 of 4, and all of 3 or fewer.
pub fn witnesses_needed(voters: usize) -> usize {
    (voters - majority(voters) + 2).min(voters)
}

fn majority(voters: usize) -> usize {
    voters / 2 + 1
}

impl Bootstrap {
    /// `None` if no witness has a log. `needed` is [`witnesses_needed`], except to show that less fails.
    pub fn new(witnesses: &[Witness], needed: fn(usize) -> usize) -> Option<Self> {
        let best = witnesses.iter().filter_map(|it| it.log_end.as_ref()).max_by_key(|it| it.rank())?.clone();
        let (mut founders, mut voters) = (BTreeSet::new(), Voters::new());
        let (mut missing, mut absent, mut has_live_quorum) = (0, BTreeSet::new(), true);
        for old in &best.voters {
            let (mut new, mut intact, mut emptied, mut live) = (BTreeMap::new(), 0, 0, 0);
            let stand_ins = stand_ins(old, witnesses);
            for (id, location) in old {
                let Some(witness) = stand_ins.get(id).copied() else {
                    new.insert(*id, location.clone());
                    absent.insert(location.address.clone());
                    continue;
                };
                // Before its first leader a voter has no log to lose.
                let has_log = witness.log_end.is_some() || best.last.0 == 0;
                *(if has_log && witness.location.disk == location.disk {
                    &mut intact
                } else {
                    &mut emptied
                }) += 1;
                live += usize::from(witness.instance == Some((best.epoch, *id)));
                new.insert(witness.incarnation, witness.location.clone());
                founders.insert(witness.clone());
            }
            // An emptied disk is known to be stale, and only one stale disk is allowed for.
            missing = missing.max(needed(old.len()).saturating_sub(intact + usize::min(emptied, 1)));
            has_live_quorum &= live >= majority(old.len());
            voters.push(new);
        }
        voters.dedup();
        let committed = witnesses.iter().filter_map(|witness| witness.committed);
        let committed = committed.filter(|(epoch, _)| epoch.cluster == best.epoch.cluster).max();
        let founders = Vec::from_iter(founders);
        let has_best = |witness: &&Witness| witness.log_end.as_ref() == Some(&best);
        let former_voter =
            founders.iter().chain(witnesses).find(has_best).filter(|it| !founders.contains(it)).cloned();
        Some(Self { best, founders, former_voter, voters, missing, absent, committed, has_live_quorum })
    }

    /// Whether the best log lacks a committed entry, which shows that too many disks are stale.
    pub fn is_behind(&self) -> bool {
        Some(self.best.rank()) < self.committed
    }

    /// Whether founding the group loses nothing, if at most one disk is stale.
    pub fn is_safe(&self) -> bool {
        self.missing == 0 && !self.is_behind()
    }

    /// Whether no voter is left out that could know more. A live majority has forgotten nothing.
    pub fn is_complete(&self) -> bool {
        self.absent.is_empty() || self.has_live_quorum
    }

    /// The most voters in any set of the best log.
    pub fn voter_count(&self) -> usize {
        self.best.voters.iter().map(BTreeMap::len).max().unwrap_or(0)
    }

    /// Those whose logs the founding rests on.
    pub fn to_fence(&self) -> Vec<Witness> {
        self.founders.iter().chain(&self.former_voter).cloned().collect()
    }

    /// An epoch above all that the founders know of.
    pub fn epoch(&self, nonce: u64) -> Epoch {
        let promised = self.founders.iter().chain(&self.former_voter).map(|founder| founder.promised.count);
        Epoch { count: promised.fold(self.best.epoch.count, u64::max) + 1, nonce, ..self.best.epoch }
    }

    /// Whether `fenced`, made from what the founders said once they were fenced, allows the founding.
    /// If the voters have changed since the survey, one may have an instance that it started after its fence.
    pub fn is_confirmed_by(&self, fenced: &Self) -> bool {
        fenced.missing == 0
            && fenced.absent.is_subset(&self.absent)
            && Some(fenced.best.rank()) >= self.committed
            && (fenced.best.epoch, &fenced.best.voters) == (self.best.epoch, &self.best.voters)
    }
}

/// For each instance, the witness with its disk and address; failing that, one that has its disk at a new address, or a
/// new disk at its address. None stands for two instances, not even with a copy of another's disk.
fn stand_ins<'a>(
    instances: &BTreeMap<InstanceId, Location>,
    witnesses: &'a [Witness],
) -> BTreeMap<InstanceId, &'a Witness> {
    let likenesses: [fn(&Location, &Location) -> bool; 3] =
        [|a, b| a == b, |a, b| a.disk == b.disk, |a, b| a.address == b.address];
    let (mut free, mut chosen) = (Vec::from_iter(witnesses), BTreeMap::new());
    for is_like in likenesses {
        for (id, location) in instances {
            if let Some(index) = free.iter().position(|witness| is_like(&witness.location, location)) {
                chosen.entry(*id).or_insert_with(|| free.remove(index));
            }
        }
    }
    chosen
}
