//! Counts and searches, which are not answered by matching, against plain evaluation.

use tessera_query::View;
use tessera_rdf::{Action, Chunk, ChunkBuilder};

use crate::{
    fixture::{LIMITS, Metered, ask, chunk},
    random::{check_exports, dataset_of, plainly},
    random_query::{Draw, Graphs},
};

#[test]
fn counts_are_those_of_the_plain_graph_after_deletions() {
    for seed in 0..150 {
        let mut draw = Draw(fastrand::Rng::with_seed(seed), Graphs::Never);
        let mut nights = Vec::from_iter((0..4).map(|_| chunk(&(draw.triples() + &draw.triples()))));
        let deleted =
            Vec::from_iter(nights[..3].iter().flat_map(Chunk::iter).filter(|_| draw.0.u8(..4) == 0));
        let (mut deletions, mut left) = (ChunkBuilder::default(), ChunkBuilder::default());
        deleted.iter().for_each(|&triple| deletions.push(Action::Delete, None, triple));
        let kept = nights[..3].iter().flat_map(Chunk::iter).filter(|triple| !deleted.contains(triple));
        kept.chain(nights[3].iter()).for_each(|triple| left.push(Action::Add, None, triple));
        nights.insert(3, deletions.finish());
        let closure =
            Metered::build(&nights, draw.0.usize(1..6), if draw.0.bool() { 2 } else { 1000 }).reader();
        for (view, _, lines) in
            check_exports(&closure, &[left.finish()], &format!("seed {seed}")).into_iter().take(2)
        {
            let dataset = dataset_of(&lines);
            for query in (0..15).map(|_| draw.count()) {
                assert_eq!(
                    sorted(ask(&closure, view, LIMITS, &query).unwrap()),
                    sorted(plainly(&dataset, &query).unwrap()),
                    "seed {seed}, {view:?}: {query}"
                );
            }
        }
    }
}

/// There are more classes than a page sends, and some small ones are large only by their members' aliases.
#[test]
fn the_largest_counts_are_those_of_the_plain_graph() {
    for seed in 0..4 {
        let mut dice = fastrand::Rng::with_seed(seed);
        let mut night = |_| {
            let mut text = String::new();
            for _ in 0..3000 {
                let class = if seed == 0 { dice.u32(..2000) } else { 4000_f64.powf(dice.f64()) as u32 };
                text += &format!(":x{} a :C{class} . ", dice.u32(..4000));
            }
            for _ in 0..300 {
                let member = if dice.u8(..4) == 0 { dice.u32(..3) } else { dice.u32(..4000) };
                text += &format!(":x{member} owl:sameAs :alias{} . ", dice.u32(..));
            }
            chunk(&(text + &format!(":C{} owl:sameAs :C{} .", dice.u32(..9), dice.u32(..9))))
        };
        let nights = [0, 1].map(&mut night);
        let closure =
            Metered::build(&nights, 1 + seed as usize % 3, if seed == 2 { 8 } else { 1000 }).reader();
        let [(view, _, lines), ..] = check_exports(&closure, &nights, &format!("seed {seed}"));
        let dataset = dataset_of(&lines);
        for (key, order, limit) in [
            ("?o", "DESC(?n)", "LIMIT 1"),
            ("?o", "DESC(?n)", "LIMIT 20 OFFSET 9"),
            ("?o", "DESC(COUNT(*))", "LIMIT 90"),
            ("?s", "DESC(?n)", "LIMIT 5"),
            ("?o", "?n", "LIMIT 5"),
        ] {
            let query = format!(
                "SELECT {key} (COUNT(*) AS ?n) {{ ?s a ?o }} GROUP BY {key} ORDER BY {order} {key} {limit}"
            );
            assert_eq!(
                ask(&closure, view, LIMITS, &query).ok(),
                plainly(&dataset, &query),
                "seed {seed}: {query}"
            );
        }
    }
}

