//! A curator notices a mistake, and undoes it.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use serde_json::{Value, json};
use tessera_api::{Changes, Run};

use crate::Site;

const SAME_AS: &str = "<http://www.w3.org/2002/07/owl#sameAs>";

impl Site {
    pub(crate) fn run_for_changes(&self) -> (Run, Changes) {
        let run = self.run(false).run.to_string();
        let report: Run = serde_json::from_str(&self.tessera(&["report", &run, "--json"])).unwrap();
        (report.clone(), report.changes.unwrap())
    }

    pub(crate) fn holds(&self, pattern: &str) -> bool {
        let query = format!("ASK {{ {pattern} }}");
        let answer = super::retried(|| self.send(0, "POST", "/sparql", "application/sparql-query", &query));
        answer.json()["boolean"].as_bool().unwrap()
    }

    fn record(&self, version: u64) -> Value {
        self.ask("GET", &format!("/versions/{version}"), &[])
    }
}

#[test]
fn a_run_and_reason_say_which_constructs_the_rules_ignore() {
    let site = Site::start(1);
    let axiom = "<urn:A> <http://www.w3.org/2002/07/owl#disjointWith> <urn:B> .\n";
    site.save("ontology", axiom.as_bytes());
    let folder = tempfile::tempdir().unwrap();
    let [input, report] = ["in.nt", "report.json"].map(|name| folder.path().join(name));
    fs::write(&input, axiom).unwrap();
    let mut reason = Command::new(env!("CARGO_BIN_EXE_tessera"));
    let reason = reason.arg("reason").arg(input).arg("--report").arg(&report).output().unwrap();
    let report: Run = serde_json::from_slice(&fs::read(report).unwrap()).unwrap();

    let expected = json!([
        {"construct": "owl:disjointWith", "triples": 1, "used_by": ["owl-rl", "consistency", "owl-el"]}
    ]);
    for changes in [site.run_for_changes().1, report.changes.unwrap()] {
        assert_eq!(json!(changes.ignored_constructs), expected);
    }
    for text in [site.tessera(&["report"]), String::from_utf8(reason.stderr).unwrap()] {
        let row = text.lines().find(|line| line.starts_with("owl:disjointWith"));
        assert!(row.is_some_and(|row| row.trim_end().ends_with("1  owl-rl, consistency, owl-el")), "{text}");
    }
}

#[test]
fn the_side_of_an_expression_is_judged_anew_when_its_axiom_or_the_rules_change() {
    let site = Site::start(1);
    let listed = || {
        let ignored = site.run_for_changes().1.ignored_constructs;
        Vec::from_iter(ignored.into_iter().map(|it| it.construct).filter(|it| it.contains(" as a ")))
    };
    let [some, below] = ["2002/07/owl#someValuesFrom", "2000/01/rdf-schema#subClassOf"]
        .map(|name| format!("<http://www.w3.org/{name}>"));
    site.save("left", format!("_:r {some} <x:B> .\n_:r {below} <x:A> .\n").as_bytes());
    assert_eq!(listed(), [""; 0]);
    site.save("right", format!("_:r {some} <x:B> .\n<x:C> {below} _:r .\n").as_bytes());
    assert_eq!(listed(), ["owl:someValuesFrom as a superclass"]);
    site.save("data", b"<x:a> <x:p> <x:b> .\n");
    assert_eq!(listed(), ["owl:someValuesFrom as a superclass"]);
    site.tessera(&["withdraw", "right"]);
    assert_eq!(listed(), [""; 0]);
    site.save("union", b"<x:U> <http://www.w3.org/2002/07/owl#unionOf> <x:list> .\n");
    assert_eq!(listed(), [""; 0]);
    site.tessera(&["admin", "rules", "owl-rl"]);
    assert_eq!(listed(), ["owl:unionOf as a superclass"]);
}

