//! The value of a literal, and how SPARQL's operators compare two of them.
//!
//! Where SPARQL lets an implementation answer in place of an error, the answer is that of our query engine.

use std::borrow::Cow;
use std::cmp::Ordering;

use oxsdatatypes::{
    Boolean, Date, DateTime, DayTimeDuration, Decimal, Double, Duration, Float, Integer, Time,
    YearMonthDuration,
};

const XSD: &str = "^^<http://www.w3.org/2001/XMLSchema#";

/// A literal, borrowed from its canonical N-Triples text unless that has escapes.
#[derive(PartialEq)]
pub(crate) struct Literal<'a> {
    pub lexical_form: Cow<'a, str>,
    /// What follows the closing quote: nothing, `@language` or `^^<datatype>`.
    pub suffix: &'a str,
}

#[derive(Clone, Copy)]
pub(crate) enum Value {
    String,
    LanguageString,
    Boolean(Boolean),
    /// Integers too.
    Decimal(Decimal),
    Float(Float),
    Double(Double),
    DateTime(DateTime),
    Date(Date),
    Time(Time),
    Duration(Duration),
    /// The datatype is not known, or the lexical form is not valid for it.
    Unknown,
}

impl<'a> Literal<'a> {
    /// `None` if `term` is an IRI or a blank node.
    pub fn parse(term: &'a [u8]) -> Option<Self> {
        let text = str::from_utf8(term).ok()?;
        let (quoted, suffix) = text.strip_prefix('"')?.rsplit_once('"')?;
        let lexical_form = if quoted.contains('\\') {
            text.parse::<oxrdf::Literal>().ok()?.value().to_owned().into()
        } else {
            quoted.into()
        };
        Some(Self { lexical_form, suffix })
    }

    /// SPARQL's `=`, or `None` where that is an error.
    pub fn equals(&self, other: &Self) -> Option<bool> {
        match (self.value(), other.value()) {
            (Value::LanguageString, _) | (_, Value::LanguageString) => Some(self == other),
            (Value::Unknown, _) | (_, Value::Unknown) => (self == other).then_some(true),
            // A date without a time zone is neither equal nor unequal to a near one that has one.
            (Value::Date(left), Value::Date(right)) => left.partial_cmp(&right).map(Ordering::is_eq),
            values => Some(self.order(other, values) == Some(Ordering::Equal)),
        }
    }

    /// The order behind SPARQL's `<`, `<=`, `>` and `>=`, or `None` where none of them holds.
    pub fn compare(&self, other: &Self) -> Option<Ordering> {
        self.order(other, (self.value(), other.value()))
    }

    fn order(&self, other: &Self, values: (Value, Value)) -> Option<Ordering> {
        match values {
            (Value::String | Value::LanguageString, _) => {
                (self.suffix == other.suffix).then(|| self.lexical_form.cmp(&other.lexical_form))
            }
            (Value::Unknown, _) => (self == other).then_some(Ordering::Equal),
            (Value::Boolean(left), Value::Boolean(right)) => left.partial_cmp(&right),
            (Value::DateTime(left), Value::DateTime(right)) => left.partial_cmp(&right),
            (Value::Date(left), Value::Date(right)) => left.partial_cmp(&right),
            (Value::Time(left), Value::Time(right)) => left.partial_cmp(&right),
            (Value::Duration(left), Value::Duration(right)) => left.partial_cmp(&right),
            // Of two numbers, the one with the narrower type is converted to the type of the other.
            (Value::Decimal(left), Value::Decimal(right)) => left.partial_cmp(&right),
            (left @ Value::Double(_), right) | (left, right @ Value::Double(_)) => {
                left.as_double()?.partial_cmp(&right.as_double()?)
            }
            (left, right) => left.as_float()?.partial_cmp(&right.as_float()?),
        }
    }

    /// The local name of its datatype, if that is written and is one of XML Schema.
    pub fn xsd_datatype(&self) -> Option<&'a str> {
        self.suffix.strip_prefix(XSD)?.strip_suffix('>')
    }

    pub fn value(&self) -> Value {
        match self.suffix.as_bytes().first() {
            None => Value::String,
            Some(b'@') => Value::LanguageString,
            Some(_) => self.typed_value().unwrap_or(Value::Unknown),
        }
    }

    fn typed_value(&self) -> Option<Value> {
        let text = &self.lexical_form;
        Some(match self.xsd_datatype()? {
            "integer" | "long" | "int" | "short" | "byte" | "unsignedLong" | "unsignedInt"
            | "unsignedShort" | "unsignedByte" | "positiveInteger" | "negativeInteger"
            | "nonPositiveInteger" | "nonNegativeInteger" => {
                Value::Decimal(text.parse::<Integer>().ok()?.into())
            }
            "decimal" => Value::Decimal(text.parse().ok()?),
            "float" => Value::Float(text.parse().ok()?),
            "double" => Value::Double(text.parse().ok()?),
            "boolean" => Value::Boolean(text.parse().ok()?),
            "dateTime" | "dateTimeStamp" => Value::DateTime(text.parse().ok()?),
            "date" => Value::Date(text.parse().ok()?),
            "time" => Value::Time(text.parse().ok()?),
            "duration" => Value::Duration(text.parse().ok()?),
            "yearMonthDuration" => Value::Duration(text.parse::<YearMonthDuration>().ok()?.into()),
            "dayTimeDuration" => Value::Duration(text.parse::<DayTimeDuration>().ok()?.into()),
            _ => return None,
        })
    }
}

impl Value {
    fn as_float(self) -> Option<Float> {
        match self {
            Self::Decimal(number) => Some(number.into()),
            Self::Float(number) => Some(number),
            _ => None,
        }
    }

    fn as_double(self) -> Option<Double> {
        match self {
            Self::Decimal(number) => Some(number.into()),
            Self::Float(number) => Some(number.into()),
            Self::Double(number) => Some(number),
            _ => None,
        }
    }
}
