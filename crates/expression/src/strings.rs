//! The functions on strings. A result borrows from its argument where it can.

use std::{borrow::Cow, fmt::Write, ops::Range};

use oxiri::Iri;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use sha2::Digest;

use crate::Value;

const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');

impl<'a> Value<'a> {
    /// The text of a string, with or without a language.
    pub(crate) fn as_text(&self) -> Option<&str> {
        if let Self::String { text, .. } = self { Some(text) } else { None }
    }

    /// The text of an `xsd:string`.
    pub(crate) fn as_simple(&self) -> Option<&str> {
        self.as_text().filter(|_| self.language().is_empty())
    }

    /// Empty if it has none.
    pub(crate) fn language(&self) -> Cow<'a, str> {
        if let Self::String { language, .. } = self { language.clone() } else { "".into() }
    }

    /// Another string in the same language.
    pub(crate) fn with_text(&self, text: impl Into<Cow<'a, str>>) -> Self {
        Self::String { text: text.into(), language: self.language() }
    }

    fn part(&self, bytes: Range<usize>) -> Option<Self> {
        Some(match self {
            Self::String { text: Cow::Borrowed(text), .. } => self.with_text(&text[bytes]),
            _ => self.with_text(self.as_text()?[bytes].to_owned()),
        })
    }
}

/// The texts of a string and of what is sought in it, which has the same language or none.
pub(crate) fn compatible<'v>(whole: &'v Value, sought: &'v Value) -> Option<(&'v str, &'v str)> {
    let language = sought.language();
    (language.is_empty() || language == whole.language()).then_some((whole.as_text()?, sought.as_text()?))
}

pub(crate) fn before<'a>(whole: &Value<'a>, sought: &Value) -> Option<Value<'a>> {
    let (text, sought) = compatible(whole, sought)?;
    text.find(sought).map_or(Some(Value::string("")), |start| whole.part(0..start))
}

pub(crate) fn after<'a>(whole: &Value<'a>, sought: &Value) -> Option<Value<'a>> {
    let (text, sought) = compatible(whole, sought)?;
    text.find(sought).map_or(Some(Value::string("")), |start| whole.part(start + sought.len()..text.len()))
}

/// Positions count characters, from 1.
pub(crate) fn substring<'a>(whole: &Value<'a>, start: &Value, length: Option<&Value>) -> Option<Value<'a>> {
    let integer = |value: &Value| match value {
        Value::Integer(it) => Some(i128::from(*it)),
        Value::Long { is_integer: true, .. } => {
            let digits = value.lexical()?;
            Some(digits.parse().unwrap_or(if digits.starts_with('-') { i128::MIN } else { i128::MAX }))
        }
        _ => None,
    };
    let (text, start) = (whole.as_text()?, integer(start)?);
    let byte_of = |position: i128| {
        text.char_indices()
            .nth(usize::try_from(position.max(1) - 1).unwrap_or(usize::MAX))
            .map_or(text.len(), |(byte, _)| byte)
    };
    let end = match length {
        Some(length) => byte_of(start.saturating_add(integer(length)?.max(0))),
        None => text.len(),
    };
    whole.part(byte_of(start)..end)
}

/// The result has a language if all the parts have that one.
pub(crate) fn concatenate<'a>(parts: &[Value<'a>]) -> Option<Value<'a>> {
    let mut text = String::with_capacity(parts.iter().map(Value::text_bytes).sum());
    for part in parts {
        text.push_str(part.as_text()?);
    }
    Some(match parts.first() {
        Some(first) if parts.iter().all(|part| part.language() == first.language()) => first.with_text(text),
        _ => Value::string(text),
    })
}

pub(crate) fn encode_for_uri(value: &Value) -> Option<Value<'static>> {
    Some(Value::string(utf8_percent_encode(value.as_text()?, RESERVED).collect::<String>()))
}

/// The basic filtering of RFC 4647.
pub(crate) fn language_matches(tag: &str, range: &str) -> bool {
    match tag.split_at_checked(range.len()) {
        _ if range == "*" => !tag.is_empty(),
        Some((start, rest)) => {
            start.eq_ignore_ascii_case(range) && (rest.is_empty() || rest.starts_with('-'))
        }
        None => false,
    }
}

pub(crate) fn with_language<'a>(text: &Value<'a>, tag: &Value) -> Option<Value<'a>> {
    text.as_simple()?;
    let checked = oxrdf::Literal::new_language_tagged_literal("", tag.as_simple()?).ok()?;
    Some(Value::String { text: text.lexical()?, language: checked.language()?.to_owned().into() })
}

pub(crate) fn with_datatype<'a>(text: &Value<'a>, datatype: &Value<'a>) -> Option<Value<'a>> {
    use oxrdf::vocab::{rdf, xsd};
    text.as_simple()?;
    match datatype {
        Value::Iri(iri) if iri == xsd::STRING.as_str() => Some(text.clone()),
        Value::Iri(iri) if iri != rdf::LANG_STRING.as_str() => {
            Some(Value::Typed { lexical: text.lexical()?, datatype: iri.clone() })
        }
        _ => None,
    }
}

/// SPARQL's `IRI`, which is an error unless the result is valid and absolute.
pub(crate) fn to_iri<'a>(value: &Value<'a>, base: Option<&Value>) -> Option<Value<'a>> {
    if let Value::Iri(_) = value {
        return Some(value.clone());
    }
    let text = value.as_simple()?;
    Some(Value::Iri(match base {
        Some(base) => Iri::parse_unchecked(base.as_simple()?).resolve(text).ok()?.into_inner().into(),
        None => Iri::parse(text).ok().and(value.lexical())?,
    }))
}

pub(crate) fn hash<Algorithm: Digest>(value: &Value) -> Option<Value<'static>> {
    let mut digits = String::new();
    for byte in Algorithm::digest(value.as_simple()?) {
        write!(digits, "{byte:02x}").expect("writing to memory");
    }
    Some(Value::string(digits))
}

/// A UUID of version 4, which is random but for six bits.
pub(crate) fn uuid() -> String {
    let bits = rand::random::<u128>() & !(0xF << 76 | 0x3 << 62) | 0x4 << 76 | 0x2 << 62;
    let digits = format!("{bits:032x}");
    [0..8, 8..12, 12..16, 16..20, 20..32].map(|group| &digits[group]).join("-")
}
