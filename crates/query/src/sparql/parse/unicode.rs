//! What `spargebra` lacks of Unicode: escapes outside strings and IRIs, and characters beyond U+FFFF in names.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::{Captures, Regex};

use super::tokens::{TokenKind, tokens};

static ESCAPE: LazyLock<Regex> = LazyLock::new(|| regex(r"\\(?:u([[:xdigit:]]{4})|U([[:xdigit:]]{8}))"));

/// In a name that the parser is given, U+FFFD and six hexadecimal digits stand for one of these characters.
static TO_ENCODE: LazyLock<Regex> = LazyLock::new(|| regex(r"[\u{FFFD}\u{10000}-\u{EFFFF}]"));
static ENCODED: LazyLock<Regex> = LazyLock::new(|| regex(r"\u{FFFD}([[:xdigit:]]{6})"));

fn regex(pattern: &str) -> Regex {
    Regex::new(pattern).expect("it is a regular expression")
}

/// Replaces `\u` and `\U` escapes, except in strings and IRIs. There the parser does it, so that an escaped quote
/// does not end its string.
pub(super) fn unescape(request: &str) -> Cow<'_, str> {
    let request = request.trim_start_matches('\u{feff}');
    if !ESCAPE.is_match(request) {
        return request.into();
    }
    let (mut text, mut copied) = (String::new(), 0);
    for kept in tokens(request).filter(|token| matches!(token.kind, TokenKind::String | TokenKind::Iri)) {
        text.extend([&ESCAPE.replace_all(&request[copied..kept.start], character), kept.text]);
        copied = kept.start + kept.text.len();
    }
    (text + &ESCAPE.replace_all(&request[copied..], character)).into()
}

/// A name that the parser can read, and that no other name is given. `None` if this one will do.
pub(super) fn encode_name(name: &str) -> Option<String> {
    let digits = |it: char| format!("\u{FFFD}{:06X}", u32::from(it));
    let encode = |found: &Captures| found[0].chars().map(digits).collect::<String>();
    TO_ENCODE.is_match(name).then(|| TO_ENCODE.replace_all(name, encode).into_owned())
}

/// Undoes [`encode_name`].
pub fn decode_name(name: &str) -> Cow<'_, str> {
    ENCODED.replace_all(name, character)
}

/// The character with the digits that were captured. If there is none, the text stays for the parser to refuse.
fn character(found: &Captures) -> String {
    let digits = found.iter().flatten().nth(1).expect("the pattern captures digits");
    let code = u32::from_str_radix(digits.as_str(), 16).ok();
    code.and_then(char::from_u32).map_or_else(|| found[0].to_owned(), String::from)
}
