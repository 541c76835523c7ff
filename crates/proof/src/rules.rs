//! Rules in the ids of one closure.

use hashbrown::HashMap;
use tessera_query::{Closure, Error, Names, View};
use tessera_rdf::Kind;
use tessera_rules::{LoweredRule, RuleSet, SAME_AS, Slot, Test, ValueTest};
use tessera_store::Id;

use crate::{Pattern, Triple};

/// A pattern in a rule.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Atom {
    /// Three positions in the rule's [`Values`].
    pub slots: [usize; 3],
    relation: Relation,
}

/// What an atom ranges over, and what its middle slot holds.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Relation {
    /// The predicate.
    Closure,
    /// The [`Id::helper`], as a constant.
    BinaryHelper,
    /// The argument.
    TernaryHelper(u32),
}

/// A predicate that no entry has, for an atom with a literal in its middle slot.
const NO_PREDICATE: Id = Id::MAX;

impl Atom {
    fn predicate(self, middle: Id) -> Id {
        match self.relation {
            Relation::BinaryHelper => middle,
            _ if !middle.is_resource() => NO_PREDICATE,
            Relation::Closure => middle,
            Relation::TernaryHelper(relation) => Id::helper_of(relation, middle),
        }
    }

    /// The inverse of [`Atom::predicate`], if the atom can match entries with that predicate.
    fn middle(self, predicate: Id) -> Option<Id> {
        match self.relation {
            Relation::Closure => predicate.is_resource().then_some(predicate),
            Relation::BinaryHelper => Some(predicate),
            Relation::TernaryHelper(wanted) => predicate
                .helper_argument()
                .and_then(|(relation, argument)| (relation == wanted).then_some(argument)),
        }
    }
}

/// Whether a rule that concludes `triple` derives anything.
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

/// What a rule's variables stand for so far, followed by its constants.
#[derive(Clone, Default)]
pub(crate) struct Values(Vec<Option<Id>>);

impl Values {
    pub fn slots(&self) -> &[Option<Id>] {
        &self.0
    }

    /// Becomes the values whose [`Values::slots`] these are.
    pub fn load(&mut self, slots: &[Option<Id>]) {
        self.0.copy_from_slice(slots);
    }

    /// [`Values::load`] for the slots of `atom` alone.
    pub fn reload(&mut self, atom: Atom, slots: &[Option<Id>]) {
        atom.slots.into_iter().for_each(|slot| self.0[slot] = slots[slot]);
    }

    /// Becomes the union of two sets of values, and says whether they agree.
    pub fn unite(&mut self, one: &Self, other: &Self) -> bool {
        self.0.iter_mut().zip(one.0.iter().zip(&other.0)).all(|(slot, (one, other))| {
            *slot = one.or(*other);
            other.is_none() || slot == other
        })
    }

    /// Binds `atom` to `triple`, and says whether it is that now.
    pub fn bind_all(&mut self, atom: Atom, triple: Triple) -> bool {
        self.bind_predicate(atom, triple[1])
            && self.bind(atom.slots[0], triple[0])
            && self.bind(atom.slots[2], triple[2])
    }

    /// The same for the predicate alone.
    pub fn bind_predicate(&mut self, atom: Atom, predicate: Id) -> bool {
        atom.middle(predicate).is_some_and(|middle| self.bind(atom.slots[1], middle))
    }

    /// Whether the atom's [`Values::pattern`] finds its matches. That of a ternary helper relation needs the argument.
    pub fn can_look_up(&self, atom: Atom) -> bool {
        !matches!(atom.relation, Relation::TernaryHelper(_)) || self.0[atom.slots[1]].is_some()
    }

    pub fn pattern(&self, atom: Atom) -> Pattern {
        Self::pattern_in(&self.0, atom)
    }

    /// [`Values::pattern`] for the values whose [`Values::slots`] these are.
    pub fn pattern_in(slots: &[Option<Id>], atom: Atom) -> Pattern {
        let [subject, middle, object] = atom.slots.map(|slot| slots[slot]);
        [subject, middle.map(|middle| atom.predicate(middle)), object]
    }

    /// The triple for an atom whose variables all have values.
    pub fn triple(&self, atom: Atom) -> Triple {
        self.pattern(atom).map(|term| term.expect("the body binds every variable"))
    }

    /// The value of a slot that has one.
    pub fn get(&self, slot: usize) -> Id {
        self.0[slot].expect("the body binds every variable")
    }

    /// `literals` must have the texts of [`Values::tested_literals`].
    pub fn passes(&self, test: &Test, literals: &Names) -> bool {
        match *test {
            Test::Resource(x) => self.get(x).is_resource(),
            Test::Iri(x) => self.get(x).kind() == Kind::Iri,
            Test::Blank(x) => self.get(x).kind() == Kind::Blank,
            Test::Different(x, y) => self.get(x) != self.get(y),
            Test::Values(ref test) => {
                // Values that are over a limit are part of no match, or the run would have failed.
                test.variables().all(|x| !self.get(x).is_resource())
                    && test.holds_for(|x| literals.one(self.get(x))) == Ok(true)
            }
        }
    }

