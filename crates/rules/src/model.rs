//! Safe positive Datalog over triples.

use crate::{ASSERTED, Operator, UpperLayer, ValueTest};

/// The predicate that equates terms.
pub const SAME_AS: &str = "<http://www.w3.org/2002/07/owl#sameAs>";

/// One position of an atom.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Slot {
    /// A position in [`Rule::variables`].
    Variable(usize),
    /// An IRI or a literal, in canonical N-Triples text.
    Constant(String),
    /// In place of a predicate, a relation that only the atoms that name it can see. Its facts are no part of the
    /// closure. Like any others they have no literal as subject, and equal terms replace each other in them.
    Helper {
        /// Counted from 0 across the rule set, or [`ASSERTED`].
        relation: u32,
        /// The variables in its further places. The first of them, like a predicate, holds only resources.
        arguments: Vec<usize>,
    },
}

impl Slot {
    /// The arguments of a helper relation. Any other slot has none.
    pub fn arguments(&self) -> &[usize] {
        if let Self::Helper { arguments, .. } = self { arguments } else { &[] }
    }

    /// Its text, if it is a constant.
    pub fn constant(&self) -> Option<&str> {
        if let Self::Constant(text) = self { Some(text) } else { None }
    }

    /// Whether it is the relation [`ASSERTED`].
    pub fn is_asserted(&self) -> bool {
        matches!(self, Self::Helper { relation: ASSERTED, .. })
    }

    /// The variable that it is, or the arguments that it has.
    pub fn variables(&self) -> &[usize] {
        if let Self::Variable(variable) = self { std::slice::from_ref(variable) } else { self.arguments() }
    }
}

/// A pattern for subject, predicate and object.
pub type Atom = [Slot; 3];

/// A condition on variables that the body's atoms bind.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Test {
    /// The variable is not a literal.
    Resource(usize),
    /// The variable is an IRI. With [`RuleSet::equality`], only in `owl-el`, which is written for that.
    Iri(usize),
    /// The variable is a blank node. The same holds of it.
    Blank(usize),
    /// The variables are two different terms. With [`RuleSet::equality`], only there, or where the head equates just
    /// these two.
    Different(usize, usize),
    /// Two literals have values that compare in a given way.
    Values(ValueTest),
}

/// Whenever the body's atoms and tests hold, each head atom does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rule {
    /// What reports and explanations call the rule.
    pub name: String,
    /// The variables' names. Each occurs in an atom of the body, except for a [`Rule::skolem_variable`].
    pub variables: Vec<String>,
    /// The premises. With none, the head simply holds.
    pub body: Vec<Atom>,
    /// Further conditions on the premises.
    pub tests: Vec<Test>,
    /// The conclusions. One with a literal as subject or predicate derives nothing.
    pub head: Vec<Atom>,
}

impl Rule {
    /// The `?e` of a head `?s (helper:name ?a ?b) ?e`, if the body does not bind it. It stands for a new blank node, one for
    /// each `?s`, `?a` and `?b`. Only `owl-el` has such rules.
    pub fn skolem_variable(&self) -> Option<usize> {
        let [[_, _, Slot::Variable(object)]] = self.head[..] else { return None };
        let mut bound = self.body.iter().flatten().flat_map(Slot::variables);
        bound.all(|&variable| variable != object).then_some(object)
    }

    /// Whether all that it concludes is `owl:sameAs` between these two variables.
    pub(crate) fn equates(&self, a: usize, b: usize) -> bool {
        let same = |a, b| [[Slot::Variable(a), Slot::Constant(SAME_AS.to_owned()), Slot::Variable(b)]];
        self.head == same(a, b) || self.head == same(b, a)
    }

    pub(crate) fn checks_datatypes(&self) -> bool {
        let checks = |test: &ValueTest| Operator::ON_DATATYPES.contains(&test.operator);
        self.tests.iter().any(|test| matches!(test, Test::Values(test) if checks(test)))
    }

    /// Whether it could conclude something of one term and not of an equal one.
    pub(crate) fn tells_terms_apart(&self) -> bool {
        let tells = |test: &Test| match *test {
            Test::Iri(_) | Test::Blank(_) => true,
            Test::Different(a, b) => !self.equates(a, b),
            Test::Resource(_) | Test::Values(_) => false,
        };
        self.tests.iter().any(tells) || self.reads_asserted()
    }

    fn reads_asserted(&self) -> bool {
        self.body.iter().any(|atom| atom[1].is_asserted())
    }
}

/// Rules that run together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RuleSet {
    /// The rules that are left to evaluate, which with `equality` excludes the four that it stands for.
    pub rules: Vec<Rule>,
    /// Whether the rules said that `owl:sameAs` is symmetric and replaces terms in every position.
    /// Equal terms may then be stored as one.
    pub equality: bool,
    /// The rules that read what these conclude, and negate, count and compute.
    pub upper: UpperLayer,
}

impl RuleSet {
    /// The position that stands for the upper layer's `DATA`. Before it come the `rules`, and then that layer's.
    pub fn position_of_data(&self) -> usize {
        self.rules.len() + self.upper.strata.iter().map(Vec::len).sum::<usize>()
    }

    /// The name of the rule at a [position](Self::position_of_data).
    pub fn name(&self, position: usize) -> &str {
        let upper =
            || self.upper.rules().nth(position - self.rules.len()).map_or("DATA", |(_, rule)| &rule.name);
        self.rules.get(position).map_or_else(upper, |rule| &rule.name)
    }

    /// Whether the relation [`ASSERTED`] must be filled. That is never so with `equality`.
    pub fn reads_asserted(&self) -> bool {
        self.rules.iter().any(Rule::reads_asserted)
    }
}
