//! Tells which corrections an erasure has touched. A reason is free text, so it goes if its correction has a row about what is erased,
//! or if it has the words of an erased value or a blocked term.

use std::collections::HashSet;

use tessera_rdf::{Chunk, term_hash};

use crate::Filter;

/// A longer value is known by its first words.
const WORDS_MAX: usize = 8;
/// Shorter texts, and numbers with fewer digits, name nobody.
const LETTERS_MIN: usize = 3;
const DIGITS_MIN: usize = 5;

/// What the erasures since the last purge have deleted, as hashes.
#[derive(Default)]
pub(crate) struct Erased {
    /// The blocked terms among their rows.
    pub blocked: HashSet<u64>,
    labels: HashSet<u64>,
    /// Of the words of their values, and of the ends of the blocked IRIs.
    phrases: HashSet<u64>,
}

fn words(text: &str) -> Vec<String> {
    text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()).map(str::to_lowercase).collect()
}

/// All stretches of up to [`WORDS_MAX`] of some `words`.
fn phrases<T: std::borrow::Borrow<str>>(words: &[T]) -> impl Iterator<Item = String> {
    (1..=WORDS_MAX).flat_map(|length| words.windows(length)).map(|it| it.join(" "))
}

impl Erased {
    /// Takes in a `chunk` of an erasure.
    pub fn take(&mut self, chunk: &Chunk, filter: &Filter) {
        for term in chunk.terms.iter() {
            let (text, is_blocked) = (String::from_utf8_lossy(term), !filter.marks(term).is_empty());
            self.blocked.extend(is_blocked.then(|| term_hash(term)));
            self.labels.extend(term.starts_with(b"_").then(|| term_hash(term)));
            let name = match text.strip_prefix('"').and_then(|it| it.rsplit_once('"')) {
                Some((value, _)) => value.replace("\\n", " "),
                None if is_blocked => {
                    text.trim_end_matches(['>', '/']).rsplit(['/', '#', ':']).next().unwrap_or("").into()
                }
                None => continue,
            };
            let mut words = words(&name);
            words.truncate(WORDS_MAX);
            let phrase = words.join(" ");
            let least = if phrase.contains(char::is_alphabetic) { LETTERS_MIN } else { DIGITS_MIN };
            self.phrases.extend((is_blocked || phrase.len() >= least).then(|| term_hash(phrase.as_bytes())));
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

    pub fn is_in(&self, reason: &str, filter: &Filter) -> bool {
        let is_blocked = |phrase: String| {
            let bare = phrase.trim_matches(|it: char| !it.is_alphanumeric() && it != '/');
            let spellings =
                [bare, bare.trim_end_matches("'s")].map(|it| [format!("<{it}>"), format!("\"{it}\"")]);
            spellings.as_flattened().iter().any(|it| !filter.marks(it.as_bytes()).is_empty())
        };
        phrases(&words(reason)).any(|it| self.phrases.contains(&term_hash(it.as_bytes())))
            || (!filter.is_empty() && phrases(&Vec::from_iter(reason.split_whitespace())).any(is_blocked))
    }
}
