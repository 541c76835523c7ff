//! Turns chunks of text into candidates, by having each term's owner number it.
//!
//! An owner answers each parcel of terms with a parcel of ids in the same order, so a worker only has to
//! remember to which partition each term went. The owner also knows the term's representative, which is why
//! input, like everything derived, reaches the store in canonical terms.

use std::{mem, sync::Arc, vec};

use tessera_rdf::{Chunk, Interner, Kind, Terms};
use tessera_store::{Dictionary, Entry, Flags, Id, Segment};

use crate::{
    Error,
    candidates::Candidates,
    mesh::{Address, Body, Channel, Delivery, Inbox, Parcel, Votes, hand_over},
    stack::Owned,
    worker::Worker,
};

/// Marks an id that is followed by that of its representative.
const ALIASED: u64 = 1 << 63;
/// What numbering a term takes beside its text.
const TERM_BYTES: usize = 64;

/// A term's own id, and its representative's.
type Numbered = (Id, Id);

impl Worker<'_> {
    /// Numbers the rules' constants and, if `has_input`, the host's open feed. Returns the candidates.
    pub fn load(&mut self, has_input: bool) -> Result<Inbox, Error> {
        let mut requests = Requests { by_partition: vec![Vec::new(); self.job.owners.len()], bytes: 0 };
        let constants = Chunk { terms: self.program.constants.terms(), triples: Vec::new() };
        self.request_ids(&constants, &mut requests);
        while has_input && let Some(chunk) = self.host.next_chunk().map_err(Error::Host)? {
            self.request_ids(&chunk, &mut requests);
        }
        self.flush_requests(&mut requests);
        drop(requests);
        let (mut inbox, _) = self.mesh.meet(Votes::default());

        self.answer_requests(&mut inbox);
        inbox.append(self.mesh.meet(Votes::default()).0);

        let answers = |partition| Answers::new(inbox.take(Channel::Ids, Address::Partition(partition)));
        let mut answers: Vec<_> = (0..self.job.owners.len()).map(answers).collect();
        let mut chunks = inbox.take(Channel::Chunks, Address::Everyone).into_iter();
        let (constants, _) = number(chunks.next().expect("the constants come first"), &mut answers);
        self.program.constants.ids =
            constants.into_iter().map(|(_, representative)| representative).collect();
        if !has_input {
            return Ok(Inbox::default());
        }
        let mut candidates = Candidates::new(self.job, &self.header.layout, &self.mesh);
        for chunk in chunks {
            let (terms, triples) = number(chunk, &mut answers);
            self.assert_triples(&terms, &triples, &mut candidates);
        }
        candidates.flush(&mut self.mesh);
        Ok(self.mesh.meet(Votes::default()).0)
    }

    /// Sends the terms to their owners, and the triples to this worker itself, to wait within its budget.
    fn request_ids(&mut self, chunk: &Chunk, requests: &mut Requests) {
        let (positions, width) = (chunk.triples.as_flattened(), position_bytes(chunk.terms.len()));
        let mut waiting = Vec::with_capacity(2 * chunk.terms.len() + width * positions.len() + 4);
        for term in chunk.terms.iter() {
            let partition = self.header.layout.partition_of(term);
            requests.by_partition[partition].extend_from_slice(term);
            requests.by_partition[partition].push(b'\n');
            waiting.extend((partition as u16).to_le_bytes());
        }
        // Each position is written and read as four bytes, of which the next overlaps those that are not needed.
        let start = waiting.len();
        waiting.resize(start + width * positions.len() + 4, 0);
        for (index, position) in positions.iter().enumerate() {
            waiting[start + width * index..][..4].copy_from_slice(&position.to_le_bytes());
        }
        let (tag, body) = (chunk.terms.len() as u64, Body::Bytes(waiting));
        self.mesh.post(
            self.mesh.index(),
            Parcel { channel: Channel::Chunks, address: Address::Everyone, tag, body },
        );

        requests.bytes += chunk.terms.text_bytes();
        if requests.bytes >= self.job.budget().wave_bytes {
            self.flush_requests(requests);
        }
    }

    fn flush_requests(&mut self, requests: &mut Requests) {
        for (partition, lines) in
            requests.by_partition.iter_mut().enumerate().filter(|(_, lines)| !lines.is_empty())
        {
            let lines = hand_over(lines, self.job.budget().wave_bytes / self.job.owners.len());
            self.mesh.send(Channel::Terms, Address::Partition(partition), 0, Body::Bytes(lines));
        }
        requests.bytes = 0;
    }

    /// Answers in portions, since one partition's terms may be more than fit.
    fn answer_requests(&mut self, inbox: &mut Inbox) {
        let mut distinct = Interner::default();
        for partition in 0..self.partitions.len() {
            let address = Address::Partition(self.partitions[partition].stored.index);
            let mut waiting = inbox.take(Channel::Terms, address).into_iter();
            while waiting.len() > 0 {
                self.answer_some(partition, &mut waiting, &mut distinct);
                distinct.clear();
            }
        }
    }

    fn answer_some(
        &mut self,
        partition: usize,
        waiting: &mut vec::IntoIter<Delivery>,
        distinct: &mut Interner,
    ) {
        let address = Address::Partition(self.partitions[partition].stored.index);
        let (mut requests, mut asked) = (Vec::new(), 0);
        let held_bytes =
            |terms: &Terms, asked| terms.text_bytes() + terms.len() * TERM_BYTES + asked * size_of::<u32>();
        while held_bytes(distinct.terms(), asked) < self.job.budget().portion_bytes
            && let Some(request) = waiting.next()
        {
            let (from, lines, mut start) = (request.from, request.open().into_bytes(), 0);
            let positions = memchr::memchr_iter(b'\n', &lines)
                .map(|end| distinct.intern(&lines[mem::replace(&mut start, end + 1)..end]));
            let positions: Vec<u32> = positions.collect();
            asked += positions.len();
            requests.push((from, positions));
        }
        let numbered = self.number_terms(partition, distinct.terms());
        for (from, positions) in requests {
            self.figures.work += positions.len() as u64;
            let mut words = Vec::with_capacity(positions.len());
            for position in positions {
                match numbered[position as usize] {
                    (id, representative) if id == representative => words.push(id.bits()),
                    (id, representative) => words.extend([id.bits() | ALIASED, representative.bits()]),
                }
            }
            self.mesh
                .post(from, Parcel { channel: Channel::Ids, address, tag: 0, body: Body::from_words(words) });
        }
    }

    /// Looks up distinct terms, and gives those that are new the next sequence numbers.
    fn number_terms(&mut self, partition: usize, terms: &Terms) -> Vec<Numbered> {
        let Owned { stored, new_terms: earlier_portion, .. } = &mut self.partitions[partition];
        if !earlier_portion.sequences().is_empty() {
            let (dictionary, generation) = (mem::take(earlier_portion), self.header.generation + 1);
            stored.segments.push(Arc::new(Segment { dictionary, generation, ..Segment::default() }));
        }
        let known = stored.ids(terms);
        let mut representatives =
            stored.representatives(&known.iter().flatten().copied().collect::<Vec<_>>()).into_iter();
        let (first_sequence, mut new_terms) = (stored.term_count(), Vec::new());
        let number = |(term, known): (_, Option<Id>)| match known {
            Some(id) => (id, representatives.next().expect("one for each known term")),
            None => {
                let id = Id::new(Kind::of(term), stored.index, first_sequence + new_terms.len() as u32);
                new_terms.push(term);
                (id, id)
            }
        };
        let numbered = terms.iter().zip(known).map(number).collect();
        let mut dictionary = Dictionary::new(first_sequence, &new_terms, self.job.tuning.compress_terms);
        self.fit(dictionary.memory_bytes(), |scratch| dictionary.spill(scratch));
        self.partitions[partition].new_terms = dictionary;
        numbered
    }

    fn assert_triples(&mut self, terms: &[Numbered], triples: &[[u32; 3]], candidates: &mut Candidates) {
        for triple in triples {
            let [subject, predicate, object] = triple.map(|position| terms[position as usize]);
            let as_written = Entry::new(predicate.0, subject.0, object.0);
            let canonical = Entry::new(predicate.1, subject.1, object.1);
            if as_written == canonical {
                candidates.push(&mut self.mesh, as_written.with(Flags::ASSERTED | Flags::DIRECT));
            } else {
                candidates.push(&mut self.mesh, as_written.with(Flags::ASSERTED | Flags::RETIRED));
                candidates.push(&mut self.mesh, canonical.with(Flags::DIRECT));
            }
        }
        self.figures.derived += triples.len() as u64;
        self.figures.shipped += triples.len() as u64;
    }
}

