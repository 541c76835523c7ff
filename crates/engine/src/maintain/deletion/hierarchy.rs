//! Spares what a hierarchy still passes along, so that a class that moves costs only the superclasses that it loses.
//!
//! Say a chain carries `type` along `subClassOf`, which is transitive. A suspect `c subClassOf d` stays if it is [firm](super::paths).
//! A suspect `x type d` stays if `c subClassOf d` is firm for one of its *starts*: a direct `x type c` that is older, or that the
//! input has once the changeset is in. So the chain still has a direct triple beneath each that it has passed along.
//!
//! A firm pair may be younger than what rests on it, or be yet to come. That is safe because a pair of a transitive predicate is never
//! spared by age. When a path loses an edge, the pair from that edge on is a suspect, and so is each longer one until one is firm.
//!
//! A derived start may be retired later. Only the old closure's pairs then lead from it to what it has spared, so only those count for it.

use tessera_store::{Entry, Flags, Id, Order, Partition, Span};

use super::{
    is_heavy,
    paths::{OLD, Paths, for_each_gained},
    questions::{Questions, Unasked},
};
use crate::{
    algorithms::for_each_under,
    dataflow::{Any, Channel, Sum},
    maintain::{Context, Triples},
    state::{Cardinalities, DIRECT, Purpose, Replicated, Store},
};

/// Pairs that may be firm, each with the partition that asks.
const ASKED: Channel<Vec<(Entry, u64)>> = Channel::new("pairs of hierarchies");

/// So many starts of a subject are tried, the oldest first.
const STARTS_MAX: usize = 32;

/// The hierarchies of one deletion.
#[derive(Default)]
pub(super) struct Hierarchies {
    /// [`Program::firm_chains`](crate::plan::Program::firm_chains), from when it is first needed.
    chains: Option<Vec<(Id, Id)>>,
    /// Whether the last round has retired many triples, and the transitive predicates among those.
    was_heavy: bool,
    shortened: Vec<Id>,
    paths: Paths,
}

impl Hierarchies {
    /// Begins a round that follows from triples with these `counts`. The input has lost all that it is going to by then.
    pub fn begin_round(&mut self, counts: &Cardinalities, worker: &Context) {
        self.was_heavy = is_heavy(counts.total.all(), worker);
        let predicates = counts.within(Span::FACTS).map(|it| it.0);
        self.shortened = predicates.filter(|&it| worker.program.is_transitive(it)).collect();
    }

    /// Those of the `suspects` that stay, with their births. `None` only if no worker has any.
    ///
    /// Asking takes five exchanges or more. So it is done only if many suspects may stay, or if a hierarchy that other triples hang on has
    /// just lost pairs, since one of those may stand for millions.
    pub fn spare(&mut self, suspects: &Triples, before: &Store, worker: &mut Context) -> Option<Triples> {
        (self.was_heavy || !self.shortened.is_empty()).then_some(())?;
        let chains = self.chains.get_or_insert_with(|| {
            let (Replicated { cardinalities, broadcast }, schema) =
                (&mut *worker.replicated, worker.program.whole_schema());
            broadcast.fetch(schema, Purpose::Schema, worker.store, cardinalities, worker.exchange);
            let mut chains = worker.program.firm_chains(broadcast);
            chains.retain(|&(carried, _)| cardinalities.get(carried).all() > 0);
            chains
        });
        let schema = worker.program.whole_schema();
        let bears_others = |&lost: &Id| {
            chains.iter().any(|&(carried, along)| along == lost && carried != lost)
                || schema.iter().any(|it| it.predicate == lost)
        };
        let mut is_worth_it = self.shortened.iter().any(bears_others);
        (!chains.is_empty() && (self.was_heavy || is_worth_it)).then_some(())?;

        let (since, mut spared) = (Triples::since(before.generation + 1, worker.store), None);
        let (mut unasked, home) =
            (Unasked::all(suspects), worker.store.stored().next().map_or(0, |it| it.index as u64));
        loop {
            let questions = unasked.take(worker, |questions, place, some, store| {
                let own = &chains[chains.partition_point(|it| it.0 < some[0].predicate())..];
                let own = &own[..own.partition_point(|it| it.0 == some[0].predicate())];
                let partitions =
                    [&store.partitions[place].stored, &since.partitions[place], &suspects.partitions[place]];
                add_questions(questions, (place, some), own, partitions);
            });
            let votes = (Sum(questions.triples()), Any(unasked.are_any_left()));
            let pairs = questions.pairs().map(|pair| (pair.key().partition(), (pair, home)));
            let outbox = worker.exchange.outbox_of(ASKED, pairs);
            let (asked, (triples, any_left)) = worker.exchange.complete((outbox, votes));
            is_worth_it |= any_left || is_heavy(triples, worker);
            if is_worth_it && triples > 0 {
                let answers = self.paths.answer(asked.into_items(), (before, &since), worker);
                let spared = spared.get_or_insert_with(|| Triples::none(worker.store));
                questions.settle(worker.exchange.shuffle(answers), spared, worker.store);
            }
            if !any_left {
                return spared;
            }
        }
    }
}

