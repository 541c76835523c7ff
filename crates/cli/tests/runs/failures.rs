//! Failures cost a run some time, and at most three rounds.

use std::fs;
use std::path::PathBuf;

use rustix::process::{Pid, kill_process};
use tessera_api::{Run, RunState};
use tessera_testkit::cluster::{Signal, wait_until};

use crate::Site;

pub const FAILPOINTS: &str = "TESSERA_FAILPOINTS";

/// Waits until some node has taken the action of a failpoint, and returns that node.
pub fn await_failpoint(site: &Site) -> usize {
    let passed = || site.running().into_iter().find(|node| site.log(*node).contains("failpoint "));
    wait_until("a node has come to its failpoint", || passed().is_some());
    passed().unwrap()
}

/// Restarts a node that does not coordinate, with one more setting.
pub fn restart_a_member(site: &mut Site, setting: (&str, &str)) -> usize {
    let member = (site.leader() + 1) % site.running().len();
    site.kill(member);
    site.start_node(member, &[setting]);
    site.wait_ready();
    member
}

/// Kills a node's child, and waits until the node can tell. Its memory goes well before all its threads have ended.
pub fn kill_child(id: u32) {
    kill_process(Pid::from_raw(id as i32).unwrap(), Signal::KILL).unwrap();
    let is_zombie = |status: String| status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    wait_until("it has died", || fs::read_to_string(format!("/proc/{id}/status")).map_or(true, is_zombie));
}

#[track_caller]
pub fn assert_few_rounds_redone(report: &Run) {
    let are_close = |pair: &[tessera_api::Attempt]| pair[0].last_round < pair[1].from_round + 3;
    assert!(report.attempts.len() > 1 && report.attempts.windows(2).all(are_close), "{:?}", report.attempts);
}

#[track_caller]
pub fn assert_an_attempt_ended_by(report: &Run, words: &str) {
    let reasons = Vec::from_iter(report.attempts.iter().filter_map(|attempt| attempt.ended_by.as_ref()));
    assert!(reasons.iter().any(|reason| reason.contains(words)), "{reasons:?}");
}

#[test]
fn a_crash_in_round_30_redoes_at_most_three_rounds() {
    for case in 0..8 {
        let [rebuild, coordinator, returns] = [1, 2, 4].map(|bit| case & bit != 0);
        eprintln!("rebuild: {rebuild}, the coordinator crashes: {coordinator}, it returns: {returns}");
        let mut site = Site::before_a_night(3);
        if coordinator {
            site.restart(|_| vec![(FAILPOINTS, "checkpoint-before-commit=crash@31")]);
        } else {
            restart_a_member(&mut site, (FAILPOINTS, "round-30=crash"));
        }
        let run = site.start_run(rebuild);
        let crashed = await_failpoint(&site);
        site.wait_for_exit(crashed);
        if returns {
            site.start_all();
        }
        let report = site.await_publication(run);
        eprintln!("{} s, {:?}", report.seconds, report.attempts);
        assert_few_rounds_redone(&report);
        if !coordinator && !returns {
            assert_an_attempt_ended_by(&report, &format!("({})", site.address(crashed)));
        }
        assert!(report.attempts.last().unwrap().from_round >= 28, "{:?}", report.attempts);
        assert_eq!((report.version, report.rebuild), (2, rebuild));
        site.assert_exact(2, 2);
    }
}

#[test]
fn a_crash_in_a_checkpoint_or_beside_publication_publishes_once() {
    // (failpoint, whether only the coordinator passes it)
    let cases = [
        ("checkpoint-before-copies=crash@5", false),
        ("checkpoint-after-copies=crash@5", false),
        ("checkpoint-after-commit=crash@30", true),
        ("before-publication=crash", true),
        ("after-publication=crash", true),
    ];
    for (failpoint, coordinator) in cases {
        eprintln!("{failpoint}");
        let mut site = Site::before_a_night(3);
        if coordinator {
            site.restart(|_| vec![(FAILPOINTS, failpoint)]);
        } else {
            restart_a_member(&mut site, (FAILPOINTS, failpoint));
        }
        let run = site.start_run(false);
        let crashed = await_failpoint(&site);
        site.wait_for_exit(crashed);
        // The next coordinator would crash in the same place.
        site.start_all();
        site.restart(|_| vec![]);
        assert!(!site.await_publication(run).rebuild);
        assert_eq!(site.ask("GET", "/versions/latest", &[])["version"], 2);
        site.assert_exact(2, 2);
    }
}

