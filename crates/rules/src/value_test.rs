//! Tests on the values of literals, such as `?age math:greaterThan 17`.
//!
//! They hold only between literals, and `owl:sameAs` never equates a literal, so equality cannot change the outcome.

use std::cell::{OnceCell, RefCell};
use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use regex::{Regex, RegexBuilder};
use tessera_expression::{OverLimit, PATTERN_BYTES_MAX, PatternError, RecentPatterns, Value, compile_within};

use crate::datatypes::DataValue;
use crate::{N3Error, RuleFile, Slot};

/// A pattern from the data is compiled outside any sandbox, so it needs a limit.
const COMPILED_BYTES_MAX: usize = 1_000_000;

/// A built-in that tests two literals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[allow(missing_docs, reason = "each is named after its built-in")]
pub enum BuiltIn {
    GreaterThan,
    LessThan,
    NotGreaterThan,
    NotLessThan,
    EqualTo,
    NotEqualTo,
    Contains,
    StartsWith,
    EndsWith,
    Matches,
    DifferentValue,
    InDatatype,
    NotInDatatype,
    /// The left side may have a [different value](Self::DifferentValue) from something. No rule can write it, but plans use it.
    HasKnownValue,
}

impl BuiltIn {
    /// tessera's own, which go by the value spaces of OWL 2.
    pub const ON_DATATYPES: [Self; 3] = [Self::DifferentValue, Self::InDatatype, Self::NotInDatatype];

    /// Those of Notation3, which do as SPARQL's operators and functions do.
    pub const STANDARD: [Self; 10] = [
        Self::GreaterThan,
        Self::LessThan,
        Self::NotGreaterThan,
        Self::NotLessThan,
        Self::EqualTo,
        Self::NotEqualTo,
        Self::Contains,
        Self::StartsWith,
        Self::EndsWith,
        Self::Matches,
    ];

    /// The predicate that rules write for it, without angle brackets.
    pub fn iri(self) -> &'static str {
        match self {
            Self::GreaterThan => "http://www.w3.org/2000/10/swap/math#greaterThan",
            Self::LessThan => "http://www.w3.org/2000/10/swap/math#lessThan",
            Self::NotGreaterThan => "http://www.w3.org/2000/10/swap/math#notGreaterThan",
            Self::NotLessThan => "http://www.w3.org/2000/10/swap/math#notLessThan",
            Self::EqualTo => "http://www.w3.org/2000/10/swap/math#equalTo",
            Self::NotEqualTo => "http://www.w3.org/2000/10/swap/math#notEqualTo",
            Self::Contains => "http://www.w3.org/2000/10/swap/string#contains",
            Self::StartsWith => "http://www.w3.org/2000/10/swap/string#startsWith",
            Self::EndsWith => "http://www.w3.org/2000/10/swap/string#endsWith",
            Self::Matches => "http://www.w3.org/2000/10/swap/string#matches",
            Self::DifferentValue => "urn:tessera:differentValue",
            Self::InDatatype => "urn:tessera:inDatatype",
            Self::NotInDatatype => "urn:tessera:notInDatatype",
            Self::HasKnownValue => "urn:tessera:hasKnownValue",
        }
    }

    /// Whether it fails between two terms by their values alone.
    pub fn fails_by_values(self, left: &Operand, right: &Operand) -> bool {
        left.value().zip(right.value()).and_then(|(left, right)| self.by_values(left, right)) == Some(false)
    }

    /// Whether it holds between two literals, if it is one of those that go by their values alone.
    fn by_values(self, left: &Value, right: &Value) -> Option<bool> {
        Some(match self {
            Self::GreaterThan => left.compare(right).is_some_and(Ordering::is_gt),
            Self::LessThan => left.compare(right).is_some_and(Ordering::is_lt),
            Self::NotGreaterThan => left.compare(right).is_some_and(Ordering::is_le),
            Self::NotLessThan => left.compare(right).is_some_and(Ordering::is_ge),
            Self::EqualTo => left.equals(right) == Some(true),
            Self::NotEqualTo => left.equals(right) == Some(false),
            _ => return None,
        })
    }
}

