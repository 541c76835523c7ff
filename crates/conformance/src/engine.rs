//! Runs the engine in this process, keeping every checkpoint. Its workers may be split into groups that share nothing but
//! sockets, as the processes of a cluster do.

use std::collections::BTreeMap;
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use fastrand::Rng;
use tessera_engine::{
    Changeset, EarlierRules, Execution, Grid, Header, Host, HostError, Neighbour, Peers, RoundEnd,
    Statistics, Tuning,
};
use tessera_query::{Closure, Form};
use tessera_rdf::{Chunk, PackedChunk};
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
    /// How many of its execution's changesets it holds.
    pub changesets: usize,
    /// What the round that it ends did.
    pub statistics: Statistics,
    /// The rules that the closure followed when the run began, if they have been changed.
    pub earlier_rules: Option<EarlierRules>,
}

impl Checkpoint {
    /// The closure of nothing.
    pub fn empty(partitions: usize) -> Self {
        Self {
            header: Header::empty(partitions),
            partitions: (0..partitions).map(|index| Partition::new(index, Vec::new())).collect(),
            changesets: 0,
            statistics: Statistics::default(),
            earlier_rules: None,
        }
    }

    /// This finished closure, which follows the `rules`, as the start of a run under others.
    #[must_use]
    pub fn leaving(&self, rules: RuleSet) -> Self {
        Self {
            earlier_rules: Some(EarlierRules { rules, generation: self.header.generation }),
            ..self.clone()
        }
    }

    /// A reader of the closure so far.
    pub fn closure(&self) -> Closure {
        Closure::local(self.header.layout.clone(), self.partitions.clone())
            .reading_named_nodes(self.header.upper.reads_named_nodes())
    }

    /// The closure so far, exported and sorted.
    pub fn sorted_lines(&self, form: Form) -> Vec<String> {
        let mut text = Vec::new();
        self.closure().export(form, 1, &mut text).expect("readable segments");
        lines(str::from_utf8(&text).expect("UTF-8").lines().map(terms))
    }
}

/// How to run an execution.
#[derive(Clone, Debug)]
pub struct Setting {
    /// How many threads.
    pub workers: usize,
    /// How many groups they are in. It must divide `workers`.
    pub processes: usize,
    /// What the assignment of partitions to workers is drawn from.
    pub placement: u64,
    /// The engine's limits.
    pub tuning: Tuning,
    /// The memory of each process, if they do not all have that of the `tuning`.
    pub memories: Vec<Option<u64>>,
}

impl Setting {
    /// The limits that users get.
    pub fn usual(workers: usize) -> Self {
        Self { workers, processes: 1, placement: 0, tuning: Tuning::default(), memories: Vec::new() }
    }

