//! Answers that are worked out by hand from the standard, where Oxigraph is no help. Each must come out of every kind of plan.

use std::sync::Arc;

use tessera_query::{
    Error, View,
    sparql::{Query, ResultKind},
};

use crate::{
    fixture::{LIMITS, Metered, ask, chunk},
    stages::{Workers, low_thresholds},
};

/// In `expected` the cells are sorted by row and parted by spaces, and an IRI is only its last part.
fn check(shards: &Arc<Metered>, query: &str, expected: &str) {
    for seed in 0..6 {
        let reader = if seed == 0 { shards.reader() } else { shards.misled_reader(seed) };
        for reader in [&reader, &Workers::new(shards, low_thresholds(seed)).serving(&reader)] {
            let mut lines = ask(reader, View::Expanded, LIMITS, query).expect(query);
            lines.sort();
            let found = lines.join(" ").replace("<http://e/", "").replace('>', "").replace('\t', " ");
            assert_eq!(found, expected, "seed {seed}: {query}");
        }
    }
}

#[test]
fn every_part_of_an_exists_sees_its_row() {
    let data = ":a :name 1 ; :alias 1, 7 ; :nick 7 . :b :name 2 ; :alias 2 . :c :name 3 ; :alias 9 . :b owl:sameAs :b2 .
        :g { :a :mark 1 . :c :mark 1 } :h { :c :mark 3 }";
    let shards = Metered::build(&[chunk(data)], 3, 1000);
    let all = ["a", "b2", "b", "c"];
    // (the inside, for which subjects it holds)
    let cases = [
        ("SELECT ?s { ?s :alias ?a } LIMIT 1", "a b2 b c"),
        ("SELECT ?s { ?s :alias ?a } OFFSET 1", "a"),
        ("{ SELECT ?s ?a { ?s :alias ?a } ORDER BY DESC(?a) LIMIT 1 } FILTER(?a = ?name)", "b2 b"),
        ("SELECT ?s { VALUES ?s { :c :b2 } } LIMIT 1", "b2 c"),
        ("SELECT ?s ?name { ?s :alias ?a FILTER(?a = ?name) }", "a b2 b"),
        ("SELECT ?s { SELECT ?s { ?s :alias ?a FILTER(?s != :b) } LIMIT 1 }", "a b2 c"),
        ("SELECT ?name { ?x :alias ?a FILTER(?a > ?name) } GROUP BY ?name HAVING(COUNT(*) = 2)", "b2 b c"),
        ("?s :alias ?b { ?s :alias ?a FILTER(?a = ?name && !BOUND(?b)) }", "a b2 b"),
        ("?s :alias ?b { BIND(?name + 6 AS ?b) }", "a c"),
        ("?s :alias ?b MINUS { { ?x :alias ?b FILTER(?b = ?name) } UNION { :no :no :no } }", "a c"),
        ("?s :name [] OPTIONAL { SELECT ?s ?a { ?s :alias ?a } OFFSET 1 } FILTER BOUND(?a)", "a"),
        ("?s :alias ?b FILTER EXISTS { SELECT ?b ?name { ?x :alias ?b FILTER(?b > ?name) } LIMIT 1 }", "a c"),
        ("GRAPH ?g { SELECT ?s ?name { ?s :mark ?m FILTER(?m = ?name) } LIMIT 1 }", "a c"),
        // Only :a has a ?nick. For the others it is a variable like any other.
        ("?s :alias ?nick { ?s :name [] FILTER(BOUND(?nick)) }", "a"),
        ("?s :alias ?nick OPTIONAL { { BIND(?nick AS ?x) } } FILTER BOUND(?x)", "a"),
        ("?s :alias ?nick { SELECT ?nick { ?x :alias ?nick } ORDER BY DESC(?nick) LIMIT 1 }", "a c"),
        // What a subquery does not select is its own.
        ("SELECT ?s { ?s :alias ?name FILTER(?name = 9) } LIMIT 1", "c"),
    ];
    for (inside, holds) in cases {
        let query = |test| {
            format!(
                "SELECT ?s {{ ?s :name ?name OPTIONAL {{ ?s :nick ?nick }} FILTER({test} {{ {inside} }}) }}"
            )
        };
        let others = Vec::from_iter(all.into_iter().filter(|it| !holds.split(' ').any(|held| held == *it)));
        check(&shards, &query("EXISTS"), holds);
        check(&shards, &query("?name = 0 || EXISTS"), holds);
        check(&shards, &query("NOT EXISTS"), &others.join(" "));
    }
}

