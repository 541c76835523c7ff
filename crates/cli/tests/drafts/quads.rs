//! Sources of several graphs.

use std::ops::Range;

use tessera_testkit::cluster::wait_until;

use crate::Site;

const FEED: &str = "ingest --replace --source feed";

impl Site {
    /// Each row is a graph, a slash and a person. The graph `-` is the unnamed one.
    fn quad_file(&self, name: &str, start: &str, rows: &str) -> String {
        let line = |row: &str| {
            let (graph, person) = row.split_once('/').unwrap();
            let graph = if graph == "-" { String::new() } else { format!("<x:{graph}>") };
            format!("{start}<x:{person}> <x:is> <x:here> {graph} .\n")
        };
        std::fs::write(self.path(name), String::from_iter(rows.split(' ').map(line))).unwrap();
        self.path(name)
    }

    /// What the graphs have, written alike.
    fn placed(&self) -> String {
        self.ok("run", "");
        let bind = "BIND (CONCAT(COALESCE(SUBSTR(STR(?g), 3), '-'), '/', SUBSTR(STR(?s), 3)) AS ?x)";
        let pattern = "{ GRAPH ?g { ?s :is :here } } UNION { ?s :is :here FILTER NOT EXISTS { GRAPH ?h { ?s :is :here } } }";
        self.select("", &format!("{pattern} {bind}")).replace('"', "")
    }

    fn feed(&self, options: &str, rows: &str) -> String {
        self.ok(&format!("{FEED} {options}"), &self.quad_file("feed.nq", "", rows));
        self.placed()
    }
}

#[test]
fn a_source_owns_the_graphs_that_its_head_names_and_corrections_outlive_its_releases() {
    let site = Site::sealing(3);
    site.update("", "INSERT DATA { GRAPH :a { :old :is :here } GRAPH :notes { :zoe :is :here } }");
    let one = site.quad_file("one.nq", "", "a/ann b/ben");
    site.ok(&format!("{FEED} {one}"), &site.quad_file("two.nq", "", "-/cy a/secret"));
    assert_eq!(site.placed(), "-/cy a/ann a/secret b/ben notes/zoe");
    let listed = &site.json("GET", "/sources")[0];
    assert_eq!((listed["source"].as_str(), listed["graphs"].as_array().unwrap().len()), (Some("feed"), 3));
    site.update(
        "",
        "DELETE DATA { GRAPH :a { :secret :is :here } } ; INSERT DATA { GRAPH :b { :eve :is :here } }",
    );
    assert!(site.ok("corrections", "").contains("x:a x:b"));
    assert!(site.fails("ingest", &site.quad_file("plain.nq", "", "b/dee")).contains("belongs to a source"));
    for other in ["--graph x:b", "--source other"] {
        let refusal = site.fails(&format!("ingest --replace {other}"), &site.path("plain.nq"));
        assert!(refusal.contains("belongs to the source feed"), "{refusal}");
    }

    assert_eq!(site.feed("--id monday", "b/ben c/cy"), "b/ben b/eve c/cy notes/zoe");
    site.ok("withdraw", "monday");
    assert_eq!(site.placed(), "-/cy a/ann b/ben b/eve notes/zoe");
    site.feed("", "b/ben c/cy");
    site.ok("admin purge", "");
    assert_eq!(site.feed("", "a/ann a/secret b/ben"), "a/ann b/ben b/eve notes/zoe");
    site.ok("ingest --source feed", &site.quad_file("night.rdfp", "A ", "a/dee a/secret"));
    assert!(
        site.fails("ingest --source feed", &site.quad_file("wide.rdfp", "A ", "notes/dee"))
            .contains("does not own")
    );
    site.ok("run --rebuild", "");
    assert_eq!(site.placed(), "a/ann a/dee b/ben b/eve notes/zoe");
    site.ok("verify", "");

    let (backup, new) = (site.path("backup"), Site::start(1));
    site.ok("backup", &backup);
    new.ok(&format!("restore --last-seen {}", site.latest()), &backup);
    assert_eq!(new.feed("", "a/secret b/cy"), "b/cy b/eve notes/zoe");
    assert_eq!(new.feed("--again", "a/secret"), "a/secret notes/zoe");
}

#[test]
fn a_dropped_graph_comes_back_with_the_next_release_unless_another_source_has_it() {
    let site = Site::start(1);
    site.feed("", "a/ann b/ben");
    site.update("", "DROP GRAPH :a");
    assert_eq!(site.feed("", "a/ann b/ben"), "a/ann b/ben");
    for rows in ["a/ann b/cy", "b/cy c/dee"] {
        site.feed("--draft night", rows);
        site.update("", "DROP GRAPH :a");
        site.ok("ingest --replace --graph x:a", &site.quad_file("own.nt", "", "-/zoe"));
        site.fails("draft publish night", "");
        site.ok("draft discard night", "");
        assert_eq!(site.feed("", "b/ben c/cy"), "a/zoe b/ben c/cy");
        site.update("", "DROP GRAPH :a");
        site.feed("", "a/ann b/ben");
    }
    site.feed("--draft night", "a/cy c/cy");
    site.ok("draft publish night", "");
    assert_eq!(site.placed(), "a/cy c/cy");
    site.ok("verify", "");
}

