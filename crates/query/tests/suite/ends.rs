//! Filters and aggregates on one end of a pattern, which the owners' lists of ends answer.

use tessera_query::View;

use crate::{
    fixture::{LIMITS, Metered, ask, chunk},
    stages::{Workers, low_thresholds},
};

/// With a second pattern that changes nothing, a query is answered by rows.
const BY_ROWS: &str = "VALUES ?one { 1 }";

/// Hubs at both ends, cliques with blank members, predicates with aliases, long terms, and more ends than a page has.
fn graph(seed: u64, triples: usize) -> String {
    let mut draw = fastrand::Rng::with_seed(seed);
    let mut text =
        format!(":p owl:sameAs :alias, _:p . :hub owl:sameAs :twin . :s1 :p '{}' .\n", "x".repeat(70_000));
    for _ in 0..triples {
        let [subject, other] = [(); 2].map(|()| match (draw.u8(..12), draw.usize(..triples / 2)) {
            (0, _) => ":hub".to_owned(),
            (1 | 2, number) => format!("_:b{number}"),
            (_, number) => format!(":s{number}"),
        });
        let (number, predicate) = (draw.usize(..triples), draw.choice([":p", ":q", ":alias"]).unwrap());
        text += &match draw.u8(..40) {
            0 if ![&subject, &other].contains(&&":hub".to_owned()) => {
                format!("{subject} owl:sameAs {other} .\n")
            }
            1..8 => format!("{subject} :number {number}, 0{number}.5, 7 .\n"),
            8..16 => format!("{subject} {predicate} 'R{number}', 'name {number}'@en .\n"),
            16..20 => format!("{subject} {predicate} {number} .\n"),
            _ => format!("{subject} {predicate} {other} .\n"),
        };
    }
    text
}

#[test]
fn they_agree_with_the_same_queries_by_rows() {
    let patterns = ["?s :p ?o", "?s :number ?o", "?s ?p ?o", "?s owl:sameAs ?o"];
    let tests = [
        "",
        "FILTER isBLANK(?e)",
        "FILTER isLITERAL(?e)",
        "FILTER (?e > 50)",
        "FILTER REGEX(STR(?e), '1$')",
        "FILTER REGEX(STR(?e), '[123]$')",
    ];
    let results = [
        "(COUNT(*) AS ?n)",
        "(COUNT(DISTINCT ?e) AS ?n)",
        "(SUM(?e) AS ?n) (MIN(?e) AS ?m) (COUNT(?e) AS ?c)",
        "(SUM(DISTINCT ?e) AS ?n) (MAX(DISTINCT ?e) AS ?m)",
        "(AVG(?e + ?e) AS ?n) (MAX(STRLEN(?e)) AS ?m) (COUNT(LANG(?e)) AS ?c)",
        "(COUNT(DISTINCT ?e) AS ?n) (COUNT(*) AS ?m)",
        "?s ?o",
        "?e",
    ];
    for (seed, triples, partitions, hub_entries_min) in [(0, 300, 1, 1000), (1, 300, 5, 2), (2, 1500, 3, 40)]
    {
        let nights = [seed, seed + 10].map(|seed| chunk(&graph(seed, triples)));
        let shards = Metered::build(&nights, partitions, hub_entries_min);
        let (closure, workers) = (shards.reader(), Workers::new(&shards, low_thresholds(seed)));
        let readers = [workers.serving(&closure), closure];
        for (pattern, test, end) in
            patterns.iter().flat_map(|it| tests.map(|test| ["?s", "?o"].map(|end| (it, test, end)))).flatten()
        {
            for result in results.iter().filter(|it| !test.is_empty() || it.starts_with('(')) {
                let answer = |reader, start: &str| {
                    let query = format!("SELECT {result} {{ {start} {pattern} {test} }}").replace("?e", end);
                    let mut rows = ask(reader, View::Expanded, LIMITS, &query).unwrap();
                    rows.sort();
                    rows
                };
                let expected = answer(&readers[1], BY_ROWS);
                for reader in &readers {
                    assert!(
                        answer(reader, "") == expected,
                        "seed {seed}: {result} {pattern} {test} for {end}"
                    );
                }
            }
        }
    }
}
