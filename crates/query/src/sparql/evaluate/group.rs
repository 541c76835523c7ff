//! GROUP BY and the aggregates. A row is added once, however many solutions it counts for.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tessera_expression::{Accumulator, Aggregate as Function, Value as Argument};

use super::terms::bare_key;
use super::{Evaluator, OrderedMap, OrderedSet, Sink};
use crate::closure::names::CliqueSizes;
use crate::error::Result;
use crate::sparql::budget::Reservation;
use crate::sparql::plan::{Aggregate, Plan};
use crate::sparql::row::{Row, Term, Value, Var, bytes_of};

impl Evaluator<'_> {
    pub(super) fn group(
        &self,
        input: &Plan,
        keys: &[Var],
        aggregates: &[Aggregate],
        sink: Sink,
    ) -> Result<()> {
        let mut groups = Groups::whole(self, aggregates)?;
        if keys.is_empty() {
            groups.add_empty()?;
        }
        if !(keys.is_empty() && self.fold_ends(input, aggregates, &mut groups)?) {
            self.run_to_end(input, &mut |rows| groups.add(keys, &rows))?;
        }
        groups.finish(keys, sink)
    }
}

/// What one task has found out about a group.
#[derive(Serialize, Deserialize)]
pub(super) enum PartialGroup {
    /// One for each aggregate.
    Accumulators { keys: Vec<Value>, accumulators: Vec<Accumulator> },
    /// Arguments of a DISTINCT aggregate, which are in no accumulator yet since other tasks may have seen them too.
    Distinct { keys: Vec<Value>, aggregate: usize, arguments: Vec<Value> },
}

impl PartialGroup {
    /// Those that are equal in these must go to the same task.
    pub fn meets_by(&self) -> impl Iterator<Item = &Value> {
        match self {
            Self::Accumulators { keys, .. } => keys.iter().chain(&[]),
            Self::Distinct { keys, arguments, .. } => keys.iter().chain(&arguments[..]),
        }
    }
}

/// Most often there is one, which a table then holds in place.
type Values = smallvec::SmallVec<[Value; 1]>;

/// Groups, so far.
pub(super) struct Groups<'g, 'a> {
    evaluator: &'g Evaluator<'a>,
    aggregates: &'g [Aggregate],
    /// The position of each group's first accumulator.
    positions: OrderedMap<Values, usize>,
    accumulators: Vec<Accumulator>,
    /// The arguments of DISTINCT aggregates, each with the position of its accumulator.
    seen: OrderedSet<(usize, Values)>,
    /// Whether other tasks may see the same arguments. If so, those of DISTINCT aggregates are only collected.
    is_partial: bool,
    held: Reservation<'a>,
}

impl<'g, 'a> Groups<'g, 'a> {
    pub fn whole(evaluator: &'g Evaluator<'a>, aggregates: &'g [Aggregate]) -> Result<Self> {
        let (positions, accumulators, seen) = Default::default();
        let held = evaluator.budget.hold(0)?;
        Ok(Self { evaluator, aggregates, positions, accumulators, seen, is_partial: false, held })
    }

    pub fn partial(evaluator: &'g Evaluator<'a>, aggregates: &'g [Aggregate]) -> Result<Self> {
        Ok(Self { is_partial: true, ..Self::whole(evaluator, aggregates)? })
    }

    pub fn bytes(&self) -> usize {
        self.held.bytes()
    }

    /// Adds the one group of a query without keys, which is there even if it has no rows.
    pub fn add_empty(&mut self) -> Result<()> {
        self.position(&[]).map(drop)
    }

    pub fn add(&mut self, keys: &[Var], rows: &[Row]) -> Result<()> {
        // An argument that is only counted may be a key, and its row then stands for a solution with each of its terms.
        let is_counted_here = !self.is_partial || self.aggregates.iter().any(|aggregate| !aggregate.distinct);
        let arguments = self.aggregates.iter().flat_map(|aggregate| &aggregate.arguments).copied();
        let counted = BTreeSet::from_iter(arguments.filter(|_| is_counted_here));
        let sizes = self.sizes(rows.iter().flat_map(|row| counted.iter().map(|&at| &row.values[at])))?;
        let mut values = Vec::new();
        let pick = |values: &mut Vec<Value>, row: &Row, variables: &[Var]| {
            values.clear();
            values.extend(variables.iter().map(|&at| row.values[at].clone()));
        };
        for row in rows {
            let keys_counted = counted.iter().filter_map(|&at| bare_key(&row.values[at]));
            let solutions = sizes.solutions(row.count, keys_counted);
            pick(&mut values, row, keys);
            for (position, aggregate) in (self.position(&values)?..).zip(self.aggregates) {
                pick(&mut values, row, &aggregate.arguments);
                match aggregate.distinct {
                    true => self.add_distinct(position, values.drain(..).collect(), &sizes)?,
                    false => self.accumulate(position, &values, solutions)?,
                }
            }
        }
        Ok(())
    }

