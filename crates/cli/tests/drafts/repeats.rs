//! When a file that has been saved is applied anew.

use std::fs::File;
use std::io::Write;

use tessera_api::ID_DIGITS;
use tessera_testkit::cluster::Cluster;

use crate::{Site, TESSERA};

pub const REPLACE: &str = "ingest --replace --graph x:lab";

impl Site {
    /// Commands have the token of a job, unless they get the option for that of a curator.
    pub fn with_a_job() -> (Self, String) {
        let mut site = Self(Cluster::stopped(TESSERA, 1));
        let secret = site.file("secret", "");
        site.environment.push(("TESSERA_SECRET_FILE".into(), secret));
        let [job, curator] =
            ["job", "curator"].map(|name| site.ok("token --role admin --name", name).trim().to_owned());
        site.environment.push(("TESSERA_TOKEN".into(), job));
        site.start_all();
        site.ok("init --nodes 1", "");
        (site, format!("--token {curator}"))
    }

    pub fn in_the_lab(&self) -> String {
        self.ok("run", "");
        self.select("", "GRAPH :lab { ?x :is :here }")
    }
}

#[test]
fn going_back_brings_back_nobody_who_was_erased_after_her_release_had_gone() {
    let site = Site::start(1);
    for (name, option) in [("ann", ""), ("ben", "--no-purge")] {
        let earlier = site.file("earlier.ttl", &format!(":{name} :is :here ."));
        let later = site.file("later.ttl", &format!(":tube :is :here ; :of '{}' .", option.len()));
        for file in [&earlier, &later, &earlier, &later] {
            site.ok(REPLACE, file);
            if file == &later && site.ok("batches", "").matches("later.ttl").count() == 1 {
                // A purge alone is no reason to refuse.
                site.ok("admin purge", "");
            }
        }
        site.ok(&format!("erase --yes <x:{name}>"), option);
        site.ok(REPLACE, &earlier);
        assert_eq!(site.in_the_lab(), "");
    }
}

#[test]
fn a_job_that_passes_a_file_through_a_staging_graph_works_on_a_quiet_night() {
    let site = Site::start(1);
    let jobs: [(&str, &[&str]); 4] = [
        ("--replace", &["MOVE :staging TO :lab"]),
        ("", &["COPY :staging TO :lab", "DROP GRAPH :staging"]),
        (
            "",
            &[
                "CLEAR GRAPH :lab",
                "INSERT { GRAPH :lab { ?s :is ?o } } USING :staging WHERE { ?s :is ?o }",
                "DELETE WHERE { GRAPH :staging { ?s ?p ?o } }",
            ],
        ),
        ("--replace --draft night", &["MOVE :staging TO :lab"]),
    ];
    for (number, (options, updates)) in jobs.into_iter().enumerate() {
        let draft = if options.contains("night") { "--draft night" } else { "" };
        for day in [1, 2, 2] {
            let file = site.file(&format!("lab-{day}.ttl"), &format!(":ann :is :here . :job :is {number} ."));
            site.ok(&format!("ingest --graph x:staging {options}"), &file);
            updates.iter().for_each(|update| drop(site.update(draft, update)));
            if !draft.is_empty() {
                site.ok("draft publish night", "");
                site.ok("admin purge", "");
            }
            assert_eq!(site.in_the_lab(), "ann", "{updates:?}");
        }
    }
    site.ok("erase --yes --grace 0s <x:ann>", "");
    let file = site.directory().join("lab-2.ttl");
    assert!(site.fails("ingest --replace --graph x:staging", file.to_str().unwrap()).contains("erasure"));
}

