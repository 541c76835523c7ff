//! Sets of terms that are shared rather than copied, and numbered so that equal ones get the same number.

use std::{mem, sync::Arc};

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use tessera_store::Id;

/// The largest table for taking a union, which still fits a core's own cache.
const UNION_SLOTS_MAX: usize = 1 << 16;

/// It travels between processes as the gaps between its members.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<u64>", into = "Vec<u64>")]
pub(crate) struct Set {
    /// The same on every worker.
    pub hash: u64,
    /// Sorted.
    pub members: Arc<[Id]>,
}

impl Set {
    pub fn new(members: &[Id]) -> Self {
        Self { hash: hash(members), members: members.into() }
    }
}

impl From<Vec<u64>> for Set {
    fn from(gaps: Vec<u64>) -> Self {
        let mut sum = 0_u64;
        let member = |gap| {
            sum = sum.wrapping_add(gap);
            Id::from_bits(sum)
        };
        let members: Arc<[Id]> = gaps.into_iter().map(member).collect();
        Self { hash: hash(&members), members }
    }
}

impl From<Set> for Vec<u64> {
    fn from(set: Set) -> Self {
        let before = std::iter::once(&Id::MIN).chain(set.members.iter());
        set.members
            .iter()
            .zip(before)
            .map(|(member, before)| member.bits().wrapping_sub(before.bits()))
            .collect()
    }
}

/// A sum, so that the members are hashed side by side.
pub(crate) fn hash(members: &[Id]) -> u64 {
    let mixed = |member: &Id| {
        let product = u128::from(member.bits() ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    };
    members.iter().map(mixed).fold(0, u64::wrapping_add)
}

/// Distinct sets, numbered from 0.
#[derive(Debug, Default)]
pub(crate) struct Sets {
    sets: Vec<Set>,
    numbers: HashTable<usize>,
    /// Of all sets together.
    pub member_count: usize,
}

impl Sets {
    pub fn find(&self, hash: u64, members: &[Id]) -> Option<usize> {
        let same = |&number: &usize| {
            let set = &self.sets[number];
            set.hash == hash && (std::ptr::eq(&*set.members, members) || *set.members == *members)
        };
        self.numbers.find(hash, same).copied()
    }

    /// The number of `set`, which is the next one if it is new.
    pub fn number(&mut self, set: Set) -> usize {
        self.find(set.hash, &set.members).unwrap_or_else(|| {
            self.numbers.insert_unique(set.hash, self.sets.len(), |&number| self.sets[number].hash);
            self.member_count += set.members.len();
            self.sets.push(set);
            self.sets.len() - 1
        })
    }

    pub fn all(&self) -> &[Set] {
        &self.sets
    }
}

/// Takes the union of many lists of words. Most duplicates are caught by a small cache, and sorting finds the rest.
#[derive(Debug, Default)]
pub(crate) struct Union {
    /// What passed last through each slot.
    slots: Vec<u64>,
    /// The first `count` have passed. The rest is room for more.
    passed: Vec<u64>,
    count: usize,
}

impl Union {
    /// Starts afresh, for lists with so many `words` in all.
    pub fn begin(&mut self, words: usize) {
        self.slots.clear();
        self.slots.resize((words / 2).next_power_of_two().clamp(16, UNION_SLOTS_MAX), u64::MAX);
        self.count = 0;
    }

    #[inline]
    pub fn add(&mut self, words: impl ExactSizeIterator<Item = u64>) {
        if self.passed.len() < self.count + words.len() {
            self.passed.resize(2 * (self.count + words.len()), 0);
        }
        let (slots, passed, mut count) = (&mut self.slots[..], &mut self.passed[..], self.count);
        let shift = u64::BITS - slots.len().ilog2();
        for word in words {
            let slot = &mut slots[(word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift) as usize];
            passed[count] = word;
            count += usize::from(mem::replace(slot, word) != word);
        }
        self.count = count;
    }

    /// The words in order. A few may be there twice.
    pub fn finish(&mut self) -> &[u64] {
        self.passed[..self.count].sort_unstable();
        &self.passed[..self.count]
    }
}

/// The sets that go into one message, out of the many that its sender has numbered.
#[derive(Debug)]
pub(crate) struct Packer<'a> {
    all: &'a Sets,
    /// For each of `all`, the last message that has it, and its position there.
    places: Vec<(usize, usize)>,
    message: usize,
    sets: Vec<Set>,
}

impl<'a> Packer<'a> {
    pub fn new(all: &'a Sets) -> Self {
        Self { all, places: vec![(usize::MAX, 0); all.sets.len()], message: 0, sets: Vec::new() }
    }

    /// The position in the present message of the set with this `number`.
    pub fn position(&mut self, number: usize) -> usize {
        if self.places[number].0 != self.message {
            self.places[number] = (self.message, self.sets.len());
            self.sets.push(self.all.sets[number].clone());
        }
        self.places[number].1
    }

    /// The sets of the present message. The next one begins.
    pub fn finish_message(&mut self) -> Vec<Set> {
        self.message += 1;
        mem::take(&mut self.sets)
    }
}
