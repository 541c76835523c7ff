//! Places literals in one order, so that the pairs for which a test may hold can be found without trying them all.
//!
//! SPARQL's order is partial, and rounds when it compares numbers of two types. So a literal gets a range of sort keys that
//! errs on the wide side, and the test still has to be made for each pair that the ranges admit.

use std::sync::LazyLock;

use oxsdatatypes::{DateTime, DayTimeDuration, Double, Time};
use smallvec::SmallVec;
use tessera_expression::Value;

use crate::value_test::literal;
use crate::{Operand, Operator};

/// Compared byte by byte.
pub type SortKey = SmallVec<[u8; 16]>;

/// Above every other key: a number has eight bytes, and no text has this one.
const HIGHEST: [u8; 9] = [u8::MAX; 9];

impl Operator {
    /// For the left side and the right: whether the test holds only if that side's range starts no later than the other's ends.
    pub fn starts_first(self) -> [bool; 2] {
        match self {
            Self::LessThan | Self::NotGreaterThan => [true, false],
            Self::GreaterThan | Self::NotLessThan => [false, true],
            Self::EqualTo | Self::StartsWith => [true, true],
            _ => [false, false],
        }
    }

    /// The start and the end of the range of `term`, as the left side (0) or the right (1).
    pub fn range(self, side: usize, term: &Operand) -> [SortKey; 2] {
        let everything = || [SortKey::new(), SortKey::from_slice(&HIGHEST)];
        let text =
            || SortKey::from_slice(literal(term).and_then(|it| it.lexical()).unwrap_or_default().as_bytes());
        if self == Self::StartsWith {
            return [text(), [&text(), &HIGHEST[..side]].concat().into()];
        }
        let Some(value) = term.value() else { return everything() };
        let seconds = |since: Option<DayTimeDuration>| {
            since.map(|it| around(Double::from(it.as_seconds()).into(), 1e-12))
        };
        let range = match value.borrowed() {
            Value::String { .. } | Value::Typed { .. } => Some([text(), text()]),
            Value::Float(number) => Some(around(number.into(), 1e-6)),
            number if number.is_number() => number.as_double().map(|number| around(number, 1e-12)),
            Value::DateTime(time) => seconds(since_1970(time)),
            Value::Date(date) => seconds(DateTime::try_from(date).ok().and_then(since_1970)),
            Value::Time(time) => seconds(since_midnight(time)),
            _ => None,
        };
        range.unwrap_or_else(everything)
    }
}

fn around(number: f64, relative_error: f64) -> [SortKey; 2] {
    let error = if number.is_finite() { number.abs() * relative_error } else { 0.0 };
    [number - error, number + error].map(|end| {
        // The sum makes the two zeros one.
        let bits = (end + 0.0).to_bits();
        SortKey::from_slice(&(if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }).to_be_bytes())
    })
}

/// A time without a zone is taken as UTC. It is ordered against one with a zone only if any zone would give that order.
fn since_1970(time: DateTime) -> Option<DayTimeDuration> {
    static STARTS: LazyLock<[DateTime; 2]> = LazyLock::new(|| {
        ["1970-01-01T00:00:00", "1970-01-01T00:00:00Z"].map(|it| it.parse().expect("a time"))
    });
    time.checked_sub(STARTS[usize::from(time.timezone().is_some())])
}

fn since_midnight(time: Time) -> Option<DayTimeDuration> {
    time.checked_sub(if time.timezone().is_some() { "00:00:00Z" } else { "00:00:00" }.parse::<Time>().ok()?)
}
