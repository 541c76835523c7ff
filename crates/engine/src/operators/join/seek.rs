//! Carries out a [`Seek`] in one partition.

use std::iter;

use tessera_expression::Value;
use tessera_rules::Operand;
use tessera_store::{Id, Order, Span};

use super::lookup::Site;
use crate::{
    operators::range_index,
    plan::{Probe, Seek},
};

/// The sorted keys that `probe` may have within the bounds. Some of them it will not have. No other partition gives the same
/// literal, since a group would then count its members again.
pub(super) fn keys<'a>(
    site: &'a Site<'a>,
    probe: &'a Probe,
    seek: &'a Seek,
    registers: &[Id],
    bounds: [&Operand; 2],
) -> impl Iterator<Item = Id> + use<'a> {
    let (group, predicate) =
        (seek.group.map(|it| registers[it]), probe.kind.stored(registers[probe.registers[0]]));
    let search = move |bounds: [&Operand; 2], from: Id| {
        let (mut portion, mut found) = (Portion::new(from, site.progress.seek_keys), 0);
        let take = |key| {
            found += 1;
            portion.offer(key);
        };
        match (seek.index, predicate) {
            (Some(index), _) => range_index::search(index, site.partition, group, bounds, take),
            (None, Some(predicate)) => literals(site, probe, predicate, bounds, take),
            (None, None) => {}
        }
        site.count(found);
        portion.finish()
    };
    let first = search(bounds, Id::MIN);
    // The row's texts cannot stay borrowed while the match goes on.
    let bounds = first.next.map(|_| bounds.map(Operand::clone));
    first.and_later(move |from| search(bounds.as_ref().expect("more was to come").each_ref(), from))
}

/// The least of the keys that are offered, from some key on.
struct Portion {
    from: Id,
    count: usize,
    keys: Vec<Id>,
    /// The least key that has found no room.
    next: Option<Id>,
}

impl Portion {
    fn new(from: Id, count: usize) -> Self {
        Self { from, count, keys: Vec::new(), next: None }
    }

    fn offer(&mut self, key: Id) {
        if key >= self.from && self.next.is_none_or(|next| key < next) {
            self.keys.push(key);
            if self.keys.len() >= 2 * self.count {
                self.keep_least();
            }
        }
    }

    fn keep_least(&mut self) {
        self.keys.sort_unstable();
        self.keys.dedup();
        self.next = self.keys.get(self.count).copied().or(self.next);
        self.keys.truncate(self.count);
    }

    fn finish(mut self) -> Self {
        self.keep_least();
        self
    }

    /// Its keys, and then those of the portions that `search` finds, each when its turn has come.
    fn and_later(self, mut search: impl FnMut(Id) -> Self) -> impl Iterator<Item = Id> {
        let mut next = self.next;
        let later = iter::from_fn(move || {
            let portion = search(next?);
            next = portion.next;
            Some(portion.keys)
        });
        self.keys.into_iter().chain(later.flatten())
    }
}

fn literals(
    site: &Site,
    probe: &Probe,
    predicate: Id,
    [upper, lower]: [&Operand; 2],
    mut take: impl FnMut(Id),
) {
    let range = || {
        Some(Value::parse(upper).range()?.or_less()?.intersection(Value::parse(lower).range()?.or_more()?))
    };
    if let Some(range) = range() {
        let mut values = site.partition.value_index();
        return values.for_each(Span::values(range), |entry| take(site.partition.literal(entry)));
    }
    // The bounds are of a kind that the index does not list, such as strings. So all the predicate's objects are taken.
    let (mut triples, mut all) = (site.reader(Order::ByObject, probe.age), Span::predicate(predicate));
    let objects = iter::from_fn(|| {
        let next = triples.first_from(all.start).filter(|&next| next < all.end)?;
        all.start = Span::key(predicate, next.key()).end;
        Some(next.key())
    });
    // A hub's triples may lie anywhere, and its look-up finds them all. So its owner gives it, even if it has none of them.
    let literals = objects.chain(site.store.hub_objects.iter());
    literals.filter(|literal| literal.partition() == site.partition.index).for_each(take);
}

#[test]
fn keys_come_in_order_and_once_and_only_a_portion_is_held() {
    // (keys offered, how many of them differ, keys in a portion)
    for (offered, different, count) in
        [(0, 1, 4), (8, 8, 4), (9, 9, 4), (50, 4, 4), (50, 7, 1), (5000, 3001, 64)]
    {
        for step in [1, different - 1, 1237] {
            let keys = Vec::from_iter((0..offered).map(|it: u64| Id::from_bits(it * step % different)));
            let search = |from| {
                let mut portion = Portion::new(from, count);
                keys.iter().for_each(|&key| portion.offer(key));
                // A list keeps the room that it once needed.
                assert!(portion.keys.capacity() <= 8 * count, "{}", portion.keys.capacity());
                portion.finish()
            };
            let expected = std::collections::BTreeSet::from_iter(keys.iter().copied());
            assert!(search(Id::MIN).and_later(search).eq(expected), "{offered} of {different} by {step}");
        }
    }
}
