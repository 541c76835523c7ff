//! The hash join, for parts of a query that must be evaluated by themselves.

use std::rc::Rc;

use hashbrown::HashMap;

use super::{Evaluator, Sink};
use crate::{
    error::Result,
    search::WAVE_ROWS,
    sparql::{
        budget::Held,
        plan::Join,
        row::{Row, Value, Var},
    },
};

pub(super) struct Table<'a> {
    rows: HashMap<Vec<Value>, Vec<Row>>,
    _held: Held<'a>,
}

impl<'a> Evaluator<'a> {
    pub(super) fn join(&self, join: &Join, mut rows: Vec<Row>, sink: Sink) -> Result<()> {
        let table = self.table(join)?;
        self.look_up(&join.shared, &mut rows)?;
        let overlap = |row: &Row, other: &Row| {
            let both = |&at: &Var| row.values[at].is_bound() && other.values[at].is_bound();
            join.overlap.as_ref().is_none_or(|variables| variables.iter().any(both))
        };
        self.batched(sink, |out| {
            for row in &rows {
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

    fn table(&self, join: &Join) -> Result<Rc<Table<'a>>> {
        if let Some(table) = self.tables.borrow().get(&join.number) {
            return Ok(table.clone());
        }
        let (mut table, mut held) = (HashMap::<_, Vec<Row>>::new(), self.budget.hold(0)?);
        let mut add = |mut rows: Vec<Row>| {
            self.look_up(&join.shared, &mut rows)?;
            for row in rows {
                held.grow(2 * row.bytes())?;
                table.entry(bucket(&row, &join.keys)).or_default().push(row);
            }
            Ok(())
        };
        self.wanting(WAVE_ROWS, || self.run(&join.other, vec![self.unit()], &mut add))?;
        let table = Rc::new(Table { rows: table, _held: held });
        self.tables.borrow_mut().insert(join.number, table.clone());
        Ok(table)
    }
}

/// The same for all rows that may agree on `keys`: a term is filed with the rest of its clique.
fn bucket(row: &Row, keys: &[Var]) -> Vec<Value> {
    keys.iter().map(|&at| row.values[at].key().map_or_else(|| row.values[at].clone(), Value::Key)).collect()
}
