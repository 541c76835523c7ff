//! `+`, `-`, `*`, `/` and the functions on numbers. A result that does not fit an `i64` or a [`Decimal`] is a [long](Value::Long) one.

use oxsdatatypes::Decimal;

use crate::decimal::{is_tiny, product, quotient, short_as_double, units};
use crate::numeral::{Numeral, Ratio};
use crate::{Value, calendar};

/// Two numbers, of which the one with the narrower type has been converted to the type of the other.
pub(crate) enum Promoted {
    Integers(i64, i64),
    Decimals(Decimal, Decimal),
    /// One of them is [long](Value::Long), and the other is no float or double.
    Longs,
    Floats(f32, f32),
    Doubles(f64, f64),
}

use Promoted::{Decimals, Doubles, Floats, Integers, Longs};

impl Promoted {
    #[inline]
    pub fn of(left: &Value, right: &Value) -> Option<Self> {
        Some(match (left, right) {
            (Value::Integer(left), Value::Integer(right)) => Integers(*left, *right),
            (Value::Double(_), _) | (_, Value::Double(_)) => Doubles(left.as_double()?, right.as_double()?),
            (Value::Float(_), _) | (_, Value::Float(_)) => Floats(left.as_float()?, right.as_float()?),
            (Value::Long { .. }, other) | (other, Value::Long { .. }) => {
                other.is_number().then_some(Longs)?
            }
            _ => Decimals(left.as_decimal()?, right.as_decimal()?),
        })
    }
}

impl Value<'_> {
    /// Whether it has been interpreted as a number.
    pub fn is_number(&self) -> bool {
        matches!(
            self,
            Self::Integer(_) | Self::Decimal(_) | Self::Long { .. } | Self::Float(_) | Self::Double(_)
        )
    }

    fn is_integer(&self) -> bool {
        matches!(self, Self::Integer(_) | Self::Long { is_integer: true, .. })
    }

    /// An integer or a decimal of any length.
    pub(crate) fn as_numeral(&self) -> Option<Numeral> {
        match self {
            Self::Integer(_) | Self::Decimal(_) => Numeral::parse(&self.lexical()?),
            Self::Long { numeral, .. } => Some((**numeral).clone()),
            _ => None,
        }
    }

    /// An integer or a decimal that is not long.
    pub(crate) fn as_decimal(&self) -> Option<Decimal> {
        match *self {
            Self::Integer(it) => Some(it.into()),
            Self::Decimal(it) => Some(it),
            _ => None,
        }
    }

    /// The nearest float, if it has been interpreted as a number.
    pub fn as_float(&self) -> Option<f32> {
        match *self {
            Self::Integer(it) => Some(it as f32),
            Self::Decimal(_) | Self::Long { .. } => self.lexical()?.parse().ok(),
            Self::Float(it) => Some(it),
            Self::Double(it) => Some(it as f32),
            _ => None,
        }
    }

    /// The nearest double, if it has been interpreted as a number.
    pub fn as_double(&self) -> Option<f64> {
        match *self {
            Self::Integer(it) => Some(it as f64),
            Self::Decimal(it) if let Some(double) = short_as_double(it) => Some(double),
            Self::Decimal(_) | Self::Long { .. } => self.lexical()?.parse().ok(),
            Self::Float(it) => Some(it.into()),
            Self::Double(it) => Some(it),
            _ => None,
        }
    }
}

/// What `operate` makes of the dividends and divisors of two integers or decimals.
fn exactly(left: &Value, right: &Value, operate: fn(Ratio, Ratio) -> Ratio) -> Option<Ratio> {
    Some(operate(left.as_numeral()?.ratio()?, right.as_numeral()?.ratio()?))
}

/// The same, as an integer if both are, and else as a decimal.
#[cold]
fn in_their_type(left: &Value, right: &Value, operate: fn(Ratio, Ratio) -> Ratio) -> Option<Value<'static>> {
    let result = exactly(left, right, operate)?;
    if left.is_integer() && right.is_integer() { result.to_integer() } else { result.to_decimal() }
}

