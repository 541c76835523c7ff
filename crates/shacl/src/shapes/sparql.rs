//! Reads the constraints of SHACL-SPARQL: `sh:sparql`, and the uses of constraint components that the graph declares.

use std::collections::BTreeMap;

use oxrdf::{Literal, NamedNode, Term};
use spargebra::algebra::PropertyPathExpression as SparqlPath;
use tessera_query::sparql::{Chain, Limits, PreboundQuery};
use tessera_query::{Closure, View};
use tessera_store::{Layout, Partition};

use super::graph::{Graph, IMPORTS, local_name, reachable, sh};
use super::parse::Parser;
use super::{Constraint, Requirement, Result, SparqlConstraint, Start};

const TRIAL_BYTES: usize = 16 << 20;
/// Any other property of a component may be a misspelt validator.
const OF_COMPONENTS: &str =
    "parameter nodeValidator propertyValidator message labelTemplate name description targetClass";

/// A constraint component that is not SHACL's own.
pub(super) struct Component<'a> {
    node: &'a str,
    /// The predicate of each, and whether it is optional.
    parameters: Vec<(&'a str, bool)>,
}

impl<'a> Component<'a> {
    pub fn all(graph: &'a Graph) -> Result<Vec<Self>> {
        let read = |node| {
            let parameters = graph.values(node, "parameter").into_iter();
            let parameters = parameters.map(|it| {
                Ok((graph.required(it.value, "path")?.iri()?, graph.is_set(it.value, "optional")?))
            });
            Ok(Self { node, parameters: parameters.collect::<Result<_>>()? })
        };
        graph
            .instances(&sh("ConstraintComponent"))
            .into_iter()
            .filter(|it| local_name(it).is_none())
            .map(read)
            .collect()
    }
}

impl<'a> Parser<'a> {
    /// The constraint that is the value of a `sh:sparql`, unless it is deactivated.
    pub fn sparql(&mut self, node: &'a str, path: Option<&SparqlPath>) -> Result<Option<Constraint>> {
        if self.graph.is_set(node, "deactivated")? {
            return Ok(None);
        }
        let constraint = self.query(node, "select", path, &[])?;
        let severity =
            self.graph.value(node, "severity")?.map(|it| it.iri().map(str::to_owned)).transpose()?;
        Ok(Some(Constraint::Sparql(
            SparqlConstraint { source: Some(node.to_owned()), severity, ..constraint }.into(),
        )))
    }

    /// The constraints that the shape at `node` has by giving values to the parameters of components.
    pub fn uses_of_components(
        &mut self,
        node: &'a str,
        path: Option<&SparqlPath>,
    ) -> Result<Vec<(Requirement, Constraint)>> {
        let (graph, mut constraints) = (self.graph, Vec::new());
        let is_unknown = |name: &&str| !OF_COMPONENTS.split(' ').any(|it| it == *name);
        for component in self.components {
            let mut uses = Vec::from_iter((!component.parameters.is_empty()).then(Vec::new));
            for &(predicate, is_optional) in &component.parameters {
                let values = graph.objects(node, predicate);
                if values.len() > 1 && component.parameters.len() > 1 {
                    return Err(graph.refusal(node, format!("has more than one {predicate}")));
                }
                if !values.is_empty() || !is_optional {
                    let extended = |it: &Vec<_>| {
                        Vec::from_iter(values.iter().map(|&value| [&it[..], &[(predicate, value)]].concat()))
                    };
                    uses = uses.iter().flat_map(extended).collect();
                }
            }
            for parameters in uses.into_iter().filter(|it| !it.is_empty()) {
                let special = if path.is_some() { "propertyValidator" } else { "nodeValidator" };
                let mut constraint = match (
                    graph.values(component.node, special).first(),
                    graph.values(component.node, "validator").first(),
                ) {
                    (Some(validator), _) => self.query(validator.value, "select", path, &parameters)?,
                    (_, Some(validator)) => self.query(validator.value, "ask", path, &parameters)?,
                    // The standard has such a constraint ignored. It may be for forms, or for the other kind of shape.
                    _ => match graph
                        .predicates(component.node)
                        .into_iter()
                        .filter_map(local_name)
                        .find(is_unknown)
                    {
                        Some(name) => {
                            return Err(graph.refusal(
                                component.node,
                                format!("has sh:{name}, but no sh:{special} or sh:validator"),
                            ));
                        }
                        None => continue,
                    },
                };
                if constraint.messages.is_empty() {
                    constraint.messages = graph.messages(component.node)?;
                }
                constraints.push((
                    Requirement { name: component.node.to_owned(), limit: None },
                    Constraint::Sparql(constraint.into()),
                ));
            }
        }
        Ok(constraints)
    }

