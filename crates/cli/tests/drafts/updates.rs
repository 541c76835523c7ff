//! An update is saved, and published, only where it does what it did when it was evaluated.

use fastrand::Rng;
use tessera_testkit::cluster::{Cluster, Signal, request, retried, wait_until};

use crate::histories::seeds;
use crate::{PREFIXES, Site, TESSERA};

impl Site {
    /// Publishes a draft, or else discards it and gives the reason.
    pub fn refusal_of(&self, draft: &str) -> Option<String> {
        let answer = self.ask("POST", &format!("/drafts/{draft}/publish"), "", "");
        assert!([200, 409].contains(&answer.status), "{answer:?}");
        (answer.status == 409).then(|| self.ok("draft discard", draft)).map(|_| answer.text)
    }

    /// Has the first few records sealed, on a cluster that is [sealing](Self::sealing).
    pub fn seal_first(&self) {
        let first = self.latest();
        (0..16).for_each(|n| {
            _ = self.update("", &format!("INSERT DATA {{ GRAPH :filler {{ :a :b {} }} }}", first + n))
        });
        wait_until("the first records are sealed", || {
            let metrics = self.get(0, "/metrics").text;
            metrics.lines().any(|it| it.starts_with("tessera_sealed_batches ") && !it.ends_with(" 0"))
        });
    }
}

#[test]
fn an_update_that_names_a_stored_blank_node_reads_the_batches_that_wait() {
    let site = Site::start(1);
    site.update("", "INSERT DATA { :freezer :stock [ :count 0 ] }");
    let node = site.select("", ":freezer :stock ?x").replace("_:", "urn:tessera:blank:");
    let read = format!("VALUES ?b {{ <{node}> }} ?b :count ?n BIND(?n + 1 AS ?m)");
    for options in ["--no-wait", "--no-wait", ""] {
        site.update(
            options,
            &format!("DELETE {{ ?b :count ?n }} INSERT {{ ?b :count ?m }} WHERE {{ {read} }}"),
        );
    }
    assert_eq!(site.select("", "[] :count ?x"), "3");
}

#[test]
fn all_graphs_of_a_dataset_are_only_its_own() {
    for (graphs, left) in [("x:in", "out unnamed"), ("x:in urn:tessera:unnamed", "out")] {
        let site = Site::start(1);
        site.ok(&format!("dataset create project --graphs {graphs}"), "");
        site.update("", "INSERT DATA { :unnamed :p 1 GRAPH :in { :in :p 1 } GRAPH :out { :out :p 1 } }");
        site.update("--dataset project", "DROP ALL");
        assert_eq!(site.select("", "?x :p 1"), left);
    }
}

#[test]
fn a_draft_is_refused_exactly_if_a_live_change_reaches_what_its_update_wrote() {
    // Each writes something for just the samples with consent, or else for the consent of each.
    let updates = [
        "INSERT { ?s :note [ :says ?c ] } WHERE { ?s :consent ?c }",
        "INSERT { ?s :note ?b . ?b :says ?c } WHERE { ?s :consent ?c BIND(BNODE() AS ?b) }",
        "INSERT { ?s :at ?t } WHERE { ?s :consent true BIND(NOW() AS ?t) FILTER(?t <= NOW()) }",
        "INSERT { ?id :of ?s } WHERE { SELECT ?s (UUID() AS ?id) { ?s :consent true } }",
        "INSERT { :log :line ?l } WHERE { ?s :consent true BIND(CONCAT(STR(?s), STRUUID()) AS ?l) }",
        "INSERT { ?s :lot ?r } WHERE { ?s :consent [] OPTIONAL { ?s :consent true BIND(RAND() AS ?r) } }",
        "INSERT { ?s :id ?id } WHERE { { ?s :consent true BIND(UUID() AS ?id) } UNION { ?s a :Other BIND(UUID() AS ?id) } }",
        "INSERT { ?s :part ?id, [] } WHERE { ?s :consent [] BIND(UUID() AS ?id) }; INSERT { ?p a :Free } WHERE { ?s :consent true ; :part ?p }",
        "INSERT { ?s :tag [] } WHERE { ?s :consent [] }; INSERT { ?s :at ?t } WHERE { ?s :consent true BIND(NOW() AS ?t) }",
    ];
    let site = Site::sealing(1);
    let set = |given: &[bool; 4]| {
        let rows = String::from_iter(given.iter().zip(0..).map(|(it, n)| format!(":s{n} :consent {it} . ")));
        site.update("", &format!("CLEAR GRAPH :consents; INSERT DATA {{ GRAPH :consents {{ {rows} }} }}"));
    };
    for seed in seeds() {
        let (mut random, mut given) = (Rng::with_seed(seed), [true, true, false, false]);
        set(&given);
        for update in updates {
            site.update("--draft edit", update);
            let read = given;
            given.swap(random.usize(..4), random.usize(..4));
            set(&given);
            let refusal = site.refusal_of("edit");
            assert_eq!(refusal.is_some(), read != given, "seed {seed}, {update}: {refusal:?}");
        }
    }
}

