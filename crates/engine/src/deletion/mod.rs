//! Takes back what followed from the triples that have left the input, by deleting too much and rederiving.
//!
//! 1. The feed's first round retires the triples that lost their last graph.
//! 2. Each further round joins what the last one retired with the closure as it was before the feed. What that derives is
//!    *suspect*, and is retired too, unless it is asserted. A retired `r sameAs r` dissolves the clique of `r`: all triples
//!    that mention `r` are retired.
//! 3. When a round has retired nothing, all that is left is true. The next one proposes the retired triples that follow from
//!    it in one step, the [`input`] that stood behind retired triples, and what the feed adds. Ordinary rounds do the rest.
//!
//! A retirement is an entry in an ordinary segment, and the old closure is the segments before those. So a checkpoint needs
//! only the generation between the two: [`Header::deleting_from`](crate::Header::deleting_from).
//!
//! A stored triple with a clique among its terms stands for many. Being asserted does not spare it, since it may have been
//! the reason for that clique in other terms: with an inverse-functional `p`, `a p v` and `b p v` are stored as one.

mod input;
mod terms;

use std::{collections::BTreeMap, mem};

use tessera_failpoints::planted;
use tessera_store::{Entry, Flags, Id, Order, Partition, Reader, Run, Span};

pub(crate) use self::input::{reassert, retract};
use crate::{
    broadcast::Broadcast,
    candidates::{CandidateOutbox, Candidates, CommonSets},
    cardinalities::Cardinalities,
    equality::for_each_live,
    exchange::{Address, Channel, Exchange, Votes},
    insert::{Replicated, insert},
    job::{Error, Job, Tuning},
    plan::{DeletionJoins, Program, Task},
    statistics::Statistics,
    store::{Age, Owned, Store},
};

/// So many rounds are not held against a deletion, since a rebuild would take its own.
const FREE_ROUNDS: u64 = 64;

/// Representatives of dissolved cliques whose triples may lie in any partition.
const DISSOLVED: Channel<Vec<Id>> = Channel::new("dissolved cliques");

/// On a suspect: it is retired even if it is asserted.
const CERTAIN: Flags = Flags::RETIRED;
/// On a suspect: it is no longer asserted.
const LOST: Flags = Flags::ASSERTED;

/// Fails if a deletion that has `retired` so many triples in so many `rounds` should give way to a rebuild.
pub(crate) fn check_cost(
    (retired, rounds): (u64, u64),
    job: &Job,
    closure: &Cardinalities,
) -> Result<(), Error> {
    let Tuning { round_cost_triples, retired_share_max, .. } = job.tuning;
    let cost =
        retired + rounds.saturating_sub(FREE_ROUNDS) * round_cost_triples * job.owning_workers() as u64;
    let rebuild = closure.total.all() + FREE_ROUNDS * round_cost_triples;
    if cost as f64 > retired_share_max * rebuild as f64 { Err(Error::NeedsRebuild) } else { Ok(()) }
}

/// A deletion that is still retiring triples. The same on every worker.
pub(crate) struct Deletion {
    /// The generation of the closure before it.
    pub from: u64,
    joins: DeletionJoins,
    /// What `insert` keeps up to date in place of the old closure's: it counts retirements, and broadcasts nothing.
    retired: Replicated,
}

impl Deletion {
    /// The one that `store` is in the middle of, if any. The `program` must be that of the closure before it.
    pub fn of(store: &Store, program: &Program, exchange: &mut Exchange) -> Option<Self> {
        let from = store.deleting_from?;
        let mut cardinalities = Cardinalities::of(store, from + 1.., exchange);
        if planted("resume-without-suspects") {
            cardinalities.begin_round();
        }
        let retired = Replicated {
            cardinalities,
            broadcast: Broadcast::new(store.job),
            common_sets: CommonSets::new(store.job),
        };
        Some(Self { from, joins: DeletionJoins::overdeleting(program), retired })
    }

    /// How many triples have been retired.
    pub fn retired(&self) -> &Cardinalities {
        &self.retired.cardinalities
    }

    /// Whether the last round retired anything.
    pub fn is_spreading(&self) -> bool {
        self.retired().total.delta > 0
    }

