//! A node that is busy, or a leader that is replaced, costs a run no work.

use crate::Site;
use crate::failures::FAILPOINTS;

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
