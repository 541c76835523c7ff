//! When a file that has been saved is applied anew.

use std::fs::File;
use std::io::Write;

use tessera_testkit::cluster::Cluster;

use crate::{Site, TESSERA};

const REPLACE: &str = "ingest --replace --graph x:lab";

impl Site {
    fn in_the_lab(&self) -> String {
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
        assert!(site.fails(REPLACE, &earlier).contains("erasure"), "{name}");
        assert_eq!(site.in_the_lab(), "tube");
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
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    let secret = site.file("secret", "");
    site.environment.push(("TESSERA_SECRET_FILE".into(), secret));
    let [job, curator] =
        ["job", "curator"].map(|name| site.ok("token --role admin --name", name).trim().to_owned());
    site.environment.push(("TESSERA_TOKEN".into(), job));
    site.start_all();
    site.ok("init --nodes 1", "");
    let (file, curator) = (site.file("lab.ttl", ":ann :is :here ."), format!("--token {curator}"));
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
        site.ok(REPLACE, &file);
        assert_eq!(site.in_the_lab(), expected, "{update}");
    }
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
            assert_eq!(night("cy"), "ann");
        }
    }
}

#[test]
fn the_name_and_the_time_that_gzip_notes_are_no_change() {
    let site = Site::start(1);
    for (day, expected) in [(1, "ann"), (2, "")] {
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
