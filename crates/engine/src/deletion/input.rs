//! What a deletion does to the input: it starts from the triples that were lost, and ends by loading some again.
//!
//! An asserted triple is stored as it was written, and stands behind the same triple in the terms that represent its cliques.
//! When that one is retired, the written one is found under the same subject or one of its aliases.

use tessera_store::{Entry, Flags, Id, Order, Partition, QuadReader, SortedRun, SortedRunWriter, Span};

use super::{
    suspect::{CERTAIN, LOST},
    terms,
};
use crate::{
    candidates::{CandidateOutbox, Candidates},
    exchange::{Address, Channel, Delivery, Exchange, Inbox, Outbox},
    execution::Execution,
    leapfrog::for_each_key,
    load::{assert_triple, for_each_numbered},
    numbering::Numbered,
    statistics::Statistics,
    store::{Age, SPILLED_BYTES_MIN, Store, made_in},
};

/// Terms whose asserted triples, or whose aliases, are wanted.
const SUBJECTS: Channel<Vec<Id>> = Channel::new("subjects of retired triples");

/// The suspects for the triples that each of this worker's partitions found to be `lost`.
pub(crate) fn retract(lost: &[SortedRun], store: &Store, exchange: &mut Exchange) -> Candidates {
    let lost = Vec::from_iter(lost.iter().map(std::slice::from_ref));
    let inbox = send_numbered(&lost, store, exchange, |[subject, predicate, object], suspects, exchange| {
        suspects.push(exchange, Entry::new(predicate.0, subject.0, object.0).with(LOST | CERTAIN));
        suspects.push(exchange, Entry::new(predicate.1, subject.1, object.1).with(CERTAIN));
    });
    Candidates::from_inbox(inbox, store)
}

/// Adds to the `candidates` the input that stood behind the triples retired since generation `from`, and what the feed adds.
pub(crate) fn reassert(
    from: u64,
    store: &Store,
    candidates: &mut Candidates,
    exchange: &mut Exchange,
    statistics: &mut Statistics,
) {
    let mut inbox = find_subjects(from, store, exchange);
    let everywhere = inbox.take_items(SUBJECTS, Address::Everyone);
    let of_partition = |stored: &Partition| {
        let segments = made_in(stored, from + 1..);
        let bytes = stored.segments.iter().map(|segment| segment.by_subject.len()).sum::<u64>();
        let room_bytes = SPILLED_BYTES_MIN.max(exchange.budget.sorted_entries as u64);
        let writer =
            || SortedRunWriter::new((bytes > room_bytes).then_some(&*store.execution.tuning.scratch));
        let (mut runs, mut entries) = (Vec::new(), Vec::new());
        for subjects in take_subjects(&mut inbox, stored, &everywhere, store.execution) {
            let mut written = writer();
            for_each_key(
                &mut stored.reader(Order::BySubject),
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
        let (mut quads, mut last) = (QuadReader::new(segments.iter().map(|segment| &segment.quads)), None);
        let triples = quads.within(Span::ALL).map(|quad| quad.triple);
        triples.filter(|&it| last.replace(it) != Some(it)).for_each(|it| added.push(it));
        runs.push(added.finish());
        runs
    };
    let triples = Vec::from_iter(store.stored().map(of_partition));
    let triples = Vec::from_iter(triples.iter().map(|runs| &runs[..]));
    candidates.receive(&mut send_numbered(&triples, store, exchange, assert_triple), store);
}

/// Sends the subjects of the retired triples, and the aliases that they had, to the partitions that hold their triples.
fn find_subjects(from: u64, store: &Store, exchange: &mut Exchange) -> Inbox {
    let mut outbox = Outbox::new(SUBJECTS, exchange);
    let mut send = |term: Id, order, exchange: &mut Exchange| match store.is_spread(order, term) {
        true => outbox.push_to_everyone(exchange, term),
        false => outbox.push(exchange, term.partition(), term),
    };
    for stored in store.stored() {
        let mut last = None;
        store.reader(stored, Order::BySubject, Age::Doomed).for_each(Span::FACTS, |entry| {
            if last.replace(entry.key()) != Some(entry.key()) {
                send(entry.key(), Order::ByObject, exchange);
            }
        });
    }
    outbox.flush(exchange);
    let mut inbox = exchange.receive_all();

    let everywhere = inbox.take_items(SUBJECTS, Address::Everyone);
    let mut send = |term: Id| match store.is_spread(Order::BySubject, term) {
        true => outbox.push_to_everyone(exchange, term),
        false => outbox.push(exchange, term.partition(), term),
    };
    for past in store.view(from, store.generation).stored() {
        for subjects in take_subjects(&mut inbox, past, &everywhere, store.execution) {
            subjects.iter().filter(|subject| subject.partition() == past.index).for_each(|&it| send(it));
            for_each_key(
                &mut past.reader(Order::ByObject),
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
    outbox.flush(exchange);
    exchange.receive_all()
}

/// Those for one partition and those for all, in sorted portions that fit the memory. A term may be in several.
fn take_subjects(
    inbox: &mut Inbox,
    stored: &Partition,
    everywhere: &[Id],
    execution: &Execution,
) -> impl Iterator<Item = Vec<Id>> + use<> {
    let own = inbox.take(SUBJECTS, Address::Partition(stored.index)).into_iter().flat_map(Delivery::open);
    let (mut all, room) =
        (Vec::from(everywhere).into_iter().chain(own), execution.budget().sorted_entries.max(2));
    std::iter::from_fn(move || {
        let mut subjects = Vec::from_iter(all.by_ref().take(room));
        subjects.sort_unstable();
        subjects.dedup();
        (!subjects.is_empty()).then_some(subjects)
    })
}

/// Has `send` make candidates of the `triples` of each of this worker's partitions, given their terms' representatives.
fn send_numbered(
    triples: &[&[SortedRun]],
    store: &Store,
    exchange: &mut Exchange,
    send: impl Fn([Numbered; 3], &mut CandidateOutbox, &mut Exchange),
) -> Inbox {
    let of =
        |stored: &Partition| triples[store.stored().take_while(|other| other.index < stored.index).count()];
    let aliases = terms::ask(of, store, exchange, |stored, terms| {
        let pairs = terms.iter().zip(stored.representatives(&terms));
        pairs
            .filter(|(term, other)| *term != other)
            .map(|(&term, other)| Entry::new(Id::ALIAS_OF, term, other))
            .collect()
    });
    let Some(aliases) = aliases else { return Inbox::default() };
    let mut candidates = CandidateOutbox::new(&store.layout, exchange);
    for (runs, aliases) in triples.iter().zip(&aliases) {
        for run in *runs {
            for_each_numbered(run, aliases, exchange, |triple, exchange| {
                send(triple, &mut candidates, exchange)
            });
        }
    }
    candidates.flush(exchange);
    exchange.receive_all()
}
