//! Takes back the spared triples that may stand for the reason of a clique.
//!
//! A stored triple that mentions a clique stands for many triples, and those may be the very reason for the clique. With
//! an inverse functional `p`, for example, `a p v` and `b p v` make `a` and `b` equal, and are then stored as one. And if
//! a merge has rewritten a triple, its birth no longer says when it was first derived.
//!
//! So a suspect that mentions a clique is spared only if it was born after the clique's last merge. Only the owner of the
//! clique knows when that was. So the spared triples are remembered until the owners of their terms have been asked.

use std::collections::BTreeSet;

use hashbrown::HashMap;
use tessera_store::{Births, Entry, Id, Order, Partition, Reader, SortedRunWriter, Span};

use super::{cliques::is_clique, terms};
use crate::{
    dataflow::Exchange,
    maintain::{Context, Triples},
    state::Store,
};

/// What the owner of a hub answers in place of its last merge, since its aliases lie everywhere.
const OF_A_HUB: Id = Id::from_bits(u32::MAX as u64);
/// The last merge of a clique with so many aliases is remembered while the owner answers.
const LARGE_CLIQUE_ALIASES: usize = 64;

/// Those of the `spared` triples that are no younger than a clique among their terms `before` the deletion.
/// `None` only if no worker has any.
pub(super) fn find_among(spared: &Triples, before: &Store, worker: &mut Context) -> Option<Triples> {
    worker.has_aliases().then_some(())?;
    let (same_as, exchange) = (worker.program.constants.same_as()?, &mut *worker.exchange);
    // Every partition may ask about a large clique.
    let mut large = HashMap::new();
    let last_merges = terms::ask(spared.readers(), before, exchange, |stored, mut terms| {
        let (mut reader, mut last_merge) = (stored.stored_reader(Order::BySubject), last_merges(stored));
        terms.retain(|&term| is_clique(term, same_as, &mut reader));
        let answer = |clique: Id| {
            let known = before.is_spread(Order::ByObject, clique).then_some(OF_A_HUB);
            let birth = known.or(large.get(&clique).copied()).unwrap_or_else(|| {
                let (birth, aliases) = last_merge(clique);
                large.extend((aliases >= LARGE_CLIQUE_ALIASES).then_some((clique, birth)));
                birth
            });
            Entry::new(Id::ALIAS_OF, clique, birth)
        };
        terms.into_iter().map(answer).collect()
    })?;
    let of_hubs = last_merges_of_hubs(&last_merges, before, exchange);

    let mut unspared = Triples::none(worker.store);
    for (place, (spared, last_merges)) in spared.partitions.iter().zip(last_merges).enumerate() {
        let mut writer = SortedRunWriter::new(None);
        let mut readers = [(); 3].map(|()| last_merges.stored_reader(Order::BySubject));
        let mut births = Births::new(spared, Order::BySubject);
        spared.stored_reader(Order::BySubject).for_each(Span::ALL, |triple| {
            let birth = Id::from_bits(births.get(triple).unwrap_or(0).into());
            let is_merged_since = |(term, reader): (Id, &mut Reader)| {
                let first = reader.first_from(Entry::new(Id::ALIAS_OF, term, birth));
                first
                    .is_some_and(|it| it.key() == term && (it.value() != OF_A_HUB || of_hubs[&term] >= birth))
            };
            if terms::of(triple).into_iter().zip(&mut readers).any(is_merged_since) {
                writer.push(triple.bare());
            }
        });
        unspared.push(place, writer.finish(), worker.store);
    }
    Some(Triples::live(unspared.to_candidates(worker).by_partition, worker))
}

/// For a clique, gives the birth of the youngest alias that is `stored` here, and how many aliases those are.
fn last_merges(stored: &Partition) -> impl FnMut(Id) -> (Id, usize) {
    let (mut reader, mut births) =
        (stored.stored_reader(Order::ByObject), Births::new(stored, Order::ByObject));
    move |clique| {
        let (mut last, mut aliases) = (0, 0);
        reader.for_each(Span::key(Id::ALIAS_OF, clique), |it| {
            (last, aliases) = (last.max(births.get(it).unwrap_or(0)), aliases + 1);
        });
        (Id::from_bits(last.into()), aliases)
    }
}

/// The last merges of the cliques for which some worker has got [`OF_A_HUB`] among its `answers`.
fn last_merges_of_hubs(answers: &[Partition], store: &Store, exchange: &mut Exchange) -> HashMap<Id, Id> {
    let (mut hubs, mut last) = (BTreeSet::new(), HashMap::new());
    for answers in answers {
        let mut reader = answers.stored_reader(Order::BySubject);
        reader.for_each(Span::ALL, |it| hubs.extend((it.value() == OF_A_HUB).then_some(it.key())));
    }
    if !store.layout.hubs.is_empty() {
        hubs = exchange.all_gather(hubs).into_iter().collect();
    }
    let raise = |last: &mut HashMap<Id, Id>, (hub, birth): (Id, Id)| {
        last.entry(hub).and_modify(|it| *it = birth.max(*it)).or_insert(birth);
    };
    if !hubs.is_empty() {
        for mut last_merge in store.stored().map(last_merges) {
            hubs.iter().for_each(|&hub| raise(&mut last, (hub, last_merge(hub).0)));
        }
        exchange.all_gather(last.clone()).into_iter().for_each(|it| raise(&mut last, it));
    }
    last
}
