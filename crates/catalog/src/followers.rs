//! Whether anybody follows the changes, so that a purge must leave time to read the latest version.
//!
//! Requests do not tell one follower from another, so nothing is known of who has read what. A version that is published while there are
//! followers gets a fixed *grace*, which no later request can lengthen.

use serde::{Deserialize, Serialize};

/// So long after a request the changes count as followed.
const FOLLOWED_MS: u64 = 600_000;

/// What is known of the requests for changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Followers {
    /// Until when, in Unix time, the changes count as followed.
    until_ms: u64,
    /// Whether they did when the latest version was published.
    pub await_latest: bool,
}

impl Followers {
    /// The time to note for a request that ends by `end_ms`, unless enough has been. It is a tenth more than is due, so that few notes are needed.
    pub fn renewal(self, end_ms: u64) -> Option<u64> {
        (self.until_ms < end_ms + FOLLOWED_MS).then_some(end_ms + FOLLOWED_MS + FOLLOWED_MS / 10)
    }

    pub(crate) fn note(&mut self, until_ms: u64) {
        self.until_ms = self.until_ms.max(until_ms);
    }

    pub(crate) fn are_there(self, at_ms: u64) -> bool {
        at_ms < self.until_ms
    }
}
