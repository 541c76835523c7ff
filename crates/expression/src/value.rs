//! A term as an expression sees it, and the way from its text and back.

use std::{borrow::Cow, fmt, io::Write};

use oxrdf::vocab::rdf;
use oxsdatatypes::{Boolean, Date, DateTime, DayTimeDuration, Decimal, Duration, Time, YearMonthDuration};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::decimal::{parse_decimal, write_decimal};
use crate::{INTEGERS, Numeral, Temporal};

pub(crate) const XSD: &str = "http://www.w3.org/2001/XMLSchema#";
const INTEGER_SUFFIX: &[u8] = b"\"^^<http://www.w3.org/2001/XMLSchema#integer>";

/// One RDF term. The variants from `Boolean` on stand for the literal that has that value in XSD's canonical form.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "each is named after its datatype")]
pub enum Value<'a> {
    Iri(Cow<'a, str>),
    Blank(Cow<'a, str>),
    /// `language` is empty in an `xsd:string`.
    String {
        text: Cow<'a, str>,
        language: Cow<'a, str>,
    },
    /// Any other literal, as it is written. It is only parsed if its value is needed.
    Typed {
        lexical: Cow<'a, str>,
        datatype: Cow<'a, str>,
    },
    Boolean(bool),
    Integer(i64),
    Decimal(Decimal),
    /// An integer or a decimal that has too many digits for those two.
    Long {
        numeral: Box<Numeral>,
        is_integer: bool,
    },
    Float(f32),
    Double(f64),
    DateTime(DateTime),
    Date(Date),
    Time(Time),
    Duration(Duration),
    YearMonthDuration(YearMonthDuration),
    DayTimeDuration(DayTimeDuration),
}

impl<'a> Value<'a> {
    /// The term that has this canonical N-Triples text. Panics if there is none.
    #[inline]
    pub fn parse(text: &'a [u8]) -> Self {
        match text.strip_suffix(INTEGER_SUFFIX).and_then(|quoted| canonical_integer(&quoted[1..])) {
            Some(integer) => Self::Integer(integer),
            None => str::from_utf8(text).ok().and_then(Self::split).expect("a term in canonical text"),
        }
    }

    fn split(text: &'a str) -> Option<Self> {
        if let Some(iri) = text.strip_prefix('<') {
            return Some(Self::Iri(iri.strip_suffix('>')?.into()));
        }
        if let Some(label) = text.strip_prefix("_:") {
            return Some(Self::Blank(label.into()));
        }
        let end = memchr::memrchr(b'"', text.as_bytes())?;
        let (lexical, suffix) = (unescape(text.get(1..end)?)?, &text[end + 1..]);
        Some(match suffix.strip_prefix("^^<") {
            Some(datatype) => Self::Typed { lexical, datatype: datatype.strip_suffix('>')?.into() },
            None => Self::String { text: lexical, language: suffix.trim_start_matches('@').into() },
        })
    }

    /// An `xsd:string`.
    pub fn string(text: impl Into<Cow<'a, str>>) -> Self {
        Self::String { text: text.into(), language: "".into() }
    }

    /// The same term, free of the text that it was parsed from.
    pub fn into_owned(self) -> Value<'static> {
        self.with_texts(|text| Cow::Owned(text.to_owned()))
    }

    /// The same term, without a copy of its texts.
    #[inline]
    pub fn borrowed(&self) -> Value<'_> {
        self.with_texts(Cow::Borrowed)
    }

    #[inline]
    fn with_texts<'s, 'b>(&'s self, keep: impl Fn(&'s str) -> Cow<'b, str>) -> Value<'b> {
        match self {
            Self::Iri(iri) => Value::Iri(keep(iri)),
            Self::Blank(label) => Value::Blank(keep(label)),
            Self::String { text, language } => Value::String { text: keep(text), language: keep(language) },
            Self::Typed { lexical, datatype } => {
                Value::Typed { lexical: keep(lexical), datatype: keep(datatype) }
            }
            Self::Boolean(it) => Value::Boolean(*it),
            Self::Integer(it) => Value::Integer(*it),
            Self::Decimal(it) => Value::Decimal(*it),
            Self::Long { numeral, is_integer } => {
                Value::Long { numeral: numeral.clone(), is_integer: *is_integer }
            }
            Self::Float(it) => Value::Float(*it),
            Self::Double(it) => Value::Double(*it),
            Self::DateTime(it) => Value::DateTime(*it),
            Self::Date(it) => Value::Date(*it),
            Self::Time(it) => Value::Time(*it),
            Self::Duration(it) => Value::Duration(*it),
            Self::YearMonthDuration(it) => Value::YearMonthDuration(*it),
            Self::DayTimeDuration(it) => Value::DayTimeDuration(*it),
        }
    }

    /// Its value, which forgets how it was written. It stays `Typed` if its datatype is not known or its form not valid.
    #[inline]
    pub fn interpreted(self) -> Self {
        let Self::Typed { lexical, datatype } = &self else { return self };
        datatype.strip_prefix(XSD).and_then(|name| Self::of_lexical(lexical, name)).unwrap_or(self)
    }

    /// The same for a term that the caller keeps.
    #[inline]
    pub(crate) fn value(&self) -> Value<'_> {
        let Self::Typed { lexical, datatype } = self else { return self.borrowed() };
        let value = datatype.strip_prefix(XSD).and_then(|name| Self::of_lexical(lexical, name));
        value.unwrap_or_else(|| self.borrowed())
    }

    /// What `lexical` means in the datatype of XML Schema that has this local name.
    pub(crate) fn of_lexical(lexical: &str, name: &str) -> Option<Value<'static>> {
        Some(match name {
            "decimal" => {
                parse_decimal(lexical).map(Value::Decimal).or_else(|| Value::long(lexical, false))?
            }
            "float" => Value::Float(parse_binary(lexical)?),
            "double" => Value::Double(parse_binary(lexical)?),
            "boolean" => Value::Boolean(lexical.parse::<Boolean>().ok()?.into()),
            _ => {
                let Some(&(_, least, greatest)) = INTEGERS.iter().find(|kind| kind.0 == name) else {
                    return Temporal::of(lexical, name)??.value(name);
                };
                let integer =
                    lexical.parse().ok().map(Value::Integer).or_else(|| Value::long(lexical, true))?;
                let beyond = if lexical.starts_with('-') { i128::MIN } else { i128::MAX };
                (least..=greatest).contains(&lexical.parse().unwrap_or(beyond)).then_some(integer)?
            }
        })
    }

    fn long(lexical: &str, is_integer: bool) -> Option<Value<'static>> {
        let numeral = Numeral::parse(lexical).filter(|_| !(is_integer && lexical.contains('.')))?;
        Some(Value::Long { numeral: numeral.into(), is_integer })
    }

    /// Whether it is neither an IRI nor a blank node.
    pub fn is_literal(&self) -> bool {
        !matches!(self, Self::Iri(_) | Self::Blank(_))
    }

    /// SPARQL's `STR`: an IRI, or the lexical form of a literal.
    pub fn lexical(&self) -> Option<Cow<'a, str>> {
        Some(Cow::Owned(match self {
            Self::Blank(_) => return None,
            Self::Iri(text) | Self::String { text, .. } | Self::Typed { lexical: text, .. } => {
                return Some(text.clone());
            }
            Self::Boolean(it) => it.to_string(),
            Self::Integer(it) => itoa::Buffer::new().format(*it).to_owned(),
            Self::Decimal(it) => write_decimal(*it),
            Self::Long { numeral, .. } => numeral.to_string(),
            Self::Float(it) => scientific(it),
            Self::Double(it) => scientific(it),
            Self::DateTime(it) => it.to_string(),
            Self::Date(it) => it.to_string(),
            Self::Time(it) => it.to_string(),
            Self::Duration(it) => it.to_string(),
            Self::YearMonthDuration(it) => it.to_string(),
            Self::DayTimeDuration(it) => it.to_string(),
        }))
    }

    /// SPARQL's `DATATYPE`.
    pub fn datatype(&self) -> Option<Cow<'a, str>> {
        use oxrdf::vocab::xsd::*;
        let known = match self {
            Self::Iri(_) | Self::Blank(_) => return None,
            Self::Typed { datatype, .. } => return Some(datatype.clone()),
            Self::String { language, .. } if language.is_empty() => STRING,
            Self::String { .. } => rdf::LANG_STRING,
            Self::Boolean(_) => BOOLEAN,
            Self::Integer(_) | Self::Long { is_integer: true, .. } => INTEGER,
            Self::Decimal(_) | Self::Long { .. } => DECIMAL,
            Self::Float(_) => FLOAT,
            Self::Double(_) => DOUBLE,
            Self::DateTime(_) => DATE_TIME,
            Self::Date(_) => DATE,
            Self::Time(_) => TIME,
            Self::Duration(_) => DURATION,
            Self::YearMonthDuration(_) => YEAR_MONTH_DURATION,
            Self::DayTimeDuration(_) => DAY_TIME_DURATION,
        };
        Some(known.as_str().into())
    }

    /// The effective boolean value of an interpreted term.
    #[inline]
    pub(crate) fn truth(&self) -> Option<bool> {
        match self {
            Self::Boolean(it) => Some(*it),
            Self::String { text, .. } => Some(!text.is_empty()),
            // A boolean or a number whose form is not valid is false.
            Self::Typed { datatype, .. } => {
                let (name, integers) = (datatype.strip_prefix(XSD)?, INTEGERS.map(|kind| kind.0));
                (["boolean", "decimal", "float", "double"].contains(&name) || integers.contains(&name))
                    .then_some(false)
            }
            Self::Long { .. } => Some(true),
            number => number.as_double().map(|it| it != 0.0 && !it.is_nan()),
        }
    }

    /// Appends its canonical N-Triples text.
    pub fn write(&self, out: &mut Vec<u8>) {
        let put = |out: &mut Vec<u8>, parts: [&str; 3]| {
            parts.iter().for_each(|part| out.extend_from_slice(part.as_bytes()));
        };
        match self {
            Self::Iri(iri) => put(out, ["<", iri, ">"]),
            Self::Blank(label) => put(out, ["_:", label, ""]),
            Self::Integer(it) => {
                put(out, ["\"", itoa::Buffer::new().format(*it), ""]);
                out.extend_from_slice(INTEGER_SUFFIX);
            }
            Self::String { text, language } => {
                quote(text, out);
                put(out, [if language.is_empty() { "" } else { "@" }, language, ""]);
            }
            literal => {
                quote(&literal.lexical().expect("a literal"), out);
                put(out, ["^^<", &literal.datatype().expect("a literal"), ">"]);
            }
        }
    }

    /// Its canonical N-Triples text.
    pub fn to_text(&self) -> Vec<u8> {
        let mut text = Vec::with_capacity(64);
        self.write(&mut text);
        text
    }

    /// The length of the texts that it holds or borrows.
    pub fn text_bytes(&self) -> usize {
        match self {
            Self::Iri(text) | Self::Blank(text) => text.len(),
            Self::String { text, language: rest } | Self::Typed { lexical: text, datatype: rest } => {
                text.len() + rest.len()
            }
            Self::Long { numeral, .. } => numeral.digit_count(),
            _ => 0,
        }
    }
}

