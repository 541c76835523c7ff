//! The variables of one rule, and where each may be used: what the W3C calls a well-formed rule.

use std::collections::HashMap;

use super::tokens::{Parsed, Token, TokenKind};
use crate::SrlError;

/// What is known of a variable at some place in a body.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum VariableState {
    Unused,
    Bound,
    /// It is bound on the other side of the braces of a `NOT` or a `GROUP`.
    Elsewhere,
}

#[derive(Default)]
pub(super) struct Variables {
    /// Without the `?`. Those that stand for blank nodes, or were not written at all, begin with `_:`.
    pub names: Vec<String>,
    pub states: Vec<VariableState>,
    /// Those that are given a language tag.
    pub tags: Vec<usize>,
    /// Those whose values may depend on the case in which a tag is stored.
    pub showing: Vec<usize>,
    /// The offset of the first place where that case would decide a match or a test.
    pub minds_case_at: Option<usize>,
    numbers: HashMap<String, usize>,
    /// How many there were when the current run of triple patterns began. Earlier blank nodes cannot be used in it.
    before_patterns: usize,
}

impl Variables {
    /// The number of the variable or blank node that `token` names.
    pub fn named(&mut self, token: Token) -> usize {
        let name = token.text.trim_start_matches(['?', '$']);
        self.numbers.get(name).copied().unwrap_or_else(|| {
            self.numbers.insert(name.to_owned(), self.names.len());
            self.add(name.to_owned(), VariableState::Unused)
        })
    }

    /// A bound variable that nothing can name.
    pub fn anonymous(&mut self) -> usize {
        self.add(format!("_:{}", self.names.len()), VariableState::Bound)
    }

    fn add(&mut self, name: String, state: VariableState) -> usize {
        self.names.push(name);
        self.states.push(state);
        self.names.len() - 1
    }

    /// The blank nodes so far, whose labels mean other nodes from now on.
    pub fn take_blank_nodes(&mut self) -> Vec<usize> {
        self.numbers.retain(|name, _| !name.starts_with("_:"));
        (0..self.names.len()).filter(|&variable| self.names[variable].starts_with("_:")).collect()
    }

    /// At whatever ends a run of triple patterns.
    pub fn end_patterns(&mut self) {
        self.before_patterns = self.names.len();
    }

    /// For a triple pattern, which binds a variable or compares it.
    pub fn matched(&mut self, token: Token) -> Parsed<usize> {
        let variable = self.named(token);
        if token.kind == TokenKind::Blank && variable < self.before_patterns {
            return Err(token.error(SrlError::ReusedLabel(token.text.to_owned())));
        }
        if self.states[variable] == VariableState::Elsewhere {
            return Err(token.error(SrlError::Reused(token.text.to_owned())));
        }
        if self.showing.contains(&variable) {
            self.minds_case_at.get_or_insert(token.offset);
        }
        self.states[variable] = VariableState::Bound;
        Ok(variable)
    }

    /// For what gives a variable its value.
    pub fn assigned(&mut self, token: Token) -> Parsed<usize> {
        let variable = self.named(token);
        if self.states[variable] == VariableState::Bound {
            return Err(token.error(SrlError::AssignedTwice(token.text.to_owned())));
        }
        self.matched(token)
    }

    /// For what needs a variable's value.
    pub fn read(&mut self, token: Token) -> Parsed<usize> {
        let variable = self.named(token);
        match self.states[variable] {
            VariableState::Bound => Ok(variable),
            VariableState::Unused => Err(token.error(SrlError::Unbound(token.text.to_owned()))),
            VariableState::Elsewhere => Err(token.error(SrlError::Reused(token.text.to_owned()))),
        }
    }

    /// Puts every bound variable but `keys` out of reach.
    pub fn hide_all_but(&mut self, keys: &[usize]) {
        for (variable, state) in self.states.iter_mut().enumerate() {
            if *state == VariableState::Bound && !keys.contains(&variable) {
                *state = VariableState::Elsewhere;
            }
        }
    }

    /// At a closing brace: only `keys` stay bound, and those that were so at the opening one, in `before`.
    pub fn leave(&mut self, before: &[VariableState], keys: &[usize]) {
        self.hide_all_but(keys);
        for (state, _) in
            self.states.iter_mut().zip(before).filter(|(_, before)| **before == VariableState::Bound)
        {
            *state = VariableState::Bound;
        }
    }
}
