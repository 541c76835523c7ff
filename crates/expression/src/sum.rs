//! A sum of numbers that is exact until its result is asked for, so that the order of its terms cannot matter.

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use crate::{
    Value,
    decimal::{ONE, of_units, units},
};

/// The finite terms add up to `small + large / 2^halvings`, in units of 10^-18.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExactSum {
    small: i128,
    /// Floats and doubles, and what overflows `small`.
    large: BigInt,
    halvings: u32,
    /// How many terms there are of each [`NumberKind`].
    counts: [u64; 6],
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
            None => self.add_large(BigInt::from(units) * times, 0),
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
                // The number is `mantissa` times two to the power of `exponent`.
                let (biased, fraction) = (number.to_bits() >> 52 & 0x7FF, number.to_bits() % (1 << 52));
                let mantissa = i128::from(fraction | u64::from(biased > 0) << 52) * number.signum() as i128;
                let exponent = biased.max(1) as i32 - 1075;
                let whole = (BigInt::from(mantissa * ONE) * times) << exponent.max(0);
                self.add_large(whole, (-exponent).max(0) as u32);
            }
        }
    }

    fn add_large(&mut self, large: BigInt, halvings: u32) {
        if halvings > self.halvings {
            self.large <<= halvings - self.halvings;
            self.halvings = halvings;
        }
        self.large += large << (self.halvings - halvings);
    }

    pub fn merge(&mut self, other: Self) {
        self.add_units(other.small, 1);
        self.add_large(other.large, other.halvings);
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count = count.wrapping_add(more));
    }

    /// It has the widest type of the terms.
    pub fn result(&self) -> Option<Value<'static>> {
        if self.has(NumberKind::Double) {
            return self.written().parse().ok().map(Value::Double);
        }
        if self.has(NumberKind::Float) {
            return self.written().parse().ok().map(Value::Float);
        }
        let units = i128::try_from((&self.large >> self.halvings) + self.small).ok()?;
        match self.has(NumberKind::Decimal) {
            true => Some(Value::Decimal(of_units(units))),
            false => (units / ONE).try_into().ok().map(Value::Integer),
        }
    }

    /// The sum with all its digits, which the standard library's parser rounds correctly.
    fn written(&self) -> String {
        match [NumberKind::Infinity, NumberKind::NegativeInfinity, NumberKind::NotANumber]
            .map(|sort| self.has(sort))
        {
            [false, false, false] => {
                let halves = (BigInt::from(self.small) << self.halvings) + &self.large;
                format!("{}e-{}", halves * BigInt::from(5).pow(self.halvings), 18 + self.halvings)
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
