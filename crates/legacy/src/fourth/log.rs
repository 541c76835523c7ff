//! The log of a Raft instance of release 0.4.

use std::collections::{BTreeMap, VecDeque};

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::{Catalog, Command};
use crate::log::{LogId, Membership, StoredMembership, WINDOW};
use crate::{Epoch, by_name};

#[derive(Deserialize)]
enum Write {
    Append(Vec<Entry>),
    Truncate(u64),
    Replace { snapshot: Option<Box<Replica<IgnoredAny>>>, entries: Vec<Entry> },
}

#[derive(Deserialize)]
struct Entry {
    log_id: LogId,
    payload: Payload,
}

#[derive(Deserialize)]
enum Payload {
    Blank,
    Normal { id: u64, after: u64, command: Box<Command> },
    Membership(Membership),
}

#[derive(Serialize, Deserialize)]
struct Replica<Verdict> {
    epoch: Epoch,
    applied: Option<LogId>,
    membership: StoredMembership,
    catalog: Catalog,
    verdicts: BTreeMap<u64, Verdict>,
    proposals: VecDeque<u64>,
}

impl Replica<IgnoredAny> {
    fn apply(&mut self, Entry { log_id, payload }: Entry) {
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
                self.verdicts.insert(id, IgnoredAny);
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

/// As [`log`](crate::log()), for release 0.4.
pub fn log_of_fourth_release(records: &[Vec<u8>]) -> Option<Vec<u8>> {
    let (mut snapshot, mut entries) = (None, BTreeMap::new());
    let indexed = |entries: Vec<Entry>| entries.into_iter().map(|entry| (entry.log_id.index, entry));
    for record in records {
        for write in rmp_serde::from_slice::<Vec<Write>>(record).ok()? {
            match write {
                Write::Append(appended) => entries.extend(indexed(appended)),
                Write::Truncate(from) => drop(entries.split_off(&from)),
                Write::Replace { snapshot: first, entries: later } => {
                    (snapshot, entries) = (first, indexed(later).collect())
                }
            }
        }
    }
    for (index, entry) in entries {
        snapshot.take_if(|replica| index != replica.applied.map_or(0, |last| last.index) + 1);
        let Some(replica) = &mut snapshot else { break };
        replica.apply(entry);
    }
    // No process is left that could repeat a proposal.
    by_name(&snapshot.map(|replica| {
        let Replica { epoch, applied, membership, catalog, .. } = *replica;
        Replica::<()> {
            epoch,
            applied,
            membership,
            catalog,
            verdicts: BTreeMap::new(),
            proposals: VecDeque::new(),
        }
    }))
}
