//! Finds the suspects that still follow, in one step, from triples that are asserted or were born before them.
//!
//! Every triple that is not asserted follows from triples that are no younger. So an older reason cannot rest on the suspect
//! itself, and the suspect holds for as long as that reason does. If the reason is retired, it is a suspect again.
//!
//! All the suspects of one subject and predicate are asked about at once, by a *question*: an entry that has a birth as its
//! value. The rules then derive what that subject has from before that birth. Missing a reason is harmless, since the triple
//! is then retired and rederived.

use std::{collections::BTreeMap, mem, sync::Arc};

use tessera_store::{Births, Entry, Flags, Id, Order, Partition, Reader, Segment, SortedRun, Span};

use super::suspect::CERTAIN;
use crate::{
    candidates::Candidates,
    cardinalities::Cardinalities,
    exchange::{Address, Channel, Exchange, Votes},
    store::{Store, pack_briefly},
};

/// A subject is asked about no more births than this in a round. Each takes a join.
const JOINS_MAX: usize = 3;

/// How many joins a worker's questions need, if that is more than one.
const JOINS: Channel<Vec<u8>> = Channel::new("joins for suspects");

/// What a round has to ask about its suspects.
pub(crate) struct Questions {
    /// For each join and each of this worker's partitions.
    by_join: Vec<Vec<Vec<Arc<Segment>>>>,
    /// How many the first join has on all workers. No other has more.
    pub counts: Cardinalities,
    /// The suspects on all workers that are live and not asserted, and how many of those are asked about.
    pub in_doubt: u64,
    pub asked_about: u64,
}

/// The suspects that have an older reason, by partition.
pub(crate) type Supported = BTreeMap<usize, Vec<SortedRun>>;

impl Questions {
    /// For the `suspects` of the predicates that `may_be_spared`. Drops the suspects that are gone already. Takes an exchange.
    pub fn about(
        suspects: &mut Candidates,
        may_be_spared: impl Fn(Id) -> bool,
        store: &Store,
        exchange: &mut Exchange,
        work: &mut u64,
    ) -> Self {
        let mut by_join = vec![vec![Vec::new(); store.partitions.len()]; JOINS_MAX];
        let (mut counts, mut votes, mut joins) = (Cardinalities::default(), Votes::default(), 0);
        for (place, waiting) in suspects.by_partition.iter_mut().enumerate() {
            let (mut unread, stored) = (mem::take(waiting), &store.partitions[place].stored);
            while !unread.is_empty() {
                let mut portion = unread.take_portion(exchange);
                *work += portion.work;
                let (mut found, mut open) = (stored.find(&portion.entries).into_iter(), Vec::new());
                portion.entries.retain(|suspect| {
                    let Some(known) = found.next().flatten().filter(|known| known.is_live()) else {
                        return false;
                    };
                    votes.lost += u64::from(!known.has(Flags::ASSERTED));
                    let is_open = is_open(suspect.bare().with(known), store) && !suspect.flags().has(CERTAIN);
                    open.extend((is_open && may_be_spared(suspect.predicate())).then_some(*suspect));
                    true
                });
                portion.entries.shrink_to_fit();
                waiting.put_back(portion.entries, exchange);
                votes.changed += open.len() as u64;

                let questions = questions_about(&open, stored);
                for same in questions[0].chunk_by(|a, b| a.predicate() == b.predicate()) {
                    counts.count(same[0].predicate(), same.len());
                }
                for (join, questions) in questions.iter().enumerate().filter(|(_, it)| !it.is_empty()) {
                    let by_subject = pack_briefly(questions, store.execution);
                    by_join[join][place].push(Arc::new(Segment { by_subject, ..Segment::default() }));
                    joins = joins.max(join as u8 + 1);
                }
            }
        }
        exchange.broadcast(JOINS, (joins > 1).then_some(joins));
        let (mut inbox, votes) = counts.share(exchange, votes);
        let joins = inbox.take_items(JOINS, Address::Everyone).into_iter().fold(1, u8::max);
        by_join.truncate(if votes.changed > 0 { joins.into() } else { 0 });
        Self { by_join, counts, in_doubt: votes.lost, asked_about: votes.changed }
    }

    /// The questions of the next join, for each of this worker's partitions.
    pub fn take(&mut self) -> Option<Vec<Vec<Arc<Segment>>>> {
        self.by_join.pop()
    }
}

/// Adds to the `supported` triples those among the ones `derived` for some `questions`.
pub(super) fn note_answers(
    (questions, derived): (&[Vec<Arc<Segment>>], Candidates),
    supported: &mut Supported,
    store: &Store,
    exchange: &Exchange,
    work: &mut u64,
) {
    for ((stored, questions), mut waiting) in store.stored().zip(questions).zip(derived.by_partition) {
        while !waiting.is_empty() {
            let mut portion = waiting.take_portion(exchange);
            *work += portion.work;
            keep_younger(&mut portion.entries, questions, stored);
            portion.entries.retain(|entry| is_open(*entry, store));
            supported.entry(stored.index).or_default().push(pack_briefly(&portion.entries, store.execution));
        }
    }
}

/// Whether a stored entry is one that an older reason would spare.
///
/// A triple that was only passed along a chain is not: the chain relies on there being a direct one beneath it.
fn is_open(stored: Entry, store: &Store) -> bool {
    let flags = stored.flags();
    flags.has(Flags::DIRECT) && !flags.has(Flags::ASSERTED) && !store.layout.is_hub_subject(stored.key())
}

/// For each join, the questions about the sorted `suspects`: first each subject's earliest birth, and last its latest.
fn questions_about(suspects: &[Entry], stored: &Partition) -> [Vec<Entry>; JOINS_MAX] {
    let (mut questions, mut births) = ([const { Vec::new() }; JOINS_MAX], Vec::new());
    let mut reader = Births::new(stored, Order::BySubject);
    for same in suspects.chunk_by(|a, b| (a.predicate(), a.key()) == (b.predicate(), b.key())) {
        births.clear();
        births.extend(same.iter().filter_map(|&suspect| reader.get(suspect)));
        births.sort_unstable();
        births.dedup();
        let joins = births.len().min(JOINS_MAX);
        for (join, questions) in questions[..joins].iter_mut().enumerate() {
            let birth = Id::from_bits(births[join * (births.len() - 1) / (joins - 1).max(1)].into());
            questions.push(Entry::new(same[0].predicate(), same[0].key(), birth).with(Flags::AMENDS));
        }
    }
    questions
}

/// Keeps those of the sorted `derived` triples that are no older than any question that may have led to them, as they are stored.
fn keep_younger(derived: &mut Vec<Entry>, questions: &[Arc<Segment>], stored: &Partition) {
    let mut questions = Reader::new(questions.iter().map(|segment| &segment.by_subject));
    let (mut births, mut found) = (Births::new(stored, Order::BySubject), stored.find(derived).into_iter());
    let (mut asked, mut latest) = (None, Id::MAX);
    derived.retain_mut(|entry| {
        let key = Span::key(entry.predicate(), entry.key());
        if asked.replace(key) != Some(key) {
            latest = Id::MAX;
            questions.for_each(key, |question| latest = question.value());
        }
        *entry = entry.bare().with(found.next().flatten().unwrap_or_default());
        births.get(*entry).is_some_and(|birth| u64::from(birth) >= latest.bits())
    });
}
