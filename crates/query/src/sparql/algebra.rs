//! Questions about a parsed query that need no data.

use indexmap::IndexSet;
use oxrdf::{NamedNodeRef, Variable, vocab::rdf};
use spargebra::algebra::{
    AggregateExpression, Expression, Function, GraphPattern, OrderExpression, PropertyPathExpression as Path,
};
use spargebra::term::{NamedNodePattern, TermPattern, TriplePattern};
use tessera_expression::operands;
pub(super) use tessera_expression::operands_mut;

pub(super) const SEARCH: &str = "urn:tessera:search";
/// In `VALUES`, this and a label name a blank node of the data, which standard SPARQL cannot.
pub(super) const STORED_BLANK: &str = "urn:tessera:blank:";
/// The function that gives the canonical name of an IRI. No query can name it.
pub(super) const CANONICAL_NAME: NamedNodeRef = NamedNodeRef::new_unchecked("canonical name");

/// Any part of a query. What is inside a `SERVICE` is for another endpoint, and is no part of this one.
#[derive(Clone, Copy)]
pub(super) enum Subtree<'a> {
    Pattern(&'a GraphPattern),
    Expression(&'a Expression),
    Path(&'a Path),
}

impl<'a> Subtree<'a> {
    /// This part and all within it, each with its depth.
    pub fn descendants(self) -> impl Iterator<Item = (Self, usize)> {
        let mut stack = vec![(self, 0)];
        std::iter::from_fn(move || {
            let (part, depth) = stack.pop()?;
            stack.extend(part.children().into_iter().map(|child| (child, depth + 1)));
            Some((part, depth))
        })
    }

    /// Every variable that is used or bound anywhere within.
    pub fn mentioned(self) -> IndexSet<&'a Variable> {
        self.descendants().flat_map(|(part, _)| part.own_variables()).collect()
    }

    /// Those that it names itself, and not through its children.
    pub fn own_variables(self) -> IndexSet<&'a Variable> {
        let mut variables = IndexSet::new();
        match self {
            Self::Expression(Expression::Variable(variable) | Expression::Bound(variable))
            | Self::Pattern(GraphPattern::Extend { variable, .. }) => variables.extend([variable]),
            Self::Pattern(GraphPattern::Graph { name: NamedNodePattern::Variable(variable), .. }) => {
                variables.extend([variable])
            }
            Self::Pattern(GraphPattern::Service { name, inner, .. }) => {
                variables.extend(in_scope(inner).into_iter().chain(Self::Pattern(inner).mentioned()));
                if let NamedNodePattern::Variable(endpoint) = name {
                    variables.insert(endpoint);
                }
            }
            Self::Pattern(
                leaf @ (GraphPattern::Bgp { .. }
                | GraphPattern::Path { .. }
                | GraphPattern::Values { .. }
                | GraphPattern::Group { .. }),
            ) => variables.extend(in_scope(leaf)),
            _ => {}
        }
        variables
    }

    /// Whether some triple pattern or path is outside every `GRAPH`.
    pub fn reads_default_graph(self) -> bool {
        let mut graph_depth = usize::MAX;
        self.descendants().any(|(part, depth)| {
            if depth <= graph_depth {
                graph_depth = if matches!(part, Self::Pattern(GraphPattern::Graph { .. })) {
                    depth
                } else {
                    usize::MAX
                };
            }
            let reads = matches!(part, Self::Pattern(GraphPattern::Bgp { patterns }) if !patterns.is_empty());
            graph_depth == usize::MAX && (reads || matches!(part, Self::Path(_)))
        })
    }

    pub fn has_service(self) -> bool {
        self.descendants().any(|(part, _)| matches!(part, Self::Pattern(GraphPattern::Service { .. })))
    }

    /// Whether it may give two results for the same solution.
    pub fn is_volatile(self) -> bool {
        use Function::{BNode, Rand, StrUuid, Uuid};
        let volatile = |part| {
            matches!(part, Self::Expression(Expression::FunctionCall(Rand | Uuid | StrUuid | BNode, _)))
        };
        self.descendants().any(|(part, _)| volatile(part))
    }

    pub fn children(self) -> Vec<Self> {
        match self {
            Self::Pattern(pattern) => pattern_children(pattern),
            Self::Expression(Expression::Exists(pattern)) => vec![Self::Pattern(pattern)],
            Self::Expression(expression) => operands(expression).into_iter().map(Self::Expression).collect(),
            Self::Path(Path::NamedNode(_) | Path::NegatedPropertySet(_)) => Vec::new(),
            Self::Path(Path::Sequence(left, right) | Path::Alternative(left, right)) => {
                vec![Self::Path(left), Self::Path(right)]
            }
            Self::Path(
                Path::Reverse(path) | Path::ZeroOrMore(path) | Path::OneOrMore(path) | Path::ZeroOrOne(path),
            ) => {
                vec![Self::Path(path)]
            }
        }
    }
}

