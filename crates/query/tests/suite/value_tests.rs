//! A test on values in a rule holds of the same literals as the SPARQL filter that it stands for.

use std::collections::BTreeSet;

use tessera_query::View;
use tessera_rules::{BuiltIn, Slot, ValueTest};

use crate::fixture::{LIMITS, Metered, ask, chunk};

const TERMS: &str = r#":iri, [], "", "a", "ab", "b", "a\"\\", "a\n", "a#", "é", "^a.$", "(", "1", "a"@en, "b"@en, "a"@de,
    0, 1, 01, -1, 10, "1"^^xsd:byte, 16777217, 9007199254740993, 1.0, 0.1, 1e0, 0.1e0, -0e0, 9007199254740992e0,
    "0.1"^^xsd:float, "16777216"^^xsd:float, "INF"^^xsd:float, "NaN"^^xsd:double, true, false, "1"^^xsd:boolean,
    "one"^^xsd:integer, "a"^^:unknown, "b"^^:unknown, "2020"^^xsd:gYear,
    "-0300"^^xsd:gYear, "-0044"^^xsd:gYear, "10000"^^xsd:gYear, "2020Z"^^xsd:gYear, "2020-05:00"^^xsd:gYear,
    "2020+05:00"^^xsd:gYear, "then"^^xsd:gYear, "-0300-01"^^xsd:gYearMonth, "-0044-03"^^xsd:gYearMonth,
    "2020-01"^^xsd:gYearMonth, "2020-01+14:00"^^xsd:gYearMonth, "10000-01"^^xsd:gYearMonth,
    "2020-01-01"^^xsd:date, "2020-01-01Z"^^xsd:date, "2020-01-01+00:00"^^xsd:date, "2021-01-01"^^xsd:date,
    "2020-01-01T00:00:00"^^xsd:dateTime, "2020-01-01T00:00:00Z"^^xsd:dateTime,
    "2020-01-01T01:00:00+01:00"^^xsd:dateTimeStamp, "2019-01-01T00:00:00Z"^^xsd:dateTime,
    "10:00:00"^^xsd:time, "11:00:00"^^xsd:time, "11:00:00Z"^^xsd:time, "P1M"^^xsd:duration, "P30D"^^xsd:duration,
    "P1Y"^^xsd:yearMonthDuration, "P12M"^^xsd:duration, "PT720H"^^xsd:dayTimeDuration"#;

fn filter(operator: BuiltIn) -> &'static str {
    match operator {
        BuiltIn::GreaterThan => "?a > ?b",
        BuiltIn::LessThan => "?a < ?b",
        BuiltIn::NotGreaterThan => "?a <= ?b",
        BuiltIn::NotLessThan => "?a >= ?b",
        BuiltIn::EqualTo => "?a = ?b",
        BuiltIn::NotEqualTo => "?a != ?b",
        BuiltIn::Contains => "CONTAINS(STR(?a), STR(?b))",
        BuiltIn::StartsWith => "STRSTARTS(STR(?a), STR(?b))",
        BuiltIn::EndsWith => "STRENDS(STR(?a), STR(?b))",
        BuiltIn::Matches => "REGEX(STR(?a), STR(?b))",
        other => unreachable!("SPARQL has no {other:?}"),
    }
}

#[test]
fn each_operator_agrees_with_its_filter() {
    let graph = chunk(&format!(":s :p {TERMS} ."));
    let terms = Vec::from_iter(graph.iter().map(|triple| str::from_utf8(triple[2]).unwrap()));
    let numbered = terms.iter().enumerate().map(|(number, term)| format!(":t{number} :is {term} .\n"));
    let closure = Metered::build(&[chunk(&String::from_iter(numbered))], 1, usize::MAX).reader();
    for operator in BuiltIn::STANDARD {
        let condition = filter(operator);
        let query = format!(
            "SELECT ?x ?y {{ ?x :is ?a . ?y :is ?b FILTER(isLiteral(?a) && isLiteral(?b) && {condition}) }}"
        );
        let rows = BTreeSet::from_iter(ask(&closure, View::Expanded, LIMITS, &query).unwrap());
        assert!(!rows.is_empty());
        for (x, y) in (0..terms.len()).flat_map(|x| (0..terms.len()).map(move |y| (x, y))) {
            let (left, right) = (terms[x], terms[y]);
            let expected = rows.contains(&format!("<http://e/t{x}>\t<http://e/t{y}>"));
            let operands = [left, right].map(|it| it.as_bytes().into());
            let ranges = [0, 1].map(|side| operator.range(side, &operands[side]));
            for side in (0..2).filter(|&side| expected && operator.starts_first()[side]) {
                assert!(
                    ranges[side][0] <= ranges[1 - side][1],
                    "the ranges deny {left} {operator:?} {right}"
                );
            }
            for slot in [Slot::Variable(1), Slot::Constant(right.to_owned())] {
                let test = ValueTest::new(Slot::Variable(0), operator, slot);
                let holds = |test: ValueTest| {
                    [
                        test.holds(left.as_bytes(), right.as_bytes()).unwrap(),
                        test.holds_between(&operands[0], &operands[1]).unwrap(),
                    ]
                };
                assert_eq!(test.map_or([false; 2], holds), [expected; 2], "{left} {operator:?} {right}");
            }
        }
    }
}

#[test]
fn booleans_are_ordered_and_nan_is_not() {
    let holds = |left: &str, operator, right: &str, datatype: &str| {
        let [left, right] =
            [left, right].map(|text| format!("\"{text}\"^^<http://www.w3.org/2001/XMLSchema#{datatype}>"));
        let test = ValueTest::new(Slot::Variable(0), operator, Slot::Variable(1)).unwrap();
        test.holds(left.as_bytes(), right.as_bytes()).unwrap()
    };
    assert!(holds("false", BuiltIn::LessThan, "1", "boolean"));
    assert!(!holds("false", BuiltIn::NotLessThan, "true", "boolean"));
    assert!(!holds("NaN", BuiltIn::NotLessThan, "NaN", "double"));
}

/// A filter cannot tell false from an error, so these look at the value.
#[test]
fn queries_order_booleans_and_not_nan() {
    let closure = Metered::build(&[chunk(":s :p 1 .")], 1, usize::MAX).reader();
    let nested = format!("{}false{}", "(".repeat(25), " <= true)".repeat(25));
    for (comparison, expected) in [
        ("true > false", "true"),
        ("true <= false", "false"),
        ("(1 < 2) > (2 < 1)", "true"),
        (&nested, "true"),
        ("true > 0", "error"),
        ("'maybe'^^xsd:boolean < true", "error"),
        ("?nan >= ?nan", "false"),
        ("0e0/0 <= 0e0/0", "false"),
        ("?nan < 1", "false"),
        ("1.5 >= ?nan", "false"),
        ("?nan <= 'a'", "error"),
        ("?unbound <= 1", "error"),
        ("RAND() <= 1", "true"),
    ] {
        let query = format!(
            "PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
            SELECT ?value {{ BIND('NaN'^^xsd:float AS ?nan) BIND(COALESCE(STR({comparison}), 'error') AS ?value) }}"
        );
        let rows = ask(&closure, View::Expanded, LIMITS, &query).unwrap();
        assert_eq!(rows[1..], [format!("\"{expected}\"")], "{comparison}");
    }
}
