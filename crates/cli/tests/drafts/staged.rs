//! Which staged files count for a release, and what room they and their comparisons take.

use std::fs;

use tessera_testkit::cluster::{Cluster, SmallDisk, retried, wait_until};

use crate::repeats::REPLACE;
use crate::{Site, TESSERA};

pub const LIST: &str = "application/vnd.tessera.files";

impl Site {
    pub fn stage(&self, node: usize, (release, file): (&str, &str), rows: &str) -> u16 {
        self.put_batch(node, &format!("{release}?replace=true&graph=x:lab&file={file}"), rows).status
    }

    pub fn save_list(&self, node: usize, release: &str, files: &str) -> u16 {
        retried(|| {
            self.send(node, "PUT", &format!("/batches/{release}?replace=true&graph=x:lab"), LIST, files)
        })
        .status
    }

    /// The command for one of two parts.
    fn part_of_two(&self, number: usize, turtle: &str) -> String {
        format!("{REPLACE} --release night --part {number}/2 {}", self.file(&format!("{number}.ttl"), turtle))
    }
}

#[test]
fn a_file_that_is_staged_again_has_its_last_content_whichever_nodes_got_it() {
    let site = Site::start(3);
    for (first, second) in [(0, 1), (1, 0)] {
        let release = format!("night-{first}");
        for (node, value) in [(first, "wrong".to_owned()), (second, format!("right{first}"))] {
            assert_eq!(site.stage(node, (&release, "a"), &format!("<x:s> <x:mass> <x:{value}> .\n")), 202);
        }
        assert_eq!(site.save_list(2, &release, "a\n"), 201);
        site.ok("run", "");
        assert_eq!(site.select("", ":s :mass ?x"), format!("right{first}"));
    }
}

#[test]
fn a_draft_is_not_published_while_its_release_waits_for_a_part() {
    let site = Site::start(1);
    let parts = [":ann :is :here .", ":bob :is :here ."];
    let send = |number: usize| site.ok(&site.part_of_two(number, parts[number]), "--draft=night");
    let edit = |name: &str| site.update("--draft night", &format!("INSERT DATA {{ :{name} :is :here }}"));
    edit("cem");
    send(0);
    assert!(site.fails("draft publish night", "").contains("night is not saved yet. Send these parts: 1"));
    // The next draft of that name does not wait for it.
    site.ok("draft discard night", "");
    edit("dan");
    site.ok("draft publish night", "");

    edit("eve");
    send(1);
    site.fails("draft publish night", "");
    send(0);
    site.ok("draft publish night", "");
    assert_eq!(site.select("", "?x :is :here"), "ann bob dan eve");
}

#[test]
fn the_senders_that_repeat_a_release_share_the_reading_of_its_chunks() {
    let mut site = Site::start(1);
    site.restart(0, "copies-before-reading=sleep:0");
    let send_all = || {
        for part in 0..8 {
            let file = site.file(&format!("{part}.ttl"), &format!(":p{part} :is :here ."));
            site.ok(&format!("{REPLACE} --release night --part {part}/8"), &file);
        }
        site.log(0).matches("failpoint copies-before-reading").count()
    };
    let (first, repeated) = (send_all(), send_all());
    assert!((1..8).contains(&(repeated - first)), "{first} and {repeated}");
}

#[test]
fn the_files_of_a_revoked_token_are_not_saved() {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    let secret = site.directory().join("secret").display().to_string();
    fs::write(&secret, "a secret that is long enough").unwrap();
    site.environment.push(("TESSERA_SECRET_FILE".into(), secret));
    let operator = site.ok("token --role admin --name operator", "");
    site.environment.push(("TESSERA_TOKEN".into(), operator.trim().into()));
    site.start_all();
    site.ok("init --nodes 1", "");
    let [leaked, honest] =
        ["leaked", "honest"].map(|it| format!("--token={}", site.ok("token --role write --name", it).trim()));
    site.ok(&site.part_of_two(0, ":ann :dose :forged ."), &leaked);
    site.ok("admin revoke leaked", "");
    assert!(site.fails(&site.part_of_two(1, ":bob :dose :low ."), &honest).contains("that answers: 0."));
    assert!(site.ok(&site.part_of_two(0, ":ann :dose :high ."), &honest).contains("saved as batch night"));
    site.ok("run", "");
    assert_eq!(site.select("", "[] :dose ?x"), "high low");
}

#[test]
fn releases_that_were_never_saved_make_way_for_the_next() {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    let Some(_disk) = SmallDisk::mount(&site.data(0), "32m") else { return };
    site.start_node(0, &[("TESSERA_DISK_RESERVE", "2MiB")]);
    site.init();
    let noise = || String::from_iter(std::iter::repeat_with(fastrand::alphanumeric).take(1000));
    let rows = String::from_iter((0..6000).map(|it| format!("<x:{it}> <x:is> \"{}\" .\n", noise())));
    for number in 0..12 {
        assert_eq!(site.stage(0, (&format!("try-{number}"), "a"), &rows), 202, "try {number}");
    }
    assert_eq!((site.save_list(0, "try-0", "a\n"), site.save_list(0, "try-11", "a\n")), (202, 201));
}

#[test]
fn a_node_compares_only_as_many_releases_at_once_as_its_memory_holds() {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    // Each takes half of the memory for uploads.
    site.start_node(
        0,
        &[("TESSERA_MEMORY", "256MiB"), ("TESSERA_FAILPOINTS", "upload-before-save=sleep:1000")],
    );
    site.init();
    let rows =
        String::from_iter((0..350_000).map(|it| format!("<x:{}> <x:p> <x:{}> .\n", it / 600, it % 600)));
    let path = |source: usize| format!("/batches/{source}?replace=true&graph=x:{source}");
    for source in 0..4 {
        assert_eq!(
            site.send(0, "PUT", &(path(source) + "&file=a"), "application/n-triples", &rows).status,
            202
        );
    }
    std::thread::scope(|scope| {
        for source in 0..4 {
            let (site, path) = (&site, path(source));
            scope.spawn(move || assert_eq!(retried(|| site.send(0, "PUT", &path, LIST, "a\n")).status, 201));
        }
        wait_until("a third is opened", || site.log(0).matches("step=\"open\"").count() >= 3);
        assert!((0..4).any(|source| site.get(0, &format!("/batches/{source}")).status == 200));
    });
}
