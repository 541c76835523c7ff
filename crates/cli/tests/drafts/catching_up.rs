//! Live changes go on while a large draft is being published, and its closure takes them in. `TESSERA_SEEDS=FROM..TO` chooses the seeds.

use std::process::{Output, Stdio};

use fastrand::Rng;
use tessera_testkit::cluster::{Cluster, Signal, wait_until};

use crate::datasets::changes::{Change, GRAPHS, Row, is_replaced, random_rows, replay};
use crate::histories::{patch, seeds};
use crate::{Site, TESSERA};

const PUBLISHER: usize = 3;

impl Site {
    /// With a draft `night` that is large, and a node that stops when it is first about to publish a draft.
    fn with_a_large_draft(first: &[Change]) -> (Self, Change) {
        let mut site = Self(Cluster::stopped(TESSERA, 4));
        site.environment.push(("TESSERA_VOLUME_RECORDS".into(), "6".into()));
        site.environment.push(("TESSERA_FAILPOINTS".into(), "draft-before-publication=stop@1".into()));
        site.start_all();
        site.init();
        first.iter().for_each(|change| site.save(change, ""));
        site.ok("run", "");
        let rows =
            (0..10_001).map(|number| Row::Add(format!("<x:bulk> <x:has> <x:{}>", number % 50), "x:bulk"));
        let bulk = Change::Batch("bulk".into(), rows.collect());
        site.save(&bulk, "--draft night");
        (site, bulk)
    }

    /// Publishes that draft, with `live` changes between its checks and its publication. Also gives the last version before it.
    fn publish_around(&self, options: &str, live: impl FnOnce()) -> (Output, u64) {
        let mut command = self.command(&crate::arguments("draft publish night", options));
        command.args(["--url", &self.url(PUBLISHER, "")]);
        let publisher = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        wait_until("the draft has been checked", || self.log(PUBLISHER).contains("failpoint draft-before"));
        live();
        self.ok("run", "");
        let before = self.latest();
        self.signal(PUBLISHER, Signal::CONT);
        (publisher.wait_with_output().unwrap(), before)
    }
}

/// No flag publishes a release over a head that the `live` changes move from this place on. So it becomes an update with the same effect.
fn give_way(change: &mut Change, live: &[Change], from: usize) {
    let Change::Batch(_, rows) = change else { return };
    let Some(&Row::Clear(graph)) = rows.first() else { return };
    let clears = |own: &str| {
        live.iter().any(|it| matches!(it, Change::Batch(id, rows) if id == own && rows.iter().any(|it| matches!(it, Row::Clear(its) if *its == graph))))
    };
    if live[from..].iter().any(|(Change::Batch(id, _) | Change::Withdrawal(id))| clears(id)) {
        rows.insert(0, Row::Clear(graph));
    }
}

#[test]
fn a_draft_that_has_caught_up_is_the_closure_of_the_live_changes_and_then_its_own() {
    let mut caught_up = 0;
    for seed in seeds() {
        println!("seed {seed}");
        let (mut random, mut step) = (Rng::with_seed(seed), 0);
        let mut extend = |changes: &mut Vec<Change>, count| {
            for _ in 0..count {
                step += 1;
                changes.push(match random.choice(&*changes).filter(|_| random.u8(..8) == 0) {
                    Some(Change::Batch(id, _)) if !is_replaced(changes, id) => Change::Withdrawal(id.clone()),
                    _ => Change::Batch(
                        format!("batch-{step}"),
                        random_rows(&mut random, step, &GRAPHS[..3], &replay(changes, "*")),
                    ),
                });
            }
        };
        let mut live = Vec::new();
        extend(&mut live, 6);
        let (mut drafted, (site, bulk)) = (live.clone(), Site::with_a_large_draft(&live));
        extend(&mut drafted, 6);
        extend(&mut live, 8);
        drafted[6..].iter_mut().for_each(|change| give_way(change, &live, 6));
        drafted[6..].iter().for_each(|change| site.save(change, "--draft night"));
        site.ok("dataset create open --graphs x:open/a", "");
        let (ended, before) =
            site.publish_around("--force", || live[6..].iter().for_each(|change| site.save(change, "")));
        assert!(ended.status.success(), "{ended:?}");
        caught_up += usize::from(site.log(PUBLISHER).contains("has_caught_up=true"));

        let closure = |changes: &[Change], graphs| site.reference(&replay(changes, graphs), "");
        let mut all = [&live[..], &[bulk], &drafted[6..]].concat();
        assert_eq!(
            site.lines(&format!("diff --since {before}")),
            patch(&closure(&live, "*"), &closure(&all, "*"))
        );
        assert_eq!(site.lines("export --dataset open"), closure(&all, "x:open/a"));
        // What it has stored of each batch shows only when batches are withdrawn.
        for number in [0, 12, 16, 9, 3, 19, 7] {
            let id = format!("batch-{number}");
            if is_replaced(&all, &id) {
                assert!(site.fails("withdraw", &id).contains("only the latest release"));
            } else if all.iter().any(|change| matches!(change, Change::Batch(other, _) if *other == id)) {
                site.ok("withdraw", &id);
                site.ok("run", "");
                all.push(Change::Withdrawal(id));
            }
            assert_eq!((site.quads(""), site.lines("export")), (replay(&all, "*"), closure(&all, "*")));
        }
    }
    assert!(caught_up > 0);
}