    /// The joins that start from what the last round retired.
    pub fn tasks(&self, cardinalities: &Cardinalities) -> Vec<Task<'_>> {
        self.joins.tasks(cardinalities, self.retired(), |count| count.delta)
    }

    /// Adds to the `suspects` all triples of the cliques whose `r sameAs r` the last round retired.
    pub fn dissolve_cliques(
        &self,
        same_as: Option<Id>,
        (past, cardinalities): (&Store, &Cardinalities),
        suspects: &mut Candidates,
        exchange: &mut Exchange,
    ) {
        let Some(same_as) = same_as.filter(|&it| self.retired().get(it).delta > 0) else { return };
        if planted("clique-stays-whole") {
            return;
        }
        let is_widely_known = |&term: &Id| {
            cardinalities.is_in_a_predicate(term)
                || past.is_spread(Order::BySubject, term)
                || past.is_spread(Order::ByObject, term)
        };
        let mut own = vec![Vec::new(); past.partitions.len()];
        for (stored, dissolved) in past.stored().zip(&mut own) {
            past.reader(stored, Order::BySubject, Age::Doomed).for_each(Span::predicate(same_as), |entry| {
                dissolved.extend((entry.key() == entry.value()).then_some(entry.key()));
            });
            exchange.broadcast(DISSOLVED, dissolved.extract_if(.., |term| is_widely_known(term)));
        }
        let mut widely_known = exchange.receive_all().take_items(DISSOLVED, Address::Everyone);
        widely_known.sort_unstable();

        let mut outbox = CandidateOutbox::new(&past.layout, exchange);
        let mut suspect = |entry: Entry| outbox.push(exchange, entry.bare().with(CERTAIN));
        for (stored, mut dissolved) in past.stored().zip(own) {
            dissolved.extend(&widely_known);
            dissolved.sort_unstable();
            for_each_live(stored, Order::BySubject, &dissolved, &mut suspect);
            for_each_live(stored, Order::ByObject, &dissolved, |entry| suspect(entry.flipped()));
            let mut reader = stored.reader(Order::BySubject);
            for predicate in reader.predicates(Span::FACTS_AND_HELPERS) {
                let term = predicate.helper_argument().map_or(predicate, |(_, argument)| argument);
                if widely_known.binary_search(&term).is_ok() {
                    reader.for_each(Span::predicate(predicate), &mut suspect);
                }
            }
        }
        outbox.flush(exchange);
        suspects.receive(&mut exchange.receive_all(), past);
    }

    /// Retires the `suspects` that are not spared. They make the round's delta.
    pub fn retire(
        &mut self,
        suspects: Candidates,
        program: &Program,
        (store, common_sets): (&mut Store, &mut CommonSets),
        exchange: &mut Exchange,
        statistics: &mut Statistics,
    ) {
        let same_as = program.constants.same_as();
        // A component of a closed predicate goes as a whole, so that those that stay have all their pairs.
        let never_spared = Vec::from_iter(program.closed().iter().copied().chain(same_as));
        let mut sorter = Sorter { never_spared, spared: BTreeMap::new(), retired: 0 };
        self.retired.cardinalities.begin_round();
        mem::swap(common_sets, &mut self.retired.common_sets);
        let mut file = |suspects, sorter: &mut Sorter, store: &mut Store, exchange: &mut Exchange| {
            let decide = &mut |suspects: &mut _, owned: &Owned| sorter.decide(suspects, &owned.stored);
            insert(suspects, (decide, None), store, &mut self.retired, exchange, statistics);
        };
        file(suspects, &mut sorter, store, exchange);
        if let Some(same_as) = same_as
            && let Some(suspects) =
                in_cliques(mem::take(&mut sorter.spared), same_as, self.from, store, exchange)
        {
            file(suspects, &mut sorter, store, exchange);
        }
        mem::swap(common_sets, &mut self.retired.common_sets);
        statistics.retired += sorter.retired;
    }
}

/// Tells the suspects that are retired from those that are spared.
struct Sorter {
    /// Predicates.
    never_spared: Vec<Id>,
    /// By partition.
    spared: BTreeMap<usize, Vec<Run>>,
    retired: u64,
}

impl Sorter {
    /// How to [`Decide`](crate::insert::Decide) on suspects.
    fn decide(&mut self, suspects: &mut Vec<Entry>, stored: &Partition) -> u64 {
        let (mut found, mut spared) = (stored.find(suspects).into_iter(), Vec::new());
        suspects.retain_mut(|suspect| {
            let (flags, predicate) = (suspect.flags(), suspect.predicate());
            let known = found.next().flatten().map(|known| suspect.bare().with(known));
            let Some(known) = known.filter(|known| known.is_live() || flags.has(LOST)) else {
                return false;
            };
            if planted("deleted-fact-survives") && !known.flags().has(Flags::DIRECT) {
                return false;
            }
            if known.flags().has(Flags::ASSERTED)
                && !flags.has(CERTAIN)
                && !self.never_spared.contains(&predicate)
            {
                spared.push(known.bare());
                return false;
            }
            self.retired += u64::from(known.is_live() && predicate.is_resource());
            let entry = if flags.has(LOST) { known.without(Flags::ASSERTED) } else { known };
            *suspect = if known.is_live() {
                entry.with(Flags::RETIRED | Flags::AMENDS)
            } else {
                entry.without(Flags::AMENDS)
            };
            true
        });
        self.spared.entry(stored.index).or_default().push(Run::of_sorted(&spared));
        0
    }
}

/// Those of the `spared` triples that had a clique among their terms in generation `from`, unless none was spared anywhere.
fn in_cliques(
    spared: BTreeMap<usize, Vec<Run>>,
    same_as: Id,
    from: u64,
    store: &Store,
    exchange: &mut Exchange,
) -> Option<Candidates> {
    let past = store.view(from, store.generation);
    let of = |stored: &Partition| spared.get(&stored.index).into_iter().flatten();
    let record = |term| Entry::new(Id::ALIAS_OF, term, term);
    let representatives = terms::ask(of, &past, exchange, |stored, mut terms| {
        let mut reader = stored.reader(Order::BySubject);
        terms.retain(|&term| reader.get(Entry::new(same_as, term, term)).is_some_and(Entry::is_live));
        terms.into_iter().map(record).collect()
    })?;

    let (mut suspects, mut votes) = (CandidateOutbox::new(&store.layout, exchange), Votes::default());
    for (stored, representatives) in store.stored().zip(representatives) {
        let mut readers = [(); 3].map(|()| representatives.reader(Order::BySubject));
        Reader::new(of(stored)).for_each(Span::ALL, |triple| {
            let mut terms = triple.triple(Order::BySubject).into_iter().zip(&mut readers);
            if terms.any(|(term, reader)| reader.get(record(term)).is_some()) {
                votes.changed += 1;
                suspects.push(exchange, triple.with(CERTAIN));
            }
        });
    }
    suspects.flush(exchange);
    let (inbox, votes) = exchange.barrier(votes);
    (votes.changed > 0).then(|| Candidates::from_inbox(inbox, store))
}
