//! Releases of several files, of which the nodes store only the difference.

use std::collections::BTreeSet;

use serde_json::Value;
use tessera_testkit::cluster::{Cluster, wait_until};

use crate::repeats::REPLACE;
use crate::{Site, TESSERA};

const ENTRIES: usize = 300;
const FILES: usize = 6;

/// Each has two rows of its own, and a structure of three. A night changes a row of one entry in 50, and the structure of another.
fn entry(number: usize, night: usize) -> String {
    let last_change = |offset| (1..=night).rfind(|it| number % 50 == it + offset).unwrap_or(0);
    let (name, mass, label) = (last_change(0), last_change(25), (number + 7 * night) % ENTRIES);
    format!(
        "<x:e{number}> <x:is> <x:here> .\n<x:e{number}> <x:name> \"{name}\" .\n<x:e{number}> <x:has> _:a{label} .\n\
         _:a{label} <x:part> _:b{label} .\n_:b{label} <x:mass> \"{number}.{mass}\" .\n"
    )
}

impl Site {
    /// The paths of a night's files, between which the entries move.
    fn dump(&self, night: usize) -> Vec<String> {
        let write = |file| {
            let entries = (0..ENTRIES).rev().filter(|it| (it + it / 7 * night) % FILES == file);
            let path = self.directory().join(format!("{night}-{file}.nt"));
            std::fs::write(&path, String::from_iter(entries.map(|it| entry(it, night)))).unwrap();
            path.display().to_string()
        };
        (0..FILES).map(write).collect()
    }

    pub(crate) fn send_dump(&self, night: usize, options: &str) -> String {
        self.ok(&format!("{REPLACE} {options} {}", self.dump(night).join(" ")), "")
    }

    fn head(&self) -> Value {
        self.json("GET", "/sources")[0]["head"].clone()
    }

    /// How many rows came and went with the head.
    pub(crate) fn stored(&self) -> [u64; 2] {
        ["came", "went"].map(|it| self.head()["delivery"]["difference"][it].as_u64().unwrap())
    }

    #[track_caller]
    pub(crate) fn assert_holds(&self, night: usize) {
        self.ok("run", "");
        let query = "SELECT ?e ?name ?mass { GRAPH <x:lab> { ?e <x:name> ?name ; <x:has> [ <x:part> [ <x:mass> ?mass ] ] } }";
        let expected = (0..ENTRIES).map(|number| {
            let text = entry(number, night);
            let values = Vec::from_iter(text.split('"').skip(1).step_by(2));
            format!("<x:e{number}>\t\"{}\"\t\"{}\"", values[0], values[1])
        });
        let rows = self.ok("query", query);
        assert_eq!(BTreeSet::from_iter(rows.lines().skip(1).map(str::to_owned)), expected.collect());
        assert_eq!(self.json("GET", "/holdings?graph=x:lab")["triples"], 5 * ENTRIES);
        let all = self.ok("query", "SELECT * { GRAPH <x:lab> { ?s ?p ?o } }");
        assert_eq!(all.lines().count(), 1 + 5 * ENTRIES);
    }

    fn changed_rows(&self) -> usize {
        self.ok("diff", "").lines().filter(|it| it.starts_with(['A', 'D'])).count()
    }
}

