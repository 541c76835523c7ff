//! What releases have shown since an erasure holds for drafts, withdrawals and other sources too, and what only the past shows is asked about.

use tessera_testkit::cluster::Cluster;

use super::TESSERA;
use super::erase::{assert_ends, save};
use super::erase_releases::release;
use super::erase_unsettled::{OWL, assert_unsettled, has, without_ben};

/// Demands that a command fails with these `words`.
#[track_caller]
fn assert_refused(cluster: &Cluster, arguments: &[&str], words: &str) {
    let output = cluster.command(arguments).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(words), "{arguments:?}: {said}");
}

#[test]
fn an_older_draft_waits_until_its_release_has_lost_a_record_that_was_blocked_since() {
    let paths = ["^:patient", "^:patient/^:from"];
    for (lab, words) in [
        (":test :says 'canary' .", "<x:test>, which is"),
        (":tube :from :test ; :says 'canary' .", "<x:tube>, which belongs"),
    ] {
        let (cluster, lab) =
            (without_ben(&paths, ":ben :age 1 . :a :b :c .", &[]), format!("{lab} :other :says 'kept' ."));
        release(&cluster, "lab?graph=x:lab&draft=lab", &lab);
        release(&cluster, "link?graph=x:ward", ":test :patient :ben . :a :b :c .");
        assert_refused(&cluster, &["draft", "publish", "lab", "--force"], words);
        release(&cluster, "again?graph=x:lab&draft=lab", &lab);
        cluster.tessera(&["draft", "publish", "lab"]);
        assert!(has(&cluster, "kept") && !has(&cluster, "canary"));
    }
}

#[test]
fn a_night_in_a_draft_passes_whichever_source_comes_first_and_whatever_was_blocked_meanwhile() {
    let cluster = without_ben(&["^:patient", "^:patient/^:in/^:from"], ":ben :age 1 . :a :b :c .", &[]);
    release(
        &cluster,
        "lab?graph=x:lab&draft=night",
        ":test :says 1 . :other :says 'kept' . :rack :in :known .",
    );
    release(
        &cluster,
        "ward?graph=x:ward&draft=night",
        ":test :patient :ben . :known :patient :ben . :box :in :known . :a :b :c .",
    );
    release(&cluster, "clinic?graph=x:clinic", ":visit :patient :ben . :a :b :c .");
    cluster.tessera(&["draft", "publish", "night"]);
    assert!(has(&cluster, "kept"));
}

#[test]
fn a_withdrawal_brings_back_no_record_that_was_blocked_since() {
    let cluster = without_ben(&["^:patient"], ":ben :age 1 . :a :b :c .", &[]);
    let lab = |night: u32, more: &str| {
        release(&cluster, &format!("lab-{night}?graph=x:lab"), &format!(":night :is {night} . {more}"));
        cluster.tessera(&["run"]);
    };
    lab(1, ":test :says 'canary' .");
    lab(2, "");
    release(&cluster, "link?graph=x:ward", ":test :patient :ben . :a :b :c .");
    lab(3, "");
    cluster.tessera(&["withdraw", "lab-3"]);
    assert_refused(&cluster, &["withdraw", "lab-2"], "<x:test>, which is blocked");
    cluster.tessera(&["admin", "block", "--undo", "<x:test>"]);
    cluster.tessera(&["withdraw", "lab-2"]);
    assert!(has(&cluster, "canary"));
}

#[test]
fn a_key_that_only_a_release_has_shown_takes_nobody_until_an_admin_says_so() {
    // Ben has no key when he is erased, and no property is one yet.
    let cluster = without_ben(&["^:patient"], ":ben :age 1 . :a :b :c .", &[]);
    save(&cluster, "schema?graph=x:schema", &format!("{OWL} <x:number> a owl:InverseFunctionalProperty ."));
    cluster.tessera(&["run"]);
    release(&cluster, "typo?graph=x:ward&tenth=false", ":ben :number 2 . :ann :number 2 .");
    release(&cluster, "right?graph=x:ward", ":ben :number 9 . :ann :number 2 .");
    release(&cluster, "ann?graph=x:clinic", "[] :number 2 ; :says 'kept' .");
    assert_unsettled(&cluster, "named?graph=x:lab", ":new :number 9 .", &["erase '<x:new>'"]);
    let blank = "[] :number 9 ; :says 'canary' . :a :b :c .";
    let key = tessera_rdf::erasure::Key::of_person(
        b"<x:number>",
        b"\"9\"^^<http://www.w3.org/2001/XMLSchema#integer>",
    )[3]
    .iri();
    assert_unsettled(&cluster, "blank?graph=x:lab", blank, &[&format!("admin block '{key}'")]);
    cluster.tessera(&["admin", "block", &key]);
    cluster.tessera(&["admin", "block", "--unclear", "erase", "<x:ben>"]);
    release(&cluster, "blank?graph=x:lab", blank);
    assert!(has(&cluster, "kept") && !has(&cluster, "canary"));
    cluster.tessera(&["admin", "block", "--undo", &key]);
    release(&cluster, "named?graph=x:lab", ":new :number 9 .");
}

