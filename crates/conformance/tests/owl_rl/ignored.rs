//! What is listed as ignored of the constructs that `owl-rl` and `owl-horst` read only in part.

use tessera_api::IgnoredConstruct;
use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::turtle;
use tessera_rules::{Construct, RuleFile, RuleSet};

/// (axioms, what `owl-rl` with `datatypes` lists, what `owl-horst` lists beyond whole constructs)
#[rustfmt::skip]
const PARTLY_READ: &[(&str, &str, &str)] = &[
    ("SOME rdfs:subClassOf :A . :A rdfs:subClassOf ONLY ; owl:disjointWith SOME . :x a ONLY . :p rdfs:range ONLY", "", ""),
    (":A rdfs:subClassOf SOME . :x a SOME . :B owl:equivalentClass SOME . :C owl:onProperty :p ; owl:someValuesFrom :D",
        "4 owl:someValuesFrom as a superclass: owl-el", "4 owl:someValuesFrom as a superclass: owl-el"),
    ("ONLY rdfs:subClassOf :A . ONLY owl:hasKey (:p) . [] a owl:AllDisjointClasses ; owl:members (:A ONLY)",
        "3 owl:allValuesFrom as a subclass", "3 owl:allValuesFrom as a subclass"),
    // A part stands where its whole does, though the rules derive that the whole is its subclass.
    ("[ owl:intersectionOf (:A [ owl:unionOf (:B SOME) ]) ] rdfs:subClassOf [ owl:complementOf SOME ] . [] owl:annotatedTarget SOME", "", ""),
    (":A rdfs:subClassOf [ owl:onProperty :p ; owl:allValuesFrom [ owl:intersectionOf (:B [ owl:unionOf (:A :B) ] [ owl:oneOf (:x) ]) ] ]",
        "1 owl:unionOf as a superclass, 1 owl:oneOf as a superclass", ""),
    ("[ owl:complementOf :B ] rdfs:subClassOf :A . [ owl:onProperty :p ; owl:maxCardinality 1 ] rdfs:subClassOf :A . \
        :A rdfs:subClassOf [ owl:complementOf [ owl:onProperty :p ; owl:maxQualifiedCardinality 1 ; owl:onClass :B ] ]",
        "1 owl:complementOf as a subclass, 1 owl:maxCardinality as a subclass, 1 owl:maxQualifiedCardinality as a subclass", ""),
    ("owl:Thing rdfs:subClassOf :A . [ owl:onProperty :p ; owl:someValuesFrom owl:Thing ] rdfs:subClassOf :B . :B a owl:Class . :x a :B",
        "", "1 owl:Thing as a subclass: owl-rl owl-el, 1 owl:Thing in owl:someValuesFrom: owl-rl owl-el"),
    ("owl:Thing rdfs:subClassOf :A . :x a :Unknown . :p a owl:ObjectProperty . :q a owl:AnnotationProperty . :C a owl:Class",
        "1 a superclass of owl:Thing, for the members of an undeclared class", "1 owl:Thing as a subclass: owl-rl owl-el"),
    ("[ owl:onProperty :p ; owl:someValuesFrom xsd:integer ] rdfs:subClassOf :A . :q rdfs:range :Age . :Age a rdfs:Datatype ; owl:equivalentClass xsd:int",
        "", "1 a datatype in owl:someValuesFrom: owl-rl owl-el"),
    (":p a owl:DatatypeProperty ; rdfs:range xsd:interger . :q rdfs:range rdf:XMLLiteral . :Code a rdfs:Datatype . \
        [ owl:onProperty :r ; owl:someValuesFrom :Code ] rdfs:subClassOf :A",
        "3 a data range that is no known datatype", "3 a data range that is no known datatype"),
    (":p rdfs:subPropertyOf owl:topObjectProperty, owl:bottomObjectProperty . owl:topDataProperty rdfs:domain :A . rdfs:Resource rdfs:subClassOf :A",
        "1 rdfs:Resource as a subclass, 1 owl:topDataProperty, 1 owl:bottomObjectProperty: owl-el",
        "1 rdfs:Resource as a subclass, 1 owl:topDataProperty, 1 owl:bottomObjectProperty: owl-el"),
];

fn partly_read(sets: &[&str], axioms: &str) -> String {
    let rules = RuleSet::parse(&RuleFile::resolve_all(sets).unwrap()).unwrap();
    let text = axioms
        .replace("SOME", "[ owl:onProperty :p ; owl:someValuesFrom :D ]")
        .replace("ONLY", "[ owl:onProperty :p ; owl:allValuesFrom :D ]");
    let closure = Setting::usual(1).finish(&rules, &Checkpoint::empty(3), &[vec![turtle(&text)]]).unwrap();
    let mut ignored = closure.closure().ignored_constructs(&rules).unwrap();
    ignored.retain(|it| Construct::all().iter().all(|whole| whole.name != it.construct));
    let row = |it: &IgnoredConstruct| format!("{} {}: {}", it.triples, it.construct, it.used_by.join(" "));
    Vec::from_iter(ignored.iter().map(|it| row(it).trim_end_matches(": ").to_owned())).join(", ")
}

#[test]
fn the_uses_that_are_left_out_of_a_construct_that_is_read_are_listed() {
    for (axioms, under_rl, under_horst) in PARTLY_READ {
        assert_eq!(partly_read(&["owl-rl", "datatypes"], axioms), *under_rl, "{axioms}");
        assert_eq!(partly_read(&["owl-horst"], axioms), *under_horst, "{axioms}");
    }
}

#[test]
fn expressions_that_are_too_many_to_examine_are_counted_too() {
    let axioms = "SOME rdfs:subClassOf :A . ".repeat(1003);
    assert_eq!(partly_read(&["owl-horst"], &axioms), "3 owl:someValuesFrom as a superclass, at most: owl-el");
}