    /// Reads the query that `node` has under the property `form`. Each of the `parameters` is a predicate and its value.
    fn query(
        &mut self,
        node: &'a str,
        form: &'a str,
        path: Option<&SparqlPath>,
        parameters: &[(&str, &str)],
    ) -> Result<SparqlConstraint> {
        let graph = self.graph;
        let refusal = |problem: &dyn std::fmt::Display| {
            graph.refusal(node, format!("has a sh:{form} that cannot be used: {problem}"))
        };
        let mut text = graph.required(node, form)?.string()?;
        if let Some(path) = path {
            text = text.replace("$PATH", &path.to_string());
        }
        let own = if form == "ask" { &["this", "value"][..] } else { &["this"] };
        let names = parameters
            .iter()
            .filter_map(|(predicate, _)| predicate.trim_end_matches('>').rsplit(['#', '/', ':']).next());
        let names = Vec::from_iter(own.iter().copied().chain(names));
        if let Some(name) =
            (1..names.len()).find_map(|at| names[..at].contains(&names[at]).then_some(names[at]))
        {
            return Err(refusal(&format!("two of its parameters would be ${name}")));
        }
        let query = PreboundQuery::parse(&(prefixes(graph, node)? + &text), &names)
            .map_err(|error| refusal(&error))?;
        if query.is_ask != (form == "ask") {
            return Err(refusal(&"it is another form of query"));
        }
        if let Some(name) =
            ["shapesGraph", "currentShape", "PATH"].into_iter().find(|name| query.mentions(name))
        {
            return Err(refusal(&format!("tessera gives no value to ${name} there")));
        }
        let term = |(_, value): &(_, &str)| value.parse().expect("a term that has been parsed before");
        let parameters = Vec::<Term>::from_iter(parameters.iter().map(term));
        try_on_nothing(&query, own.len(), &parameters).map_err(|error| refusal(&error))?;
        let mut iris = BTreeMap::new();
        let mut note = |iri: &NamedNode| _ = iris.insert(iri.clone(), self.constant(&iri.to_string()));
        let computes_aliases = query.with_aliases(&parameters, |iri| note(iri)).computes_aliases();
        for parameter in &parameters {
            if let Term::NamedNode(iri) = parameter {
                note(iri);
            }
        }
        if computes_aliases {
            // Shapes that name this are validated anew when any clique changes.
            self.constant(tessera_rules::SAME_AS);
        }
        let mut read = |Chain { start, paths }| {
            let whole = paths.into_iter().reduce(|all, next| SparqlPath::Sequence(all.into(), next.into()));
            let start = match start.and_then(|at| own.get(at)) {
                Some(&"this") => Start::Focus,
                Some(_) => Start::Value,
                None => Start::Anywhere,
            };
            (start, self.path(&whole.expect("a chain has a path")))
        };
        let reads = query.reads().map(|chains| chains.into_iter().map(&mut read).collect());
        Ok(SparqlConstraint {
            query,
            parameters,
            iris,
            source: None,
            severity: None,
            messages: graph.messages(node)?,
            reads,
        })
    }
}

/// Finds what only compiling shows, such as an unknown function, though there may never be a focus node.
fn try_on_nothing(
    query: &PreboundQuery,
    nodes: usize,
    parameters: &[Term],
) -> std::result::Result<(), tessera_query::Error> {
    let nothing = Closure::local(Layout::new(1), vec![Partition::new(0, Vec::new())]);
    let row = [&vec![Literal::from(0).into(); nodes], parameters].concat();
    let limits = Limits { memory_bytes: TRIAL_BYTES, proceed: &|| Ok(()) };
    query.solutions(&nothing, View::Asserted, (limits, std::time::UNIX_EPOCH), &[row], &mut |_| Ok(()))
}

/// The declarations for the query of `node`, all on one line, so that an error gives the line of the query as it was written.
fn prefixes(graph: &Graph, node: &str) -> Result<String> {
    let mut declared = BTreeMap::new();
    let holders = reachable(graph.objects(node, &sh("prefixes")), |it| graph.objects(it, IMPORTS));
    for declaration in holders.into_iter().flat_map(|it| graph.values(it, "declare")) {
        let prefix = graph.required(declaration.value, "prefix")?.string()?;
        let namespace = graph.required(declaration.value, "namespace")?.literal()?.value().to_owned();
        if declared.insert(prefix.clone(), namespace.clone()).is_some_and(|other| other != namespace) {
            return Err(graph.refusal(node, format!("has two namespaces for the prefix {prefix}:")));
        }
    }
    Ok(declared.iter().map(|(prefix, namespace)| format!("PREFIX {prefix}: <{namespace}> ")).collect())
}
