//! Queries that are spread over a cluster, whose nodes are all played by the thread that asks.

use std::{
    fmt::Write,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use serde_bytes::ByteBuf;
use tessera_query::{
    Closure, Cluster, Error, Reply, Request, Shards, SpillExtent, Stage, Thresholds, View,
    sparql::{Limits, PlanDetail, Query, run_task},
};

use crate::fixture::{LIMITS, Metered, PREFIXES, ask, chunk};

const SMALL: Limits = Limits { memory_bytes: 8 << 20, ..LIMITS };

#[derive(Clone)]
pub struct Workers(Arc<State>, Arc<dyn Shards>);

struct State {
    shards: Arc<Metered>,
    thresholds: Thresholds,
    task_bytes: usize,
    stage: Mutex<Option<Stage>>,
    spilled: Mutex<Vec<ByteBuf>>,
    damages: AtomicBool,
    tasks: AtomicUsize,
    /// Of all shares and outputs, which the node that was asked has to hold.
    index_bytes: AtomicUsize,
}

/// Low enough for a few dozen triples to pass each, or not.
pub fn low_thresholds(seed: u64) -> Thresholds {
    let mut draw = fastrand::Rng::with_seed(seed);
    Thresholds {
        trial_work: draw.usize(..3) * 15,
        state_bytes: 1 << draw.usize(6..14),
        reply_bytes: draw.usize(..100),
        share_bytes: 1 << draw.usize(6..12),
        task_rows: draw.usize(..3) * 50,
        tasks_min: draw.usize(1..3),
    }
}

impl Workers {
    pub fn new(shards: &Arc<Metered>, thresholds: Thresholds) -> Self {
        Self::with_memory(shards, thresholds, SMALL.memory_bytes)
    }

    pub fn with_memory(shards: &Arc<Metered>, thresholds: Thresholds, task_bytes: usize) -> Self {
        let (stage, spilled, damages, tasks, index_bytes) = Default::default();
        Self(
            Arc::new(State {
                shards: shards.clone(),
                thresholds,
                task_bytes,
                stage,
                spilled,
                damages,
                tasks,
                index_bytes,
            }),
            shards.clone(),
        )
    }

    /// Their readers are given random estimates.
    pub fn misled(self, seed: u64) -> Self {
        Self(self.0.clone(), self.0.shards.misleading(seed))
    }

    pub fn reader(&self) -> Closure {
        self.serving(&self.0.shards.reader())
    }

    /// A reader that knows what `reader` does, its estimates included.
    pub fn serving(&self, reader: &Closure) -> Closure {
        reader.through(Arc::new(self.clone()))
    }
}

impl Shards for Workers {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        self.1.ask(requests)
    }

    fn cluster(&self) -> Option<&dyn Cluster> {
        Some(self)
    }
}

impl Cluster for Workers {
    fn start(&self, stage: Stage) -> Result<(), Error> {
        *self.0.stage.lock().unwrap() = Some(stage);
        Ok(())
    }

    fn next(&self) -> Result<ByteBuf, Error> {
        let mut stage = self.0.stage.lock().unwrap();
        let Stage { plan, tasks } = stage.as_mut().unwrap();
        let task = tasks.swap_remove(self.0.tasks.fetch_add(1, Relaxed) * 7 % tasks.len());
        let output = run_task(
            &self.reader(),
            Limits { memory_bytes: self.0.task_bytes, ..LIMITS },
            plan,
            &task.share,
        )?;
        self.0.index_bytes.fetch_add(task.share.len() + output.len(), Relaxed);
        Ok(output.into())
    }

    fn spill(&self, bytes: ByteBuf) -> Result<SpillExtent, Error> {
        let mut spilled = self.0.spilled.lock().unwrap();
        let extent = SpillExtent { node: 0, file: spilled.len() as u64, bytes: 0..bytes.len() as u64 };
        spilled.push(bytes);
        Ok(extent)
    }

    fn fetch(&self, extents: Vec<SpillExtent>) -> Result<Vec<ByteBuf>, Error> {
        let spilled = self.0.spilled.lock().unwrap();
        let read = |SpillExtent { file, bytes, .. }| {
            let mut bytes = spilled[file as usize][bytes.start as usize..bytes.end as usize].to_vec();
            *bytes.last_mut().unwrap() ^= u8::from(self.0.damages.load(Relaxed));
            bytes.into()
        };
        Ok(extents.into_iter().map(read).collect())
    }

    fn thresholds(&self) -> Thresholds {
        self.0.thresholds
    }
}

/// Group sizes are uneven, and some nodes have an alias.
fn nodes() -> Arc<Metered> {
    let mut text = String::new();
    for n in 0..60_000_usize {
        let (group, parent) = (n.isqrt() % (1 + n % 200), n / 10);
        write!(text, ":n{n} :size {n} ; :name 'node {n}' ; :in :g{group} ; :under :n{parent} . ").unwrap();
        if n % 1000 == 7 {
            write!(text, ":n{n} owl:sameAs :alias{n} . ").unwrap();
        }
    }
    Metered::build(&[chunk(&text)], 8, 256)
}

