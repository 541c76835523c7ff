//! Has `spargebra` read a query as the standard does.
//!
//! The standard first cuts a query into [tokens](super::tokens), each as long as possible. `spargebra` reads
//! characters, and cuts some tokens elsewhere, often without an error. So it is given each token in a spelling
//! that it can read in one way only:
//!
//! | the query says | it would read | it is given |
//! |---|---|---|
//! | `ec:1.1.1.1` | `ec:1.1`, `.1` and `.1` | `ec:1\.1\.1\.1` |
//! | `?s :p +1` | the path `:p+`, and `1` | `?s :p "+1"^^xsd:integer` |
//! | `(?a <b#c>)` | `?a < b`, and a comment | `(?a <\U00000062#c>)` |
//! | `TRUE` | an error | `true` |
//! | `?s a:b`, where only `:` is declared | `?s a :b` | nothing: it is an error |

use std::collections::HashSet;

use oxrdf::vocab::xsd;
use spargebra::SparqlParser;

use super::{
    UPDATE_REFUSAL,
    tokens::{Kind, Token, tokens},
    validate::{Cost, check_length},
};
use crate::{Error, error::Result};

pub(super) struct Parsed<'a> {
    pub query: spargebra::Query,
    /// For `SELECT *`, the variables as they appear, which is the order that people expect of its columns and one
    /// that the parser forgets.
    pub appearances: Option<Vec<&'a str>>,
}

pub(super) fn parse<'a>(query: &'a str, base_iri: Option<&str>) -> Result<Parsed<'a>> {
    let mut parser = SparqlParser::new();
    if let Some(base_iri) = base_iri {
        parser = parser.with_base_iri(base_iri).map_err(|error| Error::BadQuery(error.to_string()))?;
    }
    let respelled = Respelled::new(query)?;
    match parser.clone().parse_query(&respelled.text) {
        Ok(query) => Ok(Parsed { query, appearances: respelled.selects_all.then_some(respelled.variables) }),
        Err(_) if parser.parse_update(&respelled.text).is_ok_and(|it| !it.operations.is_empty()) => {
            Err(Error::BadQuery(UPDATE_REFUSAL.to_owned()))
        }
        Err(error) => Err(respelled.syntax_error(&error.to_string())),
    }
}

/// A query as the parser is to read it.
#[derive(Default)]
struct Respelled<'a> {
    query: &'a str,
    text: String,
    /// Each token that is spelled otherwise, and where it ends in `text`.
    changes: Vec<(Token<'a>, usize)>,
    selects_all: bool,
    variables: Vec<&'a str>,
    /// An IRI that was perhaps meant as two comparisons, like that in `?x<5&&?x>1`.
    doubtful_iri: Option<&'a str>,
}

impl<'a> Respelled<'a> {
    fn new(query: &'a str) -> Result<Self> {
        check_length(query)?;
        let mut respelled = Self { query, ..Self::default() };
        let (mut cost, mut prefixes, mut copied) = (Cost::default(), HashSet::new(), 0);
        let mut previous = Token { kind: Kind::Symbol, text: "", start: 0 };
        for token in tokens(query) {
            let in_parentheses = cost.innermost_bracket() == Some("(");
            let may_be_operator = in_parentheses && ends_operand(previous);
            match token.kind {
                Kind::PrefixedName => {
                    let prefix = token.text.split(':').next().unwrap_or_default();
                    if previous.text.eq_ignore_ascii_case("prefix") {
                        prefixes.insert(prefix);
                    } else if !prefixes.contains(prefix) {
                        let why = format!("the prefix `{prefix}:` is not declared");
                        return Err(respelled.error_at(token.start, &why));
                    }
                }
                Kind::OpenString => return Err(respelled.error_at(token.start, "the string does not end")),
                Kind::Iri
                    if may_be_operator && oxiri::Iri::parse(token.text.trim_matches(['<', '>'])).is_err() =>
                {
                    respelled.doubtful_iri.get_or_insert(token.text);
                }
                Kind::Variable => respelled.variables.push(&token.text[1..]),
                _ => respelled.selects_all |= token.text == "*" && cost.innermost_bracket().is_none(),
            }
            cost.add(token, may_be_operator)?;
            if let Some(spelling) = spelling(token, may_be_operator) {
                respelled.text.extend([&query[copied..token.start], &spelling]);
                respelled.changes.push((token, respelled.text.len()));
                copied = token.start + token.text.len();
            }
            if token.kind != Kind::Comment {
                previous = token;
            }
        }
        respelled.text.push_str(&query[copied..]);
        cost.check_copies()?;
        Ok(respelled)
    }