fn pattern_children(pattern: &GraphPattern) -> Vec<Subtree<'_>> {
    use GraphPattern::*;
    let (patterns, expressions): (Vec<&GraphPattern>, Vec<&Expression>) = match pattern {
        Bgp { .. } | Values { .. } | Service { .. } => return Vec::new(),
        Path { path, .. } => return vec![Subtree::Path(path)],
        Join { left, right } | Union { left, right } | Minus { left, right } => {
            (vec![left, right], Vec::new())
        }
        LeftJoin { left, right, expression } => (vec![left, right], expression.iter().collect()),
        Filter { inner, expr: expression } | Extend { inner, expression, .. } => {
            (vec![inner], vec![expression])
        }
        OrderBy { inner, expression } => {
            let keys = expression.iter().map(|(OrderExpression::Asc(key) | OrderExpression::Desc(key))| key);
            (vec![inner], keys.collect())
        }
        Group { inner, aggregates, .. } => {
            let arguments = aggregates.iter().filter_map(|(_, aggregate)| match aggregate {
                AggregateExpression::CountSolutions { .. } => None,
                AggregateExpression::FunctionCall { expr, .. } => Some(expr),
            });
            (vec![inner], arguments.collect())
        }
        Graph { inner, .. }
        | Project { inner, .. }
        | Distinct { inner }
        | Reduced { inner }
        | Slice { inner, .. } => (vec![inner], Vec::new()),
    };
    patterns
        .into_iter()
        .map(Subtree::Pattern)
        .chain(expressions.into_iter().map(Subtree::Expression))
        .collect()
}

/// The variables that a solution of `pattern` may bind.
pub(super) fn in_scope(pattern: &GraphPattern) -> IndexSet<&Variable> {
    let mut variables = IndexSet::new();
    pattern.on_in_scope_variable(|variable| variables.extend([variable]));
    variables
}

/// Variables that every solution of `pattern` binds.
pub(super) fn certain(pattern: &GraphPattern) -> IndexSet<&Variable> {
    always_bound(pattern, false)
}

/// Those of them that it takes from a triple.
pub(super) fn matched(pattern: &GraphPattern) -> IndexSet<&Variable> {
    always_bound(pattern, true)
}

fn always_bound(pattern: &GraphPattern, only_by_triples: bool) -> IndexSet<&Variable> {
    use GraphPattern::*;
    let within = |inner| always_bound(inner, only_by_triples);
    match pattern {
        Path { .. } | Values { .. } if only_by_triples => IndexSet::new(),
        // The rank in the list of a search is computed.
        Bgp { patterns } if only_by_triples && has_search(patterns) => {
            let mut variables = in_scope(pattern);
            for item in patterns.iter().filter(|it| has_predicate(it, rdf::FIRST.as_str())) {
                if let TermPattern::Variable(variable) = &item.object {
                    variables.swap_remove(variable);
                }
            }
            variables
        }
        Bgp { .. } | Path { .. } => in_scope(pattern),
        Join { left, right } => &within(left) | &within(right),
        Union { left, right } => &within(left) & &within(right),
        Values { variables, bindings } => {
            let always = |&(column, _): &(usize, _)| bindings.iter().all(|row| row[column].is_some());
            variables.iter().enumerate().filter(always).map(|(_, variable)| variable).collect()
        }
        Project { inner, variables } | Group { inner, variables, .. } => {
            &within(inner) & &IndexSet::<_>::from_iter(variables)
        }
        LeftJoin { left: inner, .. }
        | Minus { left: inner, .. }
        | Filter { inner, .. }
        | Extend { inner, .. }
        | OrderBy { inner, .. }
        | Distinct { inner }
        | Reduced { inner }
        | Slice { inner, .. } => within(inner),
        Graph { name: NamedNodePattern::Variable(name), inner } => &within(inner) | &[name].into(),
        Graph { inner, .. } => within(inner),
        Service { .. } => IndexSet::new(),
    }
}

