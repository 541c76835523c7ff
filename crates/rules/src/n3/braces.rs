//! Gives each formula a first statement, so that the parser shows even an empty one to be a formula.

use std::borrow::Cow;
use std::sync::LazyLock;

use regex::{Captures, Regex};

/// The predicate of that statement.
pub(super) const MARK: &str = "urn:tessera:opensFormula";

/// An opening brace, and all that may have one inside: strings and comments. A quote or a `#` in an IRI or after a backslash
/// starts neither.
static TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    let string = |quote| {
        format!(
            r"{quote}{{3}}(?:{quote}{{0,2}}(?:[^{quote}\\]|\\.))*{quote}{{3}}|{quote}(?:[^{quote}\\]|\\.)*{quote}"
        )
    };
    let others = r#"<[^<>"{}\x00-\x20]*>|#[^\r\n]*|\\.|\{"#;
    Regex::new(&format!("(?s){}|{}|{others}", string('"'), string('\''))).expect("it is a regular expression")
});

/// It has the same lines as `text`.
pub(super) fn marked(text: &str) -> Cow<'_, str> {
    TOKEN.replace_all(text, |token: &Captures| match &token[0] {
        "{" => format!("{{ <{MARK}> <{MARK}> <{MARK}> . "),
        other => other.to_owned(),
    })
}