#[test]
fn an_update_with_more_rows_than_are_held_is_judged_alike() {
    let site = Site::start(1);
    let numbers = String::from_iter((0..640).map(|n| format!(":n{n} :is {n} . ")));
    site.update("", &format!("INSERT DATA {{ {numbers} }}"));
    site.update(
        "--draft all --no-wait",
        "INSERT { ?a ?b ?t } WHERE { ?a :is [] . ?b :is [] BIND(NOW() AS ?t) }",
    );
    site.update("", "INSERT DATA { :other :p 1 }");
    assert_eq!(site.refusal_of("all"), None);
}

#[test]
fn an_update_whose_solutions_are_drawn_by_lot_needs_the_version_that_was_reviewed() {
    let site = Site::start(1);
    site.update("", "INSERT DATA { :a a :Sample . :b a :Sample }");
    site.update(
        "--draft lot",
        "INSERT { ?s :lot ?r } WHERE { ?s a :Sample BIND(RAND() AS ?r) FILTER(?r < 2) }",
    );
    site.update("", "INSERT DATA { :other :p 1 }");
    assert!(site.fails("draft publish lot", "").contains("--if-match 2"));
    site.ok("draft publish lot --if-match 2", "");
}

#[test]
fn an_update_that_empties_a_graph_takes_no_later_live_edit_with_it() {
    let site = Site::sealing(1);
    let updates = [
        "MOVE :new TO :old",
        "COPY :new TO :old",
        "DROP NAMED",
        "DROP GRAPH :old",
        "CLEAR GRAPH :old; INSERT DATA { :a :b 1 }",
    ];
    for (number, update) in updates.iter().enumerate() {
        site.update("", "INSERT DATA { GRAPH :new { :a :p 1 } GRAPH :old { :a :p 2, 3 } }");
        site.update(&format!("--id slip-{number}"), "DELETE DATA { :a :p 3 }");
        site.update("--draft review", update);
        site.ok(&format!("withdraw slip-{number}"), "");
        assert!(site.refusal_of("review").is_some_and(|it| it.contains("edit of <x:a> <x:p> ")), "{update}");
        site.update("--draft review", update);
        site.update("", "INSERT DATA { GRAPH :old { :curated :p 1 } }");
        (0..8).for_each(|n| _ = site.update("--no-wait", &format!("INSERT DATA {{ :other :p {n} }}")));
        assert!(site.refusal_of("review").is_some_and(|it| it.contains("<x:old>")), "{update}");
        site.update("--draft review", update);
        site.update("", "DELETE DATA { :other :p 1 }");
        assert_eq!(site.refusal_of("review"), None, "{update}");
    }
}

#[test]
fn a_confined_tokens_deletion_is_published_by_anybody_after_an_unrelated_change() {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    let secret = site.file("secret", "");
    site.environment.push(("TESSERA_SECRET_FILE".into(), secret));
    let [admin, lab] =
        ["admin", "write --name lab --graphs x:lab"].map(|it| site.ok(&format!("token --role {it}"), ""));
    site.environment.push(("TESSERA_TOKEN".into(), admin.trim().to_owned()));
    site.start_all();
    site.ok("init --nodes 1", "");
    site.update("", "INSERT DATA { GRAPH :lab { :a a :Tube . :b a :Tube . :Tube rdfs:subClassOf :Thing } }");
    let mut update =
        site.command(&["update", "--draft", "tidy", &format!("{PREFIXES}DELETE WHERE {{ :a ?p ?o }}")]);
    assert!(update.env("TESSERA_TOKEN", lab.trim()).output().unwrap().status.success());
    site.update("", "INSERT DATA { :other :p 1 }");
    site.ok("draft publish tidy", "");
    assert_eq!(site.select("", "?x a :Tube"), "b");
}

