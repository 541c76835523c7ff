//! What the records of batches note for the states of corrections. It is all hashes, so no purge needs to erase it.
//!
//! A term is known by the hash that places it, so a closure can find the term for as long as it has it.

use serde::{Deserialize, Serialize};

/// Each kind is noted when it is known, and could not be found out later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notes {
    /// By an edit, as it is saved.
    Saved {
        /// One for each of the sources' structures of blank nodes that it corrects.
        hooks: Vec<Hook>,
        /// The keys of the purged masks whose rows it names again.
        overrides: Vec<u64>,
    },
    /// By a purge, of a correction.
    Purged {
        /// One for each mask that has lost its text.
        slots: Vec<Slot>,
        /// What had brought its rows into conflict, in order.
        facts: Vec<u64>,
        /// Whether no erasure has touched it, or come since its reason was given.
        keeps_reason: bool,
        /// Whether the closure that the purge leaves can take it out again, or else must be rebuilt for that.
        is_separable: bool,
    },
    /// By a release: the keys of the purged masks whose rows it brings or drops, with whether it has them.
    Released(Vec<(u64, bool)>),
}

/// Where a corrected structure of blank nodes hangs, and how to know it in a changed form.
///
/// A *leaf* is a hash of the predicate and the object of one of its rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hook {
    /// The hash of its graph's IRI.
    pub graph: u64,
    /// The terms of the row that ties it to a named thing.
    pub anchor: [u64; 3],
    /// Whether that thing is the row's subject, or else its object.
    pub hangs_from_subject: bool,
    /// Those of its nodes that the edit names.
    pub nodes: Vec<u64>,
    /// The leaves that the edit leaves alone.
    pub kept: Vec<u64>,
    /// Those that it deletes.
    pub masked: Vec<u64>,
    /// Those that it adds.
    pub added: Vec<u64>,
}

/// Where the row of a purged mask was, so that a new value in its place can be found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// A hash of the row and its graph.
    pub key: u64,
    /// The hash of the graph's IRI.
    pub graph: u64,
    /// The row's subject and predicate.
    pub terms: [u64; 2],
    /// Whether the head lacked the row at the purge.
    pub is_gone: bool,
    /// If so, whether it had once had the row. Otherwise, whether it had the row again after it had agreed.
    pub has_moved: bool,
}

impl Notes {
    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let of_hook = |it: &Hook| {
            size_of_val(it)
                + [&it.nodes, &it.kept, &it.masked, &it.added].map(|it| 8 * it.len()).iter().sum::<usize>()
        };
        match self {
            Self::Saved { hooks, overrides } => {
                hooks.iter().map(of_hook).sum::<usize>() + 8 * overrides.len()
            }
            Self::Purged { slots, facts, .. } => size_of_val(&slots[..]) + 8 * facts.len(),
            Self::Released(changes) => size_of_val(&changes[..]),
        }
    }
}

impl From<Notes> for crate::HashedMasks {
    fn from(notes: Notes) -> Self {
        Self { notes: Some(notes.into()), ..Self::default() }
    }
}

impl crate::Traces {
    /// All that its record notes.
    pub fn notes(&self) -> impl Iterator<Item = &Notes> {
        self.masks.iter().filter_map(|it| it.notes.as_deref())
    }

    /// Those of the structures that it corrects.
    pub fn hooks(&self) -> impl Iterator<Item = &Hook> {
        self.notes().flat_map(|it| if let Notes::Saved { hooks, .. } = it { &hooks[..] } else { &[] })
    }

    /// Those of its purged masks.
    pub fn slots(&self) -> impl Iterator<Item = &Slot> {
        self.notes().flat_map(|it| if let Notes::Purged { slots, .. } = it { &slots[..] } else { &[] })
    }

    /// What the purges have found of its conflicts.
    pub fn facts(&self) -> impl Iterator<Item = &u64> {
        self.notes().flat_map(|it| if let Notes::Purged { facts, .. } = it { &facts[..] } else { &[] })
    }

    /// How many of its masks are left only as hashes.
    pub fn purged_masks(&self) -> u64 {
        self.masks.iter().map(crate::HashedMasks::count).sum()
    }

    /// Whether a purge has found it to be a correction.
    pub fn is_purged_correction(&self) -> bool {
        self.purged_masks() > 0 || self.notes().any(|it| matches!(it, Notes::Purged { .. }))
    }

    /// Whether a purge is to spare its reason.
    pub fn keeps_reason(&self) -> bool {
        self.notes().any(|it| matches!(it, Notes::Purged { keeps_reason: true, .. }))
    }

    /// See [`Notes::Purged`].
    pub fn is_separable(&self) -> bool {
        self.notes().any(|it| matches!(it, Notes::Purged { is_separable: true, .. }))
    }
}
