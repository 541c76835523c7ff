//! Kinds of query whose cost once followed something other than what they ask for.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use tessera_query::sparql::{PlanDetail, Query};
use tessera_query::{Thresholds, View};

use crate::fixture::{LIMITS, Metered, PREFIXES, ask, chunk};
use crate::stages::Workers;

fn lines(count: usize, line: impl Fn(usize) -> String) -> String {
    (0..count).map(line).collect()
}

/// The answer, the owners' work, and the kilobytes of their replies.
fn measured(shards: &Arc<Metered>, query: &str) -> (Vec<String>, usize, usize) {
    let answer = ask(&shards.reader(), View::Expanded, LIMITS, query).expect(query);
    (answer, shards.work.load(Relaxed), shards.reply_bytes.load(Relaxed) / 1000)
}

/// Some of the things have aliases, and a third of them are in a second graph too.
fn things() -> Arc<Metered> {
    let thing = |n| format!(":n{n} a :Node ; :size {} ; :in :group{} ; :name 'node {n}' . ", n % 7, n % 100);
    let first = format!(":g {{ {} }} :h {{ {} }}", lines(30_000, thing), lines(10_000, thing));
    let second = lines(20, |n| format!(":late{n} owl:sameAs :other{n} ; :in :group{n} ; :name 'late' . "));
    Metered::build(&[chunk(&first), chunk(&second)], 4, 1000)
}

#[test]
fn a_variable_predicate_costs_the_same_however_many_others_there_are() {
    let own = lines(2000, |n| format!(":s{n} a :C ; :p :o{n} ; :q {n} . "));
    let others = lines(3000, |n| format!(":t{n} :other{n} :u{n} . "));
    let closures = [own.clone(), own + &others].map(|text| Metered::build(&[chunk(&text)], 4, 100_000));
    for (pattern, count) in
        [("?s a :C ; ?p ?o", 6000), ("?s :p ?o . ?x ?p ?o", 2000), ("?s a :C ; !:p ?o", 4000)]
    {
        let query = format!("SELECT (COUNT(*) AS ?n) {{ {pattern} }}");
        let [few, many] = closures.each_ref().map(|shards| measured(shards, &query));
        assert_eq!([few.0, many.0], [[count.to_string()], [count.to_string()]]);
        assert!(many.1 < 2 * few.1, "{pattern}: {} against {}", many.1, few.1);
    }
}

#[test]
fn what_an_offset_hides_stays_with_its_owners() {
    let shards = things();
    for pattern in ["?s ?p ?o", "?s :name ?o", "GRAPH :g { ?s ?p ?o }", "GRAPH ?g { ?s ?p ?o }"] {
        let (all, _, all_kilobytes) = measured(&shards, &format!("SELECT * {{ {pattern} }}"));
        let page = format!("SELECT * {{ {pattern} }} LIMIT 50 OFFSET {}", all.len() - 60);
        let (rows, _, kilobytes) = measured(&shards, &page);
        assert_eq!(rows, all[all.len() - 60..][..50], "{page}");
        assert!(kilobytes < all_kilobytes / 3, "{page}: {kilobytes} of {all_kilobytes} kB");
    }
}

#[test]
fn owners_count_in_graphs_and_tell_unequal_terms_apart() {
    let shards = things();
    let cases = [
        ("{ GRAPH :g { ?s ?p ?o } }", 120_000),
        ("{ GRAPH ?g { ?s ?p ?o } }", 160_000),
        ("FROM :g FROM :h { ?s :name ?o }", 30_000),
        ("{ GRAPH :h { ?s :size ?size ; :name ?name } }", 10_000),
        ("{ GRAPH ?g { ?s :size ?size ; :name ?name } }", 40_000),
        ("{ ?a :in ?group . ?b :in ?group FILTER(?a != ?b) }", 80 * 300 * 299 + 20 * 302 * 301),
    ];
    for (pattern, count) in cases {
        let (answer, _, kilobytes) = measured(&shards, &format!("SELECT (COUNT(*) AS ?n) {pattern}"));
        assert_eq!(answer, [count.to_string()], "{pattern}");
        assert!(kilobytes < 30, "{pattern}: {kilobytes} kB");
    }
}

#[test]
fn a_hub_is_counted_wherever_its_entries_have_stayed() {
    let members = |from: usize, count| lines(count, |n| format!(":m{} a :C{} . ", from + n, n % 8));
    let shards = Metered::build(&[chunk(&members(0, 7200)), chunk(&members(7200, 1600))], 16, 1000);
    for class in 0..8 {
        let text = &format!("{PREFIXES} SELECT * {{ ?s a :C{class} }}");
        let query = Query { text, base_iri: None, view: View::Expanded, dataset: &Default::default() };
        let plan = query.plan(&shards.reader(), LIMITS, PlanDetail::Expected).unwrap();
        let expected: usize = plan.split_whitespace().find_map(|word| word.parse().ok()).unwrap();
        assert!((1100..1105).contains(&expected), "{plan}");
    }
}

#[test]
fn a_join_that_outgrows_its_estimate_is_planned_again() {
    // Nearly every species has one protein, but the two that are asked for have 2,000.
    let species = |n| if n % 10 < 2 { n % 10 } else { n };
    let text = lines(20_000, |n| {
        format!(":p{n} :in :s{} ; :binds :p{} . :s{n} :name 'species {n}' . ", species(n), n + 1)
    });
    let more = lines(60_000, |n| format!(":p{} :binds :q{} . ", n % 20_000, n % 997));
    let shards = Metered::build(&[chunk(&(text + &more))], 4, 100_000);
    let joins = "?a :in ?one . ?b :in ?other . ?a :binds ?b";
    for start in ["?one :name 'species 0' . ?other :name 'species 1' .", "VALUES (?one ?other) { (:s0 :s1) }"]
    {
        let reader = Workers::new(&shards, Thresholds::USUAL).reader();
        let query = format!("SELECT ?a ?b {{ {start} {joins} }}");
        assert_eq!(ask(&reader, View::Expanded, LIMITS, &query).unwrap().len(), 2000);
        let work = shards.work.load(Relaxed);
        assert!(work < 500_000, "{query}: {work}");
    }
}

#[test]
fn an_exists_finds_few_of_the_solutions_of_each_row() {
    let shards = things();
    let (answer, work, _) = measured(
        &shards,
        "SELECT ?c { VALUES ?c { :Node :group1 } BIND(EXISTS { ?s a ?c FILTER(STR(?s) != '') } AS ?has) FILTER(?has) }",
    );
    assert_eq!(answer, ["<http://e/Node>"]);
    assert!(work < 5000, "{work}");
}
