//! What a deletion does to the input: it starts from the triples that were lost, and ends by loading some again.
//!
//! An asserted triple that mentions an alias is stored twice: as it was written, marked as retired, and with
//! representatives in place of the aliases, as a live triple. When a deletion retires the live one, the written one has
//! to be loaded again. So if a retired triple has a clique among its terms, the input is searched under its subject and
//! predicate, and under their aliases.
//!
//! The aliases that stay in a large clique mostly say the same. So what they have written is put in the terms of the clique where
//! it is found, and the repeats are dropped there.

use hashbrown::HashSet;
use tessera_store::{Entry, Flags, Id, Order, Partition, Reader, SortedRun, Span};

use super::{
    cliques,
    retirements::{LOST, Retirements, UNSPARED},
    terms::{Aliases, stored_form},
};
use crate::{
    algorithms::{Tallies, for_each_under, sort_by_bits},
    dataflow::{Address, Any, Arrivals, Channel, Delivery, Exchange, Outbox},
    execution::Error,
    load::assert_triple,
    maintain::{Context, Runs, Triples, waiting},
    operators::{CandidateOutbox, Candidates},
    state::{DIRECT, Store, keep_briefly},
};

/// Subjects whose aliases are wanted, each with a predicate.
const SUBJECTS: Channel<Vec<(Id, Id)>> = Channel::new("subjects of retired triples");
/// Predicates, each with a subject, whose asserted triples are wanted.
const WRITTEN: Channel<Vec<(Id, Id)>> = Channel::new("terms as they may have been written");

/// Some triples that have been seen lately. It spares a sort most of its repeats.
#[derive(Default)]
struct Recent(Vec<Entry>);

impl Recent {
    const SLOT_BITS: u32 = 10;

    fn repeats(&mut self, triple: Entry) -> bool {
        self.0.resize(1 << Self::SLOT_BITS, Entry::END);
        let slot = (triple.triple_hash() >> (u64::BITS - Self::SLOT_BITS)) as usize;
        std::mem::replace(&mut self.0[slot], triple) == triple
    }
}

/// Adds to the `retirements` the triples that each of this worker's partitions found to be `lost`, and all those of some `columns`.
pub(super) fn retract(
    lost: &[SortedRun],
    columns: &[Id],
    retirements: &mut Retirements,
    worker: &mut Context,
) {
    let [mut as_written, mut as_stored] = [LOST, UNSPARED].map(|it| Outbox::new(it, worker.exchange));
    let (lost, layout) = (Vec::from_iter(lost.iter().map(std::slice::from_ref)), worker.store.layout.clone());
    if let Some(aliases) = Aliases::among(lost.iter().map(|&runs| Reader::new(runs)), worker) {
        aliases.for_each(&lost, worker.exchange, |triple @ [subject, predicate, object], exchange| {
            let (written, stored) = (Entry::new(predicate.0, subject.0, object.0), stored_form(triple));
            as_written.push(exchange, layout.decider(written), written);
            if stored != written {
                as_stored.push(exchange, layout.decider(stored), stored);
            }
        });
    }
    for mut reader in worker.store.stored().map(|stored| stored.stored_reader(Order::BySubject)) {
        let mut send = |it: Entry| as_written.push(worker.exchange, layout.decider(it), it.bare());
        columns.iter().for_each(|&column| reader.for_each(Span::predicate(column), &mut send));
    }
    let (lost, unspared) = worker.exchange.complete((as_written, as_stored));
    retirements.add([Triples::live(waiting(unspared), worker)]);
    retirements.add([Triples::stored(waiting(lost), worker, |entry| Some(entry.without(Flags::ASSERTED)))]);
}

