//! Directories on which release 0.4, 0.5 or 0.6 was killed. Only that release can replay their logs. `data-0.4/make.py` tells the story.

use std::fs;
use std::process::Command;

use tessera_testkit::cluster::Cluster;

use crate::TESSERA;
use crate::fourth_release::assert_publishes_the_draft;
use crate::third_release::{answers, assert_answers, last_closure, old, put, start, unpacked_from};

const RELEASES: [&str; 3] = ["0.4", "0.5", "0.6"];

fn assert_has_all(cluster: &Cluster) {
    assert_answers(cluster, answers(cluster).into_iter().filter(|(path, _)| path != "/admin/backup"));
}

#[test]
fn a_node_refuses_one_unchanged_and_nothing_is_missing_once_its_release_has_been_started_and_stopped() {
    for release in RELEASES {
        let mut cluster = unpacked_from(release, "crashed", 3);
        put(&cluster, "killed-0", 0);
        cluster.start_node(0, &[]);
        assert!(!cluster.wait_for_exit(0).success());
        let said = cluster.log(0);
        assert!(
            said.contains(&format!("release {release} was killed here")) && said.contains("SIGTERM"),
            "{said}"
        );
        let mut compare = Command::new("diff");
        assert!(
            compare.args(["-r", &old(&cluster, "killed-0")]).arg(cluster.data(0)).status().unwrap().success()
        );

        put(&cluster, "node-0", 0);
        start(&mut cluster);
        assert_has_all(&cluster);
        assert_publishes_the_draft(&cluster, &cluster);
    }
}

#[test]
fn one_from_long_ago_then_catches_up() {
    for release in RELEASES {
        let mut cluster = unpacked_from(release, "crashed", 3);
        for comes_back_later in [false, true] {
            if comes_back_later {
                cluster.kill(2);
            }
            put(&cluster, "long-ago", 2);
            start(&mut cluster);
            assert_has_all(&cluster);
            assert_eq!(
                fs::read_to_string(cluster.data(2).join("FORMAT")).unwrap(),
                "tessera data format 17\n"
            );
        }
    }
}

#[test]
fn without_that_release_they_are_salvaged() {
    for release in RELEASES {
        let (source, new) = (unpacked_from(release, "crashed", 3), Cluster::start(TESSERA, 1));
        let [place, one, other] = ["salvaged", "killed-0", "killed-1"].map(|name| old(&source, name));
        new.tessera(&["salvage", &one, &other, "--accept-old-disks", "--to", &place]);
        new.tessera(&["restore", &place, "--last-seen", "20"]);
        assert_answers(&new, answers(&source).into_iter().filter(|(path, _)| path.starts_with("/batches/")));
        assert_answers(&new, last_closure(&source));
        assert_publishes_the_draft(&new, &source);
    }
}
