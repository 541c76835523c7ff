//! Numbers distinct terms in the order in which they first appear.
//!
//! The table is our own so that the slots of many terms can be fetched before the first is needed. The terms of a chunk or
//! a partition are more than a core's cache holds, and waiting for memory was most of the cost.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;
use std::{hint::black_box, mem};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Terms;

/// Without it, a file could bring any number of terms with one tag, and each would be compared with all before it.
static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(()));

const SLOTS_MIN: usize = 64;
/// How many terms wait for memory together.
pub(crate) const TERMS_AT_ONCE: usize = 48;

/// Half of a term's hash, which spares reading its text when the table grows, and one more than its position.
#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    tag: u32,
    /// 0 if the slot is free.
    number: u32,
}

/// Numbers distinct terms in the order in which they first appear.
#[derive(Debug)]
pub struct Interner {
    terms: Terms,
    /// A power of two, at most half of them taken. A term is in the first from its tag on that was free.
    slots: Vec<Slot>,
}

impl Default for Interner {
    fn default() -> Self {
        Self { terms: Terms::default(), slots: vec![Slot::default(); SLOTS_MIN] }
    }
}

/// A term that is ready to be looked up.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tagged<'a> {
    pub text: &'a [u8],
    tag: u32,
}

impl<'a> Tagged<'a> {
    #[inline]
    pub fn new(text: &'a [u8]) -> Self {
        Self { text, tag: xxh3_64_with_seed(text, *SEED) as u32 }
    }
}

impl Interner {
    /// The position of `term`, which is added if it is new.
    #[inline]
    pub fn intern(&mut self, term: &[u8]) -> u32 {
        self.intern_if(Tagged::new(term), |_| true).expect("every term is admitted")
    }

    /// The same for terms that each end in a line feed, and quicker when the table is large.
    pub fn intern_lines(&mut self, lines: &[u8]) -> Vec<u32> {
        let mut start = 0;
        let terms =
            memchr::memchr_iter(b'\n', lines).map(|end| &lines[mem::replace(&mut start, end + 1)..end]);
        let terms = Vec::from_iter(terms.map(Tagged::new));
        let mut positions = Vec::with_capacity(terms.len());
        for terms in terms.chunks(TERMS_AT_ONCE) {
            self.prefetch(terms.iter());
            positions.extend(terms.iter().filter_map(|&term| self.intern_if(term, |_| true)));
        }
        positions
    }

    /// Brings into the cache the first slot of up to [`TERMS_AT_ONCE`] terms, and the text that each is likely to be compared with.
    #[inline]
    pub(crate) fn prefetch<'a>(&self, terms: impl Iterator<Item = &'a Tagged<'a>>) {
        let (mut likely, mut count) = ([0; TERMS_AT_ONCE], 0);
        // Free of branches, which would each wait for their miss.
        terms.for_each(|&Tagged { tag, .. }| {
            let slot = self.slots[tag as usize & (self.slots.len() - 1)];
            likely[count] = slot.number as usize;
            count += usize::from((slot.tag == tag) & (slot.number > 0));
        });
        let last_bytes = likely[..count].iter().map(|number| self.terms.get(number - 1).last());
        black_box(last_bytes.flatten().fold(0, |all, byte| all | byte));
    }

    /// The position of `term`. If it is new, it is added only if `admit` says so.
    #[inline]
    pub(crate) fn intern_if(&mut self, term: Tagged, admit: impl FnOnce(&[u8]) -> bool) -> Option<u32> {
        let (place, Tagged { text: term, tag }) = (self.place(term), term);
        if let Some(position) = self.slots[place].number.checked_sub(1) {
            return Some(position);
        }
        admit(term).then(|| {
            self.terms.push(term);
            let number = u32::try_from(self.terms.len()).expect("fewer than 2^32 terms in one table");
            self.slots[place] = Slot { tag, number };
            if 2 * self.terms.len() > self.slots.len() {
                self.grow();
            }
            number - 1
        })
    }

    /// The position of `term`, if it has one.
    pub(crate) fn position(&self, term: &[u8]) -> Option<u32> {
        self.slots[self.place(Tagged::new(term))].number.checked_sub(1)
    }

    /// Where a term is, or would go.
    #[inline]
    fn place(&self, Tagged { text, tag }: Tagged) -> usize {
        self.probe(tag, |slot| slot.tag == tag && self.terms.get(slot.number as usize - 1) == text)
    }

    /// The first place for `tag` that is free or `is_wanted`.
    #[inline]
    fn probe(&self, tag: u32, is_wanted: impl Fn(Slot) -> bool) -> usize {
        let mask = self.slots.len() - 1;
        let mut place = tag as usize & mask;
        while self.slots[place].number > 0 && !is_wanted(self.slots[place]) {
            place = (place + 1) & mask;
        }
        place
    }

    #[cold]
    fn grow(&mut self) {
        let larger = vec![Slot::default(); 2 * self.slots.len()];
        for slot in mem::replace(&mut self.slots, larger).into_iter().filter(|slot| slot.number > 0) {
            let place = self.probe(slot.tag, |_| false);
            self.slots[place] = slot;
        }
    }

    /// Makes room for so many more `bytes` of text.
    pub fn reserve_text(&mut self, bytes: usize) {
        self.terms.text.reserve(bytes);
    }

    /// Forgets all terms, but keeps the memory.
    pub fn clear(&mut self) {
        self.terms.text.clear();
        self.terms.ends.clear();
        self.slots.fill(Slot::default());
    }

    /// The terms so far.
    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    /// The terms, without the means to find them.
    pub fn into_terms(self) -> Terms {
        self.terms
    }
}

#[test]
fn terms_keep_the_position_of_their_first_appearance() {
    // So many that some have the same tag.
    let term = |number: u32| format!("<e:{}>", number % 300_000).into_bytes();
    let lines = Vec::from_iter((0..500_000).flat_map(|number| [term(number), vec![b'\n']].concat()));
    let mut interner = Interner::default();
    assert!(interner.intern_lines(&lines).into_iter().eq((0..300_000).chain(0..200_000)));
    assert!((0..300_000).all(|number| interner.intern(&term(number)) == number));
    assert_eq!(
        (interner.intern_if(Tagged::new(b"<new>"), |_| false), interner.terms().len()),
        (None, 300_000)
    );
    interner.clear();
    assert_eq!(interner.intern(&term(7)), 0);
}
