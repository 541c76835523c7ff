//! GROUP BY and the aggregates. A row is added once, however many solutions it counts for.

use hashbrown::{HashMap, HashSet, hash_map::Entry};
use oxrdf::Literal;
use oxsdatatypes::{Decimal, Double, Float, Integer};
use spareval::ExpressionTerm as Typed;
use spargebra::algebra::AggregateFunction as Function;

use super::{Evaluator, Sink, terms::bare_key};
use crate::{
    error::Result,
    names::Sizes,
    sparql::{
        budget::Held,
        plan::{Aggregate, Plan},
        row::{Row, Term, Value, Var, bytes_of},
        value_order::Rank,
    },
};

impl Evaluator<'_> {
    pub(super) fn group(
        &self,
        input: &Plan,
        keys: &[Var],
        aggregates: &[Aggregate],
        sink: Sink,
    ) -> Result<()> {
        let start = || aggregates.iter().map(|_| Tally::default()).collect::<Vec<_>>();
        let (mut groups, mut held) = (HashMap::new(), self.budget.hold(0)?);
        if keys.is_empty() {
            groups.insert(Vec::new(), start());
        }
        let arguments: Vec<Var> =
            aggregates.iter().flat_map(|aggregate| aggregate.arguments.clone()).collect();
        let mut add = |rows: Vec<Row>| {
            let cells = rows.iter().flat_map(|row| arguments.iter().map(|&at| &row.values[at]));
            let sizes = self.closure.sizes(self.view, cells.filter_map(bare_key))?;
            for row in &rows {
                let tallies = match groups.entry(row.pick(keys)) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(new) => {
                        held.grow(bytes_of(new.key()) + aggregates.len() * size_of::<Tally>())?;
                        new.insert(start())
                    }
                };
                for (tally, aggregate) in tallies.iter_mut().zip(aggregates) {
                    tally.add(aggregate, row, &sizes, &mut held)?;
                }
            }
            Ok(())
        };
        self.wanting(crate::search::WAVE_ROWS, || self.run(input, vec![self.unit()], &mut add))?;
        self.batched(sink, |out| {
            groups.into_iter().try_for_each(|(values, tallies)| {
                let mut row = self.unit();
                keys.iter().zip(values).for_each(|(&key, value)| row.values[key] = value);
                for (tally, aggregate) in tallies.into_iter().zip(aggregates) {
                    row.values[aggregate.output] = tally.result(&aggregate.function).into();
                }
                out.push(row)
            })
        })
    }
}

/// One aggregate of one group, so far.
#[derive(Default)]
struct Tally {
    count: u64,
    /// Whether some argument was an error, which makes the aggregate one.
    failed: bool,
    seen: HashSet<Vec<Value>>,
    state: State,
}

#[derive(Default)]
enum State {
    #[default]
    Empty,
    Sum(Number),
    Chosen(Box<(Rank, Term)>),
    Joined(String),
}

impl Tally {
    fn add(&mut self, aggregate: &Aggregate, row: &Row, sizes: &Sizes, held: &mut Held) -> Result<()> {
        let values = row.pick(&aggregate.arguments);
        if !aggregate.of_solutions && !values.iter().all(Value::is_bound) {
            self.failed |= !matches!(aggregate.function, Function::Count | Function::Sample);
            return Ok(());
        }
        let mut times = row.count;
        if aggregate.distinct {
            if !self.seen.insert(values.clone()) {
                return Ok(());
            }
            held.grow(bytes_of(&values))?;
            times =
                values.iter().filter_map(bare_key).fold(1, |times, key| times.saturating_mul(sizes.of(key)));
        }
        self.count = self.count.saturating_add(times);
        if aggregate.function == Function::Count || self.failed {
            return Ok(());
        }
        let term = values[0].term().expect("a bound argument");
        match (&aggregate.function, &mut self.state) {
            (Function::Sum | Function::Avg, state) => {
                let so_far = if let State::Sum(sum) = state { *sum } else { Number::Integer(0.into()) };
                let product = || Number::of(term)?.combine(Number::count(times)?, Operation::Multiply);
                match product().and_then(|product| so_far.combine(product, Operation::Add)) {
                    Some(sum) => *state = State::Sum(sum),
                    None => self.failed = true,
                }
            }
            (Function::GroupConcat { separator }, state) => {
                let text = match term.parsed() {
                    oxrdf::Term::NamedNode(iri) => iri.into_string(),
                    oxrdf::Term::Literal(literal) => literal.value().to_owned(),
                    oxrdf::Term::BlankNode(_) => {
                        self.failed = true;
                        return Ok(());
                    }
                };
                let piece = format!("{}{text}", separator.as_deref().unwrap_or(" "));
                held.grow((2 * piece.len()).saturating_mul(times as usize))?;
                match state {
                    State::Joined(joined) => joined.push_str(&piece.repeat(times as usize)),
                    _ => *state = State::Joined(text + &piece.repeat(times as usize - 1)),
                }
            }
            (function, State::Chosen(chosen)) => {
                let rank = Rank::of(&values[0]);
                if (*function == Function::Min && rank < chosen.0)
                    || (*function == Function::Max && rank > chosen.0)
                {
                    held.grow(2 * term.text.len().saturating_sub(chosen.1.text.len()))?;
                    **chosen = (rank, term.clone());
                }
            }
            (_, state) => {
                held.grow(2 * bytes_of(&values))?;
                *state = State::Chosen(Box::new((Rank::of(&values[0]), term.clone())));
            }
        }
        Ok(())
    }

