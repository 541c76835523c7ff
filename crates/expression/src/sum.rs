//! A sum of numbers that is exact until its result is asked for, so that the order of its terms cannot matter.

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use crate::{
    Value,
    decimal::{ONE, binary_parts, of_units, units},
    numeral::Ratio,
};

/// The finite terms add up to `small + large / (2^halvings * 10^places)`, in units of 10^-18.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExactSum {
    small: i128,
    /// Floats, doubles, long numbers, and what overflows `small`.
    large: BigInt,
    halvings: u32,
    places: u32,
    /// How many terms there are of each [`NumberKind`].
    counts: [u64; 7],
}

/// The terms that decide the type of the result, or the result itself.
#[derive(Clone, Copy)]
enum NumberKind {
    Decimal,
    Float,
    Double,
    Infinity,
    NegativeInfinity,
    NotANumber,
    /// One with too many digits to compute with.
    TooLong,
}

impl ExactSum {
    /// Adds an interpreted `number` so many `times`, which takes it away again if that is negative.
    pub fn add(&mut self, number: &Value, times: i128) {
        match *number {
            Value::Integer(it) => self.add_units(i128::from(it) * ONE, times),
            Value::Decimal(it) => {
                self.count(NumberKind::Decimal, times);
                self.add_units(units(it), times);
            }
            Value::Long { ref numeral, is_integer } => {
                self.count(NumberKind::Decimal, if is_integer { 0 } else { times });
                match numeral.scaled() {
                    Some((whole, places)) => self.add_large(whole * ONE * times, 0, places),
                    None => self.count(NumberKind::TooLong, times),
                }
            }
            Value::Float(it) => self.add_binary(NumberKind::Float, it.into(), times),
            Value::Double(it) => self.add_binary(NumberKind::Double, it, times),
            _ => unreachable!("only numbers are added"),
        }
    }

    fn count(&mut self, sort: NumberKind, times: i128) {
        self.counts[sort as usize] = self.counts[sort as usize].wrapping_add(times as u64);
    }

    fn has(&self, sort: NumberKind) -> bool {
        self.counts[sort as usize] > 0
    }

    fn add_units(&mut self, units: i128, times: i128) {
        let product = if times == 1 { Some(units) } else { units.checked_mul(times) };
        match product.and_then(|product| self.small.checked_add(product)) {
            Some(sum) => self.small = sum,
            None => self.add_large(BigInt::from(units) * times, 0, 0),
        }
    }

    fn add_binary(&mut self, sort: NumberKind, number: f64, times: i128) {
        self.count(sort, times);
        match number {
            f64::INFINITY => self.count(NumberKind::Infinity, times),
            f64::NEG_INFINITY => self.count(NumberKind::NegativeInfinity, times),
            0.0 => {}
            _ if number.is_nan() => self.count(NumberKind::NotANumber, times),
            _ => {
                let (mantissa, exponent) = binary_parts(number);
                let whole = (BigInt::from(mantissa * ONE) * times) << exponent.max(0);
                self.add_large(whole, (-exponent).max(0) as u32, 0);
            }
        }
    }

    fn add_large(&mut self, mut large: BigInt, halvings: u32, places: u32) {
        if places != self.places {
            let with_fewer = if places > self.places { &mut self.large } else { &mut large };
            *with_fewer *= BigInt::from(10).pow(places.abs_diff(self.places));
            self.places = self.places.max(places);
        }
        if halvings > self.halvings {
            self.large <<= halvings - self.halvings;
            self.halvings = halvings;
        }
        self.large += large << (self.halvings - halvings);
    }

    pub fn merge(&mut self, other: Self) {
        self.add_units(other.small, 1);
        self.add_large(other.large, other.halvings, other.places);
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count = count.wrapping_add(more));
    }

    /// It has the widest type of the terms.
    pub fn result(&self) -> Option<Value<'static>> {
        if self.has(NumberKind::TooLong) {
            return None;
        }
        if self.has(NumberKind::Double) {
            return self.written().parse().ok().map(Value::Double);
        }
        if self.has(NumberKind::Float) {
            return self.written().parse().ok().map(Value::Float);
        }
        let (is_short, exact) = (self.large == BigInt::ZERO, || Ratio(self.dividend(), self.divisor() * ONE));
        match self.has(NumberKind::Decimal) {
            true if is_short => Some(Value::Decimal(of_units(self.small))),
            true => exact().to_decimal(),
            false if is_short && let Ok(sum) = (self.small / ONE).try_into() => Some(Value::Integer(sum)),
            false => exact().to_integer(),
        }
    }

    fn divisor(&self) -> BigInt {
        BigInt::from(10).pow(self.places) << self.halvings
    }

    fn dividend(&self) -> BigInt {
        self.divisor() * self.small + &self.large
    }

    /// The sum with all its digits, which the standard library's parser rounds correctly.
    fn written(&self) -> String {
        match [NumberKind::Infinity, NumberKind::NegativeInfinity, NumberKind::NotANumber]
            .map(|sort| self.has(sort))
        {
            [false, false, false] => {
                let digits = self.dividend() * BigInt::from(5).pow(self.halvings);
                format!("{digits}e-{}", 18 + self.halvings + self.places)
            }
            [true, false, false] => "inf".into(),
            [false, true, false] => "-inf".into(),
            _ => "NaN".into(),
        }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.large.bits() as usize / 8
    }
}
