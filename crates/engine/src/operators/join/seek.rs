//! Finds a partition's literals between two bounds, in its index of values.

use tessera_expression::Value;
use tessera_store::{Id, Order, Span};

use super::lookup::Site;
use crate::plan::{Bound, Probe};

/// The literals that `probe` may have as its key, if that lies within `bounds`. Some of them it will not have.
pub(super) fn literals<'t>(
    site: &Site,
    (probe, [upper, lower]): (&Probe, &[Bound; 2]),
    registers: &[Id],
    text: impl Fn(Id) -> &'t [u8],
) -> Vec<Id> {
    let Some(predicate) = probe.kind.stored(registers[probe.registers[0]]) else { return Vec::new() };
    let around = |bound: &Bound| Value::parse(text(registers[bound.given])).range();
    let range = || Some(Span::values(around(upper)?.or_less()?.intersection(around(lower)?.or_more()?)));
    let mut literals = Vec::new();
    match range() {
        Some(range) => {
            site.partition.term_index().for_each(range, |entry| literals.push(site.partition.literal(entry)))
        }
        // The bounds are strings, say, which it does not list.
        None => {
            let (mut triples, mut all) =
                (site.reader(Order::ByObject, probe.age), Span::predicate(predicate));
            while let Some(next) = triples.first_from(all.start).filter(|&next| next < all.end) {
                literals.push(next.key());
                all.start = Span::key(predicate, next.key()).end;
            }
        }
    }
    site.count(literals.len());
    literals.sort_unstable();
    literals
}
