//! `REGEX` and `REPLACE`.
//!
//! A pattern may compile to any size, since a limit would refuse ordinary ones: `\w{30}` takes over 1 MB. So whoever
//! evaluates a client's expression must do that in a process whose memory is bounded, or else ask for a limit.

use std::{borrow::Cow, cell::RefCell, sync::OnceLock};

use regex::bytes::{NoExpand, Regex, RegexBuilder};
use serde::{Deserialize, Serialize};

use crate::{
    CompileError, OverLimit, Value,
    error::{Evaluated, NoValue, VALUE_BYTES_MAX, start_of},
    formula::FormulaNode,
    limited::{PATTERN_BYTES_MAX, PatternError, RecentPatterns, compile_within, parse},
    xpath,
};

/// What a pattern without a limit is taken to need.
const UNLIMITED_BYTES: usize = 2 << 20;
/// The limit of a limited formula.
const COMPILED_BYTES_MAX: usize = 10 << 20;

/// The compiled patterns of one call.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RegexCache {
    is_limited: bool,
    /// The first that it was given, which is nearly always the only one.
    #[serde(skip)]
    first: OnceLock<CompiledRegex>,
}

#[derive(Debug)]
struct CompiledRegex {
    text: String,
    flags: String,
    is_limited: bool,
    regex: Result<Regex, RegexError>,
    bytes: usize,
}

#[derive(Debug, PartialEq)]
enum RegexError {
    Invalid,
    TooLarge,
    Unsupported(&'static str),
}

impl RegexCache {
    pub fn new(is_limited: bool) -> Self {
        Self { is_limited, first: OnceLock::new() }
    }

    /// Refuses the constants among the operands if the call could have no value with them, or would be over the limits, if there are
    /// any. With those the pattern counts as the first.
    pub fn check(
        &self,
        pattern: &FormulaNode,
        flags: Option<&FormulaNode>,
        replacement: Option<&FormulaNode>,
    ) -> Result<(), CompileError> {
        fn constant(operand: &FormulaNode) -> Result<Option<&str>, CompileError> {
            let wrong = |value: &Value| CompileError::PatternType(start_of(&value.to_string()));
            operand.as_constant().map(|value| value.as_simple().ok_or_else(|| wrong(value))).transpose()
        }
        let (text, inserted) = (constant(pattern)?, replacement.map_or(Ok(None), constant)?);
        // What the others mean depends on the flags.
        let Some(flags) = flags.map_or(Ok(Some("")), constant)? else { return Ok(()) };
        if !are_flags(flags) {
            return Err(CompileError::Flags(start_of(flags)));
        }
        if let Some(wrong) = inserted.filter(|it| !flags.contains('q') && translate(it, 0).is_none()) {
            return Err(CompileError::Replacement(start_of(wrong)));
        }
        let Some(text) = text else { return Ok(()) };
        if self.is_limited
            && let Err(RegexError::TooLarge) =
                self.first.get_or_init(|| CompiledRegex::compile(text, flags, true)).regex
        {
            return Err(CompileError::LargePattern);
        }
        let translated = xpath::translate(text, flags).map_err(CompileError::UnsupportedPattern)?;
        if matches!(parse(&translated), Err(PatternError::TooLarge)) {
            return Ok(());
        }
        let invalid = |why: String| Err(CompileError::InvalidPattern(start_of(text), why));
        match regex_syntax::ParserBuilder::new().utf8(false).build().parse(&translated) {
            Err(regex_syntax::Error::Parse(error)) => invalid(error.kind().to_string()),
            Err(regex_syntax::Error::Translate(error)) => invalid(error.kind().to_string()),
            Err(error) => invalid(error.to_string()),
            Ok(tree) if replacement.is_some() && tree.properties().minimum_len() == Some(0) => {
                match &self.first.get_or_init(|| CompiledRegex::compile(text, flags, self.is_limited)).regex {
                    Ok(regex) if regex.is_match(b"") => Err(CompileError::EmptyMatch(start_of(text))),
                    _ => Ok(()),
                }
            }
            Ok(_) => Ok(()),
        }
    }

    /// `REGEX(text, pattern, flags)`
    pub fn test(&self, arguments: &[Value]) -> Evaluated<Value<'static>> {
        let text = arguments[0].as_text().ok_or(NoValue::Error)?;
        self.with(&arguments[1], arguments.get(2), |regex, flags| {
            Value::Boolean(regex.is_match(&xpath::haystack(text, flags)))
        })
    }

