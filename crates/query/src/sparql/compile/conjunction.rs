//! Orders the parts of a join: always next the one that is expected to give the fewest rows.

use std::collections::HashSet;

use oxrdf::{
    Variable,
    vocab::{rdf, xsd},
};
use spargebra::{
    algebra::{Expression, GraphPattern, PropertyPathExpression as Path},
    term::GroundTerm,
};

use super::{Compiler, Line, Vars, graph::Active, search::Labels};
use crate::{
    View,
    error::Result,
    sparql::{
        algebra::{certain, in_scope},
        plan::{Match, Place, Step},
    },
};

/// The rows expected of a subquery, of a path from one term, and of a search.
const SUBQUERY_ROWS: f64 = 1000.0;
const PATH_ROWS: f64 = 20.0;
const LABEL_ROWS: f64 = 100.0;
/// The rows that drive a pattern are repeated for each combination of the terms that its filters allow.
const COMBINATIONS_MAX: usize = 8;

pub(super) enum Atom<'q> {
    Triple([Place; 3]),
    Path(&'q Path, [Place; 2]),
    Labels(Labels),
    Other(&'q GraphPattern),
}

impl Compiler<'_> {
    pub(super) fn conjunction<'q>(&mut self, line: &mut Line<'q>, pattern: &'q GraphPattern) -> Result<()> {
        let mut atoms = Vec::new();
        self.flatten(pattern, &mut atoms);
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
                Atom::Labels(labels) => self.join_labels(line, labels)?,
                Atom::Other(pattern) => self.append(line, pattern)?,
            }
            self.apply_ready_filters(line)?;
        }
        Ok(())
    }

    pub(super) fn match_triple(&mut self, line: &mut Line, triple: [Place; 3], rows: f64) {
        if !matches!(self.active, Active::View) {
            return self.match_quad(line, triple);
        }
        let (variables, predicate) =
            (triple.iter().filter_map(Place::variable).collect(), triple[1].variable());
        match line.steps.last_mut() {
            Some(Step::Match(last)) => last.patterns.push((triple, rows)),
            _ => line.steps.push(Step::Match(Match {
                patterns: vec![(triple, rows)],
                folded: Vec::new(),
                counted: true,
                largest: None,
            })),
        }
        line.binds(variables);
        // A predicate's clique may have blank members, whose triples users do not see.
        if let (Some(predicate), View::Expanded) = (predicate, self.facts.view) {
            line.decode([predicate].into());
            line.steps.push(Step::RequireIri(predicate));
        }
    }

    fn flatten<'q>(&mut self, pattern: &'q GraphPattern, atoms: &mut Vec<Atom<'q>>) {
        match pattern {
            GraphPattern::Join { left, right } => {
                self.flatten(left, atoms);
                self.flatten(right, atoms);
            }
            GraphPattern::Bgp { patterns } => atoms.extend(self.atoms_of(patterns)),
            GraphPattern::Path { subject, path, object } => {
                atoms.push(Atom::Path(path, [subject, object].map(|term| self.place(term))));
            }
            _ => atoms.push(Atom::Other(pattern)),
        }
    }

    /// Starts `pattern` from the terms that tests such as `?x = <a>` allow, instead of from everything.
    pub(super) fn bind_allowed_terms(
        &mut self,
        line: &mut Line,
        pattern: &GraphPattern,
        tests: &[&Expression],
    ) {
        let mut allowed = Vec::from_iter(tests.iter().filter_map(|test| allowed_terms(test)));
        if allowed.is_empty() {
            return;
        }
        allowed.sort_by_key(|(_, terms)| terms.len());
        let always_bound = self.variables(certain(pattern));
        // If nothing else drives the pattern, one test may, however many terms it allows.
        let (mut combinations, mut is_driven) = (1, !always_bound.is_disjoint(&line.certain));
        for (variable, terms) in allowed {
            let number = self.variable(variable);
            if !always_bound.contains(&number) || line.maybe.contains(&number) {
                continue;
            }
            if combinations * terms.len() <= COMBINATIONS_MAX {
                combinations *= terms.len();
            } else if std::mem::replace(&mut is_driven, true) {
                break;
            }
            let rows = Vec::from_iter(terms.into_iter().map(|term| vec![Some(term)]));
            let values = self.values(std::slice::from_ref(variable), &rows);
            self.join(line, values, None);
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
            Atom::Labels(_) => return LABEL_ROWS,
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
            | GraphPattern::Graph { inner, .. }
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

/// The variable of a test such as `?x = <a> || ?x IN (<b>, "c")`, and the only terms with which it can pass.
fn allowed_terms(test: &Expression) -> Option<(&Variable, HashSet<GroundTerm>)> {
    let (variable, allowed) = match test {
        Expression::Equal(one, other) | Expression::SameTerm(one, other) => match &**one {
            Expression::Variable(_) => (one, std::slice::from_ref(&**other)),
            _ => (other, std::slice::from_ref(&**one)),
        },
        Expression::In(variable, allowed) => (variable, &allowed[..]),
        Expression::Or(one, other) => {
            let ((variable, mut terms), (same, more)) = (allowed_terms(one)?, allowed_terms(other)?);
            terms.extend(more);
            return (variable == same).then_some((variable, terms));
        }
        _ => return None,
    };
    let Expression::Variable(variable) = &**variable else { return None };
    // Other literals are equal to some that are written differently, as 1 is to 1.0.
    let term = |allowed: &Expression| match allowed {
        Expression::NamedNode(iri) => Some(iri.clone().into()),
        Expression::Literal(text) if [xsd::STRING, rdf::LANG_STRING].contains(&text.datatype()) => {
            Some(text.clone().into())
        }
        _ => None,
    };
    Some((variable, allowed.iter().map(term).collect::<Option<_>>()?))
}
