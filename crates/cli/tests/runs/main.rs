//! Runs against real node processes. Every version is held against the reference reasoner.

mod biobank;
mod busy;
mod classes;
mod contradictions;
mod curation;
mod deletion;
mod disks;
mod erase;
mod erase_curated;
mod erase_everywhere;
mod erase_hospitals;
mod erase_later;
mod erase_places;
mod erase_records;
mod erase_releases;
mod erase_since;
mod erase_tags;
mod erase_undone;
mod erase_unsettled;
mod failures;
mod false_alarms;
mod followers;
mod graphs;
mod integrity;
mod memory;
mod nights;
mod partitions;
mod portions;
mod purge;
mod purge_room;
mod random_rules;
mod relief;
mod resident;
mod shortages;
mod stopping;
mod stray_sectors;
mod succession;
mod upkeep;

use std::collections::BTreeSet;
use std::fs;
use std::ops::{Deref, DerefMut};
use std::path::PathBuf;

use tessera_api::{Run, RunState};
use tessera_generate::{Graph, Part};
use tessera_testkit::cluster::{Cluster, retried, wait_until};

const TESSERA: &str = env!("CARGO_BIN_EXE_tessera");

/// Small, yet its base and each of its nights take more than 40 rounds.
const TRIPLES: u64 = 20_000;

/// A cluster, and a copy of each batch that it has been given.
struct Site {
    cluster: Cluster,
    graph: Graph,
    rules: &'static str,
}

impl Site {
    fn start(nodes: usize) -> Self {
        Self::of(Cluster::start(TESSERA, nodes))
    }

    fn of(cluster: Cluster) -> Self {
        Self { cluster, graph: Graph::new(TRIPLES, 0), rules: "owl-horst" }
    }

    /// A cluster at version 1, with night 1 saved.
    fn before_a_night(nodes: usize) -> Self {
        let site = Self::start(nodes);
        site.save_night(0);
        site.run(false);
        site.save_night(1);
        site
    }

    /// Asks the running nodes in turn until one answers.
    fn ask(&self, method: &str, path: &str, body: &[u8]) -> serde_json::Value {
        let mut nodes = self.running().into_iter().cycle();
        let answer =
            retried(|| self.send(nodes.next().unwrap(), method, path, "application/n-triples", body));
        assert!(answer.status < 300, "{method} {path}: {answer:?}");
        answer.json()
    }

    /// Returns the version that the acknowledgement names.
    fn save(&self, id: &str, text: &[u8]) -> u64 {
        fs::write(self.copy_of(id), text).unwrap();
        self.ask("PUT", &format!("/batches/{id}"), text)["version"].as_u64().unwrap()
    }

    fn save_night(&self, night: u32) -> u64 {
        let mut text = Vec::new();
        self.graph.write(night, Part::WHOLE, &mut text).unwrap();
        self.save(&format!("night-{night}"), &text)
    }

    fn copy_of(&self, batch: &str) -> PathBuf {
        self.directory().join(format!("{batch}.nt"))
    }

    fn start_run(&self, rebuild: bool) -> u64 {
        self.ask("POST", &format!("/runs?rebuild={rebuild}"), &[])["run"].as_u64().unwrap()
    }

    fn report(&self, run: u64) -> Run {
        serde_json::from_value(self.ask("GET", &format!("/runs/{run}?wait_ms=50"), &[])).unwrap()
    }

    fn await_publication(&self, run: u64) -> Run {
        wait_until("the run has ended", || self.report(run).state != RunState::Running);
        let report = self.report(run);
        assert_eq!(report.state, RunState::Published, "{report:?}");
        report
    }

    /// Publishes a version that is equal to the one before.
    fn run_on_an_empty_batch(&self) -> Run {
        self.save(&format!("empty-{}", self.ask("GET", "/versions/latest", &[])["version"]), b"");
        self.run(false)
    }

    fn run(&self, rebuild: bool) -> Run {
        self.await_publication(self.start_run(rebuild))
    }

    /// Restarts the whole cluster, each node with the environment that `of_node` gives it.
    fn restart<'a>(&mut self, of_node: impl Fn(usize) -> Vec<(&'a str, &'a str)>) {
        let nodes = self.running();
        nodes.iter().for_each(|node| self.kill(*node));
        nodes.iter().for_each(|node| self.start_node(*node, &of_node(*node)));
        self.wait_ready();
    }

    /// The batches that a version holds, going by the records of all versions up to it.
    fn batches(&self, version: u64) -> BTreeSet<String> {
        let mut batches = BTreeSet::new();
        for record in (1..=version).map(|it| self.ask("GET", &format!("/versions/{it}"), &[])) {
            let record: tessera_api::Version = serde_json::from_value(record).unwrap();
            batches.extend(record.batches);
            batches.retain(|batch| !record.withdrawn.contains(batch));
        }
        batches
    }

    fn export(&self, version: u64) -> Vec<String> {
        sorted_lines(&self.tessera(&["export", "--canonical", "--version", &version.to_string()]))
    }

    /// Checks that a version lists `count` batches and is their closure, and returns its lines.
    #[track_caller]
    fn assert_exact(&self, version: u64, count: usize) -> Vec<String> {
        let files =
            Vec::from_iter(self.batches(version).iter().map(|id| self.copy_of(id).display().to_string()));
        assert_eq!(files.len(), count, "the batches of version {version}");
        let mut arguments = vec!["reference", "--canonical", "--rules", self.rules];
        arguments.extend(files.iter().map(String::as_str));
        let (expected, found) = (sorted_lines(&self.tessera(&arguments)), self.export(version));
        assert!(
            found == expected,
            "version {version} has {} lines, not these {}",
            found.len(),
            expected.len()
        );
        assert_eq!(self.ask("GET", &format!("/versions/{version}"), &[])["triples"], expected.len());
        found
    }

    /// The segments on a node's disk, told from chunks by the word before the file's checksum.
    fn segments(&self, node: usize) -> Vec<PathBuf> {
        let is_segment = |stored: Vec<u8>| stored[..stored.len().saturating_sub(16)].ends_with(b"TSEG");
        self.files(node).into_iter().filter(|path| fs::read(path).is_ok_and(is_segment)).collect()
    }

    fn await_full_copies(&self) {
        wait_until("every file has its copies", || self.ask("GET", "/status", &[])["under_replicated"] == 0);
    }
}

impl Deref for Site {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Site {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}

/// A list and not a set, so that a duplicate shows. The labels of blank nodes are arbitrary, and left out.
fn sorted_lines(text: &str) -> Vec<String> {
    let unlabelled = |line: &str| {
        line.split(' ')
            .map(|word| if word.starts_with("_:") { "_:" } else { word })
            .collect::<Vec<_>>()
            .join(" ")
    };
    let mut lines: Vec<_> = text.lines().map(unlabelled).collect();
    lines.sort_unstable();
    lines
}
