//! Divides `--memory` among all that a node and its reasoning process do, so that the parts add up to it.
//!
//! Uploads, queries and the node itself go on during a run, so each has a share of its own, and reasoning gets
//! what they leave. The catalog and audits borrow from reasoning, and an attempt that starts meanwhile makes do with the rest.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use tessera_peer::Call;

/// A share is at least this, unless that would leave reasoning less than half.
const SHARE_BYTES_MIN: u64 = 256 << 20;
/// A page of triples, and the lines that wait for the client.
const EXPORT_PAGE_BYTES: u64 = 8 << 20;
/// The most that an audit's check has been seen to take, and the same with some slack.
const AUDIT_CHECK_PEAK_BYTES: u64 = 230 << 20;
const AUDIT_CHECK_BYTES: u64 = 256 << 20;
/// What reasoning keeps for itself before it shares the rest with the catalog.
const WORKER_BYTES_MIN: u64 = 192 << 20;
/// The least in which a cluster is of any use, whatever its nodes' memory.
pub(crate) const CATALOG_BYTES_MIN: u64 = 32 << 20;

/// How many audits a node takes part in at once.
pub(crate) const AUDITS_MAX: usize = 2;

/// Asks a node for its [share for histories](MemoryShares::histories).
#[derive(Serialize, Deserialize)]
pub struct RoomForHistories;

impl Call for RoomForHistories {
    const NAME: &'static str = "memory.histories";
    type Reply = u64;
}

/// In bytes.
#[derive(Clone, Copy, Debug)]
pub struct MemoryShares {
    /// Text and chunks on their way in, those of a restore included.
    pub uploads: u64,
    /// What the heavy queries hold together.
    pub queries: u64,
    /// What the catalog gains during an attempt, connections, look-ups, exports, and copies on their way.
    upkeep: u64,
    reasoning: u64,
}

impl MemoryShares {
    /// The shares of so much `--memory`.
    pub fn of(memory_bytes: u64) -> Self {
        let share = |part: u64| (memory_bytes / part).max(SHARE_BYTES_MIN.min(memory_bytes / 6));
        let (uploads, queries, upkeep) = (share(12), share(8), share(24));
        Self { uploads, queries, upkeep, reasoning: memory_bytes - uploads - queries - upkeep }
    }

    /// For the bodies of long queries.
    pub fn query_bodies(self) -> u64 {
        self.upkeep / 8
    }

    /// For the answers that wait for their clients.
    pub fn answers(self) -> u64 {
        self.upkeep / 4
    }

    /// For the chunks that are on their way to a backup.
    pub fn backup_chunks(self) -> u64 {
        self.upkeep / 8
    }

    /// For the large proofs that are being written.
    pub fn large_proofs(self) -> u64 {
        self.upkeep / 8
    }

    /// The most that the open records of batches may take.
    pub(crate) fn open_records(self) -> u64 {
        (self.reasoning.saturating_sub(WORKER_BYTES_MIN) / 2).max(self.reasoning / 3).max(CATALOG_BYTES_MIN)
    }

    /// For what they gain during an attempt, which lends them no more than it did at its start.
    pub(crate) fn catalog_growth(self) -> u64 {
        (self.upkeep / 4).max(CATALOG_BYTES_MIN)
    }

    /// Once reasoning has lent its room to a catalog of so many `bytes`. A small one makes no difference.
    pub(crate) fn beside_catalog(self, bytes: u64) -> Self {
        Self { reasoning: self.reasoning - (bytes >> 20 << 20).min(self.reasoning / 16 * 9), ..self }
    }

    /// For the segment that a merge builds. A larger one is built in files.
    pub fn merge(self) -> u64 {
        self.upkeep / 16
    }

    /// For the cliques that readers remember, of all versions together. No read outside a sandbox holds more names at once.
    pub fn cliques(self) -> u64 {
        self.upkeep / 8
    }

    /// For the sizes of cliques that owners remember, of all versions together.
    pub fn alias_counts(self) -> u64 {
        self.upkeep / 4
    }

    /// For the parts of files that have arrived and are not on the disk yet. Those that are slow to arrive have as much, and so have those being sent.
    pub fn copies(self) -> u64 {
        self.upkeep / 4
    }

    /// For the names that one thread of an export holds.
    pub fn export_names(self) -> u64 {
        (self.upkeep / 64).clamp(1 << 20, 32 << 20)
    }

    /// How many threads all exports together may have. Names are held twice while they arrive.
    pub fn export_threads(self) -> u64 {
        (self.upkeep / 8 * 3 / (EXPORT_PAGE_BYTES + 2 * self.export_names())).max(2)
    }

