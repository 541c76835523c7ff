//! Releases, and the plain files and edits beside them.

use tessera_testkit::cluster::{request, wait_until};

use crate::Site;
use crate::repeats::REPLACE;

impl Site {
    fn put(&self, target: &str, turtle: &str) -> (u16, String) {
        let answer = self.ask(
            "PUT",
            &format!("/batches/{target}"),
            "text/turtle",
            &format!("{}{turtle}", crate::PREFIXES),
        );
        (answer.status, answer.json()["batch"].as_str().unwrap_or(&answer.text).to_owned())
    }
}

#[test]
fn over_http_a_release_is_judged_as_the_command_judges_it() {
    let site = Site::start(1);
    let (lab, release) =
        ("?graph=x:lab&replace=true", ":ann :is :here ; :gave [ :ml 1, 2, 3, 4, 5, 6, 7, 8, 9 ] .");
    assert_eq!(site.put(&format!("monday{lab}"), release), (201, "monday".into()));
    for (target, rows) in
        [("more?graph=x:lab", ":ben :is :here ."), ("more?graph=x:lab&draft=d", ":ben :is :here .")]
    {
        let (status, why) = site.put(target, rows);
        assert!(status == 409 && why.contains("edit=true"), "{why}");
    }
    assert_eq!(
        site.ask("PUT", "/batches/quads", "application/n-quads", "<x:a> <x:b> <x:c> <x:lab> .\n").status,
        409
    );
    assert_eq!(site.put("more?graph=x:lab&edit=true", ":ben :is :here .").0, 201);
    site.ok("run", "");
    for (id, draft) in [("tuesday", ""), ("night", "&draft=night")].repeat(2) {
        assert_eq!(site.put(&format!("{id}{lab}{draft}"), release), (200, "monday".into()));
    }
    site.ok("draft publish night", "");
    let (status, why) = site.put(&format!("cut{lab}"), ":ann :is :here .");
    assert!(status == 409 && why.contains("tenth=false"), "{why}");
    assert_eq!(site.in_the_lab(), "ann ben");
    assert_eq!(site.put(&format!("tuesday{lab}&again=true"), release).0, 409);
    assert_eq!(site.put(&format!("wednesday{lab}&again=true"), release), (201, "wednesday".into()));
    assert_eq!(site.in_the_lab(), "ann");
    assert_eq!(site.put(&format!("cut{lab}&tenth=false"), ":cy :is :here .").0, 201);
}

#[test]
fn a_plain_file_that_a_first_release_overtakes_is_refused() {
    for (released, status) in [("x:lab", 409), ("x:other", 201)] {
        let mut site = Site::start(1);
        site.kill(0);
        site.start_node(0, &[("TESSERA_FAILPOINTS", "upload-before-save=sleep:2000@1")]);
        site.wait_ready();
        std::thread::scope(|scope| {
            let plain = scope.spawn(|| site.put("plain?graph=x:lab", ":ben :is :here .").0);
            wait_until("it has been checked", || site.log(0).contains("failpoint upload-before-save"));
            assert_eq!(site.put(&format!("first?graph={released}&replace=true"), ":ann :is :here .").0, 201);
            let (plain, is_overtaken) =
                (plain.join().unwrap(), site.json("GET", "/batches/first")["sequence"] == 1);
            assert_eq!(plain, if is_overtaken { status } else { 201 });
        });
    }
}

#[test]
fn a_plain_file_in_a_draft_is_not_published_into_a_graph_that_has_become_a_sources() {
    let site = Site::start(1);
    let more = site.file("more.trig", ":lab { :ben :is :here }");
    site.ok("ingest --draft night --id more", &more);
    site.ok(REPLACE, &site.file("lab.ttl", ":ann :is :here ."));
    assert!(site.fails("draft publish night", "").contains("--edit"));
    site.ok("withdraw --draft night more", "");
    site.ok("ingest --draft night --edit", &more);
    site.ok("draft publish night", "");
    assert_eq!(site.in_the_lab(), "ann ben");
}

#[test]
fn a_late_retry_of_an_unchanged_release_changes_nothing() {
    let site = Site::start(1);
    let (old, new) = (":ann :is :here ; :gave [] .", ":ben :is :here .");
    let put = |id: &str, rows| site.put(&format!("{id}?graph=x:lab&replace=true"), rows);
    for (id, rows, status) in [("monday", old, 201), ("tuesday", old, 200), ("wednesday", new, 201)] {
        assert_eq!(put(id, rows).0, status);
    }
    for step in ["run", "admin purge"] {
        site.ok(step, "");
        assert_eq!(put("tuesday", old), (200, "monday".into()));
        assert_eq!(put("tuesday", ":cy :is :here .").0, 409);
        site.ok(&format!("{REPLACE} --id thursday"), &site.file("lab.ttl", new));
        assert_eq!(site.in_the_lab(), "ben");
    }
}

