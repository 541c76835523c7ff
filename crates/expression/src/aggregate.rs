//! SPARQL's aggregates. Except in `GROUP_CONCAT`, a result does not depend on the order in which values are added and merged.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use spargebra::algebra::AggregateFunction;

use crate::{CompileError, OrderKey, OverLimit, Value, arithmetic::divide, numeral::Ratio, sum::ExactSum};

/// A function of all the values in a group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each is named as in SPARQL")]
pub enum Aggregate {
    Count,
    Sum,
    Avg,
    Min,
    Max,
    Sample,
    GroupConcat { separator: String },
}

impl std::fmt::Display for Aggregate {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::GroupConcat { .. } => out.write_str("GROUP_CONCAT"),
            other => out.write_str(&format!("{other:?}").to_uppercase()),
        }
    }
}

impl TryFrom<&AggregateFunction> for Aggregate {
    type Error = CompileError;

    fn try_from(function: &AggregateFunction) -> Result<Self, CompileError> {
        Ok(match function {
            AggregateFunction::Count => Self::Count,
            AggregateFunction::Sum => Self::Sum,
            AggregateFunction::Avg => Self::Avg,
            AggregateFunction::Min => Self::Min,
            AggregateFunction::Max => Self::Max,
            AggregateFunction::Sample => Self::Sample,
            AggregateFunction::GroupConcat { separator } => {
                Self::GroupConcat { separator: separator.as_deref().unwrap_or(" ").to_owned() }
            }
            AggregateFunction::Custom(iri) => return Err(CompileError::UnknownFunction(iri.to_string())),
        })
    }
}

