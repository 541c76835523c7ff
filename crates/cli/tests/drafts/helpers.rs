//! Idle nodes stage the files of a busy one, and lead in its place.

use std::io::Write;
use std::net::TcpStream;

use tessera_testkit::cluster::{Cluster, Signal, request, retried, wait_until};

use crate::repeats::REPLACE;
use crate::{Site, TESSERA};

/// Each has a structure of two rows, whose labels are the same in every file.
fn entries(numbers: std::ops::Range<usize>, padding: usize) -> String {
    let (first, padding) = (numbers.start, "x".repeat(padding));
    let entry = |it| format!("<x:e{it}> <x:has> _:b{0} .\n_:b{0} <x:mass> \"{it}{padding}\" .\n", it - first);
    numbers.map(entry).collect()
}

impl Site {
    /// What the cluster calls a node.
    pub fn number_of(&self, node: usize) -> u64 {
        let nodes = self.status(node)["nodes"].as_array().unwrap().clone();
        nodes.iter().find(|it| it["address"] == self.address(node)).unwrap()["id"].as_u64().unwrap()
    }

    #[track_caller]
    fn assert_has_entries(&self, count: usize) {
        self.ok("run", "");
        let found = self.ok("query", "SELECT (STR(COUNT(*)) AS ?n) { ?e <x:has> [ <x:mass> ?mass ] }");
        assert_eq!(found.lines().last().unwrap(), format!("\"{count}\""));
        assert_eq!(self.json("GET", "/holdings?graph=x:lab")["triples"], 2 * count);
    }
}

#[test]
fn a_sender_whose_node_is_stuck_ends_with_helpers_even_if_one_of_them_dies() {
    const EACH: usize = 100_000;
    let mut site = Site(Cluster::stopped(TESSERA, 5));
    site.environment.push(("TESSERA_WORKERS".into(), "1".into()));
    // The first release is one piece.
    site.start_node(0, &[("TESSERA_FAILPOINTS", "release-after-piece=sleep:3600000@5")]);
    site.start_node(1, &[("TESSERA_FAILPOINTS", "release-after-piece=crash@2")]);
    site.start_all();
    site.init();
    assert_eq!(site.put_batch(0, "first?replace=true&graph=x:lab", entries(0..1, 0)).status, 201);
    // No buffers can hold such a file.
    let files = (0..3).map(|it| site.file(&format!("{it}.ttl"), &entries(it * EACH..(it + 1) * EACH, 250)));
    let command = format!("{REPLACE} --url {} {}", site.address(0), Vec::from_iter(files).join(" "));
    site.ok(&command, "");
    assert!(site.log(0).contains("failpoint release-after-piece"));
    site.assert_has_entries(3 * EACH);
}

#[test]
fn a_helper_stages_only_a_whole_and_sound_file_and_its_loss_loses_only_that() {
    let mut site = Site::start(4);
    let helper = site.number_of(3);
    let (passed_on, rows) = (format!("a&helper={helper}"), entries(0..5, 0));
    let path = format!("night?replace=true&graph=x:lab&file={passed_on}");
    let bad = site.put_batch(0, &path, format!("{rows}oops\n"));
    assert_eq!((bad.status, &bad.json()["line"]), (400, &11.into()));

    let uploads = || site.get(3, "/uploads").json()["uploads"].as_u64().unwrap();
    let mut cut_short = TcpStream::connect(site.address(0)).unwrap();
    let head = "HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/n-triples\r\ncontent-length: 100000";
    write!(cut_short, "PUT /batches/{path} {head}\r\n\r\n{rows}").unwrap();
    wait_until("the helper has begun", || uploads() == 1);
    drop(cut_short);
    wait_until("the helper has given up", || uploads() == 0);
    assert_eq!(site.save_list(0, "night", "a\n"), 202);

    assert_eq!(site.stage(0, ("night", &passed_on), &rows), 202);
    assert_eq!(site.stage(0, ("night", "b"), &entries(5..9, 0)), 202);
    site.signal(3, Signal::STOP);
    assert_eq!(site.stage(0, ("night", &format!("c&helper={helper}")), &rows), 503);
    site.restart(3, "release-after-piece=crash");
    wait_until("it is up again", || {
        site.status(0)["nodes"].as_array().unwrap().iter().all(|it| it["live"] == true)
    });
    assert_eq!(site.save_list(0, "night", "a\nb\n"), 202);
    assert_eq!(site.stage(0, ("night", &passed_on), &rows), 503);
    assert_eq!(site.stage(0, ("night", "a&helper=1000"), &rows), 503);
    site.restart(3, "");
    assert_eq!((site.stage(0, ("night", "a"), &rows), site.save_list(0, "night", "a\nb\n")), (202, 201));
    site.assert_has_entries(9);
}