pub(crate) fn add(left: &Value, right: &Value) -> Option<Value<'static>> {
    Some(match Promoted::of(left, right) {
        Some(Integers(left, right)) if let Some(sum) = left.checked_add(right) => Value::Integer(sum),
        Some(Decimals(left, right)) if let Some(sum) = left.checked_add(right) => Value::Decimal(sum),
        Some(Floats(left, right)) => Value::Float(left + right),
        Some(Doubles(left, right)) => Value::Double(left + right),
        Some(_) => in_their_type(left, right, |a, b| Ratio(a.0 * &b.1 + b.0 * &a.1, a.1 * b.1))?,
        None => calendar::add(left, right)?,
    })
}

pub(crate) fn subtract(left: &Value, right: &Value) -> Option<Value<'static>> {
    Some(match Promoted::of(left, right) {
        Some(Integers(left, right)) if let Some(rest) = left.checked_sub(right) => Value::Integer(rest),
        Some(Decimals(left, right)) if let Some(rest) = left.checked_sub(right) => Value::Decimal(rest),
        Some(Floats(left, right)) => Value::Float(left - right),
        Some(Doubles(left, right)) => Value::Double(left - right),
        Some(_) => in_their_type(left, right, |a, b| Ratio(a.0 * &b.1 - b.0 * &a.1, a.1 * b.1))?,
        None => calendar::subtract(left, right)?,
    })
}

pub(crate) fn multiply(left: &Value, right: &Value) -> Option<Value<'static>> {
    Some(match Promoted::of(left, right)? {
        Integers(left, right) if let Some(product) = left.checked_mul(right) => Value::Integer(product),
        Decimals(left, right)
            if let Some(product) = product(left, right)
                && (!is_tiny(product) || units(left) == 0 || units(right) == 0) =>
        {
            Value::Decimal(product)
        }
        Floats(left, right) => Value::Float(left * right),
        Doubles(left, right) => Value::Double(left * right),
        _ => in_their_type(left, right, |a, b| Ratio(a.0 * b.0, a.1 * b.1))?,
    })
}

pub(crate) fn divide(left: &Value, right: &Value) -> Option<Value<'static>> {
    let short = |dividend, divisor| quotient(dividend, divisor).filter(|&it| dividend == 0 || !is_tiny(it));
    Some(match Promoted::of(left, right) {
        Some(Integers(left, right)) if let Some(it) = short(left.into(), right.into()) => Value::Decimal(it),
        Some(Decimals(left, right)) if let Some(it) = short(units(left), units(right)) => Value::Decimal(it),
        Some(Floats(left, right)) => Value::Float(left / right),
        Some(Doubles(left, right)) => Value::Double(left / right),
        Some(_) => exactly(left, right, |a, b| Ratio(a.0 * b.1, a.1 * b.0))?.to_decimal()?,
        None => calendar::divide(left, right)?,
    })
}

pub(crate) fn negate(value: &Value) -> Option<Value<'static>> {
    Some(match *value {
        Value::Integer(it) if let Some(negated) = it.checked_neg() => Value::Integer(negated),
        Value::Decimal(it) if let Some(negated) = it.checked_neg() => Value::Decimal(negated),
        // A negative constant is parsed as a negation, so this one must not fail.
        Value::Integer(_) | Value::Decimal(_) | Value::Long { .. } => {
            let name = if value.is_integer() { "integer" } else { "decimal" };
            Value::of_lexical(&value.as_numeral()?.negated().to_string(), name)?
        }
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
    of_ratio: fn(Ratio) -> Ratio,
) -> Option<Value<'static>> {
    Some(match *value {
        Value::Integer(_) | Value::Long { is_integer: true, .. } => value.borrowed().into_owned(),
        Value::Decimal(it) if let Some(whole) = of_decimal(it) => Value::Decimal(whole),
        Value::Decimal(_) | Value::Long { .. } => {
            of_ratio(value.as_numeral()?.abridged().ratio()?).to_decimal()?
        }
        Value::Float(it) => Value::Float(of_double(it.into()) as f32),
        Value::Double(it) => Value::Double(of_double(it)),
        _ => return None,
    })
}

/// XPath rounds a half towards positive infinity.
pub(crate) fn round_half_up(number: f64) -> f64 {
    if number.fract() == -0.5 { number.ceil() } else { number.round() }
}
