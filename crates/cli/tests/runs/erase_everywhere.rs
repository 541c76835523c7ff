//! An erasure reaches every place that can have a term, or names it, and takes nobody else.

use std::path::PathBuf;

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tessera_testkit::cluster::{Cluster, retried, wait_until};

use super::TESSERA;
use super::erase::{assert_ends, erase, save};
use super::purge::files_with;

const SAME_AS: &str = "<http://www.w3.org/2002/07/owl#sameAs>";

fn file(cluster: &Cluster, name: &str, text: &str) -> String {
    std::fs::write(cluster.directory().join(name), text).unwrap();
    cluster.directory().join(name).display().to_string()
}

#[test]
fn a_linked_node_that_may_be_somebody_else_is_the_operators_choice() {
    let cluster = Cluster::start(TESSERA, 1);
    // (text, the choice that it needs, the triples that are left)
    let cases = [
        (
            ":ada :address [ :street 'High' ; :floors (1 2) ] . [] :about :ada ; :says 'well' .",
            Some("erase"),
            0,
        ),
        (":ada :address [ :street 'High' ] .", Some("keep"), 1),
        (":tube :donor :ada ; :label [ :says 7 ] . :ada a :Donor . :Donor :is 'kept' .", Some("erase"), 1),
        (":tube :donor :ada ; :says 7 .", Some("keep"), 1),
        (
            ":tube :donor :ada . :ada :has [], :flu . :ben :has :flu . :flu :is 'kept' . :study :order (:ada :ben) .",
            None,
            6,
        ),
        (":ada :has :flu . :flu :is 'kept' .", Some("keep"), 1),
        ("[] a :Person ; :allergy 'nuts' ; :treatedBy :ada .", Some("keep"), 2),
        (":ada :treats [ :familyName 'Miller' ] .", Some("keep"), 1),
        (
            ":ada :treats [ :number 7 ; :has 'gout' ] . [] :fn 'Pat' ; :has 'flu' ; :doctor :ada .",
            Some("keep"),
            4,
        ),
        (":study :enrolment [ :person :ada ; :has 'flu' ] ; :order (:ada :ben) .", Some("erase"), 5),
        ("[] :member :ada, :cem .", Some("keep"), 1),
        ("[] :size 2 ; :member :ada, [ a :Donor ] .", Some("keep"), 3),
        (":ada :lives _:home, [ :flat 1 ] . :ben :lives _:home . _:home :street 'High' .", Some("keep"), 3),
        (":ada :has [ :on [ a :Visit ; :code :C50 ] ] .", Some("erase"), 0),
    ];
    for (number, (text, choice, left)) in cases.into_iter().enumerate() {
        save(
            &cluster,
            &format!("{number}?graph=x:g&replace=true&again=true"),
            &format!("PREFIX : <x:> {text}"),
        );
        let mut arguments = vec!["--no-purge", "<x:ada>"];
        if let Some(choice) = choice {
            assert_ends(&cluster, &arguments, 2, "may be about others");
            arguments.extend(["--unclear", choice]);
        }
        assert_ends(&cluster, &arguments, 0, "deleted");
        assert_eq!(cluster.tessera(&["export"]).lines().count(), left, "{text}");
        cluster.tessera(&["admin", "block", "--undo", "<x:ada>"]);
    }
}

#[test]
fn what_links_to_an_erased_record_is_named_and_a_drafts_link_finds_a_live_record() {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "tubes", "<x:tube> <x:says> 'canary' . <x:result> <x:of> <x:tube> ; <x:is> 7 .");
    save(&cluster, "link?draft=d", "<x:tube> <x:donor> <x:ada> .");
    let output = erase(&cluster, &["--grace", "0s", "--unclear", "erase", "<x:ada>"]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("  <x:result> <x:of> <x:tube> .") && said.contains("purged: no version"), "{said}");
    assert_eq!(files_with(&cluster.data(0), "canary"), [] as [PathBuf; 0]);
}

