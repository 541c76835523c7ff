//! What queries cost in round trips and bytes, which unlike time can be asserted.

use std::{fmt::Write, sync::atomic::Ordering::Relaxed};

use tessera_query::{Form, View};

use crate::fixture::{LIMITS, Metered, ask, chunk};

/// (query, lines of the answer, the first of them if it is known, most round trips, most kB of replies)
type Case<'a> = (&'a str, usize, &'a str, usize, usize);

fn check(shards: &std::sync::Arc<Metered>, cases: &[Case]) {
    let mut over = Vec::new();
    for &(query, lines, first, round_trips_max, kilobytes_max) in cases {
        let answer = ask(&shards.reader(), View::Expanded, LIMITS, query).unwrap();
        let (round_trips, kilobytes) =
            (shards.round_trips.load(Relaxed), shards.reply_bytes.load(Relaxed) / 1000);
        println!("{round_trips:3} round trips {kilobytes:5} kB  {query}");
        assert_eq!(answer.len(), lines, "{query}");
        assert!(answer[0].starts_with(first), "{query}: {}", answer[0]);
        if round_trips > round_trips_max || kilobytes > kilobytes_max {
            over.push(format!("{query}: {round_trips} round trips, {kilobytes} kB"));
        }
    }
    assert!(over.is_empty(), "{over:#?}");
}

#[test]
fn bindings_drive_the_look_ups_and_owners_do_the_counting() {
    let mut text = String::new();
    for n in 0..50_000 {
        let (group, parent) = (n % 500, n / 10);
        write!(text, ":n{n} a :Node ; :size {n} ; :name 'node {n}' ; :in :g{group} ; :under :n{parent} . ")
            .unwrap();
    }
    (0..500).for_each(|group| write!(text, ":g{group} :name 'group {group}' . ").unwrap());
    text += "[] :name 'nobody' .";
    check(
        &Metered::build(&[chunk(&text)], 8, 256),
        &[
            ("SELECT ?size ?name { :n7 :size ?size ; :name ?name }", 1, "7\t\"node 7\"", 4, 1),
            ("SELECT ?name { ?n a :Node ; :in ?g ; :size 7 . ?g :name ?name }", 1, "\"group 7\"", 7, 1),
            ("SELECT (COUNT(*) AS ?k) { ?n ?p ?v FILTER isBlank(?n) }", 1, "1", 12, 2),
            ("SELECT ?n ?v { ?n :name ?v FILTER isBlank(?n) }", 1, "_:", 8, 2),
            ("SELECT (COUNT(*) AS ?k) { ?n :under ?up FILTER(?n != ?up) }", 1, "49999", 30, 1000),
            ("SELECT ?name { ?n :name ?name ; :in :g7 }", 100, "", 7, 10),
            ("SELECT ?name { ?n :name ?name VALUES ?n { :n1 :n2 } }", 2, "", 5, 1),
            ("SELECT ?name { ?n :name ?name FILTER(?n = :n3) }", 1, "\"node 3\"", 5, 1),
            ("SELECT ?n { ?n :name ?name FILTER(?name = 'node 3' || ?name = 'group 3') }", 2, "", 5, 1),
            ("SELECT ?up { ?n :under* ?up FILTER(?n = :n49999) }", 6, "", 12, 1),
            ("SELECT ?v { { ?n :name ?v } UNION { ?n :size ?v } FILTER(?n = :n3) }", 2, "", 8, 1),
            ("SELECT ?v { { SELECT ?n ?v { ?n :name ?v } } FILTER(?n = :n3) }", 1, "\"node 3\"", 6, 1),
            ("SELECT ?name { ?n :in :g7 OPTIONAL { ?child :under ?n ; :name ?name } }", 190, "", 9, 20),
            ("SELECT ?n { ?n :in :g7 FILTER NOT EXISTS { ?child :under ?n } }", 90, "", 8, 10),
            ("SELECT ?n { ?n :in :g7 MINUS { ?child :under ?n } }", 90, "", 8, 10),
            (
                "SELECT ?k { ?n :in :g7 { SELECT ?n (COUNT(*) AS ?k) { ?child :under ?n } GROUP BY ?n } }",
                10,
                "10",
                8,
                10,
            ),
            ("SELECT ?name { { SELECT DISTINCT ?n ?name { ?n :name ?name } } ?n :in :g7 }", 100, "", 8, 10),
            ("SELECT ?k { ?n :size 7 OPTIONAL { SELECT ?n ?k { ?n :name ?k } } }", 1, "\"node 7\"", 6, 1),
            (
                "SELECT (COUNT(*) AS ?k) { ?n :in ?g OPTIONAL { SELECT ?n ?c { ?c :under ?n } } }",
                1,
                "95000",
                99,
                5000,
            ),
            ("SELECT ?up { :n49999 :under* ?up }", 6, "", 10, 1),
            ("SELECT (COUNT(*) AS ?n) { ?down :under+ :n1 }", 1, "11110", 12, 400),
            ("SELECT ?n { ?n a :Node } LIMIT 5", 5, "", 5, 2),
            ("ASK { ?n a :Node ; :name ?name }", 1, "true", 4, 1),
            ("SELECT (COUNT(?n) AS ?count) { ?n a :Node ; :size ?size }", 1, "50000", 8, 100),
            ("SELECT ?g (COUNT(*) AS ?count) { ?n :in ?g } GROUP BY ?g", 500, "", 6, 100),
            ("SELECT ?size { ?n :size ?size } ORDER BY DESC(?size) LIMIT 3", 3, "49999", 40, 5000),
            ("SELECT ?n { ?n :name ?name FILTER REGEX(?name, '^node 7+$') }", 4, "", 21, 2000),
            ("SELECT (COUNT(*) AS ?count) { ?n :size ?size FILTER(?size >= 100) }", 1, "49900", 30, 4000),
            ("SELECT DISTINCT ?p { ?s ?p ?o }", 5, "", 10, 5),
            ("SELECT ?n ?name { ?n :in ?g . ?g :name ?name }", 50_000, "", 60, 6000),
        ],
    );
}

