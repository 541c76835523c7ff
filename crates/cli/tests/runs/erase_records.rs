//! Where a person's records end: they go under each of their names and in every draft, and what others share stays.

use std::io::{BufRead, BufReader, Read, Write};
use std::path::PathBuf;
use std::process::Stdio;

use tessera_testkit::cluster::Cluster;

use super::TESSERA;
use super::erase::{assert_ends, save};
use super::erase_releases::{asserted, release};
use super::erase_unsettled::assert_unsettled;
use super::purge::files_with;

const OWL: &str = "PREFIX owl: <http://www.w3.org/2002/07/owl#>";
const ADA: [&str; 3] = ["--grace", "0s", "<x:ada>"];

fn with_patients() -> Cluster {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["admin", "owns", "^<x:patient>"]);
    cluster
}

fn count(cluster: &Cluster, word: &str) -> usize {
    asserted(cluster, &[]).iter().filter(|line| line.contains(word)).count()
}

#[test]
fn neither_a_person_nor_a_record_stays_or_returns_under_another_name() {
    let cluster = with_patients();
    let known = "[] owl:sameAs :ada ; :says 'canary' . :tube :patient :ada ; owl:sameAs :code . :code :says 'canary' .";
    release(&cluster, "first?graph=x:g", &format!("{OWL} {known} :ben :says 'kept' ."));
    assert_ends(&cluster, &ADA, 0, "erased:");
    assert_eq!(files_with(&cluster.data(0), "canary"), [] as [PathBuf; 0]);

    let new = ":p2 owl:sameAs :p1 ; :says 'canary' . :ada owl:sameAs :p1 . :visit :patient :p2 ; :says 'canary' .
        :form owl:sameAs :visit ; :says [ :it 'canary' ] . :label owl:sameAs :tube ; :says 'canary' .
        :scan :patient 'x:ada' ; :says 'canary' . :bill :patient 'x:ada'^^<http://www.w3.org/2001/XMLSchema#anyURI> .";
    let text = format!("{OWL} {known} {new} :ben :says 'kept' .");
    for alias in ["<x:p1>", "<x:p2>"] {
        assert_unsettled(&cluster, "second?graph=x:g", &text, &[&format!("erase '{alias}'")]);
        cluster.tessera(&["admin", "block", alias]);
    }
    release(&cluster, "second?graph=x:g", &text);
    assert_eq!(asserted(&cluster, &[]), ["<x:ben> <x:says> \"kept\" ."]);
    assert_eq!(cluster.put_batch(0, "edit", "<x:s> <x:p> \"x:ada\" .").status, 400);
}

#[test]
fn a_blank_node_below_a_record_is_unclear_if_somebody_else_has_it_too() {
    let text = |tube| {
        format!(
            ":{tube} :patient :ada ; :says [ :it 'canary' ] ; :in _:box, [ :holds [ :patient :cem ; :says 'shared' ] ] .
             :his :patient :ben ; :in _:box . _:box :says [ :it 'shared' ] ; :holds [ :patient :ada ; :says [ :it 'canary' ] ] ."
        )
    };
    for (choice, shared) in [("keep", 2), ("erase", 0)] {
        let cluster = with_patients();
        release(&cluster, "first?graph=x:g", &text("tube"));
        assert_ends(&cluster, &ADA, 2, "\"shared\"");
        assert_ends(&cluster, &["--no-purge", "--unclear", choice, "<x:ada>"], 0, "deleted");
        for tube in ["", "tube", "new"] {
            let (id, text) = (format!("{tube}?graph=x:g"), text(tube) + ":night :is 2 .");
            match (tube, choice) {
                ("", _) => {}
                (_, "keep") => drop(release(&cluster, &id, &text)),
                // Nothing shows that Cem's blank record is the one which the erasure has listed.
                _ => assert_unsettled(&cluster, &id, &text, &["<x:patient> <x:cem>"]),
            }
            assert_eq!(["canary", "shared"].map(|it| count(&cluster, it)), [0, shared], "{choice} {tube}");
        }
    }
}

#[test]
fn a_record_goes_from_a_draft_that_lacks_its_link() {
    let cluster = with_patients();
    release(&cluster, "first?graph=x:g", ":tube :patient :ada . :ben :age 1 .");
    release(&cluster, "unlinked?graph=x:g&draft=night", ":tube :says [ :it 'canary' ] . :ben :age 2 .");
    save(&cluster, "link?draft=links", "<x:scan> <x:patient> <x:ada> .");
    save(&cluster, "result?draft=results", "<x:scan> <x:says> 'canary' . <x:cem> <x:age> 3 .");
    assert_ends(&cluster, &ADA, 0, "erased:");
    assert_eq!(files_with(&cluster.data(0), "canary"), [] as [PathBuf; 0]);
    cluster.tessera(&["draft", "publish", "results"]);
    assert_eq!(count(&cluster, "<x:cem>"), 1);
}

