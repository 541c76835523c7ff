//! Large cliques under rules that would compare their members or values in pairs.

use tessera_conformance::engine::{Checkpoint, Setting};
use tessera_conformance::turtle;
use tessera_rules::{RuleFile, RuleSet};

const THINGS: u64 = 1000;

/// Checks that the `nights` merge all things and take little work. Returns the canonical form.
#[track_caller]
fn assert_linear(sets: &[&str], nights: &[String], setting: &Setting) -> Vec<String> {
    assert_work_under(&RuleFile::resolve_all(sets).unwrap(), nights, setting, 200 * THINGS)
}

#[track_caller]
fn assert_work_under(files: &[RuleFile], nights: &[String], setting: &Setting, work_max: u64) -> Vec<String> {
    let rules = RuleSet::parse(files).unwrap();
    let input = Vec::from_iter(nights.iter().map(|it| vec![turtle(it.trim())]));
    let rounds = setting.run(&rules, &Checkpoint::empty(4), &input).unwrap();
    let work: u64 = rounds.iter().map(|round| round.statistics.work).sum();
    assert!(work < work_max, "{:.200}: {work}", nights.last().unwrap());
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
fn a_transitive_rule_waits_for_equalities_that_follow_only_indirectly() {
    let [inwards, outwards] = [":m# a :Donor ; :match :m0", ":m0 :match :m#"]
        .map(|link| each(|it| link.replace('#', &it.to_string())));
    let others = |statement: &str| String::from_iter((0..20).map(|it| format!(":p{it} {statement} . ")));
    let derived = ":match owl:equivalentProperty owl:sameAs .";
    let with_a_condition = "{ ?x <x:match> ?y . ?x a <x:Donor> } => { ?x = ?y } .";
    let mut setting = Setting::usual(2);
    setting.tuning.round_cost_triples = 2000;
    for (schema, rule, schema_triples_min) in [
        (derived.to_owned(), "", u64::MAX),
        (String::new(), with_a_condition, u64::MAX),
        (format!(":match rdfs:subPropertyOf owl:sameAs . {}", others("rdfs:subPropertyOf :q")), "", 0),
    ] {
        let mut files = RuleFile::resolve_all(&["owl-horst"]).unwrap();
        files.push(RuleFile { name: "own.n3".into(), text: rule.into() });
        let schema = format!(":match a owl:TransitiveProperty . {schema}");
        setting.tuning.schema_triples_min = schema_triples_min;
        // With hubs, the links of `:m0` lie in all partitions. Without memory, no rule has a table.
        for (hub_entries_min, memory_bytes) in [(usize::MAX, None), (100, None), (usize::MAX, Some(1 << 12))]
        {
            let tuning = &mut setting.tuning;
            (tuning.hub_entries_min, tuning.hub_subject_entries_min) = (hub_entries_min, hub_entries_min);
            tuning.memory_bytes = memory_bytes;
            for nights in [
                vec![format!("{schema} {inwards} {outwards}")],
                vec![schema.clone(), format!("{inwards} {outwards}")],
                vec![inwards.clone(), format!("{schema} {outwards}")],
                vec![format!("{inwards} {outwards}"), schema.clone()],
            ] {
                assert_work_under(&files, &nights, &setting, 200 * THINGS);
            }
        }
    }
}

#[test]
fn a_wait_that_merges_nothing_does_not_take_a_round_for_each_link_of_a_path() {
    let statements = |count, text: &str| {
        let statement = |it: u64| text.replace('#', &it.to_string()).replace('+', &(it + 1).to_string());
        String::from_iter((0..count).map(statement))
    };
    let (hub, path) = (statements(120, ":a# :in :hub . :hub :in :b# ."), statements(150, ":n# :in :n+ ."));
    let follows = "{ ?x <x:in> ?y . ?y a ?c . ?c <x:spreads> true } => { ?x a ?c } .";
    let mut files = RuleFile::resolve_all(&["owl-horst"]).unwrap();
    files.push(RuleFile { name: "own.n3".into(), text: follows.into() });
    let rules = RuleSet::parse(&files).unwrap();
    let mut setting = Setting::usual(2);
    (setting.tuning.round_cost_triples, setting.tuning.rounds_before_running_ahead) = (2000, u64::MAX);
    let others = statements(20, ":p# a owl:TransitiveProperty .");
    let mut taken = Vec::new();
    for (case, more, schema_triples_min) in [
        ("transitive", &*hub, u64::MAX),
        ("without its table", &format!("{hub} {others}"), 0),
        ("symmetric too", ":in a owl:SymmetricProperty .", u64::MAX),
    ] {
        setting.tuning.schema_triples_min = schema_triples_min;
        let text = format!(":in a owl:TransitiveProperty . :n150 a :C . :C :spreads true . {path} {more}");
        let rounds = setting.run(&rules, &Checkpoint::empty(4), &[vec![turtle(&text)]]).unwrap();
        let lines = rounds.last().unwrap().sorted_lines(tessera_query::Form::Canonical);
        assert_eq!(lines.iter().filter(|it| it.contains("#type> <x:C>")).count(), 151, "{case}");
        taken.push((case, rounds.len()));
    }
    assert!(taken.iter().all(|&(_, rounds)| rounds < 75), "{taken:?}");
}

#[test]
fn a_large_clique_is_not_joined_in_pairs_however_late_it_comes_or_is_merged() {
    let steps = String::from_iter((0..40).map(|it| format!(":s{it} :next :s{} . ", it + 1)));
    let hub = String::from_iter((0..95).map(|it| format!(":a{it} :match :hub . :hub :match :b{it} . ")));
    let mut setting = Setting::usual(2);
    setting.tuning.round_cost_triples = 2000;
    // In the second case the wait for the hub is over before the clique has its links.
    for (links_from, hub) in [(0, ""), (30, &*hub)] {
        let own = format!(
            "@prefix : <x:> . {{ ?s :is :reached ; :next ?t }} => {{ ?t :is :reached }} .
            {{ :s{links_from} :is :reached . ?x a :Donor }} => {{ ?x :match :m0 . :m0 :match ?x }} .
            {{ :s40 :is :reached . ?x a :Donor ; :match ?y }} => {{ ?x = ?y }} ."
        );
        let mut files = RuleFile::resolve_all(&["owl-horst"]).unwrap();
        files.push(RuleFile { name: "own.n3".into(), text: own });
        let things = each(|it| format!(":m{it} a :Donor"));
        let text = format!(":match a owl:TransitiveProperty . :s0 :is :reached . {steps} {hub} {things}");
        assert_work_under(&files, &[text], &setting, THINGS * THINGS / 2);
    }
}

#[test]
fn a_clique_under_a_key_of_any_length_is_merged_before_its_pairs_are_listed() {
    // After `owl-el`, the helper relation is made of tuples.
    for (sets, length) in [(&["owl-rl"][..], 7), (&["owl-rl"], 12), (&["owl-el", "owl-rl"], 8)] {
        let files = RuleFile::resolve_all(sets).unwrap();
        let key = String::from_iter((0..length).map(|it| format!(":k{it} ")));
        let values = String::from_iter((0..length).map(|it| format!("; :k{it} :v{it} ")));
        let (schema, things) =
            (format!(":Donor owl:hasKey ({key}) ."), each(|it| format!(":m{it} a :Donor {values}")));
        for nights in [vec![format!("{schema} {things}")], vec![schema, things]] {
            assert_work_under(&files, &nights, &Setting::usual(2), THINGS * THINGS);
        }
    }
}

#[test]
fn things_that_agree_on_a_long_key_are_not_compared_in_pairs() {
    for length in 2..=6 {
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