#[test]
fn a_giant_clique_is_counted_without_listing_its_pairs() {
    let links: String = (1..50_000).map(|n| format!(":m{n} owl:sameAs :m{} . ", n / 2)).collect();
    let shards = Metered::build(&[chunk(&(links + ":m9 :mass 3 . :x :binds :m77 ."))], 8, 256);
    check(
        &shards,
        &[
            ("SELECT (COUNT(*) AS ?n) { ?a owl:sameAs ?b }", 1, "2500000000", 12, 1),
            ("SELECT (COUNT(*) AS ?n) { ?s ?p ?o }", 1, "2500100000", 12, 4000),
            ("SELECT (COUNT(DISTINCT *) AS ?n) { ?a owl:sameAs ?b }", 1, "2500000000", 12, 1),
            ("SELECT (SUM(?mass) AS ?n) { ?a owl:sameAs ?b . ?b :mass ?mass }", 1, "7500000000", 14, 4000),
            ("SELECT ?mass { :m12345 :mass ?mass }", 1, "3", 3, 1),
            ("SELECT ?a ?b { ?a owl:sameAs ?b } LIMIT 2", 2, "", 12, 4000),
            ("SELECT ?b { :x :binds ?b FILTER STRENDS(STR(?b), '4999') }", 5, "", 12, 4000),
        ],
    );
    assert_eq!(shards.reader().count(Form::Expanded).unwrap(), 2_500_100_000);
    assert_eq!(shards.reader().count(Form::Canonical).unwrap(), 50_002);
}

#[test]
fn a_hub_subject_is_read_in_pages_without_loss() {
    let text: String = (0..100_000).map(|n| format!(":hub :has :v{n} . ")).collect();
    check(
        &Metered::build(&[chunk(&(text + ":hub a :Panel ."))], 3, 256),
        &[
            ("SELECT DISTINCT ?v { ?hub a :Panel ; :has ?v }", 100_000, "", 60, 8000),
            ("SELECT (COUNT(*) AS ?n) { :hub ?p ?v }", 1, "100001", 60, 4000),
        ],
    );
}