#[test]
fn a_result_that_comes_while_the_command_asks_is_not_left_behind() {
    let cluster = with_patients();
    save(&cluster, "link", "<x:tube> <x:patient> <x:ada> .");
    let mut command = cluster.command(&["erase", "<x:ada>"]);
    let mut erase =
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(erase.stderr.take().unwrap());
    assert!(said.by_ref().lines().any(|it| it.unwrap().contains("They came in these batches")));
    save(&cluster, "result", "<x:tube> <x:says> 'canary' .");
    erase.stdin.take().unwrap().write_all(b"yes\n").unwrap();
    let said = std::io::read_to_string(said).unwrap();
    assert!(!erase.wait().unwrap().success() && said.contains("Run this again"), "{said}");
    assert_ends(&cluster, &ADA, 0, "erased:");
    assert_eq!(files_with(&cluster.data(0), "canary"), [] as [PathBuf; 0]);
}

#[test]
fn it_does_not_say_erased_while_a_record_names_a_graph_or_a_release_has_cut_one_loose() {
    let cluster = with_patients();
    save(&cluster, "link", "<x:visit> <x:patient> <x:ada> .");
    save(&cluster, "results?graph=x:visit", "<x:pulse> <x:is> 70 .");
    for _ in 0..2 {
        assert_ends(&cluster, &ADA, 0, "purged:");
    }
    cluster.tessera(&["update", "DROP GRAPH <x:visit>"]);

    cluster.tessera(&["admin", "block", "<x:ben>"]);
    save(&cluster, "third", "<x:cem> <x:age> 1 .");
    let file = cluster.directory().join("night.ttl").display().to_string();
    std::fs::write(&file, "PREFIX : <x:> :note :about :ada, :ben ; :says 'canary' . :dan :age 1 .").unwrap();
    let is_saved_anew =
        || !cluster.tessera(&["ingest", "--replace", "--force", "--graph", "x:g", &file]).contains("already");
    assert_eq!([is_saved_anew(), is_saved_anew()], [true, false]);
    assert_ends(&cluster, &["--grace", "0s", "<x:cem>"], 0, "erased:");
    let decide = ["--grace", "0s", "--unclear", "erase", "<x:ada>"];
    assert_ends(&cluster, &decide, 0, "They came in night.ttl");
    assert_ends(&cluster, &decide, 0, "purged:");
    // The answer takes no node that the cluster has already, however that has come in.
    assert!(!is_saved_anew() && count(&cluster, "canary") == 1);
    assert_ends(&cluster, &["--grace", "0s", "<x:note>"], 0, "no version has these terms");
    assert_eq!([is_saved_anew(), is_saved_anew()], [true, false]);
    assert_ends(&cluster, &decide, 0, "erased:");
    assert_eq!(files_with(&cluster.data(0), "canary"), [] as [PathBuf; 0]);
}

#[test]
fn one_command_erases_more_people_than_a_node_can_list() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_MEMORY", "512MiB")]);
    cluster.init();
    cluster.tessera(&["admin", "owns", "^<x:patient>"]);
    let people = 12_000;
    let person = |it| {
        let values = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12";
        format!(
            ":p{it}_ :knows :p{}_ . :visit{it} :patient :p{it}_ ; :says 'canary', {values} .\n",
            (it + 1) % people
        )
    };
    release(
        &cluster,
        "first?graph=x:g",
        &(String::from_iter((0..people).map(person)) + ":ben :says 'kept' ; :knows :p11999_ ."),
    );
    let list = cluster.directory().join("people.txt");
    std::fs::write(&list, String::from_iter((0..people).map(|it| format!("<x:p{it}_>\n")))).unwrap();
    let options = ["--grace", "0s", "--from", list.to_str().unwrap()];
    // Only the last wave has an unclear node.
    assert_ends(&cluster, &options, 2, "<x:ben> <x:says>");
    assert_eq!(count(&cluster, "canary"), people);
    assert_ends(&cluster, &[&options[..], &["--unclear", "keep"]].concat(), 0, "erased:");
    assert_eq!(asserted(&cluster, &[]), ["<x:ben> <x:says> \"kept\" ."]);
    assert_eq!(files_with(&cluster.data(0), "canary"), [] as [PathBuf; 0]);
}
