//! A rule's *stars* stand in for it while it waits. Where the rule would pair each of many terms with each of many others, a star pairs
//! just one with them all.
//!
//! A star derives only some of its rule's facts, and need not be complete. But if the terms are equal, those are enough to find that out.

use tessera_rules::BuiltIn;

use super::{Atom, Comparison, Predicate, Register, Shape, Template};
use crate::plan::steps::Operator;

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

    /// If the rule has one [loose](Comparison::is_loose) comparison: a version for a join over all triples that compares nothing for a pair
    /// which is stored already. A merged clique has the values of all its members, and each would be compared with each.
    ///
    /// Two such comparisons, as of periods that overlap, may hold of few pairs. Those are better found through an index.
    pub fn skipping_known_pairs(&self) -> Option<Self> {
        let (loose, others): (Vec<_>, Vec<_>) = self.comparisons.iter().partition(|it| it.is_loose());
        let (&[loose], [], Some(ends)) = (&loose[..], &self.tail[..], self.paired()) else { return None };
        let needed = Vec::from_iter(self.concluded().chain(others.iter().flat_map(|it| it.sides).flatten()));
        let (mut data, mut last) = (self.data.clone(), Vec::new());
        let mut dead_ends = Vec::from_iter(loose.sides.into_iter().flatten());
        while let Some(end) = dead_ends.pop() {
            let atoms = Vec::from_iter((0..data.len()).filter(|&at| data[at].registers().contains(&end)));
            if let (&[only], false) = (&atoms[..], self.is_in_table(end) || needed.contains(&end)) {
                dead_ends.extend(data[only].registers());
                last.push(data.remove(only));
            }
        }
        let (shape, tail) =
            (Shape::ValuesLast { leading: data.len() }, vec![vec![Operator::Absent(self.head[0])]]);
        let finds_pair = ends.iter().all(|end| data.iter().any(|atom| atom.registers().contains(end)));
        (finds_pair && !last.is_empty()).then(|| Self {
            data: [data, last].concat(),
            shape,
            tail,
            ranges: Vec::new(),
            ..self.clone()
        })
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

impl Comparison {
    /// Whether it holds of a large share of all pairs of values, so that neither value is part of a key.
    pub fn is_loose(&self) -> bool {
        use BuiltIn::{DifferentValue, GreaterThan, LessThan, NotEqualTo, NotGreaterThan, NotLessThan};
        let loose = [GreaterThan, LessThan, NotGreaterThan, NotLessThan, NotEqualTo, DifferentValue];
        self.sides.iter().all(Option::is_some) && self.tests.values().all(|it| loose.contains(&it.operator))
    }
}
