//! Gives the terms of chunks their ids, by having each term's owner number it.
//!
//! An owner answers each message of terms with a message of ids in the same order, so a worker only has to
//! remember to which partition each term went. The owner also knows the term's representative, which is why
//! input, like everything derived, reaches the store in canonical terms.

use std::{mem, vec};

use serde::{Deserialize, Serialize};
use tessera_rdf::{Chunk, Operation, PackedChunk, PackedTriples, Terms, packing::PackedTerms};
use tessera_store::{Dictionary, DistinctTerms, Id, Layout, Segment, TermList};

use super::{
    hubs::{self, INPUT_HUBS, Sampler},
    ids::{Ids, Numbered},
    requests::{Requests, TERMS},
};
use crate::{
    dataflow::{Address, Channel, Delivery, Exchange, Payload},
    execution::Error,
    plan::Constants,
    state::Store,
};

/// More terms keep the order of the input, in which they pack better.
const BY_HASH_MAX: usize = 1024;

const IDS: Channel<Ids> = Channel::new("ids");
/// About so many terms lie in a page of the system's cache.
const TERMS_PER_PAGE: u64 = 256;

/// A chunk whose terms are `ids`, and no longer text.
pub(crate) struct NumberedChunk {
    pub ids: Vec<Numbered>,
    pub chunk: Chunk,
}

/// A chunk that waits for its ids.
#[derive(Clone, Serialize, Deserialize)]
struct PendingChunk {
    /// The partition that each term went to, and its [lane](super::ids).
    owners: Vec<u16>,
    #[serde(with = "serde_bytes")]
    lanes: Vec<u8>,
    triples: PackedTriples,
    operations: Vec<Operation>,
    position: u32,
}

impl Payload for PendingChunk {
    fn bytes(&self) -> usize {
        3 * self.owners.len() + self.triples.bytes() + size_of_val(&self.operations[..])
    }
}

/// Numbers the rules' `constants`, and returns the chunks of the `input` with their ids. Takes two exchanges.
pub(crate) fn number<I: Fn() -> Result<Option<PackedChunk>, Error>>(
    constants: &mut Constants,
    input: I,
    store: &mut Store,
    exchange: &mut Exchange,
    work: &mut u64,
) -> Result<impl Iterator<Item = NumberedChunk> + use<I>, Error> {
    let mut requests = Requests::new(exchange);
    let (mut waiting, mut subjects) = (Vec::new(), Sampler::new(exchange));
    let of_rules = Chunk { terms: constants.terms(), ..Chunk::default() }.pack(false);
    let of_rules = request(of_rules, &mut requests, &mut subjects, &store.layout, exchange);
    while let Some(chunk) = input().inspect_err(|_| subjects.outbox.discard())? {
        waiting.push(request(chunk, &mut requests, &mut subjects, &store.layout, exchange));
    }

    requests.finish(exchange);
    let (mut requests, mut subjects) = exchange.complete((TERMS, subjects.outbox));
    for (place, (index, requests)) in requests.by_partition().enumerate() {
        let (stored, mut requests) = (&store.partitions[place].stored, requests.into_iter());
        let frequent =
            hubs::frequent_subjects(&subjects.take_items(Address::Partition(index)), store.execution);
        if store.generation == 0 {
            exchange.broadcast(INPUT_HUBS, stored.input_hubs());
        }
        if !frequent.is_empty() {
            let (frequent, _) = TermList::from(&PackedTerms::new(frequent.iter(), false)).into_distinct();
            exchange.broadcast(INPUT_HUBS, number_terms(place, &frequent, store).iter().map(|it| it.0));
        }
        // In portions, since one partition's terms may be more than fit.
        let mut asked = 0;
        while requests.len() > 0 {
            asked += answer_some(place, &mut requests, store, exchange) as u64;
        }
        *work += asked;
        // The terms are not read again before the next night, and would crowd out entries that are read ten times in each.
        let stored = &store.partitions[place].stored;
        let were_all_read = asked * TERMS_PER_PAGE >= stored.term_count().into();
        if store.execution.tuning.outgrows_page_cache && store.generation > 0 && were_all_read {
            stored.forget_cached_terms();
        }
    }

    let (mut ids, announced) = exchange.complete((IDS, INPUT_HUBS));
    hubs::receive(announced.into_items(), &mut store.layout);
    let answers =
        |partition| (Ids::default().reader(partition), ids.take(Address::Partition(partition)).into_iter());
    let mut answers: Vec<_> = (0..store.layout.partitions).map(answers).collect();
    let mut answers = move |partition: usize, lane| {
        let (reader, messages) = &mut answers[partition];
        loop {
            match reader.next_in(lane) {
                Some(numbered) => return numbered,
                None => *reader = messages.next().expect("an id for each term").open().reader(partition),
            }
        }
    };
    constants.set(of_rules.open().with_ids(&mut answers).ids);
    Ok(waiting.into_iter().map(move |chunk| chunk.open().with_ids(&mut answers)))
}