    /// For the tables of contents of the node's open segments. The reasoning process has as much for its own, and takes
    /// both from its share.
    pub fn tables(self) -> u64 {
        self.reasoning / 32
    }

    /// For the histories that begin restores, while no run is under way.
    pub fn histories(self) -> u64 {
        self.reasoning
    }

    /// For the tables of one audit, and as much again for its checks.
    fn audit_part(self) -> u64 {
        self.reasoning / 8
    }

    /// For the tables of one audit. On a small node they make way for a check, since reasoning lends at most half.
    pub fn audit_tables(self) -> u64 {
        self.audit_part().min((self.reasoning / 2).saturating_sub(AUDIT_CHECK_PEAK_BYTES) / AUDITS_MAX as u64)
    }

    /// How many checks of one audit may be made at once.
    pub fn audit_checks(self) -> u64 {
        (self.audit_part() / AUDIT_CHECK_BYTES).max(1)
    }

    /// The same for all audits together.
    pub fn checks_of_all_audits(self) -> u64 {
        (AUDITS_MAX as u64 * self.audit_part() / AUDIT_CHECK_BYTES).max(1)
    }

    /// For the reasoning process, while this many `audits` are under way.
    pub(crate) fn reasoning_beside(self, audits: usize) -> u64 {
        self.reasoning - audits as u64 * 2 * self.audit_part()
    }

    /// What an attempt leaves to audits if it starts beside this many. A large node always leaves enough for one check.
    pub(crate) fn left_to_audits(self, audits: usize) -> u64 {
        if audits == 0 && self.audit_part() < AUDIT_CHECK_BYTES {
            return 0;
        }
        let with_one_check = audits as u64 * self.audit_tables() + AUDIT_CHECK_BYTES;
        with_one_check.min(self.reasoning / 2).max(self.reasoning - self.reasoning_beside(audits))
    }
}

/// Huge pages speed up work on much data. But each new thread waits for one of its own to be cleared, which holds up a
/// process that starts many.
pub fn allow_huge_pages(_allowed: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!_allowed);
}

/// The most memory that this process has had resident, or 0 if the system does not say.
///
/// The system's own peak has the pages of mapped files, which are the page cache's. So once there are such, it is the most that any
/// call has seen.
pub fn peak_memory_bytes() -> u64 {
    static PEAK_BYTES: AtomicU64 = AtomicU64::new(0);
    let of_system = bytes_in_status("VmHWM:");
    let seen = if tessera_disk::Mapped::has_been_used() { held_memory_bytes() } else { of_system };
    PEAK_BYTES.fetch_max(seen, Relaxed).max(seen)
}

/// What it has resident now, apart from its executable.
pub fn held_memory_bytes() -> u64 {
    bytes_in_status("RssAnon:")
}

fn bytes_in_status(field: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kibibytes =
        status.lines().find_map(|line| line.strip_prefix(field)?.trim().strip_suffix(" kB")?.parse().ok());
    kibibytes.unwrap_or(0_u64) << 10
}

#[test]
fn what_may_happen_at_once_fits() {
    // (--memory, and what reasoning gets of it, in MiB)
    for (memory, reasoning) in [(6, 3), (1024, 512), (2048, 1280), (12 << 10, 9 << 10)] {
        let shares = MemoryShares::of(memory << 20);
        assert_eq!(shares.reasoning >> 20, reasoning);
        assert_eq!(shares.reasoning_beside(2) >> 19, reasoning);
        let beside = shares.beside_catalog(shares.open_records()).reasoning;
        assert!((beside + shares.open_records()) >> 20 == reasoning || memory < 1024, "{memory} MiB");
        let exports = shares.export_threads() * (EXPORT_PAGE_BYTES + 2 * shares.export_names());
        let upkeep = exports + shares.merge() + shares.cliques() + shares.copies() + shares.query_bodies();
        assert!(upkeep <= shares.upkeep || memory < 1024, "{memory} MiB");
    }
}

#[test]
fn an_attempt_leaves_audits_their_tables_and_a_check() {
    for memory in [1024, 1536, 2048, 3072, 12 << 10] {
        let shares = MemoryShares::of(memory << 20);
        assert_eq!(shares.left_to_audits(0), if memory < 3072 { 0 } else { AUDIT_CHECK_BYTES });
        for audits in 1..=AUDITS_MAX {
            let needed = audits as u64 * shares.audit_tables() + AUDIT_CHECK_PEAK_BYTES;
            assert!((needed..=shares.reasoning / 2).contains(&shares.left_to_audits(audits)), "{memory} MiB");
        }
    }
}
