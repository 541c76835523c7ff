//! Whether the heads have the rows of purged masks. No stored row tells, since a release loses those as it comes in.
//!
//! Invariant: the purge notes how each such row stood, and each later release notes what it changes about that.

use hashbrown::{HashMap, HashSet};
use tessera_api::{HashedMasks, Notes};
use tessera_rdf::{IdentityHash, graph_hash};

/// The key of a `triple` in the `graph` with this IRI. Records have these, so they must never change.
pub fn row_key(graph: &str, [subject, predicate, object]: [&[u8]; 3]) -> u64 {
    IdentityHash::of(&[&graph_hash(graph).to_le_bytes(), subject, b" ", predicate, b" ", object]) as u64
}

/// How one such row stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Supply {
    /// Whether the head has it.
    pub is_supplied: bool,
    /// The sequence of the last release that has changed that, other than by first bringing it, or 0.
    pub turned_at: u64,
    /// That of the last edit that names it.
    pub edited_at: u64,
    was_there: bool,
    graph: u64,
}

/// How the rows of one correction stand just before a purge.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// What has brought some into conflict.
    pub facts: Vec<u64>,
    /// The keys of the masked rows that the head lacks.
    pub gone: HashSet<u64>,
    /// The keys of those that it has dropped, or has again after it had agreed.
    pub moved: HashSet<u64>,
}

/// By the rows' keys.
#[derive(Clone, Debug, Default)]
pub struct Supplies(HashMap<u64, Supply>);

impl Supplies {
    /// Takes in the `record` of the next batch, which has this `sequence`. Of its masks, only those in `wanted` graphs count.
    pub fn take(&mut self, sequence: u64, record: &[HashedMasks], wanted: impl Fn(u64) -> bool) {
        for notes in record.iter().filter_map(|it| it.notes.as_deref()) {
            match notes {
                Notes::Purged { slots, .. } => {
                    for slot in slots.iter().filter(|it| wanted(it.graph)) {
                        let (is_supplied, graph) = (!slot.is_gone, slot.graph);
                        let turned_at = if is_supplied && slot.has_moved { sequence + 1 } else { 0 };
                        let was_there = is_supplied || slot.has_moved;
                        let first = Supply { is_supplied, turned_at, edited_at: 0, was_there, graph };
                        self.0.entry(slot.key).or_insert(first).edited_at = sequence;
                    }
                }
                Notes::Saved { overrides, .. } => {
                    for key in overrides {
                        self.0.get_mut(key).into_iter().for_each(|it| it.edited_at = sequence);
                    }
                }
                Notes::Released(changes) => {
                    for &(key, is_supplied) in changes {
                        if let Some(supply) = self.0.get_mut(&key).filter(|it| it.is_supplied != is_supplied)
                        {
                            supply.turned_at = if supply.was_there { sequence } else { 0 };
                            (supply.is_supplied, supply.was_there) = (is_supplied, true);
                        }
                    }
                }
            }
        }
    }

    /// For a batch that ends the edits of the `graph` with this IRI.
    pub fn end(&mut self, graph: &str) {
        let graph = graph_hash(graph);
        self.0.retain(|_, it| it.graph != graph);
    }

    /// That of the row with this `key`, if a purged mask hides it.
    pub fn of(&self, key: u64) -> Option<Supply> {
        self.0.get(&key).copied()
    }

    /// What a release is to note, given the rows that it `names` and whether it adds each. It lacks all others in the graphs that it `is_whole_in`.
    pub fn news(
        &self,
        names: impl Fn(u64) -> Option<bool>,
        is_whole_in: impl Fn(u64) -> bool,
    ) -> Option<HashedMasks> {
        let change = |(&key, before): (&u64, &Supply)| {
            names(key)
                .or(is_whole_in(before.graph).then_some(false))
                .filter(|it| *it != before.is_supplied)
                .map(|it| (key, it))
        };
        let mut changes = Vec::from_iter(self.0.iter().filter_map(change));
        changes.sort_unstable();
        (!changes.is_empty()).then(|| Notes::Released(changes).into())
    }
}
