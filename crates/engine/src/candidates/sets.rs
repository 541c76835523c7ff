//! Distinct sets of terms, numbered from 0.

use std::{hash::BuildHasher, ops::Range};

use hashbrown::{DefaultHashBuilder, HashTable};
use tessera_store::{Entry, Id};

/// The predicate of `name MEMBER object`, which defines a set. No rule derives it.
pub(super) const MEMBER: Id = Id::ALIAS_OF;

pub(super) fn definition(name: Id, set: &[Id]) -> impl Iterator<Item = Entry> {
    set.iter().map(move |&object| Entry::new(MEMBER, name, object))
}

#[derive(Debug, Default)]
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
        if let Some(number) = self.find_hashed(set, hash) {
            return number;
        }
        self.numbers.insert_unique(hash, (hash, self.places.len()), |&(hash, _)| hash);
        self.places.push(self.members.len()..self.members.len() + set.len());
        self.members.extend(set);
        self.places.len() - 1
    }

    pub fn find(&self, set: &[Id]) -> Option<usize> {
        self.find_hashed(set, self.hasher.hash_one(set))
    }

    fn find_hashed(&self, set: &[Id], hash: u64) -> Option<usize> {
        let same = |&(other, number): &(u64, usize)| other == hash && self.get(number) == set;
        self.numbers.find(hash, same).map(|&(_, number)| number)
    }

    /// Takes in sorted `definitions`, and tells `numbered` the name and the number of each set.
    pub fn define(&mut self, definitions: &[Entry], mut numbered: impl FnMut(Id, usize)) {
        let mut members = Vec::new();
        for definition in definitions.chunk_by(|a, b| a.key() == b.key()) {
            members.clear();
            members.extend(definition.iter().map(|entry| entry.value()));
            numbered(definition[0].key(), self.number(&members));
        }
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
