//! Turns chunks of text into candidates, by having each term's owner number it.
//!
//! An owner answers each parcel of terms with a parcel of ids in the same order, so a worker only has to
//! remember to which partition each term went. The owner also knows the term's representative, which is why
//! input, like everything derived, reaches the store in canonical terms.
//!
//! Numbered chunks are changes to [`graphs`](crate::graphs). Only a triple that gains its first graph is a candidate.

use std::{mem, sync::Arc, vec};

use tessera_rdf::{Chunk, Interner, Kind, Terms};
use tessera_store::{Dictionary, Entry, Flags, Id, Partition, Reader, Run, Segment, Span};

use crate::{
    Error, Job,
    candidates::Candidates,
    graphs::{ChangeOutbox, Netted, Received},
    mesh::{Address, Body, Channel, Delivery, Inbox, Mesh, Parcel, Votes, hand_over},
    stack::Owned,
    worker::Worker,
};

/// Marks an id that is followed by that of its representative.
const ALIASED: u64 = 1 << 63;
/// What numbering a term takes beside its text.
const TERM_BYTES: usize = 64;

/// A term's own id, and its representative's.
type Numbered = (Id, Id);

/// A chunk whose terms are `ids`, and no longer text.
pub(crate) struct NumberedChunk {
    pub ids: Vec<Numbered>,
    pub chunk: Chunk,
}

impl Worker<'_> {
    /// Numbers the rules' constants and, if `has_input`, the host's open feed. Returns the candidates.
    pub fn load(&mut self, has_input: bool) -> Result<Inbox, Error> {
        let mut requests = Requests { by_partition: vec![Vec::new(); self.job.owners.len()], bytes: 0 };
        let constants = Chunk { terms: self.program.constants.terms(), ..Chunk::default() };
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
        let constants = number(chunks.next().expect("the constants come first"), &mut answers).ids;
        self.program.constants.ids =
            constants.into_iter().map(|(_, representative)| representative).collect();
        if !has_input {
            return Ok(Inbox::default());
        }
        let chunks = chunks.map(move |chunk| number(chunk, &mut answers));
        let mut candidates = Candidates::new(self.job, &self.header.layout, &self.mesh);
        let (mut loaded, mut votes) = (0, Votes::default());
        let chunks = chunks.inspect(|numbered| loaded += numbered.chunk.triples.len() as u64);
        if self.job.tuning.keep_graphs {
            let mut changes = ChangeOutbox::new(self.job, &self.header.layout, &self.mesh);
            chunks.for_each(|chunk| changes.push(&mut self.mesh, &chunk));
            changes.flush(&mut self.mesh);
            let mut received = Received::new(self.job, self.mesh.meet(Votes::default()).0);
            for partition in 0..self.partitions.len() {
                let Netted { mut quads, gained, lost } = received.net(&self.partitions[partition].stored);
                votes.lost += lost.len();
                let aliases = received.aliases(self.partitions[partition].stored.index);
                assert_all(&gained, &aliases, self.job, &mut candidates, &mut self.mesh);
                self.fit(quads.memory_bytes(), |scratch| quads.spill(scratch));
                self.partitions[partition].new_quads = quads;
            }
        } else {
            for NumberedChunk { ids, chunk } in chunks {
                for triple in chunk.triples {
                    assert_triple(
                        triple.map(|position| ids[position as usize]),
                        &mut candidates,
                        &mut self.mesh,
                    );
                }
            }
        }
        self.figures.derived += loaded;
        self.figures.shipped += loaded;
        candidates.flush(&mut self.mesh);
        let (inbox, votes) = self.mesh.meet(votes);
        if votes.lost > 0 { Err(Error::NeedsRebuild) } else { Ok(inbox) }
    }

    /// Sends the terms to their owners, and the triples to this worker itself, to wait within its budget.
    fn request_ids(&mut self, chunk: &Chunk, requests: &mut Requests) {
        let (positions, width) = (chunk.triples.as_flattened(), position_bytes(chunk.terms.len()));
        let mut waiting = postcard::to_stdvec(&(chunk.position, &chunk.operations)).expect("plain data");
        waiting.reserve_exact(2 * chunk.terms.len() + width * positions.len() + 4);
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
}

/// Sends the candidates for triples that have gained their first graph.
fn assert_all(gained: &Run, aliases: &Partition, job: &Job, candidates: &mut Candidates, mesh: &mut Mesh) {
    let (mut reader, mut span) = (Reader::new([gained]), Span::ALL);
    let (mut entries, mut ids) = (Vec::new(), Vec::new());
    // Each look-up of representatives goes through all the aliases, so it is made for many triples at once.
    let ids_max = if aliases.segments.is_empty() { 0 } else { job.budget().wave_bytes / size_of::<Id>() };
    loop {
        let is_last = !reader.read(&mut span, &mut entries);
        ids.extend(entries.iter().flat_map(|entry| [entry.key(), entry.predicate(), entry.value()]));
        if is_last || ids.len() >= ids_max {
            let representatives = aliases.representatives(&ids);
            for (own, others) in ids.as_chunks::<3>().0.iter().zip(representatives.as_chunks::<3>().0) {
                assert_triple([0, 1, 2].map(|place| (own[place], others[place])), candidates, mesh);
            }
            ids.clear();
        }
        if is_last {
            return;
        }
    }
}

#[inline]
fn assert_triple([subject, predicate, object]: [Numbered; 3], candidates: &mut Candidates, mesh: &mut Mesh) {
    let as_written = Entry::new(predicate.0, subject.0, object.0);
    let canonical = Entry::new(predicate.1, subject.1, object.1);
    if as_written == canonical {
        candidates.push(mesh, as_written.with(Flags::ASSERTED | Flags::DIRECT));
    } else {
        candidates.push(mesh, as_written.with(Flags::ASSERTED | Flags::RETIRED));
        candidates.push(mesh, canonical.with(Flags::DIRECT));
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
fn number(chunk: Delivery, answers: &mut [Answers]) -> NumberedChunk {
    let term_count = chunk.tag as usize;
    let bytes = chunk.open().into_bytes();
    let ((chunk_position, operations), bytes) =
        postcard::take_from_bytes(&bytes).expect("a chunk as it waited");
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
    let chunk =
        Chunk { terms: Terms::default(), triples: triples.collect(), operations, position: chunk_position };
    NumberedChunk { ids: terms.collect(), chunk }
}

/// How wide a position among so many terms is while it waits. Fresh memory is among the dearest parts of loading.
fn position_bytes(term_count: usize) -> usize {
    (term_count | 1).ilog2() as usize / 8 + 1
}