#[test]
fn states_larger_than_the_memory_go_through_the_disk() {
    let shards = nodes();
    let queries = [
        "SELECT ?n ?name { ?n :name ?name } ORDER BY DESC(?name) ?n",
        "SELECT (COUNT(*) AS ?k) { SELECT DISTINCT ?n ?name ?g { ?n :name ?name ; :in ?g } }",
        "SELECT ?n (SUM(?size) AS ?sum) { ?n :size ?size } GROUP BY ?n ORDER BY DESC(?sum) ?n LIMIT 5",
        "SELECT (COUNT(DISTINCT ?name) AS ?k) (AVG(DISTINCT ?size) AS ?a) (MAX(?size) AS ?m) { ?n :name ?name ; :size ?size }",
        "SELECT (COUNT(?name) AS ?k) { ?n :in ?g OPTIONAL { SELECT ?n ?name { ?n :name ?name } ORDER BY ?name OFFSET 10 } }",
        "SELECT (COUNT(?name) AS ?k) { VALUES ?all { true } { SELECT ?name (true AS ?all) { ?n :name ?name } ORDER BY ?name OFFSET 10 } }",
    ];
    for query in queries {
        let refusal = ask(&shards.reader(), View::Expanded, SMALL, query).map(|lines| lines.len());
        assert!(matches!(refusal, Err(Error::OverLimit(_))), "{query}: {refusal:?}");
        let expected =
            ask(&shards.reader(), View::Expanded, Limits { memory_bytes: 1 << 30, ..LIMITS }, query).unwrap();
        let workers = Workers::new(&shards, Thresholds::USUAL);
        assert!(ask(&workers.reader(), View::Expanded, SMALL, query).expect(query) == expected, "{query}");

        workers.0.damages.store(true, Relaxed);
        let outcome = ask(&workers.reader(), View::Expanded, SMALL, query).map(|lines| lines.len());
        assert!(matches!(outcome, Err(Error::Unavailable(_))), "{query}: {outcome:?}");
    }
}

#[test]
fn the_index_of_what_was_spilled_stays_small() {
    let text = String::from_iter((0..1000).map(|n| format!(":s{n} :p :o{n} . ")));
    let thresholds = Thresholds { state_bytes: 64 << 10, share_bytes: 32 << 10, ..Thresholds::LOWEST };
    // A few tasks spill often, or many seldom.
    for partitions in [2, 32] {
        let shards = Metered::build(&[chunk(&text)], partitions, 256);
        let (workers, query) = (
            Workers::new(&shards, thresholds),
            "SELECT (COUNT(*) AS ?n) { SELECT DISTINCT * { ?a :p ?b . ?c :p ?d } }",
        );
        assert!(ask(&workers.reader(), View::Expanded, LIMITS, query).unwrap().concat().contains("1000000"));
        let bytes = workers.0.index_bytes.load(Relaxed);
        assert!(bytes < 2_000_000, "{partitions} partitions: {bytes}");
    }
}

#[test]
fn only_heavy_queries_are_spread_and_little_comes_back() {
    let shards = nodes();
    // (query, tasks, whether anything is spilled)
    let cases = [
        ("SELECT ?name { :n7 :under ?up . ?up :name ?name }", 0, false),
        ("SELECT ?n { ?n :name ?name } LIMIT 10", 0, false),
        ("SELECT ?n ?name { ?n :name ?name }", 0, false),
        ("SELECT (COUNT(*) AS ?k) { ?n :name ?name }", 0, false),
        ("SELECT (COUNT(?child) AS ?k) { ?n :size ?size OPTIONAL { ?child :under ?n } }", 8, false),
        ("SELECT (COUNT(*) AS ?k) { ?n :size ?size MINUS { ?child :under ?n } }", 8, false),
        ("SELECT ?n { ?n :name ?name FILTER REGEX(?name, '^node 7+$') }", 8, false),
        ("SELECT (COUNT(*) AS ?k) { ?n :size ?size FILTER(?size >= 100) }", 8, false),
        ("ASK { ?n :name ?name FILTER(STRLEN(?name) > 99) }", 8, false),
        ("SELECT ?g (MAX(?n) AS ?k) { ?n :under ?up . ?up :in ?g } GROUP BY ?g", 16, false),
        (
            "SELECT ?name { { SELECT ?n { ?n :size ?size } ORDER BY DESC(?size + 1) LIMIT 10 } ?n :name ?name }",
            8,
            false,
        ),
    ];
    let cost = |query| {
        let workers = Workers::new(&shards, Thresholds::USUAL);
        let [mut expected, mut found] = [shards.reader(), workers.reader()]
            .map(|reader| ask(&reader, View::Expanded, LIMITS, query).expect(query));
        expected.sort();
        found.sort();
        assert!(found == expected || query.ends_with("LIMIT 10"), "{query}");
        (query, workers.0.tasks.load(Relaxed), !workers.0.spilled.lock().unwrap().is_empty())
    };
    assert_eq!(cases.map(|(query, ..)| cost(query)), cases);
}

#[test]
fn a_large_table_is_not_chosen_where_it_cannot_be_shuffled() {
    let (shards, limits) = (nodes(), Limits { memory_bytes: 24 << 20, ..LIMITS });
    let query = |part| format!("SELECT (COUNT(*) AS ?k) (MAX(?name) AS ?last) {{ ?n :size ?size {part} }}");
    for part in [
        "{ ?n :in ?g } UNION { ?n :name ?name FILTER(STR(?n) != ?name) }",
        "OPTIONAL { ?n :under ?up OPTIONAL { ?up :name ?name FILTER(STR(?up) != ?name) } }",
    ] {
        let answer = |limits| ask(&shards.reader(), View::Expanded, limits, &query(part)).expect(part);
        assert_eq!(answer(limits), answer(Limits { memory_bytes: 1 << 30, ..LIMITS }));
    }

    let groups =
        "{ SELECT ?n (COUNT(*) AS ?name) { ?n :name [] } GROUP BY ?n } FILTER NOT EXISTS { ?n :in :g0 }";
    let text = &format!("{PREFIXES}{}", query(groups));
    let query = Query { text, base_iri: None, view: View::Expanded, dataset: &Default::default() };
    let plan = query.plan(&shards.reader(), limits, PlanDetail::Expected).unwrap();
    assert_eq!(plan.matches("hash join").count(), plan.matches("the values so far").count(), "{plan}");
}
