//! What a deletion does to cliques. A retired `r sameAs r` dissolves the clique of `r`: all triples that mention `r` are retired.
//!
//! A stored triple with a clique among its terms stands for many. It is never spared for good, since it may have been the
//! reason for that clique in other terms: with an inverse-functional `p`, `a p v` and `b p v` are stored as one. Only the terms'
//! owners can tell, so the spared triples are kept until they have been asked.

use tessera_failpoints::planted;
use tessera_store::{Entry, Flags, Id, Order, Span};

use super::{
    context::Context,
    retirements::{Retirements, UNSPARED},
    terms,
    triples::Triples,
};
use crate::{
    dataflow::{Any, Outbox},
    equality::for_each_live,
    state::Store,
};

/// Adds to the `retirements` all that the closure `before` said of the cliques whose `r sameAs r` is among the `retired`.
pub(super) fn dissolve(
    retired: &Triples,
    before: &Store,
    retirements: &mut Retirements,
    worker: &mut Context,
) {
    let same_as = worker.program.constants.same_as().filter(|&it| retired.counts.get(it).all() > 0);
    let Some(same_as) = same_as.filter(|_| !planted("clique-stays-whole")) else { return };
    let Context { replicated, exchange, .. } = worker;
    let is_widely_known = |&term: &Id| {
        replicated.cardinalities.is_in_a_predicate(term)
            || before.is_spread(Order::BySubject, term)
            || before.is_spread(Order::ByObject, term)
    };
    let mut own = vec![Vec::new(); before.partitions.len()];
    for (reader, dissolved) in retired.readers().zip(&mut own) {
        reader.requiring(Flags::AMENDS).for_each(Span::predicate(same_as), |entry| {
            dissolved.extend((entry.key() == entry.value()).then_some(entry.key()));
        });
    }
    // The triples of these may lie in any partition.
    let mut widely_known =
        exchange.all_gather(own.iter_mut().flat_map(|it| it.extract_if(.., |term| is_widely_known(term))));
    widely_known.sort_unstable();

    let mut outbox = Outbox::new(UNSPARED, exchange);
    let mut retire = |entry: Entry| outbox.push(exchange, before.layout.decider(entry), entry.bare());
    for (stored, mut dissolved) in before.stored().zip(own) {
        dissolved.extend(&widely_known);
        dissolved.sort_unstable();
        for_each_live(stored, Order::BySubject, &dissolved, &mut retire);
        for_each_live(stored, Order::ByObject, &dissolved, |entry| retire(entry.flipped()));
        let mut reader = stored.stored_reader(Order::BySubject);
        for predicate in reader.predicates(Span::FACTS_AND_HELPERS) {
            let term = predicate.helper_argument().map_or(predicate, |(_, argument)| argument);
            if widely_known.binary_search(&term).is_ok() {
                reader.for_each(Span::predicate(predicate), &mut retire);
            }
        }
    }
    retirements.receive(exchange.complete(outbox), worker);
}

/// Those of the `spared` triples that had a clique among their terms `before` the deletion, if any did.
pub(super) fn find_among(spared: &Triples, before: &Store, worker: &mut Context) -> Option<Retirements> {
    (worker.replicated.cardinalities.get(Id::ALIAS_OF).all() > 0).then_some(())?;
    let (same_as, exchange) = (worker.program.constants.same_as()?, &mut *worker.exchange);
    let record = |term| Entry::new(Id::ALIAS_OF, term, term);
    let representatives = terms::ask(spared.readers(), before, exchange, |stored, mut terms| {
        let mut reader = stored.stored_reader(Order::BySubject);
        terms.retain(|&term| reader.get(Entry::new(same_as, term, term)).is_some_and(Entry::is_live));
        terms.into_iter().map(record).collect()
    })?;

    let mut outbox = Outbox::new(UNSPARED, exchange);
    for (mut spared, representatives) in spared.readers().zip(representatives) {
        let mut readers = [(); 3].map(|()| representatives.stored_reader(Order::BySubject));
        spared.for_each(Span::ALL, |triple| {
            let mut terms = terms::of(triple).into_iter().zip(&mut readers);
            if terms.any(|(term, reader)| reader.get(record(term)).is_some()) {
                outbox.push(exchange, representatives.index, triple.bare());
            }
        });
    }
    let (any, unspared) = exchange.complete((Any(outbox.is_used()), outbox));
    let mut retirements = Retirements::none(worker.store);
    retirements.receive(unspared, worker);
    any.then_some(retirements)
}
