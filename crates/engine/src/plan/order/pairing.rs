//! Limits the join orders of a rule that compares two terms in order to equate them.
//!
//! Estimates say little there: they still count the triples that a merge has retired, and one term may have most of the others. So all that
//! is to be known of one term is found before it meets a second. Only the extremes of its values are then left to be paired.

use super::{
    search::Search,
    stages::{Access, Operation},
};
use crate::plan::template::Register;

/// In the order in which such operations come.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Urgency {
    Tests,
    ReadsValue,
    LeadsToValues,
    StaysWithTerm,
    Pairs,
    Unconnected,
}

impl Search<'_> {
    /// `None` for any other rule.
    pub fn urgency(&self, operation: &Operation) -> Option<Urgency> {
        let template = &self.instance.template;
        let pairing = template.pairing.as_ref()?;
        let Some(&(atom, order)) = operation.atoms().first() else { return Some(Urgency::Tests) };
        let [key, value] = template.data[atom].ends(order);
        let is_compared = template.comparisons.iter().any(|it| it.sides.contains(&Some(value)));
        let has_one = pairing.ends.iter().any(|&it| self.is_joined(it));
        Some(match () {
            () if !self.is_joined(key) => Urgency::Unconnected,
            () if self.is_known(value) => Urgency::Tests,
            () if has_one && pairing.ends.contains(&value) => Urgency::Pairs,
            () if !pairing.value_atoms.contains(&atom) => Urgency::StaysWithTerm,
            () if is_compared => Urgency::ReadsValue,
            () => Urgency::LeadsToValues,
        })
    }

    /// Puts the `atoms` of an index about the paired term `centre` in a like order.
    pub fn values_first(&self, centre: Register, mut atoms: Vec<Access>) -> Vec<Access> {
        let (template, mut bound) = (&self.instance.template, vec![centre]);
        let value_atoms = &template.pairing.as_ref().expect("it pairs terms").value_atoms;
        let next = || {
            let rank = |(place, &(atom, order)): (usize, &Access)| {
                let [key, value] = template.data[atom].ends(order);
                let depth = bound.iter().rev().position(|&it| it == key)?;
                let is_test = self.instance.is_fixed(value);
                Some((
                    !is_test,
                    !value_atoms.contains(&atom),
                    depth,
                    self.is_only_compared(atom, value),
                    place,
                ))
            };
            let (atom, order) = atoms.remove(atoms.iter().enumerate().filter_map(rank).min()?.4);
            bound.push(template.data[atom].ends(order)[1]);
            Some((atom, order))
        };
        std::iter::from_fn(next).collect()
    }

    /// Whether some look-up or comparison has to come before an index is searched.
    pub fn has_urgent_step(&self) -> bool {
        let is_urgent = |operation: Operation| self.urgency(&operation).is_some_and(|it| it < Urgency::Pairs);
        self.instance.template.pairing.is_some() && self.operations_due().into_iter().any(is_urgent)
    }
}
