//! Compares two versions.

mod changed;
pub(crate) mod moves;
mod origins;
mod patch;
pub(crate) mod removed;
mod sampled;

use crate::Closure;

/// Two versions to compare.
#[derive(Clone, Copy)]
pub struct VersionPair<'a> {
    /// The number and the contents of the version to start from.
    pub from: (u64, &'a Closure),
    /// Those of the version to arrive at.
    pub to: (u64, &'a Closure),
    /// Whether one extends the other with no rebuild between them, so that a term has the same id in both.
    pub same_ids: bool,
}

impl VersionPair<'_> {
    fn reversed(self) -> Self {
        Self { from: self.to, to: self.from, ..self }
    }
}
