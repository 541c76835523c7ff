//! A tagged version outlives purges, and loses only what is erased.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::Stdio;

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use super::erase::{assert_ends, erase};
use super::erase_releases::release;
use super::purge::files_with;
use super::{TESSERA, sorted_lines};

const SCHEMA: &str =
    "PREFIX owl: <http://www.w3.org/2002/07/owl#> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>
    :in a owl:TransitiveProperty . :patient rdfs:range :Person . :number a owl:InverseFunctionalProperty .";

/// The rows of one person in a night. The visit of each night is in no other.
fn person(name: &str, night: u32) -> String {
    format!(
        ":{name} :number '{name}-number' ; :says '{name}-says' . :{name}-alias :number '{name}-number' .
         :visit-{name}-{night} :patient :{name} ; :in :ward{night} ; :found [ :it '{name}-found-{night}' ] . :ward{night} :in :clinic ."
    )
}

fn night(cluster: &Cluster, number: u32, people: &[&str]) {
    let people = String::from_iter(people.iter().map(|name| person(name, number)));
    release(
        cluster,
        &format!("night-{number}?graph=x:g"),
        &format!("{SCHEMA} {people} :night :is 'night-{number}-only' ."),
    );
    cluster.tessera(&["run"]);
}

fn exported(cluster: &Cluster, version: &str) -> Vec<String> {
    sorted_lines(&cluster.tessera(&["export", "--version", version]))
}

/// What a cluster concludes from that night alone.
fn expected(number: u32, people: &[&str]) -> Vec<String> {
    let cluster = Cluster::start(TESSERA, 1);
    night(&cluster, number, people);
    exported(&cluster, "1")
}

#[track_caller]
fn assert_on_no_disk(cluster: &Cluster, word: &str) {
    (0..3).for_each(|node| assert_eq!(files_with(&cluster.data(node), word), [] as [PathBuf; 0], "{word}"));
}

