//! The spellings of XML Schema's numbers, of any size.

pub const XSD: &str = "http://www.w3.org/2001/XMLSchema#";
pub const INTEGERS: [&str; 13] = [
    "integer",
    "long",
    "int",
    "short",
    "byte",
    "nonNegativeInteger",
    "positiveInteger",
    "nonPositiveInteger",
    "negativeInteger",
    "unsignedLong",
    "unsignedInt",
    "unsignedShort",
    "unsignedByte",
];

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
