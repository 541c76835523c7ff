//! What the engine is asked to do, and what it needs from the process that it runs in.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
};

use serde::{Deserialize, Serialize};
use tessera_rdf::Chunk;
use tessera_rules::RuleSet;
use tessera_store::{Entry, Id, Layout, Partition, Segment};

use crate::{graphs::Feed, statistics::Statistics, upper::Progress};

/// Extend a closure until nothing is new. Apart from `tuning`'s memory, the same in every process.
#[derive(Clone, Debug)]
pub struct Execution {
    /// The rules, which must be those that the closure was begun with.
    pub rules: RuleSet,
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

/// Each bucket of a join repeats its look-ups, so one with buckets may ship this many times [`Tuning::join_cells_min`].
pub(crate) const BUCKET_CELLS_FACTOR: usize = 4;
/// What a worker needs whatever the data: for a chunk being parsed, for waves in flight, and for its caches.
const WORKING_BYTES: u64 = 192 << 20;
/// In a message, and in a hash table.
const BROADCAST_ENTRY_BYTES: u64 = 64;
/// Every worker takes in every broadcast triple, so memory is not the only limit.
const BROADCAST_ENTRIES_MAX: u64 = 2 << 20;
/// In a broadcast table, and in the tables and indexes that are made of it.
const SCHEMA_ENTRY_BYTES: u64 = 256;
/// With its two terms, in the search for cliques and in the election.
const LINK_BYTES: u64 = 256;

impl Execution {
    /// The number of workers in all processes, leaving out the last ones if they own nothing.
    pub(crate) fn owning_workers(&self) -> usize {
        self.owners.iter().max().map_or(0, |last| last + 1)
    }

    /// How many cells of rows all workers together can ship without a pause, and with room to spare, when the closure has
    /// so many `triples`. Unlike the budget, this is the same in every process.
    pub(crate) fn cells_per_bucket(&self, triples: u64) -> f64 {
        let floor =
            BUCKET_CELLS_FACTOR * self.tuning.join_cells_min * self.owning_workers().div_ceil(self.workers);
        (triples as f64 * self.tuning.join_cells_per_triple).max(floor as f64) / 2.0
    }

    pub(crate) fn budget(&self) -> Budget {
        let share = self.tuning.memory_bytes.unwrap_or(u64::MAX) / self.workers as u64;
        let wave_bytes = self.tuning.wave_bytes.min((share / 32).max(1 << 20) as usize);
        let for_data = share.saturating_sub(WORKING_BYTES).max(share / 4);
        let (inbox_bytes, segment_bytes) = ((for_data / 3) as usize, for_data / 3);
        let waves_ahead = (inbox_bytes / 4 / wave_bytes).clamp(3, 16) as u64;
        // The last third is for them, and a vector that grows may take twice its length.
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

/// All the state of a closure that is not in its partitions' segments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Where things lie. It comes first, so that the bytes of two rounds' headers mostly differ only at the end.
    pub layout: Layout,
    /// The number of rounds in the closure's life. The segments of this generation are the delta.
    pub generation: u64,
    /// Whether the closure is complete.
    pub fixpoint: bool,
    /// The rules that must next run over all triples, because their schema or their constants have changed.
    pub unsettled: Vec<usize>,
    /// The symmetric and transitive predicates that have all their pairs, the delta's included.
    pub equivalences: Vec<Id>,
    /// While triples are being deleted: the generation of the last fixpoint. All later segments hold what has been retired.
    pub deleting_from: Option<u64>,
    /// How much [work](Statistics::work) each stored triple took when the closure last doubled, or 0.
    pub work_per_triple: u64,
    /// That of the upper layer of rules.
    pub upper: Progress,
}

impl Header {
    /// The header of a closure that has no triples yet. If it is given the segments of another, it takes over their terms
    /// and quads, and so computes that closure anew, under any rules.
    pub fn empty(partitions: usize) -> Self {
        let (unsettled, equivalences, deleting_from, work_per_triple, upper) = Default::default();
        Self {
            layout: Layout::new(partitions),
            generation: 0,
            fixpoint: true,
            unsettled,
            equivalences,
            deleting_from,
            work_per_triple,
            upper,
        }
    }
}

/// Limits that change the speed and the memory needed, but never the closure.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// Roughly how much memory this process may use. Beyond it, data waits in files.
    pub memory_bytes: Option<u64>,
    /// Where those files go. They have no names, so nothing is left behind.
    pub scratch: PathBuf,
    /// Whether to compress the text of terms, which pays if segments are to be saved.
    pub compress_terms: bool,
    /// Whether to keep which graphs hold each triple. Without that, every triple of the input is taken as added.
    pub keep_graphs: bool,
    /// How much a worker sends before it lets the others catch up.
    pub wave_bytes: usize,
    /// How often an object must seem to occur in one delta, at the least, to become a hub.
    pub hub_entries_min: usize,
    /// The same for a subject.
    pub hub_subject_entries_min: usize,
    /// Up to this many links between terms go to all workers, who each resolve them.
    pub shared_links_max: usize,
    /// How many segments of like size are merged.
    pub merge_fan_in: usize,
    /// How many objects a subject must get at once, at the least, for them to travel as a set.
    pub set_members_min: usize,
    /// How many joins new input gets before transitive rules may double their paths.
    pub rounds_before_doubling: u64,
    /// How many triples a worker could derive in the time that an empty round takes. Doubling may waste as many.
    pub round_cost_triples: u64,
    /// How many nearly empty rounds new input gets before workers run ahead of the rounds.
    pub rounds_before_running_ahead: u64,
    /// How many cells of partial matches, of 16 bytes each, the workers of a process may ship before the join pauses, however small the closure.
    pub join_cells_min: usize,
    /// The same for all workers together and each triple of the closure, where that is more.
    pub join_cells_per_triple: f64,
    /// How many matches of one look-up are held at a time.
    pub matches_max: usize,
    /// A cyclic body is joined by intersection unless a key is expected to have no more matches than this.
    pub plain_matches_max: f64,
    /// An atom with up to so many triples may be part of a schema, however small the closure.
    pub schema_triples_min: u64,
    /// What an index for one join costs however small it is, in look-ups.
    pub index_cost: f64,
    /// A deletion gives way to a rebuild when it has done this share of one's work. Its look-ups are scattered, so it takes
    /// about twice as long for the same work.
    pub deletion_work_max: f64,
    /// A group with fewer members than this is aggregated afresh when it changes, and stores nothing but its result.
    pub tallied_members_min: u64,
    /// That is unless a worker stores no more groups than this at once. Their few members may take a large join to find.
    pub few_groups_max: usize,
    /// Whether [`Statistics::plans`] describes each new plan.
    pub describe_plans: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            memory_bytes: None,
            scratch: std::env::temp_dir(),
            compress_terms: true,
            keep_graphs: true,
            wave_bytes: 16 << 20,
            hub_entries_min: 4096,
            hub_subject_entries_min: 32_768,
            shared_links_max: 30_000,
            merge_fan_in: 6,
            rounds_before_doubling: 4,
            rounds_before_running_ahead: 64,
            join_cells_min: 1 << 20,
            join_cells_per_triple: 1.0,
            matches_max: 1 << 16,
            plain_matches_max: 4.0,
            schema_triples_min: 1 << 14,
            index_cost: 10_000.0,
            deletion_work_max: 0.2,
            tallied_members_min: 32,
            few_groups_max: 64,
            describe_plans: false,
            round_cost_triples: 32_000,
            set_members_min: 4,
        }
    }
}

