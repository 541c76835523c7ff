//! A backup ends although the cluster keeps dropping chunks while it copies.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tessera_testkit::cluster::{retried, wait_until};

use crate::archive::archiving;
use crate::{FACTS, save};

#[test]
fn the_archive_catches_up_although_no_draft_lasts_as_long_as_a_backup() {
    let (mut cluster, _) = archiving(1);
    cluster.kill(0);
    cluster.start_node(0, &[("TESSERA_FAILPOINTS", "archive-before-chunk=sleep:2000")]);
    cluster.wait_ready();
    let (is_done, cluster) = (&AtomicBool::new(false), &cluster);
    let preview = move |number: usize| {
        save(cluster, &format!("preview-{number}?draft=d{number}"), FACTS);
        save(cluster, &format!("edit-{number}"), format!("<x:a> <x:b> <x:{number}> .\n"));
        retried(|| cluster.send(0, "DELETE", &format!("/drafts/d{}", number - 1), "text/plain", ""));
    };
    preview(1);
    std::thread::scope(|scope| {
        // A failed wait must end the thread too.
        scope.spawn(move || (2..2000).take_while(|_| !is_done.load(Relaxed)).for_each(preview));
        cluster.tessera(&["run"]);
        wait_until("the archive has that version", || {
            cluster.status(0)["archive"]["version"].as_u64() >= Some(1)
        });
        is_done.store(true, Relaxed);
    });
}
