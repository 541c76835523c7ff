//! The hash join, for parts of a query that must be evaluated by themselves.
//!
//! A subquery is evaluated only for the values that rows bring to the join, and for each of them once.

use super::join_table::{JoinTable, bucket};
use super::{Evaluator, Sink};
use crate::error::Result;
use crate::sparql::plan::Join;
use crate::sparql::row::Row;

/// A table starts afresh after so many seeds, so that any number of rows can stream past it.
const SEEDS_MAX: usize = 1 << 15;

impl<'a> Evaluator<'a> {
    pub(super) fn join(&self, join: &Join, mut rows: Vec<Row>, sink: Sink) -> Result<()> {
        self.look_up(&join.shared, &mut rows)?;
        let known = self.tables.borrow_mut().remove(&(join.number, self.graph));
        let mut table = match known.filter(|table| table.seed_count() < SEEDS_MAX) {
            Some(table) => table,
            None => JoinTable::new(self.budget.hold(0)?),
        };
        self.fill(&mut table, join, &rows)?;
        let ended = self.probe(&mut table, join, &rows, sink);
        self.tables.borrow_mut().insert((join.number, self.graph), table);
        ended
    }

    fn probe(&self, table: &mut JoinTable, join: &Join, rows: &[Row], sink: Sink) -> Result<()> {
        self.batched(sink, |out| {
            for row in rows {
                for other in table.candidates(join, row)? {
                    self.budget.tick()?;
                    let mut joined = Row { count: row.count.saturating_mul(other.count), ..row.clone() };
                    let mut pairs = joined.values.iter_mut().zip(&other.values);
                    if pairs.all(|(value, other)| value.narrow(other)) {
                        out.push(joined)?;
                        // One match is enough for a MINUS.
                        if join.overlap.is_some() {
                            break;
                        }
                    }
                }
            }
            Ok(())
        })
    }

    /// Adds the rows of the other side that `rows` may need and `table` lacks.
    fn fill(&self, table: &mut JoinTable, join: &Join, rows: &[Row]) -> Result<()> {
        let mut seeds = Vec::new();
        for values in rows.iter().map(|row| bucket(row, &join.seeds)) {
            if table.add_seed(&values)? {
                let mut seed = self.unit();
                join.seeds.iter().zip(values).for_each(|(&at, value)| seed.values[at] = value);
                seeds.push(seed);
            }
        }
        if seeds.is_empty() {
            return Ok(());
        }
        self.seeds.replace(seeds);
        let mut add = |mut rows: Vec<Row>| {
            self.look_up(&join.shared, &mut rows)?;
            rows.into_iter().try_for_each(|row| table.add(row))
        };
        self.run_to_end(&join.other, &mut add)
    }
}
