//! What the commands of other parts do to the inputs.

use std::sync::Arc;

use crate::LostHistory;
use crate::drafts::RestoredDrafts;

impl super::Inputs {
    /// For noting which drafts a restore has inherited or taken back.
    pub(crate) fn lost_mut(&mut self) -> &mut LostHistory {
        Arc::make_mut(&mut self.lost)
    }

    /// What the drafts are to be after the latest restore, if there has been one.
    pub(crate) fn restored_drafts_mut(&mut self) -> Option<&mut Option<RestoredDrafts>> {
        self.restore.as_mut().map(|restore| &mut restore.drafts)
    }

    /// Has any purge that waits leave time for followers.
    pub(crate) fn assume_followers(&mut self) {
        self.purge.iter_mut().for_each(|purge| purge.is_followed = true);
    }

    /// For a version that has just been published.
    pub(crate) fn begin_grace(&mut self, is_followed: bool) {
        (self.followers.await_latest, self.followers.waited_ms) = (is_followed, 0);
    }
}
