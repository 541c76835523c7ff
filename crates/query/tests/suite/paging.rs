//! On one version a query's rows have one order, whatever its LIMIT and OFFSET, and whichever reader is asked.

use std::{fmt::Write, sync::Arc, sync::atomic::Ordering::Relaxed};

use tessera_query::{Closure, Thresholds, View, sparql::Limits};

use crate::{
    fixture::{LIMITS, Metered, ask, chunk},
    random_query::{ANCHORS, Draw, GRAPHS, Graphs},
    stages::{Workers, low_thresholds},
};

/// Readers of one version that differ in what they were asked before, in their memory, and in the segments that they read.
struct Readers {
    copies: [Arc<Metered>; 2],
    thresholds: Option<Thresholds>,
    /// The seed of their estimates, if those are random.
    misleading: Option<u64>,
    warm: Closure,
    dice: fastrand::Rng,
}

impl Readers {
    fn new(shards: Arc<Metered>, thresholds: Option<Thresholds>) -> Self {
        let warm = shards.reader();
        Self {
            copies: [shards.merged(), shards],
            thresholds,
            misleading: None,
            warm,
            dice: fastrand::Rng::with_seed(1),
        }
    }

    fn ask(&mut self, view: View, query: &str) -> Vec<String> {
        let copy = &self.copies[self.dice.usize(..2)];
        let reader = if self.dice.bool() { self.warm.through(copy.clone()) } else { copy.reader() };
        let reader = match (self.thresholds.map(|it| Workers::new(copy, it)), self.misleading) {
            (Some(workers), Some(seed)) => workers.misled(seed).serving(&reader),
            (Some(workers), None) => workers.serving(&reader),
            (None, Some(seed)) => reader.through(copy.misleading(seed)),
            (None, None) => reader,
        };
        let limits = Limits { memory_bytes: 32 << self.dice.usize(20..24), ..LIMITS };
        ask(&reader, view, limits, query).unwrap_or_else(|error| panic!("{query}: {error}"))
    }

    /// The rows of some pages that together have all `rows`. `query` has a `#` where the LIMIT belongs.
    fn pages(&mut self, view: View, query: &str, rows: usize) -> Vec<String> {
        let mut starts = [0, 1, 3, 10, rows / 9, self.dice.usize(..=rows), rows + 1];
        starts.sort_unstable();
        let window = |ends: &[usize]| format!("LIMIT {} OFFSET {}", ends[1] - ends[0], ends[0]);
        starts.windows(2).flat_map(|ends| self.ask(view, &query.replace('#', &window(ends)))).collect()
    }

    fn check(&mut self, view: View, query: &str, case: &str) -> Vec<String> {
        let whole = self.ask(view, query);
        if whole.len() < 200_000 {
            let paged = self.pages(view, &format!("{query} #"), whole.len());
            let first = whole.iter().zip(&paged).position(|(one, other)| one != other);
            assert!(
                whole == paged,
                "{case}: {query} has {} rows, and its pages differ from {first:?}",
                whole.len()
            );
        }
        whole
    }
}

fn sorted(mut lines: Vec<String>) -> Vec<String> {
    lines.sort_unstable();
    lines
}

#[test]
fn pages_of_random_queries_fit_together() {
    (0..120).for_each(check_random);
}

#[test]
#[ignore = "takes a minute"]
fn pages_of_many_more_random_queries_fit_together() {
    crate::random::in_threads(120..600, check_random);
}

fn check_random(seed: u64) {
    let graphs = if seed.is_multiple_of(3) { Graphs::Plainly } else { Graphs::Never };
    let mut draw = Draw(fastrand::Rng::with_seed(seed), graphs);
    let nights = GRAPHS.map(|graph| chunk(&format!("{graph} {{ {}{ANCHORS} }}", draw.triples())));
    let shards = Metered::build(&nights, draw.0.usize(1..6), if draw.0.bool() { 2 } else { 1000 });
    let thresholds = (!seed.is_multiple_of(5)).then(|| low_thresholds(seed));
    let plain = shards.reader();
    let mut readers =
        Readers { misleading: draw.0.bool().then_some(seed), ..Readers::new(shards, thresholds) };
    for _ in 0..25 {
        let view =
            *draw.0.choice(&[View::Expanded, View::Expanded, View::Canonical, View::Asserted]).unwrap();
        let order = draw.0.choice(["", "", " ORDER BY ?x", " ORDER BY DESC(BOUND(?y))"]).unwrap();
        let query = draw.query() + order;
        if query.starts_with("SELECT") && ask(&plain, view, LIMITS, &format!("{query} LIMIT 1")).is_ok() {
            let found = readers.check(view, &query, &format!("seed {seed}, {view:?}"));
            assert!(
                sorted(found) == sorted(ask(&plain, view, LIMITS, &query).unwrap()),
                "seed {seed}: {query}"
            );
        }
    }
}

