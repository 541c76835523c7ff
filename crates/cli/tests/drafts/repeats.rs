//! Files that are sent again.

use std::fs::File;
use std::io::Write;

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
fn a_job_that_passes_a_file_through_a_staging_graph_works_on_a_quiet_night() {
    let site = Site::start(1);
    let jobs: [(&str, &[&str]); 4] = [
        ("--replace", &["MOVE :staging TO :lab"]),
        ("--again", &["COPY :staging TO :lab", "DROP GRAPH :staging"]),
        (
            "--again",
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
fn a_repeat_succeeds_just_if_its_rows_are_in_force_before_a_purge_and_after() {
    let (site, curator) = Site::with_a_job();
    site.ok("dataset create lab --graphs x:lab", "");
    let confined = format!("--token {}", site.ok("token --role write --name confined --dataset lab", ""));
    let (file, patch) =
        (site.file("lab.ttl", ":ann :is :here . [] :of :ann ."), site.directory().join("out.rdfp"));
    std::fs::write(&patch, "D <x:ben> <x:is> <x:here> .\n").unwrap();
    let (ann, ben) = ("GRAPH :lab { :ann :is :here }", "GRAPH :lab { :ben :is :here }");
    for (file, undo, redo) in [
        (&*file, format!("DELETE DATA {{ {ann} }}"), format!("INSERT DATA {{ {ann} }}")),
        (patch.to_str().unwrap(), format!("INSERT DATA {{ {ben} }}"), format!("DELETE DATA {{ {ben} }}")),
    ] {
        let commands = ["", "--id named", &confined].map(|it| {
            format!(
                "ingest --graph x:lab {}",
                it.replace("named", &format!("named{}", undo.len() + file.len()))
            )
        });
        commands.iter().for_each(|it| drop(site.ok(it, file)));
        for (update, is_in_force) in [(&undo, false), (&redo, true)] {
            site.update(&format!("{curator} --no-wait"), update);
            for _ in 0..2 {
                for command in &commands {
                    let advice = if command.contains("--id") { "a new --id" } else { "--again" };
                    match is_in_force {
                        true => assert!(site.ok(command, file).contains("already saved")),
                        false => assert!(site.fails(command, file).contains(advice), "{command}"),
                    }
                }
                site.ok("admin purge", "");
            }
        }
    }
    assert_eq!(site.in_the_lab(), "ann");
}

#[test]
fn a_file_that_is_applied_anew_keeps_its_blank_nodes() {
    let site = Site::start(1);
    let file = site.file("dump.trig", ":lab { _:tube :of :ann, [] } :meta { _:tube :is :frozen }");
    for _ in 0..3 {
        site.update("", "DROP SILENT GRAPH :lab");
        assert_eq!([0; 2].map(|_| site.ok("ingest --again", &file).contains(": saved as")), [true, false]);
        site.ok("run", "");
        assert_eq!(site.select("", "?tube :is ?x"), "frozen");
        assert_eq!(site.select("", "?tube :of :ann ; :is ?x"), "frozen");
    }
}

#[test]
fn a_command_can_be_repeated_although_its_patch_undoes_some_of_its_file() {
    let site = Site::start(1);
    let (file, patch) =
        (site.file("lab.ttl", ":ann :is :here . :ben :is :here ."), site.directory().join("out.rdfp"));
    std::fs::write(&patch, "D <x:ann> <x:is> <x:here> .\n").unwrap();
    for _ in 0..3 {
        site.ok(&format!("ingest --graph x:lab {file}"), patch.to_str().unwrap());
        assert_eq!(site.in_the_lab(), "ben");
        site.update("", "DELETE DATA { :ben :is :here }");
        site.update("", "INSERT DATA { GRAPH :lab { :ben :is :here } }");
    }
    assert!(site.fails("ingest --graph x:lab", &file).contains("--again"));
}
