//! Raft with joint consensus, cut down to what matters for safety. A leader sends its whole log at once,
//! and remembers acknowledgements and votes for as long as it lives, whatever became of their senders.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tessera_consensus::recovery::{Epoch, InstanceId, LogEnd, Voters};

#[derive(Clone)]
pub struct Log {
    pub epoch: Epoch,
    /// The term and a unique value of each entry.
    pub entries: Vec<(u64, u64)>,
    pub voters: Rc<Voters>,
    /// How many entries there were once `voters` had been appended.
    pub voters_since: usize,
}

impl Log {
    pub fn log_end(&self) -> LogEnd {
        LogEnd { epoch: self.epoch, last: self.rank().1, voters: Voters::clone(&self.voters) }
    }

    pub fn rank(&self) -> (Epoch, (u64, u64)) {
        (self.epoch, (self.entries.last().map_or(0, |entry| entry.0), self.entries.len() as u64))
    }

    fn is_quorum(&self, agrees: impl Fn(&InstanceId) -> bool) -> bool {
        self.voters
            .iter()
            .all(|instances| 2 * instances.keys().filter(|id| agrees(id)).count() > instances.len())
    }
}

#[derive(Clone)]
pub enum Role {
    Follower,
    Candidate(BTreeSet<InstanceId>),
    Leader { matched: BTreeMap<InstanceId, usize>, committed: usize },
}

#[derive(Clone)]
pub struct Instance {
    pub epoch: Epoch,
    pub id: InstanceId,
    pub term: u64,
    pub role: Role,
    pub log: Option<Log>,
}

impl Instance {
    pub fn new(epoch: Epoch, id: InstanceId, log: Option<Log>) -> Self {
        Self { epoch, id, term: log.as_ref().map_or(0, |log| log.rank().1.0), role: Role::Follower, log }
    }

    pub fn campaign(&mut self) {
        if self.log.iter().flat_map(|log| log.voters.iter()).any(|instances| instances.contains_key(&self.id))
        {
            (self.term, self.role) = (self.term + 1, Role::Candidate([self.id].into()));
        }
    }

    /// Asks for a vote, or replicates.
    pub fn send_to(&mut self, other: &mut Instance) {
        let Some(log) = self.log.as_ref().filter(|_| self.epoch == other.epoch) else { return };
        match &mut self.role {
            Role::Candidate(votes) if other.term < self.term => {
                (other.term, other.role) = (self.term, Role::Follower);
                votes.extend((other.log.as_ref().map(Log::rank) <= Some(log.rank())).then_some(other.id));
            }
            Role::Leader { matched, .. } if other.term <= self.term => {
                (other.term, other.role, other.log) = (self.term, Role::Follower, Some(log.clone()));
                matched.insert(other.id, log.entries.len());
            }
            _ => {}
        }
    }

    pub fn append(&mut self, value: u64, voters: Option<Voters>) {
        let (Role::Leader { matched, .. }, Some(log)) = (&mut self.role, &mut self.log) else { return };
        log.entries.push((self.term, value));
        matched.insert(self.id, log.entries.len());
        if let Some(voters) = voters {
            (log.voters, log.voters_since) = (Rc::new(voters), log.entries.len());
        }
    }

    /// Counts votes or acknowledgements. Returns the entries, if that has committed more of them.
    pub fn count(&mut self, value: u64) -> Option<&[(u64, u64)]> {
        if matches!(&self.role, Role::Candidate(votes) if self.log.as_ref()?.is_quorum(|id| votes.contains(id)))
        {
            self.role = Role::Leader { matched: BTreeMap::new(), committed: 0 };
            self.append(value, None);
        }
        let (Role::Leader { matched, committed }, Some(log)) = (&mut self.role, &self.log) else {
            return None;
        };
        let is_committed = |length: &usize| {
            log.entries[length - 1].0 == self.term && log.is_quorum(|id| matched.get(id) >= Some(length))
        };
        *committed = (*committed + 1..=log.entries.len()).rfind(is_committed)?;
        Some(&log.entries[..*committed])
    }

    /// The voters, if this instance leads and may change them.
    pub fn settled_voters(&self) -> Option<Voters> {
        let (Role::Leader { committed, .. }, Some(log)) = (&self.role, &self.log) else { return None };
        (*committed > 0 && *committed >= log.voters_since).then(|| Voters::clone(&log.voters))
    }
}
