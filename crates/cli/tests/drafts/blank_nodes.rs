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

    /// A release without blank nodes.
    fn deliver_plain(&self, day: u8) {
        self.ok("ingest --replace --graph x:lab", &self.file("lab.ttl", &format!(":delivery :day {day} .")));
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
fn a_graph_outside_a_dataset_speaks_only_of_the_release_that_it_was_about() {
    let site = Site::start(1);
    site.ok("dataset create public --graphs x:lab", "");
    site.deliver("", 1);
    site.update("", NOTE);
    assert_eq!(site.donors_in_the_lab(), "ada");
    site.deliver("", 2);
    assert_eq!(site.donors_in_the_lab(), "");
}

#[test]
fn a_withdrawal_brings_back_no_fact_about_a_later_release() {
    for by_move in [false, true] {
        let site = Site::start(1);
        site.deliver("", 1);
        site.update("", NOTE);
        site.update("--id slip", "DROP GRAPH :consents");
        match by_move {
            true => drop(site.update("", "INSERT DATA { GRAPH :new { [] a :Sample } }; MOVE :new TO :lab")),
            false => site.deliver("", 2),
        }
        site.ok("withdraw slip", "");
        site.ok("run", "");
        assert_eq!([site.select("", "[] :donor ?x"), site.donors_in_the_lab()], ["ada", ""]);
    }
}

#[test]
fn a_release_in_a_draft_is_not_published_with_nodes_that_another_graph_has_got_since() {
    let site = Site::sealing(1);
    site.deliver("", 1);
    site.deliver("--draft night", 2);
    site.update("", "INSERT { :other :has [] } WHERE {}");
    site.ok("draft publish night", "");
    site.deliver("--draft night --id third", 3);
    site.update("", NOTE);
    site.seal_first();
    assert!(site.fails("draft publish night", "").contains("its replacement third"));
    site.ok("withdraw --draft night third", "");
    site.deliver("--draft night --id again", 3);
    site.ok("draft publish night", "");
    assert_eq!([site.select("", ":delivery :day ?x"), site.donors_in_the_lab()], ["3", ""]);
}

#[test]
fn a_release_that_cannot_read_its_graph_for_now_is_not_saved_with_new_nodes() {
    let mut site = Site(Cluster::stopped(TESSERA, 3));
    site.environment.push(("TESSERA_GONE_AFTER".into(), "1h".into()));
    site.start_all();
    site.ok("init --nodes 3 --segment-copies 1 --batch-copies 2", "");
    site.ok(
        "ingest",
        &site.file("all.ttl", &String::from_iter((0..1000).map(|n| format!(":n{n} :p {n} . ")))),
    );
    site.deliver("", 1);
    let (leader, away) = (site.leader(), (site.leader() + 1) % 3);
    site.wait_ready();
    site.kill(away);
    let release = |site: &Site| {
        site.send(leader, "PUT", "/batches/next?graph=x:lab&replace=true", "text/turtle", "[] a <x:Sample> .")
    };
    assert_eq!(release(&site).status, 503);
    site.start_node(away, &[]);
    assert_eq!(retried(|| release(&site)).status, 201);
    site.ok("run", "");
    assert_eq!(site.lines("diff").len(), 1);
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
fn a_release_in_a_draft_shares_its_new_nodes_with_one_that_is_published_first() {
    for (option, has_backup) in [("", false), ("--draft first", false), ("", true)] {
        let site = Site::sealing(1);
        if has_backup {
            site.deliver_plain(9);
            site.update("", "COPY :lab TO :backup");
        }
        site.deliver_plain(0);
        site.deliver("--draft night", 2);
        site.deliver(option, 1);
        (!option.is_empty()).then(|| site.ok("draft publish first", ""));
        site.publish_over("night");
        assert!(!site.ok("diff", "").contains("_:"));
    }
}

#[test]
fn the_nodes_that_a_discarded_draft_has_lent_are_not_made_again() {
    let site = Site::start(1);
    site.deliver_plain(0);
    site.deliver("--draft night", 2);
    site.deliver("", 1);
    site.update("", NOTE);
    assert!(site.fails("draft publish night", "").contains("has not seen"));
    site.ok("draft discard night", "");
    site.deliver("--draft night", 2);
    site.ok("draft publish night", "");
    assert_eq!([site.select("", "[] :donor ?x"), site.donors_in_the_lab()], ["ada", ""]);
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
            let file = site.file("job.ttl", &format!(":{name} :night {night} . [] a :Sample ."));
            site.ok(&format!("ingest --replace --graph x:{staging} {draft}"), &file);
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
