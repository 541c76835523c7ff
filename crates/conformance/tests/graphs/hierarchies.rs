//! Histories in which classes and properties move, while things inherit along them and the hierarchies rest on what is inherited.

use fastrand::Rng;
use tessera_conformance::{Case, check_cases, turtle};

use super::{check_history, check_nights};

/// Each letter stands for one term of its kind, which is drawn anew for each use: a class, a thing, a property or a restriction.
const STATEMENTS: [(&str, usize); 17] = [
    ("T a C", 12),
    ("T P T", 10),
    ("C rdfs:subClassOf C", 3),
    ("C rdfs:subClassOf R", 2),
    ("R rdfs:subClassOf C", 3),
    ("C owl:equivalentClass C", 1),
    ("P rdfs:subPropertyOf P", 3),
    ("P rdfs:domain C", 3),
    ("P rdfs:range C", 2),
    ("P a owl:TransitiveProperty", 2),
    ("R owl:onProperty P ; owl:someValuesFrom C", 2),
    ("R owl:onProperty P ; owl:allValuesFrom C", 2),
    ("R owl:onProperty rdfs:subClassOf ; owl:hasValue C", 1),
    ("C a C", 2),
    ("C owl:sameAs C", 1),
    ("T owl:sameAs T", 1),
    ("P a owl:SymmetricProperty", 1),
];

fn ontology(seed: u64) -> Case {
    let rng = &mut Rng::with_seed(seed);
    let (classes, mut text) = (rng.usize(4..12), String::new());
    for class in 1..classes {
        for _ in 0..rng.usize(1..4) {
            let parent = class - 1 - rng.usize(..class.min(3));
            text += &format!(":C{class} rdfs:subClassOf :C{parent} . ");
        }
    }
    for (statement, most) in STATEMENTS {
        for _ in 0..rng.usize(..=most).saturating_sub(usize::from(most == 1 && rng.bool())) {
            for word in statement.split(' ') {
                text += &match word {
                    "C" => format!(":C{} ", rng.usize(..classes)),
                    "T" | "P" | "R" => format!(":{word}{} ", rng.usize(..if word == "T" { 5 } else { 3 })),
                    _ => format!("{word} "),
                };
            }
            text += ". ";
        }
    }
    let more = [
        "{ ?x a <x:C0> . ?x a ?c } => { <x:C2> rdfs:subClassOf ?c } .",
        "{ ?x <x:P0> ?c . ?c <x:P1> ?d } => { ?x <x:P0> ?d } .",
        "{ ?x a ?c . ?c <x:P2> ?d } => { ?x a ?d } .",
        "{ ?x a <x:C1> . ?x <x:P0> ?y } => { ?x = ?y } .",
        "{ <x:T0> a <x:C0> } => { <x:P1> a <http://www.w3.org/2002/07/owl#TransitiveProperty> } .",
    ];
    let with_prefix = |rule| format!("@prefix rdfs: <http://www.w3.org/2000/01/rdf-schema#> . {rule}");
    let mut rules = Vec::from_iter(more.into_iter().filter(|_| rng.u8(..5) == 0).map(with_prefix));
    rules.push(["owl-horst", "owl-horst", "owl-horst", "rdfs"][rng.usize(..4)].to_owned());
    let triples = turtle(&text);
    let triples = triples.iter().map(|it| it.map(|term| String::from_utf8_lossy(term).into_owned()));
    Case { seed, rules, increments: vec![triples.collect()] }
}

/// About half of the triples are there at a time, so each night takes edges away and brings others.
fn check_releases(case: &Case) -> Result<(), String> {
    check_nights(case, 12, |history, night, rng| {
        history.flip_some(if night == 0 { 70 } else { [4, 10, 25][rng.usize(..3)] });
    })
}

#[test]
fn what_is_inherited_follows_the_releases_of_an_ontology() {
    check_cases(ontology, 0..60, check_releases);
}

#[test]
fn what_is_inherited_follows_withdrawals_and_replacements() {
    check_cases(ontology, 100..120, check_history);
}

#[test]
#[ignore = "takes minutes"]
fn thousands_more() {
    check_cases(ontology, 1000..3000, check_releases);
}
