//! Random patterns within `EXISTS`, against plain evaluation of the pattern with each row's values joined to all its leaves.

use oxrdf::{Literal, Term, Variable};
use spareval::{QueryEvaluator, QueryResults};
use spargebra::algebra::{Expression, GraphPattern};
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
    // What substitution means for these is not settled, and an empty path from a literal is `spareval`'s own matter.
    compare(|draw| draw.group(2), &["MINUS", "BIND", "EXISTS", ")*", ")?", "DISTINCT *"], inject, 500);
}

type Substitute = fn(&mut GraphPattern, &[(&Variable, &Term)]);

/// Compares over `compared_min` patterns that have nothing `unsettled`.
fn compare(
    draw_inside: fn(&mut Draw) -> String,
    unsettled: &[&str],
    substitute: Substitute,
    compared_min: u32,
) {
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
        for inside in Vec::from_iter((0..20).map(|_| draw_inside(&mut draw))) {
            let is_settled = !unsettled.iter().any(|it| inside.contains(it));
            let Some(pattern) = pattern_of(&inside) else { continue };
            let query = format!("SELECT ?x {{ {ROWS} FILTER EXISTS {inside} }}");
            if !is_settled {
                ask(&closure, view, LIMITS, &query).expect(&query);
                continue;
            }
            let passing = rows.iter().filter(|row| {
                let mut pattern = pattern.clone();
                substitute(&mut pattern, &Vec::from_iter(row.iter()));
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
    assert!(compared > compared_min, "{compared}");
}

/// Here the row's values only restrict the matches, so a side has no variable that it does not bind.
#[test]
fn a_minus_in_an_exists_is_that_of_its_restricted_sides() {
    fn side(draw: &mut Draw) -> String {
        let [one, other] = [(); 2].map(|()| {
            loop {
                let depth = draw.0.u8(..2);
                let group = draw.group(depth);
                if !["BIND", "SELECT", "FILTER", ")*", ")?"].iter().any(|it| group.contains(it))
                    && group.len() < 60
                {
                    break group;
                }
            }
        });
        let joint = ["UNION", "OPTIONAL", "MINUS", ""][draw.0.usize(..4)];
        format!("{{ {one} {joint} {other} }}")
    }
    let inside = |draw: &mut Draw| format!("{{ {} MINUS {} }}", side(draw), side(draw));
    compare(inside, &[], restrict, 2000);
}

fn restrict(pattern: &mut GraphPattern, row: &[(&Variable, &Term)]) {
    use GraphPattern::*;
    if let Join { left, right }
    | Union { left, right }
    | LeftJoin { left, right, .. }
    | Minus { left, right } = pattern
    {
        return [left, right].into_iter().for_each(|side| restrict(side, row));
    }
    for &(variable, value) in row {
        let value = match value.clone() {
            Term::NamedNode(iri) => Expression::from(iri),
            other => Literal::try_from(other).unwrap().into(),
        };
        let is_same = Expression::SameTerm(Box::new(variable.clone().into()), value.into());
        let expr = Expression::Coalesce(vec![is_same, Literal::from(true).into()]);
        *pattern = Filter { expr, inner: std::mem::take(pattern).into() };
    }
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
