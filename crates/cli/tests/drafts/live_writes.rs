//! What live writes may have to wait for, and what a request to publish is told of an earlier one.

use std::process::Stdio;

use tessera_testkit::cluster::{Cluster, Signal, wait_until};

use crate::{Site, TESSERA};

const PUBLISHER: usize = 3;
const TRIES: usize = 3;

impl Site {
    /// How many facts this `run` and the later ones have stored, those of drafts and datasets included.
    fn facts_stored_since(&self, run: u64) -> u64 {
        let reports = (run..run + 30).map(|run| self.ask("GET", &format!("/runs/{run}"), "", "").json());
        let rounds = reports.flat_map(|it| it["rounds"].as_array().cloned().unwrap_or_default());
        rounds.map(|round| round["new"].as_u64().unwrap()).sum()
    }
}

#[test]
fn the_last_try_of_a_draft_with_updates_or_datasets_costs_what_the_live_changes_do() {
    for (has_updates, edits) in [(true, 0), (true, 22), (false, 0)] {
        let mut site = Site(Cluster::stopped(TESSERA, 4));
        let stops = Vec::from_iter((1..=TRIES).map(|it| format!("draft-before-publication=stop@{it}")));
        (0..PUBLISHER).for_each(|node| site.start_node(node, &[]));
        site.start_node(PUBLISHER, &[("TESSERA_FAILPOINTS", &stops.join(","))]);
        site.init();
        if !has_updates {
            site.ok("dataset create lab --graphs x:lab", "");
        }
        site.update("", "INSERT DATA { GRAPH :lab { :Tube rdfs:subClassOf :Thing } }");
        for part in ["a", "b", "c"] {
            let rows = String::from_iter((0..3400).map(|n| format!(":{part}{n} :is {n} . ")));
            site.ok("ingest --draft night --graph x:lab", &site.file("part.ttl", &rows));
            let update = match has_updates {
                true => "INSERT { GRAPH :lab { ?s a :Tube } } WHERE { ?s :is 0 }".to_owned(),
                false => format!("INSERT DATA {{ GRAPH :lab {{ :{part}0 a :Tube }} }}"),
            };
            site.update("--draft night --no-wait", &update);
            for n in 1..=edits {
                let edit = format!(
                    "WITH :lab DELETE {{ :{part}{n} :is ?n }} INSERT {{ :{part}{n} :was ?n }} WHERE {{ :{part}{n} :is ?n }}"
                );
                site.update("--draft night --no-wait", &edit);
            }
        }
        let mut command = site.command(&["draft", "publish", "night", "--url", &site.url(PUBLISHER, "")]);
        let publisher = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let (elsewhere, mut last_run, mut stored) = (format!("--url {}", site.url(0, "")), 0, 0);
        for count in 1..=TRIES {
            wait_until("the draft has been checked", || {
                site.log(PUBLISHER).matches("failpoint draft-before").count() == count
            });
            if count < TRIES {
                site.update(&elsewhere, &format!("INSERT DATA {{ GRAPH :lab {{ :live{count} a :Tube }} }}"));
                last_run = site.status(0)["last_run"].as_u64().unwrap();
            } else {
                stored = site.facts_stored_since(last_run);
            }
            site.signal(PUBLISHER, Signal::CONT);
        }
        let ended = publisher.wait_with_output().unwrap();
        assert!(ended.status.success(), "{ended:?}");
        let runs = site.status(0)["last_run"].as_u64().unwrap() - last_run;
        assert!(runs < 30, "{runs} runs");
        stored += site.facts_stored_since(last_run);
        assert!((1..100).contains(&stored), "{stored} facts, with updates: {has_updates}, and {edits} edits");
        let options = if has_updates { "" } else { "--dataset lab" };
        assert_eq!(site.select(options, "?x a :Thing"), "a0 b0 c0 live1 live2");
        assert_eq!(site.lines(&format!("diff {options}")).len(), 3 * 3402);
    }
}

