//! `tessera reason`, `tessera reference` and an outside Datalog engine agree, in both forms.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;
use tessera_testkit::{python, shared};

const REASONERS: [&[&str]; 2] = [&["reference"], &["reason", "--workers", "3"]];

#[test]
fn real_data() {
    for name in ["biopax-reactome", "go-nucleus", "ro-gocam", "sio", "uniprot", "wine-food"] {
        let Some(input) = shared(&format!("data/real/{name}.nt.gz")) else { return };
        check(&[input], "owl-horst");
    }
}

#[test]
fn real_chains_and_intersections() {
    for name in ["ro-gocam", "wine-food"] {
        let Some(input) = shared(&format!("data/real/{name}.nt.gz")) else { return };
        check(&[input], "owl-rl");
    }
}

#[test]
#[ignore = "the oracle takes minutes"]
fn all_ontologies_under_owl_rl() {
    let Some(data) = shared("data") else { return };
    std::thread::scope(|scope| {
        for entry in ["real", "releases"].iter().flat_map(|folder| data.join(folder).read_dir().unwrap()) {
            scope.spawn(|| check(&[entry.unwrap().path()], "owl-rl owl-rl-restrictions"));
        }
    });
}

/// The oracle agreed with this closure, but takes minutes over it.
#[test]
fn the_engine_and_the_reference_agree_on_the_gene_ontology_under_owl_rl() {
    let Some(input) = shared("data/go/go-2013-logical.nt.gz") else { return };
    for reasoner in REASONERS {
        let arguments = [reasoner, &["--rules", "owl-rl", "--count", "--fingerprint"]].concat();
        assert_eq!(
            tessera(&arguments, std::slice::from_ref(&input)),
            "1760189\n8a5e73113a4ecfc670a86afbf98c1963\n"
        );
    }
}

#[test]
#[ignore = "the oracle takes a minute"]
fn lubm() {
    let Some(inputs) = lubm_files() else { return };
    ["rdfs", "owl-horst", "owl-rl"].iter().for_each(|rules| check(&inputs, rules));
}

#[test]
#[ignore = "the oracle takes minutes"]
fn generated_data() {
    let folder = TempDir::new().unwrap();
    let nights = ["0", "1"].map(|night| {
        let path = folder.path().join(format!("night-{night}.nt"));
        std::fs::write(&path, tessera(&["generate", "--triples", "100000", "--night", night], &[])).unwrap();
        path
    });
    check(&nights, "owl-horst");
}

#[test]
fn lubm_has_its_known_size_and_answers() {
    let Some(inputs) = lubm_files() else { return };
    let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/intersection-of.n3");
    for reasoner in REASONERS {
        assert_eq!(tessera(&[reasoner, &["--count"]].concat(), &inputs), "147530\n");
        let rules = ["--rules", "owl-horst", "--rules", example.to_str().unwrap()];
        let closure = tessera(&[reasoner, &rules].concat(), &inputs);
        // The published answers to queries 6 and 12, which need the intersections.
        for (class, instances) in [("Student", 7790), ("Chair", 15)] {
            let ending = format!("#type> <http://swat.cse.lehigh.edu/onto/univ-bench.owl#{class}> .");
            assert_eq!(closure.lines().filter(|line| line.ends_with(&ending)).count(), instances);
        }
    }
}

#[test]
fn owl_el_gives_the_answers_of_elk_and_relation_graph_on_the_gene_ontology() {
    let Some(folder) = shared("data/go") else { return };
    let between_iris = |file: &str, rules: &str| {
        let closure = tessera(&["reason", "--workers", "2", "--rules", rules], &[folder.join(file)]);
        BTreeSet::from_iter(closure.lines().filter(|line| !line.contains("_:")).map(str::to_owned))
    };
    // The files have no owl:sameAs, so this only reads them.
    let [asserted, pairs, edges] = ["logical", "expected-elk", "expected-relation-graph"]
        .map(|name| between_iris(&format!("go-2013-{name}.nt.gz"), "equality"));
    assert_eq!((pairs.len(), edges.len()), (479_236, 534_277));
    let found = between_iris("go-2013-logical.nt.gz", "owl-el");
    let expected = BTreeSet::from_iter([asserted, pairs, edges].into_iter().flatten());
    assert_eq!(Vec::from_iter(found.symmetric_difference(&expected).take(5)), [""; 0]);
}

/// This needs nothing from outside.
#[test]
fn the_engine_and_the_reference_print_one_fingerprint_for_generated_data() {
    let folder = TempDir::new().unwrap();
    let input = [folder.path().join("graph.nt")];
    std::fs::write(&input[0], tessera(&["generate", "--triples", "300000"], &[])).unwrap();
    let summary = ["--count", "--fingerprint"];
    let [reference, engine] = REASONERS.map(|reasoner| tessera(&[reasoner, &summary].concat(), &input));
    assert_eq!(reference, engine);
}

fn lubm_files() -> Option<[PathBuf; 2]> {
    Some([shared("data/lubm/univ-bench.nt")?, shared("data/lubm/lubm1.nt.gz")?])
}

fn check(inputs: &[PathBuf], rules: &str) {
    let Some((python, oracle)) = python().zip(shared("tools/oracle.py")) else { return };
    let folder = TempDir::new().unwrap();
    let closure = folder.path().join("closure.nt");
    let rules = Vec::from_iter(rules.split(' ').flat_map(|set| ["--rules", set]));
    for options in [&rules[..], &[&rules[..], &["--canonical"]].concat()] {
        let mut accepted = None;
        for reasoner in REASONERS {
            tessera(&[reasoner, options, &["-o", closure.to_str().unwrap()]].concat(), inputs);
            let mut lines =
                Vec::from_iter(std::fs::read_to_string(&closure).unwrap().lines().map(str::to_owned));
            lines.sort_unstable();
            // The oracle takes far longer than either reasoner, and would say the same of the same lines.
            if accepted.as_ref() == Some(&lines) {
                continue;
            }
            let mut check = Command::new(&python);
            check.arg(&oracle).args(["check", "--closure"]).arg(&closure).args(options);
            if options.contains(&"owl-rl") {
                let dates = folder.path().join("dates.lp");
                std::fs::write(&dates, some_values_from_dates(&lines)).unwrap();
                check.arg("--rules").arg(dates);
            }
            succeed(check.args(inputs));
            accepted = Some(lines);
        }
    }
}

/// The oracle knows no datatypes. The real ontologies have data for `owl:someValuesFrom` only with these, whose values do not overlap.
fn some_values_from_dates(lines: &[String]) -> String {
    let mut program = "d(U,rdf:type,V) :- some(V,P,D), t(U,P,X), typed(X,D).\n".to_owned();
    for name in ["date", "gYear", "gYearMonth"] {
        let datatype = format!("<http://www.w3.org/2001/XMLSchema#{name}>");
        let ending = format!("^^{datatype} .");
        let texts = lines.iter().filter_map(|line| line.strip_suffix(&ending)?.splitn(3, ' ').nth(2));
        program.extend(texts.map(|text| format!("typed({text}^^{datatype},{datatype}).\n")));
    }
    program
}

fn tessera(arguments: &[&str], inputs: &[PathBuf]) -> String {
    succeed(Command::new(env!("CARGO_BIN_EXE_tessera")).args(arguments).args(inputs))
}

fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|text| String::from_utf8(text).unwrap());
    assert!(output.status.success(), "{command:?}\n{stdout}{stderr}");
    stdout.strip_suffix("# end\n").unwrap_or(&stdout).to_owned()
}