/// The second night gives aliases to some things, which retires their triples.
fn things() -> Arc<Metered> {
    let (mut first, mut second) = (String::new(), String::new());
    for n in 0..12_000_usize {
        let (group, parent, rank) = (n.isqrt() % (1 + n % 200), n / 10, n % 20);
        write!(
            first,
            ":g {{ :n{n} a :Node ; :name 'node {n}' ; :in :g{group} ; :under :n{parent} ; :rank {rank} }} "
        )
        .unwrap();
    }
    (0..200).for_each(|group| write!(first, ":g{group} :name 'group {group}' . ").unwrap());
    (0..12_000).step_by(7).for_each(|n| write!(second, ":n{n} owl:sameAs :n{} . ", n + 1).unwrap());
    Metered::build(&[chunk(&first), chunk(&second)], 6, 256)
}

#[test]
fn pages_of_large_answers_fit_together() {
    let queries = [
        "SELECT ?n { ?n :name ?name }",
        "SELECT ?g { ?n :in ?g }",
        "SELECT ?n ?label { ?n :in ?g . ?g :name ?label }",
        "SELECT ?n { ?n :name ?name FILTER CONTAINS(?name, '77') }",
        "SELECT ?n ?c { ?n :in :g7 OPTIONAL { ?c :under ?n ; :rank [] } }",
        "SELECT ?n ?up { ?n :rank 3 ; :under+ ?up }",
        "SELECT ?n { GRAPH ?g { ?n :rank ?rank ; :name ?name } }",
        "SELECT ?n { ?n :rank ?rank FILTER(?rank > 17) }",
        "SELECT ?n { ?n :rank ?rank } ORDER BY ?rank",
        "SELECT ?g { ?n :rank ?rank ; :in ?g } ORDER BY DESC(?rank)",
        "SELECT DISTINCT ?g ?rank { ?n :rank ?rank ; :in ?g }",
        "SELECT DISTINCT ?g { ?n :rank ?rank ; :in ?g } ORDER BY ?rank",
        "SELECT ?up (COUNT(*) AS ?k) { ?n :under ?up } GROUP BY ?up",
        "SELECT ?up (COUNT(*) AS ?k) { ?n :under ?up } GROUP BY ?up ORDER BY DESC(?k)",
        "SELECT ?name ?k { ?up :name ?name { SELECT ?up (MAX(?r) AS ?k) { ?n :under ?up ; :rank ?r } GROUP BY ?up } }",
        "SELECT ?n ?v { { SELECT ?n { ?n :rank ?rank } LIMIT 900 } ?n :name ?v }",
        "CONSTRUCT { ?n :is ?name } { GRAPH :g { ?n :name ?name ; :rank ?rank } }",
    ];
    let shards = things();
    let low = |trial_work| Thresholds {
        trial_work,
        state_bytes: 64 << 10,
        reply_bytes: 64,
        share_bytes: 4096,
        ..Thresholds::LOWEST
    };
    let mut plain = Readers::new(shards.clone(), None);
    let mut spread = [low(2000), Thresholds::USUAL].map(|it| Readers::new(shards.clone(), Some(it)));
    for query in queries {
        let expected = sorted(plain.check(View::Expanded, query, "on one thread"));
        assert!(expected.len() > 100, "{query}");
        for readers in &mut spread {
            assert!(sorted(readers.check(View::Expanded, query, "spread")) == expected, "{query}");
        }
    }
    // A GROUP_CONCAT has its parts in an order of each plan's own.
    let joined = "SELECT ?up (GROUP_CONCAT(?r) AS ?all) { ?n :under ?up ; :rank ?r } GROUP BY ?up";
    spread.iter_mut().for_each(|readers| drop(readers.check(View::Expanded, joined, "spread")));
    // The rest of these is in an order of its own for each page.
    let nested = [
        "SELECT ?n ?name { { SELECT ?n { ?n :rank ?rank } # } ?n :name ?name }",
        "SELECT * { { SELECT ?up (COUNT(*) AS ?k) { ?n :under ?up ; :rank ?r } GROUP BY ?up # } }",
        "DESCRIBE ?n { ?n :rank 3 } #",
    ];
    for query in nested {
        let expected = sorted(plain.ask(View::Expanded, &query.replace('#', "")));
        for readers in &mut spread {
            assert!(sorted(readers.pages(View::Expanded, query, expected.len())) == expected, "{query}");
        }
    }
}

