//! What goes into a version when nothing fails.

use std::sync::atomic::{AtomicBool, Ordering};

use tessera_api::RunState;
use tessera_generate::{Graph, Hard, Part};
use tessera_testkit::cluster::{Cluster, wait_until};

use crate::{Site, TESSERA, TRIPLES, sorted_lines};

/// Slows a run down enough for a test to act in the middle of it.
const UNHURRIED: (&str, &str) = ("TESSERA_FAILPOINTS", "checkpoint-before-commit=sleep:100");

/// One cluster only ever extends its closure. A second rebuilds every night.
fn check_nights(nodes: usize, triples: u64, nights: u32) {
    let graph = || {
        let hard = (2..=nights).step_by(2).zip([Hard::Ontology, Hard::Merge].into_iter().cycle());
        hard.fold(Graph::new(triples, 1), |graph, (night, hard)| graph.with_hard_night(night, hard))
    };
    let [site, twin] = [nodes, 1].map(|nodes| Site { graph: graph(), ..Site::start(nodes) });
    for night in 0..=nights {
        let version = site.save_night(night);
        twin.save_night(night);
        let (rebuild, report) = (twin.start_run(true), site.run(false));
        assert_eq!((report.version, report.rebuild), (version, night == 0));
        let lines = site.assert_exact(version, night as usize + 1);
        assert!(lines == twin.export(twin.await_publication(rebuild).version), "night {night} is no rebuild");
    }
    site.assert_exact(site.run(true).version, nights as usize + 1);
}

#[test]
fn nights_equal_the_reference_and_a_rebuild() {
    [1, 3, 8].into_iter().for_each(|nodes| check_nights(nodes, TRIPLES, 4));
}

#[test]
#[ignore = "takes minutes"]
fn thirty_nights_equal_the_reference_and_a_rebuild_on_one_node() {
    check_nights(1, 100_000, 30);
}

#[test]
#[ignore = "takes minutes"]
fn thirty_nights_equal_the_reference_and_a_rebuild_on_three_nodes() {
    check_nights(3, 100_000, 30);
}

#[test]
#[ignore = "takes minutes"]
fn thirty_nights_equal_the_reference_and_a_rebuild_on_eight_nodes() {
    check_nights(8, 100_000, 30);
}

#[test]
fn a_night_works_in_proportion_to_what_is_new_and_reports_it() {
    let site = Site::before_a_night(3);
    let (base, night) = (site.report(1), site.run(false));
    let derived = |run: &tessera_api::Run| run.rounds.iter().map(|round| round.derived).sum::<u64>();
    assert!(derived(&night) * 5 < derived(&base), "{} against {}", derived(&night), derived(&base));
    assert!(night.rounds.iter().map(|round| round.round).eq(0..=night.round) && night.round >= 40);
    assert!(night.rounds[1].bytes_shipped > 0 && night.work_max_over_mean >= 1.0);
    assert!(night.rounds.iter().all(|round| round.exchanges > 0));
    assert!(night.phases.iter().any(|phase| phase.phase == "join" && phase.seconds > 0.0));
    assert!(night.written_bytes > 0 && night.closure_bytes > 0);
    assert_eq!(site.get(0, "/runs/3").status, 404);

    let equal = site.run_on_an_empty_batch();
    assert_eq!((equal.version, equal.rounds.len(), equal.written_bytes), (3, 1, 0));
    site.assert_exact(3, 3);
}

#[test]
fn a_run_with_nothing_waiting_ends_with_the_version_that_there_is() {
    let site = Site::start(1);
    assert_eq!(site.run(false).version, 0);
    site.save_night(0);
    let (first, idle) = (site.run(false), site.run(false));
    assert_eq!((first.version, idle.version, idle.attempts.len()), (1, 1, 0));
    assert!(site.tessera(&["run"]).starts_with("nothing was waiting: version 1 "));
    assert_eq!(site.run(false).run, idle.run, "such runs displace no other reports");
    assert_eq!((site.report(idle.run).changes, site.get(0, "/versions/2").status), (None, 404));
    assert_eq!(site.run(true).version, 2);
    site.assert_exact(2, 1);
}

#[test]
fn a_restart_keeps_the_version_and_the_batches_that_wait() {
    let mut site = Site::before_a_night(3);
    site.restart(|_| vec![]);
    assert_eq!(site.ask("GET", "/versions/latest", &[])["version"], 1);
    site.assert_exact(1, 1);
    let report = site.run(false);
    assert!(!report.rebuild);
    site.assert_exact(report.version, 2);
}

#[test]
fn batches_join_a_run_and_a_steady_stream_does_not_keep_it_going() {
    let mut site = Site::before_a_night(3);
    site.restart(|_| vec![UNHURRIED]);
    let (run, ended) = (site.start_run(false), AtomicBool::new(false));
    wait_until("the run is under way", || site.report(run).round > 0);
    assert_eq!(site.start_run(false), run);
    let versions = std::thread::scope(|scope| {
        let stream = scope.spawn(|| {
            let line = |n| format!("<urn:s{n}> <http://www.w3.org/2002/07/owl#sameAs> <urn:o{}> .\n", n % 7);
            let batches = (0..).take_while(|_| !ended.load(Ordering::Relaxed));
            batches.map(|n| site.save(&format!("stream-{n}"), line(n).as_bytes())).collect::<Vec<_>>()
        });
        let report = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| site.await_publication(run)));
        ended.store(true, Ordering::Relaxed);
        (stream.join().unwrap(), report.unwrap()).0
    });
    let joined = versions.iter().filter(|version| **version == 2).count();
    assert!(joined > 0 && versions[joined..].iter().all(|version| *version == 3), "{versions:?}");
    site.assert_exact(2, 2 + joined);
    site.assert_exact(site.run(false).version, 2 + versions.len());
}

