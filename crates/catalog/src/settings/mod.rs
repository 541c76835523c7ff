//! What operators have set.

pub(crate) mod archive;
pub(crate) mod command;
mod edits;
pub(crate) mod lists;
pub(crate) mod options;
pub(crate) mod protection;
pub(crate) mod redaction;
pub(crate) mod shapes;
pub(crate) mod standing;
pub(crate) mod tags;

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdSet;

use crate::stored::stored_fields;
use crate::{ArchiveState, Copies, Protection, StandingSettings, StandingShapes};

/// What operators have set.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Settings {
    standing: StandingSettings,
    copies: Copies,
    /// What `copies` grows to with the machines: the numbers that an operator has named, or else the defaults.
    copies_wanted: Copies,
    versions_kept: u64,
    partitions: Option<usize>,
    changes_kept_ms: u64,
    shapes: StandingShapes,
    archive: Option<Arc<ArchiveState>>,
    former_archives: OrdSet<String>,
    tags: BTreeMap<String, u64>,
    protection: Arc<Protection>,
    access_changes: u64,
}

stored_fields!(Settings {
    optional standing as "settings" in OrdMap,
    required copies,
    required copies_wanted,
    required versions_kept,
    optional partitions,
    required changes_kept_ms,
    optional shapes,
    optional archive,
    optional former_archives,
    optional tags,
    optional protection,
    optional access_changes,
});

impl Settings {
    /// The standing settings.
    pub fn standing(&self) -> &StandingSettings {
        &self.standing
    }

    /// How many copies on different machines a file needs.
    pub fn copies(&self) -> Copies {
        self.copies
    }

    pub(crate) fn copies_wanted(&self) -> Copies {
        self.copies_wanted
    }

    /// How many of the latest versions keep their files.
    pub fn versions_kept(&self) -> u64 {
        self.versions_kept
    }

    /// How many partitions a new closure gets, if an operator has said so.
    pub fn partitions(&self) -> Option<usize> {
        self.partitions
    }

    /// How long the changes between versions are kept.
    pub fn changes_kept_ms(&self) -> u64 {
        self.changes_kept_ms
    }

    /// The shapes that versions are validated against.
    pub fn shapes(&self) -> &StandingShapes {
        &self.shapes
    }

    /// The archive that the nodes write, if they write one.
    pub fn archive(&self) -> &Option<Arc<ArchiveState>> {
        &self.archive
    }

    /// The places that it has left.
    pub fn former_archives(&self) -> &OrdSet<String> {
        &self.former_archives
    }

    /// The version that each tag keeps. The settings also have the [lost tags](crate::Catalog::lost_tags).
    pub fn tags(&self) -> &BTreeMap<String, u64> {
        &self.tags
    }

    /// The graphs that change only by publishing a draft.
    pub fn protection(&self) -> &Arc<Protection> {
        &self.protection
    }

    /// Rises with each change of the grants, revocations, datasets, protected graphs, blocked terms or shapes, and each erasure. So a read can tell whether its
    /// node has them all, and a change is refused if it was checked under others.
    pub fn access_changes(&self) -> u64 {
        self.access_changes
    }

    /// See [`Catalog::has_same_history`](crate::Catalog::has_same_history).
    #[rustfmt::skip]
    pub(crate) fn has_same_history(&self, other: &Self) -> bool {
        let Self {
            // History.
            standing, shapes,
            // These follow from the standing settings, so `take_effect` restores them.
            copies_wanted: _, versions_kept: _, partitions: _, changes_kept_ms: _, tags: _, protection: _, former_archives: _,
            // A restore goes without these, and they quote no data.
            copies: _, archive: _, access_changes: _,
        } = self;
        (standing, shapes.number) == (&other.standing, other.shapes.number)
    }
}

/// Only for tests, which set their scenes with these.
#[doc(hidden)]
impl Settings {
    pub fn stage_standing(&mut self) -> &mut StandingSettings {
        &mut self.standing
    }
}
