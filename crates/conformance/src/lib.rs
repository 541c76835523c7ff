//! Small random reasoning problems, and the means to hold two reasoners against each other on them.
//! The suites are in `tests/`; those that need the binary are in `crates/cli/tests/oracle.rs`.

mod case;
pub mod engine;
pub mod history;
pub mod naive;
mod random;
mod values;

use tessera_rdf::Chunk;
use tessera_reference::{Closure, Form};
use tessera_rules::RuleSet;

pub use case::{Case, Triple, check_random_cases, chunk, compare};
use engine::{Checkpoint, Setting};
pub use values::ENGINE_TESTS_VALUES;

/// The expanded closure of `chunk`, as sorted lines.
///
/// # Panics
/// Unless the reference reasoner and the engine, with one worker and with several, all give the same.
pub fn agreed_closure(rules: &RuleSet, chunk: &Chunk) -> Vec<String> {
    let expected = Closure::of(rules, [chunk]).sorted_lines(Form::Expanded);
    for workers in [1, 3] {
        let found =
            Setting::usual(workers).finish(rules, &Checkpoint::empty(workers * 2), &[vec![chunk.clone()]]);
        let found = found.expect("a finished job").sorted_lines(tessera_query::Form::Expanded);
        compare("the engine", &expected, &found).unwrap_or_else(|difference| panic!("{difference}"));
    }
    expected
}