#[test]
fn a_search_finds_what_a_filter_does() {
    let words = ["blood", "Blood", "specimen", "Sjögren", "SJÖGREN", "\\\"en\\\"", "a\\nb", "1.5"];
    let properties = ["rdfs:label", "skos:altLabel", ":alias", ":other"];
    let prefixes = "PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> PREFIX skos: <http://www.w3.org/2004/02/skos/core#> ";
    for seed in 0..30 {
        let mut dice = fastrand::Rng::with_seed(seed);
        let mut night = |_| {
            let mut text =
                format!("{prefixes} :alias owl:sameAs rdfs:label . :x1 owl:sameAs :x{} . ", dice.u8(..9));
            if seed % 3 == 0 {
                text += ":alias owl:sameAs skos:altLabel . ";
            }
            for _ in 0..20 {
                let label = Vec::from_iter((0..dice.u8(1..3)).map(|_| dice.choice(words).unwrap())).join(" ");
                let (property, language) =
                    (dice.choice(properties).unwrap(), dice.choice(["", "@en"]).unwrap());
                text += &format!(":x{} {property} \"{label}\"{language} . ", dice.u8(..9));
            }
            chunk(&text)
        };
        let nights = [0, 1].map(&mut night);
        let closure = Metered::build(&nights, dice.usize(1..6), if dice.bool() { 2 } else { 1000 }).reader();
        for (view, _, lines) in check_exports(&closure, &nights, &format!("seed {seed}")) {
            // It is the least name of its clique.
            let alias = if view == View::Canonical { "|| STRENDS(STR(?p), '/alias')" } else { "" };
            for sought in ["BLOOD", "speci  blo", "sjögren", "en", "n", "\"en", "1.5 .", "none"] {
                let tests = String::from_iter(
                    sought.split_whitespace().map(|it| format!("FILTER CONTAINS(LCASE(?l), LCASE('{it}'))")),
                );
                let filtered = format!(
                    "SELECT ?x ?l ?p {{ ?x ?p ?l FILTER(STRENDS(STR(?p), '#label') || STRENDS(STR(?p), '#altLabel') {alias}) {tests} }}"
                );
                let search = format!("SELECT ?x ?l ?p {{ ?x <urn:tessera:search> ('{sought}' ?l ?p) }}");
                assert_eq!(
                    sorted(ask(&closure, view, LIMITS, &search).unwrap()),
                    sorted(plainly(&dataset_of(&lines), &filtered).unwrap()),
                    "seed {seed}, {view:?}: {search}"
                );
            }
        }
    }
}

#[test]
fn a_search_ranks_exact_and_whole_word_matches_first() {
    let ranked = [
        ("T cell", 0),
        ("t-cell", 0),
        ("CD4-positive T cell", 1),
        ("cell of the T lineage", 2),
        ("mature T cells", 3),
        ("fat cell", 4),
        ("ét cell", 4),
    ];
    // Shorter than most of the better matches.
    let others = (0..3000).map(|n| format!("cellt{n:04}"));
    let labels = ranked.iter().map(|(label, _)| label.to_string()).chain(others);
    let triples = labels.map(|label| format!(":x <http://www.w3.org/2000/01/rdf-schema#label> '{label}' . "));
    let closure = Metered::build(&[chunk(&String::from_iter(triples))], 2, 1000).reader();
    for (label, rank) in ranked {
        let query = format!(
            "SELECT ?x {{ ?x <urn:tessera:search> ('T cell' ?l ?p ?rank) FILTER(?l = '{label}' && ?rank = {rank}) }}"
        );
        assert_eq!(ask(&closure, View::Expanded, LIMITS, &query).unwrap().len(), 1, "{label}");
    }
}