/// One aggregate of one group, so far.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accumulator {
    /// How many values have been taken in. It saturates, and is then [over a limit](Self::check).
    count: u64,
    /// How many values it could not take. One makes the result an error.
    errors: u64,
    state: AccumulatorState,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum AccumulatorState {
    Count,
    Sum { sum: Box<ExactSum>, is_average: bool },
    Choice { wanted: Preference, best: Option<Box<BestValue>> },
    Joined(Box<Joined>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Preference {
    Least,
    Greatest,
    /// `SAMPLE` may take any value. It takes the least, so that every run gives the same.
    Any,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct BestValue {
    rank: OrderKey,
    value: Value<'static>,
    times: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Joined {
    separator: String,
    /// Each value comes after a separator, even the first.
    text: String,
}

impl Accumulator {
    /// The accumulator of an empty group.
    pub fn new(aggregate: &Aggregate) -> Self {
        let state = match aggregate {
            Aggregate::Count => AccumulatorState::Count,
            Aggregate::Sum => AccumulatorState::Sum { sum: Box::default(), is_average: false },
            Aggregate::Avg => AccumulatorState::Sum { sum: Box::default(), is_average: true },
            Aggregate::Min => AccumulatorState::Choice { wanted: Preference::Least, best: None },
            Aggregate::Max => AccumulatorState::Choice { wanted: Preference::Greatest, best: None },
            Aggregate::Sample => AccumulatorState::Choice { wanted: Preference::Any, best: None },
            Aggregate::GroupConcat { separator } => AccumulatorState::Joined(Box::new(Joined {
                separator: separator.clone(),
                text: String::new(),
            })),
        };
        Self { count: 0, errors: 0, state }
    }

    /// Takes in a value so many `times`. `None` is an error, which only `COUNT` and `SAMPLE` pass over.
    pub fn add(&mut self, value: Option<&Value>, times: u64) {
        let Some(value) = self.accept(value).filter(|_| times > 0) else {
            self.errors = self.errors.saturating_add(times);
            return;
        };
        self.count = self.count.saturating_add(times);
        match &mut self.state {
            AccumulatorState::Count => {}
            AccumulatorState::Sum { sum, .. } => sum.add(&value, times.into()),
            AccumulatorState::Choice { wanted, best } => {
                wanted.offer(best, OrderKey::of(Some(&value)), value, times)
            }
            AccumulatorState::Joined(joined) => {
                let text = value.lexical().expect("a value that was accepted");
                (0..times).for_each(|_| joined.text.extend([&*joined.separator, &text]));
            }
        }
    }

    /// Undoes an [`add`](Self::add). If it returns false it could not, and the group must be aggregated afresh.
    #[must_use]
    pub fn remove(&mut self, value: Option<&Value>, times: u64) -> bool {
        let Some(value) = self.accept(value) else {
            self.errors -= times;
            return true;
        };
        self.count -= times;
        match &mut self.state {
            AccumulatorState::Count => {}
            AccumulatorState::Sum { sum, .. } => sum.add(&value, -i128::from(times)),
            AccumulatorState::Choice { best, .. } if self.count == 0 => *best = None,
            AccumulatorState::Choice { best: Some(best), .. } if best.value == value => {
                best.times -= times;
                return best.times > 0;
            }
            AccumulatorState::Choice { .. } => {}
            AccumulatorState::Joined(_) => return false,
        }
        true
    }

    /// The value in the form that this aggregate works on, if it can take it.
    fn accept<'v>(&self, value: Option<&'v Value>) -> Option<Value<'v>> {
        let value = value?.borrowed();
        match self.state {
            AccumulatorState::Sum { .. } => Some(value.interpreted()).filter(Value::is_number),
            AccumulatorState::Joined(_) if matches!(value, Value::Blank(_)) => None,
            _ => Some(value),
        }
    }

    /// Takes in all that another accumulator of the same aggregate has.
    pub fn merge(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        self.errors = self.errors.saturating_add(other.errors);
        match (&mut self.state, other.state) {
            (AccumulatorState::Count, AccumulatorState::Count)
            | (AccumulatorState::Choice { .. }, AccumulatorState::Choice { best: None, .. }) => {}
            (AccumulatorState::Sum { sum, .. }, AccumulatorState::Sum { sum: more, .. }) => sum.merge(*more),
            (
                AccumulatorState::Choice { wanted, best },
                AccumulatorState::Choice { best: Some(rival), .. },
            ) => {
                wanted.offer(best, rival.rank, rival.value, rival.times);
            }
            (AccumulatorState::Joined(joined), AccumulatorState::Joined(more)) => joined.text += &more.text,
            _ => unreachable!("only accumulators of one aggregate are merged"),
        }
    }

    /// For one that has no [result](Self::result): fails if that is because it is too large to compute.
    pub fn check(&self) -> Result<(), OverLimit> {
        match &self.state {
            AccumulatorState::Count | AccumulatorState::Sum { .. } if self.count == u64::MAX => {
                Err(OverLimit::Count)
            }
            AccumulatorState::Sum { .. } if self.errors == 0 => Err(OverLimit::Number),
            _ => Ok(()),
        }
    }

    /// The aggregate of what it has taken in.
    pub fn result(&self) -> Option<Value<'_>> {
        let long = || Ratio(self.count.into(), 1.into()).to_integer().filter(|_| self.count < u64::MAX);
        let count = i64::try_from(self.count).ok().map(Value::Integer).or_else(long);
        match &self.state {
            AccumulatorState::Count => count,
            AccumulatorState::Choice { wanted, best } if *wanted == Preference::Any || self.errors == 0 => {
                best.as_ref().map(|best| best.value.borrowed())
            }
            AccumulatorState::Sum { sum, is_average } if self.errors == 0 => {
                let (sum, count) = (sum.result()?, count?);
                if *is_average && self.count > 0 { divide(&sum, &count) } else { Some(sum) }
            }
            AccumulatorState::Joined(joined) if self.errors == 0 => {
                Some(Value::string(joined.text.get(joined.separator.len()..).unwrap_or_default()))
            }
            _ => None,
        }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match &self.state {
                AccumulatorState::Count | AccumulatorState::Choice { best: None, .. } => 0,
                AccumulatorState::Sum { sum, .. } => sum.bytes(),
                AccumulatorState::Choice { best: Some(best), .. } => {
                    size_of::<BestValue>() + 2 * best.value.text_bytes()
                }
                AccumulatorState::Joined(joined) => {
                    size_of::<Joined>() + joined.separator.len() + joined.text.capacity()
                }
            }
    }
}

impl Preference {
    /// Of two terms with the same rank, the first by N-Triples text is the better.
    fn offer(self, best: &mut Option<Box<BestValue>>, rank: OrderKey, value: Value, times: u64) {
        if let Some(best) = best {
            let by_rank = if self == Self::Greatest { best.rank.cmp(&rank) } else { rank.cmp(&best.rank) };
            let by_text = || {
                if value == best.value { Ordering::Equal } else { value.to_text().cmp(&best.value.to_text()) }
            };
            match by_rank.then_with(by_text) {
                Ordering::Less => {}
                Ordering::Equal => return best.times = best.times.saturating_add(times),
                Ordering::Greater => return,
            }
        }
        *best = Some(Box::new(BestValue { rank, value: value.into_owned(), times }));
    }
}
