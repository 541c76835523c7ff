//! What release 0.6 has left behind opens whole, and keeps its meaning. `data-0.4/make.py` tells the story. `killed` has its killed nodes.

use tessera_testkit::cluster::Cluster;

use crate::TESSERA;
use crate::third_release::{answers, assert_answers, last_closure, old, start, unpacked_from};

/// The corrections and the erasure outlast the draft's night, and the one after it.
fn assert_goes_on(cluster: &Cluster, source: &Cluster) {
    cluster.tessera(&["run"]);
    assert_answers(cluster, last_closure(source));
    cluster.tessera(&["draft", "publish", "open"]);
    let path = "/versions/latest/triples";
    assert_answers(cluster, [(path.to_owned(), answers(source)[&format!("{path}?draft=open")].clone())]);

    cluster.tessera(&["ingest", "--replace", "--graph", "x:bank", &old(source, "bank-5.ttl")]);
    cluster.tessera(&["ingest", "--replace", "--source", "wards", &old(source, "wards-5.trig")]);
    for step in [&["run"][..], &["admin", "purge", "--drop-tags"], &["run", "--rebuild"]] {
        cluster.tessera(step);
        let export = cluster.tessera(&["export"]);
        let count = |text: &str| export.matches(text).count();
        let gone = ["/ann>", "annton", "/test4>", "/test6>", "beaton", "cemton", "/bed9>", "/bed4>"];
        assert_eq!(gone.map(count), [0; 8], "{export}");
        assert_eq!(
            ["\"moved\"", "/town>", "/age>", "/test5>", "/bed12>"].map(count),
            [2, 2, 2, 2, 1],
            "{export}"
        );
    }
    cluster.tessera(&["verify"]);
}

#[test]
fn its_directory_opens() {
    let mut source = unpacked_from("0.6", "nightly", 1);
    start(&mut source);
    assert_answers(&source, answers(&source));
    assert_goes_on(&source, &source);
}

#[test]
fn its_backup_and_its_archive_are_restored() {
    let source = unpacked_from("0.6", "nightly", 1);
    for place in ["backup", "archive"] {
        let new = Cluster::start(TESSERA, 1);
        new.tessera(&["restore", &old(&source, place), "--last-seen", "20"]);
        assert_goes_on(&new, &source);
    }
}

#[test]
fn a_record_that_its_release_has_shown_stays_blocked_until_that_is_lifted() {
    let mut cluster = unpacked_from("0.6", "nightly", 1);
    start(&mut cluster);
    let record = "<http://example.org/test4>";
    let edit = || cluster.put_batch(0, "edit", format!("{record} <x:says> \"more\" .")).status;
    let empty = cluster.directory().join("empty.nt").display().to_string();
    std::fs::write(&empty, "<x:a> <x:b> <x:c> .\n").unwrap();
    cluster.tessera(&["ingest", "--replace", "--force", "--graph", "x:bank", &empty]);
    assert_eq!(edit(), 400);
    cluster.tessera(&["admin", "block", "--undo", record]);
    assert_eq!(edit(), 201);
}
