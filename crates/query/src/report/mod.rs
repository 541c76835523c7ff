//! The parts of a run's report that are read from the closure.

mod changes;
mod contradictions;
mod gaps;
mod ignored;
mod predicates;
mod roots;
mod sides;
mod unchecked;

use std::sync::LazyLock;

use tessera_rules::{RuleFile, RuleSet};
use tessera_store::Id;

use crate::error::Result;
use crate::{Closure, View};

/// Reports are kept in the catalog, which must stay small however long a term is.
const NAME_BYTES_MAX: usize = 1000;
/// Ends a term that is longer.
const SHORTENED: &str = "…>";

static BUILT_IN_SETS: LazyLock<[(&str, RuleSet); RuleFile::BUILT_IN_SETS.len()]> = LazyLock::new(|| {
    let parse = |name| RuleSet::parse(&RuleFile::resolve(name)?);
    RuleFile::BUILT_IN_SETS.map(|name| (name, parse(name).expect("the built-in rules are valid")))
});

/// The canonical text of a name with the prefix `rdf:`, `rdfs:` or `owl:`.
fn iri(name: &str) -> String {
    match name.split_once(':') {
        Some(("rdf", local)) => format!("<http://www.w3.org/1999/02/22-rdf-syntax-ns#{local}>"),
        Some(("rdfs", local)) => format!("<http://www.w3.org/2000/01/rdf-schema#{local}>"),
        Some(("owl", local)) => format!("<http://www.w3.org/2002/07/owl#{local}>"),
        _ => unreachable!("{name} has another prefix"),
    }
}

/// As much of `term` as a report has.
pub fn shortened(term: &[u8]) -> String {
    let start = String::from_utf8_lossy(&term[..term.len().min(2 * NAME_BYTES_MAX)]);
    let kept = &start[..start.floor_char_boundary(NAME_BYTES_MAX)];
    if kept.len() < start.len() { format!("{kept}{SHORTENED}") } else { start.into_owned() }
}

impl Closure {
    /// A term for each of `keys`, as a report has it.
    fn shortened_names(&self, view: View, keys: &[Id]) -> Result<Vec<String>> {
        let mut names = Vec::new();
        self.for_each_texts(view, keys, |_, texts| {
            names.extend(texts.iter().copied().map(shortened));
            Ok(())
        })?;
        Ok(names)
    }
}
