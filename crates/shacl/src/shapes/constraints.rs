//! Reads the constraints of SHACL Core.

use std::cmp::Ordering;

use oxrdf::{Literal, Variable};
use spargebra::algebra::{Expression, Function, PropertyPathExpression as SparqlPath};
use tessera_expression::{CompileOptions, Formula};
use tessera_rdf::Kind;

use super::graph::{Parameter, local_name, sh};
use super::parse::Parser;
use super::{Constant, Constraint, Pairing, Requirement, Result, ShapeId, TextTest, compare};

/// Each result repeats its limit.
const LIMIT_BYTES_MAX: usize = 1000;

/// The parameter of each component, whether a shape may have several values for it, and whether a node shape may have any.
pub(super) const PARAMETERS: [(&str, bool, bool); 30] = [
    ("class", true, true),
    ("datatype", false, true),
    ("nodeKind", false, true),
    ("minCount", false, false),
    ("maxCount", false, false),
    ("minExclusive", false, true),
    ("minInclusive", false, true),
    ("maxExclusive", false, true),
    ("maxInclusive", false, true),
    ("minLength", false, true),
    ("maxLength", false, true),
    ("pattern", false, true),
    ("languageIn", false, true),
    ("uniqueLang", false, false),
    ("equals", true, true),
    ("disjoint", true, true),
    ("lessThan", true, false),
    ("lessThanOrEquals", true, false),
    ("not", true, true),
    ("and", true, true),
    ("or", true, true),
    ("xone", true, true),
    ("node", true, true),
    ("property", true, true),
    ("qualifiedMinCount", false, true),
    ("qualifiedMaxCount", false, true),
    ("closed", false, true),
    ("hasValue", true, true),
    ("in", false, true),
    ("sparql", true, true),
];

impl<'a> Parser<'a> {
    /// Those of the shape at `node`, each with what a result says of it.
    pub fn constraints(
        &mut self,
        node: &'a str,
        path: Option<&SparqlPath>,
    ) -> Result<Vec<(Requirement, Constraint)>> {
        let (graph, mut constraints) = (self.graph, Vec::new());
        for (name, may_repeat, suits_nodes) in PARAMETERS {
            let values =
                if may_repeat { graph.values(node, name) } else { Vec::from_iter(graph.value(node, name)?) };
            if !values.is_empty() && !suits_nodes && path.is_none() {
                return Err(graph.refusal(node, format!("has sh:{name}, which needs a sh:path")));
            }
            let (initial, rest) = name.split_at(if name == "sparql" { name.len() } else { 1 });
            for value in values {
                let name = sh(&format!("{}{rest}ConstraintComponent", initial.to_uppercase()));
                let component = Requirement { name, limit: limit(value) };
                constraints.extend(self.constraint(value, path)?.map(|it| (component, it)));
            }
        }
        Ok(constraints)
    }

    /// `None` if it is switched off, or lacks the parameter that gives it a meaning.
    fn constraint(&mut self, it: Parameter<'a>, path: Option<&SparqlPath>) -> Result<Option<Constraint>> {
        let range = || {
            Ok(if it.name.to_lowercase().contains("min") {
                it.count()?..=usize::MAX
            } else {
                0..=it.count()?
            })
        };
        let mut pair = |pairing| Ok(Constraint::Pair(pairing, self.constant(it.iri()?)));
        Ok(Some(match it.name {
            "equals" => pair(Pairing::Equals)?,
            "disjoint" => pair(Pairing::Disjoint)?,
            "lessThan" => pair(Pairing::Ordered(Ordering::is_lt))?,
            "lessThanOrEquals" => pair(Pairing::Ordered(Ordering::is_le))?,
            "class" => Constraint::Class(self.constant(it.iri()?)),
            "datatype" => Constraint::Text(TextTest::Datatype(it.iri()?.trim_matches(['<', '>']).to_owned())),
            "nodeKind" => Constraint::Kind(kinds(it)?),
            "minCount" | "maxCount" => Constraint::Count(range()?),
            "minLength" | "maxLength" => Constraint::Text(TextTest::Length(range()?)),
            "minExclusive" => bound(it, Ordering::is_gt)?,
            "minInclusive" => bound(it, Ordering::is_ge)?,
            "maxExclusive" => bound(it, Ordering::is_lt)?,
            "maxInclusive" => bound(it, Ordering::is_le)?,
            "pattern" => {
                let flags = self.graph.value(it.node, "flags")?.map(text).transpose()?;
                let operands = [of_value(Function::Str), text(it)?].into_iter().chain(flags);
                holds(it, &Expression::FunctionCall(Function::Regex, operands.collect()))?
            }
            "languageIn" => {
                let matches = |range| {
                    Ok(Expression::FunctionCall(
                        Function::LangMatches,
                        vec![of_value(Function::Lang), text(range)?],
                    ))
                };
                let tests = it.list()?.into_iter().map(matches).collect::<Result<_>>()?;
                holds(it, &Expression::In(Box::new(Literal::from(true).into()), tests))?
            }
            "uniqueLang" | "closed" if !self.graph.is_set(it.node, it.name)? => return Ok(None),
            "uniqueLang" => Constraint::UniqueLang,
            "closed" => Constraint::Closed(self.allowed_predicates(it.node)?),
            "not" => Constraint::Conforms(vec![self.shape(it.resource()?)?], 0..=0),
            "node" => Constraint::Conforms(vec![self.shape(it.resource()?)?], 1..=1),
            "and" | "or" | "xone" => {
                let shapes = self.each_shape(it.list()?)?;
                let count = match it.name {
                    "and" => shapes.len()..=usize::MAX,
                    "or" => 1..=usize::MAX,
                    _ => 1..=1,
                };
                Constraint::Conforms(shapes, count)
            }
            "property" if self.graph.values(it.value, "path").is_empty() => {
                return Err(it.is_not("a shape with a sh:path"));
            }
            "property" => Constraint::Property(self.shape(it.value)?),
            "qualifiedMinCount" | "qualifiedMaxCount" => {
                let Some(own) = self.graph.value(it.node, "qualifiedValueShape")? else { return Ok(None) };
                Constraint::Qualified {
                    shape: self.shape(own.resource()?)?,
                    siblings: self.siblings(own)?,
                    count: range()?,
                }
            }
            "hasValue" => Constraint::HasValue(self.constant(it.value)),
            "in" => Constraint::In(it.list()?.iter().map(|member| self.constant(member.value)).collect()),
            "sparql" => return self.sparql(it.resource()?, path),
            other => unreachable!("{other} is no parameter"),
        }))
    }

