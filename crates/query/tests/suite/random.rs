//! Random queries and exports over random graphs with cliques, against plain evaluation over the graphs that the
//! reference reasoner writes out.

use oxrdf::Dataset;
use sparesults::{QueryResultsFormat, QueryResultsSerializer};
use spareval::{QueryEvaluator, QueryResults};
use spargebra::SparqlParser;
use tessera_query::{Closure, Form, View};
use tessera_rdf::Chunk;

use crate::{
    fixture::{LIMITS, Metered, PREFIXES, ask, chunk, equality},
    random_query::{ANCHORS, Draw, GRAPHS, Graphs},
    stages::{Workers, low_thresholds},
};

#[test]
fn answers_are_those_of_the_plain_graph() {
    (0..150).chain([1017]).for_each(check);
}

#[test]
#[ignore = "takes a minute"]
fn many_more_answers_are_those_of_the_plain_graph() {
    in_threads(150..2000, check);
}

#[test]
fn answers_about_language_tags_are_those_of_the_plain_graph() {
    for seed in 0..60 {
        let mut draw = Draw(fastrand::Rng::with_seed(seed), Graphs::Never);
        let text = draw.triples() + ANCHORS + &draw.labels();
        let nights = [chunk(&text)];
        let closure = Metered::build(&nights, draw.0.usize(1..4), 1000).reader();
        let [(view, queries, lines), ..] = check_exports(&closure, &nights, &text);
        let dataset = dataset_of(&lines);
        for _ in 0..queries {
            let query = draw.query_of_tags();
            let Some(mut expected) = plainly(&dataset, &query) else { continue };
            let mut found =
                ask(&closure, view, LIMITS, &query).unwrap_or_else(|error| panic!("{query}: {error}"));
            expected.sort();
            found.sort();
            assert_eq!(found, expected, "seed {seed}: {query}\nover {text}");
        }
    }
}

#[test]
fn capitals_in_the_data_change_no_join_with_a_language_tag() {
    let (mut asked, mut refused) = (0, 0);
    for seed in 0..60 {
        let mut draw = Draw(fastrand::Rng::with_seed(seed), Graphs::Never);
        let text = draw.triples() + ANCHORS + &draw.labels();
        let [lower, upper] = [text.clone(), text.replace("'en-gb'", "'en-gB'")]
            .map(|it| Metered::build(&[chunk(&it)], 2, 1000).reader());
        // A column that mixes tags and data has both spellings, which are two terms.
        let queries = (0..60).map(|_| draw.query_of_tags()).filter(|it| it.starts_with("SELECT ?w ?x"));
        let with_exists = |it: String| {
            let [some, none] = ["FILTER EXISTS", "FILTER NOT EXISTS"].map(|to| it.replacen("MINUS", to, 1));
            std::collections::BTreeSet::from([it, some, none])
        };
        for query in queries.flat_map(with_exists) {
            let rows = |closure| {
                let rows = ask(closure, View::Expanded, LIMITS, &query)?;
                let mut rows = Vec::from_iter(rows.iter().map(|it| it.replace("en-gB", "en-gb")));
                rows.sort();
                Ok::<_, tessera_query::Error>(rows)
            };
            asked += 1;
            match rows(&upper) {
                Err(error) if error.to_string().contains("write LCASE") => refused += 1,
                found => {
                    assert_eq!(found.unwrap(), rows(&lower).unwrap(), "seed {seed}: {query}\nover {text}")
                }
            }
        }
    }
    assert!(refused * 4 < asked, "{refused} of {asked} were refused");
}

pub fn in_threads(seeds: std::ops::Range<u64>, check: fn(u64)) {
    std::thread::scope(|scope| {
        for share in (0..8).map(|first| seeds.clone().skip(first).step_by(8)) {
            scope.spawn(move || share.for_each(check));
        }
    });
}

pub fn dataset_of(lines: &str) -> Dataset {
    oxttl::NQuadsParser::new().for_slice(lines).map(Result::unwrap).collect()
}

fn check(seed: u64) {
    let mut draw = Draw(fastrand::Rng::with_seed(seed), Graphs::Never);
    let texts = [draw.triples() + ANCHORS, draw.triples(), draw.triples()];
    let nights = texts.each_ref().map(|text| chunk(text));
    let shards = Metered::build(&nights, draw.0.usize(1..6), if draw.0.bool() { 2 } else { 1000 });
    let (closure, workers) = (shards.reader(), Workers::new(&shards, low_thresholds(seed)));
    let graphs = check_exports(&closure, &nights, &format!("seed {seed}: {texts:?}"));
    for (view, queries, lines) in graphs {
        let dataset = dataset_of(&lines);
        for _ in 0..queries {
            let query = draw.query();
            let Some(mut expected) = plainly(&dataset, &query) else { continue };
            expected.sort();
            // Owners send matches unasked only to a reader that knows the predicate but not yet the key.
            let newcomer = shards.reader();
            ask(&newcomer, view, LIMITS, "ASK { ?x :p|:q|:r|owl:sameAs :nothing }").unwrap();
            let misled = [(); 2].map(|()| shards.misled_reader(draw.0.u64(..)));
            let spread = [&closure, &misled[0]].map(|reader| workers.serving(reader));
            for reader in [&newcomer, &closure].into_iter().chain(&misled).chain(&spread) {
                let mut found =
                    ask(reader, view, LIMITS, &query).unwrap_or_else(|error| panic!("{query}: {error}"));
                found.sort();
                assert_eq!(found, expected, "seed {seed}, {view:?}: {query}\nover {texts:?}");
            }
        }
    }
}

