//! Contradictions are counted, shown, explained, and gone with their cause.

use std::process::Command;

use tessera_api::{Run, Status, Verification};
use tessera_testkit::cluster::wait_until;

use crate::Site;

const OWL: &str = "http://www.w3.org/2002/07/owl#";
const RDFS: &str = "http://www.w3.org/2000/01/rdf-schema#";
const RDF: &str = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";

/// Those of `urn:{name}` are in both of two disjoint classes. The second follows from an intersection of three.
fn both(name: &str) -> String {
    ["Plant", "Moves", "Eats", "Breathes"]
        .map(|class| format!("<urn:{name}> <{RDF}type> <urn:{class}> .\n"))
        .concat()
}

fn born(name: &str, year: u32) -> String {
    format!(
        "<urn:born> <{RDF}type> <{OWL}FunctionalProperty> .\n\
         <urn:{name}> <urn:born> \"{year}\"^^<http://www.w3.org/2001/XMLSchema#gYear> .\n"
    )
}

fn schema() -> String {
    let mut lines =
        format!("<urn:Animal> <{OWL}disjointWith> <urn:Plant> .\n<urn:Animal> <{OWL}intersectionOf> _:0 .\n");
    for (cell, (class, rest)) in
        [("Moves", "_:1"), ("Eats", "_:2"), ("Breathes", &format!("<{RDF}nil>"))].iter().enumerate()
    {
        lines += &format!("_:{cell} <{RDF}first> <urn:{class}> .\n_:{cell} <{RDF}rest> {rest} .\n");
    }
    lines
}

#[test]
fn a_cluster_counts_contradictions_and_names_the_new_ones() {
    let site = Site::start(3);
    site.tessera(&["admin", "rules", "owl-rl"]);
    let noted = |run: &[&str]| {
        let report: Run =
            serde_json::from_str(&site.tessera(&[&["report", "--json"], run].concat())).unwrap();
        let found = report.changes.unwrap().contradictions;
        let status = || serde_json::from_value::<Status>(site.ask("GET", "/status", &[])).unwrap();
        wait_until("the status has them", || status().contradictions_version == report.version);
        assert_eq!(status().contradictions, found);
        Vec::from_iter(
            found
                .into_iter()
                .map(|it| format!("{} {} {} {}", it.rule, it.count, it.new, it.examples.join(" "))),
        )
    };
    let run = || noted(&[&site.run(false).run.to_string()]);
    site.save("first", (schema() + &both("triffid")).as_bytes());
    assert_eq!(run(), ["cax-dw 1 1 <urn:triffid>"]);

    site.save("wrong", (both("ent") + &format!("<urn:a> <{OWL}differentFrom> <urn:a> .\n")).as_bytes());
    assert_eq!(run(), ["cax-dw 2 1 <urn:ent>", "eq-diff1 1 1 <urn:a>"]);
    for command in ["report", "status"] {
        let text = site.tessera(&[command]);
        assert!(text.split("CONTRADICTIONS").nth(1).is_some_and(|rest| rest.contains("<urn:ent>")), "{text}");
    }
    let has_metrics = |metrics: String| {
        metrics.contains("\ntessera_contradictions 3\n")
            && metrics.contains("\ntessera_new_contradictions 2\n")
    };
    wait_until("the metrics have them", || has_metrics(site.send(0, "GET", "/metrics", "", "").text));
    let proof = site.tessera(&["explain", "<urn:ent>", "<urn:tessera:violates>", "<urn:tessera:cax-dw>"]);
    assert!(
        proof.contains("by cls-int1") && proof.contains("intersectionOf") && !proof.contains("helper"),
        "{proof}"
    );
    site.tessera(&["verify"]);
    let verified: Verification = serde_json::from_value(site.ask("POST", "/versions/2/verify", &[])).unwrap();
    assert_eq!(Vec::from_iter(verified.contradictions.iter().map(|it| it.count)), [2, 1]);

    site.tessera(&["withdraw", "wrong"]);
    assert_eq!(run(), ["cax-dw 1 0 "]);

    // The version before a purge is gone, but its contradictions are not new for that.
    site.save("pending", format!("<urn:b> <{RDF}type> <{OWL}Nothing> .\n").as_bytes());
    site.tessera(&["admin", "purge"]);
    assert_eq!(noted(&[]), ["cls-nothing2 1 1 <urn:b>", "cax-dw 1 0 "]);
}

