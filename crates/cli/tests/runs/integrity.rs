//! Files that are damaged as they are written, or are not the ones on record, cost time and never an answer.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;

use rustix::fs::{CWD, Mode, RenameFlags, mkfifoat, renameat_with};
use tessera_testkit::cluster::{Cluster, retried, wait_until};

use crate::{Site, TESSERA, sorted_lines};

/// A cluster whose scrub does not find things before its readers do.
fn without_scrub(nodes: usize) -> Site {
    let mut cluster = Cluster::stopped(TESSERA, nodes);
    cluster.environment.push(("TESSERA_SCRUB_EVERY".into(), "1h".into()));
    cluster.start_all();
    cluster.init();
    Site::of(cluster)
}

/// Flips the first bit of `count` files in `staging` whose names end in `suffix`, as soon as each is written.
fn flip_staged(staging: &Path, suffix: &str, count: usize) {
    let mut flipped = BTreeSet::new();
    // The folder goes when the test ends, however it ends.
    while let Ok(entries) = fs::read_dir(staging)
        && flipped.len() < count
    {
        let is_new = |path: &PathBuf| path.to_string_lossy().ends_with(suffix) && !flipped.contains(path);
        let mut first = [0];
        if let Some(path) = entries.flatten().map(|entry| entry.path()).find(is_new)
            && let Ok(file) = File::options().read(true).write(true).open(&path)
            && (0..1000).any(|_| file.read_exact_at(&mut first, 0).is_ok())
        {
            file.write_all_at(&[first[0] ^ 1], 0).unwrap();
            flipped.insert(path);
        }
    }
}

/// Publishes nights until that many bits have been flipped, and checks the last of them.
fn survives_flips_in_staging(suffix: &'static str, count: usize) {
    let site = without_scrub(2);
    let staging = site.data(0).join("staging");
    let flipper = thread::spawn(move || flip_staged(&staging, suffix, count));
    let mut nights = 0;
    wait_until("the bits are flipped", || {
        let is_last = flipper.is_finished();
        site.save_night(nights);
        nights += 1;
        assert!(!site.run(false).rebuild || nights == 1, "nothing had to be recomputed");
        is_last
    });
    site.assert_exact(nights.into(), nights as usize);
}

#[test]
fn a_bit_that_flips_in_a_runs_new_segment_reaches_no_version() {
    survives_flips_in_staging("", 10);
}

#[test]
fn a_bit_that_flips_in_a_merged_segment_reaches_no_version() {
    // A merge gives its one file the number 0.
    survives_flips_in_staging("-0", 4);
}

/// Saves and publishes 400 triples that name their `cluster`.
fn publish_own_triples(site: &Site, cluster: &str) {
    let line = |n| format!("<x:s{n}> <x:p> \"{cluster} {n}\" .\n");
    site.save("only", (0..400).map(line).collect::<String>().as_bytes());
    site.run(false);
}

/// Restarts node 0 with a `folder` of the stopped node 0 of the `earlier` cluster.
fn restart_with(site: &mut Site, earlier: &Site, folder: &str) {
    site.kill(0);
    fs::remove_dir_all(site.data(0).join(folder)).unwrap();
    fs::rename(earlier.data(0).join(folder), site.data(0).join(folder)).unwrap();
    site.start_all();
    if folder.is_empty() {
        // Its history file tells of batches that may be nowhere else, so it waits until an operator has taken that away.
        wait_until("it says why it waits", || {
            site.get(0, "/readyz").text.contains("another cluster's batches")
        });
        assert_eq!(site.get(0, "/versions/1/triples").status, 503);
        site.kill(0);
        fs::remove_file(site.data(0).join("history")).unwrap();
        fs::remove_dir_all(site.data(0).join("catalog")).unwrap();
        site.start_all();
    }
    site.wait_ready();
}

