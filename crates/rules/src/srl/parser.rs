//! What the parser knows at one place in a file. Its methods for rules, triples and expressions are in those modules.

use super::terms::TokenReader;
use super::tokens::{Parsed, Token};
use super::variables::Variables;
use crate::SrlError;

/// How deep brackets may nest, so that reading fits on any thread's stack.
const DEPTH_MAX: usize = 32;

pub(super) struct SrlParser<'a> {
    pub reader: TokenReader<'a>,
    /// Those of the rule, or the blank nodes of the `DATA`, that is being read.
    pub variables: Variables,
    /// Where its head has variables.
    pub head_variables: Vec<Token<'a>>,
    /// Whether it has a `SET` or a `GROUP`.
    pub computes: bool,
    /// How many elements its body has, at any depth.
    pub elements: usize,
    pub depth: usize,
    /// The first of the earlier rules' [`Variables::minds_case_at`].
    pub minds_case_at: Option<usize>,
}

impl SrlParser<'_> {
    /// Reads what is inside one more pair of brackets.
    pub(super) fn nested<T>(&mut self, read: impl FnOnce(&mut Self) -> Parsed<T>) -> Parsed<T> {
        if self.depth == DEPTH_MAX {
            return Err(self.reader.next.error(SrlError::TooMany("brackets around one place", DEPTH_MAX)));
        }
        self.depth += 1;
        let inside = read(self);
        self.depth -= 1;
        inside
    }
}
