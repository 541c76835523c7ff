//! Places literals in one order, so that the pairs for which a test may hold can be found without trying them all.
//!
//! SPARQL's order is partial, and rounds when it compares numbers of two types. So a literal gets a range of sort keys that
//! errs on the wide side, and the test still has to be made for each pair that the ranges admit.

use oxsdatatypes::Double;
use smallvec::SmallVec;
use tessera_expression::{Value, start_of_part};

use crate::value_test::literal;
use crate::{BuiltIn, Operand};

/// Compared byte by byte.
pub type SortKey = SmallVec<[u8; 16]>;

/// Above every other key: a number has eight bytes, and no text has this one.
const HIGHEST: [u8; 9] = [u8::MAX; 9];

impl BuiltIn {
    /// For the left side and the right: whether the test holds only if that side's range starts no later than the other's ends.
    pub fn starts_first(self) -> [bool; 2] {
        match self {
            Self::LessThan | Self::NotGreaterThan => [true, false],
            Self::GreaterThan | Self::NotLessThan => [false, true],
            Self::EqualTo | Self::StartsWith => [true, true],
            _ => [false, false],
        }
    }

    /// If the test [has ranges](Self::starts_first), it holds only between two terms for which this is the same.
    pub fn family(self, term: &Operand) -> u8 {
        match term.value().filter(|_| self != Self::StartsWith) {
            Some(Value::String { .. }) => 1,
            Some(Value::Typed { .. }) => 2,
            Some(value) if value.is_number() => 3,
            _ => 0,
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
        let instant = |seconds| around(Double::from(seconds).into(), 1e-12);
        let range = match value.borrowed() {
            Value::String { .. } => Some([text(), text()]),
            Value::Typed { .. } => Some(start_of_part(value).map_or_else(|| [text(), text()], instant)),
            Value::Float(number) => Some(around(number.into(), 1e-6)),
            // One that is too large or too small for a float is equal to an infinite one, or to zero.
            long @ Value::Long { .. } => long.as_double().zip(long.as_float()).map(|(double, float)| {
                let ([start, end], [its_start, its_end]) = (around(double, 1e-12), around(float.into(), 0.0));
                [start.min(its_start), end.max(its_end)]
            }),
            number if number.is_number() => number.as_double().map(|number| around(number, 1e-12)),
            time => time.seconds().map(instant),
        };
        range.unwrap_or_else(everything)
    }
}

fn around(number: f64, relative_error: f64) -> [SortKey; 2] {
    let error = if number.is_finite() { number.abs() * relative_error } else { 0.0 };
    [number - error, number + error].map(|end| {
        // Adding zero makes negative zero positive.
        let bits = (end + 0.0).to_bits();
        SortKey::from_slice(&(if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }).to_be_bytes())
    })
}
