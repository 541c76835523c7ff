//! Finds what a `WHERE` reads, from its text alone.
//!
//! Each triple pattern is put with the others that every solution must match too. Graphs are ignored, since a graph's triples are in the closure.

use hashbrown::HashMap;
use oxrdf::Variable;
use spargebra::algebra::{Expression, GraphPattern, PropertyPathExpression as Path};
use spargebra::term::{GroundTerm, TermPattern, TriplePattern};
use tessera_rdf::to_text;

use super::algebra::{
    SEARCH, STORED_BLANK, Subtree, conjuncts, ends_of_empty_path, has_predicate, positions,
};
use crate::influence::{Body, Footprint, Place};

/// A larger footprint is taken for everything.
const ATOMS_MAX: usize = 256;
const TERM_BYTES_MAX: usize = 4096;

/// What holds in every solution of a pattern.
#[derive(Clone, Default)]
struct Required {
    triples: Vec<[TermPattern; 3]>,
    values: Vec<(Variable, TermPattern)>,
}

/// The reason why a pattern may read anything is of no interest.
type Bounded = Option<()>;

impl Footprint {
    /// That of a query that any change may affect.
    pub fn everything() -> Self {
        let watched = vec![[0, 1, 2].map(Place::Variable)];
        Self(vec![Body { watched, context: Vec::new(), variables: 3 }])
    }

    pub(super) fn of(pattern: &GraphPattern) -> Self {
        let mut footprint = Self::default();
        footprint.add(pattern, &Required::default()).map_or_else(Self::everything, |()| footprint)
    }

    /// That of the graphs that hold the triples which these templates make, each for the solutions of a pattern.
    pub(super) fn of_templates<'a>(
        mut templates: impl Iterator<Item = (TriplePattern, Option<&'a GraphPattern>)>,
    ) -> Self {
        let mut footprint = Self::default();
        let is_bounded = templates.try_for_each(|(triple, pattern)| {
            let around = pattern.map_or_else(|| Some(Required::default()), |it| footprint.required(it))?;
            footprint.add(&GraphPattern::Bgp { patterns: vec![triple] }, &around)
        });
        is_bounded.map_or_else(Self::everything, |()| footprint)
    }

    /// What either reads.
    #[must_use]
    pub fn and(self, other: Self) -> Self {
        Self([self.0, other.0].concat())
    }

    /// Adds a pattern whose solutions matter only if they agree with a match of `around`.
    fn add(&mut self, pattern: &GraphPattern, around: &Required) -> Bounded {
        let Required { triples, values } = self.required(pattern)?;
        let (values, mut numbers) = ([&values[..], &around.values].concat(), HashMap::new());
        let mut place = |term: &TermPattern| {
            let value =
                values.iter().find(|(name, _)| matches!(term, TermPattern::Variable(it) if it == name));
            let text = match value.map_or(term, |(_, value)| value) {
                TermPattern::NamedNode(iri) => to_text(iri),
                TermPattern::Literal(literal) => to_text(literal),
                other => {
                    let next = numbers.len();
                    return Some(Place::Variable(*numbers.entry(other.clone()).or_insert(next)));
                }
            };
            String::from_utf8(text).ok().filter(|text| text.len() <= TERM_BYTES_MAX).map(Place::Constant)
        };
        let mut atoms = |triples: &[[TermPattern; 3]]| -> Option<Vec<_>> {
            triples.iter().map(|[s, p, o]| Some([place(s)?, place(p)?, place(o)?])).collect()
        };
        let (watched, context) = (atoms(&triples)?, atoms(&around.triples)?);
        self.0.push(Body { watched, context, variables: numbers.len() });
        (self.0.iter().map(|body| 1 + body.watched.len() + body.context.len()).sum::<usize>() <= ATOMS_MAX)
            .then_some(())
    }