/// Asks about sorted `suspects` of one predicate, which these `chains` carry.
fn add_questions(
    questions: &mut Questions,
    (place, suspects): (usize, &[Entry]),
    chains: &[(Id, Id)],
    partitions @ [stored, ..]: [&Partition; 3],
) {
    let Some(&(carried, along)) = chains.first() else { return };
    let by_subject = Vec::from_iter(suspects.chunk_by(|a, b| a.key() == b.key()));
    let subjects = Vec::from_iter(by_subject.iter().map(|same| same[0].key()));
    let starts = match carried == along {
        true => Vec::from_iter(subjects.iter().enumerate().map(|(at, &subject)| (at, None, subject))),
        false => starts(carried, &subjects, partitions),
    };
    let both = starts.chunk_by(|a, b| a.0 == b.0).map(|starts| (by_subject[starts[0].0], starts));
    let asked = Vec::from_iter(both.clone().flat_map(|it| it.0).map(|it| it.bare()));
    let mut births = stored.find_born(&asked, |_| true).into_iter();
    for (suspect, starts) in both.flat_map(|(own, starts)| own.iter().map(move |&it| (it, starts))) {
        let birth = births.next().flatten().and_then(|it| it.1).unwrap_or(0);
        let older = starts.iter().take(STARTS_MAX).take_while(|it| it.1 < Some(birth));
        let ways = older.flat_map(|&(_, born, start)| {
            let needed = if born.is_some() { OLD } else { Flags::NONE };
            chains.iter().map(move |&(_, along)| (Entry::new(along, start, suspect.value()), needed))
        });
        questions.add((place, suspect, birth), ways);
    }
}

/// The direct triples of the rising `subjects` that are not `going`. Each is the position of its subject, its birth unless the input
/// has it, and its object. They are sorted.
fn starts(
    predicate: Id,
    subjects: &[Id],
    [stored, since, going]: [&Partition; 3],
) -> Vec<(usize, Option<u32>, Id)> {
    let (mut starts, mut derived, mut positions) = (Vec::new(), Vec::new(), Vec::new());
    let mut reader = stored.stored_reader(Order::BySubject).requiring(DIRECT);
    for_each_under(&mut reader, Span::predicate(predicate), subjects, |at, entry| {
        if entry.is_live() && entry.flags().has(Flags::ASSERTED) {
            starts.push((at, None, entry.value()));
        } else if entry.is_live() && entry.flags().has(DIRECT) {
            derived.push(entry.bare());
            positions.push(at);
        }
    });
    let found = stored.find_born(&derived, |_| true).into_iter().zip(going.find_stored(&derived));
    for ((entry, at), (born, going)) in derived.iter().zip(positions).zip(found) {
        let birth = born.and_then(|it| it.1).filter(|_| going.is_none());
        starts.extend(birth.map(|birth| (at, Some(birth), entry.value())));
    }
    for_each_gained(since, predicate, subjects, |at, entry| starts.push((at, None, entry.value())));
    starts.retain(|it| it.2.is_resource());
    starts.sort_unstable();
    starts
}
