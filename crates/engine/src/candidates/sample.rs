//! Estimates how many new triples each rule adds, from a sample of what is derived.
//!
//! Only a triple's decider knows whether it is new, and a candidate has no room for its rule. So for the triples in
//! the sample, a [`Note`] of the rule travels beside it. The sample is chosen by the triple's hash, so a triple is
//! noted by everyone who derives it or by no one, and duplicates do not inflate the count.
//!
//! The sample at level `n` is one triple in `2^n`, and lies within those of lower levels. A worker starts each round
//! at 0, which is exact, and goes up when it has too many notes. The highest level of any worker is the one that counts.
//! Nothing here bears on the closure.

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Flags, Id, Layout};

use crate::{
    exchange::{Address, Channel, Exchange, Inbox, Item},
    statistics::Statistics,
    store::Store,
};

/// What all workers together may note at level 0, and the least for each. Every second level doubles it.
const NOTES_AT_LEVEL_0: usize = 2048;
const NOTES_OF_WORKER_MIN: usize = 64;
/// The errors of many rounds cancel out. So after this many a round gets half of that, after twice as many a third, and so on.
const ROUNDS_PER_SHARE: usize = 4;
/// Noting a triple again costs time too, so this many repeats count as one note.
const REPEATS_PER_NOTE: usize = 8;

pub(crate) const NOTES: Channel<Vec<Note>> = Channel::new("sampled derivations");
const LEVELS: Channel<Vec<u8>> = Channel::new("sample levels");

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Note {
    triple: Entry,
    rule: usize,
}

impl Item for Note {}

#[inline]
fn mix(bits: u64) -> u64 {
    let product = u128::from(bits ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
    (product as u64 ^ (product >> 64) as u64).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

#[inline]
fn subject_hash(predicate: Id, subject: Id) -> u64 {
    mix(!subject.bits() ^ predicate.bits().rotate_left(41))
}

/// A triple is sampled if two hashes begin alike: one of its predicate and subject, and one of its object. So the
/// sampled triples of a product can be found without looking at each.
#[inline]
fn is_sampled(triple: Entry, level: u8) -> bool {
    subject_hash(triple.predicate(), triple.key()) ^ mix(triple.value().bits()) <= u64::MAX >> level
}

/// Notes on their way out. It must be flushed before the next barrier.
pub(super) struct Sample<'a> {
    layout: &'a Layout,
    /// The first rule that derived each triple.
    rules: HashMap<Entry, usize>,
    /// How often a triple has been noted at this level.
    noted: usize,
    level: u8,
    notes_max: usize,
    /// The hashes of the shorter side of a product.
    hashes: Vec<(u64, Id)>,
}

impl<'a> Sample<'a> {
    pub fn new(store: &'a Store) -> Self {
        let Store { execution, layout, .. } = store;
        let rounds = store.generation.saturating_sub(execution.start.generation) as usize;
        let notes_max = NOTES_AT_LEVEL_0 / (1 + rounds / ROUNDS_PER_SHARE) / execution.owning_workers();
        let notes_max = notes_max.max(NOTES_OF_WORKER_MIN);
        Self { layout, rules: HashMap::new(), noted: 0, level: 0, notes_max, hashes: Vec::new() }
    }

    #[inline]
    pub fn offer(&mut self, rule: usize, triple: Entry) {
        if is_sampled(triple, self.level) {
            self.note(rule, triple.bare());
        }
    }

    /// Offers each of `subjects` with each of `objects`.
    pub fn offer_all(&mut self, rule: usize, predicate: Id, subjects: &[Id], objects: &[Id]) {
        let by_subject = subjects.len() <= objects.len();
        let (short, long) = if by_subject { (subjects, objects) } else { (objects, subjects) };
        let hash =
            |is_subject, term: Id| if is_subject { subject_hash(predicate, term) } else { mix(term.bits()) };
        let mut hashes = std::mem::take(&mut self.hashes);
        hashes.clear();
        hashes.extend(short.iter().map(|&term| (hash(by_subject, term), term)));
        // One bit for each beginning of a hash rules out most terms at once.
        let (mut beginnings, bits) = ([0_u64; 64], self.level.min(12));
        let beginning = |hash: u64| (hash >> 52) as usize >> (12 - bits);
        hashes.iter().for_each(|&(hash, _)| beginnings[beginning(hash) / 64] |= 1 << (beginning(hash) % 64));
        let mut is_sorted = false;
        for &term in long {
            let own = hash(!by_subject, term);
            if beginnings[beginning(own) / 64] >> (beginning(own) % 64) & 1 == 1 {
                if !std::mem::replace(&mut is_sorted, true) {
                    hashes.sort_unstable();
                }
                let first = hashes.partition_point(|&(hash, _)| beginning(hash) < beginning(own));
                for &(hash, other) in
                    hashes[first..].iter().take_while(|it| beginning(it.0) == beginning(own))
                {
                    if hash ^ own <= u64::MAX >> self.level {
                        let (subject, object) = if by_subject { (other, term) } else { (term, other) };
                        self.note(rule, Entry::new(predicate, subject, object));
                    }
                }
            }
        }
        self.hashes = hashes;
    }

    #[cold]
    fn note(&mut self, rule: usize, triple: Entry) {
        if triple.predicate().is_resource() {
            self.rules.entry(triple).and_modify(|first| *first = rule.min(*first)).or_insert(rule);
        }
        self.noted += 1;
        if self.rules.len().max(self.noted / REPEATS_PER_NOTE) > self.notes_max << (self.level / 2) {
            (self.level, self.noted) = (self.level + 1, 0);
            self.rules.retain(|triple, _| is_sampled(*triple, self.level));
        }
    }

    pub fn flush(&mut self, exchange: &mut Exchange) {
        let notes =
            self.rules.drain().map(|(triple, rule)| (self.layout.decider(triple), Note { triple, rule }));
        exchange.send_each(NOTES, notes);
        exchange.broadcast(LEVELS, (self.level > 0).then_some(self.level));
    }
}

/// The notes that have come to this worker, on triples that are not stored yet.
#[derive(Default)]
pub(super) struct Notes {
    unknown: Vec<Note>,
    level: u8,
}

impl Notes {
    pub fn receive(&mut self, inbox: &mut Inbox, store: &Store) {
        self.level = inbox.take_items(LEVELS, Address::Everyone).into_iter().fold(self.level, u8::max);
        if !inbox.has(NOTES) {
            return;
        }
        for owned in &store.partitions {
            let mut notes = inbox.take_items(NOTES, Address::Partition(owned.stored.index));
            notes.retain(|note| is_sampled(note.triple, self.level));
            if !notes.is_empty() {
                notes.sort_unstable();
                let found = owned.find(&Vec::from_iter(notes.iter().map(|note| note.triple)));
                self.unknown.extend(
                    notes
                        .into_iter()
                        .zip(found)
                        .filter(|it| !it.1.is_some_and(Flags::is_live))
                        .map(|it| it.0),
                );
            }
        }
        self.unknown.sort_unstable();
        self.unknown.dedup_by_key(|note| note.triple);
    }

    /// Credits each triple to one rule.
    pub fn report(self, statistics: &mut Statistics) {
        for Note { rule, .. } in self.unknown.into_iter().filter(|note| is_sampled(note.triple, self.level)) {
            statistics.rules.entry(rule).or_default().new += 1 << self.level;
        }
    }
}
