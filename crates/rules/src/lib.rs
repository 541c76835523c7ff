//! Rules as data: the model, its Notation3 syntax and the built-in sets. Nothing here evaluates a rule.
//!
//! ```
//! use tessera_rules::{RuleFile, RuleSet};
//!
//! let rules = RuleSet::parse(&RuleFile::resolve("owl-horst")?)?;
//! assert!(rules.equality);
//! # Ok::<(), tessera_rules::RuleError>(())
//! ```

mod constructs;
mod cost;
mod datatypes;
mod error;
mod file;
mod helpers;
mod literal;
mod lowering;
mod model;
mod n3;
mod shape;
mod value_test;

use std::collections::HashMap;

pub use constructs::{Construct, Omission, Reading};
pub use error::{Refusal, RuleError};
pub use file::RuleFile;
pub use helpers::ASSERTED;
pub use lowering::LoweredRule;
pub use model::{Atom, Rule, RuleSet, SAME_AS, Slot, Test};
pub use value_test::{Operator, ValueTest};

/// How many renamings are tried in all. Then rules are no longer compared: a repeated one only costs time.
const RENAMINGS_MAX: usize = 2_000_000;

impl RuleSet {
    /// The rules of all `files`, each once, with the four rules of equality replaced by the flag.
    pub fn parse(files: &[RuleFile]) -> Result<Self, RuleError> {
        RuleFile::check_el_is_alone(files)?;
        let mut rules: Vec<Rule> = Vec::new();
        let mut by_constants = HashMap::<_, Vec<usize>>::new();
        let mut renamings = 0;
        let mut helpers = helpers::Helpers::default();
        for file in files {
            for rule in file.rules_after(&mut helpers)? {
                let alike = by_constants.entry(rule.constants()).or_default();
                renamings += alike.len() * rule.renamings();
                if renamings > RENAMINGS_MAX || !alike.iter().any(|&known| rules[known].same_shape(&rule)) {
                    alike.push(rules.len());
                    rules.push(rule);
                }
            }
        }
        let four = Rule::equality();
        let equality = four.iter().all(|wanted| rules.iter().any(|rule| rule.same_shape(wanted)));
        if equality {
            rules.retain(|rule| !four.iter().any(|implied| implied.same_shape(rule)));
            if let Some(rule) = rules.iter().find(|rule| rule.tells_terms_apart()) {
                return Err(RuleError::TellsEqualTermsApart(rule.name.clone()));
            }
        }
        Ok(Self { rules, equality })
    }
}

impl Rule {
    /// The four rules that [`RuleSet::equality`] stands for.
    pub fn equality() -> Vec<Self> {
        RuleFile::equality().rules().expect("the built-in rules are valid")
    }
}