/// SPARQL's `sameTerm`.
impl PartialEq for Value<'_> {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Iri(one), Self::Iri(other)) | (Self::Blank(one), Self::Blank(other)) => one == other,
            (Self::Integer(one), Self::Integer(other)) => one == other,
            (Self::String { text, language }, Self::String { text: other, language: its }) => {
                text == other && language == its
            }
            (Self::Iri(_) | Self::Blank(_) | Self::String { .. }, _) => false,
            _ => self.datatype() == other.datatype() && self.lexical() == other.lexical(),
        }
    }
}

impl Eq for Value<'_> {}

impl fmt::Display for Value<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&String::from_utf8_lossy(&self.to_text()))
    }
}

impl Serialize for Value<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Value<'_> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let written = Value::split(&text).ok_or_else(|| serde::de::Error::custom("not a term"))?;
        let value = written.value();
        Ok(if value == written { value.into_owned() } else { written.into_owned() })
    }
}

/// The integer of which these digits are the canonical form.
#[inline]
fn canonical_integer(text: &[u8]) -> Option<i64> {
    let (is_negative, digits) = text.strip_prefix(b"-").map_or((false, text), |digits| (true, digits));
    if !matches!(digits, [b'1'..=b'9', ..]) {
        return (text == b"0").then_some(0);
    }
    // The negative numbers reach one further.
    let negated = digits.iter().try_fold(0i64, |number, digit| {
        number.checked_mul(10)?.checked_sub(digit.is_ascii_digit().then(|| i64::from(digit - b'0'))?)
    })?;
    if is_negative { Some(negated) } else { negated.checked_neg() }
}