#[test]
fn the_first_page_reads_little() {
    let shards = things();
    for pattern in
        ["?s ?p ?o", "?n :in ?g . ?g :name ?name", "?n :under ?up . ?up :name ?name . ?n :name ?own"]
    {
        let reader = Workers::new(&shards, Thresholds::USUAL).reader();
        assert_eq!(
            ask(&reader, View::Expanded, LIMITS, &format!("SELECT * {{ {pattern} }} LIMIT 10"))
                .unwrap()
                .len(),
            10
        );
        let work = shards.work.load(Relaxed);
        assert!(work < 4000, "{pattern}: {work}");
    }
}

#[test]
fn a_plan_does_not_depend_on_earlier_queries() {
    let species = |n| if n % 4 < 2 { n % 4 } else { n };
    let text =
        String::from_iter((0..8000).map(|n| format!(":p{n} :in :s{} ; :binds :p{} . ", species(n), n + 1)));
    let shards = Metered::build(&[chunk(&text)], 4, 100_000);
    let reader = shards.reader();
    ask(&reader, View::Expanded, LIMITS, "SELECT * { ?p :in :s22 ; :binds ?o }").unwrap();
    let query = "SELECT ?a ?b { ?a :in :s0 . ?b :in :s1 . ?a :binds ?b }";
    let found = ask(&reader, View::Expanded, LIMITS, query).unwrap();
    assert!(shards.work.load(Relaxed) < 100_000);
    assert_eq!(found, ask(&shards.reader(), View::Expanded, LIMITS, query).unwrap());
}

/// Owners leave a clause to the reader if it has many matches, or a term that the version lacks.
#[test]
fn an_offset_counts_solutions_and_not_the_matches_of_one_pattern() {
    let mut text = String::new();
    for n in 0..3000 {
        write!(text, ":s{n} :code {n} . ").unwrap();
        (0..if n % 100 == 0 { 300 } else { n % 3 })
            .for_each(|k| write!(text, ":s{n} :has :m{n}-{k} . ").unwrap());
    }
    let clauses = [
        "OPTIONAL { ?s :has ?m }",
        "FILTER NOT EXISTS { ?s :has ?m }",
        "FILTER EXISTS { ?s :has ?m }",
        "MINUS { ?s :has ?m }",
        "{ ?s :has ?m } UNION { ?s :code ?m }",
    ];
    for hub_entries_min in [200, 100_000] {
        let mut readers = Readers::new(Metered::build(&[chunk(&text)], 2, hub_entries_min), None);
        for absent in ["", "OPTIONAL { ?s :absent ?a }", "FILTER NOT EXISTS { ?s :absent ?a }"] {
            for clause in clauses {
                let inner = format!("SELECT * {{ ?s :code ?code {absent} {clause} }}");
                let whole = sorted(readers.check(View::Expanded, &inner, "at the top"));
                let paged =
                    readers.pages(View::Expanded, &format!("SELECT * {{ {{ {inner} # }} }}"), whole.len());
                assert!(sorted(paged) == whole, "{inner}");
            }
        }
    }
}

#[test]
fn the_limit_of_a_subquery_takes_the_same_rows_under_any_outer_limit() {
    let low = Thresholds { trial_work: 2000, ..Thresholds::USUAL };
    let mut readers = Readers::new(things(), Some(low));
    for inner in ["?n :name ?name FILTER CONTAINS(?name, '77')", "?n :in ?g . ?g :name ?name"] {
        let query = format!("SELECT * {{ {{ SELECT ?n {{ {inner} }} LIMIT 250 }} }}");
        assert_eq!(readers.check(View::Expanded, &query, "spread").len(), 250);
    }
}

/// Some of these sizes have groups that leave a trial less memory than a batch of their texts takes.
#[test]
fn pages_of_groups_with_long_texts_fit_together() {
    let long = "a word or two ".repeat(700);
    let line = |n| format!(":p{n} :number {n} ; :abstract '{n} {long}' ; :summary '{long} {n}' . ");
    let shards = Metered::build(&[chunk(&String::from_iter((0..1800).map(line)))], 4, 100_000);
    let reader = Workers::with_memory(&shards, Thresholds::USUAL, LIMITS.memory_bytes).reader();
    for size in (300..1800).step_by(50) {
        let page = |limit: usize| {
            let query = format!(
                "SELECT ?p ?text (STRLEN(MAX(?s)) AS ?length) {{ ?p :number ?n ; :abstract ?text ; :summary ?s \
                 FILTER(?n < {size}) }} GROUP BY ?p ?text LIMIT {limit}"
            );
            ask(&reader, View::Expanded, LIMITS, &query).unwrap()
        };
        assert!(page(10) == page(300)[..10], "{size} groups");
    }
}