#[test]
fn a_warm_reader_names_a_hub_like_any_other_term() {
    let text: String = (0..5000).map(|n| format!(":n{n} :in :popular . ")).collect();
    let shards = Metered::build(&[chunk(&text)], 8, 256);
    let reader = shards.reader();
    assert!(!reader.layout().hubs.is_empty());
    reader.hub_sizes().unwrap();
    assert_eq!(
        ask(&reader, View::Expanded, LIMITS, "SELECT ?g { :n7 :in ?g }").unwrap(),
        ["<http://e/popular>"]
    );
    assert_eq!(shards.round_trips.load(Relaxed), 1 + 3);
}

#[test]
fn a_new_key_of_known_predicates_needs_no_estimate() {
    let text: String = (0..5000).map(|n| format!(":n{n} :size {n} ; :name 'node {n}' . ")).collect();
    let shards = Metered::build(&[chunk(&text)], 8, 256);
    let reader = shards.reader();
    let round_trips = |n: usize| {
        let before = shards.round_trips.load(Relaxed);
        let query = format!("SELECT ?size {{ :n{n} :name ?name ; :size ?size }}");
        assert_eq!(ask(&reader, View::Expanded, LIMITS, &query).unwrap(), [n.to_string()]);
        shards.round_trips.load(Relaxed) - before
    };
    assert_eq!(round_trips(1), 3);
    // As for an alias, the id has come without the matches.
    reader.keys(View::Expanded, &[b"<http://e/n2>"]).unwrap();
    assert_eq!(round_trips(2), 2);
}

/// Each is asked three times, with keys that the reader has not met. The third time counts.
#[test]
fn a_small_query_visits_each_partition_on_its_way_once() {
    let mut text = String::new();
    for n in 0..3000 {
        write!(
            text,
            ":n{n} :name 'node {n}' ; :in :g{n} ; :size {n} . :g{n} a :Group ; :name 'group {n}' . "
        )
        .unwrap();
    }
    let shards = Metered::build(&[chunk(&text)], 200, 256);
    // (query, lines of the answer, round trips, partitions asked)
    let cases = [
        ("SELECT ?name { :n# :name ?name }", 1, 2, 2),
        ("SELECT ?name ?g { :n# :name ?name ; :in ?g }", 1, 2, 3),
        ("SELECT ?g { ?g a :Group . :n# :in ?g }", 1, 2, 2),
        ("SELECT DISTINCT ?name { ?g :name ?name . ?n :in ?g ; :size # }", 1, 4, 4),
        ("SELECT ?name { ?g :name ?name . ?n :in ?g ; :size # }", 1, 4, 4),
        ("SELECT ?p ?o { :n# ?p ?o }", 3, 2, 4),
        ("SELECT ?name ?k { :n# :name ?name OPTIONAL { :n# :size ?k } }", 1, 2, 3),
        ("ASK { :n# :in :g# }", 1, 1, 2),
    ];
    let cost = |query: &str, lines| {
        let (reader, mut cost) = (shards.reader(), [0; 2]);
        for key in ["11", "12", "13"] {
            assert_eq!(ask(&reader, View::Expanded, LIMITS, &query.replace('#', key)).unwrap().len(), lines);
            cost = [&shards.round_trips, &shards.requests].map(|count| count.swap(0, Relaxed));
        }
        cost
    };
    assert_eq!(
        cases.map(|(query, lines, ..)| (query, cost(query, lines))),
        cases.map(|(query, _, round_trips, requests)| (query, [round_trips, requests]))
    );
}

#[test]
fn a_few_partitions_tell_the_size_of_a_large_class() {
    let members = String::from_iter((0..20_000).map(|n| format!(":n{n} a :Large . ")));
    let shards = Metered::build(&[chunk(&(members + ":start :to :n7 ."))], 64, 256);
    let query = "SELECT ?n { ?n a :Large . :start :to ?n }";
    assert_eq!(ask(&shards.reader(), View::Expanded, LIMITS, query).unwrap(), ["<http://e/n7>"]);
    assert!(shards.requests.load(Relaxed) < 16, "{:?} requests", shards.requests);
}
