//! Refuses, in one pass, the texts on which the parser would overflow its stack, fill memory or never finish.
//!
//! The parser recurses on brackets and chains of operators, is quadratic in variables, and reads what follows
//! `!` and a few functions twice, which is exponential when they nest. It also writes out every abbreviation,
//! and it cannot be interrupted. So all of these are counted first. That needs only to know what is inside
//! strings, IRIs and comments. The same pass makes up for the parser having no tokens: it knows booleans only in
//! lower case, and would read `?x<?a&&?b>?y` as comparisons, where the standard sees an IRI.

use crate::{Error, error::Result};

/// The longest query.
pub const QUERY_BYTES_MAX: usize = 1 << 20;
const NESTING_MAX: usize = 64;
const OPERATORS_MAX: usize = 50_000;
const VARIABLE_MENTIONS_MAX: usize = 10_000;
/// Bytes, each counted as often as the parser may read it: about a second.
const READINGS_MAX: u64 = 1 << 22;
const WRITTEN_OUT_BYTES_MAX: usize = 64 << 20;
const READ_TWICE: [&[u8]; 4] = [b"regex", b"substr", b"replace", b"group_concat"];

pub(super) struct Screened<'a> {
    /// What the parser is to read.
    pub text: String,
    /// For `SELECT *`, the variables as they appear, which is the order that people expect of its columns and one
    /// that the parser forgets.
    pub appearances: Option<Vec<&'a str>>,
}

pub(super) fn screen(query: &str) -> Result<Screened<'_>> {
    let refuse = |why: &str| Err(Error::BadQuery(why.to_owned()));
    let text = query.as_bytes();
    if text.len() > QUERY_BYTES_MAX {
        return refuse("the query is longer than 1 MiB: split it");
    }
    // Each open bracket, with how often its contents may be read.
    let mut open = vec![(b'{', 1_u64)];
    let (mut negated, mut ambiguous_call, mut previous) = (false, false, b'(');
    let (mut at, mut readings, mut operators, mut mentions) = (0, 0, 0, 0);
    let (mut selects_all, mut variables) = (false, Vec::new());
    let (mut copies, mut screened, mut in_name) = (Copies::default(), query.to_owned(), false);
    while let Some(&byte) = text.get(at) {
        let (rest, (bracket, times)) = (&text[at..], open[open.len() - 1]);
        let mut length = 1;
        match byte {
            b'\\' => length = 2,
            b'#' => length = rest.iter().position(|byte| b"\r\n".contains(byte)).unwrap_or(rest.len()),
            b'"' | b'\'' => length = string_length(rest),
            b'<' => match iri_length(rest) {
                Some(iri)
                    if bracket == b'(' && !b"(,=&|!^/".contains(&previous) && may_compare(&rest[..iri]) =>
                {
                    return refuse(
                        "put a space after a `<` that compares, and write IRIs in full or with a prefix",
                    );
                }
                iri => length = iri.unwrap_or(1),
            },
            b'(' | b'[' | b'{' => {
                open.push((byte, times << (u8::from(negated) + u8::from(ambiguous_call))));
                (negated, ambiguous_call) = (false, false);
            }
            b')' | b']' | b'}' if open.len() > 1 => drop(open.pop()),
            b'*' => selects_all |= open.len() == 1,
            b'?' | b'$' => {
                variables.extend(query[at + 1..].split(|it: char| !it.is_alphanumeric() && it != '_').next())
            }
            b'!' => negated |= rest.get(1) != Some(&b'='),
            _ => ambiguous_call |= READ_TWICE.iter().any(|name| starts_with_ignoring_case(rest, name)),
        }
        if !in_name && let Some(boolean) = boolean_length(rest) {
            screened[at..at + boolean].make_ascii_lowercase();
        }
        in_name = b"?$@".contains(&byte) || is_in_names(byte) || in_name && byte == b'.';
        // What looks like an IRI may be a comparison after all, as in `?a<?b+?c&&?d>1`.
        let code = if byte == b'<' && may_be_code(&rest[..length]) { &rest[..length] } else { &rest[..1] };
        operators += code.iter().filter(|byte| b"+-*/|&!^{".contains(byte)).count();
        mentions += code.iter().filter(|byte| b"?$".contains(byte)).count();
        copies.note(&rest[..length.min(rest.len())], bracket, open.len() == 1);
        readings += times * length as u64;
        if open.len() > NESTING_MAX || readings > READINGS_MAX {
            return refuse("the query nests too deeply: name some of its parts with BIND");
        }
        if operators > OPERATORS_MAX || mentions > VARIABLE_MENTIONS_MAX {
            return refuse("the query has too many parts: list alternatives with VALUES, or split it");
        }
        if !byte.is_ascii_whitespace() && byte != b'#' {
            previous = byte;
        }
        at += length;
    }
    if copies.bytes(operators) > WRITTEN_OUT_BYTES_MAX {
        return refuse("the query is too large once its prefixes and lists are written out: split it");
    }
    Ok(Screened { text: screened, appearances: selects_all.then_some(variables) })
}