#[test]
fn only_the_difference_is_stored_through_withdrawals_drafts_purges_and_a_restore() {
    let site = Site::sealing(3);
    site.send_dump(0, "");
    site.assert_holds(0);
    let expect_night = |site: &Site, night| {
        site.assert_holds(night);
        assert_eq!((site.stored(), site.changed_rows()), ([24, 24], 48), "night {night}");
    };
    for night in 1..=2 {
        assert!(site.send_dump(night, &format!("--id night-{night}")).contains("1,500 triples"));
        expect_night(&site, night);
    }
    assert!(site.fails("withdraw night-1", "").contains("withdraw night-2 first"));
    site.ok("withdraw night-2", "");
    site.assert_holds(1);
    site.send_dump(2, "");
    expect_night(&site, 2);

    site.send_dump(3, "--draft night");
    site.ok("admin purge", "");
    site.ok("draft publish night", "");
    expect_night(&site, 3);
    site.send_dump(4, "");
    expect_night(&site, 4);
    // One file is the same release, and so is the same with a line twice.
    let whole = site.directory().join("whole.nt");
    std::fs::write(&whole, String::from_iter((0..=ENTRIES).map(|it| entry(it % ENTRIES, 4)))).unwrap();
    assert!(site.ok(REPLACE, whole.to_str().unwrap()).contains("already saved"));
    site.send_dump(5, "--again");
    site.assert_holds(5);
    assert_eq!((site.head()["delivery"]["difference"].is_null(), site.changed_rows()), (true, 48));
    site.send_dump(6, "");
    expect_night(&site, 6);
    site.send_dump(6, "--id unchanged");
    site.ok("run --rebuild", "");
    site.assert_holds(6);
    site.ok("verify", "");

    let (backup, mut restored) =
        (site.directory().join("backup").display().to_string(), Site(Cluster::stopped(TESSERA, 1)));
    site.ok("backup", &backup);
    restored.start_all();
    restored.init();
    restored.ok("restore --last-seen 30", &backup);
    restored.assert_holds(6);
    restored.send_dump(7, "");
    expect_night(&restored, 7);
    restored.send_dump(6, "--id unchanged");
    restored.assert_holds(7);
}

#[test]
fn a_file_that_is_empty_once_it_is_unpacked_is_a_failed_download() {
    let site = Site::start(1);
    let empty = site.directory().join("last.nt.zst");
    std::fs::write(&empty, zstd::encode_all(&b""[..], 1).unwrap()).unwrap();
    let files = format!("{} {}", site.dump(0).join(" "), empty.display());
    assert!(site.fails(&format!("{REPLACE} {files}"), "").contains("last.nt.zst is empty"));
    site.ok(&format!("{REPLACE} --force {files}"), "");
    site.assert_holds(0);
}

#[test]
fn a_node_that_dies_during_the_comparison_costs_only_its_files() {
    for failpoint in ["release-after-file", "release-while-reading", "release-after-picking"] {
        let mut site = Site(Cluster::start(TESSERA, 4));
        site.send_dump(0, "");
        site.ok("run", "");
        site.kill(3);
        site.start_node(3, &[("TESSERA_FAILPOINTS", &format!("{failpoint}=crash@1"))]);
        site.wait_ready();
        site.send_dump(1, "");
        site.wait_for_exit(3);
        site.assert_holds(1);
        assert_eq!(site.stored(), [24, 24], "{failpoint}");
    }
}

#[test]
fn a_cut_file_and_a_sender_that_dies_save_nothing_and_the_next_command_goes_on() {
    let mut site = Site::start(1);
    site.send_dump(0, "");
    let (files, first) = (site.dump(1), site.head());
    let (text, command) =
        (std::fs::read(&files[0]).unwrap(), format!("{REPLACE} --jobs 1 {}", files.join(" ")));
    std::fs::write(&files[0], &text[..text.len() - 9]).unwrap();
    assert!(site.fails(&command, "").contains("1-0.nt:"));
    std::fs::write(&files[0], text).unwrap();

    site.kill(0);
    site.start_node(0, &[("TESSERA_FAILPOINTS", "release-after-file=sleep:5000@2")]);
    site.wait_ready();
    let mut sender = site.command(&crate::arguments(&command, "")).spawn().unwrap();
    wait_until("two files are staged", || site.log(0).contains("failpoint release-after-file"));
    sender.kill().and_then(|()| sender.wait()).unwrap();
    let has_finished = site.head() != first;
    let again = site.command(&crate::arguments(&command, "")).output().unwrap();
    let said = String::from_utf8_lossy(&again.stderr);
    assert!(again.status.success() && (has_finished || said.contains("of the 6 files already")), "{said}");
    site.assert_holds(1);
    assert_eq!(site.stored(), [24, 24]);
}

