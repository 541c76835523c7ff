//! File systems that freeze or become read-only under a running node.

use tessera_testkit::cluster::SmallDisk;

use super::*;

impl Site {
    /// Four nodes at version 1, each on a file system of its own.
    fn on_own_disks(failpoints: &str) -> Option<(Self, Vec<SmallDisk>)> {
        let mut cluster = Cluster::stopped(TESSERA, 4);
        let disks = Option::from_iter((0..4).map(|node| SmallDisk::mount_ext4(&cluster.data(node), "256m")))?;
        cluster.environment.push(("TESSERA_FAILPOINTS".into(), failpoints.into()));
        cluster.start_all();
        cluster.init();
        let site = Self::of(cluster);
        site.save_through(0, "before");
        site.run(false);
        Some((site, disks))
    }

    fn save_through(&self, node: usize, batch: &str) {
        let triple = format!("<x:{batch}> <x:p> <x:o> .\n");
        fs::write(self.copy_of(batch), &triple).unwrap();
        assert!(retried(|| self.put_batch(node, batch, &triple)).status < 300);
    }

    /// Waits until `node` says what is wrong with its disk, and the others call it down and have another leader.
    fn await_report(&self, node: usize, fault: &str) {
        wait_until("the node says what is wrong", || self.get(node, "/readyz").text.contains(fault));
        wait_until("the others do without it", || {
            let status = &self.status((node + 1) % 4)["nodes"][node];
            status["live"] == false && status["leader"] == false
        });
    }
}

#[test]
fn a_purge_goes_on_without_a_leader_whose_file_system_is_frozen() {
    let Some((site, disks)) = Site::on_own_disks("purge-before-publication=sleep:2000@1") else { return };
    let purge = site.ask("POST", "/admin/purge", &[])["run"].as_u64().unwrap();
    let about_to_publish = || (0..4).find(|node| site.log(*node).contains("failpoint"));
    wait_until("the purge is about to publish", || about_to_publish().is_some());
    let leader = about_to_publish().unwrap();
    let (frozen, other) = (disks[leader].freeze(), (leader + 1) % 4);

    wait_until("the purge has its version", || site.status(other)["version"] == 2);
    assert_eq!(
        site.status(other)["nodes"][leader]["live"],
        true,
        "that did not wait for the hang to be noticed"
    );
    site.save_through(other, "during");
    assert_eq!(retried(|| site.get(other, "/sparql?query=ASK%7B?s%20?p%20?o%7D")).json()["boolean"], true);

    site.await_report(leader, "its disk, which hangs");
    wait_until("the purge is done", || {
        site.get(other, &format!("/runs/{purge}")).text.contains("\"published\"")
    });
    drop(frozen);
    site.wait_ready();
    site.assert_exact(site.run(false).version, 2);
}

#[test]
fn a_read_only_file_system_is_reported_and_done_without() {
    for after_the_leader in [0, 1] {
        let Some((site, disks)) = Site::on_own_disks("") else { return };
        let node = (site.leader() + after_the_leader) % 4;
        disks[node].make_read_only();
        site.await_report(node, "Read-only file system");
        site.save_through((node + 1) % 4, "after");
        site.tessera(&["admin", "purge"]);
        site.assert_exact(2, 2);
    }
}
