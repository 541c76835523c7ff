//! Has a new chunk lie on a chosen copyset, so that the chunks of one part can be read from one disk.
//!
//! A chunk's copyset follows from its file's number, and repairs keep to that. So it is the number that is chosen.

use tessera_catalog::{Catalog, FileId, NodeId, policy};

/// Numbers that differ by this have one copyset, on up to 512 machines.
const PERIOD: u64 = 1024;

/// The copysets that the files of one job may have.
pub(crate) struct Places {
    first: FileId,
    /// The nodes of each, by the rest of a file's number.
    sets: Vec<Vec<NodeId>>,
}

impl Places {
    /// For the files that are numbered on from the `first`.
    pub fn new(catalog: &Catalog, first: FileId) -> Self {
        let (usable, copies) = (catalog.usable_nodes(), catalog.settings.copies().batch);
        let count = (2 * usable.len() as u64).next_power_of_two().clamp(32, PERIOD);
        let set = |rest| {
            let holders =
                policy::chunk_holders(catalog, FileId { number: first.number + rest, ..first }, &[], &usable);
            holders.into_iter().take(copies).collect()
        };
        Self { first, sets: (0..count).map(set).collect() }
    }

    /// The file for the chunk with this `index`. It lies on all the `wanted` nodes if it can, and the `turn` says on which such copyset.
    pub fn file(&self, index: u64, wanted: &[NodeId], turn: Option<u64>) -> FileId {
        let fitting = (0..).zip(&self.sets).filter(|(_, set)| wanted.iter().all(|it| set.contains(it)));
        let fitting = Vec::from_iter(fitting.map(|it| it.0));
        let rest = fitting.get(turn.unwrap_or(index) as usize % fitting.len().max(1)).copied();
        FileId { number: self.first.number + index * PERIOD + rest.unwrap_or(index % PERIOD), ..self.first }
    }
}
