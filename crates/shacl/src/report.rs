//! Results as text, and the report that the standard defines.

use std::collections::BTreeMap;
use std::fmt::{self, Write as _};
use std::io::{self, Write};

use oxrdf::{Literal, Term};
use serde::{Deserialize, Serialize};
use tessera_expression::Value;
use tessera_query::Holding;
use tessera_query::sparql::{Solution, is_condition};

use crate::Amounts;
use crate::check::{Finding, bound};
use crate::data::{Data, Node, Result, Texts, distinct};
use crate::shapes::{Constraint, SH};

/// A triple may be in any number of graphs.
const ORIGINS_MAX: usize = 16;
/// How many sorts of result a summary counts apart, and how many of them it lists.
const SORTS_MAX: usize = 10_000;
const SORTS_LISTED: usize = 20;

/// One result. Terms are as N-Triples writes them, and the path as Turtle does.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "most fields are the standard's properties")]
pub struct ValidationResult {
    /// The node whose validation has led to it. That is the focus node, unless property shapes are nested.
    pub target: String,
    pub focus_node: String,
    pub path: Option<String>,
    pub value: Option<String>,
    pub severity: String,
    pub source_shape: String,
    pub component: String,
    /// What the shape asks for, such as the number of a `sh:maxCount`.
    pub limit: Option<String>,
    pub source_constraint: Option<String>,
    /// Tells apart the constraints of one shape and component, such as two `sh:class`.
    pub constraint: usize,
    /// Tells apart the results of one constraint and value: the repeated language, the value that it was compared with, the predicate
    /// that is not allowed, or each variable of a query's solution and its value.
    pub details: Vec<String>,
    /// The counts and sums of a query's solution, of which the details have only the variables.
    pub amounts: Amounts,
    pub messages: Vec<String>,
    /// Where the triples at fault come from. An inferred triple has no origin.
    pub origins: Vec<Origin>,
}

/// The constraint of a result, and its terms, of which the first is its target.
pub(crate) type Identity<'a> = ((&'a str, usize), Vec<&'a str>);

/// A graph that holds a triple at fault.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    /// Its IRI, or `None` for the unnamed graph.
    pub graph: Option<String>,
    /// The sequence number of the batch since which it has.
    pub since: u64,
    /// That batch's id, which only the caller can know.
    pub batch: Option<String>,
}

impl ValidationResult {
    /// Whether its severity is `sh:Violation`.
    pub fn is_violation(&self) -> bool {
        prefixed(&self.severity) == "sh:Violation"
    }

    /// What makes it the same result in two versions. The terms of the shapes have no part in that, since their cliques may change.
    pub(crate) fn identity(&self) -> Identity<'_> {
        let value = self.value.iter().filter(|_| !self.amounts.has_value);
        let terms = [&self.target, &self.focus_node].into_iter().chain(value).chain(&self.details);
        ((&self.source_shape, self.constraint), terms.map(String::as_str).collect())
    }

    /// About how much memory it takes.
    pub(crate) fn bytes(&self) -> usize {
        let texts = [&self.target, &self.focus_node]
            .into_iter()
            .chain(&self.value)
            .chain(&self.path)
            .chain(&self.limit)
            .chain(&self.details)
            .chain(&self.messages);
        2 * size_of::<Self>() + texts.map(String::len).sum::<usize>()
    }

    /// Its component and path.
    fn sort(&self) -> String {
        let path = self.path.as_ref().map(|path| format!(" on {path}")).unwrap_or_default();
        prefixed(&self.component) + &path
    }
}

/// One line, for people.
impl fmt::Display for ValidationResult {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:.200} fails {:.400}", self.focus_node, self.sort())?;
        self.value.iter().try_for_each(|value| write!(out, " with {value:.200}"))?;
        self.limit.iter().try_for_each(|limit| write!(out, ", where the shape has {limit:.200}"))?;
        self.messages.iter().take(1).try_for_each(|message| write!(out, ": {message:.200}"))?;
        for Origin { graph, batch, .. } in self.origins.iter().take(2) {
            let batch = batch.as_ref().map(|id| format!(", batch {id}")).unwrap_or_default();
            write!(out, " (graph <{:.200}>{batch})", graph.as_deref().unwrap_or(tessera_rdf::UNNAMED_GRAPH))?;
        }
        Ok(())
    }
}