#[test]
fn a_graph_that_the_job_has_emptied_is_filled_again_and_one_that_a_curator_has_emptied_is_not() {
    let (site, curator) = Site::with_a_job();
    let file = site.file("lab.ttl", ":ann :is :here .");
    for (sender, update, expected) in [
        ("", "DROP GRAPH :lab", "ann"),
        ("", "DROP ALL", "ann"),
        (&curator, "DROP GRAPH :lab", ""),
        (&curator, "MOVE :lab TO :quarantine", ""),
        ("", "DELETE { ?s :is :here } INSERT { ?s :is :there } WHERE { ?s :is :here }", ""),
        ("", "DROP GRAPH :lab; INSERT DATA { GRAPH :lab { :ben :is :here } }", "ben"),
        ("", "INSERT DATA { GRAPH :new { :ben :is :here } }; ADD :new TO :lab; DROP GRAPH :new", "ann ben"),
    ] {
        site.ok(&format!("{REPLACE} --again"), &file);
        site.update(sender, update);
        if expected != "ann" {
            assert!(site.fails(REPLACE, &file).contains("may have been an edit"));
        } else {
            site.ok(REPLACE, &file);
        }
        assert_eq!(site.in_the_lab(), expected, "{update}");
    }
    site.ok("erase --yes --grace 0s <x:ann>", "");
    site.update(&curator, "DROP GRAPH :lab");
    assert!(site.fails(REPLACE, &file).contains("erasure"));
}

#[test]
fn a_replacement_supersedes_the_first_release_again_but_no_supplement_and_no_edit() {
    let site = Site::start(1);
    let [first, extra, second] =
        ["first", "extra", "second"].map(|it| site.file(&format!("{it}.ttl"), &format!(":{it} :is :here .")));
    let add_and_replace = |files: &str| {
        site.ok(&format!("ingest --jobs 1 --graph x:lab {files}"), "");
        site.ok(REPLACE, &second);
        site.in_the_lab()
    };
    let both = format!("{first} {extra}");
    assert_eq!([&both, &both, &first].map(|it| add_and_replace(it)), ["second"; 3]);
    assert_eq!(add_and_replace(&extra), "extra second");
    site.update("", "INSERT DATA { GRAPH :lab { :edit :is :here } }");
    assert!(add_and_replace(&first).contains("edit"));
}

#[test]
fn a_source_of_two_files_is_delivered_whole_if_only_one_has_changed() {
    for drops in [false, true] {
        let site = Site::start(1);
        let night = |name: &str| {
            let options = if drops { "" } else { "--replace" };
            drops.then(|| site.update("--draft night", "DROP SILENT GRAPH :lab"));
            let ingest = "ingest --draft night --graph x:lab";
            site.ok(&format!("{ingest} {options}"), &site.file("one.ttl", ":ann :is :here ."));
            site.ok(ingest, &site.file("two.ttl", &format!(":{name} :is :here .")));
            site.ok("draft publish night", "");
            site.in_the_lab()
        };
        assert_eq!(["ben", "cy", "cy"].map(night), ["ann ben", "ann cy", "ann cy"]);
        if !drops {
            site.update("", "DELETE DATA { :cy :is :here }");
            assert!(
                site.fails(REPLACE, &site.file("one.ttl", ":ann :is :here .")).contains("without undoing")
            );
            assert_eq!(site.in_the_lab(), "ann");
        }
    }
}

#[test]
fn the_name_and_the_time_that_gzip_notes_are_no_change() {
    let site = Site::start(1);
    for (day, expected) in [(9, "ann"), (10, "")] {
        let path = site.directory().join(format!("lab-{day}.nt.gz"));
        let header = flate2::GzBuilder::new().mtime(day).filename(format!("lab-{day}.nt"));
        let mut file = header.write(File::create(&path).unwrap(), flate2::Compression::fast());
        file.write_all(b"<x:ann> <x:is> <x:here> .\n").and_then(|()| file.finish()).unwrap();
        site.ok(REPLACE, path.to_str().unwrap());
        assert_eq!(site.in_the_lab(), expected);
        site.update("", "DELETE DATA { :ann :is :here }");
    }
}