/// Terms that are about to go to their owners, one to a line.
struct Requests {
    by_partition: Vec<Vec<u8>>,
    bytes: usize,
}

/// The ids that one partition sent back, opened a parcel at a time.
struct Answers {
    parcels: vec::IntoIter<Delivery>,
    words: vec::IntoIter<u64>,
}

impl Answers {
    fn new(parcels: Vec<Delivery>) -> Self {
        Self { parcels: parcels.into_iter(), words: vec::IntoIter::default() }
    }

    #[inline]
    fn next(&mut self) -> Numbered {
        if self.words.len() == 0 {
            self.words =
                self.parcels.next().expect("an answer to each request").open().into_words().into_iter();
        }
        let id = self.words.next().expect("an id for each term");
        let representative =
            if id & ALIASED == 0 { id } else { self.words.next().expect("a representative") };
        (Id::from_bits(id), Id::from_bits(representative))
    }
}

/// Opens a chunk that was waiting for its ids.
fn number(chunk: Delivery, answers: &mut [Answers]) -> (Vec<Numbered>, Vec<[u32; 3]>) {
    let term_count = chunk.tag as usize;
    let bytes = chunk.open().into_bytes();
    let (owners, triples) = bytes.split_at(2 * term_count);
    let terms =
        owners.as_chunks().0.iter().map(|&owner| answers[usize::from(u16::from_le_bytes(owner))].next());
    let width = position_bytes(term_count);
    let position = |index: usize| {
        let word = u32::from_le_bytes(*triples[width * index..].first_chunk().expect("four bytes"));
        word & u32::MAX >> (32 - 8 * width)
    };
    let triples = (0..(triples.len() - 4) / width / 3)
        .map(|n| [position(3 * n), position(3 * n + 1), position(3 * n + 2)]);
    (terms.collect(), triples.collect())
}

/// How wide a position among so many terms is while it waits. Fresh memory is among the dearest parts of loading.
fn position_bytes(term_count: usize) -> usize {
    (term_count | 1).ilog2() as usize / 8 + 1
}