#[test]
fn the_gate_judges_the_closure_that_has_caught_up() {
    let shapes = "PREFIX sh: <http://www.w3.org/ns/shacl#> :S sh:targetSubjectsOf :donor; sh:property [ sh:path :donor; sh:maxCount 1 ] .";
    // The second mends an old violation, which the draft keeps.
    for live in ["INSERT DATA { :new :donor :c }", "DELETE DATA { :old :donor :b }"] {
        let (site, _) = Site::with_a_large_draft(&[]);
        site.ok("admin shapes", &site.file("shapes.ttl", shapes));
        site.update("", "INSERT DATA { :old :donor :a, :b }");
        site.update("--draft night --no-wait", "INSERT DATA { :new :donor :a . :old :donor :c }");
        let (ended, _) = site.publish_around("", || drop(site.update("", live)));
        assert!(String::from_utf8_lossy(&ended.stderr).contains("lacks: 1"), "{live}: {ended:?}");
        assert_eq!(site.lines("diff --draft night").len(), 52);
    }
}

impl Site {
    /// Fills the draft `night` with a large release of a graph, and has the shapes refuse it until `:tube` has a donor.
    fn refuse_a_night(&self) {
        let shapes = "PREFIX sh: <http://www.w3.org/ns/shacl#> :S sh:targetClass :Tube; sh:path :donor; sh:minCount 1 .";
        self.ok("admin shapes", &self.file("shapes.ttl", shapes));
        let rows = String::from_iter((0..10_001).map(|n| format!(":item{n} :is {n} . ")));
        let release = self.file("lab.ttl", &format!(":tube a :Tube . :fact :is 1 . {rows}"));
        self.ok("ingest --draft night --replace --graph x:lab", &release);
        assert!(self.fails("draft publish night", "").contains("violation"));
    }
}

#[test]
fn a_live_deletion_from_every_graph_comes_before_a_drafts_replacement() {
    let site = Site::start(1);
    site.ok("dataset create public --graphs x:public", "");
    site.update("", "INSERT DATA { GRAPH :lab { :fact :is 1 } }");
    site.refuse_a_night();
    site.update(
        "--id slip",
        "DELETE DATA { GRAPH :lab { :fact :is 1 } }; INSERT DATA { GRAPH :notes { :fact :is 1 } }",
    );
    site.update("", "DELETE DATA { :fact :is 1 }");
    site.ok("withdraw slip", "");
    site.update("--draft night", "INSERT DATA { :tube :donor :ann }");
    site.ok("draft publish night", "");
    assert_eq!(site.select("", "GRAPH ?x { :fact :is 1 }"), "lab");
}

#[test]
fn a_draft_does_not_bring_back_the_partitions_from_before_a_rebuild() {
    let site = Site::start(2);
    let imbalance = |name: &str| {
        site.ok(
            "ingest",
            &site.file("rows.ttl", &String::from_iter((0..2000).map(|n| format!(":{name}{n} :p {n} . ")))),
        );
        let report: serde_json::Value = serde_json::from_str(&site.ok("run --json", "")).unwrap();
        report["work_max_over_mean"].as_f64().unwrap()
    };
    site.ok("init --nodes 2 --partitions 1", "");
    let of_one_partition = imbalance("first");
    site.refuse_a_night();
    site.ok("init --nodes 2 --partitions 16", "");
    site.ok("run --rebuild", "");
    site.update("--draft night", "INSERT DATA { :tube :donor :ann }");
    site.ok("draft publish night", "");
    assert!(imbalance("last") < 0.9 * of_one_partition);
}