#[test]
fn once_a_repeat_is_withdrawn_the_file_stands_as_it_did_before() {
    let site = Site::start(1);
    let [first, second] =
        ["first", "second"].map(|it| site.file(&format!("{it}.ttl"), &format!(":{it} :is :here .")));
    let repeat_and_withdraw = || {
        let saved = site.ok(&format!("{REPLACE} --again --json"), &first);
        site.ok("withdraw", saved.parse::<serde_json::Value>().unwrap()["batch"].as_str().unwrap());
    };
    site.ok(REPLACE, &first);
    site.update("", "INSERT DATA { GRAPH :lab { :edit :is :here } }");
    repeat_and_withdraw();
    site.ok(REPLACE, &first);
    assert_eq!(site.in_the_lab(), "edit first");
    [&second, &first, &second].iter().for_each(|file| drop(site.ok(REPLACE, file)));
    repeat_and_withdraw();
    assert!(site.fails(REPLACE, &first).contains("withdrawn"));
    assert_eq!(site.in_the_lab(), "second");
}

#[test]
fn an_added_file_comes_back_however_the_job_has_reset_its_graph() {
    let (site, curator) = Site::with_a_job();
    let file = site.file("codes.ttl", ":code :is :here . :wrong :is :here .");
    for (updates, expected) in [
        (&["DROP GRAPH :lab"; 2][..], "code wrong"),
        (&["DELETE WHERE { GRAPH ?g { ?s ?p ?o } }"], "code wrong"),
        (&["DELETE WHERE { ?s ?p ?o }"], "code wrong"),
        (&["INSERT DATA { GRAPH :new { :a :is 1 } }", "MOVE :new TO :lab"], "code wrong"),
        (
            &[
                "INSERT DATA { GRAPH :no { :wrong :is :here } }",
                "DELETE { GRAPH :lab { ?s ?p ?o } } WHERE { GRAPH :no { ?s ?p ?o } }",
            ],
            "code",
        ),
    ] {
        site.ok("ingest --graph x:lab", &file);
        updates.iter().for_each(|update| drop(site.update("", update)));
        match expected {
            "code" => assert!(site.fails("ingest --graph x:lab", &file).contains("may have been an edit")),
            _ => drop(site.ok("ingest --graph x:lab", &file)),
        }
        assert_eq!(site.in_the_lab(), expected, "{updates:?}");
    }

    let dump = site.file("dump.trig", ":lab { :ann :is :here } :meta { :dump :is 1 }");
    site.ok("ingest", &dump);
    site.update("", "DROP GRAPH :meta");
    site.update(&curator, "DELETE DATA { :ann :is :here }");
    site.ok("ingest", &dump);
    assert_eq!(site.in_the_lab(), "code");

    for name in ["old", "new"] {
        site.ok(REPLACE, &file);
        site.ok(
            &format!("ingest --graph x:lab --id {name}"),
            &site.file("two.ttl", &format!(":{name} :is :here .")),
        );
    }
    assert_eq!(site.in_the_lab(), "code new wrong");
}

#[test]
fn an_erasure_is_seen_behind_a_replacement_under_another_name_and_from_a_dataset() {
    let (site, _) = Site::with_a_job();
    site.ok("dataset create lab --graphs x:lab", "");
    let token = site.ok("token --role write --name confined --dataset lab", "");
    for (name, option) in [("ann", String::new()), ("ben", format!("--token {token}"))] {
        let [replace, add] = [REPLACE, "ingest --graph x:lab"].map(|it| format!("{it} {option}"));
        let [monday, tuesday, added] =
            ["1", "2", "added"].map(|it| site.file(&format!("{it}.ttl"), &format!(":{name} :is :here .")));
        [(&replace, &monday), (&replace, &tuesday), (&add, &added)]
            .iter()
            .for_each(|it| drop(site.ok(it.0, it.1)));
        site.ok(&format!("erase --yes --no-purge <x:{name}>"), "");
        site.ok(&replace, &site.file("3.ttl", &format!(":tube :is {} .", option.len())));
        assert!(
            [(&add, &added), (&replace, &tuesday)]
                .iter()
                .all(|it| site.fails(it.0, it.1).contains("erasure"))
        );
    }
}