#[test]
fn a_release_of_several_senders_is_saved_by_the_last_and_a_lost_part_is_named() {
    let mut site = Site::start(3);
    let part = |site: &Site, night: usize, part: usize| {
        let files = site.dump(night)[2 * part..][..2].join(" ");
        format!("{REPLACE} --release night-{night} --part {part}/3 --url {} {files}", site.url(part, ""))
    };
    std::thread::scope(|scope| {
        for command in (0..3).map(|it| part(&site, 0, it)).collect::<Vec<_>>() {
            let site = &site;
            scope.spawn(move || site.ok(&command, ""));
        }
    });
    site.assert_holds(0);
    assert!(site.ok(&part(&site, 1, 2), "").contains("waits for these parts: 0, 1"));
    assert!(site.ok(&part(&site, 1, 1), "").contains("waits for these parts: 0\n"));
    site.kill(2);
    site.start_node(2, &[]);
    site.wait_ready();
    assert!(site.fails(&part(&site, 1, 0), "").contains("any node that answers: 2."));
    site.assert_holds(0);
    assert!(site.ok(&part(&site, 1, 2), "").contains(": saved as batch night-1"));
    assert!(site.ok(&part(&site, 1, 0), "").contains("already saved"));
    assert!(site.fails(&part(&site, 2, 0).replace("night-2", "night-1"), "").contains("other content"));
    site.assert_holds(1);
    assert_eq!((site.stored(), &site.head()["delivery"]["files"]), ([24, 24], &FILES.into()));
}

#[test]
fn the_senders_of_a_release_that_is_not_saved_never_all_succeed() {
    let mut site = Site::start(1);
    let files = site.dump(0);
    let part = |part: usize, options: &str| {
        format!("{REPLACE} --release night --part {part}/3 {options} {}", files[2 * part..][..2].join(" "))
    };
    site.ok(&part(0, ""), "");
    for option in ["--again", "--draft other"] {
        assert!(site.fails(&part(1, option), "").contains(&format!("in its {}", &option[..7])));
    }
    assert!(site.fails(&part(1, "").replace("x:lab", "x:other"), "").contains("in its --graph"));
    assert!(site.fails(&part(1, "").replace("1/3", "1/2"), "").contains("number of parts"));
    site.ok(&part(1, ""), "");
    site.kill(0);
    site.start_node(0, &[]);
    site.wait_ready();
    assert!(site.ok("sources", "").contains("release night of <x:lab> waits for these of its 3 parts: 2"));
    assert!(site.fails(&part(2, ""), "").contains("any node that answers: 0, 1."));
    // The job can be repeated in any order.
    assert!(site.ok(&part(2, ""), "").contains("waits for these parts: 0, 1"));
    assert!(site.ok(&part(0, ""), "").contains("waits for these parts: 1"));
    assert!(site.ok(&part(1, ""), "").contains(": saved as batch night"));
    site.assert_holds(0);
    assert!(!site.ok("sources", "").contains("not saved"));
    assert!(site.ok(&part(1, ""), "").contains("already saved"));
    site.send_dump(1, "");
    assert!(site.fails(&part(1, ""), "").contains("has since been replaced"));
}

#[test]
fn each_sender_learns_by_itself_that_its_release_was_saved() {
    // (the last sender's node, the options, the night before)
    for (failpoint, options, before) in [
        ("", "", 0),
        ("upload-after-save=crash", "", 0),
        ("upload-after-save=crash", "--draft night", 0),
        ("", "--again", 0),
        ("", "", 1),
    ] {
        let (mut site, case) = (Site::start(1), format!("{failpoint} {options} {before}"));
        site.send_dump(before, "--id before");
        site.restart(0, failpoint);
        let files = [site.dump(1), site.dump(2)];
        let part = |files: &[String], part: usize| {
            format!(
                "{REPLACE} {options} --release night --part {part}/3 {}",
                files[2 * part..][..2].join(" ")
            )
        };
        (0..2).for_each(|it| assert!(site.ok(&part(&files[0], it), "").contains("waits for")));
        let last = part(&files[0], 2);
        let last = site.command(&crate::arguments(&last, "")).env("TESSERA_PATIENCE", "0").output();
        assert!(last.unwrap().status.success() || !failpoint.is_empty(), "{case}");
        for step in ["sources", "admin purge"] {
            site.restart(0, "");
            site.ok(step, "");
            for number in [1, 0, 2] {
                assert!(site.fails(&part(&files[1], number), "").contains("other content"), "{case}");
                assert!(site.ok(&part(&files[0], number), "").contains("already saved"), "{case}");
            }
        }
        assert!(site.fails(&part(&files[0], 0).replace("0/3", "0/2"), "").contains("other content"));
        if options.contains("draft") {
            site.ok("draft publish night", "");
            assert!(site.ok(&part(&files[0], 1), "").contains("already saved"));
        }
        site.assert_holds(1);
    }
}

