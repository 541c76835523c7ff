//! Divides `--memory` among all that a node and its reasoning process do, so that the parts add up to it.
//!
//! Uploads, queries and the node itself go on during a run, so each has a share of its own, and reasoning gets
//! what they leave. Merges and audits are for the time between runs, and borrow from reasoning.

/// A share is at least this, unless that would leave reasoning less than half.
const SHARE_BYTES_MIN: u64 = 256 << 20;

/// In bytes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shares {
    /// Text and chunks on their way in, those of a restore included.
    pub uploads: u64,
    /// What the heavy queries hold together.
    pub queries: u64,
    /// The catalog, connections, look-ups, exports, and copies on their way.
    upkeep: u64,
    pub reasoning: u64,
}

impl Shares {
    pub fn of(memory_bytes: u64) -> Self {
        let share = |part: u64| (memory_bytes / part).max(SHARE_BYTES_MIN.min(memory_bytes / 6));
        let (uploads, queries, upkeep) = (share(12), share(8), share(24));
        Self { uploads, queries, upkeep, reasoning: memory_bytes - uploads - queries - upkeep }
    }

    /// For the bodies of long queries.
    pub fn query_bodies(self) -> u64 {
        self.upkeep / 8
    }

    /// For the segment that a merge builds.
    pub fn merge(self, during_run: bool) -> u64 {
        if during_run { self.upkeep / 2 } else { self.reasoning / 3 }
    }

    /// For the tables of one audit. Two may be under way.
    pub fn audit(self) -> u64 {
        self.reasoning / 4
    }
}

/// The most memory that this process has had resident, or 0 if the system does not say.
pub fn peak_memory_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kibibytes =
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")?.parse().ok());
    kibibytes.unwrap_or(0_u64) << 10
}

#[test]
fn what_may_happen_at_once_fits() {
    // (--memory, and what reasoning gets of it, in MiB)
    for (memory, reasoning) in [(6, 3), (1024, 512), (2048, 1280), (12 << 10, 9 << 10)] {
        let shares = Shares::of(memory << 20);
        assert_eq!(shares.reasoning >> 20, reasoning);
        assert!(shares.merge(false) + 2 * shares.audit() <= shares.reasoning);
        assert!(shares.merge(true) + shares.query_bodies() <= shares.upkeep);
    }
}
