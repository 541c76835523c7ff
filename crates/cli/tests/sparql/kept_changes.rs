//! The changes between versions outlast the versions.

use std::{cell::Cell, collections::BTreeSet};

use tessera_testkit::cluster::{Cluster, Signal, retried, wait_until};

use crate::{BINARY, publish, updates::update};

const FORMS: [&str; 2] = ["expanded", "canonical"];

fn lines(cluster: &Cluster, path: &str) -> Vec<String> {
    let answer = retried(|| cluster.get(0, path));
    assert_eq!(answer.status, 200, "{path}: {}", answer.text);
    let mut lines = Vec::from_iter(answer.text.lines().map(str::to_owned));
    lines.sort_unstable();
    lines
}

#[test]
fn edits_do_not_erase_the_changes_of_a_night_or_of_each_other() {
    let mut cluster = Cluster::start(BINARY, 3);
    let mut exports = vec![[BTreeSet::new(), BTreeSet::new()]];
    for version in 1..=24 {
        // These undo each other and parts of the nights, and merge and split cliques.
        let (one, other) = (version % 3, version % 4);
        let edit = format!(
            "PREFIX owl: <http://www.w3.org/2002/07/owl#>
            DELETE DATA {{ <e:{other}> <e:p> <e:0> ; owl:sameAs <e:{one}>, <e:4> }} ;
            INSERT DATA {{ <e:{one}> <e:p> <e:0> ; owl:sameAs <e:{}> . [] <e:q> 'a\\n\\nb' }}",
            version % 5
        );
        match version {
            4 | 14 => {
                let night =
                    (0..21_000).map(|n| format!("<e:{}> <e:p> <e:{}> . ", n % 2_000, n / 2_000 * version));
                publish(&cluster, &format!("night-{version}"), &night.collect::<String>());
            }
            2 => drop(cluster.tessera(&["run", "--rebuild"])),
            _ => assert_eq!(update(&cluster, "", &[], &edit).status, 200),
        }
        if version == 9 {
            cluster.kill(cluster.leader());
            cluster.start_all();
        }
        let export = |form| lines(&cluster, &format!("/versions/{version}/triples?form={form}"));
        exports.push(FORMS.map(|form| export(form).into_iter().collect()));
    }

    assert_eq!(retried(|| cluster.get(0, "/versions/4/triples")).status, 410);
    let pairs =
        [(0, 3), (1, 2), (3, 4), (2, 7), (5, 13), (6, 6), (1, 24), (8, 23), (15, 24), (20, 1), (12, 7)];
    for (since, version) in pairs {
        for (place, form) in FORMS.into_iter().enumerate() {
            let (old, new) = (&exports[since][place], &exports[version][place]);
            let added = new.difference(old).map(|line| format!("A {line}"));
            let expected = Vec::from_iter(added.chain(old.difference(new).map(|line| format!("D {line}"))));
            let path = format!("/versions/{version}/changes?since={since}&form={form}");
            assert!(lines(&cluster, &path) == expected, "{path}");
        }
    }

    let status =
        |since: u64| retried(|| cluster.get(1, &format!("/versions/latest/changes?since={since}"))).status;
    cluster.tessera(&["admin", "keep-changes", "0s"]);
    assert_eq!([status(15), status(23)], [410, 200]);
    cluster.tessera(&["admin", "keep-changes", "1day"]);
    cluster.tessera(&["admin", "purge"]);
    for _ in 0..4 {
        update(&cluster, "", &[], "INSERT DATA { [] <e:q> 1 }");
    }
    assert_eq!([23, 24, 25].map(status), [410, 200, 200]);
}

#[test]
fn changes_are_not_gone_if_their_versions_go_while_they_are_asked_for() {
    // With a fourth node, batches get their copies while one is stopped.
    let mut cluster = Cluster::stopped(BINARY, 4);
    cluster.start_node(2, &[("TESSERA_FAILPOINTS", "changes-before-hold=stop")]);
    cluster.start_all();
    cluster.init();
    let latest = Cell::new(0);
    let publish_more = |versions| {
        for _ in 0..versions {
            latest.set(latest.get() + 1);
            let edit = format!("INSERT DATA {{ <e:s> <e:p> <e:{}> }}", latest.get());
            assert_eq!(update(&cluster, "", &[], &edit).status, 200);
        }
    };
    let stops = || cluster.log(2).matches("failpoint changes-before-hold").count();
    // A version stays until its changes have been recorded, which no client can see. So it may take several tries.
    wait_until("a version has gone in between", || {
        publish_more(2);
        let (version, stops_before) = (latest.get(), stops());
        let path = format!("/versions/{version}/changes?since={}", version - 1);
        let answer = std::thread::scope(|scope| {
            let ask = || std::iter::repeat_with(|| cluster.get(2, &path)).find(|_| stops() > stops_before);
            let answer = scope.spawn(ask);
            wait_until("it has chosen the versions", || stops() > stops_before);
            publish_more(6);
            cluster.signal(2, Signal::CONT);
            answer.join().unwrap().unwrap()
        });
        let expected = format!("A <e:s> <e:p> <e:{version}> .");
        assert!(answer.status == 503 || answer.text.trim_end() == expected, "{answer:?}");
        assert_eq!(lines(&cluster, &path), [expected]);
        answer.text.contains("is not kept")
    });
}

