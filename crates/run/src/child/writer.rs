//! Writes one worker's new segments while that worker goes on to the next round.
//!
//! A segment gets a file once, however many checkpoints it is part of. The newest small ones wait for that until they have
//! been merged, or until a fixpoint. Meanwhile they go into each round's [bundle](tessera_catalog::Bundle).
//!
//! The rounds of a small change are quicker than their checkpoints. So it does not save its first two, unless they end at a fixpoint.
//! Of any other thin rounds, every second is saved. All writers decide alike, since they go by what all workers agree on.

use std::collections::HashMap;
use std::sync::mpsc::Sender;
use std::sync::{Arc, Weak, mpsc};
use std::thread;
use std::time::Instant;

use tessera_catalog::{Change, Label, NodeId, Patch};
use tessera_engine::RoundEnd;
use tessera_node::files::{FileError, FileStore};
use tessera_rdf::Kind;
use tessera_store::{Entry, Id, Order, Partition, Segment, Span, guarded};

use super::parent::Parent;
use crate::calls::{RoundState, fault_of_files};
use crate::pipe::{AttemptSpec, Bundled, Event, FileNames, UNSAVED_ROUNDS_MAX, Written};
use crate::{file_error, stage};

/// A larger segment gets a file at once, since it would be written again with every bundle.
const BUNDLED_BYTES_MAX: u64 = 16 << 10;

/// A change that takes so many rounds may not be small after all.
const SMALL_ROUNDS_MAX: u32 = 3;

/// A round is thin if neither it nor the one before has changed more triples than this, for each worker. That is some hundredths of a second.
const THIN_TRIPLES_MAX: u64 = 10_000;

/// A worker's state after a round, on its way to the disk.
pub struct Unwritten {
    pub end: RoundEnd,
    pub changesets_taken: u32,
    pub held_seconds: f64,
}

pub struct Writer {
    member: NodeId,
    worker: usize,
    is_small: bool,
    thin_triples_max: u64,
    /// Whether the round before was saved in this attempt, has changed few triples, and was no fixpoint.
    may_pass_over: bool,
    store: FileStore,
    file_names: FileNames,
    /// The header of the round before, if that was in this attempt.
    header: Vec<u8>,
    /// Each of the worker's partitions as of the round before.
    partitions: HashMap<usize, Vec<WrittenSegment>>,
}

#[derive(Clone)]
struct WrittenSegment {
    /// Keeps the address from being used again, but not the content from being freed.
    segment: Weak<Segment>,
    label: Label,
}

impl WrittenSegment {
    fn is(&self, segment: &Arc<Segment>) -> bool {
        self.segment.as_ptr() == Arc::as_ptr(segment)
    }
}

impl Writer {
    /// For this process's `worker`, whose partitions begin as in `start`.
    pub fn new(spec: &AttemptSpec, worker: usize, start: &[Vec<Arc<Segment>>], store: FileStore) -> Self {
        let owner = spec.process * spec.workers + worker;
        let filed = |partition: usize| {
            let files = start[partition].iter().zip(&spec.segments[partition]);
            files
                .map(|(segment, &label)| WrittenSegment { segment: Arc::downgrade(segment), label })
                .collect()
        };
        let owned = (0..spec.owners.len()).filter(|partition| spec.owners[*partition] == owner);
        Self {
            member: spec.member(),
            worker,
            is_small: spec.is_small,
            thin_triples_max: THIN_TRIPLES_MAX * (spec.members.len() * spec.workers) as u64,
            may_pass_over: false,
            store,
            file_names: spec.file_names(Some(worker)),
            header: Vec::new(),
            partitions: owned.map(|partition| (partition, filed(partition))).collect(),
        }
    }

    /// Writes the rounds that it is sent, in order, and tells the node of each.
    pub fn spawn(mut self, parent: Parent) -> Sender<Unwritten> {
        let (sender, rounds) = mpsc::channel();
        thread::spawn(move || {
            for round in rounds {
                match self.write_round(round) {
                    Ok(written) => parent.tell(&Event::Written(Box::new(written))),
                    Err(error) => return parent.tell(&Event::Failed(fault_of_files(self.member, &error))),
                }
            }
        });
        sender
    }