    /// The literals whose values `rule` tests.
    pub fn tested_literals(&self, rule: &Rule) -> impl Iterator<Item = Id> {
        rule.value_tests()
            .flat_map(ValueTest::variables)
            .map(|x| self.get(x))
            .filter(|term| !term.is_resource())
    }

    /// Gives `slot` the value `term` unless it has one, and says whether that is its value now.
    fn bind(&mut self, slot: usize, term: Id) -> bool {
        *self.0[slot].get_or_insert(term) == term
    }

    /// Gives the atom's variables that have no value yet the terms of `triple`.
    pub fn fill(&mut self, atom: Atom, triple: Triple) {
        self.bind(atom.slots[0], triple[0]);
        self.bind_predicate(atom, triple[1]);
        self.bind(atom.slots[2], triple[2]);
    }

    /// These values extended so that `atom` is `triple`, if they can be.
    pub fn matching(&self, atom: Atom, triple: Triple) -> Option<Self> {
        let agrees = |(value, term): (Option<Id>, Id)| value.is_none_or(|value| value == term);
        let mut values = self.pattern(atom).into_iter().zip(triple).all(agrees).then(|| self.clone())?;
        values.bind_all(atom, triple).then_some(values)
    }

    /// Renames the resources, which are all that can be equal to another term.
    pub fn map(&self, rename: impl Fn(Id) -> Id) -> Self {
        let rename = |value: Id| if value.is_resource() { rename(value) } else { value };
        Self(self.0.iter().map(|value| value.map(rename)).collect())
    }
}

pub(crate) struct Rule {
    pub name: String,
    /// The constants just as the rule spells them.
    pub values: Values,
    pub body: Vec<Atom>,
    pub tests: Vec<Test>,
    pub head: Vec<Atom>,
    pub makes_tuples: bool,
}

impl Rule {
    pub fn value_tests(&self) -> impl Iterator<Item = &ValueTest> {
        self.tests.iter().filter_map(|test| if let Test::Values(test) = test { Some(test) } else { None })
    }
}

/// The texts of `literals`, in one round trip, or in none if there are none.
pub(crate) fn texts(closure: &Closure, literals: impl Iterator<Item = Id>) -> Result<Names, Error> {
    let literals = Vec::from_iter(literals);
    if literals.is_empty() { Ok(Names::default()) } else { closure.names(View::Stored, literals) }
}

pub(crate) struct Rules {
    /// Empty if the closure lacks a constant, which it does only before it has any triples.
    pub list: Vec<Rule>,
    /// The id of `owl:sameAs`, if it equates terms.
    pub same_as: Option<Id>,
    /// The closure's representative of each constant.
    pub representatives: HashMap<Id, Id>,
}

impl Rules {
    pub fn new(closure: &Closure, rules: &RuleSet) -> Result<Self, Error> {
        let slots = rules.rules.iter().flat_map(|rule| rule.body.iter().chain(&rule.head)).flatten();
        let mut texts = vec![SAME_AS.as_bytes()];
        for slot in slots {
            if let Slot::Constant(text) = slot {
                texts.push(text.as_bytes());
            }
        }
        let (own, stored) = (closure.keys(View::Asserted, &texts)?, closure.keys(View::Stored, &texts)?);
        let ids = texts.into_iter().zip(&own).filter_map(|(text, &id)| Some((text, id?))).collect();
        let lowered = rules.lowered(Id::packed_relations_max(closure.layout().partitions));
        Ok(Self {
            list: lowered.iter().map(|rule| number(rule, &ids)).collect::<Option<_>>().unwrap_or_default(),
            same_as: own[0].filter(|_| rules.equality),
            representatives: own.into_iter().flatten().zip(stored.into_iter().flatten()).collect(),
        })
    }

    pub fn constants_as_stored(&self, rule: &Rule) -> Values {
        rule.values.map(|constant| self.representatives[&constant])
    }
}

fn number(LoweredRule { rule, tuple, .. }: &LoweredRule, ids: &HashMap<&[u8], Id>) -> Option<Rule> {
    let mut values = vec![None; rule.variables.len()];
    let mut position = |slot: &Slot| {
        let constant = match slot {
            Slot::Helper { relation, arguments } if arguments.is_empty() => Id::helper(*relation),
            Slot::Variable(_) | Slot::Helper { .. } => return Some(slot.variables()[0]),
            Slot::Constant(text) => *ids.get(text.as_bytes())?,
        };
        values.push(Some(constant));
        Some(values.len() - 1)
    };
    let mut atom = |[s, p, o]: &[Slot; 3]| {
        let relation = match *p {
            Slot::Helper { .. } if p.arguments().is_empty() => Relation::BinaryHelper,
            Slot::Helper { relation, .. } => Relation::TernaryHelper(relation),
            _ => Relation::Closure,
        };
        Some(Atom { slots: [position(s)?, position(p)?, position(o)?], relation })
    };
    let body = rule.body.iter().map(&mut atom).collect::<Option<_>>()?;
    let head = rule.head.iter().map(atom).collect::<Option<_>>()?;
    Some(Rule {
        name: rule.name.clone(),
        values: Values(values),
        body,
        tests: rule.tests.clone(),
        head,
        makes_tuples: tuple.is_some(),
    })
}