#[test]
fn a_wrong_link_is_noticed_and_withdrawing_its_batch_parts_the_clique_again() {
    let site = Site::start(3);
    let names = |of: &str, count| -> String {
        (1..count).map(|name| format!("<urn:{of}0> {SAME_AS} <urn:{of}{name}> .\n")).collect()
    };
    let facts = "<urn:human0> <urn:livesIn> <urn:houses> .\n<urn:mouse0> <urn:has> <urn:tail> .\n";
    site.save("genes", (names("human", 20) + &names("mouse", 15) + facts).as_bytes());
    let (_, first) = site.run_for_changes();
    assert!(first.grown_cliques.is_empty(), "everything is new in the first version: {first:?}");

    site.save("wrong", format!("<urn:human7> {SAME_AS} <urn:mouse7> .\n").as_bytes());
    let (_, merged) = site.run_for_changes();
    assert!(site.holds("<urn:human3> <urn:has> <urn:tail>"));
    let [grown] = &merged.grown_cliques[..] else { panic!("{merged:?}") };
    assert_eq!((grown.members_before, grown.members), (20, 35));
    let summary = site.tessera(&["report"]);
    assert!(
        summary.split("grew suddenly").nth(1).is_some_and(|rest| rest.contains(&grown.member)),
        "{summary}"
    );
    assert!(site.tessera(&["explain", "<urn:human3>", "<urn:has>", "<urn:tail>"]).contains("in batch wrong"));

    site.tessera(&["withdraw", "wrong"]);
    assert!(site.holds("<urn:human3> <urn:has> <urn:tail>"), "a published version never changes");
    let (_, parted) = site.run_for_changes();
    assert!(
        !site.holds("<urn:human3> <urn:has> <urn:tail>") && site.holds("<urn:mouse3> <urn:has> <urn:tail>")
    );
    assert!(!site.holds(&format!("<urn:human7> {SAME_AS} <urn:mouse7>")));
    assert_eq!(Vec::from_iter(parted.largest_cliques.iter().map(|clique| clique.members)), [20, 15]);
    let [split] = &parted.split_cliques[..] else { panic!("{parted:?}") };
    assert_eq!((split.members_before, split.members), (35, 20));
    let gone = site.tessera(&["diff", "--canonical"]).lines().filter(|row| row.starts_with("D ")).count();
    assert!(gone > 0 && parted.removed == gone as u64 && !parted.removed_is_estimate, "{parted:?}");
    assert_eq!(site.record(3)["withdrawn"], json!(["wrong"]));
    assert_eq!(site.assert_exact(3, 1), site.export(1));
}

#[test]
fn a_patch_leads_from_the_export_of_any_kept_version_to_that_of_any_other() {
    let site = Site::start(3);
    site.tessera(&["admin", "keep-versions", "4"]);
    let facts = (0..50).map(|n| format!("<urn:s{}> <urn:p{}> <urn:s{n}> .\n", n % 7, n % 3));
    site.save("facts", facts.collect::<String>().as_bytes());
    site.run(false);
    for (batch, one, other) in [("things", "s3", "s1"), ("predicates", "p2", "p0")] {
        site.save(batch, format!("<urn:{one}> {SAME_AS} <urn:{other}> .\n").as_bytes());
        site.run(false);
    }
    site.tessera(&["withdraw", "things"]);
    site.run(true);
    for form in ["expanded", "canonical"] {
        let lines = |path: String| {
            let answer = super::retried(|| site.get(1, &format!("/versions/{path}form={form}")));
            assert_eq!(answer.status, 200, "{path}: {}", answer.text);
            let mut lines = Vec::from_iter(answer.text.lines().map(str::to_owned));
            lines.sort();
            lines
        };
        for (since, version) in [(0, 1), (1, 2), (1, 3), (3, 2), (3, 4), (4, 4)] {
            let [before, after] = [since, version].map(|version| lines(format!("{version}/triples?")));
            let rows = |row: &str, of: &[String], less: &[String]| {
                Vec::from_iter(of.iter().filter(|it| !less.contains(it)).map(|line| format!("{row} {line}")))
            };
            let expected = [rows("A", &after, &before), rows("D", &before, &after)].concat();
            assert_eq!(lines(format!("{version}/changes?since={since}&")), expected, "{since} to {version}");
        }
    }
    site.tessera(&["admin", "keep-versions", "2"]);
    super::wait_until("version 2 is dropped", || site.get(0, "/versions/2/triples").status == 410);
    assert_eq!(super::retried(|| site.get(0, "/versions/3/changes")).status, 200);
    site.tessera(&["admin", "keep-changes", "0s"]);
    super::wait_until("its changes are dropped", || site.get(0, "/versions/3/changes").status == 410);
    assert_eq!(super::retried(|| site.get(0, "/versions/latest/changes")).status, 200);
}