    /// Adds so many solutions to the one group of a query without keys. Those of a DISTINCT aggregate must be new to all tasks.
    #[inline]
    pub fn add_values<'v>(
        &mut self,
        value: impl Fn(Var) -> Option<&'v Argument<'v>>,
        times: u64,
    ) -> Result<()> {
        for (position, aggregate) in self.aggregates.iter().enumerate() {
            match aggregate.arguments.first().map_or(Some(&Argument::Boolean(true)), |&it| value(it)) {
                Some(value) => self.change(position, |accumulator| accumulator.add(Some(value), times))?,
                None => self.add_unbound(position)?,
            }
        }
        Ok(())
    }

    pub fn merge(&mut self, partials: Vec<PartialGroup>) -> Result<()> {
        let sizes = self.sizes(partials.iter().flat_map(|partial| match partial {
            PartialGroup::Distinct { arguments, .. } => &arguments[..],
            PartialGroup::Accumulators { .. } => &[],
        }))?;
        for partial in partials {
            match partial {
                PartialGroup::Accumulators { keys, accumulators } => {
                    for (position, other) in (self.position(&keys)?..).zip(accumulators) {
                        self.change(position, |accumulator| accumulator.merge(other))?;
                    }
                }
                PartialGroup::Distinct { keys, aggregate, arguments } => {
                    let position = self.position(&keys)? + aggregate;
                    self.add_distinct(position, arguments.into_iter().collect(), &sizes)?;
                }
            }
        }
        self.evaluator.budget.proceed()
    }

    /// Takes out all that it has.
    pub fn drain(&mut self) -> impl Iterator<Item = PartialGroup> {
        self.held.release();
        let groups = Vec::from_iter(self.positions.drain(..));
        let (width, is_partial) = (self.aggregates.len(), self.is_partial);
        let unseen =
            self.seen.drain(..).filter(|_| is_partial).map(|(position, arguments)| PartialGroup::Distinct {
                keys: groups[position / width].0.to_vec(),
                aggregate: position % width,
                arguments: arguments.into_vec(),
            });
        let (distinct, mut accumulators) = (Vec::from_iter(unseen), self.accumulators.drain(..));
        let accumulated = groups.into_iter().map(move |(keys, _)| PartialGroup::Accumulators {
            keys: keys.into_vec(),
            accumulators: accumulators.by_ref().take(width).collect(),
        });
        accumulated.chain(distinct)
    }

    /// Passes on a row for each group.
    pub fn finish(self, keys: &[Var], sink: Sink) -> Result<()> {
        self.evaluator.batched(sink, |out| {
            self.positions.into_iter().try_for_each(|(values, position)| {
                let mut row = self.evaluator.unit();
                keys.iter().zip(values).for_each(|(&key, value)| row.values[key] = value);
                for (accumulator, aggregate) in self.accumulators[position..].iter().zip(self.aggregates) {
                    let result = accumulator.result().map(|it| Term { text: it.to_text().into(), key: None });
                    if result.is_none() {
                        accumulator.check()?;
                    }
                    row.values[aggregate.output] = result.into();
                }
                out.push(row)
            })
        })
    }

    /// That of the group with these keys, which is added if it is new.
    fn position(&mut self, keys: &[Value]) -> Result<usize> {
        if let Some(&position) = self.positions.get(keys) {
            return Ok(position);
        }
        let position = self.accumulators.len();
        self.accumulators
            .extend(self.aggregates.iter().map(|aggregate| Accumulator::new(&aggregate.function)));
        self.held.grow(
            bytes_of(keys) + self.accumulators[position..].iter().map(Accumulator::bytes).sum::<usize>(),
        )?;
        self.positions.insert(keys.into(), position);
        Ok(position)
    }

    fn sizes<'v>(&self, values: impl Iterator<Item = &'v Value>) -> Result<CliqueSizes> {
        self.evaluator.sizes(values.filter_map(bare_key))
    }

    fn add_distinct(&mut self, position: usize, arguments: Values, sizes: &CliqueSizes) -> Result<()> {
        if !self.seen.insert((position, arguments.clone())) {
            return Ok(());
        }
        self.held.grow(bytes_of(&arguments))?;
        let times = sizes.solutions(1, arguments.iter().filter_map(bare_key));
        if self.is_partial { Ok(()) } else { self.accumulate(position, &arguments, times) }
    }

    fn accumulate(&mut self, position: usize, arguments: &[Value], times: u64) -> Result<()> {
        let aggregate = &self.aggregates[position % self.aggregates.len()];
        if !aggregate.of_solutions && !arguments.iter().all(Value::is_bound) {
            return self.add_unbound(position);
        }
        if aggregate.function == Function::Count {
            self.accumulators[position].add(Some(&Argument::Boolean(true)), times);
            return Ok(());
        }
        let term = arguments[0].term().expect("a bound argument");
        // A text that would not fit is refused before it is built.
        if let Function::GroupConcat { separator } = &aggregate.function {
            self.evaluator.budget.hold((term.text.len() + separator.len()).saturating_mul(times as usize))?;
        }
        self.change(position, |accumulator| accumulator.add(Some(&term.value()), times))
    }

    fn add_unbound(&mut self, position: usize) -> Result<()> {
        // No value comes last in falling order, so it is the greatest only if there is no other.
        if self.aggregates[position % self.aggregates.len()].function == Function::Max {
            return Ok(());
        }
        self.change(position, |accumulator| accumulator.add(None, 1))
    }

    fn change(&mut self, position: usize, change: impl FnOnce(&mut Accumulator)) -> Result<()> {
        let accumulator = &mut self.accumulators[position];
        let bytes_before = accumulator.bytes();
        change(accumulator);
        self.held.grow(accumulator.bytes().saturating_sub(bytes_before))
    }
}
