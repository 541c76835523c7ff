//! Finds rules that are valid but can never fire, and files without any rule, which is always a slip.
//!
//! They are refused when a user gives them. Those that a cluster has stored do no harm, and are still read.

use std::collections::HashSet;

use tessera_expression::Value;

use crate::helpers::{Helpers, NAMESPACE as HELPERS};
use crate::{Element, Group, RuleError, RuleFile, Slot, Test, is_ill_typed, n3, srl};

impl RuleFile {
    /// Fails if a file has no rule, or if a rule reads a helper relation that nothing concludes, or needs the value of a constant that has none,
    /// or would miss a language tag for its case.
    pub fn check_none_idle(files: &[Self]) -> Result<(), RuleError> {
        let (upper, lower): (Vec<_>, Vec<_>) = files.iter().cloned().partition(Self::is_upper);
        lower.iter().try_for_each(check_lower)?;
        upper.iter().try_for_each(srl::check_tags)?;
        let upper = srl::upper_layer(&upper)?;
        let is_empty = |file: &&Self| if file.is_upper() { srl::is_empty(file) } else { n3::is_empty(file) };
        if let Some(file) = files.iter().filter(|file| !file.is_none()).find(is_empty) {
            return Err(RuleError::NoRules(file.name.clone()));
        }
        let heads = upper.rules().flat_map(|(_, rule)| &rule.head).filter_map(|atom| atom[1].constant());
        let concluded = HashSet::<&str>::from_iter(heads.chain(upper.data.iter().map(|[_, p, _]| &**p)));
        for (_, rule) in upper.rules() {
            check_expressions(&rule.name, &rule.body)?;
            let mut read = rule.atoms().into_iter().filter_map(|(atom, _)| atom[1].constant());
            if let Some(name) = read.find(|it| it[1..].starts_with(HELPERS) && !concluded.contains(it)) {
                return idle(
                    &rule.name,
                    format!(
                        "no .srl rule concludes {name}, and the helper relations of an .n3 file are its own"
                    ),
                );
            }
        }
        Ok(())
    }
}

fn check_lower(file: &RuleFile) -> Result<(), RuleError> {
    let mut helpers = Helpers::default();
    let rules = file.rules_after(&mut helpers)?;
    let relation = |slot: &Slot| match slot {
        Slot::Helper { relation, .. } if !slot.is_asserted() => Some(*relation),
        _ => None,
    };
    let concluded =
        HashSet::<u32>::from_iter(rules.iter().flat_map(|it| &it.head).filter_map(|it| relation(&it[1])));
    for rule in &rules {
        for test in &rule.tests {
            if let Test::Values(test) = test {
                test.operands_by_value().try_for_each(|it| check_value(&rule.name, &it))?;
            }
        }
        if let Some(unknown) =
            rule.body.iter().filter_map(|it| relation(&it[1])).find(|it| !concluded.contains(it))
        {
            let (name, arguments) = helpers.name_of(unknown);
            return idle(
                &rule.name,
                format!(
                    "no rule of its file concludes helper:{name} with {arguments} arguments. Is it misspelt?"
                ),
            );
        }
    }
    Ok(())
}

fn check_expressions(rule: &str, body: &[Element]) -> Result<(), RuleError> {
    body.iter().try_for_each(|element| match element {
        Element::Atom(_) => Ok(()),
        Element::Filter(expression) | Element::Set(_, expression) => {
            expression.formula.operands_by_value().into_iter().try_for_each(|it| check_value(rule, it))
        }
        Element::Not(_, body) | Element::Group(Group { body, .. }) => check_expressions(rule, body),
    })
}

fn check_value(rule: &str, constant: &Value) -> Result<(), RuleError> {
    match constant.lexical().zip(constant.datatype()) {
        Some((text, datatype)) if is_ill_typed(constant) => idle(
            rule,
            format!(
                "{text:?} is not a valid <{datatype}>, and has no value. To match that very term, write it in a triple pattern"
            ),
        ),
        _ => Ok(()),
    }
}

fn idle(rule: &str, why: String) -> Result<(), RuleError> {
    Err(RuleError::Idle { rule: rule.to_owned(), why })
}
