//! To keep the labels of a graph's blank nodes never joins the nodes of two files.

use tessera_testkit::cluster::{Cluster, retried};

use crate::{Site, TESSERA};

const NOTE: &str = "INSERT { GRAPH :consents { ?s :donor :ada } } WHERE { ?s a :Sample }";

impl Site {
    fn deliver(&self, options: &str, day: u8) {
        let file = self.file("lab.ttl", &format!(":delivery :day {day} . [] a :Sample ."));
        self.ok(&format!("ingest --replace --graph x:lab {options}"), &file);
        self.ok("run", "");
    }

    /// Publishes a draft over the releases that have gone live since it began.
    pub fn publish_over(&self, draft: &str) {
        self.ok("run", "");
        let status: serde_json::Value = serde_json::from_str(&self.ok("status --json", "")).unwrap();
        self.ok(&format!("draft publish --if-match {}", status["version"]), draft);
    }

    fn donors_in_the_lab(&self) -> String {
        self.select("", "GRAPH :lab { ?s a :Sample } ?s :donor ?x")
    }
}

#[test]
fn a_structure_that_releases_have_in_common_keeps_what_other_graphs_say_of_it() {
    let site = Site::start(1);
    site.ok("dataset create public --graphs x:lab", "");
    site.deliver("", 1);
    site.update("", NOTE);
    site.deliver("--draft night", 2);
    site.ok("draft publish night", "");
    site.deliver("--again", 3);
    assert_eq!(site.donors_in_the_lab(), "ada");
    // Once it has gone, an equal one is another thing.
    site.ok("ingest --replace --graph x:lab", &site.file("lab.ttl", ":delivery :day 4 ."));
    site.deliver("", 1);
    assert_eq!([site.select("", "[] :donor ?x"), site.donors_in_the_lab()], ["ada", ""]);
}

#[test]
fn a_withdrawal_brings_back_no_fact_about_what_was_moved_there_later() {
    let site = Site::start(1);
    site.deliver("", 1);
    site.update("", NOTE);
    site.update("--id slip", "DROP GRAPH :consents");
    site.update("", "INSERT DATA { GRAPH :new { [] a :Sample } }; MOVE :new TO :lab");
    site.ok("withdraw slip", "");
    site.ok("run", "");
    assert_eq!([site.select("", "[] :donor ?x"), site.donors_in_the_lab()], ["ada", ""]);
}

#[test]
fn the_labels_that_an_update_gives_in_one_graph_do_not_depend_on_its_other_graphs() {
    let labels = |hidden: usize| {
        let site = Site::start(1);
        let cases = format!("GRAPH :hidden {{ {} }}", "[] a :Case . ".repeat(hidden));
        let graphs = format!("VALUES ?g {{ {} :study }}", ":hidden ".repeat(hidden));
        let updates = [
            format!("INSERT DATA {{ {cases} GRAPH :study {{ [] a :Sum }} }}"),
            format!(
                "INSERT DATA {{ {cases} GRAPH :hidden{hidden} {{ _:b a :Case }} GRAPH :study {{ _:b a :Sum }} }}"
            ),
            format!("INSERT DATA {{ {cases} }}; INSERT DATA {{ [] a :Sum }}"),
            format!(
                "INSERT {{ GRAPH ?g {{ [] a ?c }} }} WHERE {{ {graphs} BIND(IF(?g = :study, :Sum, :Case) AS ?c) }}"
            ),
        ];
        for (id, update) in updates.iter().enumerate() {
            site.update(&format!("--id delivery-{id}"), update);
        }
        assert_eq!(site.select("", "?x a :Case").split(' ').count(), updates.len() * hidden + 1);
        assert!(site.select("", "?x a :Case, :Sum").starts_with("_:"));
        site.select("", "?x a :Sum")
    };
    assert_eq!(labels(3), labels(17));
}

#[test]
fn a_staging_graph_with_a_new_name_each_night_changes_a_node_only_once() {
    let site = Site::start(1);
    let nodes = ["", "--draft night", "", "--draft night"].into_iter().zip(1..).map(|(draft, day)| {
        site.update(draft, &format!("INSERT DATA {{ GRAPH :day{day} {{ [] a :Sample }} }}"));
        site.update(&format!("{draft} --id move{day}"), &format!("MOVE :day{day} TO :lab"));
        (!draft.is_empty()).then(|| site.ok("draft publish night", ""));
        site.select("", "?x a :Sample")
    });
    let nodes = Vec::from_iter(nodes);
    assert_eq!([&nodes[2], &nodes[3]], [&nodes[1]; 2]);
    site.ok("withdraw move1 move2 move3", "");
    site.ok("run", "");
    assert_eq!(site.select("", "?x a :Sample").split(' ').count(), 4);
}

