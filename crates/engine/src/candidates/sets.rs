//! Distinct sets of terms, numbered from 0.

use std::{hash::BuildHasher, ops::Range};

use hashbrown::{DefaultHashBuilder, HashTable};
use tessera_store::Id;

#[derive(Clone, Debug, Default)]
pub(super) struct Sets {
    /// The members of all, one set after another.
    members: Vec<Id>,
    /// Where each set lies among them.
    places: Vec<Range<usize>>,
    /// Each set's hash and number.
    numbers: HashTable<(u64, usize)>,
    hasher: DefaultHashBuilder,
}

impl Sets {
    /// The number of `set`, which is the next one if it is new.
    pub fn number(&mut self, set: &[Id]) -> usize {
        let hash = self.hasher.hash_one(set);
        let same = |&(other, number): &(u64, usize)| other == hash && self.get(number) == set;
        if let Some(&(_, number)) = self.numbers.find(hash, same) {
            return number;
        }
        self.numbers.insert_unique(hash, (hash, self.places.len()), |&(hash, _)| hash);
        self.places.push(self.members.len()..self.members.len() + set.len());
        self.members.extend(set);
        self.places.len() - 1
    }

    pub fn count(&self) -> usize {
        self.places.len()
    }

    pub fn member_count(&self) -> usize {
        self.members.len()
    }

    pub fn get(&self, number: usize) -> &[Id] {
        &self.members[self.places[number].clone()]
    }
}
