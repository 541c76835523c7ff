//! The hash join, for parts of a query that must be evaluated by themselves.
//!
//! A subquery is evaluated only for the values that rows bring to the join, and for each of them once.
//!
//! A BIND or an OPTIONAL may leave a shared variable unbound, which then joins with any value. Most rows bind them all, and meet
//! by all of them. The others meet by the keys alone.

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
    /// By their [`place`].
    rows: HashMap<Vec<Value>, Vec<Row>>,
    /// For the values of the keys, the places that have further values.
    longer_places: HashMap<Vec<Value>, Vec<Vec<Value>>>,
    /// Those that `rows` is complete for.
    seeds: HashSet<Vec<Value>>,
    held: Held<'a>,
}

impl Table<'_> {
    fn add(&mut self, join: &Join, row: Row) -> Result<()> {
        let place = place(&row, join);
        self.held.grow(2 * row.bytes())?;
        if place.len() > join.keys.len() && !self.rows.contains_key(&place) {
            self.held.grow(2 * bytes_of(&place))?;
            self.longer_places.entry(bucket(&row, &join.keys)).or_default().push(place.clone());
        }
        self.rows.entry(place).or_default().push(row);
        Ok(())
    }

    /// All the rows that may agree with `row`.
    fn candidates(&self, join: &Join, row: &Row) -> impl Iterator<Item = &Row> {
        let place = place(row, join);
        let (keys, is_longer) = (&place[..join.keys.len()], place.len() > join.keys.len());
        let same = if is_longer { self.rows.get(&place) } else { None };
        let any = if is_longer { None } else { self.longer_places.get(keys) };
        let longer = any.into_iter().flatten().map(|place| &self.rows[place]).chain(same);
        longer.chain(self.rows.get(keys)).flatten()
    }
}

impl<'a> Evaluator<'a> {
    pub(super) fn join(&self, join: &Join, mut rows: Vec<Row>, sink: Sink) -> Result<()> {
        self.look_up(&join.shared, &mut rows)?;
        let known = self.tables.borrow_mut().remove(&(join.number, self.graph));
        let mut table = match known.filter(|table| table.seeds.len() < SEEDS_MAX) {
            Some(table) => table,
            None => Table {
                rows: HashMap::new(),
                longer_places: HashMap::new(),
                seeds: HashSet::new(),
                held: self.budget.hold(0)?,
            },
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
                for other in table.candidates(join, row) {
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
            rows.into_iter().try_for_each(|row| table.add(join, row))
        };
        self.wanting(WAVE_ROWS, || self.run(&join.other, vec![self.unit()], &mut add))
    }
}

/// The [`bucket`] of the keys, followed by that of the other shared variables if the row binds them all.
fn place(row: &Row, join: &Join) -> Vec<Value> {
    let mut place = bucket(row, &join.keys);
    if join.shared.iter().all(|&at| row.values[at].is_bound()) {
        let others = join.shared.iter().filter(|at| !join.keys.contains(at));
        place.extend(others.map(|&at| filed_as(&row.values[at])));
    }
    place
}

/// The same for all rows that may agree on `keys`: a term is filed with the rest of its clique.
pub(super) fn bucket(row: &Row, keys: &[Var]) -> Vec<Value> {
    keys.iter().map(|&at| filed_as(&row.values[at])).collect()
}

fn filed_as(value: &Value) -> Value {
    value.key().map_or_else(|| value.clone(), Value::Key)
}
