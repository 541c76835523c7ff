//! Orders the parts of a join: always next the one that is expected to give the fewest rows.

use spargebra::{
    algebra::{Expression, GraphPattern, PropertyPathExpression as Path},
    term::GroundTerm,
};

use super::{Compiler, Line, Vars};
use crate::{
    View,
    error::Result,
    sparql::{
        algebra::{in_scope, positions},
        plan::{Match, Place, Step},
    },
};

/// The rows expected of a subquery, and of a path from one term.
const SUBQUERY_ROWS: f64 = 1000.0;
const PATH_ROWS: f64 = 20.0;

pub(super) enum Atom<'q> {
    Triple([Place; 3]),
    Path(&'q Path, [Place; 2]),
    Other(&'q GraphPattern),
}

impl Compiler<'_> {
    pub(super) fn conjunction<'q>(&mut self, line: &mut Line<'q>, pattern: &'q GraphPattern) -> Result<()> {
        let mut atoms = Vec::new();
        self.flatten(pattern, &mut atoms);
        self.bind_required_iris(line, &atoms);
        self.append_atoms(line, atoms)
    }

    pub(super) fn append_atoms<'q>(&mut self, line: &mut Line<'q>, mut atoms: Vec<Atom<'q>>) -> Result<()> {
        while !atoms.is_empty() {
            self.budget.proceed()?;
            let costs: Vec<f64> = atoms.iter().map(|atom| self.rows(atom, &line.certain)).collect();
            let best = (0..atoms.len()).min_by(|&a, &b| costs[a].total_cmp(&costs[b])).expect("an atom");
            match atoms.remove(best) {
                Atom::Triple(triple) => self.match_triple(line, triple, costs[best]),
                Atom::Path(path, ends) => self.path(line, path, ends)?,
                Atom::Other(pattern) => self.append(line, pattern)?,
            }
            self.apply_ready_filters(line)?;
        }
        Ok(())
    }

    pub(super) fn match_triple(&mut self, line: &mut Line, triple: [Place; 3], rows: f64) {
        let (variables, predicate) =
            (triple.iter().filter_map(Place::variable).collect(), triple[1].variable());
        match line.steps.last_mut() {
            Some(Step::Match(last)) => last.patterns.push((triple, rows)),
            _ => line.steps.push(Step::Match(Match {
                patterns: vec![(triple, rows)],
                folded: Vec::new(),
                counted: true,
            })),
        }
        line.binds(variables);
        // A predicate's clique may have blank members, whose triples users do not see.
        if let (Some(predicate), View::Expanded) = (predicate, self.facts.view) {
            line.spell([predicate].into());
            line.steps.push(Step::RequireIri(predicate));
        }
    }

    fn flatten<'q>(&mut self, pattern: &'q GraphPattern, atoms: &mut Vec<Atom<'q>>) {
        match pattern {
            GraphPattern::Join { left, right } => {
                self.flatten(left, atoms);
                self.flatten(right, atoms);
            }
            GraphPattern::Bgp { patterns } => {
                atoms.extend(
                    patterns
                        .iter()
                        .map(|triple| Atom::Triple(positions(triple).map(|term| self.place(&term)))),
                );
            }
            GraphPattern::Path { subject, path, object } => {
                atoms.push(Atom::Path(path, [subject, object].map(|term| self.place(term))));
            }
            _ => atoms.push(Atom::Other(pattern)),
        }
    }

    /// Starts from the IRIs that a filter such as `?x = <a>` allows, instead of from everything.
    fn bind_required_iris(&mut self, line: &mut Line, atoms: &[Atom]) {
        let required: Vec<_> = line.pending.iter().filter_map(|(test, _)| allowed_iris(test)).collect();
        for (variable, iris) in required {
            let number = self.variable(variable);
            let uses = |atom: &Atom| matches!(atom, Atom::Triple(places) if places.iter().any(|place| place.variable() == Some(number)));
            if !line.maybe.contains(&number) && atoms.iter().any(uses) {
                let values = self.values(std::slice::from_ref(variable), &iris);
                self.join(line, values, None);
            }
        }
    }

    /// About how many rows `atom` makes of one that binds `bound`.
    fn rows(&mut self, atom: &Atom, bound: &Vars) -> f64 {
        let pattern = match atom {
            Atom::Triple(triple) => return self.facts.matches(triple, |variable| bound.contains(&variable)),
            Atom::Path(_, ends) => {
                let known = ends.iter().filter(|end| end.variable().is_none_or(|end| bound.contains(&end)));
                return [1e13, PATH_ROWS, 0.9][known.count()];
            }
            Atom::Other(pattern) => *pattern,
        };
        let mut least = |pattern| {
            let mut atoms = Vec::new();
            self.flatten(pattern, &mut atoms);
            atoms.iter().map(|atom| self.rows(atom, bound)).reduce(f64::min).unwrap_or(1.0)
        };
        let alone = match pattern {
            GraphPattern::Union { left, right } => return least(left) + least(right),
            GraphPattern::LeftJoin { left: inner, .. }
            | GraphPattern::Minus { left: inner, .. }
            | GraphPattern::Filter { inner, .. }
            | GraphPattern::Extend { inner, .. }
            | GraphPattern::Project { inner, .. }
            | GraphPattern::Distinct { inner }
            | GraphPattern::OrderBy { inner, .. } => return least(inner),
            GraphPattern::Group { variables, .. } if variables.is_empty() => 1.0,
            GraphPattern::Group { inner, .. } => return least(inner),
            GraphPattern::Values { bindings, .. } => bindings.len() as f64,
            GraphPattern::Slice { length: Some(length), .. } => *length as f64,
            _ => SUBQUERY_ROWS,
        };
        if self.variables(in_scope(pattern)).is_disjoint(bound) { alone } else { alone.min(1.0) }
    }
}

/// The variable and the distinct IRIs of `?x = <a>` or `?x IN (<a>, <b>)`, as rows.
fn allowed_iris(test: &Expression) -> Option<(&oxrdf::Variable, Vec<Vec<Option<GroundTerm>>>)> {
    let (variable, allowed) = match test {
        Expression::Equal(one, other) | Expression::SameTerm(one, other) => match &**one {
            Expression::Variable(_) => (one, std::slice::from_ref(&**other)),
            _ => (other, std::slice::from_ref(&**one)),
        },
        Expression::In(variable, allowed) => (variable, &allowed[..]),
        _ => return None,
    };
    let Expression::Variable(variable) = &**variable else { return None };
    let iri = |allowed: &Expression| {
        if let Expression::NamedNode(iri) = allowed { Some(iri.clone()) } else { None }
    };
    let iris: std::collections::BTreeSet<_> = allowed.iter().map(iri).collect::<Option<_>>()?;
    Some((variable, iris.into_iter().map(|iri| vec![Some(iri.into())]).collect()))
}
