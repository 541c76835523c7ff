//! `xsd:decimal`, where `oxsdatatypes` is too slow, gives up too soon or rounds wrongly.

use oxsdatatypes::Decimal;

/// A decimal is a whole number of 10^-18, and this many of those make one.
pub(crate) const ONE: i128 = 1_000_000_000_000_000_000;

pub(crate) const PLACES: usize = 18;
/// A decimal is *tiny* if so many of its places are zero, and all that comes before them.
pub(crate) const TINY_PLACES: usize = 9;

pub(crate) fn is_tiny(decimal: Decimal) -> bool {
    units(decimal).unsigned_abs() < 10_u128.pow((PLACES - TINY_PLACES) as u32)
}

pub(crate) fn units(decimal: Decimal) -> i128 {
    i128::from_be_bytes(decimal.to_be_bytes())
}

pub(crate) fn of_units(units: i128) -> Decimal {
    Decimal::from_be_bytes(units.to_be_bytes())
}

/// Parses short, plain decimals itself. The library takes a multiplication of 128 bits for each of the 18 places.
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

/// A finite double as a whole number, and the power of two that it must be multiplied by.
pub(crate) fn binary_parts(number: f64) -> (i128, i32) {
    let (biased, fraction) = (number.to_bits() >> 52 & 0x7FF, number.to_bits() % (1 << 52));
    let mantissa = i128::from(fraction | u64::from(biased > 0) << 52) * number.signum() as i128;
    (mantissa, biased.max(1) as i32 - 1075)
}

/// The nearest decimal, and of two that are equally near the one towards zero, as XPath casts.
pub(crate) fn nearest_decimal(number: f64) -> Option<Decimal> {
    let (mantissa, exponent) = number.is_finite().then(|| binary_parts(number))?;
    // This has at most 113 bits.
    let scaled = mantissa.abs() * ONE;
    let size = match exponent {
        0.. => scaled.checked_mul(2_i128.checked_pow(exponent as u32)?)?,
        -120..0 => (scaled + (1 << (-exponent - 1)) - 1) >> -exponent,
        _ => 0,
    };
    Some(of_units(size * mantissa.signum()))
}

/// Cut off after 18 decimal places, as XPath allows. `oxsdatatypes` makes an error of a product that has more.
pub(crate) fn product(left: Decimal, right: Decimal) -> Option<Decimal> {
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
