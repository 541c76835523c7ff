//! The constructor functions, such as `xsd:integer(?x)`.

use oxsdatatypes::{Double, Float};

use crate::decimal::{ONE, nearest_decimal, units};
use crate::{Value, numeral::Ratio, value::XSD};

/// XML Schema's kinds of integer, each with its least and its greatest value.
pub const INTEGERS: [(&str, i128, i128); 13] = [
    ("integer", i128::MIN, i128::MAX),
    ("nonNegativeInteger", 0, i128::MAX),
    ("positiveInteger", 1, i128::MAX),
    ("nonPositiveInteger", i128::MIN, 0),
    ("negativeInteger", i128::MIN, -1),
    ("long", i64::MIN as i128, i64::MAX as i128),
    ("int", i32::MIN as i128, i32::MAX as i128),
    ("short", i16::MIN as i128, i16::MAX as i128),
    ("byte", i8::MIN as i128, i8::MAX as i128),
    ("unsignedLong", 0, u64::MAX as i128),
    ("unsignedInt", 0, u32::MAX as i128),
    ("unsignedShort", 0, u16::MAX as i128),
    ("unsignedByte", 0, u8::MAX as i128),
];

/// `value` as the datatype of XML Schema that has the local name `target`, which is not `string`.
pub(crate) fn cast(value: &Value, target: &str) -> Option<Value<'static>> {
    Some(match (target, value) {
        (_, Value::String { .. }) => {
            Value::of_lexical(value.as_simple()?.trim_matches([' ', '\t', '\r', '\n']), target)?
        }
        (_, Value::Typed { .. }) => return None,
        (_, Value::Boolean(it)) => cast(&Value::Integer((*it).into()), target)?,
        ("boolean", _) => Value::Boolean(value.truth()?),
        ("double", _) => Value::Double(value.as_double()?),
        ("float", _) => Value::Float(value.as_float()?),
        ("decimal", Value::Float(_) | Value::Double(_)) => {
            let double = value.as_double()?;
            let nearest = nearest_decimal(double).filter(|&it| units(it) != 0 || double == 0.0);
            nearest.map(Value::Decimal).or_else(|| Ratio::of_double(double)?.to_decimal())?
        }
        ("decimal", Value::Long { .. }) => Value::of_lexical(&value.lexical()?, target)?,
        ("decimal", _) => Value::Decimal(value.as_decimal()?),
        ("integer", Value::Integer(it)) => Value::Integer(*it),
        ("integer", Value::Decimal(it)) if let Ok(whole) = (units(*it) / ONE).try_into() => {
            Value::Integer(whole)
        }
        ("integer", Value::Decimal(_) | Value::Long { .. }) => {
            value.as_numeral()?.abridged().ratio()?.to_integer()?
        }
        ("integer", _) => match value.as_double()? {
            short if short.abs() < i64::MAX as f64 => Value::Integer(short as i64),
            long => Ratio::of_double(long)?.to_integer()?,
        },
        ("dateTime", _) => Value::DateTime(value.as_date_time()?),
        ("date", _) => Value::Date(value.as_date_time()?.try_into().ok()?),
        ("time", _) => Value::Time(value.as_time()?),
        ("duration", _) => Value::Duration(value.as_duration()?),
        ("yearMonthDuration", _) => Value::YearMonthDuration(value.as_duration()?.try_into().ok()?),
        ("dayTimeDuration", _) => Value::DayTimeDuration(value.as_duration()?.try_into().ok()?),
        _ => return None,
    })
}

/// `value` as the one of [`INTEGERS`] that is named by the IRI `datatype`.
pub(crate) fn to_kind_of_integer<'a>(value: &Value, datatype: &Value<'a>) -> Option<Value<'a>> {
    let (lexical, datatype) = (cast(value, "integer")?.lexical()?, datatype.lexical()?);
    Value::of_lexical(&lexical, datatype.strip_prefix(XSD)?).map(|_| Value::Typed { lexical, datatype })
}

/// `xsd:string`, which unlike `STR` writes a value, and a float without an exponent.
pub(crate) fn to_string<'a>(value: &Value<'a>) -> Option<Value<'a>> {
    Some(Value::string(match *value {
        Value::Float(it) => Float::from(it).to_string().into(),
        Value::Double(it) => Double::from(it).to_string().into(),
        _ => value.lexical()?,
    }))
}
