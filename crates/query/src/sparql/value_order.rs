//! The order of `ORDER BY`, `MIN` and `MAX`.
//!
//! SPARQL's `<` is partial, and falling back to the text where it is undefined gives cycles, on which a sort
//! may panic. So each term goes into one class, and is ordered by value within its class.

use oxrdf::Term;
use oxsdatatypes::{DateTime, Decimal, Double};
use spareval::ExpressionTerm as Typed;

use super::row::Value;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    Unbound,
    Blank(String),
    Iri(String),
    /// A double's bits, made to sort; then the exact value, for those that round to the same double.
    Number(i64, Option<Decimal>),
    Boolean(bool),
    /// Seconds since 1970, taking a time without a zone as UTC.
    Instant(Option<Decimal>),
    /// The lexical form, and the language or datatype.
    Text(String, String),
}

impl Rank {
    pub fn of(value: &Value) -> Self {
        let literal = match value.term().map(|term| term.parsed()) {
            None => return Self::Unbound,
            Some(Term::BlankNode(node)) => return Self::Blank(node.into_string()),
            Some(Term::NamedNode(iri)) => return Self::Iri(iri.into_string()),
            Some(Term::Literal(literal)) => literal,
        };
        match Typed::from(Term::from(literal.clone())) {
            Typed::IntegerLiteral(value) => Self::number(value.into(), Some(value.into())),
            Typed::DecimalLiteral(value) => Self::number(value.into(), Some(value)),
            Typed::FloatLiteral(value) => Self::number(value.into(), value.try_into().ok()),
            Typed::DoubleLiteral(value) => Self::number(value, value.try_into().ok()),
            Typed::BooleanLiteral(value) => Self::Boolean(value.into()),
            Typed::DateTimeLiteral(value) => Self::Instant(seconds(value)),
            Typed::DateLiteral(value) => Self::Instant(value.try_into().ok().and_then(seconds)),
            _ => Self::Text(
                literal.value().into(),
                literal.language().unwrap_or(literal.datatype().as_str()).into(),
            ),
        }
    }

    fn number(rounded: Double, exact: Option<Decimal>) -> Self {
        // Adding zero makes negative zero positive.
        let bits = (f64::from(rounded) + 0.0).to_bits() as i64;
        Self::Number(if bits < 0 { bits ^ i64::MAX } else { bits }, exact)
    }
}

fn seconds(instant: DateTime) -> Option<Decimal> {
    let epoch = if instant.timezone().is_some() { "1970-01-01T00:00:00Z" } else { "1970-01-01T00:00:00" };
    Some(instant.checked_sub(epoch.parse::<DateTime>().ok()?)?.as_seconds())
}