#[test]
fn a_change_of_the_live_rules_is_neither_undone_nor_overlooked() {
    let site = Site::start(1);
    site.update("", "INSERT DATA { :a :p 1 }");
    site.ok("admin rules rdfs --draft trial", "");
    site.update("--draft edit", "INSERT DATA { :a :p 2 }");
    site.ok("admin rules owl-horst consistency", "");
    assert!(site.fails("draft publish trial", "").contains("owl-horst + consistency"));
    assert!(site.fails("draft publish edit --if-match 1", "").contains("not the latest"));
    site.ok("admin rules rdfs --draft trial", "");
    site.ok("draft publish trial", "");
}

#[test]
fn a_draft_takes_in_no_sealed_batch_from_after_its_base() {
    let mut site = Site(Cluster::stopped(TESSERA, 4));
    site.environment.push(("TESSERA_VOLUME_RECORDS".into(), "6".into()));
    (0..3).for_each(|node| site.start_node(node, &[]));
    site.start_node(3, &[("TESSERA_FAILPOINTS", "update-evaluated=stop@1")]);
    site.init();
    site.update("", "INSERT DATA { :first a :Row }");
    site.ok("tag kept", "");
    std::thread::scope(|scope| {
        let options = format!("--draft trial --url {}", site.url(3, ""));
        let site = &site;
        scope.spawn(move || site.update(&options, "INSERT { ?x :seen 1 } WHERE { ?x a :Row }"));
        wait_until("the update has read version 1", || site.log(3).contains("failpoint update-evaluated"));
        site.update("", "INSERT DATA { :later a :Row }");
        site.signal(3, Signal::CONT);
    });
    let base = site.json("GET", "/drafts/trial")["base"].to_string();
    let rows = site.select(&format!("--version {base}"), "?x a :Row");
    site.seal_first();
    site.update("--draft trial", "INSERT DATA { :edit :p 1 }");
    assert_eq!(site.select("--draft trial", "?x a :Row"), rows);
}

#[test]
fn a_late_try_of_a_discarded_change_joins_no_later_draft() {
    let site = Site::start(1);
    let send = |number| {
        let headers = [
            ("content-type", "application/sparql-update"),
            ("tessera-batch", "edit"),
            ("tessera-request", number),
        ];
        retried(|| {
            request("POST", &site.url(0, "/sparql?draft=trial"), &headers, b"INSERT DATA { <x:a> <x:p> 1 }")
        })
        .status
    };
    assert_eq!([send("1"), send("1")], [200; 2]);
    site.ok("draft discard trial", "");
    site.update("--draft trial", "INSERT DATA { :b :p 1 }");
    assert_eq!((send("1"), &*site.select("--draft trial", "?x :p 1")), (409, "b"));
    assert_eq!((send("2"), &*site.select("--draft trial", "?x :p 1")), (200, "a b"));
}

#[test]
fn the_graph_store_writes_only_the_graph_that_is_named_and_creates_none_that_has_triples() {
    let site = Site::start(1);
    let quad =
        |method, path| site.ask(method, path, "application/n-quads", "<x:s> <x:p> <x:o> <x:g> .\n").status;
    assert_eq!([quad("POST", "/store?graph=x:lab"), quad("POST", "/store?default")], [400; 2]);
    assert_eq!([quad("PUT", "/batches/waiting"), quad("PUT", "/store?graph=x:g")], [201, 200]);
    site.update("--id slip", "DROP GRAPH :g");
    site.ok("withdraw slip", "");
    assert_eq!(quad("PUT", "/store?graph=x:g"), 200);
}

#[test]
fn deleting_a_graph_of_the_store_takes_no_later_live_edit_with_it() {
    let site = Site::start(1);
    site.json("DELETE", "/store?graph=x:old&draft=tidy");
    site.ok(
        "ingest",
        &site.file(
            "many.trig",
            &String::from_iter(('\u{100}'..'\u{200}').map(|it| format!(":o{it} {{ :a :p 1 }} "))),
        ),
    );
    assert_eq!(site.refusal_of("tidy"), None, "a record that covers the graph");
    site.json("DELETE", "/store?graph=x:old&draft=tidy");
    site.update("", "INSERT DATA { GRAPH :old { :curated :p 1 } }");
    assert!(site.refusal_of("tidy").is_some_and(|it| it.contains("<x:old>")));
}

