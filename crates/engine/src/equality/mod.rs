//! Merges the cliques that new `sameAs` triples link, and rewrites the store to match.
//!
//! This runs while no candidate is in flight and before the next join, so rules only ever see
//! representatives, and what they derive needs no rewriting. The map from members to representatives is
//! itself triples, with the predicate [`Id::ALIAS_OF`], which makes it partitioned, checkpointed and rewritten
//! like any others.

mod congruence;
mod election;
pub(crate) mod equivalence;
mod paths;
mod replacements;
mod rewrite;

use tessera_store::{Id, Order, Span};

pub(crate) use self::{
    congruence::{follow, for_each_value, link_values},
    paths::count_paths,
    rewrite::for_each_live,
};
use self::{election::Election, replacements::Replacements};
use crate::{
    dataflow::Exchange,
    execution::Statistics,
    operators::{Candidates, Known, Links, link},
    plan::Constants,
    state::{Age, Cardinalities, Store},
};

/// Elects a representative for each clique that `links` make, and puts it in place of the others among the rules'
/// `constants`. Returns the candidates that retire and replace the triples concerned.
pub(crate) fn merge(
    links: Links<Id>,
    constants: &mut Constants,
    (store, cardinalities): (&Store, &Cardinalities),
    exchange: &mut Exchange,
    statistics: &mut Statistics,
) -> Candidates {
    let links = links.into_known(exchange);
    let mut election = Election { store, cardinalities, constants, exchange, work: &mut statistics.work };
    let (replacements, are_all) = match links {
        Known::All(links) => (election.among_few(links), true),
        Known::Around(around) => (election.among_many(around), false),
    };
    let replacements = Replacements::new(replacements);
    statistics.merged += store.stored().flat_map(|it| replacements.in_partition(it.index)).count() as u64;
    constants.replace(|constant| replacements.of(constant));
    let same_as = constants.same_as().expect("links are triples of sameAs");
    rewrite::rewrite((&replacements, are_all), same_as, store, exchange, statistics)
}

/// Adds to `links` those that the triples of some `predicates` make, or as many as fit. Merging retires a link or restates it in the new terms, so
/// those that had to be dropped can always be read again. Takes an exchange.
pub(crate) fn read_links(
    links: &mut Links<Id>,
    predicates: &[(Id, Age)],
    store: &Store,
    exchange: &mut Exchange,
) {
    let (mut found, mut entries) = (links.find_more(exchange), Vec::new());
    for stored in store.stored() {
        for &(predicate, age) in predicates {
            let (mut reader, mut span) =
                (store.reader(stored, Order::BySubject, age), Span::predicate(predicate));
            while !found.has_dropped && reader.read(&mut span, &mut entries) {
                entries.iter().filter_map(|&entry| link(entry)).for_each(|link| found.push(link));
            }
        }
    }
    let more = links.send(found, exchange);
    exchange.complete(more);
}
