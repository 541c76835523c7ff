//! Files that were in a draft during an erasure.

use crate::Site;
use crate::repeats::REPLACE;

const BOTH: &str = ":ann :is :here . :ben :is :here .";

#[test]
fn such_a_file_is_known_by_its_id_and_a_graph_of_python_under_other_labels() {
    let site = Site::start(1);
    for (number, (name, option)) in
        [("lab.ttl", "--id lab-0108"), ("rdflib-blank-00.ttl", "")].iter().enumerate()
    {
        let file = |label| site.file(name, &format!("{BOTH} _:{label} :is {number} ."));
        let ingest = format!("{REPLACE} --draft night {option}");
        site.ok(&ingest, &file("one"));
        site.ok("erase --yes --grace 0s <x:ann>", "");
        site.ok("draft discard night", "");
        assert!(site.fails(&ingest, &file("other")).contains("before an erasure"), "{name}");
    }
}

#[test]
fn one_that_its_draft_has_superseded_is_known_after_the_publication() {
    let site = Site::start(1);
    let files = [site.file("1.ttl", BOTH), site.file("2.ttl", ":ben :is :here .")];
    files.iter().for_each(|file| drop(site.ok(&format!("{REPLACE} --draft night"), file)));
    site.ok("erase --yes --no-purge <x:ann>", "");
    site.ok("draft publish night", "");
    assert!(site.fails(REPLACE, &files[0]).contains("before an erasure"));
    // The note is only of the batch from before it.
    site.ok(&format!("{REPLACE} --again --draft night"), &files[0]);
    site.ok("draft publish night", "");
    files.iter().rev().for_each(|file| drop(site.ok(REPLACE, file)));
}

#[test]
fn their_notes_stop_no_other_file_and_no_withdrawal() {
    let site = Site::start(1);
    site.update("", "INSERT DATA { :ann :is :here . :cy :is :here }");
    site.update("--id slip", "DELETE DATA { :cy :is :here }");
    let release = site.file("drugs.ttl", ":drug :is :here .");
    site.ok(&format!("{REPLACE} --draft monday"), &release);
    site.ok("ingest --graph x:lab --draft monday", &site.file("more.ttl", ":more :is :here ."));
    site.ok("ingest --graph x:ward --draft monday", &site.file("ward.ttl", BOTH));
    site.ok("erase --yes --no-purge --block <x:ann>", "");
    site.ok("withdraw slip", "");
    site.ok(&format!("{REPLACE} --draft tuesday"), &release);
}
