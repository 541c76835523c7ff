//! The state of a cluster.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Contradictions;

/// The answer to `GET /status`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    /// The latest published version.
    pub version: u64,
    /// The number of lines of its canonical form.
    pub triples: u64,
    /// The contradictions of the version `contradictions_version`.
    pub contradictions: Vec<Contradictions>,
    /// The latest version whose contradictions have been counted, which happens a moment after it is published.
    pub contradictions_version: u64,
    /// The names of the rule sets of the next run.
    pub rules: Vec<String>,
    /// The number of saved batches.
    pub batches: u64,
    /// The number of those that no version holds yet.
    pub pending_batches: u64,
    /// The number of withdrawals that no version shows yet.
    pub pending_withdrawals: u64,
    /// Whether `rules` differ from those of the latest version.
    pub pending_rules: bool,
    /// Whether a purge has failed or was cancelled, so that what it was to erase is still on the disks.
    pub unfinished_purge: bool,
    /// How many erasures a release up to 0.5 has made, until the operator says that those without a block have been repeated.
    #[serde(default)]
    pub erasures_to_repeat: u64,
    /// Whether a restore has begun and not finished, so that queries get 503.
    #[serde(default)]
    pub unfinished_restore: bool,
    /// The version that the last restore has published, or 0. It has every batch of this or an earlier version, and no other.
    pub restored_version: u64,
    /// The run in progress.
    pub run: Option<u64>,
    /// The run that was started last, whether or not it has ended.
    pub last_run: Option<u64>,
    /// The number of files that are short of copies.
    pub under_replicated: u64,
    /// The batches that have lost every copy of a chunk, if any have.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lost_batches: Option<LostBatches>,
    /// The copies that a batch should have.
    pub batch_copies: usize,
    /// The copies that a segment should have.
    pub segment_copies: usize,
    /// How many of the latest versions can be read.
    pub versions_kept: u64,
    /// How long the changes between versions are kept.
    pub changes_kept_seconds: u64,
    /// The archive that the nodes write, if they write one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchiveStatus>,
    /// Why each dataset that cannot be read has failed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub failed_datasets: Vec<String>,
    /// The places that the archive has left. No purge reaches them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_archives: Vec<String>,
    /// The nodes.
    pub nodes: Vec<NodeStatus>,
}

/// How far a cluster's archive has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ArchiveStatus {
    /// A folder or a bucket.
    pub place: String,
    /// The name of its last backup, once it has one.
    pub backup: Option<String>,
    /// The latest version in that backup.
    pub version: u64,
    /// For how long it has lacked something. It is 0 only if the leader knows of nothing that it lacks.
    pub lag_seconds: u64,
    /// Why the last try to write it failed, if it did.
    pub error: Option<String>,
    /// Whether a change is acknowledged only once the archive has it.
    pub wait: bool,
}

/// Batches of which some chunk is on no node, or only on nodes that are gone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LostBatches {
    /// How many there are.
    pub count: u64,
    /// The ids of the first hundred.
    pub batches: Vec<String>,
    /// What an operator can do.
    pub ways_out: String,
}

impl LostBatches {
    /// `count` batches, of which these are the first.
    pub fn new(count: u64, batches: Vec<String>) -> Self {
        let ways_out = "start a node that has a copy; or send the same content again under the same id, as the same \
            `tessera ingest` does; or `tessera restore` a backup into this cluster; or give it up with `tessera withdraw ID`";
        Self { count, batches, ways_out: ways_out.to_owned() }
    }
}

/// As in "the run waits for ...".
impl fmt::Display for LostBatches {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self { count, batches, ways_out }, named) = (self, self.batches.join(", "));
        match count.saturating_sub(batches.len() as u64) {
            _ if *count == 1 => write!(formatter, "the lost batch {named}: {ways_out}"),
            0 => write!(formatter, "the lost batches {named}. For each, {ways_out}"),
            more => write!(formatter, "the lost batches {named} and {more} more. For each, {ways_out}"),
        }
    }
}

/// One node, as the cluster sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    /// Its number, by which an operator names it.
    pub id: u32,
    /// The `HOST:PORT` at which clients reach it.
    pub address: String,
    /// The machine that it is on.
    pub machine: String,
    /// Its zone, or empty if it has none.
    pub zone: String,
    /// The number of its reasoning threads.
    pub workers: usize,
    /// How quickly they have reasoned lately. The typical node has 100, and a much slower one is given less work.
    pub speed_percent: u16,
    /// Whether it has been heard from lately.
    pub live: bool,
    /// Whether it has been silent for so long that its copies are being made anew.
    pub gone: bool,
    /// Whether it votes on the catalog.
    pub voter: bool,
    /// Whether it leads the catalog, and so coordinates runs.
    pub leader: bool,
    /// Whether its data is being moved away.
    pub draining: bool,
    /// The size of the files that it holds.
    pub stored_bytes: u64,
    /// If its disk has little more room than a night needs, or less.
    #[serde(default)]
    pub short_of_room: Option<ShortOfRoom>,
}

/// What a node has last said of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortOfRoom {
    /// How much more it may store.
    pub room_bytes: u64,
    /// With less than about this, a night like the last would be refused.
    pub needed_bytes: u64,
}