#[test]
fn a_canary_in_every_place_that_a_purge_reaches_is_gone() {
    let mut cluster = Cluster::stopped(TESSERA, 1);
    cluster.start_node(0, &[("TESSERA_VOLUME_RECORDS", "3")]);
    cluster.init();
    let [former, archive] =
        ["former", "archive"].map(|it| cluster.directory().join(it).display().to_string());
    [&former, &archive].into_iter().for_each(|place| _ = cluster.tessera(&["admin", "archive", place]));
    let linking =
        file(&cluster, "linking.n3", &format!("{{ ?a <x:matches> ?b }} => {{ ?a {SAME_AS} ?b }} ."));
    cluster.tessera(&[
        "dataset",
        "create",
        "linked",
        "--graphs",
        "x:g",
        "--rules",
        "owl-horst",
        "--rules",
        &linking,
    ]);
    let naming = file(&cluster, "naming.n3", "{ ?a <x:p> ?b } => { ?a <x:contact> <x:canary> } .");
    cluster.tessera(&["dataset", "create", "dropped", "--graphs", "x:g", "x:canary", "--rules", &naming]);
    let shapes = file(
        &cluster,
        "shapes.ttl",
        "PREFIX sh: <http://www.w3.org/ns/shacl#> <x:S> sh:targetNode <x:canary> ; sh:nodeKind sh:IRI .",
    );
    cluster.tessera(&["admin", "shapes", &shapes]);
    cluster.tessera(&["admin", "protect", "x:canary"]);
    let text = "PREFIX me: <x:canary> me: <x:matches> <x:canary-of-dataset> . <x:canary-of-dataset> <x:p> 1 . <x:canary-of-draft> <x:p> 2 .";
    save(&cluster, "sealed?graph=x:g", text);
    let mut later = 0..;
    wait_until("the first record is sealed", || {
        save(&cluster, &format!("later-{:?}?graph=x:g", later.next().unwrap()), "<x:other> <x:p> 3 .");
        cluster.tessera(&["run"]);
        !cluster.get(0, "/metrics").text.contains("tessera_sealed_batches 0")
    });
    save(&cluster, "link?draft=one", &format!("<x:canary-of-dataset> {SAME_AS} <x:canary-of-draft> ."));
    save(&cluster, "more?draft=another", "PREFIX me: <x:canary> <x:canary-of-draft> <x:p> 4 .");
    save(&cluster, "gone?draft=discarded", "PREFIX me: <x:canary> me: <x:p> 5 .");
    cluster.tessera(&[
        "update",
        "--draft",
        "reading",
        "INSERT { <x:other> <x:q> ?o } WHERE { <x:canary> <x:p> ?o }",
    ]);
    for command in [
        "draft discard discarded",
        "dataset drop dropped",
        "admin protect --remove x:canary",
        "admin shapes --clear",
    ] {
        cluster.tessera(&Vec::from_iter(command.split(' ')));
    }

    assert_ends(&cluster, &["<x:canary>", "--block", "--grace", "0s"], 0, &former);
    for folder in [cluster.data(0), archive.into()] {
        assert_eq!(files_with(&folder, "canary"), [] as [PathBuf; 0]);
    }
    assert!(!cluster.get(0, "/datasets/linked/prefixes").text.contains("canary"));
    assert_eq!(cluster.put_batch(0, "back", "<x:canary-of-draft> <x:p> <x:o> .").status, 400);
}

#[test]
fn a_canary_in_any_other_place_is_named() {
    let cluster = Cluster::start(TESSERA, 1);
    let [own, earlier] = ["own.n3", "earlier.n3"]
        .map(|name| file(&cluster, name, "{ ?a <x:p> ?b } => { ?a <x:contact> <x:canary> } ."));
    save(&cluster, "donors?graph=x:g", "<x:canary> <x:p> 1 .");
    cluster.tessera(&["dataset", "create", "lab", "--graphs", "x:g", "x:canary", "--rules", &own]);
    cluster.tessera(&["admin", "protect", "x:canary*"]);
    [&*earlier, "rdfs"]
        .into_iter()
        .for_each(|rules| _ = cluster.tessera(&["admin", "rules", "--draft", "d", rules]));
    let ended = erase(&cluster, &["<x:canary>", "--grace", "0s"]).output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    let places = ["own.n3", "earlier.n3", "dataset lab", "protected graphs"];
    assert!(ended.status.code() == Some(1) && places.iter().all(|it| said.contains(it)), "{said}");
}

