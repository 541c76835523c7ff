//! Follows links along functional and inverse functional predicates, before any triple is rewritten.
//!
//! If two terms are equal, so are their values under such a predicate. The rules would find that in the next round, and
//! so take a round, an election and a rewriting for each step of a chain. Here a step takes two look-ups and two
//! exchanges, and the whole chain is merged at once. Every link that is found is true. One that is missed is left to the rules.

use hashbrown::HashSet;
use serde::{Deserialize, Serialize};
use tessera_store::{Entry, Id, Span};

use super::replacements::by_owner;
use crate::{
    algorithms::{for_each_key, sort_by_bits},
    dataflow::{Exchange, Item},
    execution::Statistics,
    operators::{Link, Links},
    plan::Functional,
    state::{Age, Store},
};

/// Tells `term` the value that an equal term has under one of the functional predicates.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Value {
    functional: usize,
    term: Id,
    value: Id,
    /// Whether the sender had not met that value before.
    is_new: bool,
}

impl Item for Value {}

/// Adds to `links` those between the values that one key has in the delta, under one of the `functionals`. The rules would find
/// them only after deriving a round's triples for each value, and those would have to be rewritten too.
pub(crate) fn link_values(
    links: &mut Links<Id>,
    functionals: &[Functional],
    store: &Store,
    exchange: &mut Exchange,
    statistics: &mut Statistics,
) {
    let mut found = links.find_more(exchange);
    for &Functional { predicate, order, rule } in functionals {
        let (mut first, mut count) = (None::<Entry>, 0);
        for stored in store.stored() {
            store.reader(stored, order, Age::Delta).for_each(
                Span::predicate(predicate),
                |entry| match first {
                    _ if !entry.is_live() || !entry.value().is_resource() => {}
                    Some(first) if first.key() == entry.key() => {
                        found.push((first.value(), entry.value()));
                        count += 1;
                    }
                    _ => first = Some(entry),
                },
            );
        }
        statistics.derived += count;
        statistics.rules.entry(rule).or_default().derived += count;
    }
    let more = links.send(found, exchange);
    exchange.complete(more);
}

/// Adds to `links` those that follow from them by the `functionals`, as far as they fit.
pub(crate) fn follow(
    links: &mut Links<Id>,
    functionals: &[Functional],
    store: &Store,
    exchange: &mut Exchange,
    statistics: &mut Statistics,
) {
    // A link is followed only if it meets a new value. So there are no more links than triples, even in cycles.
    let (mut met, mut followed) = (HashSet::new(), 0);
    while !functionals.is_empty() {
        let mut last = Vec::from_iter(links.around()[followed..].iter().copied().filter(|(a, b)| a < b));
        followed = links.around().len();
        sort_by_bits(&mut last, |link| by_owner(link.0));
        let mut told = Vec::new();
        for (functional, predicate) in functionals.iter().enumerate() {
            for_each_value(
                predicate,
                &last,
                |link: &Link<Id>| link.0,
                store,
                |&(_, term), value| {
                    told.push((
                        term.partition(),
                        Value { functional, term, value, is_new: met.insert(value) },
                    ));
                },
            );
        }
        statistics.work += (last.len() + told.len()) as u64;
        let Some(mut heard) = exchange.shuffle_if_any(told) else { return };

        let mut found = links.find_more(exchange);
        sort_by_bits(&mut heard, |it| (it.functional as u128) << u64::BITS | by_owner(it.term));
        for heard in heard.chunk_by(|a, b| a.functional == b.functional) {
            let predicate = &functionals[heard[0].functional];
            for_each_value(
                predicate,
                heard,
                |it| it.term,
                store,
                |other, value| {
                    if value != other.value && met.insert(value) | other.is_new {
                        found.push((other.value, value));
                        statistics.derived += 1;
                        statistics.rules.entry(predicate.rule).or_default().derived += 1;
                    }
                },
            );
        }
        let known = links.total;
        let more = links.send(found, exchange);
        exchange.complete(more);
        if links.total == known {
            return;
        }
    }
}

/// Calls `take` with each of `items` whose `term` has a resource as its value, and with one such value. The items are this
/// worker's, and sorted by partition and term.
pub(crate) fn for_each_value<T>(
    &Functional { predicate, order, .. }: &Functional,
    items: &[T],
    term: impl Fn(&T) -> Id,
    store: &Store,
    mut take: impl FnMut(&T, Id),
) {
    let mut entries = Vec::new();
    for items in items.chunk_by(|a, b| term(a).partition() == term(b).partition()) {
        let terms = Vec::from_iter(items.iter().map(&term));
        let stored = store.partition(terms[0].partition()).expect("terms come to their owners");
        for_each_key(
            &mut stored.stored_reader(order),
            Span::predicate(predicate),
            &terms,
            |reader, position, mut span| {
                reader.read(&mut span, &mut entries);
                let values = entries.iter().filter(|entry| entry.is_live()).map(|entry| entry.value());
                values
                    .take(1)
                    .filter(|value| value.is_resource())
                    .for_each(|value| take(&items[position], value));
            },
        );
    }
}
