//! The atoms of rules, with ids in place of their constants, and how they match stored triples.

use hashbrown::HashMap;
use tessera_query::Pattern;
use tessera_rdf::Kind;
use tessera_rules::{Atom, Slot};
use tessera_store::Id;

/// Subject, predicate and object.
pub(crate) type Triple = [Id; 3];

/// A value for each variable of a rule that has one so far.
pub(crate) type Binding = Vec<Option<Id>>;

/// The id of each constant of some rules, by its text.
pub(crate) type ConstantIds<'a> = HashMap<&'a str, Id>;

/// A predicate that no entry has, for an atom whose predicate is bound to a literal.
const NO_PREDICATE: Id = Id::MAX;

/// A [`Slot`] with an id in place of its text.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum NumberedSlot {
    Constant(Id),
    /// A position in a [`Binding`].
    Variable(usize),
}

impl NumberedSlot {
    pub fn new(slot: &Slot, ids: &ConstantIds) -> Self {
        match slot {
            Slot::Constant(text) => Self::Constant(ids[&**text]),
            Slot::Helper { relation, arguments } if arguments.is_empty() => {
                Self::Constant(Id::helper(*relation))
            }
            Slot::Variable(_) | Slot::Helper { .. } => Self::Variable(slot.variables()[0]),
        }
    }

    pub fn variable(self) -> Option<usize> {
        if let Self::Variable(variable) = self { Some(variable) } else { None }
    }

    pub fn value(self, binding: &Binding) -> Option<Id> {
        match self {
            Self::Constant(id) => Some(id),
            Self::Variable(variable) => binding[variable],
        }
    }

    /// Gives a variable the value `term` unless it has one. Returns whether `term` is the slot's value now.
    pub fn bind(self, binding: &mut Binding, term: Id) -> bool {
        match self {
            Self::Constant(id) => id == term,
            Self::Variable(variable) => *binding[variable].get_or_insert(term) == term,
        }
    }
}

/// Which triples an atom ranges over.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AtomRelation {
    /// All facts, as the lower layer's rules see them.
    Facts,
    /// The facts whose predicate is an IRI, as the upper layer's rules see them.
    Visible,
    /// The atom's middle slot has the relation's [`Id::helper`].
    BinaryHelper,
    /// The atom's middle slot has the relation's argument.
    TernaryHelper(u32),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct NumberedAtom {
    pub slots: [NumberedSlot; 3],
    pub relation: AtomRelation,
}

impl NumberedAtom {
    /// It ranges over `facts`, unless it names a helper relation.
    pub fn new(atom: &Atom, facts: AtomRelation, ids: &ConstantIds) -> Self {
        let relation = match &atom[1] {
            Slot::Helper { arguments, .. } if arguments.is_empty() => AtomRelation::BinaryHelper,
            Slot::Helper { relation, .. } => AtomRelation::TernaryHelper(*relation),
            _ => facts,
        };
        Self { slots: atom.each_ref().map(|slot| NumberedSlot::new(slot, ids)), relation }
    }

    pub fn variables(self) -> impl Iterator<Item = usize> {
        self.slots.into_iter().filter_map(NumberedSlot::variable)
    }

    /// The same atom with its constants renamed.
    pub fn renamed(self, rename: impl Fn(Id) -> Id) -> Self {
        let renamed = |slot| match slot {
            NumberedSlot::Constant(id) => NumberedSlot::Constant(rename(id)),
            variable => variable,
        };
        Self { slots: self.slots.map(renamed), ..self }
    }

    /// Whether its [`pattern`](Self::pattern) finds its matches. That of a ternary helper relation needs the argument.
    pub fn can_be_looked_up(self, binding: &Binding) -> bool {
        !matches!(self.relation, AtomRelation::TernaryHelper(_)) || self.slots[1].value(binding).is_some()
    }

