//! Restored drafts beside absent nodes and later edits.

use crate::Site;
use crate::restores::TAKE_BACK;

#[test]
fn a_node_that_has_missed_the_end_of_a_restore_takes_no_draft_for_ended() {
    let (old, mut new) = (Site::start(1), Site::start(3));
    (0..20).for_each(|number| old.add_gene("--draft night --no-wait", &format!("part-{number}")));
    old.ok("backup", &old.path("backup"));
    let mut restore = new.command(&["restore", &old.path("backup"), "--last-seen", "20"]);
    assert!(
        !restore.env("TESSERA_FAILPOINTS", "restore-after-batch=crash").output().unwrap().status.success()
    );
    new.ok("admin copies --batch 2", "");
    new.kill(2);
    new.ok(TAKE_BACK, &old.path("backup"));
    new.start_all();
    new.wait_ready();
    assert_eq!(new.draft_names(), ["night"]);
}

#[test]
fn an_update_has_not_read_the_version_that_has_the_number_of_a_lost_one() {
    let lost = |site: &Site| {
        site.update("", "INSERT DATA { :other :is :lost }");
        site.update("--draft tidy", "CLEAR GRAPH :g");
    };
    let (site, place) =
        Site::forked(|site| site.add_gene("", "first"), lost, |site| site.add_gene("", "edit"));
    site.ok(TAKE_BACK, &place);
    assert!(site.fails("draft publish tidy", "").contains("has not seen"));
}

#[test]
fn a_backup_refills_the_batch_of_a_draft() {
    let mut site = Site::start(1);
    site.update("--id lab --draft night", "INSERT DATA { :lab :is 'only-in-the-chunk' }");
    site.ok("backup", &site.path("backup"));
    site.lose_batch("lab", "only-in-the-chunk");
    let advice = site.status(0)["lost_batches"]["ways_out"].to_string();
    assert!(advice.contains("lab, add `--draft night`"));
    site.ok("restore", &site.path("backup"));
    assert!(site.status(0)["lost_batches"].is_null());
}

#[test]
fn a_setting_of_the_new_cluster_stays_even_if_the_backups_is_later() {
    let (old, new) = (Site::start(1), Site::start(1));
    new.ok("admin keep-versions 50", "");
    old.ok("admin keep-versions 4", "");
    old.ok("backup", &old.path("backup"));
    new.ok(TAKE_BACK, &old.path("backup"));
    assert_eq!(new.status(0)["versions_kept"], 50);
}
