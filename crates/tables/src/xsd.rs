//! The spellings of XML Schema's numbers, of any size.

use std::ops::RangeInclusive;

pub const XSD: &str = "http://www.w3.org/2001/XMLSchema#";

/// The least and the greatest value of the type of integers that has this name. The ends of `i128` stand for none.
pub fn integer_range(name: &str) -> Option<RangeInclusive<i128>> {
    let signed = |bits: u32| -(1 << (bits - 1))..=(1 << (bits - 1)) - 1;
    let unsigned = |bits: u32| 0..=(1 << bits) - 1;
    Some(match name {
        "integer" => i128::MIN..=i128::MAX,
        "long" => signed(64),
        "int" => signed(32),
        "short" => signed(16),
        "byte" => signed(8),
        "nonNegativeInteger" => 0..=i128::MAX,
        "positiveInteger" => 1..=i128::MAX,
        "nonPositiveInteger" => i128::MIN..=0,
        "negativeInteger" => i128::MIN..=-1,
        "unsignedLong" => unsigned(64),
        "unsignedInt" => unsigned(32),
        "unsignedShort" => unsigned(16),
        "unsignedByte" => unsigned(8),
        _ => return None,
    })
}

pub fn is_integer_in(text: &str, range: &RangeInclusive<i128>) -> bool {
    let beyond = if text.starts_with('-') { i128::MIN } else { i128::MAX };
    is_exact(text) && !text.contains('.') && range.contains(&text.parse().unwrap_or(beyond))
}

/// The one spelling of a number's value that has no exponent and no needless zero or sign. `None` if it is no number, or far beyond any double.
pub fn plain_number(text: &str) -> Option<String> {
    const EXPONENT_MAX: u32 = 1000;
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let exponent =
        exponent.parse::<i32>().ok().filter(|it| it.unsigned_abs() <= EXPONENT_MAX && is_exact(mantissa))?;
    let unsigned = mantissa.trim_start_matches(['+', '-']);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let zeros = "0".repeat(exponent.unsigned_abs() as usize);
    let digits = [&zeros, whole, fraction, &zeros].concat();
    let (whole, fraction) =
        digits.split_at((zeros.len() + whole.len()).checked_add_signed(exponent as isize)?);
    let (whole, fraction) = (whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
    let sign = if text.starts_with('-') && whole.len() + fraction.len() > 0 { "-" } else { "" };
    let point = if fraction.is_empty() { "" } else { "." };
    Some([sign, if whole.is_empty() { "0" } else { whole }, point, fraction].concat())
}

/// Whether it is a decimal or an integer.
pub fn is_exact(text: &str) -> bool {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    whole.len() + fraction.len() > 0 && whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit())
}

pub fn is_double(text: &str) -> bool {
    ["INF", "+INF", "-INF", "NaN"].contains(&text)
        || (!text.contains(['n', 'N']) && text.parse::<f64>().is_ok())
}

/// The shortest spelling of a float or a double.
pub fn spelling_of(number: impl std::fmt::Debug) -> String {
    format!("{number:?}").replace("inf", "INF")
}
