//! The log of a Raft instance, with openraft's types spelt out as release 0.3 had them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use crate::catalog::{Catalog, Command, Outcome, Refusal};
use crate::{Epoch, by_name, by_position};

/// For how many entries a proposal was remembered, and might be repeated.
pub const WINDOW: u64 = 4096;

#[derive(Deserialize)]
enum Write {
    Append(Vec<Entry>),
    Truncate(u64),
    Replace(Option<Box<Replica>>, Vec<Entry>),
}

#[derive(Deserialize)]
struct Entry(LogId, Payload);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct LogId {
    /// The term.
    pub leader_id: u64,
    pub index: u64,
}

#[derive(Deserialize)]
enum Payload {
    Blank,
    Normal { id: u64, after: u64, command: Box<Command> },
    Membership(Membership),
}

#[derive(Serialize, Deserialize)]
pub struct Membership {
    configs: Vec<BTreeSet<u64>>,
    nodes: BTreeMap<u64, Location>,
}

#[derive(Serialize, Deserialize)]
struct Location {
    disk: u64,
    address: String,
}

#[derive(Serialize, Deserialize)]
pub struct StoredMembership {
    pub log_id: Option<LogId>,
    pub membership: Membership,
}

#[derive(Serialize, Deserialize)]
struct Replica {
    epoch: Epoch,
    applied: Option<LogId>,
    membership: StoredMembership,
    catalog: Catalog,
    verdicts: BTreeMap<u64, Option<Result<Outcome, Refusal>>>,
    proposals: VecDeque<u64>,
}

impl Replica {
    fn apply(&mut self, Entry(log_id, payload): Entry) {
        self.applied = Some(log_id);
        match payload {
            Payload::Blank => _ = self.catalog.apply(&Command::Elected { term: log_id.leader_id }),
            Payload::Membership(membership) => {
                self.membership = StoredMembership { log_id: Some(log_id), membership }
            }
            Payload::Normal { id, after, .. }
                if self.verdicts.contains_key(&id) || log_id.index > after + WINDOW => {}
            Payload::Normal { id, command, .. } => {
                _ = self.catalog.apply(&command);
                self.verdicts.insert(id, None);
                self.proposals.push_back(id);
                if self.proposals.len() as u64 > WINDOW
                    && let Some(oldest) = self.proposals.pop_front()
                {
                    self.verdicts.remove(&oldest);
                }
            }
        }
    }
}

/// The state after every entry in the records of a log. That is a nil if the instance never had any, or if entries are missing.
pub fn log(records: &[Vec<u8>]) -> Option<Vec<u8>> {
    let (mut snapshot, mut entries) = (None, BTreeMap::new());
    let indexed = |entries: Vec<Entry>| entries.into_iter().map(|entry| (entry.0.index, entry));
    for record in records {
        for write in by_position::<Vec<Write>>(record)? {
            match write {
                Write::Append(appended) => entries.extend(indexed(appended)),
                Write::Truncate(from) => drop(entries.split_off(&from)),
                Write::Replace(replica, later) => (snapshot, entries) = (replica, indexed(later).collect()),
            }
        }
    }
    for (index, entry) in entries {
        snapshot.take_if(|replica| index != replica.applied.map_or(0, |last| last.index) + 1);
        let Some(replica) = &mut snapshot else { break };
        replica.apply(entry);
    }
    if let Some(replica) = &mut snapshot {
        replica.catalog.convert();
        // No process is left that could repeat a proposal.
        (replica.verdicts, replica.proposals) = Default::default();
    }
    by_name(&snapshot)
}