    pub fn pattern(self, binding: &Binding) -> Pattern {
        let [subject, middle, object] = self.slots.map(|slot| slot.value(binding));
        let predicate = |middle: Id| match self.relation {
            AtomRelation::BinaryHelper => middle,
            _ if !middle.is_resource() => NO_PREDICATE,
            AtomRelation::TernaryHelper(relation) => Id::helper_of(relation, middle),
            AtomRelation::Facts | AtomRelation::Visible => middle,
        };
        [subject, middle.map(predicate), object]
    }

    /// The triple as it would be stored. All the atom's variables must be bound.
    pub fn triple(self, binding: &Binding) -> Triple {
        self.pattern(binding).map(|term| term.expect("the body binds every variable"))
    }

    /// The values of its three slots, which must all have one.
    pub fn terms(self, binding: &Binding) -> Triple {
        self.slots.map(|slot| slot.value(binding).expect("the body binds every variable"))
    }

    /// Binds the middle slot. Returns whether the atom can now match triples with this `predicate`.
    pub fn bind_predicate(self, binding: &mut Binding, predicate: Id) -> bool {
        let middle = match self.relation {
            AtomRelation::Facts => predicate.is_resource().then_some(predicate),
            AtomRelation::Visible => (predicate.kind() != Kind::Blank).then_some(predicate),
            AtomRelation::BinaryHelper => Some(predicate),
            AtomRelation::TernaryHelper(own) => predicate
                .helper_argument()
                .filter(|&(relation, _)| relation == own)
                .map(|(_, argument)| argument),
        };
        middle.is_some_and(|middle| self.slots[1].bind(binding, middle))
    }

    /// Gives each of its unbound variables its term in `triple`. Returns whether the atom is that triple now.
    pub fn bind(self, binding: &mut Binding, [subject, predicate, object]: Triple) -> bool {
        self.slots[0].bind(binding, subject)
            & self.bind_predicate(binding, predicate)
            & self.slots[2].bind(binding, object)
    }

    /// `binding` extended so that the atom is `triple`, if it can be.
    pub fn matching(self, binding: &Binding, triple: Triple) -> Option<Binding> {
        let mut extended = binding.clone();
        self.bind(&mut extended, triple).then_some(extended)
    }

    /// A quick test that rules out most of the triples that the atom cannot match.
    pub fn may_match(self, binding: &Binding, triple: Triple) -> bool {
        self.pattern(binding).into_iter().zip(triple).all(|(wanted, term)| wanted.is_none_or(|it| it == term))
    }
}

/// Whether a rule of the lower layer that concludes `triple` derives anything.
pub(crate) fn is_fact([subject, predicate, _]: Triple) -> bool {
    subject.is_resource() && predicate != NO_PREDICATE
}

/// The term in a predicate: itself, or the argument of a ternary helper relation.
pub(crate) fn term_in(predicate: Id) -> Option<Id> {
    if predicate.is_resource() {
        Some(predicate)
    } else {
        predicate.helper_argument().map(|(_, argument)| argument)
    }
}

/// `triple` with each of its terms renamed, the argument of a helper relation included.
pub(crate) fn rename([subject, predicate, object]: Triple, rename: impl Fn(Id) -> Id) -> Triple {
    let predicate = match predicate.helper_argument() {
        Some((relation, argument)) => Id::helper_of(relation, rename(argument)),
        None if predicate.is_resource() => rename(predicate),
        None => predicate,
    };
    [rename(subject), predicate, rename(object)]
}

/// `binding` with only these `variables` bound.
pub(crate) fn project(binding: &Binding, variables: &[usize]) -> Binding {
    binding.iter().enumerate().map(|(at, value)| value.filter(|_| variables.contains(&at))).collect()
}

/// The values of both bindings, unless they disagree on a variable.
pub(crate) fn unite(one: &Binding, other: &Binding) -> Option<Binding> {
    let agree = one.iter().zip(other).all(|(one, other)| one.is_none() || other.is_none() || one == other);
    agree.then(|| one.iter().zip(other).map(|(one, other)| one.or(*other)).collect())
}
