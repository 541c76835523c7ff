//! Sends terms to their owners, packed as their chunks have them.

use std::mem;

use tessera_rdf::{
    Interner, Terms,
    packing::{PackedTerm, PackedTerms},
};

use crate::dataflow::{Address, Channel, Exchange, Payload};

/// A worker that knows more frames forgets them before its next chunk, since each list has a number for each.
const KNOWN_FRAMES_MAX: usize = 1024;

/// Terms that need ids.
pub(super) const TERMS: Channel<PackedTerms> = Channel::new("terms");

impl Payload for PackedTerms {
    fn bytes(&self) -> usize {
        self.bytes()
    }

    fn encode(&mut self) -> Vec<u8> {
        self.to_bytes()
    }

    fn decode(bytes: &[u8]) -> Self {
        Self::from_bytes(bytes).expect("terms as they were encoded")
    }
}

/// The terms for one partition.
#[derive(Default)]
struct List {
    terms: PackedTerms,
    /// For each frame that the worker knows, one more than its number here, or 0.
    numbers: Vec<u32>,
}

/// The terms that one worker has yet to send. A list leaves when it has its share of a wave.
pub(super) struct Requests {
    lists: Vec<List>,
    list_bytes: usize,
    /// Chunks have much the same frames, and a list should have each once.
    frames: Interner,
    /// For each frame of the present chunk, its position among those.
    of_chunk: Vec<u32>,
}

impl Requests {
    pub fn new(exchange: &Exchange) -> Self {
        let partitions = exchange.execution.owners.len();
        Self {
            lists: (0..partitions).map(|_| List::default()).collect(),
            list_bytes: exchange.budget.wave_bytes / partitions,
            frames: Interner::default(),
            of_chunk: Vec::new(),
        }
    }

    /// Begins a chunk that has these `frames`.
    pub fn take_frames(&mut self, frames: &Terms) {
        if self.frames.terms().len() > KNOWN_FRAMES_MAX {
            self.frames = Interner::default();
            self.lists.iter_mut().for_each(|list| list.numbers.clear());
        }
        self.of_chunk = frames.iter().map(|frame| self.frames.intern(frame)).collect();
    }

    /// Sends a `term` of that chunk. Returns the number that its frame has in the message.
    #[inline(always)]
    pub fn push(&mut self, partition: usize, term: &PackedTerm, exchange: &mut Exchange) -> u32 {
        let (List { terms, numbers }, known) = (&mut self.lists[partition], self.frames.terms());
        let frame = self.of_chunk[term.record.frame as usize] as usize;
        if numbers.len() <= frame {
            numbers.resize(frame + 1, 0);
        }
        if numbers[frame] == 0 {
            terms.frames.push(known.get(frame));
            numbers[frame] = terms.frames.len() as u32;
        }
        let number = numbers[frame] - 1;
        terms.push(number, term);
        if terms.bytes() >= self.list_bytes || terms.frames.len() == PackedTerms::FRAMES_MAX {
            self.send(partition, exchange);
        }
        number
    }

    /// Sends the rest.
    pub fn finish(mut self, exchange: &mut Exchange) {
        (0..self.lists.len()).for_each(|partition| self.send(partition, exchange));
    }

    #[cold]
    fn send(&mut self, partition: usize, exchange: &mut Exchange) {
        let List { mut terms, .. } = mem::take(&mut self.lists[partition]);
        if !terms.heads.is_empty() {
            [&mut terms.heads, &mut terms.codes, &mut terms.text].into_iter().for_each(Vec::shrink_to_fit);
            exchange.send(TERMS, Address::Partition(partition), terms);
        }
    }
}