    /// Limits so low that a few dozen triples take the paths that otherwise need millions. It never gives way to a rebuild.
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
            rounds_before_doubling: rng.u64(..4),
            round_cost_triples: [0, usual.round_cost_triples][rng.usize(..2)],
            hub_subject_entries_min: [1, 1, 2, 3, 8, usual.hub_subject_entries_min][rng.usize(..6)],
            deletion_work_max: f64::INFINITY,
            ..usual
        };
        let placement = rng.u64(..);
        let tuning = Tuning {
            rounds_before_running_ahead: [0, 2, tuning.rounds_before_running_ahead][rng.usize(..3)],
            join_cells_min: [1, 16, tuning.join_cells_min][rng.usize(..3)],
            matches_max: [1, tuning.matches_max][rng.usize(..2)],
            plain_matches_max: [0.0, 0.0, tuning.plain_matches_max][rng.usize(..3)],
            ..tuning
        };
        let processes = rng.usize(1..=8);
        let tuning = Tuning {
            index_cost: [-1e9, 0.0, tuning.index_cost][placement as usize % 3],
            stored_state_members_min: [0, 1, 2, 3, u64::MAX][placement as usize % 5],
            few_groups_max: [0, 0, 1, usual.few_groups_max][placement as usize / 5 % 4],
            pairs_per_triple_max: [0, 1, usual.pairs_per_triple_max][placement as usize / 20 % 3],
            short_list_max: [0, 0, 1, usual.short_list_max][placement as usize / 60 % 4],
            schema_triples_min: [1, 4, u64::MAX, u64::MAX][placement as usize % 4],
            rounds_before_joining_early: [0, 0, 2][placement as usize / 240 % 3],
            // With these, a few triples make a thin round, and also enough suspects for a first search.
            round_cost_triples: [tuning.round_cost_triples, 2, 16][placement as usize / 720 % 3],
            work_per_suspect_max: [0, 1, usual.work_per_suspect_max][placement as usize / 2160 % 3],
            ..tuning
        };
        Self {
            workers,
            processes: if workers.is_multiple_of(processes) { processes } else { 1 },
            placement,
            tuning,
            memories: Vec::new(),
        }
    }

    /// Extends `start` by each of `batches` in turn. Returns the start, then the checkpoint of each round.
    pub fn run(
        &self,
        rules: &RuleSet,
        start: &Checkpoint,
        batches: &[Vec<Chunk>],
    ) -> Result<Vec<Checkpoint>, String> {
        let changesets =
            (start.header.generation + 1..).map(Changeset::with_one_stamp).zip(batches.iter().cloned());
        self.run_changesets(rules, start, &Vec::from_iter(changesets))
    }

    /// The same for any `changesets`.
    pub fn run_changesets(
        &self,
        rules: &RuleSet,
        start: &Checkpoint,
        changesets: &[(Changeset, Vec<Chunk>)],
    ) -> Result<Vec<Checkpoint>, String> {
        let mut rng = Rng::with_seed(self.placement);
        let execution = Execution {
            rules: rules.clone(),
            earlier_rules: start.earlier_rules.clone(),
            start: start.header.clone(),
            first_round: 1,
            workers: self.workers / self.processes,
            owners: start.partitions.iter().map(|_| rng.usize(..self.workers)).collect(),
            tuning: self.tuning.clone(),
        };
        let rounds =
            self.run_processes(execution, start, changesets).map_err(|error| format!("{self:?}: {error}"))?;

        let mut checkpoints = vec![Checkpoint { changesets: 0, ..start.clone() }];
        for ends in rounds.into_values() {
            let (first, changesets) = &ends[0];
            assert!(ends.len() == self.workers && ends.iter().all(|(end, _)| end.header == first.header));
            let mut partitions: Vec<_> = ends.iter().flat_map(|(end, _)| end.partitions.clone()).collect();
            partitions.sort_by_key(|partition| partition.index);
            let mut statistics = Statistics::default();
            ends.iter().for_each(|(end, _)| statistics.add(&end.statistics));
            checkpoints.push(Checkpoint {
                header: first.header.clone(),
                partitions,
                changesets: *changesets,
                statistics,
                earlier_rules: start.earlier_rules.clone(),
            });
        }
        Ok(checkpoints)
    }

    /// A process that fails leaves the others waiting, so their threads are not joined.
    fn run_processes(
        &self,
        execution: Execution,
        start: &Checkpoint,
        changesets: &[(Changeset, Vec<Chunk>)],
    ) -> Result<Rounds, tessera_engine::Error> {
        let (sender, outcomes) = mpsc::channel();
        let grid = [Grid::one_column, Grid::square][self.placement as usize % 2](self.processes);
        let grid = if self.placement >> 32 & 1 == 0 { grid.with_tree() } else { grid };
        for (process, sockets) in connect(grid, self.processes).into_iter().enumerate() {
            let share = |(changeset, chunks): &(Changeset, Vec<Chunk>)| {
                (changeset.clone(), chunks.iter().skip(process).step_by(self.processes).cloned().collect())
            };
            let host = Recorder {
                start: start.clone(),
                changesets: changesets.iter().map(share).collect(),
                record: Mutex::default(),
            };
            let (mut execution, sender) = (execution.clone(), sender.clone());
            execution.tuning.memory_bytes = *self.memories.get(process).unwrap_or(&self.tuning.memory_bytes);
            thread::spawn(move || {
                let outcome = tessera_engine::run(&execution, &host, Peers { process, grid, sockets });
                let _ = sender.send(outcome.map(|()| host.record.into_inner().expect("no panic").rounds));
            });
        }
        let mut rounds = Rounds::new();
        for outcome in outcomes.iter().take(self.processes) {
            outcome?.into_iter().for_each(|(round, ends)| rounds.entry(round).or_default().extend(ends));
        }
        Ok(rounds)
    }

    /// Like [`Setting::run`], but returns only the finished closure.
    pub fn finish(
        &self,
        rules: &RuleSet,
        start: &Checkpoint,
        changesets: &[Vec<Chunk>],
    ) -> Result<Checkpoint, String> {
        Ok(self.run(rules, start, changesets)?.pop().expect("at least the start"))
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

/// For each process, its connection to each neighbour.
fn connect(grid: Grid, processes: usize) -> Vec<BTreeMap<Neighbour, TcpStream>> {
    let mut sockets: Vec<_> = (0..processes).map(|_| BTreeMap::new()).collect();
    let pairs = (0..processes).flat_map(|a| grid.neighbours(a).map(move |(hop, b)| (hop, a, b)));
    for (hop, a, b) in pairs.filter(|(_, a, b)| a < b) {
        let listener = TcpListener::bind("127.0.0.1:0").expect("a free port");
        let near = TcpStream::connect(listener.local_addr().expect("it is bound")).expect("a connection");
        let (far, _) = listener.accept().expect("that connection");
        [&near, &far].iter().for_each(|end| end.set_nodelay(true).expect("an open socket"));
        sockets[a].insert((hop, b), near);
        sockets[b].insert((hop, a), far);
    }
    sockets
}

/// Each worker's end of each round, with the number of changesets opened by then.
type Rounds = BTreeMap<u32, Vec<(RoundEnd, usize)>>;

struct Recorder {
    start: Checkpoint,
    changesets: Vec<(Changeset, Vec<Chunk>)>,
    record: Mutex<Record>,
}

#[derive(Default)]
struct Record {
    changesets_opened: usize,
    unread: Vec<Chunk>,
    rounds: Rounds,
}

impl Host for Recorder {
    fn segments(&self, partition: usize) -> Result<Vec<Arc<Segment>>, HostError> {
        Ok(self.start.partitions[partition].segments.clone())
    }

    fn open_changeset(&self, changeset: u32) -> Result<Option<Changeset>, HostError> {
        let Some((opened, chunks)) = self.changesets.get(changeset as usize) else { return Ok(None) };
        let mut record = self.record.lock().expect("no panic");
        assert_eq!(record.changesets_opened, changeset as usize, "changesets are opened once each, in order");
        (record.changesets_opened, record.unread) = (changeset as usize + 1, chunks.clone());
        Ok(Some(opened.clone()))
    }

    fn next_chunk(&self) -> Result<Option<PackedChunk>, HostError> {
        // Half come as a node would save them, and half as text.
        let pack = |chunk: Chunk| match chunk.triples.len() % 2 {
            0 => chunk.pack(false),
            _ => PackedChunk {
                position: chunk.position,
                ..PackedChunk::decode(&chunk.encode()).expect("a sound chunk")
            },
        };
        Ok(self.record.lock().expect("no panic").unread.pop().map(pack))
    }

    fn round_ended(&self, end: RoundEnd) -> Result<(), HostError> {
        assert!(
            end.statistics.exchanges > 0,
            "without an exchange, a worker could be a whole round ahead of another"
        );
        let mut record = self.record.lock().expect("no panic");
        let changesets = record.changesets_opened;
        record.rounds.entry(end.round).or_default().push((end, changesets));
        Ok(())
    }
}
