//! A sum for each of any number of ids. The latest additions are in a map, and the others in a few sorted [`Table`]s.

use std::{collections::BTreeMap, iter, mem, ops::Range};

use tessera_store::{Id, Table};

const RECENT_MAX: usize = 1 << 14;
/// A table has at least so many times the ids of the next.
const GROWTH: usize = 3;

#[derive(Debug, Default)]
pub(crate) struct Tallies {
    recent: BTreeMap<Id, u64>,
    /// Largest first. An id may be in several.
    tables: Vec<Table<(Id, u64)>>,
}

impl Tallies {
    pub fn add(&mut self, id: Id, more: u64) {
        if more > 0 {
            *self.recent.entry(id).or_default() += more;
        }
        if self.recent.len() >= RECENT_MAX {
            let (mut newest, mut len) =
                (Self { recent: mem::take(&mut self.recent), tables: Vec::new() }, RECENT_MAX);
            while let Some(table) = self.tables.pop_if(|table| table.len() < GROWTH * len) {
                len += table.len();
                newest.tables.push(table);
            }
            self.tables.push(newest.within(Id::MIN..Id::MAX).collect());
        }
    }

    pub fn get(&self, id: Id) -> u64 {
        let stored = self.tables.iter().filter_map(|table| table.get(table.partition_point(|it| it.0 < id)));
        self.recent.get(&id).unwrap_or(&0) + stored.filter(|it| it.0 == id).map(|it| it.1).sum::<u64>()
    }

    /// Those of the `ids` whose sum is not 0, in order. [`Id::MAX`] can have none.
    pub fn within(&self, ids: Range<Id>) -> impl Iterator<Item = (Id, u64)> {
        let Range { start, end } = ids;
        let mut recent = self.recent.range(ids).map(|(&id, &sum)| (id, sum)).peekable();
        let stored =
            self.tables.iter().map(|table| table.iter_from(table.partition_point(|it| it.0 < start)));
        let mut stored = Vec::from_iter(stored.map(Iterator::peekable));
        iter::from_fn(move || {
            let heads = stored.iter_mut().filter_map(|table| table.peek()).chain(recent.peek());
            let id = heads.map(|it| it.0).min().filter(|&id| id < end)?;
            let parts = stored.iter_mut().filter_map(|table| table.next_if(|it| it.0 == id));
            Some((id, parts.chain(recent.next_if(|it| it.0 == id)).map(|it| it.1).sum()))
        })
    }
}

impl Extend<(Id, u64)> for Tallies {
    fn extend<I: IntoIterator<Item = (Id, u64)>>(&mut self, additions: I) {
        additions.into_iter().for_each(|(id, more)| self.add(id, more));
    }
}

impl FromIterator<(Id, u64)> for Tallies {
    fn from_iter<I: IntoIterator<Item = (Id, u64)>>(additions: I) -> Self {
        let mut tallies = Self::default();
        tallies.extend(additions);
        tallies
    }
}

#[test]
fn tallies_agree_with_a_map() {
    let (mut draws, ids) = (0_u64, 20 * RECENT_MAX as u64);
    let mut below = |end: u64| {
        draws = draws.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (draws >> 32) % end
    };
    let (mut tallies, mut model) = (Tallies::default(), BTreeMap::new());
    for _ in 0..12 {
        for _ in 0..3 * RECENT_MAX {
            let (id, more) = (Id::from_bits(below(ids)), below(4));
            tallies.add(id, more);
            *model.entry(id).or_insert(0) += more;
        }
        let [start, end] = [below(ids / 2), ids - below(ids / 2)].map(Id::from_bits);
        let expected = model.range(start..end).map(|(&id, &sum)| (id, sum));
        assert!(tallies.within(start..end).eq(expected.clone().filter(|it| it.1 > 0)));
        assert!(expected.into_iter().all(|(id, sum)| tallies.get(id) == sum));
        assert!(tallies.tables.len() <= 3);
    }
}
