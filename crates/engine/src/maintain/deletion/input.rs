//! What a deletion does to the input: it starts from the triples that were lost, and ends by loading some again.
//!
//! An asserted triple is stored as it was written, and stands behind the same triple in the terms that represent its cliques.
//! When that one is retired, the written one is found under the same subject or one of its aliases.

use tessera_store::{Entry, Flags, Id, Order, Partition, Reader, SortedRun, SortedRunWriter, Span};

use super::{
    context::Context,
    retirements::{LOST, Retirements, UNSPARED},
    terms,
    triples::Triples,
};
use crate::{
    algorithms::for_each_key,
    dataflow::{Address, Arrivals, Channel, Delivery, Exchange, Outbox},
    execution::Execution,
    load::{Numbered, assert_triple, for_each_numbered},
    operators::{CandidateOutbox, Candidates},
    state::{SPILLED_BYTES_MIN, Store},
};

/// Terms whose asserted triples, or whose aliases, are wanted.
const SUBJECTS: Channel<Vec<Id>> = Channel::new("subjects of retired triples");

/// The retirements of the triples that each of this worker's partitions found to be `lost`.
pub(super) fn retract(lost: &[SortedRun], worker: &mut Context) -> Retirements {
    let Context { store, exchange, .. } = worker;
    let [mut as_written, mut as_stored] = [LOST, UNSPARED].map(|channel| Outbox::new(channel, exchange));
    let lost = Vec::from_iter(lost.iter().map(std::slice::from_ref));
    with_representatives(&lost, store, exchange, |[subject, predicate, object], exchange| {
        let written = Entry::new(predicate.0, subject.0, object.0);
        let stored = Entry::new(predicate.1, subject.1, object.1);
        as_written.push(exchange, store.layout.decider(written), written);
        if stored != written {
            as_stored.push(exchange, store.layout.decider(stored), stored);
        }
    });
    let (lost, unspared) = exchange.complete((as_written, as_stored));
    let mut retirements = Retirements::none(store);
    retirements.receive(unspared, worker);
    retirements.add([Triples::stored(lost, worker, |entry| Some(entry.without(Flags::ASSERTED)))]);
    retirements
}

/// Adds to the `candidates` the input that stood behind the `retired` triples in the closure `before`, and what the changeset adds.
pub(super) fn reassert(retired: &Triples, before: &Store, candidates: &mut Candidates, worker: &mut Context) {
    let Context { store, exchange, statistics, .. } = worker;
    let mut inbox = find_subjects(retired, before, exchange);
    let everywhere = inbox.take_items(Address::Everyone);
    let of_partition = |(stored, since): (&Partition, &Partition)| {
        let bytes = stored.segments.iter().map(|segment| segment.by_subject.len()).sum::<u64>();
        let room_bytes = SPILLED_BYTES_MIN.max(exchange.budget.sorted_entries as u64);
        let writer =
            || SortedRunWriter::new((bytes > room_bytes).then_some(&*store.execution.tuning.scratch));
        let (mut runs, mut entries) = (Vec::new(), Vec::new());
        for subjects in take_subjects(&mut inbox, stored, &everywhere, store.execution) {
            let mut written = writer();
            for_each_key(
                &mut stored.stored_reader(Order::BySubject),
                Span::FACTS,
                &subjects,
                |reader, _, mut span| {
                    while reader.read(&mut span, &mut entries) {
                        statistics.work += entries.len() as u64;
                        let hidden = entries
                            .iter()
                            .filter(|entry| entry.flags().has(Flags::ASSERTED | Flags::RETIRED));
                        hidden.for_each(|entry| written.push(entry.bare()));
                    }
                },
            );
            runs.push(written.finish());
        }
        let mut added = writer();
        let (mut quads, mut last) = (since.quads(), None);
        let triples = quads.within(Span::ALL).map(|quad| quad.triple);
        triples.filter(|&it| last.replace(it) != Some(it)).for_each(|it| added.push(it));
        runs.push(added.finish());
        runs
    };
    let triples = Vec::from_iter(store.stored().zip(&retired.partitions).map(of_partition));
    let triples = Vec::from_iter(triples.iter().map(|runs| &runs[..]));
    let mut outbox = CandidateOutbox::new(&store.layout, exchange);
    with_representatives(&triples, store, exchange, |it, exchange| assert_triple(it, &mut outbox, exchange));
    candidates.append(outbox.deliver(exchange));
}

