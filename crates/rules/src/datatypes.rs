//! The value spaces of XML Schema's datatypes, as OWL 2 sees them.
//!
//! What is said here is certain, so that no contradiction is reported in error: a literal whose datatype is not known
//! is neither in nor outside any datatype, and differs from nothing. Unlike in SPARQL, decimals, floats and doubles
//! have no value in common, and numbers are exact at any size.

use std::sync::LazyLock;

use oxsdatatypes::{
    Date, DateTime, DayTimeDuration, Duration, GDay, GMonth, GMonthDay, GYear, GYearMonth, Time,
    YearMonthDuration,
};
use regex::RegexSet;
use tessera_expression::{INTEGERS, Value};

/// The kinds of string, each with its pattern. In names, any character beyond ASCII passes.
const STRINGS: [(&str, &str); 6] = [
    ("normalizedString", r"^[^\t\r\n]*$"),
    ("token", r"^([^ \t\r\n]+( [^ \t\r\n]+)*)?$"),
    ("language", r"^[a-zA-Z]{1,8}(-[a-zA-Z0-9]{1,8})*$"),
    ("NMTOKEN", r"^[-.:_a-zA-Z0-9[:^ascii:]]+$"),
    ("Name", r"^[:_a-zA-Z[:^ascii:]][-.:_a-zA-Z0-9[:^ascii:]]*$"),
    ("NCName", r"^[_a-zA-Z[:^ascii:]][-._a-zA-Z0-9[:^ascii:]]*$"),
];
static PATTERNS: LazyLock<RegexSet> =
    LazyLock::new(|| RegexSet::new(STRINGS.map(|(_, pattern)| pattern)).expect("regular expressions"));

/// The library's dates and durations overflow with more digits in a row than this.
const DIGITS_MAX: usize = 12;

/// What a literal stands for. Two are equal if they are the same value.
#[derive(PartialEq)]
pub(crate) enum DataValue {
    String(String),
    /// With its language.
    Text(String, String),
    /// Without zeros at either end. Zero is not negative.
    Decimal {
        is_negative: bool,
        whole: String,
        fraction: String,
    },
    /// `None` is NaN, which is one value.
    Float(Option<f32>),
    Double(Option<f64>),
    Boolean(bool),
    DateTime(DateTime),
    Date(Date),
    Time(Time),
    Year(GYear),
    YearMonth(GYearMonth),
    Month(GMonth),
    MonthDay(GMonthDay),
    Day(GDay),
    Duration(Duration),
    Hex(String),
    Base64(String),
    Uri(String),
    /// The text is not valid for its own datatype, and so in none.
    IllTyped,
}

impl DataValue {
    /// `None` if that is not known.
    pub fn of(literal: &Value) -> Option<Self> {
        let (text, datatype) = (&*literal.lexical()?, literal.datatype()?);
        match literal {
            Value::String { language, .. } if language.is_empty() => return Some(Self::String(text.into())),
            Value::String { language, .. } => return Some(Self::Text(text.into(), language.to_string())),
            _ => {}
        }
        let datatype = datatype.strip_prefix("http://www.w3.org/2001/XMLSchema#")?;
        let trimmed = text.trim_matches([' ', '\t', '\r', '\n']);
        let value = match datatype {
            "decimal" => Self::decimal(trimmed),
            _ if INTEGERS.iter().any(|it| it.0 == datatype) => {
                Self::decimal(trimmed).filter(|_| !text.contains('.'))
            }
            _ if STRINGS.iter().any(|it| it.0 == datatype) => Some(Self::String(text.into())),
            "float" => trimmed.parse().ok().map(|it: f32| Self::Float((!it.is_nan()).then_some(it))),
            "double" => trimmed.parse().ok().map(|it: f64| Self::Double((!it.is_nan()).then_some(it))),
            "boolean" => trimmed.parse().ok().map(|it: oxsdatatypes::Boolean| Self::Boolean(it.into())),
            "hexBinary" => (trimmed.len().is_multiple_of(2)
                && trimmed.bytes().all(|it| it.is_ascii_hexdigit()))
            .then(|| Self::Hex(trimmed.to_ascii_uppercase())),
            "base64Binary" => Some(Self::Base64(text.split_ascii_whitespace().collect())),
            "anyURI" => Some(Self::Uri(trimmed.into())),
            _ if text.split(|it: char| !it.is_ascii_digit()).any(|it| it.len() > DIGITS_MAX) => return None,
            "dateTime" | "dateTimeStamp" => trimmed.parse().ok().map(Self::DateTime),
            "date" => trimmed.parse().ok().map(Self::Date),
            "time" => trimmed.parse().ok().map(Self::Time),
            "gYear" => trimmed.parse().ok().map(Self::Year),
            "gYearMonth" => trimmed.parse().ok().map(Self::YearMonth),
            "gMonth" => trimmed.parse().ok().map(Self::Month),
            "gMonthDay" => trimmed.parse().ok().map(Self::MonthDay),
            "gDay" => trimmed.parse().ok().map(Self::Day),
            "duration" | "yearMonthDuration" | "dayTimeDuration" => trimmed.parse().ok().map(Self::Duration),
            _ => return None,
        };
        Some(value.filter(|value| value.is_in_xsd(datatype)).unwrap_or(Self::IllTyped))
    }

