//! Tells which reasons a purge may spare. A reason is free text, and the values of an erased person may have left the batches long ago.
//! So none outlives an erasure that has come since it was given, nor one whose correction or text has a blocked term.

use std::collections::HashSet;

use tessera_api::Traces;
use tessera_rdf::{Chunk, term_hash};

use crate::Filter;

/// The most that a blocked term is taken to have.
const WORDS_MAX: usize = 8;

/// What the erasures since the last purge have deleted, as hashes.
#[derive(Default)]
pub(crate) struct Erased {
    /// The blocked terms among their rows.
    pub blocked: HashSet<u64>,
    labels: HashSet<u64>,
    has_rows: bool,
}

/// All stretches of up to [`WORDS_MAX`] of some `words`.
fn phrases<T: std::borrow::Borrow<str>>(words: &[T]) -> impl Iterator<Item = String> {
    (1..=WORDS_MAX).flat_map(|length| words.windows(length)).map(|it| it.join(" "))
}

impl Erased {
    /// Takes in a `chunk` of an erasure.
    pub fn take(&mut self, chunk: &Chunk, filter: &Filter) {
        self.has_rows = true;
        for term in chunk.terms.iter() {
            self.blocked.extend((!filter.marks(term).is_empty()).then(|| term_hash(term)));
            self.labels.extend(term.starts_with(b"_").then(|| term_hash(term)));
        }
    }

    /// Whether the term with this `hash` is an erased node.
    pub fn has(&self, hash: u64) -> bool {
        self.blocked.contains(&hash) || self.labels.contains(&hash)
    }

    /// Whether a `chunk` of a correction has a row about one, or with any blocked term.
    pub fn touches(&self, chunk: &Chunk, filter: &Filter) -> bool {
        chunk.terms.iter().any(|term| self.has(term_hash(term)) || !filter.marks(term).is_empty())
    }

    /// Whether a record with these `traces` has a reason that may stay. An erasure that finds no row to delete still changes the `filter`.
    pub fn spares_reason(&self, traces: &Traces, filter: &Filter) -> bool {
        let Some(reason) = &traces.reason else { return false };
        let is_blocked = |phrase: String| {
            let bare = phrase.trim_matches(|it: char| !it.is_alphanumeric() && it != '/');
            let spellings =
                [bare, bare.trim_end_matches("'s")].map(|it| [format!("<{it}>"), format!("\"{it}\"")]);
            spellings.as_flattened().iter().any(|it| !filter.marks(it.as_bytes()).is_empty())
        };
        !self.has_rows
            && traces.blocked_digest == filter.short_digest()
            && (filter.is_empty() || !phrases(&Vec::from_iter(reason.split_whitespace())).any(is_blocked))
    }
}