#[test]
fn a_node_that_only_a_kept_version_links_by_no_path_is_asked_about_unless_it_is_anothers_now() {
    for (choice, stays) in [("keep", true), ("erase", false)] {
        let cluster = Cluster::start(TESSERA, 1);
        release(&cluster, "lab?graph=x:lab", ":own :says 'canary' . :wrong :says 'kept' .");
        let links = ":own :patient :ben . :wrong :patient :ben . :gone :patient :ben ; :says 1 .";
        for (night, rows) in [links, ":wrong :patient :ann ."].into_iter().enumerate() {
            release(&cluster, &format!("{night}?graph=x:ward&tenth=false"), rows);
            cluster.tessera(&["run"]);
        }
        let said = cluster.command(&["erase", "--yes", "<x:ben>"]).output().unwrap().stderr;
        let said = String::from_utf8_lossy(&said);
        assert!(said.contains("canary") && said.contains("--unclear") && !said.contains("kept"), "{said}");
        assert_ends(&cluster, &["--grace", "0s", "--unclear", choice, "<x:ben>"], 0, "");
        assert_eq!([has(&cluster, "canary"), has(&cluster, "kept")], [stays, true]);
        // Nobody was shown that node, so it is not blocked.
        assert_eq!(release(&cluster, "back?graph=x:clinic", ":gone :says 1 ."), "");
    }
}

#[test]
fn a_correction_that_has_outlived_its_record_in_a_tag_is_listed_until_it_is_erased() {
    let cluster = Cluster::start(TESSERA, 1);
    let night = |street: &str| {
        release(
            &cluster,
            &format!("{street}?graph=x:lab"),
            &format!(":ben :address [ :street '{street}' ] . :ann :age 8 ."),
        );
        cluster.tessera(&["run"]);
    };
    cluster.tessera(&["admin", "owns", "<x:address>"]);
    night("Mian");
    let update = "WITH <x:lab> DELETE { ?a <x:street> ?old } INSERT { ?a <x:street> 'Main' } WHERE { ?a <x:street> ?old }";
    cluster.tessera(&["update", "--id", "street", update]);
    night("High");
    cluster.tessera(&["tag", "paper"]);
    cluster.tessera(&["corrections", "retire", "street"]);
    (0..3).for_each(|it| {
        drop(cluster.tessera(&["update", &format!("INSERT DATA {{ <x:ann> <x:seen> {it} }}")]))
    });
    assert_ends(&cluster, &["--no-purge", "<x:ben>"], 0, "stay in the tagged version");
    let tagged =
        || cluster.tessera(&["query", "--version", "paper", "--format", "csv", "SELECT ?a { ?a ?p 'Main' }"]);
    let label = tagged().lines().nth(1).unwrap().to_owned();
    assert_ends(&cluster, &["--grace", "0s", "--unclear", "keep", "<x:ben>", &label], 0, "no version has");
    assert_eq!(tagged().lines().count(), 1);
}

#[test]
fn a_record_that_was_moved_to_the_person_stays_out_after_a_night_before_the_purge() {
    let cluster = Cluster::start(TESSERA, 1);
    cluster.tessera(&["admin", "owns", "<x:has>"]);
    let night = |night: u32| {
        release(
            &cluster,
            &format!("{night}?graph=x:lab"),
            &format!(":ann :has [ :says 'canary' ] . :ben :age 1 . :night :is {night} ."),
        );
        cluster.tessera(&["run"]);
    };
    night(1);
    cluster.tessera(&["update", "WITH <x:lab> DELETE { <x:ann> <x:has> ?r } INSERT { <x:ben> <x:has> ?r } WHERE { <x:ann> <x:has> ?r }"]);
    assert_ends(&cluster, &["--no-purge", "<x:ben>"], 0, "deleted");
    night(2);
    cluster.tessera(&["admin", "purge"]);
    night(3);
    assert!(!has(&cluster, "canary"));
}

#[test]
fn a_record_that_was_moved_to_the_person_stays_out_after_a_gap() {
    for purges_late in [false, true] {
        let cluster = Cluster::start(TESSERA, 1);
        cluster.tessera(&["admin", "owns", "<x:has>"]);
        let night = |night: u32, record: &str| {
            let rows = format!("{record} :ben :age 1 . :ann :age 2 . :night :is {night} .");
            release(&cluster, &format!("{night}?graph=x:lab"), &rows);
            cluster.tessera(&["run"]);
        };
        let record = ":ann :has [ :says 'canary' ] .";
        night(1, record);
        cluster.tessera(&["update", "WITH <x:lab> DELETE { <x:ann> <x:has> ?r } INSERT { <x:ben> <x:has> ?r } WHERE { <x:ann> <x:has> ?r }"]);
        if purges_late {
            assert_ends(&cluster, &["--no-purge", "<x:ben>"], 0, "deleted");
            night(2, "");
            cluster.tessera(&["admin", "purge"]);
        } else {
            night(2, "");
            assert_ends(&cluster, &["--grace", "0s", "<x:ben>"], 0, "erased");
        }
        night(3, record);
        assert!(!has(&cluster, "canary"));
    }
}
