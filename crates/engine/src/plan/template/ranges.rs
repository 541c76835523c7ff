//! Finds what a rule's comparisons can be searched by.

use tessera_rules::BuiltIn;
use tessera_store::Id;
use xxhash_rust::xxh3::xxh3_64;

use super::{Atom, Predicate, Register, Template};
use crate::plan::steps::Bound;

/// Atoms about one subject, by whose objects a stored range index can find that subject.
#[derive(Clone, Copy, Debug)]
pub(in crate::plan) struct RangeAtoms {
    /// Those that say where its range starts and ends, with the comparisons that read them.
    pub ends: [Atom; 2],
    pub bounds: [Bound; 2],
    /// One whose object it shares with another subject, as two stays share a ward.
    pub group: Option<Atom>,
}

/// Says which triples a [range index](crate::operators::range_index) is made of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RangeIndex {
    /// The predicates of the two ends of a subject's range.
    pub ends: [Id; 2],
    pub group: Option<Id>,
    /// Whether both are one text, which is searched by its prefixes.
    pub is_by_prefix: bool,
}

impl RangeAtoms {
    /// Their index, given the `registers` with the rule's constants.
    pub fn index(&self, registers: &[Id]) -> RangeIndex {
        RangeIndex {
            ends: self.ends.map(|atom| registers[atom.predicate]),
            group: self.group.map(|atom| registers[atom.predicate]),
            is_by_prefix: self.bounds[0].operator == BuiltIn::StartsWith,
        }
    }
}

impl RangeIndex {
    pub fn predicates(self) -> impl Iterator<Item = Id> {
        self.ends.into_iter().chain(self.group)
    }

    /// What it is known by in segments and headers.
    pub fn id(self) -> u64 {
        let numbers = self.predicates().map(Id::bits).chain([self.is_by_prefix.into()]);
        xxh3_64(&Vec::from_iter(numbers.flat_map(u64::to_le_bytes)))
    }
}

impl Template {
    /// Those of the `comparisons` that limit where an `open` variable's range starts, and where one's ends.
    pub fn bounds(
        &self,
        comparisons: impl IntoIterator<Item = usize>,
        open: &[Register],
    ) -> [Option<Bound>; 2] {
        let mut bounds = [None; 2];
        for comparison in comparisons.into_iter().map(|it| &self.comparisons[it]) {
            let mut operators = comparison.tests.values().map(|test| test.operator);
            let (Some(operator), [Some(left), Some(right)]) = (operators.next(), comparison.sides) else {
                continue;
            };
            if open.contains(&left) == open.contains(&right) || operators.any(|other| other != operator) {
                continue;
            }
            let (side, starts_first) = (usize::from(open.contains(&right)), operator.starts_first());
            let bound = Bound {
                operator,
                side,
                indexed: [left, right][side],
                given: [right, left][side],
                is_exact: !comparison.is_in_tail,
            };
            for (known, applies) in bounds.iter_mut().zip([starts_first[side], starts_first[1 - side]]) {
                if applies && (known.is_none() || starts_first == [true; 2]) {
                    *known = Some(bound);
                }
            }
        }
        bounds
    }

    /// The subjects that the rule finds by a range of values, or by a prefix of a text. A single value without a group needs
    /// no index of its own, since every partition lists its literals by value.
    pub(super) fn find_ranges(&self) -> Vec<RangeAtoms> {
        let range = |subject: Register| {
            let is_about = |atom: &&Atom| {
                atom.subject == subject && atom.kind == Predicate::Term && !self.is_variable(atom.predicate)
            };
            let atoms =
                || self.data.iter().filter(is_about).copied().filter(|atom| self.is_variable(atom.object));
            let [start, end] =
                self.bounds(0..self.comparisons.len(), &Vec::from_iter(atoms().map(|atom| atom.object)));
            let bounds @ [start, end] = [start?, end?];
            let ends =
                bounds.map(|bound| atoms().find(|atom| atom.object == bound.indexed).expect("it was open"));
            let is_shared = |own: &Atom| {
                self.data
                    .iter()
                    .any(|other| other.subject != subject && other.registers().contains(&own.object))
            };
            let (group, is_one_value) =
                (atoms().find(|atom| !ends.contains(atom) && is_shared(atom)), start.indexed == end.indexed);
            let is_indexed = match bounds.map(|bound| bound.operator == BuiltIn::StartsWith) {
                [true, true] => is_one_value && start.side == 0,
                [false, false] => !is_one_value || group.is_some(),
                _ => false,
            };
            is_indexed.then_some(RangeAtoms { ends, bounds, group })
        };
        (0..self.rule_register()).filter(|&register| self.is_variable(register)).filter_map(range).collect()
    }
}
