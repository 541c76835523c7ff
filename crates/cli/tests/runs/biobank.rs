//! The guide to rules that negate, count and compute, followed on a cluster.

use std::fs;
use std::path::Path;

use tessera_testkit::cluster::Cluster;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

fn read(path: &str) -> String {
    fs::read_to_string(Path::new(ROOT).join(path)).unwrap()
}

/// The lines of the guide's blocks in one language.
fn blocks(language: &str) -> Vec<String> {
    let guide = read("docs/guides/sparql-rl.md");
    let blocks = guide.split("```").filter_map(|block| block.strip_prefix(language));
    blocks.flat_map(str::lines).filter(|line| !line.is_empty()).map(String::from).collect()
}

/// As the guide writes them.
fn shortened(text: &str) -> String {
    let names = [("<http://example.org/", ":"), ("<http://www.w3.org/1999/02/22-rdf-syntax-ns#", "rdf:")];
    let word = |word: &str| match word.split_once("^^<http://www.w3.org/2001/XMLSchema#") {
        Some((number, "integer>" | "decimal>")) => number.trim_matches('"').to_owned(),
        Some((quoted, datatype)) => format!("{quoted}^^xsd:{}", datatype.trim_end_matches('>')),
        None => {
            let name =
                names.iter().find_map(|(long, short)| Some(format!("{short}{}", word.strip_prefix(long)?)));
            name.map_or(word.to_owned(), |name| name.replace('>', ""))
        }
    };
    Vec::from_iter(text.split(' ').map(word)).join(" ")
}

#[test]
fn the_guide_shows_the_rules_of_the_examples() {
    let files = read("examples/biobank.srl") + &read("examples/direct-parents.srl");
    let rules =
        files.lines().filter(|line| !["#", "PREFIX", "IMPORTS"].iter().any(|start| line.starts_with(start)));
    assert_eq!(blocks("sparql"), Vec::from_iter(rules.filter(|line| !line.is_empty())));
}

#[test]
fn the_examples_conclude_what_the_guide_says_and_follow_a_withdrawn_consent() {
    let cluster = Cluster::start(env!("CARGO_BIN_EXE_tessera"), 2);
    let [data, rules] = ["ttl", "srl"].map(|ending| format!("{ROOT}/examples/biobank.{ending}"));
    cluster.tessera(&["admin", "rules", "owl-horst", &rules]);
    cluster.tessera(&["ingest", "--id", "biobank", &data]);
    cluster.tessera(&["run"]);
    let facts = |about: &str| {
        let export = cluster.tessera(&["export"]);
        let lines = export.lines().map(|line| shortened(line.trim_end_matches(" .")));
        let mut facts =
            Vec::from_iter(lines.filter(|fact| fact.contains(about) && !fact.starts_with(":patient")));
        facts.sort_unstable();
        facts.join(", ")
    };
    for (about, expected) in [
        (":Usable", ":s1 rdf:type :Usable, :s2 rdf:type :Usable"),
        (":usableSamples", ":ada :usableSamples 2, :ben :usableSamples 0"),
        ("InStock", ":biobank :millilitresInStock 3.75"),
        (":age", ":ada :ageAtDiagnosis 47, :ben :ageAtDiagnosis 35"),
        (":celsius", ":s1 :celsius -80, :s2 :celsius -196"),
        (":s1 :listedAt", ":s1 :listedAt <https://catalogue.example/s1>"),
        (":Plasma :directParent", ":Plasma :directParent :Blood"),
    ] {
        assert_eq!(facts(about), expected);
    }
    let alone =
        |command| cluster.tessera(&[command, &data, "--rules=owl-horst", "--rules", &rules, "--fingerprint"]);
    assert_eq!([alone("reason"), cluster.tessera(&["verify"])], [alone("reference"), alone("reference")]);

    let mut shown = Vec::new();
    for line in blocks("console") {
        if let Some(command) = line.strip_prefix("$ tessera ") {
            let arguments = Vec::from_iter(command.split(' ').map(|argument| argument.trim_matches('\'')));
            shown = cluster.tessera(&arguments).lines().map(shortened).collect();
        } else {
            assert!(line.trim() == "…" || shown.contains(&line), "{line} is not in\n{}", shown.join("\n"));
        }
    }

    let disposal = facts(":of :s3");
    cluster.put_batch(
        0,
        "withdrawal",
        "<http://example.org/patient-17> <http://example.org/withdrewConsent> \"today\" .",
    );
    cluster.tessera(&["run"]);
    assert_eq!(facts(":Usable") + &facts(":listedAt"), "");
    assert_eq!(facts(":usableSamples"), ":ada :usableSamples 0, :ben :usableSamples 0");
    assert_eq!((facts(":of :s3"), facts(":Disposal").split(", ").count()), (disposal, 3));
    cluster.tessera(&["verify"]);
    cluster.tessera(&["withdraw", "withdrawal"]);
    cluster.tessera(&["run"]);
    assert_eq!(cluster.tessera(&["verify"]), alone("reference"));
}
