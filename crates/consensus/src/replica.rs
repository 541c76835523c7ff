//! The replicated state: the catalog, the instances, and enough history to apply each proposal only once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use imbl::{OrdMap, Vector};
use openraft::{EntryPayload, Membership};
use serde::{Deserialize, Serialize};
use tessera_catalog::{Branch, Catalog, Command, NodeId, Outcome, Refusal, RunCommand};

use crate::entry::{Entry, LogId, Proposal, StoredMembership, Verdict, bytes_of};
use crate::recovery::{Epoch, InstanceId, Location, LogEnd, Rank};

/// For how many entries of the log a proposal is remembered, and may be repeated.
const WINDOW: u64 = 4096;

/// A follower that is further behind than this, and than an eighth of the replica's size, is sent the whole replica.
const RECENT_MIN: usize = 256;
/// A follower has to apply these within one call.
const ENTRIES_AT_ONCE_MAX: usize = 2048;

/// The least speed at which a replica is taken to be encoded, decoded and stored. Sending may take any time, so long as it makes progress.
const TRANSFER_BYTES_PER_SECOND: f64 = 2e6;

/// How far a replica has come. Later is greater, across groups too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    pub index: u64,
}

/// Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Replica {
    pub epoch: Epoch,
    pub applied: Option<LogId>,
    pub membership: StoredMembership,
    pub catalog: Arc<Catalog>,
    #[serde(deserialize_with = "tessera_catalog::read_map")]
    verdicts: OrdMap<u64, Verdict>,
    /// The keys of `verdicts`, oldest first.
    proposals: Vector<u64>,
}

/// What is read of the replica that another release has left. Its verdicts may be refusals that this release lacks, and no process is
/// left that could repeat their proposals.
#[derive(Deserialize)]
pub struct Folded {
    epoch: Epoch,
    applied: Option<LogId>,
    membership: StoredMembership,
    catalog: Arc<Catalog>,
}

impl From<Folded> for Replica {
    fn from(Folded { epoch, applied, membership, catalog }: Folded) -> Self {
        Self { epoch, applied, membership, catalog, ..Self::default() }
    }
}

impl LogEnd {
    pub(crate) fn new(epoch: Epoch, last: LogId, instances: &Membership<InstanceId, Location>) -> Self {
        let location = |id: &InstanceId| Some((*id, instances.get_node(id)?.clone()));
        let voters = instances.get_joint_config().iter().map(|ids| ids.iter().filter_map(location).collect());
        Self { epoch, last: (last.leader_id.term, last.index), voters: voters.collect() }
    }

    pub(crate) fn of(replica: &Replica) -> Self {
        Self::new(
            replica.epoch,
            replica.applied.expect("a log starts with an entry"),
            replica.membership.membership(),
        )
    }
}

impl Replica {
    /// The members that vote, with their instances; during a change, the newer ones.
    pub fn voters(&self) -> BTreeMap<NodeId, InstanceId> {
        self.voting_instances().filter_map(|instance| Some((self.member_with(instance)?, instance))).collect()
    }

    /// False from the removal of a voter until the change of voters that follows it is complete.
    pub fn only_members_vote(&self) -> bool {
        self.voting_instances().all(|instance| self.member_with(instance).is_some())
    }

    fn voting_instances(&self) -> impl Iterator<Item = InstanceId> {
        self.membership.membership().get_joint_config().iter().flatten().copied()
    }

    fn member_with(&self, instance: InstanceId) -> Option<NodeId> {
        let (location, nodes) =
            (self.membership.membership().get_node(&instance)?, self.catalog.members.nodes());
        let (node, _) = (nodes.iter().find(|(_, node)| node.profile.disk == location.disk))
            .or_else(|| nodes.iter().find(|(_, node)| node.profile.address == location.address))?;
        Some(*node)
    }

    pub fn position(&self) -> Position {
        Position { epoch: self.epoch, index: self.applied.map_or(0, |applied| applied.index) }
    }

    pub fn rank(&self) -> Rank {
        (self.epoch, self.applied.map_or((0, 0), |last| (last.leader_id.term, last.index)))
    }

