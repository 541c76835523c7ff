//! What the commands of other parts do to the settings.

use std::sync::Arc;

use crate::Copies;

impl super::Settings {
    /// The copies have grown with the machines.
    pub(crate) fn set_copies_now(&mut self, copies: Copies) {
        self.copies = copies;
    }

    /// Refuses the changes that were checked before now.
    pub(crate) fn note_access_change(&mut self) {
        self.access_changes += 1;
    }

    /// The batches up to this sequence number may have triples of protected graphs.
    pub(crate) fn doubt_protection_through(&mut self, sequence: u64) {
        Arc::make_mut(&mut self.protection).since = sequence;
    }

    /// For a purge.
    pub(crate) fn drop_tags(&mut self) {
        self.tags.clear();
    }
}