#[test]
fn nor_do_labels_count_the_operations_or_the_solutions_of_other_graphs() {
    let labels = |hidden: usize| {
        let site = Site::start(1);
        let cases = format!("VALUES ?c {{ {} }}", ":Case ".repeat(hidden));
        let recall = format!("INSERT {{ GRAPH :hidden {{ _:b a ?c }} }} WHERE {{ {cases} }};");
        let either = format!("WHERE {{ {{ {cases} }} UNION {{ VALUES (?g ?sum) {{ (:study :Sum) }} }} }}");
        let updates = [
            format!("{recall} INSERT DATA {{ GRAPH :study {{ _:b a :Sum }} }}"),
            format!("{} INSERT {{ GRAPH :study {{ _:b a :Sum }} }} WHERE {{}}", recall.repeat(hidden)),
            format!(
                "{} INSERT DATA {{ [] a :Sum }}; INSERT {{ [] a :Sum }} WHERE {{}}",
                recall.repeat(hidden)
            ),
            format!("INSERT {{ GRAPH :hidden {{ [] a ?c }} GRAPH :study {{ [] a ?sum }} }} {either}"),
            format!("INSERT {{ GRAPH ?g {{ [] a ?c }} }} {either}; INSERT DATA {{ [] a :Sum }}"),
        ];
        Vec::from_iter(updates.iter().enumerate().map(|(id, update)| {
            site.update(&format!("--id delivery-{id}"), &format!("DROP ALL; {update}"));
            assert_eq!(site.select("", "?x a :Case, :Sum"), "");
            site.select("", "?x a :Sum")
        }))
    };
    let few = labels(1);
    assert_eq!(Vec::from_iter(few.iter().map(|it| it.matches("_:").count())), [1, 1, 2, 1, 1]);
    assert_eq!(few, labels(3));
}

#[test]
fn jobs_that_share_a_staging_graph_are_all_published_with_nodes_of_their_own() {
    let site = Site::start(1);
    let nights = [
        ("one", "--draft drugs", "MOVE :one TO :{}"),
        ("one", "--draft drugs", "ADD :one TO :{}"),
        ("one", "--draft drugs", "COPY :one TO :{}"),
        ("other", "", "MOVE :other TO :{}"),
        ("other", "", "COPY :other TO :{}"),
        ("new", "--draft drugs", "COPY :new TO :{}"),
        ("newer", "", "ADD :newer TO :{}"),
    ];
    for (night, (staging, first, update)) in (1..).zip(nights) {
        let jobs = [("drugs", first), ("genes", "--draft genes")];
        for (name, draft) in jobs.into_iter().rev() {
            let (graph, draft) = (format!("/store?graph=x:{staging}"), draft.replace("--draft ", "&draft="));
            let text = format!("<x:{name}> <x:night> {night} . [] a <x:Sample> .");
            assert!(site.ask("PUT", &(graph + &draft), "text/turtle", &text).status < 300);
        }
        for (name, draft) in jobs {
            site.update(draft, &update.replace("{}", &format!("{name}{night}")));
        }
        jobs.iter().filter(|it| !it.1.is_empty()).for_each(|(name, _)| site.publish_over(name));
        assert_eq!(site.select("", "?x a :Sample").split(' ').count(), 2 * night);
    }
}

#[test]
fn nor_do_labels_follow_the_order_of_the_solutions() {
    let labels = |is_reversed: bool| {
        let site = Site::start(1);
        let mut cases =
            Vec::from_iter((0..20).map(|it| format!("(:donor{it} {})", usize::from(is_reversed) + it)));
        is_reversed.then(|| cases.reverse());
        let template = "GRAPH :hidden { [] :case ?case } GRAPH :study { [] :of ?donor ; :at [] }";
        let update =
            format!("INSERT {{ {template} }} WHERE {{ VALUES (?donor ?case) {{ {} }} }}", cases.concat());
        site.update("--id visits", &update);
        site.select("", "?visit :of ?donor ; :at ?place BIND(IF(?donor IN (:donor0, :donor7), ?visit, ?place) AS ?x) FILTER(?donor IN (:donor0, :donor3, :donor7))")
    };
    assert_eq!(labels(false), labels(true));
}

#[test]
fn a_release_that_cannot_read_its_head_for_now_is_not_saved_with_new_nodes() {
    let mut site = Site(Cluster::stopped(TESSERA, 5));
    site.environment.push(("TESSERA_GONE_AFTER".into(), "1h".into()));
    site.start_all();
    site.ok("init --nodes 5 --batch-copies 2", "");
    let release = |site: &Site, day: u8| {
        let (path, text) = (
            format!("/batches/{day}?graph=x:lab&replace=true"),
            format!("<x:day> <x:is> {day} . [] a <x:Sample> ."),
        );
        site.send(site.running()[0], "PUT", &path, "text/turtle", &text)
    };
    assert_eq!(retried(|| release(&site, 1)).status, 201);
    site.wait_for_copies();
    // As yet the head is all that the disks have.
    let rows =
        (0..5).flat_map(|node| site.files(node)).max_by_key(|it| it.metadata().unwrap().len()).unwrap();
    let has_rows = |node: &usize| site.files(*node).iter().any(|it| it.file_name() == rows.file_name());
    let holders = Vec::from_iter((0..5).filter(has_rows));
    assert_eq!(holders.len(), 2);
    site.ok("run", "");
    holders.iter().for_each(|node| site.kill(*node));
    retried(|| site.get(site.running()[0], "/batches/1"));
    assert_eq!(release(&site, 2).status, 503);
    holders.iter().for_each(|node| site.start_node(*node, &[]));
    assert_eq!(retried(|| release(&site, 2)).status, 201);
    site.ok("run", "");
    assert!(!site.ok("diff", "").contains("_:"));
    assert_eq!(site.select("", ":day :is ?x"), "2");
}