#[test]
fn a_minus_in_an_exists_shares_what_both_its_sides_bind() {
    let shards = Metered::build(&[chunk(":s :p :o . :t :q :o .")], 2, 1000);
    // (the inside, whether it holds for :s)
    let cases = [
        ("?s :p ?b MINUS { ?s :p ?c }", false),
        ("?a :p ?b MINUS { ?s :p ?c }", true),
        ("{ ?a :p ?b } UNION { ?s :absent ?b } MINUS { ?s :p ?c }", true),
        ("{ ?s :p ?b } UNION { ?a :absent ?b } MINUS { ?s :p ?c }", false),
        ("?s :p ?b MINUS { { ?a :p ?c } UNION { ?s :absent ?c } }", true),
        ("?a :q ?b OPTIONAL { ?s :q ?b } MINUS { ?s :p ?c }", true),
        ("?a :q ?b OPTIONAL { ?s :p ?b } MINUS { ?s :p ?c }", false),
        ("VALUES ?s { UNDEF } MINUS { ?s :p ?c }", true),
        ("BIND(1 / 0 AS ?s) MINUS { ?s :p ?c }", true),
        ("BIND(:s AS ?s) MINUS { ?s :p ?c }", false),
        ("{ SELECT ?s { ?a :q ?b OPTIONAL { ?s :q ?b } } GROUP BY ?s } MINUS { ?s :p ?c }", true),
        ("{ SELECT ?s { ?a :q ?b OPTIONAL { ?s :p ?b } } GROUP BY ?s } MINUS { ?s :p ?c }", false),
    ];
    for (inside, holds) in cases {
        let query = format!("SELECT ?s {{ ?s :p :o FILTER EXISTS {{ {inside} }} }}");
        check(&shards, &query, if holds { "s" } else { "" });
    }
}

#[test]
fn a_bind_in_an_exists_hides_no_value_of_the_row() {
    let shards = Metered::build(&[chunk(":s :p :o . :t :q :u .")], 2, 1000);
    let cases = [
        ("?a :q ?b FILTER(?b != ?o) BIND(:o AS ?o)", "s"),
        ("{ ?a :q ?b FILTER(?b != ?o) } BIND(:o AS ?o)", "s"),
        ("{ ?a :q ?b FILTER(?b != ?o) } BIND(:u AS ?o)", ""),
        ("{ ?a :q ?b FILTER(!BOUND(?o)) } BIND(:o AS ?o)", ""),
        ("BIND(IF(BOUND(?o), :o, :u) AS ?o)", "s"),
        ("SELECT (COUNT(*) AS ?o) { ?a :q ?b }", ""),
    ];
    for (inside, expected) in cases {
        check(&shards, &format!("SELECT ?s {{ ?s :p ?o FILTER EXISTS {{ {inside} }} }}"), expected);
    }
}

/// It is a constant there, and the empty path leads from any constant to itself.
#[test]
fn an_empty_path_in_an_exists_starts_from_a_term_that_the_graph_lacks() {
    let shards = Metered::build(&[chunk(":a :p :b . :g { :a :p :b }")], 2, 1000);
    let cases = [
        ("?x :p* ?y", "a none p"),
        ("?y :p? ?x FILTER(?y = ?x)", "a none p"),
        ("?x :p* ?x", "a none p"),
        ("?x (:q|:p*) ?y", "a none p"),
        ("GRAPH :g { ?x :p* ?y }", "a none p"),
        ("SELECT ?x { ?x :p* ?y }", "a none p"),
        ("VALUES ?y { :none } ?y :p* ?x", "none"),
        ("?x :p+ ?y", "a"),
        // Between two variables it is only for the nodes of the graph.
        ("?x :p*/:p* ?y", "a"),
        ("VALUES ?y { :none } ?y :p* ?z", ""),
    ];
    for (inside, expected) in cases {
        check(
            &shards,
            &format!("SELECT ?x {{ VALUES ?x {{ :a :none :p }} FILTER EXISTS {{ {inside} }} }}"),
            expected,
        );
    }
    check(&shards, "SELECT ?x { ?s ?x :b FILTER EXISTS { ?x :p* ?y } }", "p");
    let rows = "VALUES (?n ?x) { (1 :none) (2 UNDEF) }";
    check(
        &shards,
        &format!("SELECT ?n {{ {rows} FILTER EXISTS {{ VALUES ?x {{ :none }} ?x :p* ?y }} }}"),
        "1",
    );
}

