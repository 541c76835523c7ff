//! An operator may choose the number of partitions.

use std::fs::File;
use std::ops::Range;
use std::path::Path;

use tessera_store::Segment;
use tessera_testkit::cluster::{Cluster, wait_until};

use crate::{Site, TESSERA};

/// A node keeps 16 bytes of its own after a file's content. The file may have been collected meanwhile.
fn open(path: &Path) -> Option<Segment> {
    let file = File::open(path).ok()?;
    let bytes = file.metadata().ok()?.len() - 16;
    Segment::from_file(file, path, bytes).ok()
}

#[test]
fn a_closure_gets_the_partitions_that_init_asks_for() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_all();
    cluster.tessera(&["init", "--nodes", "1", "--partitions", "1"]);
    cluster.wait_ready();
    let site = Site::of(cluster);
    // One segment in each partition has its first term.
    let await_partitions = |count: usize| {
        wait_until("the kept versions have so many partitions", || {
            let segments = site.segments(0).into_iter().filter_map(|path| open(&path));
            segments.filter(|it| it.dictionary.sequences().contains(&0)).count() == count
        })
    };
    site.save_night(0);
    site.run(false);
    site.assert_exact(1, 1);
    await_partitions(1);

    for count in [0, 4097] {
        let body = format!(r#"{{"nodes": 1, "partitions": {count}}}"#);
        assert_eq!(site.send(0, "POST", "/admin/init", "application/json", &body).status, 400);
    }
    site.tessera(&["init", "--nodes", "1", "--partitions", "21"]);
    site.run(true);
    site.assert_exact(2, 1);
    await_partitions(1 + 21);
}

#[test]
fn a_closure_that_outgrows_its_partitions_is_rebuilt_in_more() {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    (0..3).for_each(|node| {
        cluster.start_node(node, &[("TESSERA_FAILPOINTS", "partitions-hold-4096-terms=sleep:0")])
    });
    cluster.tessera(&["init", "--nodes", "3", "--partitions", "3"]);
    cluster.wait_ready();
    let site = Site::of(cluster);
    let things =
        |numbers: Range<u32>| String::from_iter(numbers.map(|n| format!("<x:s{n}> <x:p> <x:o{n}> .\n")));
    site.save("first", things(0..3000).as_bytes());
    site.run(false);
    site.save("second", things(3000..9000).as_bytes());
    site.run(false);
    site.assert_exact(2, 2);

    let third = things(9000..15_000);
    std::fs::write(site.copy_of("third"), &third).unwrap();
    site.ask("PUT", "/batches/third?draft=night", third.as_bytes());
    site.tessera(&["draft", "publish", "night"]);
    site.assert_exact(3, 3);
    site.run(true);
    site.assert_exact(4, 3);
}
