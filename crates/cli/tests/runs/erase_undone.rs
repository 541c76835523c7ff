//! Nothing that was sent before an erasure brings the person back while the purge is still to come.

use std::io::{BufRead, BufReader, Read, Write};
use std::process::Stdio;

use tessera_testkit::cluster::{Cluster, retried, wait_until};

use super::TESSERA;
use super::erase::{assert_ends, save};

fn update(cluster: &Cluster, id: &str, options: &[&str], text: &str) {
    cluster.tessera(&[&["update", "--id", id], options, &[text]].concat());
}

fn withdraw(cluster: &Cluster, target: &str) -> u16 {
    let answer = retried(|| cluster.send(0, "DELETE", &format!("/batches/{target}"), "", ""));
    assert!(answer.status != 409 || answer.text.contains("could bring back"), "{target}: {answer:?}");
    answer.status
}

#[test]
fn no_earlier_removal_is_withdrawn_between_an_erasure_and_its_purge() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_VOLUME_RECORDS", "3")]);
    cluster.init();
    for graph in ["edited", "replaced", "dropped", "stays"] {
        save(&cluster, &format!("in-{graph}?graph=x:{graph}"), &format!("<x:ada> <x:in> <x:{graph}> ."));
    }
    // No block tells what earlier batches had of a blank node.
    save(&cluster, "address", "<x:ada> <x:lives> [ <x:at> 1 ] .");
    save(&cluster, "addition", "<x:ben> <x:p> 1 .");
    update(&cluster, "edit", &[], "DELETE DATA { <x:ada> <x:in> <x:edited> }");
    save(&cluster, "release?graph=x:replaced&replace=true", "<x:ben> <x:p> 2 .");
    update(&cluster, "drop", &[], "DROP GRAPH <x:dropped>");
    save(&cluster, "drafted?graph=x:new&draft=night", "<x:ada> <x:in> <x:new> .");
    save(&cluster, "redrafted?graph=x:new&draft=night&replace=true", "<x:ben> <x:p> 3 .");
    assert_ends(&cluster, &["--no-purge", "--unclear", "erase", "<x:ada>"], 0, "deleted");

    assert_eq!(withdraw(&cluster, "redrafted?draft=night"), 409);
    cluster.tessera(&["draft", "publish", "night"]);
    let check_refusals = || {
        for id in ["edit", "release", "drop", "redrafted"] {
            assert_eq!([id, &format!("{id}?draft=back")].map(|it| withdraw(&cluster, it)), [409; 2], "{id}");
        }
    };
    check_refusals();
    let mut later = 0..;
    wait_until("the erasure's record is sealed", || {
        save(&cluster, &format!("later-{}", later.next().unwrap()), "<x:ben> <x:p> 4 .");
        cluster.tessera(&["run"]);
        let metrics = cluster.get(0, "/metrics").text;
        let sealed = metrics.lines().find_map(|it| it.strip_prefix("tessera_sealed_batches "));
        sealed.unwrap().parse::<f64>().unwrap() > 12.0
    });
    check_refusals();

    update(&cluster, "later-edit", &[], "DELETE DATA { <x:ben> <x:p> 4 }");
    assert_eq!(["later-edit", "addition"].map(|id| withdraw(&cluster, id)), [202; 2]);
    cluster.tessera(&["admin", "purge"]);
    assert!(!cluster.tessera(&["export"]).contains("ada"));
}

#[test]
fn two_drafts_do_not_bring_back_together_what_an_erasure_found_in_neither() {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "first", "<x:ada> <x:p> 1 .");
    for id in ["second", "third"] {
        update(&cluster, id, &[], "DELETE DATA { <x:ada> <x:p> 1 }");
    }
    cluster.tessera(&["run"]);
    assert_eq!(["second?draft=one", "third?draft=other"].map(|it| withdraw(&cluster, it)), [202; 2]);
    assert_ends(&cluster, &["--no-purge", "<x:ada>"], 0, "deleted");
    cluster.tessera(&["draft", "publish", "one"]);
    let answer = retried(|| cluster.send(0, "POST", "/drafts/other/publish?force=true", "", ""));
    assert!(answer.status == 409 && answer.text.contains("which is blocked"), "{answer:?}");
    cluster.tessera(&["admin", "block", "--undo", "<x:ada>"]);
    cluster.tessera(&["draft", "publish", "other"]);
}

#[test]
fn a_block_does_not_guard_the_blank_nodes_of_an_erased_person() {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "donors", "<x:ada> <x:address> [ <x:street> 'Old' ] .");
    let text =
        "DELETE { ?it <x:street> 'Old' } INSERT { ?it <x:street> 'New' } WHERE { ?it <x:street> 'Old' }";
    update(&cluster, "move", &[], text);
    assert_ends(&cluster, &["--no-purge", "--unclear", "erase", "<x:ada>"], 0, "deleted");
    assert_eq!(withdraw(&cluster, "move"), 409);
}

#[test]
fn an_erasure_stops_no_withdrawal_that_the_filter_allows() {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "donors", "<x:ada> <x:p> 1 . <x:ben> <x:p> 1 .");
    update(&cluster, "edit", &[], "DELETE DATA { <x:ben> <x:p> 1 }");
    let file = cluster.directory().join("ages.ttl");
    std::fs::write(&file, "<x:ada> <x:age> 30 . <x:ben> <x:age> 40 .").unwrap();
    cluster.tessera(&["ingest", "--draft", "night", file.to_str().unwrap()]);
    assert_ends(&cluster, &["--no-purge", "--block", "<x:ada>"], 0, "deleted");
    assert_eq!(withdraw(&cluster, "edit"), 202);
}

#[test]
fn an_erasure_without_a_purge_looks_again_in_the_drafts_that_there_are_by_then() {
    let cluster = Cluster::start(TESSERA, 1);
    // (what a new draft gets while the command waits for its answer, whether that succeeds)
    for (delivery, succeeds) in [("<x:ben> <x:p> 2 .", true), ("<x:ada> <x:p> 2 .", false)] {
        save(&cluster, &format!("donors-{succeeds}"), "<x:ada> <x:p> 1 .");
        save(&cluster, &format!("early-{succeeds}?draft=early"), "<x:cem> <x:p> 1 .");
        let mut command = cluster.command(&["erase", "--no-purge", "<x:ada>"]);
        command.stdin(Stdio::piped()).stdout(Stdio::null());
        let mut erase = command.stderr(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(erase.stderr.take().unwrap());
        assert!(said.by_ref().lines().any(|it| it.unwrap().contains("They came in these batches")));
        cluster.tessera(&["draft", "publish", "early"]);
        save(&cluster, &format!("late-{succeeds}?draft=late"), delivery);
        erase.stdin.take().unwrap().write_all(b"yes\n").unwrap();
        let said = std::io::read_to_string(said).unwrap();
        assert_eq!([erase.wait().unwrap().success(), !said.contains("sent again")], [succeeds; 2], "{said}");
        cluster.tessera(&["admin", "block", "--undo", "<x:ada>"]);
    }
}
