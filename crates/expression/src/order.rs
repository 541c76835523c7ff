//! How terms compare: by SPARQL's operators, which is partial, and in `ORDER BY`, which is total.
//!
//! Where SPARQL lets an implementation answer in place of an error, the answer is Oxigraph's.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{
    Numeral, Value,
    arithmetic::Promoted,
    calendar,
    decimal::{short_as_double, units},
};

impl Value<'_> {
    /// SPARQL's `=`.
    pub fn equals(&self, other: &Value) -> Option<bool> {
        equals(&self.value(), &other.value())
    }

    /// The order behind SPARQL's `<`, `<=`, `>` and `>=`, or `None` where none of them holds.
    pub fn compare(&self, other: &Value) -> Option<Ordering> {
        compare(&self.value(), &other.value())
    }
}

/// [`Value::equals`] of interpreted terms.
#[inline]
pub(crate) fn equals(left: &Value, right: &Value) -> Option<bool> {
    let equals_only_itself = |value: &Value| match value {
        Value::String { language, .. } => !language.is_empty(),
        other => !other.is_literal(),
    };
    match (left, right) {
        _ if equals_only_itself(left) || equals_only_itself(right) => Some(left == right),
        (Value::Typed { .. }, _) | (_, Value::Typed { .. }) => compare(left, right).map(Ordering::is_eq),
        _ => Some(compare(left, right) == Some(Ordering::Equal)),
    }
}

/// [`Value::compare`] of interpreted terms.
#[inline]
fn compare(left: &Value, right: &Value) -> Option<Ordering> {
    // The library has no order where a missing time zone could matter. XPath takes the implicit one, which is UTC.
    let in_utc = || left.seconds()?.partial_cmp(&right.seconds()?);
    match (left, right) {
        (Value::String { text, language }, Value::String { text: other, language: its }) => {
            (language == its).then(|| text.cmp(other))
        }
        (Value::Iri(_) | Value::Blank(_) | Value::Typed { .. }, _) => {
            (left == right).then_some(Ordering::Equal).or_else(|| calendar::compare_parts(left, right))
        }
        (Value::Boolean(left), Value::Boolean(right)) => left.partial_cmp(right),
        (Value::DateTime(left), Value::DateTime(right)) => left.partial_cmp(right).or_else(in_utc),
        (Value::Date(left), Value::Date(right)) => left.partial_cmp(right).or_else(in_utc),
        (Value::Time(left), Value::Time(right)) => left.partial_cmp(right).or_else(in_utc),
        _ => match Promoted::of(left, right) {
            Some(Promoted::Integers(left, right)) => left.partial_cmp(&right),
            Some(Promoted::Decimals(left, right)) => left.partial_cmp(&right),
            Some(Promoted::Longs) => left.as_numeral().partial_cmp(&right.as_numeral()),
            Some(Promoted::Floats(left, right)) => left.partial_cmp(&right),
            Some(Promoted::Doubles(left, right)) => left.partial_cmp(&right),
            None => calendar::compare_durations(left.as_duration()?, right.as_duration()?),
        },
    }
}

/// One of `<`, `<=`, `>` and `>=`. With `NaN` each is false, and no error.
#[inline]
pub(crate) fn test(left: &Value, right: &Value, wanted: fn(Ordering) -> bool) -> Option<Value<'static>> {
    let holds = compare(left, right).map(wanted);
    holds.or_else(|| (left.is_number() && right.is_number()).then_some(false)).map(Value::Boolean)
}

/// A term's place in `ORDER BY`, `MIN` and `MAX`. Terms with the same value have the same rank.
///
/// Falling back to the text wherever `<` is undefined gives cycles, on which a sort may panic. So each term goes into one
/// class, and is ordered by value within its class.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OrderKey(pub(crate) ValueClass);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ValueClass {
    Unbound,
    Blank(String),
    Iri(String),
    /// A double's bits, made to sort. Integers and decimals that round to the same double differ in their `rest`.
    Number {
        rounded: i64,
        rest: Rest,
    },
    Boolean(bool),
    /// Since 1970, taking a time without a zone as UTC.
    Instant(Option<i128>),
    Time(Option<i128>),
    /// The instant that it leads to from 1970.
    Duration(Option<i128>),
    /// A year or a month of a year, by its start and then by its spelling.
    Part(i128, String),
    /// `suffix` is the language or the datatype, and empty for an `xsd:string`.
    Text {
        lexical: String,
        suffix: String,
    },
}

/// Where a number stands to the shortest decimal that rounds to the same double.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Rest {
    Below(Box<Numeral>),
    Same,
    Above(Box<Numeral>),
}

impl OrderKey {
    /// `None` is an unbound variable, or an error.
    pub fn of(value: Option<&Value>) -> Self {
        let Some(value) = value else { return Self(ValueClass::Unbound) };
        let value = value.value();
        if let (Some(start), Value::Typed { lexical, .. }) = (calendar::start_of_part(&value), &value) {
            return Self(ValueClass::Part(units(start), lexical.to_string()));
        }
        Self(match value {
            Value::Blank(label) => ValueClass::Blank(label.into()),
            Value::Iri(iri) => ValueClass::Iri(iri.into()),
            Value::String { text: lexical, language: suffix }
            | Value::Typed { lexical, datatype: suffix } => {
                ValueClass::Text { lexical: lexical.into(), suffix: suffix.into() }
            }
            Value::Integer(_)
            | Value::Decimal(_)
            | Value::Long { .. }
            | Value::Float(_)
            | Value::Double(_) => Self::number(&value),
            Value::Boolean(it) => ValueClass::Boolean(it),
            Value::DateTime(_) | Value::Date(_) => ValueClass::Instant(value.seconds().map(units)),
            Value::Time(_) => ValueClass::Time(value.seconds().map(units)),
            Value::Duration(_) | Value::YearMonthDuration(_) | Value::DayTimeDuration(_) => {
                let end =
                    value.as_duration().and_then(|length| calendar::shifted(calendar::EPOCHS[0], length));
                ValueClass::Duration(end.and_then(|end| Value::DateTime(end).seconds()).map(units))
            }
        })
    }

    fn number(value: &Value) -> ValueClass {
        let double = value.as_double().expect("a number");
        let is_short = value.as_decimal().and_then(short_as_double).is_some();
        let rest = (!is_short).then(|| value.as_numeral()).flatten().map_or(Rest::Same, |exact| {
            // Only an infinity has no digits.
            let shortest = Numeral::parse(&double.to_string());
            match shortest.map_or(0.0_f64.total_cmp(&double), |shortest| exact.cmp(&shortest)) {
                Ordering::Less => Rest::Below(exact.into()),
                Ordering::Equal => Rest::Same,
                Ordering::Greater => Rest::Above(exact.into()),
            }
        });
        // Adding zero makes negative zero positive. A computed `NaN` may have either sign.
        let bits = if double.is_nan() { f64::NAN } else { double + 0.0 }.to_bits() as i64;
        ValueClass::Number { rounded: if bits < 0 { bits ^ i64::MAX } else { bits }, rest }
    }
}
