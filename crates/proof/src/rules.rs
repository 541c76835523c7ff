//! The rules of both layers in one form, with the ids of one closure in place of their constants.

use std::cell::RefCell;

use hashbrown::HashMap;
use tessera_expression::Formula;
use tessera_query::{Closure, Error, View};
use tessera_rules::{
    Aggregation, Atom, Element, Expression, LoweredRule, Reads, RuleSet, SAME_AS, Slot, Test, UpperRule,
};
use tessera_store::Id;

use crate::atom::{AtomRelation, Binding, ConstantIds, NumberedAtom, NumberedSlot};

pub(crate) struct NumberedRule {
    pub name: String,
    /// Has no value for any of its variables.
    pub unbound: Binding,
    pub body: Vec<Subgoal>,
    pub head: Vec<NumberedAtom>,
    /// As [`LoweredRule::tuple`].
    pub tuple: Option<usize>,
}

/// One condition in a body: an atom, a [`Test`] of the lower layer, or an [`Element`] of the upper one.
pub(crate) enum Subgoal {
    Atom(NumberedAtom),
    Test(Test),
    Filter(NumberedExpression),
    Set(usize, NumberedExpression),
    Not(Vec<Subgoal>),
    Group(NumberedGroup),
    /// The atom's triple is of the lower layer or, given a number, follows from `DATA` and the first so many strata.
    Readable(NumberedAtom, Option<usize>),
}

pub(crate) struct NumberedExpression {
    pub formula: Formula,
    pub inputs: Vec<NumberedSlot>,
}

pub(crate) struct NumberedGroup {
    pub keys: Vec<usize>,
    pub body: Vec<Subgoal>,
    pub aggregations: Vec<Aggregation>,
    /// The results that were costly to compute, by the keys that were given.
    pub cache: RefCell<HashMap<Binding, Vec<GroupResult>>>,
}

/// The keys and aggregates of one group, and how many members it has.
#[derive(Clone)]
pub(crate) struct GroupResult {
    pub binding: Binding,
    pub members: u64,
}

impl Subgoal {
    pub fn atom(&self) -> Option<NumberedAtom> {
        if let Self::Atom(atom) = self { Some(*atom) } else { None }
    }

    pub fn test(&self) -> Option<&Test> {
        if let Self::Test(test) = self { Some(test) } else { None }
    }

    /// The variables that it reads, at any depth.
    pub fn variables(&self) -> Vec<usize> {
        match self {
            Self::Atom(atom) | Self::Readable(atom, _) => atom.variables().collect(),
            Self::Test(Test::Resource(x) | Test::Iri(x) | Test::Blank(x)) => vec![*x],
            Self::Test(Test::Different(x, y)) => vec![*x, *y],
            Self::Test(Test::Values(test)) => test.variables().collect(),
            Self::Filter(it) | Self::Set(_, it) => {
                it.inputs.iter().filter_map(|slot| slot.variable()).collect()
            }
            Self::Not(body) | Self::Group(NumberedGroup { body, .. }) => {
                body.iter().flat_map(Self::variables).collect()
            }
        }
    }
}

/// The atoms among `subgoals` themselves, in order.
pub(crate) fn atoms(subgoals: &[Subgoal]) -> impl Iterator<Item = NumberedAtom> {
    subgoals.iter().filter_map(Subgoal::atom)
}

impl NumberedRule {
    /// Whether `atom` is a column of the tuple that the rule makes, and so no premise.
    pub fn is_column(&self, atom: NumberedAtom) -> bool {
        self.tuple.is_some() && atom.slots[0].variable() == self.tuple
    }

    fn of_lower(LoweredRule { rule, tuple, .. }: &LoweredRule, ids: &ConstantIds) -> Self {
        let atom = |atom: &Atom| NumberedAtom::new(atom, AtomRelation::Facts, ids);
        let tests = rule.tests.iter().cloned().map(Subgoal::Test);
        Self {
            name: rule.name.clone(),
            unbound: vec![None; rule.variables.len()],
            body: rule.body.iter().map(atom).map(Subgoal::Atom).chain(tests).collect(),
            head: rule.head.iter().map(atom).collect(),
            tuple: *tuple,
        }
    }

