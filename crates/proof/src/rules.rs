//! Rules in the ids of one closure.

use hashbrown::HashMap;
use tessera_query::{Closure, Error, Names, View};
use tessera_rules::{RuleSet, SAME_AS, Slot, Test, ValueTest};
use tessera_store::Id;

use crate::{Pattern, Triple};

/// Three positions in a rule's [`Values`].
pub(crate) type Atom = [usize; 3];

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
        atom.into_iter().for_each(|slot| self.0[slot] = slots[slot]);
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
        (0..3).all(|at| self.bind(atom[at], triple[at]))
    }

    pub fn pattern(&self, atom: Atom) -> Pattern {
        atom.map(|slot| self.0[slot])
    }

    /// The triple for an atom whose variables all have values.
    pub fn triple(&self, atom: Atom) -> Triple {
        atom.map(|slot| self.get(slot))
    }

    fn get(&self, slot: usize) -> Id {
        self.0[slot].expect("the body binds every variable")
    }

    /// `literals` must have the texts of [`Values::tested_literals`].
    pub fn passes(&self, test: &Test, literals: &Names) -> bool {
        match *test {
            Test::Resource(x) => self.get(x).is_resource(),
            Test::Different(x, y) => self.get(x) != self.get(y),
            Test::Values(ref test) => {
                test.variables().all(|x| !self.get(x).is_resource())
                    && test.holds_for(|x| literals.one(self.get(x)))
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
    pub fn bind(&mut self, slot: usize, term: Id) -> bool {
        *self.0[slot].get_or_insert(term) == term
    }

    /// Gives the atom's variables that have no value yet the terms of `triple`.
    pub fn fill(&mut self, atom: Atom, triple: Triple) {
        for (slot, term) in atom.into_iter().zip(triple) {
            self.bind(slot, term);
        }
    }

    /// These values extended so that `atom` is `triple`, if they can be.
    pub fn matching(&self, atom: Atom, triple: Triple) -> Option<Self> {
        let agrees = |(value, term): (Option<Id>, Id)| value.is_none_or(|value| value == term);
        let mut values = self.pattern(atom).into_iter().zip(triple).all(agrees).then(|| self.clone())?;
        values.bind_all(atom, triple).then_some(values)
    }

    pub fn map(&self, rename: impl Fn(Id) -> Id) -> Self {
        Self(self.0.iter().map(|value| value.map(&rename)).collect())
    }
}

pub(crate) struct Rule {
    pub name: String,
    /// The constants just as the rule spells them.
    pub values: Values,
    pub body: Vec<Atom>,
    pub tests: Vec<Test>,
    pub head: Vec<Atom>,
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
        Ok(Self {
            list: rules
                .rules
                .iter()
                .map(|rule| number(rule, &ids))
                .collect::<Option<_>>()
                .unwrap_or_default(),
            same_as: own[0].filter(|_| rules.equality),
            representatives: own.into_iter().flatten().zip(stored.into_iter().flatten()).collect(),
        })
    }

    pub fn constants_as_stored(&self, rule: &Rule) -> Values {
        rule.values.map(|constant| self.representatives[&constant])
    }
}

fn number(rule: &tessera_rules::Rule, ids: &HashMap<&[u8], Id>) -> Option<Rule> {
    let mut values = vec![None; rule.variables.len()];
    let mut position = |slot: &Slot| match slot {
        Slot::Variable(variable) => Some(*variable),
        Slot::Helper { .. } => None,
        Slot::Constant(text) => {
            values.push(Some(*ids.get(text.as_bytes())?));
            Some(values.len() - 1)
        }
    };
    let mut atom = |[s, p, o]: &[Slot; 3]| Some([position(s)?, position(p)?, position(o)?]);
    let body = rule.body.iter().map(&mut atom).collect::<Option<_>>()?;
    let head = rule.head.iter().map(atom).collect::<Option<_>>()?;
    Some(Rule { name: rule.name.clone(), values: Values(values), body, tests: rule.tests.clone(), head })
}