    /// Adds the parts of `pattern` that a solution need not match, and returns the rest.
    fn required(&mut self, pattern: &GraphPattern) -> Option<Required> {
        use GraphPattern::*;
        let mut required = Required::default();
        match pattern {
            Bgp { patterns } if patterns.iter().any(|it| has_predicate(it, SEARCH)) => return None,
            Bgp { patterns } => required.triples.extend(patterns.iter().map(positions)),
            Join { left, right } => {
                for part in [self.required(left)?, self.required(right)?] {
                    required.triples.extend(part.triples);
                    required.values.extend(part.values);
                }
            }
            Graph { inner, .. } => {
                required = self.required(inner)?;
                // Unless a triple must be in this very graph, it asks which graphs there are.
                let mut parts = Subtree::Pattern(inner).descendants();
                required
                    .triples
                    .first()
                    .filter(|_| !parts.any(|it| matches!(it.0, Subtree::Pattern(Graph { .. }))))?;
            }
            Values { variables, bindings } => {
                let only = if let [row] = &bindings[..] { &row[..] } else { &[] };
                let value = |(name, value): (&Variable, &Option<GroundTerm>)| match value.clone()? {
                    GroundTerm::NamedNode(iri) if iri.as_str().starts_with(STORED_BLANK) => None,
                    term => Some((name.clone(), oxrdf::Term::from(term).into())),
                };
                required.values.extend(variables.iter().zip(only).filter_map(value));
            }
            Path { path, .. } => self.add_path(pattern, path)?,
            LeftJoin { left: inner, .. }
            | Minus { left: inner, .. }
            | Filter { inner, .. }
            | Extend { inner, .. } => {
                required = self.required(inner)?;
                self.add_within(Subtree::Pattern(pattern).children().into_iter().skip(1), &required)?;
                required.values.extend(fixed_by(pattern));
            }
            _ => self.add_within(Subtree::Pattern(pattern).children(), &required)?,
        }
        (required.triples.len() + required.values.len() <= ATOMS_MAX).then_some(required)
    }

    /// Adds some patterns, and those in some expressions.
    fn add_within<'a>(&mut self, parts: impl IntoIterator<Item = Subtree<'a>>, around: &Required) -> Bounded {
        parts.into_iter().try_for_each(|part| match part {
            Subtree::Pattern(pattern) => self.add(pattern, around),
            other => self.add_within(other.children(), around),
        })
    }

    fn add_path(&mut self, pattern: &GraphPattern, path: &Path) -> Bounded {
        ends_of_empty_path(pattern).is_empty().then_some(())?;
        Subtree::Path(path).descendants().try_for_each(|(part, _)| match part {
            Subtree::Path(Path::NegatedPropertySet(_)) => None,
            Subtree::Path(Path::NamedNode(iri)) => {
                let [subject, object] = ["s", "o"].map(|name| Variable::new_unchecked(name).into());
                let patterns =
                    vec![spargebra::term::TriplePattern { subject, predicate: iri.clone().into(), object }];
                self.add(&GraphPattern::Bgp { patterns }, &Required::default())
            }
            _ => Some(()),
        })
    }
}

/// The variables that a `BIND` or a `FILTER` makes equal to an IRI.
fn fixed_by(pattern: &GraphPattern) -> Vec<(Variable, TermPattern)> {
    use Expression::{Equal, NamedNode, SameTerm, Variable};
    let equated = |test: &Expression| match test {
        Equal(a, b) | SameTerm(a, b) => match (&**a, &**b) {
            (Variable(name), NamedNode(iri)) | (NamedNode(iri), Variable(name)) => {
                Some((name.clone(), iri.clone().into()))
            }
            _ => None,
        },
        _ => None,
    };
    match pattern {
        GraphPattern::Extend { variable, expression: NamedNode(iri), .. } => {
            vec![(variable.clone(), iri.clone().into())]
        }
        GraphPattern::Filter { expr, .. } => conjuncts(expr).into_iter().filter_map(equated).collect(),
        _ => Vec::new(),
    }
}