    fn each_shape(&mut self, values: Vec<Parameter<'a>>) -> Result<Vec<ShapeId>> {
        values.into_iter().map(|it| self.shape(it.resource()?)).collect()
    }

    /// The shapes to which a value must not conform if it is to count for the qualified shape `own`.
    fn siblings(&mut self, own: Parameter<'a>) -> Result<Vec<ShapeId>> {
        let graph = self.graph;
        if !graph.is_set(own.node, "qualifiedValueShapesDisjoint")? {
            return Ok(Vec::new());
        }
        let properties =
            graph.subjects(&sh("property"), own.node).into_iter().flat_map(|it| graph.values(it, "property"));
        let shapes = properties.flat_map(|it| graph.values(it.value, "qualifiedValueShape"));
        self.each_shape(shapes.filter(|it| it.value != own.value).collect())
    }

    fn allowed_predicates(&mut self, node: &'a str) -> Result<Vec<Constant>> {
        let graph = self.graph;
        let ignored = graph.value(node, "ignoredProperties")?.map(Parameter::list).transpose()?;
        let paths = graph.values(node, "property").into_iter().flat_map(|it| graph.values(it.value, "path"));
        let predicates = paths.filter(|it| it.value.starts_with('<'));
        ignored.into_iter().flatten().chain(predicates).map(|it| Ok(self.constant(it.iri()?))).collect()
    }
}

fn limit(it: Parameter) -> Option<String> {
    let written = |it: Parameter| (Kind::of(it.value.as_bytes()) != Kind::Blank).then(|| it.value.to_owned());
    let text = match it.name {
        "sparql" | "closed" | "uniqueLang" => return None,
        "in" | "languageIn" | "and" | "or" | "xone" => {
            format!("( {} )", it.list().ok()?.into_iter().map(written).collect::<Option<Vec<_>>>()?.join(" "))
        }
        _ => written(it)?,
    };
    (text.len() <= LIMIT_BYTES_MAX).then_some(text)
}

fn kinds(it: Parameter) -> Result<&'static [Kind]> {
    Ok(match local_name(it.value) {
        Some("IRI") => &[Kind::Iri],
        Some("BlankNode") => &[Kind::Blank],
        Some("Literal") => &[Kind::Literal],
        Some("BlankNodeOrIRI") => &[Kind::Blank, Kind::Iri],
        Some("BlankNodeOrLiteral") => &[Kind::Blank, Kind::Literal],
        Some("IRIOrLiteral") => &[Kind::Iri, Kind::Literal],
        _ => return Err(it.is_not("a kind of node, such as sh:IRI")),
    })
}

fn bound(it: Parameter, is_wanted: fn(Ordering) -> bool) -> Result<Constraint> {
    if compare(it.value.as_bytes(), it.value.as_bytes()).is_none() {
        return Err(it.is_not("a number, a string, a date, a time or a duration"));
    }
    Ok(Constraint::Text(TextTest::Bound(it.value.to_owned(), is_wanted)))
}

fn text(it: Parameter) -> Result<Expression> {
    Ok(Literal::from(it.string()?).into())
}

fn of_value(function: Function) -> Expression {
    Expression::FunctionCall(function, vec![Variable::new_unchecked("value").into()])
}

fn holds(it: Parameter, test: &Expression) -> Result<Constraint> {
    let formula = Formula::compile(test, &CompileOptions::default());
    Ok(Constraint::Text(TextTest::Holds(formula.map_err(|error| it.is_not(&format!("usable: {error}")))?)))
}