#[test]
fn a_cluster_finds_two_years_of_birth_of_a_merged_donor() {
    let site = Site::start(3);
    site.save("one", born("a", 1970).as_bytes());
    site.save("other", (born("b", 1971) + &format!("<urn:a> <{OWL}sameAs> <urn:b> .\n")).as_bytes());
    let changes = site.run_for_changes().1;
    assert!(changes.contradictions.is_empty() && changes.ignored_constructs[0].used_by == ["datatypes"]);

    site.tessera(&["admin", "rules", "owl-horst", "datatypes"]);
    let changes = site.run_for_changes().1;
    assert!(changes.contradictions[0].rule == "dt-diff" && changes.ignored_constructs.is_empty());
    let proof = site.tessera(&["explain", "<urn:a>", "<urn:tessera:violates>", "<urn:tessera:dt-diff>"]);
    assert!(["1970", "1971", "sameAs"].iter().all(|premise| proof.contains(premise)), "{proof}");
    site.tessera(&["verify"]);

    site.tessera(&["withdraw", "other"]);
    assert!(site.run_for_changes().1.contradictions.is_empty());
}

#[test]
fn reason_fails_on_a_contradiction_if_asked_to() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("sound.nt"), schema()).unwrap();
    std::fs::write(
        folder.path().join("wrong.nt"),
        both("ent") + &format!("<urn:a> <{RDF}type> <{OWL}Nothing> ."),
    )
    .unwrap();
    let ents_are = |class| format!("<urn:ent> <{RDFS}subClassOf> <urn:{class}> .\n");
    std::fs::write(folder.path().join("classes.nt"), ["Plant", "Animal"].map(ents_are).concat()).unwrap();
    std::fs::write(folder.path().join("years.nt"), born("ent", 1970) + &born("ent", 1971)).unwrap();
    // (arguments, exit status, whom it names)
    let cases: [(_, _, &[_]); 12] = [
        ("years.nt --fail-on-contradiction", 1, &["<urn:ent>"]),
        ("years.nt --rules owl-el --fail-on-contradiction", 1, &["<urn:ent>"]),
        ("years.nt --rules owl-rl", 0, &[]),
        ("sound.nt --rules owl-el --fail-on-contradiction", 0, &[]),
        ("sound.nt classes.nt --rules owl-el --fail-on-contradiction", 1, &["<urn:ent>"]),
        ("sound.nt classes.nt --rules owl-el", 0, &["<urn:ent>"]),
        ("sound.nt wrong.nt --rules owl-el --fail-on-contradiction", 1, &["<urn:ent>", "<urn:a>"]),
        ("sound.nt --rules owl-rl --fail-on-contradiction", 0, &[]),
        ("sound.nt wrong.nt --rules owl-rl --fail-on-contradiction", 1, &["<urn:ent>", "<urn:a>"]),
        ("sound.nt wrong.nt --rules owl-rl", 0, &["<urn:ent>", "<urn:a>"]),
        ("sound.nt wrong.nt --fail-on-contradiction", 1, &["<urn:a>"]),
        ("sound.nt wrong.nt", 0, &[]),
    ];
    for (arguments, status, named) in cases {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tessera"));
        let output = command
            .current_dir(&folder)
            .args(["reason", "--workers", "2"])
            .args(arguments.split(' '))
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(status), "{arguments}: {message}");
        assert!(
            ["<urn:ent>", "<urn:a>"].iter().filter(|name| message.contains(*name)).eq(named),
            "{arguments}: {message}"
        );
        assert!(!output.stdout.is_empty(), "the closure is written in any case");
    }
}
