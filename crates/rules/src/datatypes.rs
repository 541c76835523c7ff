//! The value spaces of XML Schema's datatypes, as OWL 2 sees them.
//!
//! What is said here is certain, so that no contradiction is reported in error: a literal whose datatype is not known
//! is neither in nor outside any datatype, and differs from nothing. Unlike in SPARQL, decimals, floats and doubles
//! have no value in common, and numbers are exact at any size.

use std::str::FromStr;
use std::sync::LazyLock;

use regex::{Regex, RegexSet};
use tessera_expression::{INTEGERS, Temporal, Value};

/// The characters that may begin a name in XML, but for the colon, and those that may only follow.
const NAME_START: &str = r"A-Z_a-z\xC0-\xD6\xD8-\xF6\xF8-\u02FF\u0370-\u037D\u037F-\u1FFF\u200C\u200D\u2070-\u218F\u2C00-\u2FEF\u3001-\uD7FF\uF900-\uFDCF\uFDF0-\uFFFD\u{10000}-\u{EFFFF}";
const NAME_REST: &str = r"\-.0-9\xB7\u0300-\u036F\u203F\u2040";
/// No version of XML has these, so no string does.
const NO_CHARACTERS: [char; 3] = ['\0', '\u{FFFE}', '\u{FFFF}'];

/// The kinds of string, each with its pattern. As in XML Schema, `\i` and `\c` stand for the characters of names.
const STRINGS: [(&str, &str); 6] = [
    ("normalizedString", r"^[^\t\r\n]*$"),
    ("token", r"^([^ \t\r\n]+( [^ \t\r\n]+)*)?$"),
    ("language", r"^[a-zA-Z]{1,8}(-[a-zA-Z0-9]{1,8})*$"),
    ("NMTOKEN", r"^[\c:]+$"),
    ("Name", r"^[\i:][\c:]*$"),
    ("NCName", r"^[\i][\c]*$"),
];
static PATTERNS: LazyLock<RegexSet> = LazyLock::new(|| {
    let spelled = |it: &str| it.replace(r"\c", &[NAME_START, NAME_REST].concat()).replace(r"\i", NAME_START);
    RegexSet::new(STRINGS.map(|(_, pattern)| spelled(pattern))).expect("regular expressions")
});

/// The bits that a last, incomplete group has to spare must be zero.
static BASE64: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = "^([A-Za-z0-9+/]{4})*([A-Za-z0-9+/]{2}[AEIMQUYcgkosw048]=|[A-Za-z0-9+/][AQgw]==)?$";
    Regex::new(pattern).expect("a regular expression")
});

const SPACES: [char; 4] = [' ', '\t', '\r', '\n'];

/// Whether the datatype of `literal` is one of XML Schema's, and its text is not valid for that.
pub fn is_ill_typed(literal: &Value) -> bool {
    DataValue::of(literal) == Some(DataValue::IllTyped)
}

/// What a literal stands for. Two are equal if they are the same value.
#[derive(PartialEq)]
pub(crate) enum DataValue {
    String(String),
    /// With its language.
    Text(String, String),
    /// Without zeros at either end. Zero is not negative.
    Decimal {
        is_negative: bool,
        whole: String,
        fraction: String,
    },
    /// Its bits. NaN is one value, and the zeros are two.
    Float(u32),
    Double(u64),
    Boolean(bool),
    Temporal(Temporal),
    Hex(String),
    Base64(String),
    Uri(String),
    /// The text is not valid for its own datatype, and so in none.
    IllTyped,
}