    /// Whether it has applied all that an `earlier` replica has, in that order and with the same outcomes. The ids of proposals are random,
    /// so the latest of them name a history. False if it has gone on for so long that it no longer remembers them.
    pub fn continues(&self, earlier: &Self) -> bool {
        let Some(last) = earlier.proposals.back() else { return true };
        let shared = self.proposals.iter().rev().skip_while(|id| *id != last);
        let is_alike = |(own, its): (&u64, &u64)| own == its && self.verdicts[own] == earlier.verdicts[its];
        self.verdicts.contains_key(last)
            && self.catalog.revision >= earlier.catalog.revision
            && shared.zip(earlier.proposals.iter().rev()).all(is_alike)
    }

    /// Roughly the size of what grows in it, once encoded.
    pub fn bytes(&self) -> usize {
        let Catalog { inputs, files, runs, .. } = &*self.catalog;
        let Branch { versions, rules, .. } = runs.main();
        let (batches, restore, files, rule_sets) =
            (inputs.batches(), inputs.restore(), files.recorded(), runs.rule_sets());
        let rule_files = rule_sets.values().chain([rules]).flat_map(|rules| rules.iter());
        200 * (batches.len() + restore.as_ref().map_or(0, |restore| restore.awaited.len()))
            + 50 * (files.len() + versions.len() + 3 * self.catalog.inputs.ledger().volumes.len())
            + rule_files.map(|file| file.text.len()).sum::<usize>()
            + self.catalog.kept_changes_bytes() as usize
    }

    /// What to add to the time limit of any step that handles all of it.
    pub fn transfer_time(&self) -> Duration {
        Duration::from_secs_f64(self.bytes() as f64 / TRANSFER_BYTES_PER_SECOND)
    }

    pub fn apply(&mut self, entry: &Entry) -> Verdict {
        self.applied = Some(entry.log_id);
        match &entry.payload {
            // Every leader begins its term with a blank entry.
            EntryPayload::Blank => {
                Some(self.command(&RunCommand::Elected { term: entry.log_id.leader_id.term }.into()))
            }
            EntryPayload::Membership(instances) => {
                self.membership = StoredMembership::new(Some(entry.log_id), instances.clone());
                None
            }
            EntryPayload::Normal(proposal) => self.apply_once(proposal, entry.log_id.index),
        }
    }

    pub fn command(&mut self, command: &Command) -> Result<Outcome, Refusal> {
        Arc::make_mut(&mut self.catalog).apply(command)
    }

    fn apply_once(&mut self, proposal: &Proposal, index: u64) -> Verdict {
        if let Some(verdict) = self.verdicts.get(&proposal.id) {
            return verdict.clone();
        }
        if index > proposal.after + WINDOW {
            return None;
        }
        let is_stale = proposal.access_changes.is_some_and(|it| it != self.catalog.settings.access_changes());
        let mut apply = |command: &Command| {
            proposal
                .last_cancellation
                .map_or(Ok(()), |seen| self.catalog.check_not_cancelled(seen, command))?;
            self.command(command)
        };
        let verdict = Some(if is_stale { Err(Refusal::GuardsChanged) } else { apply(&proposal.command) });
        if let (Some(Ok(Outcome::Saved { created: true, .. })), Some(at_ms)) = (&verdict, proposal.runs_at_ms)
        {
            // If this is refused, its sender asks again and learns why.
            _ = apply(&RunCommand::StartRun { rebuild: false, at_ms }.into());
        }
        self.verdicts.insert(proposal.id, verdict.clone());
        self.proposals.push_back(proposal.id);
        if self.proposals.len() as u64 > WINDOW
            && let Some(oldest) = self.proposals.pop_front()
        {
            self.verdicts.remove(&oldest);
        }
        verdict
    }
}

/// A replica with its latest entries, for those who follow it. Cheap to clone.
#[derive(Clone, Default)]
pub struct Applied {
    pub replica: Replica,
    recent: Vector<Entry>,
    recent_bytes: usize,
}

/// What a follower is sent. All of it is committed.
#[derive(Clone, Serialize, Deserialize)]
pub enum CatchUp {
    Entries(Vec<Entry>),
    Replica(Replica),
}

impl Applied {
    pub fn new(replica: Replica) -> Self {
        Self { replica, ..Self::default() }
    }

