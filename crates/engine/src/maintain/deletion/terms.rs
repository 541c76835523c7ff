//! For the terms of some triples, asks their owners which cliques they are in.

use tessera_store::{Entry, Id, Order, Partition, Reader, SortedRun, Span};

use crate::{
    algorithms::sort_by_bits,
    dataflow::{Address, Any, Channel, Exchange, Outbox},
    load::{ALIASES, Numbered, for_each_numbered, take_aliases},
    maintain::{Context, Triples},
    state::Store,
};

/// A term, and the partition that asks.
const QUESTIONS: Channel<Vec<(Id, u64)>> = Channel::new("questions about terms");

/// The terms of an entry by subject. The predicate of a helper relation counts as its argument.
pub(super) fn of(entry: Entry) -> [Id; 3] {
    let [subject, predicate, object] = entry.triple(Order::BySubject);
    [subject, predicate.helper_argument().map_or(predicate, |(_, argument)| argument), object]
}

/// Has each term of the `triples` of each partition looked up at its owner, where `answer` gets them sorted, and makes
/// [`Id::ALIAS_OF`] entries for some of them, in order. Returns those entries for each of this worker's partitions, unless no worker had a triple.
pub(super) fn ask<'r>(
    triples: impl Iterator<Item = Reader<'r>>,
    store: &Store,
    exchange: &mut Exchange,
    mut answer: impl FnMut(&Partition, Vec<Id>) -> Vec<Entry>,
) -> Option<Vec<Partition>> {
    let (mut questions, mut any) = (Outbox::new(QUESTIONS, exchange), false);
    let (mut entries, mut terms) = (Vec::new(), Vec::new());
    for (stored, mut reader) in store.stored().zip(triples) {
        let (mut span, mut is_last) = (Span::ALL, false);
        while !is_last {
            is_last = !reader.read(&mut span, &mut entries);
            any |= !entries.is_empty();
            let all = entries.iter().copied().flat_map(of);
            terms.extend(all.filter(|term| term.is_resource()));
            if is_last || size_of_val(&terms[..]) >= exchange.budget.wave_bytes {
                sort_by_bits(&mut terms, |term| term.bits().into());
                terms.dedup();
                terms
                    .drain(..)
                    .for_each(|term| questions.push(exchange, term.partition(), (term, stored.index as u64)));
            }
        }
    }
    let (mut questions, any) = exchange.complete((questions, Any(any)));
    any.then_some(())?;

    let mut answers = Outbox::new(ALIASES, exchange);
    for stored in store.stored() {
        // The questions of many partitions are answered together, or each partition's would be a pass over the same blocks.
        let (mut messages, mut asked) =
            (questions.take(Address::Partition(stored.index)).into_iter(), Vec::new());
        while let Some(message) = messages.next() {
            asked.extend(message.open());
            if messages.len() > 0 && 4 * size_of_val(&asked[..]) < exchange.budget.portion_bytes {
                continue;
            }
            sort_by_bits(&mut asked, |(term, _)| term.bits().into());
            let mut by_term = asked.chunk_by(|a, b| a.0 == b.0);
            for entry in answer(stored, by_term.clone().map(|same| same[0].0).collect()) {
                let same = by_term.find(|same| same[0].0 == entry.key()).expect("it was asked about");
                same.iter().for_each(|&(_, asker)| answers.push(exchange, asker as usize, entry));
            }
            asked.clear();
        }
    }
    let mut answers = exchange.complete(answers);
    Some(store.stored().map(|stored| take_aliases(&mut answers, stored.index, store.execution)).collect())
}

/// For each of a worker's partitions, the representatives of the aliases in some triples.
pub(in crate::maintain) struct Aliases(Vec<Partition>);

impl Aliases {
    /// For the `triples` of each partition. `None` only if no worker has any, and then on all.
    pub fn among<'r>(triples: impl Iterator<Item = Reader<'r>>, worker: &mut Context) -> Option<Self> {
        if !worker.has_aliases() {
            return Some(Self(Triples::none(worker.store).partitions));
        }
        let answer = |stored: &Partition, terms: Vec<Id>| {
            let pairs =
                terms.iter().zip(stored.representatives(&terms)).filter(|(term, other)| *term != other);
            pairs.map(|(&term, other)| Entry::new(Id::ALIAS_OF, term, other)).collect()
        };
        ask(triples, worker.store, worker.exchange, answer).map(Self)
    }

    /// Hands over some of those `triples`, with their terms' representatives.
    pub fn for_each(
        &self,
        triples: &[impl AsRef<[SortedRun]>],
        exchange: &mut Exchange,
        mut take: impl FnMut([Numbered; 3], &mut Exchange),
    ) {
        for (runs, aliases) in triples.iter().zip(&self.0) {
            for_each_numbered(aliases, exchange, &mut take, |take| {
                runs.as_ref().iter().for_each(|run| Reader::new([run]).for_each(Span::ALL, &mut *take));
            });
        }
    }
}

/// The triple in the terms that represent its cliques.
pub(super) fn stored_form([subject, predicate, object]: [Numbered; 3]) -> Entry {
    Entry::new(predicate.1, subject.1, object.1)
}