/// The canonical text of a term that may be tested many times. Its value is parsed only once.
#[derive(Clone, Debug)]
pub struct Operand {
    text: Box<[u8]>,
    /// In a box, since it is large and many texts are never tested.
    value: OnceCell<Option<Box<Value<'static>>>>,
}

impl Operand {
    /// `None` unless it is a literal.
    pub(crate) fn value(&self) -> Option<&Value<'static>> {
        self.value.get_or_init(|| Some(literal(&self.text)?.interpreted().into_owned().into())).as_deref()
    }
}

impl<T: Into<Box<[u8]>>> From<T> for Operand {
    fn from(text: T) -> Self {
        Self { text: text.into(), value: OnceCell::new() }
    }
}

impl Deref for Operand {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.text
    }
}

/// `left operator right`, in the body of a rule. A constant here need not be a term of the closure.
#[derive(Clone, Debug)]
pub struct ValueTest {
    /// The subject of the built-in.
    pub left: Slot,
    /// Its predicate.
    pub operator: BuiltIn,
    /// Its object.
    pub right: Slot,
    /// `right` compiled, if it is a constant regular expression.
    pattern: Option<Regex>,
}

impl ValueTest {
    /// Fails on a constant regular expression that is invalid or too large.
    pub fn new(left: Slot, operator: BuiltIn, right: Slot) -> Result<Self, N3Error> {
        if let (BuiltIn::InDatatype | BuiltIn::NotInDatatype, Slot::Constant(name)) = (operator, &right)
            && !RuleFile::names_datatype(name)
        {
            return Err(N3Error::UnknownDatatype(name.clone()));
        }
        let pattern = match (operator, &right) {
            (BuiltIn::Matches, Slot::Constant(text)) => literal(text.as_bytes()).and_then(|it| it.lexical()),
            _ => None,
        };
        let pattern = pattern.map(|pattern| compile(&pattern)).transpose().map_err(bad_pattern)?;
        Ok(Self { left, operator, right, pattern })
    }

    /// Whether the test holds when its two sides are these terms, in canonical N-Triples text. For a side that is a
    /// constant, pass that constant.
    pub fn holds(&self, left: &[u8], right: &[u8]) -> Result<bool, OverLimit> {
        let (Some(left), Some(right)) = (literal(left), literal(right)) else { return Ok(false) };
        let by_texts = |test: &dyn Fn(&str, &str) -> bool| {
            left.lexical().zip(right.lexical()).is_some_and(|(text, part)| test(&text, &part))
        };
        let is_in_datatype = || Some(DataValue::of(&left)?.is_in(&right.lexical()?));
        Ok(match self.operator {
            BuiltIn::Contains => by_texts(&|text, part| text.contains(part)),
            BuiltIn::StartsWith => by_texts(&|text, part| text.starts_with(part)),
            BuiltIn::EndsWith => by_texts(&|text, part| text.ends_with(part)),
            BuiltIn::Matches => match &self.pattern {
                Some(pattern) => by_texts(&|text, _| pattern.is_match(text)),
                None => match left.lexical().zip(right.lexical()) {
                    Some((text, pattern)) => matches_pattern_from_data(&text, &pattern)?,
                    None => false,
                },
            },
            BuiltIn::DifferentValue => DataValue::of(&left)
                .zip(DataValue::of(&right))
                .is_some_and(|(one, other)| one.differs_from(&other)),
            BuiltIn::HasKnownValue => DataValue::of(&left).is_some_and(|it| it.is_known()),
            BuiltIn::InDatatype => is_in_datatype() == Some(true),
            BuiltIn::NotInDatatype => is_in_datatype() == Some(false),
            order => order.by_values(&left, &right) == Some(true),
        })
    }

