//! Property paths: joins and unions where SPARQL counts the ways, automata where it does not.

use oxrdf::NamedNode;
use spargebra::algebra::PropertyPathExpression as Expression;
use tessera_rdf::Kind;
use tessera_store::Id;

use super::atoms::QueryAtom;
use super::builder::PlanBuilder;
use super::compiler::Compiler;
use crate::error::Result;
use crate::sparql::plan::{Automaton, Edge, EdgeLabel, Path, Place, Step};
use crate::sparql::row::{Term, Vars};

/// The edges that a part of a path can start and end with, and whether it can be empty.
struct Fragment {
    first: Vec<usize>,
    last: Vec<usize>,
    nullable: bool,
}

impl Compiler<'_> {
    pub(super) fn path(
        &mut self,
        plan: &mut PlanBuilder,
        path: &Expression,
        [from, to]: [Place; 2],
    ) -> Result<()> {
        match path {
            Expression::NamedNode(iri) => {
                let triple = [from, Place::Constant(self.statistics.constant(iri)), to];
                self.match_triple(plan, triple);
                Ok(())
            }
            Expression::Reverse(path) => self.path(plan, path, [to, from]),
            Expression::Sequence(first, second) => {
                let middle = Place::Variable(self.fresh());
                let atoms = vec![
                    QueryAtom::path(first, [from, middle.clone()]),
                    QueryAtom::path(second, [middle, to]),
                ];
                let order = self.order(plan, &atoms)?;
                self.apply(plan, atoms, order)
            }
            Expression::Alternative(left, right) => {
                let mut branches = [plan.branch(), plan.branch()];
                for (branch, path) in branches.iter_mut().zip([left, right]) {
                    self.path(branch, path, [from.clone(), to.clone()])?;
                }
                plan.unite(branches);
                Ok(())
            }
            Expression::NegatedPropertySet(_)
            | Expression::ZeroOrMore(_)
            | Expression::OneOrMore(_)
            | Expression::ZeroOrOne(_) => {
                let automata = [self.automaton(path, false)?, self.automaton(path, true)?];
                let variables: Vars = [&from, &to].into_iter().filter_map(Place::variable).collect();
                // The empty path leads from a term to itself, not to the rest of its clique.
                if automata[0].nullable {
                    plan.decode(variables.clone());
                    plan.maybe_decoded.extend(&variables);
                }
                let is_open = automata[0].nullable && from.variable().is_some() && to.variable().is_some();
                let substituted = variables.intersection(&plan.substituted).filter(|_| is_open);
                let (perhaps_tested, tested) = substituted.partition(|end| plan.rebound.contains(end));
                plan.steps.push(Step::Path(Box::new(Path {
                    ends: [from, to],
                    automata,
                    tested,
                    perhaps_tested,
                    text: path.to_string(),
                })));
                plan.binds(variables);
                Ok(())
            }
        }
    }

    fn automaton(&self, path: &Expression, backwards: bool) -> Result<Automaton> {
        let mut automaton = Automaton::default();
        let Fragment { first, last, nullable } = self.fragment(path, backwards, &mut automaton)?;
        Ok(Automaton { first, last, nullable, ..automaton })
    }

    fn fragment(&self, path: &Expression, backwards: bool, automaton: &mut Automaton) -> Result<Fragment> {
        let predicate = match path {
            Expression::NamedNode(iri) => EdgeLabel::Only(self.statistics.constant(iri).key.flatten()),
            Expression::NegatedPropertySet(iris) => EdgeLabel::Except(self.keys_named_only_by(iris)?),
            Expression::Reverse(path) => return self.fragment(path, !backwards, automaton),
            Expression::Alternative(left, right) => {
                let (left, right) =
                    (self.fragment(left, backwards, automaton)?, self.fragment(right, backwards, automaton)?);
                let (first, last) = ([left.first, right.first].concat(), [left.last, right.last].concat());
                return Ok(Fragment { first, last, nullable: left.nullable || right.nullable });
            }
            Expression::Sequence(left, right) => {
                let (before, after) = if backwards { (right, left) } else { (left, right) };
                let mut before = self.fragment(before, backwards, automaton)?;
                let mut after = self.fragment(after, backwards, automaton)?;
                link(automaton, &before.last, &after.first);
                before.first.extend(after.first.iter().filter(|_| before.nullable));
                after.last.extend(before.last.iter().filter(|_| after.nullable));
                return Ok(Fragment {
                    first: before.first,
                    last: after.last,
                    nullable: before.nullable && after.nullable,
                });
            }
            Expression::ZeroOrMore(inner) | Expression::OneOrMore(inner) | Expression::ZeroOrOne(inner) => {
                let mut fragment = self.fragment(inner, backwards, automaton)?;
                if !matches!(path, Expression::ZeroOrOne(_)) {
                    link(automaton, &fragment.last, &fragment.first);
                }
                fragment.nullable |= !matches!(path, Expression::OneOrMore(_));
                return Ok(fragment);
            }
        };
        let state = automaton.edges.len();
        automaton.edges.push(Edge { backwards, predicate });
        automaton.follow.push(Vec::new());
        Ok(Fragment { first: vec![state], last: vec![state], nullable: false })
    }

    /// A predicate with an alias outside `iris` is not excluded: its triples also hold under that alias.
    fn keys_named_only_by(&self, iris: &[NamedNode]) -> Result<Vec<Id>> {
        let excluded: Vec<Term> = iris.iter().map(|iri| self.statistics.constant(iri)).collect();
        let mut keys: Vec<Id> = excluded.iter().filter_map(|term| term.key.flatten()).collect();
        let names = self.statistics.closure.names(self.statistics.view, keys.clone())?;
        let is_excluded =
            |name: &[u8]| Kind::of(name) != Kind::Iri || excluded.iter().any(|term| *term.text == *name);
        keys.retain(|&key| names.of(key).all(is_excluded));
        Ok(keys)
    }
}

fn link(automaton: &mut Automaton, from: &[usize], to: &[usize]) {
    for &state in from {
        let follow = &mut automaton.follow[state];
        follow.extend(to);
        follow.sort_unstable();
        follow.dedup();
    }
}
