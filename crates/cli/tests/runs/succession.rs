//! A node that is told to stop leaves the others nothing to find out.

use tessera_testkit::cluster::Signal;

use crate::Site;

#[test]
fn a_leader_that_is_told_to_stop_hands_over_and_the_run_goes_on() {
    let mut site = Site::before_a_night(4);
    let (leader, run) = (site.leader(), site.start_run(false));
    site.signal(leader, Signal::TERM);
    assert!(site.wait_for_exit(leader).success());
    assert!(site.log(leader).contains("handing over the lead"));
    site.await_publication(run);
    site.assert_exact(2, 2);

    site.start_node(leader, &[]);
    site.wait_ready();
    // Nobody is left to hand over to.
    (0..4).for_each(|node| site.signal(node, Signal::TERM));
    assert!((0..4).all(|node| site.wait_for_exit(node).success()));
    site.start_all();
    site.wait_ready();
    site.assert_exact(2, 2);
}