/// A float or a double. Rust also reads words such as `infinity` and `nan`, which XSD does not have.
fn parse_binary<T: std::str::FromStr>(text: &str) -> Option<T> {
    let is_word = text.ends_with(char::is_alphabetic);
    text.parse().ok().filter(|_| !is_word || matches!(text, "INF" | "+INF" | "-INF" | "NaN"))
}

/// XSD's canonical form of a float or a double, such as `1.0E3`.
fn scientific(number: impl fmt::UpperExp) -> String {
    let text = format!("{number:E}");
    if text.contains('.') { text } else { text.replace('E', ".0E").replace("inf", "INF") }
}

fn unescape(quoted: &str) -> Option<Cow<'_, str>> {
    if memchr::memchr(b'\\', quoted.as_bytes()).is_none() {
        return Some(quoted.into());
    }
    let (mut text, mut rest) = (String::with_capacity(quoted.len()), quoted);
    while let Some((plain, escape)) = rest.split_once('\\') {
        let (character, length) = match escape.bytes().next()? {
            b'u' => (char::from_u32(u32::from_str_radix(escape.get(1..5)?, 16).ok()?)?, 5),
            letter => (char::from(ESCAPES.iter().find(|(_, its)| *its == letter)?.0), 1),
        };
        text.push_str(plain);
        text.push(character);
        rest = &escape[length..];
    }
    Some((text + rest).into())
}

/// The characters that are written as a backslash and a letter, each with that letter.
const ESCAPES: [(u8, u8); 7] =
    [(b'"', b'"'), (b'\\', b'\\'), (b'\n', b'n'), (b'\r', b'r'), (b'\t', b't'), (8, b'b'), (12, b'f')];

fn quote(text: &str, out: &mut Vec<u8>) {
    // 0xEF begins U+FFFE and U+FFFF. Without an early exit this is vectorised.
    let may_be_escaped = |byte: u8| byte < 0x20 || matches!(byte, b'"' | b'\\' | 0x7F | 0xEF);
    if text.bytes().fold(false, |found, byte| found | may_be_escaped(byte)) {
        write!(out, "{}", oxrdf::LiteralRef::new_simple_literal(text)).expect("writing to memory");
    } else {
        out.push(b'"');
        out.extend_from_slice(text.as_bytes());
        out.push(b'"');
    }
}