#[test]
fn other_rules_take_effect_with_the_next_version_which_records_them() {
    let site = Site::start(3);
    let rules = site.directory().join("mine.n3");
    fs::write(&rules, "{ ?drug <urn:inhibits> ?x . ?x <urn:causes> ?y } => { ?drug <urn:mayTreat> ?y } .")
        .unwrap();
    let data = format!(
        "<urn:d> <urn:inhibits> <urn:p> .\n<urn:p> <urn:causes> <urn:gout> .\n<urn:d> {SAME_AS} <urn:e> .\n"
    );
    site.save("drugs", data.as_bytes());
    // Of `d` and `e`, the one that fewer triples mention gives way.
    let rewritten = site.run(false).derived_by_rule.into_iter().find(|it| it.rule == "equality");
    assert_eq!(rewritten.map(|it| it.derived), Some(1));
    let (by_mine, by_equality) = ("<urn:d> <urn:mayTreat> <urn:gout>", "<urn:e> <urn:inhibits> <urn:p>");

    site.tessera(&["admin", "rules", rules.to_str().unwrap()]);
    assert_eq!((site.holds(by_mine), site.holds(by_equality)), (false, true));
    let (report, changes) = site.run_for_changes();
    assert_eq!((site.holds(by_mine), site.holds(by_equality)), (true, false));
    assert!(changes.predicates.iter().any(|it| it.predicate == "<urn:mayTreat>" && it.added == 1));
    assert!(matches!(&report.derived_by_rule[..], [only] if only.rule.contains("mine") && only.derived == 1));

    let [before, after] = [1, 2].map(|version| site.record(version)["rules"].to_string());
    assert!(before.contains("owl-horst") && !before.contains("mine.n3"), "{before}");
    assert!(after.contains("mine.n3") && !after.contains("owl-horst"), "{after}");
}

#[test]
fn a_report_counts_predicates_as_the_exports_do_and_outlasts_its_version() {
    let site = Site::before_a_night(3);
    let (report, changes) = site.run_for_changes();
    let mut added = BTreeMap::<String, i64>::new();
    for (version, sign) in [(1, -1), (2, 1)] {
        for line in site.export(version) {
            *added.entry(line.split(' ').nth(1).unwrap().to_owned()).or_default() += sign;
        }
    }
    added.retain(|_, added| *added != 0);
    assert_eq!((changes.since, changes.predicates_changed), (1, added.len() as u64));
    assert_eq!(changes.predicates.len(), added.len().min(50));
    assert!(changes.predicates.iter().all(|it| added[&it.predicate] == it.added), "{changes:?}\n{added:?}");

    let derived: u64 = report.rounds.iter().map(|round| round.derived).sum();
    let (equality, rules): (Vec<_>, Vec<_>) =
        report.derived_by_rule.iter().partition(|it| it.rule == "equality");
    assert!((1..=derived).contains(&rules.iter().map(|rule| rule.derived).sum()) && equality.len() == 1);
    // A set of four that only one subject gets is five entries.
    assert!((1..=report.rounds[1].derived * 5 / 4).contains(&report.rounds[1].shipped));
    assert_eq!(Vec::from_iter(report.load.iter().map(|node| node.work.len())), [2, 2, 2]);

    (0..3).for_each(|_| drop(site.run_on_an_empty_batch()));
    // The export above keeps it for a moment after its end, and so would another.
    super::wait_until("version 2 is dropped", || {
        site.get(0, "/sparql?version=2&query=ASK%7B%7D").status == 410
    });
    assert_eq!(super::retried(|| site.get(0, "/versions/2/triples")).status, 410);
    assert_eq!(site.report(report.run).changes, Some(changes));
}

#[test]
fn no_report_has_more_new_triples_than_were_derived() {
    let (site, drugs) = (Site::start(1), concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/drugs.ttl"));
    site.tessera(&["ingest", drugs]);
    let alone = site.directory().join("report.json");
    site.tessera(&["reason", drugs, "--report", alone.to_str().unwrap()]);
    let mut reports = vec![site.run(false), serde_json::from_slice(&fs::read(alone).unwrap()).unwrap()];
    site.save_night(0);
    reports.push(site.run(false));
    for report in reports {
        assert!(report.rounds.iter().all(|it| it.new <= it.derived), "{:?}", report.rounds);
    }
}

#[test]
fn the_status_and_the_metrics_show_all_that_waits_for_a_run() {
    let site = Site::start(1);
    site.save("wrong", b"<e:s> <e:p> <e:o> .\n");
    site.run(false);
    site.tessera(&["withdraw", "wrong"]);
    site.tessera(&["admin", "rules", "rdfs"]);
    for waiting in [1, 0] {
        let (status, metrics) = (site.status(0), site.get(0, "/metrics").text);
        assert_eq!(
            json!([status["pending_withdrawals"], status["pending_rules"]]),
            json!([waiting, waiting == 1])
        );
        for name in ["withdrawals", "rules"] {
            assert!(metrics.contains(&format!("\ntessera_pending_{name} {waiting}\n")), "{metrics}");
        }
        site.run(false);
    }
}
