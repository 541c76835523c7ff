//! Writes the rows of a program as they come, in one of the standard formats.

use std::io::Write;

use hashbrown::HashSet;
use oxrdf::{BlankNode, Variable};
use sparesults::{QueryResultsFormat, QueryResultsSerializer};
use spargebra::Query;
use tessera_rdf::Kind;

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
                ("application/sparql-results+json", Format(Some(Json))),
                ("application/sparql-results+xml", Format(Some(Xml))),
                ("text/tab-separated-values", Format(Some(Tsv))),
                ("text/csv", Format(Some(Csv))),
                ("application/json", Format(Some(Json))),
                ("application/xml", Format(Some(Xml))),
            ],
            // N-Triples is a part of Turtle, and the part that can be streamed.
            Self::Graph => &[("text/turtle", Format(None)), ("application/n-triples", Format(None))],
        }
    }
}

/// A way to write an answer, from [`Shape::formats`].
#[derive(Clone, Copy, Debug)]
pub struct Format(Option<QueryResultsFormat>);

pub(super) fn write(
    evaluator: &Evaluator,
    program: &Program,
    format: Format,
    out: &mut dyn Write,
) -> Result<()> {
    let serializer = || QueryResultsSerializer::from_format(format.0.expect("a format for solutions"));
    match &program.output {
        Output::Ask => {
            let found = evaluator.extensible(&program.plan, &[evaluator.unit()])?[0];
            serializer().serialize_boolean_to_writer(out, found)?;
            Ok(())
        }
        Output::Select(columns) => select(evaluator, &program.plan, columns, serializer(), out),
        Output::Construct { template, fresh } => construct(evaluator, &program.plan, template, fresh, out),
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
    out: &mut dyn Write,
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
                    Place::Constant(term) => Some(&*term.text),
                    Place::Variable(variable) => row.values[*variable].term().map(|term| &*term.text),
                });
                let [Some(subject), Some(predicate), Some(object)] = terms else { continue };
                let line = [subject, predicate, object, b".\n"].join(&b' ');
                if Kind::of(subject) == Kind::Literal
                    || Kind::of(predicate) != Kind::Iri
                    || written.contains(&line)
                {
                    continue;
                }
                out.write_all(&line)?;
                written_bytes += line.len();
                written.insert(line);
                if written_bytes > REMEMBERED_BYTES_MAX {
                    (written, written_bytes) = (HashSet::new(), 0);
                }
            }
        }
        Ok(())
    })
}