/// What the parser copies: a prefix or the base into each name, and a subject and a path for each `,` and `;`.
#[derive(Default)]
struct Copies {
    names: usize,
    separators: usize,
    longest_term: usize,
    /// Of the prefixed name or variable being read.
    word_bytes: usize,
    /// Each relative `BASE` lengthens the last.
    relative_bytes: usize,
}

impl Copies {
    fn note(&mut self, token: &[u8], bracket: u8, outermost: bool) {
        let relative = token[0] == b'<' && may_be_code(token);
        let ends_word = token[0].is_ascii_whitespace() || b"<\"'#?$,;()[]{}|/".contains(&token[0]);
        self.word_bytes = if ends_word { 0 } else { self.word_bytes + token.len() };
        self.longest_term = self.longest_term.max(self.word_bytes);
        if token[0] != b'#' {
            self.longest_term = self.longest_term.max(token.len());
        }
        self.names += usize::from(token[0] == b':' || relative);
        self.separators += usize::from(b",;".contains(&token[0]) && bracket != b'(');
        self.relative_bytes += if relative && outermost { token.len() } else { 0 };
    }

    /// A path has no more steps than the query has `operators`.
    fn bytes(&self, operators: usize) -> usize {
        (self.names + self.separators * (1 + operators)) * (self.longest_term + self.relative_bytes + 64)
    }
}

fn is_in_names(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii() || b"_-:%\\".contains(&byte)
}

fn boolean_length(text: &[u8]) -> Option<usize> {
    let length =
        ["true", "false"].into_iter().find(|word| starts_with_ignoring_case(text, word.as_bytes()))?.len();
    let next = text[length..].iter().find(|&&byte| byte != b'.');
    next.is_none_or(|&byte| !is_in_names(byte)).then_some(length)
}

fn starts_with_ignoring_case(text: &[u8], word: &[u8]) -> bool {
    text.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word))
}

fn string_length(text: &[u8]) -> usize {
    let quotes = &text[..if text.starts_with(&[text[0]; 3]) { 3 } else { 1 }];
    let mut at = quotes.len();
    while at < text.len() && !text[at..].starts_with(quotes) {
        at += if text[at] == b'\\' { 2 } else { 1 };
    }
    // If a long string never ends, the parser falls back to an empty one, after which a quote is an error.
    (at + quotes.len()).min(text.len())
}

fn iri_length(text: &[u8]) -> Option<usize> {
    let end = 1 + text[1..].iter().position(|&byte| byte <= b' ' || b"<>\"{}|^`".contains(&byte))?;
    (text[end] == b'>').then_some(end + 1)
}

/// Whether the parser could get through `iri` as an expression. No expression starts with `scheme://`.
fn may_be_code(iri: &[u8]) -> bool {
    let scheme = iri[1..].iter().take_while(|byte| byte.is_ascii_alphanumeric()).count();
    !iri[1 + scheme..].starts_with(b"://")
}

/// Whether `iri` could be an expression that opens, closes or joins something.
fn may_compare(iri: &[u8]) -> bool {
    may_be_code(iri)
        && (iri.iter().any(|byte| b"()[]'#".contains(byte)) || iri.windows(2).any(|two| two == b"&&"))
}
