//! The nightly job beside curators, repeated and amid faults.

use std::io::Write;
use std::net::TcpStream;
use std::thread;

use tessera_testkit::cluster::{Cluster, Signal, wait_until};

use crate::{Site, TESSERA};

impl Site {
    /// With a draft `night` whose run takes a round for nearly each of so many `links`.
    fn with_a_long_night(nodes: usize, links: usize) -> Self {
        let mut site = Self(Cluster::stopped(TESSERA, nodes));
        site.start_all();
        let rules = site.file("chain.n3", "{ ?a a :Reached . ?a :next ?b } => { ?b a :Reached } .");
        site.ok(&format!("init --nodes {nodes} --rules"), &rules);
        site.update("", "INSERT DATA { :n0 a :Reached }");
        site.deliver_chain(links);
        site
    }

    fn deliver_chain(&self, links: usize) {
        let chain = String::from_iter((0..links).map(|at| format!(":n{at} :next :n{} .\n", at + 1)));
        self.ok("ingest --draft night", &self.file("chain.ttl", &chain));
    }

    /// The request lasts until the connection is dropped.
    fn ask_to_publish(&self, node: usize) -> TcpStream {
        let url = self.url(node, "");
        let host = url.trim_start_matches("http://");
        let mut connection = TcpStream::connect(host).unwrap();
        write!(connection, "POST /drafts/night/publish HTTP/1.1\r\nhost: {host}\r\n\r\n").unwrap();
        connection
    }

    fn night(&self, options: &str, donors: &str) -> String {
        let file = self.file(
            "donors.ttl",
            &String::from_iter(donors.split(' ').map(|it| format!(":{it} a :Donor ."))).replace('.', ". "),
        );
        self.ok(&format!("ingest --draft night --replace --graph x:donors {options}"), &file);
        for step in ["report", "diff", "graphs"] {
            self.ok(step, "--draft=night");
        }
        self.ok("draft publish night", "");
        self.select("", "?x a :Donor")
    }
}

#[test]
fn an_unchanged_file_takes_back_no_edit_or_erasure() {
    let site = Site::start(1);
    assert_eq!(site.night("", "ann ben"), "ann ben");
    site.update("", "DELETE DATA { :ben a :Donor }; INSERT DATA { GRAPH :donors { :cy a :Donor } }");
    let version = site.latest();
    assert_eq!([site.night("", "ann ben"), site.night("--force", "ann ben")], ["ann cy"; 2]);
    assert_eq!((site.latest(), site.ok("draft list --json", "")), (version, String::new()));
    site.json("PUT", "/drafts/night");
    site.ok("admin shapes", &site.file("shapes.ttl", "[] <http://www.w3.org/ns/shacl#targetClass> :Donor ."));
    site.ok("validate --draft night", "");
    assert_eq!(site.ok("diff --draft night", ""), "");
    let (backup, restored) = (site.directory().join("backup").display().to_string(), Site::start(1));
    site.ok("backup", &backup);
    restored.ok("restore --last-seen 9", &backup);
    assert_eq!(restored.night("", "ann ben"), "ann cy");
    assert!(site.fails("draft publish misspelt", "").contains("no draft"));
    site.ask("PUT", "/store?graph=x:donors", "text/turtle", "<x:cy> a <x:Donor> .");
    assert_eq!(site.night("", "ann ben"), "cy");
    assert_eq!(site.night("--again", "ann ben"), "ann ben");
    assert_eq!([site.night("", "ann di"), site.night("", "ann ben")], ["ann di", "ann ben"]);

    let added = site.file("added.ttl", ":ann a :Donor . :eve a :Donor .");
    site.ok("ingest --graph x:added", &added);
    site.ok("ingest --replace --graph x:other", &site.file("other.ttl", ":aspirin a :Drug ."));
    site.ok("run", "");
    site.ok("erase --yes <x:ann>", "");
    site.fails("ingest --graph x:added", &added);
    assert_eq!(site.night("", "ann ben"), "ben eve");
}

#[test]
fn a_night_can_be_tagged_and_its_report_arrives_after_many_edits() {
    let mut site = Site(Cluster::stopped(TESSERA, 1));
    site.environment.push(("TESSERA_KEEP_NAMED".into(), "10m".into()));
    site.start_all();
    site.init();
    site.night("", "ann");
    site.night("", "ann ben");
    let (version, run) = (site.latest(), site.status(0)["last_run"].to_string());
    (0..5).for_each(|number| drop(site.update("", &format!("INSERT DATA {{ :note :is {number} }}"))));
    site.ok("tag release --version", &version.to_string());
    let report = || site.json("GET", &format!("/runs/{run}"));
    wait_until("the report arrives", || report()["changes"].is_object());
    assert_eq!(report()["changes"]["since"], version - 1);

    let publish =
        format!("/drafts/quiet/publish?id={}", site.json("PUT", "/drafts/quiet")["id"].as_str().unwrap());
    let record = site.json("POST", &publish);
    (5..10).for_each(|number| drop(site.update("", &format!("INSERT DATA {{ :note :is {number} }}"))));
    assert_eq!(site.json("POST", &publish), record);
    site.ok("tag quiet --version", &record["version"].to_string());
}

