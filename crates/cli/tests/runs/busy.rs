//! A node that is busy, or a leader that is replaced, costs a run no work.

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

/// A node that is drained gives its vote to the sixth, and so loses the lead, but stays in the attempt.
#[test]
fn a_new_leader_takes_the_attempt_over_wherever_the_last_has_stopped() {
    for moment in ["checkpoint-before-commit", "checkpoint-after-commit", "before-publication"] {
        let mut site = Site::before_a_night(6);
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