/// Why a [`Host`] could not go on.
pub type HostError = Box<dyn std::error::Error + Send + Sync>;

/// The process around the engine. All its workers call it at once, and any call may block.
pub trait Host: Sync {
    /// Called first on each worker's thread. The threads that carry messages do not call it.
    fn worker_started(&self) {}

    /// The segments that a partition of this process starts with, oldest first.
    fn segments(&self, partition: usize) -> Result<Vec<Arc<Segment>>, HostError>;

    /// Asked once at each fixpoint, the start included if it is one: is there more input? Feeds count
    /// from 0 in each execution, and every process must answer alike. The execution ends at the first no.
    fn open_feed(&self, feed: u32) -> Result<Option<Feed>, HostError>;

    /// The next chunk of this process's share of the open feed. Any process may load any chunk, in any
    /// order: their positions, which must differ unless the chunks only add, say which takes effect first.
    fn next_chunk(&self) -> Result<Option<Chunk>, HostError>;

    /// In the middle of a round: a rule has derived about so many more triples with this predicate, duplicates
    /// included. Only large numbers are told, so that a round that does not end can be put down to its cause.
    fn derived(&self, _rule: usize, _predicate: Id, _triples: u64) {}

    /// The text of a predicate that may grow in the very round that loads it, before any checkpoint has the term.
    fn named(&self, _predicate: Id, _text: &[u8]) {}

    /// A flag that stops the execution soon after it is set, for a host that cannot just end its process. A failure sets it too.
    fn stop_flag(&self) -> Option<&AtomicBool> {
        None
    }

    /// One worker has finished a round. The same round from all workers is a checkpoint, which holds
    /// every feed opened so far. No worker finishes the next round before all have finished this one.
    fn round_ended(&self, end: RoundEnd) -> Result<(), HostError>;
}

/// One worker's state after a round.
#[derive(Clone, Debug)]
pub struct RoundEnd {
    /// Which worker, among those of all processes.
    pub worker: usize,
    /// Which round.
    pub round: u32,
    /// The same from every worker.
    pub header: Header,
    /// The worker's partitions. A segment that was there before is the same `Arc`. None that the execution
    /// started with is ever merged away, but those that it made may be. One that starts from [`Header::empty`] keeps none.
    pub partitions: Vec<Partition>,
    /// What the worker did.
    pub statistics: Statistics,
}

/// Why an execution stopped short. Nothing after its last checkpoint may be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The host said so.
    #[error(transparent)]
    Host(HostError),
    /// A segment or a scratch file could not be read or written.
    #[error(transparent)]
    Store(#[from] tessera_store::Error),
    /// Taking back what followed from the triples that left the input would cost more than a rebuild.
    #[error("so much depends on the deleted triples that it is cheaper to build the closure anew")]
    NeedsRebuild,
    /// A link to another process broke, or a check inside the engine failed.
    #[error("a worker stopped: {0}")]
    Stopped(String),
}
