//! The table of operators and functions that need all their arguments, and are errors if one of those is.

use std::{cmp::Ordering, fmt, ops::RangeInclusive};

use oxsdatatypes::{Date, DateTime, Decimal};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Counterpart,
    Value::{self, Boolean, Integer},
    arithmetic::{self, to_whole},
    calendar,
    cast::{self, cast},
    numeral::Ratio,
    order,
    strings::{self, compatible, hash},
};

type Apply = for<'a> fn(&[Value<'a>]) -> Option<Value<'a>>;

/// What a function needs to know of its arguments. Each takes more work to find out than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Needs {
    /// Whether each is bound, and whether it is a literal.
    Literality,
    /// Also whether it is an IRI or a blank node.
    Kinds,
    /// The terms as they are written.
    Terms,
    /// Their values.
    Values,
}

pub(crate) struct Function {
    /// As in SPARQL, in capitals. A cast goes by the local name of its datatype.
    pub name: &'static str,
    pub arity: RangeInclusive<usize>,
    pub reads: Needs,
    pub apply: Apply,
}

/// Those that give another result each time.
pub(crate) const VOLATILE: [&str; 4] = ["RAND", "UUID", "STRUUID", "BNODE"];

static FUNCTIONS: &[Function] = &[
    // Operators
    values("=", 2, |it| order::equals(&it[0], &it[1]).map(Boolean)),
    values("<", 2, |it| order::test(&it[0], &it[1], Ordering::is_lt)),
    values("<=", 2, |it| order::test(&it[0], &it[1], Ordering::is_le)),
    values(">", 2, |it| order::test(&it[0], &it[1], Ordering::is_gt)),
    values(">=", 2, |it| order::test(&it[0], &it[1], Ordering::is_ge)),
    values("+", 2, |it| arithmetic::add(&it[0], &it[1])),
    values("-", 2, |it| arithmetic::subtract(&it[0], &it[1])),
    values("*", 2, |it| arithmetic::multiply(&it[0], &it[1])),
    values("/", 2, |it| arithmetic::divide(&it[0], &it[1])),
    values("unary +", 1, |it| (it[0].is_number() || it[0].as_duration().is_some()).then(|| it[0].clone())),
    values("unary -", 1, |it| arithmetic::negate(&it[0])),
    values("!", 1, |it| Some(Boolean(!it[0].truth()?))),
    // Terms
    kinds("ISIRI", |it| Some(Boolean(matches!(it[0], Value::Iri(_))))),
    kinds("ISBLANK", |it| Some(Boolean(matches!(it[0], Value::Blank(_))))),
    Function { reads: Needs::Literality, ..kinds("ISLITERAL", |it| Some(Boolean(it[0].is_literal()))) },
    values("ISNUMERIC", 1, |it| Some(Boolean(it[0].is_number()))),
    terms("SAMETERM", 2..=2, |it| Some(Boolean(it[0] == it[1]))),
    terms("STR", 1..=1, |it| it[0].lexical().map(Value::string)),
    terms("LANG", 1..=1, |it| it[0].is_literal().then(|| Value::string(it[0].language()))),
    terms("TAG", 1..=1, |it| Some(crate::tags::in_lower_case(&it[0]))),
    terms(Counterpart::Tag.function(), 1..=1, |it| {
        Counterpart::Tag.check(&it[0]).ok().map(|()| it[0].clone())
    }),
    terms(Counterpart::Text.function(), 1..=1, |it| {
        Counterpart::Text.check(&it[0]).ok().map(|()| it[0].clone())
    }),
    terms("DATATYPE", 1..=1, |it| it[0].datatype().map(Value::Iri)),
    // The compiler adds the base, if there is one.
    terms("IRI", 1..=2, |it| strings::to_iri(&it[0], it.get(1))),
    terms("BNODE", 0..=1, |it| blank_node(it.first())),
    terms("STRDT", 2..=2, |it| strings::with_datatype(&it[0], &it[1])),
    terms("STRLANG", 2..=2, |it| strings::with_language(&it[0], &it[1])),
    values("UUID", 0, |_| Some(Value::Iri(format!("urn:uuid:{}", strings::uuid()).into()))),
    values("STRUUID", 0, |_| Some(Value::string(strings::uuid()))),
    // Strings
    values("STRLEN", 1, |it| Some(Integer(it[0].as_text()?.chars().count() as i64))),
    Function { arity: 2..=3, ..values("SUBSTR", 2, |it| strings::substring(&it[0], &it[1], it.get(2))) },
    values("UCASE", 1, |it| Some(it[0].with_text(it[0].as_text()?.to_uppercase()))),
    values("LCASE", 1, |it| Some(it[0].with_text(it[0].as_text()?.to_lowercase()))),
    values("STRSTARTS", 2, |it| compatible(&it[0], &it[1]).map(|(a, b)| Boolean(a.starts_with(b)))),
    values("STRENDS", 2, |it| compatible(&it[0], &it[1]).map(|(a, b)| Boolean(a.ends_with(b)))),
    values("CONTAINS", 2, |it| compatible(&it[0], &it[1]).map(|(a, b)| Boolean(a.contains(b)))),
    values("STRBEFORE", 2, |it| strings::before(&it[0], &it[1])),
    values("STRAFTER", 2, |it| strings::after(&it[0], &it[1])),
    values("ENCODE_FOR_URI", 1, |it| strings::encode_for_uri(&it[0])),
    terms("CONCAT", 0..=usize::MAX, strings::concatenate),
    values("LANGMATCHES", 2, |it| {
        Some(Boolean(strings::language_matches(it[0].as_simple()?, it[1].as_simple()?)))
    }),
    values("MD5", 1, |it| hash::<md5::Md5>(&it[0])),
    values("SHA1", 1, |it| hash::<sha1::Sha1>(&it[0])),
    values("SHA256", 1, |it| hash::<sha2::Sha256>(&it[0])),
    values("SHA384", 1, |it| hash::<sha2::Sha384>(&it[0])),
    values("SHA512", 1, |it| hash::<sha2::Sha512>(&it[0])),
    // Numbers
    values("ABS", 1, |it| arithmetic::absolute(&it[0])),
    values("ROUND", 1, |it| {
        to_whole(&it[0], Decimal::checked_round, arithmetic::round_half_up, Ratio::round)
    }),
    values("CEIL", 1, |it| to_whole(&it[0], Decimal::checked_ceil, f64::ceil, Ratio::ceil)),
    values("FLOOR", 1, |it| to_whole(&it[0], Decimal::checked_floor, f64::floor, Ratio::floor)),
    values("RAND", 0, |_| Some(Value::Double(rand::random()))),
    // Dates and times
    values("YEAR", 1, |it| calendar::part(&it[0], DateTime::year, Date::year)),
    values("MONTH", 1, |it| calendar::part(&it[0], DateTime::month, Date::month)),
    values("DAY", 1, |it| calendar::part(&it[0], DateTime::day, Date::day)),
    values("HOURS", 1, |it| Some(Integer(it[0].as_time()?.hour().into()))),
    values("MINUTES", 1, |it| Some(Integer(it[0].as_time()?.minute().into()))),
    values("SECONDS", 1, |it| Some(Value::Decimal(it[0].as_time()?.second()))),
    values("TIMEZONE", 1, |it| Some(Value::DayTimeDuration(calendar::zone(&it[0])??.into()))),
    values("TZ", 1, |it| {
        Some(Value::string(calendar::zone(&it[0])?.map_or_else(String::new, |it| it.to_string())))
    }),
    values("ADJUST", 2, |it| calendar::adjust(&it[0], &it[1])),
    // Casts
    values("string", 1, |it| cast::to_string(&it[0])),
    values("boolean", 1, |it| cast(&it[0], "boolean")),
    values("integer", 1, |it| cast(&it[0], "integer")),
    values("kind of integer", 2, |it| cast::to_kind_of_integer(&it[0], &it[1])),
    values("decimal", 1, |it| cast(&it[0], "decimal")),
    values("float", 1, |it| cast(&it[0], "float")),
    values("double", 1, |it| cast(&it[0], "double")),
    values("dateTime", 1, |it| cast(&it[0], "dateTime")),
    values("date", 1, |it| cast(&it[0], "date")),
    values("time", 1, |it| cast(&it[0], "time")),
    values("duration", 1, |it| cast(&it[0], "duration")),
    values("yearMonthDuration", 1, |it| cast(&it[0], "yearMonthDuration")),
    values("dayTimeDuration", 1, |it| cast(&it[0], "dayTimeDuration")),
];

const fn values(name: &'static str, arity: usize, apply: Apply) -> Function {
    Function { name, arity: arity..=arity, reads: Needs::Values, apply }
}

const fn terms(name: &'static str, arity: RangeInclusive<usize>, apply: Apply) -> Function {
    Function { name, arity, reads: Needs::Terms, apply }
}

const fn kinds(name: &'static str, apply: Apply) -> Function {
    Function { name, arity: 1..=1, reads: Needs::Kinds, apply }
}

fn blank_node(label: Option<&Value>) -> Option<Value<'static>> {
    let node = match label {
        Some(label) => oxrdf::BlankNode::new(label.as_simple()?).ok()?,
        None => oxrdf::BlankNode::default(),
    };
    Some(Value::Blank(node.into_string().into()))
}

impl Function {
    pub fn named(name: &str) -> Option<&'static Self> {
        FUNCTIONS.iter().find(|function| function.name == name)
    }
}

impl fmt::Debug for Function {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(self.name)
    }
}

impl Serialize for Function {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.name)
    }
}

impl<'de> Deserialize<'de> for &'static Function {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Function::named(&String::deserialize(deserializer)?)
            .ok_or_else(|| serde::de::Error::custom("an unknown function"))
    }
}
