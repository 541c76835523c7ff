//! What an operator expects of a source's releases.

use serde::{Deserialize, Serialize};

/// The value of a [setting](crate::SettingKind::Expectation), whose name is a pattern of graphs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Expectation {
    /// By how much one release may shrink the source, each predicate of it, and each class.
    pub max_loss_percent: Option<f64>,
    /// A predicate or a class that has fewer triples is not held to that.
    pub min_triples: u64,
    /// A source is overdue once its head is older than this.
    pub every_seconds: Option<u64>,
}

impl Default for Expectation {
    fn default() -> Self {
        Self { max_loss_percent: None, min_triples: 100, every_seconds: None }
    }
}

impl Expectation {
    /// The fewest triples of which so many may be `lost`.
    pub fn needed_for(&self, lost: u64) -> u64 {
        self.max_loss_percent.map_or(0, |percent| (lost as f64 * 100.0 / percent).ceil() as u64)
    }

    /// Whether a head that was saved at this Unix time is too old by now.
    pub fn is_overdue(&self, saved_ms: u64, now_ms: u64) -> bool {
        self.every_seconds.is_some_and(|seconds| now_ms.saturating_sub(saved_ms) / 1000 >= seconds)
    }
}