/// Sends the chunk's terms to their owners, and keeps the rest within the worker's budget.
fn request(
    PackedChunk { terms, triples, operations, position }: PackedChunk,
    requests: &mut Requests,
    subjects: &mut Sampler,
    layout: &Layout,
    exchange: &mut Exchange,
) -> Delivery<PendingChunk> {
    let mut owners = Vec::with_capacity(terms.heads.len() / 2);
    let mut lanes = Vec::with_capacity(owners.capacity());
    requests.take_frames(&terms.frames);
    subjects.choose(&triples, exchange.execution);
    let is_sound = terms.for_each_text(|term, text| {
        let partition = layout.partition_of(text);
        subjects.send_if_chosen(owners.len(), text, partition, exchange);
        lanes.push(requests.push(partition, term, exchange) as u8);
        owners.push(partition as u16);
    });
    is_sound.expect("terms as they were packed");
    exchange.keep(PendingChunk { owners, lanes, triples, operations, position })
}

/// Answers as many requests to the partition at `place` as fit the budget. Returns how many terms they had.
fn answer_some(
    place: usize,
    waiting: &mut vec::IntoIter<Delivery<PackedTerms>>,
    store: &mut Store,
    exchange: &mut Exchange,
) -> usize {
    let (mut requests, mut asked, mut lanes) = (Vec::new(), TermList::default(), Vec::new());
    while asked.make_room(exchange.budget.portion_bytes)
        && let Some(request) = waiting.next()
    {
        let (from, start) = (request.from, asked.len());
        asked.append_noting(&request.open(), |frame| lanes.push(frame as u8));
        requests.push((from, start..asked.len()));
    }
    let is_by_hash = store.execution.tuning.filtered_input && asked.len() <= BY_HASH_MAX;
    let (distinct, positions) = if is_by_hash { asked.into_hash_order() } else { asked.into_grouped() };
    let numbered = number_terms(place, &distinct, store);
    for (from, range) in requests {
        let ids = Ids::new(range.map(|term| (numbered[positions[term] as usize], lanes[term])));
        exchange.send_to_worker(from, IDS, Address::Partition(store.partitions[place].stored.index), ids);
    }
    positions.len()
}

/// The ids that `terms` have so far in the partition at `place`.
pub(super) fn look_up(place: usize, terms: &DistinctTerms, store: &mut Store) -> Vec<Option<Id>> {
    let earlier_portion = mem::take(&mut store.partitions[place].new_terms);
    if !earlier_portion.sequences().is_empty() {
        store.push_loaded(place, Segment { dictionary: earlier_portion, ..Segment::default() });
    }
    store.partitions[place].stored.ids_of_listed(terms)
}

/// Looks up `terms`, and gives those that are new the next sequence numbers.
fn number_terms(place: usize, terms: &DistinctTerms, store: &mut Store) -> Vec<Numbered> {
    let known = look_up(place, terms, store);
    let stored = &store.partitions[place].stored;
    let mut representatives =
        stored.representatives(&known.iter().flatten().copied().collect::<Vec<_>>()).into_iter();
    let mut sequences = stored.term_count()..;
    let number = |(kind, known): (_, &Option<Id>)| match *known {
        Some(id) => (id, representatives.next().expect("one for each known term")),
        None => {
            let id = Id::new(kind, stored.index, sequences.next().expect("an endless range"));
            (id, id)
        }
    };
    let numbered = terms.kinds().zip(&known).map(number).collect();
    if sequences.start > 4096 && tessera_failpoints::is_armed("partitions-hold-4096-terms") {
        tessera_store::PartitionFull.raise();
    }
    let (is_new, compress) =
        (|position: usize| known[position].is_none(), store.execution.tuning.compress_terms);
    let mut dictionary = Dictionary::of_listed(stored.term_count(), terms, is_new, compress);
    store.fit(dictionary.memory_bytes(), |scratch| dictionary.spill(scratch));
    store.partitions[place].new_terms = dictionary;
    numbered
}

impl PendingChunk {
    fn with_ids(self, answers: &mut impl FnMut(usize, u8) -> Numbered) -> NumberedChunk {
        let Self { owners, lanes, triples, operations, position } = self;
        let triples = triples.read(owners.len()).expect("triples as they were encoded");
        let ids = owners.into_iter().zip(lanes).map(|(owner, lane)| answers(owner.into(), lane)).collect();
        NumberedChunk { ids, chunk: Chunk { terms: Terms::default(), triples, operations, position } }
    }
}

/// The ids of `terms` that rules have made. Their owners number those that are new. Takes two exchanges.
pub(crate) fn number_made_terms(terms: &Terms, store: &Store, exchange: &mut Exchange) -> Vec<Id> {
    let questions = terms.iter().map(|term| (store.layout.partition_of(term), Box::from(term)));
    let number = |partition, texts: Vec<Box<[u8]>>| {
        let mut asked = Terms::default();
        texts.iter().for_each(|text| asked.push(text));
        store.make_terms(partition, &asked)
    };
    exchange.ask(questions, number).unwrap_or_default()
}
