//! Takes a pattern apart into *atoms*, and works out in which orders they may be applied to the rows.
//!
//! Joins commute. But an OPTIONAL, MINUS, BIND or FILTER applies to what is written before it, and so must wait until
//! that has bound its variables. Atoms that are written after it may be moved ahead of it, unless they could bind a
//! variable that it must find unbound. In that case it forms one atom together with what it applies to.

use std::ops::Range;

use indexmap::IndexSet;
use oxrdf::Variable;
use spargebra::algebra::{Expression, GraphPattern, PropertyPathExpression as Path};

use super::builder::PlanBuilder;
use super::compiler::Compiler;
use super::proposal::{ValueProposal, bounded_variables};
use crate::sparql::algebra::{Subtree, certain, conjuncts, exposed, in_scope, matched, restrictable};
use crate::sparql::plan::Place;
use crate::sparql::row::{Var, Vars};

/// Conjuncts of filters.
pub(super) type Tests<'q> = Vec<&'q Expression>;

pub(super) enum AtomKind<'q> {
    Triple([Place; 3]),
    Path(&'q Path, [Place; 2]),
    Labels(Labels),
    Nested(Nested<'q>),
    Optional(&'q GraphPattern, Tests<'q>),
    Minus {
        left: &'q GraphPattern,
        right: &'q GraphPattern,
    },
    Bind(Var, &'q Expression),
    Filter(Tests<'q>, Option<ValueProposal<'q>>),
    /// Binds a variable, if it can, to the values between two bounds that filters set. If it is bound already, it does nothing.
    Between(Var, [&'q Expression; 2]),
}

/// A pattern that is planned by itself, with the tests that concern it alone.
pub(super) struct Nested<'q> {
    pub pattern: &'q GraphPattern,
    pub tests: Tests<'q>,
    /// The variables that rows must not bring into it, or `None` if no rows may enter it at all.
    pub exposed: Option<Vars>,
    /// The variables whose values can be chosen beforehand.
    pub restrictable: Vars,
}

pub(super) struct QueryAtom<'q> {
    pub kind: AtomKind<'q>,
    /// The variables that it may bind, and those that it always does.
    pub maybe: Vars,
    pub certain: Vars,
    /// All that it binds or looks at.
    pub uses: Vars,
    pub waits: Vec<Dependency>,
}

/// Lasts until `variable` is bound for certain, or all of `atoms` have been applied.
pub(super) struct Dependency {
    pub variable: Option<Var>,
    pub atoms: Vec<usize>,
}

impl<'q> QueryAtom<'q> {
    /// One that binds all the variables of `places`.
    pub fn binding(kind: AtomKind<'q>, places: &[Place]) -> Self {
        let certain: Vars = places.iter().filter_map(Place::variable).collect();
        Self { kind, maybe: certain.clone(), uses: certain.clone(), certain, waits: Vec::new() }
    }

    pub fn triple(places: [Place; 3]) -> Self {
        Self::binding(AtomKind::Triple(places.clone()), &places)
    }

    pub fn path(path: &'q Path, ends: [Place; 2]) -> Self {
        Self::binding(AtomKind::Path(path, ends.clone()), &ends)
    }

    /// One that applies to other atoms.
    fn waiting(kind: AtomKind<'q>, maybe: Vars, read: Vars, waits: Vec<Dependency>) -> Self {
        Self { kind, uses: &maybe | &read, maybe, certain: Vars::new(), waits }
    }
}

impl Compiler<'_> {
    /// The atoms that join the rows of `plan` with `pattern`, and then keep those that pass `tests`.
    pub(super) fn atoms<'q>(
        &mut self,
        plan: &PlanBuilder,
        pattern: &'q GraphPattern,
        tests: &[&'q Expression],
    ) -> Vec<QueryAtom<'q>> {
        let mut atoms = Vec::new();
        self.flatten(plan, pattern, &(&plan.maybe - &plan.as_tested()), &mut atoms);
        self.add_tests(pattern, tests, 0, &mut atoms);
        keep_places(&mut atoms);
        atoms
    }

    /// `outside` are the variables that something other than `pattern` may bind, be it another atom or the rows of `plan`.
    fn flatten<'q>(
        &mut self,
        plan: &PlanBuilder,
        pattern: &'q GraphPattern,
        outside: &Vars,
        atoms: &mut Vec<QueryAtom<'q>>,
    ) {
        let first = atoms.len();
        if !outside.is_empty() && exposed(pattern).is_some_and(|it| !self.variables(it).is_disjoint(outside))
        {
            return atoms.push(self.nested(pattern, exposed(pattern)));
        }
        match pattern {
            GraphPattern::Bgp { patterns } => atoms.extend(self.atoms_of(patterns)),
            GraphPattern::Path { subject, path, object } => {
                atoms.push(QueryAtom::path(path, [subject, object].map(|term| self.place(term))));
            }
            GraphPattern::Join { left, right } => {
                for (one, other) in [(left, right), (right, left)] {
                    let outside = outside | &self.variables(in_scope(other));
                    if !matches!(**one, GraphPattern::Join { .. }) && plan.must_evaluate_once(one) {
                        atoms.push(self.nested(one, None));
                    } else {
                        self.flatten(plan, one, &outside, atoms);
                    }
                }
            }
            GraphPattern::Filter { expr, inner } => {
                self.flatten(plan, inner, outside, atoms);
                self.add_tests(inner, &conjuncts(expr), first, atoms);
            }
            // An EXISTS has given the variable a value, with which the new one must be joined.
            GraphPattern::Extend { variable, .. } if plan.substituted.contains(&self.variable(variable)) => {
                atoms.push(self.nested(pattern, None));
            }
            GraphPattern::Extend { inner, variable, expression } => {
                let (variable, value) = (self.variable(variable), Subtree::Expression(expression));
                self.flatten(plan, inner, &(outside | &[variable].into()), atoms);
                let waits = self.waits(value.mentioned(), value, first..atoms.len(), atoms);
                let read = self.variables(value.mentioned());
                atoms.push(QueryAtom::waiting(
                    AtomKind::Bind(variable, expression),
                    [variable].into(),
                    read,
                    waits,
                ));
            }
            GraphPattern::LeftJoin { left, right, expression } => {
                let (mut read, maybe) = (in_scope(right), self.variables(&in_scope(right) - &certain(left)));
                self.flatten(plan, left, &(outside | &maybe), atoms);
                read.extend(expression.iter().flat_map(|test| Subtree::Expression(test).mentioned()));
                let uses = self.variables(&read | &Subtree::Pattern(right).mentioned());
                let waits = self.waits(read, Subtree::Pattern(pattern), first..atoms.len(), atoms);
                let kind = AtomKind::Optional(right, expression.iter().flat_map(conjuncts).collect());
                atoms.push(QueryAtom::waiting(kind, maybe, uses, waits));
            }
            GraphPattern::Minus { left, right } => {
                self.flatten(plan, left, outside, atoms);
                let waits = self.waits(in_scope(right), Subtree::Pattern(right), first..atoms.len(), atoms);
                let read = self.variables(Subtree::Pattern(right).mentioned());
                atoms.push(QueryAtom::waiting(AtomKind::Minus { left, right }, Vars::new(), read, waits));
            }
            _ => atoms.push(self.nested(pattern, exposed(pattern))),
        }
    }

    fn nested<'q>(
        &mut self,
        pattern: &'q GraphPattern,
        exposed: Option<IndexSet<&Variable>>,
    ) -> QueryAtom<'q> {
        let exposed = exposed.map(|variables| self.variables(variables));
        let restrictable = self.variables(restrictable(pattern));
        let kind = AtomKind::Nested(Nested { pattern, tests: Vec::new(), exposed, restrictable });
        // Only of an endpoint that we ask ourselves is it checked that it binds what it should.
        let binder =
            if let GraphPattern::Service { inner, silent: false, .. } = pattern { inner } else { pattern };
        let [maybe, certain] = [in_scope(pattern), certain(binder)].map(|it| self.variables(it));
        let uses = &maybe | &self.variables(Subtree::Pattern(pattern).mentioned());
        QueryAtom { kind, maybe, certain, uses, waits: Vec::new() }
    }

    /// Adds the tests of `pattern`, whose atoms are those from `first` on.
    fn add_tests<'q>(
        &mut self,
        pattern: &'q GraphPattern,
        tests: &[&'q Expression],
        first: usize,
        atoms: &mut Vec<QueryAtom<'q>>,
    ) {
        if tests.is_empty() {
            return;
        }
        let (tested, matched) = (first..atoms.len(), self.variables(matched(pattern)));
        let [maybe, certain] = [in_scope(pattern), certain(pattern)].map(|it| self.variables(it));
        'tests: for &test in tests {
            let part = Subtree::Expression(test);
            let read = part.mentioned();
            if let Some(nested) = sole_binder(&self.variables(read.clone()), &mut atoms[tested.clone()])
                && !part.is_volatile()
            {
                nested.tests.push(test);
                continue;
            }
            let proposal = self.proposal(test, &maybe, &certain, &matched);
            for known in &mut atoms[tested.end..] {
                if let (AtomKind::Filter(tests, Some(known)), Some(proposal)) = (&mut known.kind, &proposal)
                    && known.narrow(proposal)
                {
                    tests.push(test);
                    continue 'tests;
                }
            }
            let (uses, waits) = (self.variables(read.clone()), self.waits(read, part, tested.clone(), atoms));
            atoms.push(QueryAtom::waiting(AtomKind::Filter(vec![test], proposal), Vars::new(), uses, waits));
        }
        for (name, bounds) in bounded_variables(tests) {
            let (target, read) = (self.variable(name), bounds.map(|it| Subtree::Expression(it).mentioned()));
            let (read, part) = (&read[0] | &read[1], Subtree::Expression(bounds[0]));
            if matched.contains(&target) && !read.is_empty() && !read.contains(name) {
                let uses = &self.variables(read.clone()) | &[target].into();
                let waits = self.waits(read, part, tested.clone(), atoms);
                atoms.push(QueryAtom::waiting(AtomKind::Between(target, bounds), Vars::new(), uses, waits));
            }
        }
    }

    /// What `part` must wait for, which reads these variables of the atoms `before`.
    fn waits(
        &mut self,
        read: IndexSet<&Variable>,
        part: Subtree,
        before: Range<usize>,
        atoms: &[QueryAtom],
    ) -> Vec<Dependency> {
        if part.is_volatile() {
            return vec![Dependency { variable: None, atoms: before.collect() }];
        }
        let wait = |variable| Dependency {
            variable: Some(variable),
            atoms: before.clone().filter(|&at| atoms[at].maybe.contains(&variable)).collect(),
        };
        // Inside `GRAPH ?g`, a part that matches triples must know its graph, which every pattern binds.
        let matches = || part.descendants().any(|(part, _)| matches!(part, Subtree::Pattern(_)));
        let is_pattern = |&at: &usize| matches!(atoms[at].kind, AtomKind::Triple(_) | AtomKind::Nested(_));
        let graph = self.graph_variable().filter(|_| matches()).map(|graph| Dependency {
            variable: Some(graph),
            atoms: before.clone().filter(is_pattern).collect(),
        });
        self.variables(read).into_iter().map(wait).chain(graph).collect()
    }
}

