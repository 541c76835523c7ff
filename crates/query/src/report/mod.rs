//! The parts of a run's report that are read from the closure.

mod changes;
mod contradictions;
mod ignored;
mod roots;
mod unchecked;

use std::sync::LazyLock;

use tessera_rules::{RuleFile, RuleSet};

/// Reports are kept in the catalog, which must stay small however long a term is.
const NAME_BYTES_MAX: usize = 1000;

static BUILT_IN_SETS: LazyLock<[(&str, RuleSet); RuleFile::BUILT_IN_SETS.len()]> = LazyLock::new(|| {
    let parse = |name| RuleSet::parse(&RuleFile::resolve(name)?);
    RuleFile::BUILT_IN_SETS.map(|name| (name, parse(name).expect("the built-in rules are valid")))
});

fn shortened(term: &str) -> String {
    let kept = &term[..term.floor_char_boundary(NAME_BYTES_MAX)];
    if kept.len() < term.len() { format!("{kept}…>") } else { term.to_owned() }
}