#[test]
fn a_search_takes_every_label_unless_it_asks_for_the_closest() {
    let label = "<http://www.w3.org/2000/01/rdf-schema#label>";
    let labels = String::from_iter((0..30_000).rev().map(|n| format!(":x{n} {label} 'cell {n}' . ")));
    let shards = Metered::build(
        &[chunk(&format!("{labels} :ada a :Donor ; {label} 'sickle cell disease' ."))],
        2,
        1000,
    );
    let (closure, search) = (shards.reader(), "?x <urn:tessera:search>");
    let spread = crate::stages::Workers::new(&shards, tessera_query::Thresholds::LOWEST).reader();
    for reader in [&closure, &spread] {
        let answer = |query: String| sorted(ask(reader, View::Expanded, LIMITS, &query).unwrap());
        assert_eq!(answer(format!("SELECT ?x {{ ?x a :Donor . {search} 'cell' }}")), ["<http://e/ada>"]);
        assert_eq!(answer(format!("SELECT (COUNT(*) AS ?n) {{ {search} 'cell' }}")), ["30001"]);
        assert_eq!(
            answer(format!("SELECT ?x {{ ?x a :Donor FILTER NOT EXISTS {{ {search} 'cell' }} }}")),
            [""; 0]
        );
        let closest = answer(format!("SELECT ?x {{ {search} ('cell' ?l ?p ?rank 1000) }}"));
        assert_eq!(closest, sorted((0..1000).map(|n| format!("<http://e/x{n}>")).collect()));
    }
    for wrong in ["?words", "('a' 'b')", "('a' ?l ?l)", "' '", "('a' ?l ?p ?r 0)", "('a' ?l ?p ?r ?n)"] {
        let refusal =
            ask(&closure, View::Expanded, LIMITS, &format!("ASK {{ ?x <urn:tessera:search> {wrong} }}"));
        assert!(refusal.unwrap_err().to_string().starts_with("a search"), "{wrong}");
    }
    for wrong in
        ["<urn:tessera:serach>", "<urn:tesera:Search>", "(:p|<urn:tessera:search>)", "<urn:tessera:search>+"]
    {
        let refusal = ask(
            &closure,
            View::Expanded,
            LIMITS,
            &format!("PREFIX : <http://e/> ASK {{ ?x {wrong} 'cell' }}"),
        );
        assert!(refusal.unwrap_err().to_string().starts_with("a search"), "{wrong}");
    }
}

fn sorted(mut lines: Vec<String>) -> Vec<String> {
    lines.sort();
    lines
}

#[test]
fn a_mistake_gets_a_caret_and_a_hint() {
    let closure = Metered::build(&[chunk(":a :p :b .")], 1, 1000).reader();
    // The caret belongs under what follows the `§`.
    let cases = [
        ("§SELCT * { ?s ?p ?o }", "did you mean SELECT?"),
        ("SELECT * §WEHRE { ?s ?p ?o }", "did you mean WHERE?"),
        ("SELECT * { ?s ?p ?o§", "a `}` is missing"),
        ("SELECT * { ?s ?p ?o §?s :p 1 }", "is a `.` missing"),
        ("SELECT * { <<?s ?p ?o§>> ?a ?b }", "SPARQL 1.2"),
        ("SELECT * { ?s a ?c LATERAL { ?s ?p ?o §} }", "LATERAL is not in SPARQL 1.1"),
        ("SELECT * { ?s a §}", "a triple needs"),
        ("SELECT * { ?s a §Gene . ?s :p 'é' } LIMIT 10", "a name needs a prefix"),
        ("SELECT * { ?s :p 'é'^^xsd:string FILTER(?s && (true || 1) §} LIMIT 1", "is a `)` missing"),
        ("SELECT * { ?s ?p ?o } §}", "no bracket to close"),
        ("SELECT * { ?s ?p ?o §LIMIT 1", "is a `}` missing"),
        ("SELECT * { ?s ?p ?o } LIMIT 1 §ORDER BY ?s", "in that order"),
        ("SELECT §COUNT(*) { ?s ?p ?o }", "(COUNT(*) AS ?n)"),
        ("SELECT ?s§, ?o { ?s ?p ?o }", "cannot follow `?s`"),
        ("SELECT ?s (COUNT(*) AS ?n) { ?s ?p ?o }§", "must be in GROUP BY"),
        ("SELECT * { ?s §rdfs:label ?o }", "PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#>"),
    ];
    for (marked, hint) in cases {
        let (query, column) = (marked.replace('§', ""), marked.chars().position(|it| it == '§').unwrap());
        let error = ask(&closure, View::Expanded, LIMITS, &format!("\n{query}")).unwrap_err().to_string();
        let [message, line, caret] = Vec::from_iter(error.lines())[..] else { panic!("{error}") };
        assert!(
            message.starts_with(&format!("error at 2:{}: ", column + 1)) && message.contains(hint),
            "{error}"
        );
        assert_eq!([line, caret], [format!("  {query}"), format!("  {:column$}^", "")]);
    }
}