#[test]
fn a_request_that_is_repeated_after_a_crash_goes_on_with_the_run() {
    let mut site = Site::with_a_long_night(4, 100_000);
    let _first = site.ask_to_publish(3);
    wait_until("the run begins", || site.json("GET", "/drafts/night")["running"][0].is_u64());
    let run = format!("/runs/{}", site.json("GET", "/drafts/night")["running"][0]);
    let round = |site: &Site| site.json("GET", &run)["round"].as_u64().unwrap();
    wait_until("it is in round 30", || round(&site) >= 30);
    site.update("", "INSERT DATA { :live a :Edit }");
    site.kill(3);
    let (reached, _second) = (round(&site), site.ask_to_publish(0));
    let mut command = site.command(&["draft", "publish", "night"]).spawn().unwrap();
    wait_until("it goes on", || {
        site.json("GET", &run)["attempts"][1].is_object() && round(&site) > reached + 20
    });
    command.kill().and_then(|()| command.wait()).unwrap();
    let report = site.json("GET", &run);
    for pair in report["attempts"].as_array().unwrap().windows(2) {
        let from = pair[1]["from_round"].as_u64().unwrap();
        assert!(from > 0 && pair[0]["last_round"].as_u64() < Some(from + 3), "{pair:?}");
    }
}

#[test]
fn a_publication_outlasts_its_request() {
    let site = Site::with_a_long_night(1, 200);
    let request = site.ask_to_publish(0);
    wait_until("the run begins", || site.json("GET", "/drafts")[0]["running"] != serde_json::json!([]));
    drop(request);
    wait_until("it is published", || {
        site.update("", "INSERT DATA { [] a :Edit }");
        site.json("GET", "/drafts")[0].is_null()
    });
    assert_eq!(site.select("", ":n200 a ?x"), "Reached");
}

#[test]
fn a_closure_that_was_made_for_a_look_outlasts_an_edit_and_a_crash() {
    let mut site = Site(Cluster::stopped(TESSERA, 4));
    site.environment.push(("TESSERA_GONE_AFTER".into(), "1h".into()));
    site.environment.push(("TESSERA_FAILPOINTS".into(), "draft-before-publication=stop@1".into()));
    site.start_all();
    site.init();
    site.deliver_chain(10_001);
    site.ok("query --draft night", "ASK {}");
    site.update("", "INSERT DATA { :live a :Edit }");
    let [publisher, victim] = [1, 2].map(|after| (site.leader() + after) % 4);
    let url = site.url(publisher, "/drafts/night/publish");
    let request = thread::spawn(move || tessera_testkit::cluster::request("POST", &url, &[], &[]));
    wait_until("it has been checked", || site.log(publisher).contains("failpoint draft-before"));
    site.kill(victim);
    site.signal(publisher, Signal::CONT);
    if request.join().unwrap().status == 503
        && let Some(draft) = site.json("GET", "/drafts").get(0)
    {
        assert!(draft["run"].is_u64(), "its closure is gone: {draft}");
        site.start_node(victim, &[]);
        site.ok("draft publish night --url", &site.url(publisher, ""));
    }
    assert!(!site.log(publisher).contains("has_caught_up=false"));
    assert_eq!(site.select("", ":n10000 :next ?x"), "n10001");
}

#[test]
fn a_run_waits_for_the_holders_of_its_batch_and_lets_other_drafts_go_first() {
    check_waiting_for_holders(false);
}

#[test]
fn a_run_waits_even_for_holders_that_are_taken_for_gone() {
    check_waiting_for_holders(true);
}

fn check_waiting_for_holders(until_gone: bool) {
    let mut site = Site(Cluster::stopped(TESSERA, 5));
    site.environment.push(("TESSERA_GONE_AFTER".into(), if until_gone { "3s" } else { "1h" }.into()));
    site.start_all();
    site.init();
    site.ok("admin copies --batch 2", "");
    site.ok("ingest --draft night", &site.file("a.ttl", ":a :is :here ."));
    let holders = || Vec::from_iter((0..5).filter(|node| !site.files(*node).is_empty()));
    wait_until("two nodes have the batch", || holders().len() == 2);
    let is_voter = |node: &serde_json::Value| node["voter"] == true;
    wait_until("all vote", || site.status(0)["nodes"].as_array().unwrap().iter().all(is_voter));
    let paused = holders();
    let asked = (0..5).find(|node| !paused.contains(node)).unwrap();
    paused.iter().for_each(|node| site.signal(*node, Signal::STOP));
    let ask = |method, path: &str, body| {
        tessera_testkit::cluster::retried(|| site.send(asked, method, path, "text/turtle", body))
    };
    wait_until("they are taken for gone", || {
        !until_gone || ask("GET", "/status", "").text.matches(r#""gone":true"#).count() == 2
    });
    let run = format!("/runs/{}", ask("POST", "/runs?draft=night", "").json()["run"]);
    assert!(ask("PUT", "/batches/b?draft=other", "<x:b> <x:is> <x:here> .").status < 300);
    assert!(ask("GET", "/versions/latest/triples?draft=other", "").text.contains("<x:b>"));
    assert_eq!(ask("GET", &run, "").json()["state"], "running");
    paused.iter().for_each(|node| site.signal(*node, Signal::CONT));
    wait_until("the run ends", || ask("GET", &run, "").json()["state"] == "published");
}

#[test]
fn a_dated_name_is_no_change_and_a_patch_follows_the_file_before_it() {
    let site = Site::start(1);
    let patch = site.directory().join("no-b.rdfp");
    std::fs::write(&patch, "D <x:b> <x:is> <x:here> .\n").unwrap();
    for (day, expected) in [(1, "a e1"), (2, "a e1 e2")] {
        site.ok("ingest --replace --graph x:g", &site.file(&format!("lab-{day}.ttl"), ":a :is :here ."));
        site.update("", &format!("INSERT DATA {{ GRAPH :g {{ :e{day} :is :here }} }}"));
        let added = site.file("added.ttl", &format!(":b :is :here ; :day {day} ."));
        site.ok(&format!("ingest --again --graph x:h {added}"), patch.to_str().unwrap());
        site.ok("run", "");
        assert_eq!(site.select("", "?x :is :here"), expected);
    }
}
