//! Solutions, with each clique as one value.
//!
//! Equal terms have the same triples, so patterns can be matched on keys alone. A [`Row`] stands for every
//! solution that takes one term for each of its keys, independently, and for each of those `count` times.
//! `?a owl:sameAs ?b` over a clique of 50,000 is one row.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::rc::Rc;

use oxrdf::{BlankNodeRef, LiteralRef, NamedNodeRef, TermRef};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tessera_rdf::Kind;
use tessera_store::Id;

/// A variable's position in every row of its query.
pub(super) type Var = usize;
pub(super) type Vars = BTreeSet<Var>;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Value {
    #[default]
    Unbound,
    /// Each of the terms that have this key.
    Key(Id),
    Term(Term),
}

/// One particular term.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Term {
    #[serde(serialize_with = "write_text", deserialize_with = "read_text")]
    pub text: Rc<[u8]>,
    /// `None` until it has been looked up; then `Some(None)` if the closure does not have the term.
    pub key: Option<Option<Id>>,
}

/// All at once, and not byte by byte.
fn write_text<S: Serializer>(text: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(text)
}

fn read_text<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Rc<[u8]>, D::Error> {
    <&[u8]>::deserialize(deserializer).map(Rc::from)
}

impl Term {
    pub fn new<'a>(term: impl Into<TermRef<'a>>) -> Self {
        Self { text: tessera_rdf::to_text(term).into(), key: None }
    }

    /// As an expression sees it.
    pub fn value(&self) -> tessera_expression::Value<'_> {
        tessera_expression::Value::parse(&self.text)
    }

    /// The same as [`Term::parsed`] with no copy, unless it has an escape.
    pub fn borrowed(&self) -> Option<TermRef<'_>> {
        let text = str::from_utf8(&self.text).ok()?;
        let (value, suffix) = match Kind::of(&self.text) {
            Kind::Iri => return Some(NamedNodeRef::new_unchecked(&text[1..text.len() - 1]).into()),
            Kind::Blank => return Some(BlankNodeRef::new_unchecked(&text[2..]).into()),
            Kind::Literal => text[1..].rsplit_once('"').filter(|_| !text.contains('\\'))?,
        };
        Some(TermRef::Literal(match suffix.as_bytes() {
            [] => LiteralRef::new_simple_literal(value),
            [b'@', ..] => LiteralRef::new_language_tagged_literal_unchecked(value, &suffix[1..]),
            _ => LiteralRef::new_typed_literal(
                value,
                NamedNodeRef::new_unchecked(&suffix[3..suffix.len() - 1]),
            ),
        }))
    }

    pub fn parsed(&self) -> oxrdf::Term {
        tessera_rdf::from_text(&self.text).expect("a term in canonical text")
    }
}

impl PartialEq for Term {
    fn eq(&self, other: &Self) -> bool {
        self.text == other.text
    }
}

impl Eq for Term {}

impl Ord for Term {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        self.text.cmp(&other.text)
    }
}

impl PartialOrd for Term {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Term {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.text.hash(state);
    }
}

impl Value {
    pub fn is_bound(&self) -> bool {
        !matches!(self, Self::Unbound)
    }

    /// The key of a value that has been looked up, if it is bound and in the closure.
    pub fn key(&self) -> Option<Id> {
        match self {
            Self::Unbound => None,
            Self::Key(key) => Some(*key),
            Self::Term(term) => term.key.expect("a term that has been looked up"),
        }
    }

    /// The term of a value that has been decoded, if it is bound.
    pub fn term(&self) -> Option<&Term> {
        match self {
            Self::Unbound => None,
            Self::Key(_) => unreachable!("the plan decodes values before it uses them"),
            Self::Term(term) => Some(term),
        }
    }

    /// That of its term, or of the term that has its key as id.
    pub fn kind(&self) -> Option<Kind> {
        match self {
            Self::Unbound => None,
            Self::Key(key) => Some(key.kind()),
            Self::Term(term) => Some(Kind::of(&term.text)),
        }
    }

    /// Narrows the value to the terms that it has in common with `other`, and says whether there are any.
    pub fn narrow(&mut self, other: &Self) -> bool {
        match (&*self, other) {
            (_, Self::Unbound) => true,
            (Self::Term(one), Self::Term(other)) => one == other,
            (Self::Term(_), Self::Key(key)) => self.key() == Some(*key),
            (Self::Key(key), _) if other.key() != Some(*key) => false,
            (Self::Unbound | Self::Key(_), _) => {
                *self = other.clone();
                true
            }
        }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + if let Self::Term(term) = self { term.text.len() + 16 } else { 0 }
    }
}

impl From<Option<Term>> for Value {
    fn from(term: Option<Term>) -> Self {
        term.map_or(Self::Unbound, Self::Term)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Row {
    pub values: Vec<Value>,
    /// Saturates, which fails a query that counts or sums it.
    pub count: u64,
    /// Which of the rows given to the innermost OPTIONAL or EXISTS this one extends.
    pub origin: usize,
}

impl Row {
    pub fn unbound(width: usize) -> Self {
        Self { values: vec![Value::Unbound; width], count: 1, origin: 0 }
    }

    pub fn pick(&self, variables: &[Var]) -> Vec<Value> {
        variables.iter().map(|&variable| self.values[variable].clone()).collect()
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + bytes_of(&self.values)
    }
}

/// An argument for a formula that reads only its kind.
pub(super) fn some_term_of(kind: Kind) -> tessera_expression::Value<'static> {
    match kind {
        Kind::Iri => tessera_expression::Value::Iri("".into()),
        Kind::Blank => tessera_expression::Value::Blank("".into()),
        Kind::Literal => tessera_expression::Value::Boolean(true),
    }
}

/// About what a list of values costs, with its place in a table.
pub(super) fn bytes_of(values: &[Value]) -> usize {
    48 + values.iter().map(Value::bytes).sum::<usize>()
}
