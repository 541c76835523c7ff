//! GROUP BY and the aggregates. A row is added once, however many solutions it counts for.

use hashbrown::{HashMap, HashSet, hash_map::Entry};
use spargebra::algebra::AggregateFunction;
use tessera_expression::{Accumulator, Value as Argument};

use super::{Evaluator, Sink, terms::bare_key};
use crate::{
    error::Result,
    names::Sizes,
    sparql::{
        budget::Held,
        plan::{Aggregate, Plan},
        row::{Row, Term, Value, Var, bytes_of},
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
        let empty = aggregates.iter().map(Tally::new).collect::<Result<Vec<_>>>()?;
        let (mut groups, mut held) = (HashMap::new(), self.budget.hold(0)?);
        if keys.is_empty() {
            groups.insert(Vec::new(), empty.clone());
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
                        held.grow(bytes_of(new.key()) + empty.iter().map(Tally::bytes).sum::<usize>())?;
                        new.insert(empty.clone())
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
                    row.values[aggregate.output] = tally.result();
                }
                out.push(row)
            })
        })
    }
}

/// One aggregate of one group, so far.
#[derive(Clone)]
struct Tally {
    accumulator: Accumulator,
    /// For DISTINCT.
    seen: HashSet<Vec<Value>>,
}

impl Tally {
    fn new(aggregate: &Aggregate) -> Result<Self> {
        Ok(Self { accumulator: Accumulator::new(&(&aggregate.function).try_into()?), seen: HashSet::new() })
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.seen) + self.accumulator.bytes()
    }

    fn add(&mut self, aggregate: &Aggregate, row: &Row, sizes: &Sizes, held: &mut Held) -> Result<()> {
        if !aggregate.of_solutions && !aggregate.arguments.iter().all(|&at| row.values[at].is_bound()) {
            self.accumulator.add(None, 1);
            return Ok(());
        }
        let mut times = row.count;
        if aggregate.distinct {
            let values = row.pick(&aggregate.arguments);
            times =
                values.iter().filter_map(bare_key).fold(1, |times, key| times.saturating_mul(sizes.of(key)));
            let bytes = bytes_of(&values);
            if !self.seen.insert(values) {
                return Ok(());
            }
            held.grow(bytes)?;
        }
        if aggregate.function == AggregateFunction::Count {
            self.accumulator.add(Some(&Argument::Boolean(true)), times);
            return Ok(());
        }
        let term = row.values[aggregate.arguments[0]].term().expect("a bound argument");
        // A text that would not fit is refused before it is built.
        if let AggregateFunction::GroupConcat { separator } = &aggregate.function {
            let piece_bytes = term.text.len() + separator.as_ref().map_or(1, String::len);
            held.grow((2 * piece_bytes).saturating_mul(times as usize))?;
            self.accumulator.add(Some(&term.value()), times);
            return Ok(());
        }
        let bytes_before = self.accumulator.bytes();
        self.accumulator.add(Some(&term.value()), times);
        held.grow(self.accumulator.bytes().saturating_sub(bytes_before))
    }

    fn result(&self) -> Value {
        self.accumulator.result().map(|value| Term { text: value.to_text().into(), key: None }).into()
    }
}
