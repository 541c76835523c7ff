//! Sets that every worker knows by the same number, so that records can name them without a definition.
//!
//! Each set has a *steward*, the partition that it hashes to. What arrives there is a sample of what arrives anywhere.
//! So if other workers define a set to its steward twice in one round, its definitions have cost more than it does to
//! tell everyone, and the steward *announces* it. All workers hear the same announcements and number them alike.
//!
//! This is only a cache: a job starts without it, and it is emptied when it is full.

use tessera_store::{Entry, Id};
use xxhash_rust::xxh3::Xxh3Default;

use super::sets::{Sets, definition};
use crate::{
    Job,
    mesh::{Address, Channel, Inbox},
};

/// How often a steward must have been told a set.
const DEFINITIONS_MIN: usize = 2;
/// Larger sets are never announced.
const SET_MEMBERS_MAX: usize = 512;

#[derive(Debug)]
pub(crate) struct CommonSets {
    pub(super) sets: Sets,
    /// The same on every worker, whatever its memory. One pass may go beyond it by about as much again.
    members_max: usize,
    partitions: usize,
}

impl CommonSets {
    pub fn new(job: &Job) -> Self {
        Self {
            sets: Sets::default(),
            members_max: job.tuning.common_members_max,
            partitions: job.owners.len(),
        }
    }

    /// Starts afresh if there is no room. No record may be on its way.
    pub fn make_room(&mut self) {
        if self.is_full() {
            self.sets = Sets::default();
        }
    }

    /// Takes in the announcements of an exchange. Earlier sets keep their numbers.
    pub fn learn(&mut self, inbox: &mut Inbox) {
        self.sets.define(&inbox.take_entries(Channel::Sets, Address::Everyone), |_, _| ());
    }

    /// What a partition should announce, given the sets that others have defined to it, and how often.
    pub(super) fn announcements<'a>(
        &self,
        partition: usize,
        defined: impl Iterator<Item = (&'a [Id], usize)>,
    ) -> Vec<Entry> {
        let is_due = |&(set, definitions): &(&[Id], usize)| {
            definitions >= DEFINITIONS_MIN
                && set.len() <= SET_MEMBERS_MAX
                && self.steward(set) == partition
                && self.sets.find(set).is_none()
        };
        let mut entries = Vec::new();
        for (set, _) in defined.filter(is_due) {
            if self.is_full() || entries.len() > self.members_max / self.partitions {
                break;
            }
            let name = Id::from_bits((entries.len() * self.partitions + partition) as u64);
            entries.extend(definition(name, set));
        }
        entries
    }

    fn steward(&self, set: &[Id]) -> usize {
        let mut hasher = Xxh3Default::new();
        set.iter().for_each(|member| hasher.update(&member.bits().to_le_bytes()));
        (hasher.digest() % self.partitions as u64) as usize
    }

    fn is_full(&self) -> bool {
        self.sets.member_count() >= self.members_max
    }
}
