//! Counts the paths of two links that a transitive rule is about to make, through the terms that have many links both in and out.
//!
//! Such a term is how a clique looks before it is merged. The count is rough, and takes no more reading than the join would.

use std::collections::BTreeMap;

use tessera_store::{Entry, Id, Order, Span};

use super::equivalence::holders;
use crate::{
    dataflow::{Channel, Exchange, Outbox},
    state::{Age, DIRECT, Store},
};

/// A predicate and a term, with the number of new links that one partition has there. It goes to those that hold the term's
/// links in the other direction.
type Links = ((Id, Id), u64);

/// For each order in which those other links are stored.
const NEW_LINKS: [(Order, Channel<Vec<Links>>); 2] =
    [(Order::BySubject, Channel::new("new links in")), (Order::ByObject, Channel::new("new links out"))];

/// For each of the `predicates`, the paths with a link of the given age, through terms with at least `links_min` in each direction.
/// Takes two exchanges.
pub(crate) fn count_paths(
    predicates: &BTreeMap<Id, Age>,
    links_min: u64,
    store: &Store,
    exchange: &mut Exchange,
    work: &mut u64,
) -> BTreeMap<Id, u64> {
    // No partition has all the links of a hub.
    let are_many = |order, term, links| links >= links_min || store.is_spread(order, term);
    let [by_subject, by_object] = NEW_LINKS.map(|(other, channel)| {
        let order = if other == Order::BySubject { Order::ByObject } else { Order::BySubject };
        let (mut outbox, mut entries) = (Outbox::new(channel, exchange), Vec::new());
        for (stored, (&predicate, &age)) in
            store.stored().flat_map(|stored| predicates.iter().map(move |it| (stored, it)))
        {
            let (mut reader, mut span) =
                (store.reader(stored, order, age).requiring(DIRECT), Span::predicate(predicate));
            while reader.read(&mut span, &mut entries) {
                entries.retain(|entry| entry.is_live());
                for links in entries.chunk_by(|a, b| a.key() == b.key()) {
                    let (term, links) = (links[0].key(), links.len() as u64);
                    for holder in holders(other, term, store).filter(|_| are_many(order, term, links)) {
                        outbox.push(exchange, holder, ((predicate, term), links));
                    }
                }
            }
        }
        outbox
    });
    let (by_subject, by_object) = exchange.complete((by_subject, by_object));

    let mut paths = BTreeMap::<Id, u64>::new();
    for (order, mut arrivals) in [(Order::BySubject, by_subject), (Order::ByObject, by_object)] {
        for stored in store.stored() {
            for mut portion in arrivals.take_pile(stored.index).into_portions(exchange.budget.links) {
                portion.sort_unstable();
                let mut reader = store.reader(stored, order, Age::All).requiring(DIRECT);
                for parts in portion.chunk_by(|a, b| a.0 == b.0) {
                    let ((predicate, term), new) = (parts[0].0, parts.iter().map(|it| it.1).sum::<u64>());
                    if new < links_min {
                        continue;
                    }
                    let mut links = 0;
                    reader.for_each(Span::key(predicate, term), |it: Entry| links += u64::from(it.is_live()));
                    *work += links;
                    if links > 0 && are_many(order, term, links) {
                        let sum = paths.entry(predicate).or_default();
                        *sum = sum.saturating_add(new.saturating_mul(links));
                    }
                }
            }
        }
    }
    let mut all = BTreeMap::<Id, u64>::new();
    for (predicate, more) in exchange.all_gather(paths) {
        let sum = all.entry(predicate).or_default();
        *sum = sum.saturating_add(more);
    }
    all
}
