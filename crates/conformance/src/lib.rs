//! Small random reasoning problems, and the means to compare two reasoners on them.
//! The suites are in `tests/`; those that need the binary are in `crates/cli/tests/oracle.rs`.

mod case;
mod data_ranges;
pub mod engine;
pub mod history;
mod large;
pub mod naive;
mod owl;
mod random;
mod shapes;
mod stratified;
mod values;

use tessera_rdf::{Chunk, Format, parse_document};
use tessera_reference::{Form, ReferenceClosure};
use tessera_rules::RuleSet;

pub use case::{Case, Triple, check_cases, check_random_cases, chunk, compare, seed_step};
use engine::{Checkpoint, Setting};
pub use stratified::DrawnRule;

/// The expanded closure of `chunk`, as sorted lines.
///
/// # Panics
/// Unless the reference reasoner and the engine, with one worker and with several, all give the same.
pub fn agreed_closure(rules: &RuleSet, chunk: &Chunk) -> Vec<String> {
    let expected = ReferenceClosure::of(rules, [chunk]).sorted_lines(Form::Expanded);
    for workers in [1, 3] {
        let found =
            Setting::usual(workers).finish(rules, &Checkpoint::empty(workers * 2), &[vec![chunk.clone()]]);
        let found = found.expect("a finished execution").sorted_lines(tessera_query::Form::Expanded);
        compare("the engine", &expected, &found).unwrap_or_else(|difference| panic!("{difference}"));
    }
    expected
}

/// Parses Turtle that needs no prefixes and no last full stop, and may have `=` for `owl:sameAs`.
pub fn turtle(text: &str) -> Chunk {
    let prefixes = "PREFIX : <x:> PREFIX t: <urn:tessera:> PREFIX owl: <http://www.w3.org/2002/07/owl#> \
        PREFIX rdf: <http://www.w3.org/1999/02/22-rdf-syntax-ns#> PREFIX rdfs: <http://www.w3.org/2000/01/rdf-schema#> \
        PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>";
    let text = text.trim_end_matches([' ', '.']).replace(" = ", " owl:sameAs ");
    let end = if text.is_empty() { "" } else { "." };
    parse_document(format!("{prefixes} {text} {end}"), Format::Turtle).expect("valid Turtle")
}

/// The triples of [`turtle`], as sorted lines.
pub fn turtle_lines(text: &str) -> Vec<String> {
    naive::lines(turtle(text).iter().map(|triple| triple.map(|term| str::from_utf8(term).expect("UTF-8"))))
}
