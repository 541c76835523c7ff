//! Recognises the rules for which there is a better algorithm than the plain join. It goes by their atoms, and never by names.

use hashbrown::HashSet;
use tessera_rules::{BuiltIn, Slot, ValueTest};
use tessera_store::Order;

use super::{Atom, Comparison, Condition, Predicate, Register, Template};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::plan) enum Shape {
    #[default]
    Plain,
    /// `x carried y . y along z => x carried z`, with the data atoms in that order. Transitivity is the case
    /// in which the two are the same.
    Chain { carried: Register, along: Register },
    /// `x predicate y => y predicate x`.
    Symmetry { predicate: Register },
    /// Terms that share a key are equal: the body says the same of `first` as of a second term. It is enough to link one
    /// such term to all the others, where linking all pairs would be quadratic. The data atoms from `second_from` on are
    /// about the second term.
    ///
    /// A rule that only asks for two different values has this shape too. If a key has any, one of them differs from whichever known
    /// value is taken as the `first`.
    SharedKey { first: Register, second_from: usize },
    /// A [star](super::star) that pairs one `first` term with many `second` ones. The `leading` data atoms are those nearer to the first.
    Star { first: Register, second: Register, leading: usize },
}

impl Template {
    pub(super) fn recognise_shape(&mut self) {
        let is_ternary = |atom: &Atom| matches!(atom.kind, Predicate::Argument(_));
        if !self.tail.is_empty() || self.data.iter().chain(&self.head).any(is_ternary) {
            return;
        } else if !self.comparisons.is_empty() {
            self.shape = self.different_values().unwrap_or(Shape::Plain);
            return;
        }
        if let &[head] = &self.head[..] {
            // This puts a chain's atoms in order, and those about the second of two equated terms last.
            self.data.sort_by_key(|atom| atom.registers().contains(&head.object));
        }
        let shared_key = || self.shared_key([self.head[0].subject, self.head[0].object]);
        let shape = self.chain().or_else(|| self.symmetry()).or_else(|| self.equates.then(shared_key)?);
        self.shape = shape.unwrap_or(Shape::Plain);
    }

    /// Whether these are distinct variables that the schema does not constrain.
    pub(super) fn are_free(&self, registers: &[Register]) -> bool {
        let is_free =
            |(place, register)| !self.is_in_table(register) && !registers[..place].contains(&register);
        registers.iter().copied().enumerate().all(is_free)
    }

    /// Whether two atoms have one predicate, which the table gives.
    fn share_predicate(&self, a: Atom, b: Atom) -> bool {
        let is_same_constant =
            self.constant(a.predicate).is_some_and(|it| Some(it) == self.constant(b.predicate));
        self.is_in_table(a.predicate) && (a.predicate == b.predicate || is_same_constant)
    }

    fn chain(&self) -> Option<Shape> {
        let (&[first, second], &[head], []) = (&self.data[..], &self.head[..], &self.conditions[..]) else {
            return None;
        };
        let fits =
            first.object == second.subject && [head.subject, head.object] == [first.subject, second.object];
        let is_known = self.share_predicate(first, head) && self.is_in_table(second.predicate);
        (fits && is_known && self.are_free(&[first.subject, first.object, second.object]))
            .then_some(Shape::Chain { carried: first.predicate, along: second.predicate })
    }

    fn symmetry(&self) -> Option<Shape> {
        let (&[atom], &[head], []) = (&self.data[..], &self.head[..], &self.conditions[..]) else {
            return None;
        };
        let fits = [head.subject, head.object] == [atom.object, atom.subject];
        (fits && self.share_predicate(atom, head) && self.are_free(&[atom.subject, atom.object]))
            .then_some(Shape::Symmetry { predicate: atom.predicate })
    }

    pub(super) fn shared_key(&self, [first, second]: [Register; 2]) -> Option<Shape> {
        // The atoms about a term, with a gap in its place.
        let about = |term: Register| {
            let atoms = self.data.iter().filter(|atom| atom.registers().contains(&term));
            let slot = |register| (register != term).then(|| self.constant(register).ok_or(register));
            atoms.map(|atom| atom.registers().map(slot)).collect::<HashSet<_>>()
        };
        let fits = self.are_free(&[first, second]) && about(first) == about(second);
        // `x sameAs "text"` merges nothing, so a rule that can derive it needs all its pairs.
        let merges = self.data.iter().any(|atom| atom.subject == second)
            || self.conditions.contains(&Condition::Resource(second));
        let is_harmless = |condition: &Condition| {
            !matches!(condition, Condition::Kind(..))
                && condition.registers().iter().all(|it| [first, second].contains(it))
        };
        let second_from = self.data.iter().position(|atom| atom.registers().contains(&second))?;
        (fits && merges && self.conditions.iter().all(is_harmless))
            .then_some(Shape::SharedKey { first, second_from })
    }

