//! How `owl-el` changes when it is used together with another built-in set.
//!
//! It then derives no *edges* (`C p D` between classes), since the other set would read them as facts about individuals.
//! Alone, it reads only asserted facts about individuals, to tell them from its edges. Without edges it can read derived
//! facts too.

use crate::{Rule, SAME_AS, Slot, Test};

/// The label of the rules that show edges.
const EDGE: &str = "el-edge";

/// The file's `rules` that apply.
pub(crate) fn select(mut rules: Vec<Rule>, is_alone: bool) -> Vec<Rule> {
    if !is_alone {
        rules.retain(|rule| rule.name != EDGE);
        rules.iter_mut().for_each(|rule| rule.body.retain(|atom| !atom[1].is_asserted()));
    }
    rules
}

/// `rule`, and each form of it in which `owl:sameAs` stands in for some of its tests on terms.
///
/// A test sees whichever member represents a clique at the time, so its outcome would depend on the order of merges.
/// Together these rules do not: a term with an equal counts as an IRI, as a blank node, and as different from itself.
pub(crate) fn under_equality(rule: &Rule) -> Vec<Rule> {
    let mut forms = vec![rule.clone()];
    for test in &rule.tests {
        let (a, b) = match *test {
            Test::Iri(a) | Test::Blank(a) => (a, a),
            Test::Different(a, b) => (a, b),
            Test::Resource(_) | Test::Values(_) => continue,
        };
        for mut form in forms.clone() {
            form.tests.retain(|other| other != test);
            form.body.push([Slot::Variable(a), Slot::Constant(SAME_AS.to_owned()), Slot::Variable(b)]);
            forms.push(form);
        }
    }
    forms
}
