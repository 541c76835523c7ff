//! Expressions and aggregates, against Oxigraph's evaluator and against the standards' own examples.

mod aggregates;
mod calendar;
mod exact;
mod examples;
mod oracle;

use spargebra::{Query, SparqlParser, algebra::GraphPattern};
use tessera_expression::{CompileOptions, Expression, Formula, Value};

fn parse(text: &str) -> Expression {
    let query = format!("PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> SELECT * {{ FILTER({text}) }}");
    let Query::Select { pattern: GraphPattern::Project { inner, .. }, .. } =
        SparqlParser::new().parse_query(&query).expect(text)
    else {
        unreachable!()
    };
    let GraphPattern::Filter { expr, .. } = *inner else { unreachable!() };
    expr
}

/// It has been through serialization, as if it had come from another node.
fn formula(text: &str) -> Formula {
    let formula = Formula::compile(&parse(text), &CompileOptions::default()).expect(text);
    postcard::from_bytes(&postcard::to_stdvec(&formula).unwrap()).unwrap()
}

/// The value of an expression without variables.
fn constant(text: &str) -> Option<Value<'static>> {
    formula(text).evaluate(&[]).unwrap().map(Value::into_owned)
}
