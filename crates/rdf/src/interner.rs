//! Numbers distinct terms in the order in which they first appear.
//!
//! The table is our own so that the slots of many terms can be fetched before the first is needed. The terms of a chunk or
//! a partition are more than a core's cache holds, and waiting for memory was most of the cost.

use std::hash::{BuildHasher, RandomState};
use std::hint::select_unpredictable;
use std::mem;
use std::ops::Range;
use std::sync::LazyLock;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Terms;
use crate::prefetch::prefetch;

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

/// So many terms can be [claimed](Interner::claim) together. It is a power of two.
pub(crate) const WORDS_MAX: usize = 128;
/// A table of up to so many slots stays in a core's cache, and is kept emptier, so that few terms lie beyond their first slot.
const SPARSE_SLOTS_MAX: usize = 1 << 16;

/// What has been found for some tags.
pub(crate) struct Claims {
    pub positions: [u32; WORDS_MAX],
    pub is_new: [bool; WORDS_MAX],
    places: [usize; WORDS_MAX],
}

impl Default for Claims {
    fn default() -> Self {
        Self { positions: [0; WORDS_MAX], is_new: [false; WORDS_MAX], places: [0; WORDS_MAX] }
    }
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
        Self::with_capacity(0, 0)
    }
}

#[inline]
fn tag_of(term: &[u8]) -> u32 {
    xxh3_64_with_seed(term, *SEED) as u32
}

impl Interner {
    /// One that need not grow for so many `terms`.
    pub(crate) fn with_capacity(terms: usize, text_bytes: usize) -> Self {
        let wanted = (2 * terms).max((8 * terms).min(SPARSE_SLOTS_MAX));
        let slots = vec![Slot::default(); wanted.next_power_of_two().max(SLOTS_MIN)];
        Self {
            terms: Terms { text: Vec::with_capacity(text_bytes), ends: Vec::with_capacity(4 * terms) },
            slots,
        }
    }

    /// The position of `term`, which is added if it is new.
    #[inline]
    pub fn intern(&mut self, term: &[u8]) -> u32 {
        self.intern_tagged(term, tag_of(term))
    }

    /// The same for terms that each end in a line feed, and quicker when the table is large.
    pub fn intern_lines(&mut self, lines: &[u8]) -> Vec<u32> {
        let mut start = 0;
        let terms =
            memchr::memchr_iter(b'\n', lines).map(|end| &lines[mem::replace(&mut start, end + 1)..end]);
        let terms = Vec::from_iter(terms.map(|term| (term, tag_of(term))));
        let mut positions = Vec::with_capacity(terms.len());
        for terms in terms.chunks(TERMS_AT_ONCE) {
            self.prefetch(terms.iter().map(|&(_, tag)| tag));
            positions.extend(terms.iter().map(|&(term, tag)| self.intern_tagged(term, tag)));
        }
        positions
    }

    /// Asks for the first slot of a term.
    #[inline(always)]
    pub(crate) fn prefetch_slot(&self, tag: u32) {
        prefetch(&self.slots, tag as usize & (self.slots.len() - 1));
    }

    /// Asks for the text that each of up to [`TERMS_AT_ONCE`] terms is likely to be compared with.
    #[inline(always)]
    pub(crate) fn prefetch(&self, tags: impl Iterator<Item = u32>) {
        let (Terms { text, ends }, mut likely, mut count) = (&self.terms, [0; TERMS_AT_ONCE], 0);
        // Free of branches, which would each wait for their miss.
        for tag in tags {
            let slot = self.slots[tag as usize & (self.slots.len() - 1)];
            likely[count] = slot.number as usize;
            count += usize::from((slot.tag == tag) & (slot.number > 1));
        }
        for number in &likely[..count] {
            let start = ends[number - 2];
            [0, 64, 127].into_iter().for_each(|offset| prefetch(text, start + offset));
        }
    }

    /// A term must come with the same `tag` each time.
    #[inline]
    pub(crate) fn intern_tagged(&mut self, term: &[u8], tag: u32) -> u32 {
        self.find(tag, |text, length| text[..length] == *term)
            .unwrap_or_else(|place| self.add(place, tag, |text| text.extend_from_slice(term)))
    }

