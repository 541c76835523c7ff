//! Rules as data: the model, its Notation3 syntax and the built-in sets. Nothing here evaluates a rule.

mod model;

pub use model::{Atom, Rule, RuleSet, SAME_AS, Slot, Test};
