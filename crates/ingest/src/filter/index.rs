//! Looks terms up in the lists of the filter.

use std::collections::{BTreeMap, HashMap};

use super::lists::{Hash, List, Marks, Scope, second_hash};
use crate::siphash::SipHash;

/// What the lists say of one term, for one owner and in one scope.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry {
    pub hash: Hash,
    /// A position among the [heads](Index::heads).
    head: u32,
    pub marks: Marks,
}

/// The entries under one key.
#[derive(Default)]
pub(super) struct Index {
    pub key: u128,
    /// In order.
    entries: Vec<Entry>,
    /// The owners of lists, each with the position of a scope, and whether the lists hold only while it is blocked.
    heads: Vec<(Option<Hash>, usize, bool)>,
    /// A bit for the first hash of each entry, so that few other terms need a search.
    bits: Vec<u64>,
}

/// Those of all keys.
pub(super) struct Indexes {
    pub by_key: Vec<Index>,
    /// The first is that of the operators' lists.
    pub scopes: Vec<Option<Scope>>,
}

impl Indexes {
    pub fn of(lists: impl Iterator<Item = List>) -> Self {
        let (mut by_key, mut scopes, mut heads) = (BTreeMap::<_, Index>::new(), vec![None], HashMap::new());
        for list in lists {
            if !scopes.contains(&list.scope) {
                scopes.push(list.scope.clone());
            }
            let scope = scopes.iter().position(|it| *it == list.scope).expect("it is there");
            let head = (list.owner(), scope, list.waits || scope > 0);
            let index = by_key.entry(list.key).or_default();
            let head = *heads.entry((list.key, head)).or_insert_with(|| {
                index.heads.push(head);
                index.heads.len() as u32 - 1
            });
            let marked = list.entries.into_iter().filter(|it| !it.1.is_empty());
            index.entries.extend(marked.map(|(hash, marks)| Entry { hash, head, marks }));
        }
        Self {
            by_key: by_key.into_iter().map(|(key, index)| Index { key, ..index }.sorted()).collect(),
            scopes,
        }
    }
}

impl Index {
    fn sorted(mut self) -> Self {
        self.entries.sort_unstable();
        self.entries.dedup_by(|next, kept| {
            ((next.hash, next.head) == (kept.hash, kept.head)).then(|| kept.marks |= next.marks).is_some()
        });
        // The block of an owner may have been lifted just before a release's list came.
        let is_blocked = |owner| self.with_hash(owner).iter().any(|it| it.marks.contains(Marks::BLOCKED));
        let is_void = |&(owner, _, waits): &(Option<Hash>, usize, bool)| {
            waits && owner.is_some_and(|it| !is_blocked(it))
        };
        let is_void = Vec::from_iter(self.heads.iter().map(is_void));
        self.entries.retain(|it| !is_void[it.head as usize]);
        self.bits = vec![0; self.entries.len().div_ceil(4).next_power_of_two()];
        for &Entry { hash: (first, _), .. } in &self.entries {
            let word = self.word(first);
            self.bits[word] |= 1 << (first % 64);
        }
        self
    }

    fn word(&self, first: u64) -> usize {
        (first / 64) as usize & (self.bits.len() - 1)
    }

    /// How many terms it has.
    pub fn terms(&self) -> usize {
        self.entries.chunk_by(|one, other| one.hash == other.hash).count()
    }

    /// Those of a `term` whose `first` hash is known.
    pub fn find(&self, first: u64, term: &[u8]) -> &[Entry] {
        match self.bits[self.word(first)] >> (first % 64) & 1 {
            0 => &[],
            _ => self.with_hash((first, second_hash(SipHash(!self.key).of(term)))),
        }
    }

    pub fn with_hash(&self, hash: Hash) -> &[Entry] {
        let later = &self.entries[self.entries.partition_point(|it| it.hash < hash)..];
        &later[..later.iter().take_while(|it| it.hash == hash).count()]
    }

    /// The term that an `entry` belongs to, which may be its own, and the position of its scope.
    pub fn head(&self, entry: &Entry) -> (Hash, usize) {
        let (owner, scope, _) = self.heads[entry.head as usize];
        (owner.unwrap_or(entry.hash), scope)
    }
}