/// The candidates for the asserted triples that the `retired` ones, which have these `predicates`,
/// stood for in the closure `before`, and for what the changeset adds.
///
/// A deletion makes no term an alias. So of the candidates that were `gained` before it, only those with an alias are made anew.
pub(super) fn reassert(
    (retired, predicates): (&Triples, &Tallies),
    before: &Store,
    mut gained: Option<Candidates>,
    worker: &mut Context,
) -> Result<Candidates, Error> {
    let mut arrivals = worker
        .has_aliases()
        .then(|| find_written_terms((retired, predicates), before, worker))
        .transpose()?;
    let everywhere = arrivals.as_mut().map_or(Vec::new(), |it| it.take_items(Address::Everyone));
    let Context { store, exchange, statistics, .. } = worker;
    let (mut triples, mut implied) = (Vec::new(), Vec::new());
    for (stored, since) in store.stored().zip(&retired.partitions) {
        let [mut written, mut of_aliases] = [(); 2].map(|()| Runs::new(store));
        let mut recent = Recent::default();
        let is_hidden = |entry: Entry| entry.flags().has(Flags::ASSERTED | Flags::RETIRED);
        since.stored_reader(Order::BySubject).for_each(Span::FACTS, |entry| {
            statistics.work += 1;
            written.extend(is_hidden(entry).then_some(entry.bare()));
        });
        for pairs in arrivals.iter_mut().flat_map(|it| take_pairs(it, stored, &everywhere, store)) {
            let mut reader = stored.stored_reader(Order::BySubject);
            let subjects = Vec::from_iter(pairs.iter().map(|it| it.1));
            let (representatives, mut end) = (stored.representatives(&subjects), 0);
            for pairs in pairs.chunk_by(|a, b| a.0 == b.0) {
                let own = end..end + pairs.len();
                let (subjects, representatives) = (&subjects[own.clone()], &representatives[own.clone()]);
                end = own.end;
                for_each_under(&mut reader, Span::predicate(pairs[0].0), subjects, |at, entry| {
                    statistics.work += 1;
                    let subject = representatives[at];
                    let triple = Entry::new(entry.predicate(), subject, entry.value());
                    if !is_hidden(entry) || (subject != entry.key() && recent.repeats(triple)) {
                        return;
                    }
                    let runs = if subject == entry.key() { &mut written } else { &mut of_aliases };
                    runs.extend([triple]);
                });
            }
        }
        if gained.is_none() {
            written.extend(since.quads().within(Span::ALL).map(|quad| quad.triple.bare()));
        }
        triples.push(written.finish());
        implied.push(of_aliases.finish());
    }
    if let Some(gained) = &mut gained {
        gained.sift(exchange, &mut statistics.work, |place, tuples| {
            let mut written = tuples.clone();
            written.retain(|_| true, |it| !it.is_live() && it < Span::FACTS.end);
            triples[place.unwrap_or(0)].push(keep_briefly(SortedRun::of_tuples(&written), store.execution));
            tuples.retain(|_| true, |it| it.is_live() && it.flags().has(Flags::ASSERTED));
        });
    }
    let (layout, gained) = (store.layout.clone(), gained.unwrap_or_else(|| Candidates::none(store)));
    let all =
        triples.iter().zip(&implied).map(|(written, implied)| Reader::new(written.iter().chain(implied)));
    let Some(aliases) = Aliases::among(all, worker) else { return Ok(gained) };
    let mut outbox = CandidateOutbox::new(&layout, worker.exchange);
    aliases.for_each(&triples, worker.exchange, |it, exchange| assert_triple(it, &mut outbox, exchange));
    aliases.for_each(&implied, worker.exchange, |it, exchange| {
        outbox.push(exchange, stored_form(it).with(DIRECT))
    });
    Ok(gained.with(outbox.deliver(worker.exchange)))
}

