//! A node that is busy, or a leader that is replaced, costs a run no work.

use tessera_testkit::cluster::{Signal, wait_until};

use crate::Site;
use crate::failures::{FAILPOINTS, await_failpoint};

fn elections(site: &Site) -> usize {
    site.running().into_iter().map(|node| site.log(node).matches(": leading").count()).sum()
}

/// On a machine of one core, the checkpoint of a large round does this to the one thread of the node's runtime.
#[test]
fn a_node_whose_runtime_is_kept_busy_keeps_its_lead_and_its_part_in_the_attempt() {
    let mut site = Site::before_a_night(3);
    // At different moments, so that the others have time to miss it.
    let busy = ["round-5=sleep:6000@1", "round-15=sleep:6000@1", "round-25=sleep:6000@1"];
    site.restart(|node| vec![("TOKIO_WORKER_THREADS", "1"), (FAILPOINTS, busy[node])]);
    let before = elections(&site);
    let report = site.run(false);
    assert_eq!((report.attempts.len(), elections(&site)), (1, before), "{:?}", report.attempts);
    assert!((0..3).all(|node| site.log(node).contains("failpoint round-")));
    site.assert_exact(2, 2);
}

#[test]
fn a_node_that_does_not_get_to_listen_does_not_take_its_process_for_silent() {
    let mut site = Site::before_a_night(1);
    site.restart(|_| vec![("TOKIO_WORKER_THREADS", "2"), (FAILPOINTS, "member-after-hearing=sleep:8000@10")]);
    let report = site.run(false);
    assert_eq!(report.attempts.len(), 1, "{:?}", report.attempts);
    assert!(site.log(0).contains("failpoint member-after-hearing"));
    site.assert_exact(2, 2);
}

#[test]
fn a_stall_counts_once_however_many_rounds_are_being_saved() {
    let mut site = Site::before_a_night(3);
    // With such disks, rounds 3 to 5 are saved side by side.
    let disk = "file-before-sync=sleep:500";
    let stall = format!("{disk},checkpoint-before-copies=sleep:6000@4");
    let failpoints = [disk, &stall, disk];
    site.restart(|node| vec![("TOKIO_WORKER_THREADS", "1"), (FAILPOINTS, failpoints[node])]);
    let report = site.run(false);
    assert_eq!(report.attempts.len(), 1, "{:?}", report.attempts);
    assert!(site.log(1).contains("failpoint checkpoint-before-copies"));
    site.assert_exact(2, 2);
}

/// A node that is drained gives its vote to the sixth, and so loses the lead, but stays in the attempt.
#[test]
fn a_new_leader_takes_the_attempt_over_wherever_the_last_has_stopped() {
    let moments = ["checkpoint-before-commit", "checkpoint-after-commit", "before-publication"];
    // From so many nodes on, gatherers hold the members' reports.
    for (moment, many) in moments.into_iter().flat_map(|moment| [(moment, "32"), (moment, "6")]) {
        let mut site = Site::before_a_night(6);
        site.cluster.environment.push(("TESSERA_GRID_FROM".into(), many.into()));
        let stuck = format!("{moment}=sleep:600000@{}", if moment == "before-publication" { 1 } else { 20 });
        site.restart(|_| vec![(FAILPOINTS, &stuck), ("TOKIO_WORKER_THREADS", "4")]);
        let leader = site.leader();
        for other in (0..6).filter(|node| *node != leader) {
            site.kill(other);
            site.start_node(other, &[]);
            site.wait_ready();
        }
        let run = site.start_run(true);
        assert_eq!(await_failpoint(&site), leader);
        let status = site.status(leader);
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        let id = &nodes.find(|node| node["address"] == site.address(leader)).unwrap()["id"];
        site.tessera(&["admin", "drain", &id.to_string()]);

        let report = site.await_publication(run);
        assert_eq!((report.attempts.len(), report.load.len()), (1, 6), "{moment}: {:?}", report.attempts);
        // The costs from before the change are in the report too.
        assert!(report.written_bytes >= report.closure_bytes, "{moment}");
        site.assert_exact(2, 2);
    }
}

#[test]
fn a_run_that_keeps_starting_again_says_so_until_it_gets_further() {
    let mut site = Site::before_a_night(1);
    site.restart(|_| vec![(FAILPOINTS, "worker-after-round=crash")]);
    let run = site.start_run(false);
    wait_until("the report says so", || site.report(run).restarts.is_some_and(|it| it.attempts > 2));
    let restarts = site.report(run).restarts.unwrap();
    assert!(
        restarts.from_round == 0 && restarts.last_cause.contains("lost its reasoning process"),
        "{restarts}"
    );
    let has_restarts = |site: &Site| !site.get(0, "/metrics").text.contains("\ntessera_run_restarts 0\n");
    assert!(has_restarts(&site));

    site.restart(|_| vec![(FAILPOINTS, "before-publication=sleep:600000"), ("TOKIO_WORKER_THREADS", "2")]);
    wait_until("it is about to publish", || site.log(0).contains("failpoint before-publication"));
    assert!(site.report(run).restarts.is_none() && !has_restarts(&site));
}

/// The members have no reason to repeat their reports then.
#[test]
fn a_leader_that_loses_its_quorum_for_a_moment_goes_on_with_the_run() {
    let mut site = Site::before_a_night(3);
    site.restart(|_| vec![(FAILPOINTS, "checkpoint-before-commit=stop@20")]);
    let run = site.start_run(false);
    let leader = await_failpoint(&site);
    let lapses = || site.log(leader).matches("no longer leading").count();
    let (others, before) = ([(leader + 1) % 3, (leader + 2) % 3], lapses());
    others.iter().for_each(|node| site.signal(*node, Signal::STOP));
    site.signal(leader, Signal::CONT);
    wait_until("its lead has lapsed", || lapses() > before);
    // If another is elected after all, that one comes to the failpoint too.
    wait_until("the run has published", || {
        others.iter().for_each(|node| site.signal(*node, Signal::CONT));
        site.get(leader, "/versions/2").status == 200
    });
    eprintln!("{:?}", site.await_publication(run).attempts);
    site.assert_exact(2, 2);
}
