//! Refuses the queries on which the parser would overflow its stack, fill memory or never finish.
//!
//! The parser recurses on brackets and chains of operators, is quadratic in variables, and reads what follows
//! `!` and a few functions twice, which is exponential when they nest. It also writes out every abbreviation,
//! and it cannot be interrupted. So all of these are counted first, token by token.

use super::tokens::{Kind, Token};
use crate::{Error, error::Result};

/// The longest query.
pub const QUERY_BYTES_MAX: usize = 1 << 20;
const NESTING_MAX: usize = 63;
const OPERATORS_MAX: usize = 50_000;
const VARIABLE_MENTIONS_MAX: usize = 10_000;
/// Bytes, each counted as often as the parser may read it: about a second.
const READINGS_MAX: u64 = 1 << 22;
const WRITTEN_OUT_BYTES_MAX: usize = 64 << 20;
const READ_TWICE: [&str; 4] = ["regex", "substr", "replace", "group_concat"];

pub(super) fn check_length(query: &str) -> Result<()> {
    require(query.len() <= QUERY_BYTES_MAX, "the query is longer than 1 MiB: split it")
}

/// What it takes to parse a request, whose operations are parsed one by one.
#[derive(Default)]
pub(super) struct Total {
    readings: u64,
    written_out_bytes: usize,
}

/// What it would take to parse the tokens so far.
#[derive(Default)]
pub(super) struct Cost<'a> {
    /// Each open bracket, with how often its contents may be read.
    open: Vec<(&'a str, u64)>,
    /// Whether the next bracket follows a `!`.
    negated: bool,
    /// Whether the next bracket follows one of [`READ_TWICE`].
    ambiguous_call: bool,
    /// Where the last token ended.
    end: usize,
    readings: u64,
    operators: usize,
    variable_mentions: usize,
    /// The names into which the parser copies a prefix or the base.
    names: usize,
    /// The `,` and `;` for which it copies a subject and a path.
    separators: usize,
    longest_term: usize,
    /// Each relative `BASE` lengthens the last.
    relative_bytes: usize,
}

impl<'a> Cost<'a> {
    pub fn innermost_bracket(&self) -> Option<&'a str> {
        self.open.last().map(|(bracket, _)| *bracket)
    }

    /// A number's sign counts as an operator if it `may_be_operator`.
    pub fn add(&mut self, Token { kind, text, start }: Token<'a>, may_be_operator: bool) -> Result<()> {
        let times = self.open.last().map_or(1, |(_, times)| *times);
        self.readings += times * (start + text.len() - self.end) as u64;
        self.end = start + text.len();
        match kind {
            Kind::Comment => return Ok(()),
            Kind::Symbol => self.add_symbol(text, times),
            Kind::Word => {
                let word = text.to_ascii_lowercase();
                self.ambiguous_call |= READ_TWICE.iter().any(|name| word.ends_with(name));
                self.operators += word.matches('-').count();
            }
            Kind::Number => self.operators += usize::from(may_be_operator && text.starts_with(['+', '-'])),
            Kind::Variable => self.variable_mentions += 1,
            Kind::PrefixedName => self.names += 1,
            Kind::Iri if !has_scheme(text) => {
                self.names += 1;
                self.relative_bytes += if self.open.is_empty() { text.len() } else { 0 };
            }
            _ => {}
        }
        self.longest_term = self.longest_term.max(text.len());
        require(
            self.open.len() <= NESTING_MAX && self.readings <= READINGS_MAX,
            "the query nests too deeply: name some of its parts with BIND",
        )?;
        require(
            self.operators <= OPERATORS_MAX && self.variable_mentions <= VARIABLE_MENTIONS_MAX,
            "the query has too many parts: list alternatives with VALUES, or split it",
        )
    }

    fn add_symbol(&mut self, symbol: &'a str, times: u64) {
        match symbol {
            "(" | "[" | "{" => {
                self.open.push((symbol, times << (u8::from(self.negated) + u8::from(self.ambiguous_call))));
                (self.negated, self.ambiguous_call) = (false, false);
            }
            ")" | "]" | "}" => drop(self.open.pop()),
            "!" => self.negated = true,
            "," | ";" => self.separators += usize::from(self.innermost_bracket() != Some("(")),
            _ => {}
        }
        self.operators += usize::from("+-*/|&!^{".contains(symbol));
    }

    /// To be called after the last token. A path has no more steps than the query has operators.
    pub fn add_to(&self, total: &mut Total) -> Result<()> {
        let copies = self.names + self.separators * (1 + self.operators);
        total.written_out_bytes += copies * (self.longest_term + self.relative_bytes + 64);
        total.readings += self.readings;
        require(
            total.written_out_bytes <= WRITTEN_OUT_BYTES_MAX && total.readings <= READINGS_MAX,
            "the query is too large once its prefixes and lists are written out: split it",
        )
    }
}

fn has_scheme(iri: &str) -> bool {
    iri[1..].trim_start_matches(|it: char| it.is_ascii_alphanumeric()).starts_with(':')
}

fn require(condition: bool, otherwise: &str) -> Result<()> {
    if condition { Ok(()) } else { Err(Error::BadQuery(otherwise.to_owned())) }
}