#[test]
fn a_tag_answers_without_the_erased_and_says_so() {
    let mut cluster = Cluster::start(TESSERA, 3);
    cluster.tessera(&["admin", "owns", "^<x:patient>"]);
    night(&cluster, 1, &["adaline", "benedict", "cemile"]);
    cluster.tessera(&["tag", "paper"]);
    night(&cluster, 2, &["adaline", "cemile"]);
    night(&cluster, 3, &["cemile"]);
    cluster.tessera(&["tag", "later"]);
    night(&cluster, 4, &["adaline", "cemile"]);
    let ask = |cluster: &Cluster, tag| {
        retried(|| cluster.get(1, &format!("/sparql?version={tag}&query=ASK%7B%7D")))
    };
    let before = ask(&cluster, "paper");
    cluster.copy_disks(&[2]);

    assert_ends(&cluster, &["--grace", "0s", "<x:adaline>"], 0, "The tagged version 1 will be redacted");
    assert_eq!(exported(&cluster, "paper"), expected(1, &["benedict", "cemile"]));
    assert_eq!(exported(&cluster, "later"), expected(3, &["cemile"]));
    ["adaline", "night-2-only"].into_iter().for_each(|word| assert_on_no_disk(&cluster, word));
    let [paper, later] = ["paper", "later"].map(|tag| ask(&cluster, tag));
    assert_eq!(
        [&before, &paper, &later].map(|it| it.headers.contains_key("tessera-redacted")),
        [false, true, false]
    );
    assert!(paper.headers["tessera-version"] == "1" && paper.headers["etag"] != before.headers["etag"]);
    assert_eq!(cluster.tessera(&["tag"]).matches("(redacted)").count(), 1);
    let output = cluster.command(&["query", "--version", "paper", "ASK {}"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("version 1 is redacted"));
    // Her visit of the first night was only in the tag.
    assert_eq!(cluster.put_batch(0, "edit", "<x:visit-adaline-1> <x:says> \"again\" .").status, 400);

    // Only the tag has him, and no batch.
    assert_ends(&cluster, &["--grace", "0s", "<x:benedict>"], 2, "<x:benedict-alias>");
    assert_ends(&cluster, &["--grace", "0s", "--unclear", "erase", "<x:benedict>"], 0, "erased:");
    cluster.start_on_copied_disks(&[2]);
    (0..2).for_each(|node| cluster.start_node(node, &[]));
    cluster.wait_ready();
    ["adaline", "benedict"].into_iter().for_each(|word| assert_on_no_disk(&cluster, word));
    night(&cluster, 5, &["benedict", "cemile"]);
    cluster.tessera(&["admin", "purge", "--keep-tags"]);
    assert_eq!(exported(&cluster, "paper"), expected(1, &["cemile"]));
    assert!(
        cluster
            .tessera(&["explain", "--version", "paper", "<x:visit-cemile-1>", "<x:in>", "<x:clinic>"])
            .contains("x:ward1")
    );
    for (command, why) in
        [(["verify", "--version", "1"], "not kept"), (["diff", "--since", "1"], "no longer kept")]
    {
        let said = cluster.command(&command).output().unwrap();
        assert!(!said.status.success() && String::from_utf8_lossy(&said.stderr).contains(why), "{said:?}");
    }
    cluster.tessera(&["verify"]);

    cluster.tessera(&["tag", "paper", "--delete"]);
    cluster.tessera(&["admin", "purge", "--keep-tags"]);
    assert_on_no_disk(&cluster, "night-1-only");
    cluster.tessera(&["admin", "purge", "--drop-tags"]);
    assert_on_no_disk(&cluster, "night-3-only");
}

#[test]
fn no_purge_leaves_deleted_data_in_a_tag_unless_it_is_told_to() {
    let cluster = Cluster::start(TESSERA, 3);
    night(&cluster, 1, &["adaline", "benedict", "cemile"]);
    cluster.tessera(&["tag", "paper"]);
    cluster.tessera(&["update", "DELETE DATA { GRAPH <x:g> { <x:adaline> <x:says> 'adaline-says' } }"]);
    let refused = cluster.command(&["admin", "purge"]).output().unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains("paper") && said.contains("--keep-tags"), "{said}");
    let purge =
        |options: &str| retried(|| cluster.send(0, "POST", &format!("/admin/purge{options}"), "", ""));
    let unclear = ["", "?keep-tags=false", "?keep-tags=true&drop-tags=true"];
    assert_eq!(unclear.map(|it| purge(it).status), [409, 409, 400]);

    assert_eq!(purge("?keep-tags=true").json()["kept_tags"], serde_json::json!(["paper"]));
    // It does not join a purge that does less than it would.
    assert_eq!(purge("").status, 409);
    let kept = cluster.command(&["admin", "purge", "--keep-tags"]).output().unwrap();
    assert!(
        kept.status.success() && String::from_utf8_lossy(&kept.stderr).contains("taken: paper"),
        "{kept:?}"
    );
    assert_ends(&cluster, &["--grace", "0s", "--unclear", "erase", "<x:benedict>"], 0, "taken: paper");
    assert!(exported(&cluster, "paper").concat().contains("adaline-says"));

    cluster.tessera(&["admin", "purge", "--drop-tags"]);
    assert_on_no_disk(&cluster, "adaline-says");
}