#[track_caller]
fn assert_exact_on_every_node(site: &Site, version: u64) {
    let expected = sorted_lines(&fs::read_to_string(site.copy_of("only")).unwrap());
    for node in site.running() {
        let answer = retried(|| site.get(node, &format!("/versions/{version}/triples")));
        assert!(sorted_lines(&answer.text) == expected, "version {version} on node {node}");
    }
}

/// Node 0's copies must be good again once the status says so, and all that is built on them must be exact.
#[track_caller]
fn assert_mended(site: &Site, version: u64) {
    assert_exact_on_every_node(site, version);
    site.await_full_copies();
    site.tessera(&["verify"]);
    for rebuild in [false, true] {
        assert_exact_on_every_node(site, site.run(rebuild).version);
    }
}

#[test]
fn another_clusters_files_pass_for_none_of_this_ones() {
    // Its files, or its whole disk less the catalog.
    for folder in ["files", ""] {
        let (mut earlier, mut site) = (without_scrub(3), without_scrub(3));
        publish_own_triples(&earlier, "old");
        earlier.kill(0);
        fs::remove_dir_all(earlier.data(0).join("catalog")).unwrap();
        publish_own_triples(&site, "new");
        restart_with(&mut site, &earlier, folder);
        assert_mended(&site, 1);
    }
}

#[test]
fn the_files_of_a_lost_cluster_pass_for_none_of_the_restored_ones() {
    let (mut earlier, mut site, source) = (without_scrub(3), without_scrub(3), without_scrub(1));
    publish_own_triples(&earlier, "old");
    earlier.kill(0);
    publish_own_triples(&source, "new");
    let backup = source.directory().join("backup").display().to_string();
    source.tessera(&["backup", &backup]);
    site.tessera(&["restore", &backup, "--last-seen", "1"]);
    fs::copy(source.copy_of("only"), site.copy_of("only")).unwrap();
    restart_with(&mut site, &earlier, "files");
    assert_mended(&site, 2);
}

#[test]
fn a_run_is_not_misled_by_segments_that_have_swapped_names() {
    let site = without_scrub(3);
    site.save_night(0);
    site.run(false);
    site.save_night(1);
    // A merge may have removed one meanwhile.
    for pair in site.segments(0).chunks_exact(2) {
        _ = renameat_with(CWD, &pair[0], CWD, &pair[1], RenameFlags::EXCHANGE);
    }
    assert!(!site.run(false).rebuild);
    site.assert_exact(2, 2);
}

#[test]
fn segments_with_no_good_copy_show_in_the_status_and_are_recomputed_unasked() {
    let (mut earlier, mut site) = (without_scrub(2), without_scrub(2));
    publish_own_triples(&earlier, "old");
    publish_own_triples(&site, "new");
    for node in 0..2 {
        earlier.kill(node);
        site.kill(node);
    }
    // Both nodes hold every segment, so each gets the other cluster's in their place.
    for (node, path) in (0..2).flat_map(|node| earlier.segments(node).into_iter().map(move |it| (node, it))) {
        fs::copy(&path, site.data(node).join("files").join(path.file_name().unwrap())).unwrap();
    }
    (0..2)
        .for_each(|node| site.start_node(node, &[("TESSERA_FAILPOINTS", "before-publication=sleep:600000")]));
    site.wait_ready();
    assert_ne!(site.ask("GET", "/status", &[])["under_replicated"], 0);

    site.restart(|_| Vec::new());
    wait_until("there is a new version", || site.ask("GET", "/versions/latest", &[])["version"] == 2);
    assert_mended(&site, 2);
}

#[test]
fn pipes_in_place_of_files_hold_up_no_run() {
    let site = without_scrub(3);
    site.save_night(0);
    site.run(false);
    site.save_night(1);
    let pipe = site.directory().join("pipe");
    for path in site.files(0) {
        mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
        fs::rename(&pipe, path).unwrap();
    }
    for (version, rebuild) in [(2, false), (3, true)] {
        site.run(rebuild);
        site.assert_exact(version, 2);
    }
}
