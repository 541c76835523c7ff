//! `+`, `-`, `*`, `/` and the functions on numbers. A result that does not fit its type is an error.

use oxsdatatypes::{Decimal, Double, Float};

use crate::{Value, calendar};

/// A decimal is a whole number of 10^-18, and this many of those make one.
pub(crate) const ONE: i128 = 1_000_000_000_000_000_000;

pub(crate) fn units(decimal: Decimal) -> i128 {
    i128::from_be_bytes(decimal.to_be_bytes())
}

pub(crate) fn of_units(units: i128) -> Decimal {
    Decimal::from_be_bytes(units.to_be_bytes())
}

/// The library's parser takes a multiplication of 128 bits for each of the 18 places, so the usual forms go around it.
pub(crate) fn parse_decimal(text: &str) -> Option<Decimal> {
    let (mut number, mut places) = (0, None);
    for byte in text.bytes() {
        match (byte, &mut places) {
            (b'0'..=b'9', places) if text.len() <= 18 => {
                number = number * 10 + u64::from(byte - b'0');
                *places = places.map(|places: u32| places + 1);
            }
            (b'.', None) if text.len() > 1 => places = Some(0),
            _ => return text.parse().ok(),
        }
    }
    (!text.is_empty())
        .then(|| of_units(i128::from(number) * i128::from(10_u64.pow(18 - places.unwrap_or(0)))))
}

/// In XSD's canonical form.
pub(crate) fn write_decimal(decimal: Decimal) -> String {
    let (size, sign) = (units(decimal).unsigned_abs(), if decimal.is_negative() { "-" } else { "" });
    let (whole, mut buffers) = (size / ONE as u128, [itoa::Buffer::new(); 2]);
    let [for_whole, for_fraction] = &mut buffers;
    // A leading 1 keeps the zeros after the point.
    let fraction =
        for_fraction.format((size - whole * ONE as u128) as u64 + ONE as u64)[1..].trim_end_matches('0');
    [sign, for_whole.format(whole), if fraction.is_empty() { "" } else { "." }, fraction].concat()
}

/// The nearest double, if `decimal` has so few digits that it can be read back from that. Most have.
pub(crate) fn short_as_double(decimal: Decimal) -> Option<f64> {
    const STEP: i128 = ONE / 1_000_000;
    let millionths = units(decimal) / STEP;
    (millionths * STEP == units(decimal) && millionths.abs() < 10i128.pow(15))
        .then(|| millionths as i64 as f64 / 1e6)
}

/// Two numbers, of which the one with the narrower type has been converted to the type of the other.
pub(crate) enum Promoted {
    Integers(i64, i64),
    Decimals(Decimal, Decimal),
    Floats(f32, f32),
    Doubles(f64, f64),
}

use Promoted::{Decimals, Doubles, Floats, Integers};

impl Promoted {
    #[inline]
    pub fn of(left: &Value, right: &Value) -> Option<Self> {
        Some(match (left, right) {
            (Value::Integer(left), Value::Integer(right)) => Integers(*left, *right),
            (Value::Double(_), _) | (_, Value::Double(_)) => Doubles(left.as_double()?, right.as_double()?),
            (Value::Float(_), _) | (_, Value::Float(_)) => Floats(left.as_float()?, right.as_float()?),
            _ => Decimals(left.as_decimal()?, right.as_decimal()?),
        })
    }
}

impl Value<'_> {
    /// Whether it has been interpreted as a number.
    pub fn is_number(&self) -> bool {
        matches!(self, Self::Integer(_) | Self::Decimal(_) | Self::Float(_) | Self::Double(_))
    }

    /// An integer or a decimal.
    pub(crate) fn as_decimal(&self) -> Option<Decimal> {
        match *self {
            Self::Integer(it) => Some(it.into()),
            Self::Decimal(it) => Some(it),
            _ => None,
        }
    }

    pub(crate) fn as_float(&self) -> Option<f32> {
        match *self {
            Self::Integer(it) => Some(it as f32),
            Self::Decimal(it) => Some(Float::from(it).into()),
            Self::Float(it) => Some(it),
            Self::Double(it) => Some(it as f32),
            _ => None,
        }
    }

    /// The nearest double, if it has been interpreted as a number.
    pub fn as_double(&self) -> Option<f64> {
        match *self {
            Self::Integer(it) => Some(it as f64),
            Self::Decimal(it) => short_as_double(it).or_else(|| Some(Double::from(it).into())),
            Self::Float(it) => Some(it.into()),
            Self::Double(it) => Some(it),
            _ => None,
        }
    }
}