#[test]
fn groups_are_as_the_standard_has_them() {
    let shards = Metered::build(&[chunk(":a :p 5 ; :q 1 . :b :p 3 . :c :p 4, 6 .")], 2, 1000);
    let cases = [
        // An alias can be used later in its SELECT.
        ("(SUM(?n) AS ?a) (?a * 2 AS ?b) { ?s :p ?n }", "18 36"),
        (
            "(SUM(?n) AS ?a) (BOUND(?a) && EXISTS { ?x :q ?a } AS ?b) (IF(?b, 0, -$a) AS ?c) { ?s :q ?n }",
            "1 true 0",
        ),
        ("?c { { SELECT (COUNT(*) AS ?a) ((?a) AS ?b) (?a + ?b AS ?c) { ?s :p ?n } } }", "8"),
        // A variable that is not grouped is sampled.
        ("?s { ?s :p ?n } GROUP BY ?s HAVING(?n = 5)", "a"),
        ("?s { ?s :p ?n OPTIONAL { ?s :q ?m } } GROUP BY ?s HAVING(!BOUND(?m))", "b c"),
        ("?s { ?s :p ?n } GROUP BY ?s ORDER BY ?n LIMIT 1", "b"),
        ("?s { ?s :p ?n FILTER(?s != :c) } GROUP BY ?s ORDER BY DESC(?n) LIMIT 1", "a"),
        ("?s (COALESCE(?n, 0) AS ?m) { ?s :q ?n } GROUP BY ?s", "a 1"),
        ("?x { ?x :p ?y FILTER EXISTS { SELECT ?x { ?x :p ?n } GROUP BY ?x HAVING(?n = 3) } }", "b"),
        // Only ORDER BY sees an alias.
        ("?s (SUM(-?n) AS ?n) { ?s :p ?n } GROUP BY ?s HAVING(?n > 3) ORDER BY ?n LIMIT 1", "c -10"),
        // No value comes before all others, as in ORDER BY.
        ("(MAX(?m) AS ?max) (BOUND(?max) AS ?b) { ?s :p ?n OPTIONAL { ?s :q ?m } }", "1 true"),
        ("(MAX(DISTINCT IF(?n = 6, 1 / 0, ?n)) AS ?max) { ?s :p ?n }", "5"),
        ("(COALESCE(MIN(?m), :none) AS ?min) { ?s :p ?n OPTIONAL { ?s :q ?m } }", "none"),
        ("(COALESCE(MAX(?m), :none) AS ?max) { ?s :p ?n }", "none"),
    ];
    for (query, expected) in cases {
        check(&shards, &format!("SELECT {query}"), expected);
    }
}

#[test]
fn group_by_binds_the_alias_of_a_variable() {
    let shards = Metered::build(&[chunk(":a :p 1 . :b :p 1, 2 . :c :p 1, 2, 3 .")], 2, 1000);
    let cases = [
        ("(COUNT(*) AS ?n)", "(?s AS ?key) HAVING(?key = :b)", "2"),
        ("(COUNT(*) AS ?n)", "(( ?s ) # as\n as ?key) ORDER BY DESC(?key) LIMIT 1", "3"),
        ("?key ?has", "(BOUND(?o) AS ?has) (?s AS ?key)", "a true b true c true"),
        ("(?s AS ?key)", "(?s AS ?s)", "a b c"),
    ];
    for (selected, keys, expected) in cases {
        check(&shards, &format!("SELECT {selected} {{ ?s :p ?o }} GROUP BY {keys}"), expected);
    }
}