#[test]
fn the_retry_of_an_unchanged_release_is_not_told_of_other_rows() {
    let site = Site::start(1);
    for (night, id) in [(0, "monday"), (1, "tuesday"), (1, "wednesday")] {
        site.send_dump(night, &format!("--id {id}"));
    }
    assert!(site.send_dump(1, "--id wednesday").contains("already saved as batch tuesday"));
    site.ok("withdraw tuesday", "");
    let retry = format!("{REPLACE} --id wednesday {}", site.dump(1).join(" "));
    assert!(site.fails(&retry, "").contains("has since been replaced or withdrawn"));
    site.assert_holds(0);
}

#[test]
fn a_retry_that_overtakes_its_first_try_is_no_other_content() {
    let mut site = Site::start(3);
    site.send_dump(0, "");
    site.restart(0, "upload-before-save=sleep:3000@1");
    let whole = site.directory().join("whole.nt");
    std::fs::write(&whole, String::from_iter((0..ENTRIES).map(|it| entry(it, 1)))).unwrap();
    let send = |node| {
        site.ok(
            &format!("{REPLACE} --again --id night --url {}", site.url(node, "")),
            whole.to_str().unwrap(),
        )
    };
    std::thread::scope(|scope| {
        scope.spawn(|| send(0));
        wait_until("it has been compared", || site.log(0).contains("failpoint upload-before-save"));
        send(1);
    });
    site.assert_holds(1);
}

#[test]
fn a_release_that_another_overtakes_is_compared_again() {
    for overtaking in ["withdraw night-1", "release"] {
        let mut site = Site::start(1);
        site.send_dump(0, "");
        site.send_dump(1, "--id night-1");
        site.kill(0);
        site.start_node(0, &[("TESSERA_FAILPOINTS", "upload-before-save=sleep:3000@1")]);
        site.wait_ready();
        std::thread::scope(|scope| {
            scope.spawn(|| site.send_dump(2, "--id night-2"));
            wait_until("it has been compared", || site.log(0).contains("failpoint upload-before-save"));
            match overtaking {
                "release" => drop(site.send_dump(3, "--id night-3")),
                // On a very busy machine it comes second, and is refused.
                _ => drop(site.command(&crate::arguments(overtaking, "")).output()),
            }
        });
        site.assert_holds(if site.head()["batch"] == "night-2" { 2 } else { 3 });
    }
}

#[test]
fn the_filter_follows_a_record_through_files_on_several_nodes() {
    let site = Site::start(3);
    let release = |day: u8| {
        let files = [
            format!(":ann :is :here . :ben :is :here . :day :is {day} ."),
            ":visit :patient :ann . :call :patient :ben .".to_owned(),
            ":visit :result :test . :call :result :scan .".to_owned(),
            ":test :value [ :ml 1 ] . :scan :value [ :ml 2 ] .".to_owned(),
        ];
        let paths = files.iter().enumerate().map(|(at, text)| site.file(&format!("{at}.ttl"), text));
        site.ok(&format!("{REPLACE} {}", Vec::from_iter(paths).join(" ")), "");
        site.ok("run", "");
    };
    site.ok("admin owns ^<x:patient> ^<x:patient>/<x:result>", "");
    site.ok("admin block", "<x:ann>");
    for day in [1, 2] {
        release(day);
        assert_eq!(
            [site.select("", "?x :is :here"), site.select("", "?x :result []"), site.select("", "[] :ml ?x")],
            ["ben", "call", "2"]
        );
    }
    assert_eq!(site.stored(), [1, 1]);
}

#[test]
fn nodes_compare_with_chunks_that_others_hold_whether_or_not_any_remembers_them() {
    let mut site = Site::start(6);
    site.send_dump(0, "");
    site.send_dump(1, "");
    site.assert_holds(1);
    (0..6).for_each(|node| site.kill(node));
    site.start_all();
    for night in [2, 3] {
        site.send_dump(night, "");
        site.assert_holds(night);
        assert_eq!(site.stored(), [24, 24]);
    }
}
