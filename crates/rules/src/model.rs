//! Safe positive Datalog over triples.

use crate::{Atom, BuiltIn, SAME_AS, Slot, UpperLayer, ValueTest};

/// A condition on variables that the body's atoms bind.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Test {
    /// The variable is not a literal.
    Resource(usize),
    /// The variable is an IRI. Under [`RuleSet::equality`] only `owl-el` may use it, since it could tell equal terms apart.
    Iri(usize),
    /// The variable is a blank node. It is restricted in the same way.
    Blank(usize),
    /// The variables are two different terms. It is restricted too, except in a rule whose head equates just these two.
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

    /// Whether it reports literals that contradict an axiom.
    pub(crate) fn checks_datatypes(&self) -> bool {
        let checks = |test: &ValueTest| BuiltIn::ON_DATATYPES.contains(&test.operator);
        self.tests.iter().any(|test| matches!(test, Test::Values(test) if checks(test)))
            && self.head.iter().any(|atom| atom[1].constant() == Some("<urn:tessera:violates>"))
    }

    /// Whether it reads its axioms only for the sake of literals.
    pub(crate) fn is_about_datatypes(&self) -> bool {
        self.checks_datatypes() || self.name.starts_with("dt-") || self.name == "el-datatype"
    }

    /// Whether it could conclude something of one term and not of an equal one.
    pub fn tells_terms_apart(&self) -> bool {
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
    /// Statistics name rules by position: first the lower layer's `rules`, then the upper layer's, and last its `DATA`, which
    /// has this one. Beyond it are the rules that a run takes out of the closure.
    pub fn position_of_data(&self) -> usize {
        self.rules.len() + self.upper.strata.iter().map(Vec::len).sum::<usize>()
    }

    /// The name of the rule at a [position](Self::position_of_data).
    pub fn name(&self, position: usize) -> &str {
        let other = || if position > self.position_of_data() { "removed rules" } else { "DATA" };
        let upper =
            || self.upper.rules().nth(position - self.rules.len()).map_or_else(other, |(_, rule)| &rule.name);
        self.rules.get(position).map_or_else(upper, |rule| &rule.name)
    }

    /// Whether loading and merging store the same triples under both. Only then can a closure go from one to the other without a rebuild.
    pub fn stores_like(&self, other: &Self) -> bool {
        let traits = |rules: &Self| (rules.equality, rules.reads_asserted(), rules.equal_iris());
        traits(self) == traits(other)
    }

    /// Whether the relation [`ASSERTED`](crate::ASSERTED) must be filled. That is never so with `equality`.
    pub fn reads_asserted(&self) -> bool {
        self.rules.iter().any(Rule::reads_asserted)
    }
}
