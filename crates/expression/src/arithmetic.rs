//! `+`, `-`, `*`, `/` and the functions on numbers. A result that does not fit its type is an error.

use oxsdatatypes::{Decimal, Double, Float};

use crate::decimal::{product, quotient, short_as_double, units};
use crate::{Value, calendar};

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

pub(crate) fn negate(value: &Value) -> Option<Value<'static>> {
    Some(match *value {
        Value::Integer(it) => Value::Integer(it.checked_neg()?),
        Value::Decimal(it) => Value::Decimal(it.checked_neg()?),
        Value::Float(it) => Value::Float(-it),
        Value::Double(it) => Value::Double(-it),
        _ => calendar::negate(value)?,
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