#[test]
fn a_task_may_have_only_terms_that_the_closure_lacks() {
    let each = |count, text: fn(usize) -> String| String::from_iter((0..count).map(text));
    let data = each(300, |n| format!(":s{n} :class :c{} ; :name {n} . :panel :has :k{n} . ", n % 10));
    let rows = each(12, |n| format!("(:k{n} :{}{n}) ", if n < 2 { "c" } else { "absent" }));
    let query = format!(
        "SELECT (COUNT(*) AS ?n) (MAX(?name) AS ?last) {{
            VALUES (?key ?class) {{ {rows} }} :panel :has ?key . ?s :class ?class . ?s :name ?name }}"
    );
    let shards = Metered::build(&[chunk(&data)], 8, 100_000);
    check(&shards, &query, "60 291");
    for seed in 6..60 {
        let reader = Workers::new(&shards, low_thresholds(seed)).serving(&shards.misled_reader(seed));
        assert_eq!(ask(&reader, View::Expanded, LIMITS, &query).unwrap(), ["60\t291"]);
    }
}

const LABEL: &str = "<http://www.w3.org/2000/01/rdf-schema#label>";

#[test]
fn a_rank_need_not_be_a_term_of_the_closure() {
    let data = format!(
        ":a {LABEL} 'T cell' ; :in :x . :b {LABEL} 'mature T cell' ; :in :x . :c {LABEL} 'fat cell' ; :in :x ."
    );
    let shards = Metered::build(&[chunk(&data)], 2, 1000);
    for rest in ["FILTER(?rank <= 1)", "VALUES ?wanted { 0 1 } FILTER(?rank = ?wanted)"] {
        let query =
            format!("SELECT ?s {{ ?s <urn:tessera:search> ('T cell' ?l ?p ?rank) ; :in ?x . {rest} }}");
        check(&shards, &query, "a b");
    }
}

#[test]
fn a_search_takes_all_labels_of_the_graphs_that_it_reads() {
    let theirs = String::from_iter((0..1200).map(|n| format!(":g{n} {LABEL} 'gene {n}' . ")));
    let far = format!("{LABEL} 'a sample with a gene of ours' .");
    let data = format!(":ours {{ :sample {far} }} :theirs {{ {theirs} :far {far} }} :unnamed {far}");
    let shards = Metered::build(&[chunk(&data)], 2, 1000);
    let cases = [
        ("?s FROM :ours { # }", "sample"),
        ("?s FROM :ours FROM <urn:tessera:unnamed> { # }", "sample unnamed"),
        ("(COUNT(*) AS ?n) FROM :ours FROM :theirs { # }", "1202"),
        ("?s { GRAPH :ours { # } }", "sample"),
        ("?s { GRAPH :none { # } }", ""),
        ("?s FROM NAMED :ours { GRAPH ?g { # } }", "sample"),
        ("?g (COUNT(*) AS ?n) { GRAPH ?g { # } } GROUP BY ?g", "ours 1 theirs 1201"),
        ("?g ?n { GRAPH ?g { SELECT (COUNT(*) AS ?n) { # } } }", "ours 1 theirs 1201"),
    ];
    for (query, expected) in cases {
        check(&shards, &format!("SELECT {}", query.replace('#', "?s <urn:tessera:search> 'gene'")), expected);
    }
}

#[test]
fn csv_quotes_an_iri_with_a_comma() {
    let closure = Metered::build(&[chunk("<x:Paris,_Texas> <x:p> '1,2' .")], 1, 1000).reader();
    let csv =
        |kind: ResultKind| Ok::<_, Error>(kind.formats().iter().find(|it| it.0 == "text/csv").unwrap().1);
    let (text, dataset, mut out) =
        ("SELECT * { ?s ?p ?o FILTER isLiteral(?o) }", &Default::default(), Vec::new());
    Query { text, base_iri: None, view: View::Expanded, dataset }
        .answer(&closure, LIMITS, csv, &mut out)
        .unwrap();
    assert_eq!(String::from_utf8(out).unwrap(), "s,p,o\r\n\"x:Paris,_Texas\",x:p,\"1,2\"\r\n");
}

#[test]
fn an_optional_that_draws_keeps_each_of_equal_solutions() {
    let visits = String::from_iter((0..100).map(|n| format!(":a :visit {n} . ")));
    let shards = Metered::build(&[chunk(&(visits + ":a :name 1 . :a owl:sameAs :b ."))], 2, 1000);
    let query = "SELECT (COUNT(*) AS ?n) { { SELECT ?s { ?s :visit ?v } } OPTIONAL { ?s :name ?name FILTER(RAND() < 0.5) } }";
    check(&shards, query, "200");
}

