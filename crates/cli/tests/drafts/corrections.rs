//! Patches, supplements and edits beside a file that is sent again.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use tessera_testkit::cluster::wait_until;

use crate::repeats::REPLACE;
use crate::{Site, arguments};

const ADD: &str = "ingest --graph x:lab";

impl Site {
    fn opt_out(&self, name: &str) -> String {
        let path = self.directory().join(format!("{name}.rdfp"));
        std::fs::write(&path, format!("D <x:{name}> <x:is> <x:here> .\n")).unwrap();
        path.display().to_string()
    }

    /// Does something `meanwhile`, once a command has found its file due again. Gives what that then says, as an error if it fails.
    fn after_judging(
        &self,
        words: &str,
        file: &str,
        meanwhile: impl FnOnce() -> String,
    ) -> Result<String, String> {
        let mut command = self.command(&arguments(words, file));
        command.env("TESSERA_FAILPOINTS", "ingest-after-judging=stop@1");
        let mut ingest = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(ingest.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(lines.any(|it| it.contains("failpoint ingest")), "{words} did not find its file due");
        let status = format!("/proc/{}/status", ingest.id());
        wait_until("it has stopped", || std::fs::read_to_string(&status).unwrap().contains("T (stopped)"));
        meanwhile();
        kill_process(Pid::from_child(&ingest), Signal::CONT).unwrap();
        let said = String::from_iter(lines);
        if ingest.wait().unwrap().success() { Ok(said) } else { Err(said) }
    }

    fn people(&self, file: &str, names: &str) -> String {
        self.file(file, &String::from_iter(names.split(' ').map(|it| format!(":{it} :is :here ."))))
    }
}

#[test]
fn a_replacement_undoes_no_patch_of_its_own_token() {
    for first in ["", "--draft first"] {
        let ((site, other), is_live) = (Site::with_a_job(), first.is_empty());
        let (file, patch) = (site.people("lab.ttl", "ann ben"), site.opt_out("ann"));
        site.ok(&format!("{REPLACE} {first}"), &file);
        site.ok(&format!("{ADD} {first}"), &patch);
        if !is_live {
            site.ok("draft publish first", "");
        }
        assert!(site.fails(REPLACE, &file).contains("a token of another name"));
        if is_live {
            site.ok(&format!("{REPLACE} --draft night"), &file);
            site.ok("draft publish night", "");
        } else {
            assert!(site.fails(&format!("{REPLACE} --draft night"), &file).contains("--again"));
        }
        assert_eq!(site.in_the_lab(), "ben");

        // With that advice the job goes on, and no quiet night brings her back between its steps.
        for (names, between) in [("ann ben", "ben"), ("ann cy", "ann cy"), ("ann cy", "cy")] {
            site.ok(&format!("{REPLACE} {other}"), &site.people("lab.ttl", names));
            assert_eq!(site.in_the_lab(), between);
            site.ok(ADD, &patch);
            assert_eq!(site.in_the_lab(), names.replace("ann ", ""));
        }
    }
}

#[test]
fn a_replacement_in_a_draft_undoes_no_file_that_was_added_live() {
    for site in [Site::with_a_job().0, Site::start(1)] {
        let file = site.people("lab.ttl", "ann");
        site.ok(REPLACE, &file);
        site.ok(ADD, &site.people("supplement.ttl", "ben"));
        assert!(site.fails(&format!("{REPLACE} --draft night"), &file).contains("may have been an edit"));
    }
}

#[test]
fn a_standing_patch_is_not_passed_over_once_a_delivery_has_undone_it() {
    let (site, curator) = Site::with_a_job();
    let (patching, patch) = (format!("{ADD} {curator}"), site.opt_out("ann"));
    site.ok(ADD, &site.people("1.ttl", "ann"));
    site.ok(&patching, &patch);
    site.ok(ADD, &site.people("2.ttl", "ben"));
    site.ok(&patching, &patch);
    let deliveries: [&dyn Fn() -> String; 3] = [
        &|| site.ok(ADD, &site.people("3.ttl", "ann ben")),
        &|| {
            site.update("", "DROP GRAPH :lab; INSERT DATA { GRAPH :lab { :ann :is :here . :ben :is :here } }")
        },
        &|| {
            site.update("", "INSERT DATA { GRAPH :new { :ann :is :here } }")
                + &site.update("", "ADD :new TO :lab")
        },
    ];
    for deliver in deliveries {
        deliver();
        assert!(site.fails(&patching, &patch).contains("--again"));
        site.ok(&format!("{patching} --again"), &patch);
        assert_eq!(site.in_the_lab(), "ben");
    }
    site.update("", "INSERT DATA { GRAPH :lab { :ann :is :here } }");
    site.ok(&patching, &patch);
    assert_eq!(site.in_the_lab(), "ann ben");
}

#[test]
fn an_edit_between_the_judging_and_the_saving_of_a_file_stays() {
    for (option, is_confined) in [("", false), ("--draft night", false), ("", true)] {
        let (site, curator) = Site::with_a_job();
        site.ok("dataset create lab --graphs x:lab", "");
        let token = site.ok("token --role write --name confined --dataset lab", "");
        let option = if is_confined { format!("--token {token}") } else { option.to_owned() };
        let (replace, file) = (format!("{REPLACE} {option}"), site.people("one.ttl", "ann ben"));
        let finish = || {
            site.ok(&format!("{ADD} {option}"), &site.people("two.ttl", "cy"));
            option.contains("night").then(|| site.ok("draft publish night", ""));
        };
        site.ok(&replace, &file);
        finish();
        let elsewhere =
            || site.update(&curator, "DELETE DATA { :nobody :is :here }; INSERT DATA { :a :is 1 }");
        let said = site.after_judging(&replace, &file, elsewhere).unwrap();
        assert!(!said.contains("due again"), "it was judged twice: {said}");
        finish();
        let edit = || site.update(&curator, "DELETE DATA { :cy :is :here }");
        assert!(site.after_judging(&replace, &file, edit).unwrap_err().contains("without undoing"));
        assert_eq!(site.in_the_lab(), "ann ben");
    }
}

#[test]
fn going_back_ends_an_edit_that_comes_meanwhile_but_no_erasure() {
    let (site, curator) = Site::with_a_job();
    let files = [site.people("1.ttl", "ann"), site.people("2.ttl", "ben")];
    files.iter().for_each(|file| drop(site.ok(REPLACE, file)));
    let edit = || site.update(&curator, "INSERT DATA { GRAPH :lab { :cy :is :here } }");
    site.after_judging(REPLACE, &files[0], edit).unwrap();
    assert_eq!(site.in_the_lab(), "ann");
    let erase = || site.ok("erase --yes --grace 0s <x:ben>", "");
    assert!(site.after_judging(REPLACE, &files[1], erase).unwrap().contains("about erased"));
}

#[test]
fn an_added_file_does_not_end_a_quarantine_that_comes_meanwhile() {
    let (site, curator) = Site::with_a_job();
    for (name, rest) in [("whole.trig", ""), ("part.trig", ":meta { :dump :is 1 }")] {
        let file = site.file(name, &format!(":lab {{ :ann :is :here }} {rest}"));
        site.ok("ingest", &file);
        site.update("", "DROP GRAPH :lab; INSERT DATA { GRAPH :lab { :ben :is :here } }");
        let quarantine = || site.update(&curator, "DROP GRAPH :lab");
        assert!(site.after_judging("ingest", &file, quarantine).unwrap_err().contains("--again"));
        assert_eq!(site.in_the_lab(), "");
    }
}

#[test]
fn a_diff_that_fails_at_once_is_not_saved_as_an_empty_patch() {
    let site = Site::start(1);
    site.update("", "INSERT DATA { :a :is 1 }");
    for (since, is_saved) in [("99", false), (&site.latest().to_string(), true)] {
        let mut diff = site.command(&["diff", "--since", since]).stdout(Stdio::piped()).spawn().unwrap();
        let mut ingest = site.command(&["ingest", "-", "--patch", "--id", "copy"]);
        let ended = ingest.stdin(diff.stdout.take().unwrap()).output().unwrap();
        assert_eq!([diff.wait().unwrap(), ended.status].map(|it| it.success()), [is_saved; 2], "{ended:?}");
    }
}

#[test]
fn a_repeated_import_is_not_saved_if_an_erasure_has_come_while_it_was_held() {
    let site = Site::start(1);
    site.update("", "INSERT DATA { :ann :is :here }");
    let put = |path: &str| site.ask("PUT", path, "text/turtle", "<x:ann> <x:is> <x:here> .").status;
    let import = format!("/batches/units.ttl-{}-2", "0".repeat(tessera_api::ID_DIGITS));
    for (ticket, status) in [(1, 412), (2, 201)] {
        let options = format!("graph=x:units&replace=true&part=import&release=own&hold={ticket}");
        assert_eq!(put(&format!("{import}?{options}")), 202);
        (ticket == 1).then(|| site.ok("erase --yes --no-purge <x:ann>", ""));
        assert_eq!(put(&format!("/batches/own?graph=x:lab&replace=true&with={ticket}&held=1")), status);
    }
}
