//! Queries are read, and answers written, exactly as the standards say.

use oxrdf::{Graph, graph::CanonicalizationAlgorithm};
use oxrdfio::RdfFormat;
use tessera_testkit::cluster::{Cluster, retried};

use crate::{BINARY, ask, manifest::parse_graph, publish, rows};

const PREFIXES: &str = "PREFIX : <e:> PREFIX ec: <http://purl.uniprot.org/enzyme/>\n";

#[test]
fn each_token_of_a_query_is_as_long_as_it_can_be() {
    let cluster = Cluster::start(BINARY, 1);
    publish(&cluster, "data", &format!("{PREFIXES} :adh :ec ec:1.1.1.1 ; :charge +1 . :ldh :charge 1 ."));
    let cases = [
        ("SELECT * { VALUES ?x { ec:1.1.1.1 } }", "<http://purl.uniprot.org/enzyme/1.1.1.1>"),
        ("SELECT * { ?x :ec ec:1.1.1.1. }", "<e:adh>"),
        (r"SELECT * { VALUES ?x { :a.b\.c..d\. :3.4.21.- } }", "<e:3.4.21.-> <e:a.b.c..d.>"),
        ("SELECT * { ?x :charge +1 }", "<e:adh>"),
        ("SELECT * { ?x :charge+ 1 }", "<e:ldh>"),
        ("SELECT ?x { ?x :charge ?n FILTER sameTerm(?n, +1) }", "<e:adh>"),
        ("SELECT (3 -1 - -1 +1 AS ?n) {}", "4"),
        ("SELECT ?b { VALUES (?c ?b) { (1 <urn:lsid:a#b>) } }", "<urn:lsid:a#b>"),
        ("SELECT ?b { VALUES (?c ?b) { (1 <mailto:o'neil@x.org>) } }", "<mailto:o'neil@x.org>"),
        ("SELECT ?b { VALUES (?c ?b) { (-1 <x:f(a)&&b>) (UNDEF <x:é>) } }", "<x:f(a)&&b> <x:é>"),
        (r"\u0053ELECT ?x { VALUES ?\u0078 { :\u0041 :1.1\U0000002E1.1 } }", "<e:1.1.1.1> <e:A>"),
        (r#"SELECT (STRLEN("\u0022\\u0041") AS ?n) {}"#, "7"),
        (r"SELECT ?𠮷 { VALUES (?𠮷 ?𠮸) { (:a.𠮷\#b 1) (:\U00020BB8 :𠮷) } }", "<e:a.𠮷#b> <e:𠮸>"),
        (
            "BASE <x:/a/> PREFIX 𠮷: <b#> BASE <y:> SELECT * { VALUES ?x { 𠮷:c 𠮷:𠮷 } }",
            "<x:/a/b#c> <x:/a/b#𠮷>",
        ),
        ("SELECT ?p { _:𠮷 :charge +1 . _:𠮷 ?p ec:1.1.1.1 }", "<e:ec>"),
        ("SELECT (1<2 && 2<=2 && 3>2 AS ?b) {}", "true"),
        ("SELECT ?x { ?x :ec [ # anything\n ] FILTER(TRUE) }", "<e:adh>"),
    ];
    let answer = |query| retried(|| ask(&cluster, 0, "", "*/*", &format!("{PREFIXES}{query}")));
    let is_right = |query, expected| {
        answer(query).status == 200
            && rows(&cluster, 0, "", &format!("{PREFIXES}{query}")).join(" ") == expected
    };
    let mut wrong =
        Vec::from_iter(cases.into_iter().filter(|(query, expected)| !is_right(*query, *expected)));

    let columns = answer("SELECT * { VALUES (?𠮷 ?\u{FFFD}020BB7 ?a) { (1 2 3) } }");
    assert_eq!(columns.json()["head"]["vars"], serde_json::json!(["𠮷", "\u{FFFD}020BB7", "a"]));

    let mistakes = [
        (r"ASK { ?s ?p :𠮷\q }", "error at 2:"),
        (r"ASK { ?s ?p :\uD800 }", "error at 2:"),
        ("SELECT * { ?x a:b }", "2:15: the prefix `a:` is not declared"),
        ("ASK { FILTER(1<5&&3>1) }", "put a space"),
        ("ASK { ec:1.1.1.1 :p -1 } LIMIT x", "error at 2:32"),
    ];
    wrong.extend(mistakes.into_iter().filter(|(query, complaint)| {
        let answer = answer(query);
        answer.status != 400 || !answer.text.contains(complaint)
    }));
    assert!(wrong.is_empty(), "{:#?}", Vec::from_iter(wrong.iter().map(|(it, _)| (it, answer(it).text))));
}

#[test]
fn xml_holds_exactly_the_answer_or_is_refused() {
    let cluster = Cluster::start(BINARY, 1);
    let rdf_xml = |triples: &str| {
        retried(|| ask(&cluster, 0, "", "application/rdf+xml", &format!("CONSTRUCT {{ {triples} }} {{}}")))
    };
    let results = |term: &str| {
        retried(|| {
            ask(&cluster, 0, "", "application/sparql-results+xml", &format!("SELECT ({term} AS ?x) {{}}"))
        })
    };
    let refused = [
        results(r"'a\u0001b'"),
        results(r"'\uFFFF'"),
        rdf_xml(r"<x:s> <x:p> 'a\u0000b'"),
        rdf_xml("<x:s> <x:1> <x:o>"),
        rdf_xml("<x:s> <http://www.w3.org/1999/02/22-rdf-syntax-ns#li> <x:o>"),
    ];
    for answer in refused {
        assert!(answer.status == 406 && answer.text.contains("ask for"), "{answer:?}");
    }
    assert!(results(r"'a\rb'").text.contains(">a&#13;b<"));

    let triples = r#"<x:s> a <x:1> ; <x:1a.b> 'a\r\n<&>"', ''@en, '', 1.50, [ <x:a&b/é> <x:o?a&'b> ] ."#;
    let answer = rdf_xml(triples);
    assert!(!answer.text.contains('\r') && !answer.text.contains("oxprefix"), "{answer:?}");
    let canonical = |text: &str, format| {
        let mut graph: Graph = parse_graph(text, format, "http://e/");
        graph.canonicalize(CanonicalizationAlgorithm::Unstable);
        graph
    };
    assert_eq!(canonical(&answer.text, RdfFormat::RdfXml), canonical(triples, RdfFormat::Turtle));
}