    /// The same for terms that are tested again and again.
    pub fn holds_between(&self, left: &Operand, right: &Operand) -> Result<bool, OverLimit> {
        match self.operator {
            BuiltIn::Contains | BuiltIn::StartsWith | BuiltIn::EndsWith | BuiltIn::Matches => None,
            other => left.value().zip(right.value()).and_then(|(left, right)| other.by_values(left, right)),
        }
        .map_or_else(|| self.holds(left, right), Ok)
    }

    /// [`ValueTest::holds`], given the text of each variable's term.
    pub fn holds_for<'a>(&'a self, text_of: impl Fn(usize) -> &'a [u8]) -> Result<bool, OverLimit> {
        let [left, right] = [&self.left, &self.right].map(|side| match side {
            Slot::Variable(variable) => text_of(*variable),
            Slot::Constant(text) => text.as_bytes(),
            Slot::Helper { .. } => unreachable!("a helper relation is only ever a predicate"),
        });
        self.holds(left, right)
    }

    /// The variables that it tests: none, one or two.
    pub fn variables(&self) -> impl Iterator<Item = usize> {
        [&self.left, &self.right].into_iter().filter_map(|side| match side {
            Slot::Variable(variable) => Some(*variable),
            _ => None,
        })
    }

    /// Its constant literals, if it compares their values.
    pub(crate) fn operands_by_value(&self) -> impl Iterator<Item = Value<'_>> {
        let constants =
            [&self.left, &self.right].into_iter().filter_map(|side| literal(side.constant()?.as_bytes()));
        constants.filter(|it| self.operator.by_values(it, it).is_some())
    }

    fn key(&self) -> (&Slot, BuiltIn, &Slot) {
        (&self.left, self.operator, &self.right)
    }
}

impl PartialEq for ValueTest {
    fn eq(&self, other: &Self) -> bool {
        self.key() == other.key()
    }
}

impl Eq for ValueTest {}

impl Hash for ValueTest {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.key().hash(state);
    }
}

/// `None` if `term` is an IRI or a blank node.
pub(crate) fn literal(term: &[u8]) -> Option<Value<'_>> {
    term.starts_with(b"\"").then(|| Value::parse(term))
}

fn compile(pattern: &str) -> Result<Regex, regex::Error> {
    RegexBuilder::new(pattern).size_limit(COMPILED_BYTES_MAX).build()
}

fn bad_pattern(error: regex::Error) -> N3Error {
    // The lines before the last only point into the pattern.
    let message = error.to_string();
    let reason = message.lines().last().unwrap_or_default().trim_start_matches("error: ");
    N3Error::BadPattern(reason.trim_end_matches('.').to_owned())
}

/// An invalid pattern matches nothing, as in a SPARQL filter.
fn matches_pattern_from_data(text: &str, pattern: &str) -> Result<bool, OverLimit> {
    type Compiled = (String, Result<Regex, PatternError>);
    thread_local!(static RECENT: RefCell<RecentPatterns<Compiled>> = RefCell::default());
    if pattern.len() > PATTERN_BYTES_MAX {
        return Err(OverLimit::pattern(pattern));
    }
    let compile = || {
        let outcome = compile_within(pattern, false, COMPILED_BYTES_MAX, |bytes, states_bytes| {
            RegexBuilder::new(pattern).size_limit(bytes).dfa_size_limit(states_bytes).build()
        });
        let bytes = outcome.as_ref().map_or(0, |it| it.1);
        ((pattern.to_owned(), outcome.map(|it| it.0)), bytes)
    };
    match &RECENT.with_borrow_mut(|recent| recent.get(|it| it.0 == pattern, compile)).1 {
        Err(PatternError::TooLarge) => Err(OverLimit::pattern(pattern)),
        other => Ok(other.as_ref().is_ok_and(|pattern| pattern.is_match(text))),
    }
}
