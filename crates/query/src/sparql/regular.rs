//! Bounds the time that a regular expression takes.
//!
//! One search cannot be interrupted, but at worst it takes each position of the pattern through each byte of the
//! text. So that product is limited. `REPLACE` may search once for each match, so it is done here, with pauses.

use oxrdf::{Literal, Term, vocab::xsd};
use regex::{Regex, RegexBuilder};
use regex_syntax::ast::{Ast, RepetitionKind, RepetitionRange, parse::ParserBuilder};

use super::function::Arguments;
use crate::error::Result;

/// For one search: about a second if the pattern is the worst of its size, and far less otherwise.
pub(super) const STEPS_MAX: usize = 1 << 27;
/// `spareval` has the same limit. It leaves room for fewer positions than the next constant says.
const COMPILED_BYTES_MAX: usize = 1_000_000;
const POSITIONS_MAX: usize = 1 << 16;

/// Whether `pattern` may be searched for in a text of `bytes`.
pub(super) fn fits(pattern: &str, bytes: usize) -> bool {
    bytes <= STEPS_MAX / POSITIONS_MAX || bytes <= STEPS_MAX / steps_per_byte(pattern)
}

/// A bound for any flags, which decide whether `pattern` is quoted and whether its spaces count.
pub(super) fn steps_per_byte(pattern: &str) -> usize {
    let parse = |spaced| ParserBuilder::new().ignore_whitespace(spaced).build().parse(pattern).ok();
    let readings = [false, true].into_iter().filter_map(parse);
    readings.map(|ast| positions(&ast)).fold(pattern.len() + 1, usize::max).min(POSITIONS_MAX)
}

fn positions(ast: &Ast) -> usize {
    let sum = |parts: &[Ast]| parts.iter().map(positions).sum();
    1 + match ast {
        Ast::Concat(all) => sum(&all.asts),
        Ast::Alternation(any) => sum(&any.asts),
        Ast::Group(group) => positions(&group.ast),
        Ast::Repetition(repetition) => {
            use RepetitionRange::{AtLeast, Bounded, Exactly};
            let copies = match repetition.op.kind {
                RepetitionKind::Range(Exactly(most) | AtLeast(most) | Bounded(_, most)) => most.max(1),
                _ => 1,
            };
            (positions(&repetition.ast) * copies as usize).min(POSITIONS_MAX)
        }
        _ => 0,
    }
}

/// `REPLACE`. It keeps the last pattern and flags compiled, as they seldom change from row to row.
#[derive(Default)]
pub(super) struct Replacer(Option<([String; 2], Option<Regex>, usize)>);

impl Replacer {
    /// The result, or `None` where SPARQL has an error. `proceed` is asked whenever the searches
    /// so far may have taken as long as one is allowed to.
    pub fn apply(&mut self, arguments: &Arguments, proceed: &dyn Fn() -> Result<()>) -> Result<Option<Term>> {
        let plain = |position: usize| match arguments.get(position) {
            Some(Some(Term::Literal(text))) if text.datatype() == xsd::STRING => Some(text.value()),
            Some(_) => None,
            None => Some(""),
        };
        let (Some(Term::Literal(text)), Some(pattern), Some(replacement), Some(flags)) =
            (&arguments[0], plain(1), plain(2), plain(3))
        else {
            return Ok(None);
        };
        self.0.take_if(|(known, ..)| *known != [pattern, flags]);
        let &mut (_, ref regex, steps) = self.0.get_or_insert_with(|| {
            ([pattern, flags].map(str::to_owned), compile(pattern, flags), steps_per_byte(pattern))
        });
        let Some(regex) = regex.as_ref().filter(|_| plain(0).is_some() || text.language().is_some()) else {
            return Ok(None);
        };
        let (mut replaced, mut copied) = (String::new(), 0);
        let searches_max = STEPS_MAX / steps / (text.value().len() + 1);
        for (searches, captures) in (1_usize..).zip(regex.captures_iter(text.value())) {
            let found = captures.get_match();
            replaced.push_str(&text.value()[copied..found.start()]);
            captures.expand(replacement, &mut replaced);
            copied = found.end();
            if searches.is_multiple_of(searches_max.max(1)) {
                proceed()?;
            }
        }
        replaced.push_str(&text.value()[copied..]);
        Ok(Some(match text.language() {
            Some(language) => Literal::new_language_tagged_literal_unchecked(replaced, language).into(),
            None => Literal::from(replaced).into(),
        }))
    }
}

fn compile(pattern: &str, flags: &str) -> Option<Regex> {
    let pattern = if flags.contains('q') { regex::escape(pattern) } else { pattern.to_owned() };
    let mut builder = RegexBuilder::new(&pattern);
    builder
        .size_limit(COMPILED_BYTES_MAX)
        .case_insensitive(flags.contains('i'))
        .multi_line(flags.contains('m'));
    builder.dot_matches_new_line(flags.contains('s')).ignore_whitespace(flags.contains('x'));
    builder.build().ok().filter(|_| flags.chars().all(|flag| "imqsx".contains(flag)))
}
