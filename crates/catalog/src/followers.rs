//! Whether anybody follows the changes, and how long a purge leaves them to read the latest version.
//!
//! Requests do not tell one follower from another, so nothing is known of who has read what. Each version gets a fixed *grace* as it is
//! published, by the kinds of request that there have lately been. No later request can lengthen that.

use serde::{Deserialize, Serialize};

/// So long after a request the changes count as followed.
const FOLLOWED_MS: u64 = 600_000;
const POLLERS_GRACE_MS: u64 = 30_000;
const GRACE_MS: u64 = 5_000;

/// Until when, in Unix time, the changes count as followed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Followers {
    until_ms: u64,
    /// By a client that no publication wakes.
    polling_until_ms: u64,
}

impl Followers {
    /// What to note of a request that ends by `end_ms`, unless enough has been. It is a tenth more than is due, so that few notes are needed.
    pub fn renewal(self, end_ms: u64, polls: bool) -> Option<Self> {
        let until = |until_ms| Self { until_ms, polling_until_ms: if polls { until_ms } else { 0 } };
        (self.with(until(end_ms + FOLLOWED_MS)) != self)
            .then(|| until(end_ms + FOLLOWED_MS + FOLLOWED_MS / 10))
    }

    pub(crate) fn with(self, other: Self) -> Self {
        Self {
            until_ms: self.until_ms.max(other.until_ms),
            polling_until_ms: self.polling_until_ms.max(other.polling_until_ms),
        }
    }

    pub(crate) fn are_there(self, at_ms: u64) -> bool {
        at_ms < self.until_ms
    }

    /// That of a version which is published `at_ms`.
    pub(crate) fn grace_ms(self, at_ms: u64) -> u64 {
        match self.are_there(at_ms) {
            true if at_ms < self.polling_until_ms => POLLERS_GRACE_MS,
            true => GRACE_MS,
            false => 0,
        }
    }
}
