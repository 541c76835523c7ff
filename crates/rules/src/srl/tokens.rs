//! Cuts the text into the terminals of the grammar, and points at the one where an error is.

use std::sync::LazyLock;

use regex::Regex;

use crate::{RuleError, RuleFile, SrlError};

/// How many characters of a line are shown on each side of an error.
const CONTEXT_MAX: usize = 100;

/// An error, and how many bytes of its file come before it.
pub(super) struct LocatedError {
    pub offset: usize,
    pub cause: SrlError,
}

pub(super) type Parsed<T> = Result<T, LocatedError>;

impl LocatedError {
    pub fn in_file(self, file: &RuleFile) -> RuleError {
        let (before, after) = file.text.split_at(self.offset);
        let left = before.rsplit('\n').next().unwrap_or_default();
        let right = after.lines().next().unwrap_or_default();
        let column = left.chars().count();
        let shown =
            left.chars().skip(column.saturating_sub(CONTEXT_MAX)).chain(right.chars().take(CONTEXT_MAX));
        let shown =
            String::from_iter(shown.map(|character| if character.is_control() { ' ' } else { character }));
        RuleError::Srl {
            place: format!("{}:{}:{}", file.name, 1 + before.matches('\n').count(), 1 + column),
            cause: self.cause,
            excerpt: format!("  {shown}\n  {}^", " ".repeat(column.min(CONTEXT_MAX))),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TokenKind {
    Iri,
    Blank,
    PrefixedName,
    Variable,
    String,
    Language,
    Number,
    Word,
    Sign,
    End,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Token<'a> {
    pub kind: TokenKind,
    pub text: &'a str,
    /// In bytes from the start of the file.
    pub offset: usize,
}

impl Token<'_> {
    /// Whether it is this sign or keyword. All keywords but `a` may be written in any case.
    pub fn is(&self, wanted: &str) -> bool {
        self.text == wanted || wanted != "a" && self.text.eq_ignore_ascii_case(wanted)
    }

    pub fn is_iri(&self) -> bool {
        matches!(self.kind, TokenKind::Iri | TokenKind::PrefixedName)
    }

    pub fn error(&self, cause: SrlError) -> LocatedError {
        LocatedError { offset: self.offset, cause }
    }

    /// The error for finding this token where `wanted` was expected.
    pub fn instead_of(&self, wanted: &str) -> LocatedError {
        let found = match self.text {
            "" => "the end of the file".to_owned(),
            "<<" | "~" | "{|" => return self.error(SrlError::Rdf12("triple terms and reifiers".to_owned())),
            text => format!("`{:.40}`", text),
        };
        self.error(SrlError::Expected { wanted: wanted.to_owned(), found })
    }
}

/// What lies between tokens.
static SPACE: LazyLock<Regex> = LazyLock::new(|| anchored(r"([ \t\r\n\x{FEFF}]|#[^\r\n]*)*"));

/// The first that matches counts.
static TERMINALS: LazyLock<[(TokenKind, Regex); 9]> = LazyLock::new(|| {
    let letter = r"A-Za-z\xC0-\xD6\xD8-\xF6\xF8-\x{2FF}\x{370}-\x{37D}\x{37F}-\x{1FFF}\x{200C}\x{200D}\x{2070}-\x{218F}\x{2C00}-\x{2FEF}\x{3001}-\x{D7FF}\x{F900}-\x{FDCF}\x{FDF0}-\x{FFFD}\x{10000}-\x{EFFFF}";
    let first = format!("{letter}_0-9");
    let further = format!(r"{first}\xB7\x{{300}}-\x{{36F}}\x{{203F}}\x{{2040}}");
    let rest = format!("([{further}.-]*[{further}-])?");
    let escape = r"%[0-9A-Fa-f]{2}|\\[_~.!$&'()*+,;=/?#@%-]";
    let local = format!("([{first}:]|{escape})(([{further}.:-]|{escape})*([{further}:-]|{escape}))?");
    let string = |q: char| format!(r"{q}{{3}}({q}{{0,2}}([^{q}\\]|\\.))*{q}{{3}}|{q}([^{q}\\\r\n]|\\.)*{q}");
    [
        (TokenKind::Iri, r#"<([^<>"{}|^`\\\x00-\x20]|\\[uU])*>"#.to_owned()),
        (TokenKind::Blank, format!("_:[{first}]{rest}")),
        (TokenKind::Sign, ":=".to_owned()),
        (TokenKind::PrefixedName, format!("([{letter}]{rest})?:({local})?")),
        (TokenKind::Variable, format!("[?$][{first}][{further}]*")),
        (TokenKind::String, format!("{}|{}", string('"'), string('\''))),
        (TokenKind::Language, "@[a-zA-Z]+(--?[a-zA-Z0-9]+)*".to_owned()),
        (
            TokenKind::Number,
            r"[+-]?(([0-9]+\.?[0-9]*|\.[0-9]+)[eE][+-]?[0-9]+|[0-9]*\.[0-9]+|[0-9]+)".to_owned(),
        ),
        (TokenKind::Word, "[a-zA-Z][a-zA-Z0-9_]*".to_owned()),
    ]
    .map(|(kind, pattern)| (kind, anchored(&pattern)))
});

/// Any other character is a sign by itself.
const LONG_SIGNS: [&str; 8] = ["^^", "&&", "||", "!=", "<=", ">=", "<<", "{|"];

fn anchored(pattern: &str) -> Regex {
    Regex::new(&format!("^(?:{pattern})")).expect("the patterns are valid")
}

/// The first token of `text` from `offset` on.
pub(super) fn token_at(text: &str, offset: usize) -> Token<'_> {
    let offset = offset + SPACE.find(&text[offset..]).map_or(0, |space| space.len());
    let rest = &text[offset..];
    let terminal = TERMINALS.iter().find_map(|(kind, pattern)| Some((*kind, pattern.find(rest)?.len())));
    let (kind, length) = terminal.unwrap_or_else(|| match rest.chars().next() {
        None => (TokenKind::End, 0),
        Some(_) if LONG_SIGNS.iter().any(|sign| rest.starts_with(sign)) => (TokenKind::Sign, 2),
        Some(sign) => (TokenKind::Sign, sign.len_utf8()),
    });
    Token { kind, text: &rest[..length], offset }
}

/// What the inside of a string or an IRI stands for, or `None` if it has a bad escape.
pub(super) fn unescape(text: &str) -> Option<String> {
    let (mut plain, mut rest) = (String::new(), text);
    while let Some((before, after)) = rest.split_once('\\') {
        let code = |digits: usize| {
            let hex =
                after.get(1..=digits).filter(|hex| hex.bytes().all(|digit| digit.is_ascii_hexdigit()))?;
            Some((char::from_u32(u32::from_str_radix(hex, 16).ok()?)?, 1 + digits))
        };
        let (character, length) = match after.chars().next()? {
            'u' => code(4)?,
            'U' => code(8)?,
            letter => ("\t\u{8}\n\r\u{C}\"'\\".chars().nth("tbnrf\"'\\".find(letter)?)?, 1),
        };
        plain.push_str(before);
        plain.push(character);
        rest = &after[length..];
    }
    Some(plain + rest)
}
