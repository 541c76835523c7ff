//! Writes the rows of a program as they come, in one of the standard formats.

use std::io::Write;

use hashbrown::HashSet;
use oxrdf::{BlankNode, Triple, Variable};
use oxrdfio::{RdfFormat, RdfSerializer};
use sparesults::{QueryResultsFormat, QueryResultsSerializer};
use spargebra::Query;

use super::{
    evaluate::Evaluator,
    plan::{Output, Place, Plan, Program},
    row::{Term, Value, Var},
};
use crate::error::Result;

/// How much of a constructed graph is remembered in order to leave out repeats, which are harmless.
const REMEMBERED_BYTES_MAX: usize = 4 << 20;

/// What sort of answer a query has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// That of SELECT and ASK.
    Solutions,
    /// That of CONSTRUCT and DESCRIBE.
    Graph,
}

impl Shape {
    pub(super) fn of(query: &Query) -> Self {
        match query {
            Query::Select { .. } | Query::Ask { .. } => Self::Solutions,
            Query::Construct { .. } | Query::Describe { .. } => Self::Graph,
        }
    }

    /// The formats that suit it, the default first, each with one of its media types.
    pub fn formats(self) -> &'static [(&'static str, Format)] {
        use QueryResultsFormat::{Csv, Json, Tsv, Xml};
        match self {
            Self::Solutions => &[
                ("application/sparql-results+json", Format::Solutions(Json)),
                ("application/sparql-results+xml", Format::Solutions(Xml)),
                ("text/tab-separated-values", Format::Solutions(Tsv)),
                ("text/csv", Format::Solutions(Csv)),
                ("application/json", Format::Solutions(Json)),
                ("application/xml", Format::Solutions(Xml)),
            ],
            Self::Graph => &[
                ("text/turtle", Format::Graph(RdfFormat::Turtle)),
                ("application/n-triples", Format::Graph(RdfFormat::NTriples)),
                ("application/rdf+xml", Format::Graph(RdfFormat::RdfXml)),
            ],
        }
    }
}

/// A way to write an answer, from [`Shape::formats`].
#[derive(Clone, Copy, Debug)]
pub enum Format {
    /// For [`Shape::Solutions`].
    Solutions(QueryResultsFormat),
    /// For [`Shape::Graph`].
    Graph(RdfFormat),
}

pub(super) fn write(
    evaluator: &Evaluator,
    program: &Program,
    format: Format,
    out: &mut dyn Write,
) -> Result<()> {
    match (&program.output, format) {
        (Output::Ask, Format::Solutions(format)) => {
            let found = evaluator.extensible(&program.plan, &[evaluator.unit()])?[0];
            QueryResultsSerializer::from_format(format).serialize_boolean_to_writer(out, found)?;
            Ok(())
        }
        (Output::Select(columns), Format::Solutions(format)) => {
            select(evaluator, &program.plan, columns, QueryResultsSerializer::from_format(format), out)
        }
        (Output::Construct { template, fresh }, Format::Graph(format)) => {
            let mut writer = RdfSerializer::from_format(format).for_writer(out);
            construct(evaluator, &program.plan, template, fresh, |triple| {
                Ok(writer.serialize_triple(&triple)?)
            })?;
            writer.finish()?;
            Ok(())
        }
        _ => panic!("{format:?} does not suit the query"),
    }
}

fn select(
    evaluator: &Evaluator,
    plan: &Plan,
    columns: &[(Variable, Var)],
    serializer: QueryResultsSerializer,
    out: &mut dyn Write,
) -> Result<()> {
    let names = columns.iter().map(|(name, _)| name.clone()).collect();
    let mut writer = serializer.serialize_solutions_to_writer(out, names)?;
    evaluator.for_each(plan, |row| {
        let cell = |&(ref name, variable): &(Variable, Var)| {
            Some((name.clone(), row.values[variable].term()?.parsed()))
        };
        let cells: Vec<_> = columns.iter().filter_map(cell).collect();
        (0..row.count).try_for_each(|_| {
            writer.serialize(cells.iter().map(|(name, term)| (name, term)))?;
            evaluator.budget.tick()
        })
    })?;
    writer.finish()?;
    Ok(())
}

fn construct(
    evaluator: &Evaluator,
    plan: &Plan,
    template: &[[Place; 3]],
    fresh: &[Var],
    mut take: impl FnMut(Triple) -> Result<()>,
) -> Result<()> {
    let (mut written, mut written_bytes) = (HashSet::new(), 0);
    evaluator.for_each(plan, |mut row| {
        for _ in 0..if fresh.is_empty() { 1 } else { row.count } {
            for &variable in fresh {
                row.values[variable] = Value::Term(Term::new(&BlankNode::default()));
            }
            for places in template {
                evaluator.budget.tick()?;
                let terms = places.each_ref().map(|place| match place {
                    Place::Constant(term) => Some(term.clone()),
                    Place::Variable(variable) => row.values[*variable].term().cloned(),
                });
                let [Some(subject), Some(predicate), Some(object)] = terms else { continue };
                let triple = Triple::from_terms(subject.parsed(), predicate.parsed(), object.parsed());
                written_bytes += subject.text.len() + predicate.text.len() + object.text.len();
                if let (Ok(triple), true) = (triple, written.insert([subject, predicate, object])) {
                    take(triple)?;
                }
                if written_bytes > REMEMBERED_BYTES_MAX {
                    (written, written_bytes) = (HashSet::new(), 0);
                }
            }
        }
        Ok(())
    })
}
