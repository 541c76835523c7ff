//! The replicated state: the catalog, the seats, and enough history to apply each proposal only once.

use std::fmt;
use std::sync::Arc;

use imbl::{OrdMap, Vector};
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, Command, Outcome, Refusal};

use crate::recovery::{Epoch, Rank};
use crate::seat::{Entry, LogId, Seating};

/// For how many entries of the log a proposal is remembered, and may be repeated.
const WINDOW: u64 = 4096;

/// A follower that is further behind than this is sent the whole replica.
const RECENT_MAX: usize = 256;

/// How far a replica has come. Later is greater, across groups too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    pub index: u64,
}

/// A command that can safely be sent again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proposal {
    pub id: u64,
    /// An index that had been committed before the proposal was first sent.
    pub after: u64,
    pub command: Arc<Command>,
}

impl Proposal {
    pub fn new(after: u64, command: Command) -> Self {
        Self { id: crate::random(), after, command: Arc::new(command) }
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "proposal {:x}", self.id)
    }
}

/// What became of a proposal. `None` if it came too late to tell whether it is a repetition.
pub type Verdict = Option<Result<Outcome, Refusal>>;

/// Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Replica {
    pub epoch: Epoch,
    pub applied: Option<LogId>,
    pub seating: Seating,
    pub catalog: Arc<Catalog>,
    #[serde(deserialize_with = "tessera_catalog::read_map")]
    verdicts: OrdMap<u64, Verdict>,
    /// The keys of `verdicts`, oldest first.
    proposals: Vector<u64>,
}

impl Replica {
    pub fn position(&self) -> Position {
        Position { epoch: self.epoch, index: self.applied.map_or(0, |applied| applied.index) }
    }

    pub fn rank(&self) -> Rank {
        (self.epoch, self.applied.map_or((0, 0), |last| (last.leader_id.term, last.index)))
    }

    pub fn apply(&mut self, entry: &Entry) -> Verdict {
        self.applied = Some(entry.log_id);
        match &entry.payload {
            // Every leader begins its term with a blank entry.
            EntryPayload::Blank => {
                Some(self.command(&Command::Elected { term: entry.log_id.leader_id.term }))
            }
            EntryPayload::Membership(seats) => {
                self.seating = Seating::new(Some(entry.log_id), seats.clone());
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
        let verdict = Some(self.command(&proposal.command));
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
}

/// What a follower is sent. All of it is committed.
#[derive(Clone, Serialize, Deserialize)]
pub enum News {
    Entries(Vec<Entry>),
    Replica(Replica),
}

impl Applied {
    pub fn new(replica: Replica) -> Self {
        Self { replica, recent: Vector::new() }
    }

    pub fn apply(&mut self, entry: Entry) -> Verdict {
        let verdict = self.replica.apply(&entry);
        self.recent.push_back(entry);
        if self.recent.len() > RECENT_MAX {
            self.recent.pop_front();
        }
        verdict
    }

    /// The entries that a follower lacks, if they are all at hand.
    pub fn since(&self, follower: Position) -> Option<Vec<Entry>> {
        let here = self.replica.position();
        let had = self.recent.len().checked_sub(here.index.saturating_sub(follower.index) as usize)?;
        (follower.epoch == here.epoch).then(|| self.recent.skip(had).into_iter().collect())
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
        let first = Proposal::new(0, Command::Elected { term: 1 });
        assert_eq!(apply(&first), (Some(Ok(Outcome::Done)), 1));
        assert_eq!(apply(&first), (Some(Ok(Outcome::Done)), 1));
        for after in 0..WINDOW {
            apply(&Proposal::new(after, Command::SetRules { rules: Rules::default() }));
        }
        assert_eq!(apply(&first), (None, 1));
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
