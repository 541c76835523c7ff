//! Carries out a [`Seek`] in one partition.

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
pub(super) fn keys<'t>(
    site: &Site,
    probe: &Probe,
    seek: &Seek,
    registers: &[Id],
    text: impl Fn(Id) -> &'t Operand,
) -> Vec<Id> {
    let bounds = seek.bounds.map(|bound| text(registers[bound.given]));
    let mut keys = match (seek.index, probe.kind.stored(registers[probe.registers[0]])) {
        (Some(index), _) => {
            range_index::search(index, site.partition, seek.group.map(|it| registers[it]), bounds)
        }
        (None, Some(predicate)) => literals(site, probe, predicate, bounds),
        (None, None) => Vec::new(),
    };
    site.count(keys.len());
    keys.sort_unstable();
    keys.dedup();
    keys
}

fn literals(site: &Site, probe: &Probe, predicate: Id, [upper, lower]: [&Operand; 2]) -> Vec<Id> {
    let range = || {
        Some(Value::parse(upper).range()?.or_less()?.intersection(Value::parse(lower).range()?.or_more()?))
    };
    let mut literals = Vec::new();
    if let Some(range) = range() {
        site.partition
            .value_index()
            .for_each(Span::values(range), |entry| literals.push(site.partition.literal(entry)));
        return literals;
    }
    // The bounds are of a kind that the index does not list, such as strings. So all the predicate's objects are taken.
    let (mut triples, mut all) = (site.reader(Order::ByObject, probe.age), Span::predicate(predicate));
    while let Some(next) = triples.first_from(all.start).filter(|&next| next < all.end) {
        literals.push(next.key());
        all.start = Span::key(predicate, next.key()).end;
    }
    // A hub's triples may lie anywhere, and its look-up finds them all. So its owner gives it, even if it has none of them.
    literals.extend(&site.store.hub_objects);
    literals.retain(|literal| literal.partition() == site.partition.index);
    literals
}
