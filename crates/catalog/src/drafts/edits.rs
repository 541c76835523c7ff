//! What the commands of other parts do to the drafts.

use std::sync::Arc;

use crate::{Preview, Run};

impl super::Drafts {
    /// Keeps a closure that a live run has made for a dataset or a purge.
    pub(crate) fn add_preview(&mut self, preview: Preview) {
        self.previews.insert(preview.record.version, Arc::new(preview));
    }

    /// One that is on record.
    pub(crate) fn preview_mut(&mut self, number: u64) -> &mut Preview {
        Arc::make_mut(&mut self.previews[&number])
    }

    /// The run in the side slot.
    pub(crate) fn side_run_mut(&mut self) -> Option<&mut Run> {
        self.side.as_mut().map(|side| &mut side.run)
    }

    /// Empties that slot.
    pub(crate) fn take_side_run(&mut self) -> Option<Run> {
        self.side.take().map(|side| side.run)
    }

    /// Forgets what a purge has rewritten of the drafts.
    pub(crate) fn end_purge(&mut self) {
        self.purge = None;
    }

    /// A term has been blocked.
    pub(crate) fn note_block(&mut self, link: tessera_api::Link) {
        self.last_block = Some(link);
    }
}
