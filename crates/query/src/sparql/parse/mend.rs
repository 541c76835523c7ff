//! Makes up for two things that `spargebra` loses when it turns a query into algebra.

use spargebra::Query;
use spargebra::algebra::{Expression, GraphPattern};

use super::tokens::{Token, TokenKind, tokens};
use super::unicode::decode_name;

/// Where each `?a` of `GROUP BY (?a AS ?b)` starts, in order. The parser drops the alias of a plain variable.
pub(super) fn aliased_keys(query: &str) -> Vec<usize> {
    let is_word = |token: &Token, end: &str| {
        token.kind == TokenKind::Word && token.text.to_ascii_lowercase().ends_with(end)
    };
    // For each open brace, whether there has been a `BY` in it. After that only `GROUP BY` can have an `AS`.
    let (mut has_by, mut keys) = (vec![false], Vec::new());
    // The last variable, and how many more parentheses were opened right before it than have been closed right after it.
    let (mut variable, mut opened, mut is_aliased) = (None::<Token>, 0, false);
    for token in tokens(query).filter(|token| token.kind != TokenKind::Comment) {
        match (token.text, variable) {
            (alias, Some(key)) if is_aliased => {
                keys.extend((alias.get(1..) != key.text.get(1..)).then_some(key.start));
                (variable, opened, is_aliased) = (None, 0, false);
            }
            ("(", None) => opened += 1,
            ("(", Some(_)) => (variable, opened) = (None, 1),
            (")", Some(_)) => opened -= 1,
            (_, None) if token.kind == TokenKind::Variable => variable = Some(token),
            (_, Some(_)) if is_word(&token, "as") && opened == 1 && has_by.last() == Some(&true) => {
                is_aliased = true;
            }
            _ => (variable, opened) = (None, 0),
        }
        match token.text {
            "{" => has_by.push(false),
            "}" => drop(has_by.pop()),
            _ => has_by.last_mut().into_iter().for_each(|has_by| *has_by |= is_word(&token, "by")),
        }
    }
    keys
}

/// The parser binds each IRI that a DESCRIBE names to a variable of its own, which is none of those `written`, in each solution.
/// There may be no solution, so this adds one with just those.
pub(super) fn describe_named_iris(query: &mut Query, written: &[&str]) {
    use GraphPattern::{Extend, OrderBy, Project, Slice, Union};
    let Query::Describe { pattern, .. } = query else { return };
    let (mut part, mut named) = (&*pattern, GraphPattern::default());
    while let Slice { inner, .. } | Project { inner, .. } | OrderBy { inner, .. } | Extend { inner, .. } =
        part
    {
        if let Extend { variable, expression: iri @ Expression::NamedNode(_), .. } = part
            && !written.contains(&&*decode_name(variable.as_str()))
        {
            named = Extend { inner: named.into(), variable: variable.clone(), expression: iri.clone() };
        }
        part = inner;
    }
    if named != GraphPattern::default() {
        *pattern = Union { left: std::mem::take(pattern).into(), right: named.into() };
    }
}
