//! Integers and decimals of any length, which XML Schema allows and exports from databases have.
//!
//! They compare exactly. Arithmetic on them is exact too, until a decimal result is [cut off](Ratio::to_decimal).

use std::{cmp::Ordering, fmt};

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use crate::Value;
use crate::decimal::{PLACES, TINY_PLACES};

/// Arithmetic takes time by the square of the digits. So it fails with more than these before the point, or as many zeros after it, and ignores any further places.
/// Every double can be written out within that.
pub(crate) const DIGITS_MAX: usize = 1100;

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

    pub(crate) fn is_too_long(&self) -> bool {
        let zeros = || self.fraction.bytes().take_while(|&digit| digit == b'0').count();
        self.whole.len() > DIGITS_MAX || self.whole.is_empty() && zeros() >= DIGITS_MAX
    }

    /// A whole number, and the power of ten that it must be divided by.
    pub(crate) fn scaled(&self) -> Option<(BigInt, u32)> {
        let fraction = &self.fraction[..self.fraction.len().min(DIGITS_MAX)];
        let digits = (!self.is_too_long()).then(|| ["0", &self.whole, fraction].concat())?;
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
    /// Exactly, unless it is not finite.
    pub fn of_double(number: f64) -> Option<Self> {
        let (mantissa, exponent) = number.is_finite().then(|| crate::decimal::binary_parts(number))?;
        Some(Self(BigInt::from(mantissa) << exponent.max(0), BigInt::from(1) << (-exponent).max(0)))
    }

    /// Without its fraction.
    pub fn to_integer(&self) -> Option<Value<'static>> {
        let whole = self.0.checked_div(&self.1)?;
        i64::try_from(&whole)
            .ok()
            .map(Value::Integer)
            .or_else(|| Value::of_lexical(&whole.to_string(), "integer"))
    }

    /// Cut off after 18 places. One that is tiny keeps 18 digits, so that only zero comes out as zero.
    pub fn to_decimal(&self) -> Option<Value<'static>> {
        let digits = |places: usize| (&self.0 * BigInt::from(10).pow(places as u32)).checked_div(&self.1);
        let mut places = PLACES;
        if self.0 != BigInt::ZERO && digits(TINY_PLACES)? == BigInt::ZERO {
            let enough = PLACES + self.1.magnitude().to_string().len();
            places = enough + PLACES - digits(enough)?.magnitude().to_string().len();
        }
        let digits = digits(places)?;
        let (sign, size) = (if digits < BigInt::ZERO { "-" } else { "" }, digits.magnitude().to_string());
        let padded = format!("{size:0>0$}", places + 1);
        let (whole, fraction) = padded.split_at(padded.len() - places);
        Value::of_lexical(&Numeral::parse(&format!("{sign}{whole}.{fraction}"))?.to_string(), "decimal")
    }

    /// The greatest whole number that is not above it. Its divisor must be positive.
    pub fn floor(self) -> Self {
        let is_rounded_up = &self.0 % &self.1 < BigInt::ZERO;
        Self(self.0 / self.1 - u8::from(is_rounded_up), 1.into())
    }

    pub fn ceil(self) -> Self {
        Self(self.0 + &self.1 - 1, self.1).floor()
    }

    pub fn round(self) -> Self {
        Self(2 * self.0 + &self.1, 2 * self.1).floor()
    }
}