/// The variables that the outermost operator of `pattern` looks at or assigns, and that need not be bound before it. It would
/// mean something else if it started from rows that bind one of them. `None` if it cannot start from rows at all.
pub(super) fn exposed(pattern: &GraphPattern) -> Option<IndexSet<&Variable>> {
    use GraphPattern::*;
    let mentioned = |expression| Subtree::Expression(expression).mentioned();
    let (used, inner) = match pattern {
        Bgp { .. } | Path { .. } | Join { .. } | Graph { .. } | Union { .. } | Service { .. } => {
            return Some(IndexSet::new());
        }
        Filter { expr, inner } => (mentioned(expr), inner),
        Extend { inner, variable, expression } => (&mentioned(expression) | &[variable].into(), inner),
        LeftJoin { left, right, expression } => {
            (in_scope(right).into_iter().chain(expression.iter().flat_map(mentioned)).collect(), left)
        }
        Minus { left, right } => (in_scope(right), left),
        _ => return None,
    };
    Some(&used - &certain(inner))
}

/// The ends of `pattern`, if it is a path between variables with a part that may be empty. Such a part leads from any constant to itself, but
/// between two variables only from the nodes of the graph.
pub(super) fn ends_of_empty_path(pattern: &GraphPattern) -> IndexSet<&Variable> {
    let GraphPattern::Path { subject, path, object } = pattern else { return IndexSet::new() };
    let mut parts = Subtree::Path(path).descendants();
    let may_be_empty =
        parts.any(|(part, _)| matches!(part, Subtree::Path(Path::ZeroOrMore(_) | Path::ZeroOrOne(_))));
    let is_constant = |end: &TermPattern| matches!(end, TermPattern::NamedNode(_) | TermPattern::Literal(_));
    if may_be_empty && !is_constant(subject) && !is_constant(object) {
        in_scope(pattern)
    } else {
        IndexSet::new()
    }
}

/// The variables whose values can be chosen beforehand, without changing the solutions of `pattern` that have
/// those values. A LIMIT has none, since it must see all solutions.
pub(super) fn restrictable(pattern: &GraphPattern) -> IndexSet<&Variable> {
    use GraphPattern::*;
    let mut core = pattern;
    while let Project { inner, .. }
    | Distinct { inner }
    | Reduced { inner }
    | OrderBy { inner, .. }
    | Group { inner, .. } = core
    {
        core = inner;
    }
    let stands_alone =
        matches!(core, Slice { .. } | Values { .. }) || Subtree::Pattern(pattern).is_volatile();
    if stands_alone { IndexSet::new() } else { certain(pattern) }
}

/// The pattern of a test that is `EXISTS` or `NOT EXISTS`, and whether it must exist.
pub(super) fn as_exists(test: &Expression) -> Option<(&GraphPattern, bool)> {
    match test {
        Expression::Exists(pattern) => Some((pattern, true)),
        Expression::Not(inner) => as_exists(inner).map(|(pattern, is_wanted)| (pattern, !is_wanted)),
        _ => None,
    }
}

/// The argument of a call of [`CANONICAL_NAME`].
pub(super) fn to_be_renamed(expression: &Expression) -> Option<&Expression> {
    match expression {
        Expression::FunctionCall(Function::Custom(name), operands) if *name == CANONICAL_NAME => {
            operands.first()
        }
        _ => None,
    }
}

/// Whether it is `?a != ?b` or `!sameTerm(?a, ?b)`.
pub(super) fn is_inequality(test: &Expression) -> bool {
    matches!(test, Expression::Not(inner) if !matches!(**inner, Expression::Not(_)) && compared(inner).is_some())
}

/// The variables of `?a = ?b` or `sameTerm(?a, ?b)`, or of the negation of one.
pub(super) fn compared(expression: &Expression) -> Option<[&Variable; 2]> {
    match expression {
        Expression::Not(inner) => compared(inner),
        Expression::Equal(one, other) | Expression::SameTerm(one, other) => match (&**one, &**other) {
            (Expression::Variable(one), Expression::Variable(other)) => Some([one, other]),
            _ => None,
        },
        _ => None,
    }
}

/// The operands of a tree of `&&`.
pub(super) fn conjuncts(expression: &Expression) -> Vec<&Expression> {
    match expression {
        Expression::And(left, right) => [conjuncts(left), conjuncts(right)].concat(),
        _ => vec![expression],
    }
}

pub(super) fn has_predicate(triple: &TriplePattern, iri: &str) -> bool {
    matches!(&triple.predicate, NamedNodePattern::NamedNode(predicate) if predicate.as_str() == iri)
}

pub(super) fn has_search(patterns: &[TriplePattern]) -> bool {
    patterns.iter().any(|triple| has_predicate(triple, SEARCH))
}

/// Subject, predicate and object, as one type.
pub(super) fn positions(triple: &TriplePattern) -> [TermPattern; 3] {
    let predicate = match &triple.predicate {
        NamedNodePattern::NamedNode(iri) => iri.clone().into(),
        NamedNodePattern::Variable(variable) => variable.clone().into(),
    };
    [triple.subject.clone(), predicate, triple.object.clone()]
}
