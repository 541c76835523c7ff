//! A Bloom filter of triples. All the bits of one triple are in one word, so a test reads memory once.

use tessera_store::{Entry, Reader, SortedRun, Span};

/// With this many bits for each triple the filter is full, and lets about 2% of other triples pass.
const BITS_PER_TRIPLE_MIN: u64 = 10;

#[derive(Debug)]
pub(crate) struct BloomFilter {
    words: Vec<u64>,
    /// How many more triples it can take.
    room: u64,
}

impl BloomFilter {
    pub fn new(capacity: u64) -> Self {
        Self { words: vec![0; (Self::bytes_for(capacity) / 8) as usize], room: capacity }
    }

    pub fn bytes_for(capacity: u64) -> u64 {
        (capacity * BITS_PER_TRIPLE_MIN / 64 + 1) * 8
    }

    pub fn bytes(&self) -> u64 {
        size_of_val(&self.words[..]) as u64
    }

    /// Adds the triples of all the entries of `run`, live or not. Returns false if there is no room for them.
    #[must_use]
    pub fn add(&mut self, run: &SortedRun) -> bool {
        let Some(room) = self.room.checked_sub(run.len()) else { return false };
        Reader::new([run]).for_each(Span::ALL, |entry| {
            let (word, bits) = self.place(entry);
            self.words[word] |= bits;
        });
        self.room = room;
        true
    }

    #[inline]
    pub fn may_have(&self, entry: Entry) -> bool {
        let (word, bits) = self.place(entry);
        self.words[word] & bits == bits
    }

    #[inline]
    fn place(&self, entry: Entry) -> (usize, u64) {
        let hash = entry.triple_hash();
        let word = ((hash >> 32) * self.words.len() as u64) >> 32;
        (word as usize, [0, 6, 12, 18].iter().fold(0, |bits, shift| bits | 1 << ((hash >> shift) % 64)))
    }
}