#[test]
fn no_order_of_steps_leaves_the_erased_in_a_tag() {
    let mut cluster = Cluster::start(TESSERA, 3);
    cluster.tessera(&["admin", "owns", "^<x:patient>"]);
    night(&cluster, 1, &["adaline", "cemile"]);
    cluster.tessera(&["tag", "paper"]);
    night(&cluster, 2, &["adaline", "cemile"]);
    let mut interrupted = erase(&cluster, &["<x:adaline>"]);
    assert_eq!(
        interrupted.env("TESSERA_FAILPOINTS", "erase-after-redaction=crash").output().unwrap().status.code(),
        None
    );
    assert_ends(&cluster, &["--no-purge", "<x:adaline>"], 0, "deleted");
    let late = cluster.command(&["tag", "late", "--version", "2"]).output().unwrap();
    assert!(String::from_utf8_lossy(&late.stderr).contains("has since been erased"), "{late:?}");

    cluster.kill(1);
    cluster.start_node(1, &[("TESSERA_FAILPOINTS", "purge-after-segment=crash")]);
    cluster.wait_ready();
    let mut purge = cluster.command(&["admin", "purge", "--keep-tags"]).spawn().unwrap();
    cluster.wait_for_exit(1);
    cluster.start_node(1, &[]);
    assert!(purge.wait().unwrap().success());
    cluster.wait_ready();
    assert_eq!(exported(&cluster, "paper"), expected(1, &["cemile"]));
    assert_on_no_disk(&cluster, "adaline");
}

#[test]
fn an_erasure_goes_on_if_a_tag_is_deleted_meanwhile() {
    let cluster = Cluster::start(TESSERA, 1);
    release(&cluster, "1?graph=x:g", ":ann :says 'canary' . :ben :says 'kept' .");
    cluster.tessera(&["run"]);
    cluster.tessera(&["tag", "paper"]);
    let mut command = cluster.command(&["erase", "--grace", "0s", "<x:ann>"]);
    let mut asking =
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(asking.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|it| it.contains("will be redacted")));
    cluster.tessera(&["tag", "paper", "--delete"]);
    asking.stdin.take().unwrap().write_all(b"yes\nyes\n").unwrap();
    let said = Vec::from_iter(lines).join("\n");
    assert!(asking.wait().unwrap().success() && said.contains("erased: "), "{said}");
    assert_eq!(files_with(&cluster.data(0), "canary"), [] as [PathBuf; 0]);
}

#[test]
fn an_interrupted_erasure_that_drops_tags_leaves_none_for_a_purge_to_keep() {
    let cluster = Cluster::start(TESSERA, 1);
    release(&cluster, "1?graph=x:g", ":ann :says 'canary' . :ben :says 'kept' .");
    cluster.tessera(&["run"]);
    cluster.tessera(&["tag", "paper"]);
    let mut interrupted = erase(&cluster, &["--drop-tags", "<x:ann>"]);
    let output = interrupted.env("TESSERA_FAILPOINTS", "erase-before-purge=crash").output().unwrap();
    assert_eq!(output.status.code(), None);
    cluster.tessera(&["admin", "purge", "--keep-tags"]);
    assert_eq!(files_with(&cluster.data(0), "canary"), [] as [PathBuf; 0]);
}

#[test]
fn a_tag_is_cleaned_without_a_node_whose_disk_is_full() {
    let mut cluster = Cluster::start(TESSERA, 5);
    night(&cluster, 1, &["adaline", "cemile"]);
    cluster.tessera(&["tag", "paper"]);
    let rows = exported(&cluster, "paper");
    let [full, _] = holders_of_a_partition(&cluster);
    cluster.kill(full);
    cluster.start_node(full, &[("TESSERA_DISK_RESERVE", "1000TiB")]);
    cluster.wait_ready();
    let purge = retried(|| cluster.send(0, "POST", "/admin/purge?keep-tags=true", "", ""));
    let state =
        || retried(|| cluster.get(0, &format!("/runs/{}", purge.json()["run"]))).json()["state"].clone();
    wait_until("the purge ends", || state() != "running");
    assert_eq!((state(), exported(&cluster, "paper")), ("published".into(), rows));
}

