//! The constructor functions, such as `xsd:integer(?x)`.

use oxsdatatypes::{Double, Float};

use crate::decimal::{ONE, nearest_decimal, units};
use crate::{Value, value::XSD};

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
            let read = Value::of_lexical(value.as_simple()?.trim_matches([' ', '\t', '\r', '\n']), target);
            read.filter(|it| !matches!(it, Value::Long { is_integer: true, .. }))?
        }
        (_, Value::Typed { .. }) => return None,
        (_, Value::Boolean(it)) => cast(&Value::Integer((*it).into()), target)?,
        ("boolean", _) => Value::Boolean(value.truth()?),
        ("double", _) => Value::Double(value.as_double()?),
        ("float", _) => Value::Float(value.as_float()?),
        ("decimal", Value::Float(_) | Value::Double(_)) => {
            Value::Decimal(nearest_decimal(value.as_double()?)?)
        }
        ("decimal", Value::Long { .. }) => Value::of_lexical(&value.lexical()?, target)?,
        ("decimal", _) => Value::Decimal(value.as_decimal()?),
        ("integer", Value::Integer(it)) => Value::Integer(*it),
        ("integer", Value::Decimal(it)) => Value::Integer((units(*it) / ONE).try_into().ok()?),
        ("integer", Value::Long { numeral, .. }) => Value::Integer(numeral.ratio()?.to_integer()?),
        ("integer", _) => {
            let finite = value.as_double().filter(|it| it.is_finite())?;
            Value::Integer((finite as i128).try_into().ok()?)
        }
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
    let (Value::Integer(integer), datatype) = (cast(value, "integer")?, datatype.lexical()?) else {
        return None;
    };
    let &(_, least, greatest) =
        INTEGERS.iter().find(|(name, ..)| datatype.strip_prefix(XSD) == Some(name))?;
    (least..=greatest)
        .contains(&integer.into())
        .then(|| Value::Typed { lexical: integer.to_string().into(), datatype })
}

/// `xsd:string`, which unlike `STR` writes a value, and a float without an exponent.
pub(crate) fn to_string<'a>(value: &Value<'a>) -> Option<Value<'a>> {
    Some(Value::string(match *value {
        Value::Float(it) => Float::from(it).to_string().into(),
        Value::Double(it) => Double::from(it).to_string().into(),
        _ => value.lexical()?,
    }))
}
