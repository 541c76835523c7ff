//! The value of a term, and the narrowest type of column that holds some values exactly.

use std::borrow::Cow;

use oxrdf::vocab::{rdf, xsd};
use oxsdatatypes::{Boolean, Date, DateTime, DayTimeDuration};

use super::columns::Type;
use crate::xsd::{XSD, integer_range, is_double, is_exact};

/// The most that readers of Parquet take.
pub const DECIMAL_DIGITS: u32 = 38;

/// A term, as a table shows it.
pub struct Cell<'a> {
    /// An IRI without its brackets, a blank node with its `_:`, or the text of a literal.
    pub text: Cow<'a, str>,
    pub datatype: Option<&'a str>,
    pub language: Option<&'a str>,
}

#[derive(Clone, Copy)]
pub enum Value {
    Text,
    /// So many of its `digits` come after the point.
    Exact {
        digits: i128,
        scale: u32,
        is_integer: bool,
    },
    Double(f64),
    Boolean(bool),
    Date {
        days: i32,
    },
    Timestamp {
        micros: i64,
        is_utc: bool,
    },
}

impl<'a> Cell<'a> {
    /// Of a term as N-Triples or SPARQL's tab-separated values have it. `None` if there is none.
    pub fn of(term: &'a str) -> Option<Self> {
        let cell = |text: &'a str, datatype| Self { text: text.into(), datatype, language: None };
        Some(match term.as_bytes().first()? {
            b'<' => cell(term.get(1..term.len() - 1)?, None),
            b'_' => cell(term, None),
            b'"' => {
                let (text, suffix) = term[1..].rsplit_once('"')?;
                let (language, datatype) = (suffix.strip_prefix('@'), suffix.strip_prefix("^^<"));
                let plain = if language.is_some() { rdf::LANG_STRING } else { xsd::STRING };
                let datatype = datatype.and_then(|it| it.strip_suffix('>')).or(Some(plain.as_str()));
                let text = match text.contains('\\') {
                    true => term[..text.len() + 2].parse::<oxrdf::Literal>().ok()?.destruct().0.into(),
                    false => text.into(),
                };
                Self { text, datatype, language }
            }
            b't' | b'f' => cell(term, Some(xsd::BOOLEAN.as_str())),
            _ if term.contains(['e', 'E']) => cell(term, Some(xsd::DOUBLE.as_str())),
            _ if term.contains('.') => cell(term, Some(xsd::DECIMAL.as_str())),
            _ => cell(term, Some(xsd::INTEGER.as_str())),
        })
    }

    /// The nearest double, if it is a decimal or an integer of any length.
    pub fn rounded(&self) -> Option<f64> {
        let name = self.datatype?.strip_prefix(XSD)?;
        let may_be = name == "decimal" || (integer_range(name).is_some() && !self.text.contains('.'));
        (may_be && is_exact(&self.text)).then(|| self.text.parse().ok())?
    }

    /// Text, unless its datatype allows it and Parquet has the same value.
    pub fn value(&self) -> Value {
        let text = &*self.text;
        let value = || match self.datatype?.strip_prefix(XSD)? {
            "string" => None,
            "decimal" => exact(text, false),
            "double" | "float" => text.parse().ok().filter(|_| is_double(text)).map(Value::Double),
            "boolean" => Some(Value::Boolean(text.parse::<Boolean>().ok()?.into())),
            "date" => {
                let date = text.parse::<Date>().ok().filter(|it| it.timezone_offset().is_none())?;
                let micros = micros(date.checked_sub("1970-01-01".parse::<Date>().ok()?)?)?;
                Some(Value::Date { days: (micros / 86_400_000_000).try_into().ok()? })
            }
            "dateTime" | "dateTimeStamp" => {
                let time = text.parse::<DateTime>().ok()?;
                let is_utc = time.timezone_offset().is_some();
                let epoch = if is_utc { "1970-01-01T00:00:00Z" } else { "1970-01-01T00:00:00" };
                Some(Value::Timestamp {
                    micros: micros(time.checked_sub(epoch.parse::<DateTime>().ok()?)?)?,
                    is_utc,
                })
            }
            name => exact(text, true).filter(|_| integer_range(name).is_some() && !text.contains('.')),
        };
        value().unwrap_or(Value::Text)
    }
}

fn exact(text: &str, is_integer: bool) -> Option<Value> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let mut all = whole.strip_prefix(['+', '-']).unwrap_or(whole).chars().chain(fraction.chars()).peekable();
    all.peek()?;
    let digits =
        all.try_fold(0_i128, |sum, digit| sum.checked_mul(10)?.checked_add(digit.to_digit(10)?.into()))?;
    let digits = if whole.starts_with('-') { -digits } else { digits };
    Some(Value::Exact { digits, scale: fraction.len() as u32, is_integer })
}

/// `None` if it is finer.
fn micros(time: DayTimeDuration) -> Option<i64> {
    const PER_MICROSECOND: i128 = 1_000_000_000_000;
    let attos = i128::from_be_bytes(time.as_seconds().to_be_bytes());
    (attos % PER_MICROSECOND == 0).then(|| (attos / PER_MICROSECOND).try_into().ok())?
}

/// What the values of one column have been.
#[derive(Default)]
pub struct Seen {
    kind: Option<Type>,
    /// The most digits of an exact number: before its point, after it, and in all.
    whole: u32,
    scale: u32,
    significant: u32,
}

impl Seen {
    pub fn note(&mut self, term: &str) {
        let Some(cell) = (self.kind != Some(Type::Text)).then(|| Cell::of(term)).flatten() else { return };
        let kind = match cell.value() {
            Value::Exact { digits, scale, is_integer } => {
                let count = digits.unsigned_abs().checked_ilog10().map_or(0, |it| it + 1);
                self.whole = self.whole.max(count.saturating_sub(scale));
                (self.scale, self.significant) = (self.scale.max(scale), self.significant.max(count));
                if is_integer && i64::try_from(digits).is_ok() {
                    Type::Integer
                } else {
                    Type::Decimal { scale: 0 }
                }
            }
            Value::Text => Type::Text,
            Value::Double(_) => Type::Double,
            Value::Boolean(_) => Type::Boolean,
            Value::Date { .. } => Type::Date,
            Value::Timestamp { is_utc, .. } => Type::Timestamp { is_utc },
        };
        let is_number = |it| matches!(it, Type::Integer | Type::Decimal { .. } | Type::Double);
        self.kind = Some(match self.kind.unwrap_or(kind) {
            earlier if earlier == kind => kind,
            earlier if is_number(earlier) && is_number(kind) => earlier.max(kind),
            _ => Type::Text,
        });
    }

    pub fn narrowest(&self) -> Type {
        match self.kind.unwrap_or(Type::Text) {
            Type::Decimal { .. } if self.whole + self.scale > DECIMAL_DIGITS => Type::Text,
            Type::Decimal { .. } => Type::Decimal { scale: self.scale },
            Type::Double if self.significant > f64::DIGITS || self.scale > DECIMAL_DIGITS => Type::Text,
            kind => kind,
        }
    }
}