    /// `REPLACE(text, pattern, replacement, flags)`
    pub fn replace<'a>(&self, arguments: &[Value<'a>]) -> Evaluated<Value<'a>> {
        let (text, replacement) =
            arguments[0].as_text().zip(arguments[2].as_simple()).ok_or(NoValue::Error)?;
        self.with(&arguments[1], arguments.get(3), |regex, flags| {
            if regex.is_match(b"") {
                return Err(NoValue::Error);
            }
            let text = &*xpath::haystack(text, flags);
            if self.is_limited && may_insert_too_much(regex, text, replacement) {
                return Err(NoValue::OverLimit(OverLimit::Text.into()));
            }
            let replaced = if flags.contains('q') || !replacement.contains(['$', '\\']) {
                regex.replace_all(text, NoExpand(replacement.as_bytes()))
            } else {
                regex.replace_all(
                    text,
                    translate(replacement, regex.captures_len()).ok_or(NoValue::Error)?.as_bytes(),
                )
            };
            Ok(match replaced {
                Cow::Owned(replaced) => {
                    arguments[0].with_text(xpath::text_of(replaced).ok_or(NoValue::Error)?)
                }
                Cow::Borrowed(_) => arguments[0].clone(),
            })
        })?
    }

    fn with<T>(
        &self,
        text: &Value,
        flags: Option<&Value>,
        apply: impl FnOnce(&Regex, &str) -> T,
    ) -> Evaluated<T> {
        thread_local!(static RECENT: RefCell<RecentPatterns<CompiledRegex>> = RefCell::default());
        let (text, flags) =
            text.as_simple().zip(flags.map_or(Some(""), Value::as_simple)).ok_or(NoValue::Error)?;
        let is_wanted =
            |it: &CompiledRegex| it.text == text && it.flags == flags && it.is_limited == self.is_limited;
        let first = self.first.get_or_init(|| CompiledRegex::compile(text, flags, self.is_limited));
        if is_wanted(first) {
            return Ok(apply(first.regex()?, flags));
        }
        let pattern = RECENT.with_borrow_mut(|recent| {
            recent.get(is_wanted, || {
                let compiled @ CompiledRegex { bytes, .. } =
                    CompiledRegex::compile(text, flags, self.is_limited);
                (compiled, bytes)
            })
        });
        Ok(apply(pattern.regex()?, flags))
    }
}

impl CompiledRegex {
    fn regex(&self) -> Evaluated<&Regex> {
        self.regex.as_ref().map_err(|error| match error {
            RegexError::Invalid => NoValue::Error,
            RegexError::TooLarge => NoValue::OverLimit(OverLimit::pattern(&self.text).into()),
            RegexError::Unsupported(what) => {
                NoValue::OverLimit(OverLimit::unsupported(what, &self.text).into())
            }
        })
    }

    fn compile(text: &str, flags: &str, is_limited: bool) -> Self {
        let build = |translated: String| {
            let mut builder = RegexBuilder::new(&translated);
            builder.case_insensitive(flags.contains('i')).multi_line(flags.contains('m'));
            builder.dot_matches_new_line(flags.contains('s'));
            let outcome = if is_limited {
                compile_within(&translated, flags.contains('i'), COMPILED_BYTES_MAX, |bytes, states_bytes| {
                    builder.clone().size_limit(bytes).dfa_size_limit(states_bytes).build()
                })
            } else {
                builder
                    .size_limit(usize::MAX)
                    .build()
                    .map(|it| (it, UNLIMITED_BYTES))
                    .map_err(|error| parse(&translated).err().unwrap_or(error.into()))
            };
            outcome.map_err(|error| match error {
                PatternError::TooLarge => RegexError::TooLarge,
                PatternError::Invalid => RegexError::Invalid,
            })
        };
        let regex = if is_limited && text.len() > PATTERN_BYTES_MAX {
            Err(RegexError::TooLarge)
        } else if !are_flags(flags) {
            Err(RegexError::Invalid)
        } else {
            xpath::translate(text, flags).map_err(RegexError::Unsupported).and_then(build)
        };
        let bytes = text.len() + flags.len() + regex.as_ref().map_or(0, |it| it.1);
        Self { text: text.into(), flags: flags.into(), is_limited, regex: regex.map(|it| it.0), bytes }
    }
}

fn are_flags(flags: &str) -> bool {
    flags.chars().all(|flag| "imqsx".contains(flag))
}

/// Whether a `REPLACE` could make too long a text. It counts each `$` as a copy of the whole match.
fn may_insert_too_much(regex: &Regex, text: &[u8], replacement: &str) -> bool {
    if (text.len() + 1).saturating_mul(replacement.len()) <= VALUE_BYTES_MAX / 2 {
        return false;
    }
    let copies = replacement.matches('$').count();
    regex.find_iter(text).map(|found| replacement.len() + copies * found.len()).sum::<usize>()
        > VALUE_BYTES_MAX
}

/// Turns XPath's replacement into the library's, to which `$1a` would be the group named `1a`. `None` if it is invalid.
fn translate(replacement: &str, groups: usize) -> Option<String> {
    let (mut translated, mut rest) = (String::new(), replacement.chars().peekable());
    while let Some(character) = rest.next() {
        match (character, rest.peek()) {
            ('$', Some('0'..='9')) => {
                let mut group = 0;
                // A further digit belongs to the number only if there is such a group.
                for place in 0.. {
                    let longer =
                        rest.peek().and_then(|it| it.to_digit(10)).map(|it| group * 10 + it as usize);
                    let Some(longer) = longer.filter(|&longer| place == 0 || longer < groups) else { break };
                    group = longer;
                    rest.next();
                }
                translated += &format!("${{{group}}}");
            }
            ('\\', Some('\\')) => translated.extend(rest.next()),
            ('\\', Some('$')) => translated.extend(rest.next().into_iter().chain(['$'])),
            ('$' | '\\', _) => return None,
            _ => translated.push(character),
        }
    }
    Some(translated)
}
