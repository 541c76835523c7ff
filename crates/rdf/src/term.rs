//! Terms as text, and compact collections of them.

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
    #[inline]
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

    /// Removes all terms, and keeps their room.
    #[inline]
    pub fn clear(&mut self) {
        self.text.clear();
        self.ends.clear();
    }

    /// The term at `position`.
    #[inline]
    pub fn get(&self, position: usize) -> &[u8] {
        let start = if position == 0 { 0 } else { self.ends[position - 1] };
        &self.text[start..self.ends[position]]
    }

    /// The text from the term at `position` on, for those who read it in blocks, and that term's length.
    #[inline(always)]
    pub fn onwards(&self, position: usize) -> (&[u8], usize) {
        let start = self.ends[position.saturating_sub(1)] * usize::from(position > 0);
        (&self.text[start..], self.ends[position] - start)
    }

    /// The terms in order.
    #[inline]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        (0..self.len()).map(|position| self.get(position))
    }

    /// The number of terms.
    #[inline]
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Whether there is no term.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// The length of all the terms together.
    #[inline]
    pub fn text_bytes(&self) -> usize {
        self.text.len()
    }
}
