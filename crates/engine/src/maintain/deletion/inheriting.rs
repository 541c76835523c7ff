//! Finds the retired triples that a linear chain still passes along, when a hierarchy has lost pairs.
//!
//! The chain's join gives a subject all its objects again. But when a class moves, its members have lost one or two of many. So for a
//! subject with few retired triples, only the pairs that would bring those back are looked up.

use tessera_store::{Entry, Flags, Id, Order, SortedRun, Span};

use super::questions::{Questions, Unasked};
use crate::{
    algorithms::for_each_under,
    dataflow::Any,
    execution::Error,
    maintain::{Context, Triples},
    operators::Candidates,
    plan::Joins,
    state::{DIRECT, Store},
};

/// A subject with more retired triples is left to the join.
const RETIRED_MAX: usize = 8;

/// The candidates that the linear `chains` derive for the `retired` triples. Each is a predicate with the one that it is carried along.
pub(super) fn rederive(
    chains: &[(Id, Id)],
    retired: &Triples,
    worker: &mut Context,
) -> Result<Candidates, Error> {
    let (mut found, mut left) = (Triples::none(worker.store), Triples::none(worker.store));
    let mut unasked = Unasked::all(retired);
    loop {
        let questions = unasked.take(worker, |questions, place, some, store| {
            if let Ok(at) = chains.binary_search_by_key(&some[0].predicate(), |it| it.0) {
                let others = add_questions(questions, (place, some), chains[at], store);
                left.push(place, SortedRun::of_sorted(&others), store);
            }
        });
        let any_left = worker.exchange.send_ahead(|_| Any(unasked.are_any_left()));
        let (mut pairs, store) = (Vec::from_iter(questions.pairs()), &*worker.store);
        pairs.sort_unstable();
        let are_live = |index, pairs: Vec<Entry>| {
            let found = store.partition(index).expect("pairs come to their owners").find_stored(&pairs);
            found.into_iter().map(|it| u8::from(it.is_some_and(Flags::is_live))).collect()
        };
        let answers = worker.exchange.ask(pairs.iter().map(|&it| (store.layout.decider(it), it)), are_live);
        let live = pairs.iter().zip(answers.unwrap_or_default()).filter(|it| it.1 > 0);
        questions.settle(live.map(|it| *it.0), &mut found, store);
        if !worker.exchange.collect(any_left) {
            break;
        }
    }
    let (left, mut candidates) =
        (left.compacted(worker.store).counted(worker.exchange), found.to_candidates(worker));
    if !left.is_empty() {
        let plans = worker.plan(&Joins::inheriting(worker.program), &left, None);
        candidates.append(worker.join(&plans, &left, None)?);
    }
    Ok(candidates)
}

/// Asks about sorted `triples` of the `carried` predicate. Returns those that are left to the join.
fn add_questions(
    questions: &mut Questions,
    (place, triples): (usize, &[Entry]),
    (carried, along): (Id, Id),
    store: &Store,
) -> Vec<Entry> {
    let are_few = |own: &&[Entry]| own.len() <= RETIRED_MAX && !store.layout.is_hub_subject(own[0].key());
    let (few, many): (Vec<_>, Vec<_>) = triples.chunk_by(|a, b| a.key() == b.key()).partition(are_few);
    let (subjects, mut starts) = (Vec::from_iter(few.iter().map(|own| own[0].key())), Vec::new());
    let mut reader = store.partitions[place].stored.stored_reader(Order::BySubject).requiring(DIRECT);
    for_each_under(&mut reader, Span::predicate(carried), &subjects, |at, entry| {
        starts.extend((entry.is_live() && entry.flags().has(DIRECT)).then_some((at, entry.value())));
    });
    for starts in starts.chunk_by(|a, b| a.0 == b.0) {
        for &triple in few[starts[0].0] {
            let ways = starts.iter().map(|it| (Entry::new(along, it.1, triple.value()), Flags::NONE));
            questions.add((place, triple, 0), ways);
        }
    }
    many.concat()
}
