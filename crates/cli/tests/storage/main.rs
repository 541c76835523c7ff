//! Batches, their copies and the running of nodes, against real processes.

mod access;
mod afresh;
mod alarm;
mod bad_disks;
mod batches;
mod catalog;
mod closures;
mod collisions;
mod copies;
mod costly;
mod costly_variants;
mod documents;
mod etags;
mod forks;
mod free_nodes;
mod full_catalog;
mod hostile;
mod imports;
mod ingest;
mod large;
mod last_copies;
mod late;
mod lost_chunks;
mod lost_history;
mod one_bad_node;
mod operations;
mod purged_imports;
mod refills;
mod remnants;
mod sealed;
mod sent_chunks;
mod slow_clients;
mod two_zones;
mod unreadable;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::ops::Range;

use tessera_testkit::cluster::{Cluster, retried, wait_until};

const TESSERA: &str = env!("CARGO_BIN_EXE_tessera");

/// One line of 100 bytes for each number. About 335,000 of them make a chunk.
fn lines(numbers: Range<u32>) -> String {
    numbers.map(|n| format!("<http://example.org/s{n:09}> <http://example.org/p> \"{n:039}\" .\n")).collect()
}

/// Saves `count` batches of one chunk each, through node 0.
fn save_batches(cluster: &Cluster, prefix: &str, count: u32) {
    for n in 0..count {
        let answer = retried(|| cluster.put_batch(0, &format!("{prefix}-{n}"), lines(n * 10..n * 10 + 10)));
        assert!(matches!(answer.status, 200 | 201), "{answer:?}");
    }
}

/// For each file on the disks of the running nodes, its copies.
fn copies_on_disk(cluster: &Cluster) -> BTreeMap<OsString, Vec<Vec<u8>>> {
    let mut copies = BTreeMap::<_, Vec<_>>::new();
    for path in cluster.running().into_iter().flat_map(|node| cluster.files(node)) {
        copies.entry(path.file_name().unwrap().to_owned()).or_default().extend(std::fs::read(path));
    }
    copies
}

/// Waits until the running nodes hold just `chunks` files, each in three equal copies, and know it.
#[track_caller]
fn await_three_copies(cluster: &Cluster, chunks: usize) {
    wait_until(&format!("there are {chunks} files, with three copies each"), || {
        let files = copies_on_disk(cluster);
        let is_sound = |copies: &Vec<Vec<u8>>| copies.len() == 3 && copies.iter().all(|it| *it == copies[0]);
        let known = || cluster.status(cluster.running()[0])["under_replicated"] == 0;
        files.len() == chunks && files.values().all(is_sound) && known()
    });
}
