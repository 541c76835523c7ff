//! Keeps the text of each `SERVICE`, which is what the other endpoint is sent.
//!
//! `spargebra` writes an algebra back with other meanings: `(?a + 1) * 2` loses its parentheses. So that the text survives
//! parsing, the parser is given `SERVICE <e> { pattern }` as `SERVICE <e> { { pattern } FILTER("12{ pattern }") }`.
//! The number is where the pattern starts, which tells apart two that are written alike.

use spargebra::algebra::{Expression, GraphPattern};

use super::tokens::{Token, TokenKind};
use crate::Error;
use crate::error::Result;

/// Finds the pattern of each outermost `SERVICE` among the tokens of a query, and quotes it.
#[derive(Default)]
pub(super) struct Quoter {
    /// Whether the next `{` opens one.
    is_expected: bool,
    open_braces: usize,
    text: String,
    /// Where the last token ended.
    copied: usize,
}

impl Quoter {
    /// How to spell `token` for the parser, if it is the first or the last of such a pattern. `absolute` gives the IRI that it stands for.
    pub fn read(
        &mut self,
        query: &str,
        token: Token,
        absolute: impl FnOnce() -> Option<String>,
    ) -> Option<String> {
        let copied = std::mem::replace(&mut self.copied, token.start + token.text.len());
        if self.open_braces == 0 {
            // A word may be several that a `.` parts, as in `true.SERVICE`.
            let last_word = token.text.rsplit('.').next().filter(|_| token.kind == TokenKind::Word);
            self.is_expected |= last_word.is_some_and(|word| word.eq_ignore_ascii_case("service"));
            if token.text != "{" || !std::mem::take(&mut self.is_expected) {
                return None;
            }
            (self.open_braces, self.text) = (1, format!("{}{{", token.start));
            return Some("{ {".into());
        }
        self.text.extend([&query[copied..token.start], absolute().as_deref().unwrap_or(token.text)]);
        self.open_braces = self.open_braces + usize::from(token.text == "{") - usize::from(token.text == "}");
        (self.open_braces == 0).then(|| format!("}} FILTER({}) }}", oxrdf::Literal::from(&*self.text)))
    }
}

/// The pattern that the parser found inside a `SERVICE`, where it starts, and its text with the braces.
pub fn pattern_and_text(inside: &GraphPattern) -> Result<(&GraphPattern, usize, &str)> {
    match inside {
        GraphPattern::Filter { expr: Expression::Literal(quote), inner }
            if let Some((start, text)) = quote.value().find('{').map(|at| quote.value().split_at(at))
                && let Ok(start) = start.parse() =>
        {
            Ok((inner, start, text))
        }
        // The parser also takes keywords that no space parts.
        _ => Err(Error::BadQuery("put a space before and after SERVICE".into())),
    }
}
