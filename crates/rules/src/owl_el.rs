//! How `owl-el` changes when it is used together with another built-in set.
//!
//! It then derives no *edges* (`C p D` between classes), since the other set would read them as facts about individuals.
//! Alone, it reads only asserted facts about individuals, to tell them from its edges. Without edges it can read derived
//! facts too.

use crate::{Atom, Rule, RuleSet, SAME_AS, Slot, Test};

/// The label of the rules that show edges.
const EDGE: &str = "el-edge";

/// The label of the rule that reports the restrictions whose edges are left out.
const NO_EDGE: &str = "el-no-edge";

/// The file's `rules` that apply.
pub(crate) fn select(mut rules: Vec<Rule>, is_alone: bool) -> Vec<Rule> {
    rules.retain(|rule| rule.name != if is_alone { NO_EDGE } else { EDGE });
    for rule in rules.iter_mut().filter(|_| !is_alone) {
        rule.body.retain(|atom| !atom[1].is_asserted());
        if rule.name == NO_EDGE {
            rule.name = "ignored".to_owned();
        }
    }
    rules
}

/// The label of the rule that marks the cliques with two IRIs.
const TWO_IRIS: &str = "el-equal-names";

/// The `rules` in all their [forms], and the rule that those rely on. The `others` only keep their helper relations apart.
pub(crate) fn under_equality(rules: &[Rule], others: &[Rule]) -> Vec<Rule> {
    let atoms = rules.iter().chain(others).flat_map(|rule| rule.body.iter().chain(&rule.head));
    let number = |atom: &Atom| match atom[1] {
        Slot::Helper { relation, .. } if !atom[1].is_asserted() => relation + 1,
        _ => 0,
    };
    let two_iris = Slot::Helper { relation: atoms.map(number).max().unwrap_or(0), arguments: Vec::new() };
    let marks = (!rules.is_empty()).then(|| Rule {
        name: TWO_IRIS.to_owned(),
        variables: vec!["a".to_owned(), "b".to_owned()],
        body: vec![[Slot::Variable(0), Slot::Constant(SAME_AS.to_owned()), Slot::Variable(1)]],
        tests: vec![Test::Iri(0), Test::Iri(1), Test::Different(0, 1)],
        head: vec![[Slot::Variable(0), two_iris.clone(), Slot::Variable(1)]],
    });
    rules.iter().flat_map(|rule| forms(rule, &two_iris)).chain(marks).collect()
}

/// `rule`, and each form of it in which an atom stands in for some of its tests on terms.
///
/// A test sees whichever member represents a clique at the time, so its outcome would depend on the order of merges.
/// Together these rules do not. A clique that has an IRI is represented by one, so that test needs no other form. An IRI differs from
/// itself if it is equal to another IRI: this decides what is a named class, and so what is reported, and must be exact. For the other tests
/// a term with any `owl:sameAs` counts as a blank node and as different from itself, which gives only true facts.
fn forms(rule: &Rule, two_iris: &Slot) -> Vec<Rule> {
    let (mut forms, same_as) = (vec![rule.clone()], Slot::Constant(SAME_AS.to_owned()));
    for test in &rule.tests {
        let (a, predicate, b) = match *test {
            Test::Blank(a) => (a, &same_as, a),
            Test::Different(a, b) if [a, b].iter().any(|&it| rule.tests.contains(&Test::Iri(it))) => {
                (a, two_iris, b)
            }
            Test::Different(a, b) => (a, &same_as, b),
            Test::Iri(_) | Test::Resource(_) | Test::Values(_) => continue,
        };
        for mut form in forms.clone() {
            form.tests.retain(|other| other != test);
            form.body.push([Slot::Variable(a), predicate.clone(), Slot::Variable(b)]);
            forms.push(form);
        }
    }
    forms
}

impl RuleSet {
    /// The binary helper relation that relates any two equal IRIs, if there is one. Its rule never sees two members of a clique that is stored
    /// as one term. So whoever merges two cliques that both have an IRI must relate the new representative to itself.
    pub fn equal_iris(&self) -> Option<u32> {
        let rule = self.rules.iter().find(|rule| rule.name == TWO_IRIS && rule.tells_terms_apart())?;
        let Slot::Helper { relation, .. } = rule.head[0][1] else { return None };
        self.equality.then_some(relation)
    }
}
