//! How edits lie over releases. Whatever replays batches takes them in their order, and folds their rows into a [`Standing`].
//!
//! Invariant: a release and an edit that names its rows change different halves of a standing, so they commute.

use serde::{Deserialize, Serialize};

use crate::Action;

/// What the rows of a batch are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Band {
    /// They add and mask quads, whatever a source says.
    #[default]
    Edit,
    /// They say what a source supplies, and leave the edits alone.
    Release,
    /// The same, but they also end the edits of what they reach.
    Reset,
}

/// What the batches so far have done to one triple in one graph.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// Whether the source's head has it.
    pub is_supplied: bool,
    /// Whether its last edit adds it or masks it, if it has one.
    pub edit: Option<bool>,
}

impl Standing {
    /// Whether the graph holds the triple.
    #[inline]
    pub fn is_asserted(self) -> bool {
        self.edit.unwrap_or(self.is_supplied)
    }

    /// After one more row that reaches it. An edit that does not name the quad masks it only if it is asserted.
    #[inline]
    #[must_use]
    pub fn after(self, band: Band, action: Action) -> Self {
        let adds = action == Action::Add;
        match (band, action) {
            (_, Action::End) => Self::default(),
            (Band::Edit, Action::Clear | Action::DeleteEverywhere) if !self.is_asserted() => self,
            (Band::Edit, _) => Self { edit: Some(adds), ..self },
            (Band::Release, _) => Self { is_supplied: adds, ..self },
            (Band::Reset, _) => Self { is_supplied: adds, edit: None },
        }
    }
}
