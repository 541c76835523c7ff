//! Where a literal stands in an index of values, and which part of such an index a comparison must search.
//!
//! A key is coarse, and a range errs on the wide side. So a range holds every literal that could pass, and the comparison
//! must still be made for each.

use serde::{Deserialize, Serialize};

use crate::{OrderKey, Value, order::ValueClass};

/// Comparing with an `xsd:float` rounds the other number to that precision.
const FLOAT_ERROR: f64 = 2.0 * f32::EPSILON as f64;
const NUMBERS: u8 = 1;
const INSTANTS: u8 = 2;

/// The place of a literal that has a value. Only literals of one class compare, and those stand in the order of their values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ValueKey {
    /// Never zero.
    pub class: u8,
    /// [`ValueKey::BITS`] wide.
    pub position: u64,
}

/// The keys from `low` to `high`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the type says it")]
pub struct ValueRange {
    pub low: ValueKey,
    pub high: ValueKey,
}

impl ValueKey {
    /// Enough to tell apart nine digits of a number, and a few seconds of an instant.
    pub const BITS: u32 = 41;

    /// The key of the term with this canonical text. A term that has none is equal only to itself.
    #[inline]
    pub fn of(term: &[u8]) -> Option<Self> {
        let is_typed = term.starts_with(b"\"") && term.ends_with(b">");
        let (class, magnitude) = is_typed.then(|| Value::parse(term))?.magnitude()?;
        Some(Self::new(class, magnitude))
    }

    fn new(class: u8, magnitude: f64) -> Self {
        // Adding zero makes negative zero positive.
        let bits = (magnitude + 0.0).to_bits();
        Self { class, position: (if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }) >> (64 - Self::BITS) }
    }
}

impl Value<'_> {
    /// The keys of all the literals that are equal to this one, if it has a key.
    pub fn range(&self) -> Option<ValueRange> {
        let (class, magnitude) = self.magnitude()?;
        // A long number may be too large or too small for a float, and is then equal to an infinite one or to zero.
        let [one, other] = match self.value() {
            long @ Value::Long { .. } => [magnitude, long.as_float()?.into()],
            Value::Float(it) if !it.is_nan() => [it.next_down(), it.next_up()].map(f64::from),
            _ => [magnitude; 2],
        };
        let error =
            |end: f64| if class == NUMBERS && end.is_finite() { end.abs() * FLOAT_ERROR } else { 0.0 };
        let [low, high] = if other < one { [other, one] } else { [one, other] };
        Some(ValueRange {
            low: ValueKey::new(class, low - error(low)),
            high: ValueKey::new(class, high + error(high)),
        })
    }

    fn magnitude(&self) -> Option<(u8, f64)> {
        let value = self.borrowed().interpreted();
        if let Some(number) = value.as_double() {
            return Some((NUMBERS, if number.is_nan() { f64::NAN } else { number }));
        }
        if matches!(value, Value::Iri(_) | Value::Blank(_) | Value::String { .. } | Value::Typed { .. }) {
            return None;
        }
        let (class, magnitude) = match OrderKey::of(Some(&value)).0 {
            ValueClass::Instant(since) => (INSTANTS, since),
            ValueClass::Time(since) => (3, since),
            ValueClass::Duration(length) => (4, length),
            _ => (5, value.truth().map(i128::from)),
        };
        // An instant has none only if it is too long before 1970.
        Some((class, magnitude.unwrap_or(i128::MIN) as f64))
    }
}

impl ValueRange {
    /// With all lesser values too, for numbers and instants.
    pub fn or_less(self) -> Option<Self> {
        self.is_ordered().then_some(Self { low: ValueKey { position: 0, ..self.low }, ..self })
    }

    /// With all greater values too, for numbers and instants.
    pub fn or_more(self) -> Option<Self> {
        let high = ValueKey { position: (1 << ValueKey::BITS) - 1, ..self.high };
        self.is_ordered().then_some(Self { high, ..self })
    }

    /// The keys that are in both, which may be none.
    #[must_use]
    pub fn intersection(self, other: Self) -> Self {
        Self { low: self.low.max(other.low), high: self.high.min(other.high) }
    }

    fn is_ordered(self) -> bool {
        matches!(self.low.class, NUMBERS | INSTANTS)
    }
}
