//! What a deletion does to cliques. A retired `r sameAs r` dissolves the clique of `r`: all triples that mention `r` are
//! retired.
//!
//! A stored triple that mentions a clique stands for many triples, and those may be the very reason for the clique. With
//! an inverse functional `p`, for example, `a p v` and `b p v` make `a` and `b` equal, and are then stored as one. And if
//! a merge has rewritten a triple, its birth no longer says when it was first derived.
//!
//! So a suspect that mentions a clique is spared only if it was born after the clique's last merge. Only the owner of the
//! clique knows when that was. So the spared triples are remembered until the owners of their terms have been asked.

use std::collections::BTreeSet;

use hashbrown::{HashMap, HashSet};
use tessera_failpoints::planted;
use tessera_store::{Births, Entry, Flags, Id, Order, Partition, Reader, SortedRunWriter, Span};

use super::{
    retirements::{Retirements, UNSPARED},
    terms,
};
use crate::{
    dataflow::{Any, Channel, Exchange, Outbox, Port},
    equality::{for_each_live, for_each_value},
    maintain::{Context, Triples, waiting},
    state::Store,
};

const HUB_CLIQUES: Channel<Vec<Id>> = Channel::new("hubs that were cliques");

/// Each step along functional predicates takes an exchange. After so many they are left to the rounds, which have a limit.
const FOLLOWED_STEPS_MAX: usize = 512;
/// What the owner of a hub answers in place of its last merge, since its aliases lie everywhere.
const OF_A_HUB: Id = Id::from_bits(u32::MAX as u64);
/// The last merge of a clique with so many aliases is remembered while the owner answers.
const LARGE_CLIQUE_ALIASES: usize = 64;

/// The cliques that a deletion has dissolved.
#[derive(Default)]
pub(super) struct Dissolved {
    /// The representatives that this worker owns.
    representatives: HashSet<Id>,
    followed_steps: usize,
}

impl Dissolved {
    /// All that the closure `before` said of the cliques whose `r sameAs r` is among the `retired`, and that is still live.
    /// `None` if no worker has retired a `sameAs` triple.
    pub fn extend(&mut self, retired: &Triples, before: &Store, worker: &mut Context) -> Option<Retirements> {
        let mut retirements = Retirements::none(worker.store);
        let same_as = worker.program.constants.same_as().filter(|&it| retired.counts.get(it).all() > 0);
        let same_as = same_as.filter(|_| !planted("clique-stays-whole"))?;
        let mut found = Vec::new();
        for reader in retired.readers() {
            reader.requiring(Flags::AMENDS).for_each(Span::predicate(same_as), |entry| {
                found.extend((entry.key() == entry.value()).then_some(entry.key()));
            });
        }
        let cliques = self.follow(found, same_as, before, worker);
        let has_constant = Any(cliques.iter().any(|&it| worker.program.constants.contains(it)));
        let outbox = send_mentions(cliques, before, worker);
        let (mentions, has_constant) = worker.exchange.complete((outbox, has_constant));
        let mentions = Triples::live(waiting(mentions), worker);
        // Otherwise no rule can derive them from what is left, since a term gets into a conclusion from a premise.
        retirements.doubtful.extend(has_constant.then(|| mentions.share()));
        retirements.all = mentions;
        Some(retirements)
    }

    /// Those of the `found` cliques that are new, and the cliques that are their values under functional predicates, and so on.
    /// The rules would dissolve those too, but in two rounds for each step.
    fn follow(&mut self, mut found: Vec<Id>, same_as: Id, before: &Store, worker: &mut Context) -> Vec<Id> {
        let (mut functionals, mut all) = (worker.program.functionals(), Vec::new());
        functionals.retain(|it| worker.replicated.cardinalities.get(it.predicate).all() > 0);
        loop {
            found.retain(|&term| self.representatives.insert(term));
            all.extend(&found);
            if functionals.is_empty() || self.followed_steps == FOLLOWED_STEPS_MAX {
                return all;
            }
            let mut values = Vec::new();
            for functional in &functionals {
                for_each_value(
                    functional,
                    &found,
                    |&term| term,
                    before,
                    |_, it| values.push((it.partition(), it)),
                );
            }
            worker.statistics.work += (found.len() + values.len()) as u64;
            let Some(mut values) = worker.exchange.shuffle_if_any(values) else { return all };
            self.followed_steps += 1;
            values.sort_unstable_by_key(|&term| (term.partition(), term));
            found.clear();
            for terms in values.chunk_by(|a, b| a.partition() == b.partition()) {
                let stored = before.partition(terms[0].partition()).expect("terms come to their owners");
                let mut reader = stored.stored_reader(Order::BySubject);
                found.extend(terms.iter().filter(|&&term| is_clique(term, same_as, &mut reader)));
            }
        }
    }
}

