//! Cuts a query into the terminals of the SPARQL 1.1 grammar (section 19.8), in time linear in its length.
//!
//! Only the ends of tokens are decided here. Whether a token is valid in itself is left to the parser.

use std::sync::LazyLock;

use regex::Regex;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TokenKind {
    Iri,
    PrefixedName,
    BlankNode,
    Variable,
    String,
    /// A quote that is never closed, with all that follows it.
    OpenString,
    LanguageTag,
    /// With its sign, if it has one.
    Number,
    /// A keyword, or several that only `.` and `-` part.
    Word,
    Comment,
    /// A bracket, an operator or any other character.
    Symbol,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Token<'a> {
    pub kind: TokenKind,
    pub text: &'a str,
    /// Its offset in the query.
    pub start: usize,
}

/// Where two alternatives match, the longer comes first.
static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    let (letter, alphanumeric) = (r"[A-Za-z[:^ascii:]]", r"[0-9A-Za-z_[:^ascii:]]");
    let in_name = format!("(?:{alphanumeric}|-)");
    let word = format!(r"{letter}(?:\.*{in_name})*");
    let local = format!(r"(?:{alphanumeric}|[:%]|\\.)(?:\.*(?:{in_name}|[:%]|\\.))*");
    let string = |quote| {
        format!(
            r"{quote}{{3}}(?:{quote}{{0,2}}(?:[^{quote}\\]|\\.))*{quote}{{3}}|{quote}(?:[^{quote}\\]|\\.)*{quote}"
        )
    };
    let alternatives = [
        r#"<[^<>"{}|^`\x00-\x20]*>"#,
        &format!(r"_:{alphanumeric}(?:\.*{in_name})*"),
        &format!("(?:{word})?:(?:{local})?"),
        &word,
        &format!("[?$]{alphanumeric}+"),
        &string('"'),
        &string('\''),
        "@[A-Za-z]+(?:-[0-9A-Za-z]+)*",
        r"[+-]?(?:(?:[0-9]+\.?[0-9]*|\.[0-9]+)[eE][+-]?[0-9]+|[0-9]*\.[0-9]+|[0-9]+)",
        r"#[^\r\n]*",
        "[<!]=|.",
    ];
    Regex::new(&format!("^(?s:{})", alternatives.join("|"))).expect("the grammar is a regular expression")
});

pub(super) fn tokens(query: &str) -> impl Iterator<Item = Token<'_>> {
    let mut rest = query;
    std::iter::from_fn(move || {
        rest = rest.trim_start_matches([' ', '\t', '\r', '\n']);
        let (start, text) = (query.len() - rest.len(), TOKEN.find(rest)?.as_str());
        let kind = kind_of(text);
        let text = if kind == TokenKind::OpenString { rest } else { text };
        rest = &rest[text.len()..];
        Some(Token { kind, text, start })
    })
}

fn kind_of(token: &str) -> TokenKind {
    match token.as_bytes() {
        [b'<', .., b'>'] => TokenKind::Iri,
        [b'_', b':', ..] => TokenKind::BlankNode,
        [b'?' | b'$', _, ..] => TokenKind::Variable,
        [b'"' | b'\''] => TokenKind::OpenString,
        [b'"' | b'\'', ..] => TokenKind::String,
        [b'@', _, ..] => TokenKind::LanguageTag,
        [b'0'..=b'9', ..] | [b'+' | b'-' | b'.', _, ..] => TokenKind::Number,
        [b'#', ..] => TokenKind::Comment,
        _ if token.contains(':') => TokenKind::PrefixedName,
        [b'A'..=b'Z' | b'a'..=b'z' | 0x80.., ..] => TokenKind::Word,
        _ => TokenKind::Symbol,
    }
}
