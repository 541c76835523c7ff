//! The parts of a rule's template: atoms and tests, over registers.

use std::collections::BTreeMap;

use tessera_rdf::Kind;
use tessera_rules::{BuiltIn, Deciding, ValueTest};
use tessera_store::{Id, Order, Span};

/// Where a value is kept while a rule is matched: one for each variable and constant, and last the rule's position.
pub(crate) type Register = usize;

/// What an atom's predicate register holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Predicate {
    Term,
    /// The id of a binary helper relation.
    Helper,
    /// The argument of this ternary helper relation.
    Argument(u32),
}

impl Predicate {
    /// The predicate that is stored for the register's `value`, if there can be one.
    #[inline]
    pub fn stored(self, value: Id) -> Option<Id> {
        match self {
            Self::Helper => Some(value),
            _ if !value.is_resource() => None,
            Self::Term => Some(value),
            Self::Argument(relation) => Some(Id::helper_of(relation, value)),
        }
    }

    /// What the atom ranges over while the register has no value.
    pub fn span(self) -> Span {
        if let Self::Argument(relation) = self { Span::helper(relation) } else { Span::FACTS }
    }

    /// Whether the stored `predicate` is in that span.
    pub fn ranges_over(self, predicate: Id) -> bool {
        (self.span().start.predicate()..self.span().end.predicate()).contains(&predicate)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Atom {
    pub subject: Register,
    pub predicate: Register,
    pub object: Register,
    pub kind: Predicate,
}

impl Atom {
    pub fn registers(self) -> [Register; 3] {
        [self.subject, self.predicate, self.object]
    }

    /// Its predicate in a `row` of the table. A helper relation counts as one, whatever its argument.
    pub fn relation(self, row: &[Id]) -> Id {
        match self.kind {
            Predicate::Argument(_) => self.kind.span().start.predicate(),
            _ => row[self.predicate],
        }
    }

    /// The key and the value of its entries in `order`.
    pub fn ends(self, order: Order) -> [Register; 2] {
        if order == Order::BySubject { [self.subject, self.object] } else { [self.object, self.subject] }
    }
}

/// A test that needs only ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Condition {
    Resource(Register),
    Kind(Register, Kind),
    Different(Register, Register),
}

impl Condition {
    pub fn registers(self) -> [Register; 2] {
        match self {
            Self::Resource(only) | Self::Kind(only, _) => [only; 2],
            Self::Different(left, right) => [left, right],
        }
    }

    #[inline]
    pub fn holds(self, registers: &[Id]) -> bool {
        match self {
            Self::Resource(register) => registers[register].is_resource(),
            Self::Kind(register, kind) => registers[register].kind() == kind,
            Self::Different(left, right) => registers[left] != registers[right],
        }
    }
}

/// A test that needs the text of one or two variables' values.
#[derive(Clone, Debug)]
pub(crate) struct Comparison {
    /// The test of each rule of the template, by its position in the rule set.
    pub tests: BTreeMap<usize, ValueTest>,
    /// The registers of the two sides. A constant has none.
    pub sides: [Option<Register>; 2],
    /// If so, the template's tail makes the test, and this only says what an index can be searched by.
    pub is_in_tail: bool,
}

impl Comparison {
    /// Whether it holds of a large share of all pairs of values, so that neither value is part of a key.
    pub fn is_loose(&self) -> bool {
        self.sides.iter().all(Option::is_some)
            && self.tests.values().all(|it| it.operator.deciding(0).is_some())
    }

    /// Which values of `register` decide it, if that is just one of its sides.
    pub fn deciding(&self, register: Register) -> Option<Deciding> {
        let side =
            self.sides.iter().position(|&it| it == Some(register) && self.sides[0] != self.sides[1])?;
        self.tests.values().map(|test| test.operator.deciding(side)).reduce(|a, b| a?.with(b?))?
    }

    /// Whether it takes a regular expression from the data, which stops the run if it is too large. Such a test comes last,
    /// so that the join order does not decide whether it is made.
    pub fn may_exceed_limits(&self) -> bool {
        self.sides[1].is_some() && self.tests.values().any(|test| test.operator == BuiltIn::Matches)
    }
}
