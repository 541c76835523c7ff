//! What a deletion does to cliques. A retired `r sameAs r` *threatens* the clique of `r`.
//!
//! Mostly only its [`leavers`] then go. It is *dissolved* if they are most of it, or if a member may have got into a conclusion other
//! than from the ends of a triple: all triples that mention `r` are then retired.

use hashbrown::HashSet;
use tessera_failpoints::planted;
use tessera_store::{Entry, Flags, Id, Order, Reader, Span};

use super::{
    leavers,
    retirements::{Retirements, UNSPARED},
};
use crate::{
    dataflow::{Any, Channel, Exchange, Outbox, Port},
    equality::{for_each_live, for_each_value},
    maintain::{Context, Triples, waiting},
    operators::Candidates,
    plan::Grounds,
    state::{DIRECT, Purpose, Replicated, Store},
};

const WIDELY_KNOWN: Channel<Vec<Id>> = Channel::new("dissolved cliques that all must know");
const MENTIONS: Channel<Vec<Entry>> = Channel::new("mentions of dissolved cliques");
const HUB_CLIQUES: Channel<Vec<Id>> = Channel::new("hubs that were cliques");

/// Each step along functional predicates takes an exchange. After so many they are left to the rounds, which have a limit.
const FOLLOWED_STEPS_MAX: usize = 512;

/// The cliques that a deletion has threatened.
#[derive(Default)]
pub(super) struct Threatened {
    /// The representatives that this worker owns.
    representatives: HashSet<Id>,
    /// Those of them that keep an alias.
    kept: Vec<Id>,
    followed_steps: usize,
    /// Found when they are first needed. By then the input has lost all that it is going to.
    grounds: Option<Grounds>,
}

impl Threatened {
    /// What has to go of the cliques whose `r sameAs r` is among the `retired`. `None` if no worker has retired a `sameAs` triple.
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
        let mut cliques = self.follow(found, same_as, before, worker);
        let grounds = self.grounds.get_or_insert_with(|| {
            let (Replicated { cardinalities, broadcast }, schema) =
                (&mut *worker.replicated, worker.program.whole_schema());
            broadcast.fetch(schema, Purpose::Schema, worker.store, cardinalities, worker.exchange);
            Grounds::of(worker.program, broadcast)
        });
        let (program, cardinalities) = (worker.program, &worker.replicated.cardinalities);
        // No rule derives the columns of a tuple, nor that two IRIs are equal, so those could not be told from a stayer's.
        let goes_whole = worker.store.execution.rules.equal_iris().is_some()
            || program.tuple_columns().any(|it| cardinalities.get(it).all() > 0);
        let has_constant = Any(cliques.iter().any(|&it| program.constants.contains(it)));
        let must_go = |&mut it: &mut Id| {
            goes_whole || program.constants.contains(it) || cardinalities.is_in_a_predicate(it)
        };
        let mut dissolved = Vec::from_iter(cliques.extract_if(.., must_go));
        let mut division = leavers::divide(&cliques, grounds, before, worker);
        dissolved.append(&mut division.dissolved);
        self.kept.append(&mut division.kept);

        // The triples of these may lie in any partition.
        let is_widely_known = |&mut term: &mut Id| {
            worker.replicated.cardinalities.is_in_a_predicate(term)
                || before.is_spread(Order::BySubject, term)
                || before.is_spread(Order::ByObject, term)
        };
        let votes = (has_constant, Any(!dissolved.is_empty()), Any(!division.shrunk.is_empty()));
        let widely_known = worker.exchange.broadcast(WIDELY_KNOWN, dissolved.extract_if(.., is_widely_known));
        let (widely_known, leavers, (has_constant, any_dissolved, any_shrunk)) =
            worker.exchange.complete((widely_known, division.leavers, votes));
        (any_dissolved || any_shrunk).then_some(())?;

        let mut of_leavers = match any_shrunk {
            true => leavers::send_triples(leavers, worker),
            false => Outbox::new(UNSPARED, worker.exchange),
        };
        // It is not retired yet if the clique was found along a functional predicate.
        for clique in division.shrunk {
            of_leavers.push(worker.exchange, clique.partition(), Entry::new(same_as, clique, clique));
        }
        let mentions = send_mentions(&dissolved, widely_known.into_items(), before, worker.exchange);
        let (of_leavers, mentions) = worker.exchange.complete((of_leavers, mentions));
        let mentions = Triples::live(waiting(mentions), worker);
        // Otherwise no rule can derive them from what is left, since a term gets into a conclusion from a premise.
        retirements.doubtful.extend(has_constant.then(|| mentions.share()));
        retirements.all = mentions;
        retirements.add([Triples::live(waiting(of_leavers), worker)]);
        Some(retirements)
    }

    /// The candidates that bring back `r sameAs r` for the cliques that are left. No rule would, if they rest on a key.
    pub fn restore(self, worker: &mut Context) -> Candidates {
        let mut candidates = Candidates::none(worker.store);
        let Some(same_as) = worker.program.constants.same_as() else { return candidates };
        for (waiting, stored) in candidates.by_partition.iter_mut().zip(worker.store.stored()) {
            let own = self.kept.iter().filter(|clique| clique.partition() == stored.index);
            let own = Vec::from_iter(own.map(|&clique| Entry::new(same_as, clique, clique).with(DIRECT)));
            *waiting = Vec::from_iter((!own.is_empty()).then(|| worker.exchange.keep(own))).into();
        }
        candidates
    }

    /// Those of the `found` cliques that are new, and the cliques that are their values under functional predicates, and so on.
    /// The rules would threaten those too, but in two rounds for each step.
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

pub(super) fn is_clique(term: Id, same_as: Id, by_subject: &mut Reader) -> bool {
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

/// Sends the triples that mention one of this worker's `terms`, or one that is `widely_known`, to the partitions that decide on them.
fn send_mentions(
    terms: &[Id],
    mut widely_known: Vec<Id>,
    before: &Store,
    exchange: &mut Exchange,
) -> Outbox<Entry> {
    widely_known.sort_unstable();
    let mut outbox = Outbox::new(MENTIONS, exchange);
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
