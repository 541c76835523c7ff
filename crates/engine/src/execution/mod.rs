//! What the engine is asked to do, and what it needs from the process that it runs in.

mod changeset;
mod host;
mod links;
mod statistics;
mod tuning;

use tessera_rules::RuleSet;
use tessera_store::Entry;

pub use tessera_store::{Header, UpperProgress};
pub(crate) use tessera_store::{UpperPhase, UpperPosition};

pub(crate) use self::links::buffer_bytes;
use self::links::links_bytes;
pub use self::{
    changeset::{Changeset, StampedChunks},
    host::{Error, Host, HostError, RoundEnd},
    statistics::{Phases, RuleStatistics, Statistics},
    tuning::Tuning,
};

/// A request to extend a closure until nothing is new. It is the same in every process, except for the memory in its
/// `tuning`.
#[derive(Clone, Debug)]
pub struct Execution {
    /// The rules that the closure is to follow.
    pub rules: RuleSet,
    /// If its last fixpoint before this run followed others. Every execution of that run must be given the same.
    pub earlier_rules: Option<EarlierRules>,
    /// Where to start: nothing, a finished closure, or a checkpoint.
    pub start: Header,
    /// What to call the first round.
    pub first_round: u32,
    /// The number of workers in each process. Worker `w` is in process `w / workers`.
    pub workers: usize,
    /// The worker that owns each partition. A worker may own none.
    pub owners: Vec<usize>,
    /// Limits that change the speed and the memory needed, but never the closure.
    pub tuning: Tuning,
}

/// The rules that a closure followed before they were changed.
#[derive(Clone, Debug)]
pub struct EarlierRules {
    /// Those rules.
    pub rules: RuleSet,
    /// The generation of the last fixpoint under them.
    pub generation: u64,
}

/// One worker's share of the memory.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Budget {
    pub wave_bytes: usize,
    /// How far a worker may be ahead of the slowest.
    pub waves_ahead: u64,
    pub inbox_bytes: usize,
    pub segment_bytes: u64,
    /// How many candidates are sorted at a time.
    pub sorted_entries: usize,
    /// How many triples all workers together may broadcast to spare look-ups a message.
    pub broadcast_entries: usize,
    /// The same for the schema.
    pub schema_entries: usize,
    /// How many links are merged at a time.
    pub links: usize,
    /// For the terms that are numbered at a time, and for a segment while it is merged.
    pub portion_bytes: usize,
}

/// Each bucket repeats a join's look-ups. To get by with fewer, such a join may ship this many times
/// [`Tuning::join_cells_min`].
pub(crate) const BUCKET_CELLS_FACTOR: usize = 4;
/// What a worker needs whatever the data: for a chunk being parsed, for waves in flight, and for its caches.
const WORKING_BYTES: u64 = 192 << 20;
/// The same in waves, where those are large.
const WORKING_WAVES: usize = 7;
/// A wave is divided among all partitions. With more than so many it grows, since short messages are dear.
const PARTITIONS_PER_WAVE: usize = 1024;
/// What a broadcast triple takes, in a message and then in a hash table.
const BROADCAST_ENTRY_BYTES: u64 = 64;
/// Every worker takes in every broadcast triple, so memory is not the only limit.
const BROADCAST_ENTRIES_MAX: u64 = 2 << 20;
/// What a schema triple takes, in a broadcast table and in the tables and indexes that are made of it.
const SCHEMA_ENTRY_BYTES: u64 = 256;
/// What a link and its two terms take, while cliques are found and elect their representatives.
const LINK_BYTES: u64 = 256;

impl Execution {
    /// How many [positions](RuleSet::position_of_data) its rules have, with those that it removes.
    pub(crate) fn rule_positions(&self) -> usize {
        let sets = self.earlier_rules.iter().map(|it| &it.rules).chain([&self.rules]);
        sets.map(|rules| rules.position_of_data() + 1).sum()
    }

    pub(crate) fn partitions_of(&self, worker: usize) -> impl Iterator<Item = usize> {
        (0..self.owners.len()).filter(move |&partition| self.owners[partition] == worker)
    }

    /// The number of workers in all processes, leaving out the last ones if they own nothing.
    pub(crate) fn owning_workers(&self) -> usize {
        self.owners.iter().max().map_or(0, |last| last + 1)
    }

    /// How many cells of rows one bucket of a join should have, in a closure of so many `triples`. That is half of what all
    /// workers can ship without a pause. Plans depend on it, so unlike the budget it is the same in every process.
    pub(crate) fn cells_per_bucket(&self, triples: u64) -> f64 {
        let floor =
            BUCKET_CELLS_FACTOR * self.tuning.join_cells_min * self.owning_workers().div_ceil(self.workers);
        (triples as f64 * self.tuning.join_cells_per_triple).max(floor as f64) / 2.0
    }

    pub(crate) fn budget(&self) -> Budget {
        let share = self.tuning.memory_bytes.unwrap_or(u64::MAX) / self.workers as u64;
        let wanted_bytes = self.tuning.wave_bytes * self.owners.len().div_ceil(PARTITIONS_PER_WAVE);
        let wave_bytes = wanted_bytes.min((share / 32).max(1 << 20) as usize);
        let working_bytes = WORKING_BYTES.max((WORKING_WAVES * wave_bytes) as u64);
        let links_bytes = links_bytes(self.owning_workers().div_ceil(self.workers)) / self.workers;
        let for_data = share.saturating_sub(working_bytes + links_bytes as u64).max(share / 4);
        let (inbox_bytes, segment_bytes) = ((for_data / 3) as usize, for_data / 3);
        let waves_ahead = (inbox_bytes / 4 / wave_bytes).clamp(3, 16) as u64;
        // Messages get a third of the memory, segments another, and sorting the last. A growing vector may take twice its
        // length.
        let sorted_entries = (inbox_bytes / 2).max(wave_bytes) / size_of::<Entry>();
        let broadcast_entries = (share / 16 / BROADCAST_ENTRY_BYTES).min(BROADCAST_ENTRIES_MAX) as usize;
        Budget {
            wave_bytes,
            waves_ahead,
            inbox_bytes,
            segment_bytes,
            sorted_entries,
            broadcast_entries,
            schema_entries: (share / 4 / SCHEMA_ENTRY_BYTES).min(2 * BROADCAST_ENTRIES_MAX) as usize,
            links: (share / 4 / LINK_BYTES).max(4) as usize,
            portion_bytes: (inbox_bytes / 2).max(wave_bytes),
        }
    }
}