#[test]
fn a_second_crash_during_recovery_is_survived() {
    let mut site = Site::before_a_night(5);
    let failpoints = ["round-20=crash", "attempt-resuming=crash", "", "", ""];
    site.restart(|node| vec![(FAILPOINTS, failpoints[node])]);
    let run = site.start_run(false);
    site.wait_for_exit(0);
    site.wait_for_exit(1);
    // Some partitions had both their copies on these two.
    site.start_node(0, &[]);
    site.assert_exact(site.await_publication(run).version, 2);
}

#[test]
fn a_killed_node_is_not_one_of_the_unexplained_stops_that_fail_a_run() {
    let mut site = Site::before_a_night(3);
    restart_a_member(&mut site, (FAILPOINTS, "round-5=crash"));
    let report = site.run(false);
    let reason = report.attempts[0].ended_by.as_ref().unwrap();
    assert!(!reason.contains("stopped:"), "{reason}");
}

#[test]
fn any_one_of_three_may_be_lost() {
    for lost in 0..3 {
        let mut site = Site::before_a_night(3);
        site.kill(lost);
        site.assert_exact(1, 1);
        assert!(!site.run(false).rebuild);
        site.assert_exact(2, 2);

        // What two nodes published is whole on each of them.
        site.start_all();
        site.wait_ready();
        site.kill((lost + 1) % 3);
        site.assert_exact(2, 2);
    }
}

#[test]
fn a_paused_node_is_left_behind_and_spoils_nothing_when_it_wakes() {
    for coordinator in [false, true] {
        let mut site = Site::before_a_night(3);
        if coordinator {
            site.restart(|_| vec![(FAILPOINTS, "checkpoint-before-commit=stop@41")]);
        } else {
            restart_a_member(&mut site, (FAILPOINTS, "round-40=stop"));
        }
        let run = site.start_run(false);
        let paused = await_failpoint(&site);
        let other = (paused + 1) % 3;
        wait_until("the others have published", || site.get(other, "/versions/2").status == 200);
        site.signal(paused, Signal::CONT);
        let report = site.await_publication(run);
        eprintln!("{} s, {:?}", report.seconds, report.attempts);
        assert_few_rounds_redone(&report);
        site.assert_exact(2, 2);
        assert_eq!(site.save_night(2), 3);
        site.restart(|_| vec![]);
        site.assert_exact(site.run(false).version, 3);
    }
}

#[test]
fn a_full_or_very_slow_disk_is_worked_around() {
    let cases = [
        (("TESSERA_DISK_RESERVE", "1000000GiB"), "the disk is full"),
        ((FAILPOINTS, "file-before-sync=sleep:1500"), "too slow"),
        ((FAILPOINTS, "file-before-sync=sleep:600000"), "it hangs"),
    ];
    for (setting, reason) in cases {
        let mut site = Site::before_a_night(3);
        restart_a_member(&mut site, setting);
        let report = site.run(false);
        eprintln!("{} s, {:?}", report.seconds, report.attempts);
        assert_an_attempt_ended_by(&report, reason);
        site.assert_exact(2, 2);
    }
}

#[test]
fn a_node_whose_reasoning_process_keeps_failing_is_left_out() {
    for failpoint in ["worker-after-round=crash@20", "worker-after-round=stop@20"] {
        let mut site = Site::before_a_night(3);
        restart_a_member(&mut site, (FAILPOINTS, failpoint));
        let report = site.run(false);
        assert_an_attempt_ended_by(&report, "lost its reasoning process");
        assert_few_rounds_redone(&report);
        site.assert_exact(2, 2);
    }
}