/// Sends the subjects of the retired triples, and the aliases that they had, to the partitions that hold their triples.
fn find_subjects(retired: &Triples, before: &Store, exchange: &mut Exchange) -> Arrivals<Vec<Id>> {
    let mut outbox = Outbox::new(SUBJECTS, exchange);
    let mut send = |term: Id, order, exchange: &mut Exchange| match before.is_spread(order, term) {
        true => outbox.push_to_everyone(exchange, term),
        false => outbox.push(exchange, term.partition(), term),
    };
    let mut last = None;
    retired.for_each(Span::FACTS, |entry| {
        if last.replace(entry.key()) != Some(entry.key()) {
            send(entry.key(), Order::ByObject, exchange);
        }
    });
    let mut inbox = exchange.complete(outbox);
    let mut outbox = Outbox::new(SUBJECTS, exchange);

    let everywhere = inbox.take_items(Address::Everyone);
    let mut send = |term: Id| match before.is_spread(Order::BySubject, term) {
        true => outbox.push_to_everyone(exchange, term),
        false => outbox.push(exchange, term.partition(), term),
    };
    for past in before.stored() {
        for subjects in take_subjects(&mut inbox, past, &everywhere, before.execution) {
            subjects.iter().filter(|subject| subject.partition() == past.index).for_each(|&it| send(it));
            for_each_key(
                &mut past.stored_reader(Order::ByObject),
                Span::predicate(Id::ALIAS_OF),
                &subjects,
                |reader, _, span| {
                    reader.for_each(span, |alias| {
                        if alias.is_live() {
                            send(alias.value())
                        }
                    });
                },
            );
        }
    }
    exchange.complete(outbox)
}

/// Those for one partition and those for all, in sorted portions that fit the memory. A term may be in several.
fn take_subjects(
    inbox: &mut Arrivals<Vec<Id>>,
    stored: &Partition,
    everywhere: &[Id],
    execution: &Execution,
) -> impl Iterator<Item = Vec<Id>> + use<> {
    let own = inbox.take(Address::Partition(stored.index)).into_iter().flat_map(Delivery::open);
    let (mut all, room) =
        (Vec::from(everywhere).into_iter().chain(own), execution.budget().sorted_entries.max(2));
    std::iter::from_fn(move || {
        let mut subjects = Vec::from_iter(all.by_ref().take(room));
        subjects.sort_unstable();
        subjects.dedup();
        (!subjects.is_empty()).then_some(subjects)
    })
}

/// Hands over the `triples` of each of this worker's partitions, with their terms' representatives.
fn with_representatives(
    triples: &[&[SortedRun]],
    store: &Store,
    exchange: &mut Exchange,
    mut take: impl FnMut([Numbered; 3], &mut Exchange),
) {
    let readers = triples.iter().map(|&runs| Reader::new(runs));
    let aliases = terms::ask(readers, store, exchange, |stored, terms| {
        let pairs = terms.iter().zip(stored.representatives(&terms));
        pairs
            .filter(|(term, other)| *term != other)
            .map(|(&term, other)| Entry::new(Id::ALIAS_OF, term, other))
            .collect()
    });
    for (runs, aliases) in triples.iter().zip(aliases.iter().flatten()) {
        for_each_numbered(aliases, exchange, &mut take, |take| {
            runs.iter().for_each(|run| Reader::new([run]).for_each(Span::ALL, &mut *take));
        });
    }
}
