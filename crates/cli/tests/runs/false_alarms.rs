//! A cluster that is well reports no damage.

use super::*;

#[test]
fn a_file_that_is_replaced_while_its_disk_is_listed_is_not_reported_missing() {
    let mut site = Site::start(1);
    site.restart(|_| {
        vec![("TESSERA_FAILPOINTS", "repair-before-listing=sleep:1000,worker-after-round=sleep:200")]
    });
    // It takes several rounds, and the checkpoint of each replaces the file of the one before.
    let chain = String::from_iter(
        (0..64).map(|n| format!("_:c{n} {} _:c{} . ", oxrdf::vocab::rdfs::SUB_CLASS_OF, n + 1)),
    );
    let looks = || site.log(0).matches("failpoint repair-before-listing").count();
    wait_until("the disk has been listed amid runs", || {
        site.tessera(&["update", &format!("INSERT DATA {{ {chain} }}")]);
        looks() >= 8
    });
    assert!(!site.log(0).contains("copies are missing"));
}
