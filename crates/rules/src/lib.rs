//! Rules as data: the model, its two syntaxes (Notation3 and SPARQL-RL) and the built-in sets. Nothing here evaluates a rule.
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
mod lowering;
mod model;
mod n3;
mod owl_el;
mod ranges;
mod shape;
mod srl;
mod upper;
mod value_test;

use std::collections::HashMap;

pub use constructs::{Construct, Omission, Reading};
pub use cost::Trial;
pub use error::{Mistake, Refusal, RuleError};
pub use file::RuleFile;
pub use helpers::ASSERTED;
pub use lowering::LoweredRule;
pub use model::{Atom, Rule, RuleSet, SAME_AS, Slot, Test};
pub use ranges::SortKey;
pub use upper::{Aggregation, Element, Expression, Group, Reads, UpperLayer, UpperRule};
pub use value_test::{Operand, Operator, ValueTest};

/// How many renamings are tried in all. Then rules are no longer compared: a repeated one only costs time.
const RENAMINGS_MAX: usize = 2_000_000;

impl RuleSet {
    /// The rules of all `files`, each once, with the four rules of equality replaced by the flag.
    pub fn parse(files: &[RuleFile]) -> Result<Self, RuleError> {
        let (upper, files): (Vec<_>, Vec<_>) = files.iter().cloned().partition(RuleFile::is_upper);
        let is_el_alone = RuleFile::is_el_alone(&files);
        // Its helper relations are the largest, and the first three with an argument are the cheapest.
        let (el, others): (Vec<_>, Vec<_>) = files.iter().partition(|file| file.is_el());
        let mut rules: Vec<Rule> = Vec::new();
        let mut by_constants = HashMap::<_, Vec<usize>>::new();
        let mut renamings = 0;
        let mut helpers = helpers::Helpers::default();
        let el = el.first().map(|file| file.rules_after(&mut helpers)).transpose()?;
        let mut el = owl_el::select(el.unwrap_or_default(), is_el_alone);
        for file in others {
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
            let mut checked = el.iter().filter(|_| is_el_alone).chain(&rules);
            if let Some(rule) = checked.find(|rule| rule.tells_terms_apart()) {
                return Err(RuleError::TellsEqualTermsApart(rule.name.clone()));
            }
            el = el.iter().flat_map(owl_el::under_equality).collect();
        }
        el.append(&mut rules);
        Ok(Self { rules: el, equality, upper: srl::upper_layer(&upper)? })
    }
}

impl Rule {
    /// The four rules that [`RuleSet::equality`] stands for.
    pub fn equality() -> Vec<Self> {
        RuleFile::equality().rules().expect("the built-in rules are valid")
    }
}