fn is_clique(term: Id, same_as: Id, by_subject: &mut Reader) -> bool {
    by_subject.get(Entry::new(same_as, term, term)).is_some_and(Entry::is_live)
}

/// The port that brings the hubs that were cliques `before`.
pub(super) fn among_hubs(
    before: &Store,
    same_as: Id,
    exchange: &mut Exchange,
) -> impl Port<Output = HashSet<Id>> + use<> {
    let mut hubs = Vec::new();
    for stored in before.stored() {
        let mut reader = stored.stored_reader(Order::BySubject);
        let own = before.layout.hubs.keys().filter(|hub| hub.partition() == stored.index);
        hubs.extend(own.filter(|&&hub| is_clique(hub, same_as, &mut reader)));
    }
    exchange.broadcast(HUB_CLIQUES, hubs).map(|hubs| hubs.into_items().into_iter().collect())
}

/// Hands over, by subject, those of the `retired` facts whose object was a clique `before`, as these `hubs` were.
pub(super) fn for_each_with_clique_as_object(
    (retired, before): (&Triples, &Store),
    same_as: Id,
    hubs: &HashSet<Id>,
    mut take: impl FnMut(Entry),
) {
    for (stored, retired) in before.stored().zip(&retired.partitions) {
        let mut reader = stored.stored_reader(Order::BySubject);
        retired.stored_reader(Order::ByObject).for_each(Span::FACTS, |entry| {
            let was_clique = match entry.key().partition() == stored.index {
                true => is_clique(entry.key(), same_as, &mut reader),
                false => hubs.contains(&entry.key()),
            };
            if was_clique {
                take(entry.flipped());
            }
        });
    }
}

/// Sends the triples that mention one of the `terms`, of which each worker has its own, to the partitions that decide on them.
fn send_mentions(mut terms: Vec<Id>, before: &Store, worker: &mut Context) -> Outbox<Entry> {
    let Context { replicated, exchange, .. } = worker;
    // The triples of these may lie in any partition.
    let is_widely_known = |&mut term: &mut Id| {
        replicated.cardinalities.is_in_a_predicate(term)
            || before.is_spread(Order::BySubject, term)
            || before.is_spread(Order::ByObject, term)
    };
    let mut widely_known = exchange.all_gather(terms.extract_if(.., is_widely_known));
    widely_known.sort_unstable();

    let mut outbox = Outbox::new(UNSPARED, exchange);
    let mut retire = |entry: Entry| outbox.push(exchange, before.layout.decider(entry), entry.bare());
    for stored in before.stored() {
        let own = terms.iter().filter(|term| term.partition() == stored.index);
        let mut dissolved = Vec::from_iter(own.chain(&widely_known).copied());
        dissolved.sort_unstable();
        for_each_live(stored, Order::BySubject, &dissolved, &mut retire);
        for_each_live(stored, Order::ByObject, &dissolved, |entry| retire(entry.flipped()));
        let (mut reader, mut unread) = (stored.stored_reader(Order::BySubject), Span::FACTS_AND_HELPERS);
        while let Some(predicate) = reader.next_predicate(&mut unread) {
            let term = predicate.helper_argument().map_or(predicate, |(_, argument)| argument);
            if widely_known.binary_search(&term).is_ok() {
                reader.for_each(Span::predicate(predicate), &mut retire);
            }
        }
    }
    outbox
}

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
