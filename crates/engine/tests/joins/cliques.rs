//! Large cliques under rules that would compare their members or values in pairs.

use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::turtle;
use tessera_rules::{RuleFile, RuleSet};

const THINGS: u64 = 1000;

/// Checks that the `nights` merge all things and take little work. Returns the canonical form.
#[track_caller]
fn assert_linear(sets: &[&str], nights: &[String], setting: &Setting) -> Vec<String> {
    let rules = RuleSet::parse(&RuleFile::resolve_all(sets).unwrap()).unwrap();
    let input = Vec::from_iter(nights.iter().map(|it| vec![turtle(it.trim())]));
    let rounds = setting.run(&rules, &Checkpoint::empty(4), &input).unwrap();
    let work: u64 = rounds.iter().map(|round| round.statistics.work).sum();
    assert!(work < 200 * THINGS, "{:.200}: {work}", nights.last().unwrap());
    let lines = setting
        .finish(&rules, &Checkpoint::empty(4), &input)
        .unwrap()
        .sorted_lines(tessera_query::Form::Canonical);
    assert_eq!(lines.iter().filter(|it| it.contains("#sameAs> <x:m0>")).count() as u64, THINGS);
    lines
}

fn each(statement: impl Fn(u64) -> String) -> String {
    (0..THINGS).map(|it| statement(it) + " .\n").collect()
}

#[test]
fn links_in_both_directions_are_merged_before_a_transitive_rule_joins_them() {
    let links = each(|it| format!(":m{it} :match :m0 . :m0 :match :m{it}"));
    let mut without_tables = Setting::usual(2);
    without_tables.tuning.memory_bytes = Some(1 << 20);
    let others = each(|it| format!(":p{it} a owl:TransitiveProperty"));
    for (schema, setting) in [
        (":match rdfs:subPropertyOf owl:sameAs .".to_owned(), Setting::usual(2)),
        (
            ":match rdfs:subPropertyOf :same . :same rdfs:subPropertyOf owl:sameAs .".to_owned(),
            Setting::usual(2),
        ),
        (format!(":match rdfs:subPropertyOf owl:sameAs . {others}"), without_tables),
    ] {
        let schema = format!(":match a owl:TransitiveProperty . {schema}");
        for nights in [
            vec![format!("{schema} {links}")],
            vec![schema.clone(), links.clone()],
            vec![links.clone(), schema],
        ] {
            assert_linear(&["owl-horst"], &nights, &setting);
        }
    }
}

#[test]
fn things_that_agree_on_a_long_key_are_not_compared_in_pairs() {
    for length in 4..=6 {
        let key = String::from_iter((0..length).map(|it| format!(":k{it} ")));
        let values = String::from_iter((0..length).map(|it| format!("; :k{it} :v{it} ")));
        let things = each(|it| format!(":m{it} a :Donor {values}"));
        assert_linear(&["owl-rl"], &[format!(":Donor owl:hasKey ({key}) . {things}")], &Setting::usual(2));
    }
}

#[test]
fn the_values_of_a_clique_are_not_compared_in_pairs() {
    let limited =
        ":m0 a [ owl:onProperty :age ; owl:maxQualifiedCardinality 1 ; owl:onDataRange xsd:integer ] .";
    for schema in [":age a owl:FunctionalProperty .", limited] {
        for (value, is_reported) in [("", true), ("^^:unknown", false)] {
            let value = |it| if is_reported { format!("{it}") } else { format!("'{it}'{value}") };
            let things = each(|it| format!(":m{it} = :m0 ; :age {}", value(it)));
            let lines = assert_linear(
                &["datatypes", "equality"],
                &[format!("{schema} {things}")],
                &Setting::usual(2),
            );
            assert_eq!(lines.iter().any(|it| it.contains("dt-diff")), is_reported);
        }
    }
}
