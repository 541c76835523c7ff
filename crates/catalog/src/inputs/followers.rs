//! Whether anybody follows the changes, so that a purge must leave time to read the latest version.
//!
//! Requests do not tell one follower from another, so nothing is known of who has read what. If there have been followers since the latest
//! version was published, a purge waits for a fixed *grace*, which no request can lengthen. The leader counts it off, so an outage takes none of it.

use serde::{Deserialize, Serialize};

/// So long after a request the changes count as followed.
const FOLLOWED_MS: u64 = 600_000;

/// What is known of the requests for changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Followers {
    /// Until when, in Unix time, the changes count as followed.
    until_ms: u64,
    /// Whether they did when the latest version was published, or at any time since.
    pub await_latest: bool,
    /// How long purges have waited for them to read that version.
    pub waited_ms: u64,
}

impl Followers {
    /// The time to note for a request that ends by `end_ms`, unless enough has been. It is a tenth more than is due, so that few notes are needed.
    pub fn renewal(self, end_ms: u64) -> Option<u64> {
        (self.until_ms < end_ms + FOLLOWED_MS).then_some(end_ms + FOLLOWED_MS + FOLLOWED_MS / 10)
    }

    pub(crate) fn note(&mut self, until_ms: u64) {
        self.until_ms = self.until_ms.max(until_ms);
        self.await_latest = true;
    }

    pub(crate) fn are_there(self, at_ms: u64) -> bool {
        at_ms < self.until_ms
    }
}

impl crate::Catalog {
    pub(crate) fn note_grace(&mut self, version: u64, waited_ms: u64) {
        if version == self.latest().version {
            self.inputs.followers.waited_ms = self.inputs.followers.waited_ms.max(waited_ms);
        }
    }
}