impl DataValue {
    /// `None` if that is not known.
    pub fn of(literal: &Value) -> Option<Self> {
        let (text, datatype) = (&*literal.lexical()?, literal.datatype()?);
        match literal {
            Value::String { language, .. } if language.is_empty() => {
                return Some(if text.contains(NO_CHARACTERS) {
                    Self::IllTyped
                } else {
                    Self::String(text.into())
                });
            }
            Value::String { language, .. } => return Some(Self::Text(text.into(), language.to_string())),
            _ => {}
        }
        let datatype = datatype.strip_prefix("http://www.w3.org/2001/XMLSchema#")?;
        let trimmed = text.trim_matches(SPACES);
        let value = match datatype {
            "decimal" => Self::decimal(trimmed),
            _ if INTEGERS.iter().any(|it| it.0 == datatype) => {
                Self::decimal(trimmed).filter(|_| !text.contains('.'))
            }
            _ if STRINGS.iter().any(|it| it.0 == datatype) => Some(Self::String(text.into())),
            "float" => Self::floating(trimmed).map(|it: f32| Self::Float(it.to_bits())),
            "double" => Self::floating(trimmed).map(|it: f64| Self::Double(it.to_bits())),
            "boolean" => trimmed.parse().ok().map(|it: oxsdatatypes::Boolean| Self::Boolean(it.into())),
            "hexBinary" => (trimmed.len().is_multiple_of(2)
                && trimmed.bytes().all(|it| it.is_ascii_hexdigit()))
            .then(|| Self::Hex(trimmed.to_ascii_uppercase())),
            "base64Binary" => {
                Some(text.replace(SPACES, "")).filter(|it| BASE64.is_match(it)).map(Self::Base64)
            }
            "anyURI" => Some(Self::Uri(trimmed.into())),
            _ => Temporal::of(trimmed, datatype)?.map(Self::Temporal),
        };
        Some(
            value
                .filter(|value| value.is_in_xsd(datatype) && !text.contains(NO_CHARACTERS))
                .unwrap_or(Self::IllTyped),
        )
    }

    fn decimal(text: &str) -> Option<Self> {
        let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let is_valid = whole.len() + fraction.len() > 0
            && whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit());
        let (whole, fraction) = (whole.trim_start_matches('0'), fraction.trim_end_matches('0'));
        let is_negative = text.starts_with('-') && whole.len() + fraction.len() > 0;
        is_valid.then(|| Self::Decimal { is_negative, whole: whole.into(), fraction: fraction.into() })
    }

    /// Rust also takes words such as `nan` and `Infinity`.
    fn floating<T: FromStr>(text: &str) -> Option<T> {
        let is_valid = ["INF", "+INF", "-INF", "NaN"].contains(&text) || !text.contains(['n', 'N']);
        text.parse().ok().filter(|_| is_valid)
    }

    /// Whether both are values, and not the same.
    pub fn differs_from(&self, other: &Self) -> bool {
        self != other && self.is_known() && other.is_known()
    }

    /// Whether it is a value that can be told from all others.
    pub fn is_known(&self) -> bool {
        !matches!(self, Self::IllTyped | Self::Temporal(Temporal { is_exact: false, .. }))
    }

    /// Whether it is in the `datatype` with that prefixed name. It is in none that is not known.
    pub fn is_in(&self, datatype: &str) -> bool {
        match datatype {
            "rdf:PlainLiteral" => matches!(self, Self::String(_) | Self::Text(..)),
            "rdf:langString" => matches!(self, Self::Text(..)),
            "owl:real" | "owl:rational" => matches!(self, Self::Decimal { .. }),
            _ => datatype.strip_prefix("xsd:").is_some_and(|name| self.is_in_xsd(name)),
        }
    }

    fn is_in_xsd(&self, name: &str) -> bool {
        match (self, name) {
            (Self::String(_), "string")
            | (Self::Decimal { .. }, "decimal")
            | (Self::Float(_), "float")
            | (Self::Double(_), "double")
            | (Self::Boolean(_), "boolean")
            | (Self::Hex(_), "hexBinary")
            | (Self::Base64(_), "base64Binary")
            | (Self::Uri(_), "anyURI") => true,
            (Self::Temporal(value), _) => value.is_in(name),
            (Self::String(text), _) => PATTERNS.matches(text).iter().any(|kind| STRINGS[kind].0 == name),
            (Self::Decimal { is_negative, whole, fraction }, _) => {
                let size = format!("0{whole}").parse().unwrap_or(i128::MAX);
                let number = if *is_negative { -size } else { size };
                let holds =
                    |&(kind, least, greatest): &_| kind == name && (least..=greatest).contains(&number);
                fraction.is_empty() && INTEGERS.iter().any(holds)
            }
            _ => false,
        }
    }
}
