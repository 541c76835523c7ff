//! Counts, searches and prefixes, where the partitions are on several nodes.

use tessera_testkit::cluster::Cluster;

use crate::{BINARY, publish, rows, updates::update};

const PREFIXES: &str = "PREFIX : <http://e/> PREFIX owl: <http://www.w3.org/2002/07/owl#> \
    PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> ";

/// A filter on both ends makes the query read every match, so that is what the fast counts are held against.
fn assert_counts_agree(cluster: &Cluster, node: usize) {
    for view in
        ["", "same-as=canonical", "infer=false", "default-graph-uri=http://e/g&named-graph-uri=http://e/g"]
    {
        for query in [
            "SELECT (COUNT(*) AS ?n) { ?s ?p ?o § }",
            "SELECT (COUNT(*) AS ?n) { ?s :next ?o § }",
            "SELECT ?g (COUNT(*) AS ?n) { GRAPH ?g { ?s ?p ?o § } } GROUP BY ?g",
            "SELECT DISTINCT ?p { ?s ?p ?o § }",
            "SELECT ?p (COUNT(*) AS ?n) { ?s ?p ?o § } GROUP BY ?p",
            "SELECT ?o (COUNT(*) AS ?n) { ?s a ?o § } GROUP BY ?o ORDER BY DESC(?n) ?o LIMIT 3",
        ] {
            let [fast, plain] = ["", "FILTER(sameTerm(?s, ?o) || !sameTerm(?o, ?s))"].map(|filter| {
                rows(cluster, node, view, &format!("{PREFIXES}{}", query.replace('§', filter)))
            });
            assert!(!fast.is_empty() && fast == plain, "{view}: {query}: {fast:?} and not {plain:?}");
        }
    }
}

#[test]
fn counts_and_searches_follow_cliques_graphs_and_deletions() {
    let mut cluster = Cluster::start(BINARY, 3);
    let things = (0..200).map(|n| {
        format!(":x{n} a :C{} ; :next :x{} ; owl:sameAs :alias{} . ", n * n % 11, n * 7 % 200, n * n % 61)
    });
    let rest = ":C1 rdfs:subClassOf :C3 . :next owl:sameAs :then . :C1 rdfs:label 'Blood specimen' .";
    publish(&cluster, "things", &format!("{PREFIXES} {} {rest}", String::from_iter(things)));
    let change = |cluster: &Cluster, text| {
        assert_eq!(update(cluster, "", &[], &format!("{PREFIXES}{text}")).status, 200);
    };
    change(
        &cluster,
        "INSERT DATA { GRAPH :g { :x1 a :C4 ; :next :x2 . :C4 rdfs:label 'specimen of blood' } }",
    );
    assert_counts_agree(&cluster, 0);
    let found = cluster.tessera(&["search", "BLOOD", "spec"]);
    assert!(found.find(":C1 ").unwrap() < found.find(":C4 ").unwrap() && !found.contains("http"), "{found}");
    let found = cluster.tessera(&["search", "specimen", "o"]);
    assert!(found.find(":C4 ").unwrap() < found.find(":C1 ").unwrap(), "the phrase comes first: {found}");
    assert!(cluster.tessera(&["explain", ":x1", "rdf:type", ":C3"]).contains("<http://e/C3>"));

    change(&cluster, "DELETE WHERE { ?x owl:sameAs :alias1 . :C1 rdfs:label ?label }");
    assert_counts_agree(&cluster, 1);
    assert!(!cluster.tessera(&["search", "blood"]).contains(":C1 "));
    assert!(!cluster.tessera(&["search", "nothing"]).contains(":C"));
    cluster.kill(0);
    assert_counts_agree(&cluster, 2);
}
