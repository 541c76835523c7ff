//! Writes the rows of a query as they come, in one of the standard formats.

mod xml;

use std::cell::Cell;
use std::io::{BufWriter, Write};

use hashbrown::HashSet;
use oxrdf::{BlankNode, LiteralRef, TermRef, Triple, Variable};
use oxrdfio::{RdfFormat, RdfSerializer};
use sparesults::{QueryResultsFormat, QueryResultsSerializer};
use spargebra::Query;
use tessera_rdf::IdentityHash;

use self::xml::{EscapeReturns, RdfXmlWriter, check_characters};
use super::evaluate::Evaluator;
use super::plan::{CompiledQuery, Place, Plan, QueryForm, Source, Step};
use super::row::{Term, Value, Var};
use crate::error::Result;

/// What it costs to remember one triple of a constructed graph, in a table that is growing.
const REMEMBERED_BYTES: usize = 48;

/// What sort of answer a query has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResultKind {
    /// That of SELECT and ASK.
    Solutions,
    /// That of CONSTRUCT and DESCRIBE.
    Graph,
}

impl ResultKind {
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

/// A way to write an answer, from [`ResultKind::formats`].
#[derive(Clone, Copy, Debug)]
pub enum Format {
    /// For [`ResultKind::Solutions`].
    Solutions(QueryResultsFormat),
    /// For [`ResultKind::Graph`].
    Graph(RdfFormat),
}

pub(super) fn write(
    evaluator: &Evaluator,
    program: &CompiledQuery,
    format: Format,
    (out, rows): (&mut dyn Write, &Cell<u64>),
) -> Result<()> {
    match (&program.output, format) {
        (QueryForm::Ask, Format::Solutions(format)) => {
            let found = evaluator.has_solution(&program.plan)?;
            QueryResultsSerializer::from_format(format).serialize_boolean_to_writer(out, found)?;
            rows.set(1);
            Ok(())
        }
        (QueryForm::Select(columns), Format::Solutions(format @ QueryResultsFormat::Xml)) => {
            select(evaluator, &program.plan, columns, format, &mut EscapeReturns(out), rows)
        }
        (QueryForm::Select(columns), Format::Solutions(format)) => {
            select(evaluator, &program.plan, columns, format, out, rows)
        }
        (QueryForm::Construct { template, fresh }, Format::Graph(RdfFormat::RdfXml)) => {
            let mut writer = RdfXmlWriter::start(EscapeReturns(out))?;
            construct(evaluator, &program.plan, template, fresh, rows, |triple| writer.triple(&triple))?;
            writer.finish()
        }
        (QueryForm::Construct { template, fresh }, Format::Graph(format)) => {
            let mut writer = RdfSerializer::from_format(format).for_writer(out);
            construct(evaluator, &program.plan, template, fresh, rows, |triple| {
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
    format: QueryResultsFormat,
    out: &mut dyn Write,
    rows: &Cell<u64>,
) -> Result<()> {
    let names = columns.iter().map(|(name, _)| name.clone()).collect();
    // The library writes a few bytes at a time.
    let out = BufWriter::new(out);
    let mut writer = QueryResultsSerializer::from_format(format).serialize_solutions_to_writer(out, names)?;
    evaluator.solutions(plan, |row| {
        let (mut unescaped, mut cells) = (vec![None; columns.len()], Vec::with_capacity(columns.len()));
        for ((name, variable), unescaped) in columns.iter().zip(&mut unescaped) {
            let Some(term) = row.values[*variable].term() else { continue };
            cells.push(
                match term.borrowed().unwrap_or_else(|| oxrdf::Term::as_ref(unescaped.insert(term.parsed())))
                {
                    // The library quotes only literals, and CSV writes an IRI just as it does a string.
                    TermRef::NamedNode(iri) if format == QueryResultsFormat::Csv => {
                        (name, LiteralRef::from(iri.as_str()).into())
                    }
                    other => (name, other),
                },
            );
        }
        if format == QueryResultsFormat::Xml {
            cells.iter().try_for_each(|(_, term)| check_characters(*term))?;
        }
        (0..row.count).try_for_each(|_| {
            rows.update(|it| it + 1);
            writer.serialize(cells.iter().copied())?;
            evaluator.budget.tick()
        })
    })?;
    Ok(writer.finish()?.flush()?)
}

/// Hands `take` each triple once. Those that could come again are remembered, by 128 bits of their hash.
fn construct(
    evaluator: &Evaluator,
    plan: &Plan,
    template: &[[Place; 3]],
    fresh: &[Var],
    rows: &Cell<u64>,
    mut take: impl FnMut(Triple) -> Result<()>,
) -> Result<()> {
    let may_repeat = template.len() > 1 || !has_distinct_rows(plan);
    let is_fresh = |place: &Place| place.variable().is_some_and(|variable| fresh.contains(&variable));
    let (mut in_graph, mut in_solution) = (HashSet::new(), HashSet::new());
    let mut held = evaluator.budget.hold(0)?;
    evaluator.solutions(plan, |mut row| {
        for _ in 0..if fresh.is_empty() { 1 } else { row.count } {
            for &variable in fresh {
                row.values[variable] = Value::Term(Term::new(&BlankNode::default()));
            }
            in_solution.clear();
            for places in template {
                evaluator.budget.tick()?;
                let terms = places.each_ref().map(|place| match place {
                    Place::Constant(term) => Some(term),
                    Place::Variable(variable) => row.values[*variable].term(),
                });
                let [Some(subject), Some(predicate), Some(object)] = terms else { continue };
                let Ok(triple) = Triple::from_terms(subject.parsed(), predicate.parsed(), object.parsed())
                else {
                    continue;
                };
                let hash = IdentityHash::of(&[&subject.text, b" ", &predicate.text, b" ", &object.text]);
                let lasting = may_repeat && !places.iter().any(is_fresh);
                if if lasting { in_graph.insert(hash) } else { in_solution.insert(hash) } {
                    held.grow(if lasting { REMEMBERED_BYTES } else { 0 })?;
                    rows.update(|it| it + 1);
                    take(triple)?;
                }
            }
        }
        Ok(())
    })
}

/// Whether no two of its rows stand for the same solution. The template has all the variables of such a plan,
/// or it would forget some.
fn has_distinct_rows(plan: &Plan) -> bool {
    plan.iter().all(|step| match step {
        Step::Match(_) | Step::Decode(_) | Step::RequireIri(_) | Step::Filter(_) => true,
        Step::Source(Source::Distinct { .. }) => true,
        Step::Source(Source::Slice { input, .. }) => has_distinct_rows(input),
        _ => false,
    })
}