    fn result(self, function: &Function) -> Option<Term> {
        let number = match (function, self.state) {
            _ if self.failed => return None,
            (Function::Count | Function::Sum | Function::Avg, State::Empty) => Number::count(self.count)?,
            (Function::Avg, State::Sum(sum)) => sum.combine(Number::count(self.count)?, Operation::Divide)?,
            (_, State::Sum(sum)) => sum,
            (_, State::Chosen(chosen)) => return Some(chosen.1),
            (_, State::Joined(joined)) => return Some(Term::new(&Literal::from(joined))),
            (Function::GroupConcat { .. }, State::Empty) => return Some(Term::new(&Literal::from(""))),
            (_, State::Empty) => return None,
        };
        Some(Term::new(&match number {
            Number::Integer(value) => Literal::from(value),
            Number::Decimal(value) => value.into(),
            Number::Float(value) => value.into(),
            Number::Double(value) => value.into(),
        }))
    }
}

#[derive(Clone, Copy)]
enum Number {
    Integer(Integer),
    Decimal(Decimal),
    Float(Float),
    Double(Double),
}

#[derive(Clone, Copy)]
enum Operation {
    Add,
    Multiply,
    Divide,
}

impl Number {
    fn of(term: &Term) -> Option<Self> {
        Some(match Typed::from(term.parsed()) {
            Typed::IntegerLiteral(value) => Self::Integer(value),
            Typed::DecimalLiteral(value) => Self::Decimal(value),
            Typed::FloatLiteral(value) => Self::Float(value),
            Typed::DoubleLiteral(value) => Self::Double(value),
            _ => return None,
        })
    }

    fn count(count: u64) -> Option<Self> {
        i64::try_from(count).ok().map(|count| Self::Integer(count.into()))
    }

    /// The same number in the next wider type.
    fn promoted(self) -> Self {
        match self {
            Self::Integer(value) => Self::Decimal(value.into()),
            Self::Decimal(value) => Self::Float(value.into()),
            Self::Float(value) => Self::Double(value.into()),
            Self::Double(_) => self,
        }
    }

    fn combine(self, other: Self, operation: Operation) -> Option<Self> {
        use Operation::{Add, Divide, Multiply};
        Some(match (self, other, operation) {
            (Self::Integer(a), Self::Integer(b), Add) => Self::Integer(a.checked_add(b)?),
            (Self::Integer(a), Self::Integer(b), Multiply) => Self::Integer(a.checked_mul(b)?),
            (Self::Decimal(a), Self::Decimal(b), Add) => Self::Decimal(a.checked_add(b)?),
            (Self::Decimal(a), Self::Decimal(b), Multiply) => Self::Decimal(a.checked_mul(b)?),
            (Self::Decimal(a), Self::Decimal(b), Divide) => Self::Decimal(a.checked_div(b)?),
            (Self::Float(a), Self::Float(b), _) => Self::Float([a + b, a * b, a / b][operation as usize]),
            (Self::Double(a), Self::Double(b), _) => Self::Double([a + b, a * b, a / b][operation as usize]),
            // Straight to a double, which passing through a float would round.
            (Self::Integer(a), Self::Double(_), _) => Self::Double(a.into()).combine(other, operation)?,
            (Self::Decimal(a), Self::Double(_), _) => Self::Double(a.into()).combine(other, operation)?,
            (Self::Double(_), Self::Integer(b), _) => self.combine(Self::Double(b.into()), operation)?,
            (Self::Double(_), Self::Decimal(b), _) => self.combine(Self::Double(b.into()), operation)?,
            (Self::Integer(_), ..)
            | (Self::Decimal(_), Self::Float(_), _)
            | (Self::Float(_), Self::Double(_), _) => self.promoted().combine(other, operation)?,
            _ => self.combine(other.promoted(), operation)?,
        })
    }
}
