//! Sets that every worker knows by the same number, so that a message can name them without listing their members.
//!
//! Each set is owned by the partition that it hashes to. What arrives there is a sample of what arrives anywhere. So if
//! other workers send a set to its owner twice in one round, sending it around has cost more than it does to tell
//! everyone, and the owner announces it. All workers hear the same announcements and number them alike.
//!
//! This is only a cache: an execution starts without it, and it is emptied when it is full.

use crate::{
    exchange::{Address, Channel, Delivery, Inbox, Payload},
    execution::Execution,
    sets::{Set, Sets},
};

/// How often an owner must have been sent a set.
const ARRIVALS_MIN: usize = 2;
/// Larger sets are never announced.
const SET_MEMBERS_MAX: usize = 512;

pub(crate) const ANNOUNCED_SETS: Channel<Vec<Set>> = Channel::new("common sets");

impl Payload for Vec<Set> {
    fn bytes(&self) -> usize {
        self.iter().map(|set| size_of::<Set>() + size_of_val(&*set.members)).sum()
    }
}

#[derive(Debug)]
pub(crate) struct CommonSets {
    pub(super) sets: Sets,
    /// The same on every worker, whatever its memory. One pass may go beyond it by about as much again.
    members_max: usize,
    pub(super) partitions: usize,
}

impl CommonSets {
    pub fn new(execution: &Execution) -> Self {
        Self {
            sets: Sets::default(),
            members_max: execution.tuning.common_members_max,
            partitions: execution.owners.len(),
        }
    }

    /// Starts afresh if there is no room. No candidate may be on its way.
    pub fn make_room(&mut self) {
        if self.is_full() {
            self.sets = Sets::default();
        }
    }

    /// Takes in the announcements of an exchange. Earlier sets keep their numbers.
    pub fn receive(&mut self, inbox: &mut Inbox) {
        for set in inbox.take(ANNOUNCED_SETS, Address::Everyone).into_iter().flat_map(Delivery::open) {
            self.sets.number(set);
        }
    }

    /// What a partition should announce, given the sets that others have sent it, and how often.
    pub(super) fn announcements<'a>(
        &self,
        partition: usize,
        arrived: impl Iterator<Item = (&'a Set, usize)>,
    ) -> Vec<Set> {
        let is_due = |&(set, arrivals): &(&Set, usize)| {
            arrivals >= ARRIVALS_MIN
                && set.members.len() <= SET_MEMBERS_MAX
                && (set.hash % self.partitions as u64) as usize == partition
                && self.sets.find(set.hash, &set.members).is_none()
        };
        let (mut announced, mut members) = (Vec::new(), 0);
        for (set, _) in arrived.filter(is_due) {
            if self.is_full() || members > self.members_max / self.partitions {
                break;
            }
            members += set.members.len();
            announced.push(set.clone());
        }
        announced
    }

    fn is_full(&self) -> bool {
        self.sets.member_count >= self.members_max
    }
}