    /// The position of `term`, if it has one.
    pub(crate) fn position(&self, term: &[u8]) -> Option<u32> {
        self.find(tag_of(term), |text, length| text[..length] == *term).ok()
    }

    /// The position of a term, or else the place where it would go. `is_it` gets the text from a term on, and that term's length.
    #[inline(always)]
    pub(crate) fn find(&self, tag: u32, is_it: impl Fn(&[u8], usize) -> bool) -> Result<u32, usize> {
        let Terms { text, ends } = &self.terms;
        let place = self.probe(
            tag,
            #[inline(always)]
            |slot| {
                slot.tag == tag && {
                    let position = slot.number as usize - 1;
                    let start = if position == 0 { 0 } else { ends[position - 1] };
                    is_it(&text[start..], ends[position] - start)
                }
            },
        );
        self.slots[place].number.checked_sub(1).ok_or(place)
    }

    /// Adds the term that `write` appends, at the `place` that has just been found for it.
    #[inline(always)]
    pub(crate) fn add(&mut self, place: usize, tag: u32, write: impl FnOnce(&mut Vec<u8>)) -> u32 {
        write(&mut self.terms.text);
        self.terms.ends.push(self.terms.text.len());
        let number = u32::try_from(self.terms.len()).expect("fewer than 2^32 terms in one table");
        self.slots[place] = Slot { tag, number };
        if 2 * self.terms.len() > self.slots.len() {
            self.grow();
        }
        number - 1
    }

    /// Makes room for one [`Interner::claim`].
    #[inline(always)]
    pub(crate) fn begin_claims(&mut self, count: usize) {
        while 2 * (self.terms.len() + count) > self.slots.len() {
            self.grow();
        }
    }

    /// Gives each of the `tags` the position of the first term that has it, or else the next one. The caller must append the new
    /// terms, compare the others, and then [end](Interner::end_claims) that.
    #[inline(always)]
    pub(crate) fn claim(&mut self, tags: &[u32], Claims { positions, is_new, places }: &mut Claims) {
        let mut count =
            u32::try_from(self.terms.len() + tags.len()).expect("fewer than 2^32 terms") - tags.len() as u32;
        let (slots, ends) = (&mut self.slots[..], &self.terms.ends[..]);
        let mask = slots.len() - 1;
        for (((&tag, position), is_new), place) in tags.iter().zip(positions).zip(is_new).zip(places) {
            let mut at = tag as usize & mask;
            // The product takes one branch, which is seldom taken.
            while u64::from(slots[at].tag ^ tag) * u64::from(slots[at].number) != 0 {
                at = (at + 1) & mask;
            }
            let known = slots[at].number;
            count += u32::from(known == 0);
            let number = select_unpredictable(known == 0, count, known);
            (slots[at], *position, *is_new, *place) = (Slot { tag, number }, number - 1, known == 0, at);
            prefetch(ends, number as usize - 1);
        }
    }

    /// Forgets the terms that were new at the `wrong` ones of the `claims`, which are the last, and any text after the terms.
    #[inline(always)]
    pub(crate) fn end_claims(&mut self, claims: &Claims, wrong: Range<usize>) {
        for at in wrong.filter(|at| claims.is_new[*at]) {
            self.slots[claims.places[at]] = Slot::default();
            self.terms.ends.pop();
        }
        self.terms.text.truncate(self.terms.ends.last().copied().unwrap_or(0));
    }

    /// The first place for `tag` that is free or `is_wanted`.
    #[inline(always)]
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

    /// Forgets all terms, but keeps the memory.
    pub fn clear(&mut self) {
        self.terms.text.clear();
        self.terms.ends.clear();
        self.slots.fill(Slot::default());
    }

    /// Lends out the terms, which must then be [cleared](Self::clear).
    pub(crate) fn terms_mut(&mut self) -> &mut Terms {
        &mut self.terms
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
    assert_eq!((interner.position(b"<new>"), interner.terms().len()), (None, 300_000));
    interner.clear();
    assert_eq!(interner.intern(&term(7)), 0);
}