#[test]
fn a_run_that_can_get_nowhere_fails_and_publishes_nothing() {
    let mut site = Site::before_a_night(1);
    site.restart(|_| vec![(FAILPOINTS, "worker-after-round=crash")]);
    let run = site.start_run(false);
    wait_until("the run has failed", || site.report(run).state == RunState::Failed);
    assert!(site.report(run).error.is_some_and(|error| error.contains("SIGKILL")));
    site.restart(|_| vec![]);
    assert_eq!(site.run(false).version, 2);
    site.assert_exact(2, 2);
}

#[test]
#[ignore = "takes more than a minute"]
fn a_failed_run_is_started_again_unasked() {
    let mut site = Site::before_a_night(1);
    site.restart(|_| vec![(FAILPOINTS, "worker-after-round=crash")]);
    let run = site.start_run(false);
    wait_until("the run has failed", || site.report(run).state == RunState::Failed);
    site.restart(|_| vec![]);
    wait_until("there is a new version", || site.ask("GET", "/versions/latest", &[])["version"] == 2);
    site.assert_exact(2, 2);
}

#[test]
#[ignore = "takes more than a minute"]
fn an_upload_that_waits_for_the_seal_does_not_end_a_long_round() {
    let mut site = Site::before_a_night(1);
    site.restart(|_| vec![(FAILPOINTS, "before-publication=sleep:70000@1")]);
    let run = site.start_run(false);
    await_failpoint(&site);
    assert_eq!(site.save_night(2), 3);
    assert_eq!(site.await_publication(run).attempts.len(), 1);
}

#[test]
fn corrupt_files_that_a_run_comes_upon_are_replaced() {
    let mut site = Site::before_a_night(3);
    // Without a scrub, it is the run that finds them.
    site.restart(|_| vec![("TESSERA_SCRUB_EVERY", "1h")]);
    for path in site.files(0) {
        let Ok(mut stored) = fs::read(&path) else { continue };
        let blocks = stored.len() / 2;
        stored[..blocks].iter_mut().step_by(50).for_each(|byte| *byte ^= 1);
        fs::write(path, stored).unwrap();
    }
    let report = site.run(false);
    eprintln!("{} s, {:?}", report.seconds, report.attempts);
    assert!(!report.rebuild && report.attempts.len() < 8, "{:?}", report.attempts);
    site.assert_exact(2, 2);
}

#[test]
fn readers_of_a_lost_version_are_refused_at_once_and_do_not_keep_it() {
    let mut site = Site::before_a_night(3);
    (0..3).for_each(|node| site.kill(node));
    (0..3).flat_map(|node| site.segments(node)).for_each(|path| fs::remove_file(path).unwrap());
    site.start_all();
    std::thread::scope(|scope| {
        for node in 0..3 {
            let site = &site;
            scope.spawn(move || {
                wait_until("version 1 is dropped", || site.get(node, "/versions/1/triples").status == 410)
            });
        }
    });
    site.assert_exact(2, 2);
}

#[test]
fn a_closure_whose_segments_are_all_destroyed_is_recomputed_unasked() {
    let mut site = Site::before_a_night(3);
    site.run(false);
    let before = site.export(2);
    (0..3).for_each(|node| site.kill(node));
    (0..3).flat_map(|node| site.segments(node)).for_each(|path| fs::remove_file(path).unwrap());
    site.start_all();
    wait_until("there is a new version", || site.ask("GET", "/versions/latest", &[])["version"] == 3);
    assert!(site.report(3).rebuild);
    assert!(site.assert_exact(3, 2) == before);
}

/// Stops every node just after a night's 31st checkpoint. Returns the run.
fn stop_in_the_middle(site: &mut Site) -> u64 {
    site.restart(|_| vec![(FAILPOINTS, "checkpoint-after-commit=stop@31")]);
    let run = site.start_run(false);
    await_failpoint(site);
    site.running().into_iter().for_each(|node| site.kill(node));
    run
}

/// A node's files that hold several segments.
fn bundles(site: &Site, node: usize) -> Vec<PathBuf> {
    let segments = |stored: Vec<u8>| stored.windows(4).filter(|bytes| bytes == b"TSEG").count();
    let mut files = site.files(node);
    files.retain(|path| fs::read(path).map_or(0, segments) > 1);
    assert!(!files.is_empty(), "the last checkpoint's segments are small");
    files
}