pub(crate) fn add(left: &Value, right: &Value) -> Option<Value<'static>> {
    Some(match Promoted::of(left, right) {
        Some(Integers(left, right)) => Value::Integer(left.checked_add(right)?),
        Some(Decimals(left, right)) => Value::Decimal(left.checked_add(right)?),
        Some(Floats(left, right)) => Value::Float(left + right),
        Some(Doubles(left, right)) => Value::Double(left + right),
        None => calendar::add(left, right)?,
    })
}

pub(crate) fn subtract(left: &Value, right: &Value) -> Option<Value<'static>> {
    Some(match Promoted::of(left, right) {
        Some(Integers(left, right)) => Value::Integer(left.checked_sub(right)?),
        Some(Decimals(left, right)) => Value::Decimal(left.checked_sub(right)?),
        Some(Floats(left, right)) => Value::Float(left - right),
        Some(Doubles(left, right)) => Value::Double(left - right),
        None => calendar::subtract(left, right)?,
    })
}

pub(crate) fn multiply(left: &Value, right: &Value) -> Option<Value<'static>> {
    Some(match Promoted::of(left, right)? {
        Integers(left, right) => Value::Integer(left.checked_mul(right)?),
        Decimals(left, right) => Value::Decimal(product(left, right)?),
        Floats(left, right) => Value::Float(left * right),
        Doubles(left, right) => Value::Double(left * right),
    })
}

pub(crate) fn divide(left: &Value, right: &Value) -> Option<Value<'static>> {
    Some(match Promoted::of(left, right) {
        Some(Integers(left, right)) => Value::Decimal(quotient(left.into(), right.into())?),
        Some(Decimals(left, right)) => Value::Decimal(quotient(units(left), units(right))?),
        Some(Floats(left, right)) => Value::Float(left / right),
        Some(Doubles(left, right)) => Value::Double(left / right),
        None => calendar::divide(left, right)?,
    })
}

/// Cut off after 18 decimal places, as XPath allows. `oxsdatatypes` makes an error of a product that has more.
fn product(left: Decimal, right: Decimal) -> Option<Decimal> {
    let (left, right) = (units(left), units(right));
    let (whole, fraction) = (right / ONE, right % ONE);
    let by_fraction = (left / ONE).checked_mul(fraction)?.checked_add(left % ONE * fraction / ONE)?;
    left.checked_mul(whole)?.checked_add(by_fraction).map(of_units)
}

/// Cut off after 18 decimal places. `oxsdatatypes` fails if the divisor has many of those.
pub(crate) fn quotient(dividend: i128, divisor: i128) -> Option<Decimal> {
    if let Some(scaled) = dividend.checked_mul(ONE) {
        return scaled.checked_div(divisor).map(of_units);
    }
    if divisor % ONE == 0 {
        return dividend.checked_div(divisor / ONE).map(of_units);
    }
    (num_bigint::BigInt::from(dividend) * ONE / divisor).try_into().ok().map(of_units)
}

pub(crate) fn negate(value: &Value) -> Option<Value<'static>> {
    Some(match *value {
        Value::Integer(it) => Value::Integer(it.checked_neg()?),
        Value::Decimal(it) => Value::Decimal(it.checked_neg()?),
        Value::Float(it) => Value::Float(-it),
        Value::Double(it) => Value::Double(-it),
        Value::Duration(it) => Value::Duration(it.checked_neg()?),
        Value::YearMonthDuration(it) => Value::YearMonthDuration(it.checked_neg()?),
        Value::DayTimeDuration(it) => Value::DayTimeDuration(it.checked_neg()?),
        _ => return None,
    })
}

pub(crate) fn absolute(value: &Value) -> Option<Value<'static>> {
    if value.as_double()?.is_sign_negative() { negate(value) } else { Some(value.borrowed().into_owned()) }
}

/// Makes a whole number of the same type.
pub(crate) fn to_whole(
    value: &Value,
    of_decimal: fn(Decimal) -> Option<Decimal>,
    of_double: fn(f64) -> f64,
) -> Option<Value<'static>> {
    Some(match *value {
        Value::Integer(it) => Value::Integer(it),
        Value::Decimal(it) => Value::Decimal(of_decimal(it)?),
        Value::Float(it) => Value::Float(of_double(it.into()) as f32),
        Value::Double(it) => Value::Double(of_double(it)),
        _ => return None,
    })
}

/// XPath rounds a half towards positive infinity.
pub(crate) fn round_half_up(number: f64) -> f64 {
    if number.fract() == -0.5 { number.ceil() } else { number.round() }
}
