//! What release 0.5 has left behind opens whole, and its erasures hold. `data-0.4/make.py` tells the story. `killed` has its killed nodes.

use std::fs;

use tessera_testkit::cluster::{Cluster, wait_until};

use crate::fourth_release::assert_publishes_the_draft;
use crate::third_release::{answers, assert_answers, last_closure, old, start, unpacked_from};
use crate::{TESSERA, files, get, refused};

/// Has `check` look at the story's cluster after each way of upgrading it. It also gets the cluster that has the story's files.
fn after_each_upgrade(check: impl Fn(&Cluster, &Cluster)) {
    let mut source = unpacked_from("0.5", "erased", 1);
    let data = source.data(0).display().to_string();
    source.tessera(&["salvage", &data, "--accept-old-disks", "--to", &old(&source, "salvaged")]);
    for place in ["backup", "archive", "salvaged"] {
        let new = Cluster::start(TESSERA, 1);
        new.tessera(&["restore", &old(&source, place), "--last-seen", "20"]);
        check(&new, &source);
    }
    start(&mut source);
    assert_answers(&source, answers(&source));
    check(&source, &source);
}

#[test]
fn its_last_replacements_are_heads_and_their_later_edits_stay() {
    after_each_upgrade(|cluster, source| {
        let bank = ["ingest", "--replace", "--graph", "x:bank", &old(source, "bank.ttl")];
        assert!(cluster.tessera(&bank).contains("already saved"));
        refused(cluster, &["ingest", "--graph", "x:bank", "--id", "plain", bank[4]], 2, "nothing was saved");
        cluster.tessera(&["run"]);
        assert_answers(cluster, last_closure(source));
        let sources = get(cluster, "/sources").to_string();
        assert!(sources.contains("release-2") && sources.contains("bank.ttl"), "{sources}");
        let said = cluster.command(&["sources"]).output().unwrap().stderr;
        let said = String::from_utf8(said).unwrap();
        assert!(
            said.lines().count() == 1 && said.contains("<x:bank> after its release: addition, late."),
            "{said}"
        );
        assert_publishes_the_draft(cluster, source);
    });
}

#[test]
fn its_block_holds_and_its_other_erasures_do_once_they_are_repeated() {
    after_each_upgrade(|cluster, source| {
        let [ann, bea, cem] = ["ann", "bea", "cem"].map(|it| format!("<http://example.org/{it}>"));
        wait_until("the status tells", || cluster.status(0)["erasures_to_repeat"] == 3);
        assert_eq!(cluster.put_batch(0, "back", format!("{bea} <x:p> <x:o> .")).status, 400);
        refused(cluster, &["withdraw", "correction"], 2, "erased since");

        cluster.tessera(&["admin", "owns", "^<http://example.org/of>"]);
        // Only one of the two is still in a batch.
        refused(cluster, &["erase", "--yes", "--drop-tags", &ann, &cem], 2, "has been purged");
        let next = cluster.directory().join("next.ttl").display().to_string();
        fs::write(&next, fs::read_to_string(old(source, "bank.ttl")).unwrap() + " :eve :age 6 .").unwrap();
        cluster.tessera(&["ingest", "--replace", "--graph", "x:bank", &next]);
        cluster.tessera(&["admin", "purge"]);
        let export = cluster.tessera(&["export"]);
        assert!(
            export.contains("/eve>") && ![&ann, &bea, &cem].iter().any(|it| export.contains(*it)),
            "{export}"
        );
        let mut all = files(cluster.data(0).join("files")).into_iter().flat_map(fs::read);
        assert!(!all.any(|bytes| bytes.windows(6).any(|word| word == b"orphan")));
    });
}

#[test]
fn a_value_that_it_has_purged_from_a_release_comes_back_as_a_conflict() {
    let mut cluster = unpacked_from("0.5", "corrected", 1);
    start(&mut cluster);
    let early = cluster.send(0, "GET", "/corrections", "", "");
    assert!(early.status == 503 || early.text.contains("applies"), "{early:?}");
    cluster.tessera(&["run"]);
    assert_eq!(get(&cluster, "/corrections")["corrections"][0]["state"], "applies");
    let next = cluster.directory().join("next.ttl").display().to_string();
    fs::write(&next, fs::read_to_string(old(&cluster, "bank.ttl")).unwrap() + " :eve :age 6 .").unwrap();
    cluster.tessera(&["ingest", "--replace", "--graph", "x:bank", "--draft", "night", &next]);
    let said = cluster.command(&["draft", "publish", "night"]).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("conflict"), "{}", String::from_utf8_lossy(&said));
    cluster.tessera(&[
        "update",
        "DELETE DATA { GRAPH <x:bank> { <http://example.org/bea> <http://example.org/age> 2 } }",
    ]);
    cluster.tessera(&["draft", "publish", "night"]);
    let ages =
        cluster.tessera(&["query", "SELECT ?age { <http://example.org/bea> <http://example.org/age> ?age }"]);
    assert!(ages.lines().count() == 2 && ages.contains("20"), "{ages}");
}
