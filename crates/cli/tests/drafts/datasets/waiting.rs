//! What clients see while a version waits for its datasets, and if it never comes.

use std::process::{Child, Stdio};

use serde_json::{Value, json};
use tessera_testkit::cluster::{Cluster, wait_until};

use crate::{Site, TESSERA};

impl Site {
    /// With slow rounds, and the datasets `one` and `two` of the graph `x:g`.
    fn slow() -> Self {
        let mut site = Self(Cluster::stopped(TESSERA, 1));
        site.environment.push(("TESSERA_FAILPOINTS".into(), "worker-after-round=sleep:700".into()));
        site.start_all();
        site.init();
        site.ok("dataset create one --graphs x:g", "");
        site.ok("dataset create two --graphs x:g", "");
        site.add("old", "");
        site
    }

    fn add(&self, id: &str, options: &str) {
        let file = self.file("batch.ttl", &format!(":{id} :p :o ."));
        self.ok(&format!("ingest --id {id} --graph x:g {options}"), &file);
    }

    /// The report of a dataset's run for `version`, or in a draft on that base, once that has begun.
    fn run_of(&self, dataset: &str, version: u64) -> Value {
        let find = || {
            let mut reports = (1..30).map(|run| self.ask("GET", &format!("/runs/{run}"), "", "").json());
            reports
                .find(|it| it["dataset"] == dataset && it["version"] == version && it["state"] == "running")
        };
        let mut found = None;
        wait_until("the dataset has a run", || {
            found = find();
            found.is_some()
        });
        found.unwrap()
    }

    /// Returns once `one` is ready and `two` is not.
    fn begin_to_publish(&self) -> Child {
        let mut command = self.command(&["draft", "publish", "night", "--force"]);
        let publisher = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        self.run_of("two", 1);
        publisher
    }
}

#[test]
fn a_draft_stays_a_draft_until_its_datasets_are_ready() {
    let site = Site::slow();
    site.ok("run", "");
    site.add("a", "--draft night");
    site.ok("withdraw --draft night old", "");
    let batches = site.json("GET", "/batches");

    let publisher = site.begin_to_publish();
    assert_eq!(site.json("GET", "/batches"), batches);
    site.ok("run --cancel --draft night", "");
    let said = String::from_utf8(publisher.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("draft night was not published"), "{said}");
    site.ok("run", "");
    assert_eq!((site.latest(), site.json("GET", "/batches")), (1, batches));
    assert_eq!(site.select("--dataset one", "?x :p :o"), "old");
    assert_eq!(site.select("--draft night", "?x :p :o"), "a");

    // A change that the draft gets meanwhile reaches even the dataset that was ready.
    let publisher = site.begin_to_publish();
    let joined = format!("/runs/{}", site.json("POST", "/runs")["run"]);
    let late =
        site.ask("PUT", "/batches/b?graph=x:g&draft=night", "application/n-triples", "<x:b> <x:p> <x:o> .");
    assert!(late.status < 300, "{late:?}");
    assert!(publisher.wait_with_output().unwrap().status.success());
    let overtaken = site.json("GET", &joined);
    assert_eq!((&overtaken["state"], &overtaken["version"]), (&json!("published"), &json!(1)), "{overtaken}");
    let record = site.json("GET", "/versions/latest");
    assert_eq!((&record["version"], &record["batches"]), (&json!(2), &json!(["a", "b"])));
    assert_eq!(
        (&record["from_draft"]["draft"], &record["from_draft"]["forced"]),
        (&json!("night"), &json!(true))
    );
    for options in ["", "--dataset one", "--dataset two"] {
        assert_eq!(site.select(options, "?x :p :o"), "a b");
    }
}

#[test]
fn the_run_of_a_dataset_has_published_only_once_its_version_exists() {
    let site = Site::slow();
    let state = |run: u64| site.json("GET", &format!("/runs/{run}"))["state"].clone();
    for end in ["cancelled", "published"] {
        let live = site.json("POST", "/runs")["run"].as_u64().unwrap();
        site.run_of("two", 1);
        assert_eq!(state(live + 1), "running");
        if end == "cancelled" {
            site.json("DELETE", &format!("/runs/{}", live + 1));
        }
        wait_until("the run has ended", || state(live) != "running");
        assert_eq!([live, live + 1, live + 2].map(state), [end; 3]);
        assert_eq!(site.latest(), u64::from(end == "published"));
    }
}