#[test]
fn a_refusal_that_nobody_has_heard_is_not_given_to_a_later_command() {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    site.environment.push(("TESSERA_FAILPOINTS".into(), "draft-before-checking-datasets=stop@1".into()));
    site.start_all();
    site.init();
    site.ok("dataset create trial --graphs x:trial --rules owl-rl", "");
    site.update("", "INSERT DATA { GRAPH :trial { :Living owl:disjointWith :Dead . :ann a :Living } }");
    site.update("--draft edit", "INSERT DATA { GRAPH :trial { :ann a :Dead } }");
    let mut first = site.command(&["draft", "publish", "edit"]).spawn().unwrap();
    wait_until("the draft is being checked", || site.log(0).contains("failpoint draft-before"));
    first.kill().unwrap();
    first.wait().unwrap();
    site.signal(0, Signal::CONT);
    site.update("", "DELETE DATA { :ann a :Living }");
    site.ok("draft publish edit", "");
}

#[test]
fn a_publication_is_stopped_even_while_it_has_no_run() {
    let mut site = Site(Cluster::stopped(TESSERA, 4));
    (0..PUBLISHER).for_each(|node| site.start_node(node, &[]));
    site.start_node(PUBLISHER, &[("TESSERA_FAILPOINTS", "draft-before-publication=stop@1")]);
    site.init();
    site.update("--draft edit", "INSERT DATA { :a :p 1 }");
    let publish = format!("draft publish edit --url {}", site.url(PUBLISHER, ""));
    std::thread::scope(|scope| {
        let publisher = scope.spawn(|| site.fails(&publish, ""));
        wait_until("the draft has been checked", || site.log(PUBLISHER).contains("failpoint draft-before"));
        let cancel =
            site.command(&["run", "--cancel", "--draft", "edit", "--url", &site.url(0, "")]).status();
        site.signal(PUBLISHER, Signal::CONT);
        assert!(publisher.join().unwrap().contains("cancelled") && cancel.unwrap().success());
    });
    assert_eq!(site.latest(), 0);
    site.ok(&publish, "");
}

#[test]
fn a_cancelled_publication_is_not_asked_to_come_back_while_a_node_is_down() {
    let mut site = Site(Cluster::stopped(TESSERA, 4));
    site.environment.push(("TESSERA_FAILPOINTS".into(), "worker-after-round=sleep:3600000".into()));
    site.environment.push(("TESSERA_GONE_AFTER".into(), "1h".into()));
    site.start_all();
    site.init();
    site.update("--draft edit --no-wait", "INSERT DATA { :a :p 1 }");
    site.kill(3);
    wait_until("the node is down", || site.ask("GET", "/status", "", "").text.contains(r#""live":false"#));
    std::thread::scope(|scope| {
        let publisher = scope.spawn(|| site.fails("draft publish edit", ""));
        wait_until("the draft has a run", || site.json("GET", "/drafts/edit")["running"][0].is_u64());
        site.ok("run --cancel --draft edit", "");
        assert!(publisher.join().unwrap().contains("cancelled"));
    });
}

#[test]
fn each_of_very_many_updates_is_still_tried_after_the_changes_that_reach_it() {
    let site = Site::start(1);
    site.update("", "INSERT DATA { :Tube rdfs:subClassOf :Thing . :rack :holds :t1 }");
    let edit = |text: &str| site.update("--draft night --no-wait", text);
    (0..64)
        .for_each(|n| _ = edit(&format!("INSERT {{ ?tube :checked {n} }} WHERE {{ :rack :holds ?tube }}")));
    edit("INSERT DATA { :t2 a :Tube . :t3 a :Vial }");
    edit("INSERT { ?thing :counted true } WHERE { ?thing a :Thing }");
    site.update("--id vials", "INSERT DATA { :Vial rdfs:subClassOf :Thing }");
    assert!(site.fails("draft publish night", "").contains("another effect"));
    site.ok("withdraw vials", "");
    site.ok("draft publish night", "");
    assert_eq!(site.select("", "?x :counted true"), "t2");
}