    /// The parser's `message`, with the position that it has in the query as it was sent.
    fn syntax_error(&self, message: &str) -> Error {
        let located = || {
            let (position, why) = message.strip_prefix("error at ")?.split_once(": ")?;
            let (line, column) = position.split_once(':')?;
            let (line, column): (usize, usize) = (line.parse().ok()?, column.parse().ok()?);
            let start: usize = self.text.split_inclusive('\n').take(line - 1).map(str::len).sum();
            let before = self.text[start..].chars().take(column - 1).map(char::len_utf8);
            Some(self.error_at(self.offset_in_query(start + before.sum::<usize>()), why))
        };
        located().unwrap_or_else(|| Error::BadQuery(message.to_owned()))
    }

    /// A place inside a token that is spelled otherwise becomes a place in the original token.
    fn offset_in_query(&self, offset: usize) -> usize {
        let (before, after) = self.changes.split_at(self.changes.partition_point(|(_, end)| *end <= offset));
        let shifted = before.last().map_or(offset, |(it, end)| it.start + it.text.len() + offset - end);
        after.first().map_or(shifted, |(next, _)| shifted.min(next.start))
    }

    fn error_at(&self, offset: usize, why: &str) -> Error {
        let mut lines = self.query[..offset].rsplit('\n');
        let (column, line) = (lines.next().unwrap_or_default().chars().count() + 1, lines.count() + 1);
        let advice = self.doubtful_iri.map_or(String::new(), |iri| {
            format!(
                "`{iri:.40}` is read as an IRI: put a space after a `<` that compares. Read so, there is an "
            )
        });
        Error::BadQuery(format!("{advice}error at {line}:{column}: {why}"))
    }
}

fn ends_operand(token: Token) -> bool {
    token.kind != Kind::Symbol || [")", "]", "}"].contains(&token.text)
}

/// How to write a token that the parser might misread. Where it `may_be_operator`, it follows an operand in
/// parentheses, which may hold an expression or a list of terms.
fn spelling(Token { kind, text, .. }: Token, may_be_operator: bool) -> Option<String> {
    match kind {
        Kind::PrefixedName => {
            let (prefix, local) = text.split_once(':').filter(|(_, local)| local.contains('.'))?;
            Some(format!("{prefix}:{}", local.replace(r"\.", ".").replace('.', r"\.")))
        }
        // No expression starts with a backslash.
        Kind::Iri if may_be_operator => {
            let mut rest = text[1..].chars();
            let first = rest.next().filter(|first| !['>', '\\'].contains(first))?;
            Some(format!(r"<\U{:08X}{}", u32::from(first), rest.as_str()))
        }
        Kind::Number if text.starts_with(['+', '-']) && !may_be_operator => {
            let datatype = match text {
                _ if text.contains(['e', 'E']) => xsd::DOUBLE,
                _ if text.contains('.') => xsd::DECIMAL,
                _ => xsd::INTEGER,
            };
            Some(format!(" '{text}'^^{datatype}"))
        }
        Kind::Word => {
            let (first, rest) = text.split_at(text.find(['.', '-']).unwrap_or(text.len()));
            let boolean = ["true", "false"].into_iter().find(|it| it.eq_ignore_ascii_case(first))?;
            Some(format!("{boolean}{rest}"))
        }
        // The parser allows none in `[ ]` and `( )`.
        Kind::Comment => Some(" ".into()),
        // The parser would recurse on `<<`, which only SPARQL 1.2 has.
        Kind::Symbol if text == "<" => Some("< ".into()),
        _ => None,
    }
}