    fn decimal(text: &str) -> Option<Self> {
        let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let is_valid = whole.len() + fraction.len() > 0
            && whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit());
        let (whole, fraction) = (whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
        let is_negative = text.starts_with('-') && whole.len() + fraction.len() > 0;
        is_valid.then(|| Self::Decimal { is_negative, whole: whole.into(), fraction: fraction.into() })
    }

    /// Whether both are values, and not the same.
    pub fn differs_from(&self, other: &Self) -> bool {
        self != other && *self != Self::IllTyped && *other != Self::IllTyped
    }

    /// Whether it is in the `datatype` with that prefixed name. It is in none that is not known.
    pub fn is_in(&self, datatype: &str) -> bool {
        match datatype {
            "rdf:PlainLiteral" => matches!(self, Self::String(_) | Self::Text(..)),
            "rdf:langString" => matches!(self, Self::Text(..)),
            "owl:real" | "owl:rational" => matches!(self, Self::Decimal { .. }),
            _ => datatype.strip_prefix("xsd:").is_some_and(|name| self.is_in_xsd(name)),
        }
    }

    fn is_in_xsd(&self, name: &str) -> bool {
        match (self, name) {
            (Self::String(_), "string")
            | (Self::Decimal { .. }, "decimal")
            | (Self::Float(_), "float")
            | (Self::Double(_), "double")
            | (Self::Boolean(_), "boolean")
            | (Self::DateTime(_), "dateTime")
            | (Self::Date(_), "date")
            | (Self::Time(_), "time")
            | (Self::Year(_), "gYear")
            | (Self::YearMonth(_), "gYearMonth")
            | (Self::Month(_), "gMonth")
            | (Self::MonthDay(_), "gMonthDay")
            | (Self::Day(_), "gDay")
            | (Self::Duration(_), "duration")
            | (Self::Hex(_), "hexBinary")
            | (Self::Base64(_), "base64Binary")
            | (Self::Uri(_), "anyURI") => true,
            (Self::DateTime(time), "dateTimeStamp") => time.timezone().is_some(),
            (&Self::Duration(length), "yearMonthDuration") => {
                YearMonthDuration::try_from(length).is_ok_and(|it| Duration::from(it) == length)
            }
            (&Self::Duration(length), "dayTimeDuration") => DayTimeDuration::try_from(length).is_ok(),
            (Self::String(text), _) => PATTERNS.matches(text).iter().any(|kind| STRINGS[kind].0 == name),
            (Self::Decimal { is_negative, whole, fraction }, _) => {
                let size = format!("0{whole}").parse().unwrap_or(i128::MAX);
                let number = if *is_negative { -size } else { size };
                let holds =
                    |&(kind, least, greatest): &_| kind == name && (least..=greatest).contains(&number);
                fraction.is_empty() && INTEGERS.iter().any(holds)
            }
            _ => false,
        }
    }
}