#[test]
fn no_node_helps_that_lacks_the_room_or_the_time_or_may_have_a_sender_of_its_own() {
    let mut site = Site::start(3);
    site.restart(0, "release-after-piece=sleep:1000");
    let finds =
        |late: &str| retried(|| site.get(0, &format!("/uploads/helper?{late}"))).json()["helper"].is_u64();
    let finds_for_small_file = || finds("bytes=1000&seconds=1000&since=0&parts=1");
    assert!(!finds_for_small_file(), "it knows nothing of files yet");
    wait_until("a helper is found", || {
        site.stage(0, ("night", "a"), &entries(0..11_000, 0)) == 202 && finds_for_small_file()
    });
    let huge = format!("bytes={0}&seconds={0}&since=0&parts=1", u64::MAX);
    for late in [&huge, "bytes=1000&seconds=1&since=0&parts=1", "bytes=1000&seconds=1000&since=0&parts=2"] {
        assert!(!finds(late), "{late}");
    }
    wait_until("a helper is found again", finds_for_small_file);
}

#[test]
fn a_helper_holds_a_file_to_its_token() {
    let mut site = Site(Cluster::stopped(TESSERA, 3));
    let secret = site.directory().join("secret").display().to_string();
    std::fs::write(&secret, "a secret that is long enough").unwrap();
    site.environment.push(("TESSERA_SECRET_FILE".into(), secret));
    let operator = site.ok("token --role admin --name operator", "");
    site.environment.push(("TESSERA_TOKEN".into(), operator.trim().into()));
    site.start_all();
    site.ok("init --nodes 3", "");
    let [lab, other] =
        ["lab", "other"].map(|it| site.ok(&format!("token --role write --graphs x:{it} --name"), it));
    let put = |token: &str, options: &str, (media_type, body): (&str, &str)| {
        let url = site.url(0, &format!("/batches/night?replace=true&graph=x:lab{options}"));
        let headers = [("authorization", &*format!("Bearer {}", token.trim())), ("content-type", media_type)];
        retried(|| request("PUT", &url, &headers, body.as_bytes())).status
    };
    let status: serde_json::Value = serde_json::from_str(&site.ok("status --json", "")).unwrap();
    let helper =
        status["nodes"].as_array().unwrap().iter().find(|it| it["address"] == site.address(2)).unwrap();
    let (file, rows) =
        (format!("&file=a&helper={}", helper["id"]), ("application/n-triples", &*entries(0..1, 0)));
    assert_eq!([&other, &lab].map(|it| put(it, &file, rows)), [403, 202]);
    site.ok("admin revoke lab", "");
    assert_eq!((put(&lab, &file, rows), put(&operator, "", (crate::staged::LIST, "a\n"))), (401, 202));
}

#[test]
fn the_leader_of_the_voters_leaves_a_large_release_to_another_node() {
    const NODES: usize = 8;
    const EACH: usize = 11_000;
    let site = Site::start(NODES);
    for (night, parts) in [1, NODES].into_iter().enumerate() {
        let path = format!("/batches/night-{night}?replace=true&graph=x:lab");
        let send_list = |node: usize, part: usize, list: &str| {
            let path = format!("{path}&sender={part}/{parts}");
            retried(|| site.send(node, "PUT", &path, crate::staged::LIST, list)).status
        };
        for node in 0..NODES {
            let first = node * EACH + night;
            let rows = entries(first..first + EACH, 0);
            assert_eq!(site.stage(node, (&format!("night-{night}"), &node.to_string()), &rows), 202);
        }
        (1..parts).for_each(|part| assert_eq!(send_list(part, part, &format!("{part}\n")), 202));
        let last = String::from_iter((0..=NODES - parts).map(|it| format!("{it}\n")));
        let leader = site.leader();
        let compared = || site.log(leader).matches("compared a release").count();
        let before = compared();
        assert_eq!([send_list(leader, 0, &last), send_list(leader, 0, &last)], [201, 200]);
        assert!(compared() == before || site.leader() != leader);
        site.assert_has_entries(NODES * EACH);
    }
}