    pub fn apply(&mut self, entry: Entry) -> Verdict {
        let verdict = self.replica.apply(&entry);
        self.recent_bytes += bytes_of(&entry);
        self.recent.push_back(entry);
        while self.recent.len() > RECENT_MIN && self.recent_bytes > self.replica.bytes() / 8 {
            self.recent_bytes -= self.recent.pop_front().as_ref().map_or(0, bytes_of);
        }
        verdict
    }

    /// The next entries that a follower lacks, if they are at hand.
    pub fn since(&self, follower: Position) -> Option<Vec<Entry>> {
        let here = self.replica.position();
        let had = self.recent.len().checked_sub(here.index.saturating_sub(follower.index) as usize)?;
        (follower.epoch == here.epoch)
            .then(|| self.recent.skip(had).into_iter().take(ENTRIES_AT_ONCE_MAX).collect())
    }
}

#[cfg(test)]
mod tests {
    use tessera_catalog::Rules;

    use super::*;

    #[test]
    fn a_proposal_is_applied_at_most_once_however_late_it_is_repeated() {
        let (mut replica, mut index) = (Replica::default(), 0);
        let mut apply = |proposal: &Proposal| {
            index += 1;
            let payload = EntryPayload::Normal(proposal.clone());
            let verdict = replica.apply(&Entry { log_id: LogId::new_term_index(1, index), payload });
            (verdict, replica.catalog.revision)
        };
        let first = Proposal::new(0, RunCommand::Elected { term: 1 }.into());
        assert_eq!(apply(&first), (Some(Ok(Outcome::Done)), 1));
        assert_eq!(apply(&first), (Some(Ok(Outcome::Done)), 1));
        for after in 0..WINDOW {
            apply(&Proposal::new(after, RunCommand::SetRules { rules: Rules::default(), at_ms: 0 }.into()));
        }
        assert_eq!(apply(&first), (None, 1));
    }

    #[test]
    fn a_replica_continues_only_those_whose_proposals_it_has_applied_in_the_same_order() {
        let after = |ids: &[u64]| {
            let mut replica = Replica::default();
            for &id in ids {
                replica.apply_once(
                    &Proposal { id, ..Proposal::new(0, RunCommand::Elected { term: 1 }.into()) },
                    1,
                );
            }
            replica
        };
        let cases: [(&[u64], &[u64], bool); 6] = [
            (&[], &[1], true),
            (&[1, 2], &[1, 2], true),
            (&[1, 2], &[1, 2, 3], true),
            (&[1, 2], &[1], false),
            (&[1, 2], &[1, 3, 4], false),
            (&[1, 2, 3], &[1, 4, 3], false),
        ];
        for (earlier, later, expected) in cases {
            assert_eq!(after(later).continues(&after(earlier)), expected, "{earlier:?}, {later:?}");
        }
    }

    #[test]
    fn the_larger_the_catalog_the_further_a_follower_may_lag_without_being_sent_all_of_it() {
        for (batches, is_at_hand) in [(0, false), (10_000, true)] {
            let (mut applied, batch) = (Applied::default(), Arc::default());
            let catalog = Arc::make_mut(&mut applied.replica.catalog);
            catalog
                .inputs
                .stage_batches()
                .extend((0..batches).map(|id: u32| (id.to_string(), Arc::clone(&batch))));
            for index in 1..=3_000 {
                applied
                    .apply(Entry { log_id: LogId::new_term_index(1, index), payload: EntryPayload::Blank });
            }
            let sent = applied.since(Position::default()).map(|entries| entries.len());
            assert_eq!(sent, is_at_hand.then_some(ENTRIES_AT_ONCE_MAX));
        }
    }

    #[test]
    fn a_replica_that_claims_more_verdicts_than_it_has_is_refused() {
        let mut bytes = postcard::to_stdvec(&Replica::default()).unwrap();
        // It ends with the numbers of verdicts and of proposals.
        bytes.truncate(bytes.len() - 2);
        bytes.extend(postcard::to_stdvec(&(1_u64 << 50)).unwrap());
        assert!(postcard::from_bytes::<Replica>(&bytes).is_err());
    }
}
