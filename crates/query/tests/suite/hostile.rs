//! Queries beyond the evaluator's own limits, and corners that the random ones do not reach. What only a sandbox can
//! stop is among the tests of the binary.

use std::{cell::Cell, collections::BTreeSet, sync::atomic::Ordering::Relaxed};

use tessera_query::{Error, View, sparql::Limits};

use crate::fixture::{LIMITS, Metered, ask, chunk};

fn nested(open: &str, core: &str, close: &str, depth: usize) -> String {
    format!("{}{core}{}", open.repeat(depth), close.repeat(depth))
}

#[test]
fn every_query_ends_in_an_answer_or_a_reason() {
    std::thread::Builder::new()
        .stack_size(tessera_sandbox::STACK_BYTES)
        .spawn(ask_all)
        .unwrap()
        .join()
        .unwrap();
}

fn ask_all() {
    let text: String = (0..300).map(|n| format!(":s{n} :p {n} . ")).collect();
    let long = "x".repeat(100_000);
    let closure = Metered::build(&[chunk(&format!("{text} :long :text '{long}' ."))], 2, 256).reader();
    let filter = |test: String| format!("ASK {{ FILTER({test}) }}");
    let doubling: String = (0..40).map(|n| format!("BIND(CONCAT(?v{n}, ?v{n}) AS ?v{})", n + 1)).collect();
    let product = "{ ?a :p ?b . ?c :p ?d . ?e :p ?f . ?g :p ?h }";
    let facet = |n| format!("?s :p ?v{n} FILTER(?v{n} IN ('a', 'b', 'c', 'd', 'e', 'f', 'g', 'h')) ");
    let cases = [
        (filter(nested("(", "1", ")", 50)), "true"),
        (filter(nested("(", "1", ")", 4000)), "true"),
        (filter(nested("(", "1", ")", 400_000)), "nests too deeply"),
        (format!("ASK {}", "{".repeat(1_000_000)), "nests too deeply"),
        (format!("ASK {{ ?s :p {} }}", "[a".repeat(500_000)), "nests too deeply"),
        (filter(format!("1{}", "+1".repeat(500_000))), "nests too deeply"),
        (filter(format!("{}1", "!".repeat(1_000_000))), "nests too deeply"),
        (format!("ASK {{ ?s a{} ?o }}", "/a".repeat(500_000)), "nests too deeply"),
        (format!("ASK {{ ?s a* 1{} }}", ",1".repeat(500_000)), "nests too deeply"),
        (format!("ASK {{ VALUES ?x {{ {} }} }}", "-1 ".repeat(60_000)), "true"),
        (filter(nested("(", "1", " IN (true, 1, 2))", 50)), "true"),
        (filter(format!("'{}' != '#'", "(".repeat(1000))), "true"),
        (filter(format!("1{}", "+1".repeat(49_000))), "too many parts"),
        (format!("ASK {{ {} }}", "<".repeat(40_000)), "error at"),
        (format!("ASK {{ {} }}", "a.".repeat(400_000)), "error at"),
        (format!("ASK {{ {} }}", r"'\".repeat(400_000)), "does not end"),
        (filter(format!("1{} = 901", "+1".repeat(900))), "true"),
        (filter(format!("7 IN (0{})", ", 7".repeat(50_000))), "true"),
        (format!("ASK {{ BIND('a' AS ?v0) {doubling} }}"), "MiB of memory"),
        (format!("ASK {{ {} }}", String::from_iter((0..10).map(facet))), "false"),
        (format!("ASK {{ {} }}", "OPTIONAL { :s1 :p ?o } ".repeat(900)), "true"),
        (format!("ASK {{ {} }}", "{}UNION".repeat(49_000) + "{}"), "too many parts"),
        (format!("ASK {{ ?s (:p{})* ?o }}", "|:p".repeat(400)), "true"),
        (format!("ASK {{ VALUES ?x {{ {} :s1 }} }}", ":s2 <http://e/s3> ".repeat(40_000)), "true"),
        (filter(format!("{}REGEX('a', 'A', 'i')", "REGEX('a', 'b') || ".repeat(9))), "true"),
        (filter(format!("REPLACE('{long}', 'x', '') = ''")), "true"),
        (filter(format!("REPLACE('{long}', 'x+', '') = ''")), "true"),
        (filter(format!("REGEX('{long}', '^x{{8}}-?x{{4}}x{{4}}x{{4}}x{{12}}')")), "true"),
        (
            filter(format!("REGEX('g7', '^({})$')", String::from_iter((0..9000).map(|n| format!("g{n}|"))))),
            "true",
        ),
        (filter(r"REGEX('abc', '^\\w{1,40}$') && !REGEX('a c', '^\\w{1,40}$')".to_owned()), "true"),
        (filter(r"REPLACE('Ab c'@en, 'a(\\w{1,40})', '$1', 'i') = 'b c'@en".to_owned()), "true"),
        (r"ASK { VALUES ?p { 'b' 'A\\w{0,40}' } FILTER REGEX('a', ?p, 'i') }".to_owned(), "true"),
        ("ASK { VALUES ?p { '(' 'a'@en 1 } FILTER(REGEX('a1', ?p) IN (true, false)) }".to_owned(), "false"),
        (format!("ASK {{ {} }}", " ".repeat(2 << 20)), "longer than"),
        (format!("SELECT * {product} ORDER BY ?a"), "MiB of memory"),
        (format!("SELECT DISTINCT ?b ?d ?f ?h {product} OFFSET 1000000000"), "MiB of memory"),
        (format!("SELECT (GROUP_CONCAT(?b) AS ?all) {product}"), "MiB of memory"),
        (format!("SELECT * {product} OFFSET 1000000000"), "cancelled"),
        ("SELECT * { SERVICE <http://e/> { ?s ?p ?o } }".to_owned(), "only on a cluster"),
        ("INSERT DATA { :a :b :c }".to_owned(), "this is an update"),
        (filter(":unknown(1)".to_owned()), "not supported"),
        (filter("1<(2)&&2>1".to_owned()), "put a space"),
    ];
    for (query, expected) in cases {
        let chances = Cell::new(0);
        let proceed =
            || if chances.replace(chances.get() + 1) < 20_000 { Ok(()) } else { Err(Error::Cancelled) };
        let limits = Limits { memory_bytes: 16 << 20, proceed: &proceed };
        let outcome = ask(&closure, View::Expanded, limits, &query)
            .map_or_else(|error| error.to_string(), |lines| lines.concat());
        assert!(outcome.contains(expected), "{query:.80}: {outcome:.200}");
    }
}

#[test]
fn a_long_search_that_finds_nothing_can_be_stopped() {
    let text: String = (0..100).map(|n| format!(":s{n} :p {n} . ")).collect();
    let closure = Metered::build(&[chunk(&text)], 2, 256).reader();
    let chances = Cell::new(0);
    let proceed = || if chances.replace(chances.get() + 1) < 30 { Ok(()) } else { Err(Error::Cancelled) };
    let query = "ASK { ?a :p ?b . ?c :p ?d . ?e :p ?e }";
    let outcome = ask(&closure, View::Expanded, Limits { proceed: &proceed, ..LIMITS }, query);
    assert!(matches!(outcome, Err(Error::Cancelled)), "{outcome:?}");
}

#[test]
fn literals_keep_their_form_and_sort_whatever_their_types() {
    let text = ":a :n '01'^^xsd:integer ; :small '2'^^xsd:int ; owl:sameAs :b ; :knows _:x . _:x :n 5 .
        :c :mixed 10, 9.5, 1e0, '5', 'z'@en, true, 'x'^^xsd:integer, '2020-01-01T00:00:00Z'^^xsd:dateTime, :iri .";
    let closure = Metered::build(&[chunk(text)], 2, 256).reader();
    let cases = [
        ("SELECT ?n (STR(?n) AS ?text) (?n + 0 AS ?value) { :a :n ?n }", "01\t\"01\"\t1"),
        ("SELECT (STR(COALESCE(?none, ?n)) AS ?text) { :a :n ?n }", "\"01\""),
        ("ASK { :a :small ?n FILTER(DATATYPE(IF(?n > 0, ?n, 0)) = xsd:int && STR(01) = '01') }", "true"),
        ("ASK { BIND(STRDT('2', xsd:int) AS ?n) :a :small ?n }", "true"),
        (
            "ASK { FILTER(xsd:integer(' 1 ') = 1 && xsd:double('\\t1e0\\n') = 1 && xsd:boolean(' true')) }",
            "true",
        ),
        ("ASK { BIND('2020-01-01T00:00:00Z ' AS ?t) FILTER(YEAR(xsd:dateTime(?t)) = 2020) }", "true"),
        ("ASK { FILTER(xsd:string(' 1 ') = ' 1 ' && xsd:integer(1.5) = 1) }", "true"),
        (
            "ASK { FILTER COALESCE(xsd:integer('1 2'), xsd:integer('\u{a0}1'), xsd:integer(' 1'@en), false) }",
            "false",
        ),
        ("ASK { :a :n ?n FILTER sameTerm(?n, STRDT(STR(?n), DATATYPE(?n))) }", "true"),
        ("ASK { :a :n 1 }", "false"),
        (
            "SELECT (TRUE AS ?TRUE) (False AS ?true) (STR(:a.TRUE) AS ?s) ('TRUE' AS ?t) {}",
            "true\tfalse\t\"http://e/a.TRUE\"\t\"TRUE\"",
        ),
        ("ASK { BIND(xsd:date('2006-08-23') = '2006-08-23Z'^^xsd:date AS ?same) FILTER(?same) }", "true"),
        ("ASK { VALUES (?a ?b) { (:a :a) } FILTER(?a = ?b && COALESCE(?a) = COALESCE(?b)) }", "true"),
        ("ASK { :a :n ?n FILTER(?n = 1 && !sameTerm(?n, 1)) }", "true"),
        ("ASK { :a :small ?n FILTER(DATATYPE(?n) = xsd:int) }", "true"),
        (
            "SELECT (STR(?m) AS ?s) { :c :mixed ?m } ORDER BY ?m",
            r#""http://e/iri" "1e0" "9.5" "10" "true" "2020-01-01T00:00:00Z" "5" "x" "z""#,
        ),
        ("SELECT (COUNT(DISTINCT ?id) AS ?n) { :a owl:sameAs ?x BIND(STRUUID() AS ?id) }", "2"),
        ("SELECT (COUNT(*) AS ?n) { :a :n|:n ?x }", "2"),
        ("SELECT (COUNT(*) AS ?n) { :a !owl:sameAs ?x }", "3"),
        ("DESCRIBE ?x { :b :knows ?x }", "<http://e/n> \"5\"^^<http://www.w3.org/2001/XMLSchema#integer> ."),
    ];
    for (query, expected) in cases {
        let answer = ask(&closure, View::Expanded, LIMITS, query).unwrap().join(" ");
        assert_eq!(
            answer.split_once(' ').filter(|_| answer.starts_with("_:")).map_or(&*answer, |it| it.1),
            expected,
            "{query}"
        );
    }
}

#[test]
fn long_literals_are_fetched_a_few_at_a_time() {
    let text: String = (0..400).map(|n| format!(":s{n} :p '{n}{}' . ", "x".repeat(200_000))).collect();
    let closure = Metered::build(&[chunk(&text)], 2, 256).reader();
    let limits = Limits { memory_bytes: 24 << 20, ..LIMITS };
    let lengths = "SELECT (SUM(STRLEN(?text)) AS ?n) { ?s :p ?text FILTER CONTAINS(?text, 'x') }";
    assert_eq!(ask(&closure, View::Expanded, limits, lengths).unwrap(), ["80001090"]);
    assert_eq!(closure.export(tessera_query::Form::Expanded, 1, &mut std::io::sink()).unwrap(), 400);
}

#[test]
fn a_wide_star_has_all_its_rows_though_no_page_holds_them() {
    let values = |predicate, count| String::from_iter((0..count).map(|n| format!(":s :{predicate} {n} . ")));
    let text = values("p", 120) + &values("q", 110) + &values("one", 1);
    let closure = Metered::build(&[chunk(&text)], 2, usize::MAX).reader();
    for (before, after) in [("", "."), ("OPTIONAL {", "}")] {
        let step = |(n, predicate)| format!("{before} :s :{predicate} ?v{n} {after} ");
        let predicates = [["one"; 30].as_slice(), &["p"], &["one"; 30], &["q"], &["one"; 30]].concat();
        let query = format!(
            "SELECT * {{ :s :one ?u . {} }}",
            String::from_iter(predicates.iter().enumerate().map(step))
        );
        let rows = ask(&closure, View::Expanded, LIMITS, &query).unwrap();
        assert_eq!([rows.len(), std::collections::HashSet::<_>::from_iter(&rows).len()], [120 * 110; 2]);
    }
}

#[test]
fn pages_that_end_early_still_list_every_graph() {
    let text: String = (0..40).map(|n| format!(":g{n}{} {{ :s :p :o }} ", "x".repeat(100_000))).collect();
    let closure = Metered::build(&[chunk(&format!("{text} :s :p :o ."))], 2, 256).reader();
    let (mut graphs, mut pages, mut next) = (Vec::new(), 0, Some(0));
    while let Some(from) = next {
        let page = closure.graph_page(from, 30).unwrap();
        graphs.extend(page.graphs);
        (pages, next) = (pages + 1, page.next);
    }
    assert_eq!([pages, graphs.len(), std::collections::HashSet::<_>::from_iter(&graphs).len()], [4, 41, 41]);
}

#[test]
fn the_graphs_of_one_triple_come_in_pages() {
    let text: String = (0..60_000).map(|n| format!(":g{n} {{ :s :p :o }} ")).collect();
    let shards = Metered::build(&[chunk(&format!("{text} :s :p :o, :u . :g7 {{ :s :p :u }}"))], 2, 256);
    let rows = |query| ask(&shards.reader(), View::Expanded, LIMITS, query).unwrap();
    assert_eq!(rows("SELECT * { GRAPH ?g { :s :p :o } } LIMIT 1").len(), 1);
    assert!(shards.work.load(Relaxed) < 10_000);
    let all = rows("SELECT * { GRAPH ?g { :s :p ?o } }");
    assert_eq!([all.len(), std::collections::HashSet::<_>::from_iter(&all).len()], [60_001; 2]);
}

#[test]
fn a_large_constructed_graph_has_each_triple_once() {
    let text: String = (0..400).map(|n| format!(":s{n} :p '{n}{}' . ", "x".repeat(20_000))).collect();
    let closure = Metered::build(&[chunk(&text)], 2, 256).reader();
    let cases = [
        ("CONSTRUCT { ?s :q ?o } { { ?s :p ?o } UNION { ?s :p ?o } }", 400),
        ("CONSTRUCT { ?s :q ?o . :a :b :c } { ?s :p ?o }", 401),
        ("CONSTRUCT { _:x :q ?o, ?o } { { ?s :p ?o } UNION { ?s :p ?o } }", 800),
    ];
    for (query, triples) in cases {
        assert_eq!(ask(&closure, View::Expanded, LIMITS, query).unwrap().len(), triples, "{query}");
    }
}

#[test]
fn cliques_count_against_the_memory() {
    let padding = "x".repeat(20_000);
    let member = |clique, n| format!(":c{clique} owl:sameAs :m{clique}-{n}-{padding} . ");
    let small = (0..40).flat_map(|clique| (0..10).map(move |n| member(clique, n)));
    let tags = (0..40).map(|clique| format!(":c{clique} :size :small . "));
    let text: String = small.chain(tags).chain((0..400).map(|n| member(99, n))).collect();
    let shards = Metered::build(&[chunk(&text)], 2, 256);
    let limits = Limits { memory_bytes: 4 << 20, ..LIMITS };
    let outcome = |view, query| ask(&shards.reader(), view, limits, query).map(|lines| lines.len());
    let members = "SELECT ?m { :c99 owl:sameAs ?m }";
    assert!(matches!(outcome(View::Expanded, members), Err(Error::OverLimit(_))));
    assert!(shards.reply_bytes.load(Relaxed) < limits.memory_bytes);
    assert_eq!(outcome(View::Canonical, members).unwrap(), 1, "this form holds no clique whole");
    assert_eq!(outcome(View::Canonical, "SELECT ?c { ?c :size :small }").unwrap(), 40);
    assert_eq!(outcome(View::Expanded, "SELECT (COUNT(*) AS ?n) { :c99 owl:sameAs ?m }").unwrap(), 1);
}

/// Each portion goes whole to other nodes, which may be much smaller.
#[test]
fn what_is_to_be_erased_comes_in_small_portions_however_much_its_node_holds() {
    let donor = format!("<x:{}>", "7".repeat(100 << 10));
    let visits = String::from_iter((0..400).map(|visit| format!(":visit {visit} ;")));
    let closure = Metered::build(&[chunk(&format!("{donor} {visits} ."))], 2, 256).reader();
    let (found, mut triples) = (closure.naming(&[donor]).unwrap(), 0);
    let take = |portion: BTreeSet<Vec<String>>| {
        let bytes: usize = portion.iter().flatten().map(String::len).sum();
        assert!(bytes < 17 << 20, "{bytes} bytes");
        triples += portion.len();
        Ok(())
    };
    closure.for_each_mentioned(&found, take).unwrap();
    assert_eq!(triples, 400);
}