#[test]
fn answers_over_named_graphs_are_those_of_the_plain_dataset() {
    (0..80).for_each(check_with_graphs);
}

#[test]
#[ignore = "takes a minute"]
fn many_more_answers_over_named_graphs_are_those_of_the_plain_dataset() {
    in_threads(80..1000, check_with_graphs);
}

fn check_with_graphs(seed: u64) {
    let mut draw = Draw(fastrand::Rng::with_seed(seed), Graphs::Plainly);
    let texts = [GRAPHS[0], GRAPHS[1], GRAPHS[2], ""]
        .map(|graph| format!("{graph} {{ {}{ANCHORS} }}", draw.triples()));
    let nights = texts.each_ref().map(|text| chunk(text));
    let shards = Metered::build(&nights, draw.0.usize(1..6), if draw.0.bool() { 2 } else { 1000 });
    let (closure, workers) = (shards.reader(), Workers::new(&shards, low_thresholds(seed)));
    let lines =
        |night: &Chunk| Vec::from_iter(night.iter().map(|it| String::from_utf8(it.join(&b' ')).unwrap()));
    let named = nights.iter().zip(GRAPHS).flat_map(|(night, graph)| {
        lines(night).into_iter().map(move |line| format!("{line} <http://e/{}> .\n", &graph[1..]))
    });
    let named: String = named.collect();
    let merged =
        [&nights[0], &nights[1], &nights[3]].into_iter().flat_map(lines).map(|line| line + " .\n").collect();
    let from = "FROM :a FROM :b FROM <urn:tessera:unnamed> FROM NAMED :a FROM NAMED :b FROM NAMED :g {";
    let views = check_exports(&closure, &nights, &format!("seed {seed}"))
        .map(|(view, queries, lines)| (view, queries, lines, "{"));
    for (view, queries, default, opening) in views.into_iter().chain([(View::Expanded, 15, merged, from)]) {
        let dataset = dataset_of(&(default + &named));
        for _ in 0..queries {
            let (defined, query) = (Draw(draw.0.clone(), Graphs::OneByOne).query(), draw.query());
            let Some(mut expected) =
                plainly(&dataset, &defined).filter(|_| opening == "{" || !query.starts_with('C'))
            else {
                continue;
            };
            let query = query.replacen('{', opening, 1);
            expected.sort();
            let misled = shards.misled_reader(draw.0.u64(..));
            for reader in [&closure, &misled, &workers.serving(&misled)] {
                let mut found =
                    ask(reader, view, LIMITS, &query).unwrap_or_else(|error| panic!("{query}: {error}"));
                found.sort();
                assert_eq!(found, expected, "seed {seed}, {view:?}: {query}\nover {texts:?}");
            }
        }
    }
}

/// Returns each view, how many queries to ask of it, and its graph.
pub fn check_exports(closure: &Closure, nights: &[Chunk], case: &str) -> [(View, usize, String); 3] {
    let reference = tessera_reference::ReferenceClosure::of(&equality(), nights);
    assert_eq!(closure.fingerprint(&closure.all_partitions(), 2).unwrap(), reference.fingerprint(), "{case}");
    let forms = [
        (Form::Expanded, tessera_reference::Form::Expanded),
        (Form::Canonical, tessera_reference::Form::Canonical),
    ];
    let [expanded, canonical] = forms.map(|(form, reference_form)| {
        let mut out = Vec::new();
        let count = closure.export(form, 2, &mut out).unwrap();
        let text = String::from_utf8(out).unwrap();
        // Which member stands for a clique of blank nodes is free.
        let comparable = |lines: Vec<&str>| {
            let free = |line: &str| {
                if form == Form::Canonical { line.replace("_n ", "_m ") } else { line.to_owned() }
            };
            let mut lines: Vec<String> = lines.into_iter().map(free).collect();
            lines.sort();
            lines
        };
        let expected = reference.sorted_lines(reference_form);
        assert_eq!(
            comparable(text.lines().collect()),
            comparable(expected.iter().map(|line| line.trim_end()).collect()),
            "{case}"
        );
        assert_eq!([count, closure.count(form).unwrap()], [expected.len() as u64; 2], "{case}");
        text
    });
    let line = |triple: [&[u8]; 3]| String::from_utf8(triple.join(&b' ')).unwrap() + " .\n";
    let asserted = nights.iter().flat_map(Chunk::iter).map(line).collect();
    [(View::Expanded, 30, expanded), (View::Canonical, 8, canonical), (View::Asserted, 8, asserted)]
}

/// The answer by `spareval` alone, unless the query is invalid or the answer huge.
pub fn plainly(dataset: &Dataset, query: &str) -> Option<Vec<String>> {
    let query = SparqlParser::new().parse_query(&format!("{PREFIXES}{query}")).ok()?;
    let lines: Vec<String> = match QueryEvaluator::new()
        .without_optimizations()
        .prepare(&query)
        .execute(dataset)
        .unwrap()
    {
        QueryResults::Boolean(holds) => vec![holds.to_string()],
        QueryResults::Graph(triples) => {
            let lines = triples.map(|triple| format!("{} .", triple.unwrap()));
            lines.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
        }
        QueryResults::Solutions(solutions) => {
            let serializer = QueryResultsSerializer::from_format(QueryResultsFormat::Tsv);
            let mut writer =
                serializer.serialize_solutions_to_writer(Vec::new(), solutions.variables().to_vec()).unwrap();
            solutions.take(20_001).for_each(|solution| writer.serialize(&solution.unwrap()).unwrap());
            String::from_utf8(writer.finish().unwrap()).unwrap().lines().skip(1).map(str::to_owned).collect()
        }
    };
    (lines.len() <= 20_000).then_some(lines)
}
