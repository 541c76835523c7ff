//! A release takes effect only on the head that it was judged by.

use std::process::Stdio;

use tessera_testkit::cluster::wait_until;

use crate::{Site, arguments};

const LAB: &str = "ingest --replace --graph x:lab";

impl Site {
    /// A file in which these people, with spaces between them, are there.
    fn roll(&self, people: &str) -> String {
        let lines = String::from_iter(people.split(' ').map(|it| format!(":{it} :is :there . ")));
        self.file(&format!("{}.ttl", people.replace(' ', "-")), &lines)
    }

    fn send_roll(&self, options: &str, people: &str) {
        self.ok(&format!("{LAB} {options}"), &self.roll(people));
    }

    fn there(&self) -> String {
        self.ok("run", "");
        self.select("", "?x :is :there")
    }
}

#[test]
fn no_flag_publishes_a_whole_release_over_a_newer_one() {
    let site = Site::start(1);
    site.send_roll("--draft night", "monday");
    site.send_roll("", "tuesday");
    site.there();
    for flag in ["--force".to_owned(), format!("--if-match {}", site.latest())] {
        assert!(site.fails(&format!("draft publish night {flag}"), "").contains("has changed"));
    }
    assert_eq!(site.there(), "tuesday");
}

#[test]
fn a_draft_that_a_live_release_has_overtaken_stays_readable_and_never_mixes_the_two() {
    let site = Site::start(1);
    site.send_roll("", "ann");
    site.there();
    site.send_roll("--draft night", "ann ben");
    site.send_roll("--id slip", "cat");
    site.there();
    site.fails("draft publish night", "");
    assert_eq!(site.select("--draft night", "?x :is :there"), "ann ben");
    site.send_roll("--draft night", "ben cat");
    site.ok("withdraw slip", "");
    site.ok("draft publish night", "");
    assert_eq!(site.there(), "ben cat");
}

#[test]
fn a_draft_keeps_a_release_that_only_an_unpublished_one_equals() {
    let site = Site::start(1);
    site.send_roll("", "monday");
    site.there();
    site.send_roll("--id slip", "tuesday");
    site.send_roll("--draft night", "tuesday");
    site.ok("withdraw slip", "");
    assert!(site.fails("draft publish night", "").contains("send it again"));
}

#[test]
fn a_first_release_that_stalls_ends_no_correction_of_another() {
    let mut site = Site::start(1);
    site.restart(0, "upload-before-save=sleep:3000@1");
    let path = "/batches/late?replace=true&graph=x:lab";
    // A small batch passes no such failpoint.
    let padding =
        String::from_iter((0..4000).map(|it| format!("<x:p{it}> <x:has> '{:x}' . ", fastrand::u64(..))));
    let text = format!("<x:ann> <x:is> <x:there> . <x:ben> <x:is> <x:there> . {padding}");
    std::thread::scope(|scope| {
        let late = scope.spawn(|| site.ask("PUT", path, "text/turtle", &text));
        wait_until("it has been judged", || !site.files(0).is_empty());
        site.send_roll("--force", "ann ben");
        site.update("", "DELETE DATA { GRAPH :lab { :ben :is :there } }");
        assert!(late.join().unwrap().status < 300);
    });
    assert_eq!(site.there(), "ann");
}

#[test]
fn a_late_try_or_a_late_part_does_not_replace_a_newer_release() {
    let site = Site::start(1);
    site.send_roll("--id sunday", "ann");
    site.send_roll("--release monday --part 0/2", "ben");
    site.send_roll("", "cat");
    let refusal = site.fails(&format!("{LAB} --release monday --part 1/2"), &site.roll("dan"));
    assert!(refusal.contains("since this one's first part"), "{refusal}");
    let path = "/batches/late?replace=true&graph=x:lab&parent=sunday";
    assert_eq!(site.ask("PUT", path, "text/turtle", "<x:ann> <x:is> <x:there> .").status, 412);
    assert_eq!(site.there(), "cat");
}

#[test]
fn a_patch_that_was_saved_before_is_taken_again_only_if_it_changes_nothing() {
    let site = Site::start(1);
    site.send_roll("", "ann");
    let send = |rows: &str| {
        std::fs::write(site.path("night.rdfp"), format!("TX .\n{rows}TC .\n")).unwrap();
        let mut command = site.command(&arguments("ingest --source x:lab", &site.path("night.rdfp")));
        command.stdout(Stdio::null()).status().unwrap().success()
    };
    let [adding, deleting] = ["A", "D"].map(|it| format!("{it} <x:ben> <x:is> <x:there> .\n"));
    assert_eq!(
        ["", &adding, "", &adding, &deleting, &adding].map(send),
        [true, true, true, true, true, false]
    );
    assert_eq!(site.there(), "ann");
}