#[test]
fn an_update_is_not_published_unasked_without_a_batch_that_it_has_read() {
    let site = Site::start(1);
    for (id, place) in [("purged", "--draft edit"), ("own", "--draft edit"), ("live", "")] {
        site.update(&format!("--id {id} {place}"), &format!("INSERT DATA {{ :{id} :consent true }}"));
        site.update(
            "--draft edit",
            "INSERT DATA { :a :p 1 }; INSERT { ?s a :Released } WHERE { ?s :consent true }",
        );
        site.ok("withdraw --draft edit", id);
        if id == "purged" {
            site.ok("admin purge", "");
        }
        let reviewed = format!("--if-match {}", site.latest());
        assert!(site.fails("draft publish edit", "").contains(&reviewed));
        site.ok(&format!("draft publish edit {reviewed}"), "");
    }
    assert_eq!(site.select("", "?x a :Released"), "live own purged");
}

#[test]
fn a_value_that_is_drawn_for_several_solutions_is_published_only_for_the_same_ones() {
    let site = Site::start(1);
    for drawing in
        ["?donor a :Donor BIND(BNODE() AS ?new)", "{ SELECT ?donor (UUID() AS ?new) { ?donor a :Donor } }"]
    {
        for (donor, is_stale) in [("bob", true), ("ann", false)] {
            let others = ":ann a :Donor . :bob a :Donor . :s1 :from :ann . :s3 :from :bob";
            site.update("", &format!("DROP ALL; INSERT DATA {{ {others} . :s2 :from :ann }}"));
            site.update(
                "--draft edit",
                &format!("INSERT {{ ?s :alias ?new }} WHERE {{ {drawing} ?s :from ?donor }}"),
            );
            site.update(
                "",
                &format!("DELETE DATA {{ :s2 :from :ann }}; INSERT DATA {{ :s2 :from :{donor} }}"),
            );
            assert_eq!(site.refusal_of("edit").is_some(), is_stale, "{drawing}");
        }
    }
}

#[test]
fn a_deletion_is_a_retry_whatever_has_been_protected_since() {
    let site = Site::start(1);
    for (id, protect) in [("before", "admin protect"), ("after", "admin protect --remove")] {
        site.update(&format!("--id {id}"), "DELETE DATA { :a :p 1 }");
        site.update("", "INSERT DATA { :a :p 1 }");
        site.ok(protect, "x:unrelated");
        site.update(&format!("--id {id}"), "DELETE DATA { :a :p 1 }");
        assert!(site.fails(&format!("update --id {id}"), "DELETE DATA { <x:a> <x:p> 2 }").contains("409"));
        assert_eq!(site.select("", "?x :p 1"), "a");
    }
}

#[test]
fn an_update_whose_solutions_do_not_show_which_share_a_drawn_value_needs_a_review() {
    let site = Site::start(1);
    let arm = |role| format!("{{ {{ ?d a :Donor BIND(UUID() AS ?new) }} ?s {role} ?d }}");
    for (pattern, edit) in [
        (
            "{ ?d a :Donor OPTIONAL { ?d :apartFor ?s } BIND(UUID() AS ?new) } ?s :from ?d".into(),
            "INSERT DATA { :ann :apartFor :s1, :s2 }",
        ),
        (
            arm(":from") + " UNION " + &arm(":to"),
            "DELETE DATA { :s2 :from :ann }; INSERT DATA { :s2 :to :ann }",
        ),
    ] {
        site.update("", "DROP ALL; INSERT DATA { :ann a :Donor . :s1 :from :ann . :s2 :from :ann }");
        site.update("--draft edit", &format!("INSERT {{ ?s :alias ?new }} WHERE {{ {pattern} }}"));
        site.update("", edit);
        assert!(site.refusal_of("edit").is_some_and(|it| it.contains("--if-match")), "{pattern}");
    }
}

#[test]
fn the_same_update_at_another_dataset_is_no_retry() {
    let site = Site::start(1);
    ["a", "b"].iter().for_each(|name| _ = site.ok(&format!("dataset create {name} --graphs x:{name}"), ""));
    site.update("", "INSERT DATA { GRAPH :a { :ann :consent 1 } GRAPH :b { :ann :consent 2 } }");
    let update = "DELETE WHERE { GRAPH ?g { <x:ann> <x:consent> ?it } }";
    (0..2).for_each(|_| _ = site.ok("update --id ticket --dataset a", update));
    for option in ["--dataset b", ""] {
        assert!(site.fails(&format!("update --id ticket {option}"), update).contains("409"));
    }
}