#[test]
fn a_draft_loses_only_what_it_brings_itself() {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "donors?graph=x:g", "<x:ada> <x:p> 1 .");
    save(&cluster, "edit?graph=x:terms&draft=edit", "<x:term> <x:p> 2 .");
    save(&cluster, "night?graph=x:g&replace=true&draft=night", "<x:ada> <x:p> 1 . <x:ben> <x:p> 3 .");
    assert_ends(&cluster, &["--no-purge", "<x:ada>"], 0, "deleted");
    assert_eq!(cluster.get(0, "/drafts/edit").json()["changes"].as_array().unwrap().len(), 1);
    assert!(!cluster.tessera(&["export", "--draft", "edit"]).contains("ada"));
    cluster.tessera(&["draft", "publish", "night"]);
    assert!(!cluster.tessera(&["export"]).contains("ada"));
}

#[test]
fn a_lost_patch_can_be_withdrawn_unless_it_may_have_deleted_a_blocked_term() {
    let mut cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "donors", "<x:ada> <x:p> 1 .");
    let patch = "D <x:ada> <x:p> 1 .\nA <x:s> <x:p> \"soon-lost\" .";
    assert_eq!(
        retried(|| cluster.send(0, "PUT", "/batches/patch", "application/rdf-patch", patch)).status,
        201
    );
    cluster.tessera(&["admin", "block", "<x:ada>", "<x:ben>"]);
    cluster.tessera(&["admin", "protect", "x:other"]);
    cluster.kill(0);
    files_with(&cluster.data(0).join("files"), "soon-lost")
        .iter()
        .for_each(|it| std::fs::remove_file(it).unwrap());
    cluster.start_node(0, &[]);
    wait_until("the patch is lost", || cluster.get(0, "/status").text.contains("ways_out"));
    let withdraw = || retried(|| cluster.send(0, "DELETE", "/batches/patch", "", ""));
    assert!(withdraw().text.contains("<x:ada>, which is blocked"));
    // A purge that is cancelled has made the patch final, and has not carried it out.
    retried(|| cluster.send(0, "POST", "/admin/purge", "", ""));
    cluster.tessera(&["run", "--cancel"]);
    assert!(withdraw().text.contains("<x:ada>, which is blocked"));
    cluster.tessera(&["admin", "block", "--undo", "<x:ada>"]);
    assert_eq!(withdraw().status, 202);
}

#[test]
fn the_archive_in_use_is_no_former_one_however_it_was_spelt() {
    let cluster = Cluster::start(TESSERA, 1);
    let place = cluster.directory().join("archive").display().to_string();
    for argument in [&*format!("{place}/"), "--off", &place] {
        assert!(!cluster.tessera(&["admin", "archive", argument]).contains("Delete"));
    }
    assert!(cluster.status(0)["former_archives"].is_null());
}

