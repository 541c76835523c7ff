//! Which constructs of a closure its rules are said to ignore.

use tessera_rules::{RuleFile, RuleSet};

use crate::fixture::{Metered, chunk};

const ONTOLOGY: &str = ":A owl:intersectionOf (:B :C), (:D :E) . :p a owl:TransitiveProperty ; owl:propertyChainAxiom (:p :q) . \
    :q a owl:ObjectProperty ; :isA owl:TransitiveProperty . :R owl:minCardinality 1 . \
    :S owl:maxCardinality 1 . :T owl:maxCardinality 2 . :U owl:maxCardinality 2 . :x a owl:Nothing .";
const ALIAS: &str = ":isA owl:sameAs <http://www.w3.org/1999/02/22-rdf-syntax-ns#type> .";

#[test]
fn each_is_counted_and_has_the_sets_that_would_use_it() {
    let own = RuleFile {
        name: "own.n3".into(),
        text: "@prefix owl: <http://www.w3.org/2002/07/owl#> . \
            { ?c owl:intersectionOf ?l ; owl:maxCardinality 2 ; a ?any } => { ?c owl:minCardinality 1 } ."
            .into(),
    };
    let set = |name| RuleFile::resolve(name).unwrap();
    let cases: [(_, &[&str]); 3] = [
        (
            set("owl-rl"),
            &["3 owl:maxCardinality as a subclass:", "2 owl:maxCardinality:", "1 owl:minCardinality:"],
        ),
        (
            set("owl-horst"),
            &[
                "3 owl:maxCardinality: owl-rl",
                "2 owl:intersectionOf: owl-rl owl-el",
                "1 owl:Nothing: owl-rl consistency owl-el",
                "1 owl:minCardinality:",
                "1 owl:propertyChainAxiom: owl-rl owl-el",
            ],
        ),
        (
            [set("equality"), vec![own]].concat(),
            &[
                "2 owl:TransitiveProperty: owl-horst owl-rl owl-el",
                "1 owl:Nothing: owl-rl consistency owl-el",
                "1 owl:minCardinality:",
                "1 owl:maxCardinality: owl-rl",
                "1 owl:propertyChainAxiom: owl-rl owl-el",
            ],
        ),
    ];
    for hub_entries_min in [usize::MAX, 1] {
        let closure = Metered::build(&[chunk(ONTOLOGY), chunk(ALIAS)], 3, hub_entries_min).reader();
        for (files, expected) in &cases {
            let ignored = closure.ignored_constructs(&RuleSet::parse(files).unwrap()).unwrap();
            let lines =
                ignored.iter().map(|it| format!("{} {}: {}", it.triples, it.construct, it.used_by.join(" ")));
            assert_eq!(Vec::from_iter(lines.map(|line| line.trim_end().to_owned())), *expected);
        }
    }
}

#[test]
fn values_that_nothing_checks_are_listed() {
    let graph = chunk(
        "PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> \
         :born a owl:FunctionalProperty ; rdfs:range xsd:gYear . :mother a owl:FunctionalProperty ; rdfs:range :Woman . \
         :unused a owl:FunctionalProperty ; rdfs:range xsd:int . [] owl:onProperty :age ; owl:maxCardinality 1 . \
         :x :born 1970 ; :mother :y ; :age 5 .",
    );
    let closure = Metered::build(&[graph], 3, usize::MAX).reader();
    let listed = |sets: &[&str]| {
        let rules = RuleSet::parse(&RuleFile::resolve_all(sets).unwrap()).unwrap();
        let ignored = closure.ignored_constructs(&rules).unwrap().into_iter();
        Vec::from_iter(ignored.map(|it| format!("{} {}: {}", it.triples, it.construct, it.used_by.join(" "))))
    };
    let expected = [
        "2 a data property with at most one value: datatypes",
        "1 a data property with a datatype as its range: datatypes",
    ];
    assert_eq!(listed(&["owl-rl"]), expected);
    assert!(listed(&["owl-rl", "datatypes"]).is_empty());
    assert_eq!(listed(&["owl-horst", "datatypes"]), ["1 owl:maxCardinality: owl-rl"]);
}

#[test]
fn only_an_import_that_is_not_loaded_is_listed() {
    let loaded = ":a owl:imports :b, :c-2026 . :b a owl:Ontology . :c owl:versionIRI :c-2026 .";
    for (more, expected) in [("", &[][..]), (":b owl:imports :lost, 'text' .", &[2])] {
        let closure = Metered::build(&[chunk(&format!("{loaded} {more}"))], 3, usize::MAX).reader();
        let ignored = closure.ignored_constructs(&RuleSet::default()).unwrap();
        assert_eq!(Vec::from_iter(ignored.iter().map(|it| it.triples)), expected);
    }
}
