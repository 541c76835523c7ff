//! Random patterns within `EXISTS`, against plain evaluation of the pattern with each row's values joined to all its leaves.

use oxrdf::{Term, Variable};
use spareval::{QueryEvaluator, QueryResults};
use spargebra::algebra::GraphPattern;
use spargebra::{Query, SparqlParser, term::GroundTerm};

use crate::{
    fixture::{LIMITS, Metered, PREFIXES, ask, chunk},
    random::{check_exports, dataset_of},
    random_query::{ANCHORS, Draw, Graphs},
    stages::{Workers, low_thresholds},
};

const ROWS: &str = "?x :p ?y OPTIONAL { ?y :q ?z }";

#[test]
fn exists_is_its_pattern_with_the_values_of_the_row() {
    let mut compared = 0;
    for seed in 0..120 {
        let mut draw = Draw(fastrand::Rng::with_seed(seed), Graphs::Never);
        // Blank nodes cannot be written in VALUES.
        let text = (draw.triples() + &draw.triples() + &draw.triples() + ANCHORS).replace("_:", ":");
        let nights = [chunk(&text)];
        let shards = Metered::build(&nights, draw.0.usize(1..4), 1000);
        let (closure, workers) = (shards.reader(), Workers::new(&shards, low_thresholds(seed)));
        let [(view, _, lines), ..] = check_exports(&closure, &nights, &text);
        let (dataset, evaluator) = (dataset_of(&lines), QueryEvaluator::new().without_optimizations());
        let solutions = |pattern| {
            let query = Query::Select { dataset: None, pattern, base_iri: None };
            let Ok(QueryResults::Solutions(found)) = evaluator.prepare(&query).execute(&dataset) else {
                panic!()
            };
            found.map(Result::unwrap)
        };
        let rows = Vec::from_iter(solutions(pattern_of(&format!("{{ {ROWS} }}")).unwrap()));
        for inside in Vec::from_iter((0..20).map(|_| draw.group(2))) {
            // What substitution means for these is not settled, and an empty path from a literal is `spareval`'s own matter.
            let is_settled =
                !["MINUS", "BIND", "EXISTS", ")*", ")?", "DISTINCT *"].iter().any(|it| inside.contains(it));
            let Some(pattern) = pattern_of(&inside) else { continue };
            let query = format!("SELECT ?x {{ {ROWS} FILTER EXISTS {inside} }}");
            if !is_settled {
                ask(&closure, view, LIMITS, &query).expect(&query);
                continue;
            }
            let passing = rows.iter().filter(|row| {
                let mut pattern = pattern.clone();
                inject(&mut pattern, &Vec::from_iter(row.iter()));
                solutions(pattern).next().is_some()
            });
            let mut expected = Vec::from_iter(passing.map(|row| row["x"].to_string()));
            expected.sort();
            let misled = shards.misled_reader(draw.0.u64(..));
            for reader in [&closure, &misled, &workers.serving(&misled)] {
                let mut found = ask(reader, view, LIMITS, &query).expect(&query);
                found.sort();
                assert_eq!(found, expected, "seed {seed}: {query}\nover {text}");
            }
            compared += 1;
        }
    }
    assert!(compared > 500, "{compared}");
}

fn pattern_of(group: &str) -> Option<GraphPattern> {
    let query = SparqlParser::new().parse_query(&format!("{PREFIXES} SELECT * {{ {group} }}")).ok()?;
    let Query::Select { pattern: GraphPattern::Project { inner, .. }, .. } = query else { unreachable!() };
    Some(*inner)
}

fn inject(pattern: &mut GraphPattern, row: &[(&Variable, &Term)]) {
    use GraphPattern::*;
    match pattern {
        Project { inner, variables } => {
            inject(inner, &Vec::from_iter(row.iter().copied().filter(|it| variables.contains(it.0))))
        }
        Join { left, right } | Union { left, right } | LeftJoin { left, right, .. } => {
            [left, right].into_iter().for_each(|side| inject(side, row))
        }
        Filter { inner, .. }
        | Extend { inner, .. }
        | OrderBy { inner, .. }
        | Distinct { inner }
        | Slice { inner, .. }
        | Group { inner, .. } => inject(inner, row),
        leaf => {
            let variables = row.iter().map(|it| it.0.clone()).collect();
            let bindings = vec![row.iter().map(|it| GroundTerm::try_from(it.1.clone()).ok()).collect()];
            *leaf = Join { left: std::mem::take(leaf).into(), right: Values { variables, bindings }.into() };
        }
    }
}
