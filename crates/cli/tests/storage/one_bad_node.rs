//! Each step that the nodes share ends while one of four is slow, full, out of inodes or hung, and nothing is lost.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use tessera_testkit::cluster::{Cluster, Signal, SmallDisk, retried, wait_until};

use crate::{TESSERA, lines};

const BAD: usize = 3;
const RECORDS: usize = 8_000;
const FILES: usize = 8;
const RESERVE_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Slow,
    /// It has the room for a few files of a release, and none to compare them.
    NearlyFull,
    NoInodes,
    Hung,
}

struct Site {
    cluster: Cluster,
    disk: SmallDisk,
    fault: Fault,
}

/// Each night a third of the records changes.
fn rows(night: usize, file: usize) -> String {
    let row = |record: usize| {
        let value = record * 1000 + (night + record) / 3;
        format!("<x:{record}> <x:is> \"{value}\" .\n<x:{record}> <x:was> \"{value}\" .\n")
    };
    (file..RECORDS).step_by(FILES).map(row).collect()
}

impl Site {
    fn start(fault: Fault) -> Option<Self> {
        let mut cluster = Cluster::stopped(TESSERA, 4);
        let disk = SmallDisk::mount_ext4(&cluster.data(BAD), "96m")?;
        cluster.environment.push(("TESSERA_DISK_RESERVE".into(), format!("{}MiB", RESERVE_BYTES >> 20)));
        cluster.start_all();
        cluster.init();
        Some(Self { cluster, disk, fault })
    }

    /// The fault begins just before the `step`, so nobody knows of it yet, and lasts until that has ended.
    fn under_fault(&self, step: impl FnOnce()) {
        let (others, has_ended) = (self.cluster.data(BAD).join("others"), AtomicBool::new(false));
        fs::create_dir(&others).unwrap();
        let mut names = (0..).map(|it: u64| others.join(it.to_string()));
        let mut strike = || match self.fault {
            Fault::Slow => {
                self.cluster.signal(BAD, Signal::STOP);
                sleep(Duration::from_millis(200));
                self.cluster.signal(BAD, Signal::CONT);
            }
            Fault::NoInodes => _ = names.find(|it| fs::File::create(it).is_err()),
            Fault::NearlyFull | Fault::Hung => {}
        };
        strike();
        if let Fault::NearlyFull = self.fault {
            let metrics = retried(|| self.cluster.get(BAD, "/metrics")).text;
            let room = metrics
                .lines()
                .find_map(|it| it.strip_prefix("tessera_disk_room_bytes ")?.parse::<usize>().ok());
            fs::write(others.join("ballast"), vec![1; room.unwrap() - 60_000]).unwrap();
        }
        let frozen = matches!(self.fault, Fault::Hung).then(|| self.disk.freeze());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !has_ended.load(Relaxed) {
                    strike();
                    sleep(Duration::from_millis(50));
                }
            });
            let _end = SetOnDrop(&has_ended);
            step();
        });
        drop(frozen);
        fs::remove_dir_all(others).unwrap();
        self.cluster.wait_ready();
        wait_until("the node is back, and all copies are made", || {
            let status = self.cluster.status(0);
            status["nodes"].as_array().unwrap().iter().all(|it| it["live"] == true)
                && status["under_replicated"] == 0
        });
    }

    fn release(&self, night: usize) {
        let folder = self.cluster.directory().join(format!("night-{night}"));
        fs::create_dir(&folder).unwrap();
        (0..FILES).for_each(|file| fs::write(folder.join(format!("{file}.nt")), rows(night, file)).unwrap());
        self.cluster.tessera(&["ingest", "--replace", "--graph", "x:lab", folder.to_str().unwrap()]);
    }

    #[track_caller]
    fn assert_holds(&self, night: usize, options: &[&str]) {
        let query = "CONSTRUCT { ?s ?p ?o } { GRAPH <x:lab> { ?s ?p ?o } }";
        let (found, expected) = (
            self.cluster.tessera(&[&["query", query], options].concat()),
            String::from_iter((0..FILES).map(|file| rows(night, file))),
        );
        let [found, expected] = [&found, &expected].map(|text| {
            let mut rows = Vec::from_iter(text.lines());
            rows.sort_unstable();
            rows
        });
        assert!(
            found == expected,
            "{:?}: {} rows, which are not those of night {night}",
            self.fault,
            found.len()
        );
    }
}

struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn every_step_ends_beside(fault: Fault) {
    let Some(site) = Site::start(fault) else { return };
    let cluster = &site.cluster;
    let version = || cluster.status(0)["version"].as_u64().unwrap();
    for night in 0..2 {
        site.under_fault(|| site.release(night));
        cluster.tessera(&["run"]);
        site.assert_holds(night, &[]);
    }

    // These become one version, which is the oldest that is kept once two more have come. Only then are they folded.
    (2..7).for_each(|night| site.release(night));
    cluster.tessera(&["run"]);
    let update =
        |number: usize| _ = cluster.tessera(&["update", &format!("INSERT DATA {{ <x:a> <x:b> {number} }}")]);
    update(0);
    let is_folded = || {
        let history = retried(|| cluster.get(0, "/admin/backup")).json();
        history["batches"].as_array().unwrap().iter().any(|it| it["folded"]["is_rewritten"] == true)
    };
    assert!(!is_folded());
    site.under_fault(|| {
        update(1);
        wait_until("a release is written whole", is_folded);
    });
    cluster.tessera(&["run", "--rebuild"]);
    site.assert_holds(6, &[]);

    cluster.tessera(&["tag", "paper"]);
    site.release(7);
    cluster.tessera(&["run"]);
    let before = version();
    site.under_fault(|| {
        assert_eq!(retried(|| cluster.send(0, "POST", "/admin/purge?keep-tags=true", "", "")).status, 202);
        wait_until("the purge has its version", || version() > before);
    });
    site.assert_holds(7, &[]);
    site.assert_holds(6, &["--version", "paper"]);

    let backup = cluster.directory().join("backup").display().to_string();
    cluster.tessera(&["backup", &backup]);
    let Some(restored) = Site::start(fault) else { return };
    restored.under_fault(|| {
        _ = restored.cluster.tessera(&["restore", "--last-seen", &version().to_string(), &backup])
    });
    restored.cluster.tessera(&["run"]);
    restored.assert_holds(7, &[]);
}

#[test]
fn every_step_ends_beside_a_slow_node() {
    every_step_ends_beside(Fault::Slow);
}

#[test]
fn every_step_ends_beside_a_nearly_full_node() {
    every_step_ends_beside(Fault::NearlyFull);
}

#[test]
fn every_step_ends_beside_a_node_without_inodes() {
    every_step_ends_beside(Fault::NoInodes);
}

#[test]
fn every_step_ends_beside_a_hung_node() {
    every_step_ends_beside(Fault::Hung);
}

/// No earlier fault has taken the node's partitions from it.
#[test]
fn a_tag_is_cleaned_without_the_holder_that_has_no_inodes() {
    let Some(site) = Site::start(Fault::NoInodes) else { return };
    let cluster = &site.cluster;
    site.release(0);
    cluster.tessera(&["run"]);
    cluster.tessera(&["tag", "paper"]);
    site.release(1);
    cluster.tessera(&["run", "--rebuild"]);
    site.under_fault(|| {
        assert_eq!(retried(|| cluster.send(0, "POST", "/admin/purge?keep-tags=true", "", "")).status, 202);
        wait_until("the purge has its version", || cluster.status(0)["version"] == 3);
    });
    site.assert_holds(1, &[]);
    site.assert_holds(0, &["--version", "paper"]);
}

#[test]
fn a_holder_that_reads_no_copy_is_replaced_if_another_can_stand_in_and_is_otherwise_waited_for() {
    for (nodes, sleep_ms) in [(4, 3_600_000), (3, 15_000)] {
        let mut cluster = Cluster::stopped(TESSERA, nodes);
        cluster.start_node(2, &[("TESSERA_FAILPOINTS", &format!("copies-before-reading=sleep:{sleep_ms}"))]);
        cluster.start_all();
        cluster.init();
        let mut batches = 0..;
        wait_until("it is asked to read a copy", || {
            let id = format!("batch-{}", batches.next().unwrap());
            assert_eq!(retried(|| cluster.put_batch(0, &id, lines(0..1000))).status, 201);
            cluster.log(2).contains("failpoint copies-before-reading")
        });
        assert!(!cluster.log(0).contains("do not read back"));
    }
}