#[test]
fn a_withdrawal_counts_even_in_mid_run_and_other_rules_make_a_rebuild() {
    let mut site = Site::before_a_night(3);
    site.restart(|_| vec![UNHURRIED]);
    let run = site.start_run(false);
    wait_until("the run is under way", || site.report(run).round > 0);
    assert_eq!(site.ask("DELETE", "/batches/night-0", &[])["version"], 2);
    assert!(!site.await_publication(run).rebuild);
    site.assert_exact(2, 1);

    site.rules = "rdfs";
    site.tessera(&["admin", "rules", "rdfs"]);
    let report = site.run(false);
    assert!(report.rebuild && !report.from_batches);
    site.assert_exact(3, 1);
}

#[test]
fn a_schedule_starts_runs_when_there_is_news() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_RUN_EVERY", "100ms")]);
    cluster.init();
    let site = Site::of(cluster);
    for night in 0..2 {
        let version = site.save_night(night);
        assert_eq!(version, u64::from(night) + 1);
        wait_until("it is published", || site.ask("GET", "/versions/latest", &[])["version"] == version);
        assert_eq!(site.report(version).state, RunState::Published);
        site.assert_exact(version, night as usize + 1);
    }
}

#[test]
fn nodes_may_differ_in_workers_and_be_short_of_memory() {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    for (node, workers) in ["1", "2", "3"].into_iter().enumerate() {
        cluster.start_node(node, &[("TESSERA_WORKERS", workers), ("TESSERA_MEMORY", "1MiB")]);
    }
    cluster.init();
    let site = Site { graph: Graph::new(200_000, 0), ..Site::of(cluster) };
    site.save_night(0);
    site.assert_exact(site.run(false).version, 1);
}

#[test]
fn a_cluster_with_a_secret_reasons_over_encrypted_links() {
    let mut cluster = Cluster::stopped(TESSERA, 3);
    let [secret, input] =
        ["secret", "input.nt"].map(|name| cluster.directory().join(name).display().to_string());
    std::fs::write(&secret, "thirty-two bytes of random stuff").unwrap();
    std::fs::write(&input, cluster.tessera(&["generate", "--triples", "200k"])).unwrap();
    let token = cluster.tessera(&["token", "--secret-file", &secret, "--role", "admin"]);
    cluster.environment.push(("TESSERA_TOKEN".into(), token.trim().into()));
    cluster.environment.push(("TESSERA_SECRET_FILE".into(), secret));
    cluster.start_all();
    for command in [&["init", "--nodes", "3"][..], &["ingest", &input], &["run"]] {
        cluster.tessera(command);
    }
    let expected = sorted_lines(&cluster.tessera(&["reference", "--canonical", &input]));
    assert!(sorted_lines(&cluster.tessera(&["export", "--canonical"])) == expected);
}

/// Whoever sends a generated night must order its files, or two runs of a benchmark end with different closures.
#[test]
fn a_triple_that_a_night_adds_and_deletes_is_as_the_later_batch_leaves_it() {
    let lines = |write: &dyn Fn(&mut Vec<u8>) -> std::io::Result<()>| {
        let mut text = Vec::new();
        write(&mut text).unwrap();
        // A blank node belongs to its batch.
        Vec::from_iter(
            str::from_utf8(&text)
                .unwrap()
                .lines()
                .filter(|it| !it.contains("_:"))
                .map(|it| format!("{it}\n")),
        )
    };
    let night_of = |seed| {
        let graph = Graph::new(TRIPLES, seed).with_real_nights();
        let added = lines(&|text| graph.write(1, Part::WHOLE, text));
        let patch = lines(&|text| graph.write_deletions(1, Part::WHOLE, text));
        patch.iter().any(|row| added.iter().any(|it| *it == row[2..])).then_some((graph, added, patch))
    };
    let (graph, added, patch) =
        (0..20_000).find_map(night_of).expect("one night in some hundreds has such a triple");
    let base = lines(&|text| graph.write(0, Part::WHOLE, text));
    let is_left = |line: &&String| patch.iter().all(|row| row[2..] != **line);

    let closures = [["added.nt", "deleted.rdfp"], ["deleted.rdfp", "added.nt"]].map(|order| {
        let site = Site::start(1);
        let file = |name| site.directory().join(name).display().to_string();
        let still_added = added.iter().filter(|it| order[1] == "added.nt" || is_left(it));
        let left = Vec::from_iter(base.iter().filter(is_left).chain(still_added).cloned());
        for (name, lines) in
            [("base.nt", &base), ("added.nt", &added), ("deleted.rdfp", &patch), ("left.nt", &left)]
        {
            std::fs::write(file(name), lines.concat()).unwrap();
        }
        site.tessera(&["ingest", &file("base.nt")]);
        site.run(false);
        order.into_iter().for_each(|name| drop(site.tessera(&["ingest", &file(name)])));
        let expected = sorted_lines(&site.tessera(&[
            "reference",
            "--canonical",
            "--rules",
            site.rules,
            &file("left.nt"),
        ]));
        for rebuild in [false, true] {
            assert!(site.export(site.run(rebuild).version) == expected, "{order:?}, rebuilt: {rebuild}");
        }
        expected
    });
    assert!(closures[0].len() < closures[1].len());
}