/// The nested pattern that a test of these variables can move into, if nothing but nested patterns binds them.
fn sole_binder<'a, 'q>(read: &Vars, atoms: &'a mut [QueryAtom<'q>]) -> Option<&'a mut Nested<'q>> {
    if atoms.iter().any(|atom| !matches!(atom.kind, AtomKind::Nested(_)) && !atom.maybe.is_disjoint(read)) {
        return None;
    }
    atoms.iter_mut().find_map(|atom| match &mut atom.kind {
        // Inside, an EXISTS would match another graph.
        AtomKind::Nested(Nested { pattern: GraphPattern::Graph { .. }, .. }) => None,
        AtomKind::Nested(nested) if !read.is_empty() && read.is_subset(&nested.restrictable) => Some(nested),
        _ => None,
    })
}

/// The labels to be found, and the variables for them, their properties and their ranks.
pub(super) struct Labels {
    /// The words, and how many labels if not all. `None` if the search is written wrongly.
    pub sought: Option<(String, Option<usize>)>,
    pub variables: [oxrdf::Variable; 3],
    pub thing: Place,
}

/// Has each atom with a `SERVICE` wait for all before it, and the patterns after it wait for that one.
fn keep_places(atoms: &mut [QueryAtom]) {
    let mut last_service = None;
    for (position, atom) in atoms.iter_mut().enumerate() {
        let awaited = match atom.kind {
            AtomKind::Nested(Nested { pattern, .. })
            | AtomKind::Optional(pattern, _)
            | AtomKind::Minus { right: pattern, .. }
                if Subtree::Pattern(pattern).has_service() =>
            {
                last_service = Some(position);
                (0..position).collect()
            }
            AtomKind::Filter(..) | AtomKind::Bind(..) => continue,
            _ if last_service.is_none() => continue,
            _ => Vec::from_iter(last_service),
        };
        atom.waits.push(Dependency { variable: None, atoms: awaited });
    }
}

impl Nested<'_> {
    /// Whether it means the same when it starts from rows that may bind `maybe`, and are those of `plan` or extend them.
    pub fn is_open_to(&self, maybe: &Vars, plan: &PlanBuilder) -> bool {
        let as_tested = plan.as_tested();
        let is_hidden = |variable: &Var| !maybe.contains(variable) || as_tested.contains(variable);
        self.exposed.as_ref().is_some_and(|exposed| exposed.iter().all(is_hidden))
    }
}
