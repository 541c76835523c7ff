//! Integers and decimals of any length, which XML Schema allows and exports from databases have.
//!
//! They compare exactly. Arithmetic on them is exact too, and only its result must fit an `i64` or a [`Decimal`].

use std::{cmp::Ordering, fmt};

use num_bigint::BigInt;
use oxsdatatypes::Decimal;
use serde::{Deserialize, Serialize};

use crate::decimal::{ONE, of_units};

/// Arithmetic takes time by the square of the digits. So it fails with more than these before the point, and ignores any more after it.
/// Every double can be written out within that.
const DIGITS_MAX: usize = 1100;

/// A number by its digits, without zeros at either end. Zero is not negative.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numeral {
    is_negative: bool,
    whole: String,
    fraction: String,
}

impl Numeral {
    /// From a lexical form of `xsd:decimal`.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        if matches!(unsigned, "" | ".") || ![whole, fraction].concat().bytes().all(|it| it.is_ascii_digit()) {
            return None;
        }
        let (whole, fraction) = (whole.trim_start_matches('0').into(), fraction.trim_end_matches('0').into());
        let size = Self { is_negative: false, whole, fraction };
        Some(if text.starts_with('-') { size.negated() } else { size })
    }

    pub(crate) fn negated(self) -> Self {
        let is_zero = self.whole.is_empty() && self.fraction.is_empty();
        Self { is_negative: !self.is_negative && !is_zero, ..self }
    }

    pub(crate) fn digit_count(&self) -> usize {
        self.whole.len() + self.fraction.len()
    }

    /// A whole number, and the power of ten that it must be divided by.
    pub(crate) fn scaled(&self) -> Option<(BigInt, u32)> {
        let fraction = &self.fraction[..self.fraction.len().min(DIGITS_MAX)];
        let digits = (self.whole.len() <= DIGITS_MAX).then(|| ["0", &self.whole, fraction].concat())?;
        let size: BigInt = digits.parse().expect("digits");
        Some((if self.is_negative { -size } else { size }, fraction.len() as u32))
    }

    pub(crate) fn ratio(&self) -> Option<Ratio> {
        self.scaled().map(|(number, places)| Ratio(number, BigInt::from(10).pow(places)))
    }

    /// A number of at most two places that every kind of rounding takes to the same whole number as this one.
    pub(crate) fn abridged(&self) -> Self {
        let fraction =
            if self.fraction.len() > 1 { [&self.fraction[..1], "1"] } else { [&self.fraction, ""] };
        Self { is_negative: self.is_negative, whole: self.whole.clone(), fraction: fraction.concat() }
    }
}

impl Ord for Numeral {
    fn cmp(&self, other: &Self) -> Ordering {
        let [own, others] = [self, other].map(|it| (it.whole.len(), &it.whole, &it.fraction));
        let by_size = if self.is_negative { others.cmp(&own) } else { own.cmp(&others) };
        other.is_negative.cmp(&self.is_negative).then(by_size)
    }
}

impl PartialOrd for Numeral {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// In XSD's canonical form.
impl fmt::Display for Numeral {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sign = if self.is_negative { "-" } else { "" };
        let point = if self.fraction.is_empty() { "" } else { "." };
        write!(out, "{sign}{:0>1}{point}{}", self.whole, self.fraction)
    }
}

/// A dividend and a divisor.
pub(crate) struct Ratio(pub BigInt, pub BigInt);

impl Ratio {
    /// Without its fraction.
    pub fn to_integer(&self) -> Option<i64> {
        self.0.checked_div(&self.1)?.try_into().ok()
    }

    /// Cut off after 18 places.
    pub fn to_decimal(&self) -> Option<Decimal> {
        (&self.0 * ONE).checked_div(&self.1)?.try_into().ok().map(of_units)
    }
}
