//! `REGEX` and `REPLACE` with a large pattern. `spareval` takes one that compiles to over 1 MB for invalid, so that it
//! matches nothing, and `\w{30}` is enough for that. Here only the sandbox limits its size.

use std::sync::Arc;

use oxrdf::{Literal, NamedNode, Term, vocab::xsd};
use parking_lot::Mutex;
use regex::{Regex, RegexBuilder};
use spareval::QueryEvaluator;
use spargebra::algebra::{Expression, Function};

use super::algebra::operands_mut;

const SPAREVAL_BYTES_MAX: usize = 1_000_000;
const KEPT_PATTERNS_MAX: usize = 16;
/// No valid IRIs, so that no query can call them.
const REGEX: &str = "match any pattern";
const REPLACE: &str = "replace any pattern";

/// Leaves to `spareval`, which is quicker, only the calls whose pattern is a constant that it can compile.
pub(super) fn correct(expression: &mut Expression) {
    operands_mut(expression).into_iter().for_each(correct);
    let Expression::FunctionCall(function, arguments) = expression else { return };
    let (name, flags_position) = match function {
        Function::Regex => (REGEX, 2),
        Function::Replace => (REPLACE, 3),
        _ => return,
    };
    let constant = |position: usize| match arguments.get(position) {
        Some(Expression::Literal(literal)) => Some(literal.value()),
        Some(_) => None,
        None => Some(""),
    };
    let constants = constant(1).zip(constant(flags_position));
    if constants.and_then(|(pattern, flags)| compile(pattern, flags, SPAREVAL_BYTES_MAX)).is_none() {
        *function = Function::Custom(NamedNode::new_unchecked(name));
    }
}

/// Adds the functions that [`correct`] calls.
pub(super) fn add_functions(evaluator: QueryEvaluator) -> QueryEvaluator {
    let [for_regex, for_replace] = [(); 2].map(|()| Compiled::default());
    evaluator
        .with_custom_function(NamedNode::new_unchecked(REGEX), move |arguments| {
            let [text, pattern, flags @ ..] = arguments else { return None };
            Some(Literal::from(for_regex.get(pattern, flags)?.is_match(string(text)?.value())).into())
        })
        .with_custom_function(NamedNode::new_unchecked(REPLACE), move |arguments| {
            let [text, pattern, replacement, flags @ ..] = arguments else { return None };
            let (text, regex) = (string(text)?, for_replace.get(pattern, flags)?);
            let replaced = regex.replace_all(text.value(), simple(replacement)?);
            Some(match text.language() {
                Some(language) => Literal::new_language_tagged_literal_unchecked(replaced, language).into(),
                None => Literal::new_simple_literal(replaced).into(),
            })
        })
}

/// The last few patterns with their flags, which seldom change from row to row.
#[derive(Default)]
struct Compiled(Mutex<Vec<Entry>>);

type Entry = ([String; 2], Option<Arc<Regex>>);

impl Compiled {
    fn get(&self, pattern: &Term, flags: &[Term]) -> Option<Arc<Regex>> {
        let (key, mut kept) = ([simple(pattern)?, flags.first().map_or(Some(""), simple)?], self.0.lock());
        if let Some((_, regex)) = kept.iter().find(|(known, _)| *known == key) {
            return regex.clone();
        }
        kept.truncate(KEPT_PATTERNS_MAX - 1);
        kept.insert(0, (key.map(str::to_owned), compile(key[0], key[1], usize::MAX).map(Arc::new)));
        kept[0].1.clone()
    }
}

fn compile(pattern: &str, flags: &str, bytes_max: usize) -> Option<Regex> {
    let pattern = if flags.contains('q') { regex::escape(pattern) } else { pattern.to_owned() };
    let mut builder = RegexBuilder::new(&pattern);
    builder.size_limit(bytes_max).case_insensitive(flags.contains('i')).multi_line(flags.contains('m'));
    builder.dot_matches_new_line(flags.contains('s')).ignore_whitespace(flags.contains('x'));
    builder.build().ok().filter(|_| flags.chars().all(|flag| "imqsx".contains(flag)))
}

/// A string, with or without a language.
fn string(term: &Term) -> Option<&Literal> {
    let Term::Literal(text) = term else { return None };
    (text.datatype() == xsd::STRING || text.language().is_some()).then_some(text)
}

fn simple(term: &Term) -> Option<&str> {
    string(term).filter(|text| text.language().is_none()).map(Literal::value)
}
