//! What the engine needs from the process that it runs in, and what it reports to it.

use std::sync::{Arc, atomic::AtomicBool};

use tessera_rdf::PackedChunk;
use tessera_store::{Id, Partition, Segment};

use super::{Changeset, Header, Statistics};

/// Why a [`Host`] could not go on.
pub type HostError = Box<dyn std::error::Error + Send + Sync>;

/// The process around the engine. All its workers call it at once, and any call may block.
pub trait Host: Sync {
    /// Called first on each worker's thread, once all are known to be at this execution. The threads that carry messages do not call it.
    fn worker_started(&self) {}

    /// The segments that a partition of this process starts with, oldest first.
    fn segments(&self, partition: usize) -> Result<Vec<Arc<Segment>>, HostError>;

    /// Asked once at each fixpoint, the start included if it is one: is there more input? Changesets count
    /// from 0 in each execution, and every process must answer alike. The execution ends at the first no.
    fn open_changeset(&self, changeset: u32) -> Result<Option<Changeset>, HostError>;

    /// The next chunk of this process's share of the open changeset. Any process may load any chunk, in any
    /// order: their positions, which must differ unless the chunks only add, say which takes effect first.
    fn next_chunk(&self) -> Result<Option<PackedChunk>, HostError>;

    /// After the last of those: the next [deletions from every graph](tessera_rdf::Chunk::split_for) that were taken out of one. Their
    /// terms get no ids, so the closure is the same whichever other terms they name.
    fn next_deletions(&self) -> Result<Option<tessera_rdf::Chunk>, HostError> {
        Ok(None)
    }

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
    /// every changeset opened so far. No worker finishes the next round before all have finished this one.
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
    /// How many triples all workers have added or retired in it. The same from every worker.
    pub delta: u64,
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
    /// A rule has met a literal that is too costly to compute with. Trying again will not help.
    #[error(transparent)]
    OverLimit(tessera_expression::OverLimit),
    /// Only a closure with more partitions can hold the terms.
    #[error(transparent)]
    PartitionFull(tessera_store::PartitionFull),
    /// A link to another process broke, or a check inside the engine failed.
    #[error("a worker stopped: {0}")]
    Stopped(String),
}
