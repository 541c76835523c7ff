//! Tells which blank nodes of two answers are the same, since a label means something only within one answer.

use std::{cmp::Reverse, hash::BuildHasher};

use hashbrown::{DefaultHashBuilder, HashMap};

use crate::sparql::row::{Row, Value, Var};

/// How far from a blank node its surroundings are compared.
const ROUNDS: usize = 3;

pub(in crate::sparql) fn is_blank(value: &Value) -> bool {
    value.term().is_some_and(|term| term.text.starts_with(b"_:"))
}

/// For each blank node of the `later` solutions, its label in the `earlier` ones, such that both are the same in these `columns`.
/// `None` if no such renaming is found.
pub(in crate::sparql) fn renaming(
    earlier: Vec<&Row>,
    later: Vec<&Row>,
    columns: &[Var],
) -> Option<HashMap<Value, Value>> {
    let hasher = DefaultHashBuilder::default();
    let [earlier, later] = [earlier, later].map(|rows| in_order(&rows, columns, &hasher));
    let (mut forth, mut back) = (HashMap::new(), HashMap::new());
    let is_same = earlier.iter().zip(&later).all(|(&old, &new)| match is_blank(old) && is_blank(new) {
        true => {
            forth.entry(new.clone()).or_insert(old.clone()) == old && *back.entry(old).or_insert(new) == new
        }
        false => old == new,
    });
    (is_same && earlier.len() == later.len()).then_some(forth)
}

/// The values of the `rows`, one row after the other. Labels decide the order only between blank nodes that are alike in all else.
fn in_order<'r>(rows: &[&'r Row], columns: &[Var], hasher: &DefaultHashBuilder) -> Vec<&'r Value> {
    let mut rows =
        Vec::from_iter(rows.iter().map(|row| Vec::from_iter(columns.iter().map(|&at| &row.values[at]))));
    let looks = |row: &[&Value], colours: &HashMap<&Value, u64>| {
        let look = |&it: &&Value| {
            if is_blank(it) { colours.get(it).copied().unwrap_or(0) } else { hasher.hash_one(it) }
        };
        hasher.hash_one(Vec::from_iter(row.iter().map(look)))
    };
    let mut colours = HashMap::new();
    for _ in 0..ROUNDS {
        let mut next = HashMap::<&Value, u64>::new();
        for row in &rows {
            let look = looks(row, &colours);
            for (at, &value) in row.iter().enumerate().filter(|(_, value)| is_blank(value)) {
                let colour = next.entry(value).or_default();
                *colour = colour.wrapping_add(hasher.hash_one((look, at)));
            }
        }
        colours = next;
    }
    let mut uses = HashMap::<&Value, usize>::new();
    rows.iter().flatten().for_each(|&value| *uses.entry(value).or_default() += 1);
    rows.sort_by_cached_key(|row| {
        // A node decides before those that hang from it.
        let mut labels = row.clone();
        labels.sort_by_key(|value| Reverse(uses[value]));
        (looks(row, &colours), labels)
    });
    rows.concat()
}
