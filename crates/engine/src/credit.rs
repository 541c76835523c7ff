//! Estimates how many new triples each rule adds, from a sample of what a join derives.
//!
//! Only a triple's decider knows whether it is new, and a candidate has no room for its rule. So for the triples in
//! the sample, a *note* of the plan travels beside it. The sample is chosen by the triple's hash, so a triple is
//! noted by everyone who derives it or by no one, and duplicates do not inflate the count.
//!
//! The sample at *level* `n` is one triple in `2^n`, and lies within those of lower levels. A worker starts each round
//! at 0, which is exact, and goes up when it has too many notes. The highest level of any worker is the one that counts.
//! Nothing here bears on the closure.

use std::collections::BTreeMap;

use hashbrown::HashMap;
use tessera_store::{Entry, Id, Layout};

use crate::{
    Job,
    mesh::{Address, Body, Channel, Inbox, Mesh},
    worker::Worker,
};

/// What all workers together may note at level 0, and the least for each. Every second level doubles it.
const NOTES: usize = 2048;
const NOTES_OF_WORKER_MIN: usize = 64;

#[inline]
fn hash(predicate: Id, subject: Id, object: Id) -> u64 {
    let row = (subject.bits() ^ predicate.bits().rotate_left(41)).wrapping_mul(0xd6e8_feb8_6659_fd93);
    (row ^ row >> 32 ^ object.bits()).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn is_sampled(triple: Entry, level: u64) -> bool {
    hash(triple.predicate(), triple.key(), triple.value()) <= u64::MAX >> level
}

/// Notes on their way out. It must be flushed before the workers meet.
pub(crate) struct Notes<'a> {
    layout: &'a Layout,
    /// The first plan that derived each triple.
    plans: HashMap<Entry, usize>,
    level: u64,
    notes_max: usize,
}

impl<'a> Notes<'a> {
    pub fn new(job: &Job, layout: &'a Layout) -> Self {
        let notes_max = (NOTES / job.owning_workers()).max(NOTES_OF_WORKER_MIN);
        Self { layout, plans: HashMap::new(), level: 0, notes_max }
    }

    /// Takes note that `plan` derived these triples, if any is in the sample.
    #[inline]
    pub fn offer(&mut self, plan: usize, predicate: Id, subjects: &[Id], objects: &[Id]) {
        let hash_max = u64::MAX >> self.level;
        for &subject in subjects {
            for &object in objects.iter().filter(|&&object| hash(predicate, subject, object) <= hash_max) {
                self.note(plan, Entry::new(predicate, subject, object));
            }
        }
    }

    #[cold]
    fn note(&mut self, plan: usize, triple: Entry) {
        if is_sampled(triple, self.level) && triple.predicate().is_resource() {
            self.plans.entry(triple).and_modify(|first| *first = plan.min(*first)).or_insert(plan);
        }
        if self.plans.len() > self.notes_max << (self.level / 2) {
            self.level += 1;
            self.plans.retain(|triple, _| is_sampled(*triple, self.level));
        }
    }

    pub fn flush(&mut self, mesh: &mut Mesh) {
        let mut by_partition = BTreeMap::<usize, Vec<u64>>::new();
        for (triple, plan) in self.plans.drain() {
            let words = [triple.bits() as u64, (triple.bits() >> 64) as u64, plan as u64];
            by_partition.entry(self.layout.decider(triple)).or_default().extend(words);
        }
        for (partition, words) in by_partition {
            mesh.send(Channel::Notes, Address::Partition(partition), 0, Body::from_words(words));
        }
        if self.level > 0 {
            mesh.send(Channel::Notes, Address::Everyone, self.level, Body::from_words([]));
        }
    }
}

impl Worker<'_> {
    /// Credits each noted triple that is not stored yet to one rule, given the rule of each plan.
    pub fn credit(&mut self, rules: &[usize], inbox: &mut Inbox) {
        let levels = inbox.take(Channel::Notes, Address::Everyone);
        let level = levels.iter().map(|parcel| parcel.tag).max().unwrap_or(0);
        self.figures.new_by_rule = vec![0; self.job.rules.rules.len()];
        for owned in &self.partitions {
            let parcels = inbox.take(Channel::Notes, Address::Partition(owned.stored.index));
            let words: Vec<u64> = parcels.into_iter().flat_map(|parcel| parcel.open().into_words()).collect();
            let notes = words.as_chunks().0.iter().map(|&[low, high, plan]| {
                (Entry::from_bits(u128::from(high) << 64 | u128::from(low)), plan as usize)
            });
            let mut notes: Vec<_> = notes.filter(|(triple, _)| is_sampled(*triple, level)).collect();
            notes.sort_unstable();
            notes.dedup_by_key(|(triple, _)| *triple);
            let mut find = owned.stored.finder();
            for (_, plan) in notes.into_iter().filter(|(triple, _)| find(*triple).is_none()) {
                self.figures.new_by_rule[rules[plan]] += 1 << level;
            }
        }
    }
}
