//! The engine's [`Host`] on a cluster.
//!
//! Invariant: no worker begins a round unless at most [`UNSAVED_ROUNDS_MAX`] rounds, that one included,
//! lack a checkpoint. So no crash makes the run redo more than that many.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::mpsc::Sender;
use std::time::Instant;

use parking_lot::Mutex;
use tessera_engine::{Changeset, Host, HostError, RoundEnd};
use tessera_failpoints::failpoint;
use tessera_node::files::FileStore;
use tessera_rdf::{Chunk, PackedChunk};
use tessera_store::{Entry, Id, Segment};

use super::dataset::DatasetInput;
use super::growth::Meter;
use super::parent::Parent;
use super::writer::{Unwritten, Writer};
use crate::pipe::{AttemptSpec, Event, UNSAVED_ROUNDS_MAX};
const HUGE_PAGES_FROM_BYTES: u64 = 1 << 20;
/// Huge pages cost a worker about 50 MB. It gets them only with this much memory, or if the process has four times as much.
const HUGE_PAGES_MEMORY_MIN: u64 = 512 << 20;

pub struct ClusterHost {
    parent: Parent,
    start: Vec<Vec<Arc<Segment>>>,
    dataset: Option<DatasetInput>,
    is_rebuild: bool,
    affords_huge_pages: bool,
    first_round: u32,
    input: Mutex<Input>,
    /// The latest round that the node knows to have begun.
    reached: AtomicU32,
    meter: Arc<Meter>,
    /// For each worker of this process.
    workers: Vec<Mutex<Worker>>,
}

#[derive(Default)]
struct Input {
    changesets_taken: u32,
    chunks_left: usize,
    /// The latest round that a worker has finished, and how many changesets had been taken then.
    latest: Option<(u32, u32)>,
}

struct Worker {
    writer: Sender<Unwritten>,
    held_seconds: f64,
}

impl ClusterHost {
    /// Starts a writer for each worker. Each partition begins with its segments in `start`.
    pub fn new(
        spec: &AttemptSpec,
        start: Vec<Vec<Arc<Segment>>>,
        parent: &Parent,
        store: &FileStore,
    ) -> Self {
        let worker = |worker| {
            let writer = Writer::new(spec, worker, &start, store.clone()).spawn(parent.clone());
            Mutex::new(Worker { writer, held_seconds: 0.0 })
        };
        let workers = (0..spec.workers).map(worker).collect();
        let meter = Meter::start(spec, parent.clone(), store.clone());
        let (&AttemptSpec { is_rebuild, first_round, .. }, (input, reached)) = (spec, Default::default());
        let affords_huge_pages = spec.memory_bytes >= spec.workers.min(4) as u64 * HUGE_PAGES_MEMORY_MIN;
        Self {
            affords_huge_pages,
            parent: parent.clone(),
            start,
            dataset: spec.graphs.clone().map(|graphs| DatasetInput::new(graphs, spec.config.data.clone())),
            is_rebuild,
            first_round,
            input,
            reached,
            meter,
            workers,
        }
    }

    /// A worker has so many bytes to deal with at once.
    fn note_bytes(&self, bytes: u64) {
        if self.affords_huge_pages && bytes >= HUGE_PAGES_FROM_BYTES {
            tessera_node::allow_huge_pages(true);
        }
    }

    /// The first worker out of a round decides, as it may open another changeset before the last is out.
    fn changesets_in(&self, round: u32) -> u32 {
        let mut input = self.input.lock();
        match input.latest {
            Some((latest, changesets)) if latest == round => changesets,
            latest => {
                assert!(latest.is_none_or(|(latest, _)| latest < round), "a worker is a whole round behind");
                assert_eq!(input.chunks_left, 0, "a round has ended with part of its changeset unread");
                input.latest = Some((round, input.changesets_taken));
                input.changesets_taken
            }
        }
    }
}

impl Host for ClusterHost {
    /// A rebuild takes every core for long, and so yields them. A night's workers mostly wait for each other, and must wake at once.
    fn worker_started(&self) {
        if self.is_rebuild {
            tessera_node::priority::lower();
        }
        self.parent.tell(&Event::Reached(self.first_round));
    }

    fn segments(&self, partition: usize) -> Result<Vec<Arc<Segment>>, HostError> {
        Ok(self.start[partition].clone())
    }

    fn open_changeset(&self, changeset: u32) -> Result<Option<Changeset>, HostError> {
        // The answer waits for the last round's checkpoint, and other workers need the lock to end that round.
        let Some((opened, chunks)) = self.parent.changeset(changeset) else { return Ok(None) };
        let mut input = self.input.lock();
        (input.changesets_taken, input.chunks_left) = (changeset + 1, chunks);
        if let Some((round, _)) = input.latest {
            self.parent.tell(&Event::Reached(round + 1));
        }
        Ok(Some(opened))
    }

    fn next_chunk(&self) -> Result<Option<PackedChunk>, HostError> {
        let mut input = self.input.lock();
        let Some(left) = input.chunks_left.checked_sub(1) else { return Ok(None) };
        input.chunks_left = left;
        drop(input);
        let (position, bytes) = self.parent.chunk();
        self.note_bytes(bytes.len() as u64);
        let chunk = match &self.dataset {
            Some(dataset) => dataset.take(position, &bytes)?,
            None => PackedChunk::decode(&bytes)?,
        };
        Ok(Some(PackedChunk { position, ..chunk }))
    }

    fn next_deletions(&self) -> Result<Option<Chunk>, HostError> {
        self.dataset.as_ref().map_or(Ok(None), DatasetInput::next_deletions)
    }

    fn derived(&self, rule: usize, predicate: Id, triples: u64) {
        self.meter.add_derived(rule, predicate, triples);
    }

    fn named(&self, predicate: Id, text: &[u8]) {
        self.meter.add_name(predicate, text);
    }

    fn round_ended(&self, end: RoundEnd) -> Result<(), HostError> {
        let (next_round, fixpoint) = (end.round + 1, end.header.fixpoint);
        failpoint("worker-after-round");
        let changesets_taken = self.changesets_in(end.round);
        self.note_bytes(end.statistics.work * size_of::<Entry>() as u64);
        self.meter.set_segment_bytes(end.partitions.iter().map(|partition| {
            let kept = partition.segments.iter().zip(&self.start[partition.index]);
            let made = partition.segments.iter().skip(kept.take_while(|(a, b)| Arc::ptr_eq(a, b)).count());
            (partition.index, made.map(|segment| segment.bytes()).sum())
        }));
        let mut worker = self.workers[end.worker % self.workers.len()].lock();
        let unwritten = Unwritten { end, changesets_taken, held_seconds: worker.held_seconds };
        worker.writer.send(unwritten).map_err(|_| "segments can no longer be written")?;

        let held_since = Instant::now();
        self.parent.wait_for_checkpoints_before((next_round + 1).saturating_sub(UNSAVED_ROUNDS_MAX));
        worker.held_seconds = held_since.elapsed().as_secs_f64();
        if !fixpoint && self.reached.fetch_max(next_round, Relaxed) < next_round {
            self.parent.tell(&Event::Reached(next_round));
        }
        Ok(())
    }
}
