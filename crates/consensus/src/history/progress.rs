//! What a node's tasks watch of its history file.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_catalog::{Catalog, JobId};

use super::file::HistoryFile;
use crate::Error;
use crate::recovery::{Epoch, Rank};
use crate::replica::Position;

/// How far this node's history file has come.
#[derive(Clone, Default)]
pub struct Progress {
    /// The group with whose catalog it has been compared, all that was lacking being on record there.
    pub compared_with: Option<Epoch>,
    /// The jobs of the batches that it has had and a catalog lacked, or had in other chunks.
    pub compared_jobs: BTreeSet<JobId>,
    /// The latest entry that it shows to have been committed.
    pub committed: Option<Rank>,
    /// The cluster whose batches it had when the node started. A disk that has lost its identity joins no other.
    pub had_batches_of: Option<u64>,
    pub durable: Position,
    pub confirmed: Confirmed,
    /// Why it cannot be written just now.
    pub failure: Option<Error>,
}

impl Progress {
    pub fn of(file: &HistoryFile) -> Self {
        Self { committed: file.at, had_batches_of: file.cluster_of_batches(), ..Self::default() }
    }
}

/// The batches up to `sequence` are in the history files of enough machines, so their retries need not wait for one that has gone down.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Confirmed {
    /// The group, and the last restore. After a recovery or another restore, the same numbers may be those of other batches.
    pub(super) numbering: (Epoch, Option<u64>),
    sequence: u64,
}

impl Confirmed {
    /// `None` during a restore, whose batches come in any order.
    pub(super) fn through(batch: &str, epoch: Epoch, catalog: &Catalog) -> Option<Self> {
        let sequence = catalog.inputs.batches().get(batch).filter(|_| !catalog.is_restoring())?.sequence;
        Some(Self { numbering: (epoch, catalog.inputs.restore().as_ref().map(|it| it.last_seen)), sequence })
    }

    pub(super) fn covers(self, other: Self) -> bool {
        self.numbering == other.numbering && self.sequence >= other.sequence
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tessera_catalog::{Batch, Restore, Version};

    use super::*;

    #[test]
    fn a_confirmation_says_nothing_of_batches_that_a_restore_has_numbered() {
        let through = |sequence, last_seen: Option<u64>, version| {
            let mut catalog = Catalog::default();
            catalog
                .inputs
                .stage_batches()
                .insert("batch".into(), Arc::new(Batch { sequence, ..Batch::default() }));
            catalog
                .runs
                .stage_main()
                .versions
                .insert(version, Arc::new(Version { version, ..Version::default() }));
            *catalog.inputs.stage_restore() = last_seen.map(|last_seen| Restore::new("backup", last_seen));
            Confirmed::through("batch", Epoch::default(), &catalog)
        };
        let known = through(7, None, 1).unwrap();
        let is_covered =
            [through(7, None, 2), through(8, None, 2), through(3, Some(5), 1), through(3, Some(5), 6)]
                .map(|batch| batch.is_some_and(|it| known.covers(it)));
        assert_eq!(is_covered, [true, false, false, false]);
    }
}
