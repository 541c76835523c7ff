//! The hash join, for parts of a query that must be evaluated by themselves.
//!
//! A subquery is evaluated only for the values that rows bring to the join, and for each of them once.

use hashbrown::{HashMap, HashSet};

use super::{Evaluator, Sink};
use crate::{
    error::Result,
    search::WAVE_ROWS,
    sparql::{
        budget::Held,
        plan::Join,
        row::{Row, Value, Var, bytes_of},
    },
};

/// A table starts afresh after so many seeds, so that any number of rows can stream past it.
const SEEDS_MAX: usize = 1 << 15;

pub(super) struct Table<'a> {
    rows: HashMap<Vec<Value>, Vec<Row>>,
    /// Those that `rows` is complete for.
    seeds: HashSet<Vec<Value>>,
    held: Held<'a>,
}

impl<'a> Evaluator<'a> {
    pub(super) fn join(&self, join: &Join, mut rows: Vec<Row>, sink: Sink) -> Result<()> {
        self.look_up(&join.shared, &mut rows)?;
        let known = self.tables.borrow_mut().remove(&(join.number, self.graph));
        let mut table = match known.filter(|table| table.seeds.len() < SEEDS_MAX) {
            Some(table) => table,
            None => Table { rows: HashMap::new(), seeds: HashSet::new(), held: self.budget.hold(0)? },
        };
        self.fill(&mut table, join, &rows)?;
        let ended = self.probe(&table, join, &rows, sink);
        self.tables.borrow_mut().insert((join.number, self.graph), table);
        ended
    }

    fn probe(&self, table: &Table, join: &Join, rows: &[Row], sink: Sink) -> Result<()> {
        let overlap = |row: &Row, other: &Row| {
            let both = |&at: &Var| row.values[at].is_bound() && other.values[at].is_bound();
            join.overlap.as_ref().is_none_or(|variables| variables.iter().any(both))
        };
        self.batched(sink, |out| {
            for row in rows {
                for other in table.rows.get(&bucket(row, &join.keys)).into_iter().flatten() {
                    self.budget.tick()?;
                    let mut joined = Row { count: row.count.saturating_mul(other.count), ..row.clone() };
                    let mut pairs = joined.values.iter_mut().zip(&other.values);
                    if overlap(row, other) && pairs.all(|(value, other)| value.narrow(other)) {
                        out.push(joined)?;
                    }
                }
            }
            Ok(())
        })
    }

    /// Adds the rows of the other side that `rows` may need and `table` lacks.
    fn fill(&self, table: &mut Table, join: &Join, rows: &[Row]) -> Result<()> {
        let mut seeds = Vec::new();
        for values in rows.iter().map(|row| bucket(row, &join.seeds)) {
            if table.seeds.insert(values.clone()) {
                table.held.grow(bytes_of(&values))?;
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
            for row in rows {
                table.held.grow(2 * row.bytes())?;
                table.rows.entry(bucket(&row, &join.keys)).or_default().push(row);
            }
            Ok(())
        };
        self.wanting(WAVE_ROWS, || self.run(&join.other, vec![self.unit()], &mut add))
    }
}

/// The same for all rows that may agree on `keys`: a term is filed with the rest of its clique.
pub(super) fn bucket(row: &Row, keys: &[Var]) -> Vec<Value> {
    keys.iter().map(|&at| row.values[at].key().map_or_else(|| row.values[at].clone(), Value::Key)).collect()
}