/// The two of five nodes that alone have the most files. A chunk has three copies, so those are segments.
fn holders_of_a_partition(cluster: &Cluster) -> [usize; 2] {
    let (mut holders, mut counts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, u32>::new());
    for (node, file) in (0..5).flat_map(|node| cluster.files(node).into_iter().map(move |it| (node, it))) {
        holders.entry(file.file_name().unwrap().to_owned()).or_default().push(node);
    }
    let pairs = holders.into_values().filter_map(|it| <[usize; 2]>::try_from(it).ok());
    pairs.for_each(|pair| *counts.entry(pair).or_default() += 1);
    counts.into_iter().max_by_key(|it| it.1).unwrap().0
}

#[test]
fn a_purge_fails_once_the_holders_of_a_tag_are_gone_and_runs_go_on() {
    let mut cluster = Cluster::stopped(TESSERA, 5);
    let settings =
        [("TESSERA_GONE_AFTER", "5s"), ("TESSERA_FAILPOINTS", "purge-after-cleaning=sleep:3600000@1")];
    (0..5).for_each(|node| cluster.start_node(node, &settings));
    cluster.init();
    night(&cluster, 1, &["adaline", "cemile"]);
    cluster.tessera(&["tag", "paper"]);
    let rows = exported(&cluster, "paper");
    let pair = holders_of_a_partition(&cluster);
    let purge = retried(|| cluster.send(0, "POST", "/admin/purge?keep-tags=true", "", ""));
    wait_until("the tag is being cleaned", || {
        (0..5).any(|it| cluster.log(it).contains("failpoint purge-after-cleaning"))
    });
    pair.into_iter().for_each(|node| cluster.kill(node));
    let (other, run) = (cluster.running()[0], format!("/runs/{}", purge.json()["run"]));
    let report = || retried(|| cluster.get(other, &run)).json();
    wait_until("the purge ends", || report()["state"] != "running");
    assert!(report()["error"].as_str().unwrap().contains("no node can read all of their versions: paper"));
    let update = || {
        cluster.send(
            other,
            "POST",
            "/sparql",
            "application/sparql-update",
            "INSERT DATA { <x:a> <x:b> <x:c> }",
        )
    };
    assert_eq!(retried(update).status, 200);

    pair.into_iter().for_each(|node| cluster.start_node(node, &[]));
    cluster.wait_ready();
    assert_eq!(exported(&cluster, "paper"), rows);
    // An erasure waits for a version only while that has a tag.
    cluster.tessera(&["tag", "paper", "--delete"]);
    let search =
        || cluster.send(0, "POST", "/admin/mentions?tagged=1", "application/json", r#"["<x:adaline>"]"#);
    assert_eq!(retried(search).status, 410);
}

#[test]
fn a_link_that_only_a_tag_has_takes_nobody_who_is_live() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["dataset", "create", "all", "--graphs", "x:g"]);
    let people = ":ann :says 'canary' . :ben :says 'bens' .";
    release(&cluster, "wrong?graph=x:g", &format!("{SCHEMA} {people} :ben owl:sameAs :ann ."));
    cluster.tessera(&["run"]);
    cluster.tessera(&["tag", "paper"]);
    release(&cluster, "right?graph=x:g", &format!("{SCHEMA} {people}"));
    assert_ends(&cluster, &["--grace", "0s", "<x:ann>"], 2, "only an earlier version links");
    assert_ends(&cluster, &["--grace", "0s", "--unclear", "keep", "<x:ann>"], 0, "erased:");
    assert!(cluster.tessera(&["export"]).contains("bens"));
    for command in ["export", "verify"] {
        let said = cluster.command(&[command, "--dataset", "all", "--version", "1"]).output().unwrap();
        assert!(
            !said.status.success() && String::from_utf8_lossy(&said.stderr).contains("not kept"),
            "{said:?}"
        );
    }
    assert_eq!(release(&cluster, "next?graph=x:g", ":ben :says 'more' ."), "");
    assert_eq!(files_with(&cluster.data(0), "canary"), [] as [PathBuf; 0]);
}
