//! The rows of the other side of a hash join.

use hashbrown::{HashMap, HashSet};

use crate::error::Result;
use crate::sparql::budget::Reservation;
use crate::sparql::plan::Join;
use crate::sparql::row::{Row, Value, Var, bytes_of};

pub(super) struct JoinTable<'a> {
    /// By their [`place`].
    pub rows: HashMap<Vec<Value>, Vec<Row>>,
    /// For the values of the keys, the places that have further values.
    pub longer_places: HashMap<Vec<Value>, Vec<Vec<Value>>>,
    /// Those that `rows` is complete for.
    pub seeds: HashSet<Vec<Value>>,
    pub held: Reservation<'a>,
}

impl JoinTable<'_> {
    pub fn add(&mut self, join: &Join, row: Row) -> Result<()> {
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
    pub fn candidates(&self, join: &Join, row: &Row) -> impl Iterator<Item = &Row> {
        let place = place(row, join);
        let (keys, is_longer) = (&place[..join.keys.len()], place.len() > join.keys.len());
        let same = if is_longer { self.rows.get(&place) } else { None };
        let any = if is_longer { None } else { self.longer_places.get(keys) };
        let longer = any.into_iter().flatten().map(|place| &self.rows[place]).chain(same);
        longer.chain(self.rows.get(keys)).flatten()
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