    /// If the rule has that shape, also puts the second value's atom last, and adds the test that the first is known.
    fn different_values(&mut self) -> Option<Shape> {
        let position = self.rules[0].position;
        let test = |comparison: &Comparison| comparison.tests[&position].clone();
        let (pairs, others): (Vec<_>, Vec<_>) =
            self.comparisons.iter().partition(|it| test(it).operator == BuiltIn::DifferentValue);
        let &[pair @ &Comparison { sides: [Some(first), Some(second)], .. }] = &pairs[..] else {
            return None;
        };
        let only_atom = |value: Register| {
            let mut atoms = self.data.iter().filter(|atom| atom.registers().contains(&value));
            atoms
                .next()
                .copied()
                .filter(|it| atoms.next().is_none() && ![it.subject, it.predicate].contains(&value))
        };
        let (one, other) = (only_atom(first)?, only_atom(second)?);
        let datatypes = |value: Register| {
            let tests = others.iter().filter(|it| it.sides[0] == Some(value));
            HashSet::<_>::from_iter(tests.map(|it| (test(it).operator, test(it).right)))
        };
        let is_value = |register: Register| [first, second].contains(&register);
        let is_datatype_test = |it: &&Comparison| {
            BuiltIn::ON_DATATYPES.contains(&test(it).operator) && !it.sides[1].is_some_and(is_value)
        };
        let is_same = |a: Register, b: Register| {
            a == b || self.constant(a).is_some_and(|it| Some(it) == self.constant(b))
        };
        let fits = self.are_free(&[first, second])
            && is_same(one.subject, other.subject)
            && is_same(one.predicate, other.predicate)
            && others.iter().all(is_datatype_test)
            && datatypes(first) == datatypes(second)
            && !self.concluded().chain(self.conditions.iter().flat_map(|it| it.registers())).any(is_value);
        fits.then_some(())?;

        let is_known =
            ValueTest::new(test(pair).left, BuiltIn::HasKnownValue, Slot::Constant("\"\"".into())).ok()?;
        let tests = [(position, is_known)].into();
        self.comparisons.push(Comparison { tests, sides: [Some(first), None], is_in_tail: false });
        self.data.sort_by_key(|atom| atom.object == second);
        Some(Shape::SharedKey { first, second_from: self.data.len() - 1 })
    }

    /// Whether the comparison at this position has to be made before the atoms that are not [leading](Self::leading_atoms).
    pub fn is_leading_comparison(&self, position: usize) -> bool {
        let ((leading, rest), comparison) =
            (self.data.split_at(self.leading_atoms()), &self.comparisons[position]);
        let is_bound = |side: &Register| {
            self.is_in_table(*side) || leading.iter().any(|it| it.registers().contains(side))
        };
        !rest.is_empty() && !comparison.may_exceed_limits() && comparison.sides.iter().flatten().all(is_bound)
    }

    /// If the rule only restates a triple under another predicate, perhaps the other way round: those two predicates.
    pub fn copy(&self) -> Option<[Register; 2]> {
        let (&[atom], &[head]) = (&self.data[..], &self.head[..]) else { return None };
        let ends = [atom.subject, atom.object];
        let fits = self.conditions.is_empty()
            && self.comparisons.is_empty()
            && self.tail.is_empty()
            && [[head.subject, head.object], [head.object, head.subject]].contains(&ends)
            && [atom, head].iter().all(|it| it.kind == Predicate::Term && self.is_in_table(it.predicate));
        (fits && self.are_free(&ends)).then_some([atom.predicate, head.predicate])
    }

    /// If the shared key is one end of a single atom: that atom's predicate, and the order that goes by that end.
    pub fn functional(&self) -> Option<(Register, Order)> {
        let (Shape::SharedKey { first, .. }, &[atom, _]) = (self.shape, &self.data[..]) else { return None };
        let (key, order) = if atom.object == first {
            (atom.subject, Order::BySubject)
        } else {
            (atom.object, Order::ByObject)
        };
        let fits =
            [atom.subject, atom.object].contains(&first) && self.are_free(&[key, first, self.head[0].object]);
        (fits && self.comparisons.is_empty() && self.is_in_table(atom.predicate))
            .then_some((atom.predicate, order))
    }

    /// How many of the data atoms, counted from the first, can set the rule off. The others are joined after those.
    pub fn leading_atoms(&self) -> usize {
        match self.shape {
            Shape::SharedKey { second_from: leading, .. } | Shape::Star { leading, .. } => leading,
            _ => self.data.len(),
        }
    }
}