#[test]
fn what_may_be_a_reset_or_an_edit_is_refused_and_what_misses_the_file_is_neither() {
    let site = Site::start(1);
    let file = site.file("lab.trig", ":lab { :ann :is :here . :ben :is :here }");
    for (command, updates, expected) in [
        ("ingest", &["DELETE WHERE { ?s :is :here ; ?p ?o }"][..], None),
        ("ingest", &["DROP GRAPH :lab; INSERT DATA { GRAPH :lab { :ann :is :here } }"], None),
        ("ingest", &["DELETE { ?s ?p ?o } WHERE { ?s ?p ?o FILTER (?s = :ben) }"], None),
        (REPLACE, &["DELETE { ?s ?p ?o } WHERE { ?s ?p ?o FILTER (?s = :ben) }"], Some("ann")),
        ("ingest", &["DELETE DATA { :ben :is :here }", "CLEAR DEFAULT"], Some("ann")),
        (REPLACE, &["DROP GRAPH :lab", "INSERT DATA { GRAPH :lab { :cy :is :here } }"], None),
        (
            REPLACE,
            &["COPY :lab TO :work", "DELETE DATA { GRAPH :work { :ben :is :here } }", "MOVE :work TO :lab"],
            Some("ann"),
        ),
    ] {
        site.ok(&format!("{command} --again"), &file);
        updates.iter().for_each(|update| drop(site.update("", update)));
        for _ in 0..2 {
            match expected {
                Some(left) => assert_eq!((site.ok(command, &file), site.in_the_lab()).1, left),
                None => assert!(site.fails(command, &file).contains("may have been an edit"), "{updates:?}"),
            }
            site.ok("admin purge", "");
        }
    }
}

#[test]
fn a_graph_that_is_filled_again_alone_still_shares_its_blank_nodes() {
    let site = Site::start(1);
    let file = site.file("dump.trig", ":lab { _:tube :of :ann, [] } :meta { _:tube :is :frozen }");
    for _ in 0..3 {
        site.update("", "DROP SILENT GRAPH :lab");
        assert_eq!([0; 2].map(|_| site.ok("ingest", &file).contains(": saved as")), [true, false]);
        site.ok("run", "");
        assert_eq!(site.select("", "?tube :of :ann ; :is ?x"), "frozen");
    }
}

#[test]
fn a_quiet_night_of_two_files_neither_undoes_a_deletion_nor_makes_it_final() {
    let (site, curator) = Site::with_a_job();
    let add = "ingest --draft night --graph x:lab";
    let deliver = || {
        site.ok(&format!("{add} --replace"), &site.file("one.ttl", ":ann :is :here ."));
        site.ok(add, &site.file("two.ttl", ":ben :is :here . :tube :is :frozen ."));
    };
    let night = || (deliver(), site.ok("draft publish night", ""), site.in_the_lab()).2;
    night();
    deliver();
    site.update(&format!("{curator} --id slip"), "DELETE DATA { :ben :is :here }");
    assert!(site.fails("draft publish night", "").contains("batch slip"));
    site.ok("draft discard night", "");
    site.ok("withdraw slip", "");
    site.update("", "INSERT DATA { GRAPH :ward { :cy :bed 3 } }");
    site.ok("erase --yes --grace 0s <x:cy>", "");
    assert_eq!([site.in_the_lab(), night()], ["ann ben"; 2]);
}