fn prefixed(term: &str) -> String {
    let name = term.strip_prefix(SH).and_then(|it| it.strip_suffix('>'));
    name.filter(|it| it.bytes().all(|it| it.is_ascii_alphabetic()))
        .map_or_else(|| term.to_owned(), |it| format!("sh:{it}"))
}

/// Names the terms of `findings`, which have come from validating `targets`, and looks up their origins.
pub(crate) fn describe(data: &Data, targets: &[Node], findings: &[Finding]) -> Result<Vec<ValidationResult>> {
    let blamed = distinct(findings.iter().flat_map(|it| it.blamed.iter().copied()));
    let nodes = findings
        .iter()
        .flat_map(|it| [Some(targets[it.from]), Some(it.focus), it.value, it.predicate, it.other])
        .flatten();
    let texts = data.texts(nodes.chain(blamed.as_flattened().iter().map(|&key| key.into())))?;
    let triples = Vec::from_iter(blamed.iter().map(|triple| triple.map(|key| texts.of(key.into()))));
    let holdings = data.closure.graphs_holding(&triples)?;
    let result = |finding: &Finding| {
        let held =
            finding.blamed.iter().flat_map(|triple| &holdings[blamed.partition_point(|it| it < triple)]);
        let origin =
            |Holding { graph, since }: &Holding| Origin { graph: graph.clone(), since: *since, batch: None };
        let origins = distinct(held).into_iter().take(ORIGINS_MAX).map(origin).collect();
        describe_one(data, &texts, targets[finding.from], finding, origins)
    };
    Ok(findings.iter().map(result).collect())
}

fn describe_one(
    data: &Data,
    texts: &Texts,
    target: Node,
    finding: &Finding,
    origins: Vec<Origin>,
) -> ValidationResult {
    let (shape, text) = (&data.shapes.shapes[finding.shape], |node| texts.string(node));
    let (component, constraint) = &shape.constraints[finding.constraint];
    let detail = |other| match (constraint, Value::parse(texts.of(other))) {
        (Constraint::UniqueLang, Value::String { language, .. }) => format!("@{language}"),
        _ => text(other),
    };
    let mut result = ValidationResult {
        target: text(target),
        focus_node: text(finding.focus),
        path: finding.predicate.map(text).or_else(|| Some(shape.path.as_ref()?.1.clone())),
        value: finding.value.map(text),
        severity: shape.severity.clone(),
        source_shape: shape.name.clone(),
        component: component.name.clone(),
        limit: component.limit.clone(),
        source_constraint: None,
        constraint: finding.constraint,
        details: finding.other.map(detail).into_iter().chain(finding.predicate.map(text)).collect(),
        amounts: Amounts::default(),
        messages: shape.messages.iter().map(Literal::to_string).collect(),
        origins,
    };
    if let (Constraint::Sparql(sparql), Some(solution)) = (constraint, &finding.solution) {
        let value = bound(solution, "value").or(bound(solution, "this").filter(|_| shape.path.is_none()));
        result.value = value.map(Term::to_string);
        result.path =
            bound(solution, "path").filter(|it| it.is_named_node()).map(Term::to_string).or(result.path);
        let prebound = sparql.query.prebound();
        let parameters = &prebound[prebound.len() - sparql.parameters.len()..];
        let tells_apart = |it| !is_condition(it) && !sparql.query.draws(it) && !parameters.contains(it);
        for (variable, term) in solution.iter().filter(|it| tells_apart(&it.0)) {
            result.details.push(variable.to_string());
            result.details.extend(sparql.query.amount(variable).is_none().then(|| term.to_string()));
        }
        result.amounts = Amounts::of(&sparql.query, solution);
        result.severity = sparql.severity.clone().unwrap_or(result.severity);
        result.source_constraint = sparql.source.clone();
        // The more particular message wins: that of a `sh:sparql` over the shape's, and the shape's over that of a component.
        let is_own = shape.messages.is_empty() || sparql.source.is_some() && !sparql.messages.is_empty();
        result.messages = match bound(solution, "message") {
            Some(message) => vec![message.to_string()],
            None => if is_own { &sparql.messages } else { &shape.messages }
                .iter()
                .map(|it| filled(it, solution))
                .collect(),
        };
    }
    result
}

