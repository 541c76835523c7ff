//! A whole closure in one process, for `tessera reason` and for tests.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, atomic::AtomicBool},
};

use tessera_rdf::{Chunk, PackedChunk};
use tessera_rules::RuleSet;
use tessera_store::{Partition, Segment};

use super::launch::run_alone;
use crate::execution::{Changeset, Error, Execution, Header, Host, HostError, RoundEnd, Statistics, Tuning};

/// All the partitions of a closure, complete or at a checkpoint. Cheap to clone.
#[derive(Clone, Debug)]
pub struct StoredClosure {
    /// The state outside the partitions.
    pub header: Header,
    /// By index.
    pub partitions: Vec<Partition>,
}

impl StoredClosure {
    /// The closure of nothing.
    pub fn empty(partitions: usize) -> Self {
        let empty = |index| Partition::new(index, Vec::new());
        Self { header: Header::empty(partitions), partitions: (0..partitions).map(empty).collect() }
    }

    /// Completes this closure, and extends it with the chunks that `input` gives, to all workers at once.
    /// After each round, `report` gets its number, each worker's statistics, and the checkpoint.
    pub fn extend(
        self,
        rules: &RuleSet,
        workers: usize,
        tuning: Tuning,
        input: impl Fn() -> Result<Option<Chunk>, HostError> + Sync,
        report: impl FnMut(u32, &[Statistics], &Self) + Send,
    ) -> Result<Self, Error> {
        self.extend_until(&AtomicBool::new(false), rules, workers, tuning, input, report)
    }

    /// As [`StoredClosure::extend`], but fails soon after `stop` is set.
    pub fn extend_until(
        self,
        stop: &AtomicBool,
        rules: &RuleSet,
        workers: usize,
        tuning: Tuning,
        input: impl Fn() -> Result<Option<Chunk>, HostError> + Sync,
        report: impl FnMut(u32, &[Statistics], &Self) + Send,
    ) -> Result<Self, Error> {
        let owners = (0..self.partitions.len()).map(|partition| partition % workers).collect();
        let execution = Execution {
            rules: rules.clone(),
            earlier_rules: None,
            start: self.header.clone(),
            first_round: 0,
            workers,
            owners,
            tuning,
        };
        let state = Mutex::new(Rounds { closure: self, report, unfinished: BTreeMap::new() });
        let host = Solo { workers, compress_terms: execution.tuning.compress_terms, stop, input, state };
        run_alone(&execution, &host)?;
        Ok(host.state.into_inner().expect("no worker panicked").closure)
    }
}

struct Solo<'a, I, R> {
    workers: usize,
    compress_terms: bool,
    stop: &'a AtomicBool,
    input: I,
    state: Mutex<Rounds<R>>,
}

struct Rounds<R> {
    closure: StoredClosure,
    report: R,
    /// Rounds that only some workers have ended.
    unfinished: BTreeMap<u32, Vec<RoundEnd>>,
}

impl<I, R> Host for Solo<'_, I, R>
where
    I: Fn() -> Result<Option<Chunk>, HostError> + Sync,
    R: FnMut(u32, &[Statistics], &StoredClosure) + Send,
{
    fn segments(&self, partition: usize) -> Result<Vec<Arc<Segment>>, HostError> {
        Ok(self.state.lock().expect("no worker panicked").closure.partitions[partition].segments.clone())
    }

    fn open_changeset(&self, changeset: u32) -> Result<Option<Changeset>, HostError> {
        let generation = self.state.lock().expect("no worker panicked").closure.header.generation;
        Ok((changeset == 0).then(|| Changeset::with_one_stamp(generation + 1)))
    }

    fn next_chunk(&self) -> Result<Option<PackedChunk>, HostError> {
        Ok((self.input)()?.map(|chunk| chunk.pack(self.compress_terms)))
    }

    fn stop_flag(&self) -> Option<&AtomicBool> {
        Some(self.stop)
    }

    fn round_ended(&self, end: RoundEnd) -> Result<(), HostError> {
        let Rounds { closure, report, unfinished } = &mut *self.state.lock().expect("no worker panicked");
        let round = end.round;
        unfinished.entry(round).or_default().push(end);
        if unfinished[&round].len() == self.workers {
            let mut statistics = vec![Statistics::default(); self.workers];
            for end in unfinished.remove(&round).into_iter().flatten() {
                (statistics[end.worker], closure.header) = (end.statistics, end.header);
                for partition in end.partitions {
                    let index = partition.index;
                    closure.partitions[index] = partition;
                }
            }
            report(round, &statistics, closure);
        }
        Ok(())
    }
}
