//! The rows of the other side of a hash join.
//!
//! A BIND, OPTIONAL or UNION may leave a shared variable unbound, which then joins with any value. So two rows are
//! compared only by the variables that both bind. There is one index for each set of variables that the probing rows
//! bind. Within it, the table's rows are grouped by the variables that they bind themselves.

use std::hash::{BuildHasher, Hash, Hasher};

use hashbrown::{DefaultHashBuilder, HashMap, HashSet};

use super::OrderedMap;
use crate::error::Result;
use crate::sparql::budget::Reservation;
use crate::sparql::plan::Join;
use crate::sparql::row::{Row, Value, Var, bytes_of};

/// Rows that would need yet another index meet by the join's keys alone.
const INDEXES_MAX: usize = 4;
const INDEX_BYTES_PER_ROW: usize = 96;

pub(super) struct JoinTable<'a> {
    rows: Vec<Row>,
    /// By the variables that they look rows up by.
    indexes: HashMap<Vec<Var>, JoinIndex>,
    /// Those that `rows` is complete for.
    seeds: HashSet<Vec<Value>>,
    hasher: DefaultHashBuilder,
    held: Reservation<'a>,
}

#[derive(Default)]
struct JoinIndex {
    /// For each set of shared variables, the positions of the rows that bind just those, by their hash.
    groups: OrderedMap<Vec<Var>, HashMap<u64, Vec<usize>>>,
    /// How many of the rows it covers.
    rows: usize,
}

impl<'a> JoinTable<'a> {
    pub fn new(held: Reservation<'a>) -> Self {
        let (rows, indexes, seeds, hasher) = Default::default();
        Self { rows, indexes, seeds, hasher, held }
    }

    pub fn seed_count(&self) -> usize {
        self.seeds.len()
    }

    /// Says whether it is new.
    pub fn add_seed(&mut self, values: &[Value]) -> Result<bool> {
        let is_new = self.seeds.insert(values.to_vec());
        self.held.grow(if is_new { bytes_of(values) } else { 0 }).map(|()| is_new)
    }

    pub fn add(&mut self, row: Row) -> Result<()> {
        self.held.grow(row.bytes())?;
        self.rows.push(row);
        Ok(())
    }

    /// All the rows that may agree with `row`.
    pub fn candidates(&mut self, join: &Join, row: &Row) -> Result<impl Iterator<Item = &Row>> {
        let Self { rows, indexes, hasher, held, .. } = self;
        let mut by = bound(row, &join.shared);
        if indexes.len() >= INDEXES_MAX && !indexes.contains_key(&by) {
            by.clone_from(&join.keys);
        }
        let index = indexes.entry_ref(&by[..]).or_default();
        let hash = move |row: &Row, group: &[Var]| {
            let mut state = hasher.build_hasher();
            by.iter()
                .filter(|at| group.contains(at))
                .for_each(|&at| filed_as(&row.values[at]).hash(&mut state));
            state.finish()
        };
        held.grow((rows.len() - index.rows) * INDEX_BYTES_PER_ROW)?;
        for (position, other) in rows.iter().enumerate().skip(std::mem::replace(&mut index.rows, rows.len()))
        {
            let group = bound(other, &join.shared);
            let hash = hash(other, &group);
            index.groups.entry(group).or_default().entry(hash).or_default().push(position);
        }
        let overlaps = |group: &[Var]| {
            let is_in_both = |at: &Var| group.contains(at) && row.values[*at].is_bound();
            join.overlap.as_ref().is_none_or(|variables| variables.iter().any(is_in_both))
        };
        let groups = index.groups.iter().filter(move |(group, _)| overlaps(group));
        let positions = groups.filter_map(move |(group, by_hash)| by_hash.get(&hash(row, group)));
        Ok(positions.flatten().map(|&position| &rows[position]))
    }
}

fn bound(row: &Row, variables: &[Var]) -> Vec<Var> {
    variables.iter().copied().filter(|&at| row.values[at].is_bound()).collect()
}

/// The same for all rows that may agree on `keys`: a term is filed with the rest of its clique.
pub(super) fn bucket(row: &Row, keys: &[Var]) -> Vec<Value> {
    keys.iter().map(|&at| filed_as(&row.values[at])).collect()
}

fn filed_as(value: &Value) -> Value {
    value.key().map_or_else(|| value.clone(), Value::Key)
}