    /// Its body starts with a subgoal for each of the rule's elements, in order. Given the rule's `stratum`, it also checks
    /// that an atom which reads the lower strata matches nothing of a higher one.
    pub fn of_upper(rule: &UpperRule, stratum: Option<usize>, ids: &ConstantIds) -> Self {
        let atom = |atom| NumberedAtom::new(atom, AtomRelation::Visible, ids);
        Self {
            name: rule.name.clone(),
            unbound: vec![None; rule.variables.len()],
            body: subgoals(&rule.body, rule.reads, stratum, ids),
            head: rule.head.iter().map(atom).collect(),
            tuple: None,
        }
    }
}

fn subgoals(elements: &[Element], reads: Reads, stratum: Option<usize>, ids: &ConstantIds) -> Vec<Subgoal> {
    let expression = |Expression { formula, inputs, .. }: &Expression| NumberedExpression {
        formula: formula.clone(),
        inputs: inputs.iter().map(|slot| NumberedSlot::new(slot, ids)).collect(),
    };
    let mut body = Vec::from_iter(elements.iter().map(|element| match element {
        Element::Atom(atom) => Subgoal::Atom(NumberedAtom::new(atom, AtomRelation::Visible, ids)),
        Element::Filter(condition) => Subgoal::Filter(expression(condition)),
        Element::Set(variable, value) => Subgoal::Set(*variable, expression(value)),
        Element::Not(reads, body) => Subgoal::Not(subgoals(body, *reads, stratum, ids)),
        Element::Group(group) => Subgoal::Group(NumberedGroup {
            keys: group.keys.clone(),
            body: subgoals(&group.body, reads, stratum, ids),
            aggregations: group.aggregations.clone(),
            cache: RefCell::default(),
        }),
    }));
    let readable = |atom| match reads {
        Reads::Base => Some(Subgoal::Readable(atom, None)),
        Reads::LowerStrata => stratum.map(|stratum| Subgoal::Readable(atom, Some(stratum))),
        Reads::OwnStratum => None,
    };
    body.extend(Vec::from_iter(atoms(&body).filter_map(readable)));
    body
}

/// The rules of the lower layer. There are none if the closure lacks a constant, which it does only before it has any triples.
#[derive(Default)]
pub(crate) struct LowerRules {
    /// With the constants just as they are spelled.
    pub as_written: Vec<NumberedRule>,
    /// With their representatives.
    pub as_stored: Vec<NumberedRule>,
    /// The id of `owl:sameAs`, if it equates terms.
    pub same_as: Option<Id>,
    /// The representative of each constant.
    pub representatives: HashMap<Id, Id>,
}

impl LowerRules {
    pub fn new(closure: &Closure, rules: &RuleSet) -> Result<Self, Error> {
        let slots = rules.rules.iter().flat_map(|rule| rule.body.iter().chain(&rule.head)).flatten();
        let constants = Vec::from_iter(slots.filter_map(Slot::constant).chain([SAME_AS]));
        let ids = |view| -> Result<Option<ConstantIds>, Error> {
            let keys = closure.keys(view, &Vec::from_iter(constants.iter().map(|text| text.as_bytes())))?;
            Ok(constants.iter().zip(keys).map(|(&text, key)| Some((text, key?))).collect())
        };
        let Some((own, stored)) = ids(View::Asserted)?.zip(ids(View::Stored)?) else {
            return Ok(Self::default());
        };
        let lowered = rules.lowered(Id::packed_relations_max(closure.layout().partitions));
        let numbered = |ids| lowered.iter().map(|rule| NumberedRule::of_lower(rule, ids)).collect();
        Ok(Self {
            as_written: numbered(&own),
            as_stored: numbered(&stored),
            same_as: rules.equality.then(|| own[SAME_AS]),
            representatives: own.iter().map(|(text, &id)| (id, stored[text])).collect(),
        })
    }

    /// The representative of `owl:sameAs`, if it equates terms.
    pub fn stored_same_as(&self) -> Option<Id> {
        self.same_as.map(|id| self.representatives[&id])
    }
}
