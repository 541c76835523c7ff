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
        "0e0, -0e0",
        "'--02-29'^^xsd:gMonthDay, '--03-01'^^xsd:gMonthDay",
        "'2020-01-01T00:00:00'^^xsd:dateTime, '2020-01-01T00:00:00Z'^^xsd:dateTime",
        "'00:00:00'^^xsd:time, '00:00:00.00000000000000000000001'^^xsd:time",
        "'PT1.5S'^^xsd:duration, '-PT1.5S'^^xsd:duration",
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
        "'P1DT0.5S'^^xsd:duration, 'PT23H59M60.50S'^^xsd:dayTimeDuration",
        "'P0Y'^^xsd:duration, '-PT0.0S'^^xsd:duration",
        "'24:00:00'^^xsd:time, '00:00:00.0'^^xsd:time",
        "'1900-02-28T24:00:00Z'^^xsd:dateTime, '1900-03-01T05:30:00+05:30'^^xsd:dateTime",
        "'-0001-12-31T23:00:00-01:00'^^xsd:dateTime, '0000-01-01T00:00:00Z'^^xsd:dateTime",
        "'0000-12-31T24:00:00'^^xsd:dateTime, '0001-01-01T00:00:00'^^xsd:dateTime",
        "'2020-01-02+12:00'^^xsd:date, '2020-01-01-12:00'^^xsd:date",
        "'aGk='^^xsd:base64Binary, 'aG k ='^^xsd:base64Binary",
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
fn the_valid_texts_of_each_datatype_are_those_of_xml_schema() {
    // (datatype, valid texts, malformed texts)
    let table = [
        ("decimal", "1.|.5|+0|-0.0", "|.|1e0|+|1,5|--1|١"),
        ("integer", "+1|-0|007", "|1.|1.0|0x1|1_0"),
        ("nonPositiveInteger", "+0|-1", "1"),
        ("unsignedLong", "-0|18446744073709551615", "-1|18446744073709551616"),
        ("double", "1.|.5E+3|1e999|INF|+INF|-INF|NaN", "|nan|inf|Infinity|-NaN|+NaN|1e|e1|.|1d"),
        ("float", "-0|1e-99|NaN", "nan|-inf|Infinity|1f"),
        ("boolean", "true|false|1|0", "|True|01|yes"),
        ("hexBinary", "|0fA9", "0|0g|0f a9"),
        ("base64Binary", "|aGk=|aA==|a G k =|aGlo", "no base64!|aGk|aGl=|aB==|a===|aA==aGlo|===="),
        ("string", "|\\u0001|é", "\\u0000|\\uFFFE"),
        ("anyURI", "|a b|%", "\\u0000"),
        ("normalizedString", " a  b ", "a\\tb"),
        ("token", "|a b", "a  b"),
        ("language", "de-CH-1996", "|de_CH|abcdefghi"),
        ("NMTOKEN", "1:a|·", "|a b|×"),
        ("Name", ":a|é·", "1a|·a|a×b|a\\u00A0b"),
        ("NCName", "_a.b|名", "a:b|-a|a÷"),
        (
            "dateTime",
            "2000-02-29T24:00:00|0000-02-29T00:00:00-14:00|-0004-02-29T23:59:59.9Z|12345-01-01T00:00:00",
            "1900-02-29T00:00:00|2020-01-01T24:00:00.1|2020-01-01T00:00:60|2020-01-01T00:00|2020-01-01T00:00:00.|\
             2020-01-01T00:00:00+14:01|2020-01-01 00:00:00|02020-01-01T00:00:00|+2020-01-01T00:00:00|1234567890123",
        ),
        ("dateTimeStamp", "2020-01-01T00:00:00-00:00", "2020-01-01T00:00:00"),
        (
            "date",
            "2020-02-29Z|-0001-12-31",
            "2020-04-31|2020-1-1|2020-00-01|2020-01-00|20-01-01|2020-01-01+01:60",
        ),
        ("time", "24:00:00.000|23:59:59Z", "24:00:01|25:00:00|12:60:00|1:00:00"),
        ("gYear", "0000|-0044+01:00|99999999999999999999", "44|+2020|02020"),
        ("gYearMonth", "2020-02|2020-12-05:00", "2020-13|2020-2"),
        ("gMonth", "--02|--12Z", "--13|--00|--02--|02"),
        ("gMonthDay", "--02-29|--12-31Z", "--02-30|--04-31|02-28"),
        ("gDay", "---31|---01+14:00", "---32|---00|--31"),
        (
            "duration",
            "P0Y|-P1Y2M3DT4H5M6.7S|PT1M|P99999999999999999999Y",
            "P|PT|P1DT|P1.5Y|P1S|P-1Y|+P1Y|P1M1Y|P1W|PT1.5H",
        ),
        ("yearMonthDuration", "P1Y13M|-P0M", "P1Y0D|PT0S"),
        ("dayTimeDuration", "P1DT1M|PT0S", "P0Y1D|P0M"),
    ];
    let cases = Vec::from_iter(table.iter().flat_map(|&(datatype, valid, malformed)| {
        let of =
            move |texts: &'static str, is_valid| texts.split('|').map(move |it| (datatype, it, is_valid));
        of(valid, true).chain(of(malformed, false))
    }));
    let case =
        |(datatype, text, _): &_| format!(":p rdfs:range xsd:{datatype} . :x :p '{text}'^^xsd:{datatype}");
    let found = contradictory(cases.iter().map(case));
    let misjudged = cases.iter().enumerate().filter(|(at, (.., is_valid))| found.contains(at) == *is_valid);
    assert_eq!(Vec::from_iter(misjudged.map(|(_, case)| case)), [&("", "", true); 0]);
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
    let cases: [(String, &[&str]); 13] = [
        (restricted("owl:maxQualifiedCardinality 0 ; owl:onDataRange xsd:string".into()), &["x dt-maxqc"]),
        (restricted("owl:maxQualifiedCardinality 0 ; owl:onDataRange rdfs:Literal".into()), &["x dt-maxqc"]),
        (restricted("owl:maxQualifiedCardinality 0 ; owl:onDataRange xsd:date".into()), &[]),
        (qualified(":Count") + " . :Count owl:equivalentClass xsd:integer", &["x dt-diff"]),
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
