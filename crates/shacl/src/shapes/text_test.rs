//! The tests that need nothing but a value's text.

use std::cmp::Ordering;
use std::ops::RangeInclusive;

use tessera_expression::{Formula, OverLimit, Temporal, Value};

#[derive(Debug)]
pub(crate) enum TextTest {
    Datatype(String),
    /// How the value must compare with this literal.
    Bound(String, fn(Ordering) -> bool),
    Length(RangeInclusive<usize>),
    /// An expression whose one variable is the value.
    Holds(Formula),
}

/// Whether a literal would have a value, were it not for the white space around it. In RDF, that makes it ill-typed.
fn is_padded(value: &Value) -> bool {
    let Value::Typed { lexical, datatype } = value else { return false };
    let trimmed = Value::Typed { lexical: lexical.trim_ascii().into(), datatype: datatype.as_ref().into() };
    trimmed != *value && !matches!(trimmed.interpreted(), Value::Typed { .. } | Value::String { .. })
}

impl TextTest {
    pub fn passes(&self, text: &[u8]) -> Result<bool, OverLimit> {
        let value = Value::parse(text);
        Ok(match self {
            Self::Datatype(iri) => {
                value.datatype().is_some_and(|it| it == *iri)
                    && !tessera_rules::is_ill_typed(&value)
                    && !is_padded(&value)
            }
            Self::Bound(bound, is_wanted) => compare(text, bound.as_bytes()).is_some_and(is_wanted),
            Self::Length(range) => value.lexical().is_some_and(|it| range.contains(&it.chars().count())),
            Self::Holds(formula) => formula.holds(&[Some(value)])?,
        })
    }
}

/// The order of two terms, if they have one. It is that of queries, but for what SHACL's tests and other validators require: a time
/// without a zone has no order with a time in a zone that is within 14 hours of it, and years and months have an order.
pub(crate) fn compare(left: &[u8], right: &[u8]) -> Option<Ordering> {
    match (Value::parse(left).interpreted(), Value::parse(right).interpreted()) {
        (Value::Iri(_) | Value::Blank(_), _) => None,
        (Value::String { language, .. }, _) if !language.is_empty() => None,
        (Value::DateTime(left), Value::DateTime(right)) => left.partial_cmp(&right),
        (Value::Date(left), Value::Date(right)) => left.partial_cmp(&right),
        (Value::Time(left), Value::Time(right)) => left.partial_cmp(&right),
        (Value::Typed { lexical: left, datatype }, Value::Typed { lexical: right, datatype: other }) => {
            let name =
                datatype.strip_prefix("http://www.w3.org/2001/XMLSchema#").filter(|_| datatype == other)?;
            Temporal::of(&left, name)??.order(&Temporal::of(&right, name)??)
        }
        (left, right) => left.compare(&right),
    }
}