#[test]
fn one_wrong_clock_drops_no_changes() {
    let Some(library) = tessera_testkit::faketime() else { return };
    let mut cluster = Cluster::stopped(BINARY, 3);
    // Whichever leads, some node's clock is over a week ahead of the leader's, or behind the next leader's.
    let start = |cluster: &mut Cluster, node: usize| {
        let (library, offset) = (library.to_str().unwrap(), ["-10d", "+0d", "+10d"][node]);
        cluster.start_node(
            node,
            &[("LD_PRELOAD", library), ("FAKETIME", offset), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")],
        );
    };
    (0..3).for_each(|node| start(&mut cluster, node));
    cluster.init();
    for version in 1..=6 {
        publish(&cluster, &format!("b{version}"), &format!("<e:s> <e:p> <e:{version}> ."));
        if version == 2 {
            let leader = cluster.leader();
            cluster.kill(leader);
            wait_until("another node leads", || cluster.leader() != leader);
            start(&mut cluster, leader);
        }
    }
    for (node, since) in (0..3).flat_map(|node| (1..6).map(move |since| (node, since))) {
        let answer = retried(|| cluster.get(node, &format!("/versions/6/changes?since={since}")));
        assert_eq!((answer.status, answer.text.lines().count()), (200, 6 - since), "node {node}: {answer:?}");
    }
}

#[test]
fn the_latest_version_is_never_gone() {
    let mut cluster = Cluster::stopped(BINARY, 4);
    cluster.start_node(2, &[("TESSERA_FAILPOINTS", "read-before-hold=stop")]);
    cluster.start_all();
    cluster.init();
    let edit = || assert_eq!(update(&cluster, "", &[], "INSERT DATA { [] <e:p> 1 }").status, 200);
    let stops = || cluster.log(2).matches("failpoint read-before-hold").count();
    // As above, it may take several tries.
    wait_until("the version has gone in between", || {
        edit();
        let stops_before = stops();
        let answer = std::thread::scope(|scope| {
            let export = || cluster.get(2, "/versions/latest/triples");
            let answer = scope.spawn(move || std::iter::repeat_with(export).find(|_| stops() > stops_before));
            wait_until("it has chosen the version", || stops() > stops_before);
            (0..6).for_each(|_| edit());
            cluster.signal(2, Signal::CONT);
            answer.join().unwrap().unwrap()
        });
        assert!([200, 503].contains(&answer.status), "{answer:?}");
        answer.text.contains("is not kept")
    });
}

/// Of five versions. The first two are kept only for the large step between them.
fn with_an_old_large_step(nodes: usize) -> Cluster {
    let cluster = Cluster::start(BINARY, nodes);
    publish(&cluster, "first", "<e:s> <e:p> <e:o> .");
    publish(&cluster, "night", &String::from_iter((0..21_000).map(|n| format!("<e:{n}> <e:p> <e:o> . "))));
    (0..3).for_each(|_| drop(cluster.tessera(&["run", "--rebuild"])));
    cluster
}

fn status_of_old_step(cluster: &Cluster) -> u16 {
    retried(|| cluster.get(0, "/versions/2/changes?since=1")).status
}

fn fill_disk(cluster: &mut Cluster, node: usize) {
    cluster.kill(node);
    cluster.start_node(node, &[("TESSERA_DISK_RESERVE", "1000TiB")]);
}

#[test]
fn large_changes_outlast_a_full_disk_that_the_others_can_do_without() {
    let mut cluster = with_an_old_large_step(4);
    // Any of them may have been left out of the runs, and then has no old version.
    let holder = (0..4).max_by_key(|&node| cluster.files(node).len()).unwrap();
    fill_disk(&mut cluster, holder);
    let has_decided =
        |log: String| log.contains("large changes stay") || log.contains("as the disk is nearly full");
    wait_until("it has decided", || has_decided(cluster.log(holder)));
    publish(&cluster, "later", "<e:s> <e:p> <e:later> .");
    assert_eq!(status_of_old_step(&cluster), 200);
    assert_eq!(lines(&cluster, "/versions/2/changes?since=1").len(), 21_000);
}

#[test]
fn large_changes_give_way_if_every_disk_stays_full() {
    let mut cluster = with_an_old_large_step(1);
    assert_eq!(status_of_old_step(&cluster), 200);
    fill_disk(&mut cluster, 0);
    wait_until("they are gone", || status_of_old_step(&cluster) == 410);
}
