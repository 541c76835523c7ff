//! Bounds how deep the parser recurses, so that no query overflows a stack of the size that a sandbox has.

use super::tokens::{TokenKind, tokens};
use crate::Error;
use crate::error::Result;

/// In operators, each of which takes the parser one call deeper until its bracket is closed.
const DEPTH_MAX: usize = 50_000;
/// An open bracket counts as so many operators.
const BRACKET_DEPTH: usize = 10;

pub(super) fn check_depth(query: &str) -> Result<()> {
    if query.len() * BRACKET_DEPTH <= DEPTH_MAX {
        return Ok(());
    }
    // Each open bracket, with the depth before it.
    let (mut open, mut depth) = (Vec::new(), 0);
    for token in tokens(query) {
        let in_parentheses = open.last().is_some_and(|&(bracket, _)| bracket == "(");
        match (token.kind, token.text) {
            (TokenKind::Symbol, "(" | "[" | "{") => {
                open.push((token.text, depth));
                depth += BRACKET_DEPTH;
            }
            (TokenKind::Symbol, ")" | "]" | "}") => depth = open.pop().map_or(0, |(_, before)| before),
            (TokenKind::Symbol, "+" | "-" | "*" | "/" | "|" | "&" | "!") => depth += 1,
            // Each pattern with a path nests one more join.
            (TokenKind::Symbol, "," | ";" | ".") if !in_parentheses => depth += 1,
            (TokenKind::Number, number) if in_parentheses && number.starts_with(['+', '-']) => depth += 1,
            (TokenKind::Word, word) => depth += word.matches('-').count(),
            _ => {}
        }
        if depth > DEPTH_MAX {
            return Err(Error::OverLimit("the query nests too deeply: simplify it, or split it".into()));
        }
    }
    Ok(())
}
