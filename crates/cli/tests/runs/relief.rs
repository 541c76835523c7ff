//! Work leaves a node that is short of CPU or told to stop, and comes back, at little cost.

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tessera_testkit::cluster::{Signal, retried, wait_until};

use crate::Site;
use crate::failures::{
    FAILPOINTS, assert_an_attempt_ended_by, assert_few_rounds_redone, await_failpoint, restart_a_member,
};

impl Site {
    /// The sum of a metric over all nodes.
    fn count(&self, metric: &str) -> u64 {
        let of_node = |node| {
            let text = self.get(node, "/metrics").text;
            text.lines().find_map(|line| line.strip_prefix(metric)?.trim().parse::<u64>().ok()).unwrap()
        };
        self.running().into_iter().map(of_node).sum()
    }

    fn speed_percent(&self, node: usize) -> u64 {
        let status = self.status(node);
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        nodes.find(|it| it["address"] == self.address(node)).unwrap()["speed_percent"].as_u64().unwrap()
    }
}

#[test]
fn a_node_that_loses_cores_in_a_run_is_relieved_without_copying_and_then_used_again() {
    let mut site = Site::before_a_night(4);
    let short = restart_a_member(&mut site, (FAILPOINTS, "worker-after-round=sleep:500"));
    let (all, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set((0..CpuSet::MAX_CPU).find(|core| all.is_set(*core)).unwrap());
    let process = Pid::from_raw(site.family(short)[0].id as i32);
    let (fetched, run) = (site.count("tessera_copies_fetched_total"), site.start_run(false));
    await_failpoint(&site);
    sched_setaffinity(process, &one).unwrap();

    let report = site.await_publication(run);
    assert_an_attempt_ended_by(&report, &format!("({}) is short of CPU", site.address(short)));
    assert_few_rounds_redone(&report);
    assert_eq!((report.attempts.len(), report.load.len()), (2, 3), "{:?}", report.attempts);
    assert_eq!(site.count("tessera_copies_fetched_total"), fetched);
    site.assert_exact(2, 2);

    // Others answer its look-ups, and it still explains what is wrong with a query.
    let ask = |node, query| retried(|| site.send(node, "POST", "/sparql", "application/sparql-query", query));
    for query in ["SELECT * { ?s a ?c } LIMIT 3", "SELECT * { ?s ?p ?o }", "SELECT {"] {
        let [passed_on, usual] = [short, (short + 1) % 4].map(|node| ask(node, query));
        assert!((passed_on.status, passed_on.text) == (usual.status, usual.text), "{query}");
    }

    let relieved = site.speed_percent(short);
    sched_setaffinity(process, &all).unwrap();
    wait_until("it has recovered", || site.speed_percent(short) > relieved);
    assert_eq!(site.run_on_an_empty_batch().load.len(), 4);
    assert_eq!(site.count("tessera_copies_fetched_total"), fetched);
}

#[test]
fn a_node_that_is_told_to_stop_first_saves_the_round_under_way() {
    let mut site = Site::before_a_night(3);
    // The first of its two workers to end round 10.
    let leaving = restart_a_member(&mut site, (FAILPOINTS, "worker-after-round=sleep:1500@21"));
    let run = site.start_run(false);
    wait_until("all earlier rounds are saved", || site.report(run).rounds.len() >= 10);
    site.signal(leaving, Signal::TERM);
    assert!(site.wait_for_exit(leaving).success());
    let report = site.await_publication(run);
    assert!(report.attempts[1..].iter().all(|it| it.from_round > 10), "{:?}", report.attempts);
    site.assert_exact(2, 2);
}
