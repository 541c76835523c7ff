//! Sets of terms that are shared rather than copied, and numbered so that equal ones get the same number.

use std::sync::Arc;

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use tessera_store::Id;

use super::hash_words;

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

    /// How much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.members)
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

/// It is a sum, so that the processor can hash several members at once.
pub(crate) fn hash(members: &[Id]) -> u64 {
    members.iter().map(|member| hash_words(0x243f_6a88_85a3_08d3, [member.bits()])).fold(0, u64::wrapping_add)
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
