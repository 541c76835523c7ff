//! Terms as text, and compact collections of them.

use hashbrown::{HashTable, hash_table::Entry};
use serde::{Deserialize, Serialize};

/// What sort of thing a term is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    /// `<http://example.org/a>`
    Iri,
    /// `_:label`
    Blank,
    /// `"text"`, perhaps with a language or a datatype.
    Literal,
}

impl Kind {
    /// The kind of a term in canonical text.
    pub fn of(term: &[u8]) -> Self {
        match term.first() {
            Some(b'<') => Self::Iri,
            Some(b'_') => Self::Blank,
            _ => Self::Literal,
        }
    }
}

/// The hash that places a term. Stored data depends on it, so it must never change.
#[inline]
pub fn term_hash(term: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(term)
}

/// A list of terms in one allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    #[serde(with = "serde_bytes")]
    pub(crate) text: Vec<u8>,
    pub(crate) ends: Vec<usize>,
}

impl Terms {
    /// Appends a term.
    #[inline]
    pub fn push(&mut self, term: &[u8]) {
        self.text.extend_from_slice(term);
        self.ends.push(self.text.len());
    }

    /// The term at `position`.
    #[inline]
    pub fn get(&self, position: usize) -> &[u8] {
        let start = if position == 0 { 0 } else { self.ends[position - 1] };
        &self.text[start..self.ends[position]]
    }

    /// The terms in order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        (0..self.len()).map(|position| self.get(position))
    }

    /// The number of terms.
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Whether there is no term.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// The length of all the terms together.
    pub fn text_bytes(&self) -> usize {
        self.text.len()
    }
}

/// Numbers distinct terms in the order in which they first appear.
#[derive(Debug, Default)]
pub struct Interner {
    terms: Terms,
    /// A term's position and half of its hash, which spares reading the text when the table grows.
    table: HashTable<(u32, u32)>,
}

impl Interner {
    /// The position of `term`, which is added if it is new.
    #[inline]
    pub fn intern(&mut self, term: &[u8]) -> u32 {
        self.intern_if(term, |_| true).expect("every term is admitted")
    }

    /// The position of `term`. If it is new, it is added only if `admit` says so.
    #[inline]
    pub(crate) fn intern_if(&mut self, term: &[u8], admit: impl FnOnce(&[u8]) -> bool) -> Option<u32> {
        // The upper half of the hash picks the partition, so within a partition only the lower varies.
        let tag = term_hash(term) as u32;
        let spread = |tag: u32| u64::from(tag).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let same =
            |&(position, other): &(u32, u32)| other == tag && self.terms.get(position as usize) == term;
        match self.table.entry(spread(tag), same, |&(_, tag)| spread(tag)) {
            Entry::Occupied(known) => Some(known.get().0),
            Entry::Vacant(slot) => admit(term).then(|| {
                let position = u32::try_from(self.terms.len()).expect("fewer than 2^32 terms in one table");
                slot.insert((position, tag));
                self.terms.push(term);
                position
            }),
        }
    }

    /// Forgets all terms, but keeps the memory.
    pub fn clear(&mut self) {
        self.terms.text.clear();
        self.terms.ends.clear();
        self.table.clear();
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