    fn write_round(
        &mut self,
        Unwritten { end, changesets_taken, held_seconds }: Unwritten,
    ) -> Result<Written, FileError> {
        assert_eq!(
            end.partitions.len(),
            self.partitions.len(),
            "a round ends in all of a worker's partitions"
        );
        let started = Instant::now();
        let (mut changes, mut new, mut bundled) = (Vec::new(), Vec::new(), Vec::new());
        let is_passed_over = self.passes_over(&end);
        for Partition { index, segments, .. } in end.partitions.iter().filter(|_| !is_passed_over) {
            let waits = |segment| !end.header.fixpoint && self.may_wait(*index, segment);
            let waiting = segments.iter().rev().take_while(|segment| waits(segment)).count();
            let (filed, waiting) = segments.split_at(segments.len() - waiting);
            changes.extend(self.write_partition(*index, filed, &mut new)?);
            for segment in waiting {
                let mut content = Vec::new();
                segment.write_to(&mut content)?;
                bundled.push(Bundled { partition: *index as u32, content: content.into() });
            }
        }
        let count = || if end.header.fixpoint { end.partitions.iter().map(canonical_lines).sum() } else { 0 };
        let header = crate::header::encode(&end.header);
        let patch = if is_passed_over { Patch::default() } else { Patch::between(&self.header, &header) };
        if !is_passed_over {
            self.header = header;
        }
        Ok(Written {
            worker: self.worker,
            round: end.round,
            lines: guarded(count).map_err(|error| file_error(&self.store, &error))?,
            state: RoundState {
                is_passed_over,
                header: patch,
                fixpoint: end.header.fixpoint,
                changesets_taken,
            },
            changes,
            new: new.into_iter().map(|(partition, file)| (partition, file.label)).collect(),
            bundled,
            statistics: end.statistics,
            held_seconds,
            write_seconds: started.elapsed().as_secs_f64(),
            peak_memory_bytes: if is_passed_over { 0 } else { tessera_node::peak_memory_bytes() },
        })
    }

    fn passes_over(&mut self, RoundEnd { round, header, delta, .. }: &RoundEnd) -> bool {
        let is_thin = *delta <= self.thin_triples_max && !header.fixpoint && !header.upper.is_under_way();
        let passes_over = match self.is_small && *round < SMALL_ROUNDS_MAX {
            true => !header.fixpoint && !(round + 1).is_multiple_of(UNSAVED_ROUNDS_MAX),
            false => is_thin && self.may_pass_over,
        };
        self.may_pass_over = is_thin && !passes_over;
        passes_over
    }

    /// Terms always get a file, in which the coordinator can look them up to explain a run that has got out of hand.
    fn may_wait(&self, partition: usize, segment: &Arc<Segment>) -> bool {
        let has_file = self.partitions[&partition].iter().any(|file| file.is(segment));
        !has_file && segment.bytes() <= BUNDLED_BYTES_MAX && segment.dictionary.sequences().is_empty()
    }

    fn write_partition(
        &mut self,
        partition: usize,
        segments: &[Arc<Segment>],
        new: &mut Vec<(u32, WrittenSegment)>,
    ) -> Result<Option<Change>, FileError> {
        let mut files = self.partitions.remove(&partition).expect("a partition of this worker");
        let keep = files.iter().zip(segments).take_while(|(file, it)| file.is(it)).count();
        let replaced = files.split_off(keep);
        for segment in &segments[keep..] {
            files.push(match replaced.iter().find(|file| file.is(segment)) {
                Some(moved) => moved.clone(),
                None => {
                    let file = self.write_segment(segment)?;
                    new.push((partition as u32, file.clone()));
                    file
                }
            });
        }
        let change = (keep < files.len() || !replaced.is_empty()).then(|| Change {
            partition: partition as u32,
            keep: keep as u32,
            segments: files[keep..].iter().map(|file| file.label).collect(),
            holders: Vec::new(),
        });
        self.partitions.insert(partition, files);
        Ok(change)
    }

    fn write_segment(&mut self, segment: &Arc<Segment>) -> Result<WrittenSegment, FileError> {
        let id = self.file_names.next();
        Ok(WrittenSegment { segment: Arc::downgrade(segment), label: stage(&self.store, id, segment)? })
    }
}

/// The partition's live facts whose predicate is an IRI, and a line for each of its aliases.
fn canonical_lines(partition: &Partition) -> u64 {
    let first_blank = Entry::new(Id::new(Kind::Blank, 0, 0), Id::MIN, Id::MIN);
    let mut reader = partition.reader(Order::BySubject);
    reader.count(Span { end: first_blank, ..Span::FACTS }) + reader.count(Span::predicate(Id::ALIAS_OF))
}