#[test]
fn an_empty_file_of_a_release_is_taken_for_a_failed_download() {
    let site = Site::start(1);
    let job = format!("{REPLACE} {}", site.file("one.ttl", ":ann :is :here ."));
    let second = site.file("two.ttl", ":ben :is :here .");
    site.ok(&job, &second);
    std::fs::write(&second, "").unwrap();
    assert!(site.fails(&job, &second).contains("two.ttl is empty"));
    assert_eq!(site.in_the_lab(), "ann ben");
    site.ok(&format!("{job} --force"), &second);
    assert_eq!(site.in_the_lab(), "ann");
}

#[test]
fn an_update_ends_only_the_sources_that_it_sees() {
    let site = Site::start(1);
    site.ok("dataset create study --graphs x:study", "");
    let file = site.file("lab.ttl", ":ann :is :here .");
    for graph in ["x:lab", "x:study", "urn:tessera:unnamed"] {
        site.ok(&format!("ingest --replace --graph {graph}"), &file);
    }
    site.ok("run", "");
    for (options, update, left) in
        [("", "MOVE SILENT :nothing TO :lab", 3), ("--dataset study", "DROP ALL", 2), ("", "DROP NAMED", 1)]
    {
        site.update(options, update);
        assert_eq!(site.ok("sources --json", "").lines().count(), left, "{update}");
    }
}

#[test]
fn the_files_of_a_release_are_saved_together_or_not_at_all() {
    for options in ["", "--compress false", "--skip-bad-lines", "--draft night"] {
        let site = Site::start(1);
        let replace = format!("{REPLACE} {options}");
        let night = |files: &[&str], last| {
            let said = site.ok(&format!("{replace} {}", files.join(" ")), last);
            options.contains("night").then(|| site.ok("draft publish night", ""));
            (said.contains(": saved as"), site.in_the_lab())
        };
        let many = String::from_iter((0..30).map(|it| format!(":tube :ml {it} . ")));
        let one = site.file(
            "one.ttl",
            &format!("PREFIX lab: <http://lab.example/>\n:ann :is :here . _:b :of :ann . [] :ml 1 . {many}"),
        );
        let two = site.directory().join("two.nt").display().to_string();
        std::fs::write(&two, "<x:ben> <x:is> <x:here> .\n_:b <x:at> <x:oslo> .\n").unwrap();
        assert_eq!(night(&[&one, &two], ""), (true, "ann ben".into()));
        assert_eq!(site.json("GET", "/prefixes")["lab"], "http://lab.example/");
        assert_eq!(site.select("", "?b :of :ann ; :at ?x"), "");
        assert_eq!(night(&[&two, &one], ""), (false, "ann ben".into()));

        let broken = site.file("broken.ttl", ":cy :is :here . :cut :is");
        assert!(site.fails(&format!("{replace} {one}"), &broken).contains("broken.ttl:2"));
        assert!(site.fails(&format!("{replace} {one}"), "missing.nt").contains("missing.nt"));
        let small = site.file("small.ttl", ":cy :is :here .");
        assert!(site.fails(&format!("{replace} {two}"), &small).contains("under a tenth"));
        assert_eq!(night(&[&small, &one], ""), (true, "ann cy".into()));
        let source = &site.json("GET", "/sources")[0];
        assert_eq!((&source["source"], &source["head"]["delivery"]["files"]), (&"x:lab".into(), &2.into()));

        night(&[&one, &two], "--one-scope");
        assert_eq!(site.select("", "?b :of :ann ; :at ?x"), "oslo");
    }
}

#[test]
fn a_command_of_an_earlier_release_is_refused_and_no_other_client() {
    let site = Site::start(1);
    let own = concat!("tessera/", env!("CARGO_PKG_VERSION"));
    for (number, (agent, status)) in
        [("tessera/0.4.9", 400), (own, 201), ("curl/7.0.1", 201)].into_iter().enumerate()
    {
        let headers = [("user-agent", agent), ("content-type", "text/turtle")];
        let answer =
            request("PUT", &site.url(0, &format!("/batches/{number}")), &headers, b"<x:a> <x:b> 1 .");
        assert_eq!((answer.status, answer.text.contains("Upgrade")), (status, status == 400), "{agent}");
    }
}
