//! A rule's *stars* stand in for it while it waits. Where the rule would pair each of many terms with each of many others, a star pairs
//! just one with them all.
//!
//! A star derives only some of its rule's facts, and need not be complete. But if the terms are equal, those are enough to find that out.

use super::{Atom, Predicate, Register, Shape, Template};
use crate::plan::steps::Operator;

/// What the planner needs to know of a rule that compares two terms in order to equate them.
#[derive(Clone, Debug)]
pub(in crate::plan) struct Pairing {
    pub ends: [Register; 2],
    /// The data atoms that only lead to the values which are compared.
    pub value_atoms: Vec<usize>,
}

impl Template {
    /// One for each of the two terms that the rule pairs, if it does.
    pub fn stars(&self) -> impl Iterator<Item = Self> {
        self.paired().into_iter().flat_map(|[a, b]| [self.star(a, b), self.star(b, a)])
    }

    /// The two ends of the head, if any two terms may be there and no atom has both.
    pub fn paired(&self) -> Option<[Register; 2]> {
        let (&[head], Shape::Plain) = (&self.head[..], self.shape) else { return None };
        let ends = match self.tail.concat()[..] {
            [] => [head.subject, head.object],
            [Operator::MakeTuple { ref columns, .. }] => [columns[0].object, head.object],
            _ => return None,
        };
        let has = |atom: &Atom, end| atom.registers().contains(end);
        let are_apart = ends.iter().all(|end| self.data.iter().any(|atom| has(atom, end)))
            && !self.data.iter().any(|atom| ends.iter().all(|end| has(atom, end)));
        (are_apart && self.are_free(&ends)).then_some(ends)
    }

    /// Whether the rule lists the pairs of terms that share a key.
    pub fn lists_pairs_by_key(&self) -> bool {
        let is_ternary = |atom: &Atom| matches!(atom.kind, Predicate::Argument(_));
        self.paired().is_some_and(|ends| {
            !self.data.iter().any(is_ternary)
                && Self { conditions: Vec::new(), ..self.clone() }.shared_key(ends).is_some()
        })
    }

    /// Those of `atoms` that link any two terms, by a [relation](Atom::relation) that the table gives.
    pub fn links<'a>(&'a self, atoms: &'a [Atom]) -> impl Iterator<Item = &'a Atom> {
        let known = atoms.iter().filter(|it| it.kind != Predicate::Term || self.is_in_table(it.predicate));
        known.filter(|it| self.are_free(&[it.subject, it.object]))
    }

    /// If the rule has [loose](super::Comparison::is_loose) comparisons: its version for pairing `ends` that may be merged cliques, which
    /// have the values of all their members.
    ///
    /// Under several comparisons the extremes of those values do not always suffice. A term is then not compared with itself once that link is stored.
    pub fn for_cliques(&self, ends: [Register; 2]) -> Option<Self> {
        let (loose, others): (Vec<_>, Vec<_>) = self.comparisons.iter().partition(|it| it.is_loose());
        let keys = others.iter().filter(|it| !it.sides.contains(&None)).flat_map(|it| it.sides).flatten();
        let needed = Vec::from_iter(self.concluded().chain(keys));
        let (mut dead_ends, mut value_atoms) =
            (Vec::from_iter(loose.iter().flat_map(|it| it.sides).flatten()), Vec::new());
        while let Some(end) = dead_ends.pop() {
            let has_it = |at: &usize| !value_atoms.contains(at) && self.data[*at].registers().contains(&end);
            let atoms = Vec::from_iter((0..self.data.len()).filter(has_it));
            if let (&[only], false) = (&atoms[..], self.is_in_table(end) || needed.contains(&end)) {
                dead_ends.extend(self.data[only].registers());
                value_atoms.push(only);
            }
        }
        let mut version = Self { pairing: Some(Pairing { ends, value_atoms }), ..self.clone() };
        if loose.len() > 1 && self.tail.is_empty() && !others.iter().any(|it| it.may_exceed_limits()) {
            version.tail.push(vec![Operator::AbsentIfLoop(self.head[0])]);
        }
        (!loose.is_empty()).then_some(version)
    }

    fn star(&self, first: Register, second: Register) -> Self {
        let distances = self.distances(first, second).into_iter().zip(self.distances(second, first));
        let mut atoms = Vec::from_iter(distances.map(|(near, far)| near >= far).zip(self.data.clone()));
        atoms.sort_by_key(|&(is_later, _)| is_later);
        let shape = Shape::Star { first, second, leading: atoms.partition_point(|&(is_later, _)| !is_later) };
        Self { data: atoms.into_iter().map(|it| it.1).collect(), shape, ranges: Vec::new(), ..self.clone() }
    }

    /// For each data atom, how many others lie between it and `from`, on a way that does not lead through `avoided`.
    fn distances(&self, from: Register, avoided: Register) -> Vec<usize> {
        let (mut distances, mut reached) = (vec![usize::MAX; self.data.len()], vec![from]);
        for distance in 0..self.data.len() {
            let before = std::mem::take(&mut reached);
            for (atom, own) in self.data.iter().zip(&mut distances) {
                if *own == usize::MAX && atom.registers().iter().any(|it| before.contains(it)) {
                    *own = distance;
                    reached.extend(
                        atom.registers().into_iter().filter(|&it| it != avoided && !self.is_in_table(it)),
                    );
                }
            }
        }
        distances
    }
}