#[test]
fn a_cleanup_by_the_job_is_no_reset_of_a_file_that_a_curator_has_deleted() {
    let (site, curator) = Site::with_a_job();
    let file = site.file("ann.ttl", ":ann :is :here ; :phone 1 .");
    site.ok("ingest --graph x:lab", &file);
    site.update(&curator, "DELETE WHERE { :ann ?p ?o }");
    for _ in 0..2 {
        site.update("", "DELETE WHERE { ?s :phone ?number }");
        site.ok("ingest --graph x:lab", &file);
        assert_eq!(site.in_the_lab(), "");
    }
    site.ok("ingest --graph x:lab --again", &file);
    site.update("", "DELETE WHERE { ?s :phone ?number }");
    site.update(&curator, "DELETE WHERE { :ann ?p ?o }");
    assert!(site.fails("ingest --graph x:lab", &file).contains("may have been an edit"));
    assert_eq!(site.in_the_lab(), "");
    site.ok("ingest --graph x:lab --again", &file);
    site.update("", "DELETE WHERE { ?s :is :here ; ?p ?o }");
    assert!(site.fails("ingest --graph x:lab", &file).contains("may have been an edit"));
    site.ok("ingest --graph x:lab --again", &file);
    site.update(&curator, "INSERT DATA { GRAPH :new { :a :is 1 } }; COPY :lab TO :old; MOVE :new TO :lab");
    assert!(site.fails("ingest --graph x:lab", &file).contains("may have been an edit"));
}

#[test]
fn a_patch_before_a_file_does_not_end_its_quarantine() {
    let (site, curator) = Site::with_a_job();
    let (file, patch) =
        (site.file("lab.ttl", ":ann :is :here . :ben :is :here ."), site.directory().join("out.rdfp"));
    std::fs::write(&patch, "D <x:ann> <x:is> <x:here> .\n").unwrap();
    site.ok("ingest --graph x:lab", &file);
    site.update(&curator, "DROP GRAPH :lab");
    assert!(site.fails(&format!("ingest --graph x:lab {}", patch.display()), &file).contains("--again"));
    assert_eq!(site.in_the_lab(), "");
}

#[test]
fn an_update_that_has_left_a_graph_alone_is_no_reset_of_it() {
    let site = Site::start(1);
    site.ok("dataset create study --graphs x:study", "");
    let file = site.file("lab.ttl", ":ann :is :here . :ben :is :here .");
    let night = || ["ingest", REPLACE].map(|command| site.ok(command, &file));
    night();
    site.update("", "INSERT DATA { GRAPH :study { :a :is 1 } }; DELETE DATA { :ann :is :here }");
    for (options, update) in [("", "MOVE SILENT :nothing TO :lab"), ("--dataset study", "DROP ALL")] {
        site.update(options, update);
        night();
        site.ok("run", "");
        assert_eq!(site.select("", "?x :is :here"), "ben", "{update}");
    }
}

#[test]
fn an_earlier_file_of_release_0_4_is_known_after_an_erasure_although_it_is_packed_anew() {
    let site = Site::start(1);
    let rows = |name| format!("<x:{name}> <x:is> <x:here> .\n[] <x:is> <x:blank> .\n");
    // Their hashes had the time of that day in them.
    for (hash, name) in ["ann", "ben", "cy"].into_iter().enumerate() {
        let path = format!("/batches/lab.ttl.gz-{hash:0ID_DIGITS$x}?graph=x:lab");
        assert!(site.ask("PUT", &path, "text/turtle", &rows(name)).status < 300);
    }
    site.ok("erase --yes --grace 0s <x:ann>", "");
    for name in ["ann", "di"] {
        let path = site.directory().join("lab.ttl.gz");
        let mut file =
            flate2::write::GzEncoder::new(File::create(&path).unwrap(), flate2::Compression::fast());
        file.write_all(rows(name).as_bytes()).and_then(|()| file.finish()).unwrap();
        site.ok("ingest --graph x:lab", path.to_str().unwrap());
    }
    assert_eq!(site.in_the_lab(), "ben cy di");
}

#[test]
fn a_job_in_a_draft_passes_over_live_edits_with_its_own_token() {
    let (site, _) = Site::with_a_job();
    let file = site.file("lab.ttl", ":ann :is :here . :ben :is :here .");
    for expected in ["ann ben", "ben cy"] {
        site.ok(&format!("{REPLACE} --draft night"), &file);
        site.ok("draft publish night", "");
        assert_eq!(site.in_the_lab(), expected);
        site.update("", "DELETE DATA { :ann :is :here }; INSERT DATA { GRAPH :lab { :cy :is :here } }");
    }
    assert!(site.fails(REPLACE, &file).contains("may have been an edit"));
}
