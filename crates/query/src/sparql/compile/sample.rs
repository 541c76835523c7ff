//! Checks an order of joins against the data, by taking a few random solutions through it.
//!
//! Estimates take variables to be independent and their values to be alike, which may be wrong by any factor. So a query that has
//! outgrown its trial is planned again. Each join that is far from its estimate gives a *correction*, which holds for every order
//! that joins the same atoms. The draws follow from the version and the query, so that plan is always the same too.

use std::collections::BTreeMap;

use spargebra::algebra::GraphPattern;
use tessera_store::Id;

use super::atoms::{AtomKind, Nested};
use super::cardinality::Cardinality;
use super::cost::{Correction, CostModel};
use super::order::JoinOrder;
use crate::error::Result;
use crate::sparql::plan::Place;
use crate::sparql::row::{Term, Var, Vars};

/// So many solutions are followed.
const WALKS: usize = 64;
/// An estimate that is off by less than this factor is left alone.
const ERROR_MAX: f64 = 3.0;

type Walk = BTreeMap<Var, Id>;

impl CostModel<'_> {
    /// The factor of the corrections that come into force when the atom at `position` joins those that are `applied`.
    pub fn correction(&self, applied: &[bool], position: usize) -> f64 {
        let is_completed = |it: &&Correction| {
            it.atoms.contains(&position) && it.atoms.iter().all(|&atom| atom == position || applied[atom])
        };
        self.corrections.iter().filter(is_completed).map(|it| it.factor).product()
    }

    /// Follows `order` for as long as its atoms can be drawn from, and notes where it is wrong.
    pub fn correct(&mut self, order: &JoinOrder) -> Result<()> {
        let (mut walks, mut size) = (vec![Walk::new(); WALKS], Cardinality::default());
        let mut applied = vec![false; self.atoms.len()];
        // The atoms so far, in groups that share no variable.
        let mut groups = Vec::<(Vec<usize>, Vars)>::new();
        for position in order.choices.iter().map(|choice| choice.atom) {
            let atom = &self.atoms[position];
            let extended = match &atom.kind {
                AtomKind::Triple(triple @ [_, Place::Constant(_), _]) => {
                    self.draw_matches(&walks, triple, position)?
                }
                AtomKind::Nested(Nested { pattern: values @ GraphPattern::Values { .. }, .. })
                    if atom.maybe.iter().all(|variable| !size.values.contains_key(variable)) =>
                {
                    self.draw_values(&walks, values)?
                }
                AtomKind::Filter(..) | AtomKind::Minus { .. } | AtomKind::Optional(..) => continue,
                _ => break,
            };
            let relation = self.relations[position].clone().expect("the estimate of a pattern");
            let expected = size.fan_out(&relation.size) * self.correction(&applied, position);
            let total: f64 = extended.iter().map(|(weight, _)| weight).sum();
            let found = if total > 0.0 { total / WALKS as f64 } else { expected.min(1.0 / WALKS as f64) };
            let (mut joined, mut variables) = (vec![position], atom.maybe.clone());
            for (atoms, theirs) in groups.extract_if(.., |(_, theirs)| !theirs.is_disjoint(&atom.maybe)) {
                joined.extend(atoms);
                variables.extend(theirs);
            }
            if joined.len() > 1
                && expected > 0.0
                && !(1.0 / ERROR_MAX..ERROR_MAX).contains(&(found / expected))
            {
                self.corrections.push(Correction { atoms: joined.clone(), factor: found / expected });
            }
            if extended.is_empty() {
                break;
            }
            groups.push((joined, variables));
            size.narrow(&relation.size);
            (walks, applied[position]) = (resampled(&extended, total), true);
        }
        Ok(())
    }

    /// Extends each of the `walks` that `triple` has matches for by one of them, whose number is its weight.
    fn draw_matches(&self, walks: &[Walk], triple: &[Place; 3], seed: usize) -> Result<Vec<(f64, Walk)>> {
        if triple.iter().any(|place| matches!(place, Place::Constant(term) if term.key.flatten().is_none())) {
            return Ok(Vec::new());
        }
        let pattern = |walk: &Walk| {
            triple.each_ref().map(|place| match place {
                Place::Constant(term) => term.key.flatten(),
                Place::Variable(variable) => walk.get(variable).copied(),
            })
        };
        let extended = |(position, count, ids): (usize, f64, [Id; 3])| {
            let bound = triple.iter().zip(ids).filter_map(|(place, id)| Some((place.variable()?, id)));
            (count, walks[position].clone().into_iter().chain(bound).collect())
        };
        let drawn =
            self.compiler.statistics.closure.draw(&Vec::from_iter(walks.iter().map(pattern)), seed as u64)?;
        Ok(drawn.into_iter().map(extended).collect())
    }

    /// The same with the rows of `VALUES`, of which those count that have only terms of the closure.
    fn draw_values(&self, walks: &[Walk], values: &GraphPattern) -> Result<Vec<(f64, Walk)>> {
        let GraphPattern::Values { variables, bindings } = values else {
            unreachable!("the caller has seen it")
        };
        let rows = (0..WALKS).filter_map(|walk| bindings.get(walk * bindings.len() / WALKS));
        let cells = rows.filter(|row| !row.contains(&None)).flatten().flatten();
        let texts = Vec::from_iter(cells.map(|cell| Term::new(&oxrdf::Term::from(cell.clone())).text));
        let statistics = &self.compiler.statistics;
        let keys =
            statistics.closure.keys(statistics.view, &Vec::from_iter(texts.iter().map(|text| &**text)))?;
        let extended = |(keys, walk): (&[Option<Id>], &Walk)| {
            let mut walk = walk.clone();
            for (variable, &key) in variables.iter().zip(keys) {
                walk.insert(self.compiler.numbers[&variable.to_string()], key?);
            }
            Some((bindings.len() as f64, walk))
        };
        Ok(keys.chunks(variables.len().max(1)).zip(walks).filter_map(extended).collect())
    }
}

/// Walks of equal weight, each of the `weighted` ones about as often as its share of the `total` says.
fn resampled(weighted: &[(f64, Walk)], total: f64) -> Vec<Walk> {
    let (mut walks, mut sum) = (Vec::new(), 0.0);
    for (weight, walk) in weighted {
        sum += weight;
        walks.resize((sum / total * WALKS as f64).round() as usize, walk.clone());
    }
    walks
}
