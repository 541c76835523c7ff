//! What a reader has lately learnt of a few terms, much of it before it had to ask.
//!
//! A term's partition holds its text and its triples. So the owner that is asked for a constant's id also sends
//! the matches of the constant's patterns, and the owner that matches a term also sends its text. A small query
//! then visits each partition on its way once. All of this is true of the version, whichever query it came for,
//! and whatever is missing is asked for as usual: forgetting costs a round trip, and never an answer.

use std::sync::Arc;

use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tessera_store::{Id, Order};

use crate::View;

/// The most matches of a pattern, or texts for a wave, that are sent unasked.
pub(crate) const UNASKED_MAX: usize = 64;
/// Work on more terms than this goes past the caches, from which it would only push those of small queries.
pub(crate) const FEW_TERMS_MAX: usize = 256;
pub(crate) const TERM_BYTES_MAX: usize = 256;
/// Each cache stays under 7 MiB.
const PATTERNS_KEPT: usize = 1 << 12;
const TEXTS_KEPT: usize = 1 << 14;

/// Patterns that an owner is to match as soon as it has the ids of some terms.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Prefetch {
    pub(crate) view: View,
    /// The predicate under which the records of cliques show, if they do.
    pub(crate) aliases_as: Option<Id>,
    /// The position of a term, the order of which it is the key, and the predicate.
    pub(crate) patterns: Vec<(usize, Order, Option<Id>)>,
}

/// All the matches of a pattern that has one end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prefetched {
    pub(crate) pattern: [Option<Id>; 3],
    pub(crate) triples: Vec<[Id; 3]>,
}

type Triples = Arc<[[Id; 3]]>;

pub(crate) struct Recent {
    matches: Cache<(View, [Option<Id>; 3]), Triples>,
    /// Only of keys that stand for their own term and no other.
    texts: Cache<(View, Id), Arc<[u8]>>,
}

impl Recent {
    pub fn new() -> Self {
        Self { matches: Cache::new(PATTERNS_KEPT), texts: Cache::new(TEXTS_KEPT) }
    }

    pub fn note_matches(&self, view: View, Prefetched { pattern, triples }: Prefetched) {
        self.matches.insert((view, pattern), triples.into());
    }

    /// All the matches of `pattern`, if they are known.
    pub fn matches(&self, view: View, pattern: [Option<Id>; 3]) -> Option<Vec<[Id; 3]>> {
        let [subject, predicate, object] = pattern;
        let by_subject = subject.and_then(|_| self.matches.get(&(view, [subject, predicate, None])));
        let known =
            by_subject.or_else(|| object.and(self.matches.get(&(view, [None, predicate, object]))))?;
        let fits = |triple: &&[Id; 3]| (0..3).all(|at| pattern[at].is_none_or(|id| id == triple[at]));
        Some(known.iter().filter(fits).copied().collect())
    }

    pub fn note_text(&self, view: View, key: Id, text: &[u8]) {
        if text.len() <= TERM_BYTES_MAX {
            self.texts.insert((view, key), text.into());
        }
    }

    /// The text of the one term that `key` stands for, if that is known.
    pub fn text(&self, view: View, key: Id) -> Option<Arc<[u8]>> {
        self.texts.get(&(view, key))
    }
}