#[test]
fn a_literal_that_spells_the_iri_goes_too() {
    let cluster = Cluster::start(TESSERA, 1);
    let literals = "'x:ada', 'x:alias'^^<http://www.w3.org/2001/XMLSchema#anyURI>, 'x:adam'";
    save(&cluster, "donors", &format!("<x:ada> {SAME_AS} <x:alias> . <x:s> <x:p> {literals} ."));
    assert_ends(&cluster, &["--grace", "0s", "--unclear", "keep", "<x:ada>"], 0, "erased");
    assert_eq!(cluster.tessera(&["export"]).trim(), r#"<x:s> <x:p> "x:adam" ."#);
}

#[test]
fn a_purge_keeps_a_drafts_deletion_of_a_triple_that_another_graph_has() {
    let cluster = Cluster::start(TESSERA, 1);
    save(&cluster, "first?graph=x:other", "<x:s> <x:p> 1 .");
    cluster.tessera(&["update", "--draft", "d", "DELETE DATA { GRAPH <x:own> { <x:s> <x:p> 1 } }"]);
    cluster.tessera(&["admin", "purge"]);
    save(&cluster, "second?graph=x:own", "<x:s> <x:p> 1 .");
    let refusal = cluster.command(&["draft", "publish", "d"]).output().unwrap();
    assert!(
        String::from_utf8_lossy(&refusal.stderr).contains("has not seen a live edit of <x:s>"),
        "{refusal:?}"
    );
    cluster.tessera(&["run"]);
    cluster.tessera(&["draft", "publish", "d", "--if-match", &cluster.status(0)["version"].to_string()]);
    assert!(!cluster.tessera(&["query", "SELECT ?g { GRAPH ?g { ?s ?p ?o } }"]).contains("x:own"));
}

#[test]
fn a_name_that_stays_inside_a_longer_text_is_not_called_erased() {
    let cluster = Cluster::start(TESSERA, 1);
    // (the batch, what it has besides a triple of the person, the exit code, and what is said)
    let cases = [
        ("a", "<x:n> <x:says> 'see x:donor-0.' .", 1, "stays in \"see x:donor-0.\""),
        ("b", "<x:donor-1/tube> <x:in> 1 .", 1, "stays in <x:donor-1/tube>"),
        ("c?graph=x:donor-2/visits", "", 1, "stays in the record of batch c"),
        ("donor-3.ttl", "", 0, "the record of batch donor-3.ttl\npurged:"),
        ("e", "<x:n> <x:says> 'call Donor-4' .", 0, "\"call Donor-4\"\npurged:"),
        ("f", "<x:donor-5> <x:says> 'I am x:donor-5' . <x:donor-50> <x:in> 1 .", 0, "erased:"),
        ("g", "<x:n> <x:says> '検体はx:donor-6のもの' .", 1, "stays in \"検体は"),
    ];
    for (number, (batch, text, code, said)) in cases.into_iter().enumerate() {
        let person = format!("<x:donor-{number}>");
        save(&cluster, batch, &format!("{person} <x:gave> 1 . {text}"));
        assert_ends(&cluster, &["--grace", "0s", &person], code, said);
    }
    assert_ends(&cluster, &["<x:donor-0>"], 1, "stays in \"see x:donor-0.\"");
    assert_ends(
        &cluster,
        &["--grace", "0s", "--unclear", "keep", "<x:donor-0>", "\"see x:donor-0.\""],
        0,
        "erased:",
    );
}

#[test]
fn a_draft_that_is_published_during_the_search_is_erased_from_too() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["update", "INSERT DATA { <x:ada> <x:bed> 1 }"]);
    cluster.tessera(&["update", "--draft", "d", "INSERT DATA { <x:ada> <x:bed> 2 . <x:bob> <x:bed> 3 }"]);
    let mut erase = cluster.command(&["erase", "--yes", "--grace", "0s", "<x:ada>"]);
    let mut erase = erase.env("TESSERA_FAILPOINTS", "erase-before-drafts=stop@1").spawn().unwrap();
    let process = Pid::from_child(&erase);
    assert!(waitpid(Some(process), WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
    cluster.tessera(&["draft", "publish", "d"]);
    cluster.tessera(&["update", "--draft", "later", "INSERT DATA { <x:ada> <x:bed> 4 . <x:cy> <x:bed> 5 }"]);
    kill_process(process, Signal::CONT).unwrap();
    assert!(erase.wait().unwrap().success());
    cluster.tessera(&["draft", "publish", "later"]);
    let export = cluster.tessera(&["export"]);
    assert!(export.contains("x:bob") && export.contains("x:cy") && !export.contains("x:ada"));
    // No number of new drafts can put off the block.
    let [block, later] = ["/admin/block", "/admin/mentions?draft=later"].map(|it| cluster.log(0).find(it));
    assert!(block.unwrap() < later.unwrap());
}

#[test]
fn a_draft_whose_release_was_overtaken_is_erased_from_too() {
    let cluster = Cluster::start(TESSERA, 1);
    let release = |options: &[&str], rows: &str| {
        let file = cluster.directory().join("lab.ttl");
        std::fs::write(&file, format!("<x:ada> <x:age> 7 . {rows}")).unwrap();
        cluster.tessera(
            &[&["ingest", "--replace", "--graph", "x:lab", file.to_str().unwrap()], options].concat(),
        );
        cluster.tessera(&["run"]);
    };
    release(&[], "<x:bob> <x:bed> 1 .");
    release(&["--draft", "night"], "<x:bob> <x:bed> 2 . <x:ada> <x:says> 'canary' .");
    release(&[], "<x:bob> <x:bed> 3 .");
    cluster.tessera(&["admin", "purge"]);
    assert_ends(&cluster, &["--grace", "0s", "<x:ada>"], 0, "Discard it, and run this again\npurged:");
    for word in ["x:ada", "canary"] {
        assert_eq!(files_with(&cluster.data(0), word), Vec::<PathBuf>::new());
    }
    cluster.tessera(&["draft", "discard", "night"]);
    assert_ends(&cluster, &["--grace", "0s", "<x:ada>"], 0, "erased:");
    assert_eq!(cluster.tessera(&["export"]).matches("x:bob").count(), 1);
}
