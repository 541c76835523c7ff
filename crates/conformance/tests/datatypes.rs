//! `datatypes`, on cases worked out by hand from OWL 2 and XML Schema.

use tessera_conformance::{agreed_closure, naive, turtle};
use tessera_rules::{RuleFile, RuleSet};

/// Each contradiction, as its subject and its rule.
fn contradictions(sets: &[&str], asserted: &str) -> Vec<String> {
    let rules = RuleSet::parse(&RuleFile::resolve_all(sets).unwrap()).unwrap();
    let closure = agreed_closure(&rules, &turtle(asserted));
    let found = closure.iter().map(|line| naive::terms(line)).filter(|fact| fact[1].ends_with(":violates>"));
    let local = |term: &str| term.trim_end_matches('>').rsplit(':').next().unwrap().to_owned();
    found.map(|[culprit, _, rule]| format!("{} {}", local(culprit), local(rule))).collect()
}

/// The positions of the `cases` that give a contradiction, each being a small ontology about its own `:x` and `:p`.
fn contradictory(cases: impl Iterator<Item = String>) -> Vec<usize> {
    let apart = |(at, case): (usize, String)| {
        case.replace(":x ", &format!(":{at} ")).replace(":p ", &format!(":p{at} "))
    };
    let found = contradictions(&["datatypes"], &Vec::from_iter(cases.enumerate().map(apart)).join(" . "));
    let mut positions = Vec::from_iter(found.iter().map(|it| it.split(' ').next().unwrap().parse().unwrap()));
    positions.sort_unstable();
    positions
}

#[test]
fn values_differ_or_may_be_the_same() {
    let different = [
        "1970, 1971",
        "'1970'^^xsd:gYear, '1971'^^xsd:gYear",
        "'1970'^^xsd:gYear, 1970",
        "1, '1'",
        "1, 1e0",
        "1e0, '1'^^xsd:float",
        "1, -1",
        "100000000000000000000000000000000000000001, 100000000000000000000000000000000000000002",
        "0.00000000000000000001, 0",
        "'a', 'b'",
        "'a', 'a'@en",
        "'a'@de, 'a'@en",
        "'a', 'a'^^xsd:anyURI",
        "true, false",
        "'2020-01-01'^^xsd:date, '2020-01-02'^^xsd:date",
        "'P1M'^^xsd:duration, 'P30D'^^xsd:duration",
    ];
    let not_different = [
        "1, 01, +1, 1.0, '1'^^xsd:byte, ' 1 '^^xsd:int",
        "0, -0, 0.0",
        "1e0, 10e-1",
        "'NaN'^^xsd:double, ' NaN'^^xsd:double",
        "'a', 'a'^^xsd:token",
        "true, '1'^^xsd:boolean",
        "'0f'^^xsd:hexBinary, '0F'^^xsd:hexBinary",
        "'2020-01-01T01:00:00+01:00'^^xsd:dateTime, '2020-01-01T00:00:00Z'^^xsd:dateTimeStamp",
        "'P1Y'^^xsd:yearMonthDuration, 'P12M'^^xsd:duration",
        "'a'^^:unknown, 'b'^^:unknown, 1",
        "'one'^^xsd:integer, 1",
        ":y, :z, 1",
    ];
    let case = |values| format!(":p a owl:FunctionalProperty . :x :p {values}");
    let found = contradictory(different.iter().chain(&not_different).map(case));
    assert_eq!(found, Vec::from_iter(0..different.len()));
}

#[test]
fn a_value_is_outside_a_datatype_or_may_be_in_it() {
    let outside = [
        ("xsd:integer", "'1970'"),
        ("xsd:integer", "1.5"),
        ("xsd:integer", "'one'^^xsd:integer"),
        ("xsd:integer", "'300'^^xsd:byte"),
        ("xsd:decimal", "1e0"),
        ("xsd:double", "1"),
        ("xsd:nonNegativeInteger", "-1"),
        ("xsd:positiveInteger", "0"),
        ("xsd:unsignedByte", "256"),
        ("xsd:long", "100000000000000000000000000000000000000001"),
        ("xsd:string", "'a'@en"),
        ("xsd:string", "1"),
        ("xsd:token", "'a  b'"),
        ("xsd:NCName", "'a:b'"),
        ("rdf:langString", "'a'"),
        ("xsd:date", "'2020-01-01T00:00:00'^^xsd:dateTime"),
        ("xsd:date", "'2021-02-29'^^xsd:date"),
        ("xsd:dateTimeStamp", "'2020-01-01T00:00:00'^^xsd:dateTime"),
        ("xsd:dayTimeDuration", "'P1M'^^xsd:duration"),
        ("xsd:yearMonthDuration", "'P1D'^^xsd:duration"),
    ];
    let not_outside = [
        ("xsd:integer", "1.0, '7'^^xsd:byte, -100000000000000000000000000000000000000001, 'a'^^:unknown, :y"),
        ("xsd:unsignedByte", "0, 255"),
        ("owl:real", "1, 0.5"),
        ("xsd:double", "1e0, 'INF'^^xsd:double, 'NaN'^^xsd:double"),
        ("xsd:string", "'', 'a'^^xsd:token"),
        ("xsd:NCName", "'é-1'"),
        ("xsd:language", "'en-GB'"),
        ("rdf:PlainLiteral", "'a', 'a'@en"),
        ("rdfs:Literal", "1, 'one'^^xsd:integer"),
        ("xsd:gYear", "'1970'^^xsd:gYear"),
        ("xsd:dateTime", "'2020-01-01T00:00:00.00000000000000000000001Z'^^xsd:dateTime"),
        ("xsd:duration", "'P1Y'^^xsd:yearMonthDuration, 'PT1S'^^xsd:dayTimeDuration"),
        (":unknown", "1"),
    ];
    let case = |(datatype, values): &(&str, &str)| format!(":p rdfs:range {datatype} . :x :p {values}");
    let found = contradictory(outside.iter().chain(&not_outside).map(case));
    assert_eq!(found, Vec::from_iter(0..outside.len()));
}

#[test]
fn restrictions_hold_of_their_members_and_other_sets_supply_the_premises() {
    let restricted = |limit| {
        format!(
            ":C rdfs:subClassOf [ owl:onProperty :p ; {limit} ] . :x a :C ; :p 1, 2, 'a' . :y :p 1, 2, 'a'"
        )
    };
    let qualified =
        |datatype| restricted(format!("owl:maxQualifiedCardinality 1 ; owl:onDataRange {datatype}"));
    let cases: [(String, &[&str]); 9] = [
        (restricted("owl:maxCardinality 1".into()), &["x dt-diff"]),
        (restricted("owl:maxCardinality 3".into()), &[]),
        (qualified("xsd:integer"), &["x dt-diff"]),
        (qualified("rdfs:Literal"), &["x dt-diff"]),
        (qualified("xsd:string"), &[]),
        (restricted("owl:allValuesFrom xsd:integer".into()), &["x dt-not-type"]),
        (":p a owl:FunctionalProperty . :x :p 1 ; = :y . :y :p 2".into(), &["x dt-diff", "y dt-diff"]),
        (
            ":q rdfs:subPropertyOf :p . :p rdfs:range :Age . :Age owl:equivalentClass xsd:byte . :x :q 200"
                .into(),
            &["x dt-not-type"],
        ),
        (":p rdfs:range :int . :int = xsd:int . :x :p 'a'".into(), &["x dt-not-type"]),
    ];
    for (asserted, expected) in cases {
        assert_eq!(contradictions(&["owl-rl", "datatypes"], &asserted), expected, "{asserted}");
    }
}