/// `message`, with the values of `solution` in the place of each `{?name}` and `{$name}`.
fn filled(message: &Literal, solution: &Solution) -> String {
    let mut pieces = message.value().split('{');
    let mut text = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let named = piece.strip_prefix(['?', '$']).and_then(|it| it.split_once('}'));
        text += &match named.and_then(|(name, rest)| Some((bound(solution, name)?, rest))) {
            Some((Term::Literal(literal), rest)) => format!("{}{rest}", literal.value()),
            Some((other, rest)) => format!("{other}{rest}"),
            None => format!("{{{piece}"),
        };
    }
    match message.language() {
        Some(language) => Literal::new_language_tagged_literal_unchecked(text, language),
        None => text.into(),
    }
    .to_string()
}

/// How many results a report has, of each sort.
#[derive(Debug, Default)]
pub struct Summary {
    results: u64,
    violations: u64,
    sorts: BTreeMap<String, u64>,
}

impl Summary {
    /// All that it says of a report without results.
    pub const CONFORMS: &str = "The data conforms.";
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        if self.results == 0 {
            return out.write_str(Self::CONFORMS);
        }
        write!(out, "Results: {}. Violations among them: {}.", self.results, self.violations)?;
        let mut sorts = Vec::from_iter(&self.sorts);
        sorts.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        sorts.iter().take(SORTS_LISTED).try_for_each(|(sort, count)| write!(out, "\n{count:>9}  {sort}"))
    }
}

/// Writes a report as Turtle, a result at a time. A report that is broken off is not valid Turtle, so it cannot pass for a whole one.
/// Its last lines, and no others, are comments: they hold the [`Summary`].
pub struct ReportWriter<W> {
    out: W,
    summary: Summary,
}

impl<W: Write> ReportWriter<W> {
    /// Writes the start of a report.
    pub fn start(mut out: W) -> io::Result<Self> {
        write!(
            out,
            "@prefix sh: {SH}> .\n@prefix tessera: <urn:tessera:> .\n\n[] a sh:ValidationReport ;\n"
        )?;
        Ok(Self { out, summary: Summary::default() })
    }

    /// Writes one result.
    pub fn write(&mut self, result: &ValidationResult) -> io::Result<()> {
        let mut text = String::from("  sh:result [\n    a sh:ValidationResult");
        let mut add = |property: &str, value: &str| {
            write!(text, " ;\n    {property} {value}").expect("it is in memory")
        };
        add("sh:resultSeverity", &prefixed(&result.severity));
        add("sh:focusNode", &result.focus_node);
        result.path.iter().for_each(|it| add("sh:resultPath", it));
        result.value.iter().for_each(|it| add("sh:value", it));
        result.messages.iter().for_each(|it| add("sh:resultMessage", it));
        add("sh:sourceConstraintComponent", &prefixed(&result.component));
        result.limit.iter().for_each(|it| add("tessera:limit", it));
        result.source_constraint.iter().for_each(|it| add("sh:sourceConstraint", it));
        add("sh:sourceShape", &result.source_shape);
        for Origin { graph, batch, .. } in &result.origins {
            let batch = batch
                .as_deref()
                .map(|id| format!(" ; tessera:batch {}", Literal::from(id)))
                .unwrap_or_default();
            let graph = graph.as_deref().unwrap_or(tessera_rdf::UNNAMED_GRAPH);
            add("tessera:origin", &format!("[ tessera:graph <{graph}>{batch} ]"));
        }
        let Summary { results, violations, sorts } = &mut self.summary;
        (*results, *violations) = (*results + 1, *violations + u64::from(result.is_violation()));
        let sort = format!("{} of {:.400}", prefixed(&result.severity), result.sort());
        if sorts.len() < SORTS_MAX || sorts.contains_key(&sort) {
            *sorts.entry(sort).or_default() += 1;
        }
        self.out.write_all((text + "\n  ] ;\n").as_bytes())
    }

    /// Writes the end of the report.
    pub fn finish(mut self) -> io::Result<()> {
        writeln!(self.out, "  sh:conforms {} .\n", self.summary.results == 0)?;
        self.summary.to_string().lines().try_for_each(|line| writeln!(self.out, "# {line}"))
    }
}
