//! Reads [SPARQL 1.2 RL](https://www.w3.org/TR/sparql12-rl/), as drafted in November 2026, as the upper layer.
//!
//! The first mistake refuses all the files. Beyond what the draft forbids, so does whatever would equate terms, give
//! another result each time, or need RDF 1.2.

mod expressions;
mod imports;
mod rules;
mod strata;
mod terms;
mod tokens;
mod triples;
mod variables;

pub(crate) use self::strata::can_match;
use std::collections::{HashMap, HashSet};

pub(crate) use imports::with_imports;

use crate::{Mistake, RuleError, RuleFile, UpperLayer, UpperRule};

/// How many characters of a line are shown on each side of a mistake.
const CONTEXT_MAX: usize = 100;

/// A mistake, and how many bytes of its file come before it.
struct Fault {
    offset: usize,
    mistake: Mistake,
}

type Parsed<T> = Result<T, Fault>;

/// What one file says.
struct Document {
    data: Vec<[String; 3]>,
    rules: Vec<UpperRule>,
    /// Each with its offset.
    imports: Vec<(String, usize)>,
}

/// What `files` say together.
pub(crate) fn upper_layer(files: &[RuleFile]) -> Result<UpperLayer, RuleError> {
    let (mut data, mut rules, mut texts) = (Vec::new(), Vec::new(), HashSet::new());
    for file in files {
        let mut document = rules::read(file).map_err(|fault| fault.in_file(file))?;
        for (target, offset) in document.imports {
            if !imports::is_among(&imports::name_of(file, &target), files) {
                return Err(Fault { offset, mistake: Mistake::NotImported }.in_file(file));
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

impl Fault {
    fn in_file(self, file: &RuleFile) -> RuleError {
        let (before, after) = file.text.split_at(self.offset);
        let left = before.rsplit('\n').next().unwrap_or_default();
        let right = after.lines().next().unwrap_or_default();
        let column = left.chars().count();
        let shown =
            left.chars().skip(column.saturating_sub(CONTEXT_MAX)).chain(right.chars().take(CONTEXT_MAX));
        let shown =
            String::from_iter(shown.map(|character| if character.is_control() { ' ' } else { character }));
        RuleError::Mistaken {
            place: format!("{}:{}:{}", file.name, 1 + before.matches('\n').count(), 1 + column),
            mistake: self.mistake,
            excerpt: format!("  {shown}\n  {}^", " ".repeat(column.min(CONTEXT_MAX))),
        }
    }
}
