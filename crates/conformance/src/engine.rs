//! Runs the engine in this process, keeping every checkpoint.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use fastrand::Rng;
use tessera_engine::{Figures, Header, Host, HostError, Job, RoundEnd, Tuning};
use tessera_query::{Closure, Form};
use tessera_rdf::Chunk;
use tessera_rules::{RuleSet, SAME_AS};
use tessera_store::{Partition, Segment};

use crate::naive::{lines, terms};

/// All that the engine needs in order to go on.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    /// What is not in the partitions.
    pub header: Header,
    /// All of them, in order.
    pub partitions: Vec<Partition>,
    /// How many of its job's feeds it holds.
    pub feeds: usize,
    /// What the round that it ends did.
    pub figures: Figures,
}

impl Checkpoint {
    /// The closure of nothing.
    pub fn empty(partitions: usize) -> Self {
        Self {
            header: Header::empty(partitions),
            partitions: (0..partitions).map(|index| Partition { index, segments: Vec::new() }).collect(),
            feeds: 0,
            figures: Figures::default(),
        }
    }

    /// A reader of the closure so far.
    pub fn closure(&self) -> Closure {
        Closure::local(self.header.layout.clone(), self.partitions.clone())
    }

    /// The closure so far, exported and sorted.
    pub fn sorted_lines(&self, form: Form) -> Vec<String> {
        let mut text = Vec::new();
        self.closure().export(form, 1, &mut text).expect("readable segments");
        lines(str::from_utf8(&text).expect("UTF-8").lines().map(terms))
    }
}

/// How to run a job.
#[derive(Clone, Debug)]
pub struct Setting {
    /// How many threads.
    pub workers: usize,
    /// What the assignment of partitions to workers is drawn from.
    pub placement: u64,
    /// The engine's limits.
    pub tuning: Tuning,
}

impl Setting {
    /// The limits that users get.
    pub fn usual(workers: usize) -> Self {
        Self { workers, placement: 0, tuning: Tuning::default() }
    }

    /// Limits so low that a few dozen triples take the paths that otherwise need millions.
    pub fn cramped(workers: usize, rng: &mut Rng) -> Self {
        let usual = Tuning::default();
        let tuning = Tuning {
            memory_bytes: [None, None, Some(1), Some(1 << 16)][rng.usize(..4)],
            compress_terms: rng.bool(),
            wave_bytes: [1, 64, 1024, usual.wave_bytes][rng.usize(..4)],
            hub_entries_min: [1, 2, 4, usual.hub_entries_min][rng.usize(..4)],
            shared_links_max: [0, 1, 4, usual.shared_links_max][rng.usize(..4)],
            merge_fan_in: [2, 3, usual.merge_fan_in][rng.usize(..3)],
            set_members_min: [1, 2, usual.set_members_min][rng.usize(..3)],
            steps_before_leaping: rng.u64(..4),
            round_cost_triples: [0, usual.round_cost_triples][rng.usize(..2)],
            hub_subject_entries_min: [1, 1, 2, 3, 8, usual.hub_subject_entries_min][rng.usize(..6)],
            common_members_max: [1, 4, usual.common_members_max][rng.usize(..3)],
            ..usual
        };
        Self { workers, placement: rng.u64(..), tuning }
    }

    /// Extends `start` by each of `feeds` in turn. Returns the start, then the checkpoint of each round.
    pub fn run(
        &self,
        rules: &RuleSet,
        start: &Checkpoint,
        feeds: &[Vec<Chunk>],
    ) -> Result<Vec<Checkpoint>, String> {
        let mut rng = Rng::with_seed(self.placement);
        let job = Job {
            rules: rules.clone(),
            start: start.header.clone(),
            first_round: 1,
            workers: self.workers,
            owners: start.partitions.iter().map(|_| rng.usize(..self.workers)).collect(),
            tuning: self.tuning.clone(),
        };
        let host = Recorder { start, feeds, record: Mutex::default() };
        tessera_engine::run_alone(&job, &host).map_err(|error| format!("{self:?}: {error}"))?;

        let mut checkpoints = vec![Checkpoint { feeds: 0, ..start.clone() }];
        for ends in host.record.into_inner().expect("no panic").rounds.into_values() {
            let (first, feeds) = &ends[0];
            assert!(ends.len() == self.workers && ends.iter().all(|(end, _)| end.header == first.header));
            let mut partitions: Vec<_> = ends.iter().flat_map(|(end, _)| end.partitions.clone()).collect();
            partitions.sort_by_key(|partition| partition.index);
            let mut figures = Figures::default();
            ends.iter().for_each(|(end, _)| figures.add(&end.figures));
            checkpoints.push(Checkpoint { header: first.header.clone(), partitions, feeds: *feeds, figures });
        }
        Ok(checkpoints)
    }

    /// Like [`Setting::run`], but returns only the finished closure.
    pub fn finish(
        &self,
        rules: &RuleSet,
        start: &Checkpoint,
        feeds: &[Vec<Chunk>],
    ) -> Result<Checkpoint, String> {
        Ok(self.run(rules, start, feeds)?.pop().expect("at least the start"))
    }
}

/// Canonical lines in which each clique without an IRI is named by its least label, where any would do.
pub fn with_least_labels(canonical: &[String]) -> Vec<String> {
    let facts = || canonical.iter().map(|line| terms(line));
    let mut least = BTreeMap::new();
    for [member, _, chosen] in facts().filter(|&[_, p, o]| p == SAME_AS && o.starts_with('_')) {
        let known = least.entry(chosen).or_insert(chosen);
        *known = member.min(*known);
    }
    // An IRI sorts before any label, and then the canonical member was simply wrong.
    let swaps = least.into_iter().filter(|(_, least)| least.starts_with('_'));
    let swaps: BTreeMap<_, _> = swaps.flat_map(|(a, b)| [(a, b), (b, a)]).collect();
    lines(facts().map(|fact| fact.map(|term| *swaps.get(term).unwrap_or(&term))))
}

struct Recorder<'a> {
    start: &'a Checkpoint,
    feeds: &'a [Vec<Chunk>],
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    feeds_opened: usize,
    unread: Vec<Chunk>,
    /// Each worker's end of each round, with the number of feeds opened by then.
    rounds: BTreeMap<u32, Vec<(RoundEnd, usize)>>,
}

impl Host for Recorder<'_> {
    fn segments(&self, partition: usize) -> Result<Vec<Arc<Segment>>, HostError> {
        Ok(self.start.partitions[partition].segments.clone())
    }

    fn open_feed(&self, feed: u32) -> Result<bool, HostError> {
        let Some(chunks) = self.feeds.get(feed as usize) else { return Ok(false) };
        let mut record = self.record.lock().expect("no panic");
        assert_eq!(record.feeds_opened, feed as usize, "feeds are opened once each, in order");
        (record.feeds_opened, record.unread) = (feed as usize + 1, chunks.clone());
        Ok(true)
    }

    fn next_chunk(&self) -> Result<Option<Chunk>, HostError> {
        Ok(self.record.lock().expect("no panic").unread.pop())
    }

    fn round_ended(&self, end: RoundEnd) -> Result<(), HostError> {
        let mut record = self.record.lock().expect("no panic");
        let feeds = record.feeds_opened;
        record.rounds.entry(end.round).or_default().push((end, feeds));
        Ok(())
    }
}