#[test]
fn describe_has_the_iris_that_it_names_without_any_solution() {
    let shards = Metered::build(&[chunk(":a :name :x . :b :knows :a .")], 2, 1000);
    let described = |query| {
        let mut lines = ask(&shards.reader(), View::Asserted, LIMITS, query).expect(query);
        lines.sort();
        lines.join(" ").replace("<http://e/", "").replace('>', "")
    };
    assert_eq!(described("DESCRIBE :a ?friend { :a :knows ?friend }"), "a name x .");
    assert_eq!(described("DESCRIBE :b ?friend { :b :knows ?friend }"), "a name x . b knows a .");
    assert_eq!(
        described("DESCRIBE ?friend :b { :b :knows ?friend } ORDER BY ?friend LIMIT 0"),
        "b knows a ."
    );
    assert_eq!(described("DESCRIBE ?x { :a :knows ?friend BIND(:b AS ?x) }"), "");
}

#[test]
fn only_in_values_does_an_iri_stand_for_a_blank_node() {
    let shards = Metered::build(&[chunk("<urn:tessera:blank:b> :p 1 . :a :p 2 .")], 2, 1000);
    check(&shards, "SELECT ?o { ?s :p ?o FILTER(?s = <urn:tessera:blank:b>) }", "1");
}

#[test]
fn every_form_of_query_may_have_aggregates() {
    let shards = Metered::build(&[chunk(":a :n 1, 2 . :b :n 3 .")], 2, 1000);
    let answer = |query| ask(&shards.reader(), View::Asserted, LIMITS, query).map(|lines| lines.len());
    check(&shards, "ASK { ?s :n ?n } GROUP BY ?s HAVING(COUNT(*) > 1)", "true");
    check(&shards, "ASK { ?s :n ?n } GROUP BY ?s OFFSET 2", "false");
    check(&shards, "ask where { ?s :n ?n } having(sum(?n) > 6)", "false");
    check(&shards, "ASK { ?s :none ?n } HAVING(COUNT(*) = 0)", "true");
    check(&shards, "ASK { ?s :n ?n } HAVING EXISTS { :a :n 1 } (COUNT(*) = 3)", "true");
    check(&shards, "ASK { ?s :n ?n } HAVING NOT EXISTS { :a :n 1 } (COUNT(*) = 3)", "false");
    check(&shards, "CONSTRUCT { ?s :has :two } { ?s :n ?n } GROUP BY ?s HAVING(COUNT(*) > 1)", "a has two .");
    assert_eq!(answer("CONSTRUCT WHERE { ?s :n 1, ?n } GROUP BY ?s HAVING(COUNT(*) > 1)").unwrap(), 1);
    assert_eq!(answer("construct where{?s :n ?n} GROUP BY ?s ?n HAVING(MIN(?n) > 1) # }").unwrap(), 2);
    for pattern in ["?s :n ?n FILTER(true)", "{ ?s :n ?n }", "?s :n+ ?n"] {
        assert!(answer(format!("CONSTRUCT WHERE {{ {pattern} }} GROUP BY ?s").leak()).is_err(), "{pattern}");
    }
    let first =
        "CONSTRUCT { ?t :is :first } WHERE { ?s :n ?n } GROUP BY (?s AS ?t) ORDER BY COUNT(?n) LIMIT 1";
    check(&shards, first, "b is first .");
    assert_eq!(answer("DESCRIBE ?s { ?s :n ?n } GROUP BY ?s HAVING(MIN(?n) = 1)").unwrap(), 2);
    assert_eq!(answer("DESCRIBE :b ?s { ?s :n ?n } GROUP BY ?s HAVING(MIN(?n) = 9)").unwrap(), 1);
    assert!(answer("ASK { ?s :n ?n FILTER(COUNT(*) > 1) }").is_err());
}

#[test]
fn a_search_may_share_its_subject_with_a_path() {
    let label = "<http://www.w3.org/2000/01/rdf-schema#label>";
    let shards = Metered::build(&[chunk(&format!(":a :in :b ; {label} 'T cell' ."))], 2, 1000);
    let search = "<urn:tessera:search> ('cell' ?label)";
    for path in [":in+", ":in|:on"] {
        check(&shards, &format!("SELECT ?s ?whole {{ ?s {path} ?whole ; {search} }}"), "a b");
        check(&shards, &format!("SELECT ?s ?whole {{ ?s {path} ?whole, [] ; {search} ; :in* :b }}"), "a b");
    }
}