/// Sends the predicate and the subject of each retired triple that mentions a clique, under all their aliases, to the partitions
/// that hold such triples. Those spellings can be the square of a clique's size, so it fails if they are more than the allowance.
fn find_written_terms(
    (retired, predicates): (&Triples, &Tallies),
    before: &Store,
    worker: &mut Context,
) -> Result<Arrivals<Vec<(Id, Id)>>, Error> {
    let same_as = worker.program.constants.same_as().expect("there are aliases");
    let Context { exchange, allowance, statistics, .. } = worker;
    let holders = |order, term: Id| match before.is_spread(order, term) {
        true => Address::Everyone,
        false => Address::Partition(term.partition()),
    };
    let aliases = aliases_of_predicates(predicates, before, exchange);
    allowance.top_up();
    let mut is_exhausted = false;
    let mut can_afford = |spellings: usize| {
        is_exhausted |= spellings > 0 && allowance.spend(spellings as u64) == 0;
        statistics.work += if is_exhausted { 0 } else { spellings as u64 };
        !is_exhausted
    };

    let (mut outbox, mut last) = (Outbox::new(SUBJECTS, exchange), None);
    retired.for_each(Span::FACTS, |entry| {
        let (predicate, subject) = (entry.predicate(), entry.key());
        if last.replace((predicate, subject)) != Some((predicate, subject)) {
            let own = &aliases[aliases.partition_point(|it| it.0 < predicate)..];
            let own = &own[..own.partition_point(|it| it.0 == predicate)];
            if can_afford(own.len()) {
                for written in own.iter().map(|it| it.1).chain([predicate]) {
                    outbox.push_to(exchange, holders(Order::ByObject, subject), (subject, written));
                }
            }
        }
    });
    let hubs = cliques::among_hubs(before, same_as, exchange);
    let (mut arrivals, hubs) = exchange.complete((outbox, hubs));

    let (mut outbox, everywhere) = (Outbox::new(WRITTEN, exchange), arrivals.take_items(Address::Everyone));
    let mut sent_to_all = HashSet::new();
    cliques::for_each_with_clique_as_object((retired, before), same_as, &hubs, |triple| {
        let (pair, holders) = ((triple.predicate(), triple.key()), holders(Order::BySubject, triple.key()));
        if holders != Address::Everyone || sent_to_all.insert(pair) {
            outbox.push_to(exchange, holders, pair);
        }
    });
    let aliases = HashSet::<Id>::from_iter(aliases.iter().map(|it| it.1));
    let mut send = |predicate, subject| {
        outbox.push_to(exchange, holders(Order::BySubject, subject), (predicate, subject))
    };
    for stored in before.stored() {
        for pairs in take_pairs(&mut arrivals, stored, &everywhere, before) {
            let own = pairs.iter().filter(|it| it.0.partition() == stored.index);
            own.filter(|it| aliases.contains(&it.1)).for_each(|it| send(it.1, it.0));
            let by_subject = Vec::from_iter(pairs.chunk_by(|a, b| a.0 == b.0));
            let subjects = Vec::from_iter(by_subject.iter().map(|pairs| pairs[0].0));
            let mut last = None;
            for_each_alias(stored, &subjects, |at, alias| {
                if last.replace(at) != Some(at) {
                    by_subject[at].iter().for_each(|it| send(it.1, it.0));
                }
                if can_afford(by_subject[at].len()) {
                    by_subject[at].iter().for_each(|it| send(it.1, alias));
                }
            });
        }
    }
    let (written, is_exhausted) = exchange.complete((outbox, Any(is_exhausted)));
    if is_exhausted { Err(Error::NeedsRebuild) } else { Ok(written) }
}

/// Each of the `predicates` with each of its aliases that some triple was written with, in order.
fn aliases_of_predicates(predicates: &Tallies, before: &Store, exchange: &mut Exchange) -> Vec<(Id, Id)> {
    let of_facts = Span::FACTS.start.predicate()..Span::FACTS.end.predicate();
    let (mut predicates, mut aliases) = (predicates.within(of_facts).map(|it| it.0), Vec::new());
    while let some @ [_, ..] = &Vec::from_iter(predicates.by_ref().take(exchange.budget.links))[..] {
        before.stored().for_each(|it| for_each_alias(it, some, |at, alias| aliases.push((some[at], alias))));
    }
    let mut aliases = exchange.all_gather(aliases);
    if !aliases.is_empty() {
        let (named, mut in_use) = (HashSet::<Id>::from_iter(aliases.iter().map(|it| it.1)), HashSet::new());
        for stored in before.stored() {
            let mut reader = stored.stored_reader(Order::BySubject);
            in_use.extend(reader.predicates(Span::FACTS).filter(|it| named.contains(it)));
        }
        aliases = exchange.all_gather(aliases.into_iter().filter(|(_, alias)| in_use.contains(alias)));
    }
    aliases.sort_unstable();
    aliases.dedup();
    aliases
}

/// Hands over each alias that `stored` has of one of the sorted `terms`, with that term's position.
pub(super) fn for_each_alias(stored: &Partition, terms: &[Id], mut take: impl FnMut(usize, Id)) {
    let mut reader = stored.stored_reader(Order::ByObject);
    for_each_under(&mut reader, Span::predicate(Id::ALIAS_OF), terms, |position, alias| {
        if alias.is_live() {
            take(position, alias.value());
        }
    });
}

/// Takes out the pairs for one partition and those for all, in sorted portions that fit the memory. A pair may be in
/// several.
pub(super) fn take_pairs(
    arrivals: &mut Arrivals<Vec<(Id, Id)>>,
    stored: &Partition,
    everywhere: &[(Id, Id)],
    store: &Store,
) -> impl Iterator<Item = Vec<(Id, Id)>> + use<> {
    let own = arrivals.take(Address::Partition(stored.index)).into_iter().flat_map(Delivery::open);
    let (mut all, room) =
        (Vec::from(everywhere).into_iter().chain(own), store.execution.budget().sorted_entries.max(2));
    std::iter::from_fn(move || {
        let mut pairs = Vec::from_iter(all.by_ref().take(room));
        sort_by_bits(&mut pairs, |&(first, second)| Entry::new(Id::MIN, first, second).bits());
        pairs.dedup();
        (!pairs.is_empty()).then_some(pairs)
    })
}
