//! Makes up for what `spargebra` loses or refuses when it turns a query into algebra.

use std::collections::HashSet;

use spargebra::Query;
use spargebra::algebra::{Expression, GraphPattern};

use super::tokens::{Token, TokenKind, tokens};
use super::unicode::decode_name;
use crate::sparql::algebra::in_scope;

/// All that the subquery around an [`aggregated_part`] selects, until [`select_keys`] mends it.
pub(super) const AGGREGATED: &str = "tesseraAggregated";
const GROUPING_WORDS: [&str; 8] = ["group", "count", "sum", "min", "max", "avg", "sample", "group_concat"];

/// The parser also takes keywords that no space parts, so only the `end` of a word counts.
fn is_word(token: &Token, end: &str) -> bool {
    token.kind == TokenKind::Word && token.text.to_ascii_lowercase().ends_with(end)
}

/// Where each variable starts that the parser must be given inside a `COALESCE`, in order.
pub(super) fn variables_to_wrap(query: &str) -> Vec<usize> {
    let mut starts = [aliased_keys(query), used_aliases(query)].concat();
    starts.sort_unstable();
    starts
}

/// Where an expression of a `SELECT` uses the alias of an earlier one. If there are groups, the parser refuses that.
fn used_aliases(query: &str) -> Vec<usize> {
    // For each open brace, how many parentheses are open in it, and the aliases so far while a `SELECT` clause lasts.
    let (mut levels, mut starts) = (vec![(0_usize, None::<HashSet<&str>>)], Vec::new());
    let mut earlier = [Token { kind: TokenKind::Symbol, text: "", start: 0 }; 2];
    for token in tokens(query).filter(|token| token.kind != TokenKind::Comment) {
        let Some((parentheses, aliases)) = levels.last_mut() else { break };
        match (token.kind, token.text) {
            (_, "(") => *parentheses += 1,
            (_, ")") => *parentheses = parentheses.saturating_sub(1),
            (_, "{") => {
                aliases.take_if(|_| *parentheses == 0);
                levels.push((0, None));
            }
            (_, "}") => drop(levels.pop()),
            (TokenKind::Word, word) if word.to_ascii_lowercase().starts_with("select") => {
                *aliases = Some(HashSet::new())
            }
            (TokenKind::Variable, name)
                if let Some(aliases) = aliases.as_mut().filter(|_| *parentheses > 0) =>
            {
                if is_word(&earlier[1], "as") {
                    aliases.insert(&name[1..]);
                } else if aliases.contains(&name[1..]) && !is_word(&earlier[0], "bound") {
                    starts.push(token.start);
                }
            }
            _ => {}
        }
        earlier = [earlier[1], token];
    }
    starts
}

/// Where each `?a` of `GROUP BY (?a AS ?b)` starts, in order. The parser drops the alias of a plain variable.
fn aliased_keys(query: &str) -> Vec<usize> {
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

/// The parser takes groups only in a `SELECT`. If a query of another form has them, these are the starts of the first token of its pattern
/// and of its last token, which are to be made a subquery.
pub(super) fn aggregated_part(query: &str) -> Option<[usize; 2]> {
    let (mut braces, mut parentheses, mut first, mut last, mut has_groups) = (0, 0, None, 0, false);
    let mut is_past_pattern = false;
    for token in tokens(query).filter(|token| token.kind != TokenKind::Comment) {
        match (token.kind, token.text) {
            (_, "{") => {
                if (braces, parentheses, is_past_pattern) == (0, 0, false) {
                    first = Some(token.start);
                }
                braces += 1;
            }
            (_, "}") => braces -= 1,
            (_, "(") => parentheses += 1,
            (_, ")") => parentheses -= 1,
            (TokenKind::Word, word) if braces == 0 => {
                if word.to_ascii_lowercase().starts_with("select") {
                    return None;
                }
                has_groups |= GROUPING_WORDS.iter().any(|name| word.eq_ignore_ascii_case(name));
                is_past_pattern |= has_groups || word.eq_ignore_ascii_case("exists");
            }
            _ => {}
        }
        last = token.start;
    }
    first.filter(|_| has_groups).map(|first| [first, last])
}

/// If `query` is a `CONSTRUCT WHERE`, the same with its template written out. Only that form can hold an [`aggregated_part`].
pub(super) fn with_template(query: &str) -> Option<String> {
    const KEYWORD: &str = "construct";
    let mut tokens = tokens(query).filter(|token| token.kind != TokenKind::Comment);
    let keyword =
        tokens.find(|it| it.kind == TokenKind::Word && it.text.to_ascii_lowercase().starts_with(KEYWORD))?;
    let (mut previous, mut open) = (keyword, tokens.next()?);
    while open.text != "{" {
        (previous, open) = (open, tokens.next()?);
    }
    let close = tokens.find(|it| it.text == "}")?;
    let (before, after) = query.split_at(keyword.start + KEYWORD.len());
    is_word(&previous, "where").then(|| [before, &query[open.start..=close.start], after].concat())
}

/// Has the subquery around an [`aggregated_part`] select the keys of its groups, which are among the variables that are `written`.
pub(super) fn select_keys(query: &mut Query, written: &[&str]) {
    fn widen(part: &mut GraphPattern, written: &[&str]) {
        match part {
            GraphPattern::Project { inner, variables } => {
                widen(inner, written);
                if variables.iter().any(|it| it.as_str() == AGGREGATED) {
                    let keys = in_scope(inner)
                        .into_iter()
                        .filter(|it| written.contains(&&*decode_name(it.as_str())));
                    *variables = keys.cloned().collect();
                }
            }
            GraphPattern::Extend { inner, .. } | GraphPattern::Slice { inner, .. } => widen(inner, written),
            _ => {}
        }
    }
    if let Query::Ask { pattern, .. } | Query::Construct { pattern, .. } | Query::Describe { pattern, .. } =
        query
    {
        widen(pattern, written);
    }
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