#[test]
fn a_release_of_quads_keeps_blank_nodes_across_graphs_and_passes_the_guards() {
    let site = Site::start(1);
    let put = |query: &str, body: &str| {
        site.ask("PUT", &format!("/batches/{query}"), "application/n-quads", body).status
    };
    let rows =
        |label: &str| format!("<x:ann> <x:has> _:{label} <x:a> .\n_:{label} <x:value> \"7\" <x:b> .\n");
    assert_eq!(put("one?replace=true&source=feed", &rows("n")), 201);
    site.placed();
    let before = site.lines("export");
    assert_eq!(
        put("two?replace=true&source=feed", &format!("{}<x:a> <x:b> <x:c> <x:c> .\n", rows("m"))),
        201
    );
    site.placed();
    assert_eq!(site.lines("export").difference(&before).count(), 1);
    let many = String::from_iter((0..1001).map(|it| format!("<x:a> <x:b> <x:c> <x:g{it}> .\n")));
    assert_eq!(put("many?replace=true&source=feed", &many), 400);
    assert_eq!(put("own?replace=true&source=feed", "<x:a> <x:b> <x:c> <urn:tessera:source:feed> .\n"), 400);
    assert_eq!(put("name?replace=true&source=a%20b", &rows("n")), 400);
    assert_eq!(put("plain?graph=urn:tessera:source:feed", &rows("n")), 400);
    site.ok("admin protect", "x:c");
    assert!(site.fails(FEED, &site.quad_file("feed.nq", "", "a/ann")).contains("protected"));
}

#[test]
fn a_chain_of_quads_is_written_whole() {
    let site = Site::start(1);
    site.ok("admin keep-versions", "3");
    let send = |night: usize| {
        let rows = Vec::from_iter(
            (0..6_000).map(|it| format!("{}/p{it}", ["kept".into(), format!("g{night}")][it.min(1)])),
        );
        site.ok(&format!("{FEED} --id night-{night}"), &site.quad_file("feed.nq", "", &rows.join(" ")));
        site.ok("run", "");
    };
    (0..7).for_each(send);
    site.ok("ingest --replace --graph x:g0", &site.quad_file("own.nt", "", "-/zoe"));
    wait_until("a release is whole", || {
        let history = site.json("GET", "/admin/backup");
        history["batches"].as_array().unwrap().iter().any(|it| it["folded"]["is_rewritten"] == true)
    });
    send(7);
    for run in ["run", "run --rebuild"] {
        site.ok(run, "");
        assert_eq!(site.select("", "{ SELECT DISTINCT ?x { GRAPH ?x { ?s :is :here } } }"), "g0 g7 kept");
    }
    site.ok("verify", "");
}

#[test]
fn what_has_freed_a_graph_for_a_source_of_quads_stays_and_that_graphs_limit_holds() {
    let site = Site::start(1);
    site.ok("ingest --replace --graph x:b", &site.quad_file("own.nt", "", "-/zoe"));
    site.feed("", "a/ann");
    site.update("--id drop", "DROP GRAPH :b");
    site.ok("withdraw --draft undo", "drop");
    let many = Vec::from_iter((0..200).map(|it| format!("b/p{it}"))).join(" ");
    site.feed("--id taken", &many);
    assert!(site.fails("withdraw", "drop").contains("taken"));
    site.fails("draft publish undo", "");
    site.ok("admin expect --max-loss 5%", "x:*");
    let fewer = site.quad_file("feed.nq", "", &many[..many.find(" b/p100").unwrap()]);
    assert!(site.fails(FEED, &fewer).contains("would lose"));
}

#[test]
fn a_failed_download_is_refused_after_edits_that_name_no_graph_and_after_a_purge() {
    let site = Site::start(1);
    let rows = |count| Vec::from_iter((0..count).map(|it| format!("g{}/p{it}", it % 4))).join(" ");
    site.feed("", &rows(1000));
    site.update("", "DELETE DATA { :p0 :is :here }");
    for step in ["run", "admin purge"] {
        site.ok(step, "");
        assert!(site.fails(FEED, &site.quad_file("feed.nq", "", &rows(30))).contains("tenth"), "{step}");
    }
    site.ok("admin expect --max-loss 5%", "x:g1");
    assert!(site.fails(FEED, &site.quad_file("feed.nq", "", &rows(500))).contains("may lose 5%"));
    site.update("", "DROP ALL");
    assert_eq!(site.feed("", &rows(2)), "g0/p0 g1/p1");
}

#[test]
fn the_limit_of_loss_holds_for_each_class_across_the_graphs() {
    let site = Site::start(1);
    let hospital = |diagnoses| {
        let rows = |kind, numbers: Range<usize>| {
            String::from_iter(numbers.map(|it| format!(":{kind}{it} a :{kind} . ")))
        };
        let [first, second] = [0, 100].map(|from| rows("Diagnosis", from..from + diagnoses));
        site.file("feed.trig", &format!("{first} :a {{ {second} }} :b {{ {} }}", rows("Reading", 0..4000)))
    };
    site.ok("admin expect --max-loss 5%", "x:*");
    site.ok(FEED, &hospital(100));
    site.ok("run", "");
    assert!(site.fails(FEED, &hospital(90)).contains("20 of the 200 members of <x:Diagnosis>"));
    site.ok(FEED, &hospital(96));
}
