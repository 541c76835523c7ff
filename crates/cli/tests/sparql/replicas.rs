//! Reads while copies are slow, dead or corrupt: the whole answer or none.

use std::{os::unix::fs::FileExt, process::Stdio};

use tessera_testkit::cluster::{Cluster, Signal, wait_until};

use crate::{BINARY, ask, publish, rows};

const SUBJECTS: u64 = 20_000;
const SUM: &str = "SELECT (SUM(?n) AS ?sum) { ?s <e:p> ?n }";

fn numbers() -> String {
    (1..=SUBJECTS).map(|n| format!("<e:s{n}> <e:p> {n} . ")).collect()
}

/// Asks until there is an answer, which must be the right one.
fn assert_whole(cluster: &Cluster, node: usize) {
    assert_eq!(rows(cluster, node, "", SUM), [(SUBJECTS * (SUBJECTS + 1) / 2).to_string()]);
    wait_until("an export is completed", || {
        let export = cluster.get(node, "/versions/1/triples?form=canonical");
        assert!(export.status != 200 || export.text.lines().count() as u64 == SUBJECTS);
        export.status == 200
    });
}

#[test]
fn a_paused_or_dead_node_is_passed_over() {
    let mut cluster = Cluster::start(BINARY, 3);
    publish(&cluster, "numbers", &numbers());
    for victim in 0..3 {
        cluster.signal(victim, Signal::STOP);
        assert_whole(&cluster, (victim + 1) % 3);
        cluster.signal(victim, Signal::CONT);
        assert_whole(&cluster, victim);
    }
    cluster.kill(1);
    assert_whole(&cluster, 2);
}

/// Flips bits all over the start of each of a node's files, where a segment has its blocks.
fn corrupt(cluster: &Cluster, node: usize) {
    for path in cluster.files(node) {
        let Ok(file) = std::fs::File::options().write(true).open(path) else { continue };
        (0..file.metadata().unwrap().len() / 2)
            .step_by(50)
            .for_each(|at| file.write_all_at(b"rot", at).unwrap());
    }
}

#[test]
fn a_corrupt_copy_is_passed_over_and_never_shortens_an_answer() {
    let mut cluster = Cluster::stopped(BINARY, 3);
    cluster.environment.push(("TESSERA_SCRUB_EVERY".into(), "1h".into()));
    cluster.start_all();
    cluster.init();
    publish(&cluster, "numbers", &numbers());
    corrupt(&cluster, 0);
    assert_whole(&cluster, 0);

    (0..3).for_each(|node| corrupt(&cluster, node));
    assert_eq!(ask(&cluster, 1, "version=1", "*/*", SUM).status, 503);
    assert_ne!(cluster.get(2, "/versions/1/triples").status, 200);
}

#[test]
fn the_load_gets_only_right_answers_while_a_node_dies() {
    let mut cluster = Cluster::start(BINARY, 3);
    publish(&cluster, "base", &cluster.tessera(&["generate", "--triples", "50000"]));
    let arguments = "query-load --triples 50000 --rate 100 --connections 20 --seconds 6 --heavy 1 --nights 0";
    let load =
        cluster.command(&arguments.split(' ').collect::<Vec<_>>()).stdout(Stdio::piped()).spawn().unwrap();
    let requests = |cluster: &Cluster| {
        let metrics = cluster.get(1, "/metrics").text;
        metrics
            .lines()
            .find_map(|line| line.strip_prefix("tessera_requests_total ")?.parse::<f64>().ok())
            .unwrap()
    };
    let before = requests(&cluster);
    wait_until("the load is under way", || requests(&cluster) > before + 60.0);
    cluster.kill(1);
    let output = load.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));

    let other_seed =
        "query-load --triples 50000 --seed 1 --rate 20 --seconds 1 --heavy 0 --exports 0 --nights 0";
    let output = cluster.command(&other_seed.split(' ').collect::<Vec<_>>()).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("answers were wrong"));
}

#[test]
fn a_query_waits_for_stalled_owners_no_longer_than_its_timeout() {
    let mut cluster = Cluster::start(BINARY, 1);
    publish(&cluster, "one", "<e:s> <e:p> 1 .");
    cluster.kill(0);
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", "owner-before-answer=sleep:600000")]);
    wait_until("a query has waited for its owners", || {
        let answer = ask(&cluster, 0, "timeout=1", "*/*", SUM);
        assert!([0, 422, 503].contains(&answer.status) && !answer.text.contains("partition"), "{answer:?}");
        answer.text.contains("took more than 1s") && cluster.log(0).contains("failpoint owner-before-answer")
    });
}

/// The owners are held up for longer than a read lets all copies fail.
#[test]
fn a_heavy_read_waits_for_owners_that_are_busy() {
    let mut cluster = Cluster::start(BINARY, 2);
    publish(&cluster, "numbers", &numbers());
    (0..2).for_each(|node| cluster.kill(node));
    (0..2).for_each(|node| {
        cluster.start_node(node, &[("TESSERA_FAILPOINTS", "owner-before-answer=sleep:36000@1")])
    });
    cluster.wait_ready();
    let export = cluster.get(0, "/versions/1/triples?form=canonical");
    assert_eq!((export.status, export.text.lines().count() as u64), (200, SUBJECTS));
    assert!(cluster.log(0).contains("failpoint owner-before-answer"));
}
