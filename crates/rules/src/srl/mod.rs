//! Reads [SPARQL 1.2 RL](https://www.w3.org/TR/sparql12-rl/), as drafted in November 2026, as the upper layer.
//!
//! One error is enough to refuse all the files. Besides what the draft forbids, it is an error to equate terms, to call
//! a function that gives another result each time, and to use RDF 1.2.

mod expressions;
mod imports;
mod parser;
mod rules;
mod strata;
mod terms;
mod tokens;
mod triples;
mod variables;

use std::collections::{HashMap, HashSet};

pub(crate) use imports::with_imports;

use self::tokens::LocatedError;
use crate::{RuleError, RuleFile, SrlError, UpperLayer};

/// What `files` say together.
pub(crate) fn upper_layer(files: &[RuleFile]) -> Result<UpperLayer, RuleError> {
    let (mut data, mut rules, mut texts) = (Vec::new(), Vec::new(), HashSet::new());
    for file in files {
        let mut document = rules::read(file).map_err(|error| error.in_file(file))?;
        for (target, offset) in document.imports {
            if !imports::is_among(&imports::name_of(file, &target), files) {
                return Err(LocatedError { offset, cause: SrlError::NotImported }.in_file(file));
            }
        }
        // One file may have come by two paths, and must not make its blank nodes twice.
        if texts.insert(&file.text) {
            data.append(&mut document.data);
            rules.append(&mut document.rules);
        }
    }
    let mut repeats = HashMap::new();
    for rule in &mut rules {
        let repeat: &mut u128 = repeats.entry(rule.identity).or_default();
        rule.identity = rule.identity.wrapping_add(*repeat);
        *repeat += 1;
    }
    Ok(UpperLayer { data, strata: strata::stratify(rules)? })
}