fn tear(path: PathBuf) {
    let stored = fs::read(&path).unwrap();
    fs::write(path, &stored[..stored.len() / 2]).unwrap();
}

#[test]
fn a_power_loss_that_tears_the_unsynced_files_costs_no_checkpoint() {
    let mut site = Site::before_a_night(1);
    let run = stop_in_the_middle(&mut site);
    bundles(&site, 0);
    for folder in ["staging", "incoming"] {
        fs::read_dir(site.data(0).join(folder)).unwrap().for_each(|file| tear(file.unwrap().path()));
    }
    site.start_all();
    let report = site.await_publication(run);
    assert!(!report.rebuild && report.attempts.last().unwrap().from_round >= 28, "{:?}", report.attempts);
    site.assert_exact(2, 2);
}

#[test]
fn torn_bundles_cost_the_checkpoint_only_if_no_copy_is_left() {
    for torn_nodes in [1, 3] {
        let mut site = Site::before_a_night(3);
        let run = stop_in_the_middle(&mut site);
        (0..torn_nodes).flat_map(|node| bundles(&site, node)).for_each(tear);
        site.start_all();
        let report = site.await_publication(run);
        let went_on = !report.rebuild && report.attempts.last().unwrap().from_round >= 28;
        assert_eq!(went_on, torn_nodes == 1, "{:?}", report.attempts);
        site.assert_exact(2, 2);
    }
}

/// The scrub at a node's start finds the others. Here it is the attempt that cannot read its bundle.
#[test]
fn a_bundle_that_is_torn_as_an_attempt_resumes_is_not_left_out() {
    let mut site = Site::before_a_night(1);
    let run = stop_in_the_middle(&mut site);
    site.start_node(0, &[(FAILPOINTS, "attempt-resuming=stop@1"), ("TESSERA_SCRUB_EVERY", "1h")]);
    wait_until("the attempt has begun", || site.log(0).contains("failpoint attempt-resuming"));
    bundles(&site, 0).into_iter().for_each(tear);
    site.signal(0, Signal::CONT);
    assert!(site.await_publication(run).rebuild);
    site.assert_exact(2, 2);
}

/// Each attempt takes up the bundles of the one before. Nodes that crash twice are left out, so partitions move too.
#[test]
fn a_run_that_is_resumed_every_few_rounds_is_exact() {
    let mut site = Site::before_a_night(3);
    site.restart(|_| vec![(FAILPOINTS, "worker-after-round=crash@14")]);
    let report = site.run(false);
    assert!(!report.rebuild && report.attempts.len() > 4, "{:?}", report.attempts);
    assert_few_rounds_redone(&report);
    site.assert_exact(2, 2);
}

#[test]
fn a_resumed_rebuild_still_yields_the_cores() {
    let mut site = Site::before_a_night(1);
    site.restart(|_| vec![(FAILPOINTS, "checkpoint-after-commit=crash@3")]);
    site.start_run(true);
    site.wait_for_exit(0);
    site.start_node(0, &[(FAILPOINTS, "worker-after-round=sleep:60000")]);
    wait_until("the workers are back", || site.log(0).contains("failpoint worker-after-round"));
    let children = site.family(0).split_off(1);
    assert!(children.iter().any(|it| it.niceness.iter().any(|nice| *nice > it.niceness[0])), "{children:?}");
}

/// Five nodes make two rows of two with one left over, and four a square.
#[test]
fn an_incremental_run_goes_through_rows_and_columns_and_survives_a_crash_there() {
    let mut site = Site::before_a_night(5);
    site.cluster.environment.push(("TESSERA_GRID_FROM".into(), "4".into()));
    site.restart(|_| Vec::new());
    restart_a_member(&mut site, (FAILPOINTS, "round-30=crash"));
    let run = site.start_run(false);
    assert_few_rounds_redone(&site.await_publication(run));
    site.assert_exact(2, 2);
}
