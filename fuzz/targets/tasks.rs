//! Any query has the same answer when its plan is sent to tasks and its rows go through files. If one of those files is
//! damaged, it has that answer or none.
#![no_main]

use std::sync::{Arc, LazyLock, Mutex};

use serde_bytes::ByteBuf;
use tessera_query::sparql::{Limits, run_task};
use tessera_query::{Closure, Cluster, Error, Reply, Request, Shards, SpillExtent, Stage, Thresholds};
use tessera_rules::{RuleFile, RuleSet};

/// A query with one of these words may have several right answers.
const UNDETERMINED: &str = r"LIMIT OFFSET REDUCED SAMPLE GROUP_CONCAT RAND NOW UUID BNODE CONSTRUCT \U";

static CLOSURE: LazyLock<Closure> = LazyLock::new(|| {
    tessera_fuzz::close(&RuleSet::parse(&RuleFile::resolve("equality").unwrap()).unwrap()).closure()
});

libfuzzer_sys::fuzz_target!(init: xxhash_rust::use_real_hashes(), |query: &str| {
    let Ok(expected) = tessera_fuzz::ask(&CLOSURE, query) else { return };
    let is_determined = !UNDETERMINED.split(' ').any(|word| query.to_uppercase().contains(word));
    for damages in [false, true] {
        let state_bytes = 64 << (query.len() % 8);
        let thresholds = Thresholds { trial_work: 0, state_bytes, reply_bytes: query.len() % 50, share_bytes: 64, task_rows: query.len() % 3 * 50, tasks_min: 2 };
        let nodes = Nodes { thresholds, damages, stage: Arc::default(), files: Arc::default() };
        match tessera_fuzz::ask(&nodes.reader(), query) {
            Ok(found) => assert!(!is_determined || sorted(&found) == sorted(&expected), "{found}\n{expected}"),
            Err(Error::Unavailable(_)) if damages => {}
            Err(error) => assert!(matches!(error, Error::Cancelled | Error::OverLimit(_)), "{error}"),
        }
    }
});

fn sorted(answer: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(answer.lines());
    lines.sort_unstable();
    lines
}

/// A cluster whose nodes are all played by the thread that asks.
#[derive(Clone)]
struct Nodes {
    thresholds: Thresholds,
    damages: bool,
    stage: Arc<Mutex<Option<Stage>>>,
    files: Arc<Mutex<Vec<ByteBuf>>>,
}

impl Nodes {
    fn reader(&self) -> Closure {
        CLOSURE.through(Arc::new(self.clone()))
    }
}

impl Shards for Nodes {
    fn ask(&self, requests: Vec<(usize, Request)>) -> Result<Vec<Reply>, Error> {
        CLOSURE.ask(requests)
    }

    fn cluster(&self) -> Option<&dyn Cluster> {
        Some(self)
    }
}

impl Cluster for Nodes {
    fn start(&self, stage: Stage) -> Result<(), Error> {
        *self.stage.lock().unwrap() = Some(stage);
        Ok(())
    }

    fn next(&self) -> Result<ByteBuf, Error> {
        let mut stage = self.stage.lock().unwrap();
        let Stage { plan, tasks } = stage.as_mut().unwrap();
        let limits = Limits { memory_bytes: 16 << 20, proceed: &|| Ok(()) };
        Ok(run_task(&self.reader(), limits, plan, &tasks.pop().unwrap().share)?.into())
    }

    fn spill(&self, mut bytes: ByteBuf) -> Result<SpillExtent, Error> {
        let (mut files, length) = (self.files.lock().unwrap(), bytes.len());
        let extent = SpillExtent { node: 0, file: files.len() as u64, bytes: 0..length as u64 };
        bytes[length / 3] ^= u8::from(self.damages && length % 3 == 0);
        files.push(bytes);
        Ok(extent)
    }

    fn fetch(&self, extents: Vec<SpillExtent>) -> Result<Vec<ByteBuf>, Error> {
        let files = self.files.lock().unwrap();
        let read = |it: SpillExtent| {
            files[it.file as usize][it.bytes.start as usize..it.bytes.end as usize].to_vec()
        };
        Ok(extents.into_iter().map(read).map(ByteBuf::from).collect())
    }

    fn thresholds(&self) -> Thresholds {
        self.thresholds
    }
}
